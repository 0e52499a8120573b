//! Chooses the target of one replica.
//!
//! Targets form a ring in a fixed pseudo-random order. A replica goes to one of the few targets that follow
//! its object's other replica there, which bounds the number of copysets and with it the number of disk
//! pairs whose loss loses data.

use std::collections::BTreeMap;

use stripefs_controller_state::record::ObjectRecord;
use stripefs_layout::{Placement, ServerId, TargetId};
use stripefs_protocol::metadata::ServerState;

use crate::cluster::ClusterMap;
use crate::hash::{get_ring_position, hash_pair};
use crate::space::Reservations;

/// How many targets may hold the second replica of one target's objects.
pub const SCATTER_WIDTH: usize = 8;
/// A choice ends after this many suitable targets of the ring, so its cost does not grow with the cluster.
pub const SEARCH_WIDTH: usize = 8 * SCATTER_WIDTH;

/// How many of one file's replicas, or primaries, each server and target holds.
#[derive(Clone, Debug, Default)]
pub struct Load {
    servers: BTreeMap<ServerId, u32>,
    targets: BTreeMap<TargetId, u32>,
    /// What the current plan adds, which the cluster's account does not have yet.
    planned: Reservations,
}

impl Load {
    pub fn new(cluster: &ClusterMap, targets: impl IntoIterator<Item = TargetId>) -> Self {
        let mut load = Self::default();
        targets.into_iter().for_each(|target| load.add_target(cluster, target));
        load
    }

    /// Counts the replicas that `objects` have once their migration has swapped.
    pub fn from_objects(cluster: &ClusterMap, objects: &[ObjectRecord]) -> Self {
        let replicas = objects.iter().flat_map(|object| {
            object.list_copies().filter(|replica| !replica.is_leaving()).chain(object.list_destinations())
        });
        Self::new(cluster, replicas.map(|replica| replica.target))
    }

    /// Keeps the planned space.
    pub fn replace_counts(&mut self, cluster: &ClusterMap, targets: impl IntoIterator<Item = TargetId>) {
        *self = Self { planned: std::mem::take(&mut self.planned), ..Self::new(cluster, targets) };
    }

    pub fn add_target(&mut self, cluster: &ClusterMap, target: TargetId) {
        *self.servers.entry(cluster.get_server_id(target)).or_default() += 1;
        *self.targets.entry(target).or_default() += 1;
    }

    pub fn reserve_space(&mut self, target: TargetId, required_bytes: u64) {
        self.planned.add_unwritten_bytes(target, required_bytes);
    }

    /// Returns whether a replica of `required_bytes` fits beside those that the plan has chosen so far.
    pub fn has_free_space(&self, cluster: &ClusterMap, target: TargetId, required_bytes: u64) -> bool {
        let planned_bytes =
            if required_bytes > 0 { self.planned.get_reservation(target).unwritten_bytes } else { 0 };
        cluster.get_space(target).has_free_space(required_bytes.saturating_add(planned_bytes))
    }

    /// Like [`Self::has_free_space`], for the spare bytes of the target's pool.
    pub fn has_spare_bytes(&self, cluster: &ClusterMap, target: TargetId, required_bytes: u64) -> bool {
        let planned =
            self.planned.list_unwritten_bytes().filter(|&(other, _)| cluster.is_same_pool(other, target));
        cluster.has_spare_bytes(
            target,
            planned.map(|(_, bytes)| bytes).fold(required_bytes, u64::saturating_add),
        )
    }

    /// Returns the count of the target's server, and of the target.
    pub fn get_counts(&self, cluster: &ClusterMap, target: TargetId) -> (u32, u32) {
        let server_count = self.servers.get(&cluster.get_server_id(target));
        (server_count.copied().unwrap_or(0), self.targets.get(&target).copied().unwrap_or(0))
    }

    /// Returns the sum of the squared counts, which is lowest for an even spread.
    pub fn get_imbalance(&self) -> u64 {
        self.servers.values().map(|&count| u64::from(count).pow(2)).sum()
    }
}

/// The targets on which one file may get new replicas.
pub struct Candidates<'a> {
    pub cluster: &'a ClusterMap,
    pub placement: &'a Placement,
    pool: &'a Option<String>,
    required_bytes: u64,
    includes_draining: bool,
    includes_slow: bool,
    includes_full_pools: bool,
}

impl<'a> Candidates<'a> {
    /// Selects the available targets of the placement's pool that have space for `required_bytes`.
    pub fn new(
        cluster: &'a ClusterMap,
        placement: &'a Placement,
        required_bytes: u64,
        includes_draining: bool,
    ) -> Self {
        Self {
            cluster,
            placement,
            pool: cluster.resolve_placement_pool(placement),
            required_bytes,
            includes_draining,
            includes_slow: false,
            includes_full_pools: true,
        }
    }

    pub fn include_slow_targets(self, includes_slow: bool) -> Self {
        Self { includes_slow, ..self }
    }

    /// A copy of existing data may use a pool's headroom, and new data may not.
    pub fn include_full_pools(self, includes_full_pools: bool) -> Self {
        Self { includes_full_pools, ..self }
    }

    pub fn get_required_bytes(&self) -> u64 {
        self.required_bytes
    }

    pub(crate) fn is_eligible(&self, target: TargetId) -> bool {
        let server = &self.cluster.get_server(target).record;
        (self.cluster.is_available(target) || (self.includes_slow && self.cluster.is_working(target)))
            && (server.state == ServerState::Active
                || (self.includes_draining && !self.cluster.is_drained(target)))
            && (self.pool.is_none() || *self.pool == server.pool)
    }

    fn has_space(&self, target: TargetId) -> bool {
        self.cluster.get_space(target).has_free_space(self.required_bytes)
            && (self.includes_full_pools || !self.is_pool_excluded(target))
    }

    /// Outdated usage may be all that puts a pool at its limit, which matters only to a file without an alternative.
    fn is_pool_excluded(&self, target: TargetId) -> bool {
        let cluster = self.cluster;
        cluster.is_pool_full(target)
            || (self.pool.is_none()
                && cluster.get_pool(target).space.is_at_limit()
                && cluster.has_pool_below_limit())
    }

    /// Lists the candidates in ring order, from index `start` of the ring.
    pub fn list_targets(&self, start: usize) -> impl Iterator<Item = TargetId> {
        let (before, after) = self.cluster.ring.split_at(start);
        after
            .iter()
            .chain(before)
            .copied()
            .filter(|&target| self.is_eligible(target) && self.has_space(target))
    }

    /// Returns whether some target is left out only for its lack of space.
    pub fn has_full_target(&self) -> bool {
        self.cluster.ring.iter().any(|&target| self.is_eligible(target) && !self.has_space(target))
    }

    /// Returns whether the placement's list of servers admits `target`.
    pub fn is_listed(&self, target: TargetId) -> bool {
        self.placement.servers.is_empty()
            || self.placement.servers.contains(&self.cluster.get_server_id(target))
    }

    /// Returns a target outside the failure domains of `peers`, the object's other replicas.
    ///
    /// `get_penalty` excludes a target with `None`. Among the rest, the order of preference is: a disk
    /// that is not slow, an active server, a listed one, regular heartbeats, unreserved space, a low penalty, the copyset of the first peer, and a random
    /// draw weighted by free space. Draws depend on the distance from that peer, so with one `seed` all of a
    /// file's objects prefer the same distance, and their backups land on distinct targets.
    pub fn choose_target<P: Ord>(
        &self,
        peers: &[TargetId],
        seed: u64,
        get_penalty: impl Fn(TargetId) -> Option<P>,
    ) -> Option<TargetId> {
        let cluster = self.cluster;
        let domains: Vec<_> = peers.iter().map(|&peer| cluster.get_domain(peer)).collect();
        let start = match peers.first() {
            Some(&peer) => {
                cluster.ring.partition_point(|&target| get_ring_position(target) <= get_ring_position(peer))
            }
            None => hash_pair(!seed, 0).checked_rem(cluster.ring.len() as u64)? as usize,
        };
        let ring = self.list_targets(start).filter(|&target| !domains.contains(&cluster.get_domain(target)));
        let ranked = ring.enumerate().filter_map(|(distance, target)| {
            let penalty = get_penalty(target)?;
            let unreserved_bytes = cluster.get_space(target).get_unreserved_bytes();
            let objections = [
                cluster.get_target(target).speed.is_slow,
                cluster.is_draining(target),
                !self.is_listed(target),
                cluster.is_suspect(cluster.get_server(target)),
                unreserved_bytes == 0,
            ];
            let copyset_index = if peers.is_empty() { 0 } else { distance / SCATTER_WIDTH };
            let draw = draw_weighted(hash_pair(seed, distance as u64), unreserved_bytes.max(1));
            Some(((objections, penalty, copyset_index, draw), target))
        });
        let mut remaining_count =
            if self.placement.first_server.is_some() { usize::MAX } else { SEARCH_WIDTH };
        let compared = ranked.take_while(|((objections, ..), _)| {
            let continues = remaining_count > 0;
            remaining_count -= usize::from(continues && !objections.contains(&true));
            continues
        });
        compared.min().map(|(_, target)| target)
    }
}

/// Returns an exponential variate with rate `weight`, as bits that sort as it does. Each of several is the
/// lowest with a probability in proportion to its weight.
fn draw_weighted(random_bits: u64, weight: u64) -> u64 {
    let uniform = ((random_bits >> 11) + 1) as f64 / (1_u64 << 53) as f64;
    (uniform.ln().abs() / weight as f64).to_bits()
}
