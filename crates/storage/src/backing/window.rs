//! Keeps the queue at a slow source short, so that a reader's fetch does not wait behind the fill.
//!
//! The source has no priorities, and other servers use it too. Each server therefore sizes its window of
//! fetches by their latency: it grows below a target latency and shrinks above it. A fetch that a reader waits
//! for counts toward the window but never waits for it.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stripefs_layout::{BootTime, MIB};
use stripefs_protocol::archive::ArchiveError;
use stripefs_protocol::storage::StorageError;
use stripefs_protocol::timing::SILENCE_TIMEOUT;
use stripefs_runtime::Runtime;
use tokio::sync::{MutexGuard, Notify};

const MIN_WINDOW_BYTES: f64 = MIB as f64;
const MAX_WINDOW_BYTES: f64 = (256 * MIB) as f64;
/// A smaller fetch costs a request all the same.
const MIN_FETCH_BYTES: u64 = MIB / 16;
const MIN_TARGET_LATENCY: Duration = Duration::from_millis(100);
/// The target for a distant source, as a multiple of its lowest latency.
const TARGET_LATENCY_FACTOR: f64 = 1.5;
/// The fill gets one fetch in this time even if readers keep the window full.
const MAX_FILL_DELAY: Duration = Duration::from_secs(1);
/// A silent source gets one repeated request in this time, so that connections do not pile up.
const PROBE_INTERVAL: Duration = Duration::from_secs(8);
/// What was learned about the source is forgotten after this long without a fetch.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
struct State {
    window_bytes: f64,
    running_bytes: u64,
    min_latency: Option<Duration>,
    /// Or the start of the first running fetch, if that is later.
    last_end_time: BootTime,
    next_probe_time: BootTime,
}

impl State {
    fn has_capacity(&self, window_count: f64) -> bool {
        (self.running_bytes as f64) < window_count * self.window_bytes.max(MIN_WINDOW_BYTES)
    }

    fn record_latency(&mut self, size: u64, latency: Duration) {
        let min_latency = *self.min_latency.insert(self.min_latency.map_or(latency, |min| min.min(latency)));
        let target = min_latency.mul_f64(TARGET_LATENCY_FACTOR).max(MIN_TARGET_LATENCY);
        let headroom = (1.0 - latency.div_duration_f64(target)).max(-1.0);
        // A window that is not used proves nothing about the source.
        if headroom < 0.0 || !self.has_capacity(0.5) {
            let window_bytes = self.window_bytes + headroom * size as f64 / 2.0;
            self.window_bytes = window_bytes.clamp(0.0, MAX_WINDOW_BYTES);
        }
    }
}

pub(crate) struct FetchWindow {
    runtime: Runtime,
    state: Mutex<State>,
    /// Serves the fills in order of arrival.
    queue: tokio::sync::Mutex<()>,
    fetch_end: Notify,
}

/// Counts toward the window until it is dropped.
pub(super) struct RunningFetch {
    window: Arc<FetchWindow>,
    size: u64,
    start_time: BootTime,
}

impl FetchWindow {
    pub fn new(runtime: Runtime) -> Arc<Self> {
        Arc::new(Self {
            runtime,
            state: Mutex::default(),
            queue: Default::default(),
            fetch_end: Notify::new(),
        })
    }

    /// The caller starts its fetch before it drops the result.
    pub(super) async fn wait_for_capacity(&self) -> MutexGuard<'_, ()> {
        let turn = self.queue.lock().await;
        let wait = async {
            while !self.state.lock().has_capacity(1.0) {
                self.fetch_end.notified().await;
            }
        };
        _ = self.runtime.run_with_timeout(MAX_FILL_DELAY, wait).await;
        turn
    }

    /// Waits for `fetch`, which continues elsewhere. A reader of a silent source gets an error instead, so that
    /// its client waits as for any unreachable data.
    pub(super) async fn wait_for_fetch<T>(&self, fetch: impl Future<Output = T>) -> Result<T, StorageError> {
        let mut fetch = pin!(fetch);
        loop {
            match self.runtime.run_with_timeout(SILENCE_TIMEOUT, &mut fetch).await {
                Ok(output) => return Ok(output),
                Err(_) => self.check_silence(SILENCE_TIMEOUT)?,
            }
        }
    }

    /// Fails if fetches are running, and none has ended for `duration`.
    pub(super) fn check_silence(&self, duration: Duration) -> Result<(), ArchiveError> {
        let state = self.state.lock();
        if state.running_bytes > 0 && self.runtime.get_boot_time() - state.last_end_time >= duration {
            return Err(ArchiveError::Unavailable(format!("it has answered no request for {duration:?}")));
        }
        Ok(())
    }

    pub(super) fn claim_probe(&self) -> bool {
        let (now, mut state) = (self.runtime.get_boot_time(), self.state.lock());
        let is_due = now >= state.next_probe_time;
        if is_due {
            state.next_probe_time = now + PROBE_INTERVAL;
        }
        is_due
    }

    /// Read-ahead may use a second window, which puts it ahead of the fill.
    pub(super) fn permits_read_ahead(&self) -> bool {
        self.state.lock().has_capacity(2.5)
    }

    pub(super) fn start_fetch(self: Arc<Self>, size: u64) -> RunningFetch {
        let (size, start_time) = (size.max(MIN_FETCH_BYTES), self.runtime.get_boot_time());
        let mut state = self.state.lock();
        if state.running_bytes == 0 && start_time - state.last_end_time > IDLE_TIMEOUT {
            *state = State::default();
        }
        if state.running_bytes == 0 {
            state.last_end_time = start_time;
        }
        state.running_bytes += size;
        drop(state);
        RunningFetch { window: self, size, start_time }
    }
}

impl RunningFetch {
    /// Call if the source has returned data.
    pub fn record_latency(&self) {
        let latency = self.window.runtime.get_boot_time() - self.start_time;
        self.window.state.lock().record_latency(self.size, latency);
    }
}

impl Drop for RunningFetch {
    fn drop(&mut self) {
        let mut state = self.window.state.lock();
        state.running_bytes -= self.size;
        state.last_end_time = self.window.runtime.get_boot_time();
        self.window.fetch_end.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the fetches of 1 MiB that run at once, after 2,000 of them through a link of their own.
    fn measure_window(delay: Duration, time_per_fetch: Duration) -> u32 {
        let (mut state, mut count) = (State::default(), 0);
        for _ in 0..2000 {
            state.running_bytes = 0;
            while state.has_capacity(1.0) {
                state.running_bytes += MIB;
            }
            count = (state.running_bytes / MIB) as u32;
            state.record_latency(MIB, (delay + time_per_fetch).max(time_per_fetch * count));
        }
        count
    }

    #[test]
    fn the_window_fills_the_link_and_bounds_its_queue() {
        let measure = |delay, time| measure_window(Duration::from_millis(delay), Duration::from_millis(time));
        assert!((3..=11).contains(&measure(20, 10)));
        assert!((31..=48).contains(&measure(300, 10)));
        assert!((1..=2).contains(&measure(20, 1000)));
        assert_eq!(measure(20, 0), 256);
    }
}
