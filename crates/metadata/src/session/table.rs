//! Session leases, and the renewal protocol that keeps layout locks in step with each client.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use stripefs_layout::{BootTime, ClientId, FileId, Generation, SessionId};
use stripefs_protocol::AccessMode;
use stripefs_protocol::metadata::{
    FileError, LayoutLock, LayoutLockUpdate, MetadataError, RenewSession, Renewal, RenewalId, SessionState,
};
use stripefs_protocol::timing::{MAX_CLOCK_RATE_ERROR, SESSION_TIMEOUT, WRITE_ATTEMPT_LIFETIME};
use tokio::sync::Notify;

use super::layout_locks::{Holder, LayoutLockIndex};
use crate::limits::MAX_LAYOUT_LOCK_COUNT;
use crate::state::SessionRecord;

/// The most time that counts toward expiry between two confirmations of leadership. The rest of a longer
/// gap is a pause of the leader or a lost quorum, during which no client could renew.
const MAX_COUNTED_INTERVAL: Duration = Duration::from_secs(1);
/// A grant of the previous leader can reach a client just after it has reasserted its locks. The client
/// reports that lock within this time.
const MIN_RECOVERY_TIME: Duration = Duration::from_secs(3);
/// Silence is committed in steps of this size, so that leader changes cannot keep a dead session alive.
const SILENCE_RECORD_STEP: Duration = Duration::from_secs(3);
/// The least time that a session which has not expired gets to find a new leader.
const INHERITANCE_GRACE_PERIOD: Duration = Duration::from_secs(5);
/// Bounds the renewals that one reader's request for a seal causes.
const MAX_QUERIED_WRITER_COUNT: usize = 8;

/// A session that has missed renewals for this long is listed as silent.
const SILENT_STATE_THRESHOLD: Duration = Duration::from_secs(5);

/// Returns the silence after which a session's lease, and the last write sent under it, have ended on
/// every clock.
fn get_release_timeout() -> Duration {
    (SESSION_TIMEOUT + WRITE_ATTEMPT_LIFETIME).mul_f64(1.0 + MAX_CLOCK_RATE_ERROR)
}

#[derive(Default)]
struct Session {
    client: ClientId,
    credential_name: String,
    contact_time: BootTime,
    silence: Duration,
    /// At least the silence in the replicated state. No lease is granted unless it is zero.
    recorded_silence: Duration,
    /// Opened under an earlier leader, and its locks are not reasserted yet.
    has_unknown_locks: bool,
    /// The client has not acknowledged a renewal of this term, so it may use an earlier leader's read leases.
    is_of_earlier_term: bool,
    has_renewed: bool,
    is_evicted: bool,
    answered_number: u64,
    acknowledged_number: u64,
    /// Each locked file, with the value of `answered_number` at its last grant.
    locked_files: FxHashMap<FileId, Option<u64>>,
    /// Repeated in every renewal until the lock has caught up.
    revocations: BTreeMap<FileId, Generation>,
    /// Repeated in every renewal from the given number on, until an update for the file is accepted.
    unsettled_files: BTreeMap<FileId, u64>,
    /// The renewal in flight is to be answered at once.
    has_notification: bool,
    signal: Arc<Notify>,
}

impl Session {
    /// Returns a session that an earlier leader has opened.
    fn from_record(record: SessionRecord, now: BootTime) -> Self {
        let SessionRecord { client, credential_name, is_evicted, silence, .. } = record;
        let limit =
            if silence < SESSION_TIMEOUT { SESSION_TIMEOUT - INHERITANCE_GRACE_PERIOD } else { silence };
        Self {
            client,
            credential_name,
            contact_time: now,
            silence: silence.min(limit),
            recorded_silence: silence,
            has_unknown_locks: true,
            is_of_earlier_term: true,
            is_evicted,
            ..Self::default()
        }
    }

    fn is_live(&self) -> bool {
        self.silence < SESSION_TIMEOUT && !self.is_evicted
    }

    fn notify_client(&mut self) {
        self.has_notification = true;
        self.signal.notify_waiters();
    }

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

#[derive(Default)]
pub(crate) struct SessionTable {
    term: u64,
    sessions: BTreeMap<SessionId, Session>,
    pub locks: LayoutLockIndex,
    unknown_session_count: usize,
    earlier_term_session_count: usize,
    recovery_time_left: Duration,
    confirmation_time: BootTime,
}

fn get_live_session(
    sessions: &mut BTreeMap<SessionId, Session>,
    id: SessionId,
) -> Result<&mut Session, MetadataError> {
    let session = sessions.get_mut(&id).filter(|session| session.is_live());
    session.ok_or(MetadataError::SessionExpired(id))
}

impl SessionTable {
    pub fn new(term: u64, inherited: Vec<(SessionId, SessionRecord)>, now: BootTime) -> Self {
        let session_count = inherited.len();
        Self {
            term,
            sessions: inherited
                .into_iter()
                .map(|(id, record)| (id, Session::from_record(record, now)))
                .collect(),
            locks: LayoutLockIndex::default(),
            unknown_session_count: session_count,
            earlier_term_session_count: session_count,
            recovery_time_left: if session_count == 0 { Duration::ZERO } else { MIN_RECOVERY_TIME },
            confirmation_time: now,
        }
    }

    /// Returns whether the table has every lock that a client holds. Nothing is freed until it has.
    pub fn is_recovered(&self) -> bool {
        self.unknown_session_count == 0 && self.recovery_time_left.is_zero()
    }

    pub fn has_session_of_earlier_term(&self) -> bool {
        self.earlier_term_session_count > 0
    }

    pub fn check_session(&mut self, id: SessionId) -> Result<(), MetadataError> {
        get_live_session(&mut self.sessions, id).map(drop)
    }

    pub fn has_other_owner(&self, id: SessionId, credential_name: &str) -> bool {
        self.sessions.get(&id).is_some_and(|session| session.credential_name != credential_name)
    }

    pub fn add_session(&mut self, id: SessionId, client: ClientId, credential_name: &str, now: BootTime) {
        let credential_name = credential_name.into();
        self.sessions
            .insert(id, Session { client, credential_name, contact_time: now, ..Session::default() });
    }

    /// Returns a session that an earlier attempt of the same `OpenSession` may have opened, and renews it.
    pub fn find_unused_session(&mut self, client: ClientId, now: BootTime) -> Option<SessionId> {
        let (&id, session) = self.sessions.iter_mut().rev().find(|(_, session)| session.client == client)?;
        (!session.has_renewed && session.is_live() && session.recorded_silence.is_zero()).then(|| {
            (session.contact_time, session.silence) = (now, Duration::ZERO);
            id
        })
    }

    pub fn remove_session(&mut self, id: SessionId) {
        let Some(session) = self.sessions.remove(&id) else { return };
        self.unknown_session_count -= usize::from(session.has_unknown_locks);
        self.earlier_term_session_count -= usize::from(session.is_of_earlier_term);
        for &file in session.locked_files.keys() {
            self.locks.set_lock(file, Holder::Session(id), None);
        }
        session.signal.notify_waiters();
    }

    /// Refuses all later requests of the session, so its silence grows until its locks are released.
    pub fn evict_session(&mut self, id: SessionId) {
        if let Some(session) = self.sessions.get_mut(&id) {
            session.is_evicted = true;
            session.notify_client();
        }
    }

    /// Returns the session's state, its silence, and the number of its layout locks.
    pub fn describe_session(&self, id: SessionId) -> Option<(SessionState, Duration, u64)> {
        let session = self.sessions.get(&id)?;
        let state = match session {
            Session { is_evicted: true, .. } => SessionState::Evicted,
            _ if !session.is_live() => SessionState::Expired,
            _ if session.silence >= SILENT_STATE_THRESHOLD => SessionState::Silent,
            Session { has_unknown_locks: true, .. } => SessionState::Recovering,
            _ => SessionState::Active,
        };
        Some((state, session.silence, session.locked_files.len() as u64))
    }

    /// Returns up to `limit` locks that match both filters.
    pub fn list_layout_locks(
        &self,
        ids: Option<&BTreeSet<SessionId>>,
        file: Option<FileId>,
        limit: usize,
    ) -> Vec<(FileId, SessionId, LayoutLock)> {
        let sessions = self.sessions.iter().filter(|(id, _)| ids.is_none_or(|ids| ids.contains(id)));
        let locks = sessions.flat_map(|(&id, session)| {
            let all_files = file.is_none().then(|| session.locked_files.keys().copied());
            let files = file.into_iter().chain(all_files.into_iter().flatten());
            files.filter_map(move |file| Some((file, id, self.locks.get_lock(file, Holder::Session(id))?)))
        });
        locks.take(limit).collect()
    }

    /// Returns the silences to commit: those that have grown by a step, and zero for those that have ended.
    pub fn begin_silence_record(&mut self) -> Vec<(SessionId, Duration)> {
        let silences = self.sessions.iter_mut().filter_map(|(&id, session)| {
            if session.silence >= session.recorded_silence + SILENCE_RECORD_STEP {
                session.recorded_silence = session.silence;
                return Some((id, session.silence));
            }
            let has_ended = !session.recorded_silence.is_zero() && session.silence < SILENCE_RECORD_STEP;
            has_ended.then_some((id, Duration::ZERO))
        });
        silences.collect()
    }

    /// Follows the commit of `silences`.
    pub fn end_silence_record(&mut self, silences: &[(SessionId, Duration)]) {
        for (id, silence) in silences {
            self.sessions.entry(*id).and_modify(|session| session.recorded_silence = *silence);
        }
    }

    /// Ends the session's silence. Returns whether a later leader would know that too, as a lease requires.
    pub fn end_silence(&mut self, id: SessionId, now: BootTime) -> Result<bool, MetadataError> {
        let session = get_live_session(&mut self.sessions, id)?;
        (session.contact_time, session.silence) = (now, Duration::ZERO);
        Ok(session.recorded_silence.is_zero())
    }

    /// Counts the time up to a confirmation of leadership, and returns the sessions whose locks can be
    /// released.
    pub fn advance_time(&mut self, now: BootTime) -> Vec<SessionId> {
        let interval = (now - std::mem::replace(&mut self.confirmation_time, now)).min(MAX_COUNTED_INTERVAL);
        self.recovery_time_left = self.recovery_time_left.saturating_sub(interval);
        let release_timeout = get_release_timeout();
        let ended = self.sessions.iter_mut().filter_map(|(&id, session)| {
            session.silence += interval.min(now - session.contact_time);
            (session.silence >= release_timeout).then_some(id)
        });
        ended.collect()
    }

    /// Extends the lease and applies the updates. Returns the files that the session did not hold before,
    /// whose current generation the caller must pass to `revoke_locks`, or `None` if the updates are
    /// relative to a renewal that this leader did not answer.
    pub fn begin_renewal(
        &mut self,
        request: &RenewSession,
        now: BootTime,
    ) -> Result<Option<Vec<FileId>>, MetadataError> {
        let session = get_live_session(&mut self.sessions, request.session)?;
        (session.contact_time, session.silence) = (now, Duration::ZERO);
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
        for &LayoutLockUpdate { file, lock } in &request.updates {
            let granted_at = session.locked_files.get(&file).copied();
            if is_delayed || granted_at.flatten().is_some_and(|number| number >= acknowledged) {
                session.request_update(file)?;
                // The lock may be older than the grant that overtook this update.
                if let (Some(lock), Some(held)) = (lock, self.locks.get_lock(file, holder)) {
                    self.locks.set_lock(file, holder, Some(merge_locks(lock, held)));
                }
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
        }
        session.has_renewed = true;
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
            unsettled_files: unsettled_files.map(|(&file, _)| file).collect(),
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
    pub fn query_writers(&mut self, file: FileId) -> bool {
        let Some(writers) = self.locks.list_writers(file, MAX_QUERIED_WRITER_COUNT) else { return false };
        writers
            .iter()
            .all(|id| self.sessions.get_mut(id).is_some_and(|session| session.request_update(file).is_ok()))
    }

    /// Records a grant that is about to be sent. It never weakens a lock, because it may be lost.
    pub fn grant_lock(
        &mut self,
        id: SessionId,
        file: FileId,
        granted: LayoutLock,
    ) -> Result<(), MetadataError> {
        self.revoke_locks(file, granted.generation);
        let session = get_live_session(&mut self.sessions, id)?;
        let held = self.locks.get_lock(file, Holder::Session(id));
        if held.is_none() && session.locked_files.len() >= MAX_LAYOUT_LOCK_COUNT {
            return Err(FileError::TooManyLocks.into());
        }
        let lock = held.map_or(granted, |held| merge_locks(held, granted));
        self.locks.set_lock(file, Holder::Session(id), Some(lock));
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
        Ok(())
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
