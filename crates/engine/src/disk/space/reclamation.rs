//! Decides which segments to compact, and recycles or deletes the dead ones.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, mem, thread};

use parking_lot::Mutex;

use super::compaction::CopyWriter;
use super::holes::HoleSearch;
use super::usage::{FULL_OCCUPANCY, MAX_RECLAIMABLE_OCCUPANCY};
use crate::disk::Engine;
use crate::disk::damage::{PAGE_RETRY_INTERVAL, is_transient_error};
use crate::disk::index::IndexSnapshot;
use crate::disk::log::segments::{FIRST_COPY_SEGMENT, MAX_POOL_SIZE, get_segment_name};

const MAX_FREED_SEGMENT_COUNT: usize = 64;
/// A head segment is sealed early only if that releases this much, or a quarter of a segment.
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

    pub fn wait_for_readers(&self) {
        let mut epoch = mem::take(&mut *self.0.lock());
        while Arc::get_mut(&mut epoch).is_none() {
            thread::sleep(READER_POLL_INTERVAL);
        }
    }
}

/// Checkpoints run on another thread, so the index lags behind reclamation. `compacted` and `freed` give the
/// number of the checkpoint that shows a segment's new state.
pub struct Reclamation {
    writer: CopyWriter,
    compacted: BTreeMap<u64, u64>,
    freed: BTreeMap<u64, u64>,
    /// When the compaction of each segment met a read error.
    read_error_times: BTreeMap<u64, Instant>,
    /// Dead segments wait for room in the pool.
    has_retained_segments: bool,
    /// The last checkpoint whose segments were searched for holes before space was low.
    punched_checkpoint: u64,
    hole_search: HoleSearch,
}

impl Reclamation {
    pub fn new(next_copy_segment: u64) -> Self {
        Self {
            writer: CopyWriter::new(next_copy_segment),
            compacted: BTreeMap::new(),
            freed: BTreeMap::new(),
            read_error_times: BTreeMap::new(),
            has_retained_segments: false,
            punched_checkpoint: 0,
            hole_search: HoleSearch::default(),
        }
    }

    /// Only a later checkpoint removes the rows of `freed`, which costs no space. A hard disk waits for a regular one.
    fn is_waiting_for_checkpoint(&self, engine: &Engine) -> bool {
        !self.compacted.is_empty()
            || (!self.freed.is_empty() && !engine.prefers_overwrites())
            || engine.index.get_snapshot().checkpoint.deleted_map_count > 0
    }

    fn observe_checkpoint(&mut self, index: &IndexSnapshot) -> io::Result<()> {
        let checkpoint = &index.checkpoint;
        self.freed.retain(|_, number| *number > checkpoint.number);
        // The extents of a deleted replica are not copied, and count as live until their rows are gone.
        let is_final = |number: u64| number <= checkpoint.number && checkpoint.deleted_map_count == 0;
        for (&segment, _) in self.compacted.iter().filter(|(_, number)| is_final(**number)) {
            let live_bytes = index.get_segment_usage(segment)?.live_bytes;
            if live_bytes != 0 {
                return Err(io::Error::other(format!(
                    "segment {segment} has {live_bytes} live bytes after compaction"
                )));
            }
        }
        Ok(())
    }
}

impl Engine {
    /// Runs one round, and returns whether another one has work.
    pub fn reclaim_space(&self, is_idle: bool) -> io::Result<bool> {
        let state = &mut *self.reclamation.lock();
        self.refresh_file_system_usage()?;
        let is_low = self.space.lock().is_low();
        let mut has_work = self.free_and_compact(state, is_idle)?;
        if !has_work && (is_low || state.is_waiting_for_checkpoint(self)) {
            self.write_checkpoint()?;
            has_work = self.free_and_compact(state, is_idle)? || state.is_waiting_for_checkpoint(self);
        }
        if !has_work && (is_idle || is_low) {
            has_work = self.seal_heads(state, is_idle)?;
        }
        let ledger = self.ledger.lock();
        let has_new_garbage = ledger.changes.usage.released_bytes > 0;
        self.space.lock().is_reclamation_exhausted = is_low && !has_work && !has_new_garbage;
        drop(ledger);
        self.pipeline.recheck_admission();
        Ok(has_work)
    }

    fn free_and_compact(&self, state: &mut Reclamation, is_idle: bool) -> io::Result<bool> {
        let index = self.index.get_snapshot();
        state.observe_checkpoint(&index)?;
        let needs_pool = !is_idle || self.prefers_overwrites();
        let has_freed = self.free_dead_segments(state, &index, needs_pool)?;
        self.trim_pool(needs_pool)?;
        // Dead segments cost nothing, so they all go first.
        let may_compact = !has_freed && (is_idle || !state.has_retained_segments);
        Ok(has_freed || (may_compact && self.compact_best_segment(state, index, is_idle)?))
    }

    fn trim_pool(&self, needs_pool: bool) -> io::Result<()> {
        while (!needs_pool || !self.space.lock().has_space_for_pool())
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

    fn is_recyclable(&self, length: u64) -> bool {
        (self.limits.segment_bytes..self.limits.segment_bytes * 3 / 2).contains(&length)
    }

    /// Returns the dead segments to recycle or delete now. On a dedicated hard disk the others stay until the pool has
    /// room, so that the log overwrites all the space that deletions have released.
    fn select_dead_segments(&self, state: &mut Reclamation, index: &IndexSnapshot) -> io::Result<Vec<u64>> {
        let space = self.space.lock();
        let may_retain = !space.is_low() && space.has_space_for_pool() && space.owns_file_system();
        drop(space);
        let may_retain = may_retain && self.prefers_overwrites();
        // Each refill flushes the directory, so it waits until the pool is half empty.
        let mut free_slot_count = Some(MAX_POOL_SIZE.saturating_sub(self.pool.get_segment_count()))
            .filter(|count| *count >= MAX_POOL_SIZE / 2)
            .unwrap_or(0);
        let mut segments = Vec::new();
        state.has_retained_segments = false;
        for segment in index.list_dead_segments(MAX_FREED_SEGMENT_COUNT + state.freed.len())? {
            if state.freed.contains_key(&segment) {
                continue;
            }
            // Writes have already been admitted into the space of a compacted segment.
            if may_retain
                && !state.compacted.contains_key(&segment)
                && self.is_recyclable(index.get_segment_usage(segment)?.file_bytes as u64)
            {
                if free_slot_count == 0 {
                    state.has_retained_segments = true;
                    continue;
                }
                free_slot_count -= 1;
            }
            segments.push(segment);
        }
        Ok(segments)
    }

    fn free_dead_segments(
        &self,
        state: &mut Reclamation,
        index: &IndexSnapshot,
        needs_pool: bool,
    ) -> io::Result<bool> {
        let segments = self.select_dead_segments(state, index)?;
        if segments.is_empty() {
            return Ok(false);
        }
        self.read_epoch.wait_for_readers();
        for &segment in &segments {
            state.compacted.remove(&segment);
            state.hole_search.remove_segment(segment);
            let name = get_segment_name(segment);
            let file = self.directory.open_file(&name);
            let is_damaged = file.as_ref().is_err_and(|error| !is_transient_error(error));
            let length = if is_damaged { 0 } else { file?.map_or(Ok(0), |file| file.get_length())? };
            let usage = index.get_segment_usage(segment)?;
            let has_holes = usage.file_bytes < length as i64;
            // Moving the segment from the log to the pool takes no space.
            let is_recycled = needs_pool
                && !self.damage.has_unreadable_page(segment)
                && self.is_recyclable(length)
                && !has_holes
                && self.space.lock().has_space_for_pool()
                && self.pool.add_file(&name)?;
            if !is_recycled {
                match self.directory.remove_file(&name) {
                    // A corrupt inode cannot be unlinked. Its name is never used again.
                    Err(error) if is_damaged => {
                        tracing::error!(file = name, %error, "cannot delete a segment")
                    }
                    result => result?,
                }
                self.refresh_file_system_usage()?;
            }
            let mut space = self.space.lock();
            space.pool_bytes += if is_recycled { length as i64 } else { 0 };
            space.log_bytes -= usage.file_bytes;
            space.garbage_bytes -= usage.compute_garbage_bytes();
            space.copied_bytes.remove(&segment);
            drop(space);
            self.pipeline.recheck_admission();
        }
        // The rows go only after the files, so that a crash cannot leak a file.
        self.pool.flush_names()?;
        self.ledger.lock().changes.removed_segments.extend(&segments);
        let number =
            if self.prefers_overwrites() { self.schedule_checkpoint() } else { self.request_checkpoint() };
        state.freed.extend(segments.into_iter().map(|segment| (segment, number)));
        Ok(true)
    }

    /// Compacts the segment with the highest product of its age and the space that it releases per copied
    /// byte. The space of an old segment stays free longer, and a young one loses more data by itself.
    fn compact_best_segment(
        &self,
        state: &mut Reclamation,
        index: Arc<IndexSnapshot>,
        is_idle: bool,
    ) -> io::Result<bool> {
        if !self.space.lock().can_start_compaction() {
            return Ok(false);
        }
        state.read_error_times.retain(|_, time| time.elapsed() < PAGE_RETRY_INTERVAL);
        let max_copy_occupancy = self.select_max_occupancy(is_idle);
        // Holes cost no copy, so they need not wait until writes do. Only a checkpoint changes the candidates.
        let space = self.space.lock();
        let punches_early = !is_idle
            && space.garbage_bytes > space.get_unreserved_bytes()
            && mem::replace(&mut state.punched_checkpoint, index.checkpoint.number)
                != index.checkpoint.number;
        drop(space);
        let max_occupancy = if punches_early { MAX_RECLAIMABLE_OCCUPANCY } else { max_copy_occupancy };
        let mut candidates = index.list_oldest_segments(max_occupancy, |segment| {
            // The data of a file that does not open may return, but not once it was copied as corrupt.
            !state.compacted.contains_key(&segment)
                && !state.read_error_times.contains_key(&segment)
                && self.create_segment_reader().can_open_segment(segment)
        })?;
        let max_copy_bytes =
            self.space.lock().get_file_system_free_bytes() - self.limits.segment_bytes as i64 / 2;
        let compute_score = |(occupancy, last_write, _): &(u64, u64, u64)| {
            (index.checkpoint.position.segment.saturating_sub(*last_write) + 1)
                * (FULL_OCCUPANCY - occupancy)
                * FULL_OCCUPANCY
                / occupancy
        };
        let mut ranked = candidates.clone();
        ranked.sort_by_key(|key| Reverse(compute_score(key)));
        // An idle target has time to copy, which leaves its free space in one piece.
        if !is_idle
            && self.punch_segments(&mut state.hole_search, ranked.iter().map(|(_, _, segment)| *segment))?
        {
            return Ok(true);
        }
        for keys in [&mut ranked, &mut candidates] {
            keys.retain(|(occupancy, ..)| *occupancy <= max_copy_occupancy);
        }
        // The emptiest segment may fit a file system that is too full for the best one.
        for &(_, _, segment) in ranked.first().into_iter().chain(candidates.first()) {
            let usage = index.get_segment_usage(segment)?;
            if usage.estimate_copy_bytes() <= max_copy_bytes {
                let report_progress = |offset: u64| {
                    self.space.lock().copied_bytes.insert(segment, offset as i64);
                    self.pipeline.recheck_admission();
                };
                if !self.relocate_segment(&mut state.writer, segment, report_progress)? {
                    self.space.lock().copied_bytes.remove(&segment);
                    state.read_error_times.insert(segment, Instant::now());
                    return Ok(true);
                }
                report_progress(usage.file_bytes as u64);
                state.compacted.insert(segment, self.request_checkpoint());
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn seal_heads(&self, state: &mut Reclamation, is_idle: bool) -> io::Result<bool> {
        let index = self.index.get_snapshot();
        let should_seal = |segment: u64| {
            let mut usage = index.get_segment_usage(segment)?;
            if segment >= FIRST_COPY_SEGMENT && usage.file_bytes > 0 && usage.live_bytes == 0 {
                return Ok(true);
            }
            // The rest of a recycled segment is about to be written, or worth keeping.
            if (!is_idle || self.prefers_overwrites()) && usage.file_bytes > 0 {
                usage.file_bytes -= self.space.lock().get_unwritten_bytes(segment).min(usage.file_bytes - 1);
            }
            let min_garbage_bytes = MIN_HEAD_GARBAGE_BYTES.min(self.limits.segment_bytes / 4) as i64;
            io::Result::Ok(
                usage.compute_occupancy() <= FULL_OCCUPANCY * 2 / 3
                    && usage.compute_garbage_bytes() >= min_garbage_bytes,
            )
        };
        if should_seal(index.checkpoint.position.segment)? {
            self.wait_for_completion(&self.pipeline.seal_segment())?;
        } else if should_seal(index.checkpoint.copy_position.segment)? {
            state.writer.seal_segment(self)?;
        } else {
            return Ok(false);
        }
        self.write_checkpoint()?;
        Ok(true)
    }
}
