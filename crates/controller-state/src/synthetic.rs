//! Copies the record that a file's commands leave, so that a benchmark can build a large state quickly.

use stripefs_consensus::{StoreError, Transaction};
use stripefs_layout::{Epoch, FileId, ObjectId, ReplicaId, TargetId, Timestamp};
use stripefs_protocol::metadata::{FileError, RegisterServer};

use crate::UpdateError;
use crate::command::file::{FileChange, ObjectTotals, UpdateFile, update_file};
use crate::command::membership::{self, Register};
use crate::command::object::ObjectChange;
use crate::record::FileRecord;
use crate::record::tables::{COUNTERS, Counters, FILES, TARGET_COUNTS, TARGET_REPLICAS, TargetCounts};

pub fn register_server(
    transaction: &mut dyn Transaction,
    request: RegisterServer,
) -> Result<(), UpdateError> {
    let observed_counters = vec![0; request.disks.len()];
    membership::register_server(transaction, Register { request, observed_counters })
}

/// The record of a file that was written and sealed.
#[derive(Clone)]
pub struct RecordTemplate(FileRecord);

impl RecordTemplate {
    /// Allocates, activates and seals the new `file`, with `stripe_counts` objects in its components.
    pub fn write_file(
        transaction: &mut dyn Transaction,
        file: FileId,
        stripe_counts: &[usize],
    ) -> Result<Self, UpdateError> {
        let now = Timestamp::default();
        let mut apply_changes = |revision, changes| {
            update_file(transaction, UpdateFile { file, revision, now, changes })?;
            Ok::<_, UpdateError>(FILES.get_row(transaction, &file)?.ok_or(FileError::StaleHandle)?)
        };
        let write_sets = stripe_counts.iter().map(|&count| vec![vec![TargetId(0), TargetId(1)]; count]);
        let components = (0..).zip(write_sets).collect();
        let record =
            apply_changes(0, vec![FileChange::PrepareWrite { components, uses_draining_servers: false }])?;
        let activations = record.objects.iter().map(|object| FileChange::Object {
            object: object.id,
            epoch: object.get_epoch(),
            change: ObjectChange::RecordActivation { complete_replicas: object.write_set.members.clone() },
        });
        let (generation, totals) = (record.generation.get_next(), ObjectTotals::default());
        let seal = [FileChange::BeginSeal, FileChange::ConfirmGeneration { generation, totals }];
        apply_changes(record.revision, activations.chain(seal).collect()).map(Self)
    }

    /// Puts a copy whose objects, epochs and replicas get the IDs after `last_id`, which it advances.
    /// `place_replica` gets the indexes of an object and of its copy.
    pub fn put_copy(
        &mut self,
        transaction: &mut dyn Transaction,
        (file, size, time): (FileId, u64, Timestamp),
        last_id: &mut u64,
        mut place_replica: impl FnMut(usize, usize, ReplicaId) -> TargetId,
    ) {
        let record = &mut self.0;
        (record.size, record.stored_bytes, record.modification_time, record.change_time) =
            (size, size, time, time);
        for (object_index, object) in record.objects.iter_mut().enumerate() {
            (object.id, object.write_set.epoch) = (ObjectId(*last_id + 1), Epoch(*last_id + 1));
            for (copy_index, replica) in object.replicas.iter_mut().enumerate() {
                *last_id += 1;
                (replica.id, object.write_set.members[copy_index]) =
                    (ReplicaId(*last_id), ReplicaId(*last_id));
                replica.target = place_replica(object_index, copy_index, replica.id);
            }
        }
        FILES.put_row(transaction, &file, record);
    }
}

pub fn put_index_entry(
    transaction: &mut dyn Transaction,
    target: TargetId,
    file: FileId,
    replica: ReplicaId,
) {
    TARGET_REPLICAS.put_row(transaction, &(target, (file, replica)), &());
}

/// Accounts for the copies. `replica_counts` has one element per target.
pub fn put_totals(
    transaction: &mut dyn Transaction,
    last_id: u64,
    replica_counts: &[u64],
) -> Result<(), StoreError> {
    let (last_epoch, last_object, last_replica) = (Epoch(last_id), ObjectId(last_id), ReplicaId(last_id));
    let object_count = replica_counts.iter().sum::<u64>() / 2;
    let counters =
        Counters { last_epoch, last_object, last_replica, object_count, ..Counters::load(transaction)? };
    COUNTERS.put_row(transaction, &(), &counters);
    for (target, &count) in (0..).map(TargetId).zip(replica_counts) {
        let counts = TargetCounts { referenced_replica_count: count, healthy_member_count: count };
        TARGET_COUNTS.put_row(transaction, &target, &counts);
    }
    Ok(())
}
