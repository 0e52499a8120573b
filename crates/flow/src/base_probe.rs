//! Tells a lasting rise of a path's delay from a queue. Only a queue disappears when the sender pauses.

use std::time::Duration;

use stripefs_layout::BootTime;

const INTERVAL: Duration = Duration::from_millis(400);
/// A longer time in the network starts no pause, because that would delay all transfers for as long.
const MAX_PROBED_TIME: Duration = Duration::from_millis(100);

/// Follows the lowest time in the network in consecutive intervals.
#[derive(Default)]
pub(crate) struct BaseProbe {
    interval_end: BootTime,
    min_time: Option<Duration>,
    /// No transfer starts before this time. It is `Some` in the interval that has begun with that pause.
    pub pause_end: Option<BootTime>,
}

impl BaseProbe {
    /// Starts a pause after an interval in which each `network_time` has reached `max_time`. Returns the lowest one of the
    /// interval after a pause, which includes no queue of this node.
    pub fn record_transfer(
        &mut self,
        network_time: Duration,
        max_time: Duration,
        now: BootTime,
    ) -> Option<Duration> {
        let min_time = self.min_time.map_or(network_time, |time| time.min(network_time));
        self.min_time = Some(min_time).filter(|_| now < self.interval_end);
        if self.min_time.is_some() {
            return None;
        }
        let was_paused = self.pause_end.take().is_some();
        self.pause_end = (!was_paused && (max_time..MAX_PROBED_TIME).contains(&min_time))
            .then_some(now + network_time.min(2 * min_time));
        self.interval_end = now + INTERVAL;
        was_paused.then_some(min_time)
    }
}
