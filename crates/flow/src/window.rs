//! The number of bytes that a resource serves within a target latency.

use std::time::Duration;

/// The most that the window grows in one round trip.
const MAX_GROWTH_FACTOR: f64 = 3.0;

#[derive(Clone, Copy, Debug)]
pub struct Window {
    pub size: u64,
    pub min_size: u64,
    pub max_size: u64,
    pub target_latency: Duration,
}

impl Window {
    pub const fn with_fixed_size(size: u64) -> Self {
        Self { size, min_size: size, max_size: size, target_latency: Duration::ZERO }
    }

    /// Records that a request of `size` bytes took `latency`. With it, `in_flight_bytes` were in flight at its start.
    pub fn record_completion(&mut self, size: u64, in_flight_bytes: u64, latency: Duration) {
        let current = self.size as f64;
        let speedup = self.target_latency.div_duration_f64(latency.max(Duration::from_nanos(1)));
        let estimate = (in_flight_bytes as f64 * speedup).min(MAX_GROWTH_FACTOR * current.max(size as f64));
        // A fast request of a light load shows only a lower bound of the resource's rate.
        if estimate > current || latency > self.target_latency {
            let weight = size as f64 / self.size.max(in_flight_bytes).max(size) as f64;
            // At this pace half of the returned credit is granted again, so the head of the queue never waits long.
            let floor = self.size.min(in_flight_bytes).saturating_sub(size / 2);
            self.size = ((current + (estimate - current) * weight) as u64)
                .max(floor)
                .clamp(self.min_size, self.max_size);
        }
    }
}
