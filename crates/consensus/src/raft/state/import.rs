//! Writes a new replica's initial state without the log, so that benchmarks can start from a large one.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::path::Path;

use super::checkpoint::Progress;
use crate::overlay::{Changes, Overlay};
use crate::raft::node::Storage;
use crate::raft::{LeaderId, LogId};
use crate::{StoreError, Transaction};

const FIRST_LEADER: LeaderId = LeaderId { term: 0, node_id: 0 };

/// Every replica of the cluster needs a copy of the resulting `state` directory before it first starts.
pub struct StateImport(Storage);

fn sort_changes(overlay: Overlay) -> Changes {
    let mut changes = overlay.into_changes();
    changes.sort_unstable_by(|left, right| left.0[..].cmp(&right.0[..]));
    changes
}

impl StateImport {
    /// `directory` is formatted, and has never been started.
    pub fn open(directory: &Path) -> Result<Self, StoreError> {
        let storage = Storage::open(directory)?;
        if storage.get_last_log_id() != Some(LogId::new(FIRST_LEADER, 0)) {
            return Err(StoreError(format!("{directory:?} does not hold a newly formatted replica")));
        }
        Ok(Self(storage))
    }

    /// Runs `update` on an empty state, and discards its changes.
    pub fn simulate_update<T>(&self, update: impl FnOnce(&mut dyn Transaction) -> T) -> T {
        update(&mut Overlay::new(&*self.0.state.get_view()))
    }

    /// Writes the rows that `put_rows` puts for each of `batches`. Within a table, the keys of successive batches
    /// must ascend. Calls may be concurrent, and their key ranges within a table are disjoint.
    pub fn import_sorted_rows<T>(
        &self,
        batches: impl Iterator<Item = T>,
        mut put_rows: impl FnMut(&mut dyn Transaction, T),
    ) -> Result<(), StoreError> {
        let (view, mut runs) = (self.0.state.get_view(), BTreeMap::new());
        for batch in batches {
            let mut overlay = Overlay::new(&*view);
            put_rows(&mut overlay, batch);
            for (key, value) in sort_changes(overlay) {
                let run = match runs.entry(key[0]) {
                    Entry::Occupied(entry) => entry.into_mut(),
                    Entry::Vacant(entry) => entry.insert(view.checkpoint.tree.lsm.ingestion()?),
                };
                value.into_iter().try_for_each(|value| run.write(&key[..], value))?;
            }
        }
        Ok(runs.into_values().try_for_each(lsm_tree::AnyIngestion::finish)?)
    }

    /// Adds the rows that `update` writes to an empty state, and closes the directory.
    pub fn finish_import(
        self,
        update: impl FnOnce(&mut dyn Transaction) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let view = self.0.state.get_view();
        // Moves the disjoint tables to the last level without rewriting them.
        while view.checkpoint.tree.run_compaction_step() {}
        let mut overlay = Overlay::new(&*view);
        update(&mut overlay)?;
        // A state that is ahead of the log makes Raft purge the log, so a new replica gets a snapshot.
        let log_id = Some(LogId::new(FIRST_LEADER, 1));
        let progress = Progress { log_id, membership: self.0.get_membership(), leader_count: 0 };
        view.checkpoint.write_changes(sort_changes(overlay).into_iter(), &progress)?;
        let result = self.0.directory.check_failure();
        self.0.close();
        result
    }
}
