//! Finds the [`KernelInode`] of an open file.

use std::sync::{Arc, Weak};

use fuser::Notifier;
use rustc_hash::FxHashMap;
use stripefs_client::{Attributes, FileId};

use crate::kernel_inode::KernelInode;

const RECENT_REPLY_COUNT: usize = 256;

pub(crate) struct InodeTable {
    open_inodes: FxHashMap<FileId, Weak<KernelInode>>,
    /// The latest attribute replies, indexed by file ID. The kernel requests a file's
    /// attributes just before it opens the file, so these initialize the inode.
    recent_replies: Vec<Option<Attributes>>,
}

impl Default for InodeTable {
    fn default() -> Self {
        Self { open_inodes: FxHashMap::default(), recent_replies: vec![None; RECENT_REPLY_COUNT] }
    }
}

impl InodeTable {
    fn get_reply_slot(&mut self, file: FileId) -> &mut Option<Attributes> {
        &mut self.recent_replies[file.0 as usize % RECENT_REPLY_COUNT]
    }

    /// Records attributes that are about to be sent to the kernel.
    pub(crate) fn record_attributes(&mut self, attributes: &Attributes) {
        if let Some(inode) = self.find_inode(attributes.file) {
            inode.record_attributes(attributes);
        }
        *self.get_reply_slot(attributes.file) = Some(attributes.clone());
    }

    pub(crate) fn find_inode(&self, file: FileId) -> Option<Arc<KernelInode>> {
        self.open_inodes.get(&file).and_then(Weak::upgrade)
    }

    pub(crate) fn acquire_inode(&mut self, file: FileId, notifier: &Notifier) -> Arc<KernelInode> {
        if let Some(inode) = self.find_inode(file) {
            return inode;
        }
        // Removing closed files only when the table is full takes constant time per open.
        if self.open_inodes.len() == self.open_inodes.capacity() {
            self.open_inodes.retain(|_, inode| inode.strong_count() > 0);
            self.open_inodes.reserve(self.open_inodes.len());
        }
        let inode = Arc::new(KernelInode::new(file, notifier.clone()));
        if let Some(attributes) = self.get_reply_slot(file).as_ref().filter(|reply| reply.file == file) {
            inode.record_attributes(attributes);
        }
        self.open_inodes.insert(file, Arc::downgrade(&inode));
        inode
    }
}
