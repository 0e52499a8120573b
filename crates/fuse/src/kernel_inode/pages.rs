//! Fills, writes back and drops the kernel's pages.

use std::ops::Range;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use futures::future::join_all;
use stripefs_client::{Bytes, File, FileId, PageLeaseLevel};
use stripefs_handover::Record;

use super::page_copies::{PageCopies, PageCopy, get_copy_count};
use super::state::INFLATED_SIZE;
use super::{KernelInode, Result};
use crate::convert::to_errno;
use crate::inspection::Thread;

/// The kernel does not report the pages that it drops, so their copies are limited to this part of the memory.
const MEMORY_DIVISOR: usize = 8;
/// The number of pages that one eviction drops. A file with fewer copies is not evicted.
const EVICTION_PAGE_COUNT: usize = 4096;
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

/// A page read that awaits its reply, with its start time.
struct PendingRead<'a>(&'a KernelInode, Instant);

impl Drop for PendingRead<'_> {
    fn drop(&mut self) {
        self.0.state.lock().end_page_read(self.1);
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

    /// Reads into the page cache. The kernel fills a short page with zeros, and returns those up to its size.
    pub(crate) async fn read_pages(
        self: &Arc<Self>,
        caller: Thread,
        file: &File,
        offset: u64,
        length: usize,
    ) -> Result<Bytes> {
        let range = offset..offset.saturating_add(length as u64);
        let _locked_range = self.lock_range(range.clone());
        let start_time = Instant::now();
        self.change_state(|state| state.begin_page_read(start_time));
        let _read = PendingRead(self, start_time);
        let lease = self.lease.get().ok_or(fuser::Errno::EBADF)?;
        let mut last_check = None;
        let data = loop {
            self.wait_for_growth(&range).await;
            let level = match self.pages.lock().writable_mapping_count {
                0 => PageLeaseLevel::Pages,
                _ => PageLeaseLevel::WritablePages,
            };
            let data = lease.read_pages(file, level, offset, length).await.map_err(to_errno)?;
            let (is_too_large, excess_count) = self.change_state(|state| {
                if data.len() == length {
                    return (state.may_be_inflated(), state.get_excess_count());
                }
                state.record_end_of_file(offset + data.len() as u64);
                (state.may_be_too_large(), state.get_excess_count())
            });
            let check = (excess_count, data.len() == length);
            if !is_too_large || last_check.replace(check) == Some(check) {
                break data;
            }
            self.park_read(caller, range.clone(), data.len()).await?;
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
        file.write_back(offset, data.clone(), changes, None).await.map_err(to_errno)?;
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
