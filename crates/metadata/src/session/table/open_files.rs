//! Keeps each session's list in `OPEN_FILES` a superset of its open files.
//!
//! An open waits until its file is listed. A periodic trim removes the closed files.

use std::collections::{BTreeSet, VecDeque};

use rustc_hash::FxHashMap;
use stripefs_layout::{FileId, SessionId};
use stripefs_protocol::metadata::MetadataError;

use super::{SessionTable, get_live_session};
use crate::session::layout_locks::LayoutLockIndex;
use crate::state::open_files::OpenFileUpdate;

/// Bounds the delay of the commands behind a batch.
const MAX_BATCH_UPDATE_COUNT: usize = 1024;

/// One session's list, as it is once the queued updates are committed.
#[derive(Default)]
pub(super) struct OpenFileList {
    /// Each with the number of the update that inserts it.
    files: FxHashMap<FileId, u64>,
    /// The files that the next trim examines.
    trim_candidates: BTreeSet<FileId>,
    last_removal_number: u64,
    /// The list at the start of the term. These files are retained until the client reasserts its locks.
    inherited_files: Vec<FileId>,
}

impl OpenFileList {
    pub(super) fn list_files(&self) -> impl Iterator<Item = FileId> {
        self.files.keys().copied()
    }

    pub(super) fn record_close(&mut self, file: FileId) {
        self.trim_candidates.extend(self.files.contains_key(&file).then_some(file));
    }

    pub(super) fn release_inherited_files(&mut self, locks: &mut LayoutLockIndex) {
        std::mem::take(&mut self.inherited_files).into_iter().for_each(|file| locks.release_file(file));
    }

    fn remove_files(&mut self, queue: &mut UpdateQueue, session: SessionId, files: BTreeSet<FileId>) {
        for file in files.into_iter().filter(|file| self.files.remove(file).is_some()) {
            queue.updates.push_back(OpenFileUpdate { session, file, is_open: false });
            self.last_removal_number = queue.get_last_number();
        }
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
    /// Takes one row of `OPEN_FILES`.
    pub fn load_open_files(&mut self, id: SessionId, files: Vec<FileId>) {
        let Some(session) = self.sessions.get_mut(&id) else { return };
        session.open_files.files.extend(files.iter().map(|&file| (file, 0)));
        files.iter().for_each(|&file| self.locks.retain_file(file));
        session.open_files.inherited_files.extend(&files);
        session.open_files.trim_candidates.extend(files);
    }

    /// Returns the number of the update after whose commit the session `id` lists `file`.
    pub fn record_open_file(&mut self, id: SessionId, file: FileId) -> Result<u64, MetadataError> {
        let list = &mut get_live_session(&mut self.sessions, id)?.open_files;
        Ok(*list.files.entry(file).or_insert_with(|| {
            self.open_file_updates.updates.push_back(OpenFileUpdate { session: id, file, is_open: true });
            self.open_file_updates.get_last_number()
        }))
    }

    pub fn has_uncommitted_close(&self, id: SessionId) -> bool {
        let session = self.sessions.get(&id);
        session.is_some_and(|session| {
            !self.open_file_updates.is_committed(session.open_files.last_removal_number)
        })
    }

    /// Queues the removal of all files of the session `id`, so that no later leader retains them.
    pub fn clear_open_files(&mut self, id: SessionId) {
        let Some(session) = self.sessions.get_mut(&id) else { return };
        let files = session.open_files.list_files().collect();
        session.open_files.remove_files(&mut self.open_file_updates, id, files);
    }

    /// Queues the removal of closed files.
    pub fn trim_open_files(&mut self) {
        if !self.recovery_time_left.is_zero() {
            return;
        }
        for (&id, session) in self.sessions.iter_mut().filter(|(_, session)| !session.has_unknown_locks) {
            let mut files = std::mem::take(&mut session.open_files.trim_candidates);
            files.retain(|file| !session.locked_files.contains_key(file));
            session.open_files.remove_files(&mut self.open_file_updates, id, files);
        }
    }
}
