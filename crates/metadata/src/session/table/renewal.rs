//! The renewal protocol, which keeps a session's layout locks consistent with its client's.

use std::collections::BTreeSet;

use stripefs_layout::{BootTime, ClientId, FileId, Generation, SessionId};
use stripefs_protocol::AccessMode;
use stripefs_protocol::metadata::{
    FileError, LayoutLock, LayoutLockUpdate, MetadataError, RenewSession, Renewal, RenewalId,
};

use super::{MIN_RECORDED_SILENCE, Session, SessionTable, get_live_session};
use crate::limits::MAX_LAYOUT_LOCK_COUNT;
use crate::session::layout_locks::Holder;

/// Bounds the renewals that one reader's request for a seal causes.
const MAX_QUERIED_WRITER_COUNT: usize = 8;

impl Session {
    fn request_update(&mut self, file: FileId) -> Result<(), FileError> {
        if self.unsettled_files.len() >= 2 * MAX_LAYOUT_LOCK_COUNT {
            return Err(FileError::TooManyLocks);
        }
        self.unsettled_files.insert(file, 0);
        self.notify_client();
        Ok(())
    }

    /// Asks for the file's lock only after the client has had a round trip to receive its grant.
    fn request_later_update(&mut self, file: FileId) {
        self.unsettled_files.entry(file).or_insert(self.answered_number + 2);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum WriteAccess {
    Granted,
    /// The client has been asked for its lock, and has not answered.
    Unsettled,
    Denied,
}

impl SessionTable {
    /// Extends the lease and applies the updates. Returns the files that the session did not hold before,
    /// whose current generation the caller must pass to `revoke_locks`, or `None` if the updates are
    /// relative to a renewal that this leader did not answer.
    pub fn begin_renewal(
        &mut self,
        request: &RenewSession,
        now: BootTime,
    ) -> Result<Option<Vec<FileId>>, MetadataError> {
        let session = get_live_session(&mut self.sessions, request.session)?;
        session.record_contact(now);
        // A client's truncate does not wait for its own page lease.
        session.client = request.successor.unwrap_or(session.client);
        if request
            .acknowledged
            .is_some_and(|id| id.leader_term != self.term || id.number > session.answered_number)
        {
            return Ok(None);
        }
        if request.acknowledged.is_some() {
            self.earlier_term_session_count -= usize::from(std::mem::take(&mut session.is_of_earlier_term));
        }
        let acknowledged = request.acknowledged.map_or(0, |id| id.number);
        // This may be a delayed duplicate whose updates the client has superseded, so the client is asked again.
        let is_delayed = acknowledged < session.acknowledged_number;
        session.acknowledged_number = session.acknowledged_number.max(acknowledged);
        if request.acknowledged.is_none() || acknowledged != session.answered_number {
            session.has_notification = true;
        }
        if request.acknowledged.is_none() {
            let listed_files: BTreeSet<_> = request.updates.iter().map(|update| update.file).collect();
            let omitted_files = session.locked_files.keys().filter(|file| !listed_files.contains(file));
            for file in omitted_files.copied().collect::<Vec<_>>() {
                session.request_later_update(file);
            }
        }

        let holder = Holder::Session(request.session);
        let mut new_files = Vec::new();
        for &LayoutLockUpdate { file, mut lock, page_lease } in &request.updates {
            let session = get_live_session(&mut self.sessions, request.session)?;
            // The client awaits its first grant. If it died now, generation zero would keep the replicas of swaps
            // that preceded its open.
            if let Some(lock) =
                lock.as_mut().filter(|lock| lock.generation == Generation::default() && !session.is_inherited)
            {
                let held = self.locks.get_lock(file, holder);
                lock.generation = held.map_or(self.locks.get_generation(file), |held| held.generation);
            }
            let granted_at = session.locked_files.get(&file).copied();
            if is_delayed || granted_at.flatten().is_some_and(|number| number >= acknowledged) {
                session.request_update(file)?;
                // The lock may be older than the grant that overtook this update.
                if let (Some(lock), Some(held)) = (lock, self.locks.get_lock(file, holder)) {
                    self.locks.set_lock(file, holder, Some(merge_locks(lock, held)));
                }
                self.update_page_lease(request.session, file, page_lease, true);
                continue;
            }
            if lock.is_some() && granted_at.is_none() {
                if session.locked_files.len() >= MAX_LAYOUT_LOCK_COUNT {
                    return Err(FileError::TooManyLocks.into());
                }
                session.locked_files.insert(file, None);
                new_files.push(file);
            } else if lock.is_none() {
                session.locked_files.remove(&file);
                session.open_files.record_close(file);
            }
            self.locks.set_lock(file, holder, lock);
            session.unsettled_files.remove(&file);
            let generation = self.locks.get_generation(file);
            if lock.is_none_or(|lock| lock.generation >= generation) {
                if session.revocations.remove(&file).is_some() {
                    self.locks.record_revocation(file, now);
                }
            } else if session.revocations.insert(file, generation) != Some(generation) {
                session.notify_client();
            }
            self.update_page_lease(request.session, file, page_lease, false);
        }
        for &file in &new_files {
            self.record_open_file(request.session, file)?;
        }
        let session = get_live_session(&mut self.sessions, request.session)?;
        session.has_renewed = true;
        session.open_files.release_inherited_files(&mut self.locks);
        self.page_leases.forget_unknown_leases(request.session, session);
        self.unknown_session_count -= usize::from(std::mem::take(&mut session.has_unknown_locks));
        Ok(Some(new_files))
    }

    /// Returns a future that completes when the session has a notification, or `None` if it has one already.
    pub fn wait_for_notification(&self, id: SessionId) -> Option<impl Future<Output = ()> + use<>> {
        let session = self.sessions.get(&id).filter(|session| !session.has_notification)?;
        Some(session.signal.clone().notified_owned())
    }

    pub fn answer_renewal(&mut self, id: SessionId) -> Result<Renewal, MetadataError> {
        let session = get_live_session(&mut self.sessions, id)?;
        session.has_notification = false;
        session.answered_number += 1;
        let number = session.answered_number;
        let unsettled_files =
            session.unsettled_files.iter().filter(|(_, first_number)| **first_number <= number);
        Ok(Renewal {
            id: Some(RenewalId { leader_term: self.term, number }),
            revocations: session.revocations.iter().map(|(&file, &generation)| (file, generation)).collect(),
            page_recalls: session
                .page_recalls
                .iter()
                .map(|(&file, &generation)| (file, generation))
                .collect(),
            unsettled_files: unsettled_files.map(|(&file, _)| file).collect(),
            ..Renewal::default()
        })
    }

    /// Tells the holders of older locks that the layout is at `generation`.
    pub fn revoke_locks(&mut self, file: FileId, generation: Generation) {
        for id in self.locks.raise_generation(file, generation) {
            if let Some(session) = self.sessions.get_mut(&id) {
                session.revocations.insert(file, generation);
                session.notify_client();
            }
        }
    }

    /// Asks the writers of `file` whether they still have it open. Returns false if they are too many.
    pub fn query_writers(&mut self, file: FileId, idle_writer: Option<SessionId>) -> bool {
        idle_writer.inspect(|id| self.locks.set_idle_writer(file, *id, true));
        let Some(writers) = self.locks.list_writers(file, MAX_QUERIED_WRITER_COUNT) else { return false };
        writers
            .iter()
            .all(|id| self.sessions.get_mut(id).is_some_and(|session| session.request_update(file).is_ok()))
    }

    /// Answers the renewals of the sessions that hold `files` at once. Returns each session with the number of that answer.
    pub fn request_renewals(&mut self, files: &[FileId]) -> Vec<(SessionId, u64)> {
        self.notify_sessions(files.iter().flat_map(|&file| self.locks.list_sessions(file)).collect())
    }

    /// Like [`Self::request_renewals`], for every session.
    pub fn request_all_renewals(&mut self) -> Vec<(SessionId, u64)> {
        self.notify_sessions(self.sessions.keys().copied().collect())
    }

    fn notify_sessions(&mut self, ids: BTreeSet<SessionId>) -> Vec<(SessionId, u64)> {
        let request_renewal = |id| {
            let session = self.sessions.get_mut(&id)?;
            session.notify_client();
            Some((id, session.answered_number + 1))
        };
        ids.into_iter().filter_map(request_renewal).collect()
    }

    /// Returns whether each session of `requests` has reported the closes that preceded them, or is silent.
    pub fn have_renewed(&self, requests: &[(SessionId, u64)]) -> bool {
        requests.iter().all(|(id, number)| {
            let session = self.sessions.get(id);
            session.is_none_or(|session| {
                session.acknowledged_number >= *number || session.silence >= MIN_RECORDED_SILENCE
            })
        })
    }

    /// Returns whether a client other than `client` may have a capability to write `file`.
    pub fn may_have_other_writer(&self, file: FileId, client: ClientId) -> bool {
        let is_own = |holder| matches!(holder, Holder::Session(id) if self.sessions.get(&id).is_some_and(|session| session.client == client));
        !self.is_recovered()
            || self.locks.is_retained(file)
            || !self.locks.list_writable_holders(file).all(is_own)
    }

    /// Records a grant that is about to be sent. It never weakens a lock, because it may be lost. Returns the result of
    /// [`Self::record_open_file`].
    pub fn grant_lock(
        &mut self,
        id: SessionId,
        file: FileId,
        granted: LayoutLock,
    ) -> Result<u64, MetadataError> {
        self.revoke_locks(file, granted.generation);
        let session = get_live_session(&mut self.sessions, id)?;
        let held = self.locks.get_lock(file, Holder::Session(id));
        if held.is_none() && session.locked_files.len() >= MAX_LAYOUT_LOCK_COUNT {
            return Err(FileError::TooManyLocks.into());
        }
        let lock = held.map_or(granted, |held| merge_locks(held, granted));
        self.locks.set_lock(file, Holder::Session(id), Some(lock));
        self.locks.set_idle_writer(file, id, false);
        session.locked_files.insert(file, Some(session.answered_number));
        if lock.generation < granted.generation {
            session.request_later_update(file);
            // The acknowledgement travels with the next renewal, which must not wait for the one that is held.
            session.notify_client();
        }
        let generation = self.locks.get_generation(file);
        if granted.generation < generation {
            session.revocations.insert(file, generation);
            session.notify_client();
        }
        self.record_open_file(id, file)
    }

    /// Asks the client later whether it needs its lock on `file`, unless it sends an update by itself. The network may
    /// have delivered the request for that lock after the file's close.
    pub fn verify_lock(&mut self, id: SessionId, file: FileId) {
        self.sessions.entry(id).and_modify(|session| session.request_later_update(file));
    }

    pub fn get_lock_mode(&self, id: SessionId, file: FileId) -> Option<AccessMode> {
        self.locks.get_lock(file, Holder::Session(id)).map(|lock| lock.mode)
    }

    /// Returns whether the session has `file` open for writing. A lock from an earlier leader or session
    /// may still be on its way here, so the first attempt asks the client instead of refusing.
    pub fn check_write_access(
        &mut self,
        id: SessionId,
        file: FileId,
        is_first_attempt: bool,
    ) -> Result<WriteAccess, MetadataError> {
        let session = get_live_session(&mut self.sessions, id)?;
        let lock = self.locks.get_lock(file, Holder::Session(id));
        if session.has_unknown_locks || lock.is_some_and(|lock| lock.mode == AccessMode::ReadWrite) {
            return Ok(WriteAccess::Granted);
        }
        if is_first_attempt {
            session.request_update(file)?;
        }
        Ok(if session.unsettled_files.contains_key(&file) {
            WriteAccess::Unsettled
        } else {
            WriteAccess::Denied
        })
    }
}

fn merge_locks(first: LayoutLock, second: LayoutLock) -> LayoutLock {
    LayoutLock { generation: first.generation.min(second.generation), mode: first.mode.max(second.mode) }
}
