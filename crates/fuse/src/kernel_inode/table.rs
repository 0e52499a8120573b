//! Finds the [`KernelInode`] of an open file.

use std::sync::{Arc, Weak};

use rustc_hash::FxHashMap;
use stripefs_client::{Attributes, FileId};

use super::state::{Bounds, CacheState};
use super::{Context, KernelInode};
use crate::inspection::Thread;

const CLOSED_FILE_COUNT: usize = 4096;

/// What the kernel has cached for a file without a [`KernelInode`].
#[derive(Clone)]
struct ClosedFile {
    file: FileId,
    size: Option<Bounds>,
    /// Those of the latest reply. With them the mount can call itself while the metadata majority is lost.
    attributes: Option<Attributes>,
}

pub(crate) struct InodeTable {
    open_inodes: FxHashMap<FileId, Weak<KernelInode>>,
    /// The inodes whose latest forced reply may be unapplied.
    retained_inodes: FxHashMap<FileId, Arc<KernelInode>>,
    /// The file of each thread's latest forced reply.
    answered_files: FxHashMap<u32, FileId>,
    /// Indexed by file ID. The kernel requests a file's attributes just before it opens the file, so an open
    /// rarely has to ask the kernel for its size.
    closed_files: Vec<Option<ClosedFile>>,
}

impl Default for InodeTable {
    fn default() -> Self {
        Self {
            open_inodes: FxHashMap::default(),
            retained_inodes: FxHashMap::default(),
            answered_files: FxHashMap::default(),
            closed_files: vec![None; CLOSED_FILE_COUNT],
        }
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
        let size = match slot.as_ref().filter(|closed| closed.file == file) {
            Some(closed) => closed.size.map(|old_size| old_size.include(size)),
            None => Some(size),
        };
        *slot = Some(ClosedFile { file, size, attributes: Some(attributes.clone()) });
        self.find_inode(file)
    }

    pub(crate) fn record_close(&mut self, inode: &KernelInode) {
        let (size, attributes) = (inode.state.lock().get_size(), inode.attributes.lock().clone());
        *self.get_slot(inode.file) = Some(ClosedFile { file: inode.file, size, attributes });
    }

    /// Follows the record of a forced reply.
    pub(crate) fn retain_inode(&mut self, inode: Arc<KernelInode>) {
        self.retained_inodes.insert(inode.file, inode);
    }

    /// Follows [`Self::retain_inode`]. The kernel can keep an inode for long, so this releases the file of the thread's
    /// previous call, and those of the threads that have exited.
    pub(crate) fn record_forced_call(&mut self, thread_id: u32, file: FileId) {
        let mut returned_calls = Vec::new();
        // This takes constant time per insertion.
        if self.answered_files.len() == self.answered_files.capacity() {
            returned_calls
                .extend(self.answered_files.extract_if(|thread_id, _| Thread(*thread_id).has_exited()));
            self.answered_files.reserve(self.answered_files.len());
        }
        returned_calls
            .extend(self.answered_files.insert(thread_id, file).map(|old_file| (thread_id, old_file)));
        for (thread_id, old_file) in returned_calls.into_iter().filter(|(_, old_file)| *old_file != file) {
            if let Some(inode) = self.retained_inodes.get(&old_file) {
                inode.record_request(thread_id);
            }
            self.release_inode(old_file);
        }
    }

    /// Follows a `FORGET` or a release of `file`.
    pub(crate) fn release_inode(&mut self, file: FileId) {
        if self.retained_inodes.get(&file).is_some_and(|inode| !inode.has_forced_reply()) {
            self.retained_inodes.remove(&file);
        }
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
        let closed = self.get_slot(file).clone().filter(|closed| closed.file == file);
        let (size, attributes) = closed.map_or((None, None), |closed| (closed.size, closed.attributes));
        let state = CacheState::new(size, attributes.as_ref().map(Into::into));
        let inode = Arc::new(KernelInode::new(file, context.clone(), state, attributes));
        self.open_inodes.insert(file, Arc::downgrade(&inode));
        inode
    }
}
