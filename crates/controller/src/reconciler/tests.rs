//! Tests of single steps, which need no controller, runtime or store.

use stripefs_controller_state::command::file::FileChange;
use stripefs_controller_state::record::archive::ArchiveJob;
use stripefs_controller_state::record::{MigrationIntent, MigrationKind, SealState};
use stripefs_layout::{MIB, ServerId, StripeCount, Striping, Timestamp};
use stripefs_protocol::CapabilityKey;
use stripefs_protocol::metadata::WaitReason;

use super::*;
use crate::ControllerOptions;
use crate::conditions::Condition;

const FILE: FileId = FileId(2);
const JOB: MigrationId = MigrationId(7);

#[derive(Default)]
struct Outputs {
    changes: Vec<FileChange>,
    call_count: usize,
    slot_requests: Vec<WorkKind>,
    conditions: Vec<Condition>,
    wake_time: Option<BootTime>,
}

/// A file without objects, in a cluster without servers.
struct Fixture {
    reconciler: Reconciler,
    record: FileRecord,
    queued_migration: Option<(MigrationId, MigrationIntent)>,
    has_writers: bool,
    now: BootTime,
}

impl Fixture {
    fn new() -> Self {
        let now = BootTime::default() + Duration::from_secs(100);
        Self {
            reconciler: Reconciler::new(FILE, 1, now),
            record: FileRecord::new(&Striping::new(MIB, StripeCount::AtMost(1)), Timestamp::default()),
            queued_migration: None,
            has_writers: false,
            now,
        }
    }

    /// Returns a fixture whose release job has requested its slots.
    fn with_waiting_job() -> Self {
        let intent = MigrationIntent::new(MigrationKind::Job(ArchiveJob::Release), None);
        let mut fixture = Self { queued_migration: Some((JOB, intent)), ..Self::new() };
        let outputs = fixture.run_step(vec![], vec![]);
        assert_eq!((outputs.slot_requests, outputs.call_count), (vec![WorkKind::Job], 0));
        fixture
    }

    fn run_step(&mut self, events: Vec<Event>, demands: Vec<Demand>) -> Outputs {
        let cluster = ClusterMap::new(Duration::from_secs(60));
        self.reconciler.record_inputs(&cluster, &self.record, events, demands, self.now);
        let mut step = Step {
            options: &ControllerOptions::default(),
            capability_key: &CapabilityKey([0; 32]),
            cluster: &cluster,
            cluster_version: stripefs_layout::ClusterVersion::CURRENT,
            file: FILE,
            record: &self.record,
            load_label: &|| None,
            last_epoch: Epoch::default(),
            seal_end: Epoch::default(),
            first_queued_migration: self.queued_migration.clone(),
            has_queued_recovery: false,
            are_migrations_paused: false,
            has_writers: self.has_writers,
            writer_count: 0,
            has_frozen_lock: false,
            are_read_leases_recalled: false,
            generation_hold_end: BootTime::default(),
            now: self.now,
            wall_time: Timestamp::default(),
            #[cfg(feature = "fault-injection")]
            has_calls_in_flight: false,
            #[cfg(feature = "fault-injection")]
            random: 0,
            changes: Vec::new(),
            actions: Vec::new(),
            wake_time: None,
            is_unsettled: false,
        };
        self.reconciler.plan_step(&mut step);
        let mut outputs = Outputs { changes: step.changes, wake_time: step.wake_time, ..Outputs::default() };
        for action in step.actions {
            match action {
                Action::Call(_) => outputs.call_count += 1,
                Action::RequestSlots { kind, .. } => outputs.slot_requests.push(kind),
                Action::ReportCondition(condition, _) => outputs.conditions.push(condition),
                Action::TakeSlots { .. } | Action::NotifyMigrationEnd | Action::RequestTrashSpace(_) => {}
            }
        }
        outputs
    }

    fn answer_job_request(&mut self, is_admitted: bool) -> Outputs {
        self.run_step(vec![Event::Admission { kind: WorkKind::Job, is_admitted }], vec![])
    }

    fn get_job_wait_reason(&self) -> Option<WaitReason> {
        self.reconciler.status.wait_reasons.get(&WorkKind::Job).cloned()
    }
}

#[test]
fn unsealed_file_is_sealed_once_it_has_had_no_writers_for_the_seal_delay() {
    let mut fixture = Fixture { has_writers: true, ..Fixture::new() };
    fixture.record.seal_state = SealState::Unsealed;
    for has_writers in [true, true, false] {
        fixture.has_writers = has_writers;
        let outputs = fixture.run_step(vec![], vec![]);
        assert!(outputs.changes.is_empty(), "{:?}", outputs.changes);
        let wake_time = outputs.wake_time.unwrap();
        assert!(wake_time >= fixture.now + ControllerOptions::default().seal_delay);
        fixture.now = wake_time;
    }
    assert!(matches!(fixture.run_step(vec![], vec![]).changes[..], [FileChange::BeginSeal]));
}

#[test]
fn file_that_only_awaits_its_seal_needs_no_reconciler() {
    let mut fixture = Fixture { has_writers: true, ..Fixture::new() };
    fixture.record.seal_state = SealState::Unsealed;
    fixture.run_step(vec![], vec![]);
    assert_eq!(fixture.reconciler.idle_state.unwrap().close_time, None);

    // The writers get time to answer a reader's demand.
    let outputs = fixture.run_step(vec![], vec![Demand::Seal]);
    assert_eq!(fixture.reconciler.idle_state, None);
    (fixture.now, fixture.has_writers) = (outputs.wake_time.unwrap(), false);
    let seal_time = fixture.run_step(vec![], vec![]).wake_time.unwrap();
    let state = fixture.reconciler.idle_state.unwrap();

    (fixture.reconciler, fixture.now) = (Reconciler::new(FILE, 1, seal_time), seal_time);
    fixture.reconciler.restore_idle_state(state);
    assert!(matches!(fixture.run_step(vec![], vec![]).changes[..], [FileChange::BeginSeal]));
    assert_eq!(fixture.reconciler.idle_state, None);
}

#[test]
fn write_to_a_pool_without_servers_fails_and_reports_the_pool() {
    let mut fixture = Fixture::new();
    let mut striping = fixture.record.get_striping().into_owned();
    striping.placement.pool = Some("flash".into());
    fixture.record = FileRecord::new(&striping, Timestamp::default());
    let outputs = fixture.run_step(vec![], vec![Demand::Write(0..1)]);
    assert_eq!(outputs.conditions, [Condition::PoolShortage("flash".into())]);
    assert!(outputs.changes.is_empty());
    assert!(fixture.reconciler.progress.write_failure.is_some());
}

#[test]
fn job_reports_the_busy_server_and_starts_once_after_its_admission() {
    let mut fixture = Fixture::with_waiting_job();
    assert_eq!(fixture.get_job_wait_reason(), Some(WaitReason::Queue));
    fixture.reconciler.record_busy_server(WorkKind::Job, ServerId(3));
    assert_eq!(fixture.get_job_wait_reason(), Some(WaitReason::Slots(ServerId(3))));
    assert!(fixture.run_step(vec![], vec![]).slot_requests.is_empty());
    assert_eq!(fixture.get_job_wait_reason(), Some(WaitReason::Slots(ServerId(3))));
    assert_eq!(fixture.answer_job_request(true).call_count, 1);
    assert_eq!(fixture.get_job_wait_reason(), None);
    assert_eq!(fixture.run_step(vec![], vec![]).call_count, 0);
}

#[test]
fn deferred_job_requests_slots_again_only_after_a_scan() {
    let mut fixture = Fixture::with_waiting_job();
    assert!(fixture.answer_job_request(false).slot_requests.is_empty());
    assert!(fixture.run_step(vec![], vec![Demand::Check]).slot_requests.is_empty());
    assert_eq!(fixture.run_step(vec![], vec![Demand::Scan]).slot_requests, [WorkKind::Job]);
}

#[test]
fn failed_job_releases_its_slots_until_the_retry() {
    let mut fixture = Fixture::with_waiting_job();
    fixture.answer_job_request(true);
    let outputs = fixture.run_step(vec![Event::Job(JOB, Ok(Err("tier is full".into())))], vec![]);
    assert!(!fixture.reconciler.admissions.uses_slots(WorkKind::Job));
    assert_eq!(fixture.get_job_wait_reason(), Some(WaitReason::Retry("tier is full".into())));
    fixture.now = outputs.wake_time.unwrap();
    assert_eq!(fixture.run_step(vec![], vec![]).slot_requests, [WorkKind::Job]);
}

#[test]
fn job_that_leaves_the_queue_releases_its_slots() {
    let mut fixture = Fixture::with_waiting_job();
    fixture.answer_job_request(true);
    fixture.queued_migration = None;
    let outputs = fixture.run_step(vec![], vec![]);
    assert!(!fixture.reconciler.admissions.uses_slots(WorkKind::Job));
    assert_eq!((outputs.changes.len(), outputs.call_count, outputs.wake_time), (0, 0, None));
}
