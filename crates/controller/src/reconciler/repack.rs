//! Queues a repack when a sweep leaves a file with too much garbage, or overwrites expand it in a nearly full pool.

use std::time::Duration;

use stripefs_controller_state::command::file::FileChange;
use stripefs_controller_state::migration::MigrationChange;
use stripefs_controller_state::record::{FileRecord, RepackCause, SealState, SyncReason};
use stripefs_flow::Backoff;
use stripefs_layout::BootTime;
use stripefs_planning::repack::{has_excess_expansion, has_excess_garbage};

use super::{Reconciler, Step};

const EXPANSION_SWEEP_BACKOFF: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_secs(30));

/// What the file's primaries have reported with `Problem::Expansion`.
#[derive(Default)]
pub struct ExpansionState {
    /// No garbage check has followed the last report.
    pub is_reported: bool,
    /// The sweeps that reports have caused since the last repack.
    sweep_count: u32,
    next_sweep_time: BootTime,
}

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

    /// Returns whether a sweep must measure the shards now, so that a garbage check follows a report.
    pub(super) fn begin_expansion_sweep(&mut self, step: &mut Step) -> bool {
        let (record, state) = (step.record, &mut self.expansion);
        if record.has_backing_work() {
            (state.sweep_count, state.next_sweep_time) = (0, step.now);
            return false;
        }
        let is_due = state.is_reported
            && record.takes_fragments()
            && self.garbage_check == GarbageCheck::Finished
            && record.queued_migrations.is_empty()
            && record.list_shards().all(|(_, shard)| shard.is_idle())
            && step.is_due(self.generation.barriers.postpone_start(state.next_sweep_time));
        if is_due {
            state.next_sweep_time = step.now + EXPANSION_SWEEP_BACKOFF.get_delay(state.sweep_count);
            state.sweep_count = state.sweep_count.saturating_add(1);
        }
        is_due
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
        // The seal has swept the shards.
        if self.expansion.is_reported && record.seal_state == SealState::Sealed && !record.has_backing_work()
        {
            self.garbage_check = GarbageCheck::AwaitsSweep;
        }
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
        if record.backing.is_some() || record.has_backing_work() {
            return;
        }
        let is_expanded = std::mem::take(&mut self.expansion.is_reported);
        let needs_repack = |sizes| {
            has_excess_garbage(record, sizes, step.options.min_repack_bytes)
                || (is_expanded && has_excess_expansion(record, sizes))
        };
        if record.is_damaged() || !record.queued_migrations.is_empty() || !sizes.is_some_and(needs_repack) {
            return;
        }
        if is_sealed || check == GarbageCheck::AwaitsObjects {
            step.changes.push(FileChange::Migration(MigrationChange::QueueRepack(RepackCause::Garbage)));
        } else {
            self.objects.values_mut().for_each(|tracker| tracker.configure.is_requested = true);
            (self.garbage_check, self.expansion.is_reported) = (GarbageCheck::AwaitsObjects, is_expanded);
        }
    }
}
