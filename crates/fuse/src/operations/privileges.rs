//! Clearing set-ID bits and file capabilities, which the kernel leaves to the mount for direct writes.
//!
//! Setting such a privilege starts a generation of the file, whose layout shows it. So a write to any other file needs
//! no request to the metadata service.

use std::sync::Arc;

use fuser::{Errno, FileHandle};
use stripefs_client::{AttributeChanges, ExtendedAttributeChange, File, FileId, User};
use stripefs_layout::Generation;
use stripefs_protocol::metadata::Privileges;

use super::{FileSystem, Result};
use crate::convert::to_errno;
use crate::handles::OpenFile;
use crate::inspection::AttributeCall;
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

    /// Except in `removexattr`, the kernel requests this before a change of the content, which it has permitted, and
    /// before a `chown`, which it does not check for a squashed root or for the IDs -1.
    pub(super) async fn remove_capabilities(&self, caller: &Caller, file: FileId) -> Result<()> {
        let (user, call) = (&caller.get_user(), caller.get_thread().find_attribute_call().await);
        if user.uid == 0 {
            let change = ExtendedAttributeChange::Remove;
            match self
                .client
                .set_extended_attribute(user, file, CAPABILITIES_ATTRIBUTE, change)
                .await
                .map_err(to_errno)
            {
                // The cluster squashes root.
                Err(Errno::EPERM) if call != Some(AttributeCall::RemoveAttribute) => {}
                result => return result,
            }
        }
        if call == Some(AttributeCall::ChangeOwner) {
            // Setting the current owner needs ownership, and clears the privileges.
            let uid = Some(self.client.get_attributes(file).await.map_err(to_errno)?.uid);
            let changes = AttributeChanges { uid, ..Default::default() };
            return self.client.set_attributes(user, file, changes, false).await.map(drop).map_err(to_errno);
        }
        let is_write_handle =
            |handle: &OpenFile| handle.file.get_id() == file && handle.usage != HandleUse::Read;
        let has_write_handle = self.files.has_matching_handle(is_write_handle)
            && caller.get_thread().is_in_content_change().await != Some(false);
        let changes = AttributeChanges { clears_privileges: true, ..Default::default() };
        let result = self.client.set_attributes(user, file, changes, has_write_handle).await;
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
        let needs_clearing = match privileges {
            Privileges::Absent => self.clears_set_group_id(caller, file.get_id()),
            Privileges::Kept => caller.uid != 0 || lacks_capability,
            Privileges::Cleared => true,
        };
        if needs_clearing {
            let changes = AttributeChanges { clears_privileges: true, ..Default::default() };
            let result =
                Box::pin(self.client.set_attributes(&caller.get_user(), file.get_id(), changes, true)).await;
            let attributes = result.map_err(to_errno)?;
            inode.record_attributes(&attributes);
            self.kernel_permissions.record_set_group_id(&attributes);
            if privileges != Privileges::Absent {
                *inode.privileges.lock() = Some((generation, Privileges::Absent));
            }
        }
        Ok(())
    }

    /// Without group execute permission, the set-group-ID bit is no privilege, so no layout shows it. Only a writer
    /// outside the group clears it.
    fn clears_set_group_id(&self, caller: &Caller, file: FileId) -> bool {
        let is_member = |gid| gid == caller.gid || caller.get_user().supplementary_groups.contains(&gid);
        caller.uid != 0 && !self.kernel_permissions.find_set_group_id(file).is_none_or(is_member)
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
