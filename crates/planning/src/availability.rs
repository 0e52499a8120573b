//! Tells which objects and coding groups are degraded, or cannot be read, while targets are offline.

use stripefs_controller_state::record::{
    FileRecord, GroupRecord, ObjectRecord, Replica, ShardRecord, SyncReason, TargetCheck,
};
use stripefs_layout::{Epoch, TargetId};
use stripefs_protocol::metadata::ShardState;

use crate::cluster::ClusterMap;
use crate::failover::list_unfenced_write_sets;
use crate::shards::{self, find_restart_reason};
use crate::trust::can_fence_write_set;

/// Returns whether the target's replicas do not count as copies now.
pub fn is_offline(cluster: &ClusterMap, target: TargetId) -> bool {
    let state = cluster.get_target(target);
    !cluster.is_working(target)
        || state.record.needs_rollback_check
        || state.lineage.needs_check(TargetCheck::Generations)
}

/// Returns by how much the sum of the offline targets' `healthy_member_count` exceeds the number of the file's
/// objects and groups that those targets degrade.
pub fn count_repeated_members(cluster: &ClusterMap, record: &FileRecord) -> u64 {
    let objects =
        record.objects.iter().filter(|object| !object.is_degraded(record.get_object_copy_count(object)));
    let count_offline_copies = |object: &ObjectRecord| {
        object.list_copies().filter(|replica| is_offline(cluster, replica.target)).count() as u64
    };
    let groups = list_live_groups(record).filter(|group| !group.is_degraded());
    let count_offline_locations = |group: &GroupRecord| {
        let locations = group.shards.iter().flat_map(ShardRecord::list_needed_locations);
        locations.filter(|location| is_offline(cluster, location.target)).count() as u64
    };
    let counts = objects.map(count_offline_copies).chain(groups.map(count_offline_locations));
    counts.map(|count| count.saturating_sub(1)).sum()
}

/// Counts the objects that no index shows as degraded: a move has made its destinations their copies, but only the
/// activation fills those, and a source is offline.
pub fn count_stalled_moves(cluster: &ClusterMap, record: &FileRecord) -> u64 {
    let is_stalled = |object: &&ObjectRecord| {
        !object.is_activated
            && !object.is_degraded(record.get_object_copy_count(object))
            && !object.list_copies().any(|copy| is_offline(cluster, copy.target))
            && object.list_standbys().any(|source| source.is_leaving() && is_offline(cluster, source.target))
    };
    record.objects.iter().filter(is_stalled).count() as u64
}

/// Counts the degraded objects of a damaged file that lack an intact source, and its degraded groups, whose syncs need
/// every object.
pub fn count_unrepairable_objects(cluster: &ClusterMap, record: &FileRecord) -> u64 {
    let objects = record.objects.iter().filter(|object| {
        !object.damage.is_empty()
            && (object.is_degraded(record.get_object_copy_count(object))
                || object.list_copies().any(|copy| is_offline(cluster, copy.target)))
    });
    let groups = list_live_groups(record).filter(|group| {
        let mut locations = group.shards.iter().flat_map(ShardRecord::list_needed_locations);
        group.is_degraded() || locations.any(|location| is_offline(cluster, location.target))
    });
    (objects.count() + groups.count()) as u64
}

/// Returns the groups that are read.
pub fn list_live_groups(record: &FileRecord) -> impl Iterator<Item = &GroupRecord> {
    record.striping.groups.iter().filter(|group| !group.is_frozen || record.are_frozen_objects_read())
}

pub fn get_shard_state(cluster: &ClusterMap, group: &GroupRecord, shard: &ShardRecord) -> ShardState {
    let list_targets = || shards::list_needed_targets(shard);
    match shard.sync {
        _ if list_targets().all(|target| cluster.is_lost(target)) => ShardState::Lost,
        _ if list_targets().any(|target| can_return(cluster, target)) => ShardState::Offline,
        _ if list_targets().any(|target| cluster.is_lost(target)) => ShardState::Rebuilding,
        Some(SyncReason::Repair) => ShardState::Rebuilding,
        _ if shard.is_degraded() || list_targets().any(|target| is_offline(cluster, target)) => {
            ShardState::Checking
        }
        _ if find_restart_reason(cluster, group, shard) == Some(SyncReason::Check) => ShardState::Checking,
        _ if shard.sources.is_empty() => ShardState::Complete,
        _ => ShardState::Moving,
    }
}

fn can_return(cluster: &ClusterMap, target: TargetId) -> bool {
    !cluster.is_reachable(target) && !cluster.is_lost(target)
}

/// Returns the unreachable targets that hold the only copies of some of the file's bytes. A lost target cannot
/// return, so its bytes count as damaged instead. `is_damaged` tells which replicas have unreadable bytes.
pub fn list_needed_targets(
    cluster: &ClusterMap,
    record: &FileRecord,
    seal_end: Epoch,
    is_damaged: impl Fn(&Replica) -> bool,
) -> Vec<TargetId> {
    let are_frozen_objects_read = record.are_frozen_objects_read();
    let objects = record.objects.iter().filter(|object| object.freeze.is_none() || are_frozen_objects_read);
    objects
        .flat_map(|object| {
            let repair_sources = list_awaited_repair_sources(cluster, object, &is_damaged);
            list_needed_replicas(cluster, record, seal_end, object).into_iter().chain(repair_sources)
        })
        .map(|replica| replica.target)
        .chain(list_live_groups(record).flat_map(|group| list_needed_shard_targets(cluster, group)))
        .collect()
}

/// The record does not tell which shards a codeword uses, so this assumes that one uses all missing shards.
fn list_needed_shard_targets(cluster: &ClusterMap, group: &GroupRecord) -> Vec<TargetId> {
    let missing = group.shards.iter().filter(|shard| {
        let is_empty = group.is_swept(shard) && shard.stored_bytes == 0;
        !is_empty && get_shard_state(cluster, group, shard) >= ShardState::Checking
    });
    if missing.clone().count() <= group.geometry.parity_count.into() {
        return Vec::new();
    }
    missing.flat_map(shards::list_needed_targets).filter(|&target| can_return(cluster, target)).collect()
}

/// Returns the unreachable replicas of an object whose reachable, complete members are all damaged.
fn list_awaited_repair_sources<'a>(
    cluster: &ClusterMap,
    object: &'a ObjectRecord,
    is_damaged: impl Fn(&Replica) -> bool,
) -> Vec<&'a Replica> {
    let is_readable =
        |member: &&Replica| cluster.is_reachable(member.target) && cluster.is_complete(object, member);
    let mut members = object.list_members().filter(is_readable).peekable();
    if members.peek().is_none() || !members.all(is_damaged) {
        return Vec::new();
    }
    object.replicas.iter().filter(|replica| !replica.is_new && can_return(cluster, replica.target)).collect()
}

fn list_needed_replicas<'a>(
    cluster: &'a ClusterMap,
    record: &FileRecord,
    seal_end: Epoch,
    object: &'a ObjectRecord,
) -> Vec<&'a Replica> {
    let can_return = |replica: &&Replica| can_return(cluster, replica.target);
    let complete = || object.list_members().filter(|member| cluster.is_complete(object, member));
    if complete().any(|member| cluster.is_reachable(member.target)) {
        // A copy that may have been rolled back unnoticed waits for another.
        let is_reachable = |member: &Replica| cluster.is_reachable(member.target);
        let blocked = list_unfenced_write_sets(cluster, object).filter(|write_set| {
            !can_fence_write_set(cluster, record, seal_end, object, write_set, is_reachable)
        });
        return blocked.flat_map(|write_set| object.list_replicas(write_set)).filter(can_return).collect();
    }
    let mut needed: Vec<_> = complete().filter(can_return).collect();
    if needed.is_empty() {
        // No single replica has the whole history, so any that has existed may hold a missing part.
        needed.extend(object.replicas.iter().filter(can_return).filter(|replica| !replica.is_new));
    }
    // The next epoch must also fence each earlier write set.
    for write_set in list_unfenced_write_sets(cluster, object) {
        let can_fence = |member: &Replica| cluster.is_reachable(member.target) || needed.contains(&member);
        if !object.list_replicas(write_set).any(can_fence) {
            needed.extend(object.list_replicas(write_set).filter(can_return));
        }
    }
    needed
}
