//! The state machine's inputs, and the changes between its roles.

use stripefs_layout::{Epoch, Generation, TargetId};
use stripefs_protocol::VersionSet;
use stripefs_protocol::history::{CommittedPrefix, Entry, Extent, Mutation};
use stripefs_protocol::metadata::Problem;
use stripefs_protocol::object::ReplicaLocation;
use stripefs_protocol::peer::{Activation, MemberMessage, PeerBody, PeerMessage, Refusal};
use stripefs_protocol::storage::{Configure, ExtendDeadline, StorageError};

use crate::fencing::{Fencing, Selection};
use crate::local::LocalReplica;
use crate::primary::Primary;
use crate::progress::MemberFailure;
use crate::requests::{Blocker, Requests};
use crate::{
    BLOCKED_TICKS, Conditions, MutationRequest, Output, REPORT_TICKS, Record, ReplicaOptions, ReplicaState,
    Request, SILENCE_TICKS,
};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Role {
    /// A backup, or a replica outside the write set.
    Member,
    Fencing(Fencing),
    Primary(Primary),
}

/// One replica of one object. `T` is the driver's token for a request.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Replica<T> {
    local: LocalReplica<T>,
    role: Role,
    requests: Requests<T>,
    /// The highest epoch that a member has reported as superseded.
    superseded_epoch: Epoch,
    /// The last epoch that was configured as provisional.
    provisional_epoch: Option<Epoch>,
    /// The last provisional epoch whose history the metadata service has saved.
    saved_epoch: Option<Epoch>,
    /// The failure that was last reported, and the ticks for which it has lasted.
    failure: Option<(MemberFailure, u32)>,
}

impl<T> Replica<T> {
    /// `state` must be durable, or precede all of this replica's records in the store's queue.
    pub fn new(options: ReplicaOptions, state: ReplicaState) -> Self {
        Self {
            local: LocalReplica::new(options, state),
            role: Role::Member,
            requests: Requests::new(),
            superseded_epoch: Epoch::default(),
            provisional_epoch: None,
            saved_epoch: None,
            failure: None,
        }
    }

    pub fn poll_output(&mut self) -> Option<Output<T>> {
        self.local.outputs.pop_front()
    }

    /// Includes the records that are not durable yet.
    pub fn get_state(&self) -> &ReplicaState {
        &self.local.state
    }

    pub fn get_generation(&self) -> Generation {
        self.local.state.committed.attributes.generation
    }

    /// Returns the activated epoch, if the replica durably holds all data that it knows to be committed.
    pub fn get_complete_epoch(&self) -> Option<Epoch> {
        self.local.durable.get_complete_epoch()
    }

    /// Returns whether the replica is a primary whose activation is durable.
    pub fn is_serving(&self) -> bool {
        matches!(&self.role, Role::Primary(primary) if self.local.get_durable_sequence(primary.epoch).is_some())
    }

    /// Returns whether a recode in `route_epoch` or earlier may have freed codewords to which the committed extents refer.
    pub fn may_lack_recodes(&self, route_epoch: Epoch) -> bool {
        let state = &self.local.state;
        let is_recode =
            |entry: &Entry| entry.write_id.is_none() && matches!(entry.mutation, Mutation::Write { .. });
        state.activated_epoch < route_epoch.max(self.local.options.rollback_epoch)
            || state.tail.iter().any(is_recode)
    }

    /// Returns whether [`Self::handle_tick`] has anything to do.
    pub fn needs_ticks(&self) -> bool {
        !self.requests.is_empty()
            || match &self.role {
                Role::Member => false,
                Role::Fencing(_) => true,
                Role::Primary(primary) => primary.has_work(&self.local),
            }
    }

    /// Returns whether the driver may drop this value, and create it again from the store later.
    pub fn can_unload(&self) -> bool {
        // The store does not record that an epoch is provisional.
        let is_provisional =
            self.provisional_epoch.is_some_and(|epoch| epoch >= self.local.state.fenced_epoch);
        self.requests.is_empty() && self.local.unflushed.is_empty() && !is_provisional
    }

    /// Records that the driver has refused an attempt, so that no duplicate of it gets a version.
    pub fn record_refusal(&mut self, request: &MutationRequest) {
        self.requests.refused_attempts.insert(request.get_attempt_id());
    }

    pub fn extend_deadline(&mut self, call: &ExtendDeadline) {
        if call.deadline.registration == self.local.options.registration {
            let id = (call.original_deadline, call.id.client, call.id.number);
            let deadline = self.requests.extended_deadlines.entry(id).or_default();
            *deadline = call.deadline.time.max(*deadline);
        }
    }

    /// Applies what other replicas have learned about full targets. An idle object's last acknowledgements are outdated.
    pub fn mark_full_members(&mut self, is_full: impl Fn(TargetId) -> bool) {
        if let Role::Primary(primary) = &mut self.role {
            primary.mark_full_members(&mut self.local, is_full);
        }
    }

    pub fn handle_request(&mut self, conditions: Conditions, request: Request<T>) {
        self.local.conditions = conditions;
        self.resume_primary();
        let is_outdated = request.route_epoch < self.local.state.fenced_epoch
            || request.route_epoch <= self.superseded_epoch;
        match &self.role {
            Role::Primary(primary) => primary.admit_request(&self.local, &mut self.requests, request, 0),
            Role::Member if is_outdated => self.local.refuse_as_not_primary(request.token),
            Role::Member | Role::Fencing(_) => {
                if self.requests.deferred.is_empty() && self.needs_new_epoch(request.route_epoch) {
                    self.local.outputs.push_back(Output::Report(request.route_epoch, Problem::EpochTooOld));
                }
                self.requests.defer_request(request, Blocker::NotReady, 0);
            }
        }
        self.advance_role();
    }

    /// The first member of the write set must be this replica.
    pub fn handle_configure(&mut self, conditions: Conditions, token: T, configure: Configure) {
        self.local.conditions = conditions;
        let epoch = configure.configuration.epoch;
        match self.local.check_epoch(epoch) {
            Err(Refusal::EpochTooOld) => {
                let target = self.local.options.location.target;
                return self.local.send_reply(token, Err(StorageError::EpochTooOld(target)));
            }
            Ok(()) if epoch > self.superseded_epoch => {}
            _ => return self.local.refuse_as_not_primary(token),
        }
        self.resume_primary();
        if self.get_role_epoch() != Some(epoch) {
            self.requests.defer_all();
            self.requests.refuse_configure_calls(&mut self.local, &StorageError::NotPrimary { epoch });
            self.role = Role::Fencing(Fencing::start(
                &mut self.local,
                configure.configuration,
                configure.saved_history,
            ));
        } else if let Role::Fencing(fencing) = &mut self.role {
            fencing.update_trust(configure.configuration.prior_write_sets);
        }
        if configure.is_provisional {
            self.provisional_epoch = Some(epoch);
            if !configure.is_history_unsaved {
                self.saved_epoch = Some(epoch);
            }
            if let Role::Primary(primary) = &mut self.role {
                primary.is_provisional = true;
                primary.is_history_unsaved = self.saved_epoch != Some(epoch);
                primary.retry_deferred(&mut self.local, &mut self.requests);
            }
        }
        self.requests.reports_writes |= configure.is_frozen;
        let changes = configure.generation_changes;
        let generation = changes.last().map(|change| change.generation);
        // A later list omits only changes that every object has committed.
        if generation >= self.requests.generation_changes.last().map(|change| change.generation) {
            self.requests.generation_changes = changes;
        }
        self.requests.configure_calls.push((token, generation.unwrap_or_default()));
        self.advance_role();
    }

    pub fn handle_message(&mut self, conditions: Conditions, message: PeerMessage) {
        self.local.conditions = conditions;
        let PeerMessage { from, epoch, body, .. } = message;
        match body {
            PeerBody::ToMember(message) => match self.local.check_epoch(epoch) {
                Ok(()) => {
                    let previous_epoch = self.local.state.fenced_epoch;
                    self.local.handle_primary_message(from, epoch, message);
                    if self.local.state.fenced_epoch > previous_epoch {
                        self.step_down();
                    }
                }
                Err(refusal) => self.local.send_to_primary(from, epoch, MemberMessage::Refuse(refusal)),
            },
            PeerBody::ToPrimary(message) if self.get_role_epoch() == Some(epoch) => {
                self.handle_member_message(from, epoch, message);
            }
            PeerBody::ToPrimary(_) => {}
        }
        self.advance_role();
    }

    /// The oldest [`Output::Persist`] that was not yet durable now is.
    pub fn handle_durable(&mut self, conditions: Conditions) {
        self.local.conditions = conditions;
        let Some(durable) = self.local.unflushed.pop_front() else { return };
        let previous = std::mem::replace(&mut self.local.durable, durable);
        match &mut self.role {
            Role::Member if durable != previous => self.local.send_acknowledgement(),
            Role::Primary(primary) if durable.get_complete_epoch() != previous.get_complete_epoch() => {
                primary.retry_deferred(&mut self.local, &mut self.requests);
            }
            _ => {}
        }
        self.advance_role();
    }

    /// Call every [`crate::TICK_INTERVAL`] while [`Self::needs_ticks`].
    pub fn handle_tick(&mut self, conditions: Conditions) {
        self.local.conditions = conditions;
        match &mut self.role {
            Role::Member => {}
            Role::Fencing(fencing) => fencing.handle_tick(&mut self.local),
            Role::Primary(primary) => primary.handle_tick(&mut self.local, &mut self.requests),
        }
        self.report_blockers();
        self.requests.expire_deferred(&mut self.local, matches!(self.role, Role::Primary(_)));
        self.advance_role();
        if let Some((failure, tick_count)) = &mut self.failure {
            *tick_count = tick_count.wrapping_add(1);
            if tick_count.is_multiple_of(REPORT_TICKS) {
                self.local.report_problem(failure.get_problem());
            }
            // The controller may have replaced this primary without being able to tell it.
            if *tick_count % (2 * REPORT_TICKS) == BLOCKED_TICKS - SILENCE_TICKS {
                self.requests.refuse_clients(&mut self.local);
            }
        }
    }

    /// Commits the part of the tail that another replica knows to be committed. A primary ignores it,
    /// because its history must not change behind its pending requests.
    pub fn handle_committed_prefix(&mut self, prefix: &CommittedPrefix) {
        if matches!(self.role, Role::Member)
            && self.local.state.tail.iter().any(|entry| prefix.contains(entry.version))
        {
            self.local.persist_record(Record::Resolve(prefix.clone()));
        }
    }

    /// Stores committed extents from another replica. See [`Record::Import`].
    pub fn handle_import(&mut self, extents: Vec<Extent>, versions: VersionSet) {
        self.local.persist_record(Record::Import { extents, versions });
    }

    fn get_role_epoch(&self) -> Option<Epoch> {
        match &self.role {
            Role::Member => None,
            Role::Fencing(fencing) => Some(fencing.get_epoch()),
            Role::Primary(primary) => Some(primary.epoch),
        }
    }

    fn needs_new_epoch(&self, route_epoch: Epoch) -> bool {
        matches!(self.role, Role::Member) && route_epoch < self.local.options.registration
    }

    /// Continues an epoch that this process activated before it unloaded the replica. After a restart
    /// the registration forbids that, since the disk may lack a version that was already sent.
    fn resume_primary(&mut self) {
        let (state, epoch) = (&self.local.state, self.local.state.activated_epoch);
        if matches!(self.role, Role::Member)
            && state
                .write_set
                .first()
                .is_some_and(|first| first.location.replica == self.local.options.location.replica)
            && self.local.check_epoch(epoch).is_ok()
            && epoch > self.superseded_epoch
        {
            self.role = Role::Primary(self.start_primary(std::iter::empty()));
        }
    }

    fn start_primary(&mut self, activations: impl Iterator<Item = Activation>) -> Primary {
        let mut primary = Primary::start(&mut self.local, activations);
        primary.is_provisional = self.provisional_epoch == Some(primary.epoch);
        primary.is_history_unsaved = primary.is_provisional && self.saved_epoch != Some(primary.epoch);
        primary
    }

    fn handle_member_message(&mut self, from: ReplicaLocation, epoch: Epoch, message: MemberMessage) {
        match (&mut self.role, message) {
            (_, MemberMessage::Refuse(Refusal::Superseded)) => {
                self.superseded_epoch = epoch;
                self.step_down();
            }
            (Role::Fencing(fencing), MemberMessage::Fenced(summary)) => {
                fencing.record_answer(from, Ok(*summary))
            }
            (Role::Fencing(fencing), MemberMessage::Refuse(refusal)) => {
                fencing.record_answer(from, Err(refusal))
            }
            (Role::Primary(primary), message) => {
                primary.handle_member_message(&mut self.local, from, message)
            }
            _ => {}
        }
    }

    /// Gives up the primary's role, and refuses all pending requests.
    pub fn step_down(&mut self) {
        self.role = Role::Member;
        self.requests.refuse_clients(&mut self.local);
        let error = StorageError::NotPrimary { epoch: self.local.state.fenced_epoch };
        self.requests.refuse_configure_calls(&mut self.local, &error);
        self.requests.generation_changes.clear();
    }

    fn advance_role(&mut self) {
        if let Role::Fencing(fencing) = &mut self.role {
            match fencing.select_history() {
                Selection::Waiting => {}
                Selection::Selected(activations) => self.activate_epoch(activations),
                Selection::Superseded => {
                    self.superseded_epoch = fencing.get_epoch();
                    self.step_down();
                }
            }
        }
        let failure = match &mut self.role {
            Role::Member => None,
            Role::Fencing(fencing) => fencing.find_failure(),
            Role::Primary(primary) => {
                primary.advance_requests(&mut self.local, &mut self.requests);
                primary.find_failure()
            }
        };
        if let Some(failure) = failure {
            self.requests.refuse_configure_calls(&mut self.local, &failure.get_error());
        }
        if failure != self.failure.map(|(known, _)| known) {
            self.failure = failure.map(|failure| (failure, 0));
            failure.into_iter().for_each(|failure| self.local.report_problem(failure.get_problem()));
        }
    }

    fn activate_epoch(&mut self, activations: Vec<Activation>) {
        let mut activations = activations.into_iter();
        let Some(own) = activations.next() else { return self.step_down() };
        self.local.persist_record(Record::Activate(Box::new(own)));
        let mut primary = self.start_primary(activations);
        let state = &self.local.state;
        let history =
            CommittedPrefix { last: state.get_last_sequence(), epoch_starts: state.epoch_starts.clone() };
        for write in std::mem::take(&mut self.requests.uncommitted) {
            if history.contains(write.version) && !primary.is_provisional {
                self.requests.uncommitted.push_back(write);
            } else {
                self.local.refuse_as_not_primary(write.token);
            }
        }
        primary.retry_deferred(&mut self.local, &mut self.requests);
        self.role = Role::Primary(primary);
    }

    /// Reports why requests are deferred, once they have waited longer than a configuration normally takes.
    fn report_blockers(&mut self) {
        let is_due = |blocker| {
            self.requests.find_oldest_deferred(blocker).is_some_and(|ticks| ticks % REPORT_TICKS == 1)
        };
        let (lacks_space, is_not_ready) = (is_due(Blocker::NoSpace), is_due(Blocker::NotReady));
        if let Role::Primary(primary) = &self.role
            && let Some(problem) = primary.find_space_problem(&self.local).filter(|_| lacks_space)
        {
            self.local.report_problem(problem);
        }
        if is_not_ready && self.failure.is_none() {
            let route_epoch =
                self.requests.deferred.iter().map(|deferred| deferred.request.route_epoch).max();
            let epoch = self.local.state.fenced_epoch.max(route_epoch.unwrap_or_default());
            let problem = if self.needs_new_epoch(epoch) { Problem::EpochTooOld } else { Problem::NotReady };
            self.local.outputs.push_back(Output::Report(epoch, problem));
        }
    }
}
