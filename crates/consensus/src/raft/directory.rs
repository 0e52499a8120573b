//! A replica's directory: its lock, its format version and the cause of a disk failure.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::watch;

use super::disk_waits::DiskWaits;
use crate::StoreError;

/// Covers the log, the state and openraft's encodings.
const FORMAT: &str = "stripefs-metadata 1";

/// Holds the lock until it is dropped.
pub(super) struct Directory {
    pub(super) path: PathBuf,
    /// The first error that stopped the replica.
    pub(super) failure: watch::Sender<Option<StoreError>>,
    pub(super) waits: DiskWaits,
    /// A file system that hangs must take only one thread.
    measurement_lock: Mutex<()>,
    lock: File,
}

impl Drop for Directory {
    /// Closing the file is not enough while a child process that is being spawned shares it.
    fn drop(&mut self) {
        drop(self.lock.unlock());
    }
}

impl Directory {
    pub(super) fn open(path: &Path) -> io::Result<Arc<Self>> {
        create_directory(path)?;
        let lock = File::create(path.join("lock"))?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => io::Error::other("another replica holds the directory's lock"),
            TryLockError::Error(error) => error,
        })?;
        match fs::read_to_string(path.join("format")) {
            Ok(format) if format.trim_end() == FORMAT => {}
            Ok(format) => {
                let format = format.trim_end();
                return Err(io::Error::other(format!("unsupported format {format:?}, expected {FORMAT:?}")));
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                if path.join("log").exists() || path.join("state").exists() {
                    return Err(io::Error::other("the directory has a log or a state but no format file"));
                }
                let mut file = File::create(path.join("format.new"))?;
                writeln!(file, "{FORMAT}")?;
                file.sync_all()?;
                fs::rename(path.join("format.new"), path.join("format"))?;
                sync_directory(path)?;
            }
            Err(error) => return Err(error),
        }
        Ok(Arc::new(Self {
            path: path.to_owned(),
            failure: watch::Sender::new(None),
            waits: DiskWaits::default(),
            measurement_lock: Mutex::default(),
            lock,
        }))
    }

    /// Returns `None` while an earlier call runs, and for a file system that reports no size.
    pub(super) fn measure_free_bytes(&self) -> Option<u64> {
        let _guard = self.measurement_lock.try_lock()?;
        let status = rustix::fs::fstatvfs(&self.lock).ok().filter(|status| status.f_blocks > 0)?;
        Some(status.f_bavail.saturating_mul(status.f_frsize))
    }

    pub(super) fn check_failure(&self) -> Result<(), StoreError> {
        self.failure.borrow().clone().map_or(Ok(()), Err)
    }

    /// Stops the replica. After a failed flush the disk's content is unknown, so nothing is retried.
    pub(super) fn report_failure(&self, cause: impl std::fmt::Display) {
        self.failure.send_if_modified(|failure| {
            let is_first = failure.is_none();
            if is_first {
                tracing::error!(directory = ?self.path, %cause, "the metadata replica stops");
                *failure = Some(StoreError(format!("{:?}: {cause}", self.path)));
            }
            is_first
        });
    }
}

/// Creates `path` and its missing ancestors durably.
pub(super) fn create_directory(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    if let Some(parent) = path.parent().filter(|_| !path.exists()) {
        create_directory(parent)?;
        fs::create_dir_all(&path)?;
        sync_directory(parent)?;
    }
    Ok(())
}

pub(super) fn sync_directory(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}
