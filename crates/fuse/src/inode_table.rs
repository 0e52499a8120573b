//! Finds the [`KernelInode`] of an open file.

use std::sync::{Arc, Weak};
use std::time::Instant;

use fuser::Notifier;
use rustc_hash::FxHashMap;
use stripefs_client::{Attributes, FileId};

use crate::kernel_inode::{KernelInode, MAX_OPEN_DURATION};

const RECENT_REPLY_COUNT: usize = 256;

pub(crate) struct InodeTable {
    open_inodes: FxHashMap<FileId, Weak<KernelInode>>,
    /// The latest attribute replies, indexed by file ID. The kernel requests a file's
    /// attributes just before it opens the file, so these initialize the inode.
    recent_replies: Vec<Option<Attributes>>,
    /// When each file was closed with an inflated size. An `open` that was under way has not replaced that size.
    inflated_close_times: FxHashMap<FileId, Instant>,
}

impl Default for InodeTable {
    fn default() -> Self {
        Self {
            open_inodes: FxHashMap::default(),
            inflated_close_times: FxHashMap::default(),
            recent_replies: vec![None; RECENT_REPLY_COUNT],
        }
    }
}

impl InodeTable {
    fn get_reply_slot(&mut self, file: FileId) -> &mut Option<Attributes> {
        &mut self.recent_replies[file.0 as usize % RECENT_REPLY_COUNT]
    }

    /// Records attributes that are about to be sent to the kernel. Returns the inode that must record them too.
    pub(crate) fn record_attributes(&mut self, attributes: &Attributes) -> Option<Arc<KernelInode>> {
        *self.get_reply_slot(attributes.file) = Some(attributes.clone());
        self.find_inode(attributes.file)
    }

    pub(crate) fn record_inflated_close(&mut self, file: FileId) {
        remove_entries_if_full(&mut self.inflated_close_times, |time| time.elapsed() >= MAX_OPEN_DURATION);
        self.inflated_close_times.insert(file, Instant::now());
    }

    pub(crate) fn find_inode(&self, file: FileId) -> Option<Arc<KernelInode>> {
        self.open_inodes.get(&file).and_then(Weak::upgrade)
    }

    pub(crate) fn acquire_inode(&mut self, file: FileId, notifier: &Notifier) -> Arc<KernelInode> {
        if let Some(inode) = self.find_inode(file) {
            return inode;
        }
        remove_entries_if_full(&mut self.open_inodes, |inode| inode.strong_count() == 0);
        let may_be_inflated =
            self.inflated_close_times.get(&file).is_some_and(|time| time.elapsed() < MAX_OPEN_DURATION);
        let inode = Arc::new(KernelInode::new(file, notifier.clone(), may_be_inflated));
        if let Some(attributes) = self.get_reply_slot(file).as_ref().filter(|reply| reply.file == file) {
            inode.record_attributes(attributes);
        }
        self.open_inodes.insert(file, Arc::downgrade(&inode));
        inode
    }
}

/// Takes constant time per insertion.
fn remove_entries_if_full<T>(entries: &mut FxHashMap<FileId, T>, is_obsolete: impl Fn(&T) -> bool) {
    if entries.len() == entries.capacity() {
        entries.retain(|_, entry| !is_obsolete(entry));
        entries.reserve(entries.len());
    }
}
