//! Bounds the file data that saved histories put on the disks of the metadata replicas.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use stripefs_controller_state::command::saved_history::count_saved_bytes;
use stripefs_layout::{BootTime, MIB};
use stripefs_protocol::metadata::MetadataError;
use tokio::sync::{RwLock, RwLockReadGuard};

use crate::Controller;

/// The log and the checkpoints each hold a copy, and a metadata disk may have only 1 GiB.
pub const MAX_SAVED_BYTES: u64 = 128 * MIB;
const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct HistoryBudget {
    /// Each save in progress holds a read lock.
    next_measurement_time: RwLock<BootTime>,
    free_bytes: AtomicU64,
}

impl HistoryBudget {
    pub async fn get_free_bytes(&self, controller: &Arc<Controller>) -> Result<u64, MetadataError> {
        let now = controller.runtime.get_boot_time();
        if now >= *self.next_measurement_time.read().await {
            let mut next_time = self.next_measurement_time.write().await;
            if now >= *next_time {
                let saved_bytes =
                    controller.read_state_in_background(|view, _| count_saved_bytes(view)).await?;
                self.free_bytes.store(MAX_SAVED_BYTES.saturating_sub(saved_bytes), Ordering::Relaxed);
                *next_time = controller.runtime.get_boot_time() + MEASUREMENT_INTERVAL;
            }
        }
        Ok(self.free_bytes.load(Ordering::Relaxed))
    }

    /// The result must be held until the `size` bytes are saved.
    pub async fn reserve_bytes(&self, size: u64) -> Option<RwLockReadGuard<'_, BootTime>> {
        let guard = self.next_measurement_time.read().await;
        let subtract_size = |free_bytes: u64| free_bytes.checked_sub(size);
        self.free_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, subtract_size).ok().map(|_| guard)
    }
}
