//! The file system's operations, in terms of the client library.

mod append;
mod data;
mod directory;
mod extended_attributes;
mod locks;
mod namespace;
mod open;
mod privileges;
mod recovery;
mod refresh;

use std::sync::{Arc, OnceLock};

use fuser::{Errno, FileAttr, Notifier};
use parking_lot::Mutex;
use stripefs_client::{Attributes, Client, FileId};
use stripefs_handover::Store;

pub(crate) use self::data::WriteRequest;
pub(crate) use self::directory::Listing;
pub(crate) use self::locks::{to_fuse_lock_range, to_lock_range};
use crate::accounting::Accounting;
use crate::convert::{to_errno, to_fuse_attributes};
use crate::descriptor::Device;
use crate::handles::{FileRecord, HandleTable, OpenFile};
use crate::inode_table::InodeTable;
use crate::kernel_inode::KernelInode;
use crate::lock_waits::LockWaits;
use crate::request::Caller;
use crate::size_changes::SizeChanges;

type Result<T> = std::result::Result<T, Errno>;

pub(crate) struct FileSystem {
    pub(crate) client: Client,
    cluster_id: String,
    pub(crate) accounting: Arc<Accounting>,
    pub(crate) size_changes: SizeChanges,
    /// The state that outlives this worker.
    pub(crate) store: Store,
    pub(crate) lock_waits: LockWaits,
    notifier: OnceLock<Notifier>,
    device: OnceLock<Device>,
    files: HandleTable<OpenFile, FileRecord>,
    directories: HandleTable<directory::OpenDirectory, directory::DirectoryRecord>,
    inodes: Mutex<InodeTable>,
}

impl FileSystem {
    pub(crate) fn new(client: Client, cluster_id: String, accounting: Arc<Accounting>, store: Store) -> Self {
        Self {
            client,
            cluster_id,
            accounting,
            size_changes: SizeChanges::default(),
            store,
            lock_waits: LockWaits::default(),
            notifier: OnceLock::new(),
            device: OnceLock::new(),
            files: HandleTable::default(),
            directories: HandleTable::default(),
            inodes: Mutex::default(),
        }
    }

    /// Must precede the first request.
    pub(crate) fn set_connection(&self, notifier: Notifier, device: Device) {
        self.device.get_or_init(|| device);
        self.notifier.get_or_init(|| notifier);
    }

    fn find_inode(&self, file: FileId) -> Option<Arc<KernelInode>> {
        self.inodes.lock().find_inode(file)
    }

    fn acquire_inode(&self, file: FileId) -> Arc<KernelInode> {
        self.inodes.lock().acquire_inode(file, self.notifier.wait())
    }

    pub(crate) async fn get_attributes(&self, caller: &Caller, file: FileId) -> Result<FileAttr> {
        if let Some(inode) = self.find_inode(file) {
            inode.record_request(caller.thread_id);
            if let Some(attributes) = inode.freshness.take_creation_attributes(caller.thread_id) {
                inode.repeat_inflation();
                return Ok(to_fuse_attributes(&attributes));
            }
        }
        let result = self.report_attributes(self.client.get_attributes(file).await);
        self.size_changes.wait_until_settled(file, caller.thread_id).await;
        result
    }

    /// Converts attributes for a reply. Every reply with attributes replaces the kernel's size.
    pub(crate) fn report_attributes(&self, result: stripefs_client::Result<Attributes>) -> Result<FileAttr> {
        let attributes = result.map_err(to_errno)?;
        // The inode may send notifications, which must not delay the replies about other files.
        let inode = self.inodes.lock().record_attributes(&attributes);
        if let Some(inode) = inode {
            inode.record_attributes(&attributes);
        }
        Ok(to_fuse_attributes(&attributes))
    }
}
