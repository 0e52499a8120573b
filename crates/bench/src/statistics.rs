//! Counts calls, their latencies and their failures, in a form that parts can merge.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::workload::count_wrong_bytes;

/// A longer call fails the run.
pub const STALL_LIMIT: Duration = Duration::from_secs(5);
const MAX_MESSAGE_COUNT: usize = 5;
/// Latencies are rounded up to this many significant bits, which adds at most 6.25%.
const SIGNIFICANT_BIT_COUNT: u32 = 5;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CallStatistics {
    pub byte_count: u64,
    pub error_count: u64,
    pub stall_count: u64,
    pub wrong_byte_count: u64,
    pub max_microseconds: u64,
    /// Call counts by rounded latency in microseconds.
    histogram: BTreeMap<u64, u64>,
    /// By the Unix second in which calls ended: their bytes, and the longest latency in microseconds.
    pub timeline: BTreeMap<u64, (u64, u64)>,
    /// Describes the first failures.
    pub messages: Vec<String>,
}

impl CallStatistics {
    fn record_call(&mut self, latency: Duration, byte_count: u64, end_second: u64) {
        let microseconds = latency.as_micros() as u64;
        let step = 1 << (u64::BITS - microseconds.leading_zeros()).saturating_sub(SIGNIFICANT_BIT_COUNT);
        *self.histogram.entry(microseconds.next_multiple_of(step)).or_default() += 1;
        self.byte_count += byte_count;
        self.stall_count += u64::from(latency > STALL_LIMIT);
        self.max_microseconds = self.max_microseconds.max(microseconds);
        self.add_to_timeline(end_second, (byte_count, microseconds));
    }

    fn add_to_timeline(&mut self, second: u64, (byte_count, microseconds): (u64, u64)) {
        let entry = self.timeline.entry(second).or_default();
        *entry = (entry.0 + byte_count, entry.1.max(microseconds));
    }

    fn add_message(&mut self, message: String) {
        if self.messages.len() < MAX_MESSAGE_COUNT {
            self.messages.push(message);
        }
    }

    pub fn merge_statistics(&mut self, other: Self) {
        self.byte_count += other.byte_count;
        self.error_count += other.error_count;
        self.stall_count += other.stall_count;
        self.wrong_byte_count += other.wrong_byte_count;
        self.max_microseconds = self.max_microseconds.max(other.max_microseconds);
        other.histogram.into_iter().for_each(|(key, count)| *self.histogram.entry(key).or_default() += count);
        other.timeline.into_iter().for_each(|(second, values)| self.add_to_timeline(second, values));
        other.messages.into_iter().for_each(|message| self.add_message(message));
    }

    pub fn count_calls(&self) -> u64 {
        self.histogram.values().sum()
    }

    /// Returns an upper bound in microseconds.
    pub fn compute_quantile(&self, quantile: f64) -> u64 {
        let (rank, mut total) = ((self.count_calls() as f64 * quantile).ceil() as u64, 0);
        let bucket = self.histogram.iter().find(|(_, count)| {
            total += **count;
            total >= rank
        });
        bucket.map_or(0, |(&microseconds, _)| microseconds.min(self.max_microseconds))
    }
}

/// The calls that ended in one period, by name.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Period {
    pub seconds: f64,
    pub calls: BTreeMap<String, CallStatistics>,
}

impl Period {
    /// Merges the same period of several parts.
    pub fn merge_periods(periods: Vec<Self>) -> Self {
        let (mut merged, count) = (Self::default(), periods.len() as f64);
        for period in periods {
            merged.seconds += period.seconds / count;
            for (name, statistics) in period.calls {
                merged.calls.entry(name).or_default().merge_statistics(statistics);
            }
        }
        merged
    }

    /// Returns the bytes per second of the calls whose name starts with `prefix`.
    pub fn compute_bandwidth(&self, prefix: &str) -> f64 {
        let calls = self.calls.iter().filter(|(name, _)| name.starts_with(prefix));
        calls.map(|(_, statistics)| statistics.byte_count).sum::<u64>() as f64 / self.seconds
    }
}

pub fn get_unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

struct RecorderState {
    start_time: Instant,
    calls: BTreeMap<&'static str, CallStatistics>,
}

/// Collects the calls of all clients and writers of one part.
#[derive(Clone)]
pub struct Recorder(Arc<Mutex<RecorderState>>);

impl Recorder {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new(RecorderState { start_time: Instant::now(), calls: BTreeMap::new() })))
    }

    fn update_statistics(&self, name: &'static str, update: impl FnOnce(&mut CallStatistics)) {
        update(self.0.lock().calls.entry(name).or_default());
    }

    pub fn record_error(&self, name: &'static str, error: impl Display) {
        self.update_statistics(name, |statistics| {
            statistics.error_count += 1;
            statistics.add_message(format!("{error:#}"));
        });
    }

    /// Runs a call that transfers `byte_count` bytes. Returns `None` after recording its error.
    pub async fn time_call<T, E: Display>(
        &self,
        name: &'static str,
        byte_count: u64,
        call: impl Future<Output = Result<T, E>>,
    ) -> Option<T> {
        let start_time = Instant::now();
        let result = call.await;
        let (latency, end_second) = (start_time.elapsed(), get_unix_time().as_secs());
        let byte_count = if result.is_ok() { byte_count } else { 0 };
        self.update_statistics(name, |statistics| statistics.record_call(latency, byte_count, end_second));
        result.inspect_err(|error| self.record_error(name, error)).ok()
    }

    /// Runs a read of `subject` at `offset`, and compares its result with `expected`.
    pub async fn verify_read<E: Display>(
        &self,
        name: &'static str,
        (subject, offset): (impl Display, u64),
        expected: Bytes,
        read: impl Future<Output = Result<Bytes, E>>,
    ) -> Option<()> {
        let actual = self.time_call(name, expected.len() as u64, read).await?;
        let wrong_byte_count = count_wrong_bytes(&actual, &expected);
        if wrong_byte_count > 0 {
            self.update_statistics(name, |statistics| {
                statistics.wrong_byte_count += wrong_byte_count;
                statistics.add_message(format!(
                    "{subject} has {wrong_byte_count} wrong bytes in the {} bytes at offset {offset}",
                    expected.len()
                ));
            });
        }
        Some(())
    }

    /// Ends the current period, and starts the next.
    pub fn take_period(&self) -> Period {
        let mut state = self.0.lock();
        let seconds = std::mem::replace(&mut state.start_time, Instant::now()).elapsed().as_secs_f64();
        let calls = std::mem::take(&mut state.calls).into_iter();
        Period { seconds, calls: calls.map(|(name, statistics)| (name.into(), statistics)).collect() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_parts_keep_quantiles_stalls_and_the_timeline() {
        let (mut fast, mut slow) = (CallStatistics::default(), CallStatistics::default());
        (1..=999).for_each(|millisecond| fast.record_call(Duration::from_millis(millisecond), 2, 7));
        slow.record_call(STALL_LIMIT + Duration::from_millis(1), 2, 7);
        fast.merge_statistics(slow);
        assert_eq!((fast.count_calls(), fast.byte_count, fast.stall_count), (1000, 2000, 1));
        assert!((500_000..532_000).contains(&fast.compute_quantile(0.5)));
        assert_eq!(fast.compute_quantile(1.0), 5_001_000);
        assert_eq!(fast.timeline, [(7, (2000, 5_001_000))].into());
    }
}
