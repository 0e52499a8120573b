//! Bounds the file data that saved histories put on the disks of the metadata replicas.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::{join, join_all};
use stripefs_controller_state::command::saved_history::count_saved_bytes;
use stripefs_layout::{BootTime, GIB, MIB};
use stripefs_protocol::metadata::{GetReplicaFreeBytes, MetadataError};
use stripefs_rpc::Lane;
use tokio::sync::{RwLock, RwLockReadGuard};

use crate::Controller;

/// The log and the checkpoints each hold a copy, so the limit is this part of the replicas' free space.
const FREE_SPACE_DIVISOR: u64 = 8;
/// A metadata disk has at least 1 GiB. No more is saved at a time, so that other commands wait little.
const MIN_LIMIT_BYTES: u64 = GIB / FREE_SPACE_DIVISOR;
/// The leader loads the histories into its memory when the outage ends.
const MAX_LIMIT_BYTES: u64 = 4 * GIB;
/// The replicas are asked for their free space once less than this is left of the minimum. It exceeds any one history.
const QUERY_THRESHOLD_BYTES: u64 = 32 * MIB;
const QUERY_TIMEOUT: Duration = Duration::from_millis(500);
const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Measurement {
    expiry: BootTime,
    /// `free_bytes` was all that the limit permitted, so another measurement would find no more.
    is_at_limit: bool,
}

#[derive(Default)]
pub(crate) struct HistoryBudget {
    /// Each save in progress holds a read lock.
    measurement: RwLock<Measurement>,
    free_bytes: AtomicU64,
}

impl Controller {
    /// Returns the free space of each metadata replica's disk, or `None` for one that does not answer.
    pub async fn query_replica_free_bytes(&self) -> Vec<Option<u64>> {
        let mut followers = self.store.list_replicas();
        followers.retain(|replica| !replica.is_leader);
        let queries = followers.iter().map(async |replica| {
            let reply = self.transport.call(replica.address, Lane::Control, GetReplicaFreeBytes);
            self.runtime.run_with_timeout(QUERY_TIMEOUT, reply).await.ok()?.ok()?
        });
        let own_query = self.runtime.run_with_timeout(QUERY_TIMEOUT, self.store.measure_free_bytes());
        let (mut answers, own_answer) = join(join_all(queries), own_query).await;
        answers.push(own_answer.ok().flatten());
        answers
    }
}

/// `answers` has the free space of each replica. Without that of a majority, the limit is the minimum.
fn compute_limit(answers: &[Option<u64>]) -> u64 {
    let has_majority = 2 * answers.iter().flatten().count() > answers.len();
    let free_bytes = answers.iter().flatten().min().filter(|_| has_majority).copied().unwrap_or(0);
    (free_bytes / FREE_SPACE_DIVISOR).clamp(MIN_LIMIT_BYTES, MAX_LIMIT_BYTES)
}

impl HistoryBudget {
    /// No save may be in progress.
    async fn measure_free_bytes(&self, controller: &Arc<Controller>) -> Result<Measurement, MetadataError> {
        let saved_bytes = controller.read_state_in_background(|view, _| count_saved_bytes(view)).await?;
        let (mut free_bytes, mut is_at_limit) = (MIN_LIMIT_BYTES.saturating_sub(saved_bytes), false);
        if free_bytes < QUERY_THRESHOLD_BYTES {
            free_bytes =
                compute_limit(&controller.query_replica_free_bytes().await).saturating_sub(saved_bytes);
            is_at_limit = free_bytes <= MIN_LIMIT_BYTES;
        }
        self.free_bytes.store(free_bytes.min(MIN_LIMIT_BYTES), Ordering::Relaxed);
        Ok(Measurement { expiry: controller.runtime.get_boot_time() + MEASUREMENT_INTERVAL, is_at_limit })
    }

    /// Returns the size of the largest history that may fit.
    pub async fn get_free_bytes(&self, controller: &Arc<Controller>) -> Result<u64, MetadataError> {
        let now = controller.runtime.get_boot_time();
        if now >= self.measurement.read().await.expiry {
            let mut measurement = self.measurement.write().await;
            if now >= measurement.expiry {
                *measurement = self.measure_free_bytes(controller).await?;
            }
        }
        let is_at_limit = self.measurement.read().await.is_at_limit;
        Ok(if is_at_limit { self.free_bytes.load(Ordering::Relaxed) } else { MIN_LIMIT_BYTES })
    }

    fn subtract_bytes(&self, size: u64) -> bool {
        let subtract_size = |free_bytes: u64| free_bytes.checked_sub(size);
        self.free_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, subtract_size).is_ok()
    }

    /// The result must be held until the `size` bytes are saved. Returns `None` if they exceed the limit.
    pub async fn reserve_bytes(
        &self,
        controller: &Arc<Controller>,
        size: u64,
    ) -> Result<Option<RwLockReadGuard<'_, Measurement>>, MetadataError> {
        loop {
            let measurement = self.measurement.read().await;
            if self.subtract_bytes(size) {
                return Ok(Some(measurement));
            } else if measurement.is_at_limit || size > QUERY_THRESHOLD_BYTES {
                return Ok(None);
            }
            drop(measurement);
            let mut measurement = self.measurement.write().await;
            if self.free_bytes.load(Ordering::Relaxed) < size && !measurement.is_at_limit {
                *measurement = self.measure_free_bytes(controller).await?;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_fullest_replica_of_a_majority_sets_the_limit() {
        assert_eq!(compute_limit(&[Some(16 * GIB), None, Some(8 * GIB)]), GIB);
        assert_eq!(compute_limit(&[None, None, Some(8 * GIB)]), MIN_LIMIT_BYTES);
        assert_eq!(compute_limit(&[Some(0)]), MIN_LIMIT_BYTES);
        assert_eq!(compute_limit(&[Some(u64::MAX)]), MAX_LIMIT_BYTES);
    }
}
