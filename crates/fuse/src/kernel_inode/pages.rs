//! The state of one file's pages in the kernel, and the reads that fill them.

use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Instant;

use stripefs_client::{Bytes, File, FileId, PageLeaseLevel};
use stripefs_handover::{Record, Store};
use stripefs_layout::intersect_ranges;

use super::exposed_bytes::{ExposedBytes, ExposedPages};
use super::last_page::LastPage;
use super::own_overwrites::TimedRange;
use super::page_copies::PageCopies;
use super::page_recovery::PersistentPageState;
use super::parking::check_short_read;
use super::state::Release;
use super::truncation::RefreshCall;
use super::write_backs::WriteBacks;
use super::{KernelInode, Result};
use crate::convert::to_errno;
use crate::handles::OpenFile;
use crate::inspection::Thread;

pub(super) struct Pages {
    pub(super) copies: PageCopies,
    pub(super) write_backs: WriteBacks,
    pub(super) persistent_state: PersistentPageState,
    /// The open handles through which a program can store to a page.
    mappable_handles: Vec<Weak<OpenFile>>,
    pub(super) is_evicting: bool,
    /// The reads and write-backs that await their reply, and so block an invalidation of their pages.
    pub(super) locked_ranges: Vec<Range<u64>>,
    /// The reads that wait for the size or for an overwrite. They fetch their data afterwards, so an invalidation omits their pages.
    pub(super) parked_ranges: Vec<Range<u64>>,
    /// The reads that are parked or have been, until their reply.
    pub(super) delayed_ranges: Vec<Range<u64>>,
    /// This mount's running writes.
    pub(super) overwritten_ranges: Vec<TimedRange>,
    /// The reads that wait for those. Later writes wait for them, so that they do not starve.
    pub(super) reserved_ranges: Vec<TimedRange>,
    /// The unfinished parts of [`KernelInode::invalidate_unlocked_pages`].
    pub(super) swept_ranges: Vec<Range<u64>>,
    /// The kernel's size, while a step raises it.
    pub(super) growth_offset: Option<u64>,
    /// The bytes after the old size of each running early raise. No read fills a writable page there.
    pub(super) raised_ranges: Vec<Range<u64>>,
    pub(super) detached_raise_count: usize,
    /// The running invalidations of the pages that the kernel keeps in a truncate. Recalls of the size wait for them.
    pub(super) truncate_invalidation_count: usize,
    pub(super) exposed_pages: ExposedPages,
    pub(super) last_page: Weak<LastPage>,
    /// The handle of the latest page read.
    pub(super) last_reader: Weak<OpenFile>,
    /// The calls of refreshes that are in the kernel, where they can wait for a page.
    pub(super) refresh_call_count: usize,
    /// The records of those that truncate pages, with their IDs.
    pub(super) refresh_records: Vec<(u64, Record<RefreshCall>)>,
}

impl Pages {
    pub(super) fn new(file: FileId) -> Self {
        Self {
            copies: PageCopies::new(file, rustix::param::page_size()),
            write_backs: WriteBacks::default(),
            persistent_state: PersistentPageState::new(file),
            mappable_handles: Vec::new(),
            is_evicting: false,
            locked_ranges: Vec::new(),
            parked_ranges: Vec::new(),
            delayed_ranges: Vec::new(),
            overwritten_ranges: Vec::new(),
            reserved_ranges: Vec::new(),
            swept_ranges: Vec::new(),
            growth_offset: None,
            raised_ranges: Vec::new(),
            detached_raise_count: 0,
            truncate_invalidation_count: 0,
            exposed_pages: ExposedPages::default(),
            last_page: Weak::new(),
            last_reader: Weak::new(),
            refresh_call_count: 0,
            refresh_records: Vec::new(),
        }
    }

    pub(super) fn has_writable_mapping(&self) -> bool {
        !self.mappable_handles.is_empty()
    }

    pub(super) fn list_mappable_handles(&self) -> Vec<Arc<OpenFile>> {
        self.mappable_handles.iter().filter_map(Weak::upgrade).collect()
    }

    pub(super) fn may_have_dirty_pages(&self) -> bool {
        self.has_writable_mapping() && self.copies.get_count() > 0
    }

    pub(super) fn get_lease_level(&self) -> PageLeaseLevel {
        if self.has_writable_mapping() { PageLeaseLevel::WritablePages } else { PageLeaseLevel::Pages }
    }

    /// Returns the end of the sweep that has yet to drop a part of `range`.
    pub(super) fn find_sweep_end(&self, range: &Range<u64>) -> Option<u64> {
        let sweeps = self.swept_ranges.iter().filter(|swept| !intersect_ranges(swept, range).is_empty());
        sweeps.map(|swept| swept.end).max()
    }

    pub(super) fn expose_bytes(&mut self, store: &Store, offset: u64) {
        let bytes = ExposedBytes { file: self.copies.file, offset, data: self.copies.read_page_end(offset) };
        self.exposed_pages.insert_bytes(store, bytes);
    }

    fn is_raising_into(&self, end: u64) -> bool {
        self.has_writable_mapping() && self.raised_ranges.iter().any(|raised| raised.start < end)
    }

    pub(super) fn has_parked_reads(&self) -> bool {
        !self.parked_ranges.is_empty()
    }

    pub(super) fn is_growing_into(&self, range: &Range<u64>) -> bool {
        self.has_writable_mapping() && self.growth_offset.is_some_and(|offset| offset < range.end)
    }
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
        drop(pages);
        self.inode.state_change.notify_waiters();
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
    /// Adds an `O_RDWR` handle. Its `mmap` drops the pages that were filled without a copy.
    pub(crate) fn add_mappable_handle(&self, handle: &Arc<OpenFile>) {
        self.pages.lock().mappable_handles.push(Arc::downgrade(handle));
        self.state.lock().add_mappable_handle();
    }

    pub(crate) fn remove_mappable_handle(&self, handle: &Arc<OpenFile>) {
        self.pages.lock().mappable_handles.retain(|other| other.as_ptr() != Arc::as_ptr(handle));
        self.state.lock().remove_mappable_handle();
    }

    /// Returns whether the kernel may have read pages under the current lease. Until then, each open must drop those
    /// that remain from an earlier one.
    pub(crate) fn has_leased_pages(&self) -> bool {
        self.state.lock().has_pages()
    }

    /// Returns whether a program may be storing to pages.
    pub(crate) fn may_get_stores(&self) -> bool {
        self.has_leased_pages() && self.pages.lock().has_writable_mapping()
    }

    pub(super) fn list_range(
        &self,
        get_list: fn(&mut Pages) -> &mut Vec<Range<u64>>,
        range: Range<u64>,
    ) -> ListedRange<'_> {
        get_list(&mut self.pages.lock()).push(range.clone());
        ListedRange { inode: self, get_list, range }
    }

    pub(super) fn park_range(&self, range: Range<u64>) -> ListedRange<'_> {
        let parked_range = self.list_range(|pages| &mut pages.parked_ranges, range);
        self.state_change.notify_waiters();
        parked_range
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
        handle: &Arc<OpenFile>,
        offset: u64,
        length: usize,
    ) -> Result<Bytes> {
        let range = offset..offset.saturating_add(length as u64);
        let _locked_range = self.lock_range(range.clone());
        let start_time = Instant::now();
        self.pages.lock().last_reader = Arc::downgrade(handle);
        self.change_state(|state| state.begin_page_read(start_time));
        let _read = PendingRead(self, start_time);
        self.pages.lock().persistent_state.set_has_pages(&self.context.store, true);
        let (mut data, loss_count) = tokio::select! {
            biased;
            result = self.fetch_pages(caller, &handle.file, range.clone()) => result?,
            result = self.read_last_page(&range) => result?,
        };
        let condition = self.change_state(|state| {
            let mut condition = state.prepare_fill(offset..offset + data.len() as u64);
            condition.exposed_offsets.retain(|offset| state.may_send_zeros_after(*offset));
            condition
        });
        if let Some(zeroed) = condition.zeroed_range {
            let mut zeroed_data = data.to_vec();
            zeroed_data[(zeroed.start - offset) as usize..(zeroed.end - offset) as usize].fill(0);
            data = zeroed_data.into();
        }
        let mut pages = self.pages.lock();
        // Only `read_last_page` overtakes a deferred write-back, which needs the old copy and then records the same data.
        if pages.has_writable_mapping() && !pages.write_backs.deferred_pages.has_page(&range, u64::MAX) {
            pages.copies.record_fill(&self.context.store, range.clone(), &data, loss_count);
            pages.exposed_pages.record_fill(range);
            condition
                .exposed_offsets
                .into_iter()
                .for_each(|offset| pages.expose_bytes(&self.context.store, offset));
            drop(pages);
            self.limit_page_copies();
        }
        Ok(data)
    }

    /// Returns the data once the kernel's size suits it, with the lease's count of losses before it was read.
    async fn fetch_pages(
        self: &Arc<Self>,
        caller: Thread,
        file: &File,
        range: Range<u64>,
    ) -> Result<(Bytes, Option<u64>)> {
        let (offset, length) = (range.start, (range.end - range.start) as usize);
        let lease = self.lease.get().ok_or(fuser::Errno::EBADF)?;
        self.wait_for_deferred_pages(range.clone()).await;
        let (mut last_excess, mut release, mut has_waited) = (None, Release::CurrentSize, false);
        let (mut delayed_read, mut park_time, mut awaits_own_overwrites) = (None, None, true);
        let mut delay_read = || {
            delayed_read
                .get_or_insert_with(|| self.list_range(|pages| &mut pages.delayed_ranges, range.clone()));
        };
        loop {
            self.wait_for_growth(&range).await;
            if awaits_own_overwrites && self.pages.lock().is_overwriting(&range) {
                delay_read();
                awaits_own_overwrites = Box::pin(self.wait_for_own_overwrites(lease, &range)).await;
                continue;
            }
            let level = self.pages.lock().get_lease_level();
            let loss_count = file.get_page_loss_count();
            let (max_size, extension_end) = {
                let state = self.state.lock();
                (state.get_max_size(), state.get_overtaken_extension_end())
            };
            let mut was_parked = false;
            let park_read = || {
                was_parked = true;
                delay_read();
                self.park_range(range.clone())
            };
            let data = lease.read_pages(file, level, offset, length, park_read).await.map_err(to_errno)?;
            // A write that has begun meanwhile may have omitted these pages.
            if was_parked && awaits_own_overwrites && self.pages.lock().is_overwriting(&range) {
                continue;
            }
            let end = offset + data.len() as u64;
            // The lease can end during these waits, so the data is fetched again.
            if self.pages.lock().is_raising_into(end) {
                self.wait_for_pages(|pages| !pages.is_raising_into(end)).await;
                continue;
            }
            if !has_waited && self.would_zero_data(offset, &data) {
                has_waited = true;
                delay_read();
                self.wait_for_punch(range.clone()).await;
                continue;
            }
            let (is_too_large, excess_count) = self.change_state(|state| {
                if data.len() == length {
                    return (state.may_be_inflated(), state.get_excess_count());
                }
                state.record_end_of_file(end);
                // Only a truncate makes the file end before a size that it had before the read. A refresh that leaves
                // that size has confirmed it.
                let is_beyond_end = |size| end < size;
                if state.get_max_size().is_some_and(is_beyond_end)
                    && (max_size.is_none_or(is_beyond_end) || is_beyond_end(extension_end))
                    && last_excess != Some((end, state.get_excess_count()))
                {
                    state.record_excess();
                    last_excess = Some((end, state.get_excess_count()));
                }
                (state.may_be_too_large(), state.get_excess_count())
            });
            let is_short = data.len() < length;
            let is_released = release.covers_read(is_short.then_some(end), excess_count)
                && (data.is_empty() || !self.state.lock().would_omit_stores(release, end));
            if !is_too_large || is_released {
                // Linux 7.3 waits for the last page before it applies the extension, so this read cannot wait for that.
                if is_short && end < extension_end.min(self.state.lock().get_overtaken_extension_end()) {
                    check_short_read(caller, range, data.len()).await?;
                }
                return Ok((data, loss_count));
            }
            if release == Release::BlockedCaller {
                if is_short {
                    check_short_read(caller, range, data.len()).await?;
                }
                return Ok((data, loss_count));
            }
            delay_read();
            release = self
                .park_read(range.clone(), data.len(), *park_time.get_or_insert_with(Instant::now))
                .await?;
        }
    }
}
