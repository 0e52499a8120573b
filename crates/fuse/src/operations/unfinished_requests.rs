//! Completes what a request still owes after its worker has died and the kernel has not resent it.

use std::sync::Arc;

use fuser::{Errno, FileHandle};
use serde::{Deserialize, Serialize};
use stripefs_client::LockFamily;
use stripefs_handover::{Persistent, Record, RecordKind, StoreError};
use stripefs_protocol::timing::SESSION_POLL_INTERVAL;
use tokio::task::JoinHandle;

use super::open::PendingRelease;
use super::{FileSystem, Result};
use crate::convert::to_errno;
use crate::handles::OpenFile;

#[derive(Serialize, Deserialize)]
enum UnfinishedRequest {
    Write,
    /// It lasts as long as its handle.
    AbortedWrite,
    LockRelease {
        owner: u64,
    },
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
        &self,
        are_aborted: bool,
    ) -> std::result::Result<(), StoreError> {
        for (mut record, RequestRecord { handle, request }) in self.store.take_records()? {
            let Ok(open_file) = self.files.get(FileHandle(handle)) else { continue };
            match request {
                UnfinishedRequest::Write if !are_aborted => {}
                UnfinishedRequest::Write | UnfinishedRequest::AbortedWrite => {
                    record.update(&RequestRecord { handle, request: UnfinishedRequest::AbortedWrite });
                    open_file.aborted_write.get_or_init(|| record);
                }
                UnfinishedRequest::LockRelease { owner } => {
                    drop(self.start_lock_release(FileHandle(handle), open_file, owner))
                }
            }
        }
        Ok(())
    }
}
