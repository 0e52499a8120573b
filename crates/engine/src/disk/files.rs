//! File access behind two traits, so that tests can crash the engine at every write and flush.

use std::fs::{self, TryLockError};
use std::io::{self, ErrorKind, IoSlice, IoSliceMut};
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::fs::{Advice, AtFlags, FallocateFlags, Mode, OFlags, StatxFlags};
use rustix::io::{Errno, ReadWriteFlags, retry_on_intr};

use super::OpenError;
use super::direct_reader::DirectReader;
use super::huge_page::{HUGE_PAGE_BYTES, HugePage};
use super::log::batch::BATCH_ALIGNMENT;

/// The kernel cuts a longer prefetch at the size of the device's largest request.
const MAX_ADVICE_BYTES: u64 = 256 << 10;

pub(super) trait File: Send + Sync {
    /// Appends the `length` bytes at `offset` to `buffer`. A short file gives `UnexpectedEof`.
    fn read_into(&self, offset: u64, length: usize, buffer: &mut Vec<u8>) -> io::Result<()>;
    fn write_slices(&self, offset: u64, slices: &mut [IoSlice<'_>]) -> io::Result<()>;
    fn get_length(&self) -> io::Result<u64>;
    fn set_length(&self, length: u64) -> io::Result<()>;
    /// Extends a file of zeros to `length` bytes of zeros, and reserves their space.
    fn allocate_bytes(&self, length: u64) -> io::Result<()>;
    fn flush_data(&self) -> io::Result<()>;
    /// Writes the dirty pages, without making them durable. An error counts as that of a flush.
    fn write_back_pages(&self) -> io::Result<()> {
        Ok(())
    }
    /// Starts to read `length` bytes at `offset` into the cache, and no others.
    fn prefetch_range(&self, offset: u64, length: u64);
    /// Returns whether the byte at `offset` is known to be absent from the cache. It may start to load its page.
    fn probe_cache_miss(&self, offset: u64) -> bool;
    /// Makes later reads come from the disk.
    fn evict_cache(&self) -> io::Result<()>;

    /// Releases the blocks of `range`, which then reads as zeros.
    fn punch_hole(&self, range: Range<u64>) -> io::Result<()>;

    fn read_bytes(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut buffer = Vec::new();
        self.read_into(offset, length, &mut buffer)?;
        Ok(buffer)
    }

    fn write_bytes(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_slices(offset, &mut [IoSlice::new(bytes)])
    }

    /// For optional writes: it fails on a full file system, where other writes wait.
    fn write_zeros(&self, range: Range<u64>) -> io::Result<()> {
        let page = HugePage::map_memory()?;
        let get_slice = |start| IoSlice::new(&page[..HUGE_PAGE_BYTES.min((range.end - start) as usize)]);
        let mut slices: Vec<_> = range.clone().step_by(HUGE_PAGE_BYTES).map(get_slice).collect();
        self.write_slices(range.start, &mut slices)
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct FileSystemUsage {
    pub total_bytes: u64,
    pub free_bytes: u64,
}

/// Changes of names are durable only after `flush_names`.
pub(super) trait Directory: Send + Sync {
    fn open_file(&self, name: &str) -> io::Result<Option<Arc<dyn File>>>;
    /// Keeps the content of a file that exists.
    fn create_file(&self, name: &str) -> io::Result<Arc<dyn File>>;
    /// Opens an existing file for aligned writes that bypass the page cache. Returns `None` if its file system
    /// has no direct I/O at the log's alignment.
    fn open_direct_file(&self, name: &str) -> io::Result<Option<Arc<dyn File>>>;
    /// Like [`File::read_into`], without the page cache.
    fn read_direct(&self, name: &str, offset: u64, length: usize, buffer: &mut Vec<u8>) -> io::Result<()>;
    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()>;
    /// Does nothing if the file does not exist.
    fn remove_file(&self, name: &str) -> io::Result<()>;
    fn flush_names(&self) -> io::Result<()>;
    fn list_names(&self, limit: usize) -> io::Result<Vec<String>>;
    fn get_usage(&self) -> io::Result<FileSystemUsage>;
    /// Returns whether the kernel takes the device for a hard disk, as it also does many virtual ones.
    fn is_rotational(&self) -> bool;
    /// Fails if the path with which the directory was opened no longer leads to it.
    fn check_path(&self) -> io::Result<()> {
        Ok(())
    }
}

/// Holds an exclusive lock on the directory until it is dropped.
pub(super) struct SystemDirectory {
    file: fs::File,
    path: PathBuf,
    direct_reader: DirectReader,
    /// The targets that get equal shares of the file system.
    pub target_count: u64,
}

/// Makes the name of `path` durable on `device`, also if another process has just created it.
fn flush_ancestors(path: &Path, device: u64) -> io::Result<()> {
    for ancestor in path.ancestors().skip(1) {
        match fs::File::open(ancestor) {
            Ok(ancestor) if ancestor.metadata()?.dev() == device => ancestor.sync_all()?,
            Err(error) if error.kind() != ErrorKind::PermissionDenied => return Err(error),
            _ => {}
        }
    }
    Ok(())
}

impl SystemDirectory {
    /// Creates `path` if it does not exist.
    pub fn lock_path(path: &Path) -> Result<Self, OpenError> {
        fs::create_dir_all(path)?;
        let directory = fs::File::open(path)?;
        flush_ancestors(&path.canonicalize()?, directory.metadata()?.dev())?;
        match directory.try_lock() {
            Ok(()) => Ok(Self {
                file: directory,
                path: path.into(),
                direct_reader: DirectReader::default(),
                target_count: 1,
            }),
            Err(TryLockError::WouldBlock) => Err(OpenError::Locked),
            Err(TryLockError::Error(error)) => Err(error.into()),
        }
    }

    fn open_with_flags(&self, name: &str, flags: OFlags) -> io::Result<Arc<fs::File>> {
        let flags = flags | OFlags::RDWR | OFlags::CLOEXEC;
        Ok(Arc::new(rustix::fs::openat(&self.file, name, flags, Mode::RUSR | Mode::WUSR)?.into()))
    }
}

/// An error in the write path fails the target until its restart, and a lack of descriptors is no fault of the disk.
fn wait_for_descriptor<T>(mut open: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    const RETRY_DELAY: Duration = Duration::from_millis(10);
    const TIMEOUT: Duration = Duration::from_secs(600);
    let start_time = Instant::now();
    loop {
        match open() {
            Err(error)
                if matches!(Errno::from_io_error(&error), Some(Errno::MFILE | Errno::NFILE))
                    && start_time.elapsed() < TIMEOUT =>
            {
                std::thread::sleep(RETRY_DELAY)
            }
            result => return result,
        }
    }
}

fn ignore_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

impl Directory for SystemDirectory {
    fn open_file(&self, name: &str) -> io::Result<Option<Arc<dyn File>>> {
        ignore_missing(self.open_with_flags(name, OFlags::empty()).map(|file| file as _))
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(wait_for_descriptor(|| self.open_with_flags(name, OFlags::CREATE))?)
    }

    fn open_direct_file(&self, name: &str) -> io::Result<Option<Arc<dyn File>>> {
        // tmpfs accepts `O_DIRECT` and copies all the same, but it reports no alignment.
        let status = rustix::fs::statx(&self.file, name, AtFlags::empty(), StatxFlags::DIOALIGN)?;
        if !(1..=BATCH_ALIGNMENT).contains(&status.stx_dio_offset_align.into()) {
            return Ok(None);
        }
        Ok(Some(wait_for_descriptor(|| self.open_with_flags(name, OFlags::DIRECT))?))
    }

    fn read_direct(&self, name: &str, offset: u64, length: usize, buffer: &mut Vec<u8>) -> io::Result<()> {
        self.direct_reader.read_into(&*self.open_with_flags(name, OFlags::DIRECT)?, offset, length, buffer)
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        Ok(rustix::fs::renameat(&self.file, old_name, &self.file, new_name)?)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        ignore_missing(rustix::fs::unlinkat(&self.file, name, AtFlags::empty()).map_err(Into::into)).map(drop)
    }

    fn flush_names(&self) -> io::Result<()> {
        self.file.sync_all()
    }

    fn list_names(&self, limit: usize) -> io::Result<Vec<String>> {
        rustix::fs::Dir::read_from(&self.file)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .filter(|name| !matches!(name.as_deref(), Ok("." | "..")))
            .take(limit)
            .collect()
    }

    fn is_rotational(&self) -> bool {
        let device = self.file.metadata().map_or(0, |metadata| metadata.dev());
        let path = format!("/sys/dev/block/{}:{}", rustix::fs::major(device), rustix::fs::minor(device));
        // A partition has the queue of its parent.
        ["queue", "../queue"].iter().any(|queue| {
            fs::read(format!("{path}/{queue}/rotational")).is_ok_and(|value| value.starts_with(b"1"))
        })
    }

    fn check_path(&self) -> io::Result<()> {
        let get_identity = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
        if ignore_missing(fs::metadata(&self.path))?.map(get_identity)
            == Some(get_identity(self.file.metadata()?))
        {
            return Ok(());
        }
        Err(io::Error::other(format!("{:?} was moved, unmounted or covered by a mount", self.path)))
    }

    fn get_usage(&self) -> io::Result<FileSystemUsage> {
        let status = rustix::fs::fstatvfs(&self.file)?;
        Ok(FileSystemUsage {
            total_bytes: status.f_blocks.saturating_mul(status.f_frsize) / self.target_count,
            free_bytes: status.f_bavail.saturating_mul(status.f_frsize) / self.target_count,
        })
    }
}

/// Asks about the page at `offset`. Returns `None` before Linux 6.5.
fn count_cached_pages(file: &fs::File, offset: u64) -> Option<u64> {
    const SYS_CACHESTAT: libc::c_long = 451;
    let (range, mut counters) = ([offset, 1], [0_u64; 5]);
    // SAFETY: the arrays have the layouts of `struct cachestat_range` and `struct cachestat`.
    let result =
        unsafe { libc::syscall(SYS_CACHESTAT, file.as_raw_fd(), &raw const range, &raw mut counters, 0) };
    (result == 0).then_some(counters[0])
}

impl File for fs::File {
    fn read_into(&self, mut offset: u64, mut length: usize, buffer: &mut Vec<u8>) -> io::Result<()> {
        buffer.reserve(length);
        while length > 0 {
            let count = retry_on_intr(|| {
                let destination = &mut buffer.spare_capacity_mut()[..length];
                rustix::io::pread(self, destination, offset).map(|(filled, _)| filled.len())
            })?;
            if count == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            // SAFETY: `pread` has initialized the first `count` bytes of the spare capacity.
            unsafe { buffer.set_len(buffer.len() + count) };
            offset += count as u64;
            length -= count;
        }
        Ok(())
    }

    fn write_slices(&self, mut offset: u64, mut slices: &mut [IoSlice<'_>]) -> io::Result<()> {
        IoSlice::advance_slices(&mut slices, 0);
        while !slices.is_empty() {
            let count = retry_on_intr(|| rustix::io::pwritev(self, slices, offset))?;
            if count == 0 {
                return Err(ErrorKind::WriteZero.into());
            }
            offset += count as u64;
            IoSlice::advance_slices(&mut slices, count);
        }
        Ok(())
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.set_len(length)
    }

    fn allocate_bytes(&self, length: u64) -> io::Result<()> {
        Ok(rustix::fs::fallocate(self, FallocateFlags::empty(), 0, length)?)
    }

    fn punch_hole(&self, range: Range<u64>) -> io::Result<()> {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        Ok(rustix::fs::fallocate(self, flags, range.start, range.end - range.start)?)
    }

    fn flush_data(&self) -> io::Result<()> {
        self.sync_data()
    }

    fn write_back_pages(&self) -> io::Result<()> {
        // SAFETY: the call takes no pointer.
        let result = unsafe {
            libc::sync_file_range(
                self.as_raw_fd(),
                0,
                0,
                libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER,
            )
        };
        if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
    }

    fn prefetch_range(&self, offset: u64, length: u64) {
        // The read that follows reports any error.
        for start in (0..length).step_by(MAX_ADVICE_BYTES as usize) {
            let size = NonZeroU64::new(MAX_ADVICE_BYTES.min(length - start));
            _ = rustix::fs::fadvise(self, offset + start, size, Advice::WillNeed);
        }
    }

    fn probe_cache_miss(&self, offset: u64) -> bool {
        if let Some(page_count) = count_cached_pages(self, offset) {
            return page_count == 0;
        }
        // Without the advice, the probe could start a read-ahead of megabytes.
        _ = rustix::fs::fadvise(self, 0, None, Advice::Random);
        let result =
            rustix::io::preadv2(self, &mut [IoSliceMut::new(&mut [0])], offset, ReadWriteFlags::NOWAIT);
        result == Err(Errno::AGAIN)
    }

    fn evict_cache(&self) -> io::Result<()> {
        Ok(rustix::fs::fadvise(self, 0, None, Advice::DontNeed)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lack_of_descriptors_is_awaited() {
        let mut errors = [Errno::MFILE, Errno::NFILE, Errno::IO].into_iter();
        let result = wait_for_descriptor(|| errors.next().map_or(Ok(()), |errno| Err(errno.into())));
        assert_eq!(Errno::from_io_error(&result.unwrap_err()), Some(Errno::IO));
    }
}
