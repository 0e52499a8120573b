//! Stops other clients' writes to a file before its truncate is proposed.
//!
//! Writes do not ask the leader, and a proposal can commit after an outage of any length. If its client has died by then,
//! the truncate would erase writes that began after that death.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use stripefs_controller_state::get_file_summary;
use stripefs_layout::FileId;
use stripefs_protocol::AccessMode;
use stripefs_protocol::metadata::{GetLayout, LayoutGrant, MetadataError, RequestId};
use tokio::sync::{OnceCell, OwnedRwLockWriteGuard, RwLock};

use super::{Leader, MAX_WAIT};
use crate::failure::Result;
use crate::state::Change;
use crate::state::replies::has_reply;

/// The truncates that share one closure of a gate and one fence.
#[derive(Default)]
pub(super) struct TruncateBatch {
    guard: OnceCell<OwnedRwLockWriteGuard<()>>,
    fence: OnceCell<Result<(), MetadataError>>,
    /// Later truncates form the next batch, so that they starve no grant.
    has_proposal: AtomicBool,
}

#[derive(Default)]
struct Gate {
    /// A batch holds it exclusively. The grants for writing that have met a batch share it before the next one.
    lock: Arc<RwLock<()>>,
    last_batch: Weak<TruncateBatch>,
}

#[derive(Default)]
pub(super) struct TruncateGates(Mutex<BTreeMap<FileId, Gate>>);

impl TruncateGates {
    async fn close_gate(&self, file: FileId) -> Arc<TruncateBatch> {
        let (batch, lock) = {
            let mut gates = self.0.lock();
            let gate = gates.entry(file).or_default();
            let batch = gate
                .last_batch
                .upgrade()
                .filter(|batch| !batch.has_proposal.load(Ordering::Relaxed))
                .unwrap_or_default();
            gate.last_batch = Arc::downgrade(&batch);
            (batch, gate.lock.clone())
        };
        batch.guard.get_or_init(|| lock.write_owned()).await;
        batch
    }

    fn find_closed_gate(&self, file: FileId) -> Option<Arc<RwLock<()>>> {
        self.0.lock().get(&file).map(|gate| gate.lock.clone()).filter(|lock| lock.try_read().is_err())
    }

    pub fn remove_unused_gates(&self) {
        self.0.lock().retain(|_, gate| Arc::strong_count(&gate.lock) > 1);
    }
}

impl Leader {
    /// Must precede the proposal of the truncate `id`. Only its client can write `file` until the result is dropped.
    pub async fn stop_other_writers(
        &self,
        file: FileId,
        id: RequestId,
    ) -> Result<Option<Arc<TruncateBatch>>> {
        if self.read_applied_rows(move |view| has_reply(view, id)).await? {
            return Ok(None);
        }
        let batch = self.truncate_gates.close_gate(file).await;
        if self.with_sessions(|table| table.may_have_other_writer(file, id.client)) {
            batch.fence.get_or_init(|| self.fence_writers(file)).await.clone()?;
        }
        batch.has_proposal.store(true, Ordering::Relaxed);
        Ok(Some(batch))
    }

    /// Returns once the objects of `file` refuse every capability to write that was granted before the call.
    pub(super) async fn fence_writers(&self, file: FileId) -> Result<(), MetadataError> {
        let summary = self.read_applied_rows(move |view| Ok(get_file_summary(view, file)?)).await?;
        if summary.is_none_or(|summary| summary.is_exact) {
            return Ok(());
        }
        self.propose_change::<()>(Change::FenceWriters(file)).await?;
        self.controller.notify_file_changed(file);
        let start_time = self.runtime.get_boot_time();
        while let Err(error) = self.controller.wait_until_in_effect(file).await {
            if !matches!(error, MetadataError::Unavailable(_)) {
                return Err(error);
            }
        }
        self.barrier_pauses.record_barrier(file, start_time, self.runtime.get_boot_time());
        Ok(())
    }

    /// Returns the controller's layout, once no truncate is between its fence and its effect.
    pub async fn get_gated_layout(&self, request: &GetLayout) -> Result<LayoutGrant, MetadataError> {
        // This call comes first, because the truncate may be waiting for the failover that `request` reports.
        let grant = self.controller.get_layout(request).await?;
        let is_writable = grant.capability.mode == AccessMode::ReadWrite;
        let Some(lock) = is_writable.then(|| self.truncate_gates.find_closed_gate(request.file)).flatten()
        else {
            return Ok(grant);
        };
        let _guard = (self.runtime.run_with_timeout(MAX_WAIT, lock.read_owned()).await)
            .map_err(|_| MetadataError::Unavailable(format!("file {} is being truncated", request.file)))?;
        Box::pin(self.controller.get_layout(request)).await
    }
}
