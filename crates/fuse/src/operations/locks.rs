//! Cluster-wide `fcntl` and `flock` locks.

use std::ops::Range;

use fuser::{Errno, FileHandle};
use stripefs_client::{FileLock, LockKind, LockRequest};

use super::refresh::{DescriptorOwner, refresh_kernel_cache};
use super::{FileSystem, Result};
use crate::convert::to_errno;
use crate::handles::OpenFile;
use crate::lock_waits::LockWait;
use crate::request::Caller;

/// The kernel's last offset of a lock that covers any growth of the file.
const MAX_LOCK_OFFSET: u64 = i64::MAX as u64;

pub(crate) fn to_lock_range(first_offset: u64, last_offset: u64) -> Range<u64> {
    first_offset..if last_offset >= MAX_LOCK_OFFSET { u64::MAX } else { last_offset + 1 }
}

/// Returns the first and the last offset.
pub(crate) fn to_fuse_lock_range(range: &Range<u64>) -> (u64, u64) {
    (range.start.min(MAX_LOCK_OFFSET), range.end.saturating_sub(1).min(MAX_LOCK_OFFSET))
}

/// Waits for the releases of descriptors that this mount's programs have already closed.
async fn wait_for_pending_releases(open_file: &OpenFile) {
    // The handle keeps the sender alive.
    let _ = open_file.inode.pending_release_count.subscribe().wait_for(|count| *count == 0).await;
}

/// Converts a range that the kernel has computed from an inflated size.
fn deflate_range(open_file: &OpenFile, request: LockRequest) -> LockRequest {
    let [start, end] =
        [request.range.start, request.range.end].map(|offset| open_file.inode.deflate_offset(offset));
    LockRequest { range: start..end, ..request }
}

impl FileSystem {
    pub(crate) async fn test_lock(
        &self,
        handle: FileHandle,
        request: LockRequest,
    ) -> Result<Option<FileLock>> {
        let open_file = self.files.get(handle)?;
        wait_for_pending_releases(&open_file).await;
        open_file.file.test_lock(deflate_range(&open_file, request)).await.map_err(to_errno)
    }

    /// Any signal ends a wait with `EINTR`, as on a local file system.
    pub(crate) async fn set_lock(
        &self,
        caller: &Caller,
        handle: FileHandle,
        request: LockRequest,
        waits: bool,
    ) -> Result<()> {
        let open_file = self.files.get(handle)?;
        wait_for_pending_releases(&open_file).await;
        open_file.inode.record_lock();
        let request = deflate_range(&open_file, request);
        let is_unlock = request.kind == LockKind::Unlock;
        if is_unlock {
            // The next holder must see the stores through this mount's mappings.
            open_file.inode.invalidate_pages().await;
        }
        let result = if waits && !is_unlock {
            let wait = LockWait::new(caller, open_file.file.get_id(), handle.0, &request);
            let result = open_file.file.wait_for_lock(request, caller.wait_for_interrupt());
            self.lock_waits.run_wait(caller, wait, result).await
        } else {
            open_file.file.set_lock(request).await
        };
        result.map_err(|error| match error {
            // `EAGAIN` would claim a conflict.
            stripefs_client::Error::Unreachable { .. } => Errno::ENOLCK,
            error => to_errno(error),
        })?;
        if !is_unlock
            && let Err(error) = refresh_for_holder(&open_file, self.get_descriptor_owner(caller)).await
        {
            tracing::warn!(file = %open_file.file.get_id(), "the kernel's size may be stale under a lock: {error}");
        }
        Ok(())
    }
}

/// Lets mappings, `sendfile`, `copy_file_range` and asynchronous reads see what the lock's previous holder wrote.
async fn refresh_for_holder(open_file: &OpenFile, holder: DescriptorOwner) -> stripefs_client::Result<()> {
    let OpenFile { file, inode, .. } = open_file;
    let size = file.get_size().await?;
    if inode.has_cache_dependent_readers() {
        refresh_kernel_cache(open_file, size, holder).await;
    }
    holder.raise_size(file.get_id(), inode, size).await;
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lock_ranges_round_trip() {
        assert_eq!(to_lock_range(5, 5), 5..6);
        assert_eq!(to_lock_range(5, MAX_LOCK_OFFSET), 5..u64::MAX);
        for (first, last) in [(0, 0), (5, 9), (5, MAX_LOCK_OFFSET), (MAX_LOCK_OFFSET, MAX_LOCK_OFFSET)] {
            assert_eq!(to_fuse_lock_range(&to_lock_range(first, last)), (first, last));
        }
    }
}
