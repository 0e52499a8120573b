//! Records what an open learns about the file.

use std::time::Instant;

use super::{CacheState, PARK_TIMEOUT};

impl CacheState {
    /// Records the reply to `CREATE`, which is forced. Another name or thread may have opened the file before.
    pub(crate) fn record_creation(&mut self, size: u64) {
        if self.has_handles() {
            self.is_size_unknown |= std::mem::take(&mut self.is_inflated);
            self.request_update();
        }
        self.pending_creation_count += 1;
        self.record_sent_size(size);
        self.widen_size(size);
    }

    pub(crate) fn record_applied_creation(&mut self) {
        self.pending_creation_count -= 1;
        if self.pending_creation_count == 0 && self.inflation_deadline.take().is_some() {
            self.users.has_concurrent_writers |= self.has_handles();
        }
    }

    /// Records that many other mounts have the file open for writing.
    pub(crate) fn record_remote_writers(&mut self, now: Instant) {
        match self.pending_creation_count {
            0 => self.users.has_concurrent_writers = true,
            _ => _ = self.inflation_deadline.get_or_insert(now + PARK_TIMEOUT),
        }
    }
}
