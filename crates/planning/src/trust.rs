//! How far an object may rely on the disk of each copy after that disk's server has registered again.

use stripefs_controller_state::record::{
    FileRecord, ObjectRecord, Replica, SealState, TargetCheck, WriteSet,
};
use stripefs_layout::{Epoch, Generation, ReplicaId, TargetId};
use stripefs_protocol::metadata::ServerState;
use stripefs_protocol::object::DiskTrust;

use crate::cluster::{ClusterMap, LEASE_END_TICKS};
use crate::failover::{is_object_lost, list_unfenced_write_sets};

fn is_unproven(cluster: &ClusterMap, target: TargetId, write_set: &WriteSet) -> bool {
    // A read-only write set commits nothing that a disk could forget.
    !write_set.is_read_only() && cluster.get_target(target).lineage.unproven_epoch > write_set.epoch
}

/// Returns what the answer of `member` proves about the history of `write_set`. `seal_end` is from
/// [`FileRecord::load_seal_end`].
pub fn assess_disk(
    cluster: &ClusterMap,
    record: &FileRecord,
    seal_end: Epoch,
    write_set: &WriteSet,
    member: &Replica,
) -> DiskTrust {
    let lineage = &cluster.get_target(member.target).lineage;
    if cluster.is_lost(member.target) {
        DiskTrust::Lost
    } else if is_unproven(cluster, member.target, write_set) {
        // In both cases the object had no writer when the disk's last process ended, and with it `write_set`.
        let has_no_later_write =
            seal_end >= lineage.unproven_epoch || !lineage.needs_check(TargetCheck::Restart);
        DiskTrust::Unproven {
            sufficient_generation: has_no_later_write.then_some(record.confirmed_generation),
            is_epoch_retained: lineage.is_epoch_retained(write_set.epoch),
        }
    } else {
        DiskTrust::Full
    }
}

/// Returns the generation with which a replica on the rolled-back `target` has every acknowledged write of its object.
/// There is none if the file could be written when that disk last registered without proof.
pub fn find_sufficient_generation(
    cluster: &ClusterMap,
    record: &FileRecord,
    seal_end: Epoch,
    object: &ObjectRecord,
    target: TargetId,
) -> Option<Generation> {
    let target = cluster.get_target(target);
    let has_no_later_write = seal_end >= target.record.rollback_epoch.max(target.lineage.unproven_epoch);
    // A seal can end without the answers of its objects. The confirmed generation is then an earlier one, in which a fill
    // or a write may have run. The unseal of a file with a lost object must not make that generation sufficient again.
    let generation = if record.seal_state == SealState::Sealed || object.is_lost() {
        record.confirmed_generation.max(record.barrier_generation)
    } else {
        record.confirmed_generation
    };
    has_no_later_write.then_some(generation)
}

/// Returns whether only its disk can tell if `member` is able to fence `write_set`: that disk was rolled back, or may
/// have lost the replica's creation, and no epoch has been activated with its process.
pub fn may_lack_history(
    cluster: &ClusterMap,
    object: &ObjectRecord,
    write_set: &WriteSet,
    member: &Replica,
) -> bool {
    // A write set that was chosen after the disk's return can name a replica that the disk had lost by then.
    let has_restarted_since = |other: &WriteSet| {
        is_unproven(cluster, member.target, other) || !cluster.is_reliable(member.target, other.epoch)
    };
    !cluster.is_reliable(member.target, write_set.epoch)
        || (!write_set.is_read_only()
            && object.prior_write_sets.iter().chain([write_set]).any(has_restarted_since)
            && !member.is_new
            && !object.is_activated
            && cluster.get_registration(member.target) <= object.get_epoch())
}

/// Returns whether an activation can fence `write_set` with only the members that `is_present` selects.
pub fn can_fence_write_set(
    cluster: &ClusterMap,
    record: &FileRecord,
    seal_end: Epoch,
    object: &ObjectRecord,
    write_set: &WriteSet,
    is_present: impl Fn(&Replica) -> bool,
) -> bool {
    let members: Vec<_> =
        object.list_replicas(write_set).filter(|member| !cluster.is_lost(member.target)).collect();
    let present: Vec<_> = members.iter().filter(|member| is_present(member)).collect();
    match present[..] {
        [member] if members.len() > 1 => !matches!(
            assess_disk(cluster, record, seal_end, write_set, member),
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

/// Returns whether a member's server has registered without its disk, or with a rolled-back one, and none of the members
/// that count as reachable has been heard from since. They may be gone too. A write set with them could never be activated,
/// but every later epoch would have to fence it, so that the return of the missing disk would not help.
pub fn awaits_survivor_heartbeat(cluster: &ClusterMap, object: &ObjectRecord) -> bool {
    let list_targets = || object.list_members().map(|member| member.target);
    let is_intact = |target| !cluster.is_omitted(target) && cluster.is_reliable(target, object.get_epoch());
    let loss_tick = list_targets()
        .filter(|&target| !is_intact(target))
        .map(|target| cluster.get_server(target))
        .filter(|server| server.record.state != ServerState::Removed)
        .map(|server| server.registration_tick)
        .max();
    let heartbeat_tick = list_targets()
        .filter(|&target| is_intact(target) && cluster.is_reachable(target))
        .map(|target| cluster.get_server(target).last_heartbeat_tick)
        .max();
    loss_tick.is_some() && heartbeat_tick.is_some_and(|tick| tick <= loss_tick)
}

/// Returns whether a read-only write set that the next epoch does not fence may still serve reads, from a process that
/// has not learned of its removal or replacement.
pub fn awaits_read_only_lease(cluster: &ClusterMap, object: &ObjectRecord) -> bool {
    let may_serve_reads = |member: &Replica| {
        cluster
            .get_server(member.target)
            .superseded_process_tick
            .is_some_and(|tick| cluster.tick < tick + LEASE_END_TICKS)
    };
    object.prior_write_sets.iter().chain([&object.write_set]).any(|write_set| {
        write_set.is_read_only()
            && object.list_replicas(write_set).all(may_serve_reads)
            && !list_unfenced_write_sets(cluster, object).any(|unfenced| unfenced == write_set)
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
