//! Bounds the copies that run on each target.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use stripefs_layout::TargetId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Copying a small file costs round trips rather than bandwidth, so this many share a slot.
const SMALL_FILES_PER_SLOT: u32 = 32;

pub struct TargetSlots {
    slot_count: u16,
    semaphores: Mutex<BTreeMap<TargetId, Arc<Semaphore>>>,
}

impl TargetSlots {
    pub fn new(slot_count: u16) -> Self {
        Self { slot_count: slot_count.max(1), semaphores: Mutex::default() }
    }

    /// Waits for a slot on each of `targets`. The ascending order rules out a deadlock.
    pub fn acquire_slots(
        &self,
        targets: BTreeSet<TargetId>,
        is_small: bool,
    ) -> impl Future<Output = Vec<OwnedSemaphorePermit>> + Send + use<> {
        let create_semaphore =
            || Arc::new(Semaphore::new(usize::from(self.slot_count) * SMALL_FILES_PER_SLOT as usize));
        let mut table = self.semaphores.lock();
        let semaphores: Vec<_> = targets
            .into_iter()
            .map(|target| table.entry(target).or_insert_with(create_semaphore).clone())
            .collect();
        async move {
            let mut permits = Vec::new();
            for semaphore in semaphores {
                permits.extend(
                    semaphore.acquire_many_owned(if is_small { 1 } else { SMALL_FILES_PER_SLOT }).await,
                );
            }
            permits
        }
    }
}
