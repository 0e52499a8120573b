//! Plans the commands that begin and end the syncs of a file's shards.

use std::collections::BTreeMap;
use std::time::Duration;

use stripefs_controller_state::command::file::FileChange;
use stripefs_controller_state::command::shard::ShardChange;
use stripefs_controller_state::migration::MigrationChange;
use stripefs_controller_state::record::RepackCause;
use stripefs_planning::hash::hash_pair;
use stripefs_planning::shard_repairs::{needs_relocation, plan_shard_repairs};

use super::configure::BATCH_DELAY;
use super::shard_sync::ShardTracker;
use super::{Reconciler, Step, WorkKind};

/// In a full pool, the fragments of refused writes take the headroom.
const FULL_POOL_SWEEP_INTERVAL: Duration = Duration::from_secs(30);
const MAX_SWEEP_INTERVAL_FACTOR: u32 = 16;

impl Reconciler {
    /// `step.changes` must have only observations.
    pub(super) fn plan_shard_changes(&mut self, step: &mut Step) {
        let (cluster, record) = (step.cluster, step.record);
        if record.striping.groups.is_empty() {
            self.shards.is_repair_blocked = false;
            return;
        }
        // The record has only the sizes of the last seal, so a shard could get a destination that it then fills.
        if !self.shards.is_repair_blocked && needs_relocation(cluster, record) && !self.measure_objects(step)
        {
            return;
        }
        let failures = record.list_live_shards().filter_map(|(group, shard)| {
            Some((shard.id, self.shards.trackers.get_mut(&shard.id)?.find_failure(step, group, shard)?))
        });
        let failures: BTreeMap<_, _> = failures.collect();
        let seed = hash_pair(self.seed, record.revision);
        let plan = plan_shard_repairs(cluster, record, &self.space.sizes, &failures, seed);
        let mut changes = plan.changes;
        self.shards.is_repair_blocked = changes.is_empty() && needs_relocation(cluster, record);
        if changes.is_empty() {
            changes = self.list_finished_syncs(step);
        }
        if changes.is_empty()
            && (self.is_sweep_due(step)
                || self.begin_expansion_sweep(step)
                || std::mem::take(&mut self.recode.rounds.needs_sweep))
        {
            changes.push(ShardChange::Sweep);
        }
        step.changes.extend(changes.into_iter().map(FileChange::Shards));
        if plan.is_blocked && step.changes.is_empty() {
            self.unblock_repair(step, seed);
        }
        // A restore of the metadata keeps the retired groups, but not their recode.
        let needs_repack = match record.has_retired_groups() {
            true => record.get_recode().is_none(),
            false => self.shards.needs_repack() && !record.has_backing_work(),
        };
        if step.changes.is_empty()
            && needs_repack
            && !step.first_queued_migration.as_ref().is_some_and(|(_, intent)| intent.is_urgent_repack())
        {
            tracing::info!(file = %step.file, "repacking a file whose data needs new codewords");
            step.changes.push(FileChange::Migration(MigrationChange::QueueRepack(RepackCause::Repair)));
        }
    }

    /// Waits briefly for the syncs that are about to end, so that one command records them all.
    fn list_finished_syncs(&mut self, step: &mut Step) -> Vec<ShardChange> {
        let (record, state) = (step.record, &mut self.shards);
        let shards = record.list_live_shards();
        let finished =
            shards.filter_map(|(group, shard)| state.trackers[&shard.id].find_result(record, group, shard));
        let changes: Vec<_> = finished.map(ShardChange::Finish).collect();
        if !changes.is_empty()
            && state.trackers.values().any(ShardTracker::is_answer_expected)
            && !step.is_due(*state.batch_end_time.get_or_insert(step.now + BATCH_DELAY))
        {
            return Vec::new();
        }
        state.batch_end_time = None;
        changes
    }

    /// Bounds the garbage of a file that is written for long. The commands sweep one that no longer is.
    fn is_sweep_due(&mut self, step: &mut Step) -> bool {
        if !step.record.takes_fragments() {
            self.shards.next_sweep_time = None;
            return false;
        }
        let mut interval = step.options.sweep_interval;
        if step
            .record
            .list_shards()
            .take(1)
            .any(|(_, shard)| step.cluster.is_pool_full(shard.location.target))
        {
            interval = interval.min(FULL_POOL_SWEEP_INTERVAL);
        }
        // Only a fill that waits for something else gains nothing from still longer intervals.
        let is_fill_running = (self.find_fill_pause(step).is_none() && self.can_fill_proceed(step))
            || self.admissions.is_admitted(WorkKind::Recode);
        let max_factor = if is_fill_running { u32::MAX } else { MAX_SWEEP_INTERVAL_FACTOR };
        let backoff = stripefs_flow::Backoff::new(interval, interval.saturating_mul(max_factor));
        let next_time = step.now + backoff.get_delay(self.shards.stalled_sweep_count);
        let time = self
            .shards
            .next_sweep_time
            .insert(self.shards.next_sweep_time.map_or(next_time, |time| time.min(next_time)));
        let is_due = step.is_due(self.generation.barriers.postpone_start(*time));
        if is_due {
            // A sweep voids the chunks that a fill or a recode has in flight, so it could keep a slow fill from storing any.
            let filled_bytes = step.record.backing.as_ref().map(|_| self.status.fill_progress.copied_bytes);
            let filled_bytes =
                self.status.recode_progress.map(|(_, meter)| meter.copied_bytes).or(filled_bytes);
            let previous_bytes = std::mem::replace(&mut self.shards.filled_bytes_at_sweep, filled_bytes);
            let is_fill_stalled = filled_bytes.is_some() && filled_bytes == previous_bytes;
            self.shards.stalled_sweep_count =
                if is_fill_stalled { self.shards.stalled_sweep_count.saturating_add(1) } else { 0 };
            *time = step.now + backoff.get_delay(self.shards.stalled_sweep_count);
        }
        is_due
    }
}
