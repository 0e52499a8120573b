//! Clearing set-ID bits and file capabilities, which the kernel leaves to the mount for direct writes.

use std::sync::atomic::Ordering;

use stripefs_client::{AttributeChanges, Error, FileError, FileId};

use super::{FileSystem, Result};
use crate::convert::to_errno;
use crate::handles::OpenFile;
use crate::request::Caller;

const SET_USER_ID: u16 = libc::S_ISUID as u16;
/// Without group execute permission, the set-group-ID bit grants nothing.
const EXECUTABLE_SET_GROUP_ID: u16 = (libc::S_ISGID | libc::S_IXGRP) as u16;
const EXECUTE_BITS: u16 = 0o111;
pub(super) const CAPABILITIES_ATTRIBUTE: &[u8] = b"security.capability";

impl FileSystem {
    /// Handles a request for the size of an attribute. Before a size change, the kernel looks for privileges to clear.
    pub(crate) async fn handle_attribute_probe(&self, file: FileId, name: &[u8]) -> Result<()> {
        match self.find_inode(file) {
            Some(inode) if name == CAPABILITIES_ATTRIBUTE => inode.prepare_size_change().await,
            _ => Ok(()),
        }
    }

    /// Runs before an unprivileged user changes the content. For a data file it sends no request.
    pub(super) async fn clear_privileges(&self, caller: &Caller, open_file: &OpenFile) -> Result<()> {
        let OpenFile { file, inode, has_checked_capabilities, .. } = open_file;
        let mode = match inode.get_mode() {
            Some(mode) => mode,
            None => file.get_attributes().await.map_err(to_errno)?.mode,
        };
        let has_set_id = mode & SET_USER_ID != 0 || mode & EXECUTABLE_SET_GROUP_ID == EXECUTABLE_SET_GROUP_ID;
        let may_have_capabilities =
            mode & EXECUTE_BITS != 0 && !has_checked_capabilities.load(Ordering::Relaxed);
        if !has_set_id && !may_have_capabilities {
            return Ok(());
        }
        let user = caller.get_user();
        let is_privileged = has_set_id
            || match self.client.get_extended_attribute(&user, file.get_id(), CAPABILITIES_ATTRIBUTE).await {
                Err(Error::File(FileError::NoAttribute)) => false,
                result => result.map(|_| true).map_err(to_errno)?,
            };
        if is_privileged {
            let changes = AttributeChanges { clears_privileges: true, ..Default::default() };
            let result = self.client.set_attributes(&user, file.get_id(), changes, true).await;
            inode.record_attributes(&result.map_err(to_errno)?);
        }
        has_checked_capabilities.store(true, Ordering::Relaxed);
        Ok(())
    }
}
