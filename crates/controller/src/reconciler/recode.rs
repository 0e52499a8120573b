//! Admits a repack that runs in place, keeps its primaries rewriting, and ends it.

use std::time::Duration;

use stripefs_controller_state::command::file::FileChange;
use stripefs_controller_state::command::pause::find_pause;
use stripefs_controller_state::migration::MigrationChange;
use stripefs_controller_state::migration::recode::RecodeChange;
use stripefs_controller_state::migration::selection::{Decision, Operation};
use stripefs_controller_state::record::rebalance::scale_bytes;
use stripefs_controller_state::record::{
    FileRecord, MigrationIntent, MigrationKind, ObjectHealth, ObjectRecord, RepackCause, RunningMigration,
    SealState, SyncReason,
};
use stripefs_layout::{BootTime, Epoch, Generation, MigrationId, TargetId};
use stripefs_planning::cluster::HeadroomUse;
use stripefs_planning::hash::hash_pair;
use stripefs_planning::recode::{
    can_replace_recode, compute_min_round_bytes, compute_round_space, estimate_round,
    estimate_running_recode, is_recoded_in_place, plan_recode,
};
use stripefs_planning::restripe::RestripeBlocker;
use stripefs_planning::shard_repairs::needs_relocation;
use stripefs_planning::space::Reservations;
use stripefs_protocol::defect::CodingDefect;
use stripefs_protocol::metadata::WaitReason;
use stripefs_protocol::recode::{RecodeObject, RecodeSelection, SelectionStatus};
use stripefs_protocol::storage::{CopyPriority, StorageError};
use stripefs_rpc::CallError;

use super::admission::{WorkKind, build_request};
use super::fill::{CALL_DURATION, CODED_FILL_TIMEOUT, INLINE_PERIOD};
use super::migration::report_drain_blocker;
use super::recode_rounds::{Pass, RoundInput, Rounds};
use super::repack::is_sweeping;
use super::restripe::FILL_STALL_TIMEOUT;
use super::{Backoff, CallResult, Event, Reconciler, Step};
use crate::barrier_check::must_stay_sealed;
use crate::routes::describe_groups;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const LOST_RANGE_RETRY_DELAY: Duration = Duration::from_secs(5);
/// A pass leaves the data that it has been unable to read or store for this long. Only the last pass must empty the
/// retired groups.
const DEFERRAL_TIMEOUT: Duration = Duration::from_secs(60);
const NO_ROUND_SPACE: &str = "its targets have no space for the next part of its shared codewords";

#[derive(Default)]
pub struct RecodeState {
    /// The running recode at the previous step.
    id: Option<MigrationId>,
    /// What the last plan needs.
    pub reservations: Reservations,
    pub headroom_use: HeadroomUse,
    pub rounds: Rounds,
    /// Later shared codewords are its own, or those of programs' newer writes.
    start_generation: Generation,
    has_retired_groups: bool,
    /// After an incomplete recode, whose last sweep would otherwise start the next one at once.
    pub next_garbage_repack_time: BootTime,
}

/// One object's part of the running recode. Each epoch starts with a new one, so its history proves its own end.
#[derive(Default)]
pub struct ObjectRecode {
    is_in_flight: bool,
    /// The primary runs version 5, which knows no rounds.
    refuses_selections: bool,
    pass: Option<Pass>,
    progress: PassProgress,
    backoff: Backoff,
    /// Since when no call has advanced without skipping data, and why.
    stall: Option<(BootTime, String)>,
    /// The first of the consecutive calls that have found no usable shards.
    failure_start: Option<BootTime>,
    /// Until then the calls permit inline data.
    inline_end: BootTime,
}

#[derive(Default)]
struct PassProgress {
    /// Of the next call.
    offset: u64,
    /// The highest `offset` so far.
    visited_offset: u64,
    /// Where the repetition starts, because data was deferred or left in a retired group.
    first_skipped_offset: Option<u64>,
    /// Of the first call that has deferred data.
    deferral_time: Option<BootTime>,
    /// Data was deferred after [`DEFERRAL_TIMEOUT`].
    is_incomplete: bool,
    /// In the shared codewords of later rounds.
    unselected_bytes: u64,
    is_repeated: bool,
    is_finished: bool,
}

impl ObjectRecode {
    /// Returns `None` unless the object is in a pass that visits all of its remaining data.
    fn get_last_progress(&self) -> Option<&PassProgress> {
        matches!(self.pass, Some(Pass::Last | Pass::Unshared)).then_some(&self.progress)
    }

    fn is_finished(&self) -> bool {
        self.get_last_progress().is_some_and(|progress| progress.is_finished)
    }

    fn has_finished_pass(&self, pass: Option<Pass>) -> bool {
        self.pass == pass && self.progress.is_finished
    }

    /// Returns the reason if no call has advanced for [`FILL_STALL_TIMEOUT`].
    fn find_stall(&self, now: BootTime) -> Option<&String> {
        self.stall.as_ref().filter(|(time, _)| now - *time >= FILL_STALL_TIMEOUT).map(|(_, reason)| reason)
    }
}

impl Step<'_> {
    /// Returns the cause of `intent` if it is a repack that runs in place.
    pub(super) fn find_recode_cause(&self, intent: &MigrationIntent) -> Option<RepackCause> {
        let MigrationKind::Repack { cause, .. } = intent.kind else { return None };
        is_recoded_in_place(self.cluster, self.record, cause).then_some(cause)
    }

    fn can_recode_object(&self, object: &ObjectRecord) -> bool {
        let primary = object.get_primary();
        object.is_activated
            && !object.write_set.is_read_only()
            && primary.is_complete
            && self.cluster.is_available(primary.target)
    }

    /// Returns whether the file regains its redundancy only with the end of a recode.
    fn is_recode_a_repair(&self, intent: &MigrationIntent) -> bool {
        intent.is_urgent_repack() && needs_relocation(self.cluster, self.record)
    }

    fn get_recode_priority(&self, intent: &MigrationIntent) -> CopyPriority {
        if self.is_recode_a_repair(intent) { CopyPriority::Repair } else { intent.get_priority() }
    }
}

impl Reconciler {
    pub(super) fn track_recode(&mut self, record: &FileRecord) {
        let id = record.get_recode().map(|recode| recode.id);
        self.recode.has_retired_groups = record.has_retired_groups();
        if std::mem::replace(&mut self.recode.id, id) != id {
            self.objects.values_mut().for_each(|tracker| tracker.recode = ObjectRecode::default());
            (self.recode.rounds, self.recode.start_generation) = (Rounds::default(), record.generation);
            self.status.recode_progress = id.map(|id| (id, Default::default()));
            if id.is_none() {
                self.admissions.release_slots(WorkKind::Recode);
            }
        }
    }

    /// An object that is lost or partial needs no rewrite, but its disks may return with references to a retired group.
    fn list_unrecoded_objects<'a>(&self, record: &'a FileRecord) -> Vec<&'a ObjectRecord> {
        let is_done = |object: &ObjectRecord| {
            self.objects[&object.id].recode.is_finished()
                || (object.damage.health != ObjectHealth::Intact && !record.has_retired_groups())
        };
        record.list_current_objects().filter(|object| !is_done(object)).collect()
    }

    /// Returns the mean size that the objects have not visited in the pass for which `find_progress` answers, and the
    /// file's size.
    fn compute_unvisited_size(
        &self,
        record: &FileRecord,
        find_progress: impl Fn(&ObjectRecode) -> Option<&PassProgress>,
    ) -> (u64, u64) {
        let (size, _) = self.estimate_sizes(record);
        let objects = record.list_current_objects().filter_map(|object| self.objects.get(&object.id));
        let (sum, count) = objects.fold((0_u128, 0), |(sum, count), tracker| {
            let visited_offset = find_progress(&tracker.recode).map_or(0, |progress| progress.visited_offset);
            (sum + u128::from(size.saturating_sub(visited_offset)), count + 1)
        });
        (sum.checked_div(count).unwrap_or(0) as u64, size.max(1))
    }

    /// Returns the numerator and the denominator of the part of the file that the running recode has not rewritten.
    fn estimate_unvisited_part(&self, record: &FileRecord) -> (u64, u64) {
        let (unvisited_size, size) = self.compute_unvisited_size(record, ObjectRecode::get_last_progress);
        let total_bytes = self.estimate_sizes(record).1.max(1);
        let rewritten_bytes = self.recode.rounds.rewritten_bytes.min(total_bytes);
        (unvisited_size - scale_bytes(unvisited_size, rewritten_bytes, total_bytes), size)
    }

    pub(super) fn compute_recode_reservations(&self, record: &FileRecord) -> Reservations {
        if record.get_recode().is_none() {
            return Reservations::default();
        }
        let mut reservations =
            estimate_running_recode(record, &self.space.sizes, self.estimate_unvisited_part(record));
        reservations.add_reservations(&estimate_round(record, self.recode.rounds.reserved_bytes));
        reservations
    }

    /// `step.changes` must be empty.
    pub(super) fn plan_recode(&mut self, step: &mut Step) {
        let record = step.record;
        if let Some((id, intent, cause)) = find_ready_recode(step) {
            let wait_reason = self.plan_recode_begin(step, id, &intent, cause);
            return self.status.set_wait_reason(WorkKind::Recode, wait_reason);
        }
        let Some(recode) = record.get_recode() else {
            self.status.set_wait_reason(WorkKind::Recode, None);
            return self.admissions.release_slots(WorkKind::Recode);
        };
        let is_any_finished = self.objects.values().any(|tracker| tracker.recode.is_finished());
        if record.is_recode_closed() {
            let coded_bytes = self.sum_sealed_coded_bytes(record);
            step.changes.push(FileChange::Recode(RecodeChange::Finish { coded_bytes }));
        } else if recode.swap_generation.is_none()
            && (self.list_unrecoded_objects(record).is_empty()
                || (CodingDefect::FinishPartialRecode.is_injected() && is_any_finished))
        {
            let is_incomplete = self.recode.rounds.pass == Some(Pass::Unshared)
                || self.objects.values().any(|tracker| tracker.recode.progress.is_incomplete);
            if is_incomplete && step.cluster_version.is_current() {
                self.recode.next_garbage_repack_time = step.now + DEFERRAL_TIMEOUT;
                step.changes.push(FileChange::Recode(RecodeChange::MarkIncomplete));
            }
            step.changes.push(FileChange::Recode(RecodeChange::Close));
        } else if self.find_recode_stall(record, step.now).is_some() && record.has_retired_groups() {
            self.plan_replacement_recode(step);
        }
    }

    /// Replaces a blocked recode whose drain was cancelled, or whose server has returned.
    fn plan_replacement_recode(&mut self, step: &mut Step) {
        let (cluster, record, cause) = (step.cluster, step.record, RepackCause::Repair);
        let is_queued =
            step.first_queued_migration.as_ref().is_some_and(|(_, intent)| intent.is_urgent_repack());
        if is_queued || !can_replace_recode(cluster, record) || !step.is_due(self.shards.next_repack_time) {
            return;
        }
        self.shards.next_repack_time = step.now + FILL_STALL_TIMEOUT;
        if plan_recode(cluster, (record, &self.space.sizes), cause, self.estimate_sizes(record).0, self.seed)
            .is_ok()
        {
            step.changes.push(FileChange::Migration(MigrationChange::QueueRepack(cause)));
        }
    }

    fn find_recode_stall(&self, record: &FileRecord, now: BootTime) -> Option<String> {
        let mut states = record.list_current_objects().map(|object| &self.objects[&object.id].recode);
        let lacks_space = self.recode.rounds.lacks_space;
        lacks_space
            .then(|| NO_ROUND_SPACE.into())
            .or_else(|| states.find_map(|state| state.find_stall(now).cloned()))
    }

    /// Begins the next pass once each of `objects` that makes progress has finished the current round.
    fn advance_rounds(&mut self, step: &mut Step, objects: &[&ObjectRecord], cause: RepackCause) {
        let (cluster, record, now, pass) = (step.cluster, step.record, step.now, self.recode.rounds.pass);
        let space = compute_round_space(cluster, record, cause, &self.compute_recode_reservations(record));
        let unvisited_part = self.compute_unvisited_size(record, |state| {
            (state.pass == pass || state.is_finished()).then_some(&state.progress)
        });
        if self.recode.rounds.cancel_oversized_pass(unvisited_part, space) {
            return;
        }
        let states = Vec::from_iter(objects.iter().map(|object| &self.objects[&object.id].recode));
        let finished = states.iter().filter(|state| state.has_finished_pass(pass));
        let finished_count = finished.clone().count();
        let shared_bytes = match pass {
            // A new leader may not have measured a file that has grown since its last seal.
            None if record.seal_state != SealState::Sealed
                && record
                    .list_current_objects()
                    .any(|object| !self.space.sizes.measured_bytes.contains_key(&object.id)) =>
            {
                u64::MAX
            }
            None => record
                .list_current_objects()
                .map(|object| self.space.sizes.get_coded_bytes(record, object))
                .sum(),
            Some(Pass::Round(_))
                if finished_count > 0
                    && states
                        .iter()
                        .all(|state| state.has_finished_pass(pass) || state.find_stall(now).is_some()) =>
            {
                finished.clone().map(|state| state.progress.unselected_bytes).sum()
            }
            Some(_) => return,
        };
        let input = RoundInput {
            now,
            shared_bytes,
            space,
            min_bytes: compute_min_round_bytes(cluster, record, shared_bytes),
            is_required: record.has_retired_groups(),
            has_blocked_object: finished_count
                < record
                    .list_current_objects()
                    .filter(|object| !self.objects[&object.id].recode.is_finished())
                    .count()
                || finished.clone().any(|state| state.progress.is_incomplete),
            is_sweeping: is_sweeping(cluster, record),
        };
        #[cfg(feature = "fault-injection")]
        let input = match step.options.random_recode_interval {
            Some(_) if hash_pair(self.seed, self.recode.start_generation.0).is_multiple_of(2) => {
                input.limit_budget()
            }
            _ => input,
        };
        if let Some(time) = self.recode.rounds.plan_next_pass(input) {
            step.is_due(time);
        }
    }

    /// Returns `None` unless the file is sealed, and every primary has reported its last state.
    fn sum_sealed_coded_bytes(&self, record: &FileRecord) -> Option<u64> {
        let sizes = record.list_current_objects().map(|object| {
            let state = &self.objects[&object.id].configure;
            let (generation, status) = state.status.as_ref().filter(|_| state.is_primary_complete)?;
            (*generation == record.generation).then_some(status.coded_bytes)
        });
        sizes
            .sum::<Option<u64>>()
            .filter(|_| record.seal_state == SealState::Sealed && record.backing.is_none())
    }

    fn plan_recode_begin(
        &mut self,
        step: &mut Step,
        id: MigrationId,
        intent: &MigrationIntent,
        cause: RepackCause,
    ) -> Option<WaitReason> {
        let record = step.record;
        if step.awaits_space_account() || !self.measure_objects(step) {
            return None;
        } else if record.get_recode().is_none() && must_stay_sealed(step.cluster, record) {
            step.is_due(step.now + POLL_INTERVAL);
            return Some(WaitReason::Retry("an object has no reachable copy".into()));
        } else if intent.is_urgent_repack()
            && step.needs_narrower_groups()
            && let Some(reason) = step.find_outage_reason()
        {
            if record.get_recode().is_none() {
                self.admissions.release_slots(WorkKind::Recode);
            }
            return Some(WaitReason::Retry(reason.into()));
        }
        let (sizes, seed) = ((record, &self.space.sizes), hash_pair(self.seed, id.0));
        let result = match cause {
            RepackCause::Drain if !step.needs_narrower_groups() && !self.needs_smaller_shards(step) => {
                Err(RestripeBlocker::Abort("the drain was cancelled, or no longer needs a repack".into()))
            }
            _ => plan_recode(step.cluster, sizes, cause, self.estimate_sizes(record).0, seed),
        };
        let plan = match result {
            Ok(plan) => plan,
            Err(blocker) => {
                if record.get_recode().is_none() {
                    self.admissions.release_slots(WorkKind::Recode);
                }
                let reason =
                    blocker.into_abort_reason().filter(|_| !self.awaits_trash_for_recode(step, cause, seed));
                let Some(reason) = reason else {
                    step.is_due(step.now + POLL_INTERVAL);
                    return Some(WaitReason::NoSpace);
                };
                tracing::warn!(file = %step.file, migration = %id, reason, "aborting a repack");
                step.changes.push(FileChange::Migration(MigrationChange::Abort { id, reason }));
                return None;
            }
        };
        // The recode that this one replaces may hold the slots, or wait for them.
        if record.get_recode().is_none() {
            let new_targets = plan.groups.iter().flat_map(|plan| plan.groups.concat()).collect();
            if let Some(reason) = self.admit_recode(step, intent, new_targets) {
                return Some(reason);
            }
        }
        (self.recode.reservations, self.recode.headroom_use) = (plan.reservations, plan.headroom_use);
        step.changes.push(FileChange::Recode(RecodeChange::Begin { id, groups: plan.groups }));
        None
    }

    /// Returns `None` once the recode has slots on its primaries, its shards and `new_targets`.
    fn admit_recode(
        &mut self,
        step: &mut Step,
        intent: &MigrationIntent,
        new_targets: Vec<TargetId>,
    ) -> Option<WaitReason> {
        let (record, priority) = (step.record, step.get_recode_priority(intent));
        if self.admissions.needs_request(WorkKind::Recode, priority) {
            let primaries = record.list_current_objects().map(|object| object.get_primary().target);
            let shards =
                record.list_groups(false).flat_map(|group| &group.shards).map(|shard| shard.location.target);
            let targets = primaries
                .chain(shards)
                .chain(new_targets)
                .filter(|&target| step.cluster.is_reachable(target));
            let request = build_request(record, priority, targets);
            self.admissions.request_slots(step, WorkKind::Recode, request);
        }
        self.admissions.get_wait_reason(WorkKind::Recode)
    }

    pub(super) fn start_recode_calls(&mut self, step: &mut Step) {
        let record = step.record;
        let Some(recode) = record.get_recode() else { return };
        let ((unvisited_size, size), (_, total_bytes)) =
            (self.estimate_unvisited_part(record), self.estimate_sizes(record));
        if let Some((_, meter)) = &mut self.status.recode_progress {
            meter.record_bytes(
                step.now,
                total_bytes - scale_bytes(total_bytes, unvisited_size, size),
                total_bytes,
            );
        }
        let wait_reason = self.continue_recode(step, recode);
        if let Some(WaitReason::Retry(reason)) = &wait_reason
            && step.is_recode_a_repair(&recode.intent)
        {
            step.report_repair_blocker(reason);
        }
        if let Some(reason) = self.find_recode_stall(record, step.now) {
            let retired_shards = record.list_shards().filter(|(group, _)| group.is_retired);
            let targets = Vec::from_iter(retired_shards.map(|(_, shard)| shard.location.target));
            report_drain_blocker(step, &targets, &format!("its repack {} waits: {reason}", recode.id));
        }
        self.status.set_wait_reason(WorkKind::Recode, wait_reason);
    }

    fn continue_recode(&mut self, step: &mut Step, recode: &RunningMigration) -> Option<WaitReason> {
        let (record, now) = (step.record, step.now);
        let pause = find_pause(&recode.intent, step.are_migrations_paused);
        let pause = pause.filter(|_| !step.is_recode_a_repair(&recode.intent));
        if pause.is_some() || recode.swap_generation.is_some() {
            self.admissions.release_slots(WorkKind::Recode);
            step.is_due(now + POLL_INTERVAL);
            return pause;
        }
        let (objects, blocked): (Vec<_>, Vec<_>) = self
            .list_unrecoded_objects(record)
            .into_iter()
            .partition(|object| step.can_recode_object(object));
        let mut wait_reason = blocked.first().map(|object| {
            step.is_due(now + POLL_INTERVAL);
            WaitReason::Retry(format!("object {} has no complete primary that takes writes", object.id))
        });
        let lacks_space = self.recode.rounds.lacks_space;
        wait_reason = lacks_space.then(|| WaitReason::Retry(NO_ROUND_SPACE.into())).or(wait_reason);
        // A recode that only retries delays no other file.
        let is_stalled = lacks_space
            || objects.iter().all(|object| self.objects[&object.id].recode.find_stall(now).is_some());
        if is_stalled {
            self.admissions.release_slots(WorkKind::Recode);
        } else {
            wait_reason = self.admit_recode(step, &recode.intent, Vec::new()).or(wait_reason);
        }
        let mut open_shards = record.list_open_groups().flat_map(|group| &group.shards);
        let awaits_shards = open_shards.any(|shard| {
            shard.sync == Some(SyncReason::Creation) && self.shards.trackers[&shard.id].is_answer_expected()
        });
        let is_admitted = self.admissions.is_admitted(WorkKind::Recode);
        if let MigrationKind::Repack { cause, .. } = recode.intent.kind
            && (is_admitted || is_stalled)
            && !step.awaits_space_account()
        {
            let cause = if step.is_recode_a_repair(&recode.intent) { RepackCause::Repair } else { cause };
            self.advance_rounds(step, &objects, cause);
        }
        let Some(pass) = self.recode.rounds.pass else { return wait_reason };
        // With retired groups, all shared codewords of the open ones are new.
        let kept_stamp = match pass == Pass::Unshared || record.has_retired_groups() {
            true => Generation::default(),
            false => self.recode.start_generation,
        };
        for object in objects {
            let tracker = self.get_tracker(object);
            let state = &mut tracker.recode;
            if state.pass != Some(pass) && !state.is_in_flight {
                (state.pass, state.progress) = (Some(pass), PassProgress::default());
            }
            if state.refuses_selections && matches!(state.pass, Some(Pass::Round(_) | Pass::Unshared)) {
                state.progress.is_incomplete = true;
                if !std::mem::replace(&mut state.progress.is_finished, true) {
                    step.is_due(now + POLL_INTERVAL);
                }
            }
            let stall = state.find_stall(now).cloned();
            let may_run = is_admitted || stall.is_some();
            wait_reason = wait_reason.or(stall.map(WaitReason::Retry));
            let committed_generation =
                tracker.configure.get_committed_generation().max(record.confirmed_generation);
            if !may_run
                || awaits_shards
                || state.is_in_flight
                || state.progress.is_finished
                || committed_generation < record.generation
                || !step.is_due(state.backoff.next_attempt)
            {
                continue;
            }
            state.is_in_flight = true;
            if state.failure_start.is_some_and(|start| now - start >= CODED_FILL_TIMEOUT) {
                state.inline_end = now + INLINE_PERIOD;
            }
            let (id, epoch, primary) =
                (recode.id, object.get_epoch(), step.cluster.get_location(object.get_primary()));
            let call = RecodeObject {
                primary,
                object: object.id,
                stripe: object.stripe,
                epoch,
                generation: record.generation,
                groups: describe_groups(step.cluster, record),
                offset: state.progress.offset,
                priority: step.get_recode_priority(&recode.intent),
                duration: CALL_DURATION,
                permits_inline: now < state.inline_end,
                is_repeated: state.progress.is_repeated,
            };
            let object = object.id;
            let create_event = move |result| Event::Recode { object, call: (id, epoch), result };
            if state.refuses_selections {
                step.call_storage(primary.address, call, move |result| {
                    create_event(
                        result.map(|status| SelectionStatus { status, ..SelectionStatus::default() }),
                    )
                });
            } else {
                let bucket_end = if let Pass::Round(bucket_end) = pass { Some(bucket_end) } else { None };
                let selection = RecodeSelection { recode: call, kept_stamp, bucket_end };
                step.call_storage(primary.address, selection, create_event);
            }
        }
        wait_reason
    }

    pub(super) fn handle_recode_result(
        &mut self,
        object: &ObjectRecord,
        (id, epoch): (MigrationId, Epoch),
        result: CallResult<SelectionStatus>,
        now: BootTime,
    ) {
        if (self.recode.id, object.get_epoch()) != (Some(id), epoch) {
            return;
        }
        let tracker = self.objects.entry(object.id).or_default();
        let state = &mut tracker.recode;
        state.is_in_flight = false;
        let stall_time = state.stall.take().map_or(now, |(time, _)| time);
        let SelectionStatus { status, first_deferred_offset, unselected_bytes } = match result {
            Ok(status) => status,
            Err(CallError::Service(StorageError::InvalidRequest(_))) if !state.refuses_selections => {
                state.refuses_selections = true;
                return;
            }
            Err(error) => {
                tracing::debug!(file = %self.file, object = %object.id, %error, "cannot recode");
                state.stall = Some((stall_time, format!("object {}: {error}", object.id)));
                state.backoff.record_failure(now);
                if let CallError::Service(StorageError::NotReady) = error {
                    state.failure_start.get_or_insert(now);
                }
                // The answer to a `Configure` shows what the primary lacks.
                tracker.configure.is_requested = true;
                return;
            }
        };
        state.failure_start = None;
        let progress = &mut state.progress;
        progress.visited_offset = progress.visited_offset.max(status.next_offset.unwrap_or(u64::MAX));
        progress.unselected_bytes += if progress.is_repeated { 0 } else { unselected_bytes };
        // Data that a drain or a repair need not rewrite must not delay its end.
        let is_ending = self.recode.has_retired_groups && state.pass == Some(Pass::Last);
        let repeated_offset = first_deferred_offset
            .filter(|_| !is_ending && now - *progress.deferral_time.get_or_insert(now) < DEFERRAL_TIMEOUT);
        progress.is_incomplete |=
            repeated_offset != first_deferred_offset && status.first_skipped_offset.is_none();
        let skipped_offset = status.first_skipped_offset.into_iter().chain(repeated_offset).min();
        progress.first_skipped_offset = progress.first_skipped_offset.into_iter().chain(skipped_offset).min();
        if skipped_offset.is_none() {
            state.backoff = Backoff::default();
        } else {
            state.stall = Some((
                stall_time,
                format!("some bytes of object {} cannot be read or stored, or keep changing", object.id),
            ));
        }
        match (status.next_offset, progress.first_skipped_offset) {
            (Some(offset), _) => progress.offset = offset,
            (None, None) => progress.is_finished = true,
            (None, Some(offset)) => {
                (progress.offset, progress.first_skipped_offset, progress.is_repeated) = (offset, None, true);
                state.backoff.record_failure(now);
                if !object.damage.is_empty() {
                    state.backoff.next_attempt = now + LOST_RANGE_RETRY_DELAY;
                }
            }
        }
        status.lost_ranges.into_iter().for_each(|range| tracker.damage.add_range(range));
    }
}

/// Returns the first queued migration if it is a recode that may begin. It replaces a running one that a drain or a
/// repair would otherwise have to wait for.
fn find_ready_recode(step: &Step) -> Option<(MigrationId, MigrationIntent, RepackCause)> {
    let (record, (id, intent)) = (step.record, step.first_queued_migration.clone()?);
    let cause = step.find_recode_cause(&intent)?;
    let replaces_recode = intent.is_urgent_repack()
        && (!record.has_retired_groups()
            || step.needs_narrower_groups()
            || can_replace_recode(step.cluster, record));
    let is_ready = (record.get_recode().is_none() || replaces_recode)
        && step.decide_operation(Operation::Recode) == Decision::Run
        && record.objects.iter().all(|object| !object.write_set.is_read_only());
    is_ready.then_some((id, intent, cause))
}
