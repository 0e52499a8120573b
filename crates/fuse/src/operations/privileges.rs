//! Clearing set-ID bits and file capabilities, which the kernel leaves to the mount for direct writes.
//!
//! Setting such a privilege starts a generation of the file, whose layout shows it. So a write to any other file needs
//! no request to the metadata service.

use std::sync::Arc;

use fuser::{Errno, FileHandle};
use stripefs_client::{AttributeChanges, File, FileId, User};
use stripefs_layout::Generation;
use stripefs_protocol::metadata::Privileges;

use super::{FileSystem, Result};
use crate::convert::to_errno;
use crate::handles::OpenFile;
use crate::kernel_inode::{HandleUse, KernelInode};
use crate::request::Caller;

pub(super) const CAPABILITIES_ATTRIBUTE: &[u8] = b"security.capability";

impl FileSystem {
    /// Handles a request for the size of an attribute. Before a size change, the kernel looks for privileges to clear.
    pub(crate) async fn handle_attribute_probe(&self, file: FileId, name: &[u8]) -> Result<()> {
        match self.find_inode(file) {
            Some(inode) if name == CAPABILITIES_ATTRIBUTE => inode.prepare_size_change().await,
            _ => Ok(()),
        }
    }

    /// For a user without `CAP_SETFCAP`, the kernel requests this before a change of the content, which it has permitted,
    /// and before `chown(-1, -1)`, which it has not checked.
    pub(super) async fn remove_capabilities(&self, caller: &Caller, file: FileId) -> Result<()> {
        let is_write_handle =
            |handle: &OpenFile| handle.file.get_id() == file && handle.usage != HandleUse::Read;
        let has_write_handle = self.files.has_matching_handle(is_write_handle)
            && caller.get_thread().is_in_content_change().await != Some(false);
        let changes = AttributeChanges { clears_privileges: true, ..Default::default() };
        let result = self.client.set_attributes(&caller.get_user(), file, changes, has_write_handle).await;
        match result.map_err(to_errno) {
            Err(Errno::EACCES) => Err(Errno::EPERM),
            result => result.map(drop),
        }
    }

    /// Returns what a write by root does, whom the cluster may squash. Privileges can only end within a generation.
    pub(super) async fn query_privileges(&self, file: &File, inode: &Arc<KernelInode>) -> Result<Privileges> {
        let generation = file.get_generation();
        if !file.may_have_privileges() {
            return Ok(Privileges::Absent);
        }
        if let Some((_, privileges)) =
            inode.privileges.lock().filter(|(known_generation, _)| *known_generation >= generation)
        {
            return Ok(privileges);
        }
        let privileges = self.fetch_privileges(file.get_id()).await?;
        *inode.privileges.lock() = Some((generation, privileges));
        Ok(privileges)
    }

    async fn fetch_privileges(&self, file: FileId) -> Result<Privileges> {
        let root = User { uid: 0, gid: 0, supplementary_groups: Vec::new() };
        // Boxed to keep the future of a write small.
        Box::pin(self.client.get_privileges(&root, file)).await.map_err(to_errno)
    }

    /// Precedes a change of the content. `lacks_capability` tells that the kernel has found no `CAP_FSETID`.
    pub(super) async fn clear_privileges(
        &self,
        caller: &Caller,
        open_file: &OpenFile,
        lacks_capability: bool,
    ) -> Result<()> {
        let OpenFile { file, inode, .. } = open_file;
        let generation = file.get_generation();
        let privileges = self.query_privileges(file, inode).await?;
        self.clear_known_privileges(caller, open_file, (generation, privileges), lacks_capability).await
    }

    async fn clear_known_privileges(
        &self,
        caller: &Caller,
        OpenFile { file, inode, .. }: &OpenFile,
        (generation, privileges): (Generation, Privileges),
        lacks_capability: bool,
    ) -> Result<()> {
        match privileges {
            Privileges::Absent => {}
            Privileges::Kept if caller.uid == 0 && !lacks_capability => {}
            Privileges::Kept | Privileges::Cleared => {
                let changes = AttributeChanges { clears_privileges: true, ..Default::default() };
                let result =
                    Box::pin(self.client.set_attributes(&caller.get_user(), file.get_id(), changes, true))
                        .await;
                inode.record_attributes(&result.map_err(to_errno)?);
                *inode.privileges.lock() = Some((generation, Privileges::Absent));
            }
        }
        Ok(())
    }

    /// Follows a change of the content, which may have revealed a new generation.
    pub(crate) async fn clear_new_privileges(
        &self,
        caller: &Caller,
        handle: FileHandle,
        lacks_capability: bool,
    ) -> Result<()> {
        self.clear_privileges(caller, &*self.files.get(handle)?, lacks_capability).await
    }

    /// Follows `fallocate`. A punch past the end fetches no layout for writing, so none may have shown the privileges.
    pub(crate) async fn clear_privileges_after_allocation(
        &self,
        caller: &Caller,
        handle: FileHandle,
    ) -> Result<()> {
        let open_file = self.files.get(handle)?;
        // With that layout, writes continue in a metadata outage. A request under the inode lock would block them.
        if open_file.file.has_writable_layout() {
            return self.clear_privileges(caller, &open_file, false).await;
        }
        let generation = open_file.file.get_generation();
        let privileges = self.fetch_privileges(open_file.file.get_id()).await?;
        self.clear_known_privileges(caller, &open_file, (generation, privileges), false).await
    }
}
