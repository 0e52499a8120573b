//! Keeps the kernel from caching the ACLs of an open file or directory, which `fgetxattr` would return without a request.
//!
//! An invalidation during the request does that. It also displaces attribute replies; see `kernel_permissions`.

use stripefs_client::FileId;

use super::FileSystem;
use crate::kernel_inode::is_own_thread;
use crate::request::Caller;

impl FileSystem {
    /// Precedes the reply to an open, and to the request for an ACL.
    pub(super) async fn discard_cached_acls(&self, caller: &Caller, file: FileId) {
        let inode = self.find_inode(file).filter(|inode| inode.is_open());
        let is_open = inode.is_some() || self.open_directories.lock().is_open(file);
        if !is_open && !self.kernel_permissions.may_be_special(file) {
            return;
        }
        if !is_own_thread(caller.thread_id) {
            self.kernel_permissions.wait_for_refresh(file).await;
            if let Some(inode) = inode {
                inode.wait_for_refresh().await;
            }
        }
        self.context.connection.discard_acls(file);
    }
}
