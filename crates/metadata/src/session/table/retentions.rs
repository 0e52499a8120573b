//! Decides which files are retained for a session whose client may return after its expiry.

use std::collections::BTreeSet;

use stripefs_layout::{BootTime, FileId, SessionId};

use super::SessionTable;
use crate::state::retentions::RetainFiles;

impl SessionTable {
    /// Replaces the files that are retained for the session `id`.
    pub fn set_retained_files(&mut self, id: SessionId, files: Option<Vec<FileId>>) {
        files.iter().flatten().for_each(|&file| self.locks.retain_file(file));
        self.retentions.remove(&id).into_iter().flatten().for_each(|file| self.locks.release_file(file));
        self.retentions.extend(files.map(|files| (id, files)));
    }

    pub fn has_retention(&self, id: SessionId) -> bool {
        self.retentions.contains_key(&id)
    }

    /// Returns a session that may have `file` open, and whose client has not been heard from after `time`.
    pub fn find_silent_holder(&self, file: FileId, time: BootTime) -> Option<SessionId> {
        let mut silent =
            self.sessions.iter().filter(|(_, session)| !session.is_closed && session.contact_time <= time);
        let holder = silent.find(|(_, session)| {
            session.locked_files.contains_key(&file)
                || (session.has_unknown_locks && session.open_files.list_files().any(|listed| listed == file))
        });
        let find_retention = || self.retentions.iter().find(|(_, files)| files.binary_search(&file).is_ok());
        holder.map(|(id, _)| *id).or_else(|| find_retention().map(|(id, _)| *id))
    }

    /// Records that the client needs no file of the session `id`. Returns false if the session has ended.
    pub fn mark_closed(&mut self, id: SessionId) -> bool {
        self.sessions.get_mut(&id).map(|session| session.is_closed = true).is_some()
    }

    /// Returns the retention to commit before the end of the expired session `id`, if it needs one.
    pub fn begin_retention(&mut self, id: SessionId) -> Option<RetainFiles> {
        let session = self.sessions.get(&id).filter(|session| !session.is_closed)?;
        let has_unknown_locks = session.has_unknown_locks;
        let listed_files = session.open_files.list_files().filter(|_| has_unknown_locks);
        let files =
            Vec::from_iter(BTreeSet::from_iter(listed_files.chain(session.locked_files.keys().copied())));
        (!files.is_empty()).then(|| {
            self.set_retained_files(id, Some(files.clone()));
            RetainFiles { session: id, files, has_unknown_locks }
        })
    }
}
