//! Cluster-wide `fcntl` and `flock` locks.

use std::ops::Range;
use std::sync::atomic::Ordering;
use std::time::Duration;

use fuser::{Errno, FileHandle};
use stripefs_client::{Error, FileError, FileLock, LockKind, LockRequest};
use stripefs_layout::MAX_FILE_SIZE;
use stripefs_protocol::timing::UNREACHABLE_TIMEOUT;
use tokio::sync::watch;

use super::{FileSystem, Result};
use crate::convert::to_errno;
use crate::handles::OpenFile;
use crate::kernel_inode::find_distance_from_end;
use crate::lock_waits::LockWait;
use crate::request::Caller;
use crate::request_buffers::RequestBuffers;

/// The kernel's last offset of a lock that covers any growth of the file.
const MAX_LOCK_OFFSET: u64 = i64::MAX as u64;
const OUTAGE_POLL_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) fn to_lock_range(first_offset: u64, last_offset: u64) -> Range<u64> {
    first_offset..if last_offset >= MAX_LOCK_OFFSET { u64::MAX } else { last_offset + 1 }
}

/// Returns the first and the last offset.
pub(crate) fn to_fuse_lock_range(range: &Range<u64>) -> (u64, u64) {
    (range.start.min(MAX_LOCK_OFFSET), range.end.saturating_sub(1).min(MAX_LOCK_OFFSET))
}

fn to_lock_errno(error: Error) -> Errno {
    match error {
        // `EAGAIN` would claim a conflict.
        Error::Unreachable { .. } => Errno::ENOLCK,
        error => to_errno(error),
    }
}

/// Orders a lock request behind the releases of descriptors that this mount's programs have already closed.
struct ReleaseBarrier {
    pending_count: watch::Receiver<usize>,
    is_soft: bool,
}

impl ReleaseBarrier {
    fn new(open_file: &OpenFile, is_soft: bool) -> Self {
        Self { pending_count: open_file.inode.pending_release_count.subscribe(), is_soft }
    }

    async fn wait_for_releases(&mut self) -> Result<()> {
        // The handle keeps the sender alive.
        let wait = async { _ = self.pending_count.wait_for(|count| *count == 0).await };
        if self.is_soft {
            return tokio::time::timeout(UNREACHABLE_TIMEOUT, wait).await.map_err(|_| Errno::ENOLCK);
        }
        wait.await;
        Ok(())
    }

    /// The request may have overtaken a release on another session thread. Waits for that release, and returns whether
    /// there may have been one. Only a request that has found a conflict bears this cost.
    async fn wait_for_overtaken_release(&mut self, buffers: &RequestBuffers) -> Result<bool> {
        buffers.wait_for_read_releases().await;
        let has_release = self.pending_count.has_changed().unwrap_or(false);
        self.wait_for_releases().await.map(|()| has_release)
    }
}

/// Converts a range that the kernel has computed from an inflated size.
async fn deflate_range(caller: &Caller, open_file: &OpenFile, request: LockRequest) -> Result<LockRequest> {
    let Range { start, end } = request.range;
    if start <= MAX_FILE_SIZE || !open_file.inode.has_been_inflated() {
        return Ok(request);
    }
    // Only the call's `l_start` tells whether `start` is absolute.
    let relative_start =
        Box::pin(caller.get_thread().find_relative_lock_start()).await.ok_or(Errno::ENOLCK)?;
    let Some(origin_distance) = start.checked_sub_signed(relative_start).and_then(find_distance_from_end)
    else {
        return Ok(request);
    };
    let size = open_file.file.get_size().await.map_err(|_| Errno::ENOLCK)?;
    let true_start = size.checked_add_signed(origin_distance + relative_start).ok_or(Errno::EINVAL)?;
    let true_end = if end == u64::MAX { end } else { true_start + (end - start) };
    Ok(LockRequest { range: true_start..true_end, ..request })
}

impl FileSystem {
    pub(crate) async fn test_lock(
        &self,
        caller: &Caller,
        handle: FileHandle,
        request: LockRequest,
        buffers: &RequestBuffers,
    ) -> Result<Option<FileLock>> {
        let open_file = self.files.get(handle)?;
        let mut barrier = ReleaseBarrier::new(&open_file, self.options.is_soft);
        barrier.wait_for_releases().await?;
        let request = deflate_range(caller, &open_file, request).await?;
        let conflict = open_file.file.test_lock(request.clone()).await.map_err(to_lock_errno)?;
        if conflict.is_some() && barrier.wait_for_overtaken_release(buffers).await? {
            return open_file.file.test_lock(request).await.map_err(to_lock_errno);
        }
        Ok(conflict)
    }

    /// Any signal ends a wait with `EINTR`, as on a local file system.
    pub(crate) async fn set_lock(
        &self,
        caller: &Caller,
        handle: FileHandle,
        request: LockRequest,
        waits: bool,
        buffers: &RequestBuffers,
    ) -> Result<()> {
        let open_file = self.files.get(handle)?;
        let waits = waits && request.kind != LockKind::Unlock;
        let mut barrier = ReleaseBarrier::new(&open_file, self.options.is_soft);
        let prepare_request = async {
            barrier.wait_for_releases().await?;
            open_file.inode.has_had_locks.store(true, Ordering::SeqCst);
            let request = deflate_range(caller, &open_file, request).await?;
            if request.kind != LockKind::Exclusive {
                // The next holder must see the stores through this mount's mappings. A shared lock can be a downgrade.
                open_file.inode.write_back_stores(0..u64::MAX).await;
            }
            Ok::<_, Errno>(request)
        };
        let wait_for_interrupt = async {
            caller.wait_for_interrupt().await;
            // Without an outage the preparation ends, and a periodic signal would only restart it forever.
            loop {
                tokio::time::sleep(OUTAGE_POLL_INTERVAL).await;
                if self.client.is_in_outage()
                    || self.client.is_file_in_outage(open_file.file.get_id())
                    || open_file.inode.has_deferred_pages()
                {
                    return;
                }
            }
        };
        let request = tokio::select! {
            biased;
            result = prepare_request => result?,
            () = wait_for_interrupt, if waits => return Err(Errno::EINTR),
        };
        let result = if waits {
            let wait = LockWait::new(caller, open_file.file.get_id(), handle.0, &request);
            let result = open_file.file.wait_for_lock(request, caller.wait_for_interrupt());
            self.lock_waits.run_wait(caller, wait, result).await
        } else {
            let result = open_file.file.set_lock(request.clone()).await;
            let is_refused = matches!(result, Err(Error::File(FileError::WouldBlock)));
            if is_refused && barrier.wait_for_overtaken_release(buffers).await? {
                open_file.file.set_lock(request).await
            } else {
                result
            }
        };
        result.map_err(to_lock_errno)
    }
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
