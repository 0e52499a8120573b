//! Keeps the stores to the pages that a `copy_file_range` touches.
//!
//! After a successful reply the kernel discards those whole pages, even if they are dirty. After `EOPNOTSUPP` it copies
//! with ordinary writes instead.

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use fuser::Errno;

use super::state::{CacheState, Call, ReplyKind};
use super::{KernelInode, Result};

fn has_partial_page(range: &Range<u64>) -> bool {
    !range.is_empty() && !(range.start | range.end).is_multiple_of(rustix::param::page_size() as u64)
}

impl KernelInode {
    /// Fails if a program could store to a page of `range` before the copy to it has returned.
    pub(crate) fn check_copy(&self, range: Range<u64>) -> Result<()> {
        let is_exposed = has_partial_page(&range) || self.has_leased_pages();
        if is_exposed && self.pages.lock().has_writable_mapping() { Err(Errno::EOPNOTSUPP) } else { Ok(()) }
    }

    /// Precedes the reply to a copy to `range`. It fails if an `O_RDWR` handle was opened during that copy.
    pub(crate) fn prepare_copy_reply(&self, range: Range<u64>, call: Call) -> Result<()> {
        if range.is_empty() {
            return Ok(());
        }
        // In this order, each open either fails the check or waits.
        self.state.lock().record_reply(ReplyKind::Copy, call, Instant::now());
        self.check_copy(range)
    }

    /// Follows the addition of a handle, and precedes the reply to its open.
    pub(crate) async fn wait_for_copy_end(self: &Arc<Self>) {
        self.wait_for_evidence(CacheState::delays_open_reply).await;
    }
}
