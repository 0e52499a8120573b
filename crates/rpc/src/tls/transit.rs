//! Measures how long packets wait between the sender's socket and this one, without synchronized clocks.
//!
//! Each packet has the time of its write. The lowest difference from the time of arrival counts as no delay.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

const REPORT_INTERVAL_MILLISECONDS: u64 = 100;
/// The clocks may drift apart by one millisecond in this many.
const DRIFT_INTERVAL_MILLISECONDS: u64 = 1000;
/// After this side has stopped reading for `MIN_PAUSE_MILLISECONDS`, delays are its own for this long.
const PAUSE_MEMORY_MILLISECONDS: u64 = 2000;
const MIN_PAUSE_MILLISECONDS: u64 = 5;

/// Returns the milliseconds since an arbitrary start.
pub(super) fn get_milliseconds() -> u64 {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    START.elapsed().as_millis() as u64
}

/// `time` is on the clock of [`get_milliseconds`], modulo 2^32. Rounding can put it just after the present.
pub(super) fn get_time_since(time: u32) -> Duration {
    Duration::from_millis(((get_milliseconds() as u32).wrapping_sub(time) as i32).max(0) as u64)
}

/// Of one connection. A `send_time` is the sender's [`get_milliseconds`], modulo 2^32.
#[derive(Default)]
pub(super) struct TransitMeter {
    /// The lowest difference of the clocks, and when it was seen.
    baseline: Option<(u32, u64)>,
    next_report_time: u64,
}

impl TransitMeter {
    fn compute_delay(&self, send_time: u32, now: u64) -> Option<u64> {
        let (difference, time) = self.baseline?;
        let excess = (now as u32).wrapping_sub(send_time).wrapping_sub(difference) as i32;
        u64::try_from(excess).ok()?.checked_sub((now - time) / DRIFT_INTERVAL_MILLISECONDS)
    }

    /// Notes the arrival of a packet's first bytes.
    pub fn record_prefix(&mut self, send_time: u32, now: u64) {
        if self.compute_delay(send_time, now).is_none() {
            self.baseline = Some(((now as u32).wrapping_sub(send_time), now));
        }
    }

    /// Notes that back-pressure has kept this side from reading since `start_time`.
    pub fn record_pause(&mut self, start_time: u64, now: u64) {
        if now - start_time >= MIN_PAUSE_MILLISECONDS {
            self.next_report_time = now + PAUSE_MEMORY_MILLISECONDS;
        }
    }

    /// Returns the delay of a packet that has arrived completely, if a report is due.
    pub fn take_delay(&mut self, send_time: u32, now: u64) -> Option<Duration> {
        (now >= self.next_report_time).then(|| {
            self.next_report_time = now + REPORT_INTERVAL_MILLISECONDS;
            Duration::from_millis(self.compute_delay(send_time, now).unwrap_or(0))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn receive_packet(meter: &mut TransitMeter, send_time: u64, now: u64) -> Option<u128> {
        // The sender's clock wraps around after one second.
        let send_time = (send_time as u32).wrapping_sub(1000);
        meter.record_prefix(send_time, now);
        meter.take_delay(send_time, now).map(|delay| delay.as_millis())
    }

    #[test]
    fn the_delay_excludes_the_offset_and_drift_of_the_clocks_and_back_pressure() {
        let meter = &mut TransitMeter::default();
        assert_eq!(receive_packet(meter, 0, 100), Some(0));
        assert_eq!(receive_packet(meter, 800, 810), Some(0));
        assert_eq!(receive_packet(meter, 810, 850), None);
        assert_eq!(receive_packet(meter, 1100, 1610), Some(500));
        assert_eq!(receive_packet(meter, 3_600_000, 3_601_000), Some(0));
        assert_eq!(receive_packet(meter, 3_600_100, 3_601_500), Some(400));
        meter.record_pause(3_601_500, 3_602_000);
        assert_eq!(receive_packet(meter, 3_600_200, 3_602_000), None);
    }
}
