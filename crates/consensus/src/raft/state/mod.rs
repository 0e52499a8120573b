//! Applies committed entries, and writes checkpoints in the background.

mod buffer;
mod checkpoint;
#[cfg(any(test, feature = "testing"))]
mod import;
mod inspection;
mod machine;
mod restore;
#[cfg(test)]
mod tests;
mod transfer;
mod tree;
mod view;

use std::sync::Arc;

use openraft::EntryPayload;
use parking_lot::{Mutex, RwLock};

pub(super) use self::checkpoint::{Checkpoint, Progress};
use self::checkpoint::{PROGRESS_KEY, is_valid_key};
#[cfg(any(test, feature = "testing"))]
pub use self::import::StateImport;
pub use self::inspection::StoredReplica;
pub(super) use self::machine::{SnapshotData, StateHandle};
pub use self::restore::StateBuilder;
pub(super) use self::transfer::{FileChunk, SnapshotReceiver};
use self::tree::Tree;
use self::view::StateView;
use super::Entry;
use super::directory::Directory;
use crate::overlay::{Changes, Overlay};
use crate::{StateMachine, StoreError};

/// Changes that take this much memory start a checkpoint.
const BUFFER_SIZE: usize = 48 << 20;
/// Changes that take this much memory make commands wait for the checkpoint in progress.
const MAX_BUFFER_SIZE: usize = 256 << 20;

pub(super) struct State {
    view: RwLock<Arc<StateView>>,
    /// Serializes changes of `view`, without blocking its readers.
    update_lock: Mutex<()>,
    /// Serializes changes of the checkpoint.
    checkpoint_lock: Arc<tokio::sync::Mutex<()>>,
    /// Each snapshot transfer holds a clone.
    pub(super) transfer_token: Arc<()>,
    directory: Arc<Directory>,
}

impl State {
    pub(super) fn open(directory: Arc<Directory>) -> Result<Arc<Self>, StoreError> {
        Self::from_tree(Tree::open_newest(&directory)?)
    }

    fn from_tree(tree: Arc<Tree>) -> Result<Arc<Self>, StoreError> {
        let (directory, checkpoint) = (tree.directory.clone(), Checkpoint::load(tree)?);
        Ok(Arc::new(Self {
            view: RwLock::new(Arc::new(StateView::new(checkpoint))),
            update_lock: Mutex::default(),
            checkpoint_lock: Arc::default(),
            transfer_token: Arc::default(),
            directory,
        }))
    }

    pub(super) fn get_view(&self) -> Arc<StateView> {
        self.view.read().clone()
    }

    fn update_view(&self, update: impl FnOnce(&mut StateView)) -> Arc<StateView> {
        let guard = self.update_lock.lock();
        let previous = self.get_view();
        let mut view = StateView::clone(&previous);
        update(&mut view);
        let view = Arc::new(view);
        *self.view.write() = view.clone();
        // Freeing `previous` can take long, so it happens outside both locks.
        drop(guard);
        view
    }

    /// Returns the replies of each entry. Blocks on the disk for reads only.
    fn apply_entries(
        &self,
        state_machine: &dyn StateMachine,
        entries: Vec<Entry>,
    ) -> Result<Vec<Vec<Vec<u8>>>, StoreError> {
        let view = self.get_view();
        let mut progress = view.progress.clone();
        let mut overlay = Overlay::new(&*view);
        let mut replies = Vec::with_capacity(entries.len());
        for entry in entries {
            let mut commands: Vec<bytes::Bytes> = Vec::new();
            progress.log_id = Some(entry.log_id);
            match entry.payload {
                EntryPayload::Blank => progress.leader_count += 1,
                EntryPayload::Normal(batch) => commands = batch.0,
                EntryPayload::Membership(membership) => {
                    progress.membership = super::Membership::new(progress.log_id, membership);
                }
            }
            let results = commands.iter().map(|command| overlay.apply_command(state_machine, command));
            replies.push(results.collect::<Result<_, _>>()?);
        }
        self.buffer_changes(overlay.into_changes(), progress).map(|()| replies)
    }

    fn buffer_changes(&self, mut changes: Changes, progress: Progress) -> Result<(), StoreError> {
        changes.retain(|(key, value)| value.is_some() || is_valid_key(key));
        if let Some((key, _)) = changes.iter().find(|(key, _)| !is_valid_key(key)) {
            return Err(StoreError(format!("a command wrote an invalid key of {} bytes", key.len())));
        }
        self.update_view(|view| {
            view.progress = progress;
            view.version += 1;
            view.active_size += view.active.insert_changes(view.version, changes);
        });
        Ok(())
    }

    /// Starts a checkpoint if the buffer is full. Waits only if it has reached `MAX_BUFFER_SIZE`.
    async fn limit_buffer(self: &Arc<Self>) {
        let guard = match self.get_view().active_size {
            ..BUFFER_SIZE => None,
            BUFFER_SIZE..MAX_BUFFER_SIZE => self.checkpoint_lock.clone().try_lock_owned().ok(),
            _ => {
                let _wait = self.directory.waits.begin_wait();
                Some(self.checkpoint_lock.clone().lock_owned().await)
            }
        };
        if let Some(guard) = guard {
            drop(self.spawn_checkpoint(guard));
        }
    }

    fn spawn_checkpoint(
        self: &Arc<Self>,
        guard: tokio::sync::OwnedMutexGuard<()>,
    ) -> tokio::task::JoinHandle<Result<Arc<Checkpoint>, StoreError>> {
        let state = self.clone();
        tokio::task::spawn_blocking(move || {
            let _guard = guard;
            state.write_checkpoint().inspect_err(|error| state.directory.report_failure(&error.0))
        })
    }

    fn write_checkpoint(&self) -> Result<Arc<Checkpoint>, StoreError> {
        // After a failed checkpoint, `frozen` holds changes that must not be replaced.
        self.directory.check_failure()?;
        let (start_time, mut frozen) = (std::time::Instant::now(), Arc::default());
        let view = self.update_view(|view| {
            std::mem::swap(&mut view.active, &mut frozen);
            (view.frozen, view.active_size) = (Some(frozen.clone()), 0);
        });
        view.checkpoint
            .write_changes(frozen.iterate_changes(&[]..PROGRESS_KEY, view.version), &view.progress)?;
        let checkpoint = Arc::new(Checkpoint::load(view.checkpoint.tree.clone())?);
        checkpoint.tree.start_compaction();
        self.update_view(|view| {
            view.frozen = None;
            view.checkpoint = checkpoint.clone();
        });
        tracing::debug!(duration_ms = start_time.elapsed().as_millis(), "wrote a checkpoint");
        Ok(checkpoint)
    }
}
