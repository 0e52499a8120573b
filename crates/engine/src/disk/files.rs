//! File access behind two traits, so that tests can crash the engine at every write and flush.

use std::fs::{self, TryLockError};
use std::io::{self, ErrorKind, IoSlice};
use std::num::NonZeroU64;
use std::path::Path;
use std::sync::Arc;

use rustix::fs::{Advice, AtFlags, Mode, OFlags};
use rustix::io::retry_on_intr;

use super::OpenError;
use super::direct::{DirectFile, READ_MODE, WRITE_MODE};

pub(super) trait File: Send + Sync {
    /// Appends the `length` bytes at `offset` to `buffer`. A short file gives `UnexpectedEof`.
    fn read_into(&self, offset: u64, length: usize, buffer: &mut Vec<u8>) -> io::Result<()>;
    fn write_slices(&self, offset: u64, slices: &mut [IoSlice<'_>]) -> io::Result<()>;
    fn get_length(&self) -> io::Result<u64>;
    fn set_length(&self, length: u64) -> io::Result<()>;
    fn flush_data(&self) -> io::Result<()>;
    /// Starts to read `length` bytes at `offset` into the cache, and no others.
    fn prefetch_range(&self, offset: u64, length: u64);
    /// Makes later reads come from the disk.
    fn evict_cache(&self) -> io::Result<()>;

    fn read_bytes(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut buffer = Vec::new();
        self.read_into(offset, length, &mut buffer)?;
        Ok(buffer)
    }

    fn write_bytes(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_slices(offset, &mut [IoSlice::new(bytes)])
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
    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()>;
    /// Does nothing if the file does not exist.
    fn remove_file(&self, name: &str) -> io::Result<()>;
    fn flush_names(&self) -> io::Result<()>;
    fn list_names(&self, limit: usize) -> io::Result<Vec<String>>;
    fn get_usage(&self) -> io::Result<FileSystemUsage>;
}

/// Holds an exclusive lock on the directory until it is dropped.
pub(super) struct SystemDirectory(fs::File);

impl SystemDirectory {
    /// Creates `path` if it does not exist.
    pub fn lock_path(path: &Path) -> Result<Self, OpenError> {
        let path = std::path::absolute(path)?;
        let missing_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
        fs::create_dir_all(&path)?;
        for parent in path.ancestors().skip(1).take(missing_count) {
            fs::File::open(parent)?.sync_all()?;
        }
        let directory = fs::File::open(&path)?;
        match directory.try_lock() {
            Ok(()) => Ok(Self(directory)),
            Err(TryLockError::WouldBlock) => Err(OpenError::Locked),
            Err(TryLockError::Error(error)) => Err(error.into()),
        }
    }

    fn open_with_flags(&self, name: &str, flags: OFlags) -> io::Result<Arc<dyn File>> {
        let is_head = flags.contains(OFlags::CREATE);
        let flags = flags | OFlags::RDWR | OFlags::CLOEXEC;
        if name.starts_with("segment")
            && if is_head { *WRITE_MODE != "buffered" } else { *READ_MODE == "direct" }
        {
            let file = rustix::fs::openat(&self.0, name, flags | OFlags::DIRECT, Mode::RUSR | Mode::WUSR)?;
            return Ok(Arc::new(DirectFile::new(file.into(), is_head)?));
        }
        Ok(Arc::new(fs::File::from(rustix::fs::openat(&self.0, name, flags, Mode::RUSR | Mode::WUSR)?)))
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
        ignore_missing(self.open_with_flags(name, OFlags::empty()))
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.open_with_flags(name, OFlags::CREATE)
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        Ok(rustix::fs::renameat(&self.0, old_name, &self.0, new_name)?)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        ignore_missing(rustix::fs::unlinkat(&self.0, name, AtFlags::empty()).map_err(Into::into)).map(drop)
    }

    fn flush_names(&self) -> io::Result<()> {
        self.0.sync_all()
    }

    fn list_names(&self, limit: usize) -> io::Result<Vec<String>> {
        rustix::fs::Dir::read_from(&self.0)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .filter(|name| !matches!(name.as_deref(), Ok("." | "..")))
            .take(limit)
            .collect()
    }

    fn get_usage(&self) -> io::Result<FileSystemUsage> {
        let status = rustix::fs::fstatvfs(&self.0)?;
        Ok(FileSystemUsage {
            total_bytes: status.f_blocks.saturating_mul(status.f_frsize),
            free_bytes: status.f_bavail.saturating_mul(status.f_frsize),
        })
    }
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

    fn flush_data(&self) -> io::Result<()> {
        self.sync_data()
    }

    fn prefetch_range(&self, offset: u64, length: u64) {
        // The read that follows reports any error.
        if let Some(length) = NonZeroU64::new(length) {
            _ = rustix::fs::fadvise(self, offset, Some(length), Advice::WillNeed);
        }
    }

    fn evict_cache(&self) -> io::Result<()> {
        Ok(rustix::fs::fadvise(self, 0, None, Advice::DontNeed)?)
    }
}
