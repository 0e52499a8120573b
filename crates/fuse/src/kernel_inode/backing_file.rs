//! Registers a file's backing inode with the visible connection, and reaches its pages.

use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::sync::Arc;

use fuser::Errno;
use rustix::fs::{Mode, OFlags, openat};
use serde::{Deserialize, Serialize};
use stripefs_client::FileId;
use stripefs_handover::{Persistent, Record, RecordKind};

use super::{Connection, KernelInode, Result};
use crate::isolated_thread::run_isolated;

/// It is persistent because the kernel refuses a second ID for an open inode.
#[derive(Serialize, Deserialize)]
pub(crate) struct BackingRecord {
    pub(crate) file: FileId,
    id: u32,
}

impl Persistent for BackingRecord {
    const KIND: RecordKind = RecordKind::BackingFile;
}

pub(crate) struct BackingDevices {
    pub(crate) device: OwnedFd,
    pub(crate) root: OwnedFd,
}

impl Connection {
    fn register_backing_file(&self, backing: &BackingDevices, file: FileId) -> io::Result<u32> {
        let descriptor = openat(&backing.root, file.0.to_string(), OFlags::PATH, Mode::empty())?;
        let map = [descriptor.as_raw_fd(), 0, 0, 0];
        // SAFETY: the request reads a `fuse_backing_map`, which has 16 bytes.
        let id = unsafe {
            libc::ioctl(self.fuse_device.as_raw_fd(), libc::_IOW::<[i32; 4]>(229, 1), &raw const map)
        };
        u32::try_from(id).map_err(|_| io::Error::last_os_error())
    }

    pub(super) async fn invalidate_backing_pages(
        self: &Arc<Self>,
        file: FileId,
        range: Range<u64>,
    ) -> io::Result<()> {
        let (this, end) = (self.clone(), range.end.min(stripefs_layout::MAX_FILE_SIZE));
        self.run_blocking(move || {
            if let Some(backing) = this.backing.as_ref().filter(|_| range.start < end) {
                crate::abandoned_pages::invalidate_range(backing.device.as_fd(), file, range.start..end);
            }
            Ok(())
        })
        .await
    }

    pub(super) async fn sync_backing_range(
        &self,
        file: FileId,
        range: Range<u64>,
        flags: u32,
    ) -> io::Result<()> {
        let Some(root) = self.backing.as_ref().map(|backing| backing.root.as_raw_fd()) else { return Ok(()) };
        let length = range.end.min(stripefs_layout::MAX_FILE_SIZE).saturating_sub(range.start).max(1);
        run_isolated([root], move || {
            // SAFETY: this thread's table keeps the descriptor.
            let root = unsafe { std::os::fd::BorrowedFd::borrow_raw(root) };
            let descriptor = openat(root, file.0.to_string(), OFlags::RDONLY, Mode::empty())?;
            // SAFETY: the call has no preconditions.
            let result = unsafe {
                libc::sync_file_range(descriptor.as_raw_fd(), range.start as i64, length as i64, flags)
            };
            (result == 0).then_some(()).ok_or_else(io::Error::last_os_error)
        })
        .await
    }
}

impl KernelInode {
    /// Follows the addition of a handle. Returns `None` if the mount has no backing connection.
    pub(crate) async fn acquire_backing_id(&self) -> Result<Option<u32>> {
        let (connection, file) = (self.context.connection.clone(), self.file);
        let _guard = self.backing_registration.lock().await;
        if let Some((_, id)) = &*self.backing_id.lock() {
            return Ok(Some(*id));
        }
        let register = move || {
            connection.backing.as_ref().map(|backing| connection.register_backing_file(backing, file))
        };
        let id = tokio::task::spawn_blocking(register).await.map_err(|_| Errno::EIO)?.transpose()?;
        *self.backing_id.lock() = id.map(|id| (self.context.store.insert(&BackingRecord { file, id }), id));
        Ok(id)
    }

    pub(crate) fn restore_backing_id(&self, record: Record<BackingRecord>, value: BackingRecord) {
        *self.backing_id.lock() = Some((record, value.id));
    }

    pub(super) fn release_backing_id(&self) {
        if let Some((_, id)) = self.backing_id.lock().take() {
            // SAFETY: the request reads one `u32`.
            unsafe {
                libc::ioctl(
                    self.context.connection.fuse_device.as_raw_fd(),
                    libc::_IOW::<u32>(229, 2),
                    &raw const id,
                )
            };
        }
    }
}
