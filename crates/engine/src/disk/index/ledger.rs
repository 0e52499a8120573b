//! Applies durable batches and commits to the replicas, and records what the next checkpoint must write.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use stripefs_layout::ReplicaId;
use stripefs_protocol::history::{Effect, Entry};
use stripefs_replication::Record;

use super::Checkpoint;
use super::cache::SharedSlot;
use super::replica::Replica;
use super::shard::Shard;
use crate::disk::Engine;
use crate::disk::log::batch::{Batch, Operation};
use crate::disk::log::blob::Blob;
use crate::disk::space::usage::UsageChanges;
use crate::extent_map::ExtentMap;
use crate::shard::{ShardState, build_replica_identity};
use crate::stored_content::{StoredContent, wrap_bytes};
use crate::{ShardChange, StoreError};

/// What has changed since the last checkpoint started.
#[derive(Default)]
pub struct IndexChanges {
    pub slots: BTreeMap<ReplicaId, SharedSlot>,
    /// The extent map IDs of deleted replicas, with the runs that no checkpoint has written.
    pub deleted_maps: Vec<(u64, ExtentMap<Blob>)>,
    /// The file data in `deleted_maps` and their rows.
    pub deleted_bytes: u64,
    pub removed_segments: Vec<u64>,
    pub usage: UsageChanges,
    pub operation_count: u64,
    pub log_bytes: u64,
    pub first_change_time: Option<Instant>,
    pub is_checkpoint_requested: bool,
}

/// Its lock serializes all changes of replicas, so that a checkpoint sees a consistent state.
pub struct Ledger {
    /// Current, except for the sums over segments and deleted maps.
    pub totals: Checkpoint,
    pub changes: IndexChanges,
}

fn record_blob_owners(replica: ReplicaId, operation: &Operation<Blob>, usage: &mut UsageChanges) {
    let mut record_entry = |entry: &Entry<StoredContent<Blob>>| {
        if let Some(Effect::Store { offset, data: StoredContent::Bytes(data) }) = entry.mutation.get_effect()
        {
            usage.record_blob(replica, offset, data);
        }
    };
    match operation {
        Operation::Apply(Record::Append(entry)) => record_entry(entry),
        Operation::Apply(Record::Activate(activation)) => activation.entries.iter().for_each(record_entry),
        Operation::Apply(Record::Import { extents, .. }) => {
            for extent in extents {
                if let Some(StoredContent::Bytes(blob)) = &extent.data {
                    usage.record_blob(replica, extent.range.start, blob);
                }
            }
        }
        Operation::Relocate { origin, copy, .. } => {
            usage.record_blob(replica, *origin, copy);
            // As in a batch, the bytes are garbage unless they are then retained.
            usage.released_bytes += copy.length as i64;
        }
        Operation::Apply(Record::Fence(_) | Record::Commit(_) | Record::Resolve(_))
        | Operation::Create(_)
        | Operation::Delete
        | Operation::Label(_)
        | Operation::AddDamagedVersions(_)
        | Operation::Shard(_)
        | Operation::AdvanceCopies { .. } => {}
    }
}

impl Ledger {
    /// The inner error is the operation's result.
    fn apply_operation(
        &mut self,
        engine: &Engine,
        id: ReplicaId,
        operation: Operation<Blob>,
    ) -> io::Result<Result<(), StoreError>> {
        let Self { totals, changes } = self;
        record_blob_owners(id, &operation, &mut changes.usage);
        changes.operation_count += match &operation {
            Operation::Apply(Record::Import { extents, .. }) => 1 + extents.len() as u64,
            Operation::Shard(ShardChange::Delete(keys)) => 1 + keys.len() as u64,
            _ => 1,
        };
        let mut slot = changes.slots.entry(id).or_insert_with(|| engine.cache.get_slot(id)).lock();
        let replica = slot.load_replica(&engine.index, id)?;
        let index = engine.index.get_snapshot();
        let old_bytes = replica.as_ref().map_or(0, |replica| replica.row.stored_bytes);
        let mut create_replica = |identity| {
            totals.next_map_id += 1;
            totals.replica_count += 1;
            Replica::new(identity, totals.next_map_id - 1)
        };
        match (operation, replica.as_mut()) {
            (Operation::Create(identity), None) => *replica = Some(create_replica(identity)),
            (Operation::Shard(ShardChange::Create(identity)), None) => {
                let replica = replica.insert(create_replica(build_replica_identity(identity)));
                replica.shard = Some(Shard::new(ShardState::new(identity), replica.row.map_id));
            }
            (Operation::Shard(change), Some(replica)) => {
                let Some(shard) = &mut replica.shard else { return Ok(Err(StoreError::MissingReplica(id))) };
                if let Err(error) = shard.state.check_change(&change) {
                    return Ok(Err(error));
                }
                if let ShardChange::Put { data, .. } = &change {
                    changes.usage.record_blob(id, shard.state.get_next_offset(), data);
                }
                let record = wrap_bytes(shard.apply_change(&index, change)?);
                replica.apply_record(&index, record, &mut changes.usage)?;
            }
            (Operation::Delete, Some(_)) => {
                let deleted = replica
                    .take()
                    .map(|replica| (replica.row.map_id, replica.delete_contents(&mut changes.usage)));
                changes.deleted_maps.extend(deleted);
                changes.deleted_bytes += old_bytes;
                totals.replica_count -= 1;
            }
            (Operation::Apply(record), Some(replica)) => {
                let overwritten = replica.apply_record(&index, record, &mut changes.usage)?;
                engine.overwrites.lock().add_codewords(id, overwritten);
            }
            (Operation::Label(label), Some(replica)) => {
                Arc::make_mut(&mut replica.row).file_label.merge_label(label);
            }
            (Operation::AddDamagedVersions(versions), Some(replica)) => {
                Arc::make_mut(&mut replica.row).damaged_versions.insert_set(&versions);
            }
            (Operation::Relocate { source, origin, copy }, Some(replica)) => {
                replica.relocate_blob(&index, source, origin, copy, &mut changes.usage)?;
            }
            (Operation::AdvanceCopies { end, allocated_bytes, padding_bytes }, _) => {
                totals.copy_position = end;
                if end.offset > 0 {
                    changes.usage.record_allocation(
                        end.segment,
                        totals.position.segment,
                        allocated_bytes,
                        padding_bytes,
                    );
                }
            }
            (Operation::Apply(_) | Operation::Shard(_), None) => {
                return Ok(Err(StoreError::MissingReplica(id)));
            }
            (Operation::Create(_), Some(_))
            | (
                Operation::Delete
                | Operation::Label(_)
                | Operation::AddDamagedVersions(_)
                | Operation::Relocate { .. },
                None,
            ) => {}
        }
        totals.stored_bytes -= old_bytes;
        totals.stored_bytes += replica.as_ref().map_or(0, |replica| replica.row.stored_bytes);
        Ok(Ok(()))
    }

    fn apply_pending_commits(&mut self, engine: &Engine) -> io::Result<()> {
        let commits = engine.pending_commits.lock().clone();
        for (&id, &last) in &commits {
            // The replica may have been deleted.
            _ = self.apply_operation(engine, id, Operation::Apply(Record::Commit(last)))?;
        }
        // Removed only now, so that a reader that finds no pending commit sees its effect.
        engine.pending_commits.lock().retain(|id, last| commits.get(id) != Some(last));
        Ok(())
    }
}

impl Engine {
    /// Runs `update` after all pending commits, and publishes the new totals.
    fn update_ledger<T>(&self, update: impl FnOnce(&mut Ledger) -> io::Result<T>) -> io::Result<T> {
        let mut ledger = self.ledger.lock();
        // A failed update leaves replicas half changed, so the failure is recorded under the lock.
        let result = self.run_critical_io(|| {
            let old_released_bytes = ledger.changes.usage.released_bytes;
            ledger.apply_pending_commits(self)?;
            let output = update(&mut ledger)?;
            ledger.changes.first_change_time.get_or_insert_with(Instant::now);
            let mut space = self.space.lock();
            space.record_release(ledger.changes.usage.released_bytes - old_released_bytes);
            (space.stored_bytes, space.replica_count) =
                (ledger.totals.stored_bytes, ledger.totals.replica_count);
            Ok(output)
        });
        self.unindexed_operation_count.store(ledger.changes.operation_count, Ordering::Relaxed);
        if self.is_checkpoint_due(&ledger.changes) {
            self.checkpoint_signal.notify_thread();
        }
        result.map_err(io::Error::other)
    }

    /// Returns the result of each operation of `batch`.
    pub fn apply_batch(&self, batch: Batch) -> io::Result<Vec<Result<(), StoreError>>> {
        self.update_ledger(|ledger| {
            (ledger.totals.counter, ledger.totals.position) = (batch.header.counter, batch.get_end());
            ledger.changes.log_bytes += batch.header.length;
            ledger.changes.usage.record_batch(batch.position.segment, &batch.header);
            batch
                .operations
                .into_iter()
                .map(|(id, operation)| ledger.apply_operation(self, id, operation))
                .collect()
        })
    }

    /// `commit_entries` may not read the disk, so it leaves its commit to the next reader or batch.
    pub fn apply_pending_commits(&self) -> io::Result<()> {
        if self.pending_commits.lock().is_empty() { Ok(()) } else { self.update_ledger(|_| Ok(())) }
    }
}
