//! The two ways to reach the kernel's cache: notifications, and calls on the mount's own files.
//!
//! No notification lowers a size or takes an inode lock. For those the mount calls `statx` or `removexattr` on a
//! name in a secret directory, which its own `LOOKUP` resolves to the file. Such a lookup can wait for a page while it
//! holds its directory's lock, so it must not be in a directory that programs change.

use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::sync::{Arc, Weak};

use fuser::{INodeNo, Notifier};
use parking_lot::Mutex;
use rustix::fs::{AtFlags, Statx, StatxFlags};
use stripefs_client::{Attributes, FileId};

use super::KernelInode;
use super::secret_directory::SecretDirectory;
use super::state::INFLATED_SIZE;
use crate::inspection::Thread;
use crate::notification_thread::run_notification;

/// The kernel checks no permission for a name in `system.`, and sends the request under the inode lock.
pub(crate) const LOCK_ATTRIBUTE: &str = "system.stripefs.lock";
/// `FUSE_NOTIFY_STORE`.
const STORE_CODE: i32 = 4;
/// The number of `cachestat`, which is the same on x86-64 and AArch64.
const CACHESTAT_CALL: libc::c_long = 451;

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
    /// It is set when the call starts.
    pub(super) thread: Thread,
}

pub(crate) struct Connection {
    notifier: Notifier,
    notifier_descriptor: RawFd,
    fuse_device: OwnedFd,
    pub(crate) secret_directory: Arc<SecretDirectory>,
    /// A name in the secret directory ends with an index into this. Lookups of different names do not wait for each other.
    own_calls: Mutex<Vec<Option<OwnCall>>>,
}

impl Connection {
    pub(crate) fn new(
        (notifier, notifier_descriptor): (Notifier, RawFd),
        fuse_device: OwnedFd,
        secret_directory: Arc<SecretDirectory>,
    ) -> Self {
        Self { notifier, notifier_descriptor, fuse_device, secret_directory, own_calls: Mutex::default() }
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

    /// Like [`Self::invalidate_pages`] for whole files, but no page delays the others.
    pub(super) fn invalidate_around_blocked_pages(&self, files: &[FileId], on_division_end: impl FnOnce()) {
        crate::abandoned_pages::invalidate_around_blocked_pages(
            self.fuse_device.as_fd(),
            files,
            on_division_end,
        );
    }

    /// Raises the size to `size`, which is not 0. It blocks while a read fills the last page.
    ///
    /// A store raises the size before it copies its data. This one has an unreadable byte, so that it can neither
    /// overwrite a store through a mapping nor make a page valid.
    pub(super) fn raise_size(&self, file: FileId, size: u64) -> io::Result<()> {
        match self.send_store(file, size - 1, 1) {
            Err(error) if error.raw_os_error() == Some(libc::EFAULT) => Ok(()),
            result => result,
        }
    }

    /// Raises the size to [`INFLATED_SIZE`]. A store displaces no reply if the kernel has that size already.
    pub(super) fn inflate_size(&self, file: FileId) -> io::Result<()> {
        self.displace_replies(file)?;
        self.raise_size(file, INFLATED_SIZE)
    }

    /// Sends a store of `data_length` unreadable bytes.
    fn send_store(&self, file: FileId, offset: u64, data_length: u32) -> io::Result<()> {
        let length = size_of::<StoreMessage>() as u32 + data_length;
        let message = StoreMessage {
            length,
            code: STORE_CODE,
            request_id: 0,
            node: file.0,
            offset,
            data_length,
            padding: 0,
        };
        let vectors = [
            libc::iovec { iov_base: (&raw const message).cast_mut().cast(), iov_len: size_of_val(&message) },
            libc::iovec { iov_base: std::ptr::null_mut(), iov_len: data_length as usize },
        ];
        // SAFETY: the kernel only reads the buffers, and validates their addresses.
        let result =
            unsafe { libc::writev(self.fuse_device.as_raw_fd(), vectors.as_ptr(), vectors.len() as i32) };
        if result < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
    }

    /// Like [`Self::raise_size`], and makes the kernel discard the replies that could lower the size again.
    pub(super) fn raise_and_drop_page(&self, file: FileId, size: u64) -> io::Result<()> {
        self.displace_replies(file)?;
        self.raise_size(file, size)?;
        // The store leaves an invalid page. A thread that fills such a page uses it even if it was dropped before
        // the thread woke, and would take its zeros for the data of a later extension.
        self.invalidate_pages(file, &(size - 1..size))
    }

    /// Returns false if the kernel has evicted the inode. It changes nothing, and waits for no page.
    pub(crate) fn has_inode(&self, file: FileId) -> bool {
        !self.send_store(file, 0, 0).is_err_and(|error| is_inode_absent(&error))
    }

    pub(super) fn find_own_call(&self, name: &[u8]) -> Option<OwnCall> {
        let index: usize =
            str::from_utf8(name).ok()?.strip_prefix(self.secret_directory.get_name())?.parse().ok()?;
        self.own_calls.lock().get(index)?.clone()
    }

    /// Makes the kernel look up the file, and returns the attributes that it has cached afterwards.
    pub(super) fn query_cached_status(
        self: &Arc<Self>,
        call: OwnCall,
    ) -> impl Future<Output = io::Result<Statx>> + use<> {
        self.start_own_call(call, |directory, name| {
            Ok(rustix::fs::statx(directory, name, AtFlags::STATX_DONT_SYNC, StatxFlags::BASIC_STATS)?)
        })
    }

    /// Makes the kernel send the removal of [`LOCK_ATTRIBUTE`], and waits for its reply.
    pub(super) async fn pass_inode_lock(self: &Arc<Self>, call: OwnCall) -> io::Result<()> {
        self.start_own_call(call, |directory, name| {
            let path = format!("/proc/thread-self/fd/{}/{name}", directory.as_raw_fd());
            Ok(rustix::fs::removexattr(path, LOCK_ATTRIBUTE)?)
        })
        .await
    }

    /// Makes the kernel write back all dirty pages, and keep them. The inner result is that of the write-backs.
    pub(super) async fn sync_pages(self: &Arc<Self>, call: OwnCall) -> io::Result<io::Result<()>> {
        let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE
            | libc::SYNC_FILE_RANGE_WRITE
            | libc::SYNC_FILE_RANGE_WAIT_AFTER;
        self.sync_range(call, 0..i64::MAX as u64, flags).await
    }

    /// Makes the kernel send the dirty pages of `range`, and waits for no reply.
    pub(super) async fn start_write_back(
        self: &Arc<Self>,
        call: OwnCall,
        range: Range<u64>,
    ) -> io::Result<()> {
        self.sync_range(call, range, libc::SYNC_FILE_RANGE_WRITE).await?
    }

    /// Drops the pages that are clean and unreferenced, and returns the number of the others. It fails before Linux 6.5.
    pub(super) async fn drop_unused_pages(self: &Arc<Self>, call: OwnCall) -> io::Result<u64> {
        self.start_own_call(call, |directory, name| {
            let file = open_own_name(directory, name)?;
            rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
            // The length 0 means the whole file, and the first count is that of the cached pages.
            let (range, mut counts) = ([0_u64; 2], [0_u64; 5]);
            // SAFETY: the arrays have the layouts of `cachestat_range` and `cachestat`.
            let result = unsafe {
                libc::syscall(CACHESTAT_CALL, file.as_raw_fd(), &raw const range, &raw mut counts, 0)
            };
            (result == 0).then_some(counts[0]).ok_or_else(io::Error::last_os_error)
        })
        .await
    }

    async fn sync_range(
        self: &Arc<Self>,
        call: OwnCall,
        range: Range<u64>,
        flags: u32,
    ) -> io::Result<io::Result<()>> {
        let (offset, length) = (range.start as i64, (range.end - range.start) as i64);
        self.start_own_call(call, move |directory, name| {
            let file = open_own_name(directory, name)?;
            // SAFETY: the call has no preconditions.
            let result = unsafe { libc::sync_file_range(file.as_raw_fd(), offset, length, flags) };
            Ok((result == 0).then_some(()).ok_or_else(io::Error::last_os_error))
        })
        .await
    }

    fn start_own_call<T: Send + 'static, F: FnOnce(BorrowedFd, &str) -> io::Result<T> + Send + 'static>(
        self: &Arc<Self>,
        call: OwnCall,
        run: F,
    ) -> impl Future<Output = io::Result<T>> + use<T, F> {
        let name = OwnName::register(self.clone(), call);
        let directory = self.secret_directory.clone();
        // The prefix keeps a resent lookup of an earlier worker from resolving.
        let text = format!("{}{}", directory.get_name(), name.index);
        let task = tokio::spawn(async move {
            let (connection, index, _name) = (name.connection.clone(), name.index, name);
            let run_call = move |descriptor: BorrowedFd| {
                let thread = Thread(rustix::thread::gettid().as_raw_pid() as u32);
                connection.own_calls.lock()[index].iter_mut().for_each(|call| call.thread = thread);
                run(descriptor, &text)
            };
            directory.run_call(run_call).await
        });
        async move { task.await? }
    }
}

/// Returns whether a notification has failed because the kernel has no such inode, or the connection has ended.
pub(super) fn is_inode_absent(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::ENOENT | libc::ENODEV))
}

/// See [`is_own_thread`].
fn open_own_name(directory: BorrowedFd, name: &str) -> io::Result<OwnedFd> {
    Ok(rustix::fs::openat(directory, name, rustix::fs::OFlags::NONBLOCK, rustix::fs::Mode::empty())?)
}

/// Returns whether a request comes from this process, whose opens need no handle.
pub(crate) fn is_own_thread(thread_id: u32) -> bool {
    // SAFETY: the signal 0 only checks that the process has this thread.
    unsafe { libc::syscall(libc::SYS_tgkill, std::process::id(), thread_id, 0) == 0 }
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
}

impl Drop for OwnName {
    fn drop(&mut self) {
        self.connection.own_calls.lock()[self.index] = None;
    }
}
