//! Counts the failure domains and targets that a file's code can use.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashSet;
use stripefs_layout::{DEFAULT_COPY_COUNT, Placement, TargetId};
use stripefs_protocol::metadata::ServerState;

use super::ClusterMap;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Spread {
    pub domain_count: usize,
    pub target_count: usize,
}

impl ClusterMap {
    pub fn compute_spread(&self, targets: impl Iterator<Item = TargetId>) -> Spread {
        // A server can have hundreds of targets, and names are far slower to compare than IDs.
        let (mut servers, mut target_count) = (FxHashSet::default(), 0);
        for target in targets {
            servers.insert(self.get_server_id(target));
            target_count += 1;
        }
        let domains = servers.iter().map(|server| &self.servers[server].record.failure_domain);
        Spread { target_count, domain_count: BTreeSet::from_iter(domains).len() }
    }

    /// A target that is down counts until its repair begins, so that a restart does not change the code of new files.
    pub(super) fn list_targets_in_service(&self, pool: &Option<String>) -> impl Iterator<Item = TargetId> {
        self.targets.keys().copied().filter(move |&target| {
            let server = &self.get_server(target).record;
            server.state == ServerState::Active
                && !self.needs_repair(target)
                && (pool.is_none() || *pool == server.pool)
        })
    }

    /// Returns `pool`, or else `None` for all pools if it is retired. Its files would otherwise
    /// never be written or repaired again.
    pub fn resolve_pool<'a>(&self, pool: &'a Option<String>) -> &'a Option<String> {
        if self.spreads.contains_key(pool) { pool } else { &None }
    }

    /// Like [`Self::resolve_pool`]. A file may leave its list of servers, but not the pool that has all of them.
    pub fn resolve_placement_pool<'a>(&'a self, placement: &'a Placement) -> &'a Option<String> {
        let mut pools = placement.servers.iter().filter_map(|id| Some(&self.servers.get(id)?.record.pool));
        let listed_pool =
            pools.next().filter(|first| placement.pool.is_none() && pools.all(|pool| pool == *first));
        self.resolve_pool(listed_pool.unwrap_or(&placement.pool))
    }

    /// Returns whether the servers of `pool` that are up and not drained have `min_count` failure domains.
    pub fn has_writable_domains(&self, pool: &str, min_count: usize) -> bool {
        let mut domains = BTreeSet::new();
        self.ring.iter().any(|&target| {
            self.get_server(target).record.pool.as_deref() == Some(pool)
                && self.is_reachable(target)
                && !self.is_drained(target)
                && domains.insert(self.get_domain(target))
                && domains.len() >= min_count
        })
    }

    /// Returns how many failure domains and targets of `placement` are in service.
    pub fn get_spread(&self, placement: &Placement) -> Spread {
        if placement.servers.is_empty() {
            return self.spreads.get(self.resolve_pool(&placement.pool)).copied().unwrap_or_default();
        }
        let targets = self.list_targets_in_service(self.resolve_pool(&placement.pool));
        self.compute_spread(targets.filter(|&target| placement.servers.contains(&self.get_server_id(target))))
    }

    /// Keeps the cost of a new file independent of the cluster's size.
    pub(super) fn update_spreads(&mut self) {
        let pools = BTreeSet::from_iter(self.servers.values().map(|server| &server.record.pool));
        let spreads = pools
            .into_iter()
            .filter(|pool| !self.is_pool_retired(pool))
            .chain([&None])
            .map(|pool| (pool.clone(), self.compute_spread(self.list_targets_in_service(pool))));
        self.spreads = BTreeMap::from_iter(spreads);
    }

    /// Returns whether `pool` has no target left, or a drain of all its servers has left too few for a write set.
    fn is_pool_retired(&self, pool: &Option<String>) -> bool {
        let targets = self.targets.keys().copied();
        let targets =
            targets.filter(|&target| self.get_server(target).record.pool == *pool && !self.is_lost(target));
        if !targets.clone().all(|target| self.is_draining(target)) {
            return false;
        }
        let (drained, remaining): (Vec<_>, Vec<_>) = targets.partition(|&target| self.is_drained(target));
        let min_domain_count = if drained.is_empty() { 1 } else { DEFAULT_COPY_COUNT.into() };
        self.compute_spread(remaining.into_iter()).domain_count < min_domain_count
    }
}
