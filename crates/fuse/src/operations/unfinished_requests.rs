//! Completes what a request still owes after its worker has died and the kernel has not resent it.

use std::sync::Arc;

use fuser::{Errno, FileHandle, LockOwner};
use futures::future::OptionFuture;
use serde::{Deserialize, Serialize};
use stripefs_client::LockFamily;
use stripefs_handover::{Persistent, Record, RecordKind, StoreError};
use stripefs_protocol::page_lease::WHOLE_FILE;
use stripefs_protocol::timing::SESSION_POLL_INTERVAL;
use tokio::task::JoinHandle;

use super::open::PendingRelease;
use super::{FileSystem, Result};
use crate::convert::to_errno;
use crate::handles::OpenFile;
use crate::request_buffers::{LastRequest, list_last_requests, mark_requests_recorded};

#[derive(Serialize, Deserialize)]
enum UnfinishedRequest {
    Write,
    /// It lasts as long as its handle.
    AbortedWrite,
    LockRelease {
        owner: u64,
    },
    /// It has not begun to release its locks.
    Flush {
        owner: u64,
    },
    /// An open whose caller will not get the handle, or a release that waits.
    Release,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RequestRecord {
    handle: u64,
    request: UnfinishedRequest,
}

impl Persistent for RequestRecord {
    const KIND: RecordKind = RecordKind::UnfinishedRequest;
}

impl FileSystem {
    /// If the write is aborted before the result is dropped, `fsync` and `close` report that.
    pub(crate) fn record_running_write(&self, handle: FileHandle) -> Record<RequestRecord> {
        self.store.insert(&RequestRecord { handle: handle.0, request: UnfinishedRequest::Write })
    }

    /// If the `FLUSH` is aborted before the result is dropped, the next worker releases the locks of `owner`.
    pub(crate) fn record_running_flush(
        &self,
        handle: FileHandle,
        LockOwner(owner): LockOwner,
    ) -> Record<RequestRecord> {
        self.store.insert(&RequestRecord { handle: handle.0, request: UnfinishedRequest::Flush { owner } })
    }

    /// If the request is aborted before the result is dropped, the next worker releases `handle`.
    pub(crate) fn record_unowned_handle(&self, handle: FileHandle) -> Record<RequestRecord> {
        self.store.insert(&RequestRecord { handle: handle.0, request: UnfinishedRequest::Release })
    }

    fn resume_release(self: &Arc<Self>, handle: FileHandle) {
        let Ok(open_file) = self.files.get(handle) else { return };
        let mut release_count = open_file.inode.pending_release_count.subscribe();
        let (file_system, record) = (self.clone(), self.record_unowned_handle(handle));
        tokio::spawn(async move {
            // The release of `fcntl` locks needs the handle, which keeps the sender alive.
            _ = release_count.wait_for(|count| *count == 0).await;
            let _guards = (record, OptionFuture::from(file_system.prepare_release(handle)).await);
            // Both a record and a request page can name the handle.
            _ = file_system.release(handle);
        });
    }

    fn resume_lock_release(&self, handle: FileHandle, owner: u64) {
        if let Ok(open_file) = self.files.get(handle) {
            drop(self.start_lock_release(handle, open_file, owner));
        }
    }

    pub(crate) fn check_aborted_writes(&self, handle: FileHandle) -> Result<()> {
        if self.files.get(handle)?.aborted_write.get().is_some() { Err(Errno::EIO) } else { Ok(()) }
    }

    /// Releases the `fcntl` locks of `owner`, through outages and replacements of the worker.
    pub(super) fn start_lock_release(
        &self,
        handle: FileHandle,
        open_file: Arc<OpenFile>,
        owner: u64,
    ) -> JoinHandle<Result<()>> {
        let record = self
            .store
            .insert(&RequestRecord { handle: handle.0, request: UnfinishedRequest::LockRelease { owner } });
        let pending_release = PendingRelease::new(&open_file.inode);
        tokio::spawn(async move {
            // The record must be gone before the owner can take another lock.
            let _guards = (record, pending_release);
            // The next holder must see the stores through this mount's mappings.
            open_file.inode.wait_for_deferred_pages(WHOLE_FILE).await;
            loop {
                match open_file.file.release_locks(owner, LockFamily::Fcntl).await {
                    Err(error) if error.is_retryable() => tokio::time::sleep(SESSION_POLL_INTERVAL).await,
                    result => return result.map_err(to_errno),
                }
            }
        })
    }

    /// Must follow [`Self::restore_handles`].
    pub(crate) fn restore_unfinished_requests(
        self: &Arc<Self>,
        are_aborted: bool,
    ) -> std::result::Result<(), StoreError> {
        let mut unowned_handles = Vec::new();
        for (mut record, RequestRecord { handle, request }) in self.store.take_records()? {
            let Ok(open_file) = self.files.get(FileHandle(handle)) else { continue };
            match request {
                UnfinishedRequest::Write | UnfinishedRequest::Flush { .. } | UnfinishedRequest::Release
                    if !are_aborted => {}
                UnfinishedRequest::Write | UnfinishedRequest::AbortedWrite => {
                    record.update(&RequestRecord { handle, request: UnfinishedRequest::AbortedWrite });
                    open_file.aborted_write.get_or_init(|| record);
                }
                UnfinishedRequest::LockRelease { owner } | UnfinishedRequest::Flush { owner } => {
                    self.resume_lock_release(FileHandle(handle), owner)
                }
                UnfinishedRequest::Release => unowned_handles.push(FileHandle(handle)),
            }
        }
        for request in list_last_requests(&self.store)?.into_iter().filter(|_| are_aborted) {
            match request {
                LastRequest::Write(handle) => {
                    let Ok(open_file) = self.files.get(handle) else { continue };
                    let value = RequestRecord { handle: handle.0, request: UnfinishedRequest::AbortedWrite };
                    open_file.aborted_write.get_or_init(|| self.store.insert(&value));
                }
                LastRequest::Flush(handle, owner) => self.resume_lock_release(handle, owner.0),
                LastRequest::Release(handle) => unowned_handles.push(handle),
                LastRequest::ReleaseDirectory(handle) => _ = self.release_directory(handle),
            }
        }
        unowned_handles.into_iter().for_each(|handle| self.resume_release(handle));
        Ok(mark_requests_recorded(&self.store)?)
    }
}
