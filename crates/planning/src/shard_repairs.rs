//! Plans the syncs and relocations that failures and restarts call for.

use std::collections::BTreeMap;

use stripefs_controller_state::command::shard::ShardChange;
use stripefs_controller_state::record::{FileRecord, GroupRecord, Movement, ShardRecord, SyncReason};
use stripefs_layout::ShardId;

use crate::cluster::ClusterMap;
use crate::move_plan::is_misplaced;
use crate::object_sizes::ObjectSizes;
use crate::shard_moves::ShardPlanner;
use crate::shards::{find_restart_reason, has_domain_conflict, list_needed_targets};

/// Readers try every source, so a shard with this many moves again only if its location must be rebuilt.
const MAX_SOURCE_COUNT: usize = 4;

/// What a shard's server has reported since the fence was raised.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ShardFailure {
    /// The location or one of its fragments is missing or corrupt.
    Incomplete,
    /// The location has no space for the fragments that it lacks.
    Full,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct RepairPlan {
    pub changes: Vec<ShardChange>,
    /// A shard that must leave its location has no destination.
    pub is_blocked: bool,
}

fn must_leave_location(cluster: &ClusterMap, group: &GroupRecord, shard: &ShardRecord) -> bool {
    cluster.needs_repair(shard.location.target) || has_domain_conflict(cluster, group, shard)
}

/// Returns whether the file lacks redundancy that no running sync restores.
pub fn needs_relocation(cluster: &ClusterMap, record: &FileRecord) -> bool {
    record.list_live_shards().any(|(group, shard)| must_leave_location(cluster, group, shard))
}

/// Returns whether a repair without any destination proceeds once the running migration has returned its shards.
pub fn is_unblocked_by_abort(
    cluster: &ClusterMap,
    record: &FileRecord,
    sizes: &ObjectSizes,
    seed: u64,
) -> bool {
    let mut reverted = record.clone();
    for shard in reverted.list_shards_mut() {
        if let Some(origin) = shard.get_origin() {
            (shard.location, shard.sources, shard.movement) = (origin, Vec::new(), None);
        }
    }
    let plan = plan_shard_repairs(cluster, &reverted, sizes, &BTreeMap::new(), seed);
    !plan.is_blocked || plan.changes.iter().any(|change| matches!(change, ShardChange::Relocate(..)))
}

pub fn plan_shard_repairs(
    cluster: &ClusterMap,
    record: &FileRecord,
    sizes: &ObjectSizes,
    failures: &BTreeMap<ShardId, ShardFailure>,
    seed: u64,
) -> RepairPlan {
    let (placement, mut plan) = (record.get_placement(), RepairPlan::default());
    let mut planner = None;
    for (group, shard) in record.list_live_shards() {
        let (target, failure) = (shard.location.target, failures.get(&shard.id).copied());
        let has_failed = cluster.needs_repair(target);
        let must_leave = must_leave_location(cluster, group, shard);
        // A destination has few fragments of its own, so nothing is gained by waiting for its return.
        let is_unusable_destination = (!shard.sources.is_empty() && !cluster.is_reachable(target))
            || (shard.movement.is_some() && !shard.is_move_suspended() && cluster.is_draining(target))
            || failure == Some(ShardFailure::Full);
        if must_leave || (is_unusable_destination && shard.sources.len() < MAX_SOURCE_COUNT) {
            let planner =
                planner.get_or_insert_with(|| ShardPlanner::new(cluster, record, sizes, &placement, seed));
            let migration = record.migration.as_ref().filter(|_| shard.get_origin().is_some());
            let planned = planner.choose_destination(group, shard, |_, target| {
                migration.is_none_or(|migration| !is_misplaced(cluster, &migration.intent, target))
            });
            if let Some(planned) = planned {
                let reason = if has_failed { SyncReason::Repair } else { SyncReason::Move };
                plan.changes.push(ShardChange::Relocate(planned, reason));
                continue;
            }
            plan.is_blocked |= must_leave && group.is_open();
            // Only a repack can rebuild the shard, and that waits for the end of the migration.
            if has_failed && shard.movement == Some(Movement::Back) {
                plan.changes.push(ShardChange::DetachReturn(shard.id));
            }
        }
        // A move that is paused or limited must not hold up the rebuild of its source's fragments.
        let has_failed_source = shard.sync != Some(SyncReason::Repair)
            && list_needed_targets(shard).skip(1).any(|source| cluster.needs_repair(source));
        let reason = find_restart_reason(cluster, group, shard)
            .max((failure == Some(ShardFailure::Incomplete)).then_some(SyncReason::Check))
            .max(has_failed_source.then_some(SyncReason::Repair));
        plan.changes.extend(reason.map(|reason| ShardChange::Resync(shard.id, reason)));
    }
    plan
}
