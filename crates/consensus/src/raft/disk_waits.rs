//! Measures how long a query or a command has been waiting for the disk, at two atomic operations for each wait.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Waits are counted by the parity of their epoch. An epoch ends once all waits of the previous one have.
#[derive(Default)]
pub(super) struct DiskWaits {
    epoch: AtomicUsize,
    counts: [AtomicUsize; 2],
    epoch_start_time: Mutex<Option<Instant>>,
}

/// Counts one wait until it is dropped.
pub(super) struct DiskWait<'a>(&'a AtomicUsize);

impl Drop for DiskWait<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

impl DiskWaits {
    pub(super) fn begin_wait(&self) -> DiskWait<'_> {
        let count = &self.counts[self.epoch.load(Relaxed) % 2];
        count.fetch_add(1, Relaxed);
        DiskWait(count)
    }

    /// Returns how long the oldest wait has lasted since the first call after its start.
    pub(super) fn measure_longest_wait(&self) -> Duration {
        let mut start_time = self.epoch_start_time.lock();
        if self.counts[(self.epoch.load(Relaxed) + 1) % 2].load(Relaxed) == 0 {
            self.epoch.fetch_add(1, Relaxed);
            *start_time = Some(Instant::now());
        }
        start_time.map_or(Duration::ZERO, |time| time.elapsed())
    }
}
