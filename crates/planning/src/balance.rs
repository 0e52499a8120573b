//! Plans how much each target should hold, and which replicas move to get there.

use std::collections::BTreeMap;

use stripefs_controller_state::record::rebalance::{PlannedMove, Quotas, Source, scale_bytes};
use stripefs_controller_state::record::{FileRecord, Replica, ShardRecord};
use stripefs_layout::{MIB, ReplicaId, TargetId};
use stripefs_protocol::metadata::{PlanRebalance, ServerState, TargetPlan, TargetUsage};

use crate::cluster::ClusterMap;
use crate::placement::{Candidates, Load};
use crate::shard_moves::list_peer_targets;

/// The available part of a target's capacity that a low-space rebalance aims at, unless the pool's mean is lower. A target with less
/// than half of it is filling up, and no target is filled beyond it.
const SAFE_SPACE_PERCENT: u64 = 20;
/// A smaller deviation is not worth a migration.
const MIN_DEVIATION_BYTES: u64 = MIB;

/// Returns the targets that may give and take data, by pool.
fn list_pools(cluster: &ClusterMap) -> BTreeMap<Option<&str>, Vec<(TargetId, TargetUsage)>> {
    let mut pools = BTreeMap::<_, Vec<_>>::new();
    for (&id, target) in &cluster.targets {
        let server = &cluster.get_server(id).record;
        if cluster.is_available(id) && server.state == ServerState::Active {
            pools.entry(server.pool.as_deref()).or_default().push((id, target.usage));
        }
    }
    pools
}

fn build_plan(cluster: &ClusterMap, target: TargetId, usage: TargetUsage, planned_bytes: u64) -> TargetPlan {
    let TargetUsage { capacity_bytes, stored_bytes, .. } = usage;
    TargetPlan { target, server: cluster.get_server_id(target), capacity_bytes, stored_bytes, planned_bytes }
}

/// Gives each target of a pool the same ratio of stored bytes to capacity.
///
/// Free space would be the wrong measure: targets on one file system all report the same, whatever they hold.
/// It only limits what a target takes, so that other users of its file system do not make it overflow.
pub fn plan_balance(cluster: &ClusterMap, request: &PlanRebalance) -> Vec<TargetPlan> {
    let mut plans = Vec::new();
    for (pool, mut targets) in list_pools(cluster) {
        if request.pool.is_some() && request.pool.as_deref() != pool {
            continue;
        }
        let get_limit =
            |usage: &TargetUsage| usage.stored_bytes.saturating_add(usage.available_bytes / 10 * 9);
        // A target that cannot take its share leaves the remainder to the later ones.
        targets.sort_by_key(|(_, usage)| scale_bytes(get_limit(usage), 1 << 32, usage.capacity_bytes));
        let sum_usage = |get_bytes: fn(&TargetUsage) -> u64| {
            targets.iter().fold(0, |sum: u64, (_, usage)| sum.saturating_add(get_bytes(usage)))
        };
        let mut unassigned_bytes = sum_usage(|usage| usage.stored_bytes);
        let mut capacity_bytes = sum_usage(|usage| usage.capacity_bytes);
        let mut pool_plans = Vec::new();
        for (target, usage) in targets {
            let share =
                scale_bytes(unassigned_bytes, usage.capacity_bytes, capacity_bytes).min(get_limit(&usage));
            unassigned_bytes = unassigned_bytes.saturating_sub(share);
            capacity_bytes = capacity_bytes.saturating_sub(usage.capacity_bytes);
            pool_plans.push(build_plan(cluster, target, usage, share));
        }
        if pool_plans.iter().all(|plan| {
            let tolerance = scale_bytes(plan.planned_bytes, request.threshold_percent.into(), 100);
            plan.stored_bytes.abs_diff(plan.planned_bytes) <= tolerance.max(MIN_DEVIATION_BYTES)
                && request.threshold_percent > 0
        }) {
            pool_plans.iter_mut().for_each(|plan| plan.planned_bytes = plan.stored_bytes);
        }
        plans.extend(pool_plans);
    }
    plans.sort_by_key(|plan| plan.target);
    plans
}

/// Plans to move data off the targets that are filling up, as far as the others of their pool have space.
pub fn plan_low_space_rebalance(cluster: &ClusterMap) -> Vec<TargetPlan> {
    let mut plans = Vec::new();
    for targets in list_pools(cluster).into_values() {
        let sum_usage = |get_bytes: fn(&TargetUsage) -> u64| {
            targets.iter().fold(0, |sum: u64, (_, usage)| sum.saturating_add(get_bytes(usage)))
        };
        let (available_bytes, capacity_bytes) =
            (sum_usage(|usage| usage.available_bytes), sum_usage(|usage| usage.capacity_bytes));
        let get_safe_bytes = |usage: &TargetUsage| {
            scale_bytes(usage.capacity_bytes, SAFE_SPACE_PERCENT, 100).min(scale_bytes(
                usage.capacity_bytes,
                available_bytes,
                capacity_bytes,
            ))
        };
        let get_spare_bytes =
            |usage: &TargetUsage| usage.available_bytes.saturating_sub(get_safe_bytes(usage));
        let get_excess = |usage: &TargetUsage| {
            if usage.available_bytes >= get_safe_bytes(usage) / 2 {
                return 0;
            }
            (get_safe_bytes(usage) - usage.available_bytes).min(usage.stored_bytes)
        };
        let spare_bytes =
            targets.iter().fold(0, |sum: u64, (_, usage)| sum.saturating_add(get_spare_bytes(usage)));
        let excess = targets.iter().fold(0, |sum: u64, (_, usage)| sum.saturating_add(get_excess(usage)));
        if spare_bytes.min(excess) >= MIN_DEVIATION_BYTES {
            plans.extend(targets.into_iter().map(|(target, usage)| {
                let leaving_bytes = scale_bytes(get_excess(&usage), spare_bytes.min(excess), excess);
                build_plan(
                    cluster,
                    target,
                    usage,
                    (usage.stored_bytes - leaving_bytes).saturating_add(get_spare_bytes(&usage)),
                )
            }));
        }
    }
    plans
}

/// Plans to move replicas off each target that has more reserved than it can store. A failover takes a replacement even if
/// its object fits nowhere, and clients' writes then fill that target.
pub fn plan_reservation_moves(cluster: &ClusterMap) -> Quotas {
    let mut quotas = Quotas::default();
    if cluster.reservations.list_unwritten_bytes().all(|(target, _)| cluster.count_missing_bytes(target) == 0)
    {
        return quotas;
    }
    for targets in list_pools(cluster).into_values() {
        let (mut sources, mut destinations) = (Vec::new(), Vec::new());
        for (target, _) in targets {
            let space = cluster.get_space(target);
            match cluster.count_missing_bytes(target) {
                0 => destinations.extend(space.has_free_space(1).then(|| (target, space.get_copy_limit()))),
                bytes => sources.push((
                    target,
                    Source::from_missing_bytes(bytes.saturating_add(space.get_margin_bytes())),
                )),
            }
        }
        if !sources.is_empty() && !destinations.is_empty() {
            quotas.sources.extend(sources);
            quotas.destinations.extend(destinations);
        }
    }
    quotas
}

/// Chooses a destination for `source`, given the file's `earlier_moves`, and charges it.
pub fn plan_move(
    quotas: &mut Quotas,
    cluster: &ClusterMap,
    record: &FileRecord,
    earlier_moves: &[PlannedMove],
    (source, stored_bytes): (ReplicaId, u64),
    seed: u64,
) -> Option<PlannedMove> {
    let find_move = |replica| earlier_moves.iter().find(|planned| planned.source == replica);
    let get_final_target = |(id, target)| find_move(id).map_or(target, |planned| planned.destination);
    if find_move(source).is_some() {
        return None;
    }
    // The moves may happen in any order, so both positions of a moving peer count.
    let shard = record.list_shards().find(|(_, shard)| shard.location.replica == source);
    let (source_target, peers, load) = if let Some((group, shard)) = shard {
        if !group.is_open() || !shard.sources.is_empty() {
            return None;
        }
        let get_shard_target =
            |shard: &ShardRecord| get_final_target((shard.location.replica, shard.location.target));
        let mut peers = list_peer_targets(cluster, group, shard);
        peers.extend(group.shards.iter().filter(|other| other.id != shard.id).map(get_shard_target));
        let load = Load::new(cluster, record.list_shards().map(|(_, shard)| get_shard_target(shard)));
        (shard.location.target, peers, load)
    } else {
        let get_copy_target = |copy: &Replica| get_final_target((copy.id, copy.target));
        let object = record
            .list_current_objects()
            .find(|object| object.list_copies().any(|copy| copy.id == source))?;
        // A replacement stores less than its move needs.
        let replica =
            object.find_replica(source).filter(|replica| !replica.is_leaving() && !replica.is_replacement)?;
        let others = || object.list_copies().filter(|copy| copy.id != source);
        let mut peers: Vec<_> = others().map(get_copy_target).collect();
        peers.extend(others().chain(object.list_destinations()).map(|peer| peer.target));
        let copies = record.objects.iter().flat_map(|object| object.list_copies());
        (replica.target, peers, Load::new(cluster, copies.map(get_copy_target)))
    };
    let placement = record.get_placement();
    let candidates = Candidates::new(cluster, &placement, stored_bytes, false);
    let destination = candidates.choose_target(&peers, seed, |target| {
        let is_allowed =
            quotas.destinations.get(&target).is_some_and(|&spare_bytes| spare_bytes > stored_bytes / 2)
                && candidates.is_listed(target)
                && cluster.get_server(target).record.pool == cluster.get_server(source_target).record.pool;
        is_allowed.then(|| load.get_counts(cluster, target))
    })?;
    quotas
        .destinations
        .entry(destination)
        .and_modify(|spare_bytes| *spare_bytes = spare_bytes.saturating_sub(stored_bytes));
    Some(PlannedMove { source, destination, stored_bytes })
}
