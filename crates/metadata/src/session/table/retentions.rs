//! Decides which files are retained for a session whose client may return after its expiry.

use std::collections::BTreeSet;

use stripefs_layout::{FileId, SessionId};

use super::{SILENT_STATE_THRESHOLD, SessionTable};
use crate::limits::MAX_LAYOUT_LOCK_COUNT;
use crate::state::retentions::{RetainFiles, SHARED_RETENTION};

/// Keeps a command within its size limit.
const MAX_SHARED_FILE_COUNT: usize = 2 * MAX_LAYOUT_LOCK_COUNT;

impl SessionTable {
    pub fn add_sharing_session(&mut self, id: SessionId) {
        self.sharing_sessions.insert(id);
    }

    pub fn count_shared_files(&self) -> usize {
        self.retentions.get(&SHARED_RETENTION).map_or(0, Vec::len)
    }

    /// Replaces the files that are retained for the session `id`.
    pub fn set_retained_files(&mut self, id: SessionId, files: Option<Vec<FileId>>) {
        files.iter().flatten().for_each(|&file| self.locks.retain_file(file));
        self.retentions.remove(&id).into_iter().flatten().for_each(|file| self.locks.release_file(file));
        self.retentions.extend(files.map(|files| (id, files)));
        self.sharing_sessions.remove(&id);
    }

    pub fn has_retention(&self, id: SessionId) -> bool {
        self.retentions.contains_key(&id) || self.sharing_sessions.contains(&id)
    }

    /// Records that the client needs no file of the session `id`. Returns false if the session has ended.
    pub fn mark_closed(&mut self, id: SessionId) -> bool {
        self.sessions.get_mut(&id).map(|session| session.is_closed = true).is_some()
    }

    /// Returns the retentions to commit: for each session that has become silent, so that a later leader knows its
    /// files, and again for the sorted `ending` ones, which may have got grants since.
    pub fn begin_retentions(&mut self, ending: &[SessionId]) -> Vec<RetainFiles> {
        let (mut requests, mut unknown_sessions) = (Vec::new(), Vec::new());
        for (&id, session) in &self.sessions {
            if session.is_closed || session.silence < SILENT_STATE_THRESHOLD {
                continue;
            }
            let (is_ending, is_retained) = (ending.binary_search(&id).is_ok(), self.has_retention(id));
            if session.has_unknown_locks {
                unknown_sessions.extend((is_ending && !is_retained).then_some(id));
            } else if (is_ending || !is_retained) && !session.locked_files.is_empty() {
                let mut files: Vec<_> = session.locked_files.keys().copied().collect();
                files.sort_unstable();
                requests.push(RetainFiles { session: id, files, is_shared: false });
            }
        }
        for request in &requests {
            self.set_retained_files(request.session, Some(request.files.clone()));
        }
        if !unknown_sessions.is_empty() {
            requests.extend(self.share_orphans(unknown_sessions));
        }
        requests
    }

    /// Retains all orphans for `sessions`, which may have any file open. None was deleted while they lasted.
    fn share_orphans(&mut self, sessions: Vec<SessionId>) -> Vec<RetainFiles> {
        let mut shared: BTreeSet<_> =
            self.retentions.get(&SHARED_RETENTION).into_iter().flatten().copied().collect();
        let mut files: Vec<_> = self
            .locks
            .list_orphans()
            .filter(|&file| shared.insert(file))
            .take(MAX_SHARED_FILE_COUNT)
            .collect();
        if shared.is_empty() {
            return Vec::new();
        }
        self.set_retained_files(SHARED_RETENTION, Some(shared.into_iter().collect()));
        self.sharing_sessions.extend(&sessions);
        let build_request =
            |session| RetainFiles { session, files: std::mem::take(&mut files), is_shared: true };
        sessions.into_iter().map(build_request).collect()
    }

    /// Returns the sessions with a retention whose client has returned, and the shared retention once nobody holds it.
    pub fn list_needless_retentions(&self) -> Vec<SessionId> {
        let has_returned = |id: &SessionId| {
            self.sessions.get(id).is_some_and(|session| {
                session.is_closed || (session.silence < SILENT_STATE_THRESHOLD && !session.has_unknown_locks)
            })
        };
        let is_needless = |id: &SessionId| {
            has_returned(id) || (*id == SHARED_RETENTION && self.sharing_sessions.is_empty())
        };
        self.retentions.keys().copied().filter(is_needless).collect()
    }
}
