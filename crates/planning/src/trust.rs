//! How far an object may rely on the disk of each copy after that disk's server has registered again.

use stripefs_controller_state::record::{FileRecord, ObjectRecord, Replica, TargetCheck, WriteSet};
use stripefs_layout::{ReplicaId, TargetId};
use stripefs_protocol::object::DiskTrust;

use crate::cluster::ClusterMap;
use crate::failover::{is_object_lost, list_unfenced_write_sets};

fn is_unproven(cluster: &ClusterMap, target: TargetId, write_set: &WriteSet) -> bool {
    // A read-only write set commits nothing that a disk could forget.
    !write_set.is_read_only() && cluster.get_target(target).lineage.unproven_epoch > write_set.epoch
}

/// Returns what the answer of `member` proves about the history of `write_set`.
pub fn assess_disk(
    cluster: &ClusterMap,
    record: &FileRecord,
    write_set: &WriteSet,
    member: &Replica,
) -> DiskTrust {
    let lineage = &cluster.get_target(member.target).lineage;
    if cluster.is_lost(member.target) {
        DiskTrust::Lost
    } else if is_unproven(cluster, member.target, write_set) {
        // After the check, the object had no writer when the disk's last process ended.
        let has_no_later_write = record.is_immutable() || !lineage.needs_check(TargetCheck::Restart);
        DiskTrust::Unproven {
            sufficient_generation: has_no_later_write.then_some(record.confirmed_generation),
            is_epoch_retained: lineage.is_epoch_retained(write_set.epoch),
        }
    } else {
        DiskTrust::Full
    }
}

/// Returns whether an activation can fence `write_set` with only the members that `is_present` selects.
pub fn can_fence_write_set(
    cluster: &ClusterMap,
    record: &FileRecord,
    object: &ObjectRecord,
    write_set: &WriteSet,
    is_present: impl Fn(&Replica) -> bool,
) -> bool {
    let members: Vec<_> =
        object.list_replicas(write_set).filter(|member| !cluster.is_lost(member.target)).collect();
    let present: Vec<_> = members.iter().filter(|member| is_present(member)).collect();
    match present[..] {
        [member] if members.len() > 1 => !matches!(
            assess_disk(cluster, record, write_set, member),
            DiskTrust::Unproven { sufficient_generation: None, .. }
        ),
        _ => !present.is_empty(),
    }
}

/// Returns whether the next activation of `object` has yet to find out if `target` has lost writes.
pub fn awaits_comparison(cluster: &ClusterMap, object: &ObjectRecord, target: TargetId) -> bool {
    !is_object_lost(cluster, object)
        && list_unfenced_write_sets(cluster, object).any(|write_set| {
            is_unproven(cluster, target, write_set)
                && object.list_replicas(write_set).any(|member| member.target == target)
        })
}

/// Returns a copy that must move because another is in its failure domain. It prefers one that is incomplete.
pub fn find_domain_conflict(cluster: &ClusterMap, object: &ObjectRecord) -> Option<ReplicaId> {
    let shares_domain = |copy: &&Replica| {
        object.list_copies().any(|other| {
            other.id != copy.id && cluster.get_domain(other.target) == cluster.get_domain(copy.target)
        })
    };
    object.list_copies().filter(shares_domain).max_by_key(|copy| !copy.is_complete).map(|copy| copy.id)
}
