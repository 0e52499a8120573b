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

use super::state::{CacheState, LOCK_TIMEOUT, Release, SizeMeasurement};
use super::{KernelInode, Result};
use crate::inspection::Thread;

const FIRST_POLL_DELAY: Duration = Duration::from_millis(5);
const POLL_BACKOFF: Backoff = Backoff::new(FIRST_POLL_DELAY, LOCK_TIMEOUT);

impl KernelInode {
    /// Returns once a read of `range` may end the file. It has found `data_length` bytes, and must fetch them again.
    /// `park_time` is the start of its first wait.
    pub(super) async fn park_read(
        self: &Arc<Self>,
        range: Range<u64>,
        data_length: usize,
        park_time: Instant,
    ) -> Result<Release> {
        let data_end = range.start + data_length as u64;
        let end = Some(data_end).filter(|end| *end < range.end);
        let _parked_range = self.park_range(range);
        let mut delay = FIRST_POLL_DELAY;
        loop {
            // Linux 7.3 waits for the last page before it applies an extension, and refuses each refresh meanwhile.
            if end.is_some_and(|end| end < self.state.lock().get_overtaken_extension_end()) {
                return Ok(Release::BlockedCaller);
            }
            let is_current = |state: &CacheState| !state.may_be_too_large();
            if let Ok(result) = timeout(delay, self.wait_until(is_current)).await {
                return result.map(|()| Release::CurrentSize);
            }
            delay = POLL_BACKOFF.increase_delay(delay);
            // The update may be unable to end, although the kernel's size is no longer too large.
            let excess_count = self.state.lock().get_excess_count();
            let cached_size = self.query_cached_size().await;
            let (file_size, _) = self.query_file_size().await?;
            let measurement = SizeMeasurement { cached_size, file_size, excess_count };
            let (mut state, data_end) = (self.state.lock(), data_end.min(file_size));
            let Some(release) = state.find_release(measurement, park_time, Instant::now()) else { continue };
            if data_length == 0 || !state.would_omit_stores(release, data_end) {
                return Ok(release);
            }
            // The update may be unable to raise the size, or be waiting for this read's page.
            if let Some(raise) =
                cached_size.and_then(|size| state.begin_measured_raise(size, data_end, excess_count))
            {
                tokio::spawn(self.clone().run_measured_raise(raise));
            }
        }
    }
}

/// Decides on a read that has found only `data_length` bytes of `range`, and cannot wait for the true size.
pub(super) async fn check_short_read(caller: Thread, range: Range<u64>, data_length: usize) -> Result<()> {
    // The kernel hides the failure of a read-ahead, and reads the page again. A mapping expects zeros in the last page
    // and a fault after it, but `sendfile` would copy those zeros. Programs repeat that call after `EINTR`, and take `EAGAIN`
    // for a full socket.
    let is_read_ahead = range.end - range.start > rustix::param::page_size() as u64;
    let must_fail = is_read_ahead || data_length == 0 || caller.is_in_splice().await != Some(false);
    if must_fail { Err(Errno::EINTR) } else { Ok(()) }
}
