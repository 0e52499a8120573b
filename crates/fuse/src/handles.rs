//! The files and directories that the kernel has open.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use fuser::{Errno, FileHandle, OpenAccMode};
use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use stripefs_client::File;

use crate::kernel_inode::{HandleUse, KernelInode};
use crate::short_reads::ShortReads;

pub(crate) struct HandleTable<T> {
    next_number: AtomicU64,
    entries: RwLock<FxHashMap<FileHandle, Arc<T>>>,
}

impl<T> Default for HandleTable<T> {
    fn default() -> Self {
        Self { next_number: AtomicU64::new(1), entries: RwLock::default() }
    }
}

impl<T> HandleTable<T> {
    pub(crate) fn insert(&self, entry: T) -> FileHandle {
        let handle = FileHandle(self.next_number.fetch_add(1, Ordering::Relaxed));
        self.entries.write().insert(handle, Arc::new(entry));
        handle
    }

    pub(crate) fn get(&self, handle: FileHandle) -> Result<Arc<T>, Errno> {
        self.entries.read().get(&handle).cloned().ok_or(Errno::EBADF)
    }

    pub(crate) fn remove(&self, handle: FileHandle) -> Result<Arc<T>, Errno> {
        self.entries.write().remove(&handle).ok_or(Errno::EBADF)
    }
}

/// An open file description of a regular file.
pub(crate) struct OpenFile {
    pub(crate) file: File,
    pub(crate) inode: Arc<KernelInode>,
    pub(crate) access_mode: OpenAccMode,
    pub(crate) usage: HandleUse,
    pub(crate) short_reads: ShortReads,
    /// A write on this handle has already looked for file capabilities.
    pub(crate) has_checked_capabilities: AtomicBool,
}
