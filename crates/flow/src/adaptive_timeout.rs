//! A timeout for requests whose progress cannot be observed, at a resource of any speed.

use std::time::Duration;

use parking_lot::Mutex;
use stripefs_layout::BootTime;

/// The timeout as a multiple of the longest recent duration, which is forgotten after as many timeouts.
const SLACK_FACTOR: u32 = 4;

/// A request that times out is recorded like any other, so its repetition gets more time.
#[derive(Default)]
pub struct AdaptiveTimeout {
    /// With the time at which it is forgotten.
    longest_duration: Mutex<(Duration, BootTime)>,
}

impl AdaptiveTimeout {
    pub fn get_timeout(&self, min_timeout: Duration, now: BootTime) -> Duration {
        let (duration, expiry) = *self.longest_duration.lock();
        if now < expiry { min_timeout.max(SLACK_FACTOR * duration) } else { min_timeout }
    }

    pub fn record_request(&self, start_time: BootTime, now: BootTime) {
        let (mut longest, duration) = (self.longest_duration.lock(), now - start_time);
        if duration >= longest.0 || now >= longest.1 {
            *longest = (duration, now + SLACK_FACTOR * SLACK_FACTOR * duration);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_request_raises_the_timeout_for_a_while() {
        let (timeout, get_time) =
            (AdaptiveTimeout::default(), |seconds| BootTime(0) + Duration::from_secs(seconds));
        let get_seconds =
            |seconds| timeout.get_timeout(Duration::from_secs(300), get_time(seconds)).as_secs();
        assert_eq!(get_seconds(0), 300);
        timeout.record_request(get_time(0), get_time(300));
        timeout.record_request(get_time(300), get_time(301));
        assert_eq!([get_seconds(301), get_seconds(6000)], [1200, 300]);
    }
}
