//! Raises the kernel's size without exposing zeros in the last page.
//!
//! That page has zeros after the size at which it was filled. Since Linux 6.17, a write-back also zeroes it after the
//! kernel's size (`iomap_writeback_handle_eof`), and sends those zeros if the size has risen meanwhile. So the page is
//! dropped before the size rises, and where a program can store to it, no read fills it again in between.
//!
//! During a truncate no dirty page can be dropped, so `exposed_bytes` removes the zeros from its write-back.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use super::KernelInode;
use super::state::{CacheState, LOCK_TIMEOUT};

pub(super) const SIZE_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// Parks the reads of pages after the kernel's size until it is dropped.
pub(super) struct Growth<'a>(&'a Arc<KernelInode>);

impl Drop for Growth<'_> {
    fn drop(&mut self) {
        self.0.pages.lock().growth_offset = None;
        self.0.state_change.notify_waiters();
    }
}

impl Growth<'_> {
    /// Runs `raise`, which sets the size to `size` and then waits for the last page. So the parked reads continue
    /// as soon as the kernel shows that size. Returns `None` if the update must continue without the end of `raise`,
    /// because a read may keep that page until then. The size has risen in that case, unless the update is obsolete.
    pub(super) async fn run_raise<T>(self, size: u64, raise: impl Future<Output = T>) -> Option<T> {
        let inode = self.0;
        let release_reads = async move {
            inode.wait_for_pages(|pages| pages.has_parked_reads()).await;
            if !inode.wait_for_raised_size(size).await {
                return;
            }
            drop(self);
            _ = inode.wait_until(CacheState::has_deferred_size).await;
        };
        tokio::select! {
            biased;
            result = raise => Some(result),
            () = release_reads => None,
        }
    }
}

impl KernelInode {
    /// Drops the pages from `old_size` on. Returns `None` if the size becomes unknown first. Only a step may call it.
    pub(super) async fn begin_growth(self: &Arc<Self>, old_size: u64) -> Option<Growth<'_>> {
        self.pages.lock().growth_offset = Some(old_size);
        let growth = Growth(self);
        self.run_unless_size_is_unknown(self.invalidate_pages(old_size..u64::MAX)).await.map(|()| growth)
    }

    /// Replaces the growth before a refresh from an unknown size to `size`. The kernel would zero the old last page after
    /// its size, where that page can have another mount's write. A notification changes no page.
    pub(super) async fn raise_unknown_size(self: &Arc<Self>, size: u64) {
        let excess_count = self.state.lock().get_excess_count();
        let Some(old_size) = self.query_cached_size().await.filter(|old_size| *old_size < size) else {
            return;
        };
        let raise = self.change_state(|state| {
            state.get_refresh_size(size)?;
            state.begin_measured_raise(old_size, size, excess_count)
        });
        if let Some(raise) = raise {
            return self.clone().run_measured_raise(raise).await;
        }
        self.expose_bytes(old_size);
        self.start_last_page_drop(old_size);
    }

    /// Follows [`Self::expose_bytes`], after which a store of zero to those bytes counts only once the page is refilled.
    pub(super) fn start_last_page_drop(self: &Arc<Self>, old_size: u64) {
        let inode = self.clone();
        tokio::spawn(async move { inode.invalidate_pages(old_size..old_size + 1).await });
    }

    /// Follows the start of a raise. Returns true once the kernel has `size`, and false if the update becomes obsolete.
    async fn wait_for_raised_size(self: &Arc<Self>, size: u64) -> bool {
        let mut send_time = Instant::now();
        while self.has_cached_size_below(size).await {
            if !self.state.lock().has_update() {
                return false;
            }
            // A short read or a late forced reply may have lowered the size again.
            if send_time.elapsed() >= LOCK_TIMEOUT {
                send_time = Instant::now();
                self.detach_raise(size, self.send_size(size));
            }
            tokio::time::sleep(SIZE_POLL_INTERVAL).await;
        }
        true
    }

    pub(super) async fn wait_for_cached_size(self: &Arc<Self>, size: u64) {
        while self.has_cached_size_below(size).await {
            tokio::time::sleep(SIZE_POLL_INTERVAL).await;
        }
    }

    async fn has_cached_size_below(self: &Arc<Self>, size: u64) -> bool {
        self.query_cached_size().await.is_some_and(|cached_size| cached_size < size)
    }

    /// Raises the size to that of a refresh whose calls do not return, and returns whether it has done so.
    ///
    /// Linux 7.3 waits for the old last page before it applies attributes with a larger size. The read that has locked
    /// that page may be waiting for this refresh. A notification sets the size first.
    pub(super) async fn raise_for_blocked_refresh(self: &Arc<Self>, queried_size: u64) -> bool {
        let size = self.state.lock().get_refresh_size(queried_size);
        let Some(size) = size.filter(|_| !self.pages.lock().locked_ranges.is_empty()) else { return false };
        if !self.has_cached_size_below(size).await || self.state.lock().get_refresh_size(size).is_none() {
            return false;
        }
        self.detach_raise(size, self.send_size(size));
        self.wait_for_raised_size(size).await
    }

    /// Precedes each fetch of a page read. A later growth waits for that read, and then drops its pages.
    pub(super) async fn wait_for_growth(&self, range: &Range<u64>) {
        // The check is repeated once the read is no longer parked, because an invalidation omits a parked one.
        while self.pages.lock().is_growing_into(range) {
            let _parked_range = self.park_range(range.clone());
            self.wait_for_pages(|pages| !pages.is_growing_into(range)).await;
        }
    }

    /// Precedes whatever lets the kernel zero a cached page from `offset` on, and send those zeros.
    pub(super) fn expose_bytes(&self, offset: u64) {
        self.pages.lock().expose_bytes(&self.context.store, offset);
    }

    /// Precedes an early raise to `end`. If a program can store to the last page, an update raises the size instead.
    pub(super) async fn prepare_extension(self: &Arc<Self>, end: u64) {
        if !self.pages.lock().has_writable_mapping() {
            return;
        }
        let page_size = rustix::param::page_size() as u64;
        let version = self.change_state(|state| {
            let ends_within_page = !state.get_min_size()?.is_multiple_of(page_size);
            (state.has_pages() && ends_within_page).then(|| state.prepare_read_reply(end))?
        });
        if let Some(version) = version {
            // The change is stored, and a failed update is repeated.
            _ = self.wait_until(|state| state.is_acknowledged(version) || !state.has_handles()).await;
        }
    }
}
