//! Clearing set-ID bits and file capabilities, which the kernel leaves to the mount for direct writes.
//!
//! Setting such a privilege starts a generation of the file, whose layout shows it. So a write to any other file needs
//! no request to the metadata service.

use std::sync::Arc;

use fuser::{Errno, FileHandle};
use stripefs_client::{AttributeChanges, Attributes, ExtendedAttributeChange, File, FileId, FileKind, User};
use stripefs_layout::Generation;
use stripefs_protocol::metadata::{PrivilegeDetails, Privileges};

use super::{FileSystem, Result};
use crate::convert::to_errno;
use crate::handles::OpenFile;
use crate::inspection::AttributeCall;
use crate::kernel_inode::KernelInode;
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
    /// before a `chown`, which it does not check for a squashed root or for the IDs -1. So only the owner's request
    /// changes anything. A change of the content clears the privileges itself.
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
        if self.try_clear_as_owner(user, file).await? {
            return Ok(());
        }
        match call {
            Some(AttributeCall::Other) => Ok(()),
            // Root passes the kernel's check of `removexattr`, which must not succeed without effect.
            None if user.uid != 0 => Ok(()),
            _ => Err(Errno::EPERM),
        }
    }

    /// Returns false unless `user` owns the file. An unsquashed root could undo a concurrent `chown` this way.
    async fn try_clear_as_owner(&self, user: &User, file: FileId) -> Result<bool> {
        let uid = self.client.get_attributes(file).await.map_err(to_errno)?.uid;
        // Setting the current owner needs ownership, and clears the privileges.
        let changes = AttributeChanges { uid: Some(uid), ..Default::default() };
        match self.client.set_attributes(user, file, changes, false).await.map_err(to_errno) {
            Err(Errno::EPERM) => Ok(false),
            result => result.map(|_| true),
        }
    }

    /// Handles a change of attributes without any field, and returns whether it must clear the privileges.
    ///
    /// The kernel sends `chown(-1, -1)` like that, and leaves the set-ID bits to the mount. It sends the same request
    /// after it has removed a capability for a change of the content.
    pub(super) async fn handle_empty_change(&self, caller: &Caller, file: FileId) -> Result<bool> {
        let Attributes { kind, uid, mode, .. } = self.client.get_attributes(file).await.map_err(to_errno)?;
        if kind != FileKind::Regular || u32::from(mode) & (libc::S_ISUID | libc::S_ISGID) == 0 {
            return Ok(false);
        } else if caller.uid != 0 {
            return Ok(caller.uid == uid);
        } else if caller.get_thread().is_in_content_change().await == Some(true) {
            return Ok(false);
        }
        if self.fetch_privileges(file).await?.privileges == Privileges::Cleared {
            // The cluster squashes root, whose write permission would be enough for `clears_privileges`.
            return self.try_clear_as_owner(&caller.get_user(), file).await.map(|_| false);
        }
        Ok(true)
    }

    /// Returns what a write by root does, whom the cluster may squash. Privileges can only end within a generation.
    pub(super) async fn query_privileges(
        &self,
        file: &File,
        inode: &Arc<KernelInode>,
    ) -> Result<PrivilegeDetails> {
        let generation = file.get_generation();
        if !file.may_have_privileges() {
            return Ok(PrivilegeDetails { privileges: Privileges::Absent, set_group_id: None });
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

    async fn fetch_privileges(&self, file: FileId) -> Result<PrivilegeDetails> {
        let root = User { uid: 0, gid: 0, supplementary_groups: Vec::new() };
        // Boxed to keep the future of a write small.
        Box::pin(self.client.describe_privileges(&root, file)).await.map_err(to_errno)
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
        (generation, details): (Generation, PrivilegeDetails),
        lacks_capability: bool,
    ) -> Result<()> {
        let needs_clearing = match details.privileges {
            Privileges::Absent => self.clears_set_group_id(caller, file.get_id(), details),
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
            let set_group_id =
                details.set_group_id.filter(|_| u32::from(attributes.mode) & libc::S_ISGID != 0);
            let remainder = PrivilegeDetails { privileges: Privileges::Absent, set_group_id };
            if remainder != details {
                *inode.privileges.lock() = Some((generation, remainder));
            }
        }
        Ok(())
    }

    /// Without group execute permission, only a writer outside the group clears the set-group-ID bit.
    fn clears_set_group_id(&self, caller: &Caller, file: FileId, details: PrivilegeDetails) -> bool {
        let is_member = |gid| gid == caller.gid || caller.get_user().supplementary_groups.contains(&gid);
        match details.set_group_id {
            Some(bit) if caller.uid == 0 => !bit.is_user_exempt,
            Some(bit) => !is_member(bit.gid),
            // For a generation from before the finalization of version 5, only the kernel's attributes show the bit.
            None => caller.uid != 0 && !self.kernel_permissions.find_set_group_id(file).is_none_or(is_member),
        }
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
