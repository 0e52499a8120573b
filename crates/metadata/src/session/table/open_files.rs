//! Keeps each session's rows in `OPEN_FILES` a superset of its open files.
//!
//! An open waits for the commit of a row that covers its file. A periodic trim deletes the rows of closed files.

use std::collections::{BTreeSet, VecDeque};

use rustc_hash::FxHashMap;
use stripefs_layout::{FileId, SessionId};
use stripefs_protocol::metadata::MetadataError;

use super::{SessionTable, get_live_session};
use crate::state::open_files::{OpenFileKey, OpenFileUpdate};

/// A session that opens more files between two trims records ranges, so that few of its opens wait for a commit.
const MAX_SINGLE_OPEN_COUNT: usize = 64;
/// Keeps a command within its size limit.
const MAX_BATCH_UPDATE_COUNT: usize = 4096;

/// One session's rows, as they are once the queued updates are committed.
#[derive(Default)]
pub(super) struct OpenFileRows {
    /// Each with the number of the update that inserts it.
    keys: FxHashMap<OpenFileKey, u64>,
    /// The keys that the next trim examines.
    trim_candidates: BTreeSet<OpenFileKey>,
    /// The ranges that have covered an open since the last trim.
    used_ranges: BTreeSet<OpenFileKey>,
    /// The opens since the last trim whose file had no row of its own.
    open_count: usize,
}

impl OpenFileRows {
    pub(super) fn list_keys(&self) -> Vec<OpenFileKey> {
        self.keys.keys().copied().collect()
    }

    pub(super) fn record_close(&mut self, file: FileId) {
        self.trim_candidates.extend(Some(OpenFileKey::File(file)).filter(|key| self.keys.contains_key(key)));
    }

    fn insert_key(&mut self, queue: &mut UpdateQueue, session: SessionId, key: OpenFileKey) -> u64 {
        *self.keys.entry(key).or_insert_with(|| {
            queue.updates.push_back(OpenFileUpdate { session, key, is_open: true });
            queue.get_last_number()
        })
    }
}

/// Updates are numbered from 1, and committed in that order.
#[derive(Default)]
pub(crate) struct UpdateQueue {
    committed_count: u64,
    updates: VecDeque<OpenFileUpdate>,
}

impl UpdateQueue {
    pub fn get_last_number(&self) -> u64 {
        self.committed_count + self.updates.len() as u64
    }

    pub fn is_committed(&self, number: u64) -> bool {
        number <= self.committed_count
    }

    pub fn get_batch(&self) -> Vec<OpenFileUpdate> {
        self.updates.iter().take(MAX_BATCH_UPDATE_COUNT).copied().collect()
    }

    /// Follows the commit of the first `update_count` updates.
    pub fn remove_batch(&mut self, update_count: usize) {
        self.updates.drain(..update_count);
        self.committed_count += update_count as u64;
    }
}

impl SessionTable {
    /// Returns false if the session `id` has ended.
    pub(super) fn load_open_file_row(&mut self, id: SessionId, key: OpenFileKey) -> bool {
        let Some(session) = self.sessions.get_mut(&id) else { return false };
        session.open_files.keys.insert(key, 0);
        session.open_files.trim_candidates.insert(key);
        true
    }

    /// Returns the number of the update after whose commit a row of the session `id` covers `file`.
    pub fn record_open_file(&mut self, id: SessionId, file: FileId) -> Result<u64, MetadataError> {
        let rows = &mut get_live_session(&mut self.sessions, id)?.open_files;
        let [mut key, range] = OpenFileKey::list_covering_keys(file);
        if !rows.keys.contains_key(&key) {
            rows.open_count += 1;
            if rows.open_count > MAX_SINGLE_OPEN_COUNT || rows.keys.contains_key(&range) {
                key = range;
                rows.used_ranges.insert(range);
            }
            rows.trim_candidates.insert(key);
        }
        Ok(rows.insert_key(&mut self.open_file_updates, id, key))
    }

    /// Queues the deletion of all rows of the session `id`, so that no later leader retains its files.
    pub fn clear_open_files(&mut self, id: SessionId) {
        let Some(session) = self.sessions.get_mut(&id) else { return };
        let keys = BTreeSet::from_iter(std::mem::take(&mut session.open_files).keys.into_keys());
        let updates = keys.into_iter().map(|key| OpenFileUpdate { session: id, key, is_open: false });
        self.open_file_updates.updates.extend(updates);
    }

    /// Queues the deletion of the rows of closed files, and replaces idle ranges by their open files.
    pub fn trim_open_files(&mut self) {
        if !self.recovery_time_left.is_zero() {
            return;
        }
        let queue = &mut self.open_file_updates;
        for (&id, session) in self.sessions.iter_mut().filter(|(_, session)| !session.has_unknown_locks) {
            let rows = &mut session.open_files;
            let mut kept_ranges = std::mem::take(&mut rows.used_ranges);
            if std::mem::take(&mut rows.open_count) <= MAX_SINGLE_OPEN_COUNT {
                kept_ranges.clear();
            }
            for &key in std::mem::take(&mut rows.trim_candidates).difference(&kept_ranges) {
                let mut is_needed = false;
                for file in key.list_files().filter(|file| session.locked_files.contains_key(file)) {
                    rows.insert_key(queue, id, OpenFileKey::File(file));
                    is_needed = key == OpenFileKey::File(file);
                }
                if !is_needed {
                    rows.keys.remove(&key);
                    queue.updates.push_back(OpenFileUpdate { session: id, key, is_open: false });
                }
            }
            rows.trim_candidates = kept_ranges;
        }
    }
}
