//! The requests that a replica has accepted and not yet answered. They outlive a change of epoch.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use stripefs_layout::{BootTime, ClientId, Generation, Sequence, Version};
use stripefs_protocol::object::GenerationChange;
use stripefs_protocol::storage::StorageError;

use crate::local::LocalReplica;
use crate::{BLOCKED_TICKS, MutationRequest, REPORT_TICKS, Reply, Request, RequestKind};

/// What a deferred request waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Blocker {
    /// An active epoch, the request's generation, or missing data.
    NotReady,
    NoSpace,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Deferred<T> {
    pub request: Request<T>,
    pub blocker: Blocker,
    pub tick_count: u32,
}

/// A mutation whose answer is final once `version` commits.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Uncommitted<T> {
    pub token: T,
    pub version: Version,
    pub result: Result<Reply, StorageError>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct UnconfirmedRead<T> {
    pub request: Request<T>,
    /// The first confirmation round that starts after the read's arrival.
    pub round: u64,
    /// Must commit before the read is served.
    pub required: Sequence,
}

/// The deadline comes first, so that the earliest one is the first in a set.
pub(crate) type AttemptId = (BootTime, ClientId, u64);

impl MutationRequest {
    pub(crate) fn get_attempt_id(&self) -> AttemptId {
        (self.deadline.time, self.id.client, self.id.number)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Requests<T> {
    /// Were refused for a reason that can end before their deadline. The client may have reported the failure, so
    /// a duplicate must be refused too.
    pub refused_attempts: BTreeSet<AttemptId>,
    /// The later deadlines of attempts whose clients still wait.
    pub extended_deadlines: BTreeMap<AttemptId, BootTime>,
    /// Waiting for the controller.
    pub deferred: Vec<Deferred<T>>,
    /// Mutations waiting for capacity in the tail, in order of arrival.
    pub unassigned: VecDeque<Request<T>>,
    /// In order of sequence.
    pub uncommitted: VecDeque<Uncommitted<T>>,
    pub reads: Vec<UnconfirmedRead<T>>,
    /// Each `Configure` call, with the generation that it waits for.
    pub configure_calls: Vec<(T, Generation)>,
    /// The object is frozen, so the replies to those calls have its write table.
    pub reports_writes: bool,
    /// The newest list of changes from the controller, until they have versions.
    pub generation_changes: Vec<GenerationChange>,
}

impl<T> Requests<T> {
    pub fn new() -> Self {
        Self {
            refused_attempts: BTreeSet::new(),
            extended_deadlines: BTreeMap::new(),
            deferred: Vec::new(),
            unassigned: VecDeque::new(),
            uncommitted: VecDeque::new(),
            reads: Vec::new(),
            configure_calls: Vec::new(),
            reports_writes: false,
            generation_changes: Vec::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.deferred.is_empty()
            && self.refused_attempts.is_empty()
            && self.extended_deadlines.is_empty()
            && self.unassigned.is_empty()
            && self.uncommitted.is_empty()
            && self.reads.is_empty()
            && self.configure_calls.is_empty()
    }

    /// Returns whether the attempt `id` may no longer get a version.
    pub fn has_expired(&self, id: AttemptId, now: BootTime) -> bool {
        (id.0 < now && self.extended_deadlines.get(&id).is_none_or(|deadline| *deadline < now))
            || self.refused_attempts.contains(&id)
    }

    pub fn defer_request(&mut self, request: Request<T>, blocker: Blocker, tick_count: u32) {
        self.deferred.push(Deferred { request, blocker, tick_count });
    }

    /// Makes the requests that have no version start again in the next epoch.
    pub fn defer_all(&mut self) {
        let reads = self.reads.drain(..).map(|read| read.request);
        let requests = self.unassigned.drain(..).chain(reads);
        self.deferred.extend(requests.map(|request| Deferred {
            request,
            blocker: Blocker::NotReady,
            tick_count: 0,
        }));
    }

    pub fn find_oldest_deferred(&self, blocker: Blocker) -> Option<u32> {
        self.deferred
            .iter()
            .filter(|deferred| deferred.blocker == blocker)
            .map(|deferred| deferred.tick_count)
            .max()
    }

    /// Ages the deferred requests, and refuses those that have waited too long.
    pub fn expire_deferred(&mut self, local: &mut LocalReplica<T>, is_serving: bool) {
        while self.refused_attempts.first().is_some_and(|attempt| attempt.0 < local.conditions.now) {
            self.refused_attempts.pop_first();
        }
        self.extended_deadlines.retain(|_, deadline| *deadline >= local.conditions.now);
        self.deferred.iter_mut().for_each(|deferred| deferred.tick_count += 1);
        let has_expired = |deferred: &mut Deferred<T>| match deferred.blocker {
            Blocker::NotReady => deferred.tick_count >= BLOCKED_TICKS,
            // The client asks the controller whether a retry can succeed.
            Blocker::NoSpace => deferred.tick_count >= REPORT_TICKS,
        };
        for expired in self.deferred.extract_if(.., has_expired) {
            let token = expired.request.token;
            match expired.blocker {
                Blocker::NoSpace => {
                    if let RequestKind::Mutate(mutation) = &expired.request.kind {
                        self.refused_attempts.insert(mutation.get_attempt_id());
                    }
                    local.send_reply(token, Err(StorageError::NoSpace))
                }
                Blocker::NotReady if is_serving => local.send_reply(token, Err(StorageError::NotReady)),
                Blocker::NotReady => local.refuse_as_not_primary(token),
            }
        }
    }

    /// Makes every client ask the controller for a newer route.
    pub fn refuse_clients(&mut self, local: &mut LocalReplica<T>) {
        self.defer_all();
        let deferred = self.deferred.drain(..).map(|deferred| deferred.request.token);
        for token in deferred.chain(self.uncommitted.drain(..).map(|write| write.token)) {
            local.refuse_as_not_primary(token);
        }
    }

    pub fn refuse_configure_calls(&mut self, local: &mut LocalReplica<T>, error: &StorageError) {
        self.configure_calls.drain(..).for_each(|(token, _)| local.send_reply(token, Err(error.clone())));
    }
}
