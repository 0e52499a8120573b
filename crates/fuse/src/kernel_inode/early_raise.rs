//! Raises the kernel's size before the reply to a change that has extended the file.
//!
//! The caller would do that at an unknown time, or never, and a truncate or `fallocate` would then zero the pages after
//! the old size. If the kernel has the size already, it changes no page. So the mount drops the old last page itself.

use std::io;
use std::sync::Arc;

use tokio::time::{sleep, timeout};

use super::KernelInode;
use super::growth::SIZE_POLL_INTERVAL;
use super::invalidation::LOCKED_PAGE_TIMEOUT;
use super::state::{CacheState, EarlyRaise, LOCK_TIMEOUT, PARK_TIMEOUT};

/// Bounds the threads of one file whose notification has raised the size, and waits for a page.
const MAX_DETACHED_RAISE_COUNT: usize = 16;

impl KernelInode {
    /// Runs the raise that `begin_raise` returns, for a write, an allocation or a copy that ends at `end`.
    pub(super) async fn raise_for_extension(
        self: &Arc<Self>,
        end: u64,
        begin_raise: impl Fn(&mut CacheState) -> Option<EarlyRaise>,
    ) {
        self.run_unless_queue_is_full(self.prepare_extension(end)).await;
        let exposed_range = self.state.lock().find_exposed_range(end);
        self.invalidate_exposed_pages(exposed_range.clone()).await;
        let begin_raise = |state: &mut CacheState| {
            begin_raise(state).map(|raise| (raise, state.find_exposed_range(raise.size)))
        };
        let Some((raise, range)) = self.run_after_truncations(end, begin_raise).await else { return };
        self.run_early_raise(raise).await;
        // A refresh may have lowered the size since that invalidation, or a write-back may have zeroed the page.
        if range != exposed_range || self.may_get_stores() {
            self.invalidate_exposed_pages(Some(raise.old_size.min(raise.size - 1)..raise.size)).await;
        }
    }

    pub(super) async fn run_early_raise(self: &Arc<Self>, raise: EarlyRaise) {
        // The task ends the raise even if this request is interrupted. The notification can block whatever the handles
        // are, because `posix_fadvise` reads pages through a write-only one too.
        _ = tokio::spawn(self.clone().raise_beside_pages(raise)).await;
    }

    /// Runs the result of [`CacheState::begin_measured_raise`].
    pub(super) async fn run_measured_raise(self: Arc<Self>, raise: EarlyRaise) {
        self.run_early_raise(raise).await;
        self.start_last_page_drop(raise.old_size);
    }

    fn check_raise(&self, EarlyRaise { size, .. }: EarlyRaise, result: io::Result<()>) -> bool {
        result
            .inspect_err(
                |error| tracing::warn!(file = %self.file, size, "cannot raise the kernel's size: {error}"),
            )
            .is_ok()
    }

    /// The notification sets the size, and may then wait for a page until after the reply.
    async fn raise_beside_pages(self: Arc<Self>, raise: EarlyRaise) {
        let raised_range = self.list_range(|pages| &mut pages.raised_ranges, raise.old_size..u64::MAX);
        let end_raise = |has_succeeded| {
            // A read may have passed its check of `raised_ranges` just before the first call.
            self.expose_bytes(raise.old_size);
            self.change_state(|state| state.end_early_raise(raise, has_succeeded));
            drop(raised_range);
        };
        self.expose_bytes(raise.old_size);
        // The read that has locked the page may be waiting for the end of an outage.
        let may_be_blocked =
            self.state.lock().may_be_inflated() && !self.pages.lock().locked_ranges.is_empty();
        if may_be_blocked && self.query_cached_size().await >= Some(raise.size) {
            return end_raise(true);
        }
        let mut notification = Box::pin(self.send_size(raise.size));
        let has_succeeded = tokio::select! {
            biased;
            result = &mut notification => return end_raise(self.check_raise(raise, result)),
            has_succeeded = self.wait_for_blocked_raise(raise) => has_succeeded,
        };
        let is_excess = {
            let count = &mut self.pages.lock().detached_raise_count;
            *count += 1;
            *count > MAX_DETACHED_RAISE_COUNT
        };
        let inode = self.clone();
        let mut notification = Box::pin(async move {
            _ = notification.await;
            inode.pages.lock().detached_raise_count -= 1;
        });
        end_raise(has_succeeded);
        // The kernel can send no write-back before the reply to a truncate.
        let must_wait = is_excess && !self.state.lock().has_truncate();
        if must_wait && self.run_unless_queue_is_full(&mut notification).await.is_some() {
            self.change_state(|state| state.record_overtaken_step(raise.size));
        } else {
            self.detach_raise(raise.size, notification);
        }
    }

    /// Returns true once the kernel shows the size of `raise` while a request has locked a page, and false if it may never.
    async fn wait_for_blocked_raise(self: &Arc<Self>, raise: EarlyRaise) -> bool {
        loop {
            // A write-back that a truncate holds locks a page without a request.
            self.wait_for_pages(|pages| !pages.locked_ranges.is_empty() || pages.may_have_dirty_pages())
                .await;
            sleep(SIZE_POLL_INTERVAL).await;
            match self.query_cached_size().await {
                Some(size) if size >= raise.size => return true,
                Some(_) if !self.state.lock().is_raise_undone(raise) => {}
                _ => return false,
            }
        }
    }

    /// Precedes the reply to a truncate with `size`, whose request had `requested_size`.
    pub(super) async fn prepare_truncate_reply(self: &Arc<Self>, requested_size: u64, size: u64) {
        let known_size = self.state.lock().get_exact_size();
        let old_size = match known_size {
            None if self.is_open() => self.query_cached_size().await.or(self.state.lock().get_min_size()),
            size => size,
        };
        let raised_size = old_size.filter(|old_size| *old_size < size && self.is_open());
        if let Some(old_size) = raised_size {
            let raise = self.change_state(|state| state.begin_truncate_raise(old_size, size));
            self.run_early_raise(raise).await;
        }
        // If another mount has extended the file again, the kernel may find its size unchanged, and drop no page.
        let cut_offset = (requested_size < size).then_some(requested_size);
        let Some(start) = raised_size.into_iter().chain(cut_offset).min().filter(|_| self.has_leased_pages())
        else {
            return;
        };
        self.pages.lock().truncate_invalidation_count += 1;
        let inode = self.clone();
        let mut invalidation = tokio::spawn(async move {
            inode.invalidate_pages(start..u64::MAX).await;
            inode.pages.lock().truncate_invalidation_count -= 1;
            inode.state_change.notify_waiters();
        });
        // The kernel sends no write-back before the reply, and a program can dirty a page at any time.
        let may_have_dirty_pages = || self.pages.lock().may_have_dirty_pages();
        if cut_offset.is_none() {
            if !may_have_dirty_pages() {
                _ = timeout(LOCK_TIMEOUT, invalidation).await;
            }
            return;
        }
        while timeout(LOCKED_PAGE_TIMEOUT, &mut invalidation).await.is_err() {
            if may_have_dirty_pages() {
                return tokio::select! {
                    _ = invalidation => {}
                    // There are too few threads for thousands of dirty pages.
                    _ = timeout(4 * PARK_TIMEOUT, self.drop_or_lock_pages()) => {}
                };
            }
        }
    }

    /// Precedes the acknowledgement of a new size, which would expose the zeros of an old last page.
    pub(super) async fn wait_for_truncate_invalidations(&self) {
        self.wait_for_pages(|pages| pages.truncate_invalidation_count == 0).await;
    }
}
