//! Measures [`DiskCosts`] with a scratch file.
//!
//! The log's own flushes cannot separate the fixed cost from the transfer, and give nothing before the first burst.

use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use super::Engine;
use super::files::File;
use super::log::batch::BATCH_ALIGNMENT;
use crate::DiskCosts;

/// Half a rotation at 7,200 RPM. A disk with shorter flushes needs no special treatment.
pub const MIN_SLOW_FLUSH_DURATION: Duration = Duration::from_millis(4);
/// The fastest sample counts, because other I/O only adds time.
const LATENCY_SAMPLE_COUNT: u64 = 4;
const RATE_SAMPLE_COUNT: u64 = 2;
const MAX_RATE_SAMPLE_BYTES: u64 = 8 << 20;

fn measure_write(file: &dyn File, range: Range<u64>) -> io::Result<Duration> {
    let start_time = Instant::now();
    file.write_zeros(range)?;
    file.flush_data()?;
    Ok(start_time.elapsed())
}

/// Writes `sample_count` adjacent ranges from `start` on, and stops at the first one that is not slow.
fn measure_fastest_write(
    file: &dyn File,
    start: u64,
    length: u64,
    sample_count: u64,
) -> io::Result<Duration> {
    let mut fastest = Duration::MAX;
    for offset in (0..sample_count).map(|index| start + index * length) {
        fastest = fastest.min(measure_write(file, offset..offset + length)?);
        if fastest < MIN_SLOW_FLUSH_DURATION {
            break;
        }
    }
    Ok(fastest)
}

fn measure_costs(file: &dyn File, sample_bytes: u64) -> io::Result<DiskCosts> {
    let append_latency = measure_fastest_write(file, 0, BATCH_ALIGNMENT, LATENCY_SAMPLE_COUNT)?;
    if append_latency < MIN_SLOW_FLUSH_DURATION {
        return Ok(DiskCosts::default());
    }
    // Right after an append, so that each sample has the same seeks.
    let duration = measure_fastest_write(file, file.get_length()?, sample_bytes, RATE_SAMPLE_COUNT)?;
    let overwrite_latency = measure_fastest_write(file, 0, BATCH_ALIGNMENT, LATENCY_SAMPLE_COUNT)?;
    // The difference of two noisy samples may be near zero.
    let transfer_duration = duration.saturating_sub(append_latency).max(duration / 8);
    let bytes_per_second = (sample_bytes as f64 / transfer_duration.as_secs_f64()) as u64;
    Ok(DiskCosts { append_latency, overwrite_latency, bytes_per_second })
}

impl Engine {
    pub fn get_disk_costs(&self) -> DiskCosts {
        *self.disk_costs.lock()
    }

    /// Returns `false` if the file system has no space for the scratch file.
    pub fn calibrate_disk(&self) -> io::Result<bool> {
        let _state = self.reclamation.lock();
        let sample_bytes =
            self.limits.segment_bytes.min(MAX_RATE_SAMPLE_BYTES).next_multiple_of(BATCH_ALIGNMENT);
        if !self.space.lock().has_space_above_margin((RATE_SAMPLE_COUNT + 1) * sample_bytes) {
            return Ok(false);
        }
        let result = self.open_spare_segment().and_then(|file| measure_costs(&*file, sample_bytes));
        self.remove_spare_segment()?;
        let costs = result?;
        if costs != DiskCosts::default() {
            tracing::info!(disk = self.disk, ?costs, "measured a disk with slow flushes");
        }
        *self.disk_costs.lock() = costs;
        self.flash.is_disk_fast.store(costs == DiskCosts::default(), Ordering::Relaxed);
        Ok(true)
    }
}
