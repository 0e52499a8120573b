//! Admits the chunk transfers of all jobs to the tier, whose link all servers share.
//!
//! A window grows until a transfer takes twice as long as it does alone. The link is then full, each transfer still
//! ends in time, and the connection of a reader, who never waits here, gets a large share.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use stripefs_layout::{BootTime, FileId, KIB};
use stripefs_runtime::Runtime;
use tokio::sync::Notify;

/// A smaller transfer costs a request all the same.
const MIN_TRANSFER_BYTES: u64 = 256 * KIB;
/// A transfer that ends within this time delays no reader for long.
const MIN_TARGET_DURATION: Duration = Duration::from_secs(1);
/// The target duration, as a multiple of the duration without other transfers.
const TARGET_FACTOR: u32 = 2;
/// The oldest transfer stops counting at this multiple of the mean duration, the second at twice that age, and so on.
/// So a hung server blocks no other, and requests to a silent tier hardly pile up.
const OVERDUE_FACTOR: u32 = 2;
const OVERDUE_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The weight of the history in the mean duration.
const HISTORY_WEIGHT: u32 = 3;

struct RunningTransfer {
    size: u64,
    start_time: BootTime,
    is_alone: bool,
}

#[derive(Default)]
struct State {
    /// A transfer starts if at most this many bytes are running.
    window_bytes: u64,
    /// By number, the oldest first.
    running: BTreeMap<u64, RunningTransfer>,
    transfer_count: u64,
    mean_duration: Duration,
    /// The duration without other transfers, by the size rounded up to a power of two.
    base_durations: BTreeMap<u64, Duration>,
}

impl State {
    fn has_capacity(&self, now: BootTime, max_count: usize) -> bool {
        let mut max_age = OVERDUE_FACTOR * self.mean_duration.max(MIN_TARGET_DURATION);
        let is_overdue = |transfer: &&RunningTransfer| {
            let next_age = max_age.saturating_mul(2);
            now - transfer.start_time >= std::mem::replace(&mut max_age, next_age)
        };
        let counted = self.running.values().skip_while(is_overdue);
        let (count, bytes) =
            counted.fold((0, 0), |(count, bytes), transfer| (count + 1, bytes + transfer.size));
        count < max_count.max(1) && bytes <= self.window_bytes
    }

    fn start_transfer(&mut self, size: u64, now: BootTime) -> u64 {
        // Only the oldest can have been alone.
        self.running.values_mut().take(1).for_each(|other| other.is_alone = false);
        let transfer = RunningTransfer { size, start_time: now, is_alone: self.running.is_empty() };
        self.transfer_count += 1;
        self.running.insert(self.transfer_count, transfer);
        self.transfer_count
    }

    fn record_duration(&mut self, transfer: &RunningTransfer, duration: Duration) {
        let (size, size_class) = (transfer.size, transfer.size.next_power_of_two());
        self.mean_duration = match self.mean_duration {
            Duration::ZERO => duration,
            mean => (mean * HISTORY_WEIGHT + duration) / (HISTORY_WEIGHT + 1),
        };
        let scaled_duration = duration.mul_f64(size_class as f64 / size as f64);
        let base = self.base_durations.entry(size_class).or_default();
        // The plain minimum would close the window on a tier whose latency varies.
        *base =
            if transfer.is_alone { scaled_duration } else { (*base).min(TARGET_FACTOR * scaled_duration) };
        let target = (TARGET_FACTOR * *base).max(MIN_TARGET_DURATION);
        let headroom = (1.0 - duration.div_duration_f64(target)).max(-1.0);
        let window_bytes = if headroom > 0.0 { self.window_bytes.max(size) } else { self.window_bytes };
        self.window_bytes = (window_bytes as f64 + headroom * size as f64) as u64;
    }

    /// `end_time` is `None` if the transfer says nothing about the tier's rate.
    fn end_transfer(&mut self, number: u64, end_time: Option<BootTime>, has_waiters: bool) {
        let running_bytes: u64 = self.running.values().map(|transfer| transfer.size).sum();
        // A window that is not used proves nothing, and the rate may have changed when it is used again.
        let max_bytes = (2 * running_bytes).max(if has_waiters { self.window_bytes } else { 0 });
        if let Some((transfer, end_time)) = self.running.remove(&number).zip(end_time) {
            self.record_duration(&transfer, end_time - transfer.start_time);
        }
        self.window_bytes = self.window_bytes.min(max_bytes);
    }
}

/// The transfers in one direction.
#[derive(Default)]
pub(super) struct TransferWindow {
    state: Mutex<State>,
    queue: tokio::sync::Mutex<()>,
    /// Each file has one transfer in `queue`, so the jobs take turns.
    file_queues: Mutex<BTreeMap<FileId, Weak<tokio::sync::Mutex<()>>>>,
    transfer_end: Notify,
}

/// Counts toward its window until it is dropped.
pub(super) struct Transfer<'a> {
    window: &'a TransferWindow,
    runtime: &'a Runtime,
    number: u64,
    end_time: Option<BootTime>,
}

impl TransferWindow {
    fn get_file_queue(&self, file: FileId) -> Arc<tokio::sync::Mutex<()>> {
        let mut queues = self.file_queues.lock();
        queues.get(&file).and_then(Weak::upgrade).unwrap_or_else(|| {
            let queue = Arc::default();
            queues.retain(|_, queue| queue.strong_count() > 0);
            queues.insert(file, Arc::downgrade(&queue));
            queue
        })
    }

    /// Waits until `size` bytes of `file` may be transferred, beside fewer than `max_count` other transfers.
    pub async fn admit_transfer<'a>(
        &'a self,
        runtime: &'a Runtime,
        file: FileId,
        size: u64,
        max_count: usize,
    ) -> Transfer<'a> {
        let file_queue = self.get_file_queue(file);
        let (_file_turn, _turn) = (file_queue.lock().await, self.queue.lock().await);
        while !self.state.lock().has_capacity(runtime.get_boot_time(), max_count) {
            _ = runtime.run_with_timeout(OVERDUE_POLL_INTERVAL, self.transfer_end.notified()).await;
        }
        let number = self.state.lock().start_transfer(size.max(MIN_TRANSFER_BYTES), runtime.get_boot_time());
        Transfer { window: self, runtime, number, end_time: None }
    }
}

impl Transfer<'_> {
    /// Call if the tier has stored or returned the chunk. A sparse one may have a smaller `size` than was admitted.
    pub fn complete_transfer(mut self, size: u64) {
        if let Some(transfer) = self.window.state.lock().running.get_mut(&self.number) {
            transfer.size = size.max(MIN_TRANSFER_BYTES);
        }
        self.end_time = Some(self.runtime.get_boot_time());
    }
}

impl Drop for Transfer<'_> {
    fn drop(&mut self) {
        let has_waiters = self.window.queue.try_lock().is_err();
        self.window.state.lock().end_transfer(self.number, self.end_time, has_waiters);
        self.window.transfer_end.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use stripefs_layout::MIB;

    use super::*;

    const MAX_COUNT: usize = 64;

    /// Runs 30 rounds of transfers of `size` bytes, and returns the number of transfers in the last one.
    fn measure_window(state: &mut State, size: u64, latency_seconds: f64, bytes_per_second: u64) -> usize {
        let mut numbers = Vec::new();
        for _ in 0..30 {
            numbers.clear();
            while state.has_capacity(BootTime(0), MAX_COUNT) {
                numbers.push(state.start_transfer(size, BootTime(0)));
            }
            let link_seconds = size as f64 / bytes_per_second as f64;
            let seconds = (latency_seconds + link_seconds).max(link_seconds * numbers.len() as f64);
            let end_time = Some(BootTime(0) + Duration::from_secs_f64(seconds));
            numbers.iter().for_each(|&number| state.end_transfer(number, end_time, true));
        }
        numbers.len()
    }

    #[test]
    fn the_window_follows_the_rate_and_the_latency_of_the_tier() {
        let state = &mut State::default();
        assert_eq!(measure_window(state, 16 * MIB, 0.02, 10_000 * MIB), MAX_COUNT);
        assert!(measure_window(state, 16 * MIB, 0.02, MIB / 2) <= 3);
        assert_eq!(measure_window(state, MIN_TRANSFER_BYTES, 3.0, 100 * MIB), MAX_COUNT);
        assert!(measure_window(state, 16 * MIB, 3.0, MIB / 2) <= 3);
        assert!((19..=48).contains(&measure_window(&mut State::default(), 16 * MIB, 3.0, 100 * MIB)));
    }

    #[test]
    fn a_hung_transfer_is_passed_but_a_silent_tier_gets_few() {
        let (mut state, mut start_seconds) = (State::default(), Vec::new());
        for seconds in 0..600 {
            let now = BootTime(0) + Duration::from_secs(seconds);
            if state.has_capacity(now, MAX_COUNT) {
                state.start_transfer(16 * MIB, now);
                start_seconds.push(seconds);
            }
        }
        assert_eq!(start_seconds, [0, 2, 6, 14, 30, 62, 126, 254, 510]);
    }
}
