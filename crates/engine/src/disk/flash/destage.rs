//! The batches that the disk has not flushed yet, and the one flush of the disk that runs at a time.
//!
//! A target without flash destages each group of batches at once.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};
use std::{io, mem};

use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::disk::Engine;
use crate::disk::log::batch::write_watermark;
use crate::disk::log::pipeline::MAX_WRITTEN_BATCH_COUNT;
use crate::disk::log::segment_file::SegmentFile;
use crate::disk::log::writer::WrittenBatch;

/// From this many waiting segments on, the journal counts as full.
const MAX_WAITING_SEGMENT_COUNT: usize = 64;
/// Of the running destage and the next one together. The flush that reaches the limit can exceed it.
pub const MAX_UNDESTAGED_SEGMENT_COUNT: usize = 2 * (MAX_WAITING_SEGMENT_COUNT + MAX_WRITTEN_BATCH_COUNT);

#[derive(Default)]
struct Backlog {
    files: Vec<Arc<SegmentFile>>,
    has_new_file: bool,
    journal_bytes: u64,
    start_time: Option<Instant>,
}

#[derive(Default)]
struct DestageState {
    waiting: Backlog,
    /// The start of the running destage, and the bytes of the journal that it releases.
    running: Option<(Instant, u64)>,
    /// Of the last added batch.
    last_counter: u64,
    /// The journal then keeps its records for the next start.
    has_failed: bool,
}

impl DestageState {
    fn get_pending_bytes(&self) -> u64 {
        self.waiting.journal_bytes + self.running.map_or(0, |(_, journal_bytes)| journal_bytes)
    }
}

#[derive(Default)]
pub struct Destager {
    state: Mutex<DestageState>,
    destage_end: Condvar,
    /// The disk has flushed the batches up to this one.
    pub disk_counter: AtomicU64,
}

impl Destager {
    pub fn get_disk_counter(&self) -> u64 {
        self.disk_counter.load(Ordering::Acquire)
    }

    /// `journal_bytes` of the journal stay in use until `batches` are destaged.
    pub fn add_batches(&self, batches: &[&WrittenBatch], journal_bytes: u64) {
        let DestageState { waiting, last_counter, .. } = &mut *self.state.lock();
        for written in batches {
            if waiting.files.last().is_none_or(|file| !Arc::ptr_eq(file, &written.file)) {
                waiting.files.push(written.file.clone());
            }
            waiting.has_new_file |= written.is_file_new;
            *last_counter = written.batch.header.counter;
        }
        waiting.journal_bytes += journal_bytes;
        waiting.start_time.get_or_insert_with(Instant::now);
    }

    /// Returns the bytes of the journal that must not be overwritten.
    pub fn get_pending_bytes(&self) -> u64 {
        self.state.lock().get_pending_bytes()
    }

    /// Waits until `required_bytes` more keep the pending bytes within `limit_bytes`. Returns `false` as soon as no
    /// running destage can bring that about.
    pub fn wait_for_space(&self, required_bytes: u64, limit_bytes: u64) -> bool {
        let mut state = self.state.lock();
        while !state.has_failed
            && state.waiting.journal_bytes + required_bytes <= limit_bytes
            && state.waiting.files.len() < MAX_WAITING_SEGMENT_COUNT
        {
            if state.get_pending_bytes() + required_bytes <= limit_bytes {
                return true;
            }
            self.destage_end.wait(&mut state);
        }
        false
    }

    /// Returns whether `required_bytes` more fit into `limit_bytes` only after the running destage.
    pub fn is_space_pending(&self, required_bytes: u64, limit_bytes: u64) -> bool {
        let state = self.state.lock();
        state.running.is_some_and(|(_, journal_bytes)| journal_bytes > 0)
            && state.get_pending_bytes() + required_bytes > limit_bytes
    }

    pub fn is_destage_due(&self, min_bytes: u64, max_delay: Duration) -> bool {
        let waiting = &self.state.lock().waiting;
        waiting.start_time.is_some_and(|time| {
            waiting.journal_bytes >= min_bytes
                || waiting.files.len() >= MAX_WAITING_SEGMENT_COUNT / 2
                || time.elapsed() >= max_delay
        })
    }

    /// Reveals a disk that hangs while the journal still confirms changes.
    pub fn is_stalled_for(&self, timeout: Duration) -> bool {
        self.state.lock().running.is_some_and(|(start_time, _)| start_time.elapsed() >= timeout)
    }
}

impl Engine {
    /// Returns once the disk has flushed the added batches up to `counter`.
    pub fn destage_batches(&self, counter: u64) -> io::Result<()> {
        let destager = &self.destager;
        let mut state = destager.state.lock();
        let counter = counter.min(state.last_counter);
        loop {
            if destager.get_disk_counter() >= counter {
                return Ok(());
            } else if state.has_failed {
                return Err(io::Error::other("an earlier flush of the log has failed"));
            } else if state.running.is_none() {
                break;
            }
            destager.destage_end.wait(&mut state);
        }
        let (Backlog { files, has_new_file, journal_bytes, .. }, last_counter) =
            (mem::take(&mut state.waiting), state.last_counter);
        state.running = Some((Instant::now(), journal_bytes));
        let result = MutexGuard::unlocked(&mut state, || {
            let needs_turn = self.flash.is_active() && self.scheduler.is_seek_bound();
            let _turn = needs_turn.then(|| self.scheduler.start_write_turn());
            self.flush_segments(&files, has_new_file)?;
            write_watermark(&*self.watermark, self.nonce, last_counter)
                .map(|()| destager.disk_counter.store(last_counter, Ordering::Release))
        });
        (state.running, state.has_failed) = (None, result.is_err());
        destager.destage_end.notify_all();
        drop(state);
        if journal_bytes > 0 {
            self.pipeline.recheck_admission();
        }
        result
    }
}
