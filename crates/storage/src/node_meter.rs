//! Measures how fast the whole server is, so that a slow link or CPU can be compared like a slow disk.
//!
//! Requests that wait for either have not reached a disk's queue, but they delay the heartbeats too. A link that
//! drops packets in place of queueing them delays only the file data.

use std::time::Duration;

use rustc_hash::FxHashMap;
use stripefs_layout::{BootTime, MIB};
use stripefs_protocol::metadata::DiskSpeed as Speed;

/// What any server is assumed to carry until it has shown more, or less. In bytes per second.
const INITIAL_RATE: u64 = 16 * MIB;
/// An election or a retransmission delays fewer consecutive heartbeats.
const BACKLOG_HEARTBEAT_COUNT: u32 = 3;
const BACKLOG_DURATION: Duration = Duration::from_millis(900);
/// TCP shares a lossy link unevenly, so most senders need only show the short delay, and one the long delay.
const SHORT_TRANSIT_DELAY: Duration = Duration::from_millis(50);
const LONG_TRANSIT_DELAY: Duration = Duration::from_millis(300);
/// A sender on a congested link completes few packets.
const SENDER_TTL: Duration = Duration::from_secs(1);

/// The machines that have recently sent file data to this server.
#[derive(Default)]
pub(crate) struct SenderTable {
    /// By host key, the time of the last sample and of the last late one.
    senders: FxHashMap<u64, (BootTime, Option<BootTime>)>,
    long_delay_time: Option<BootTime>,
    /// Since the last call of `take_congestion`, so that one pause of this process counts once.
    has_late_sample: bool,
}

impl SenderTable {
    pub fn record_delay(&mut self, host_key: u64, delay: Duration, now: BootTime) {
        let (sender, is_late) = (self.senders.entry(host_key).or_default(), delay >= SHORT_TRANSIT_DELAY);
        *sender = (now, is_late.then_some(now).or(sender.1));
        self.long_delay_time = (delay >= LONG_TRANSIT_DELAY).then_some(now).or(self.long_delay_time);
        self.has_late_sample |= is_late;
    }

    /// Returns whether this server's link has delayed file data since the last call. A single late sender may be slow
    /// itself.
    pub fn take_congestion(&mut self, now: BootTime) -> bool {
        let is_recent = |time: BootTime| now - time <= SENDER_TTL;
        self.senders.retain(|_, (time, _)| is_recent(*time));
        let late_count = self.senders.values().filter(|(_, time)| time.is_some_and(is_recent)).count();
        std::mem::take(&mut self.has_late_sample)
            && self.long_delay_time.is_some_and(is_recent)
            && late_count >= 2
            && 4 * late_count >= 3 * self.senders.len()
    }
}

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
    fn a_link_is_congested_only_while_most_of_several_senders_are_late() {
        for (late_count, sender_count, expected) in
            [(1, 1, false), (2, 2, true), (2, 3, false), (6, 8, true), (5, 8, false)]
        {
            let (mut table, now) = (SenderTable::default(), BootTime::default() + 2 * SENDER_TTL);
            table.record_delay(100, Duration::ZERO, BootTime::default());
            for key in 0..sender_count {
                table.record_delay(key, SHORT_TRANSIT_DELAY * u32::from(key < late_count), now);
            }
            assert!(!table.take_congestion(now));
            table.record_delay(0, LONG_TRANSIT_DELAY, now);
            assert_eq!([table.take_congestion(now), table.take_congestion(now)], [expected, false]);
        }
    }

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
