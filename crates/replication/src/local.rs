//! What a replica has in every role: its state, what of it is durable, and its pending outputs.

use std::collections::VecDeque;

use stripefs_layout::{Epoch, Sequence};
use stripefs_protocol::VersionSet;
use stripefs_protocol::history::Mutation;
use stripefs_protocol::metadata::Problem;
use stripefs_protocol::object::ReplicaLocation;
use stripefs_protocol::peer::{
    HistoryPosition, MemberMessage, PeerBody, PeerMessage, PrimaryMessage, ReplicaSummary,
};
use stripefs_protocol::storage::StorageError;

use crate::{Conditions, Defect, Output, Record, ReplicaOptions, ReplicaState, Reply};

/// The replica's state after one record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct StateSummary {
    pub position: HistoryPosition,
    pub is_complete: bool,
}

impl StateSummary {
    fn new(state: &ReplicaState) -> Self {
        Self { position: state.get_position(), is_complete: state.is_complete() }
    }

    /// Completeness counts only with its epoch: a new replica is complete until it learns of any commit.
    pub fn get_complete_epoch(&self) -> Option<Epoch> {
        Some(self.position.activated_epoch).filter(|epoch| self.is_complete && *epoch > Epoch(0))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct LocalReplica<T> {
    pub options: ReplicaOptions,
    pub conditions: Conditions,
    /// Includes the records that are not durable yet.
    pub state: ReplicaState,
    pub durable: StateSummary,
    /// One per record that is not durable yet.
    pub unflushed: VecDeque<StateSummary>,
    pub outputs: VecDeque<Output<T>>,
}

impl<T> LocalReplica<T> {
    pub fn new(options: ReplicaOptions, state: ReplicaState) -> Self {
        Self {
            options,
            conditions: Conditions::default(),
            durable: StateSummary::new(&state),
            state,
            unflushed: VecDeque::new(),
            outputs: VecDeque::new(),
        }
    }

    pub fn has_defect(&self, defect: Defect) -> bool {
        cfg!(feature = "fault-injection") && self.options.defect == Some(defect)
    }

    pub fn persist_record(&mut self, record: Record) {
        self.state.apply_record(record.clone(), drop);
        self.unflushed.push_back(StateSummary::new(&self.state));
        self.outputs.push_back(Output::Persist(record));
    }

    /// Returns the end of the durable history, if that history belongs to `epoch`.
    pub fn get_durable_sequence(&self, epoch: Epoch) -> Option<Sequence> {
        (self.durable.position.activated_epoch == epoch).then_some(self.durable.position.last)
    }

    /// Returns the end of the history that this replica may acknowledge in `epoch`.
    pub fn get_acknowledged_sequence(&self, epoch: Epoch) -> Option<Sequence> {
        let durable = self.get_durable_sequence(epoch)?;
        Some(if self.has_defect(Defect::AcknowledgeBeforeFlush) {
            self.state.get_last_sequence()
        } else {
            durable
        })
    }

    /// Commits the durable entries of `epoch` up to `last`.
    pub fn commit_entries(&mut self, epoch: Epoch, last: Sequence) {
        let last = last.min(self.get_durable_sequence(epoch).unwrap_or_default());
        let first = self.state.committed.sequence.get_next();
        if last < first {
            return;
        }
        let mut extents = Vec::new();
        self.state.apply_record(Record::Commit(last), |extent| extents.push(extent));
        let mut versions = VersionSet::default();
        versions.insert_range(first..last.get_next());
        if !self.state.covered.contains_prefix(last) {
            // Omits the placeholders.
            versions = versions.compute_difference(&versions.compute_difference(&self.state.covered));
        }
        self.outputs.push_back(Output::Commit { last, versions, extents });
    }

    pub fn create_summary(&self, primary_position: HistoryPosition) -> ReplicaSummary {
        let state = &self.state;
        let rollback_epoch = self.options.rollback_epoch;
        let is_ahead = state.get_position() > primary_position;
        let tail_generation = state.tail.iter().rev().find_map(|entry| match &entry.mutation {
            Mutation::ChangeGeneration(change) => Some(change.generation),
            _ => None,
        });
        ReplicaSummary {
            last_generation: tail_generation.unwrap_or(state.committed.attributes.generation),
            position: state.get_position(),
            // An activation after the rollback has replaced whatever the disk forgot.
            unreliable_before: if state.activated_epoch < rollback_epoch { rollback_epoch } else { Epoch(0) },
            epoch_starts: state.epoch_starts.clone(),
            committed: state.committed.clone(),
            tail_versions: state.tail.iter().map(|entry| entry.version).collect(),
            tail: state.tail.iter().filter(|_| is_ahead).cloned().collect(),
        }
    }

    pub fn send_to_member(&mut self, to: ReplicaLocation, epoch: Epoch, message: PrimaryMessage) {
        self.send_message(to, epoch, PeerBody::ToMember(message));
    }

    pub fn send_to_primary(&mut self, to: ReplicaLocation, epoch: Epoch, message: MemberMessage) {
        self.send_message(to, epoch, PeerBody::ToPrimary(message));
    }

    fn send_message(&mut self, to: ReplicaLocation, epoch: Epoch, body: PeerBody) {
        self.outputs.push_back(Output::Send(PeerMessage { from: self.options.location, to, epoch, body }));
    }

    pub fn send_reply(&mut self, token: T, result: Result<Reply, StorageError>) {
        self.outputs.push_back(Output::Reply(token, result));
    }

    pub fn refuse_as_not_primary(&mut self, token: T) {
        self.send_reply(token, Err(StorageError::NotPrimary { epoch: self.state.fenced_epoch }));
    }

    pub fn report_problem(&mut self, problem: Problem) {
        self.outputs.push_back(Output::Report(self.state.fenced_epoch, problem));
    }
}
