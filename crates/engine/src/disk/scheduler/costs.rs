//! The measured time of a disk's seeks and transfers.

use std::ops::RangeInclusive;
use std::time::Duration;

const SAMPLE_WEIGHT: f64 = 1.0 / 32.0;
/// One stall would otherwise decide the mean. A disk that reorders completes several reads at once, so the limit is high.
const MAX_SAMPLE_SECONDS: f64 = 0.1;
const SEEK_SECONDS_RANGE: RangeInclusive<f64> = 0.001..=0.02;
const BYTES_PER_SECOND_RANGE: RangeInclusive<f64> = 25e6..=2e9;
/// A disk that reorders can deliver a load's first byte last, which makes its seeks seem longer and its transfers shorter.
const MAX_SEEK_BYTES: u64 = 2 << 20;
/// A shorter transfer is mostly hidden in its seek.
const MIN_TRANSFER_SAMPLE_BYTES: u64 = 1 << 20;

/// Exponentially weighted means.
#[derive(Clone, Copy, Debug)]
pub(super) struct ReadCosts {
    seek_seconds: f64,
    seconds_per_byte: f64,
}

impl Default for ReadCosts {
    fn default() -> Self {
        Self { seek_seconds: 0.008, seconds_per_byte: 1.0 / 200e6 }
    }
}

impl ReadCosts {
    pub fn get_seek_seconds(&self) -> f64 {
        self.seek_seconds.clamp(*SEEK_SECONDS_RANGE.start(), *SEEK_SECONDS_RANGE.end())
    }

    fn get_rate(&self) -> f64 {
        self.seconds_per_byte.recip().clamp(*BYTES_PER_SECOND_RANGE.start(), *BYTES_PER_SECOND_RANGE.end())
    }

    /// Returns the bytes that the disk transfers in the time of one seek.
    pub fn get_seek_bytes(&self) -> u64 {
        ((self.get_seek_seconds() * self.get_rate()) as u64).min(MAX_SEEK_BYTES)
    }

    pub fn estimate_duration(&self, size: u64, needs_seek: bool) -> Duration {
        let seek_seconds = if needs_seek { self.get_seek_seconds() } else { 0.0 };
        Duration::from_secs_f64(seek_seconds + size as f64 / self.get_rate())
    }

    pub fn record_seek(&mut self, duration: Duration) {
        self.seek_seconds +=
            (duration.as_secs_f64().min(MAX_SAMPLE_SECONDS) - self.seek_seconds) * SAMPLE_WEIGHT;
    }

    pub fn record_transfer(&mut self, size: u64, duration: Duration) {
        if size >= MIN_TRANSFER_SAMPLE_BYTES {
            let sample = duration.as_secs_f64().min(MAX_SAMPLE_SECONDS) / size as f64;
            self.seconds_per_byte += (sample - self.seconds_per_byte) * SAMPLE_WEIGHT;
        }
    }
}
