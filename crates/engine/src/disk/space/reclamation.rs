//! Decides which segments to compact, and recycles or deletes the dead ones.

use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, mem, thread};

use parking_lot::Mutex;

use super::compaction::create_completion;
use super::usage::{FULL_OCCUPANCY, MAX_RECLAIMABLE_OCCUPANCY};
use crate::disk::Engine;
use crate::disk::log::segments::get_segment_name;

const MAX_FREED_SEGMENT_COUNT: usize = 64;
const MAX_COMPACTED_SEGMENT_COUNT: usize = 16;
/// One round copies at most this many segments' worth of data before it frees them.
const MAX_COPIED_SEGMENT_COUNT: i64 = 2;
/// The head segment is sealed early only if that releases this much, or a quarter of a segment.
const MIN_HEAD_GARBAGE_BYTES: u64 = 256 << 10;
const READER_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// Lets reclamation wait for the reads that may have looked up a segment before it died.
#[derive(Default)]
pub struct ReadEpoch(Mutex<Arc<()>>);

impl ReadEpoch {
    /// No segment that is live at the call is freed before the result is dropped.
    pub fn pin_segments(&self) -> Arc<()> {
        self.0.lock().clone()
    }

    fn wait_for_readers(&self) {
        let mut epoch = mem::take(&mut *self.0.lock());
        while Arc::get_mut(&mut epoch).is_none() {
            thread::sleep(READER_POLL_INTERVAL);
        }
    }
}

impl Engine {
    /// Runs one round, and returns whether it has made progress. One thread at a time may call this.
    pub fn reclaim_space(&self, is_idle: bool) -> io::Result<bool> {
        self.refresh_file_system_usage()?;
        let is_low = self.space.lock().is_low();
        if is_low {
            self.write_checkpoint()?;
        }
        let has_freed = self.free_dead_segments(is_idle)?;
        self.trim_pool(is_idle)?;
        let max_occupancy = self.select_max_occupancy(is_idle);
        let has_compacted = self.compact_segments(max_occupancy)?;
        let has_progress =
            has_freed || has_compacted || ((is_idle || is_low) && self.seal_head(max_occupancy)?);
        if has_progress {
            self.write_checkpoint()?;
        }
        let ledger = self.ledger.lock();
        let has_new_garbage = ledger.changes.usage.released_bytes > 0;
        self.space.lock().is_reclamation_exhausted = is_low && !has_progress && !has_new_garbage;
        drop(ledger);
        self.pipeline.recheck_admission();
        Ok(has_progress)
    }

    /// The pool may not occupy the reserve, and an idle target needs none.
    fn trim_pool(&self, is_idle: bool) -> io::Result<()> {
        while (is_idle || !self.space.lock().can_grow_pool(0))
            && let Some(length) = self.pool.remove_last_segment()?
        {
            self.space.lock().pool_bytes -= length as i64;
            self.refresh_file_system_usage()?;
        }
        Ok(())
    }

    /// Compaction competes with writes for the disk, and a segment that is being overwritten soon dies by
    /// itself. So a busy target compacts only what it must.
    fn select_max_occupancy(&self, is_idle: bool) -> u64 {
        let space = self.space.lock();
        if space.is_low() {
            MAX_RECLAIMABLE_OCCUPANCY
        } else if is_idle {
            FULL_OCCUPANCY * 2 / 3
        } else if space.garbage_bytes > space.get_unreserved_bytes().min(space.log_bytes * 2 / 3) {
            FULL_OCCUPANCY / 4
        } else {
            0
        }
    }

    fn free_dead_segments(&self, is_idle: bool) -> io::Result<bool> {
        let index = self.index.get_snapshot();
        let segments = index.list_sealed_segments(0, MAX_FREED_SEGMENT_COUNT)?;
        if segments.is_empty() {
            return Ok(false);
        }
        self.read_epoch.wait_for_readers();
        let recycled_lengths = self.limits.segment_bytes..self.limits.segment_bytes * 3 / 2;
        for &segment in &segments {
            self.page_cache.forget_segment(segment);
            let name = get_segment_name(segment);
            let length = self.directory.open_file(&name)?.map_or(Ok(0), |file| file.get_length())?;
            let is_recycled = !is_idle
                && recycled_lengths.contains(&length)
                && self.space.lock().can_grow_pool(length)
                && self.pool.recycle_segment(segment)?;
            if !is_recycled {
                self.directory.remove_file(&name)?;
                self.refresh_file_system_usage()?;
            }
            let usage = index.get_segment_usage(segment)?;
            let mut space = self.space.lock();
            space.pool_bytes += if is_recycled { length as i64 } else { 0 };
            space.log_bytes -= usage.file_bytes;
            space.garbage_bytes -= usage.compute_garbage_bytes();
            drop(space);
            self.pipeline.recheck_admission();
        }
        // The rows go only after the files, so that a crash cannot leak a file.
        self.pool.flush_names()?;
        let mut ledger = self.ledger.lock();
        ledger.changes.removed_segments.extend(segments);
        ledger.changes.first_change_time.get_or_insert_with(Instant::now);
        Ok(true)
    }

    fn compact_segments(&self, max_occupancy: u64) -> io::Result<bool> {
        let index = self.index.get_snapshot();
        let mut budget_bytes = MAX_COPIED_SEGMENT_COUNT * self.limits.segment_bytes as i64;
        let mut compacted = Vec::new();
        for segment in index.list_sealed_segments(max_occupancy, MAX_COMPACTED_SEGMENT_COUNT)? {
            let copy_bytes = index.get_segment_usage(segment)?.estimate_copy_bytes();
            let is_over_budget = !compacted.is_empty() && copy_bytes > budget_bytes;
            let margin_bytes = self.limits.segment_bytes as i64 / 2;
            if copy_bytes == 0
                || is_over_budget
                || copy_bytes + margin_bytes > self.space.lock().get_file_system_free_bytes()
            {
                continue;
            }
            self.relocate_segment(segment)?;
            budget_bytes -= copy_bytes;
            compacted.push(segment);
        }
        if compacted.is_empty() {
            return Ok(false);
        }
        self.write_checkpoint()?;
        for segment in compacted {
            let live_bytes = self.index.get_snapshot().get_segment_usage(segment)?.live_bytes;
            if live_bytes != 0 {
                return Err(io::Error::other(format!(
                    "segment {segment} has {live_bytes} live bytes after compaction"
                )));
            }
        }
        Ok(true)
    }

    fn seal_head(&self, max_occupancy: u64) -> io::Result<bool> {
        let index = self.index.get_snapshot();
        let usage = index.get_segment_usage(index.checkpoint.position.segment)?;
        let min_garbage_bytes = MIN_HEAD_GARBAGE_BYTES.min(self.limits.segment_bytes / 4) as i64;
        if usage.compute_occupancy() > max_occupancy.min(FULL_OCCUPANCY * 2 / 3)
            || usage.compute_garbage_bytes() < min_garbage_bytes
        {
            return Ok(false);
        }
        let (completion, receiver) = create_completion();
        self.pipeline.seal_segment(completion);
        self.wait_for_completion(&receiver)?;
        Ok(true)
    }
}
