//! Sets aside the changes whose data would fill the file system, so that deletions and the changes of other replicas pass.
//!
//! A backup cannot refuse a write that its primary has admitted. See `journal/full-targets.md`.

use std::io::{self, ErrorKind};
use std::mem;
use std::time::Instant;

use super::{Operation, PipelineState, QueuedOperation, StateGuard};
use crate::StoreError;
use crate::disk::Engine;

impl PipelineState {
    /// A replica's changes keep their order, so one that lacks space blocks the later ones too.
    pub(super) fn is_blocked(&self, engine: &Engine, change: &QueuedOperation) -> bool {
        self.blocked.contains_key(&change.replica) || engine.lacks_space(change.data_bytes)
    }

    /// Resumes a replica whose next change fits, and sets aside the blocked changes at the head of the queue.
    pub(super) fn update_blocked_changes(&mut self, engine: &Engine) {
        let resumed = self.blocked.extract_if(.., |_, changes| {
            changes.front().is_some_and(|change| !engine.lacks_space(change.data_bytes))
        });
        for (_, changes) in resumed {
            self.changes.restore_items(changes);
            self.block_start = None;
        }
        while self.changes.peek_item().is_some_and(|change| self.is_blocked(engine, change))
            && let Some(change) = self.changes.pop_item()
        {
            match change.operation {
                Operation::Delete => self.cancel_blocked_changes(change),
                _ => self.blocked.entry(change.replica).or_default().push_back(change),
            }
        }
        self.block_start = (!self.blocked.is_empty()).then(|| self.block_start.unwrap_or_else(Instant::now));
    }

    /// Makes `deletion` the next change. Its replica's blocked changes are never written, and fail when it completes.
    fn cancel_blocked_changes(&mut self, deletion: QueuedOperation) {
        let QueuedOperation { replica, completion, .. } = deletion;
        let cancelled = self.blocked.remove(&replica).unwrap_or_default();
        self.queued_bytes -= cancelled.iter().map(|change| change.data_bytes).sum::<u64>();
        let completion = Box::new(move |result| {
            cancelled
                .into_iter()
                .for_each(|change| (change.completion)(Err(StoreError::MissingReplica(replica))));
            completion(result);
        });
        self.changes.restore_items([QueuedOperation { completion, ..deletion }].into());
    }
}

/// Ends the blocked changes at a stop. Writing them would leave no space for the next start.
pub(super) fn fail_blocked_changes(mut state: StateGuard<'_>) {
    // The empty queues stay, since their replicas' later changes must not be written either.
    let blocked = Vec::from_iter(state.blocked.values_mut().flat_map(mem::take));
    drop(state);
    for change in blocked {
        (change.completion)(Err(io::Error::from(ErrorKind::StorageFull).into()));
    }
}
