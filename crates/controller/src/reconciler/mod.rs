//! One task per file with work outstanding, which drives the file's objects toward its record.
//!
//! Each step reads the committed record, proposes at most one command, and starts the calls that the record
//! asks for. A step never waits, so one slow object delays no other. Nothing in memory is needed for
//! safety: a new leader starts from the record alone.
//!
//! [`Reconciler::plan_step`] has no access to the controller, and reads no clock. `task` collects its inputs,
//! and performs its outputs: the changes, the [`Action`]s and the status.

mod admission;
mod archive;
mod busy_targets;
mod catch_up;
mod configure;
mod damage;
mod domain_shortage;
mod failure_reports;
mod fill;
mod fill_counts;
mod generation;
mod health;
mod hot_file;
mod hot_shards;
mod idle_files;
#[cfg(feature = "fault-injection")]
mod liveness;
mod mailbox;
mod migration;
mod recode;
mod recode_rounds;
mod remedy_backoff;
mod repack;
mod replacement_size;
mod restripe;
mod selection;
mod shard_plans;
mod shard_sync;
mod space;
mod step;
mod survivors;
mod task;
#[cfg(test)]
mod tests;
mod trash_space;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use futures::future::Aborted;

pub use admission::WorkKind;
pub use idle_files::IdleFiles;
pub use mailbox::{Demand, Mailbox, Progress};
use stripefs_controller_state::record::{FileRecord, ObjectRecord};
use stripefs_layout::{
    BootTime, Epoch, FileId, Generation, MigrationId, ObjectId, ReplicaId, ShardId, TargetId,
};
use stripefs_planning::cluster::ClusterMap;
use stripefs_protocol::backing::FillStatus;
use stripefs_protocol::coding::SyncStatus;
use stripefs_protocol::metadata::MetadataError;
use stripefs_protocol::recode::SelectionStatus;
use stripefs_protocol::storage::{CatchUpStatus, ObjectStatus, StorageError};
use stripefs_rpc::CallError;

use self::selection::plan_refusal;
use self::step::{Action, Step};

/// After this long without a demand or progress, retries are left to the periodic scan.
const RETRY_PERIOD: Duration = Duration::from_secs(10);
const RETRY_BACKOFF: stripefs_flow::Backoff =
    stripefs_flow::Backoff::new(Duration::from_millis(20), Duration::from_secs(1));

type CallResult<T> = Result<T, CallError<StorageError>>;

/// The end of something that a step started.
enum Event {
    Proposal(Result<(), MetadataError>),
    Configure {
        object: ObjectId,
        epoch: Epoch,
        generation: Generation,
        result: CallResult<ObjectStatus>,
    },
    CatchUp {
        object: ObjectId,
        replica: ReplicaId,
        result: CallResult<CatchUpStatus>,
    },
    SurvivorSize {
        object: ObjectId,
        stored_bytes: Option<u64>,
    },
    History {
        object: ObjectId,
        query: survivors::HistoryQuery,
        has_history: Option<bool>,
    },
    DamageProbe {
        object: ObjectId,
        range: Range<u64>,
        /// The bytes of `range` before this offset are readable.
        intact_end: u64,
    },
    Load(hot_file::Measurement),
    /// Work that is not admitted waits for the next scan.
    Admission {
        kind: WorkKind,
        is_admitted: bool,
    },
    Sync {
        shard: ShardId,
        sync: shard_sync::SyncId,
        result: CallResult<SyncStatus>,
    },
    Job(MigrationId, Result<Result<(), String>, Aborted>),
    Fill {
        object: ObjectId,
        epoch: Epoch,
        result: CallResult<FillStatus>,
    },
    Recode {
        object: ObjectId,
        call: (MigrationId, Epoch),
        result: CallResult<SelectionStatus>,
    },
    FillCount {
        object: ObjectId,
        epoch: Epoch,
        result: fill_counts::CountResult,
    },
}

/// Spaces out the attempts of something that fails.
#[derive(Clone, Copy, Debug, Default)]
struct Backoff {
    failure_count: u32,
    next_attempt: BootTime,
}

impl Backoff {
    fn record_failure(&mut self, now: BootTime) {
        self.next_attempt = now + RETRY_BACKOFF.get_delay(self.failure_count);
        self.failure_count = self.failure_count.saturating_add(1);
    }
}

/// What the reconciler has learned about one object.
#[derive(Default)]
struct ObjectTracker {
    epoch: Epoch,
    configure: configure::ConfigureState,
    reports: failure_reports::FailureReports,
    copies: BTreeMap<ReplicaId, catch_up::CopyState>,
    damage: damage::DamageState,
    fill: fill::FillState,
    recode: recode::ObjectRecode,
    survivor_query: Option<replacement_size::SurvivorQuery>,
    survivors: survivors::SurvivorChecks,
    /// Its next epoch waits for the slots of [`WorkKind::Configuration`], or for `survivor_query`.
    is_epoch_pending: bool,
    /// A command that starts another epoch is planned or in flight.
    is_reconfiguring: bool,
}

/// What the steps of one file pass on to each other.
struct Reconciler {
    file: FileId,
    seed: u64,
    is_proposing: bool,
    proposal_backoff: Backoff,
    /// When the deferred observations are proposed.
    observation_time: Option<BootTime>,
    /// Boxed, because a node of the map has room for eleven values.
    objects: BTreeMap<ObjectId, Box<ObjectTracker>>,
    generation: generation::GenerationState,
    migration: migration::MigrationState,
    avoided_server: Option<failure_reports::AvoidedServer>,
    restripe: restripe::RestripeState,
    recode: recode::RecodeState,
    garbage_check: repack::GarbageCheck,
    expansion: repack::ExpansionState,
    job: archive::JobState,
    restore: archive::RestoreState,
    shards: shard_sync::ShardState,
    space: space::SpaceState,
    admissions: admission::Admissions,
    /// A request has arrived since the objects last had their epochs and generations, so it may wait for them.
    has_waiting_request: bool,
    progress: Progress,
    /// The number of the last submission that was taken from the inbox.
    received_number: u64,
    status: mailbox::WorkStatus,
    /// Reported links that the task has not yet recorded in the cluster map.
    link_failures: Vec<(TargetId, TargetId)>,
    last_activity: BootTime,
    /// Set if the last step has found that this can replace the reconciler.
    idle_state: Option<idle_files::IdleFile>,
}

impl Reconciler {
    fn new(file: FileId, seed: u64, now: BootTime) -> Self {
        Self {
            file,
            seed,
            is_proposing: false,
            proposal_backoff: Backoff::default(),
            observation_time: None,
            objects: BTreeMap::new(),
            generation: Default::default(),
            migration: Default::default(),
            avoided_server: None,
            restripe: Default::default(),
            recode: Default::default(),
            garbage_check: Default::default(),
            expansion: Default::default(),
            job: Default::default(),
            restore: Default::default(),
            shards: Default::default(),
            space: Default::default(),
            admissions: Default::default(),
            has_waiting_request: false,
            progress: Progress::default(),
            received_number: 0,
            status: Default::default(),
            link_failures: Vec::new(),
            last_activity: now,
            idle_state: None,
        }
    }

    /// Takes in what has happened since the last step.
    fn record_inputs(
        &mut self,
        cluster: &ClusterMap,
        record: &FileRecord,
        events: Vec<Event>,
        demands: Vec<Demand>,
        now: BootTime,
    ) {
        self.track_epochs(record);
        self.shards.track_syncs(record);
        self.track_sweeps(cluster, record);
        self.track_recode(record);
        events.into_iter().for_each(|event| self.handle_event(cluster, record, event, now));
        demands.into_iter().for_each(|demand| self.handle_demand(cluster, record, demand, now));
    }

    /// Computes the outputs of `step` from its inputs.
    fn plan_step(&mut self, step: &mut Step) {
        self.generation.seal_time = None;
        self.check_survivors(step);
        self.update_committed_generation(step);
        self.generation.barriers.extend_pause(step.generation_hold_end);
        if !self.is_proposing && step.is_due(self.proposal_backoff.next_attempt) {
            self.plan_changes(step);
        }
        self.start_configure_calls(step);
        self.start_catch_up_calls(step);
        self.start_sync_calls(step);
        self.start_fill_calls(step);
        self.start_recode_calls(step);
        self.start_damage_probes(step);
        self.start_archive_job(step);
        step.guard_drained_targets();
        self.idle_state = self.find_idle_state(step);
        self.generation.seal_time.inspect(|&time| _ = step.is_due(time));
        #[cfg(feature = "fault-injection")]
        if step.options.checks_liveness {
            self.check_liveness(step);
        }
    }

    /// Returns whether a timer alone keeps the task running. Otherwise retries are left to the periodic scan.
    fn keeps_timers(&self, record: &FileRecord, now: BootTime) -> bool {
        now - self.last_activity < RETRY_PERIOD
            || record.migration.is_some()
            || record.has_backing_work()
            || self.admissions.is_admitted(WorkKind::Restripe)
            || record.get_recode().is_some()
            || self.admissions.is_admitted(WorkKind::Recode)
            || self.job.is_pending()
            || self.generation.awaits_seal()
    }

    /// Forgets what was learned about epochs that have ended.
    fn track_epochs(&mut self, record: &FileRecord) {
        self.objects.retain(|&id, _| record.find_object(id).is_some());
        for object in &record.objects {
            let tracker = self.objects.entry(object.id).or_default();
            if std::mem::replace(&mut tracker.epoch, object.get_epoch()) != object.get_epoch() {
                tracker.configure.start_epoch();
                tracker.reports.start_epoch();
                tracker.fill.start_epoch();
                tracker.recode = Default::default();
                tracker.copies.values_mut().for_each(catch_up::CopyState::start_epoch);
                (tracker.is_reconfiguring, tracker.damage.needs_standby) = (false, false);
            }
        }
    }

    fn get_tracker(&mut self, object: &ObjectRecord) -> &mut ObjectTracker {
        self.objects.entry(object.id).or_default()
    }

    fn handle_event(&mut self, cluster: &ClusterMap, record: &FileRecord, event: Event, now: BootTime) {
        match event {
            Event::Proposal(result) => {
                self.is_proposing = false;
                self.objects.values_mut().for_each(|tracker| tracker.is_reconfiguring = false);
                match result {
                    Ok(()) => (self.proposal_backoff, self.last_activity) = (Backoff::default(), now),
                    Err(error) => {
                        tracing::debug!(file = %self.file, %error, "a proposal was refused");
                        self.proposal_backoff.record_failure(now);
                    }
                }
            }
            Event::Configure { object, epoch, generation, result } => {
                if let Some(object) = record.find_object(object).filter(|object| object.get_epoch() == epoch)
                {
                    self.handle_configure_result(cluster, object, generation, result, now);
                }
            }
            Event::CatchUp { object, replica, result } => {
                if let Some(object) = record.find_object(object) {
                    self.handle_catch_up_result(cluster, object, replica, result, now);
                }
            }
            Event::SurvivorSize { object, stored_bytes } => self.handle_survivor_size(object, stored_bytes),
            Event::History { object, query, has_history } => {
                if let Some(tracker) = self.objects.get_mut(&object) {
                    tracker.survivors.record_answer(query, has_history, now);
                }
            }
            Event::DamageProbe { object, range, intact_end } => {
                if let Some(tracker) = self.objects.get_mut(&object) {
                    tracker.damage.record_probe(range, intact_end);
                }
            }
            Event::Fill { object, epoch, result } => {
                if let Some(object) = record.find_object(object) {
                    self.handle_fill_result(object, epoch, result, now);
                }
            }
            Event::Recode { object, call, result } => {
                self.generation.record_recode_result(&result);
                if let Some(object) = record.find_object(object) {
                    self.handle_recode_result(object, call, result, now);
                }
            }
            Event::FillCount { object, epoch, result } => {
                if let Some(object) = record.find_object(object) {
                    self.handle_count_result(object, epoch, result, now);
                }
            }
            Event::Sync { shard, sync, result } => {
                self.handle_sync_result(record, (shard, sync), result, now)
            }
            Event::Admission { kind, is_admitted } => self.admissions.record_result(kind, is_admitted),
            Event::Job(id, result) => self.handle_job_result(id, result, now),
            Event::Load(measurement) => self.migration.hot_file.receive_measurement(measurement),
        }
    }

    fn handle_demand(&mut self, cluster: &ClusterMap, record: &FileRecord, demand: Demand, now: BootTime) {
        if !matches!(demand, Demand::Scan) {
            self.last_activity = now;
        }
        self.has_waiting_request |= demand.may_block_request();
        match demand {
            Demand::Check => {}
            Demand::Scan => {
                self.admissions.end_deferrals();
                self.objects.values_mut().for_each(|tracker| tracker.damage.needs_probe = true);
            }
            Demand::Write(range) => self.generation.add_write_demand(range, now),
            Demand::Restore { bandwidth_limit } => self.restore.demand = Some(bandwidth_limit),
            Demand::Relabel => {
                self.objects.values_mut().for_each(|tracker| tracker.configure.needs_label = true)
            }
            Demand::ResumeRestore => self.resume_restore(),
            Demand::LastWriterLeft => self.generation.restart_seal_delay(now),
            Demand::Seal => self.generation.add_seal_demand(now),
            Demand::RouteFailure(failure) => self.handle_route_failure(cluster, record, failure, now),
            Demand::Problem(report) => self.handle_problem(cluster, record, report, now),
        }
    }

    /// Plans one command. Its changes apply in order, but all are planned from the same record, so those
    /// that depend on write sets wait for a step in which no write set changes.
    fn plan_changes(&mut self, step: &mut Step) {
        self.plan_observations(step);
        self.plan_health_changes(step);
        self.plan_damage_changes(step);
        let observation_count = step.changes.len();
        self.plan_reconfigurations(step);
        if self.objects.values().any(|tracker| tracker.is_epoch_pending) {
            return;
        }
        if step.changes.len() == observation_count
            && !self.plan_recount(step)
            && !self.plan_restore(step)
            && !plan_refusal(step)
            && !self.plan_restripe(step)
        {
            self.plan_write_or_seal(step);
        }
        if step.changes.len() == observation_count {
            self.plan_shard_changes(step);
        }
        if step.changes.is_empty() {
            health::plan_source_drops(step);
        }
        if step.changes.is_empty() {
            self.plan_backing_removal(step);
            self.plan_garbage_repack(step);
        }
        if step.changes.is_empty() {
            self.plan_recode(step);
        }
        if step.changes.is_empty() {
            self.plan_migration(step);
            self.status.set_wait_reason(WorkKind::Migration, self.migration.wait_reason.take());
        }
        if step.changes.len() == observation_count
            && (self.has_recent_configure_call(step) || self.defers_observations(step))
        {
            // One command records them all, once the other objects have answered.
            step.changes.clear();
        }
    }
}
