//! Handles of open files.
#![allow(unused_variables)]

use std::ops::Range;

use bytes::Bytes;
use stripefs_layout::{FileId, Generation};
use stripefs_protocol::metadata::{Attributes, FileError, FileLock, LockFamily, LockKind};

use crate::Result;

/// A change of a cluster-wide advisory lock.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LockRequest {
    /// Distinguishes the processes or open files of this client.
    pub owner: u64,
    /// Reported to whoever tests the lock.
    pub pid: u32,
    pub family: LockFamily,
    pub kind: LockKind,
    /// An end of `u64::MAX` covers any growth of the file.
    pub range: Range<u64>,
}

/// An open regular file. Any number of calls may run on it at once.
pub struct File {
    id: FileId,
}

impl File {
    pub fn get_id(&self) -> FileId {
        self.id
    }
    /// Returns the generation of the cached layout.
    pub fn get_generation(&self) -> Generation {
        Generation(0)
    }
    /// Returns `length` bytes, or fewer at the end of the file.
    pub async fn read_at(&self, offset: u64, length: usize) -> Result<Bytes> {
        Err(FileError::Unsupported.into())
    }
    /// Returns once all of `data` is durable.
    pub async fn write_at(&self, offset: u64, data: Bytes) -> Result<()> {
        Err(FileError::Unsupported.into())
    }
    /// Writes `data` at the end of the file, atomically across clients, and returns its offset.
    pub async fn append(&self, data: Bytes) -> Result<u64> {
        Err(FileError::Unsupported.into())
    }
    pub async fn get_attributes(&self) -> Result<Attributes> {
        Err(FileError::Unsupported.into())
    }
    /// Returns the exact size. It asks only the storage servers, unless the file has no objects.
    pub async fn get_size(&self) -> Result<u64> {
        Err(FileError::Unsupported.into())
    }
    pub async fn set_size(&self, size: u64) -> Result<()> {
        Err(FileError::Unsupported.into())
    }
    /// Replaces `range` with a hole, and keeps the size.
    pub async fn punch_hole(&self, range: Range<u64>) -> Result<()> {
        Err(FileError::Unsupported.into())
    }
    /// Allocates the objects of `range`, and with `extends` raises the size to its end. It reserves no space.
    pub async fn allocate(&self, range: Range<u64>, extends: bool) -> Result<()> {
        Err(FileError::Unsupported.into())
    }
    /// Returns the first data offset at or after `offset`, or `None` (`ENXIO`).
    pub async fn seek_data(&self, offset: u64) -> Result<Option<u64>> {
        Err(FileError::Unsupported.into())
    }
    /// Returns the first hole offset at or after `offset`, or `None` (`ENXIO`) at or past the end of the file.
    pub async fn seek_hole(&self, offset: u64) -> Result<Option<u64>> {
        Err(FileError::Unsupported.into())
    }
    /// Fails if a write on this handle has failed. Every other write that has returned is durable.
    pub async fn sync(&self) -> Result<()> {
        Ok(())
    }
    /// Takes, converts or releases a lock. A conflict gives [`FileError::WouldBlock`].
    pub async fn set_lock(&self, request: LockRequest) -> Result<()> {
        Err(FileError::Unsupported.into())
    }
    /// Like [`Self::set_lock`], but waits for conflicting locks until `cancellation` completes.
    pub async fn wait_for_lock(
        &self,
        request: LockRequest,
        cancellation: impl Future<Output = ()>,
    ) -> Result<()> {
        Err(FileError::Unsupported.into())
    }
    /// Returns a lock that conflicts with `request`.
    pub async fn test_lock(&self, request: LockRequest) -> Result<Option<FileLock>> {
        Err(FileError::Unsupported.into())
    }
    /// Releases the locks of `owner` on this file. It sends no request if there are none.
    pub async fn release_locks(&self, owner: u64, family: LockFamily) -> Result<()> {
        Ok(())
    }
    /// Releases the locks that were taken through this handle, and fails like [`Self::sync`].
    pub async fn close(&self) -> Result<()> {
        Ok(())
    }
}
