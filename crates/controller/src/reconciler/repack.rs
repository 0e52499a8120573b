//! Queues a repack when a sweep leaves a file with too much garbage.

use stripefs_controller_state::command::file::FileChange;
use stripefs_controller_state::migration::MigrationChange;
use stripefs_controller_state::record::{FileRecord, RepackCause, SealState, SyncReason};
use stripefs_planning::repack::has_excess_garbage;

use super::{Reconciler, Step};

/// Each sweep causes at most one repack, so one that aborts is not repeated at once.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum GarbageCheck {
    #[default]
    Finished,
    AwaitsSweep,
    /// A growing file has more data than its objects reported before the sweep.
    AwaitsObjects,
}

impl Reconciler {
    pub(super) fn track_sweeps(&mut self, record: &FileRecord) {
        if record.list_shards().any(|(_, shard)| shard.sync == Some(SyncReason::Sweep)) {
            self.garbage_check = GarbageCheck::AwaitsSweep;
        }
    }

    /// Returns the data that the primaries last reported, and the part of it that references hold.
    fn sum_reported_bytes(&self) -> Option<(u64, u64)> {
        self.objects.values().try_fold((0, 0), |(data_bytes, coded_bytes), tracker| {
            let (_, status) =
                tracker.configure.status.as_ref().filter(|_| tracker.configure.is_primary_complete)?;
            Some((
                status.stored_bytes.saturating_add(data_bytes),
                status.coded_bytes.saturating_add(coded_bytes),
            ))
        })
    }

    pub(super) fn plan_garbage_repack(&mut self, step: &mut Step) {
        let record = step.record;
        let is_measuring = self.objects.values().any(|tracker| tracker.configure.is_requested);
        if self.garbage_check == GarbageCheck::Finished
            || (self.garbage_check == GarbageCheck::AwaitsObjects && is_measuring)
            || record.seal_state == SealState::Sealing
            || record.list_shards().any(|(_, shard)| !shard.is_idle())
        {
            return;
        }
        let (check, is_sealed) =
            (std::mem::take(&mut self.garbage_check), record.seal_state == SealState::Sealed);
        let sizes = if is_sealed {
            Some((record.stored_bytes, record.striping.coded_bytes))
        } else {
            self.sum_reported_bytes()
        };
        if record.backing.is_some()
            || record.has_backing_work()
            || record.is_damaged()
            || !record.queued_migrations.is_empty()
            || !sizes.is_some_and(|sizes| {
                has_excess_garbage(record, sizes, step.controller.options.min_repack_bytes)
            })
        {
            return;
        }
        if is_sealed || check == GarbageCheck::AwaitsObjects {
            step.changes.push(FileChange::Migration(MigrationChange::QueueRepack(RepackCause::Garbage)));
        } else {
            self.objects.values_mut().for_each(|tracker| tracker.configure.is_requested = true);
            self.garbage_check = GarbageCheck::AwaitsObjects;
        }
    }
}
