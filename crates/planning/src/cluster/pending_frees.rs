//! The bytes that targets still report although nothing needs them, so that a write waits only if they make room for it.

use std::collections::{BTreeSet, VecDeque};

use stripefs_layout::TargetId;

use super::{ClusterMap, Pool};
use crate::space::{Reservations, TargetSpace};

/// The first heartbeat after a deletion may have been sent before it, the second has the new usage, and the reply to the
/// third has the new budgets.
const REPORT_HEARTBEAT_COUNT: u64 = 3;

#[derive(Clone, Debug, Default)]
pub(super) struct PendingFrees {
    /// In replicas that no record references, and that the target has yet to delete.
    retired_bytes: u64,
    /// The bytes of each deletion, with the server's heartbeat count at which its usage omits them.
    unreported: VecDeque<(u64, u64)>,
}

impl PendingFrees {
    fn sum_bytes(&self) -> u64 {
        self.unreported.iter().map(|&(bytes, _)| bytes).fold(self.retired_bytes, u64::saturating_add)
    }
}

impl Pool {
    /// Returns whether the pool takes more data once its pending frees, and `further_bytes`, are free.
    pub fn expects_space(&self, further_bytes: u64) -> bool {
        self.pending_free_bytes.saturating_add(further_bytes) >= self.space.get_deficit_bytes()
    }
}

impl ClusterMap {
    /// Call after the commit that retires replicas with `bytes` on `target`.
    pub fn add_retired_bytes(&mut self, target: TargetId, bytes: u64) {
        if !self.targets.contains_key(&target) {
            return;
        }
        let frees = self.pending_frees.entry(target).or_default();
        frees.retired_bytes = frees.retired_bytes.saturating_add(bytes);
        let server = &self.servers[&self.targets[&target].record.server];
        if let Some(pool) = self.pools.get_mut(&server.record.pool) {
            pool.pending_free_bytes = pool.pending_free_bytes.saturating_add(bytes);
        }
    }

    pub fn get_retired_bytes(&self, target: TargetId) -> u64 {
        self.pending_frees.get(&target).map_or(0, |frees| frees.retired_bytes)
    }

    pub fn get_pending_frees(&self) -> Reservations {
        let mut release = Reservations::default();
        for (&target, frees) in
            self.pending_frees.iter().filter(|(target, _)| self.targets.contains_key(*target))
        {
            release
                .add_releasable_bytes(target, if self.is_reachable(target) { frees.sum_bytes() } else { 0 });
        }
        release
    }

    /// Returns the map in which the reachable targets have reported `release` as free, and have no pending frees.
    pub fn assume_release(&self, release: &Reservations) -> Self {
        let mut cluster = self.clone();
        cluster.pending_frees.clear();
        for (id, part) in release.list_reservations() {
            if let Some(target) = cluster.targets.get_mut(&id).filter(|_| self.is_reachable(id)) {
                let bytes = part.releasable_bytes.min(target.usage.stored_bytes);
                target.usage.stored_bytes -= bytes;
                target.usage.available_bytes = target.usage.available_bytes.saturating_add(bytes);
            }
        }
        cluster.update_pools();
        cluster
    }

    /// Returns the map in which `targets` are lost.
    pub(crate) fn assume_loss(&self, targets: &BTreeSet<TargetId>) -> Self {
        let mut cluster = self.clone();
        for &id in targets {
            cluster.targets.entry(id).and_modify(|target| target.record.is_lost = true);
        }
        cluster.update_pools();
        cluster
    }

    /// Returns by how much the reservations of `target` exceed what it has free, or is about to free.
    pub fn count_missing_bytes(&self, target: TargetId) -> u64 {
        let TargetSpace { usage, reservation, .. } = self.get_space(target);
        let pending_bytes = self.pending_frees.get(&target).map_or(0, PendingFrees::sum_bytes);
        [usage.available_bytes, reservation.releasable_bytes, pending_bytes]
            .into_iter()
            .fold(reservation.unwritten_bytes, u64::saturating_sub)
    }

    /// `bytes` is the result of [`Self::get_retired_bytes`] from before the deletion listed its replicas.
    pub fn record_deletion(&mut self, target: TargetId, bytes: u64) {
        let report_count = self.get_server(target).heartbeat_count + REPORT_HEARTBEAT_COUNT;
        if let Some(frees) = self.pending_frees.get_mut(&target) {
            frees.retired_bytes = frees.retired_bytes.saturating_sub(bytes);
            frees.unreported.push_back((bytes, report_count));
        }
    }

    /// Follows each update of the pools. An unreachable target frees nothing.
    pub(super) fn sum_pending_frees(&mut self) {
        self.pools.values_mut().for_each(|pool| pool.pending_free_bytes = 0);
        for (target, mut frees) in std::mem::take(&mut self.pending_frees) {
            let Some(server) = self.targets.get(&target).map(|target| &self.servers[&target.record.server])
            else {
                continue;
            };
            let is_reachable = self.is_reachable(target);
            frees
                .unreported
                .retain(|&(_, report_count)| is_reachable && server.heartbeat_count < report_count);
            let bytes = frees.sum_bytes();
            if let Some(pool) = self.pools.get_mut(&server.record.pool).filter(|_| is_reachable) {
                pool.pending_free_bytes = pool.pending_free_bytes.saturating_add(bytes);
            }
            self.pending_frees.extend((bytes > 0).then_some((target, frees)));
        }
    }
}
