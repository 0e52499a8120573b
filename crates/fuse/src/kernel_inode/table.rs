//! Finds the [`KernelInode`] of an open file.

use std::sync::{Arc, Weak};

use rustc_hash::FxHashMap;
use stripefs_client::{Attributes, FileId};

use super::state::{Bounds, CacheState, Permissions};
use super::{Context, KernelInode};

const CLOSED_FILE_COUNT: usize = 4096;

/// What the kernel has cached for a file without a [`KernelInode`].
#[derive(Clone, Copy)]
struct ClosedFile {
    file: FileId,
    size: Option<Bounds>,
    permissions: Option<Permissions>,
}

pub(crate) struct InodeTable {
    open_inodes: FxHashMap<FileId, Weak<KernelInode>>,
    /// Indexed by file ID. The kernel requests a file's attributes just before it opens the file, so an open
    /// rarely has to ask the kernel for its size.
    closed_files: Vec<Option<ClosedFile>>,
}

impl Default for InodeTable {
    fn default() -> Self {
        Self { open_inodes: FxHashMap::default(), closed_files: vec![None; CLOSED_FILE_COUNT] }
    }
}

impl InodeTable {
    fn get_slot(&mut self, file: FileId) -> &mut Option<ClosedFile> {
        &mut self.closed_files[file.0 as usize % CLOSED_FILE_COUNT]
    }

    /// Records attributes that are about to be sent to the kernel. Returns the inode that must record them too.
    pub(crate) fn record_attributes(&mut self, attributes: &Attributes) -> Option<Arc<KernelInode>> {
        let (file, size) = (attributes.file, Bounds::new(attributes.size));
        let slot = self.get_slot(file);
        // The kernel may discard this reply in favour of an earlier one.
        let size = match slot.filter(|closed| closed.file == file) {
            Some(closed) => closed.size.map(|old_size| old_size.include(size)),
            None => Some(size),
        };
        *slot = Some(ClosedFile { file, size, permissions: Some(attributes.into()) });
        self.find_inode(file)
    }

    pub(crate) fn record_close(&mut self, inode: &KernelInode) {
        let state = inode.state.lock();
        *self.get_slot(inode.file) = Some(ClosedFile {
            file: inode.file,
            size: state.get_size(),
            permissions: state.get_permissions(),
        });
    }

    pub(crate) fn find_inode(&self, file: FileId) -> Option<Arc<KernelInode>> {
        self.open_inodes.get(&file).and_then(Weak::upgrade)
    }

    pub(crate) fn acquire_inode(&mut self, file: FileId, context: &Arc<Context>) -> Arc<KernelInode> {
        if let Some(inode) = self.find_inode(file) {
            return inode;
        }
        // This takes constant time per insertion.
        if self.open_inodes.len() == self.open_inodes.capacity() {
            self.open_inodes.retain(|_, inode| inode.strong_count() > 0);
            self.open_inodes.reserve(self.open_inodes.len());
        }
        let state = match self.get_slot(file).filter(|closed| closed.file == file) {
            Some(closed) => CacheState::new(closed.size, closed.permissions),
            None => CacheState::new(None, None),
        };
        let inode = Arc::new(KernelInode::new(file, context.clone(), state));
        self.open_inodes.insert(file, Arc::downgrade(&inode));
        inode
    }
}
