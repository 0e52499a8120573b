//! What the scrub verifies for each replica, and what that costs.

use std::ops::Range;

use stripefs_engine::{ScrubPosition, ScrubStage, Store, StoreError};
use stripefs_layout::{MIB, ReplicaId};
use stripefs_protocol::coding::ShardIdentity;
use stripefs_protocol::object::ObjectIdentity;

use super::schedule::Schedule;
use crate::target::Target;

const REPLICAS_PER_PAGE: usize = 256;
/// Each read counts as at least this, so that many small replicas do not saturate the disk with seeks.
pub(super) const MIN_READ_COST_BYTES: u64 = MIB / 16;

pub(super) enum Check {
    Checksums,
    /// Follows the references of a primary, since no shard can tell that it lacks a fragment.
    Codewords(ObjectIdentity),
    /// The first shard of a file verifies the shared codewords that no primary reads.
    SharedCodewords(ShardIdentity),
}

/// One stage of one replica. It ends at the replica's current end, so that the scrub does not follow a growing file.
pub(super) struct Part {
    pub check: Check,
    pub range: Range<ScrubPosition>,
    cost: u64,
}

/// Reads the disk.
pub(super) fn list_parts(store: &dyn Store, replica: ReplicaId) -> Result<Vec<Part>, StoreError> {
    let create_part = |check, stage, end: u64, size: u64| {
        let start = ScrubPosition { replica, stage, offset: 0 };
        Part { check, range: start..start.with_offset(end.max(1)), cost: size + MIN_READ_COST_BYTES }
    };
    let list = || {
        if let Ok(shard) = store.get_shard_info(replica) {
            let mut parts = vec![create_part(
                Check::Checksums,
                ScrubStage::Checksums,
                shard.end_offset,
                shard.stored_bytes,
            )];
            if shard.identity.shard == shard.identity.group {
                parts.push(create_part(Check::SharedCodewords(shard.identity), ScrubStage::Codewords, 1, 0));
            }
            return Ok(parts);
        }
        let info = store.get_replica_info(replica)?;
        let end = info.attributes.size.max(info.attributes.append_end);
        let mut parts = vec![create_part(Check::Checksums, ScrubStage::Checksums, end, info.stored_bytes)];
        if info.coded_bytes > 0 {
            let state = store.load_replica(replica)?;
            if state.write_set.first().is_some_and(|member| member.location.replica == replica) {
                parts.push(create_part(
                    Check::Codewords(state.identity),
                    ScrubStage::Codewords,
                    end,
                    info.coded_bytes,
                ));
            }
        }
        Ok(parts)
    };
    match list() {
        Err(StoreError::MissingReplica(_)) => Ok(Vec::new()),
        result => result,
    }
}

/// Returns the first replicas from `first` on, and the ID at which the listing continues.
pub(super) async fn list_replicas(
    target: &Target,
    first: ReplicaId,
) -> Result<(Vec<ReplicaId>, Option<ReplicaId>), StoreError> {
    let after = first.0.checked_sub(1).map(ReplicaId);
    let page = target.read_store(move |store| store.list_replicas(after, REPLICAS_PER_PAGE)).await?;
    let next = page.get(REPLICAS_PER_PAGE - 1).and_then(|last| last.replica.0.checked_add(1)).map(ReplicaId);
    Ok((page.into_iter().map(|stored| stored.replica).collect(), next))
}

/// Returns the cost of each mark of `schedule`, and the end of the last replica. Reads the target's index.
pub(super) async fn measure_costs(
    target: &Target,
    schedule: &Schedule,
) -> Result<(Vec<u64>, ScrubPosition), StoreError> {
    let (mut costs, mut end) = (vec![0; schedule.get_marks().len()], ScrubPosition::MIN);
    let mut next = Some(ReplicaId(0));
    while let Some(first) = next {
        let replicas;
        (replicas, next) = list_replicas(target, first).await?;
        for replica in replicas {
            for Part { range, cost, .. } in target.read_store(move |store| list_parts(store, replica)).await?
            {
                for (index, overlap) in schedule.list_overlaps(range.clone()) {
                    let length = u128::from(overlap.end.offset - overlap.start.offset);
                    costs[index] += (u128::from(cost) * length).div_ceil(range.end.offset.into()) as u64;
                }
                end = range.end;
            }
        }
    }
    Ok((costs, end))
}
