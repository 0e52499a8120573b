//! Makes the kernel write back and drop pages.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use futures::future::join_all;
use stripefs_client::ByteChain;
use stripefs_layout::{intersect_ranges, subtract_ranges};
use stripefs_protocol::page_lease::WHOLE_FILE;
use stripefs_protocol::timing::LOST_LEASE_TIMEOUT;
use tokio::sync::Semaphore;

use super::KernelInode;
use super::connection::is_inode_absent;
use super::last_page::REFRESH_POLL_INTERVAL;
use super::page_copies::get_last_serial_number;
use super::pages::ListedRange;
use super::state::{CacheState, PARK_TIMEOUT};
use super::sweep_backlog::CountedSweep;
use super::updates::FAILURE_INTERVAL;

/// A sweep continues after pages that stay locked for this long.
pub(super) const LOCKED_PAGE_TIMEOUT: Duration = Duration::from_millis(50);
/// The kernel handles one page at a time, so a long range is divided among up to this many threads.
const MAX_PART_COUNT: u64 = 8;
const MIN_PART_SIZE: u64 = 4 << 20;

/// One permit for each request that waits for an invalidation of dirty pages. There are fewer than the kernel's
/// background requests, even where `max_user_bgreq` lowers their limit.
static WRITE_BACK_WAITS: Semaphore = Semaphore::const_new(128);

/// Divides `range` at equal distances within `span`, which is a part of it.
fn divide_range(range: Range<u64>, span: Range<u64>) -> Vec<Range<u64>> {
    let part_size = (span.end - span.start).div_ceil(MAX_PART_COUNT).max(1).next_multiple_of(MIN_PART_SIZE);
    let boundaries = span.step_by(part_size as usize).skip(1);
    let starts = [range.start].into_iter().chain(boundaries.clone());
    starts.zip(boundaries.chain([range.end])).map(|(start, end)| start..end).collect()
}

/// The bytes that a call of this mount may change.
#[derive(Clone)]
pub(crate) enum ChangeExtent {
    Range(Range<u64>),
    Append,
    Truncate { size: u64 },
}

impl KernelInode {
    /// Runs `change` after the older stores to its bytes. If it fails or is cancelled, any part of it may be applied.
    /// The kernel then drops no page, and no recall reaches this mount, so this does it before the reply.
    pub(crate) async fn run_change<T, E>(
        self: &Arc<Self>,
        extent: ChangeExtent,
        change: impl Future<Output = Result<T, E>> + Unpin,
    ) -> Result<T, E> {
        let range = match extent {
            ChangeExtent::Range(ref range) => range.clone(),
            ChangeExtent::Append => self.state.lock().get_min_size().unwrap_or(0)..u64::MAX,
            ChangeExtent::Truncate { size } => size..u64::MAX,
        };
        self.wait_for_deferred_pages(range.clone()).await;
        let may_shrink = matches!(extent, ChangeExtent::Truncate { .. });
        let create_cleanup = || Box::pin(self.clone().handle_failed_change(range.clone(), may_shrink));
        let result = self.context.client.run_with_cleanup(self.file, change, || create_cleanup()).await;
        match (&result, may_shrink) {
            // A call of the refresh can wait for a write-back that the truncate holds.
            (Ok(_), true) => self.truncate_last_page(range.start),
            (Err(_), true) => self.discard_last_page(&range),
            (_, false) => self.wait_for_unchanged_last_page(&range).await,
        }
        if result.is_err() {
            create_cleanup().await;
        }
        result
    }

    async fn handle_failed_change(self: Arc<Self>, range: Range<u64>, may_shrink: bool) {
        let version = self.change_state(|state| {
            if may_shrink {
                state.record_unknown_size();
            }
            state.request_update()
        });
        let update = tokio::spawn(async move {
            self.invalidate_pages(range).await;
            // The kernel accepts no lower size before the truncate has its reply.
            if !may_shrink {
                _ = self.wait_for_version(version).await;
            }
        });
        // In an outage the update continues after the reply, and the lease's expiry drops the pages.
        _ = tokio::time::timeout(PARK_TIMEOUT, update).await;
    }

    /// Runs `wait`, with which a read or write waits for an invalidation, unless that could deadlock.
    ///
    /// Asynchronous requests share the kernel's background queue with write-backs. If they filled it while they waited
    /// for a dirty page, the kernel would never send that page.
    pub(super) async fn run_unless_queue_is_full<T>(&self, wait: impl Future<Output = T>) -> Option<T> {
        let may_write_back = self.pages.lock().may_have_dirty_pages();
        let _permit = may_write_back.then(|| WRITE_BACK_WAITS.try_acquire()).transpose().ok()?;
        Some(wait.await)
    }

    /// Drops the pages that a direct write has changed.
    pub(super) async fn invalidate_written_pages(self: &Arc<Self>, range: Range<u64>) {
        if self.run_unless_queue_is_full(self.invalidate_pages(range.clone())).await.is_none() {
            let inode = self.clone();
            tokio::spawn(async move { inode.invalidate_pages(range).await });
        }
    }

    /// Precedes the reply to a direct read of `data`, which can have another mount's change before its recall arrives.
    /// A later store of a stale page's own value would not differ from its copy, and so would never be written.
    pub(crate) async fn invalidate_stale_pages(&self, offset: u64, data: &ByteChain) {
        let (stale_ranges, serial_number) = {
            let pages = self.pages.lock();
            if !pages.has_writable_mapping() {
                return;
            }
            let (mut stale_ranges, mut end) = (Vec::new(), offset);
            for buffer in data.list_buffers() {
                stale_ranges.extend(pages.copies.list_differing_pages(end, buffer));
                end += buffer.len() as u64;
            }
            // A running page read may have fetched its data before that change.
            let running_reads =
                pages.locked_ranges.iter().map(|locked| intersect_ranges(locked, &(offset..end)));
            stale_ranges.extend(running_reads.filter(|range| !range.is_empty()));
            (stale_ranges, get_last_serial_number())
        };
        // Boxed to keep the future of a read small.
        if !stale_ranges.is_empty()
            && Box::pin(self.run_unless_queue_is_full(self.invalidate_ranges(&stale_ranges))).await.is_some()
        {
            let copies = &mut self.pages.lock().copies;
            stale_ranges.into_iter().for_each(|range| copies.record_dropped_pages(range, serial_number));
        }
    }

    /// Drops the result of [`CacheState::find_exposed_range`] for a direct write.
    pub(super) async fn invalidate_exposed_pages(self: &Arc<Self>, range: Option<Range<u64>>) {
        if let Some(range) = range {
            // Boxed to keep the future of a write small.
            Box::pin(self.invalidate_written_pages(range)).await;
        }
    }

    /// Writes back and drops the cached pages of `range`.
    pub(crate) async fn invalidate_pages(&self, range: Range<u64>) {
        self.invalidate_ranges(std::slice::from_ref(&range)).await;
    }

    pub(super) async fn invalidate_ranges(&self, ranges: &[Range<u64>]) {
        if !self.state.lock().has_pages() {
            return;
        }
        for range in ranges {
            Box::pin(self.send_invalidation(range.clone())).await;
        }
        for range in ranges {
            self.wait_for_deferred_pages(range.clone()).await;
        }
    }

    /// Records a request that blocks the invalidation of `range` until the result is dropped.
    pub(super) fn lock_range(self: &Arc<Self>, range: Range<u64>) -> ListedRange<'_> {
        let locked_range = self.list_range(|pages| &mut pages.locked_ranges, range.clone());
        if !self.pages.lock().swept_ranges.is_empty() {
            tokio::spawn(self.clone().continue_sweep_after(range));
        }
        locked_range
    }

    async fn continue_sweep_after(self: Arc<Self>, locked_range: Range<u64>) {
        tokio::time::sleep(LOCKED_PAGE_TIMEOUT).await;
        let end = {
            let pages = self.pages.lock();
            pages.find_sweep_end(&locked_range).filter(|_| pages.locked_ranges.contains(&locked_range))
        };
        if let Some(end) = end {
            self.sweep_range(locked_range.end..end).await;
        }
    }

    /// Makes every read send a request, which waits until the lease is back.
    pub(super) async fn handle_lost_lease(self: &Arc<Self>) {
        if self.state.lock().forbids_inflation() {
            tokio::spawn(tokio::time::timeout(2 * LOST_LEASE_TIMEOUT, self.clone().poll_marker()));
        }
        // A locked page may be waiting for the next lease, which waits for this call. The invalidation comes first
        // because of the zeros after the end of the file.
        let (inode, sweep) = (self.clone(), CountedSweep::begin(&self.context));
        let invalidation = tokio::spawn(async move {
            inode.invalidate_unlocked_pages().await;
            drop(sweep);
        });
        let has_dropped_pages = tokio::time::timeout(LOST_LEASE_TIMEOUT, invalidation).await.is_ok();
        let start_time = Instant::now();
        let try_inflate = |state: &mut CacheState| {
            let pages = self.pages.lock();
            if state.is_seeking() {
                state.request_inode_lock();
            }
            // The reads for which a refresh waits could not end at an inflated size, and a seek would return it.
            let must_wait = pages.refresh_call_count > 0 || state.is_seeking() || state.forbids_inflation();
            if must_wait && start_time.elapsed() < LOST_LEASE_TIMEOUT {
                return false;
            }
            // A truncate keeps a dirty last page in the cache, whose zeros would become content.
            let may_keep_last_page =
                !has_dropped_pages && pages.has_writable_mapping() && state.has_truncate();
            if !may_keep_last_page
                && state.begin_unleased_period(pages.has_writable_mapping(), Instant::now())
            {
                // It fails only if the kernel has no such inode.
                _ = self.context.connection.inflate_size(self.file);
            }
            true
        };
        while !self.change_state(try_inflate) {
            tokio::time::sleep(REFRESH_POLL_INTERVAL).await;
        }
    }

    /// Drops all pages, without waiting behind one whose read or write-back cannot reach the cluster.
    pub(crate) async fn invalidate_unlocked_pages(&self) {
        if self.state.lock().has_pages() {
            tokio::select! {
                biased;
                () = self.sweep_range(WHOLE_FILE) => {}
                Ok(()) = self.sweep_during_truncate() => {}
            }
            self.wait_for_deferred_pages(WHOLE_FILE).await;
        } else {
            // It fails only if the kernel has no such inode.
            _ = self.context.connection.displace_replies(self.file);
        }
    }

    /// During a truncate the kernel sends no write-back, so a dirty page blocks a sweep without a request.
    async fn sweep_during_truncate(&self) -> std::io::Result<()> {
        loop {
            tokio::time::sleep(LOCKED_PAGE_TIMEOUT).await;
            let may_have_dirty_pages = self.pages.lock().may_have_dirty_pages();
            if may_have_dirty_pages && self.state.lock().has_size_change() {
                break;
            }
        }
        self.sweep_around_blocked_pages(Arc::default()).await
    }

    fn sweep_around_blocked_pages(
        &self,
        is_divided: Arc<AtomicBool>,
    ) -> impl Future<Output = std::io::Result<()>> + use<> {
        let (connection, file) = (self.context.connection.clone(), self.file);
        let notifier = connection.clone();
        let invalidate_file = move || {
            notifier.invalidate_around_blocked_pages(&[file], || is_divided.store(true, Ordering::SeqCst));
            Ok(())
        };
        async move { connection.run_blocking(invalidate_file).await }
    }

    /// Returns once each page is dropped, or is locked and unmapped until it is dropped.
    pub(super) async fn drop_or_lock_pages(&self) {
        let is_divided = Arc::new(AtomicBool::new(false));
        let sweep = tokio::spawn(self.sweep_around_blocked_pages(is_divided.clone()));
        // The sweep's thread cannot wake a task.
        while !is_divided.load(Ordering::SeqCst) && !sweep.is_finished() {
            tokio::time::sleep(REFRESH_POLL_INTERVAL).await;
        }
    }

    async fn sweep_range(&self, range: Range<u64>) {
        // A request that locks pages from now on finds a range to continue.
        let whole_range = self.list_range(|pages| &mut pages.swept_ranges, range.clone());
        let locked_ranges = self.pages.lock().locked_ranges.clone();
        let mut parts = subtract_ranges(range.clone(), locked_ranges.clone());
        parts.extend(
            locked_ranges
                .iter()
                .map(|locked| intersect_ranges(locked, &range))
                .filter(|part| !part.is_empty()),
        );
        let sweep_part = |part: Range<u64>| {
            let swept_range = self.list_range(|pages| &mut pages.swept_ranges, part.clone());
            async move {
                self.send_invalidation(part).await;
                drop(swept_range);
            }
        };
        let sweeps = Vec::from_iter(parts.into_iter().map(sweep_part));
        drop(whole_range);
        self.pages.lock().write_backs.sweep_start.notify_waiters();
        join_all(sweeps).await;
    }

    async fn send_invalidation(&self, range: Range<u64>) {
        let span = self.pages.lock().copies.find_span(&range);
        let parts = divide_range(range, span);
        join_all(parts.into_iter().map(|part| self.invalidate_unparked_pages(part))).await;
    }

    /// Omits the pages of each read that parks meanwhile, because that read fetches its data again.
    ///
    /// A notification that waits for such a page keeps its thread until the read ends. So none is sent for the page of a
    /// read that has parked before, which bounds the threads however long that read lasts.
    async fn invalidate_unparked_pages(&self, range: Range<u64>) {
        let mut omitted_ranges = Vec::new();
        loop {
            omitted_ranges.extend(self.pages.lock().parked_ranges.iter().cloned());
            let parts = subtract_ranges(range.clone(), omitted_ranges.clone());
            let has_part =
                |other: &Range<u64>| parts.iter().any(|part| !intersect_ranges(part, other).is_empty());
            let invalidate_part = async |part: &Range<u64>| {
                let overlaps = |delayed: &Range<u64>| !intersect_ranges(part, delayed).is_empty();
                self.wait_for_pages(|pages| !pages.delayed_ranges.iter().any(overlaps)).await;
                self.notify_invalidation(part.clone()).await
            };
            tokio::select! {
                biased;
                () = self.wait_for_pages(|pages| pages.parked_ranges.iter().any(has_part)) => {}
                _ = join_all(parts.iter().map(invalidate_part)) => return,
            }
        }
    }

    /// Repeats a failed notification, so that no recall is acknowledged while the kernel keeps the pages.
    async fn notify_invalidation(&self, range: Range<u64>) {
        loop {
            let (connection, file, range) = (self.context.connection.clone(), self.file, range.clone());
            match self
                .context
                .connection
                .run_blocking(move || connection.invalidate_pages(file, &range))
                .await
            {
                Err(error) if !is_inode_absent(&error) => {
                    tracing::warn!(%file, "cannot drop the kernel's pages: {error}");
                    tokio::time::sleep(FAILURE_INTERVAL).await;
                }
                _ => return,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_cover_the_range_and_divide_only_a_long_span() {
        assert_eq!(divide_range(5..u64::MAX, 0..0), Vec::from_iter(Some(5..u64::MAX)));
        let boundary = 4096 + MIN_PART_SIZE;
        assert_eq!(divide_range(5..u64::MAX, 4096..boundary + 1), [5..boundary, boundary..u64::MAX]);
        assert_eq!(divide_range(WHOLE_FILE, 0..1 << 60).len() as u64, MAX_PART_COUNT);
    }
}
