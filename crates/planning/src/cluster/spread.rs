//! Counts the failure domains and targets that a file's code can use.

use std::collections::{BTreeMap, BTreeSet};

use stripefs_layout::{Placement, TargetId};
use stripefs_protocol::metadata::ServerState;

use super::ClusterMap;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Spread {
    pub domain_count: usize,
    pub target_count: usize,
}

impl ClusterMap {
    pub fn compute_spread(&self, targets: impl Iterator<Item = TargetId>) -> Spread {
        let domains: Vec<_> = targets.map(|target| self.get_domain(target)).collect();
        Spread { target_count: domains.len(), domain_count: BTreeSet::from_iter(domains).len() }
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

    /// Returns how many failure domains and targets of `placement` are in service.
    pub fn get_spread(&self, placement: &Placement) -> Spread {
        if placement.servers.is_empty() {
            return self.spreads.get(&placement.pool).copied().unwrap_or_default();
        }
        let targets = self.list_targets_in_service(&placement.pool);
        self.compute_spread(targets.filter(|&target| placement.servers.contains(&self.get_server_id(target))))
    }

    /// Keeps the cost of a new file independent of the cluster's size.
    pub(super) fn update_spreads(&mut self) {
        let pools = self.pools.keys().filter(|pool| pool.is_some()).chain([&None]);
        let spreads =
            pools.map(|pool| (pool.clone(), self.compute_spread(self.list_targets_in_service(pool))));
        self.spreads = BTreeMap::from_iter(spreads);
    }
}
