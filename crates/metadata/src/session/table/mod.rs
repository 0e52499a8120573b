//! The sessions that a leader knows, and their expiry.

mod open_files;
mod page_leases;
mod renewal;
mod retentions;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use stripefs_layout::{BootTime, ClientId, ClusterVersion, FileId, Generation, SessionId};
use stripefs_protocol::metadata::{LayoutLock, MetadataError, SessionState};
use stripefs_protocol::timing::{
    LEASE_DURATION, MAX_CLOCK_RATE_ERROR, PAGE_LEASE_DURATION, SESSION_TIMEOUT, WRITE_ATTEMPT_LIFETIME,
};
use tokio::sync::Notify;

use self::open_files::{OpenFileList, UpdateQueue};
use self::page_leases::PageLeaseIndex;
pub(crate) use self::renewal::WriteAccess;
use super::layout_locks::{Holder, LayoutLockIndex};
use crate::state::SessionRecord;

/// The most time that counts toward expiry between two confirmations of leadership. The rest of a longer
/// gap is a pause of the leader or a lost quorum, during which no client could renew.
const MAX_COUNTED_INTERVAL: Duration = Duration::from_secs(1);
/// A grant of the previous leader can reach a client just after it has reasserted its locks. The client
/// reports that lock within this time.
const MIN_RECOVERY_TIME: Duration = Duration::from_secs(3);
/// A silence of this length is committed, so that leader changes cannot keep a dead session alive.
const MIN_RECORDED_SILENCE: Duration = Duration::from_secs(3);
const SILENCE_RECORD_STEP: Duration = Duration::from_secs(1);
/// The least time that a session which has not expired gets to find a new leader.
const INHERITANCE_GRACE_PERIOD: Duration = Duration::from_secs(5);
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
    /// Counts only while the reporter is `client`.
    reported_version: Option<(ClientId, ClusterVersion)>,
    credential_name: String,
    /// The arrival of the client's last renewal.
    contact_time: BootTime,
    /// Its leases and its silence count from this time, which is later if that renewal was held.
    lease_start: BootTime,
    silence: Duration,
    /// The session is live below this silence, even if that exceeds the timeout.
    grace_silence: Duration,
    /// At least the silence in the replicated state. No lease is granted unless it is zero.
    recorded_silence: Duration,
    /// Opened under an earlier leader, and its locks are not reasserted yet.
    has_unknown_locks: bool,
    /// The client has not acknowledged a renewal of this term, so it may use an earlier leader's read leases.
    is_of_earlier_term: bool,
    has_renewed: bool,
    /// Only a mount gets page leases.
    is_mount: bool,
    /// The page leases that earlier leaders have granted have expired by then.
    inherited_page_lease_end: BootTime,
    /// An earlier leader has opened it, so it may have grants that this one does not know.
    is_inherited: bool,
    is_evicted: bool,
    /// The client needs none of its layout locks any more.
    is_closed: bool,
    answered_number: u64,
    acknowledged_number: u64,
    /// Each locked file, with the value of `answered_number` at its last grant.
    locked_files: FxHashMap<FileId, Option<u64>>,
    open_files: OpenFileList,
    /// Repeated in every renewal until the lock has caught up.
    revocations: BTreeMap<FileId, Generation>,
    /// Repeated in every renewal from the given number on, until an update for the file is accepted.
    unsettled_files: BTreeMap<FileId, u64>,
    /// The generation before which each file's page leases are recalled. Repeated in every renewal.
    page_recalls: BTreeMap<FileId, Generation>,
    /// Files with an asserted page lease that a change may have overtaken.
    unverified_page_leases: BTreeSet<FileId>,
    /// The renewal in flight is to be answered at once.
    has_notification: bool,
    signal: Arc<Notify>,
}

impl Session {
    /// Returns a session that an earlier leader has opened.
    fn from_record(record: SessionRecord, now: BootTime) -> Self {
        let SessionRecord { client, credential_name, is_evicted, silence, description, .. } = record;
        let grace_period = if silence < SESSION_TIMEOUT { INHERITANCE_GRACE_PERIOD } else { Duration::ZERO };
        Self {
            client,
            credential_name,
            contact_time: now,
            lease_start: now,
            silence,
            grace_silence: silence + grace_period,
            recorded_silence: silence,
            has_unknown_locks: true,
            is_of_earlier_term: silence < LEASE_DURATION,
            is_evicted,
            is_inherited: true,
            is_mount: description.mount_point.is_some(),
            // No leader has extended them during the recorded silence.
            inherited_page_lease_end: now + PAGE_LEASE_DURATION.saturating_sub(silence),
            ..Self::default()
        }
    }

    fn is_live(&self) -> bool {
        self.silence < SESSION_TIMEOUT.max(self.grace_silence) && !self.is_evicted
    }

    fn record_contact(&mut self, now: BootTime) {
        self.contact_time = now;
        self.extend_lease(now);
    }

    fn extend_lease(&mut self, start_time: BootTime) {
        self.lease_start = self.lease_start.max(start_time);
        (self.silence, self.grace_silence) = (Duration::ZERO, Duration::ZERO);
    }

    fn notify_client(&mut self) {
        self.has_notification = true;
        self.signal.notify_waiters();
    }
}

#[derive(Default)]
pub(crate) struct SessionTable {
    term: u64,
    sessions: BTreeMap<SessionId, Session>,
    pub locks: LayoutLockIndex,
    page_leases: PageLeaseIndex,
    pub open_file_updates: UpdateQueue,
    retentions: BTreeMap<SessionId, Vec<FileId>>,
    unknown_session_count: usize,
    /// Those of them that were not silent at the last confirmation.
    awaited_session_count: usize,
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
        let sessions: BTreeMap<_, _> =
            inherited.into_iter().map(|(id, record)| (id, Session::from_record(record, now))).collect();
        Self {
            term,
            page_leases: PageLeaseIndex::new(&sessions),
            earlier_term_session_count: sessions
                .values()
                .filter(|session| session.is_of_earlier_term)
                .count(),
            sessions,
            locks: LayoutLockIndex::default(),
            unknown_session_count: session_count,
            awaited_session_count: session_count,

            recovery_time_left: if session_count == 0 { Duration::ZERO } else { MIN_RECOVERY_TIME },
            confirmation_time: now,
            ..Self::default()
        }
    }

    /// Returns whether the table has every lock that a client holds.
    pub fn is_recovered(&self) -> bool {
        self.unknown_session_count == 0 && self.recovery_time_left.is_zero()
    }

    /// The listed files of a silent session are retained, so other orphans need not wait for its expiry.
    pub fn can_delete_orphans(&self) -> bool {
        self.is_recovered() || !self.may_have_unknown_writers()
    }

    /// Returns whether a client may still reassert a lock on `file`. Its old replicas stay until then.
    pub fn may_have_unknown_lock(&self, file: FileId) -> bool {
        !self.can_delete_orphans() || (!self.is_recovered() && self.locks.is_retained(file))
    }

    /// Returns whether a session that is not silent may still reassert a lock for writing. A seal is always safe, so
    /// it need not wait for the expiry of a dead client.
    pub fn may_have_unknown_writers(&self) -> bool {
        !self.recovery_time_left.is_zero() || self.awaited_session_count > 0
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

    pub fn add_session(
        &mut self,
        id: SessionId,
        client: ClientId,
        credential_name: &str,
        is_mount: bool,
        now: BootTime,
    ) {
        let credential_name = credential_name.into();
        self.sessions.insert(
            id,
            Session {
                client,
                credential_name,
                is_mount,
                contact_time: now,
                lease_start: now,
                ..Session::default()
            },
        );
    }

    /// Returns a session that an earlier attempt of the same `OpenSession` may have opened, and renews it.
    pub fn find_unused_session(&mut self, client: ClientId, now: BootTime) -> Option<SessionId> {
        let (&id, session) = self.sessions.iter_mut().rev().find(|(_, session)| session.client == client)?;
        (!session.has_renewed && session.is_live() && session.recorded_silence.is_zero()).then(|| {
            session.record_contact(now);
            id
        })
    }

    /// Returns whether the client has closed the session.
    pub fn remove_session(&mut self, id: SessionId) -> bool {
        let Some(mut session) = self.sessions.remove(&id) else { return false };
        session.open_files.release_inherited_files(&mut self.locks);
        self.unknown_session_count -= usize::from(session.has_unknown_locks);
        self.earlier_term_session_count -= usize::from(session.is_of_earlier_term);
        self.page_leases.forget_unknown_leases(id, &session);
        for &file in session.locked_files.keys() {
            self.page_leases.remove_lease(file, id);
            self.locks.set_lock(file, Holder::Session(id), None);
        }
        session.signal.notify_waiters();
        session.is_closed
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

    pub fn record_version(&mut self, report: &stripefs_protocol::metadata::ReportClientVersion) {
        if let Some(session) = self.sessions.get_mut(&report.session) {
            session.reported_version = Some((report.client, report.version));
        }
    }

    /// A client that renews its session without a report is older than the previous release.
    pub fn get_version(&self, id: SessionId) -> Option<ClusterVersion> {
        let session = self.sessions.get(&id)?;
        let reported = session.reported_version.filter(|(client, _)| *client == session.client);
        reported.map(|(_, version)| version).or(session.has_renewed.then_some(ClusterVersion::UNREPORTED))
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
            if session.silence >= MIN_RECORDED_SILENCE.max(session.recorded_silence + SILENCE_RECORD_STEP) {
                session.recorded_silence = session.silence;
                return Some((id, session.silence));
            }
            let has_ended = !session.recorded_silence.is_zero() && session.silence < MIN_RECORDED_SILENCE;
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
        session.record_contact(now);
        Ok(session.recorded_silence.is_zero())
    }

    /// Makes the session and its leases count from `start_time`, and returns that. It extends nothing and returns the
    /// earliest time if a later leader might know of a silence.
    pub fn extend_session(&mut self, id: SessionId, start_time: BootTime) -> Result<BootTime, MetadataError> {
        let session = get_live_session(&mut self.sessions, id)?;
        if !session.recorded_silence.is_zero() {
            return Ok(BootTime::default());
        }
        session.extend_lease(start_time);
        Ok(start_time)
    }

    pub fn wake_poll(&mut self, id: SessionId) {
        self.sessions.entry(id).and_modify(Session::notify_client);
    }

    /// Counts the time up to a confirmation of leadership, and returns the sessions whose locks can be
    /// released.
    pub fn advance_time(&mut self, now: BootTime) -> Vec<SessionId> {
        let interval = (now - std::mem::replace(&mut self.confirmation_time, now)).min(MAX_COUNTED_INTERVAL);
        self.recovery_time_left = self.recovery_time_left.saturating_sub(interval);
        let release_timeout = get_release_timeout();
        let ended = self.sessions.iter_mut().filter_map(|(&id, session)| {
            session.silence += interval.min(now - session.lease_start);
            (session.silence >= release_timeout).then_some(id)
        });
        let ended = ended.collect();
        let is_awaited =
            |session: &&Session| session.has_unknown_locks && session.silence < SILENT_STATE_THRESHOLD;
        self.awaited_session_count = self.sessions.values().filter(is_awaited).count();
        ended
    }
}
