//! A target's part of the space account: the growth that the controller allows, and the space that repairs hold.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use stripefs_layout::{BootTime, ReplicaId, TargetId};
use stripefs_protocol::metadata::SpaceBudgets;
use stripefs_protocol::object::Member;
use tokio::sync::Notify;

/// The controller does not announce the end of a repair that it abandons.
const RESERVATION_LIFETIME: Duration = Duration::from_secs(5);
/// A full target takes this many punches from each server, whatever they free. Their index rows take about 1 MiB.
const PUNCH_ALLOWANCE: u32 = 4096;

/// What remains of the budgets of the last heartbeat reply. A charge succeeds unless its budget was exhausted before.
#[derive(Default)]
pub(crate) struct TargetBudgets {
    remaining: Mutex<SpaceBudgets>,
    granted: Mutex<SpaceBudgets>,
    grant_signal: Notify,
    /// Serves the writes that wait for a budget in order of arrival, so that none is refused again and again.
    queue: tokio::sync::Mutex<()>,
}

/// Returns the budgets that apply to file data of which each of `members` stores a copy.
fn list_growth_budgets<'a>(
    budgets: &'a mut SpaceBudgets,
    members: &[Member],
) -> impl Iterator<Item = (&'a mut u64, u64)> {
    let backups = budgets.backups.iter_mut().filter_map(|pool| {
        let copies =
            members.iter().filter(|member| pool.targets.binary_search(&member.location.target).is_ok());
        let copy_count = copies.count() as u64;
        (copy_count > 0).then_some((&mut pool.bytes, copy_count))
    });
    budgets.growth_bytes.as_mut().map(|bytes| (bytes, 1)).into_iter().chain(backups)
}

fn permits_growth(budgets: &mut SpaceBudgets, members: &[Member]) -> bool {
    list_growth_budgets(budgets, members).all(|(bytes, _)| *bytes > 0)
}

fn charge_budget(budget_bytes: Option<&mut u64>, length: u64) -> bool {
    budget_bytes.is_none_or(|bytes| std::mem::replace(bytes, bytes.saturating_sub(length)) > 0)
}

impl TargetBudgets {
    pub fn set_budgets(&self, budgets: SpaceBudgets) {
        *self.granted.lock() = budgets.clone();
        *self.remaining.lock() = budgets;
        self.grant_signal.notify_waiters();
    }

    pub fn is_exhausted(&self) -> bool {
        self.remaining.lock().growth_bytes == Some(0)
    }

    /// Charges `length` bytes of file data, of which each of `members` stores a copy.
    pub fn charge_growth(&self, length: u64, members: &[Member]) -> bool {
        let mut budgets = self.remaining.lock();
        let is_admitted = permits_growth(&mut budgets, members);
        for (bytes, copy_count) in list_growth_budgets(&mut budgets, members).filter(|_| is_admitted) {
            *bytes = bytes.saturating_sub(length * copy_count);
        }
        is_admitted
    }

    /// Like [`Self::charge_growth`], but waits for further budgets until a pool is at its limit.
    pub async fn wait_for_growth(&self, length: u64, members: &[Member]) -> bool {
        let _turn = self.queue.lock().await;
        loop {
            let grant = self.grant_signal.notified();
            if self.charge_growth(length, members) {
                return true;
            } else if !permits_growth(&mut self.granted.lock(), members) {
                return false;
            }
            grant.await;
        }
    }

    pub fn charge_expansion(&self, length: u64) -> bool {
        charge_budget(self.remaining.lock().expansion_bytes.as_mut(), length)
    }

    pub fn charge_fragment(&self, length: u64) -> bool {
        charge_budget(self.remaining.lock().fragment_bytes.as_mut(), length)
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

/// The targets that were full at their last acknowledgement to any primary of this server, and its own full ones.
#[derive(Default)]
pub(crate) struct FullTargets {
    /// The punches that this server has admitted for each since it became full.
    punch_counts: RwLock<BTreeMap<TargetId, u32>>,
}

impl FullTargets {
    pub fn contains(&self, target: TargetId) -> bool {
        self.punch_counts.read().contains_key(&target)
    }

    pub fn record_state(&self, target: TargetId, is_full: bool) {
        match (self.contains(target), is_full) {
            (false, true) => _ = self.punch_counts.write().entry(target).or_default(),
            (true, false) => _ = self.punch_counts.write().remove(&target),
            _ => {}
        }
    }

    /// Counts a punch of which each of `members` stores the rows. Returns false if a full one has taken its allowance.
    pub fn charge_punch(&self, members: &[Member]) -> bool {
        let mut counts = self.punch_counts.write();
        let mut is_admitted = true;
        for member in members {
            if let Some(count) = counts.get_mut(&member.location.target) {
                *count = count.saturating_add(1);
                is_admitted &= *count <= PUNCH_ALLOWANCE;
            }
        }
        is_admitted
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
