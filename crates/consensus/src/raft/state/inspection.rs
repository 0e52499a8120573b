//! Reads the state in the directory of a replica that does not run.

use std::path::Path;
use std::sync::Arc;

use openraft::{LogIdOptionExt, RaftLogReader};

use crate::raft::node::Storage;
use crate::{StateMachine, StoreError, View};

/// Opening a directory repairs what a crash has left, so use a copy of one that must not change.
pub struct StoredReplica(Storage);

impl StoredReplica {
    /// The state starts as the last checkpoint.
    pub fn open(directory: &Path) -> Result<Self, StoreError> {
        Storage::open(directory).map(Self)
    }

    /// Returns the number of log entries that the state includes.
    pub fn get_applied_count(&self) -> u64 {
        self.0.state.get_view().progress.log_id.next_index()
    }

    pub fn get_view(&self) -> Arc<dyn View> {
        self.0.state.get_view()
    }

    /// Applies log entries in memory, until the state includes `applied_count` of them.
    pub fn replay_log(&self, state_machine: &dyn StateMachine, applied_count: u64) -> Result<(), StoreError> {
        let (mut log, range) = (self.0.log.clone(), self.get_applied_count()..applied_count);
        let runtime = tokio::runtime::Builder::new_current_thread().build()?;
        let entries = runtime.block_on(log.try_get_log_entries(range.clone()))?;
        if !entries.iter().map(|entry| entry.log_id.index).eq(range.clone()) {
            return Err(StoreError(format!("the log lacks some of the entries {range:?}")));
        }
        self.0.state.apply_entries(state_machine, entries).map(drop)
    }
}
