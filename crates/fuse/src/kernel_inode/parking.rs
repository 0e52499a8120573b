//! Delays a short page read while the kernel's size is too large, because the zeros after its data would be content.
//!
//! The read keeps its pages locked meanwhile, so no step of an update may depend on their release. Only a size change
//! can: after its reply it waits for locked pages, and until it returns the kernel accepts no lower size.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::Errno;
use stripefs_flow::Backoff;
use tokio::time::timeout;

use super::state::{CacheState, INFLATED_SIZE, LOCK_TIMEOUT, PARK_TIMEOUT};
use super::{KernelInode, Result};
use crate::inspection::Thread;

const FIRST_POLL_DELAY: Duration = Duration::from_millis(5);
const POLL_BACKOFF: Backoff = Backoff::new(FIRST_POLL_DELAY, LOCK_TIMEOUT);

impl KernelInode {
    /// Returns once a read of `range` may end the file. It has found `data_length` bytes, and must fetch them again.
    /// The result is the kernel's size, if only that has ended the wait.
    pub(super) async fn park_read(
        self: &Arc<Self>,
        caller: Thread,
        range: Range<u64>,
        data_length: usize,
    ) -> Result<Option<u64>> {
        let is_short = (data_length as u64) < range.end - range.start;
        let _parked_range = self.park_range(range.clone());
        let (start_time, mut delay) = (Instant::now(), FIRST_POLL_DELAY);
        loop {
            // Linux 7.3 waits for the last page before it applies an extension, and refuses each refresh meanwhile.
            let extension_end = self.state.lock().get_overtaken_extension_end();
            if is_short && range.start + (data_length as u64) < extension_end {
                return check_short_read(caller, range, data_length).await.map(|()| None);
            }
            let is_current = |state: &CacheState| !state.may_be_too_large();
            if let Ok(result) = timeout(delay, self.wait_until(is_current)).await {
                return result.map(|()| None);
            }
            delay = POLL_BACKOFF.increase_delay(delay);
            // The update may be unable to end, although the kernel's size is no longer too large.
            let cached_size = self.query_cached_size().await;
            let (file_size, _) = self.query_file_size().await?;
            let refusal_time = {
                let state = self.state.lock();
                if cached_size.is_some_and(|size| state.stays_within_file(size, file_size)) {
                    return Ok(cached_size);
                }
                state.find_blocking_size_change()
            };
            if refusal_time.is_none_or(|time| time.max(start_time).elapsed() < PARK_TIMEOUT) {
                continue;
            }
            // A truncate sets the size before it waits. Another mount's truncate may be running, but has not returned.
            let is_true_size = cached_size.is_none_or(|size| size < INFLATED_SIZE);
            if !is_short || is_true_size && self.state.lock().find_forced_size().is_some() {
                return Ok(None);
            }
            tracing::warn!(file = %self.file, cached_size, file_size, "a size change and a page read block each other");
            return check_short_read(caller, range, data_length).await.map(|()| None);
        }
    }
}

/// Decides on a read that has found only `data_length` bytes of `range`, and cannot wait for the true size.
pub(super) async fn check_short_read(caller: Thread, range: Range<u64>, data_length: usize) -> Result<()> {
    // The kernel hides the failure of a read-ahead, and reads the page again. A mapping expects zeros in the last page
    // and a fault after it, but `sendfile` would copy those zeros. After `EINVAL` its callers use `read`.
    let is_read_ahead = range.end - range.start > rustix::param::page_size() as u64;
    let must_fail = is_read_ahead || data_length == 0 || caller.is_in_splice().await != Some(false);
    if must_fail { Err(Errno::EINVAL) } else { Ok(()) }
}
