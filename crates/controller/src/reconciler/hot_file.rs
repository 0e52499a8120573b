//! Measures the writes to a migrating file, and applies the verdict of the hot-file policy.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::time::Duration;

use futures::future::join_all;
use stripefs_controller_state::command::file::FileChange;
use stripefs_controller_state::command::object::{MemberChoice, ObjectChange, Reconfiguration};
use stripefs_controller_state::migration::MigrationChange;
use stripefs_controller_state::record::{FileRecord, ObjectRecord, Replica, RunningMigration};
use stripefs_layout::{BootTime, ReplicaId, TargetId};
use stripefs_planning::hot_file::{BackOff, HotFilePolicy, Round, Verdict};
use stripefs_planning::moves::plan_moves;
use stripefs_planning::object_sizes::ObjectSizes;
use stripefs_protocol::metadata::{SlowdownBudget, WaitReason};
use stripefs_protocol::storage::{CopyPriority, LoadCounters, MeasureLoad};
use stripefs_rpc::Lane;

use super::admission::WorkKind;
use super::hot_shards::{plan_suspensions, record_shard_round};
use super::migration::{list_source_targets, report_drain_blocker};
use super::{Event, Reconciler, Step};

const ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// Most migrations end before this, and need no measurement.
const FIRST_ROUND_DELAY: Duration = Duration::from_millis(250);

/// If this many replacements have not helped, the writes are too fast for any target.
const MAX_REPLACEMENT_COUNT: u8 = 4;

pub type Measurement = BTreeMap<ReplicaId, LoadCounters>;

/// What the verdict means for the destinations' copies.
#[derive(Clone, Copy, Default)]
pub struct CopyMode {
    pub is_stopped: bool,
    /// Replaces the migration's own priority.
    pub priority: Option<CopyPriority>,
    /// The mirror phase starts with a large lag, so the bandwidth limit covers it too.
    pub keeps_limit: bool,
}

#[derive(Default)]
pub struct HotFileState {
    policy: HotFilePolicy,
    /// The destinations of shards take the writes before those of replicas do, so they have their own verdict.
    shard_policy: HotFilePolicy,
    next_round_time: Option<BootTime>,
    is_measuring: bool,
    previous: Measurement,
    /// A measurement that the policy has not seen.
    current: Option<Measurement>,
    /// The destinations whose copy has reported progress during this round.
    copying: BTreeSet<ReplicaId>,
    pub copy_mode: CopyMode,
}

impl HotFileState {
    pub fn receive_measurement(&mut self, measurement: Measurement) {
        (self.is_measuring, self.current) = (false, Some(measurement));
    }

    pub fn record_copy_progress(&mut self, destination: ReplicaId) {
        self.copying.insert(destination);
    }

    pub fn get_slow_targets(&self) -> &[TargetId] {
        &self.policy.slow_targets
    }

    pub fn awaits_verdict(&self) -> bool {
        self.policy.awaits_verdict() || self.shard_policy.awaits_verdict()
    }

    fn get_deciding_policy(&self) -> &HotFilePolicy {
        if self.shard_policy.is_backed_off() { &self.shard_policy } else { &self.policy }
    }

    fn is_backed_off(&self) -> bool {
        self.get_deciding_policy().is_backed_off()
    }

    /// Returns `None` unless both measurements cover every source and destination.
    fn compute_round(&self, record: &FileRecord, current: &Measurement) -> Option<Round> {
        let compute_rates = |replica: &Replica| {
            let (old, new) = (self.previous.get(&replica.id)?, current.get(&replica.id)?);
            let replica_rate = new.compute_rate(old, |counters| counters.replica_bytes);
            replica_rate.zip(new.compute_rate(old, |counters| counters.target_bytes))
        };
        let primary_rates = record.objects.iter().filter_map(|object| compute_rates(object.get_primary()));
        let mut round =
            Round { file_rate: primary_rates.map(|(written, _)| written).sum(), ..Round::default() };
        for (object, destination) in list_moves(record) {
            // A copy that waits for something else lags too, but says nothing about its destination.
            if !(self.is_backed_off()
                || object.is_member(destination.id)
                || self.copying.contains(&destination.id))
            {
                continue;
            }
            let ((written, _), (absorbed, total)) =
                (compute_rates(object.get_primary())?, compute_rates(destination)?);
            let rates = round.targets.entry(destination.target).or_default();
            (rates.written, rates.absorbed, rates.total) =
                (rates.written + written, rates.absorbed + absorbed, total);
        }
        Some(round)
    }
}

fn list_moves(record: &FileRecord) -> impl Iterator<Item = (&ObjectRecord, &Replica)> {
    record.objects.iter().flat_map(|object| object.list_destinations().map(move |replica| (object, replica)))
}

/// Returns the highest budget that was set for the migration, or for a drain that it serves.
fn find_budget(step: &Step, migration: &RunningMigration) -> SlowdownBudget {
    let sources = list_source_targets(step.record).into_iter();
    let drain_budgets = sources.filter_map(|source| step.cluster.get_server(source).record.drain_budget);
    drain_budgets.chain(migration.intent.slowdown_budget).max().unwrap_or_default()
}

fn start_measurement(step: &mut Step) {
    let primaries = step.record.objects.iter().map(ObjectRecord::get_primary);
    let replicas = primaries.chain(list_moves(step.record).map(|(_, destination)| destination));
    let shards = step.record.list_shards().filter_map(|(_, shard)| shard.get_destination());
    let shards =
        shards.map(|shard| (step.cluster.get_location(&Replica::new(shard.replica, shard.target)), true));
    let requests: BTreeMap<_, _> = replicas
        .map(|replica| (step.cluster.get_location(replica), false))
        .chain(shards)
        .map(|(replica, is_shard)| (replica.replica, MeasureLoad { replica, is_shard }))
        .collect();
    step.start_call(move |controller| {
        let controller = controller.clone();
        async move {
            let calls = requests.into_iter().map(async |(id, request)| {
                let call = controller.call_storage(request.replica.address, Lane::Control, request);
                Some((id, controller.runtime.run_with_timeout(ROUND_INTERVAL, call).await.ok()?.ok()?))
            });
            Event::Load(join_all(calls).await.into_iter().flatten().collect())
        }
    });
}

/// Abandons the destinations on `target`, as a failover would, if targets that are not slow can replace them.
fn plan_abandonment(
    step: &Step,
    migration: &RunningMigration,
    sizes: &ObjectSizes,
    target: TargetId,
    slow_targets: &[TargetId],
) -> Option<Vec<FileChange>> {
    let mut record = step.record.clone();
    let mut changes = Vec::new();
    for object in &mut record.objects {
        let abandoned: Vec<_> = object
            .list_destinations()
            .filter(|replica| replica.target == target)
            .map(|replica| replica.id)
            .collect();
        if abandoned.is_empty() {
            continue;
        }
        object.replicas.retain(|replica| !abandoned.contains(&replica.id));
        let members = object.write_set.members.iter().copied().map(MemberChoice::Existing).collect();
        let change =
            ObjectChange::Reconfigure(Reconfiguration { members, abandoned, ..Reconfiguration::default() });
        changes.push(FileChange::Object { object: object.id, epoch: object.get_epoch(), change });
    }
    let plan = plan_moves(step.cluster, &record, &migration.intent, sizes, 0, slow_targets);
    let is_improvement = plan.blocked_targets.is_empty()
        && !plan.moves.iter().any(|planned| slow_targets.contains(&planned.destination));
    is_improvement.then_some(changes)
}

impl Reconciler {
    /// Breaks, with the change to propose, if the migration backs off.
    pub(super) fn apply_hot_file_policy(
        &mut self,
        step: &mut Step,
        migration: &RunningMigration,
    ) -> ControlFlow<Option<MigrationChange>> {
        let (record, state) = (step.record, &mut self.migration.hot_file);
        if step.find_running_pause().is_some() {
            *state = HotFileState::default();
            return ControlFlow::Continue(());
        }
        let budget = find_budget(step, migration);
        let is_mirroring = list_moves(record).any(|(object, destination)| object.is_member(destination.id));
        let old_verdict = state.get_deciding_policy().verdict;
        if let Some(current) = state.current.take() {
            // A back-off of the shards stops the copies of the replicas too, whose lag then means nothing.
            let are_shards_backed_off = state.shard_policy.is_backed_off();
            let round =
                state.compute_round(record, &current).filter(|_| !are_shards_backed_off).unwrap_or_default();
            record_shard_round(step, &mut state.shard_policy, (&state.previous, &current), budget);
            state.policy.record_round(&round, is_mirroring, budget, step.now);
            (state.previous, state.copying) = (current, BTreeSet::new());
        }
        #[cfg(feature = "fault-injection")]
        if let Some((_, destination)) = list_moves(record).next()
            && state.policy.first_back_off_time.is_none()
            && step.options.random_back_off_interval.is_some_and(|interval| {
                step.random.is_multiple_of(if is_mirroring { interval } else { 4 * interval })
            })
        {
            state.policy.back_off(destination.target, 1.0, f64::INFINITY, step.now);
            state.shard_policy.back_off(destination.target, 1.0, f64::INFINITY, step.now);
        }
        let next_round_time = *state.next_round_time.get_or_insert(step.now + FIRST_ROUND_DELAY);
        if (!record.is_immutable() || state.is_backed_off())
            && !state.is_measuring
            && step.is_due(next_round_time)
        {
            (state.is_measuring, state.next_round_time) = (true, Some(step.now + ROUND_INTERVAL));
            start_measurement(step);
        }
        let verdict = state.get_deciding_policy().verdict;
        if verdict != old_verdict {
            tracing::info!(file = %step.file, migration = %migration.id, ?verdict, "the hot-file policy has decided");
        }
        state.copy_mode = match verdict {
            Verdict::Converge => CopyMode::default(),
            Verdict::BackOff(_) => CopyMode { is_stopped: true, ..CopyMode::default() },
            Verdict::Mirror if budget.is_unlimited() => {
                CopyMode { priority: Some(CopyPriority::Forced), ..CopyMode::default() }
            }
            // The writers to a slow destination have little of their budget left for the copy.
            Verdict::Mirror => CopyMode {
                priority: state.policy.is_destination_slow.then_some(CopyPriority::Rebalance),
                keeps_limit: true,
                ..CopyMode::default()
            },
        };
        for (object, destination) in list_moves(record) {
            let Some(copy) = self.get_tracker(object).copies.get_mut(&destination.id) else { continue };
            match verdict {
                Verdict::Converge => {}
                Verdict::Mirror => copy.progress.end_passes(),
                Verdict::BackOff(_) => copy.progress.restart_passes(),
            }
        }
        let Verdict::BackOff(back_off) = verdict else { return ControlFlow::Continue(()) };
        ControlFlow::Break(self.plan_back_off(step, migration, back_off, budget, is_mirroring))
    }

    fn plan_back_off(
        &mut self,
        step: &mut Step,
        migration: &RunningMigration,
        back_off: BackOff,
        budget: SlowdownBudget,
        is_mirroring: bool,
    ) -> Option<MigrationChange> {
        let record = step.record;
        let server = step.cluster.get_server_id(back_off.target);
        let reason =
            WaitReason::HotFile { server, slowdown_percent: (back_off.slowdown * 100.0) as u8, budget };
        let blocker = format!("migration {} waits because {reason}", migration.id);
        report_drain_blocker(step, &list_source_targets(record), &blocker);
        self.admissions.release_slots(WorkKind::Migration);
        self.migration.last_progress = step.now;
        let (policy, timeout) =
            (self.migration.hot_file.get_deciding_policy(), step.options.hot_file_timeout);
        if policy.first_back_off_time.is_some_and(|time| step.now - time >= timeout) {
            return Some(MigrationChange::Abort {
                id: migration.id,
                reason: format!("after {timeout:?}, {reason}"),
            });
        }
        self.set_wait_reason(reason);
        if self.migration.hot_file.shard_policy.is_backed_off() {
            plan_suspensions(step);
        }
        // A destination may hold the only complete copy of a degraded object.
        let is_redundant = |object: &ObjectRecord| {
            object.is_activated && !object.is_degraded(record.get_object_copy_count(object))
        };
        if !list_moves(record).all(|(object, _)| is_redundant(object)) {
            return None;
        }
        if is_mirroring {
            return Some(MigrationChange::LeaveMirror);
        }
        let policy = &mut self.migration.hot_file.policy;
        if migration.retry_count < MAX_REPLACEMENT_COUNT
            && policy.slow_targets.contains(&back_off.target)
            && let Some(changes) =
                plan_abandonment(step, migration, &self.space.sizes, back_off.target, &policy.slow_targets)
        {
            tracing::info!(file = %step.file, migration = %migration.id, %server, "replacing a slow destination");
            policy.restart_copy();
            step.changes.extend(changes);
            step.is_due(step.now + ROUND_INTERVAL);
        }
        None
    }
}
