//! The page leases that the leader grants with layout locks, on files that no other client can change without
//! asking it: those that are sealed or have no objects. They last `PAGE_LEASE_DURATION` from a session's renewal.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rustc_hash::FxHashMap;
use stripefs_layout::{BootTime, ClientId, FileId, Generation, SessionId};
use stripefs_protocol::metadata::{AcknowledgePageRecalls, RenewSession};
use stripefs_protocol::timing::PAGE_LEASE_DURATION;

use super::{Session, SessionTable};

/// A client of the previous release acknowledges a recall with its next renewal, and cannot wake the one in flight.
const RECALL_POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Default)]
struct LeasedFile {
    /// For each session, a lower bound of the generations of its leases that are not recalled.
    leases: BTreeMap<SessionId, Generation>,
    /// The same by generation, so that each of many writers visits only the leases that it must recall.
    ordered_leases: BTreeSet<(Generation, SessionId)>,
    /// The expiry of each lease whose recall is not acknowledged.
    recalls: BTreeMap<SessionId, BootTime>,
}

impl LeasedFile {
    fn set_lease(&mut self, id: SessionId, generation: Option<Generation>) {
        let previous = match generation {
            Some(generation) => self.leases.insert(id, generation),
            None => self.leases.remove(&id),
        };
        previous.inspect(|&previous| _ = self.ordered_leases.remove(&(previous, id)));
        self.ordered_leases.extend(generation.map(|generation| (generation, id)));
    }
}

#[derive(Default)]
pub(super) struct PageLeaseIndex {
    files: FxHashMap<FileId, LeasedFile>,
    /// The mounts whose leases from earlier leaders are not known yet, by the time at which those have expired.
    unknown_mounts: BTreeSet<(BootTime, SessionId)>,
}

impl PageLeaseIndex {
    pub(super) fn new(sessions: &BTreeMap<SessionId, Session>) -> Self {
        let mounts = sessions.iter().filter(|(_, session)| session.is_mount);
        let unknown_mounts = mounts.map(|(&id, session)| (session.inherited_page_lease_end, id)).collect();
        Self { files: FxHashMap::default(), unknown_mounts }
    }

    /// Follows the session's first complete list of locks, or its end.
    pub(super) fn forget_unknown_leases(&mut self, id: SessionId, session: &Session) {
        self.unknown_mounts.remove(&(session.inherited_page_lease_end, id));
    }

    fn update_file<T>(&mut self, file: FileId, update: impl FnOnce(&mut LeasedFile) -> T) -> T {
        let mut entry = match self.files.entry(file) {
            Entry::Occupied(entry) => entry,
            Entry::Vacant(entry) => entry.insert_entry(LeasedFile::default()),
        };
        let result = update(entry.get_mut());
        if entry.get().leases.is_empty() && entry.get().recalls.is_empty() {
            entry.remove();
        }
        result
    }

    pub(super) fn remove_lease(&mut self, file: FileId, id: SessionId) {
        if self.files.contains_key(&file) {
            self.update_file(file, |state| (state.set_lease(id, None), state.recalls.remove(&id)));
        }
    }
}

impl SessionTable {
    /// Follows `grant_lock` for a layout that is sealed or has no objects. Returns whether a lease is granted.
    pub fn grant_page_lease(&mut self, id: SessionId, file: FileId, generation: Generation) -> bool {
        // Otherwise a change has overtaken the grant, and may have recalled the leases already.
        let is_granted = generation >= self.locks.get_generation(file)
            && self
                .sessions
                .get(&id)
                .is_some_and(|session| session.is_mount && session.locked_files.contains_key(&file));
        if is_granted {
            self.page_leases.update_file(file, |state| {
                state.set_lease(id, state.leases.get(&id).copied().or(Some(generation)))
            });
        }
        is_granted
    }

    /// Applies the oldest lease that a layout lock update asserts. One that `is_outdated` ends nothing.
    pub(super) fn update_page_lease(
        &mut self,
        id: SessionId,
        file: FileId,
        lease: Option<Generation>,
        is_outdated: bool,
    ) {
        let Some(session) = self.sessions.get_mut(&id) else { return };
        let Some(generation) = lease.filter(|_| session.locked_files.contains_key(&file)) else {
            if !is_outdated {
                session.page_recalls.remove(&file);
                self.page_leases.remove_lease(file, id);
            }
            return;
        };
        self.page_leases.update_file(file, |state| {
            match session.page_recalls.get(&file) {
                Some(&recalled) if generation < recalled => return,
                Some(_) if !is_outdated => {
                    _ = (session.page_recalls.remove(&file), state.recalls.remove(&id))
                }
                _ => {}
            }
            if state.leases.get(&id).is_none_or(|&known| generation < known) {
                session.unverified_page_leases.insert(file);
            } else if is_outdated {
                return;
            }
            state.set_lease(id, Some(generation));
        });
    }

    /// Returns the files on which the session has asserted a lease that this leader did not grant. The caller
    /// passes their generations to [`Self::verify_page_lease`] before it answers the renewal.
    pub fn list_unverified_page_leases(&self, id: SessionId) -> Vec<FileId> {
        self.sessions
            .get(&id)
            .into_iter()
            .flat_map(|session| &session.unverified_page_leases)
            .copied()
            .collect()
    }

    /// Recalls an asserted lease if the file has reached a later `generation`.
    pub fn verify_page_lease(&mut self, id: SessionId, file: FileId, generation: Generation) {
        if self.sessions.get_mut(&id).is_some_and(|session| session.unverified_page_leases.remove(&file))
            && self
                .page_leases
                .files
                .get(&file)
                .and_then(|state| state.leases.get(&id))
                .is_some_and(|lease| *lease < generation)
        {
            self.recall_page_lease(id, file, generation);
        }
    }

    fn recall_page_lease(&mut self, id: SessionId, file: FileId, generation: Generation) {
        let Some(session) = self.sessions.get_mut(&id) else { return };
        let recalled = session.page_recalls.entry(file).or_default();
        *recalled = generation.max(*recalled);
        session.notify_client();
        let expiry = session.lease_start + PAGE_LEASE_DURATION;
        // The client can hold a later lease beside the recalled one, and the next change must recall that too.
        self.page_leases.update_file(file, |state| {
            (state.set_lease(id, Some(generation)), state.recalls.insert(id, expiry))
        });
    }

    /// Recalls the leases on `file` from before `generation`, except those of `writer`.
    pub fn recall_page_leases(&mut self, file: FileId, generation: Generation, writer: Option<SessionId>) {
        self.revoke_locks(file, generation);
        let Some(state) = self.page_leases.files.get(&file) else { return };
        let outdated = state.ordered_leases.iter().take_while(|(lease, _)| *lease < generation);
        for id in outdated.map(|&(_, id)| id).filter(|&id| Some(id) != writer).collect::<Vec<_>>() {
            self.recall_page_lease(id, file, generation);
        }
    }

    /// The recalls stay listed until the next renewal updates their leases, which this hastens.
    pub fn acknowledge_page_recalls(&mut self, request: &AcknowledgePageRecalls) {
        let Some(session) = self.sessions.get_mut(&request.session) else { return };
        for &(file, generation) in &request.recalls {
            if session.page_recalls.get(&file).is_some_and(|recalled| *recalled <= generation)
                && self
                    .page_leases
                    .update_file(file, |state| state.recalls.remove(&request.session))
                    .is_some()
            {
                session.notify_client();
            }
        }
    }

    /// Returns whether the session has a layout revoked, and may be about to get the recall of a page lease on it.
    pub fn may_expect_recall(&self, id: SessionId) -> bool {
        self.sessions
            .get(&id)
            .is_some_and(|session| !session.revocations.is_empty() && session.page_recalls.is_empty())
    }

    /// Returns the session of `client`, if it has a lease on `file`.
    pub fn find_page_lease_holder(&self, file: FileId, client: ClientId) -> Option<SessionId> {
        let state = self.page_leases.files.get(&file)?;
        let mut holders = state.leases.keys().chain(state.recalls.keys()).copied();
        holders.find(|id| self.sessions.get(id).is_some_and(|session| session.client == client))
    }

    /// Returns whether a session other than `writer` may still use a lease on `file` that was recalled, or that
    /// an earlier leader has granted.
    pub fn has_pending_page_recall(&self, file: FileId, writer: Option<SessionId>, now: BootTime) -> bool {
        let mut recalls = self.page_leases.files.get(&file).into_iter().flat_map(|state| &state.recalls);
        self.page_leases.unknown_mounts.last().is_some_and(|&(expiry, _)| now < expiry)
            || recalls.any(|(&id, &expiry)| now < expiry && Some(id) != writer)
    }

    /// Returns the longest time for which a separate renewal without news is held.
    pub fn get_poll_interval(&self, request: &RenewSession) -> Duration {
        match self.sessions.get(&request.session) {
            Some(session) if !session.page_recalls.is_empty() => RECALL_POLL_INTERVAL,
            _ => request.get_max_hold(),
        }
    }
}
