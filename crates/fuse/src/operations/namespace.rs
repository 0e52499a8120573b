//! Changes of names and attributes that need more than one library call's arguments.

use fuser::{Errno, FileAttr, FileHandle, RenameFlags};
use stripefs_client::{AttributeChanges, Attributes, FileId, RenameMode, User};
use stripefs_layout::MAX_FILE_SIZE;

use super::{FileSystem, Result};
use crate::convert::to_errno;
use crate::request::Caller;

impl FileSystem {
    pub(crate) async fn look_up_name(
        &self,
        caller: &Caller,
        parent: FileId,
        name: &[u8],
    ) -> Result<FileAttr> {
        // The kernel has just checked the search permission, with the caller's groups.
        self.report_attributes(match self.client.find_cached_name((caller.uid, caller.gid), parent, name) {
            Some(result) => result,
            None => self.client.look_up_name(&caller.get_user(), parent, name).await,
        })
    }

    pub(crate) async fn set_attributes(
        &self,
        caller: &Caller,
        file: FileId,
        changes: AttributeChanges,
        handle: Option<FileHandle>,
    ) -> Result<FileAttr> {
        let open_file = handle.and_then(|handle| self.files.get(handle).ok());
        if changes.size.is_some_and(|size| size > MAX_FILE_SIZE) {
            // This also ends the kernel's own truncate to an inflated size.
            return Err(Errno::EFBIG);
        }
        let has_probed =
            self.find_inode(file).is_some_and(|inode| inode.truncate_origin.take_probe(caller.thread_id));
        if let (Some(inode), Some(size)) =
            (open_file.as_ref().map(|open_file| &open_file.inode), changes.size)
            && !has_probed
            && !inode.truncate_origin.is_from_program(caller.thread_id, size == inode.get_size()).await
        {
            // The kernel ignores the error. A program's own `ftruncate` learns that it had no effect.
            let attributes = self.client.get_attributes(file).await.map_err(to_errno)?;
            if attributes.size != size {
                tracing::warn!(%file, size, attributes.size, "refused the truncate that follows a failed write");
                return Err(Errno::EIO);
            }
            return self.report_changed_attributes(Ok(attributes));
        }
        let user = caller.get_user();
        self.report_changed_attributes(match open_file {
            Some(open_file) => open_file.file.set_attributes(&user, changes).await,
            None => self.client.set_attributes(&user, file, changes, false).await,
        })
    }

    /// Converts attributes for a reply to `SETATTR`, which the kernel never discards.
    fn report_changed_attributes(&self, result: stripefs_client::Result<Attributes>) -> Result<FileAttr> {
        if let Some(inode) = result.as_ref().ok().and_then(|attributes| self.find_inode(attributes.file)) {
            inode.suspend_inflation();
        }
        self.report_attributes(result)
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
        self.client
            .rename_entry(user, old_parent, old_name, new_parent, new_name, mode)
            .await
            .map_err(to_errno)
    }
}
