//! Segment files: their names, and the pool of dead ones that the log overwrites.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::disk::files::{Directory, File};

pub const MAX_POOL_SIZE: u64 = 8;
/// The segments from this number on hold the copies that compaction makes, and no batches.
pub const FIRST_COPY_SEGMENT: u64 = 1 << 40;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPosition {
    pub segment: u64,
    pub offset: u64,
}

impl LogPosition {
    pub fn add_bytes(self, length: u64) -> Self {
        Self { segment: self.segment, offset: self.offset.saturating_add(length) }
    }

    pub fn get_next_segment(self) -> Self {
        Self { segment: self.segment + 1, offset: 0 }
    }

    /// Returns the start of the first segment without a byte before this position.
    pub fn get_unused_segment(self) -> Self {
        if self.offset == 0 { self } else { self.get_next_segment() }
    }
}

pub fn get_segment_name(segment: u64) -> String {
    format!("segment-{segment:012}")
}

/// The files `start..end` are dead or empty segments that were renamed to the numbers that the log uses next.
struct PoolRange {
    start: u64,
    /// The names below this are durable.
    flushed_end: u64,
    end: u64,
}

impl PoolRange {
    fn take_last_segment(&mut self) -> Option<u64> {
        self.end = (self.start..self.end).next_back()?;
        self.flushed_end = self.flushed_end.min(self.end);
        Some(self.end)
    }
}

pub struct SegmentPool {
    directory: Arc<dyn Directory>,
    range: Mutex<PoolRange>,
}

impl SegmentPool {
    pub fn new(directory: Arc<dyn Directory>, next_segment: u64) -> Self {
        let range = PoolRange { start: next_segment, flushed_end: next_segment, end: next_segment };
        Self { directory, range: Mutex::new(range) }
    }

    /// Returns the number and file of the next segment, and whether its name is durable.
    pub fn open_next_segment(&self) -> io::Result<(u64, Arc<dyn File>, bool)> {
        let mut range = self.range.lock();
        let segment = range.start;
        let (is_recycled, is_flushed) = (segment < range.end, segment < range.flushed_end);
        range.start += 1;
        range.end = range.end.max(range.start);
        drop(range);
        // Without a journal, a crash can leave both names of a renamed file. Reclaiming the old name
        // again would then destroy the new data.
        if is_recycled && !is_flushed {
            self.directory.flush_names()?;
        }
        Ok((segment, self.directory.create_file(&get_segment_name(segment))?, is_recycled))
    }

    pub fn get_segment_count(&self) -> u64 {
        let range = self.range.lock();
        range.end - range.start
    }

    /// Moves the file `name` into the pool, and returns `false` if the pool is full.
    pub fn add_file(&self, name: &str) -> io::Result<bool> {
        let mut range = self.range.lock();
        if range.end - range.start >= MAX_POOL_SIZE {
            return Ok(false);
        }
        self.directory.rename_file(name, &get_segment_name(range.end))?;
        range.end += 1;
        Ok(true)
    }

    /// Returns the file of a new copy segment, whose name is durable.
    pub fn open_copy_segment(&self, segment: u64) -> io::Result<Arc<dyn File>> {
        let (name, mut range) = (get_segment_name(segment), self.range.lock());
        if let Some(recycled) = range.take_last_segment() {
            self.directory.rename_file(&get_segment_name(recycled), &name)?;
        }
        drop(range);
        let file = self.directory.create_file(&name)?;
        self.directory.flush_names()?;
        Ok(file)
    }

    /// Must not run concurrently with `remove_last_segment` or `open_copy_segment`.
    pub fn flush_names(&self) -> io::Result<()> {
        let end = self.range.lock().end;
        self.directory.flush_names()?;
        self.range.lock().flushed_end = end;
        Ok(())
    }

    /// Deletes one file of the pool, and returns its length.
    pub fn remove_last_segment(&self) -> io::Result<Option<u64>> {
        let mut range = self.range.lock();
        let Some(name) = range.take_last_segment().map(get_segment_name) else { return Ok(None) };
        // The open file defers the slow release of its blocks until the lock is released.
        let file = self.directory.open_file(&name)?;
        self.directory.remove_file(&name)?;
        drop(range);
        file.map_or(Ok(0), |file| file.get_length()).map(Some)
    }
}
