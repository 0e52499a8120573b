//! Reads and refreshes the kernel's cached size of a file, through a descriptor of the thread that waits for
//! a request. No notification can lower that size, or tell whether the kernel has applied a reply.

use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use rustix::fs::{AtFlags, CWD, Mode, OFlags, Statx, StatxFlags};
use stripefs_client::FileId;

/// Bounds a refresh whose replies the kernel keeps discarding.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(5);
/// One `stat` may be displaced by an older reply, and two more by the notifications of a refresh.
const MAX_STAT_COUNT: usize = 4;
const POLL_INTERVAL: Duration = Duration::from_micros(100);

/// The major and minor number of a mount.
pub(crate) type Device = (u32, u32);

/// Sends no request to any file system.
fn get_cached_status(base: impl AsFd, path: &Path) -> std::io::Result<Statx> {
    let flags = AtFlags::STATX_DONT_SYNC | AtFlags::EMPTY_PATH;
    Ok(rustix::fs::statx(base, path, flags, StatxFlags::INO | StatxFlags::SIZE)?)
}

pub(crate) fn get_device(mount_point: &Path) -> std::io::Result<Device> {
    get_cached_status(CWD, mount_point).map(|status| (status.stx_dev_major, status.stx_dev_minor))
}

/// An `O_PATH` copy of another process's descriptor of a file in this mount, which stays valid if that process
/// closes its own. Opening and closing it send no request. All methods block.
pub(crate) struct Descriptor(OwnedFd);

impl Descriptor {
    /// Returns `None` if the thread has only a mapping of `file`, or is outside the mount's PID namespace.
    pub(crate) fn find(thread_id: u32, device: Device, file: FileId) -> Option<Self> {
        let is_file = |status: Statx| {
            ((status.stx_dev_major, status.stx_dev_minor), FileId(status.stx_ino)) == (device, file)
        };
        std::fs::read_dir(format!("/proc/{thread_id}/fd")).ok()?.find_map(|entry| {
            let path = entry.ok()?.path();
            get_cached_status(CWD, &path).is_ok_and(is_file).then_some(())?;
            let copy = rustix::fs::open(&path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()?;
            // The process may have reused the number.
            get_cached_status(&copy, "".as_ref()).is_ok_and(is_file).then_some(Self(copy))
        })
    }

    pub(crate) fn get_cached_size(&self) -> Option<u64> {
        get_cached_status(&self.0, "".as_ref()).ok().map(|status| status.stx_size)
    }

    /// Calls `stat` on a thread without descriptors. If this process were killed, a thread that shared
    /// `/dev/fuse` would keep the connection open, and wait for its reply forever.
    fn start_stat(&self) -> Option<thread::JoinHandle<Option<u64>>> {
        // `/proc/self` has the descriptors of the main thread.
        let path = format!("/proc/self/fd/{}", self.0.as_raw_fd());
        let stat = move || {
            // SAFETY: the descriptors stay open in all other threads, and this one uses none.
            let result =
                unsafe { libc::syscall(libc::SYS_close_range, 0, u32::MAX, libc::CLOSE_RANGE_UNSHARE) };
            (result == 0).then(|| rustix::fs::stat(&path).ok())?.map(|status| status.st_size as u64)
        };
        thread::Builder::new().name("fuse-stat".into()).spawn(stat).ok()
    }

    /// Makes the kernel request the file's attributes, and waits until it has applied or discarded them.
    pub(crate) fn query_attributes(&self) -> Option<()> {
        self.start_stat()?.join().ok()?.map(drop)
    }

    /// Makes the kernel apply a size that was queried during this call. Only the first `stat` can be displaced
    /// by an older reply, because the kernel discards all older replies once it has applied one.
    pub(crate) fn refresh_size(&self) -> Option<()> {
        for _ in 0..MAX_STAT_COUNT {
            if self.start_stat()?.join().ok()?? == self.get_cached_size()? {
                break;
            }
        }
        Some(())
    }

    /// Repeats `stat` until the cached size is at least `size`, or is that of a file that has shrunk since.
    pub(crate) fn raise_size(&self, mut size: u64) -> Option<()> {
        let deadline = Instant::now() + REFRESH_TIMEOUT;
        while self.get_cached_size()? < size {
            (Instant::now() < deadline).then_some(())?;
            size = size.min(self.start_stat()?.join().ok()??);
        }
        Some(())
    }

    /// Repeats `stat` until the cached size is at most `limit`. It does not wait for the last `stat`, which
    /// sets the size and then waits for the pages that a read has locked.
    pub(crate) fn refresh_size_until_below(&self, limit: u64) -> Option<()> {
        let deadline = Instant::now() + REFRESH_TIMEOUT;
        let mut stat: Option<thread::JoinHandle<_>> = None;
        while self.get_cached_size()? > limit {
            (Instant::now() < deadline).then_some(())?;
            if stat.as_ref().is_none_or(thread::JoinHandle::is_finished) {
                stat = Some(self.start_stat()?);
            }
            thread::sleep(POLL_INTERVAL);
        }
        Some(())
    }
}
