//! Keeps the kernel's entry of a directory whose name a squashed root may not resolve.
//!
//! The kernel admits root, and drops a cached entry if its lookup gives `EACCES`. That makes `getcwd` fail for other users,
//! and detaches the mounts below it. So the lookup succeeds, and the attribute request that follows it fails instead.
//! The kernel sends that request for `stat`, and before it opens or searches the directory.

use stripefs_client::{Attributes, Error, FileError, FileId, FileKind, User};
use stripefs_protocol::metadata::ACCESS_ACL_ATTRIBUTE;

use super::FileSystem;
use crate::kernel_inode::is_own_thread;
use crate::request::Caller;

const NOBODY: u32 = 65_534;
/// `ACL_USER` and `ACL_GROUP`.
const NAMED_USER_TAG: u8 = 2;
const NAMED_GROUP_TAG: u8 = 8;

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
