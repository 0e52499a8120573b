//! What a worker inherits with the kernel's pages: their copies, unstored write-backs, unsent recalls and the lease.

use std::ops::Range;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use stripefs_client::{File, FileId};
use stripefs_handover::{Persistent, Record, RecordKind, Store, StoreError};

use super::KernelInode;
use super::deferred_failures::restore_deferred_failures;
use super::deferred_pages::DeferredPage;
use super::exposed_bytes::ExposedBytes;
use super::page_copies::{PageCopy, PageCopyKey};
use super::truncation::RefreshCall;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct PageState {
    file: FileId,
    has_pages: bool,
    /// Covers the write-backs whose recall from other mounts may be unfinished.
    unrecalled_range: Option<Range<u64>>,
}

impl Persistent for PageState {
    const KIND: RecordKind = RecordKind::PageState;
}

impl PageState {
    /// Three integers of up to 10 bytes, and two flags.
    pub(crate) const MAX_ENCODED_LENGTH: usize = 32;

    pub(crate) fn find_cached_file(&self) -> Option<FileId> {
        self.has_pages.then_some(self.file)
    }
}

/// A [`PageState`] with its record, which exists from the first change.
pub(super) struct PersistentPageState {
    value: PageState,
    record: Option<Record<PageState>>,
}

impl PersistentPageState {
    pub(super) fn new(file: FileId) -> Self {
        Self { value: PageState { file, has_pages: false, unrecalled_range: None }, record: None }
    }

    fn set_value(&mut self, store: &Store, value: PageState) {
        match &mut self.record {
            _ if value == self.value => {}
            Some(record) => record.update(&value),
            None => self.record = Some(store.insert(&value)),
        }
        self.value = value;
    }

    pub(super) fn set_has_pages(&mut self, store: &Store, has_pages: bool) {
        self.set_value(store, PageState { has_pages, ..self.value.clone() });
    }

    pub(super) fn include_unrecalled_range(&mut self, store: &Store, range: &Range<u64>) {
        let old_range = self.value.unrecalled_range.as_ref().unwrap_or(range);
        let unrecalled_range = Some(old_range.start.min(range.start)..old_range.end.max(range.end));
        self.set_value(store, PageState { unrecalled_range, ..self.value.clone() });
    }

    pub(super) fn clear_unrecalled_range(&mut self, store: &Store) {
        self.set_value(store, PageState { unrecalled_range: None, ..self.value.clone() });
    }
}

/// Gives `inodes` the records of their pages. [`KernelInode::resume_pages`] follows once they have their handles.
pub(crate) fn restore_pages(
    store: &Store,
    inodes: &FxHashMap<FileId, Arc<KernelInode>>,
    are_records_maintained: bool,
) -> Result<(), StoreError> {
    for (record, value) in store.take_records::<PageState>()? {
        let Some(inode) = inodes.get(&value.file) else { continue };
        if value.has_pages {
            inode.state.lock().record_pages();
        }
        inode.pages.lock().persistent_state = PersistentPageState { value, record: Some(record) };
    }
    for (record, key) in store.take_record_prefixes::<PageCopy, PageCopyKey>()? {
        if let Some(inode) = inodes.get(&key.file) {
            inode.pages.lock().copies.restore_copy(record, key, are_records_maintained);
        }
    }
    for (record, (file, offset)) in store.take_record_prefixes::<DeferredPage, (FileId, u64)>()? {
        if let Some(inode) = inodes.get(&file) {
            inode.pages.lock().write_backs.deferred_pages.insert_page(offset, record, true);
        }
    }
    for (record, (file, offset)) in store.take_record_prefixes::<ExposedBytes, (FileId, u64)>()? {
        if let Some(inode) = inodes.get(&file).filter(|_| are_records_maintained) {
            inode.pages.lock().exposed_pages.restore_record(offset, record);
        }
    }
    for (record, call) in store.take_records::<RefreshCall>()? {
        if let Some(inode) = inodes.get(&call.file).filter(|_| are_records_maintained) {
            inode.restore_refresh_call(record, call);
        }
    }
    restore_deferred_failures(store)
}

impl KernelInode {
    /// Queues the predecessor's unfinished recalls again. `file` is any handle of this inode.
    pub(crate) fn resume_recalls(&self, file: &File) {
        let range = self.pages.lock().persistent_state.value.unrecalled_range.clone();
        // It fails only for a closed handle.
        _ = range.map(|range| file.publish_write_back(range));
    }

    pub(crate) fn resume_pages(self: &Arc<Self>) {
        if !self.state.lock().has_pages() {
            return;
        }
        self.limit_page_copies();
        let mut pages = self.pages.lock();
        self.start_deferred_stores(&mut pages.write_backs);
        // Other mounts' changes are then recalled by range, even if the invalidation of all pages has not reached them.
        let (inode, level) = (self.clone(), pages.get_lease_level());
        tokio::spawn(async move {
            let Some(lease) = inode.lease.get() else { return };
            // After a failure the lease is requested again, at the same level.
            _ = lease.acquire(level).await;
            let state = inode.state.lock();
            if !state.has_handles() {
                lease.release();
            }
        });
    }
}
