//! Keeps the kernel's entry of a directory whose name a squashed root may not resolve.
//!
//! The kernel admits root, and drops a cached entry if its lookup gives `EACCES`. That makes `getcwd` fail for other users,
//! and detaches the mounts below it. So the lookup succeeds, and the attribute request that follows it fails instead.
//! The kernel sends that request for `stat`, and before it opens or searches the directory. A call that may send none,
//! such as an open with `O_PATH`, is refused at the lookup.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use stripefs_client::{Attributes, Error, FileError, FileId, FileKind, User};
use stripefs_handover::{Persistent, Record, RecordKind, StoreError};
use stripefs_protocol::metadata::ACCESS_ACL_ATTRIBUTE;

use super::FileSystem;
use crate::kernel_inode::is_own_thread;
use crate::request::Caller;

const NOBODY: u32 = 65_534;
/// `ACL_USER` and `ACL_GROUP`.
const NAMED_USER_TAG: u8 = 2;
const NAMED_GROUP_TAG: u8 = 8;

/// It is persistent because the next worker may get the attribute request.
#[derive(Serialize, Deserialize)]
pub(super) struct DeferredRefusal {
    thread_id: u32,
    directory: FileId,
}

impl Persistent for DeferredRefusal {
    const KIND: RecordKind = RecordKind::DeferredRefusal;
}

/// By thread ID.
pub(super) type DeferredRefusals = FxHashMap<u32, Record<DeferredRefusal>>;

/// Returns the users for whom `directory` has permissions: its owner, its group and the entries of its `acl`.
fn list_candidate_users(directory: &Attributes, acl: &[u8]) -> Vec<User> {
    let entries = acl.get(4..).unwrap_or_default().as_chunks::<8>().0.iter();
    let named_ids = entries.filter_map(|&[tag, _, _, _, id @ ..]| match tag {
        NAMED_USER_TAG => Some((u32::from_le_bytes(id), NOBODY)),
        NAMED_GROUP_TAG => Some((NOBODY, u32::from_le_bytes(id))),
        _ => None,
    });
    let ids = [(directory.uid, NOBODY), (NOBODY, directory.gid)].into_iter().chain(named_ids);
    ids.map(|(uid, gid)| User { uid, gid, supplementary_groups: Vec::new() }).collect()
}

impl FileSystem {
    pub(super) fn defer_refusal(&self, &Caller { thread_id, .. }: &Caller, directory: FileId) {
        let record = self.store.insert(&DeferredRefusal { thread_id, directory });
        self.deferred_refusals.lock().insert(thread_id, record);
    }

    /// Returns the directory of the caller's previous lookup, if that has succeeded only to keep the kernel's entry.
    pub(super) fn take_deferred_refusal(&self, caller: &Caller) -> Option<FileId> {
        (caller.uid == 0).then_some(())?;
        let record = self.deferred_refusals.lock().remove(&caller.thread_id)?;
        let directory = record.read().directory;
        caller.drop_after_reply(record);
        Some(directory)
    }

    pub(super) fn restore_deferred_refusals(&self) -> Result<(), StoreError> {
        let records = self.store.take_records::<DeferredRefusal>()?.into_iter();
        self.deferred_refusals.lock().extend(records.map(|(record, refusal)| (refusal.thread_id, record)));
        Ok(())
    }

    /// Follows a refused lookup. Returns the directory that has `name`, if the kernel may have its entry.
    pub(super) async fn find_cached_directory(
        &self,
        caller: &Caller,
        parent: FileId,
        name: &[u8],
    ) -> Option<Attributes> {
        // The refusal needs a thread ID.
        if caller.uid != 0 || caller.thread_id == 0 || is_own_thread(caller.thread_id) {
            return None;
        }
        caller.get_thread().is_in_checked_path_call().await?.then_some(())?;
        let directory = self.client.get_attributes(parent).await.ok()?;
        let acl = self.client.get_extended_attribute(&caller.get_user(), parent, ACCESS_ACL_ATTRIBUTE).await;
        for user in list_candidate_users(&directory, &acl.unwrap_or_default()) {
            let result = self.client.look_up_name(&user, parent, name).await;
            if !matches!(result, Err(Error::File(FileError::AccessDenied))) {
                // `link` requests no attributes, so the name of another kind of file must not resolve.
                return result.ok().filter(|attributes| {
                    attributes.kind == FileKind::Directory && self.may_have_directory_entry(attributes.file)
                });
            }
        }
        None
    }
}
