//! The files and directories that the kernel has open.

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

use fuser::{Errno, FileHandle, OpenAccMode};
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use stripefs_client::File;
use stripefs_handover::{Persistent, Record, RecordKind};

use crate::kernel_inode::{DirectoryReference, HandleUse, KernelInode};
use crate::operations::{RequestRecord, TransferHistory};
use crate::ring_position::RingPosition;

/// Each handle's state `T`, and the record `R` from which the next worker rebuilds it.
///
/// A handle's number is the ID of the request that has opened it, so a resent request leaves no second handle.
pub(crate) struct HandleTable<T, R> {
    entries: RwLock<FxHashMap<FileHandle, Entry<T, R>>>,
}

struct Entry<T, R> {
    state: Arc<T>,
    _record: Record<R>,
}

impl<T, R> Default for HandleTable<T, R> {
    fn default() -> Self {
        Self { entries: RwLock::default() }
    }
}

impl<T, R> HandleTable<T, R> {
    pub(crate) fn insert(&self, handle: FileHandle, state: Arc<T>, record: Record<R>) {
        self.entries.write().insert(handle, Entry { state, _record: record });
    }

    pub(crate) fn get(&self, handle: FileHandle) -> Result<Arc<T>, Errno> {
        self.entries.read().get(&handle).map(|entry| entry.state.clone()).ok_or(Errno::EBADF)
    }

    pub(crate) fn remove(&self, handle: FileHandle) -> Result<Arc<T>, Errno> {
        let entry = self.entries.write().remove(&handle);
        entry.map(|entry| entry.state).ok_or(Errno::EBADF)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct FileRecord {
    pub(crate) handle: u64,
    /// See [`File::get_handle_number`].
    pub(crate) client_handle: u64,
    pub(crate) flags: i32,
    /// The thread and the user to whose job the handle's I/O is attributed.
    pub(crate) opener: (u32, u32),
}

impl Persistent for FileRecord {
    const KIND: RecordKind = RecordKind::OpenFile;
}

/// An open file description of a regular file.
pub(crate) struct OpenFile {
    /// `RELEASE` drops it at once, because it can make the mount busy.
    pub(crate) secret_directory: Mutex<Option<DirectoryReference>>,
    pub(crate) file: File,
    pub(crate) inode: Arc<KernelInode>,
    pub(crate) access_mode: OpenAccMode,
    pub(crate) usage: HandleUse,
    /// `execve` has opened it, so it has no descriptor, and only the kernel reads it.
    pub(crate) is_executed: bool,
    /// An earlier worker has opened it for a thread that is gone, so its next transfer supplies the job.
    pub(crate) lacks_opener: AtomicBool,
    pub(crate) transfers: TransferHistory,
    pub(crate) aborted_write: OnceLock<Record<RequestRecord>>,
    pub(crate) position: Arc<RingPosition>,
}
