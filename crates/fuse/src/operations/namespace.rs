//! Changes of names and attributes that need more than one library call's arguments.

use fuser::{Errno, FileAttr, FileHandle, RenameFlags};
use stripefs_client::{AttributeChanges, FileId, RenameMode, User};

use super::{FileSystem, Result};
use crate::convert::to_errno;
use crate::handles::OpenFile;
use crate::process::is_submitting_asynchronous_io;
use crate::request::Caller;

impl FileSystem {
    pub(crate) async fn set_attributes(
        &self,
        caller: &Caller,
        file: FileId,
        changes: AttributeChanges,
        handle: Option<FileHandle>,
    ) -> Result<FileAttr> {
        let open_file = handle.and_then(|handle| self.files.get(handle).ok());
        if let (Some(open_file), Some(size)) = (&open_file, changes.size)
            && may_be_kernel_truncate(caller, open_file).await
        {
            // The kernel ignores the error. A program's own `ftruncate` learns that it had no effect.
            let attributes = self.client.get_attributes(file).await.map_err(to_errno)?;
            if attributes.size != size {
                tracing::warn!(%file, size, attributes.size, "refused the truncate that follows a failed write");
                return Err(Errno::EIO);
            }
            return self.report_attributes(Ok(attributes));
        }
        let has_write_handle = open_file.is_some_and(|open_file| open_file.is_writable);
        self.report_attributes(
            self.client.set_attributes(&caller.get_user(), file, changes, has_write_handle).await,
        )
    }

    pub(crate) async fn rename(
        &self,
        user: &User,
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
        self.client.rename(user, old_parent, old_name, new_parent, new_name, mode).await.map_err(to_errno)
    }
}

/// After a failed asynchronous write past its cached size, the kernel truncates the file to that size, which
/// would remove what other clients wrote. The request looks like `ftruncate`, and comes from the same thread.
/// The write may have failed here, or before it got here because of a fatal signal or a bad buffer.
async fn may_be_kernel_truncate(caller: &Caller, open_file: &OpenFile) -> bool {
    open_file.remove_unconfirmed_writer(caller.thread_id)
        || caller.has_fatal_signal()
        || is_submitting_asynchronous_io(caller.thread_id).await
}
