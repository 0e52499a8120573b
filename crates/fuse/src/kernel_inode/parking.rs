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
use crate::convert::to_errno;
use crate::inspection::Thread;

const FIRST_POLL_DELAY: Duration = Duration::from_millis(5);
const POLL_BACKOFF: Backoff = Backoff::new(FIRST_POLL_DELAY, LOCK_TIMEOUT);

impl KernelInode {
    /// Returns once a read of `range` may end the file. It has found `data_length` bytes, and must fetch them again.
    pub(super) async fn park_read(
        self: &Arc<Self>,
        caller: Thread,
        range: Range<u64>,
        data_length: usize,
    ) -> Result<()> {
        let is_read_ahead = range.end - range.start > rustix::param::page_size() as u64;
        let is_short = (data_length as u64) < range.end - range.start;
        let _parked_range = self.park_range(range);
        let (start_time, mut delay) = (Instant::now(), FIRST_POLL_DELAY);
        loop {
            let is_current = |state: &CacheState| !state.may_be_too_large();
            if let Ok(result) = timeout(delay, self.wait_until(is_current)).await {
                return result;
            }
            delay = POLL_BACKOFF.increase_delay(delay);
            // The update may be unable to end, although the kernel's size is no longer too large.
            let cached_size = self.query_cached_size().await;
            let file_size = self.context.client.get_attributes(self.file).await.map_err(to_errno)?.size;
            let refusal_time = {
                let state = self.state.lock();
                if cached_size.is_some_and(|size| state.stays_within_file(size, file_size)) {
                    return Ok(());
                }
                state.find_blocking_size_change()
            };
            if refusal_time.is_none_or(|time| time.max(start_time).elapsed() < PARK_TIMEOUT) {
                continue;
            }
            // A truncate sets the size before it waits. Another mount's truncate may be running, but has not returned.
            let is_true_size = cached_size.is_none_or(|size| size < INFLATED_SIZE);
            if !is_short || is_true_size && self.state.lock().find_forced_size().is_some() {
                return Ok(());
            }
            tracing::warn!(file = %self.file, cached_size, file_size, "a size change and a page read block each other");
            // The kernel hides the failure of a read-ahead, and reads the page again. A mapping expects zeros in the
            // last page and a fault after it, but `sendfile` would copy those zeros.
            let must_fail = is_read_ahead || data_length == 0 || caller.is_in_splice().await != Some(false);
            return if must_fail { Err(Errno::EIO) } else { Ok(()) };
        }
    }
}
