//! Fills the next segments of a hard disk with zeros, so that small flushes overwrite blocks and commit no metadata.
//!
//! A write needs several disks, so it waits whenever any of them prewrites. All targets therefore prewrite at the same
//! multiples of the wall clock. See `journal/hard-disk-log.md`.

use std::time::{Duration, Instant, SystemTime};
use std::{io, mem};

use crate::DiskCosts;
use crate::disk::Engine;
use crate::disk::calibration::MIN_SLOW_FLUSH_DURATION;
use crate::disk::log::batch::BATCH_ALIGNMENT;
use crate::disk::log::segments::MAX_POOL_SIZE;
use crate::disk::log::writer::WrittenBatch;

const PERIOD: Duration = Duration::from_millis(500);
/// The log waits for at most this long in each period.
const MAX_BUSY_DURATION: Duration = Duration::from_millis(250);
/// The log confirms the calibration with this many slow appends before anything is prewritten.
const MIN_SLOW_APPEND_COUNT: u64 = 4;
/// A burst also starts with small flushes, while the clients' windows grow.
const MIN_LIGHT_PERIOD_COUNT: u64 = 3;
/// A target that punches holes this often turns its free space over, and zeros would double its writes.
const MAX_PUNCH_INTERVAL: Duration = Duration::from_secs(30);
/// Fewer zeros are not worth their two seeks.
const MIN_PREWRITE_BYTES: u64 = 1 << 20;
/// Zeros delay writes by about this multiple of their transfer time: they add seeks and a commit, and a write waits for
/// the slowest disk. See `journal/time-on-hard-disks.md`.
const ZERO_COST_FACTOR: f64 = 2.2;
/// The periods over which the amount of zeros is averaged.
const SMOOTHING_PERIOD_COUNT: u64 = 4;

#[derive(Clone, Copy, Debug, Default)]
pub struct PeriodLoad {
    pub flushed_bytes: u64,
    /// The sum of [`DiskCosts::compute_saved_bytes`] over the flushes.
    pub saved_bytes: u64,
    /// The decaying mean of `flushed_bytes`.
    pub mean_bytes: u64,
    /// The decaying maximum of `flushed_bytes`. A reserve that followed each period would be refilled in every other one,
    /// and not in the same ones on all targets.
    pub peak_bytes: u64,
    /// The consecutive periods up to this one in which overwrites would have paid.
    pub light_period_count: u64,
}

impl PeriodLoad {
    pub fn add_flush(&mut self, costs: DiskCosts, flush_bytes: u64) {
        self.flushed_bytes += flush_bytes;
        self.saved_bytes += costs.compute_saved_bytes(flush_bytes);
    }

    /// Completes the counts of a period that follows `previous`.
    pub fn close_period(mut self, previous: Self, has_waiting_reads: bool) -> Self {
        self.peak_bytes = self.flushed_bytes.max(previous.peak_bytes * 15 / 16);
        self.mean_bytes = (self.flushed_bytes + previous.mean_bytes * (SMOOTHING_PERIOD_COUNT - 1))
            / SMOOTHING_PERIOD_COUNT;
        // Each byte is written twice, so large flushes are faster if they append.
        let is_light =
            self.flushed_bytes as f64 * ZERO_COST_FACTOR < self.saved_bytes as f64 && !has_waiting_reads;
        self.light_period_count = if is_light { previous.light_period_count + 1 } else { 0 };
        self
    }

    /// Returns the zeros that a busy log should get, if `prepared_bytes` are ahead of it.
    pub fn compute_prewrite_bytes(self, costs: DiskCosts, segment_bytes: u64, prepared_bytes: u64) -> u64 {
        if self.light_period_count < MIN_LIGHT_PERIOD_COUNT {
            return 0;
        }
        // Up to a segment of the zeros is still in the spare file.
        let required_bytes = segment_bytes + self.peak_bytes;
        // Writes wait for the disk with the most zeros, so one period's chance must not decide the amount.
        let smoothed_bytes =
            (required_bytes + self.peak_bytes + self.mean_bytes * (SMOOTHING_PERIOD_COUNT - 1))
                .saturating_sub(prepared_bytes)
                / SMOOTHING_PERIOD_COUNT;
        let length = smoothed_bytes
            .max(required_bytes.saturating_sub(prepared_bytes))
            .min(self.saved_bytes)
            .min(costs.compute_transfer_bytes(MAX_BUSY_DURATION));
        if length < MIN_PREWRITE_BYTES.min(segment_bytes) { 0 } else { length }
    }
}

#[derive(Default)]
pub struct PrewriteState {
    period_index: u128,
    current_load: PeriodLoad,
    previous_load: PeriodLoad,
    slow_append_count: u64,
    /// The calibration has only met a busy disk.
    has_fast_append: bool,
    /// The length of the spare segment.
    pub spare_bytes: u64,
    pub last_punch_time: Option<Instant>,
}

impl PrewriteState {
    /// Returns the load of the previous period, once.
    fn advance_period(&mut self, has_waiting_reads: bool) -> Option<PeriodLoad> {
        let index = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() / PERIOD.as_nanos();
        (mem::replace(&mut self.period_index, index) != index).then(|| {
            self.previous_load =
                mem::take(&mut self.current_load).close_period(self.previous_load, has_waiting_reads);
            self.previous_load
        })
    }
}

impl Engine {
    pub fn record_flush(&self, batches: &[&WrittenBatch], duration: Duration) {
        // With a flash journal the disk gets only large flushes.
        if self.flash.is_active() {
            return;
        }
        let (is_append, costs) = (batches.iter().any(|batch| batch.is_append), self.get_disk_costs());
        let mut state = self.prewrite_state.lock();
        state.current_load.add_flush(costs, batches.iter().map(|written| written.batch.header.length).sum());
        state.slow_append_count += u64::from(is_append);
        state.has_fast_append |= is_append && duration < self.limits.min_slow_flush_duration;
    }

    /// Returns whether written blocks are worth keeping, because overwriting them saves seeks.
    pub fn prefers_overwrites(&self) -> bool {
        self.get_disk_costs().compute_append_penalty() >= MIN_SLOW_FLUSH_DURATION
            && !self.prewrite_state.lock().has_fast_append
    }

    /// Runs at each tick, and returns whether it has more work at once.
    pub fn prewrite_if_due(&self, is_idle: bool) -> io::Result<bool> {
        let (costs, segment_bytes) = (self.get_disk_costs(), self.limits.segment_bytes);
        let is_useful =
            self.prefers_overwrites() && !self.flash.is_active() && self.space.lock().has_space_for_spare();
        let ready_bytes = self.space.lock().get_overwritable_bytes();
        let has_waiting_reads = self.scheduler.is_seek_bound() && self.scheduler.has_waiting_reads();
        let mut state = self.prewrite_state.lock();
        let is_punching = state.last_punch_time.is_some_and(|time| time.elapsed() < MAX_PUNCH_INTERVAL);
        let load = state.advance_period(has_waiting_reads).filter(|_| !is_punching);
        let is_idle = is_idle
            && !has_waiting_reads
            && state.previous_load.flushed_bytes + state.current_load.flushed_bytes == 0;
        let (spare_bytes, is_confirmed) =
            (state.spare_bytes, state.slow_append_count >= MIN_SLOW_APPEND_COUNT);
        drop(state);
        if !is_useful || !is_confirmed {
            return if spare_bytes > 0 { self.remove_spare_segment().map(|()| false) } else { Ok(false) };
        }
        let length = if is_idle {
            // The first write of a burst waits for one such piece.
            costs.compute_transfer_bytes(costs.append_latency)
        } else {
            load.map_or(0, |load| {
                load.compute_prewrite_bytes(costs, segment_bytes, ready_bytes + spare_bytes)
            })
        };
        Ok(self.prewrite_zeros(length)? && is_idle)
    }

    /// Returns whether it has written any. There are fewer than `length` if the pool becomes full.
    pub fn prewrite_zeros(&self, length: u64) -> io::Result<bool> {
        let _state = self.reclamation.lock();
        let mut remaining_bytes = length.next_multiple_of(BATCH_ALIGNMENT);
        let has_work = |length| length > 0 && self.pool.get_segment_count() < MAX_POOL_SIZE;
        if !has_work(remaining_bytes) {
            return Ok(false);
        }
        let (_reservation, mut complete_files) = (self.pipeline.reserve_disk(), Vec::new());
        let _turn = self.scheduler.is_seek_bound().then(|| self.scheduler.start_write_turn());
        let segment_bytes = self.limits.segment_bytes.next_multiple_of(BATCH_ALIGNMENT);
        while has_work(remaining_bytes) {
            let start = self.prewrite_state.lock().spare_bytes;
            let end = segment_bytes.min(start + remaining_bytes);
            let Ok(file) =
                self.open_spare_segment().and_then(|file| file.write_zeros(start..end).map(|()| file))
            else {
                // The log allocates by itself, and reports any error that persists.
                self.prewrite_state.lock().slow_append_count = 0;
                self.remove_spare_segment()?;
                break;
            };
            remaining_bytes -= end - start;
            self.prewrite_state.lock().spare_bytes = end;
            if end == segment_bytes && self.add_spare_segment(end)? {
                complete_files.push(file);
            }
        }
        // After the renames, so that one commit of the file system's journal covers everything. No content matters.
        for file in &complete_files {
            file.flush_data()?;
            file.evict_cache()?;
        }
        if !complete_files.is_empty() {
            self.pool.flush_names()?;
        }
        Ok(true)
    }
}
