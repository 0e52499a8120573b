//! The account of used and reserved space, which placement, failover, migration, restripe and restore share.
//!
//! Heartbeats report what targets store. Reservations add what running copies are about to store and to release. The
//! account counts bytes on targets, so it is independent of how an object's redundancy is formed.

use std::collections::{BTreeMap, BTreeSet};

use stripefs_layout::{DEFAULT_COPY_COUNT, GIB, MIB, TargetId};
use stripefs_protocol::metadata::TargetUsage;

use crate::capacity::{RebuildCodes, compute_pool_limit};

/// A target with less space gets no new replicas.
const MIN_AVAILABLE_BYTES: u64 = MIB;
const MAX_COPY_MARGIN_BYTES: u64 = GIB;
/// With fewer failure domains, none can take over from a lost one.
const MIN_HEADROOM_DOMAIN_COUNT: usize = 3;

/// How one target's stored bytes change once the running copies have ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Reservation {
    pub unwritten_bytes: u64,
    /// Stored in replicas that those copies replace.
    pub releasable_bytes: u64,
}

/// The reservations of one plan, one file or the whole cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Reservations(BTreeMap<TargetId, Reservation>);

impl Reservations {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get_reservation(&self, target: TargetId) -> Reservation {
        self.0.get(&target).copied().unwrap_or_default()
    }

    pub fn list_reservations(&self) -> impl Iterator<Item = (TargetId, Reservation)> {
        self.0.iter().map(|(&target, &reservation)| (target, reservation))
    }

    /// Returns each target that has unwritten bytes, with their count.
    pub fn list_unwritten_bytes(&self) -> impl Iterator<Item = (TargetId, u64)> {
        let unwritten = self.0.iter().map(|(&target, reservation)| (target, reservation.unwritten_bytes));
        unwritten.filter(|&(_, bytes)| bytes > 0)
    }

    pub fn add_unwritten_bytes(&mut self, target: TargetId, unwritten_bytes: u64) {
        self.combine_reservation(
            target,
            Reservation { unwritten_bytes, releasable_bytes: 0 },
            u64::saturating_add,
        );
    }

    pub fn add_releasable_bytes(&mut self, target: TargetId, releasable_bytes: u64) {
        self.combine_reservation(
            target,
            Reservation { unwritten_bytes: 0, releasable_bytes },
            u64::saturating_add,
        );
    }

    pub fn add_reservations(&mut self, other: &Self) {
        other
            .0
            .iter()
            .for_each(|(&target, &part)| self.combine_reservation(target, part, u64::saturating_add));
    }

    pub fn remove_reservations(&mut self, other: &Self) {
        other
            .0
            .iter()
            .for_each(|(&target, &part)| self.combine_reservation(target, part, u64::saturating_sub));
    }

    fn combine_reservation(&mut self, target: TargetId, part: Reservation, combine: fn(u64, u64) -> u64) {
        let current = self.0.remove(&target).unwrap_or_default();
        let result = Reservation {
            unwritten_bytes: combine(current.unwritten_bytes, part.unwritten_bytes),
            releasable_bytes: combine(current.releasable_bytes, part.releasable_bytes),
        };
        if result != Reservation::default() {
            self.0.insert(target, result);
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct TargetSpace {
    pub usage: TargetUsage,
    pub reservation: Reservation,
    /// Has just left the reservation, and may be missing from `usage`.
    pub unreported_bytes: u64,
}

impl TargetSpace {
    pub fn get_unreserved_bytes(&self) -> u64 {
        self.usage.available_bytes.saturating_sub(self.reservation.unwritten_bytes)
    }

    /// Returns what copies leave free, because even overwrites need free space.
    pub fn get_margin_bytes(&self) -> u64 {
        (self.usage.capacity_bytes / 64).clamp(MIN_AVAILABLE_BYTES, MAX_COPY_MARGIN_BYTES)
    }

    /// Returns the most that a new copy may take.
    pub fn get_copy_limit(&self) -> u64 {
        self.get_unreserved_bytes()
            .saturating_sub(self.unreported_bytes)
            .saturating_sub(self.get_margin_bytes())
    }

    /// Returns whether a replica of `required_bytes` fits. An empty one may use reserved space.
    pub fn has_free_space(&self, required_bytes: u64) -> bool {
        self.usage.available_bytes >= MIN_AVAILABLE_BYTES && required_bytes <= self.get_copy_limit()
    }
}

/// A target that is active, or still holds referenced replicas.
pub struct PoolMember<'a> {
    pub domain: &'a str,
    pub space: TargetSpace,
    /// False while it is down or draining, which uses the headroom and leaves the limit as it is.
    pub takes_data: bool,
    /// The part of its stored bytes that no other target has taken over.
    pub needed_bytes: u64,
}

/// The space of one pool, with every copy counted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PoolSpace {
    pub capacity_bytes: u64,
    /// Kept free, so that the other failure domains can take over the data of the largest one.
    pub headroom_bytes: u64,
    /// What is stored once the running copies have ended.
    demand_bytes: u64,
    /// The unreserved bytes of the targets that take data, with the headroom.
    pub unreserved_bytes: u64,
    pub releasable_bytes: u64,
    limit_bytes: u64,
    /// Too few failure domains have a target that takes a new replica.
    lacks_space: bool,
    target_count: u64,
}

impl PoolSpace {
    pub fn new<'a>(members: impl IntoIterator<Item = PoolMember<'a>>, codes: Option<RebuildCodes>) -> Self {
        let add_bytes = |sum: &mut u64, bytes: u64| *sum = sum.saturating_add(bytes);
        let (mut pool, mut domains) = (Self::default(), BTreeMap::<_, u64>::new());
        let mut domains_with_free_space = BTreeSet::new();
        for PoolMember { domain, space, takes_data, needed_bytes } in members {
            let TargetSpace { usage, reservation, .. } = space;
            domains_with_free_space.extend(space.has_free_space(0).then_some(domain));
            // Unlike the capacity, this excludes the engine's reserve and other users of the file system.
            let usable_bytes = usage.stored_bytes.saturating_add(usage.available_bytes);
            add_bytes(domains.entry(domain).or_default(), usable_bytes);
            add_bytes(&mut pool.limit_bytes, usable_bytes);
            add_bytes(&mut pool.capacity_bytes, usage.capacity_bytes);
            let releasable_bytes = reservation.releasable_bytes.min(needed_bytes);
            add_bytes(&mut pool.releasable_bytes, releasable_bytes);
            add_bytes(
                &mut pool.demand_bytes,
                (needed_bytes - releasable_bytes).saturating_add(reservation.unwritten_bytes),
            );
            if takes_data {
                add_bytes(&mut pool.unreserved_bytes, space.get_unreserved_bytes());
                pool.target_count += 1;
            }
        }
        pool.lacks_space = domains_with_free_space.len() < domains.len().min(DEFAULT_COPY_COUNT.into());
        let mut sizes: Vec<_> = domains.into_values().collect();
        sizes.sort_by(|first, second| second.cmp(first));
        if sizes.len() >= MIN_HEADROOM_DOMAIN_COUNT {
            pool.headroom_bytes = pool.limit_bytes.saturating_sub(compute_pool_limit(&sizes, codes));
        }
        pool.limit_bytes -= pool.headroom_bytes;
        pool
    }

    /// Returns what files may still add before they reach the headroom.
    pub fn get_spare_bytes(&self) -> u64 {
        self.limit_bytes.saturating_sub(self.demand_bytes)
    }

    pub(crate) fn change_demand(&mut self, added_bytes: u64, removed_bytes: u64) {
        self.demand_bytes = self.demand_bytes.saturating_add(added_bytes).saturating_sub(removed_bytes);
    }

    /// Returns whether only the headroom is left.
    pub fn is_at_limit(&self) -> bool {
        self.headroom_bytes > 0 && self.get_spare_bytes() == 0
    }

    /// Returns whether less than 5% remain below the headroom, which no single target's usage shows.
    pub fn is_near_limit(&self) -> bool {
        self.headroom_bytes > 0 && self.get_spare_bytes() < self.limit_bytes / 20
    }

    /// Returns the least that must be freed before a write that lacks space can succeed.
    pub(crate) fn get_deficit_bytes(&self) -> u64 {
        if self.is_at_limit() {
            (self.demand_bytes - self.limit_bytes).saturating_add(1)
        } else {
            MIN_AVAILABLE_BYTES
        }
    }

    /// Unlike [`Self::is_near_limit`], this also holds for a pool without headroom.
    pub fn is_nearly_full(&self) -> bool {
        self.get_available_bytes() < self.limit_bytes / 20
    }

    /// Returns what new files can use now.
    pub fn get_available_bytes(&self) -> u64 {
        if self.lacks_space { 0 } else { self.get_spare_bytes().min(self.unreserved_bytes) }
    }

    /// Returns what writes may add to the pool in one round of heartbeats, with every copy counted.
    ///
    /// The spare bytes lag one round behind, and a quarter is the largest share that does not overshoot then. The
    /// lower bound keeps the last rounds from throttling writers, and lets the pool exceed its limit by about 3%.
    pub fn get_round_budget(&self) -> Option<u64> {
        let round_bytes =
            if self.is_at_limit() { 0 } else { (self.get_spare_bytes() / 4).max(self.limit_bytes / 64) };
        (self.headroom_bytes > 0).then_some(round_bytes)
    }

    /// Returns one target's share of [`Self::get_round_budget`].
    pub fn get_growth_budget(&self) -> Option<u64> {
        Some(self.get_round_budget()? / self.target_count.max(1))
    }

    /// Returns what one target's overwrites may add in a round beyond its growth budget. Overwrites so
    /// cannot take the free space faster than a repack, which needs some of it, can begin.
    pub fn get_expansion_budget(&self) -> Option<u64> {
        (self.headroom_bytes > 0).then(|| self.unreserved_bytes / 32 / self.target_count.max(1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DOMAINS: [&str; 5] = ["a", "b", "c", "d", "e"];

    /// Each target is a failure domain, with its capacity and its stored GiB.
    fn create_members(targets: &[[u64; 2]]) -> Vec<PoolMember<'static>> {
        let create_member = |(domain, sizes): (_, &[u64; 2])| {
            let [capacity_bytes, stored_bytes] = sizes.map(|size| size * GIB);
            let available_bytes = capacity_bytes - stored_bytes;
            let usage = TargetUsage { capacity_bytes, available_bytes, stored_bytes, replica_count: 1 };
            let space = TargetSpace { usage, reservation: Reservation::default(), unreported_bytes: 0 };
            PoolMember { domain, space, takes_data: true, needed_bytes: stored_bytes }
        };
        DOMAINS.into_iter().zip(targets).map(create_member).collect()
    }

    fn get_headroom_and_spare(members: Vec<PoolMember>) -> [u64; 2] {
        let pool = PoolSpace::new(members, None);
        [pool.headroom_bytes / GIB, pool.get_spare_bytes() / GIB]
    }

    #[test]
    fn the_headroom_is_the_largest_domain_unless_that_lowers_what_two_domains_offer() {
        let compute = |targets: &[_]| get_headroom_and_spare(create_members(targets));
        assert_eq!(compute(&[[100, 10]; 2]), [0, 180]);
        assert_eq!(compute(&[[100, 10]; 4]), [100, 260]);
        assert_eq!(compute(&[[100, 0], [100, 0], [400, 0], [400, 0], [400, 0]]), [400, 1000]);
        assert_eq!(compute(&[[100, 0], [100, 0], [5, 0]]), [5, 200]);
        let mut members = create_members(&[[100, 0]; 5]);
        members[1].domain = members[0].domain;
        assert_eq!(get_headroom_and_spare(members), [200, 300]);
    }

    #[test]
    fn a_failure_and_its_repair_leave_the_spare_bytes_unchanged() {
        let expected = get_headroom_and_spare(create_members(&[[100, 60]; 4]));
        let mut members = create_members(&[[100, 60], [100, 70], [100, 60], [100, 60]]);
        (members[0].takes_data, members[0].space.reservation.releasable_bytes) = (false, 30 * GIB);
        members[1].space.reservation.unwritten_bytes = 20 * GIB;
        assert_eq!(get_headroom_and_spare(members), expected, "one replica is being rebuilt");
        let mut members = create_members(&[[100, 60], [100, 80], [100, 80], [100, 80]]);
        (members[0].takes_data, members[0].needed_bytes) = (false, 0);
        assert_eq!(get_headroom_and_spare(members), expected, "all replicas are rebuilt");
    }

    #[test]
    fn nothing_is_offered_unless_two_domains_take_a_new_replica() {
        let get_offered_bytes = |available_sizes: [u64; 4]| {
            let mut members = create_members(&[[0, 0]; 4]);
            for (member, available_bytes) in members.iter_mut().zip(available_sizes) {
                member.space.usage.available_bytes = available_bytes;
            }
            PoolSpace::new(members, None).get_available_bytes()
        };
        assert_eq!(get_offered_bytes([MIB, MIB / 2, MIB / 2, MIB / 2]), 0);
        assert_eq!(get_offered_bytes([MIB, MIB, MIB / 2, MIB / 2]), 2 * MIB);
    }

    #[test]
    fn the_growth_budget_ends_at_the_headroom() {
        let get_budget = |targets: &[_]| PoolSpace::new(create_members(targets), None).get_growth_budget();
        assert_eq!(get_budget(&[[100, 100]; 2]), None);
        assert_eq!(get_budget(&[[100, 35]; 4]), Some(10 * GIB));
        assert_eq!(get_budget(&[[100, 75]; 4]), Some(0));
        let is_near_limit =
            |stored| PoolSpace::new(create_members(&[[100, stored]; 4]), None).is_near_limit();
        assert_eq!([71, 72].map(is_near_limit), [false, true]);
    }

    #[test]
    fn a_copy_needs_unreserved_space_and_a_margin() {
        let mut space = create_members(&[[128, 100]])[0].space;
        assert!(space.has_free_space(27 * GIB) && !space.has_free_space(28 * GIB));
        space.reservation.unwritten_bytes = 30 * GIB;
        assert!(space.has_free_space(0) && !space.has_free_space(1));
    }

    #[test]
    fn removed_reservations_leave_no_entry() {
        let (mut total, mut part) = (Reservations::default(), Reservations::default());
        part.add_unwritten_bytes(TargetId(1), 5);
        part.add_releasable_bytes(TargetId(2), 7);
        (0..2).for_each(|_| total.add_reservations(&part));
        assert_eq!(Vec::from_iter(total.list_unwritten_bytes()), [(TargetId(1), 10)]);
        (0..2).for_each(|_| total.remove_reservations(&part));
        assert!(total.is_empty());
    }
}
