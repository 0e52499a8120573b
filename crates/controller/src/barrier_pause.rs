//! Lets calls finish between generations that take long to reach a file's objects.
//!
//! Objects refuse the calls of the previous generation. A call needs the same round trips as that barrier, and sometimes
//! several in sequence, so it would never finish between barriers that follow each other at once.

use std::time::Duration;

use stripefs_layout::BootTime;

/// Shorter barriers cause no pause, which would slow the truncates of a healthy cluster.
const MIN_SLOW_DURATION: Duration = Duration::from_millis(100);
const PAUSE_FACTOR: u32 = 5;
const MAX_PAUSE: Duration = Duration::from_millis(2500);

pub fn compute_barrier_pause(barrier_duration: Duration) -> Duration {
    if barrier_duration < MIN_SLOW_DURATION {
        Duration::ZERO
    } else {
        MAX_PAUSE.min(PAUSE_FACTOR * barrier_duration)
    }
}

/// Times the barriers of one file.
#[derive(Default)]
pub(crate) struct BarrierTimer {
    start_time: Option<BootTime>,
    pause_end: BootTime,
}

impl BarrierTimer {
    pub fn record_state(&mut self, is_running: bool, now: BootTime) {
        if is_running {
            self.start_time.get_or_insert(now);
        } else if let Some(start_time) = self.start_time.take() {
            self.pause_end = self.pause_end.max(now + compute_barrier_pause(now - start_time));
        }
    }

    pub fn extend_pause(&mut self, end: BootTime) {
        self.pause_end = self.pause_end.max(end);
    }

    /// Returns when background work that is due at `due_time` may start a generation. Other barriers cannot starve it.
    pub fn postpone_start(&self, due_time: BootTime) -> BootTime {
        let latest_time = due_time + 4 * MAX_PAUSE;
        if self.start_time.is_some() { latest_time } else { self.pause_end.clamp(due_time, latest_time) }
    }
}
