//! Counts the file data that a target reads and writes, for monitoring.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use stripefs_protocol::metadata::Traffic;

#[derive(Default)]
pub(crate) struct RequestCounters {
    bytes: AtomicU64,
    count: AtomicU64,
    nanoseconds: AtomicU64,
}

impl RequestCounters {
    pub fn record_request(&self, size: u64, latency: Duration) {
        self.bytes.fetch_add(size, Ordering::Relaxed);
        self.count.fetch_add(1, Ordering::Relaxed);
        self.nanoseconds.fetch_add(latency.as_nanos() as u64, Ordering::Relaxed);
    }

    fn add_to(&self, bytes: &mut u64, count: &mut u64, time: &mut Duration) {
        *bytes += self.bytes.load(Ordering::Relaxed);
        *count += self.count.load(Ordering::Relaxed);
        *time += Duration::from_nanos(self.nanoseconds.load(Ordering::Relaxed));
    }
}

#[derive(Default)]
pub(crate) struct TrafficCounters {
    pub reads: RequestCounters,
    pub writes: RequestCounters,
    copied_bytes: AtomicU64,
}

impl TrafficCounters {
    pub fn record_copy(&self, size: u64) {
        self.copied_bytes.fetch_add(size, Ordering::Relaxed);
    }

    pub fn add_to(&self, sum: &mut Traffic) {
        self.reads.add_to(&mut sum.read_bytes, &mut sum.read_count, &mut sum.read_time);
        self.writes.add_to(&mut sum.written_bytes, &mut sum.write_count, &mut sum.write_time);
        sum.copied_bytes += self.copied_bytes.load(Ordering::Relaxed);
    }
}
