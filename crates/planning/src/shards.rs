//! Tells how far a group may rely on each of its shards.

use stripefs_controller_state::record::{GroupRecord, ShardRecord, SyncReason};
use stripefs_layout::TargetId;
use stripefs_protocol::defect::CodingDefect;

use crate::cluster::ClusterMap;

/// Returns why a registration since the shard's fence was raised calls for a new sync, if one does.
pub fn find_restart_reason(
    cluster: &ClusterMap,
    group: &GroupRecord,
    shard: &ShardRecord,
) -> Option<SyncReason> {
    let may_have_lost_fragments = |target| {
        let target = cluster.get_target(target);
        group.may_have_lost_fragments(shard, &target.record, &target.lineage)
    };
    if CodingDefect::SkipRestartSync.is_injected() && shard.is_idle() {
        None
    } else if list_needed_targets(shard).any(may_have_lost_fragments) {
        Some(SyncReason::Check)
    } else {
        let has_registered = cluster.get_registration(shard.location.target) > shard.epoch;
        (has_registered && !group.is_swept(shard)).then_some(SyncReason::Sweep)
    }
}

/// Returns the targets that may hold the only instance of one of the shard's fragments.
pub fn list_needed_targets(shard: &ShardRecord) -> impl Iterator<Item = TargetId> + Clone + '_ {
    shard.list_needed_locations().map(|location| location.target)
}

/// Returns how many more shards of `group` may fail before a codeword is unreadable. It is negative once one may be.
pub fn compute_margin(group: &GroupRecord, is_present: impl Fn(TargetId) -> bool) -> i32 {
    let is_missing =
        |shard: &&ShardRecord| shard.is_degraded() || !list_needed_targets(shard).all(&is_present);
    i32::from(group.geometry.parity_count) - group.shards.iter().filter(is_missing).count() as i32
}

/// Returns whether an earlier shard of `group` is in the failure domain of `shard`, after a server has changed its own.
pub fn has_domain_conflict(cluster: &ClusterMap, group: &GroupRecord, shard: &ShardRecord) -> bool {
    let domain = cluster.get_domain(shard.location.target);
    group
        .shards
        .iter()
        .any(|other| other.id < shard.id && cluster.get_domain(other.location.target) == domain)
}

/// Returns whether the loss of one failure domain would take fragments of `shard` and of another shard of `group`.
/// Unlike [`has_domain_conflict`], this lasts until the fragments have left a moving shard's sources.
pub fn shares_domain(cluster: &ClusterMap, group: &GroupRecord, shard: &ShardRecord) -> bool {
    let list_domains = |shard| {
        let targets = list_needed_targets(shard).filter(|&target| !cluster.is_lost(target));
        targets.map(|target| cluster.get_domain(target))
    };
    let others = group.shards.iter().filter(|other| other.id != shard.id);
    others.flat_map(list_domains).any(|other| list_domains(shard).any(|domain| domain == other))
}
