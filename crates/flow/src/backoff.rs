//! Exponential back-off.

use std::time::Duration;

/// A delay that doubles from a minimum to a maximum.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    pub min_delay: Duration,
    pub max_delay: Duration,
}

impl Backoff {
    pub const fn new(min_delay: Duration, max_delay: Duration) -> Self {
        Self { min_delay, max_delay }
    }

    /// Returns the delay that follows `earlier_count` others.
    pub fn get_delay(self, earlier_count: u32) -> Duration {
        self.min_delay.saturating_mul(2_u32.saturating_pow(earlier_count)).min(self.max_delay)
    }

    /// Returns the delay that follows `delay`, which is zero before the first.
    pub fn increase_delay(self, delay: Duration) -> Duration {
        delay.saturating_mul(2).clamp(self.min_delay, self.max_delay)
    }
}
