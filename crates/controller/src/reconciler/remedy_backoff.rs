//! Spaces out the moves of an object that do not help.
//!
//! If the object's own load makes its servers seem unreachable or slow, that load follows each move, and grows by the
//! handshakes of its clients. So the interval grows with the rate of reports, which is about the number of those clients.
//! A few clients with bad links keep the shortest one, since any swap may help them.

use std::time::Duration;

use stripefs_layout::BootTime;
use stripefs_protocol::timing::STALL_LIMIT;

/// Keeps one badly connected client from stalling an object's other clients.
const MIN_INTERVAL: Duration = Duration::from_secs(2);
const MAX_INTERVAL: Duration = Duration::from_secs(60);
/// Many times the cost of a handshake, so that a successor has time left to serve.
const INTERVAL_PER_REPORTER: Duration = Duration::from_millis(20);
/// Outlasts a first quarantine.
const SLOW_SUCCESSOR_TOLERANCE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct RemedyBackoff {
    /// Of the last role swap, or replacement of a slow server.
    remedy_time: Option<BootTime>,
    has_left_slow_server: bool,
    /// The reports about the primary since then, and the time of the last.
    report_count: u32,
    report_time: BootTime,
    /// Until then, the primary stays although its server is slow.
    tolerance_end: BootTime,
}

impl RemedyBackoff {
    /// A report after a pause has another cause, which must not wait for the back-off.
    pub fn record_report(&mut self, time: BootTime) {
        if time - std::mem::replace(&mut self.report_time, time) >= STALL_LIMIT {
            self.report_count = 0;
        }
        self.report_count = self.report_count.saturating_add(1);
    }

    pub fn record_remedy(&mut self, time: BootTime, leaves_slow_server: bool) {
        (self.remedy_time, self.has_left_slow_server, self.report_count) =
            (Some(time), leaves_slow_server, 0);
    }

    pub fn get_next_swap_time(&self) -> BootTime {
        let Some(remedy_time) = self.remedy_time else { return BootTime::default() };
        let report_duration = (self.report_time - remedy_time).max(MIN_INTERVAL);
        let interval =
            INTERVAL_PER_REPORTER.saturating_mul(self.report_count).div_f64(report_duration.as_secs_f64());
        remedy_time + interval.clamp(MIN_INTERVAL, MAX_INTERVAL)
    }

    /// Call while the primary's server is slow. Returns the time from which it is to be replaced.
    pub fn schedule_slow_replacement(&mut self, now: BootTime) -> BootTime {
        // Slowness that has followed the object to another server probably comes from its own clients.
        let is_recent = self.remedy_time.is_some_and(|time| now - time < STALL_LIMIT);
        if now >= self.tolerance_end && self.has_left_slow_server && is_recent {
            self.tolerance_end = now + SLOW_SUCCESSOR_TOLERANCE;
        }
        self.tolerance_end
    }
}
