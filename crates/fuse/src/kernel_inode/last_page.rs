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
    /// See [`stripefs_client::PageOrigin::loss_count`].
    loss_count: Option<u64>,
    content: Mutex<Content>,
}

#[derive(Default)]
struct Content {
    /// Is `None` during the fetch.
    data: Option<Vec<u8>>,
    /// The offsets and the data of the write-backs that `data` may lack.
    write_backs: Vec<(u64, Bytes)>,
    /// The number of calls in the kernel that depend on the page.
    user_count: usize,
    /// A change waits for the page's release, so the refresh starts no further call with it.
    is_outdated: bool,
}

/// A call of the refresh.
pub(super) struct LastPageUser(Arc<LastPage>);

impl Drop for LastPageUser {
    fn drop(&mut self) {
        self.0.content.lock().user_count -= 1;
    }
}

impl LastPage {
    /// Returns `None` if the refresh must fetch the page again.
    pub(super) fn add_user(self: &Arc<Self>) -> Option<LastPageUser> {
        let mut content = self.content.lock();
        (!content.is_outdated).then(|| {
            content.user_count += 1;
            LastPageUser(self.clone())
        })
    }

    /// Returns whether a call depends on the page.
    fn mark_outdated(&self) -> bool {
        let mut content = self.content.lock();
        content.is_outdated = true;
        content.user_count > 0
    }

    fn apply_write_backs(&self, content: &mut Content) {
        let Some(page) = &mut content.data else { return };
        for (offset, data) in content.write_backs.drain(..) {
            let bytes = data.iter().skip((self.range.start - offset) as usize);
            page.iter_mut().zip(bytes).for_each(|(old, new)| *old = *new);
        }
    }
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
            let page = Arc::new(LastPage { range: start..size, loss_count, content: Mutex::default() });
            self.pages.lock().last_page = Arc::downgrade(&page);
            let data = reader.file.read_at(start, (size - start) as usize).await.ok()?;
            let mut content = page.content.lock();
            content.data = Some(data.into());
            page.apply_write_backs(&mut content);
            drop(content);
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

    /// Follows a change of `range` that cannot wait for the page's release.
    pub(super) fn discard_last_page(&self, range: &Range<u64>) {
        if let Some(page) = self.find_last_page(std::slice::from_ref(range)) {
            page.mark_outdated();
            self.pages.lock().last_page = Weak::new();
        }
    }

    /// Follows this mount's truncate to `size`.
    pub(super) fn truncate_last_page(&self, size: u64) {
        let range = size..u64::MAX;
        let Some(page) = self.find_last_page(std::slice::from_ref(&range)) else { return };
        page.mark_outdated();
        let length = size.saturating_sub(page.range.start) as usize;
        let mut content = page.content.lock();
        match &mut content.data {
            Some(data) => data.truncate(length),
            None => self.pages.lock().last_page = Weak::new(),
        }
    }

    /// Follows the arrival and the end of a write-back, which begins at a page boundary.
    pub(super) fn update_last_page(&self, offset: u64, data: &Bytes) {
        let range = offset..offset.saturating_add(data.len() as u64);
        let Some(page) = self.find_last_page(std::slice::from_ref(&range)) else { return };
        let mut content = page.content.lock();
        content.write_backs.push((offset, data.clone()));
        page.apply_write_backs(&mut content);
    }

    /// Follows the commit of this mount's change of `range`, and precedes its invalidation.
    pub(super) async fn wait_for_unchanged_last_page(&self, range: &Range<u64>) {
        let ranges = std::slice::from_ref(range);
        // Boxed to keep the future of a write small.
        if self.find_last_page(ranges).is_some()
            && Box::pin(self.run_unless_queue_is_full(self.wait_for_last_page_release(ranges)))
                .await
                .is_none()
        {
            self.discard_last_page(range);
        }
    }

    /// Precedes the invalidation for a change of `ranges`. The calls of a running refresh keep their page, with which
    /// they end without a server.
    pub(super) async fn wait_for_last_page_release(&self, ranges: &[Range<u64>]) {
        let Some(page) = self.find_last_page(ranges).as_ref().map(Arc::downgrade) else { return };
        let start_time = Instant::now();
        while page.upgrade().is_some_and(|page| start_time.elapsed() < PARK_TIMEOUT || page.mark_outdated()) {
            sleep(REFRESH_POLL_INTERVAL).await;
        }
        let mut pages = self.pages.lock();
        if pages.last_page.ptr_eq(&page) {
            pages.last_page = Weak::new();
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
            let Some(mut data) = page.content.lock().data.clone().map(Bytes::from) else { continue };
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn outdated_page_stays_with_its_calls_and_gets_no_further_one() {
        let page = Arc::new(LastPage { range: 4..8, loss_count: None, content: Mutex::default() });
        let user = page.add_user().unwrap();
        assert!(page.mark_outdated() && page.add_user().is_none());
        drop(user);
        assert!(!page.mark_outdated());
    }

    #[test]
    fn write_back_during_the_fetch_updates_the_page() {
        let page = LastPage { range: 4..8, loss_count: None, content: Mutex::default() };
        let mut content =
            Content { write_backs: vec![(0, Bytes::from_static(b"ABCDEF"))], ..Content::default() };
        page.apply_write_backs(&mut content);
        content.data = Some(b"efgh".into());
        page.apply_write_backs(&mut content);
        assert_eq!(content.data.unwrap(), b"EFgh");
    }
}
