//! Tells which objects lack a copy, or cannot be read, while targets are offline.

use stripefs_controller_state::record::{FileRecord, ObjectRecord, Replica, TargetCheck};
use stripefs_layout::TargetId;

use crate::cluster::ClusterMap;
use crate::failover::list_unfenced_write_sets;
use crate::trust::can_fence_write_set;

/// Returns whether the target's replicas do not count as copies now.
pub fn is_offline(cluster: &ClusterMap, target: TargetId) -> bool {
    let state = cluster.get_target(target);
    !cluster.is_reachable(target)
        || state.record.needs_rollback_check
        || state.lineage.needs_check(TargetCheck::Generations)
}

/// Returns by how much the sum of the offline targets' `healthy_member_count` exceeds the number of the file's
/// objects that those targets degrade.
pub fn count_repeated_members(cluster: &ClusterMap, record: &FileRecord) -> u64 {
    let objects = record.objects.iter().filter(|object| !object.is_degraded(record.get_copy_count()));
    let count_offline_copies = |object: &ObjectRecord| {
        object.list_copies().filter(|replica| is_offline(cluster, replica.target)).count() as u64
    };
    objects.map(|object| count_offline_copies(object).saturating_sub(1)).sum()
}

/// Returns the unreachable targets that hold the only copies of some of the file's bytes. A lost target cannot
/// return, so its bytes count as damaged instead.
pub fn list_needed_targets(cluster: &ClusterMap, record: &FileRecord) -> Vec<TargetId> {
    let are_frozen_objects_read = record.get_fill().is_some() && record.get_backing_copy().is_none();
    let objects = record.objects.iter().filter(|object| object.freeze.is_none() || are_frozen_objects_read);
    objects
        .flat_map(|object| list_needed_replicas(cluster, record, object))
        .map(|replica| replica.target)
        .collect()
}

fn list_needed_replicas<'a>(
    cluster: &'a ClusterMap,
    record: &FileRecord,
    object: &'a ObjectRecord,
) -> Vec<&'a Replica> {
    let can_return =
        |replica: &&Replica| !cluster.is_reachable(replica.target) && !cluster.is_lost(replica.target);
    let complete = || object.list_members().filter(|member| cluster.is_complete(object, member));
    if complete().any(|member| cluster.is_reachable(member.target)) {
        // A copy that may have been rolled back unnoticed waits for another.
        let is_reachable = |member: &Replica| cluster.is_reachable(member.target);
        let blocked = list_unfenced_write_sets(cluster, object)
            .filter(|write_set| !can_fence_write_set(cluster, record, object, write_set, is_reachable));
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
