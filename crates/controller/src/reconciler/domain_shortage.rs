//! Frees failure domains for a file whose shards find none, or repacks it to fewer or smaller shards.

use std::time::Duration;

use stripefs_controller_state::command::file::FileChange;
use stripefs_controller_state::migration::MigrationChange;
use stripefs_controller_state::record::RepackCause;
use stripefs_layout::TargetId;
use stripefs_planning::recode::{needs_narrower_groups, plan_recode};
use stripefs_planning::shard_moves::has_oversized_shard;
use stripefs_planning::shard_repairs::is_unblocked_by_abort;
use stripefs_protocol::metadata::DiskHealth;

use super::migration::report_drain_blocker;
use super::{Reconciler, Step};
use crate::barrier_check::is_object_unreachable;

/// The pause before a file is repacked again, in case the last repack was aborted.
const REPACK_RETRY_DELAY: Duration = Duration::from_secs(1);

impl Step<'_> {
    pub(super) fn needs_narrower_groups(&self) -> bool {
        needs_narrower_groups(self.cluster, self.record)
    }

    /// Returns why the failure domains that are up now should not decide a narrower code, and schedules a step if so.
    pub(super) fn find_outage_reason(&mut self) -> Option<&'static str> {
        let cluster = self.cluster;
        let can_return = |target: TargetId| {
            !cluster.is_reachable(target)
                && !cluster.is_lost(target)
                && cluster.get_target(target).health != DiskHealth::Failed
        };
        let is_unreadable = self.record.list_groups(false).any(|group| {
            let absent_shards = group.shards.iter().filter(|shard| can_return(shard.location.target));
            absent_shards.count() > group.geometry.parity_count.into()
        });
        let reason = if is_unreadable {
            "more of its shards are down than its code has parities"
        } else if cluster.has_returning_target() && cluster.ring.iter().copied().any(can_return) {
            "servers are still returning from an outage"
        } else {
            return None;
        };
        self.is_due(self.now + REPACK_RETRY_DELAY);
        Some(reason)
    }

    /// Call if a drain has no move. Only the end of the recode or the fill then frees the old shards on its servers.
    pub(super) fn report_drain_behind_fill(&mut self) {
        let Some(fill) = self.record.get_recode().or(self.record.get_fill()) else { return };
        let state = match (fill.intent.is_paused, fill.intent.bandwidth_limit) {
            (true, _) => "is paused",
            (false, Some(_)) => "has a bandwidth limit",
            (false, None) => return,
        };
        let old_shards = self.record.list_live_shards().filter(|(group, _)| !group.is_open());
        let targets: Vec<_> = old_shards.map(|(_, shard)| shard.location.target).collect();
        let reason = format!(
            "its old shards have no destination, and stay until the end of migration {}, which {state}",
            fill.id
        );
        report_drain_blocker(self, &targets, &reason);
    }
}

impl Reconciler {
    /// A move back copies only the fragments that were written meanwhile, so it ends sooner than the move itself.
    pub(super) fn unblock_repair(&mut self, step: &mut Step, seed: u64) {
        let (cluster, record) = (step.cluster, step.record);
        let repack = self.plan_narrower_groups(step, RepackCause::Repair);
        match &repack {
            Ok(true) => {}
            Ok(false) => {
                step.report_repair_blocker("no other failure domain is up and has space for its shard")
            }
            Err(reason) => step.report_repair_blocker(reason),
        }
        let is_repack_queued = repack == Ok(true);
        if let Some(migration) = record.migration.as_ref().filter(|running| running.swap_generation.is_none())
            && !record.is_aborting()
            && (is_repack_queued || is_unblocked_by_abort(cluster, record, &self.space.sizes, seed))
        {
            let reason = "a repair of the file needs its failure domains".to_owned();
            tracing::warn!(file = %step.file, migration = %migration.id, reason, "aborting a migration");
            step.changes.push(FileChange::Migration(MigrationChange::Abort { id: migration.id, reason }));
        }
    }

    /// Returns whether only new groups can spread a shard's data over several targets, none of which holds all of it.
    pub(super) fn needs_smaller_shards(&self, step: &Step) -> bool {
        let record = step.record;
        record.migration.is_none()
            && !record.has_retired_groups()
            && has_oversized_shard(step.cluster, record, &self.space.sizes, self.seed)
    }

    /// Returns whether a repack is queued or about to be, or else why the one that the file needs is impossible.
    pub(super) fn plan_narrower_groups(
        &mut self,
        step: &mut Step,
        cause: RepackCause,
    ) -> Result<bool, String> {
        let (cluster, record) = (step.cluster, step.record);
        let needs_narrower_groups = step.needs_narrower_groups();
        let queued = step.first_queued_migration.as_ref();
        let is_queued = queued.is_some_and(|(_, intent)| intent.is_urgent_repack());
        // A full pool can block many files for long, so their plans are not repeated at each step.
        let is_plan_due = is_queued || step.now >= self.shards.next_repack_time;
        if !(needs_narrower_groups || (is_plan_due && self.needs_smaller_shards(step))) {
            return Ok(false);
        } else if let Some(reason) = step.find_outage_reason() {
            return Err(reason.into());
        }
        let (size, _) = self.estimate_sizes(record);
        let plan = plan_recode(cluster, (record, &self.space.sizes), cause, size, self.seed);
        let has_groups = plan.iter().flat_map(|plan| &plan.groups).any(|plan| !plan.groups.is_empty());
        if !needs_narrower_groups && !has_groups {
            self.shards.next_repack_time = step.now + REPACK_RETRY_DELAY;
            return Ok(false);
        } else if let Err(blocker) = plan {
            let reason =
                blocker.into_abort_reason().filter(|_| !self.awaits_trash_for_recode(step, cause, self.seed));
            let reason = reason.unwrap_or_else(|| "that waits for space".into());
            return Err(format!("it must be repacked for fewer failure domains, but {reason}"));
        }
        // The repack could not proceed, and would end the seal with which a rolled-back disk proves its replica.
        let awaits_object =
            record.objects.iter().any(|object| !object.is_lost() && is_object_unreachable(cluster, object));
        if !is_queued && !awaits_object && step.is_due(self.shards.next_repack_time) {
            tracing::info!(file = %step.file, ?cause, needs_narrower_groups, "repacking a file whose shards have no destination");
            self.shards.next_repack_time = step.now + REPACK_RETRY_DELAY;
            step.changes.push(FileChange::Migration(MigrationChange::QueueRepack(cause)));
        }
        Ok(true)
    }
}
