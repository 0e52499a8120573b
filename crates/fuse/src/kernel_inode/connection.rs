//! The two ways to reach the kernel's cache: notifications, and calls on the mount's own files.
//!
//! No notification lowers a size or takes an inode lock. For those the mount calls `statx` or `removexattr` on a
//! name in a secret directory, which its own `LOOKUP` resolves to the file. Such a lookup can wait for a page while it
//! holds its directory's lock, so it must not be in a directory that programs change.

use std::hash::{BuildHasher, RandomState};
use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use fuser::{INodeNo, Notifier};
use parking_lot::Mutex;
use rustix::fs::{AtFlags, CWD, Statx, StatxFlags};
use stripefs_client::{Attributes, FileId, FileKind};

use super::KernelInode;
use crate::inspection::{Device, get_identity};
use crate::notification_thread::run_notification;

/// The kernel checks no permission for a name in `system.`, and sends the request under the inode lock.
pub(crate) const LOCK_ATTRIBUTE: &str = "system.stripefs.lock";
/// The node of the secret directory. No file has this ID.
pub(crate) const SECRET_DIRECTORY: FileId = FileId(u64::MAX);
/// `FUSE_NOTIFY_STORE`.
const STORE_CODE: i32 = 4;

/// `fuse_out_header` and `fuse_notify_store_out`.
#[repr(C)]
struct StoreMessage {
    length: u32,
    code: i32,
    request_id: u64,
    node: u64,
    offset: u64,
    data_length: u32,
    padding: u32,
}

/// What the `LOOKUP` of a secret name resolves to.
#[derive(Clone)]
pub(super) struct OwnCall {
    /// It is 0 unless the call belongs to a refresh.
    pub(super) id: u64,
    pub(super) inode: Weak<KernelInode>,
    pub(super) attributes: Attributes,
    /// The kernel should apply `attributes` while this is alive. A call can outlast its refresh.
    pub(super) refresh: Weak<()>,
}

pub(crate) struct Connection {
    notifier: Notifier,
    notifier_descriptor: RawFd,
    fuse_device: OwnedFd,
    mount_point: PathBuf,
    device: Device,
    directory_name: String,
    /// A name in the secret directory is an index into this. Lookups of different names do not wait for each other.
    own_calls: Mutex<Vec<Option<OwnCall>>>,
}

impl Connection {
    pub(crate) fn new(
        (notifier, notifier_descriptor): (Notifier, RawFd),
        fuse_device: OwnedFd,
        mount_point: PathBuf,
    ) -> Self {
        let device = get_identity(&mount_point).map(|(device, _)| device).unwrap_or_else(|error| {
            tracing::warn!(
                "cannot reach the mount point {mount_point:?}, so extending writes are serialized: {error}"
            );
            Device::default()
        });
        let directory_name = format!(".stripefs-{:016x}", RandomState::new().hash_one(()));
        Self {
            notifier,
            notifier_descriptor,
            fuse_device,
            mount_point,
            device,
            directory_name,
            own_calls: Mutex::default(),
        }
    }

    /// Runs a notification that may wait for a page, and thus for another request of this mount.
    pub(super) async fn run_blocking(
        &self,
        notify: impl FnOnce() -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        run_notification([self.notifier_descriptor, self.fuse_device.as_raw_fd()], notify).await
    }

    /// Makes the kernel discard the attribute replies in flight. It does not block.
    pub(super) fn displace_replies(&self, file: FileId) -> io::Result<()> {
        self.notifier.inval_inode(INodeNo(file.0), -1, 0)
    }

    /// Writes back and drops pages, and displaces replies. It blocks while a read fills one of the pages.
    pub(super) fn invalidate_pages(&self, file: FileId, range: &Range<u64>) -> io::Result<()> {
        let Ok(offset) = i64::try_from(range.start) else { return Ok(()) };
        // The length 0 means the rest of the file.
        let length = i64::try_from(range.end).map_or(0, |end| end - offset);
        self.notifier.inval_inode(INodeNo(file.0), offset, length)
    }

    /// Raises the size to `size`, which is not 0. It blocks while a read fills the last page.
    ///
    /// A store raises the size before it copies its data. This one has an unreadable byte, so that it can neither
    /// overwrite a store through a mapping nor make a page valid.
    pub(super) fn raise_size(&self, file: FileId, size: u64) -> io::Result<()> {
        let message = StoreMessage {
            length: size_of::<StoreMessage>() as u32 + 1,
            code: STORE_CODE,
            request_id: 0,
            node: file.0,
            offset: size - 1,
            data_length: 1,
            padding: 0,
        };
        let vectors = [
            libc::iovec { iov_base: (&raw const message).cast_mut().cast(), iov_len: size_of_val(&message) },
            libc::iovec { iov_base: std::ptr::null_mut(), iov_len: 1 },
        ];
        // SAFETY: the kernel only reads the buffers, and validates their addresses.
        unsafe { libc::writev(self.fuse_device.as_raw_fd(), vectors.as_ptr(), vectors.len() as i32) };
        let error = io::Error::last_os_error();
        if error.raw_os_error() == Some(libc::EFAULT) { Ok(()) } else { Err(error) }
    }

    pub(crate) fn is_secret_directory(&self, parent: FileId, name: &[u8]) -> bool {
        parent == FileId::ROOT && name == self.directory_name.as_bytes()
    }

    /// The secret directory exists while the mount calls itself.
    pub(crate) fn find_directory_attributes(&self) -> Option<Attributes> {
        let attributes = self.own_calls.lock().iter().flatten().next()?.attributes.clone();
        Some(Attributes {
            file: SECRET_DIRECTORY,
            kind: FileKind::Directory,
            mode: 0o111,
            link_count: 2,
            ..attributes
        })
    }

    pub(super) fn find_own_call(&self, name: &[u8]) -> Option<OwnCall> {
        let index: usize = str::from_utf8(name).ok()?.parse().ok()?;
        self.own_calls.lock().get(index)?.clone()
    }

    /// Makes the kernel look up the file, and returns the attributes that it has cached afterwards.
    pub(super) fn query_cached_status(
        self: &Arc<Self>,
        call: OwnCall,
    ) -> impl Future<Output = io::Result<Statx>> + use<> {
        self.start_own_call(call, |path| {
            Ok(rustix::fs::statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::BASIC_STATS)?)
        })
    }

    /// Makes the kernel send the removal of [`LOCK_ATTRIBUTE`], and waits for its reply.
    pub(super) async fn pass_inode_lock(self: &Arc<Self>, call: OwnCall) -> io::Result<()> {
        self.start_own_call(call, |path| Ok(rustix::fs::removexattr(path, LOCK_ATTRIBUTE)?)).await
    }

    fn start_own_call<T: Send + 'static>(
        self: &Arc<Self>,
        call: OwnCall,
        run: fn(&Path) -> io::Result<T>,
    ) -> impl Future<Output = io::Result<T>> + use<T> {
        let name = OwnName::register(self.clone(), call);
        let (mount_point, device) = (self.mount_point.clone(), self.device);
        let path = name.get_path();
        let run_call = move || {
            close_descriptors()?;
            if get_identity(&mount_point)? != (device, FileId::ROOT) {
                return Err(io::Error::other(format!("{mount_point:?} is no longer this mount")));
            }
            run(&path)
        };
        // A thread without descriptors cannot wake the runtime.
        let task = tokio::task::spawn_blocking(move || {
            let _name = name;
            let thread = std::thread::Builder::new().name("fuse-own-call".into()).spawn(run_call)?;
            thread.join().map_err(|_| io::Error::other("the call panicked"))?
        });
        async move { task.await? }
    }
}

/// Gives the calling thread its own, empty descriptor table. If this process were killed, a thread that shared
/// `/dev/fuse` would keep the connection open, and wait for its reply forever.
pub(crate) fn close_descriptors() -> io::Result<()> {
    // SAFETY: the descriptors stay open in all other threads, and this one uses none.
    let result = unsafe { libc::syscall(libc::SYS_close_range, 0, u32::MAX, libc::CLOSE_RANGE_UNSHARE) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// A secret name, which resolves until it is dropped.
struct OwnName {
    connection: Arc<Connection>,
    index: usize,
}

impl OwnName {
    fn register(connection: Arc<Connection>, call: OwnCall) -> Self {
        let mut calls = connection.own_calls.lock();
        let index = calls.iter().position(Option::is_none).unwrap_or_else(|| {
            calls.push(None);
            calls.len() - 1
        });
        calls[index] = Some(call);
        drop(calls);
        Self { connection, index }
    }

    fn get_path(&self) -> PathBuf {
        self.connection.mount_point.join(&self.connection.directory_name).join(self.index.to_string())
    }
}

impl Drop for OwnName {
    fn drop(&mut self) {
        self.connection.own_calls.lock()[self.index] = None;
    }
}
