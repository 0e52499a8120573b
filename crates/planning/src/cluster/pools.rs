//! Applies the [space account](crate::space) to the cluster's targets and pools.

use std::collections::BTreeMap;

use stripefs_controller_state::record::rebalance::scale_bytes;
use stripefs_layout::TargetId;
use stripefs_protocol::metadata::ServerState;

use super::{ClusterMap, Target};
use crate::capacity::{PoolCoding, RebuildCodes};
use crate::space::{PoolMember, PoolSpace, Reservation, Reservations, TargetSpace};

/// Two heartbeats, after which the reported usage reflects a copy.
pub const USAGE_DELAY_TICKS: u64 = 6;

/// What copies have written in each of the last ticks. It is no longer reserved, and may not be reported yet.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct CopiedBytes([u64; USAGE_DELAY_TICKS as usize]);

impl CopiedBytes {
    fn record_change(&mut self, old: Reservation, new: Reservation) {
        self.0[0] = self.0[0].saturating_add(old.unwritten_bytes.saturating_sub(new.unwritten_bytes));
    }

    fn sum_bytes(&self) -> u64 {
        self.0.into_iter().fold(0, u64::saturating_add)
    }

    pub(super) fn advance_tick(&mut self) {
        self.0.rotate_right(1);
        self.0[0] = 0;
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Pool {
    pub space: PoolSpace,
    pub coding: PoolCoding,
    /// Unlike `coding`, these count a server until its data has left it.
    codes: Option<RebuildCodes>,
    /// The tick since which the pool has been at its limit.
    limit_tick: Option<u64>,
    /// Deleted, or about to be, but still part of the reported usage.
    pub(super) pending_free_bytes: u64,
    pub(super) copied_bytes: CopiedBytes,
}

impl Pool {
    pub fn get_unreported_bytes(&self) -> u64 {
        self.copied_bytes.sum_bytes()
    }

    /// Returns the data of large writes that the empty pool offers.
    pub fn get_total_bytes(&self) -> u64 {
        let coding = PoolCoding::new(self.codes.map(|codes| codes.original), Vec::new());
        coding.convert_capacity(self.space.capacity_bytes.saturating_sub(self.space.headroom_bytes))
    }
}

/// A rule to break on purpose. It has no effect without the `fault-injection` feature.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SpaceDefect {
    ReplaceLastCompleteMember,
    UseDrainedTargets,
    KeepPoolFull,
}

impl ClusterMap {
    pub fn with_defect(self, defect: Option<SpaceDefect>) -> Self {
        Self { defect, ..self }
    }

    pub fn has_defect(&self, defect: SpaceDefect) -> bool {
        cfg!(feature = "fault-injection") && self.defect == Some(defect)
    }

    pub(super) fn update_pools(&mut self) {
        let (mut members, mut pool_targets) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
        for (&id, target) in &self.targets {
            let server = &self.get_server(id).record;
            let is_in_service = server.state == ServerState::Active && !self.is_lost(id);
            if !is_in_service && target.evacuation_count == Some(0) {
                continue;
            }
            let usage = target.usage;
            // The last report of a target that is down still includes the replicas that were rebuilt since.
            let needed_bytes = match target.evacuation_count.filter(|_| !self.is_reachable(id)) {
                Some(count) => {
                    scale_bytes(usage.stored_bytes, count.min(usage.replica_count), usage.replica_count)
                }
                None => usage.stored_bytes,
            };
            pool_targets.entry(&server.pool).or_default().push(id);
            members.entry(&server.pool).or_default().push(PoolMember {
                domain: &server.failure_domain,
                space: self.get_space(id),
                takes_data: is_in_service && self.is_reachable(id),
                needed_bytes,
            });
        }
        let update_pool = |(name, members): (&Option<String>, _)| {
            // Files without a pool are coded across all pools.
            let usable_pools = pool_targets.iter().filter(|(other, _)| name.is_none() || **other == name);
            let spread = self.compute_spread(usable_pools.flat_map(|(_, targets)| targets).copied());
            let codes = self.coding.choose_rebuild_codes(spread);
            let (previous, space) =
                (self.pools.get(name).copied().unwrap_or_default(), PoolSpace::new(members, codes));
            if self.has_defect(SpaceDefect::KeepPoolFull) && previous.limit_tick.is_some() {
                return (name.clone(), previous);
            }
            let limit_tick = space.is_at_limit().then(|| previous.limit_tick.unwrap_or(self.tick));
            (name.clone(), Pool { space, codes, limit_tick, ..previous })
        };
        let pools = members.into_iter().map(update_pool).collect();
        self.pool_targets = pool_targets.into_iter().map(|(name, targets)| (name.clone(), targets)).collect();
        self.pools = pools;
        self.sum_pending_frees();
        self.update_spreads();
        self.update_pool_codes();
    }

    fn update_pool_codes(&mut self) {
        let compute_coding = |name: &Option<String>| {
            let mut domains = BTreeMap::<_, u64>::new();
            for target in self.list_targets_in_service(name) {
                let bytes = domains.entry(self.get_domain(target)).or_default();
                *bytes = bytes.saturating_add(self.get_space(target).get_unreserved_bytes());
            }
            PoolCoding::new(
                self.coding.choose_default_geometry(self.spreads.get(name).copied().unwrap_or_default()),
                domains.into_values().collect(),
            )
        };
        let codings: Vec<_> = self.pools.keys().map(compute_coding).collect();
        self.pools.values_mut().zip(codings).for_each(|(pool, coding)| pool.coding = coding);
    }

    /// Records how many referenced replicas remain on a target that is drained or repaired. Others have `None`.
    pub fn record_evacuation_count(&mut self, target: TargetId, count: Option<u64>) {
        self.targets[&target].evacuation_count = count;
    }

    /// Replaces one file's part of the reservations.
    pub fn replace_reservations(&mut self, previous: &Reservations, current: &Reservations) {
        self.reservations.remove_reservations(previous);
        self.reservations.add_reservations(current);
        // Otherwise a second plan in the same tick could take the same spare bytes.
        let (old_sums, new_sums) = (self.sum_by_pool(previous), self.sum_by_pool(current));
        for (name, pool) in &mut self.pools {
            let [old, new] = [&old_sums, &new_sums].map(|sums| sums.get(name).copied().unwrap_or_default());
            pool.copied_bytes.record_change(old, new);
            pool.space.change_demand(
                new.unwritten_bytes.saturating_add(old.releasable_bytes),
                old.unwritten_bytes.saturating_add(new.releasable_bytes),
            );
        }
        for (target, old) in previous.list_reservations() {
            let new = current.get_reservation(target);
            self.targets.entry(target).and_modify(|target| target.copied_bytes.record_change(old, new));
            // A replica stops being releasable when it is retired, and the reported usage still includes it then.
            self.add_retired_bytes(target, old.releasable_bytes.saturating_sub(new.releasable_bytes));
        }
    }

    /// Returns whether the target's drain has finished, so that its disk may be destroyed at any time.
    pub fn is_drained(&self, target: TargetId) -> bool {
        self.is_draining(target)
            && self.get_target(target).evacuation_count == Some(0)
            && !self.has_defect(SpaceDefect::UseDrainedTargets)
    }

    pub fn get_space(&self, target: TargetId) -> TargetSpace {
        let Target { usage, copied_bytes, .. } = self.get_target(target);
        TargetSpace {
            usage: *usage,
            unreported_bytes: copied_bytes.sum_bytes(),
            reservation: self.reservations.get_reservation(target),
        }
    }

    pub fn get_pool(&self, target: TargetId) -> Pool {
        self.pools.get(&self.get_server(target).record.pool).copied().unwrap_or_default()
    }

    pub fn is_same_pool(&self, first: TargetId, second: TargetId) -> bool {
        self.get_server(first).record.pool == self.get_server(second).record.pool
    }

    /// Returns whether the target's pool is at its limit, and outdated usage cannot be the cause.
    pub fn is_pool_full(&self, target: TargetId) -> bool {
        self.stays_at_limit(target) && !self.get_pool(target).expects_space(0)
    }

    /// Returns whether the target's pool is at its limit, and has been for two heartbeats.
    pub fn stays_at_limit(&self, target: TargetId) -> bool {
        let pool = self.get_pool(target);
        pool.space.is_at_limit() && pool.limit_tick.is_some_and(|tick| self.tick - tick >= USAGE_DELAY_TICKS)
    }

    pub fn has_pool_below_limit(&self) -> bool {
        self.pools.values().any(|pool| pool.space.get_available_bytes() > 0)
    }

    /// Returns whether running copies or deletions are about to release space in the target's pool.
    pub fn has_pending_release(&self, target: TargetId) -> bool {
        let pool = self.get_pool(target);
        // A reservation can be newer than the pool's sums.
        pool.space.releasable_bytes > 0
            || pool.get_unreported_bytes() > 0
            || pool.expects_space(0)
            || self.reservations.get_reservation(target).unwritten_bytes > 0
    }
}
