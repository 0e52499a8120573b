//! Sends each object its configuration and generation, and records what the primary answers.

mod saved_history;

use std::collections::BTreeSet;
use std::time::Duration;

use futures::FutureExt;
use stripefs_controller_state::command::object::ObjectChange;
use stripefs_controller_state::record::{
    FileRecord, LayoutSummary, ObjectRecord, Replica, SealState, WriteSet,
};
use stripefs_layout::{BootTime, Epoch, FileId, Generation, ReplicaId};
use stripefs_planning::cluster::ClusterMap;
use stripefs_planning::trust::assess_disk;
use stripefs_protocol::inventory::FileLabel;
use stripefs_protocol::object::{DiskTrust, Member, ObjectConfiguration, PriorWriteSet};
use stripefs_protocol::storage::{Configure, CopyPriority, ObjectStatus};

use self::saved_history::{HistoryState, send_configure};
use super::fill::describe_backing;
use super::survivors::SurvivorChecks;
use super::{Backoff, CallResult, Event, ObjectTracker, Reconciler, Step, WorkKind};
use crate::Controller;
use crate::routes::describe_groups;
use crate::scheduler::slots::{Load, SlotRequest};

/// How long the record of one object's activation waits for the answers of the file's other objects.
pub const BATCH_DELAY: Duration = Duration::from_millis(100);

/// Rounds `time` up, so that the commands of many files share a log entry.
pub fn align_to_batch(time: BootTime) -> BootTime {
    BootTime(time.0.next_multiple_of(BATCH_DELAY.as_nanos() as u64))
}

#[derive(Default)]
pub struct ConfigureState {
    /// The generation and the start of the newest call in flight for the current epoch.
    call: Option<(Generation, BootTime)>,
    backoff: Backoff,
    /// The primary may have lost the configuration, or its status is out of date.
    pub is_requested: bool,
    /// The file's owner has changed since the last call was sent.
    pub needs_label: bool,
    /// The complete replicas with which the current epoch was activated.
    activation: Option<Vec<ReplicaId>>,
    /// The last answer in any epoch, and the generation that was sent for it.
    pub status: Option<(Generation, ObjectStatus)>,
    pub is_primary_complete: bool,
    /// That answer is from a read-only write set, which applies generations but does not commit them.
    pub is_provisional: bool,
}

impl ConfigureState {
    pub fn start_epoch(&mut self) {
        *self = Self {
            status: self.status.take(),
            is_primary_complete: self.is_primary_complete,
            is_provisional: self.is_provisional,
            ..Self::default()
        };
    }

    pub fn get_committed_generation(&self) -> Generation {
        self.status.as_ref().map_or(Generation::default(), |(generation, _)| *generation)
    }

    /// Returns the generation with which `object` needs a call, unless one is in flight.
    fn find_needed_generation(&self, record: &FileRecord, object: &ObjectRecord) -> Option<Generation> {
        let changes = record.list_generation_changes(object);
        let generation = changes.last().map_or(record.generation, |change| change.generation);
        let is_needed = self.is_requested
            || self.needs_label
            || (!object.is_activated && self.activation.is_none())
            || (self.get_committed_generation() < generation
                && (record.confirmed_generation < generation || record.seal_state == SealState::Sealing));
        let is_in_flight = self.call.is_some_and(|(sent_generation, _)| sent_generation >= generation);
        (is_needed && !is_in_flight).then_some(generation)
    }
}

fn assess_disks(
    step: &Step,
    object: &ObjectRecord,
    prior: &WriteSet,
    survivors: &SurvivorChecks,
) -> Vec<DiskTrust> {
    #[cfg(feature = "fault-injection")]
    if step.options.rollback_defect == Some(crate::RollbackDefect::TrustRestartedDisk) {
        return vec![DiskTrust::Full; prior.members.len()];
    }
    let assess_member = |member: &Replica| {
        let is_rolled_back = !step.cluster.is_reliable(member.target, prior.epoch);
        let proven_trust = survivors.find_proven_trust(member.id).filter(|_| is_rolled_back);
        proven_trust.unwrap_or_else(|| assess_disk(step.cluster, step.record, step.seal_end, prior, member))
    };
    object.list_replicas(prior).map(assess_member).collect()
}

fn build_configuration(
    step: &Step,
    object: &ObjectRecord,
    survivors: &SurvivorChecks,
) -> ObjectConfiguration {
    let list_members = |write_set: &WriteSet| {
        let replicas = object.list_replicas(write_set);
        replicas
            .map(|replica| Member { location: step.cluster.get_location(replica), is_new: replica.is_new })
            .collect()
    };
    let priors = object.prior_write_sets.iter();
    ObjectConfiguration {
        identity: object.get_identity(step.file),
        epoch: object.get_epoch(),
        write_set: list_members(&object.write_set),
        prior_write_sets: priors
            .map(|prior| PriorWriteSet {
                epoch: prior.epoch,
                members: list_members(prior),
                trust: assess_disks(step, object, prior, survivors),
                is_read_only: prior.is_read_only(),
            })
            .collect(),
    }
}

impl Controller {
    /// Returns `None` if a read of the state fails, which ends the term.
    pub(super) fn load_label(
        &self,
        file: FileId,
        record: &FileRecord,
        server_count: u32,
    ) -> Option<FileLabel> {
        let view = self.get_view();
        let (owner, _, change_time) = (self.get_owner)(&*view, file).ok()?.unwrap_or_default();
        let summary = LayoutSummary::new(record, owner, server_count);
        Some(summary.remove_size_estimate(&*view, file).ok()?.encode_label(change_time))
    }
}

impl Reconciler {
    /// Returns whether calls may start. Those for which a request waits need no slots.
    fn admit_configure_calls(&mut self, step: &mut Step, needed_generations: &[Option<Generation>]) -> bool {
        let mut targets = BTreeSet::new();
        let mut has_work =
            self.is_proposing || !step.changes.is_empty() || self.generation.has_write_demands();
        for (object, needed_generation) in step.record.objects.iter().zip(needed_generations) {
            let ObjectTracker { configure: state, reports, is_epoch_pending, is_reconfiguring, .. } =
                &*self.objects[&object.id];
            if *is_epoch_pending || *is_reconfiguring {
                let members = object.list_members().map(|member| member.target);
                targets.extend(members.filter(|&target| step.cluster.is_available(target)));
            }
            has_work |= *is_epoch_pending
                || needed_generation.is_some()
                || state.call.is_some()
                || !reports.is_empty();
            // A call that cannot proceed delays no other file.
            if state.call.is_some() || (needed_generation.is_some() && step.now >= state.backoff.next_attempt)
            {
                let list_targets = || object.list_members().map(|member| member.target);
                if list_targets().all(|target| step.cluster.is_available(target)) {
                    targets.extend(list_targets());
                }
            }
        }
        self.has_waiting_request &= has_work;
        if self.has_waiting_request {
            targets.clear();
        }
        let request = SlotRequest { targets, priority: CopyPriority::Rebalance, load: Load::Configuration };
        self.admissions.admit_work(step, WorkKind::Configuration, request)
    }

    pub(super) fn start_configure_calls(&mut self, step: &mut Step) {
        let (record, mut label) = (step.record, None);
        let needed_generations = Vec::from_iter(record.objects.iter().map(|object| {
            let tracker = &self.objects[&object.id];
            tracker.configure.find_needed_generation(record, object).filter(|_| !tracker.is_reconfiguring)
        }));
        let is_admitted = self.admit_configure_calls(step, &needed_generations);
        for (object, needed_generation) in record.objects.iter().zip(needed_generations) {
            let freed_generation = self.generation.freed_generation;
            let tracker = self.get_tracker(object);
            if tracker.is_reconfiguring {
                step.is_unsettled = true;
                continue;
            }
            let state = &mut tracker.configure;
            if let Some(generation) = needed_generation
                && step.is_due(state.backoff.next_attempt)
                && is_admitted
            {
                let Some(label) = label.get_or_insert_with(step.load_label).clone() else { return };
                state.call = Some((generation, step.now));
                state.is_requested |= std::mem::take(&mut state.needs_label);
                let address = step.cluster.get_location(object.get_primary()).address;
                let backing = describe_backing(step, object);
                let server_name = step.cluster.get_server(object.get_primary().target).record.name.clone();
                let mut call = Configure {
                    configuration: build_configuration(step, object, &tracker.survivors),
                    backing,
                    groups: describe_groups(step.cluster, record),
                    generation_changes: record.list_generation_changes(object),
                    is_provisional: object.write_set.is_read_only() && !record.is_immutable(),
                    is_history_unsaved: false,
                    max_history_bytes: 0,
                    is_read_only: object.write_set.is_read_only(),
                    saved_history: None,
                    is_frozen: object.freeze.is_some() && record.get_freeze_generation() == freed_generation,
                    last_epoch: step.last_epoch,
                    label,
                };
                let history = HistoryState::new(object);
                let (object, epoch) = (object.id, object.get_epoch());
                step.start_call(move |controller| {
                    if !controller.has_server_agreed(&server_name) {
                        call.last_epoch = Epoch::default();
                    }
                    let reply = send_configure(controller, history, address, call);
                    reply.map(move |result| Event::Configure { object, epoch, generation, result })
                });
            }
            step.is_unsettled |= state.call.is_some() && state.backoff.failure_count == 0;
        }
    }

    /// `result` is from the current epoch of `object`.
    pub(super) fn handle_configure_result(
        &mut self,
        cluster: &ClusterMap,
        object: &ObjectRecord,
        generation: Generation,
        result: CallResult<ObjectStatus>,
        now: BootTime,
    ) {
        let file = self.file;
        let tracker = self.objects.entry(object.id).or_default();
        let state = &mut tracker.configure;
        state.call.take_if(|(sent_generation, _)| *sent_generation == generation);
        match result {
            Ok(status) => {
                (state.backoff, state.is_requested) = (Backoff::default(), false);
                state.activation.get_or_insert_with(|| status.complete_replicas.clone());
                if generation >= state.get_committed_generation() {
                    let primary = object.get_primary();
                    state.is_primary_complete = status.complete_replicas.contains(&primary.id)
                        || (object.is_activated && primary.is_complete);
                    if state.is_primary_complete && !status.attributes.backed_range.is_empty() {
                        tracker.fill.counts.request_measurement();
                    } else if state.is_primary_complete {
                        self.space.sizes.record_measurement(
                            object.id,
                            status.stored_bytes,
                            status.coded_bytes,
                        );
                    }
                    state.is_provisional = object.write_set.is_read_only();
                    state.status = Some((generation, status));
                }
                tracker.reports.record_activation();
                tracker.fill.record_configuration(now);
            }
            Err(error) => {
                tracing::debug!(%file, object = %object.id, epoch = %object.get_epoch(), %error, "cannot configure");
                state.backoff.record_failure(now);
                self.handle_configure_error(cluster, object, error, now);
            }
        }
    }

    /// Plans to record the activations, completions and committed generations that were observed.
    pub(super) fn plan_observations(&mut self, step: &mut Step) {
        for object in &step.record.objects {
            let tracker = self.get_tracker(object);
            if object.is_activated {
                for member in object.list_members().filter(|member| !member.is_complete) {
                    if tracker
                        .copies
                        .get(&member.id)
                        .is_some_and(|copy| copy.is_complete_in(object.get_epoch()))
                    {
                        step.change_object(object, ObjectChange::RecordCompletion(member.id));
                    }
                }
            } else if let Some(complete_replicas) = tracker.configure.activation.clone() {
                step.change_object(object, ObjectChange::RecordActivation { complete_replicas });
            }
        }
        self.plan_generation_confirmation(step);
    }

    /// Returns whether the planned observations wait for the next batch. No request waits for those of a new file's
    /// writes, and their own log entry would delay the writer's next change.
    pub(super) fn defers_observations(&mut self, step: &mut Step) -> bool {
        let record = step.record;
        let is_settled = |object: &ObjectRecord| {
            object.prior_write_sets.is_empty()
                && object.replicas.iter().all(|replica| replica.is_complete && object.is_member(replica.id))
        };
        let is_deferred = !step.changes.is_empty()
            && record.seal_state == SealState::Unsealed
            && record.migration.is_none()
            && record.queued_migrations.is_empty()
            && record.backing.is_none()
            && record.list_shards().next().is_none()
            && record.objects.iter().all(is_settled)
            && !step.is_due(*self.observation_time.get_or_insert(align_to_batch(step.now)));
        self.observation_time.take_if(|_| !is_deferred);
        is_deferred
    }

    pub(super) fn has_recent_configure_call(&self, step: &mut Step) -> bool {
        let calls = self.objects.values().filter(|tracker| tracker.configure.backoff.failure_count == 0);
        let first_start = calls.filter_map(|tracker| Some(tracker.configure.call?.1)).min();
        first_start.is_some_and(|start| !step.is_due(start + BATCH_DELAY))
    }
}
