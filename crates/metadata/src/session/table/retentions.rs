//! Decides which files are retained for a session whose client may return after its expiry.

use stripefs_layout::{FileId, SessionId};

use super::{SILENT_STATE_THRESHOLD, SessionTable};
use crate::limits::MAX_LAYOUT_LOCK_COUNT;
use crate::state::retentions::RetainFiles;

/// Keeps a command within its size limit.
const MAX_INHERITED_ORPHAN_COUNT: usize = 2 * MAX_LAYOUT_LOCK_COUNT;

impl SessionTable {
    /// Queues an orphan that an earlier leader has not deleted, probably because it was open.
    pub fn add_inherited_orphan(&mut self, file: FileId) {
        self.locks.add_orphan(file);
        if self.unknown_session_count > 0 && self.inherited_orphans.len() < MAX_INHERITED_ORPHAN_COUNT {
            self.inherited_orphans.push(file);
        }
    }

    /// Replaces the files that are retained for the session `id`.
    pub fn set_retained_files(&mut self, id: SessionId, files: Option<Vec<FileId>>) {
        files.iter().flatten().for_each(|&file| self.locks.retain_file(file));
        self.retentions.remove(&id).into_iter().flatten().for_each(|file| self.locks.release_file(file));
        self.retentions.extend(files.map(|files| (id, files)));
    }

    pub fn has_retention(&self, id: SessionId) -> bool {
        self.retentions.contains_key(&id)
    }

    /// Records that the client needs no file of the session `id`. Returns false if the session has ended.
    pub fn mark_closed(&mut self, id: SessionId) -> bool {
        self.sessions.get_mut(&id).map(|session| session.is_closed = true).is_some()
    }

    /// Returns the retentions to commit: for each session that has become silent, so that a later leader knows its
    /// files, and again for the sorted `ending` ones, which may have got grants since.
    pub fn begin_retentions(&mut self, ending: &[SessionId]) -> Vec<RetainFiles> {
        let mut requests = Vec::new();
        for (&id, session) in &self.sessions {
            if session.is_closed || session.silence < SILENT_STATE_THRESHOLD {
                continue;
            }
            let (is_ending, is_retained) =
                (ending.binary_search(&id).is_ok(), self.retentions.contains_key(&id));
            let mut files: Vec<_> = match session.has_unknown_locks {
                false if is_ending || !is_retained => session.locked_files.keys().copied().collect(),
                true if is_ending && !is_retained => {
                    self.inherited_orphans.drain(..).chain(session.locked_files.keys().copied()).collect()
                }
                _ => continue,
            };
            if !files.is_empty() {
                files.sort_unstable();
                requests.push(RetainFiles { session: id, files, is_shared: session.has_unknown_locks });
            }
        }
        for request in &requests {
            self.set_retained_files(request.session, Some(request.files.clone()));
        }
        requests
    }

    /// Returns the sessions with a retention whose client has returned.
    pub fn list_needless_retentions(&self) -> Vec<SessionId> {
        let has_returned = |id: &SessionId| {
            self.sessions.get(id).is_some_and(|session| {
                session.is_closed || (session.silence < SILENT_STATE_THRESHOLD && !session.has_unknown_locks)
            })
        };
        self.retentions.keys().copied().filter(has_returned).collect()
    }
}
