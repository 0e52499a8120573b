//! Copies a checkpoint's files to another replica, where they replace the state only when they are installed.

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use lsm_tree::checksum::ChecksummedWriter;
use lsm_tree::file::{CURRENT_VERSION_FILE, TABLES_FOLDER};
use serde::{Deserialize, Serialize};
use stripefs_protocol::Payload;
use tokio::sync::{mpsc, oneshot};

use super::tree::{Tree, create_staging_directory, delete_directory};
use super::view::StateView;
use super::{Checkpoint, Progress, State};
use crate::StoreError;
use crate::raft::BATCH_SIZE;
use crate::raft::directory::{create_directory, sync_directory};

/// The chunks that each side holds, so that the transfer continues while the receiver flushes a file.
const QUEUED_CHUNK_COUNT: usize = 32;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::raft) enum FileName {
    Table(u64),
    Manifest(u64),
    ManifestPointer,
}

impl FileName {
    fn get_path(self, tree_path: &Path) -> PathBuf {
        match self {
            Self::Table(id) => tree_path.join(TABLES_FOLDER).join(id.to_string()),
            Self::Manifest(version) => tree_path.join(format!("v{version}")),
            Self::ManifestPointer => tree_path.join(CURRENT_VERSION_FILE),
        }
    }
}

/// The next bytes of a file. The chunks of one file are consecutive.
pub(in crate::raft) type FileChunk = (FileName, Payload);

impl Checkpoint {
    /// Reads the files on a new thread. `Ok(None)` is the end. Dropping the result stops the thread.
    pub fn start_reading(self: Arc<Self>) -> mpsc::Receiver<Result<Option<FileChunk>, StoreError>> {
        let (sender, receiver) = mpsc::channel(QUEUED_CHUNK_COUNT);
        std::thread::spawn(move || {
            let result = self
                .read_files(|name, data| sender.blocking_send(Ok(Some((name, Payload::new(data))))).is_ok());
            let result = result.inspect_err(|error| self.tree.directory.report_failure(&error.0));
            drop(sender.blocking_send(result.map(|()| None)));
        });
        receiver
    }

    /// Stops early if `send_chunk` returns false.
    fn read_files(&self, send_chunk: impl Fn(FileName, Bytes) -> bool) -> Result<(), StoreError> {
        for table in self.runs.iter().flatten() {
            let (mut file, mut hasher) = (File::open(&*table.path)?, ChecksummedWriter::new(io::sink()));
            loop {
                let mut data = Vec::with_capacity(BATCH_SIZE);
                if Read::take(&mut file, BATCH_SIZE as u64).read_to_end(&mut data)? == 0 {
                    break;
                }
                hasher.write_all(&data)?;
                if !send_chunk(FileName::Table(table.id()), data.into()) {
                    return Ok(());
                }
            }
            if hasher.checksum() != table.checksum() {
                return Err(StoreError(format!("table {:?} fails its checksum", table.path)));
            }
        }
        send_chunk(FileName::Manifest(self.manifest.version), self.manifest.content.clone());
        send_chunk(FileName::ManifestPointer, self.manifest.pointer.clone());
        Ok(())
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
    /// Returns `None` if `chunks` closes before a `None`, or the files are not a tree.
    fn receive_files(
        state: Arc<State>,
        mut chunks: mpsc::Receiver<Option<FileChunk>>,
    ) -> Result<Option<Self>, StoreError> {
        let path = create_staging_directory(&state.directory)?;
        let mut staged = Self { progress: Progress::default(), path, is_installed: false, state };
        let tables_path = staged.path.join(TABLES_FOLDER);
        create_directory(&tables_path)?;
        let mut current: Option<(FileName, File)> = None;
        loop {
            let Some(chunk) = chunks.blocking_recv() else { return Ok(None) };
            if let Some((_, file)) =
                current.take_if(|(name, _)| chunk.as_ref().is_none_or(|next| next.0 != *name))
            {
                file.sync_all()?;
            }
            let Some((name, payload)) = chunk else { break };
            let (_, file) = match &mut current {
                Some(current) => current,
                None => current.insert((name, File::create(name.get_path(&staged.path))?)),
            };
            file.write_all(&payload.data)?;
        }
        sync_directory(&tables_path)?;
        sync_directory(&staged.path)?;
        match Tree::open(&staged.state.directory, staged.path.clone()).and_then(Checkpoint::load) {
            Ok(checkpoint) => staged.progress = checkpoint.progress.clone(),
            Err(error) => tracing::warn!(%error, "cannot open a received snapshot"),
        }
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
    chunks: mpsc::Sender<Option<FileChunk>>,
    result: oneshot::Receiver<Option<StagedSnapshot>>,
}

impl SnapshotReceiver {
    pub fn start(state: Arc<State>) -> Self {
        let (chunks, receiver) = mpsc::channel(QUEUED_CHUNK_COUNT);
        let (sender, result) = oneshot::channel();
        std::thread::spawn(move || match StagedSnapshot::receive_files(state.clone(), receiver) {
            Ok(staged) => drop(sender.send(staged)),
            Err(error) => state.directory.report_failure(error.0),
        });
        Self { chunks, result }
    }

    /// Returns `None` if the chunk fails its checksum, or if the disk failed.
    pub async fn write_chunk(&self, chunk: FileChunk) -> Option<()> {
        self.chunks.send(Some(chunk.1.is_intact().then_some(chunk)?)).await.ok()
    }

    pub async fn finish_snapshot(self) -> Option<StagedSnapshot> {
        self.chunks.send(None).await.ok()?;
        self.result.await.ok()?
    }
}
