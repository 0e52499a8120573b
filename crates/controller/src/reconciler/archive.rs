//! Runs a file's archive and release jobs, starts its restore, and admits the restore's fill.

use std::time::Duration;

use futures::FutureExt;
use futures::future::{AbortHandle, Abortable, Aborted};
use stripefs_controller_state::command::file::FileChange;
use stripefs_controller_state::migration::MigrationChange;
use stripefs_controller_state::migration::backing::BackingChange;
use stripefs_controller_state::migration::selection::Decision;
use stripefs_controller_state::record::archive::ArchiveJob;
use stripefs_controller_state::record::{FileRecord, MigrationIntent};
use stripefs_layout::{BootTime, Coding, MIB, MigrationId, Placement};
use stripefs_planning::allocation::has_draining_target;
use stripefs_planning::hash::hash_pair;
use stripefs_planning::restripe::{FillPlan, plan_fill};
use stripefs_protocol::archive::ArchiveError;
use stripefs_protocol::metadata::{MetadataError, WaitReason};
use stripefs_protocol::storage::StorageError;

use super::admission::{WorkKind, build_request};
use super::{Action, Event, Reconciler, Step};
use crate::archive::job::Job;
use crate::conditions::Condition;
use crate::scheduler::slots::{Load, SlotRequest};

/// A job that cannot proceed holds no slots for this long.
const JOB_RETRY_DELAY: Duration = Duration::from_secs(1);
/// A restore with a bandwidth limit can last for days, so it returns to the end of the queue after this time.
const LIMITED_RESTORE_TIME_SLICE: Duration = Duration::from_secs(2);
/// The read that starts a restore has the tier to itself for this long.
const FILL_DELAY: Duration = Duration::from_millis(250);
const SMALL_RESTORE_BYTES: u64 = 4 * MIB;

struct RunningJob(AbortHandle);

impl Drop for RunningJob {
    fn drop(&mut self) {
        self.0.abort();
    }
}

#[derive(Default)]
pub struct JobState {
    migration: Option<MigrationId>,
    task: Option<RunningJob>,
    /// Why the last run stopped, and when the next may start.
    blocker: Option<(String, BootTime)>,
}

impl JobState {
    pub fn is_pending(&self) -> bool {
        self.migration.is_some()
    }
}

#[derive(Default)]
pub struct RestoreState {
    admission_time: Option<BootTime>,
    /// The bandwidth limit of a requested restore that has not started.
    pub demand: Option<Option<u64>>,
    fill_start_time: BootTime,
}

impl Reconciler {
    pub(super) fn handle_job_result(
        &mut self,
        id: MigrationId,
        result: Result<Result<(), String>, Aborted>,
        now: BootTime,
    ) {
        if let Ok(result) = result
            && self.job.migration == Some(id)
        {
            let blocker = result.err().map(|reason| (reason, now + JOB_RETRY_DELAY));
            self.job = JobState { migration: Some(id), blocker, task: None };
            self.admissions.release_slots(WorkKind::Job);
        }
    }

    /// Starts the job at the head of the file's queue, and stops one that was paused or has ended.
    pub(super) fn start_archive_job(&mut self, step: &mut Step) {
        let queued = step.first_queued_migration.clone();
        let queued = queued.and_then(|(id, intent)| Some((id, intent.get_archive_job()?.clone(), intent)));
        let id = queued.as_ref().map(|(id, ..)| *id);
        if self.job.migration != id {
            self.job = JobState { migration: id, ..JobState::default() };
            self.admissions.release_slots(WorkKind::Job);
            step.actions.push(Action::NotifyMigrationEnd);
        }
        let wait_reason = queued.and_then(|(id, job, intent)| self.admit_job(step, id, job, &intent));
        self.status.set_wait_reason(WorkKind::Job, wait_reason);
    }

    fn admit_job(
        &mut self,
        step: &mut Step,
        id: MigrationId,
        job: ArchiveJob,
        intent: &MigrationIntent,
    ) -> Option<WaitReason> {
        let (record, state) = (step.record, &mut self.job);
        if let Some((reason, retry_time)) = &state.blocker
            && (state.task.is_some() || !step.is_due(*retry_time))
        {
            // A run that lasts has got past the blocker.
            return Some(WaitReason::Retry(reason.clone()))
                .filter(|_| step.now - *retry_time < 4 * JOB_RETRY_DELAY);
        } else if state.task.is_some() {
            return None;
        }
        if let Some(earlier) = record.migration.as_ref().or(record.get_fill())
            && step.decide_operation(record.classify_intent(intent)) != Decision::Run
        {
            self.admissions.release_slots(WorkKind::Job);
            return Some(WaitReason::EarlierMigration(earlier.id));
        }
        if self.admissions.needs_request(WorkKind::Job, intent.get_priority()) {
            let targets = record.list_current_objects().map(|object| object.get_primary().target);
            let mut request = build_request(record, intent.get_priority(), targets);
            // A released file has no target, but the verifications of such files need a bound too.
            let ring = &step.cluster.ring;
            if request.targets.is_empty() && !ring.is_empty() {
                request.targets.extend([ring[(step.file.0 % ring.len() as u64) as usize]]);
            }
            self.admissions.request_slots(step, WorkKind::Job, request);
        }
        if let Some(reason) = self.admissions.get_wait_reason(WorkKind::Job) {
            return Some(reason);
        }
        let (file, bandwidth_limit) = (step.file, intent.bandwidth_limit);
        let (abort_handle, registration) = AbortHandle::new_pair();
        step.start_call(move |controller| {
            let task =
                Job { controller: controller.clone(), file, migration: id, bandwidth_limit }.run_job(job);
            Abortable::new(task, registration).map(move |result| Event::Job(id, result))
        });
        state.task = Some(RunningJob(abort_handle));
        None
    }

    /// Returns whether the file is released, and so cannot be unsealed or restriped.
    pub(super) fn plan_restore(&mut self, step: &mut Step) -> bool {
        if !step.record.is_released() {
            self.restore.demand = None;
            self.plan_restore_error(step);
            return false;
        }
        if self.restore.demand.is_some() || self.generation.has_write_demands() {
            match plan_objects(step, hash_pair(self.seed, step.record.revision)) {
                Ok(plan) => {
                    let (group_change, components) = (plan.get_group_change(), plan.components);
                    let bandwidth_limit = self.restore.demand.flatten();
                    let uses_draining_servers = has_draining_target(step.cluster, &components);
                    self.restore.fill_start_time = step.now + FILL_DELAY;
                    step.changes.push(FileChange::Backing(BackingChange::Restore {
                        components,
                        uses_draining_servers,
                        bandwidth_limit,
                    }));
                    step.changes.extend(group_change);
                    step.changes.push(FileChange::LimitNewWriteSets(step.options.min_copies));
                    return true;
                }
                Err(error) => {
                    self.restore.demand = None;
                    self.fail_write_demands(error);
                }
            }
        }
        // This follows a refused restore too, since no timer starts another step.
        if let Some((id, intent)) = &step.first_queued_migration
            && intent.is_restripe()
        {
            let reason =
                "the file is released; `setstripe` changes the striping that its restore uses".into();
            step.changes.push(FileChange::Migration(MigrationChange::Abort { id: *id, reason }));
        }
        true
    }

    pub(super) fn resume_restore(&mut self) {
        self.restore.fill_start_time = BootTime::default();
        self.objects.values_mut().for_each(|tracker| tracker.fill.forget_failures());
    }

    /// Returns the last fill error of each object that is not filled. It is `None` before the first answer.
    fn list_fill_errors<'a>(
        &'a self,
        record: &'a FileRecord,
    ) -> impl Iterator<Item = Option<&'a StorageError>> {
        let trackers = record.list_current_objects().filter_map(|object| self.objects.get(&object.id));
        trackers
            .filter(|tracker| !tracker.fill.is_finished())
            .map(|tracker| tracker.fill.source_error.as_ref())
    }

    fn plan_restore_error(&mut self, step: &mut Step) {
        let record = step.record;
        if !record.has_external_backing() {
            return;
        }
        let error = self.list_fill_errors(record).find_map(|error| match error? {
            StorageError::BackingLost { reason, .. } => Some(reason.clone()),
            _ => None,
        });
        if error != record.archive.restore_error {
            error
                .iter()
                .for_each(|error| tracing::error!(file = %step.file, error, "cannot restore the file"));
            step.changes.push(FileChange::Backing(BackingChange::SetRestoreError(error)));
        }
    }

    /// Returns whether the fill may copy. An object that only retries a failure needs no slots, so that a
    /// damaged copy or an outage of the tier delays no other migration.
    pub(super) fn admit_restore(&mut self, step: &mut Step) -> bool {
        let record = step.record;
        let Some(fill) = record.get_restore() else {
            self.admissions.release_slots(WorkKind::Restore);
            return true;
        };
        let is_import = record.get_imported_source().is_some();
        let outage = self.list_fill_errors(record).find_map(|error| match error? {
            StorageError::Archive(ArchiveError::Unavailable(reason)) if is_import => {
                Some(format!("the source of its import is unavailable: {reason}"))
            }
            StorageError::Archive(error @ ArchiveError::Unavailable(_)) => Some(error.to_string()),
            _ => None,
        });
        let (mut pause, priority) = (self.find_fill_pause(step), self.get_fill_priority(&fill.intent));
        if pause.is_none() && !self.has_restore_space() {
            pause = Some(WaitReason::NoSpace);
            step.is_due(step.now + JOB_RETRY_DELAY);
        }
        let are_all_failing = self.list_fill_errors(record).all(|error| error.is_some());
        let (admissions, admission_time) = (&mut self.admissions, &mut self.restore.admission_time);
        *admission_time =
            admissions.is_admitted(WorkKind::Restore).then(|| admission_time.unwrap_or(step.now));
        if fill.intent.bandwidth_limit.is_some()
            && admission_time.take_if(|time| step.is_due(*time + LIMITED_RESTORE_TIME_SLICE)).is_some()
        {
            admissions.release_slots(WorkKind::Restore);
        }
        if pause.is_some() || are_all_failing {
            admissions.release_slots(WorkKind::Restore);
        } else if admissions.needs_request(WorkKind::Restore, priority) {
            // A limited restore takes the slots for what it copies in one time slice.
            let slice_bytes = fill
                .intent
                .bandwidth_limit
                .map_or(u64::MAX, |limit| limit.saturating_mul(LIMITED_RESTORE_TIME_SLICE.as_secs()));
            let request = SlotRequest {
                targets: record.list_current_objects().map(|object| object.get_primary().target).collect(),
                priority,
                load: match record.estimate_fill_bytes().min(slice_bytes) {
                    size @ ..=SMALL_RESTORE_BYTES => Load::SmallCopy { size },
                    _ => Load::LargeCopy,
                },
            };
            admissions.request_slots(step, WorkKind::Restore, request);
        }
        if let Some(reason) = outage.as_ref().filter(|_| !is_import) {
            step.report_condition(Condition::TierOutage, reason.clone());
        }
        let failure = outage.or(record.archive.restore_error.clone()).map(WaitReason::Retry);
        let wait_reason = pause.or(failure).or(admissions.get_wait_reason(WorkKind::Restore));
        self.status.set_wait_reason(WorkKind::Restore, wait_reason);
        admissions.is_admitted(WorkKind::Restore) && step.is_due(self.restore.fill_start_time)
    }
}

/// Places every component that the backing reaches. Reads need these objects, so it gives up the code, the second copy
/// and at last the pool if it must.
fn plan_objects(step: &Step, seed: u64) -> Result<FillPlan, MetadataError> {
    let (record, min_copies) = (step.record, step.options.min_copies);
    let length = record.backing.as_ref().map_or(0, |backing| backing.length);
    let create_plan = |keeps_placement: bool, min_copies| {
        let mut striping = record.get_striping().into_owned();
        if !keeps_placement {
            striping.placement = Placement::default();
        }
        let pool = Placement { servers: Vec::new(), ..striping.placement.clone() };
        if let Coding::Fixed(geometry) = striping.coding
            && step.cluster.get_spread(&pool).domain_count <= geometry.parity_count.into()
        {
            striping.coding = Coding::Disabled;
        }
        plan_fill(step.cluster, (&striping, None), (length, record.get_backed_bytes()), min_copies, seed)
    };
    create_plan(true, min_copies)
        .or_else(|error| create_plan(true, 1).or_else(|_| create_plan(false, 1)).or(Err(error)))
}
