//! The file system's operations, in terms of the client library.

mod acl_cache;
mod append;
mod data;
mod directory;
mod extended_attributes;
mod inode_descriptor;
mod kernel_permissions;
mod limits;
mod locks;
mod moved_directories;
mod namespace;
mod open;
mod position;
mod privileges;
mod recent_lookups;
mod recovery;
mod refused_lookups;
mod unfinished_requests;

use std::sync::Arc;
use std::time::Duration;

use fuser::{Errno, FileAttr, FileHandle};
use parking_lot::Mutex;
use stripefs_client::{Attributes, Client, FileId};
use stripefs_handover::Store;

pub(crate) use self::data::WriteRequest;
pub(crate) use self::directory::Listing;
pub(crate) use self::limits::BlockedThreadScanner;
pub(crate) use self::locks::{to_fuse_lock_range, to_lock_range};
pub(crate) use self::position::TransferHistory;
pub(crate) use self::unfinished_requests::RequestRecord;
use crate::MountOptions;
use crate::accounting::Accounting;
use crate::convert::{to_errno, to_fuse_attributes};
use crate::handles::{FileRecord, HandleTable, OpenFile};
use crate::kernel_inode::{
    Context, InodeTable, KernelInode, LockHolder, SECRET_DIRECTORY, SecretDirectory, is_own_thread,
};
use crate::lock_waits::LockWaits;
use crate::request::Caller;

const DEFERRED_PAGE_POLL_INTERVAL: Duration = Duration::from_millis(2);

type Result<T> = std::result::Result<T, Errno>;

pub(crate) struct FileSystem {
    pub(crate) client: Client,
    cluster_id: String,
    pub(crate) accounting: Arc<Accounting>,
    blocked_threads: BlockedThreadScanner,
    /// The state that outlives this worker.
    pub(crate) store: Store,
    pub(crate) lock_waits: LockWaits,
    context: Arc<Context>,
    options: MountOptions,
    refusal_log: position::RefusalLog,
    striping_refusals: extended_attributes::StripingRefusals,
    files: HandleTable<OpenFile, FileRecord>,
    directories: HandleTable<directory::OpenDirectory, directory::DirectoryRecord>,
    directory_entries: Mutex<moved_directories::DirectoryEntries>,
    recent_lookups: Mutex<recent_lookups::RecentLookups>,
    deferred_refusals: Mutex<refused_lookups::DeferredRefusals>,
    open_directories: Mutex<directory::OpenDirectories>,
    kernel_permissions: kernel_permissions::KernelPermissions,
    inodes: Mutex<InodeTable>,
}

impl FileSystem {
    pub(crate) fn new(
        context: Context,
        cluster_id: String,
        accounting: Arc<Accounting>,
        blocked_threads: BlockedThreadScanner,
        options: &MountOptions,
    ) -> Self {
        let recent_lookups = Mutex::new(recent_lookups::RecentLookups::new(context.store.clone()));
        Self {
            client: context.client.clone(),
            cluster_id,
            accounting,
            blocked_threads,
            store: context.store.clone(),
            lock_waits: LockWaits::default(),
            context: Arc::new(context),
            options: options.clone(),
            refusal_log: Default::default(),
            striping_refusals: Default::default(),
            files: HandleTable::default(),
            directories: HandleTable::default(),
            directory_entries: Mutex::default(),
            recent_lookups,
            deferred_refusals: Mutex::default(),
            open_directories: Mutex::default(),
            kernel_permissions: Default::default(),
            inodes: Mutex::default(),
        }
    }

    fn find_inode(&self, file: FileId) -> Option<Arc<KernelInode>> {
        self.inodes.lock().find_inode(file)
    }

    fn acquire_inode(&self, file: FileId) -> Arc<KernelInode> {
        self.inodes.lock().acquire_inode(file, &self.context)
    }

    /// Handles `FORGET`, which can also arrive while the kernel keeps the inode.
    pub(crate) fn forget_inode(&self, file: FileId) {
        self.forget_permissions(file);
        self.inodes.lock().release_inode(file);
    }

    pub(crate) async fn get_attributes(&self, caller: &Caller, file: FileId) -> Result<FileAttr> {
        self.recent_lookups.lock().record_attribute_request(caller.thread_id, file);
        if self.take_deferred_refusal(caller) == Some(file) {
            return Err(Errno::EACCES);
        }
        if file == SECRET_DIRECTORY {
            return Ok(SecretDirectory::get_attributes());
        }
        if let Some(inode) = self.find_inode(file) {
            if inode.may_get_stores()
                && is_own_thread(caller.thread_id)
                && let Some(attributes) = inode.prepare_own_reply()
            {
                return Ok(to_fuse_attributes(&attributes));
            }
            inode.record_request(caller.thread_id);
            if let Some(attributes) = inode.take_creation_attributes(caller.thread_id).await {
                return self.report_attributes(Ok(attributes)).await;
            }
        }
        self.complete_pending_move(caller).await;
        let attributes = self.client.get_attributes(file).await.map_err(to_errno)?;
        self.check_parent(caller, &attributes).await;
        self.refresh_permissions(caller, &attributes).await;
        self.report_attributes(Ok(attributes)).await
    }

    /// Answers the attribute request of `lseek(SEEK_END)`, the only one with a handle.
    pub(crate) async fn get_attributes_for_seek(
        &self,
        caller: &Caller,
        handle: FileHandle,
    ) -> Result<FileAttr> {
        let OpenFile { file, inode, .. } = &*self.files.get(handle)?;
        let request = inode.begin_locked_request(LockHolder::SizeUser, caller.to_call());
        // The seek needs only the size, and the kernel does not apply the other attributes, which may be old.
        let query_in_outage = async {
            let size = self.client.query_size_in_outage(file.get_id()).await?;
            Some(Attributes { size, ..inode.prepare_own_reply()? })
        };
        let attributes = tokio::select! {
            biased;
            result = file.get_attributes() => result.map_err(to_errno)?,
            Some(attributes) = Box::pin(query_in_outage) => attributes,
        };
        request.prepare_seek_reply(&attributes).await?;
        Ok(to_fuse_attributes(&attributes))
    }

    /// Converts attributes for a reply, which may replace the kernel's size.
    pub(crate) async fn report_attributes(
        &self,
        result: stripefs_client::Result<Attributes>,
    ) -> Result<FileAttr> {
        self.prepare_reply(&result.map_err(to_errno)?, false).await
    }

    async fn prepare_reply(&self, attributes: &Attributes, may_block_own_calls: bool) -> Result<FileAttr> {
        self.kernel_permissions.record_reply(attributes);
        let inode = self.inodes.lock().record_attributes(attributes);
        if let Some(inode) = inode {
            inode.prepare_reply(attributes, may_block_own_calls).await?;
        }
        Ok(to_fuse_attributes(attributes))
    }

    /// Returns once the stores are durable whose write-backs the mount has answered early.
    pub(crate) async fn wait_for_deferred_pages(&self) {
        while crate::kernel_inode::count_deferred_pages() > 0 {
            tokio::time::sleep(DEFERRED_PAGE_POLL_INTERVAL).await;
        }
    }

    /// Answers the mount's own request for the kernel's inode lock.
    pub(crate) async fn hold_inode_lock(&self, caller: &Caller, file: FileId) {
        if let Some(inode) = self.find_inode(file) {
            inode.hold_inode_lock(caller.to_call()).await;
        }
    }
}
