//! The page leases of one client.
//!
//! Idle leases share the deadline of their renewer, so one of them stands for all, and none has a timer.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use stripefs_layout::BootTime;

/// What extends many leases with one reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Renewer {
    Leader,
    Channel,
}

pub trait Holder: Send + Sync + 'static {
    /// Returns the time at which the invalidation must start, or `None` if the cache relies on nothing.
    fn get_deadline(self: Arc<Self>) -> Option<BootTime>;

    /// Returns the deadline of `renewer`, or `None` after [`LeaseHolders::set_renewer`] with another value.
    fn get_shared_deadline(self: Arc<Self>, renewer: Renewer) -> Option<BootTime>;
}

#[derive(Default)]
pub struct LeaseHolders(Mutex<HolderTable>);

#[derive(Default)]
struct Group {
    holders: BTreeMap<u64, Weak<dyn Holder>>,
    has_timer: bool,
}

#[derive(Default)]
struct HolderTable {
    last_number: u64,
    groups: BTreeMap<Option<Renewer>, Group>,
}

impl HolderTable {
    fn remove_holder(&mut self, number: u64) -> Option<Weak<dyn Holder>> {
        self.groups.values_mut().find_map(|group| group.holders.remove(&number))
    }
}

impl LeaseHolders {
    /// Passes `create_holder` a number that no earlier holder had.
    pub fn insert_holder<H: Holder>(&self, create_holder: impl FnOnce(u64) -> H) -> Arc<H> {
        let HolderTable { last_number, groups } = &mut *self.0.lock();
        *last_number += 1;
        let holder = Arc::new(create_holder(*last_number));
        groups.entry(None).or_default().holders.insert(*last_number, Arc::downgrade(&holder) as _);
        holder
    }

    pub fn remove_holder(&self, number: u64) {
        self.0.lock().remove_holder(number);
    }

    /// Returns whether the caller must start a timer, which calls [`Self::check_renewer`] until that returns `None`.
    pub fn set_renewer(&self, number: u64, renewer: Option<Renewer>) -> bool {
        let mut table = self.0.lock();
        let Some(holder) = table.remove_holder(number) else { return false };
        let group = table.groups.entry(renewer).or_default();
        group.holders.insert(number, holder);
        renewer.is_some() && !std::mem::replace(&mut group.has_timer, true)
    }

    /// Returns the deadline of the holders of `renewer`. If that is near, they all leave it, and the result is `None`.
    fn get_shared_deadline(&self, renewer: Renewer) -> Option<BootTime> {
        loop {
            let mut table = self.0.lock();
            let entry = table.groups.get_mut(&Some(renewer))?.holders.first_entry()?;
            let Some(holder) = entry.get().upgrade() else {
                entry.remove();
                continue;
            };
            // The holders take their own locks.
            drop(table);
            if let deadline @ Some(_) = holder.get_shared_deadline(renewer) {
                return deadline;
            }
        }
    }

    /// Like [`Self::get_shared_deadline`], for the timer of `renewer`.
    pub fn check_renewer(&self, renewer: Renewer) -> Option<BootTime> {
        loop {
            if let deadline @ Some(_) = self.get_shared_deadline(renewer) {
                return deadline;
            }
            let mut table = self.0.lock();
            let group = table.groups.entry(Some(renewer)).or_default();
            if group.holders.is_empty() {
                group.has_timer = false;
                return None;
            }
        }
    }

    pub fn get_first_deadline(&self) -> Option<BootTime> {
        let get_shared_deadline = || {
            [Renewer::Leader, Renewer::Channel]
                .into_iter()
                .filter_map(|renewer| self.get_shared_deadline(renewer))
                .min()
        };
        // A holder can leave or join a renewer meanwhile.
        let shared_deadline = get_shared_deadline();
        let table = self.0.lock();
        let holders = table.groups.get(&None).into_iter().flat_map(|group| group.holders.values());
        let holders: Vec<_> = holders.filter_map(Weak::upgrade).collect();
        drop(table);
        let deadline = holders.into_iter().filter_map(Holder::get_deadline).min();
        [shared_deadline, deadline, get_shared_deadline()].into_iter().flatten().min()
    }
}
