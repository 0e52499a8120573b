//! Applies committed entries, and writes checkpoints in the background.

mod machine;
mod staging;
mod view;

use std::sync::Arc;

use fjall::config::PartitioningPolicy;
use fjall::{Database, Keyspace, KeyspaceCreateOptions};
use openraft::EntryPayload;
use parking_lot::{Mutex, RwLock};

pub(super) use self::machine::{SnapshotData, StateHandle};
pub(super) use self::staging::SnapshotReceiver;
use self::view::{Buffer, BufferKey, StateView, is_valid_key};
pub(super) use self::view::{Checkpoint, Progress};
use super::Entry;
use super::directory::{Directory, create_directory};
use crate::overlay::Overlay;
use crate::{StateMachine, StoreError};

/// Changes of this size start a checkpoint.
const BUFFER_SIZE: usize = 32 << 20;
/// Changes of this size make commands wait for the checkpoint in progress.
const MAX_BUFFER_SIZE: usize = 8 * BUFFER_SIZE;
/// The memory of one buffered change, apart from its key and value.
const CHANGE_OVERHEAD: usize = 192;
const BLOCK_CACHE_SIZE: u64 = 512 << 20;

pub(super) struct State {
    view: RwLock<Arc<StateView>>,
    /// Serializes changes of `view`, without blocking its readers.
    update_lock: Mutex<()>,
    /// Serializes changes of the checkpoint.
    checkpoint_lock: Arc<tokio::sync::Mutex<()>>,
    /// Each snapshot transfer holds a clone.
    pub(super) transfer_token: Arc<()>,
    database: Database,
    directory: Arc<Directory>,
}

impl State {
    pub(super) fn open(directory: Arc<Directory>) -> Result<Arc<Self>, StoreError> {
        let path = directory.path.join("state");
        let open_database = |path| Database::builder(path).cache_size(BLOCK_CACHE_SIZE).open();
        if !path.exists() {
            // A database whose creation was interrupted cannot be opened, so it gets its name last.
            let new_path = directory.path.join("state.new");
            if new_path.exists() {
                std::fs::remove_dir_all(&new_path)?;
            }
            create_directory(&new_path)?;
            drop(open_database(new_path.clone())?);
            std::fs::rename(new_path, &path)?;
            super::directory::sync_directory(&directory.path)?;
        }
        let database = open_database(path)?;
        // A crash during a snapshot transfer leaves several keyspaces. One that was not installed has
        // no progress.
        let mut checkpoints = Vec::new();
        for name in database.list_keyspace_names() {
            checkpoints.push(Checkpoint::load(
                &database,
                &directory,
                database.keyspace(&name, Default::default)?,
            )?);
        }
        checkpoints.sort_by_key(|checkpoint| checkpoint.progress.log_id);
        let checkpoint = match checkpoints.pop_if(|checkpoint| checkpoint.progress.log_id.is_some()) {
            Some(checkpoint) => checkpoint,
            None => Checkpoint::load(&database, &directory, create_keyspace(&database)?)?,
        };
        for obsolete in checkpoints {
            database.delete_keyspace(obsolete.keyspace)?;
        }
        Ok(Arc::new(Self {
            view: RwLock::new(Arc::new(StateView::new(checkpoint))),
            update_lock: Mutex::default(),
            checkpoint_lock: Arc::default(),
            transfer_token: Arc::default(),
            database,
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
        let mut changes = overlay.into_changes();
        changes.retain(|key, value| value.is_some() || is_valid_key(key));
        if let Some(key) = changes.keys().find(|key| !is_valid_key(key)) {
            return Err(StoreError(format!("a command wrote an invalid key of {} bytes", key.len())));
        }
        self.update_view(|view| {
            view.progress = progress;
            for (key, value) in changes {
                let (change_count, size) =
                    (view.active.size(), key.len() + value.as_ref().map_or(0, |value| value.len()));
                view.active.insert_mut(BufferKey::new(key), value);
                view.active_size += size + (view.active.size() - change_count) * CHANGE_OVERHEAD;
            }
        });
        Ok(replies)
    }

    /// Starts a checkpoint if the buffer is full. Waits only if it has reached `MAX_BUFFER_SIZE`.
    async fn limit_buffer(self: &Arc<Self>) {
        let guard = match self.get_view().active_size {
            ..BUFFER_SIZE => None,
            BUFFER_SIZE..MAX_BUFFER_SIZE => self.checkpoint_lock.clone().try_lock_owned().ok(),
            _ => Some(self.checkpoint_lock.clone().lock_owned().await),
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
        if let Some(failure) = self.directory.failure.borrow().clone() {
            return Err(failure);
        }
        let view = self.update_view(|view| {
            view.frozen = std::mem::take(&mut view.active);
            view.active_size = 0;
        });
        let checkpoint = Checkpoint::write(self, &view.checkpoint.keyspace, &view.frozen, &view.progress)?;
        let checkpoint = Arc::new(checkpoint);
        self.update_view(|view| {
            view.frozen = Buffer::default();
            view.checkpoint = checkpoint.clone();
        });
        Ok(checkpoint)
    }
}

fn create_keyspace(database: &Database) -> Result<Keyspace, StoreError> {
    // A whole file's filter is too large for a shard of the cache, so every lookup would load it again.
    let options = KeyspaceCreateOptions::default()
        .filter_block_partitioning_policy(PartitioningPolicy::all(true))
        .index_block_partitioning_policy(PartitioningPolicy::all(true));
    Ok(database.keyspace(&format!("{:016x}", rand::random::<u64>()), || options)?)
}
