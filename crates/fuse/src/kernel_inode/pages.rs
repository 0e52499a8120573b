//! The state of one file's pages in the kernel, and the reads that fill them.

use std::ops::Range;
use std::sync::{Arc, Weak};

use fuser::Errno;
use stripefs_client::{Bytes, File, FileId, PageLeaseLevel};
use stripefs_layout::intersect_ranges;

use super::page_copies::PageCopies;
use super::page_recovery::PersistentPageState;
use super::state::{CacheState, LOCK_TIMEOUT};
use super::write_backs::WriteBacks;
use super::{KernelInode, Result};
use crate::convert::to_errno;
use crate::handles::OpenFile;

pub(super) struct Pages {
    pub(super) copies: PageCopies,
    pub(super) write_backs: WriteBacks,
    pub(super) persistent_state: PersistentPageState,
    /// The open handles through which a program can store to a page.
    mappable_handles: Vec<Weak<OpenFile>>,
    pub(super) is_evicting: bool,
    /// The reads and write-backs that await their reply, and so block an invalidation of their pages.
    pub(super) locked_ranges: Vec<Range<u64>>,
    /// The unfinished parts of [`KernelInode::invalidate_unlocked_pages`].
    pub(super) swept_ranges: Vec<Range<u64>>,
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
            swept_ranges: Vec::new(),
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
    /// Adds an `O_RDWR` handle. Its `mmap` drops the pages that were filled without a copy.
    pub(crate) fn add_mappable_handle(&self, handle: &Arc<OpenFile>) {
        self.pages.lock().mappable_handles.push(Arc::downgrade(handle));
    }

    pub(crate) fn remove_mappable_handle(&self, handle: &Arc<OpenFile>) {
        self.pages.lock().mappable_handles.retain(|other| other.as_ptr() != Arc::as_ptr(handle));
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

    async fn fetch_pages(
        self: &Arc<Self>,
        file: &File,
        range: Range<u64>,
        level: PageLeaseLevel,
    ) -> Result<Bytes> {
        self.pages.lock().persistent_state.set_has_pages(&self.context.store, true);
        self.wait_for_deferred_pages(range.clone()).await;
        let lease = self.lease.get().ok_or(Errno::EBADF)?;
        lease.read_pages(file, level, range.start, (range.end - range.start) as usize).await.map_err(to_errno)
    }

    /// Answers a page fault. A short reply would lower the size, so the last page is padded, and a request that passes
    /// it fails. The kernel then reads single pages.
    pub(crate) async fn read_backing_pages(
        self: &Arc<Self>,
        file: &File,
        offset: u64,
        length: usize,
    ) -> Result<Bytes> {
        let range = offset..offset + length as u64;
        let _locked_range = self.lock_range(range.clone());
        self.state.lock().record_pages();
        let (level, loss_count) = (self.pages.lock().get_lease_level(), file.get_page_loss_count());
        let mut data = Vec::from(self.fetch_pages(file, range.clone(), level).await?);
        if data.len().next_multiple_of(rustix::param::page_size()) < length {
            return Err(Errno::EIO);
        }
        data.resize(length, 0);
        let (data, mut pages) = (Bytes::from(data), self.pages.lock());
        if pages.has_writable_mapping() {
            pages.copies.record_fill(&self.context.store, range, &data, loss_count);
            drop(pages);
            self.limit_page_copies();
        }
        Ok(data)
    }

    /// Answers `sendfile` on a kernel that serves it from pages. A short read fails while the size is too large.
    pub(crate) async fn read_visible_pages(
        self: &Arc<Self>,
        file: &File,
        offset: u64,
        length: usize,
    ) -> Result<Bytes> {
        let range = offset..offset.saturating_add(length as u64);
        let _locked_range = self.lock_range(range.clone());
        self.change_state(CacheState::record_visible_pages);
        self.write_back_stores(range.clone()).await;
        _ = tokio::time::timeout(LOCK_TIMEOUT, self.wait_for_true_size()).await;
        let max_size = self.state.lock().get_max_size();
        let data = self.fetch_pages(file, range, PageLeaseLevel::Pages).await?;
        let end = offset + data.len() as u64;
        if data.len() < length && max_size.is_none_or(|size| end < size) {
            return Err(Errno::EINVAL);
        }
        Ok(data)
    }
}
