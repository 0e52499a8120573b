//! Copies a checkpoint's rows to another replica, where they replace the state only when they are installed.

use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use stripefs_protocol::Payload;
use tokio::sync::{mpsc, oneshot};

use super::tree::{Tree, create_staging_directory, delete_directory};
use super::view::StateView;
use super::{Checkpoint, Progress, State};
use crate::{StoreError, decode_row_page, encode_value, read_row_page};

/// The chunks that each side holds, so that the transfer continues while the receiver flushes a file.
const QUEUED_CHUNK_COUNT: usize = 32;

/// An encoded [`crate::RowPage`].
pub(in crate::raft) type SnapshotChunk = Payload;

impl Checkpoint {
    /// Reads the rows on a new thread. `Ok(None)` is the end. Dropping the result stops the thread.
    pub fn start_reading(self: Arc<Self>) -> mpsc::Receiver<Result<Option<SnapshotChunk>, StoreError>> {
        let (sender, receiver) = mpsc::channel(QUEUED_CHUNK_COUNT);
        std::thread::spawn(move || {
            let result = self.read_chunks(|chunk| sender.blocking_send(Ok(Some(chunk))).is_ok());
            let result = result.inspect_err(|error| self.tree.directory.report_failure(&error.0));
            drop(sender.blocking_send(result.map(|()| None)));
        });
        receiver
    }

    /// Stops early if `send_chunk` returns false.
    fn read_chunks(&self, send_chunk: impl Fn(SnapshotChunk) -> bool) -> Result<(), StoreError> {
        let mut after = Bytes::new();
        loop {
            let page = read_row_page(&after, |range, limit| self.scan_range(range, limit))?;
            match page.last() {
                Some((key, _)) if send_chunk(Payload::new(encode_value(&page).into())) => after = key.clone(),
                _ => return Ok(()),
            }
        }
    }
}

/// The files of a snapshot on disk. They are deleted unless they are installed.
pub(in crate::raft) struct StagedSnapshot {
    pub progress: Progress,
    path: PathBuf,
    is_installed: bool,
    state: Arc<State>,
}

impl StagedSnapshot {
    /// Returns `None` if `chunks` closes before a `None`, or a chunk is malformed.
    fn receive_rows(
        state: Arc<State>,
        mut chunks: mpsc::Receiver<Option<SnapshotChunk>>,
    ) -> Result<Option<Self>, StoreError> {
        let path = create_staging_directory(&state.directory)?;
        let mut staged = Self { progress: Progress::default(), path, is_installed: false, state };
        let tree = Tree::open_or_create(&staged.state.directory, staged.path.clone())?;
        let (mut ingestion, mut last_key) = (tree.lsm.ingestion()?, Bytes::new());
        loop {
            let Some(chunk) = chunks.blocking_recv() else { return Ok(None) };
            let Some(chunk) = chunk else { break };
            match decode_row_page(&chunk.data, &mut last_key) {
                Ok(page) => page.into_iter().try_for_each(|(key, value)| ingestion.write(key, value))?,
                Err(error) => {
                    tracing::warn!(%error, "cannot decode a received snapshot");
                    return Ok(None);
                }
            }
        }
        ingestion.finish()?;
        // Moves the disjoint tables to the last level without rewriting them.
        while tree.run_compaction_step() {}
        staged.progress = Checkpoint::load(tree)?.progress;
        Ok(staged.progress.log_id.is_some().then_some(staged))
    }

    /// The caller holds the checkpoint lock.
    pub(super) fn install(mut self) -> Result<(), StoreError> {
        self.is_installed = true;
        let tree = self.state.get_view().checkpoint.tree.replace_with(&self.path)?;
        let checkpoint = Checkpoint::load(tree)?;
        self.state.update_view(|view| *view = StateView::new(checkpoint));
        Ok(())
    }
}

impl Drop for StagedSnapshot {
    fn drop(&mut self) {
        if !self.is_installed {
            delete_directory(&self.state.directory, self.path.clone());
        }
    }
}

/// Dropping it abandons the snapshot.
pub(in crate::raft) struct SnapshotReceiver {
    /// `None` ends the snapshot.
    chunks: mpsc::Sender<Option<SnapshotChunk>>,
    result: oneshot::Receiver<Option<StagedSnapshot>>,
}

impl SnapshotReceiver {
    pub fn start(state: Arc<State>) -> Self {
        let (chunks, receiver) = mpsc::channel(QUEUED_CHUNK_COUNT);
        let (sender, result) = oneshot::channel();
        std::thread::spawn(move || match StagedSnapshot::receive_rows(state.clone(), receiver) {
            Ok(staged) => drop(sender.send(staged)),
            Err(error) => state.directory.report_failure(error.0),
        });
        Self { chunks, result }
    }

    /// Returns `None` if the chunk fails its checksum, or if the disk failed.
    pub async fn write_chunk(&self, chunk: SnapshotChunk) -> Option<()> {
        self.chunks.send(Some(chunk.is_intact().then_some(chunk)?)).await.ok()
    }

    pub async fn finish_snapshot(self) -> Option<StagedSnapshot> {
        self.chunks.send(None).await.ok()?;
        self.result.await.ok()?
    }
}
