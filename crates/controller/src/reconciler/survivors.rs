//! Finds out whether a write set still has its history, if each of its disks is lost or may have been rolled back.
//!
//! A fence cannot decide that: it ignores a rolled-back disk, and its refusals do not tell an absent replica from a failed
//! disk. See `journal/rolled-back-disks.md`.

use std::collections::BTreeMap;

use stripefs_controller_state::record::{ObjectRecord, Replica, WriteSet};
use stripefs_layout::{BootTime, Epoch, Generation, ObjectId, ReplicaId};
use stripefs_planning::failover::{ObjectFailures, list_unfenced_write_sets};
use stripefs_planning::trust::{find_sufficient_generation, may_lack_history};
use stripefs_protocol::object::DiskTrust;
use stripefs_protocol::storage::{FindAbsentReplicas, FindOutdatedReplicas};

use super::{Backoff, Event, Reconciler, Step};

/// An answer holds only for the process of `registration`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct HistoryQuery {
    replica: ReplicaId,
    registration: Epoch,
    /// A rolled-back replica must have committed this generation. Any other must only exist.
    generation: Option<Generation>,
}

#[derive(Clone, Copy, Default)]
struct QueryState {
    is_in_flight: bool,
    backoff: Backoff,
    has_history: Option<bool>,
}

/// The queries that fit the inputs of the current step.
#[derive(Default)]
pub struct SurvivorChecks {
    queries: BTreeMap<HistoryQuery, QueryState>,
    /// No member of some write set can fence it.
    pub is_history_lost: bool,
    /// A call is in flight to a member of a write set that has no known survivor.
    pub awaits_answer: bool,
}

/// Returns `None` if no answer would make `member` count.
fn build_query(
    step: &Step,
    object: &ObjectRecord,
    write_set: &WriteSet,
    member: &Replica,
) -> Option<HistoryQuery> {
    let (cluster, target) = (step.cluster, member.target);
    let generation = if cluster.is_lost(target) {
        return None;
    } else if cluster.is_reliable(target, write_set.epoch) {
        None
    } else {
        Some(find_sufficient_generation(cluster, step.record, step.seal_end, object, target)?)
    };
    Some(HistoryQuery { replica: member.id, registration: cluster.get_registration(target), generation })
}

impl QueryState {
    fn start_call(&mut self, step: &mut Step, object: ObjectId, member: &Replica, query: HistoryQuery) {
        // The cluster map wakes the reconciler when a target returns.
        if self.has_history.is_some()
            || self.is_in_flight
            || !step.cluster.is_reachable(member.target)
            || !step.is_due(self.backoff.next_attempt)
        {
            return;
        }
        self.is_in_flight = true;
        let (target, address) = (member.target, step.cluster.get_location(member).address);
        let create_event = move |has_history| Event::History { object, query, has_history };
        match query.generation {
            Some(generation) => {
                let call = FindOutdatedReplicas { target, replicas: vec![(member.id, generation)] };
                step.call_storage(address, call, move |result| {
                    create_event(result.ok().map(|ids| ids.is_empty()))
                })
            }
            None => {
                let call = FindAbsentReplicas { target, replicas: vec![member.id] };
                step.call_storage(address, call, move |result| {
                    create_event(result.ok().map(|ids| ids.is_empty()))
                })
            }
        }
    }
}

impl SurvivorChecks {
    /// `has_missing_report` tells whether a fence of the current epoch was refused for a missing replica.
    fn update_queries(&mut self, step: &mut Step, object: &ObjectRecord, has_missing_report: bool) {
        let cluster = step.cluster;
        let previous = std::mem::take(self).queries;
        // Most restarted disks have their replicas, so they are not asked without a reason.
        let asks_reliable_disks = has_missing_report || object.is_lost() || !previous.is_empty();
        let is_doubtful = |write_set: &&WriteSet| {
            object.list_replicas(write_set).all(|member| {
                cluster.is_lost(member.target)
                    || (may_lack_history(cluster, object, write_set, member)
                        && (asks_reliable_disks || !cluster.is_reliable(member.target, write_set.epoch)))
            })
        };
        for write_set in list_unfenced_write_sets(cluster, object).filter(is_doubtful) {
            let (mut may_survive, mut has_survivor, mut has_call) = (false, false, false);
            for member in object.list_replicas(write_set) {
                let Some(query) = build_query(step, object, write_set, member) else { continue };
                let known = previous.get(&query).copied().unwrap_or_default();
                let state = self.queries.entry(query).or_insert(known);
                state.start_call(step, object.id, member, query);
                // A committed loss stands until an answer refutes it.
                may_survive |= state.has_history.unwrap_or(!object.is_lost());
                has_survivor |= state.has_history == Some(true);
                has_call |= state.is_in_flight;
            }
            self.is_history_lost |= !may_survive;
            self.awaits_answer |= has_call && !has_survivor;
        }
    }

    fn list_answers(&self, has_history: bool) -> impl Iterator<Item = &HistoryQuery> {
        self.queries
            .iter()
            .filter(move |(_, state)| state.has_history == Some(has_history))
            .map(|(query, _)| query)
    }

    pub fn add_answers(&self, failures: &mut ObjectFailures) {
        let proofs = self.list_answers(true).filter(|query| query.generation.is_some());
        failures.proven_replicas.extend(proofs.map(|query| query.replica));
        let absences = self.list_answers(false).filter(|query| query.generation.is_none());
        failures.missing.extend(absences.map(|query| query.replica));
    }

    /// Returns the trust that lets the rolled-back `replica` fence its write set, if it has shown its generation.
    pub fn find_proven_trust(&self, replica: ReplicaId) -> Option<DiskTrust> {
        let mut proofs = self.list_answers(true).filter(|query| query.replica == replica);
        let generation = proofs.find_map(|query| query.generation)?;
        Some(DiskTrust::Unproven { sufficient_generation: Some(generation), is_epoch_retained: true })
    }

    /// `has_history` is `None` if the call has failed.
    pub fn record_answer(&mut self, query: HistoryQuery, has_history: Option<bool>, now: BootTime) {
        if let Some(state) = self.queries.get_mut(&query) {
            (state.is_in_flight, state.has_history) = (false, has_history);
            state.backoff.record_failure(now);
        }
    }
}

impl Reconciler {
    /// Must begin each step, since it drops the answers that a registration or a generation has outdated.
    pub(super) fn check_survivors(&mut self, step: &mut Step) {
        for object in &step.record.objects {
            let tracker = self.get_tracker(object);
            tracker.survivors.update_queries(step, object, tracker.reports.has_missing_replica());
        }
    }
}
