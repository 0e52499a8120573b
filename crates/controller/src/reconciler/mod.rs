//! One task per file with work outstanding, which drives the file's objects toward its record.
//!
//! Each step reads the committed record, proposes at most one command, and starts the calls that the record
//! asks for. A step never waits, so one slow object delays no other. Nothing in memory is needed for
//! safety: a new leader starts from the record alone.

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
#[cfg(feature = "fault-injection")]
mod liveness;
mod mailbox;
mod migration;
mod repack;
mod restripe;
mod selection;
mod shard_plans;
mod shard_sync;
mod space;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Aborted, BoxFuture, OptionFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

pub use mailbox::{Demand, Mailbox, Progress};
use stripefs_controller_state::command::Command;
use stripefs_controller_state::command::file::{FileChange, UpdateFile};
use stripefs_controller_state::command::object::ObjectChange;
use stripefs_controller_state::command::pause::find_pause;
use stripefs_controller_state::record::tables::{FILES, MIGRATIONS};
use stripefs_controller_state::record::{FileRecord, MigrationIntent, ObjectRecord};
use stripefs_layout::{BootTime, Epoch, FileId, Generation, MigrationId, ObjectId, ReplicaId, ShardId};
use stripefs_planning::cluster::{ClusterMap, TICK_INTERVAL};
use stripefs_planning::hash::hash_pair;
use stripefs_planning::shard_repairs::needs_relocation;
use stripefs_protocol::backing::FillStatus;
use stripefs_protocol::coding::SyncStatus;
use stripefs_protocol::metadata::{FileError, MetadataError};
use stripefs_protocol::storage::{CatchUpStatus, ObjectStatus, StorageError};
use stripefs_rpc::CallError;
use tokio::sync::OwnedSemaphorePermit;

use self::selection::{has_queued_recovery, plan_refusal};
use crate::Controller;
use crate::scheduler::slots::SlotPermit;

/// After this long without a demand or progress, retries are left to the periodic scan.
const RETRY_PERIOD: Duration = Duration::from_secs(10);
const RETRY_BACKOFF: stripefs_flow::Backoff =
    stripefs_flow::Backoff::new(Duration::from_millis(20), Duration::from_secs(1));

type CallResult<T> = Result<T, CallError<StorageError>>;

/// The end of something that a step started.
enum Event {
    Proposal(Result<(), MetadataError>),
    Configure { object: ObjectId, epoch: Epoch, generation: Generation, result: CallResult<ObjectStatus> },
    CatchUp { object: ObjectId, replica: ReplicaId, result: CallResult<CatchUpStatus> },
    DamageProbe { object: ObjectId, range: Range<u64>, is_intact: bool },
    Load(hot_file::Measurement),
    MigrationSlots(Result<Option<SlotPermit>, Aborted>),
    RestripeSlots(Result<Option<SlotPermit>, Aborted>),
    JobSlots(Result<Option<SlotPermit>, Aborted>),
    RestoreSlots(Result<Option<SlotPermit>, Aborted>),
    RepairSlots(Result<Option<SlotPermit>, Aborted>),
    Sync { shard: ShardId, sync: shard_sync::SyncId, result: CallResult<SyncStatus> },
    Job(MigrationId, Result<Result<(), String>, Aborted>),
    Fill { object: ObjectId, epoch: Epoch, result: CallResult<FillStatus> },
    FillCount { object: ObjectId, epoch: Epoch, result: fill_counts::CountResult },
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

/// One look at the file, and what is decided from it.
struct Step<'a> {
    controller: &'a Arc<Controller>,
    cluster: &'a ClusterMap,
    file: FileId,
    record: &'a FileRecord,
    /// The cluster's last epoch, in the snapshot that `record` is from.
    last_epoch: Epoch,
    seal_end: Epoch,
    /// `None` while it is paused.
    first_queued_migration: Option<(MigrationId, MigrationIntent)>,
    has_queued_recovery: bool,
    are_migrations_paused: bool,
    is_version_current: bool,
    has_writers: bool,
    has_frozen_lock: bool,
    now: BootTime,
    changes: Vec<FileChange>,
    calls: Vec<BoxFuture<'static, Event>>,
    wake_time: Option<BootTime>,
    /// A waiting client is about to get a better route.
    is_unsettled: bool,
}

impl Step<'_> {
    /// Returns whether `time` has come, and otherwise schedules a step for then.
    fn is_due(&mut self, time: BootTime) -> bool {
        if self.now < time {
            self.wake_time = Some(self.wake_time.map_or(time, |wake_time| wake_time.min(time)));
        }
        self.now >= time
    }

    fn change_object(&mut self, object: &ObjectRecord, change: ObjectChange) {
        self.changes.push(FileChange::Object { object: object.id, epoch: object.get_epoch(), change });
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
    /// A command that starts another epoch is planned or in flight.
    is_reconfiguring: bool,
}

pub struct Reconciler {
    controller: Arc<Controller>,
    file: FileId,
    mailbox: Arc<Mailbox>,
    scan_permit: Option<OwnedSemaphorePermit>,
    seed: u64,
    in_flight: FuturesUnordered<BoxFuture<'static, Event>>,
    is_proposing: bool,
    proposal_backoff: Backoff,
    /// When the deferred observations are proposed.
    observation_time: Option<BootTime>,
    objects: BTreeMap<ObjectId, ObjectTracker>,
    generation: generation::GenerationState,
    migration: migration::MigrationState,
    avoided_server: Option<failure_reports::AvoidedServer>,
    restripe: restripe::RestripeState,
    garbage_check: repack::GarbageCheck,
    expansion: repack::ExpansionState,
    job: archive::JobState,
    restore: archive::RestoreState,
    shards: shard_sync::ShardState,
    space: space::SpaceState,
    progress: Progress,
    /// The number of the last submission that was taken from the inbox.
    received_number: u64,
    last_activity: BootTime,
}

impl Reconciler {
    pub fn new(
        controller: Arc<Controller>,
        file: FileId,
        mailbox: Arc<Mailbox>,
        scan_permit: Option<OwnedSemaphorePermit>,
    ) -> Self {
        Self {
            file,
            mailbox,
            scan_permit,
            seed: controller
                .options
                .placement_seed
                .map_or_else(|| controller.runtime.get_random(), |seed| hash_pair(seed, file.0)),
            in_flight: FuturesUnordered::new(),
            is_proposing: false,
            proposal_backoff: Backoff::default(),
            observation_time: None,
            objects: BTreeMap::new(),
            generation: Default::default(),
            migration: Default::default(),
            avoided_server: None,
            restripe: Default::default(),
            garbage_check: Default::default(),
            expansion: Default::default(),
            job: Default::default(),
            restore: Default::default(),
            shards: Default::default(),
            space: Default::default(),
            progress: Progress::default(),
            received_number: 0,
            last_activity: controller.runtime.get_boot_time(),
            controller,
        }
    }

    pub async fn run_until_idle(mut self) {
        let mut events = Vec::new();
        loop {
            let delay = self.run_step(std::mem::take(&mut events)).unwrap_or_else(|error| {
                if error != FileError::StaleHandle.into() {
                    tracing::error!(file = %self.file, %error, "cannot reconcile the file");
                }
                self.in_flight.clear();
                self.controller.release_reservations(self.file);
                self.controller.replace_busy_targets(self.file, Default::default(), None);
                self.controller.migration_end.notify_waiters();
                None
            });
            if self.in_flight.is_empty() {
                self.scan_permit = None;
                if delay.is_none() && self.try_to_end() {
                    return;
                }
            }
            let timer = OptionFuture::from(delay.map(|delay| self.controller.runtime.sleep(delay)));
            tokio::select! {
                biased;
                Some(event) = self.in_flight.next() => events.push(event),
                () = self.mailbox.wake_signal.notified() => {}
                Some(()) = timer => {}
            }
            while let Some(Some(event)) = self.in_flight.next().now_or_never() {
                events.push(event);
            }
        }
    }

    /// Returns false if another submission has arrived.
    fn try_to_end(&mut self) -> bool {
        let mut mailboxes = self.controller.mailboxes.lock();
        if self.mailbox.inbox.lock().last_number > self.received_number {
            return false;
        }
        mailboxes.remove(&self.file);
        drop(mailboxes);
        (self.progress.settled_number, self.progress.has_ended) = (self.received_number, true);
        self.mailbox.publish_progress(&self.progress);
        true
    }

    /// Returns the time until the next step, unless that depends on events alone.
    fn run_step(&mut self, events: Vec<Event>) -> Result<Option<Duration>, MetadataError> {
        let demands = {
            let mut inbox = self.mailbox.inbox.lock();
            self.received_number = inbox.last_number;
            std::mem::take(&mut inbox.demands)
        };
        let (controller, file) = (self.controller.clone(), self.file);
        let snapshot = controller.read_state(|view, counters| {
            let Some(record) = FILES.get_row(view, &file)? else { return Ok(None) };
            let first_queued = match record.queued_migrations.first() {
                Some(id) => MIGRATIONS.get_row(view, id)?.map(|report| (*id, report.intent)),
                None => None,
            };
            let has_queued_recovery = has_queued_recovery(view, &record, counters.are_migrations_paused)?;
            Ok(Some((record.load_seal_end(view, file)?, record, counters, first_queued, has_queued_recovery)))
        });
        let (seal_end, record, counters, first_queued_migration, has_queued_recovery) =
            snapshot?.ok_or(FileError::StaleHandle)?;
        let now = controller.runtime.get_boot_time();
        self.track_epochs(&record);
        self.shards.track_syncs(&record);
        self.track_sweeps(&record);
        events.into_iter().for_each(|event| self.handle_event(&record, event, now));
        demands.into_iter().for_each(|demand| self.handle_demand(&record, demand, now));
        let has_writers = self.exchange_lock_state(&record);
        let has_frozen_lock = self.has_frozen_lock(&record);

        let cluster = controller.cluster.read();
        let first_queued_migration = first_queued_migration.filter(|(_, intent)| {
            find_pause(intent, counters.are_migrations_paused).is_none()
                || (intent.is_urgent_repack()
                    && (needs_relocation(&cluster, &record) || self.shards.needs_repack()))
        });
        let mut step = Step {
            controller: &controller,
            cluster: &cluster,
            file,
            record: &record,
            last_epoch: counters.last_epoch,
            seal_end,
            first_queued_migration,
            has_queued_recovery,
            are_migrations_paused: counters.are_migrations_paused,
            is_version_current: controller.get_cluster_version().is_current(),
            has_writers,
            has_frozen_lock,
            now,
            changes: Vec::new(),
            calls: Vec::new(),
            wake_time: None,
            is_unsettled: false,
        };
        self.update_committed_generation(&step);
        self.generation.barriers.extend_pause(self.controller.locks.get_generation_hold_end(self.file));
        if !self.is_proposing && step.is_due(self.proposal_backoff.next_attempt) {
            self.plan_changes(&mut step);
        }
        self.start_configure_calls(&mut step);
        self.start_catch_up_calls(&mut step);
        self.start_sync_calls(&mut step);
        self.start_fill_calls(&mut step);
        self.start_damage_probes(&mut step);
        self.start_archive_job(&mut step);
        step.guard_drained_targets();
        #[cfg(feature = "fault-injection")]
        if controller.options.checks_liveness {
            self.check_liveness(&step);
        }
        let Step { mut changes, calls, wake_time, is_unsettled, .. } = step;
        let busy_revision = cluster.busy_targets.revision;
        drop(cluster);

        self.update_busy_targets(&record, has_writers, busy_revision, &mut changes);
        let wake_time = if self.update_reservations(&record, &mut changes) {
            wake_time
        } else {
            Some(now + TICK_INTERVAL)
        };

        self.in_flight.extend(calls);
        if !changes.is_empty() {
            tracing::debug!(%file, ?changes, "proposing");
            let update = UpdateFile {
                file,
                revision: record.revision,
                now: controller.runtime.get_wall_time(),
                changes,
            };
            self.in_flight
                .push(controller.propose_command(&Command::UpdateFile(update)).map(Event::Proposal).boxed());
            self.is_proposing = true;
        }
        if !is_unsettled && !self.generation.has_write_demands() && self.restore.demand.is_none() {
            self.progress.settled_number = self.received_number;
        }
        self.progress.record_version = (record.revision, record.generation);
        self.mailbox.publish_progress(&self.progress);
        let keeps_timers = now - self.last_activity < RETRY_PERIOD
            || record.migration.is_some()
            || record.has_backing_work()
            || self.restripe.admission.is_admitted()
            || self.job.is_pending()
            || self.generation.awaits_seal();
        Ok(wake_time.filter(|_| keeps_timers || !self.in_flight.is_empty()).map(|time| time - now))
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
                tracker.copies.values_mut().for_each(catch_up::CopyState::start_epoch);
                (tracker.is_reconfiguring, tracker.damage.needs_standby) = (false, false);
            }
        }
    }

    fn get_tracker(&mut self, object: &ObjectRecord) -> &mut ObjectTracker {
        self.objects.entry(object.id).or_default()
    }

    fn handle_event(&mut self, record: &FileRecord, event: Event, now: BootTime) {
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
                    self.handle_configure_result(object, generation, result, now);
                }
            }
            Event::CatchUp { object, replica, result } => {
                if let Some(object) = record.find_object(object) {
                    self.handle_catch_up_result(object, replica, result, now);
                }
            }
            Event::DamageProbe { object, range, is_intact } => {
                if let Some(tracker) = self.objects.get_mut(&object) {
                    tracker.damage.record_probe(range, is_intact);
                }
            }
            Event::Fill { object, epoch, result } => {
                if let Some(object) = record.find_object(object) {
                    self.handle_fill_result(object, epoch, result, now);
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
            Event::RepairSlots(result) => self.shards.admission.receive_slots(result),
            Event::JobSlots(result) => self.job.admission.receive_slots(result),
            Event::RestoreSlots(result) => self.restore.admission.receive_slots(result),
            Event::Job(id, result) => self.job.record_result(id, result, now),
            Event::RestripeSlots(result) => self.restripe.admission.receive_slots(result),
            Event::Load(measurement) => self.migration.hot_file.receive_measurement(measurement),
            Event::MigrationSlots(result) => self.migration.admission.receive_slots(result),
        }
    }

    fn handle_demand(&mut self, record: &FileRecord, demand: Demand, now: BootTime) {
        if !matches!(demand, Demand::Scan) {
            self.last_activity = now;
        }
        match demand {
            Demand::Check => {}
            Demand::Scan => {
                self.migration.admission.end_deferral();
                self.restripe.admission.end_deferral();
                self.job.admission.end_deferral();
                self.shards.admission.end_deferral();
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
            Demand::RouteFailure(failure) => self.handle_route_failure(record, failure, now),
            Demand::Problem(report) => self.handle_problem(record, report, now),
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
            self.plan_migration(step);
            *self.mailbox.wait_reason.lock() = self.migration.wait_reason.take();
        }
        if step.changes.len() == observation_count
            && (self.has_recent_configure_call(step) || self.defers_observations(step))
        {
            // One command records them all, once the other objects have answered.
            step.changes.clear();
        }
    }
}
