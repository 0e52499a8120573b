//! Limits the page cache that bulk transfers fill, so that a long stream reuses the same memory.
//!
//! Linux would keep every byte until memory runs out. In a virtual machine, the first use of a page then costs
//! more than writing it to the disk; journal/storage-engine.md has the figures.

use std::collections::BTreeMap;
use std::io;

use parking_lot::Mutex;

use super::Engine;
use super::log::segments::get_segment_name;

/// Smaller reads do not count, so a working set of small records can use all free memory.
const MIN_BULK_READ_BYTES: u64 = 32 << 10;

#[derive(Default)]
struct CacheState {
    /// For each segment, the time of its last use and an upper bound of its cached bytes.
    segments: BTreeMap<u64, (u64, u64)>,
    /// The segments by the time of their last use.
    order: BTreeMap<u64, u64>,
    clock: u64,
    cached_bytes: u64,
}

pub(super) struct PageCacheAccount {
    limit_bytes: u64,
    segment_bytes: u64,
    state: Mutex<CacheState>,
}

impl CacheState {
    fn remove_segment(&mut self, segment: u64) -> u64 {
        let Some((time, bytes)) = self.segments.remove(&segment) else { return 0 };
        self.order.remove(&time);
        self.cached_bytes -= bytes;
        bytes
    }
}

impl PageCacheAccount {
    pub fn new(limit_bytes: u64, segment_bytes: u64) -> Self {
        Self { limit_bytes, segment_bytes, state: Mutex::default() }
    }

    pub fn record_read(&self, segment: u64, length: u64) {
        if length >= MIN_BULK_READ_BYTES {
            self.record_transfer(segment, length);
        }
    }

    pub fn record_transfer(&self, segment: u64, length: u64) {
        let state = &mut *self.state.lock();
        let bytes = (state.remove_segment(segment) + length).min(self.segment_bytes);
        state.clock += 1;
        state.segments.insert(segment, (state.clock, bytes));
        state.order.insert(state.clock, segment);
        state.cached_bytes += bytes;
    }

    pub fn forget_segment(&self, segment: u64) {
        self.state.lock().remove_segment(segment);
    }

    /// Returns the least recently used segment, if the limit is exceeded.
    fn take_excess_segment(&self) -> Option<u64> {
        let mut state = self.state.lock();
        let segment = *state.order.values().next().filter(|_| state.cached_bytes > self.limit_bytes)?;
        state.remove_segment(segment);
        Some(segment)
    }
}

impl Engine {
    pub fn trim_page_cache(&self) -> io::Result<()> {
        while let Some(segment) = self.page_cache.take_excess_segment() {
            self.directory
                .open_file(&get_segment_name(segment))?
                .map_or(Ok(()), |file| file.evict_cache())?;
        }
        Ok(())
    }
}
