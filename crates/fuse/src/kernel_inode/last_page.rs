//! Lets a refresh end without the cluster.
//!
//! Its call waits for the reads of the pages from its size on, and until it returns that size cannot rise (see `truncation`).
//! If it outlasted the lease, the kernel would keep that size after later writes have returned. So a refresh fetches the
//! last page first, and such reads are answered from that.

use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use fuser::Errno;
use parking_lot::Mutex;
use stripefs_client::Bytes;
use stripefs_layout::intersect_ranges;
use tokio::time::{sleep, timeout};

use super::invalidation::LOCKED_PAGE_TIMEOUT;
use super::state::PARK_TIMEOUT;
use super::{KernelInode, Result};

pub(super) const REFRESH_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Exists for as long as a refresh or one of its calls runs.
pub(super) struct LastPage {
    /// From a page boundary to the size of the refresh.
    range: Range<u64>,
    fetch_time: Instant,
    /// See [`stripefs_client::PageOrigin::loss_count`].
    loss_count: Option<u64>,
    /// Is `None` during the fetch.
    data: Mutex<Option<Bytes>>,
}

impl KernelInode {
    /// Precedes a refresh to `size`. Slow data delays that refresh only if a read could block it.
    pub(super) async fn fetch_last_page(self: &Arc<Self>, size: u64) -> Option<Arc<LastPage>> {
        if self.state.lock().has_applied_size(size) {
            return None;
        }
        let (reader, page_size) = (self.pages.lock().last_reader.upgrade()?, rustix::param::page_size());
        let start = size - size % page_size as u64;
        let has_locked_page = || self.pages.lock().locked_ranges.iter().any(|locked| locked.end > start);
        let mut fetch = std::pin::pin!(async {
            // Only a program's read may start a restore.
            if !has_locked_page() && reader.file.is_released().await.ok()? {
                return None;
            }
            self.wait_for_deferred_pages(start..size).await;
            let loss_count = reader.file.get_page_loss_count();
            let page = Arc::new(LastPage {
                range: start..size,
                fetch_time: Instant::now(),
                loss_count,
                data: Mutex::default(),
            });
            self.pages.lock().last_page = Arc::downgrade(&page);
            let data = reader.file.read_at(start, (size - start) as usize).await.ok()?;
            *page.data.lock() = Some(data);
            Some(page)
        });
        loop {
            let result = timeout(PARK_TIMEOUT, &mut fetch).await;
            if result.is_ok() || !has_locked_page() {
                self.state.lock().blocked_refresh_size = None;
                return result.ok().flatten();
            }
            let is_covered = self.query_cached_size().await >= Some(size);
            self.change_state(|state| state.blocked_refresh_size = is_covered.then_some(size));
        }
    }

    fn find_last_page(&self, ranges: &[Range<u64>]) -> Option<Arc<LastPage>> {
        let page = self.pages.lock().last_page.upgrade()?;
        ranges.iter().any(|range| !intersect_ranges(range, &page.range).is_empty()).then_some(page)
    }

    /// Follows a change of `range`. A page that was fetched before `known_time` has that change already.
    pub(super) fn discard_last_page(&self, range: &Range<u64>, known_time: Option<Instant>) {
        if self
            .find_last_page(std::slice::from_ref(range))
            .is_some_and(|page| known_time <= Some(page.fetch_time))
        {
            self.pages.lock().last_page = Weak::new();
        }
    }

    /// Follows the arrival of a write-back.
    pub(super) fn update_last_page(&self, range: &Range<u64>, data: &Bytes) {
        let Some(page) = self.find_last_page(std::slice::from_ref(range)) else { return };
        let mut content = page.data.lock();
        if content.is_some() && range.start <= page.range.start && range.end == page.range.end {
            *content = Some(data.slice((page.range.start - range.start) as usize..));
        } else {
            drop(content);
            self.discard_last_page(range, None);
        }
    }

    /// Precedes the invalidation for a recall of `ranges`. It lets a running refresh keep its page.
    pub(super) async fn wait_for_last_page_release(&self, ranges: &[Range<u64>]) {
        let Some(page) = self.find_last_page(ranges).as_ref().map(Arc::downgrade) else { return };
        let start_time = Instant::now();
        while page.strong_count() > 0 {
            if start_time.elapsed() >= PARK_TIMEOUT {
                return self.pages.lock().last_page = Weak::new();
            }
            sleep(REFRESH_POLL_INTERVAL).await;
        }
    }

    /// Returns only once a refresh has waited too long for the page read of `range`, with the result for that read.
    pub(super) async fn read_last_page(self: &Arc<Self>, range: &Range<u64>) -> Result<(Bytes, Option<u64>)> {
        loop {
            sleep(LOCKED_PAGE_TIMEOUT).await;
            let find_page = || {
                let page = self.pages.lock().last_page.upgrade()?;
                (page.range.start < range.end && self.state.lock().has_truncation_before(page.range.end + 1))
                    .then_some(page)
            };
            if find_page().is_none() {
                continue;
            }
            let cached_size = self.query_cached_size().await;
            let Some(page) = find_page().filter(|page| cached_size == Some(page.range.end)) else { continue };
            let Some(mut data) = page.data.lock().clone() else { continue };
            if page.range.end <= range.start {
                data.clear();
            } else if range.end - range.start > rustix::param::page_size() as u64 {
                // The kernel hides the failure of a read-ahead, and then reads single pages.
                return Err(Errno::EIO);
            }
            self.change_state(|state| state.record_end_of_file(range.start + data.len() as u64));
            return Ok((data, page.loss_count));
        }
    }
}
