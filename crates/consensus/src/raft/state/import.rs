//! Writes a new replica's initial state without the log, so that benchmarks can start from a large one.

use std::path::Path;
use std::sync::Arc;

use super::checkpoint::{Checkpoint, Progress};
use super::view::StateView;
use crate::overlay::Overlay;
use crate::raft::node::Storage;
use crate::raft::{LeaderId, LogId};
use crate::{StoreError, Transaction};

/// Every replica of the cluster needs a copy of the resulting `state` directory before it first starts.
pub struct StateImport {
    storage: Storage,
    progress: Progress,
    base: StateView,
}

impl StateImport {
    /// `directory` is formatted, and has never been started.
    pub fn open(directory: &Path) -> Result<Self, StoreError> {
        let storage = Storage::open(directory)?;
        let leader_id = LeaderId { term: 0, node_id: 0 };
        if storage.get_last_log_id() != Some(LogId::new(leader_id, 0)) {
            return Err(StoreError(format!("{directory:?} does not hold a newly formatted replica")));
        }
        // A state that is ahead of the log makes Raft purge the log, so a new replica gets a snapshot.
        let log_id = Some(LogId::new(leader_id, 1));
        let progress = Progress { log_id, membership: storage.get_membership(), leader_count: 0 };
        Ok(Self { base: StateView::clone(&storage.state.get_view()), storage, progress })
    }

    /// Writes the rows that `update` puts. It reads the state of the last [`Self::refresh_base`], so concurrent
    /// updates must write distinct keys. None may delete a row.
    pub fn import_rows<T>(
        &self,
        update: impl FnOnce(&mut dyn Transaction) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        let mut overlay = Overlay::new(&self.base);
        let result = update(&mut overlay)?;
        let mut changes = overlay.into_changes();
        changes.sort_unstable_by(|left, right| left.0.cmp(&right.0));
        self.base.checkpoint.write_changes(changes.into_iter(), &self.progress)?;
        Ok(result)
    }

    pub fn refresh_base(&mut self) -> Result<(), StoreError> {
        self.base = StateView::new(Checkpoint::load(self.base.checkpoint.tree.clone())?);
        Ok(())
    }

    /// Waits for the compactions, and closes the directory.
    pub fn finish_import(self) -> Result<(), StoreError> {
        let Self { storage, base, .. } = self;
        let directory = storage.directory.clone();
        while base.checkpoint.tree.run_compaction_step() || base.checkpoint.tree.is_compacting() {
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
        drop(base);
        storage.close();
        while Arc::strong_count(&directory) > 1 {
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
        directory.check_failure()
    }
}
