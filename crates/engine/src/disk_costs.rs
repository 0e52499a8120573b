//! The measured costs of a disk, from which its flushes and its write window are sized. See `journal/hard-disk-log.md`.

use std::time::Duration;

/// The part of a saturated disk's time that the fixed cost of its flushes may take.
const MAX_OVERHEAD_FRACTION: f64 = 0.15;
/// A write passes through up to four flushes: two for its fragments, and two for its reference.
const MAX_FLUSH_INTERVAL: Duration = Duration::from_millis(250);
/// The longest run of zeros pays if it holds this many flushes.
const MIN_PREPARED_FLUSH_COUNT: u64 = 16;

/// All are zero for a disk whose flushes are too short to matter, and until it is calibrated.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskCosts {
    /// Of a small write and its flush, if the file system must also commit new blocks.
    pub append_latency: Duration,
    /// The same for blocks that were written before.
    pub overwrite_latency: Duration,
    pub bytes_per_second: u64,
}

impl DiskCosts {
    /// Returns how long each flush of a saturated log should take, with the transfer of its data.
    pub fn compute_flush_interval(&self) -> Duration {
        self.append_latency.div_f64(MAX_OVERHEAD_FRACTION).min(MAX_FLUSH_INTERVAL)
    }

    /// Returns what a flush saves if it only overwrites.
    pub fn compute_append_penalty(&self) -> Duration {
        self.append_latency.saturating_sub(self.overwrite_latency)
    }

    /// An append adds two seeks and a flush, which take about equally long.
    pub fn estimate_seek_duration(&self) -> Duration {
        self.compute_append_penalty() / 3
    }

    /// Returns how many zeros should follow an append of `flush_bytes`.
    pub fn compute_zero_count(&self, flush_bytes: u64) -> u64 {
        let max_bytes = self.compute_transfer_bytes(self.overwrite_latency / 2);
        // The zeros after file data serve only its references, since the data's next flush exceeds them anyway.
        if flush_bytes * MIN_PREPARED_FLUSH_COUNT <= max_bytes { max_bytes } else { max_bytes / 4 }
    }

    /// Returns what the disk could write in the time that prewritten blocks save a flush of `flush_bytes`, on average.
    /// Most tiny flushes, such as those of references, would overwrite the zeros after an append anyway.
    pub fn compute_saved_bytes(&self, flush_bytes: u64) -> u64 {
        let bytes_per_append = flush_bytes + self.compute_zero_count(flush_bytes);
        let append_share = flush_bytes as f64 / bytes_per_append.max(1) as f64;
        self.compute_transfer_bytes(self.compute_append_penalty().mul_f64(append_share))
    }

    /// The inverse of [`Self::compute_transfer_bytes`]
    pub fn compute_transfer_duration(&self, bytes: u64) -> Duration {
        Duration::try_from_secs_f64(bytes as f64 / self.bytes_per_second as f64).unwrap_or_default()
    }

    /// Returns the bytes that the disk writes sequentially in `duration`.
    pub fn compute_transfer_bytes(&self, duration: Duration) -> u64 {
        (self.bytes_per_second as f64 * duration.as_secs_f64()) as u64
    }
}
