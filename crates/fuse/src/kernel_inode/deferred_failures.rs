//! Failures of write-backs that no call has reported yet.
//!
//! The kernel has taken those pages for stored, and the handles of their mappings may be gone. So the next `fsync` of the
//! file on this mount reports the loss, through any handle.

use std::collections::BTreeMap;

use fuser::Errno;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stripefs_client::FileId;
use stripefs_handover::{Persistent, Record, RecordKind, Store, StoreError};

use super::{KernelInode, Result};
use crate::request::Caller;

#[derive(Serialize, Deserialize)]
pub(crate) struct DeferredFailure {
    file: FileId,
}

impl Persistent for DeferredFailure {
    const KIND: RecordKind = RecordKind::DeferredFailure;
}

static FAILURES: Mutex<BTreeMap<FileId, Record<DeferredFailure>>> = Mutex::new(BTreeMap::new());

pub(super) fn restore_deferred_failures(store: &Store) -> std::result::Result<(), StoreError> {
    let records = store.take_records::<DeferredFailure>()?;
    FAILURES.lock().extend(records.into_iter().map(|(record, failure)| (failure.file, record)));
    Ok(())
}

impl KernelInode {
    /// Must precede the removal of the deferred pages.
    pub(super) fn record_deferred_failure(&self, errno: Errno) {
        FAILURES.lock().entry(self.file).or_insert_with(|| {
            tracing::warn!(file = %self.file, errno = errno.code(), "a write-back has failed, so its stores are lost");
            self.context.store.insert(&DeferredFailure { file: self.file })
        });
    }

    /// Reports each failure once. Its record lasts until `caller` has the reply, so that a resent request fails too.
    pub(crate) fn take_deferred_failure(&self, caller: &Caller) -> Result<()> {
        let Some(record) = FAILURES.lock().remove(&self.file) else { return Ok(()) };
        caller.drop_after_reply(record);
        Err(Errno::EIO)
    }
}
