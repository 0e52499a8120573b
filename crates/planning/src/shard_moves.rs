//! Chooses the shards that a migration moves, and their destinations.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

use stripefs_controller_state::command::shard::ShardMove;
use stripefs_controller_state::record::{
    FileRecord, GroupRecord, MigrationIntent, MigrationKind, ShardRecord,
};
use stripefs_layout::{Placement, ShardId, TargetId};

use crate::cluster::ClusterMap;
use crate::hash::hash_pair;
use crate::move_plan::{MovePlan, is_misplaced};
use crate::object_sizes::ObjectSizes;
use crate::placement::{Candidates, Load};

/// Returns the targets whose failure domains the other shards of `group` occupy, with sources as well as locations.
pub fn list_peer_targets(cluster: &ClusterMap, group: &GroupRecord, shard: &ShardRecord) -> Vec<TargetId> {
    let others = group.shards.iter().filter(|other| other.id != shard.id);
    let targets = others.flat_map(|other| {
        let sources = other.sources.iter().map(|source| source.target);
        [other.location.target].into_iter().chain(sources.filter(|&target| !cluster.is_lost(target)))
    });
    targets.collect()
}

/// Returns whether `placement` has too few failure domains for one of the file's open groups.
pub fn lacks_domains(cluster: &ClusterMap, record: &FileRecord, placement: &Placement) -> bool {
    let shard_count = record.list_open_groups().map(|group| group.shards.len()).max();
    shard_count.is_some_and(|count| cluster.get_spread(placement).domain_count < count)
}

/// Returns whether an open shard must leave a failed or draining target, and is too large for each possible destination.
pub fn has_oversized_shard(
    cluster: &ClusterMap,
    record: &FileRecord,
    sizes: &ObjectSizes,
    seed: u64,
) -> bool {
    let placement = record.get_placement();
    let mut planner = None;
    record.list_shards().any(|(group, shard)| {
        let target = shard.location.target;
        if !group.is_open() || !(cluster.needs_repair(target) || cluster.is_draining(target)) {
            return false;
        }
        let planner =
            planner.get_or_insert_with(|| ShardPlanner::new(cluster, record, sizes, &placement, seed));
        planner.choose_destination(group, shard, |_, _| true);
        planner.lacks_space
    })
}

/// `plan_shard_repairs` replaces the destinations of the shards that already move.
pub(crate) fn must_join_migration(
    cluster: &ClusterMap,
    intent: &MigrationIntent,
    group: &GroupRecord,
    shard: &ShardRecord,
) -> bool {
    shard.is_move_suspended()
        || (shard.movement.is_none()
            && group.is_open()
            && is_misplaced(cluster, intent, shard.location.target))
}

/// Chooses destinations so that no two shards of a group share a failure domain at any of their locations.
#[derive(Clone)]
pub(crate) struct ShardPlanner<'a> {
    cluster: &'a ClusterMap,
    record: &'a FileRecord,
    sizes: &'a ObjectSizes,
    placement: &'a Placement,
    seed: u64,
    load: Load,
    destinations: BTreeMap<ShardId, TargetId>,
    /// What the plan moves into pools that get no space back from it.
    incoming_bytes: u64,
    /// A target was refused for space that running copies or deletions are about to release.
    awaits_space: bool,
    /// A shard has found no destination, although one was refused only for its space.
    lacks_space: bool,
}

impl<'a> ShardPlanner<'a> {
    pub fn new(
        cluster: &'a ClusterMap,
        record: &'a FileRecord,
        sizes: &'a ObjectSizes,
        placement: &'a Placement,
        seed: u64,
    ) -> Self {
        let load = Load::new(cluster, record.list_live_shards().map(|(_, shard)| shard.location.target));
        let destinations = BTreeMap::new();
        Self {
            cluster,
            record,
            sizes,
            placement,
            seed,
            load,
            destinations,
            incoming_bytes: 0,
            awaits_space: false,
            lacks_space: false,
        }
    }

    /// Prefers a target that holds one of the shard's sources, and so most of its fragments.
    pub fn choose_destination(
        &mut self,
        group: &GroupRecord,
        shard: &ShardRecord,
        is_allowed: impl Fn(&Candidates, TargetId) -> bool,
    ) -> Option<ShardMove> {
        let (cluster, current) = (self.cluster, shard.location.target);
        let mut peers = list_peer_targets(cluster, group, shard);
        peers.extend(group.shards.iter().filter_map(|other| self.destinations.get(&other.id)));
        let required_bytes = self.sizes.get_shard_bytes(self.record, group, shard);
        let candidates = Candidates::new(cluster, self.placement, 0, false);
        let (awaits_space, lacks_space) = (Cell::new(false), Cell::new(false));
        let destination = candidates.choose_target(&peers, hash_pair(self.seed, shard.id.0), |target| {
            // Only an abort returns to the origin.
            let is_origin = shard.get_origin().is_some_and(|origin| origin.target == target);
            if target == current || is_origin || !is_allowed(&candidates, target) {
                return None;
            }
            let is_source = shard.sources.iter().any(|source| source.target == target);
            let has_free_space = self.load.has_free_space(cluster, target, required_bytes)
                && (cluster.is_same_pool(current, target)
                    || cluster.has_spare_bytes(target, self.incoming_bytes.saturating_add(required_bytes)));
            awaits_space.set(awaits_space.get() || (!has_free_space && cluster.has_pending_release(target)));
            lacks_space.set(lacks_space.get() || !has_free_space);
            let is_busy = cluster.busy_targets.contains_target(target);
            has_free_space.then(|| (!is_source, self.load.get_counts(cluster, target), is_busy))
        });
        self.awaits_space |= destination.is_none() && awaits_space.get();
        self.lacks_space |= destination.is_none() && lacks_space.get();
        let destination = destination?;
        self.load.add_target(cluster, destination);
        self.load.reserve_space(destination, required_bytes);
        if !cluster.is_same_pool(current, destination) {
            self.incoming_bytes = self.incoming_bytes.saturating_add(required_bytes);
        }
        self.destinations.insert(shard.id, destination);
        Some(ShardMove { shard: shard.id, destination })
    }

    /// Returns the moves, and the shards that must move and have no destination. `preferred` shards choose first. If
    /// there are any, each shard tries its own failure domain first, which no other shard of its group can use.
    fn plan_migration(
        &mut self,
        intent: &MigrationIntent,
        preferred: &BTreeSet<ShardId>,
    ) -> (Vec<ShardMove>, BTreeSet<ShardId>) {
        let (cluster, record) = (self.cluster, self.record);
        let find_planned = |shard: &ShardRecord| {
            let mut moves = intent.get_planned_moves().iter();
            moves.find(|planned| planned.source == shard.location.replica).map(|planned| planned.destination)
        };
        // `Some(true)` must move; `Some(false)` moves if it can.
        let classify_shard = |group, shard: &ShardRecord| match intent.kind {
            _ if record.migration.is_some() => {
                must_join_migration(cluster, intent, group, shard).then_some(true)
            }
            MigrationKind::Drain => cluster.is_draining(shard.location.target).then_some(true),
            MigrationKind::Rebalance(_) => find_planned(shard).map(|_| false),
            MigrationKind::Return(_) => is_misplaced(cluster, intent, shard.location.target).then_some(true),
            _ => Some(is_misplaced(cluster, intent, shard.location.target)),
        };
        let shards = record.list_live_shards();
        let mut shards: Vec<_> =
            shards.filter_map(|(group, shard)| Some((classify_shard(group, shard)?, group, shard))).collect();
        shards.sort_by_key(|(must_move, _, shard)| (!preferred.contains(&shard.id), !must_move));
        let staying =
            record.list_live_shards().filter(|&(group, shard)| classify_shard(group, shard).is_none());
        self.load.replace_counts(cluster, staying.map(|(_, shard)| shard.location.target));
        let (mut moves, mut blocked) = (Vec::new(), BTreeSet::new());
        for (must_move, group, shard) in shards {
            let server = cluster.get_server_id(shard.location.target);
            let is_allowed = |candidates: &Candidates, target| match intent.kind {
                MigrationKind::Drain => true,
                MigrationKind::Rebalance(_) => find_planned(shard) == Some(target),
                _ => {
                    candidates.is_listed(target)
                        && !is_misplaced(cluster, intent, target)
                        && cluster.get_server_id(target) != server
                }
            };
            let domain = cluster.get_domain(shard.location.target);
            let stays_in_domain = |candidates: &Candidates, target| {
                cluster.get_domain(target) == domain && is_allowed(candidates, target)
            };
            let planned = (!preferred.is_empty())
                .then(|| self.choose_destination(group, shard, stays_in_domain))
                .flatten()
                .or_else(|| self.choose_destination(group, shard, is_allowed));
            match planned {
                Some(planned) => moves.push(planned),
                // The end of the fill or the recode frees any other group.
                None if must_move && group.is_open() => _ = blocked.insert(shard.id),
                None => self.load.add_target(cluster, shard.location.target),
            }
        }
        (moves, blocked)
    }

    /// Adds the shards that a new migration with `intent` moves to `plan`, which has the moves of the objects.
    pub fn add_moves(
        mut self,
        intent: &MigrationIntent,
        object_load: Load,
        incoming_bytes: u64,
        plan: &mut MovePlan,
    ) {
        (self.load, self.incoming_bytes) = (object_load, incoming_bytes);
        let initial = self.clone();
        let (mut moves, mut blocked) = self.plan_migration(intent, &BTreeSet::new());
        if !blocked.is_empty() && !moves.is_empty() {
            // A shard that can stay in its failure domain may have taken the only free one.
            self = initial;
            (moves, blocked) = self.plan_migration(intent, &blocked);
        }
        let blocked = self.record.list_shards().filter(|(_, shard)| blocked.contains(&shard.id));
        plan.blocked_targets.extend(blocked.map(|(_, shard)| shard.location.target));
        plan.shard_moves = moves;
        plan.awaits_space |= self.awaits_space;
    }
}
