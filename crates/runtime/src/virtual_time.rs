//! An environment for tests on tokio's paused clock. The simulator has its own, with a clock for each node.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use futures::future::BoxFuture;
use stripefs_layout::{BootTime, Timestamp};
use tokio::time::Instant;

use crate::Environment;

/// Runs blocking work as ordinary tasks, and repeats its random numbers in every run.
pub struct VirtualEnvironment {
    start: Instant,
    skipped_seconds: AtomicU64,
    frozen_boot_time: OnceLock<BootTime>,
    wall_offset_seconds: AtomicU64,
    random_state: AtomicU64,
    /// Separate, so that a timer with jitter does not change the placements of every test.
    jitter_state: AtomicU64,
    blocking_delay_milliseconds: AtomicU64,
}

fn generate_random(state: &AtomicU64) -> u64 {
    let value = state.fetch_add(1, Relaxed).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    value ^ (value >> 29)
}

impl VirtualEnvironment {
    pub fn new() -> Arc<Self> {
        Arc::new(Self {
            start: Instant::now(),
            skipped_seconds: 0.into(),
            frozen_boot_time: OnceLock::new(),
            wall_offset_seconds: 0.into(),
            random_state: 1.into(),
            jitter_state: 1.into(),
            blocking_delay_milliseconds: 0.into(),
        })
    }

    /// Delays the start of all later blocking work, as a busy thread pool does.
    pub fn set_blocking_delay(&self, delay: Duration) {
        self.blocking_delay_milliseconds.store(delay.as_millis() as u64, Relaxed);
    }

    /// Steps the wall clock so that it is `seconds` ahead.
    pub fn set_wall_offset(&self, seconds: u64) {
        self.wall_offset_seconds.store(seconds, Relaxed);
    }

    /// Advances the boot clock without running any task, as a stopped process sees it.
    pub fn skip_boot_time(&self, seconds: u64) {
        self.skipped_seconds.fetch_add(seconds, Relaxed);
    }

    /// Stops the boot clock permanently. A virtual machine's clock can omit the duration of a pause.
    pub fn freeze_boot_time(&self) {
        _ = self.frozen_boot_time.set(self.get_boot_time());
    }
}

impl Environment for VirtualEnvironment {
    fn get_boot_time(&self) -> BootTime {
        let skipped = Duration::from_secs(self.skipped_seconds.load(Relaxed));
        self.frozen_boot_time.get().copied().unwrap_or_else(|| BootTime(1) + self.start.elapsed() + skipped)
    }

    fn get_wall_time(&self) -> Timestamp {
        let offset = Duration::from_secs(self.wall_offset_seconds.load(Relaxed));
        (SystemTime::UNIX_EPOCH + offset + self.start.elapsed()).into()
    }

    fn get_random(&self) -> u64 {
        generate_random(&self.random_state)
    }

    fn get_random_for_jitter(&self) -> u64 {
        generate_random(&self.jitter_state)
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        Box::pin(tokio::time::sleep(duration))
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }

    fn spawn_blocking(&self, task: Box<dyn FnOnce() + Send>) {
        let delay = Duration::from_millis(self.blocking_delay_milliseconds.load(Relaxed));
        tokio::spawn(async move {
            if !delay.is_zero() {
                tokio::time::sleep(delay).await;
            }
            task()
        });
    }
}
