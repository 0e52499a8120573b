//! A target's part of the space account: the growth that the controller allows, and the space that repairs hold.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use stripefs_engine::{Store, StoreError};
use stripefs_layout::{BootTime, ReplicaId};
use stripefs_protocol::history::Data;
use stripefs_protocol::storage::Operation;

/// The controller does not announce the end of a repair that it abandons.
const RESERVATION_LIFETIME: Duration = Duration::from_secs(5);
const MAPPED_RANGES_PER_PAGE: usize = 256;

/// The file data that the target's primaries may accept until the next heartbeat reply.
pub(crate) struct GrowthBudget(AtomicU64);

impl Default for GrowthBudget {
    fn default() -> Self {
        Self(AtomicU64::new(u64::MAX))
    }
}

impl GrowthBudget {
    /// `None` removes the limit.
    pub fn set_budget(&self, budget_bytes: Option<u64>) {
        self.0.store(budget_bytes.unwrap_or(u64::MAX), Relaxed);
    }

    pub fn is_exhausted(&self) -> bool {
        self.0.load(Relaxed) == 0
    }

    /// Charges the data of `operation`, and returns false if the budget was exhausted before.
    pub fn charge_operation(&self, operation: &Operation) -> bool {
        let length = match operation {
            Operation::Write { data, .. }
            | Operation::WriteBack { data, .. }
            | Operation::Append { data, .. } => data.get_length(),
            // The budget limits the growth of the pool, which stores the fragments.
            Operation::WriteReference { slice, .. } => slice.get_length(),
            // An overflow completes an append that was charged already.
            _ => return true,
        };
        self.charge_bytes(length)
    }

    pub fn charge_bytes(&self, length: u64) -> bool {
        let subtract_data = |bytes: u64| (bytes > 0).then(|| bytes.saturating_sub(length));
        self.0.fetch_update(Relaxed, Relaxed, subtract_data).is_ok()
    }
}

/// Returns whether a write of `range` adds no byte to what `replica` stores once it is filled. Reads the disk.
pub(crate) fn is_overwrite(
    store: &dyn Store,
    replica: ReplicaId,
    mut range: Range<u64>,
) -> Result<bool, StoreError> {
    let backed_range = store.get_replica_info(replica)?.attributes.backed_range;
    if backed_range.start <= range.start && range.end <= backed_range.end {
        return Ok(true);
    }
    while !range.is_empty() {
        let (runs, end) = store.map_range(replica, range.clone(), MAPPED_RANGES_PER_PAGE)?;
        let data_runs = runs.iter().filter(|run| !run.is_tombstone);
        let data_bytes: u64 = data_runs.map(|run| run.range.end - run.range.start).sum();
        if data_bytes == 0 || data_bytes < end.min(range.end) - range.start {
            return Ok(false);
        }
        range.start = end;
    }
    Ok(true)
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
