//! Keeps the stores to the pages that a `copy_file_range` touches.
//!
//! After a successful reply the kernel discards those whole pages, even if they are dirty. After `EOPNOTSUPP` it copies
//! with ordinary writes instead.

use std::ops::Range;
use std::sync::Arc;

use fuser::Errno;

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
    pub(crate) fn prepare_copy_reply(&self, range: Range<u64>) -> Result<()> {
        let mut pages = self.pages.lock();
        if has_partial_page(&range) {
            if pages.has_writable_mapping() {
                return Err(Errno::EOPNOTSUPP);
            }
            pages.has_unfinished_copy = true;
        }
        Ok(())
    }

    /// Follows any later acquisition of the inode lock, which a copy holds until it has discarded the pages.
    pub(super) fn record_copy_end(&self) {
        if std::mem::take(&mut self.pages.lock().has_unfinished_copy) {
            self.state_change.notify_waiters();
        }
    }

    /// Follows the addition of a handle, and precedes the reply to its open.
    pub(crate) async fn wait_for_copy_end(self: &Arc<Self>) {
        let pass_inode_lock = async {
            if let Ok(call) = self.build_passive_call().await
                && let Err(error) = self.context.connection.pass_inode_lock(call).await
            {
                tracing::debug!(file = %self.file, "cannot wait for the end of a copy: {error}");
            }
            self.record_copy_end();
        };
        tokio::select! {
            biased;
            () = self.wait_for_pages(|pages| !pages.has_unfinished_copy || !pages.has_writable_mapping()) => {}
            () = pass_inode_lock => {}
        }
    }
}
