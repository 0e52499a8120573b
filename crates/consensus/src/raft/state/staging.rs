//! Receives a snapshot into a new keyspace, which replaces the state only when it is installed.

use std::sync::Arc;

use bytes::Bytes;
use fjall::Keyspace;
use tokio::sync::{mpsc, oneshot};

use super::view::{Buffer, StateView, is_valid_key};
use super::{Checkpoint, Progress, State, create_keyspace};
use crate::StoreError;

/// The rows of a snapshot on disk. They are deleted unless they are installed.
pub(in crate::raft) struct StagedSnapshot {
    keyspace: Keyspace,
    state: Arc<State>,
}

impl StagedSnapshot {
    /// The caller holds the checkpoint lock.
    pub(super) fn install(mut self, progress: &Progress) -> Result<(), StoreError> {
        let checkpoint = Checkpoint::write(&self.state, &self.keyspace, &Buffer::default(), progress)?;
        // The drop now deletes the replaced keyspace, whose files remain until its last view is dropped.
        self.keyspace = self.state.get_view().checkpoint.keyspace.clone();
        self.state.update_view(|view| *view = StateView::new(checkpoint));
        Ok(())
    }
}

impl Drop for StagedSnapshot {
    fn drop(&mut self) {
        let (state, keyspace) = (self.state.clone(), self.keyspace.clone());
        std::thread::spawn(move || {
            if let Err(error) = state.database.delete_keyspace(keyspace) {
                state.directory.report_failure(format_args!("cannot delete an obsolete state: {error}"));
            }
        });
    }
}

/// Dropping it abandons the snapshot.
pub(in crate::raft) struct SnapshotReceiver {
    /// An empty chunk ends the snapshot.
    chunks: mpsc::Sender<Vec<(Bytes, Bytes)>>,
    result: oneshot::Receiver<StagedSnapshot>,
    last_key: Bytes,
}

impl SnapshotReceiver {
    pub fn start(state: Arc<State>) -> Self {
        let (chunks, mut receiver) = mpsc::channel::<Vec<(Bytes, Bytes)>>(2);
        let (sender, result) = oneshot::channel();
        let directory = state.directory.clone();
        let write_chunks = move || -> Result<(), StoreError> {
            let staged = StagedSnapshot { keyspace: create_keyspace(&state.database)?, state };
            let mut ingestion = staged.keyspace.start_ingestion()?;
            while let Some(rows) = receiver.blocking_recv() {
                if rows.is_empty() {
                    ingestion.finish()?;
                    drop(sender.send(staged));
                    break;
                }
                rows.into_iter().try_for_each(|(key, value)| ingestion.write(key, value))?;
            }
            Ok(())
        };
        std::thread::spawn(move || write_chunks().map_err(|error| directory.report_failure(error.0)));
        Self { chunks, result, last_key: Bytes::new() }
    }

    /// Returns `None` if the keys are invalid or out of order, or if the disk failed.
    pub async fn write_chunk(&mut self, rows: Vec<(Bytes, Bytes)>) -> Option<()> {
        let keys = || rows.iter().map(|(key, _)| key);
        let is_ordered = std::iter::once(&self.last_key).chain(keys()).is_sorted_by(|a, b| a < b);
        self.last_key =
            keys().next_back().filter(|_| is_ordered && keys().all(|key| is_valid_key(key)))?.clone();
        self.chunks.send(rows).await.ok()
    }

    pub async fn finish_snapshot(self) -> Option<StagedSnapshot> {
        self.chunks.send(Vec::new()).await.ok()?;
        self.result.await.ok()
    }
}
