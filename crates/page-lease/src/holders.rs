//! The page leases of one client.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use stripefs_layout::BootTime;

pub trait Holder: Send + Sync + 'static {
    /// Returns the time at which the invalidation must start, or `None` if the cache relies on nothing.
    fn get_deadline(self: Arc<Self>) -> Option<BootTime>;
}

/// Each lease at a coordinator costs its client and the servers several requests a second.
pub const MAX_COORDINATED_LEASE_COUNT: usize = 256;

#[derive(Default)]
pub struct LeaseHolders(Mutex<HolderTable>);

/// Counts as a lease at a coordinator until it is dropped.
pub struct CoordinatedLease<'a> {
    holders: &'a LeaseHolders,
    /// [`MAX_COORDINATED_LEASE_COUNT`] others existed at its start.
    pub is_excess: bool,
}

impl Drop for CoordinatedLease<'_> {
    fn drop(&mut self) {
        self.holders.0.lock().coordinated_count -= 1;
    }
}

#[derive(Default)]
struct HolderTable {
    last_number: u64,
    holders: BTreeMap<u64, Weak<dyn Holder>>,
    coordinated_count: usize,
}

impl LeaseHolders {
    /// Returns a number that no earlier holder had.
    pub fn insert_holder(&self, holder: &Arc<impl Holder>) -> u64 {
        let HolderTable { last_number, holders, .. } = &mut *self.0.lock();
        *last_number += 1;
        holders.insert(*last_number, Arc::downgrade(holder) as _);
        *last_number
    }

    pub fn remove_holder(&self, number: u64) {
        self.0.lock().holders.remove(&number);
    }

    pub fn add_coordinated_lease(&self) -> CoordinatedLease<'_> {
        let count = &mut self.0.lock().coordinated_count;
        *count += 1;
        CoordinatedLease { holders: self, is_excess: *count > MAX_COORDINATED_LEASE_COUNT }
    }

    pub fn get_first_deadline(&self) -> Option<BootTime> {
        // The holders take their own locks.
        let holders: Vec<_> = self.0.lock().holders.values().filter_map(Weak::upgrade).collect();
        holders.into_iter().filter_map(Holder::get_deadline).min()
    }
}
