//! Keeps the kernel from caching the ACLs of an open file or directory, which `fgetxattr` would return without a request.
//!
//! An invalidation during the request does that, but also makes the kernel discard the attribute replies in flight. A
//! permission check would then use an old mode. So new permissions reach the kernel through a call of the mount, which
//! those invalidations wait for. `kernel_inode` makes that call for regular files.

use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use rustix::fs::{AtFlags, StatxFlags};
use stripefs_client::{Attributes, FileId, FileKind};
use tokio::sync::RwLock;

use super::FileSystem;
use super::moved_directories::open_directory_by_id;
use crate::kernel_inode::is_own_thread;
use crate::request::Caller;

/// Bounds the delay of a permission check if the mount cannot call itself.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(1);

/// The mode, the owner and the group that the kernel has, if they are known.
type KernelPermissions = Arc<RwLock<Option<(u16, u32, u32)>>>;

/// The handle count and the permissions of each open directory.
#[derive(Default)]
pub(super) struct OpenDirectories(FxHashMap<FileId, (usize, KernelPermissions)>);

fn get_permissions(attributes: &Attributes) -> (u16, u32, u32) {
    (attributes.mode, attributes.uid, attributes.gid)
}

impl OpenDirectories {
    pub(super) fn add_handle(&mut self, directory: FileId, attributes: Option<&Attributes>) {
        let create_entry = || (0, Arc::new(RwLock::new(attributes.map(get_permissions))));
        self.0.entry(directory).or_insert_with(create_entry).0 += 1;
    }

    pub(super) fn remove_handle(&mut self, directory: FileId) {
        if let Some((count @ 2.., permissions)) = self.0.remove(&directory) {
            self.0.insert(directory, (count - 1, permissions));
        }
    }
}

impl FileSystem {
    fn find_kernel_permissions(&self, directory: FileId) -> Option<KernelPermissions> {
        self.open_directories.lock().0.get(&directory).map(|(_, permissions)| permissions.clone())
    }

    /// Precedes the reply to an open, and to the request for an ACL.
    pub(super) async fn discard_cached_acls(&self, caller: &Caller, file: FileId) {
        let invalidate = || self.context.connection.discard_acls(file);
        if let Some(permissions) = self.find_kernel_permissions(file) {
            let _guard = permissions.read().await;
            invalidate();
        } else if let Some(inode) = self.find_inode(file).filter(|inode| inode.is_open()) {
            if !is_own_thread(caller.thread_id) {
                inode.wait_for_refresh().await;
            }
            invalidate();
        }
    }

    /// Precedes the reply to an attribute request, which may belong to a permission check.
    pub(super) async fn refresh_directory_permissions(&self, caller: &Caller, attributes: &Attributes) {
        let (directory, expected) = (attributes.file, Some(get_permissions(attributes)));
        if attributes.kind != FileKind::Directory {
            return;
        }
        let Some(permissions) = self.find_kernel_permissions(directory) else { return };
        if is_own_thread(caller.thread_id) || *permissions.read().await == expected {
            return;
        }
        let mut permissions = permissions.write().await;
        if std::mem::replace(&mut *permissions, expected) == expected || !rustix::process::geteuid().is_root()
        {
            return;
        }
        let secret_directory = &self.context.connection.secret_directory;
        let _reference = secret_directory.add_reference(caller.get_thread());
        let refresh = secret_directory.run_call(move |mount| {
            let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC;
            Ok(rustix::fs::statx(open_directory_by_id(mount, directory)?, "", flags, StatxFlags::MODE)?)
        });
        let result = Box::pin(tokio::time::timeout(REFRESH_TIMEOUT, refresh)).await;
        if let Err(error) = result.unwrap_or_else(|error| Err(error.into())) {
            tracing::debug!(%directory, "cannot refresh the kernel's permissions: {error}");
        }
    }
}
