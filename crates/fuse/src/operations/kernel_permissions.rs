//! Gives the kernel another mount's change of a mode or owner before it checks a permission.
//!
//! The check requests the attributes, but uses the cached ones if an invalidation has displaced the reply. So if those
//! may differ, the mount first repeats `statx` until the kernel has applied a reply.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::fs::{AtFlags, StatxFlags};
use stripefs_client::{Attributes, FileId, FileKind};

use super::FileSystem;
use crate::kernel_inode::is_own_thread;
use crate::request::Caller;

/// Bounds the delay of a permission check if the mount cannot call itself.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(1);

/// The mode, the owner and the group.
type Permissions = (u16, u32, u32);

#[derive(Default)]
struct Entry {
    /// `None` after a reply with other permissions, which the kernel may have discarded.
    permissions: Option<Permissions>,
    is_file_or_directory: bool,
    /// The group, if the latest attributes had the set-group-ID bit.
    set_group_id: Option<u32>,
    refresh_lock: Weak<tokio::sync::Mutex<()>>,
}

/// The permissions of each inode that the kernel has.
#[derive(Default)]
pub(crate) struct KernelPermissions(Mutex<FxHashMap<FileId, Entry>>);

fn get_permissions(attributes: &Attributes) -> Option<Permissions> {
    Some((attributes.mode, attributes.uid, attributes.gid))
}

fn get_set_group_id(attributes: &Attributes) -> Option<u32> {
    (u32::from(attributes.mode) & libc::S_ISGID != 0).then_some(attributes.gid)
}

impl KernelPermissions {
    /// Returns whether the kernel has these permissions even if it discards the reply. The first one creates the inode.
    pub(super) fn record_reply(&self, attributes: &Attributes) -> bool {
        let (permissions, mut entries) = (get_permissions(attributes), self.0.lock());
        let entry = entries.entry(attributes.file).or_insert(Entry { permissions, ..Entry::default() });
        entry.is_file_or_directory = matches!(attributes.kind, FileKind::Regular | FileKind::Directory);
        entry.set_group_id = get_set_group_id(attributes);
        entry.permissions = permissions.filter(|_| entry.permissions == permissions);
        entry.permissions.is_some()
    }

    /// Records a reply that the kernel never discards.
    pub(super) fn record_forced_reply(&self, attributes: &Attributes) {
        self.set_permissions(attributes.file, get_permissions(attributes));
        self.record_set_group_id(attributes);
    }

    pub(super) fn record_set_group_id(&self, attributes: &Attributes) {
        self.0
            .lock()
            .entry(attributes.file)
            .and_modify(|entry| entry.set_group_id = get_set_group_id(attributes));
    }

    pub(super) fn find_set_group_id(&self, file: FileId) -> Option<u32> {
        self.0.lock().get(&file)?.set_group_id
    }

    fn set_permissions(&self, file: FileId, permissions: Option<Permissions>) {
        self.0.lock().entry(file).or_default().permissions = permissions;
    }

    /// Returns whether `file` may be a FIFO or a device, which the kernel opens without a request.
    pub(super) fn may_be_special(&self, file: FileId) -> bool {
        self.0.lock().get(&file).is_none_or(|entry| !entry.is_file_or_directory)
    }

    /// Precedes an invalidation that programs can repeat without a pause, which would starve the refresh.
    pub(super) async fn wait_for_refresh(&self, file: FileId) {
        let lock = self.0.lock().get(&file).and_then(|entry| entry.refresh_lock.upgrade());
        if let Some(lock) = lock {
            drop(lock.lock().await);
        }
    }

    fn get_refresh_lock(&self, file: FileId) -> Arc<tokio::sync::Mutex<()>> {
        let mut entries = self.0.lock();
        let entry = entries.entry(file).or_default();
        let lock = entry.refresh_lock.upgrade().unwrap_or_default();
        entry.refresh_lock = Arc::downgrade(&lock);
        lock
    }
}

/// Returns the permissions of a reply that the kernel has applied.
fn apply_permissions(descriptor: OwnedFd, deadline: Instant) -> io::Result<Permissions> {
    let query_permissions = |flag| {
        let status = rustix::fs::statx(&descriptor, "", AtFlags::EMPTY_PATH | flag, StatxFlags::MODE)?;
        io::Result::Ok((status.stx_mode & 0o7777, status.stx_uid, status.stx_gid))
    };
    while Instant::now() < deadline {
        let permissions = query_permissions(AtFlags::STATX_FORCE_SYNC)?;
        if query_permissions(AtFlags::STATX_DONT_SYNC)? == permissions {
            return Ok(permissions);
        }
    }
    Err(io::ErrorKind::TimedOut.into())
}

impl FileSystem {
    /// The kernel also forgets single replies to the mount's own lookups, but keeps the inode of an open file.
    pub(crate) fn forget_permissions(&self, file: FileId) {
        if !self.find_inode(file).is_some_and(|inode| inode.is_open()) {
            self.kernel_permissions.0.lock().remove(&file);
        }
    }

    /// Precedes the reply to an attribute request, which may belong to a permission check.
    pub(super) async fn refresh_permissions(&self, caller: &Caller, attributes: &Attributes) {
        let (file, table) = (attributes.file, &self.kernel_permissions);
        if table.record_reply(attributes) || is_own_thread(caller.thread_id) {
            return;
        }
        let _guard = table.get_refresh_lock(file).lock_owned().await;
        if table.record_reply(attributes) {
            return;
        }
        let deadline = Instant::now() + REFRESH_TIMEOUT;
        let refresh =
            self.run_with_inode(caller, attributes, move |inode| apply_permissions(inode, deadline));
        match Box::pin(tokio::time::timeout_at(deadline.into(), refresh)).await {
            Ok(Ok(permissions)) => table.set_permissions(file, Some(permissions)),
            result => {
                tracing::debug!(%file, ?result, "cannot refresh the kernel's permissions");
                // Otherwise every later request would wait for the same failure.
                table.record_forced_reply(attributes);
            }
        }
    }
}
