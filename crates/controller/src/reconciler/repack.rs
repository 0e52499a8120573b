//! Queues a repack when a sweep leaves a file with too much garbage, or overwrites expand it in a nearly full pool.

use std::time::Duration;

use stripefs_controller_state::command::file::FileChange;
use stripefs_controller_state::migration::MigrationChange;
use stripefs_controller_state::record::{FileRecord, RepackCause, SealState, SyncReason};
use stripefs_flow::Backoff;
use stripefs_layout::BootTime;
use stripefs_planning::cluster::ClusterMap;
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

impl ExpansionState {
    pub fn is_idle(&self) -> bool {
        !self.is_reported && self.sweep_count == 0
    }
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

/// Returns whether the file's data is being rewritten, so that its shards' sizes say nothing about its garbage.
fn is_rewritten(record: &FileRecord) -> bool {
    record.has_backing_work() || record.get_recode().is_some()
}

/// The sweep of a shard whose server is down does not count. It ends only with that outage.
pub(super) fn is_sweeping(cluster: &ClusterMap, record: &FileRecord) -> bool {
    let mut shards = record.list_shards().map(|(_, shard)| shard);
    shards.any(|shard| shard.sync == Some(SyncReason::Sweep) && cluster.is_reachable(shard.location.target))
}

/// Returns whether the shards' sizes are as current as they can be. A restripe, unlike a recode, would give the file a
/// narrower code during an outage.
fn are_shards_measured(step: &Step) -> bool {
    step.record.list_shards().all(|(_, shard)| {
        let awaits_server =
            shard.sync == Some(SyncReason::Sweep) && !step.cluster.is_reachable(shard.location.target);
        shard.is_idle() || awaits_server
    })
}

impl Reconciler {
    pub(super) fn track_sweeps(&mut self, cluster: &ClusterMap, record: &FileRecord) {
        if is_sweeping(cluster, record) {
            self.garbage_check = GarbageCheck::AwaitsSweep;
        }
    }

    /// Returns whether a sweep must measure the shards now, so that a garbage check follows a report.
    pub(super) fn begin_expansion_sweep(&mut self, step: &mut Step) -> bool {
        let (record, state) = (step.record, &mut self.expansion);
        if is_rewritten(record) {
            (state.sweep_count, state.next_sweep_time) = (0, step.now);
            return false;
        }
        let is_due = state.is_reported
            && record.takes_fragments()
            && self.garbage_check == GarbageCheck::Finished
            && record.queued_migrations.is_empty()
            && are_shards_measured(step)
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

    /// A recode starts no barrier, so those of a file without writers end.
    #[cfg(feature = "fault-injection")]
    fn draw_recode_cause(&self, step: &Step) -> Option<RepackCause> {
        let (record, interval) = (step.record, step.options.random_recode_interval?);
        let is_candidate = record.queued_migrations.is_empty()
            && record.get_recode().is_none()
            && record.list_open_groups().next().is_some()
            && (step.has_writers || record.generation.0 <= record.barrier_generation.0 + 1);
        let random = stripefs_planning::hash::hash_pair(self.seed, record.revision);
        let cause = if (random >> 63) == 0 { RepackCause::Garbage } else { RepackCause::Repair };
        (is_candidate && random.is_multiple_of(interval)).then_some(cause)
    }

    pub(super) fn plan_garbage_repack(&mut self, step: &mut Step) {
        let record = step.record;
        #[cfg(feature = "fault-injection")]
        if let Some(cause) = self.draw_recode_cause(step).filter(|_| step.changes.is_empty()) {
            return step.changes.push(FileChange::Migration(MigrationChange::QueueRepack(cause)));
        }
        // The seal has swept the shards.
        if self.expansion.is_reported && record.seal_state == SealState::Sealed && !is_rewritten(record) {
            self.garbage_check = GarbageCheck::AwaitsSweep;
        }
        let is_measuring = self.objects.values().any(|tracker| tracker.configure.is_requested);
        if self.garbage_check == GarbageCheck::Finished
            || (self.garbage_check == GarbageCheck::AwaitsObjects && is_measuring)
            || record.seal_state == SealState::Sealing
            || !are_shards_measured(step)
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
        if record.backing.is_some() || is_rewritten(record) {
            return;
        }
        let is_expanded = std::mem::take(&mut self.expansion.is_reported);
        let needs_repack = |sizes| {
            (step.now >= self.recode.next_garbage_repack_time
                && has_excess_garbage(record, sizes, step.options.min_repack_bytes))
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
