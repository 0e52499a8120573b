//! Reads of committed data. They take a snapshot under the replica's lock, and read the disk without it.

use std::iter;
use std::ops::Range;

use stripefs_layout::ReplicaId;

use super::Engine;
use super::index::replica::Replica;
use super::log::blob::Blob;
use crate::StoreError;
use crate::extent_map::Run;

/// A scan copies at most this many runs under the replica's lock at a time.
const SCAN_WINDOW_RUN_COUNT: usize = 256;

impl Engine {
    /// Calls `inspect` on the replica with all commits applied. `inspect` must not read the disk.
    pub fn inspect_replica<T>(
        &self,
        id: ReplicaId,
        inspect: impl FnOnce(&Replica) -> T,
    ) -> Result<T, StoreError> {
        if self.pending_commits.lock().contains_key(&id) {
            self.run_critical_io(|| self.apply_pending_commits())?;
        }
        let slot = self.cache.get_slot(id);
        let mut slot = slot.lock();
        let replica = self.run_critical_io(|| slot.load_replica(&self.index, id))?;
        replica.as_ref().map(inspect).ok_or(StoreError::MissingReplica(id))
    }

    /// Returns the runs within `range`. Each window of them is a separate snapshot.
    pub fn scan_runs(
        &self,
        id: ReplicaId,
        range: Range<u64>,
    ) -> impl Iterator<Item = Result<Run<Blob>, StoreError>> {
        let mut next_start = Some(range.start);
        let mut window = None;
        let mut read_next_run = move || loop {
            if let Some(run) = window.as_mut().and_then(Iterator::next) {
                return self.run_critical_io(|| run).map(Some);
            }
            let Some(start) = next_start.take() else { return Ok(None) };
            let snapshot = self.inspect_replica(id, |replica| {
                replica.snapshot_runs(&self.index.get_snapshot(), start..range.end, SCAN_WINDOW_RUN_COUNT)
            })?;
            next_start = Some(snapshot.range.end).filter(|end| *end < range.end);
            window = Some(self.run_critical_io(|| snapshot.iterate_runs())?);
        };
        iter::from_fn(move || read_next_run().transpose())
    }
}
