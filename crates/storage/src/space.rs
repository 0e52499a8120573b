//! A target's part of the space account: the growth that the controller allows, and the space that repairs hold.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use stripefs_layout::{BootTime, ReplicaId};
use stripefs_protocol::metadata::SpaceBudgets;
use stripefs_protocol::object::Member;

/// The controller does not announce the end of a repair that it abandons.
const RESERVATION_LIFETIME: Duration = Duration::from_secs(5);

/// What remains of the budgets of the last heartbeat reply. A charge succeeds unless its budget was exhausted before.
#[derive(Default)]
pub(crate) struct TargetBudgets(Mutex<SpaceBudgets>);

fn charge_budget(budget_bytes: Option<&mut u64>, length: u64) -> bool {
    budget_bytes.is_none_or(|bytes| std::mem::replace(bytes, bytes.saturating_sub(length)) > 0)
}

impl TargetBudgets {
    pub fn set_budgets(&self, budgets: SpaceBudgets) {
        *self.0.lock() = budgets;
    }

    pub fn is_exhausted(&self) -> bool {
        self.0.lock().growth_bytes == Some(0)
    }

    /// Charges `length` bytes of file data, of which each of `members` stores a copy.
    pub fn charge_growth(&self, length: u64, members: &[Member]) -> bool {
        let mut budgets = self.0.lock();
        let mut is_admitted = charge_budget(budgets.growth_bytes.as_mut(), length);
        for member in members {
            let mut pools = budgets.backups.iter_mut();
            let pool = pools.find(|pool| pool.targets.binary_search(&member.location.target).is_ok());
            is_admitted &= charge_budget(pool.map(|pool| &mut pool.bytes), length);
        }
        is_admitted
    }

    pub fn charge_expansion(&self, length: u64) -> bool {
        charge_budget(self.0.lock().expansion_bytes.as_mut(), length)
    }

    pub fn charge_fragment(&self, length: u64) -> bool {
        charge_budget(self.0.lock().fragment_bytes.as_mut(), length)
    }
}

/// The bytes that the running repairs of one target have yet to copy. Clients' writes leave them free, because a
/// repair that stops halfway leaves its object with one copy.
#[derive(Default)]
pub(crate) struct RepairReservations {
    /// The bytes and the expiry of each replica's reservation.
    reservations: Mutex<BTreeMap<ReplicaId, (u64, BootTime)>>,
    total_bytes: AtomicU64,
}

impl RepairReservations {
    pub fn get_total_bytes(&self) -> u64 {
        self.total_bytes.load(Relaxed)
    }

    /// Replaces the reservation of `replica`. Returns false, and releases it, if `required_bytes` do not fit in
    /// `available_bytes` beside the other reservations.
    pub fn reserve_space(
        &self,
        replica: ReplicaId,
        required_bytes: u64,
        available_bytes: u64,
        now: BootTime,
    ) -> bool {
        let mut reservations = self.reservations.lock();
        let mut total_bytes =
            self.get_total_bytes() - reservations.remove(&replica).map_or(0, |(bytes, _)| bytes);
        let has_free_space = required_bytes <= available_bytes.saturating_sub(total_bytes);
        if has_free_space && required_bytes > 0 {
            reservations.insert(replica, (required_bytes, now + RESERVATION_LIFETIME));
            total_bytes += required_bytes;
        }
        self.total_bytes.store(total_bytes, Relaxed);
        has_free_space
    }

    pub fn release_space(&self, replica: ReplicaId) {
        self.reserve_space(replica, 0, 0, BootTime::default());
    }

    pub fn expire_reservations(&self, now: BootTime) {
        let mut reservations = self.reservations.lock();
        reservations.retain(|_, (_, expiry)| now < *expiry);
        self.total_bytes.store(reservations.values().map(|(bytes, _)| bytes).sum(), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repairs_share_the_available_bytes_until_they_end_or_expire() {
        let (repairs, now) = (RepairReservations::default(), BootTime::default());
        assert!(repairs.reserve_space(ReplicaId(1), 60, 100, now));
        assert!(!repairs.reserve_space(ReplicaId(2), 60, 100, now));
        assert!(repairs.reserve_space(ReplicaId(1), 40, 100, now));
        assert!(repairs.reserve_space(ReplicaId(2), 60, 100, now + Duration::from_secs(1)));
        assert_eq!(repairs.get_total_bytes(), 100);
        repairs.expire_reservations(now + RESERVATION_LIFETIME);
        assert_eq!(repairs.get_total_bytes(), 60);
        repairs.release_space(ReplicaId(2));
        assert_eq!(repairs.get_total_bytes(), 0);
    }
}
