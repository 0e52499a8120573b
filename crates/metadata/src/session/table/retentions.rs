//! Decides which files are retained for a session whose client may return after its expiry.

use std::collections::BTreeMap;

use stripefs_layout::{FileId, SessionId};

use super::SessionTable;
use crate::state::open_files::OpenFileKey;
use crate::state::retentions::RetainFiles;

impl SessionTable {
    /// Takes the rows of `RETAINED_FILES` and `OPEN_FILES`.
    pub fn load_retentions(
        &mut self,
        retained_files: Vec<(SessionId, Vec<FileId>)>,
        open_files: Vec<((SessionId, OpenFileKey), ())>,
    ) {
        let mut retentions: BTreeMap<_, Vec<_>> = (retained_files.into_iter())
            .map(|(id, files)| (id, files.into_iter().map(OpenFileKey::File).collect()))
            .collect();
        for ((id, key), ()) in open_files {
            if !self.load_open_file_row(id, key) {
                retentions.entry(id).or_default().push(key);
            }
        }
        retentions.into_iter().for_each(|(id, keys)| self.set_retained_files(id, Some(keys)));
    }

    /// Replaces the files that are retained for the session `id`.
    pub fn set_retained_files(&mut self, id: SessionId, keys: Option<Vec<OpenFileKey>>) {
        keys.iter().flatten().for_each(|&key| self.locks.retain_files(key));
        self.retentions.remove(&id).into_iter().flatten().for_each(|key| self.locks.release_files(key));
        self.retentions.extend(keys.map(|keys| (id, keys)));
    }

    pub fn has_retention(&self, id: SessionId) -> bool {
        self.retentions.contains_key(&id)
    }

    /// Records that the client needs no file of the session `id`. Returns false if the session has ended.
    pub fn mark_closed(&mut self, id: SessionId) -> bool {
        self.sessions.get_mut(&id).map(|session| session.is_closed = true).is_some()
    }

    /// Returns the retention to commit before the end of the expired session `id`, if it needs one.
    pub fn begin_retention(&mut self, id: SessionId) -> Option<RetainFiles> {
        let session = self.sessions.get(&id).filter(|session| !session.is_closed)?;
        let has_unknown_locks = session.has_unknown_locks;
        let mut files: Vec<_> = session.locked_files.keys().copied().collect();
        files.sort_unstable();
        let mut keys = if has_unknown_locks { session.open_files.list_keys() } else { Vec::new() };
        keys.extend(files.iter().copied().map(OpenFileKey::File));
        (!keys.is_empty()).then(|| {
            self.set_retained_files(id, Some(keys));
            RetainFiles { session: id, files, has_unknown_locks }
        })
    }

    /// A range counts as one file.
    pub fn count_retained_files(&self, id: SessionId) -> usize {
        self.retentions.get(&id).map_or(0, Vec::len)
    }
}
