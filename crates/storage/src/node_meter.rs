//! Measures how fast the whole server is, so that a slow link or CPU can be compared like a slow disk.
//!
//! Requests that wait for either have not reached a disk's queue, but they delay the heartbeats too.

use std::time::Duration;

use stripefs_layout::{BootTime, MIB};
use stripefs_protocol::metadata::DiskSpeed as Speed;

/// What any server is assumed to carry until it has shown more, or less. In bytes per second.
const INITIAL_RATE: u64 = 16 * MIB;
/// An election or a retransmission delays fewer consecutive heartbeats.
const BACKLOG_HEARTBEAT_COUNT: u32 = 3;
const BACKLOG_DURATION: Duration = Duration::from_millis(900);

/// Whose link or CPU has delayed a heartbeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DelayCause {
    ThisServer,
    Leader,
}

#[derive(Clone, Copy)]
pub(crate) struct Progress {
    pub time: BootTime,
    /// The sum over all disks since the start.
    pub served_bytes: u64,
}

impl Progress {
    fn compute_rate_since(self, earlier: Self) -> u64 {
        ((self.served_bytes - earlier.served_bytes) as f64 / (self.time - earlier.time).as_secs_f64()) as u64
    }
}

pub(crate) struct NodeMeter {
    latest: Progress,
    /// The cause of the last `heartbeat_count` heartbeats, which began at `series_start`.
    delay_cause: Option<DelayCause>,
    heartbeat_count: u32,
    series_start: Progress,
    /// The moving average during the last backlog, or the highest since then.
    rate: u64,
}

impl NodeMeter {
    pub fn new(start: Progress) -> Self {
        Self { latest: start, delay_cause: None, heartbeat_count: 0, series_start: start, rate: INITIAL_RATE }
    }

    pub fn record_heartbeat(&mut self, progress: Progress, delay_cause: Option<DelayCause>) {
        let was_backlogged = self.is_delayed_by(DelayCause::ThisServer);
        let previous = std::mem::replace(&mut self.latest, progress);
        if std::mem::replace(&mut self.delay_cause, delay_cause) != delay_cause {
            (self.heartbeat_count, self.series_start) = (0, previous);
        }
        self.heartbeat_count = self.heartbeat_count.saturating_add(1);
        self.rate = match self.is_delayed_by(DelayCause::ThisServer) {
            true if was_backlogged => (self.rate * 2 + progress.compute_rate_since(previous)) / 3,
            true => progress.compute_rate_since(self.series_start),
            false => progress.compute_rate_since(previous).max(self.rate),
        };
    }

    pub fn is_delayed_by(&self, cause: DelayCause) -> bool {
        self.delay_cause == Some(cause)
            && self.heartbeat_count >= BACKLOG_HEARTBEAT_COUNT
            && self.latest.time - self.series_start.time >= BACKLOG_DURATION
    }

    pub fn get_speed(&self) -> Speed {
        Speed { rate: Some(self.rate), is_backlogged: self.is_delayed_by(DelayCause::ThisServer) }
    }
}

#[cfg(test)]
mod tests {
    use stripefs_protocol::timing::HEARTBEAT_INTERVAL;

    use super::*;

    #[test]
    fn the_rate_is_the_peak_until_consecutive_heartbeats_are_late() {
        let mut progress = Progress { time: BootTime::default(), served_bytes: 0 };
        let mut meter = NodeMeter::new(progress);
        let late = Some(DelayCause::ThisServer);
        for (heartbeat_count, rate, cause, expected_rate, is_backlogged) in [
            (1, 200, None, 200, false),
            (50, 0, None, 200, false),
            (50, 0, Some(DelayCause::Leader), 200, false),
            (3, 2, late, 200, false),
            (1, 2, None, 200, false),
            (4, 2, late, 2, true),
            (50, 0, None, 2, false),
            (4, 180, late, 180, true),
        ] {
            for _ in 0..heartbeat_count {
                progress.time = progress.time + HEARTBEAT_INTERVAL;
                progress.served_bytes += rate * MIB / 4;
                meter.record_heartbeat(progress, cause);
            }
            assert_eq!(meter.get_speed(), Speed { rate: Some(expected_rate * MIB), is_backlogged });
        }
    }
}
