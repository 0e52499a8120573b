//! What precedes a flush of a hard disk, whose fixed cost makes each further flush expensive. See `journal/hard-disk-log.md`.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use super::{GATHERED_BATCH_COUNT, MAX_WRITTEN_BATCH_COUNT, Pipeline, StateGuard};
use crate::disk::Engine;

/// A flush waits for queued changes for at most the previous flush's duration divided by this.
const GATHER_DURATION_DIVISOR: u32 = 8;

impl Pipeline {
    pub(super) fn prepare_slow_flush(&self, engine: &Engine, state: &mut StateGuard<'_>) {
        let is_disk_flush = !engine.flash.is_active();
        if is_disk_flush {
            self.stream_batches(engine, state);
        }
        self.gather_changes(engine, state, MAX_WRITTEN_BATCH_COUNT);
        let is_append = state.list_written_batches(0).any(|written| written.is_append);
        state.was_append = is_append;
        if is_disk_flush && is_append {
            self.append_zeros(engine, state);
        }
    }

    /// Writes the queued changes, since they would otherwise wait for a whole further flush.
    fn gather_changes(&self, engine: &Engine, state: &mut StateGuard<'_>, max_batch_count: usize) {
        let deadline = Instant::now() + state.last_flush_duration / GATHER_DURATION_DIVISOR;
        state.is_gathering = true;
        while state.writer.is_none() && !self.write_end.wait_until(state, deadline).timed_out() {}
        while state.writer.is_some() && state.written.len() < max_batch_count && state.has_operations(engine)
        {
            self.run_write_stage(engine, state);
            if Instant::now() >= deadline && !state.changes.has_grouped_items() {
                break;
            }
        }
        state.is_gathering = false;
    }

    /// Hands the batches to the disk for as long as new ones keep it busy. So a change joins the running flush unless only
    /// the fixed part of that remains. A write cache hides the disk's progress, which is therefore estimated.
    fn stream_batches(&self, engine: &Engine, state: &mut StateGuard<'_>) {
        let (costs, start_time) = (engine.get_disk_costs(), Instant::now());
        let deadline = start_time + costs.compute_flush_interval();
        let seek_duration = if state.was_append { costs.estimate_seek_duration() } else { Duration::ZERO };
        // The next bytes must arrive before the disk is idle, or it loses a rotation.
        let lead_time = costs.overwrite_latency / 2;
        let (mut idle_time, mut sent_count) = (start_time + seek_duration, 0);
        let max_batch_count = MAX_WRITTEN_BATCH_COUNT - GATHERED_BATCH_COUNT;
        loop {
            self.gather_changes(engine, state, max_batch_count);
            let length =
                state.list_written_batches(sent_count).map(|written| written.batch.header.length).sum();
            let now = Instant::now();
            idle_time = idle_time.max(now) + costs.compute_transfer_duration(length);
            if length == 0 || idle_time <= now + lead_time {
                return;
            }
            let mut files: Vec<_> =
                state.list_written_batches(sent_count).map(|written| written.file.clone()).collect();
            files.dedup_by(|left, right| Arc::ptr_eq(left, right));
            sent_count = state.written.len();
            self.run_unlocked(engine, state, || {
                // After an error the flush fails too.
                _ = engine.run_critical_io(|| files.iter().try_for_each(|file| file.write_back_pages()));
                thread::sleep(
                    (idle_time - lead_time).min(deadline).saturating_duration_since(Instant::now()),
                );
            });
            if state.is_flush_full() || state.written.len() >= max_batch_count || Instant::now() >= deadline {
                return;
            }
        }
    }

    /// Ends a flush that extends its file with zeros, so that the next small flushes commit no metadata.
    fn append_zeros(&self, engine: &Engine, state: &mut StateGuard<'_>) {
        let is_useful = engine.prefers_overwrites()
            && engine.pool.get_segment_count() == 0
            && engine.space.lock().has_space_for_spare();
        let Some(mut writer) = state.writer.take_if(|_| is_useful) else { return };
        let length = engine.get_disk_costs().compute_zero_count(state.written_bytes);
        // After an error the flush fails too.
        _ = self
            .run_unlocked(engine, state, || engine.run_critical_io(|| writer.append_zeros(engine, length)));
        state.writer = Some(writer);
    }
}
