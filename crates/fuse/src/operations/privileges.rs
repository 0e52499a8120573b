//! Clearing set-ID bits and file capabilities, which the kernel leaves to the mount for direct writes.
//!
//! No write can wait for the metadata service. So a mount that grants such a privilege starts a new generation of the
//! file, which every later write notices, and a writer's mount looks for privileges once in each generation.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use fuser::FileHandle;
use stripefs_client::{AttributeChanges, File, FileId, TimeChange, User};

use super::{FileSystem, Result};
use crate::convert::to_errno;
use crate::handles::OpenFile;
use crate::kernel_inode::KernelInode;
use crate::request::Caller;

const SET_USER_ID: u16 = libc::S_ISUID as u16;
/// Without group execute permission, the set-group-ID bit grants nothing.
const EXECUTABLE_SET_GROUP_ID: u16 = (libc::S_ISGID | libc::S_IXGRP) as u16;
/// Bounds the delay of a write in an outage of the metadata service. Later writes skip the query until the service answers.
const QUERY_TIMEOUT: Duration = Duration::from_secs(1);
pub(super) const CAPABILITIES_ATTRIBUTE: &[u8] = b"security.capability";

pub(super) fn has_set_id(mode: u16) -> bool {
    mode & SET_USER_ID != 0 || mode & EXECUTABLE_SET_GROUP_ID == EXECUTABLE_SET_GROUP_ID
}

impl FileSystem {
    /// Handles a request for the size of an attribute. Before a size change, the kernel looks for privileges to clear.
    pub(crate) async fn handle_attribute_probe(&self, file: FileId, name: &[u8]) -> Result<()> {
        match self.find_inode(file) {
            Some(inode) if name == CAPABILITIES_ATTRIBUTE => inode.prepare_size_change().await,
            _ => Ok(()),
        }
    }

    /// Follows the grant of a set-ID bit or a capability.
    pub(super) async fn announce_privileges(&self, user: &User, file: FileId) -> stripefs_client::Result<()> {
        let attributes = self.client.get_attributes(file).await?;
        if attributes.kind == stripefs_client::FileKind::Regular {
            // Each change of this time starts a generation.
            let modification_time = Some(TimeChange::At(attributes.modification_time));
            self.client
                .set_attributes(
                    user,
                    file,
                    AttributeChanges { modification_time, ..Default::default() },
                    false,
                )
                .await?;
        }
        Ok(())
    }

    /// Returns whether `file` has privileges. It sends no request if the file had none in its current generation.
    pub(super) async fn query_privileges(
        &self,
        caller: &Caller,
        file: &File,
        inode: &Arc<KernelInode>,
    ) -> Result<bool> {
        let is_known = || *inode.unprivileged_generation.lock() >= Some(file.get_generation());
        if is_known() {
            return Ok(false);
        }
        let query = async {
            let _query_guard = inode.privilege_query.lock().await;
            if is_known() {
                return Ok(false);
            }
            let generation = file.get_generation();
            let (mode, has_capabilities) =
                self.client.get_privileges(&caller.get_user(), file.get_id()).await.map_err(to_errno)?;
            let is_privileged = has_capabilities || has_set_id(mode);
            *inode.unprivileged_generation.lock() = (!is_privileged).then_some(generation);
            Ok(is_privileged)
        };
        // Boxed to keep the future of a write small.
        Box::pin(async {
            // The file had privileges, or this worker has not looked yet.
            if inode.unprivileged_generation.lock().is_none() {
                return query.await;
            }
            if inode.is_privilege_query_stalled.load(Ordering::SeqCst) {
                return Ok(false);
            }
            tokio::time::timeout(QUERY_TIMEOUT, query).await.unwrap_or_else(|_| {
                self.suspend_privilege_queries(caller.get_user(), file.get_id(), inode.clone());
                Ok(false)
            })
        })
        .await
    }

    fn suspend_privilege_queries(&self, user: User, file: FileId, inode: Arc<KernelInode>) {
        if !inode.is_privilege_query_stalled.swap(true, Ordering::SeqCst) {
            let client = self.client.clone();
            tokio::spawn(async move {
                while client.get_privileges(&user, file).await.is_err_and(|error| error.is_retryable()) {
                    tokio::time::sleep(stripefs_protocol::timing::SESSION_POLL_INTERVAL).await;
                }
                inode.is_privilege_query_stalled.store(false, Ordering::SeqCst);
            });
        }
    }

    /// Runs before an unprivileged user changes the content.
    pub(super) async fn clear_privileges(&self, caller: &Caller, open_file: &OpenFile) -> Result<()> {
        let OpenFile { file, inode, .. } = open_file;
        if inode.get_mode().is_some_and(has_set_id) || self.query_privileges(caller, file, inode).await? {
            let changes = AttributeChanges { clears_privileges: true, ..Default::default() };
            let result =
                Box::pin(self.client.set_attributes(&caller.get_user(), file.get_id(), changes, true)).await;
            inode.record_attributes(&result.map_err(to_errno)?);
        }
        Ok(())
    }

    /// Follows a change of the content, which may have revealed a new generation.
    pub(crate) async fn clear_new_privileges(
        &self,
        caller: &Caller,
        handle: FileHandle,
        is_unprivileged: bool,
    ) -> Result<()> {
        if is_unprivileged { self.clear_privileges(caller, &*self.files.get(handle)?).await } else { Ok(()) }
    }
}
