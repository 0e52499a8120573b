//! Opening and closing regular files.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use fuser::{Errno, FileAttr, FileHandle, LockOwner, OpenAccMode, OpenFlags};
use stripefs_client::{
    AccessMode, AttributeChanges, CreationMode, Error, File, FileError, FileId, FileKind, User,
};
use stripefs_handover::Record;
use stripefs_protocol::metadata::NO_ACCESS_TIME_FLAG;
use stripefs_protocol::page_lease::WHOLE_FILE;
use tokio::runtime::Handle;

use super::{FileSystem, Result};
use crate::convert::{to_errno, to_fuse_attributes};
use crate::handles::{FileRecord, OpenFile};
use crate::inspection::Thread;
use crate::kernel_inode::{Call, HandleUse, KernelInode, Writer, is_own_thread};
use crate::reply::NewHandle;
use crate::request::Caller;
use crate::ring_position::RingPosition;
use crate::task::start_task;

/// The kernel's `__FMODE_EXEC`, which marks the open of `execve(2)`.
const EXECUTE_FLAG: i32 = 0x20;
/// How long `close` waits for the metadata service to release locks. An exiting process cannot be killed.
const LOCK_RELEASE_TIMEOUT: Duration = Duration::from_secs(5);

fn is_writable(flags: OpenFlags) -> bool {
    flags.acc_mode() != OpenAccMode::O_RDONLY
}

fn get_handle_use(flags: OpenFlags) -> HandleUse {
    match (is_writable(flags), flags.0 & libc::O_APPEND != 0) {
        (false, _) => HandleUse::Read,
        (true, true) => HandleUse::Append,
        (true, false) => HandleUse::Write,
    }
}

fn get_access_mask(flags: OpenFlags) -> u8 {
    let mask = match flags.acc_mode() {
        _ if flags.0 & EXECUTE_FLAG != 0 => libc::X_OK,
        OpenAccMode::O_RDONLY => libc::R_OK,
        OpenAccMode::O_WRONLY => libc::W_OK,
        OpenAccMode::O_RDWR => libc::R_OK | libc::W_OK,
    };
    mask as u8 | if flags.0 & libc::O_NOATIME == 0 { 0 } else { NO_ACCESS_TIME_FLAG }
}

/// Keeps later lock requests on this mount behind a release, for as long as it exists.
pub(crate) struct PendingRelease(Arc<KernelInode>);

impl PendingRelease {
    pub(super) fn new(inode: &Arc<KernelInode>) -> Self {
        inode.pending_release_count.send_modify(|count| *count += 1);
        Self(inode.clone())
    }
}

impl Drop for PendingRelease {
    fn drop(&mut self) {
        self.0.pending_release_count.send_modify(|count| *count -= 1);
    }
}

/// Releases a new handle unless its open completes.
struct PendingOpen<'a>(&'a FileSystem, FileHandle);

impl Drop for PendingOpen<'_> {
    fn drop(&mut self) {
        // The handle exists.
        _ = self.0.release(self.1);
    }
}

/// Withdraws the record of a reply to `CREATE` unless that reply is sent.
struct PendingCreation<'a>(&'a Arc<KernelInode>, Call);

impl Drop for PendingCreation<'_> {
    fn drop(&mut self) {
        self.0.cancel_creation(self.1);
    }
}

impl FileSystem {
    /// The kernel implements `O_TRUNC` with a separate request, under its inode lock.
    pub(crate) async fn open(&self, caller: &Caller, file_id: FileId, flags: OpenFlags) -> Result<NewHandle> {
        if is_own_thread(caller.thread_id) {
            return Ok(NewHandle::OWN);
        }
        self.check_caller(caller)?;
        let secret_directory = &self.context.connection.secret_directory;
        let _reference = secret_directory.add_reference(caller.get_thread());
        let file = self
            .client
            .open_file(&caller.get_user(), file_id, get_access_mask(flags))
            .await
            .map_err(to_errno)?;
        // With a handle, a request can wait for an own call while its caller holds a directory's lock.
        secret_directory.wait_for_opening().await;
        let inode = self.acquire_inode(file.get_id());
        if is_writable(flags) {
            // This spares the first write a request to the metadata service.
            self.query_privileges(&file, &inode).await?;
        }
        inode.wait_for_forced_reply().await;
        let handle = self.insert_file(caller, file, flags)?;
        let pending_open = PendingOpen(self, handle);
        inode.wait_until_current().await?;
        self.discard_cached_acls(caller, file_id).await;
        inode.wait_for_copy_end().await;
        std::mem::forget(pending_open);
        Ok(NewHandle { handle, keeps_pages: inode.has_leased_pages() })
    }

    pub(crate) async fn create_file(
        &self,
        caller: &Caller,
        parent: FileId,
        name: &[u8],
        mode: CreationMode,
        flags: OpenFlags,
        clears_privileges: bool,
    ) -> Result<(FileAttr, NewHandle)> {
        self.check_caller(caller)?;
        // The caller holds the lock of `parent`, so the directory's opening can only be queued behind it.
        let _reference = self.context.connection.secret_directory.add_reference(caller.get_thread());
        let user = &caller.get_user();
        let access = if is_writable(flags) { AccessMode::ReadWrite } else { AccessMode::Read };
        let ((file, attributes), is_truncating) = loop {
            match self.client.create_file(user, parent, name, mode, None, access).await {
                // Another mount created the name after the kernel's lookup.
                Err(Error::File(FileError::AlreadyExists)) if flags.0 & libc::O_EXCL == 0 => {}
                result => break (result.map_err(to_errno)?, false),
            }
            match self.open_existing_entry(user, parent, name, flags, clears_privileges).await {
                Ok(Some(opened)) => break (opened, flags.0 & libc::O_TRUNC != 0),
                // The kernel repeats the lookup, and handles a link, a directory or a special file itself.
                Ok(None) => return Err(Errno::ESTALE),
                Err(Error::File(FileError::NotFound | FileError::StaleHandle)) => {}
                Err(error) => return Err(to_errno(error)),
            }
        };
        self.inodes.lock().record_attributes(&attributes);
        let inode = self.acquire_inode(attributes.file);
        if is_truncating {
            // No recall reports this mount's own truncate, and no `SETATTR` follows.
            inode.invalidate_pages(WHOLE_FILE).await;
        }
        inode.wait_for_forced_reply().await;
        let reply = to_fuse_attributes(&inode.record_creation(caller.to_call(), attributes, is_truncating));
        let pending_creation = PendingCreation(&inode, caller.to_call());
        let handle = self.insert_file(caller, file, flags)?;
        let pending_open = PendingOpen(self, handle);
        inode.wait_for_copy_end().await;
        std::mem::forget((pending_open, pending_creation));
        Ok((reply, NewHandle { handle, keeps_pages: inode.has_leased_pages() }))
    }

    /// Returns `None` if the entry is not a regular file.
    async fn open_existing_entry(
        &self,
        user: &User,
        parent: FileId,
        name: &[u8],
        flags: OpenFlags,
        clears_privileges: bool,
    ) -> stripefs_client::Result<Option<(File, stripefs_client::Attributes)>> {
        let mut attributes = self.client.look_up_name(user, parent, name).await?;
        if attributes.kind != FileKind::Regular {
            return Ok(None);
        }
        let file = self.client.open_file(user, attributes.file, get_access_mask(flags)).await?;
        if flags.0 & libc::O_TRUNC != 0 {
            let changes = AttributeChanges { size: Some(0), clears_privileges, ..Default::default() };
            attributes = self.client.set_attributes(user, attributes.file, changes, false).await?;
        }
        Ok(Some((file, attributes)))
    }

    fn insert_file(&self, caller: &Caller, file: File, flags: OpenFlags) -> Result<FileHandle> {
        let handle = FileHandle(caller.request_id);
        // An earlier worker may have opened the file for the same request.
        _ = self.release(handle);
        let (client_handle, opener) =
            (file.get_handle_number().map_err(to_errno)?, (caller.thread_id, caller.uid));
        is_writable(flags).then(|| Some(caller.get_thread().find_main_thread()?.0)).flatten();
        let value = FileRecord { handle: handle.0, client_handle, flags: flags.0, opener };
        self.register_file(file, self.store.insert(&value), &value, false);
        Ok(handle)
    }

    /// Adds a new handle, or one of an earlier worker.
    pub(super) fn register_file(
        &self,
        file: File,
        record: Record<FileRecord>,
        value: &FileRecord,
        is_recovered: bool,
    ) {
        let (thread_id, uid) = value.opener;
        let lacks_opener = is_recovered && Thread(thread_id).find_file_system_uid() != Some(uid);
        if !lacks_opener {
            file.set_opener(&self.accounting.get_account(thread_id, uid));
        }
        let (inode, flags) = (self.acquire_inode(file.get_id()), OpenFlags(value.flags));
        let (access_mode, usage) = (flags.acc_mode(), get_handle_use(flags));
        inode.add_handle(&file, usage, Writer::new(thread_id, value.handle));
        if access_mode != OpenAccMode::O_WRONLY {
            self.store.get_header().readable_handle_count.fetch_add(1, Ordering::SeqCst);
        }
        let position = Arc::new(RingPosition::new(self.store.clone(), value.handle));
        let secret_directory =
            Some(self.context.connection.secret_directory.add_reference(Thread(thread_id))).into();
        let open_file = OpenFile {
            secret_directory,
            file,
            inode,
            access_mode,
            usage,
            is_executed: flags.0 & EXECUTE_FLAG != 0,
            lacks_opener: lacks_opener.into(),
            transfers: Default::default(),
            aborted_write: Default::default(),
            position,
        };
        let open_file = Arc::new(open_file);
        if access_mode == OpenAccMode::O_RDWR {
            open_file.inode.add_mappable_handle(&open_file);
        }
        self.files.insert(FileHandle(value.handle), open_file, record);
    }

    /// Handles each `close(2)`, which releases the process's `fcntl` locks and reports a failed write.
    pub(crate) async fn flush(&self, caller: &Caller, handle: FileHandle, owner: LockOwner) -> Result<()> {
        let open_file = self.files.get(handle)?;
        open_file.inode.record_request(caller.thread_id);
        // This precedes every wait, in which the request of a killed caller is cancelled.
        let has_had_locks = open_file.inode.has_had_locks.load(Ordering::SeqCst);
        let release = has_had_locks.then(|| self.start_lock_release(handle, open_file.clone(), owner.0));
        open_file.inode.wait_for_deferred_pages(WHOLE_FILE).await;
        if let Some(release) = release {
            // After the timeout the release continues in the background.
            if let Ok(Ok(result)) = tokio::time::timeout(LOCK_RELEASE_TIMEOUT, release).await {
                result?;
            }
        }
        open_file.inode.sync_write_backs(caller, &open_file.file).await
    }

    /// Returns what must precede [`Self::release`], because deferred pages need the handle, its locks and the lease.
    pub(crate) fn prepare_release(
        &self,
        handle: FileHandle,
    ) -> Option<impl Future<Output = PendingRelease> + use<>> {
        let inode = self.files.get(handle).ok()?.inode.clone();
        let pending_release = inode.has_deferred_pages().then(|| PendingRelease::new(&inode))?;
        Some(async move {
            inode.wait_for_deferred_pages(WHOLE_FILE).await;
            pending_release
        })
    }

    /// Handles the last close of a handle. `close(2)` does not wait for it.
    pub(crate) fn release(&self, handle: FileHandle) -> Result<()> {
        let open_file = self.files.remove(handle)?;
        if open_file.access_mode != OpenAccMode::O_WRONLY {
            self.store.get_header().readable_handle_count.fetch_sub(1, Ordering::SeqCst);
        }
        if open_file.access_mode == OpenAccMode::O_RDWR {
            open_file.inode.remove_mappable_handle(&open_file);
        }
        open_file.inode.remove_page_reader(&open_file);
        open_file.inode.remove_handle(open_file.usage);
        open_file.secret_directory.lock().take();
        self.inodes.lock().record_close(&open_file.inode);
        self.inodes.lock().release_inode(open_file.file.get_id());
        let pending_release = PendingRelease::new(&open_file.inode);
        let close = async move {
            let _pending_release = pending_release;
            if let Err(error) = open_file.file.close().await {
                tracing::debug!(file = %open_file.file.get_id(), "close failed: {error}");
            }
        };
        start_task(&Handle::current(), Box::pin(close));
        Ok(())
    }

    /// Closes a handle whose open or release an earlier worker has not completed.
    pub(super) fn close_orphaned_file(&self, file: File) {
        let pending_release = PendingRelease::new(&self.acquire_inode(file.get_id()));
        tokio::spawn(async move {
            let _pending_release = pending_release;
            if let Err(error) = file.close().await {
                tracing::debug!(file = %file.get_id(), "close failed: {error}");
            }
        });
    }
}
