//! Plans how much each target should hold, and which replicas move to get there.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stripefs_layout::{MIB, ReplicaId, TargetId};
use stripefs_protocol::metadata::{PlanRebalance, ServerState, TargetPlan, TargetUsage};

use crate::cluster::ClusterMap;
use crate::planning::placement::{Candidates, Load};
use crate::state::{FileRecord, Replica};

/// A target with less than this percentage of its capacity available is filling up.
const LOW_SPACE_PERCENT: u64 = 10;
/// Data leaves such a target until this much is available, and no target is filled beyond it.
const SAFE_SPACE_PERCENT: u64 = 20;
/// A smaller deviation is not worth a migration.
const MIN_DEVIATION_BYTES: u64 = MIB;

/// One replica's move in a rebalance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlannedMove {
    pub source: ReplicaId,
    pub destination: TargetId,
    pub stored_bytes: u64,
}

fn scale_bytes(bytes: u64, numerator: u64, denominator: u64) -> u64 {
    (u128::from(bytes) * u128::from(numerator) / u128::from(denominator.max(1)))
        .try_into()
        .unwrap_or(u64::MAX)
}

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

/// Plans to move data off the targets that are filling up, as far as the others of their pool have room.
pub fn plan_relief(cluster: &ClusterMap) -> Vec<TargetPlan> {
    let get_space = |usage: &TargetUsage, percent| scale_bytes(usage.capacity_bytes, percent, 100);
    let get_room =
        |usage: &TargetUsage| usage.available_bytes.saturating_sub(get_space(usage, SAFE_SPACE_PERCENT));
    let get_excess = |usage: &TargetUsage| {
        if usage.available_bytes >= get_space(usage, LOW_SPACE_PERCENT) {
            return 0;
        }
        (get_space(usage, SAFE_SPACE_PERCENT) - usage.available_bytes).min(usage.stored_bytes)
    };
    let mut plans = Vec::new();
    for targets in list_pools(cluster).into_values() {
        let room = targets.iter().fold(0, |sum: u64, (_, usage)| sum.saturating_add(get_room(usage)));
        let excess = targets.iter().fold(0, |sum: u64, (_, usage)| sum.saturating_add(get_excess(usage)));
        if room.min(excess) >= MIN_DEVIATION_BYTES {
            plans.extend(targets.into_iter().map(|(target, usage)| {
                let leaving_bytes = scale_bytes(get_excess(&usage), room.min(excess), excess);
                build_plan(
                    cluster,
                    target,
                    usage,
                    (usage.stored_bytes - leaving_bytes).saturating_add(get_room(&usage)),
                )
            }));
        }
    }
    plans
}

/// Selects a target's replicas at even distances, so that old and new data move alike and each striped file
/// spreads over the old and the new servers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    /// The last replica that was considered.
    pub cursor: Option<ReplicaId>,
    excess_bytes: u64,
    stored_bytes: u64,
    /// The excess of the replicas up to the cursor, less the bytes that were selected.
    credit_bytes: i64,
    selected_bytes: u64,
}

impl Source {
    /// Moves the cursor to `replica`, and returns whether its move would bring the target closer to its share.
    pub fn consider_replica(&mut self, replica: ReplicaId, stored_bytes: u64) -> bool {
        self.cursor = Some(replica);
        let credit_bytes = scale_bytes(stored_bytes, self.excess_bytes, self.stored_bytes);
        self.credit_bytes = self.credit_bytes.saturating_add_unsigned(credit_bytes);
        stored_bytes > 0
            && i128::from(self.credit_bytes) * 2 >= stored_bytes.into()
            && self.excess_bytes.saturating_sub(self.selected_bytes) > stored_bytes / 2
    }

    pub fn select_replica(&mut self, stored_bytes: u64) {
        self.credit_bytes = self.credit_bytes.saturating_sub_unsigned(stored_bytes);
        self.selected_bytes = self.selected_bytes.saturating_add(stored_bytes);
    }
}

/// What a rebalance has yet to plan. It counts planned bytes itself, because reported usage lags behind.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quotas {
    /// The targets whose replicas have not all been considered.
    pub sources: BTreeMap<TargetId, Source>,
    /// The bytes that each target may still take.
    pub destinations: BTreeMap<TargetId, u64>,
}

impl Quotas {
    pub fn new(plans: &[TargetPlan]) -> Self {
        let mut quotas = Self::default();
        for &TargetPlan { target, stored_bytes, planned_bytes, .. } in plans {
            if planned_bytes > stored_bytes {
                quotas.destinations.insert(target, planned_bytes - stored_bytes);
            } else if planned_bytes < stored_bytes {
                let excess_bytes = stored_bytes - planned_bytes;
                let source =
                    Source { cursor: None, excess_bytes, stored_bytes, credit_bytes: 0, selected_bytes: 0 };
                quotas.sources.insert(target, source);
            }
        }
        quotas
    }

    pub fn get_excess_bytes(&self) -> u64 {
        self.sources.values().fold(0, |sum, source| sum.saturating_add(source.excess_bytes))
    }

    /// Chooses a destination for `source`, given the file's `earlier_moves`, and charges it.
    pub fn plan_move(
        &mut self,
        cluster: &ClusterMap,
        record: &FileRecord,
        earlier_moves: &[PlannedMove],
        (source, stored_bytes): (ReplicaId, u64),
        seed: u64,
    ) -> Option<PlannedMove> {
        let find_move = |replica| earlier_moves.iter().find(|planned| planned.source == replica);
        let get_final_target =
            |copy: &Replica| find_move(copy.id).map_or(copy.target, |planned| planned.destination);
        let object = record
            .list_current_objects()
            .find(|object| object.list_copies().any(|copy| copy.id == source))?;
        let replica = object
            .find_replica(source)
            .filter(|replica| !replica.is_leaving && find_move(source).is_none())?;
        let others = || object.list_copies().filter(|copy| copy.id != source);
        // The moves may happen in any order, so both positions of a moving peer count.
        let mut peers: Vec<_> = others().map(get_final_target).collect();
        peers.extend(others().chain(object.list_destinations()).map(|peer| peer.target));
        let load = Load::new(
            cluster,
            record.objects.iter().flat_map(|object| object.list_copies()).map(get_final_target),
        );
        let placement = record.get_placement();
        let candidates = Candidates::new(cluster, &placement, stored_bytes, false);
        let destination = candidates.choose_target(&peers, seed, |target| {
            let is_allowed = self.destinations.get(&target).is_some_and(|&room| room > stored_bytes / 2)
                && candidates.is_listed(target)
                && cluster.get_server(target).record.pool == cluster.get_server(replica.target).record.pool;
            is_allowed.then(|| load.get_counts(cluster, target))
        })?;
        self.destinations.entry(destination).and_modify(|room| *room = room.saturating_sub(stored_bytes));
        Some(PlannedMove { source, destination, stored_bytes })
    }
}
