//! Allocates the next segments of a fast log in advance.
//!
//! Where flushes are short, the serial write stage limits a target, and allocating is most of its work. See
//! `journal/write-path.md`.

use std::io;

use crate::disk::Engine;

/// A segment has this name until it is allocated.
pub const SPARE_SEGMENT_NAME: &str = "spare-segment";
/// One is ready while the other is being allocated.
const SPARE_SEGMENT_COUNT: u64 = 2;
/// A target with less space leaves it to the log and to compaction.
const MIN_UNRESERVED_SEGMENT_COUNT: u64 = 16;

impl Engine {
    /// Adds one empty segment to the pool, and returns `false` if there are enough or there is no space.
    pub fn preallocate_segment(&self) -> io::Result<bool> {
        let (_state, length) = (self.reclamation.lock(), self.limits.segment_bytes);
        let space = self.space.lock();
        let has_space = space.has_space_for_pool()
            && space.get_unreserved_bytes() >= (MIN_UNRESERVED_SEGMENT_COUNT * length) as i64;
        drop(space);
        if !has_space || self.pool.get_segment_count() >= SPARE_SEGMENT_COUNT {
            return Ok(false);
        }
        // After a failure the log allocates by itself, and reports any error that persists.
        let is_added = self.directory.create_file(SPARE_SEGMENT_NAME)?.allocate_bytes(length).is_ok()
            && self.pool.add_file(SPARE_SEGMENT_NAME)?;
        if is_added {
            self.space.lock().pool_bytes += length as i64;
            self.pool.flush_names()?;
        } else {
            self.directory.remove_file(SPARE_SEGMENT_NAME)?;
        }
        self.refresh_file_system_usage()?;
        Ok(is_added)
    }
}
