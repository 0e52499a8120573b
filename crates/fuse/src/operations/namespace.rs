//! Changes of names and attributes that need more than one library call's arguments.

use fuser::{Errno, FileAttr, FileHandle, RenameFlags};
use stripefs_client::{
    AttributeChanges, Attributes, Error, FileError, FileId, FileKind, RenameMode, TimeChange,
};
use stripefs_layout::MAX_FILE_SIZE;
use stripefs_protocol::metadata::{Remover, strip_journal_suffix};

use super::recent_lookups::Lookup;
use super::{FileSystem, Result};
use crate::convert::{to_errno, to_fuse_attributes};
use crate::kernel_inode::{ChangeExtent, LockHolder, LockedRequest, SECRET_DIRECTORY};
use crate::request::Caller;

/// Returns the size if `changes` are those of `ftruncate`.
fn find_plain_truncate(changes: &AttributeChanges) -> Option<u64> {
    let AttributeChanges { size, clears_privileges, .. } = *changes;
    let modification_time = changes.modification_time.and(Some(TimeChange::Now));
    size.filter(|_| {
        *changes == AttributeChanges { size, modification_time, clears_privileges, ..Default::default() }
    })
}

impl FileSystem {
    pub(crate) async fn look_up_name(
        &self,
        caller: &Caller,
        parent: FileId,
        name: &[u8],
    ) -> Result<FileAttr> {
        let connection = &self.context.connection;
        if name == connection.secret_directory.get_name().as_bytes() {
            return self.get_attributes(caller, SECRET_DIRECTORY).await;
        } else if parent == SECRET_DIRECTORY {
            if let Some(file) = self.parse_alias(name) {
                return self.report_attributes(self.client.get_attributes(file).await).await;
            }
            return Ok(to_fuse_attributes(&connection.resolve_own_name(name).ok_or(Errno::ENOENT)?));
        }
        self.check_namespace(caller)?;
        // The kernel has just checked the search permission, with the caller's groups.
        let mut result = match self.client.find_cached_name((caller.uid, caller.gid), parent, name) {
            Some(result) => result,
            None => self.client.look_up_name(&caller.get_user(), parent, name).await,
        };
        if let Err(Error::File(FileError::AccessDenied)) = result
            && let Some(directory) = self.find_moved_directory(caller, parent, name)
        {
            result = Box::pin(self.client.get_attributes(directory)).await;
        }
        self.take_deferred_refusal(caller);
        if let Err(Error::File(FileError::AccessDenied)) = result
            && let Some(attributes) = Box::pin(self.find_cached_directory(caller, parent, name)).await
        {
            self.defer_refusal(caller, attributes.file);
            result = Ok(attributes);
        }
        let file = result.as_ref().ok().map(|attributes| (attributes.file, attributes.kind));
        let lookup = Lookup { parent, name: name.into(), result: file };
        let source = self.recent_lookups.lock().record_lookup(caller.thread_id, lookup);
        let attributes = result.map_err(to_errno)?;
        if let Some(source) = source {
            let entries = [(source.parent, &*source.name), (parent, name)];
            if !Box::pin(self.client.are_hard_links(&caller.get_user(), entries)).await.unwrap_or(false) {
                // Another mount has moved the source to the target. The kernel repeats the `rename` after this error.
                return Err(Errno::ESTALE);
            }
        }
        self.record_entry(caller, parent, name, &attributes);
        self.prepare_reply(&attributes, !connection.secret_directory.is_open()).await
    }

    /// Without a thread ID, `recent_lookups` cannot recognize a `rename` that the kernel would answer wrongly.
    fn check_namespace(&self, caller: &Caller) -> Result<()> {
        // The jobs on a mount that version 4 has created keep running when its worker is replaced.
        if caller.thread_id != 0
            || self.options.allows_uninspectable_callers
            || !self.options.has_current_supervisor
        {
            return Ok(());
        }
        if self.refusal_log.is_due() {
            tracing::warn!(
                caller.uid,
                "refused a process outside the mount's PID namespace; run the mount in the host's PID namespace, or \
                 with -o allow_uninspectable"
            );
        }
        // After other errors, `fuse_dentry_revalidate` drops the entry that the admitted processes use. That detaches
        // the mounts below it, and makes `getcwd` fail.
        Err(if self.may_have_directory_entries() { Errno::ENOMEM } else { Errno::EPERM })
    }

    pub(crate) async fn set_attributes(
        &self,
        caller: &Caller,
        file: FileId,
        mut changes: AttributeChanges,
        handle: Option<FileHandle>,
    ) -> Result<FileAttr> {
        if changes == AttributeChanges::default() {
            changes.clears_privileges = self.handle_empty_change(caller, file).await?;
        }
        let open_file = handle.and_then(|handle| self.files.get(handle).ok());
        let inode = self.acquire_inode(file);
        let holder = if changes.size.is_some() { LockHolder::Truncate } else { LockHolder::SizeUser };
        // The request retires the sizes that the kernel may have read before it.
        let may_be_kernel_size =
            changes.size.is_some_and(|size| inode.classify_truncate(caller.request_id, size));
        let request = inode.begin_locked_request(holder, caller.to_call());
        if changes.size.is_some_and(|size| size > MAX_FILE_SIZE) {
            // This also ends the kernel's own truncate to an inflated size.
            return Err(Errno::EFBIG);
        }
        // After a failed asynchronous write the kernel truncates the file to its cached size, which would remove
        // concurrent writes of other mounts. That request has the fields of `ftruncate`.
        if let (Some(open_file), Some(size)) = (&open_file, changes.size)
            && !caller.get_thread().is_in_ftruncate(file, size).await.unwrap_or(!may_be_kernel_size)
        {
            let file_size = open_file.file.get_size().await.map_err(to_errno)?;
            if file_size != size {
                // The kernel ignores the error. A program's own `ftruncate` learns that it had no effect.
                tracing::warn!(%file, size, file_size, "refused a truncate that may follow a failed write");
                return Err(Errno::EIO);
            }
            (changes.size, changes.modification_time) = (None, Some(TimeChange::Now));
        }
        let user = caller.get_user();
        if changes.modification_time.is_some() {
            // A later write-back would replace the time. During a truncate the kernel sends none.
            if holder != LockHolder::Truncate {
                inode.write_back_stores(0..u64::MAX).await;
            }
            inode.wait_for_deferred_pages(0..u64::MAX).await;
        }
        let requested_size = changes.size;
        let extent = changes.size.map(|size| ChangeExtent::Truncate { size });
        let change = Box::pin(async {
            let Some(open_file) = open_file else {
                return self.client.set_attributes(&user, file, changes, false).await;
            };
            // A resent request must learn the result of its predecessor's truncate.
            if let Some(size) = find_plain_truncate(&changes).filter(|_| !caller.is_resent)
                && open_file.file.truncate_to_same_size(size).await
            {
                return open_file.file.get_attributes().await;
            }
            open_file.file.set_attributes(&user, changes).await
        });
        let result = match extent {
            Some(extent) => {
                request.begin_size_change();
                inode.run_change(extent, change).await
            }
            None => change.await,
        };
        self.report_forced_attributes(caller, request, requested_size, result).await
    }

    pub(crate) async fn create_link(
        &self,
        caller: &Caller,
        file: FileId,
        parent: FileId,
        name: &[u8],
    ) -> Result<FileAttr> {
        let request = self.acquire_inode(file).begin_locked_request(LockHolder::SizeUser, caller.to_call());
        let result = self.client.create_link(&caller.get_user(), file, parent, name).await;
        self.report_forced_attributes(caller, request, None, result).await
    }

    /// Converts attributes for a reply that the kernel never discards.
    async fn report_forced_attributes(
        &self,
        caller: &Caller,
        request: LockedRequest,
        requested_size: Option<u64>,
        result: stripefs_client::Result<Attributes>,
    ) -> Result<FileAttr> {
        let attributes = result.map_err(to_errno)?;
        let (inode, access_time) = (self.acquire_inode(attributes.file), attributes.access_time);
        let attributes = request.prepare_forced_reply(caller.is_resent, requested_size, attributes).await?;
        self.kernel_permissions.record_forced_reply(&attributes);
        let mut inodes = self.inodes.lock();
        // Only this reply may have its marker.
        inodes.record_attributes(&Attributes { access_time, ..attributes.clone() });
        if attributes.kind == FileKind::Regular {
            inodes.retain_inode(inode);
            inodes.record_forced_call(caller.thread_id, attributes.file);
        }
        Ok(to_fuse_attributes(&attributes))
    }

    pub(crate) async fn remove_entry(
        &self,
        caller: &Caller,
        parent: FileId,
        name: &[u8],
        is_directory: bool,
    ) -> Result<()> {
        let directory =
            is_directory.then(|| self.recent_lookups.lock().find_directory(caller.thread_id, parent, name));
        let thread = caller.get_thread();
        let remover = thread.compute_process_hash().map(|mut process| {
            let is_directory_open = self.open_directories.lock().is_listed_by(parent, process);
            if strip_journal_suffix(name).is_some_and(|database| !thread.may_have_open_file(database)) {
                process |= Remover::CLOSED_DATABASE_FLAG;
            }
            Remover { process, is_directory_open }
        });
        let user = caller.get_user();
        self.client
            .remove_entry(&user, parent, name, is_directory, directory.flatten(), remover)
            .await
            .map_err(to_errno)
    }

    pub(crate) async fn rename(
        &self,
        caller: &Caller,
        (old_parent, old_name): (FileId, &[u8]),
        (new_parent, new_name): (FileId, &[u8]),
        flags: RenameFlags,
    ) -> Result<()> {
        let mode = match flags {
            RenameFlags::RENAME_NOREPLACE => RenameMode::NoReplace,
            RenameFlags::RENAME_EXCHANGE => RenameMode::Exchange,
            _ if flags.is_empty() => RenameMode::Replace,
            _ => return Err(Errno::EINVAL),
        };
        let source = self.recent_lookups.lock().find_source_directory(caller.thread_id, old_parent, old_name);
        let destination = self.recent_lookups.lock().find_directory(caller.thread_id, new_parent, new_name);
        let directory = destination.filter(|_| mode == RenameMode::Replace);
        self.client
            .rename_over_expected_directory(
                &caller.get_user(),
                (old_parent, old_name),
                (new_parent, new_name),
                mode,
                directory,
            )
            .await
            .map_err(to_errno)?;
        if let Some(directory) = source {
            self.record_local_rename(directory, new_parent, new_name);
        }
        if let Some(directory) = destination.filter(|_| mode == RenameMode::Exchange) {
            self.record_local_rename(directory, old_parent, old_name);
        }
        Ok(())
    }
}
