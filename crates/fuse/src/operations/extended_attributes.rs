//! Stored extended attributes, and the virtual ones of [`crate::control`].

use std::collections::VecDeque;

use fuser::Errno;
use parking_lot::Mutex;
use stripefs_client::{Bytes, Error, ExtendedAttributeChange, FileError, FileId, User};
use stripefs_protocol::metadata::{
    ACCESS_ACL_ATTRIBUTE, DEFAULT_ACL_ATTRIBUTE, FindFiles, is_stored_attribute,
};

use super::privileges::CAPABILITIES_ATTRIBUTE;
use super::{FileSystem, Result};
use crate::control::{self, FileIdentity, VirtualAttribute};
use crate::convert::to_errno;
use crate::kernel_inode::LockHolder;
use crate::request::Caller;

const MAX_REFUSAL_COUNT: usize = 1024;

/// Why the latest stripings were refused, by user ID and file. The reply to `setxattr` has only an errno.
#[derive(Default)]
pub(super) struct StripingRefusals(Mutex<VecDeque<((u32, FileId), String)>>);

impl StripingRefusals {
    fn record_reason(&self, user: &User, file: FileId, error: &Error) {
        let mut refusals = self.0.lock();
        refusals.push_front(((user.uid, file), error.to_string()));
        refusals.truncate(MAX_REFUSAL_COUNT);
    }

    fn find_reason(&self, user: &User, file: FileId) -> Option<String> {
        self.0.lock().iter().find(|(key, _)| *key == (user.uid, file)).map(|(_, reason)| reason.clone())
    }
}

impl FileSystem {
    /// Parses `name`. An attribute that lists or changes names waits for the caller's limit on calls.
    async fn admit_attribute_call(
        &self,
        caller: &Caller,
        file: FileId,
        name: &[u8],
    ) -> Option<VirtualAttribute> {
        use VirtualAttribute::{Discard, Empty, Find, Removals, Trash, Undelete};
        let attribute = VirtualAttribute::parse(name)?;
        if matches!(attribute, Find { .. } | Trash(_) | Removals(_) | Undelete | Discard | Empty) {
            self.wait_for_call_limit(caller, file).await;
        }
        Some(attribute)
    }

    pub(crate) async fn get_extended_attribute(
        &self,
        caller: &Caller,
        file: FileId,
        name: &[u8],
    ) -> Result<Bytes> {
        let user = &match name {
            // Anyone may read it, so each permission check is spared a read of `/proc`.
            ACCESS_ACL_ATTRIBUTE => {
                User { uid: caller.uid, gid: caller.gid, supplementary_groups: Vec::new() }
            }
            _ => caller.get_user(),
        };
        match self.admit_attribute_call(caller, file, name).await {
            Some(VirtualAttribute::Identity { page_index }) => {
                let identity = FileIdentity { file, cluster_id: self.cluster_id.clone() };
                control::encode_page(&identity, page_index)
            }
            // Like `stat`, this needs only the search permission that led to the file.
            Some(VirtualAttribute::Striping { page_index }) => {
                control::encode_page(&self.client.get_striping(file).await.map_err(to_errno)?, page_index)
            }
            Some(VirtualAttribute::Archive { page_index }) => match self.client.get_archive_state(file).await
            {
                Err(Error::File(FileError::IsDirectory)) => control::encode_page(&None::<()>, page_index),
                result => control::encode_page(&Some(result.map_err(to_errno)?), page_index),
            },
            Some(VirtualAttribute::Refusal { page_index }) => {
                control::encode_page(&self.striping_refusals.find_reason(user, file), page_index)
            }
            Some(VirtualAttribute::Quota { page_index }) => {
                control::encode_page(&self.client.get_quotas(user, file).await.map_err(to_errno)?, page_index)
            }
            Some(VirtualAttribute::Job(job)) => {
                control::encode_job(&Box::pin(self.client.get_job(job, user.uid)).await.map_err(to_errno)?)
            }
            Some(VirtualAttribute::Find { filter, extension, cursor }) => {
                let request = FindFiles { user: user.clone(), root: file, cursor, filter };
                control::encode_reply(
                    &Box::pin(self.client.find_files_extended(request, extension)).await.map_err(to_errno)?,
                )
            }
            Some(VirtualAttribute::Trash(query)) => control::encode_reply(
                &Box::pin(self.client.list_trash(user, file, query)).await.map_err(to_errno)?,
            ),
            Some(VirtualAttribute::Removals(query)) => control::encode_reply(
                &Box::pin(self.client.list_removals(user, file, query)).await.map_err(to_errno)?,
            ),
            Some(VirtualAttribute::Undelete | VirtualAttribute::Discard | VirtualAttribute::Empty) => {
                Err(Errno::EOPNOTSUPP)
            }
            None if name == control::OPTIONS_ATTRIBUTE => Ok(self.options.format_fixed_options().into()),
            None if name == control::SYNC_ATTRIBUTE => {
                self.wait_for_deferred_pages().await;
                Ok(Bytes::new())
            }
            None if !is_stored_attribute(name) => Err(Errno::EOPNOTSUPP),
            None => {
                let result = self.client.get_extended_attribute(user, file, name).await;
                if matches!(name, ACCESS_ACL_ATTRIBUTE | DEFAULT_ACL_ATTRIBUTE) {
                    self.discard_cached_acls(caller, file).await;
                }
                result.map_err(to_errno)
            }
        }
    }

    /// Returns the names of the stored attributes, each followed by a NUL.
    pub(crate) async fn list_extended_attributes(&self, user: &User, file: FileId) -> Result<Bytes> {
        let names = self.client.list_extended_attributes(user, file).await.map_err(to_errno)?;
        // An import of release 0.5.0, or a library client, may have stored a label.
        Ok(names
            .iter()
            .filter(|name| is_stored_attribute(&name.0))
            .flat_map(|name| name.0.iter().copied().chain([0]))
            .collect())
    }

    pub(crate) async fn change_extended_attribute(
        &self,
        caller: &Caller,
        file: FileId,
        name: &[u8],
        change: ExtendedAttributeChange,
    ) -> Result<()> {
        // The kernel also removes the capabilities under a shared lock.
        if !matches!(change, ExtendedAttributeChange::Remove)
            && let Some(inode) = self.find_inode(file)
        {
            // A lock call would wait behind each of these requests.
            drop(inode.begin_locked_request(LockHolder::Other, caller.to_call()));
        }
        let user = &caller.get_user();
        let result = match (self.admit_attribute_call(caller, file, name).await, change) {
            (Some(VirtualAttribute::Striping { page_index: 0 }), ExtendedAttributeChange::Set(value)) => {
                let result = self.client.set_striping(user, file, control::decode_argument(&value)?).await;
                result.inspect_err(|error| self.striping_refusals.record_reason(user, file, error))
            }
            (_, ExtendedAttributeChange::Remove) if name == CAPABILITIES_ATTRIBUTE => {
                return self.remove_capabilities(caller, file).await;
            }
            // A read would start the restore too.
            (Some(VirtualAttribute::Archive { page_index: 0 }), ExtendedAttributeChange::Set(value)) => {
                self.client.check_access(user, file, libc::R_OK as u8).await.map_err(to_errno)?;
                self.client.start_restore(file, control::decode_argument(&value)?).await
            }
            (Some(VirtualAttribute::Undelete), ExtendedAttributeChange::Set(value)) => {
                Box::pin(self.client.undelete_files(user, file, control::decode_argument(&value)?)).await
            }
            (Some(VirtualAttribute::Discard), ExtendedAttributeChange::Set(value)) => {
                Box::pin(self.client.discard_trash(user, control::decode_argument(&value)?)).await
            }
            (Some(VirtualAttribute::Empty), ExtendedAttributeChange::Set(value)) => {
                let (files, listing_time) = control::decode_argument(&value)?;
                Box::pin(self.client.discard_listed_trash(user, files, listing_time)).await
            }
            _ if !is_stored_attribute(name) => return Err(Errno::EOPNOTSUPP),
            (_, change) => self.client.set_extended_attribute(user, file, name, change).await,
        };
        result.map_err(to_errno)
    }
}
