//! Allocates the next segments of a fast log in advance.
//!
//! Where flushes are short, the serial write stage limits a target, and allocating is most of its work. See
//! `journal/write-path.md`.

use std::io;
use std::sync::Arc;

use crate::disk::Engine;
use crate::disk::files::File;

/// A segment has this name until it is allocated.
pub const SPARE_SEGMENT_NAME: &str = "spare-segment";
/// One is ready while the other is being allocated.
const SPARE_SEGMENT_COUNT: u64 = 2;

impl Engine {
    /// Creates the file if it does not exist. Its writes must be aligned.
    pub fn open_spare_segment(&self) -> io::Result<Arc<dyn File>> {
        let cached_file = self.directory.create_file(SPARE_SEGMENT_NAME)?;
        Ok(self.directory.open_direct_file(SPARE_SEGMENT_NAME)?.unwrap_or(cached_file))
    }

    pub fn remove_spare_segment(&self) -> io::Result<()> {
        self.prewrite_state.lock().spare_bytes = 0;
        self.directory.remove_file(SPARE_SEGMENT_NAME)
    }

    /// Moves the spare segment of `length` bytes into the pool, or deletes it and returns `false` if that is full.
    pub fn add_spare_segment(&self, length: u64) -> io::Result<bool> {
        if !self.pool.add_file(SPARE_SEGMENT_NAME)? {
            return self.remove_spare_segment().map(|()| false);
        }
        self.prewrite_state.lock().spare_bytes = 0;
        self.space.lock().pool_bytes += length as i64;
        self.refresh_file_system_usage().map(|()| true)
    }

    /// Adds one empty segment to the pool, and returns `false` if there are enough or there is no space.
    pub fn preallocate_segment(&self) -> io::Result<bool> {
        let (_state, length) = (self.reclamation.lock(), self.limits.segment_bytes);
        if !self.space.lock().has_space_for_spare() || self.pool.get_segment_count() >= SPARE_SEGMENT_COUNT {
            return Ok(false);
        }
        // After a failure the log allocates by itself, and reports any error that persists.
        if self.directory.create_file(SPARE_SEGMENT_NAME)?.allocate_bytes(length).is_err() {
            return self.remove_spare_segment().map(|()| false);
        }
        let is_added = self.add_spare_segment(length)?;
        self.pool.flush_names()?;
        Ok(is_added)
    }
}
