//! Fills, writes back and drops the kernel's pages.

use std::ops::Range;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use futures::future::join_all;
use stripefs_client::{Bytes, File, FileId, PageLeaseLevel};
use stripefs_handover::Record;

use super::page_copies::{PageCopies, PageCopy, get_copy_count};
use super::state::{CacheState, INFLATED_SIZE};
use super::{KernelInode, Result};
use crate::convert::to_errno;

/// The kernel does not report the pages that it drops, so their copies are limited to this part of the memory.
const MEMORY_DIVISOR: usize = 8;
/// The number of pages that one eviction drops. A file with fewer copies is not evicted.
const EVICTION_PAGE_COUNT: usize = 4096;
/// Bounds a read's wait for the size. A size change that has its reply keeps the kernel from applying a size, and
/// may itself be waiting for the page.
pub(super) const PARK_TIMEOUT: Duration = Duration::from_millis(500);
const SIZE_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Well below the time for which other mounts wait past the end of a lease.
const LOST_LEASE_TIMEOUT: Duration = Duration::from_millis(250);

static MAX_COPY_COUNT: LazyLock<usize> = LazyLock::new(|| {
    // SAFETY: the call has no preconditions.
    usize::try_from(unsafe { libc::sysconf(libc::_SC_PHYS_PAGES) }).unwrap_or(0) / MEMORY_DIVISOR
});

pub(super) struct Pages {
    copies: PageCopies,
    /// The open handles through which a program can store to a page.
    writable_mapping_count: usize,
    is_evicting: bool,
    /// The reads and write-backs that await their reply, and so block an invalidation of their pages.
    locked_ranges: Vec<Range<u64>>,
    /// The reads that wait for the size. They fetch their data afterwards, so an invalidation omits their pages.
    parked_ranges: Vec<Range<u64>>,
    /// The number of running [`KernelInode::invalidate_unlocked_pages`] calls.
    sweep_count: usize,
    /// The kernel's size, while a step raises it.
    pub(super) growth_offset: Option<u64>,
}

impl Pages {
    pub(super) fn new(file: FileId) -> Self {
        Self {
            copies: PageCopies::new(file, rustix::param::page_size()),
            writable_mapping_count: 0,
            is_evicting: false,
            locked_ranges: Vec::new(),
            parked_ranges: Vec::new(),
            sweep_count: 0,
            growth_offset: None,
        }
    }

    pub(super) fn remove_copies(&mut self) {
        self.copies.clear();
    }

    pub(super) fn has_writable_mapping(&self) -> bool {
        self.writable_mapping_count > 0
    }

    pub(super) fn has_parked_reads(&self) -> bool {
        !self.parked_ranges.is_empty()
    }

    pub(super) fn is_growing_into(&self, range: &Range<u64>) -> bool {
        self.has_writable_mapping() && self.growth_offset.is_some_and(|offset| offset < range.end)
    }

    /// Returns the range from `start` to the next locked one.
    fn find_unlocked_range(&self, start: u64) -> Range<u64> {
        let starts = self.locked_ranges.iter().map(|range| range.start).filter(|offset| *offset >= start);
        start..starts.min().unwrap_or(u64::MAX)
    }
}

fn overlaps(first: &Range<u64>, second: &Range<u64>) -> bool {
    first.start < second.end && second.start < first.end
}

/// Returns the parts of `range` outside `omitted_ranges`.
fn subtract_ranges(range: Range<u64>, omitted_ranges: &[Range<u64>]) -> Vec<Range<u64>> {
    let mut parts = vec![range];
    for omitted in omitted_ranges {
        let split = |part: Range<u64>| {
            [part.start..part.end.min(omitted.start), part.start.max(omitted.end)..part.end]
        };
        parts = parts.into_iter().flat_map(split).collect();
        parts.retain(|part| !part.is_empty());
    }
    parts.retain(|part| !part.is_empty());
    parts
}

/// Keeps a range in one of the lists of [`Pages`].
pub(super) struct ListedRange<'a> {
    inode: &'a KernelInode,
    get_list: fn(&mut Pages) -> &mut Vec<Range<u64>>,
    range: Range<u64>,
}

impl Drop for ListedRange<'_> {
    fn drop(&mut self) {
        let mut pages = self.inode.pages.lock();
        let ranges = (self.get_list)(&mut pages);
        if let Some(index) = ranges.iter().position(|range| *range == self.range) {
            ranges.swap_remove(index);
        }
    }
}

impl KernelInode {
    /// Counts an `O_RDWR` handle. Its open drops the pages that were filled without a copy.
    pub(crate) fn count_writable_mapping(&self, increment: isize) {
        let count = &mut self.pages.lock().writable_mapping_count;
        *count = count.saturating_add_signed(increment);
    }

    pub(crate) fn restore_page_copy(&self, record: Record<PageCopy>, copy: &PageCopy) {
        self.pages.lock().copies.restore_copy(record, copy);
    }

    fn lock_range(self: &Arc<Self>, range: Range<u64>) -> ListedRange<'_> {
        let mut pages = self.pages.lock();
        pages.locked_ranges.push(range.clone());
        if pages.sweep_count > 0 {
            let (inode, rest) = (self.clone(), pages.find_unlocked_range(range.end));
            tokio::spawn(async move { inode.send_invalidation(rest).await });
        }
        ListedRange { inode: self, get_list: |pages| &mut pages.locked_ranges, range }
    }

    pub(super) fn park_range(&self, range: Range<u64>) -> ListedRange<'_> {
        self.pages.lock().parked_ranges.push(range.clone());
        self.state_change.notify_waiters();
        ListedRange { inode: self, get_list: |pages| &mut pages.parked_ranges, range }
    }

    /// Waits for `condition`, which may depend on the parked reads and on the growth.
    pub(super) async fn wait_for_pages(&self, condition: impl Fn(&Pages) -> bool) {
        loop {
            let state_change = self.state_change.notified();
            if condition(&self.pages.lock()) {
                return;
            }
            state_change.await;
        }
    }

    /// Waits until the kernel's size ends the file within a short page, whose zeros would be data otherwise. Returns
    /// false if the kernel cannot get a newer size before the read's reply. It waits without a timeout only for the
    /// cluster and for requests that need no page.
    async fn park_read(self: &Arc<Self>, range: Range<u64>) -> Result<bool> {
        let is_read_ahead = range.end - range.start > rustix::param::page_size() as u64;
        let _parked_range = self.park_range(range);
        let is_current = |state: &CacheState| !state.may_be_inflated() && !state.has_deferred_size();
        let mut deadline = None;
        loop {
            if self.state.lock().has_size_change() {
                deadline = None;
            }
            self.wait_until(|state| is_current(state) || !state.has_size_change()).await?;
            if let Ok(result) = tokio::time::timeout(SIZE_POLL_INTERVAL, self.wait_until(is_current)).await {
                return result.map(|()| true);
            }
            // The update needs the same servers, so the timeout starts when they answer.
            if deadline.is_none() {
                self.context.client.get_attributes(self.file).await.map_err(to_errno)?;
            }
            let is_late = Instant::now() >= *deadline.get_or_insert_with(|| Instant::now() + PARK_TIMEOUT);
            let forced_size = self.state.lock().find_forced_size();
            if forced_size.is_none() && !is_late {
                continue;
            }
            // A truncate sets the size and then waits for this page, so no request shows that it has done so.
            let status = self.context.connection.query_cached_status(self.build_passive_call().await?).await;
            let cached_size = status.ok().map(|status| status.stx_size);
            if forced_size.is_some() && cached_size == forced_size {
                return Ok(false);
            }
            if is_late {
                // The kernel hides the failure of a read-ahead, and reads the page again after the size change.
                let must_fail = is_read_ahead || cached_size.is_some_and(|size| size >= INFLATED_SIZE);
                return if must_fail { Err(fuser::Errno::EIO) } else { Ok(false) };
            }
        }
    }

    /// Reads into the page cache. The kernel fills a short page with zeros, and returns those up to its size.
    pub(crate) async fn read_pages(
        self: &Arc<Self>,
        file: &File,
        offset: u64,
        length: usize,
    ) -> Result<Bytes> {
        let range = offset..offset.saturating_add(length as u64);
        let _locked_range = self.lock_range(range.clone());
        self.change_state(CacheState::record_page_read);
        let lease = self.lease.get().ok_or(fuser::Errno::EBADF)?;
        let mut can_park = true;
        let data = loop {
            self.wait_for_growth(&range).await;
            // A running inflation returns the lease.
            let mut must_park = self.state.lock().may_be_inflated();
            let level = match self.pages.lock().writable_mapping_count {
                0 => PageLeaseLevel::Pages,
                _ => PageLeaseLevel::WritablePages,
            };
            let data = lease.read_pages(file, level, offset, length).await.map_err(to_errno)?;
            if data.len() < length {
                must_park |= self.change_state(|state| {
                    state.record_end_of_file(offset + data.len() as u64);
                    state.may_be_inflated() || state.has_deferred_size()
                });
            }
            if !must_park || !can_park {
                break data;
            }
            can_park = self.park_read(range.clone()).await?;
        };
        let mut pages = self.pages.lock();
        if pages.writable_mapping_count > 0 {
            pages.copies.record_pages(&self.context.store, range, &data);
            if !pages.is_evicting && get_copy_count() > *MAX_COPY_COUNT {
                pages.is_evicting = true;
                tokio::spawn(self.clone().evict_pages());
            }
        }
        Ok(data)
    }

    async fn evict_pages(self: Arc<Self>) {
        loop {
            let eviction = {
                let mut pages = self.pages.lock();
                pages.is_evicting =
                    get_copy_count() > *MAX_COPY_COUNT && pages.copies.get_count() > EVICTION_PAGE_COUNT;
                pages.is_evicting.then(|| pages.copies.begin_eviction(EVICTION_PAGE_COUNT)).flatten()
            };
            let Some(eviction) = eviction else { return };
            self.send_invalidation(eviction.range.clone()).await;
            self.pages.lock().copies.end_eviction(eviction);
        }
    }

    /// Stores the bytes of dirty pages that a program has changed. The reply must not wait for other mounts, which
    /// may be waiting for these pages.
    pub(crate) async fn write_back_pages(
        self: &Arc<Self>,
        file: &File,
        offset: u64,
        data: Bytes,
    ) -> Result<()> {
        let range = offset..offset.saturating_add(data.len() as u64);
        let _locked_range = self.lock_range(range.clone());
        let changes = self.pages.lock().copies.list_changes(offset, &data);
        file.write_back(offset, data.clone(), changes).await.map_err(to_errno)?;
        self.pages.lock().copies.record_pages(&self.context.store, range, &data);
        Ok(())
    }

    /// Writes back and drops the cached pages of `range`.
    pub(crate) async fn invalidate_pages(&self, range: Range<u64>) {
        if self.state.lock().has_pages() {
            self.send_invalidation(range).await;
        }
    }

    /// Writes back the stores through this mount's mappings.
    pub(crate) async fn write_back_stores(&self) {
        if self.pages.lock().copies.get_count() > 0 {
            self.send_invalidation(0..u64::MAX).await;
        }
    }

    /// Makes every read send a request, which waits until the lease is back.
    pub(super) async fn handle_lost_lease(self: &Arc<Self>) {
        // A locked page may be waiting for the next lease, which waits for this call. The invalidation comes first
        // because of the zeros after the end of the file.
        let inode = self.clone();
        let invalidation = tokio::spawn(async move { inode.invalidate_unlocked_pages().await });
        _ = tokio::time::timeout(LOST_LEASE_TIMEOUT, invalidation).await;
        let is_readable = self.pages.lock().writable_mapping_count > 0;
        self.change_state(|state| {
            if state.begin_unleased_period(is_readable, Instant::now()) {
                // It fails only if the kernel has no such inode.
                _ = self.context.connection.raise_size(self.file, INFLATED_SIZE);
            }
        });
    }

    /// Drops all pages, without waiting behind one whose read or write-back cannot reach the cluster.
    pub(crate) async fn invalidate_unlocked_pages(&self) {
        let ranges = {
            let mut pages = self.pages.lock();
            pages.sweep_count += 1;
            let starts = pages.locked_ranges.iter().map(|range| range.end).chain([0]);
            Vec::from_iter(
                starts.map(|start| pages.find_unlocked_range(start)).chain(pages.locked_ranges.clone()),
            )
        };
        join_all(ranges.into_iter().map(|range| self.send_invalidation(range))).await;
        self.pages.lock().sweep_count -= 1;
    }

    async fn send_invalidation(&self, range: Range<u64>) {
        loop {
            let parts = subtract_ranges(range.clone(), &self.pages.lock().parked_ranges);
            let is_blocking = |parked: &Range<u64>| parts.iter().any(|part| overlaps(part, parked));
            let wait_for_parked_read =
                self.wait_for_pages(|pages| pages.parked_ranges.iter().any(is_blocking));
            tokio::select! {
                biased;
                _ = join_all(parts.iter().map(|part| self.notify_invalidation(part.clone()))) => return,
                () = wait_for_parked_read => {}
            }
        }
    }

    async fn notify_invalidation(&self, range: Range<u64>) {
        let (connection, file) = (self.context.connection.clone(), self.file);
        match self.context.connection.run_blocking(move || connection.invalidate_pages(file, &range)).await {
            Err(error) if error.kind() != std::io::ErrorKind::NotFound => {
                tracing::warn!(%file, "cannot drop the kernel's pages: {error}");
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn invalidation_omits_only_the_parked_ranges() {
        assert_eq!(subtract_ranges(10..50, &[20..30, 0..12, 45..99, 60..70]), [12..20, 30..45]);
        assert_eq!(subtract_ranges(10..50, &[0..5, 5..50]), []);
        assert_eq!(subtract_ranges(10..10, &[]), []);
    }
}
