//! Changes of the per-target queues of replicas that await deletion.

use stripefs_consensus::Transaction;
use stripefs_layout::{FileId, ReplicaId, TargetId};

use crate::UpdateError;
use crate::record::tables::*;

/// Queues those of `replicas` that nothing references. A replica is referenced before it may be created,
/// and never again after its retirement, so this check cannot race with a creation.
pub fn retire_orphans(
    transaction: &mut dyn Transaction,
    target: TargetId,
    replicas: &[(FileId, ReplicaId)],
) -> Result<(), UpdateError> {
    let mut counters = Counters::load(transaction)?;
    let retired = RetiredReplica { epoch: counters.allocate_epoch(), swap: None };
    for &(file, replica) in replicas {
        if replica <= counters.last_replica
            && TARGET_REPLICAS.get_row(transaction, &(target, (file, replica)))?.is_none()
            && RETIRED_REPLICAS.get_row(transaction, &(target, replica))?.is_none()
        {
            RETIRED_REPLICAS.put_row(transaction, &(target, replica), &retired);
            counters.retired_replica_count += 1;
        }
    }
    COUNTERS.put_row(transaction, &(), &counters);
    Ok(())
}

pub fn forget_replicas(
    transaction: &mut dyn Transaction,
    target: TargetId,
    replicas: &[ReplicaId],
) -> Result<(), UpdateError> {
    let mut counters = Counters::load(transaction)?;
    for &replica in replicas {
        if RETIRED_REPLICAS.get_row(transaction, &(target, replica))?.is_some() {
            RETIRED_REPLICAS.delete_row(transaction, &(target, replica));
            counters.retired_replica_count -= 1;
        }
    }
    COUNTERS.put_row(transaction, &(), &counters);
    Ok(())
}
