//! Admits each kind of background work, holds a migration while it is paused, and reports why work waits.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stripefs_controller_state::command::file::FileChange;
use stripefs_controller_state::command::pause::find_pause;
use stripefs_controller_state::command::shard::ShardChange;
use stripefs_controller_state::migration::MigrationChange;
use stripefs_controller_state::migration::activate::is_copying;
use stripefs_controller_state::record::{FileRecord, MigrationIntent, RunningMigration};
use stripefs_layout::{MigrationId, ReplicaId, ServerId, TargetId};
use stripefs_planning::moves::{MovePlan, is_small_file};
use stripefs_protocol::metadata::WaitReason;
use stripefs_protocol::storage::CopyPriority;

use super::{Action, Reconciler, Step};
use crate::scheduler::slots::{Load, SlotRequest};

const PAUSE_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// The background work of a file that needs slots. Each kind is admitted independently.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum WorkKind {
    Migration,
    /// Admitted until the fill ends, pauses or stalls. A fill that resumes, also under a new leader, runs without slots.
    Restripe,
    /// A repack in place. It gives up its slots while it is paused or stalled, and requests them again.
    Recode,
    /// An archive or release job.
    Job,
    Restore,
    /// Admitted until the file's shard repairs have ended, so that files regain their redundancy one after another.
    Repair,
    /// One call that repairs a member, so that a short catch-up does not wait for the end of a rebuild.
    CatchUp(ReplicaId),
    /// The calls of a seal, failover or other new epoch or generation for which no request waits.
    Configuration,
    /// The sweeps of the file's shards.
    Sweep,
}

enum Admission {
    Waiting {
        priority: CopyPriority,
        reason: WaitReason,
    },
    /// Waits for the next scan.
    Deferred,
    Admitted,
}

/// The work that has requested slots. The task keeps its tickets and permits in step with this.
#[derive(Default)]
pub struct Admissions(BTreeMap<WorkKind, Admission>);

impl Admissions {
    pub fn is_admitted(&self, kind: WorkKind) -> bool {
        matches!(self.0.get(&kind), Some(Admission::Admitted))
    }

    /// Returns whether `kind` holds slots or waits for them.
    pub fn uses_slots(&self, kind: WorkKind) -> bool {
        matches!(self.0.get(&kind), Some(Admission::Waiting { .. } | Admission::Admitted))
    }

    pub fn needs_request(&self, kind: WorkKind, new_priority: CopyPriority) -> bool {
        match self.0.get(&kind) {
            None => true,
            Some(Admission::Waiting { priority, .. }) => *priority != new_priority,
            Some(Admission::Deferred | Admission::Admitted) => false,
        }
    }

    /// Returns `None` once the work may begin.
    pub fn get_wait_reason(&self, kind: WorkKind) -> Option<WaitReason> {
        match self.0.get(&kind) {
            Some(Admission::Waiting { reason, .. }) => Some(reason.clone()),
            None | Some(Admission::Deferred) => Some(WaitReason::Queue),
            Some(Admission::Admitted) => None,
        }
    }

    /// Asks for the slots and the admission rate. [`Self::record_result`] gets the answer.
    pub(super) fn request_slots(&mut self, step: &mut Step, kind: WorkKind, request: SlotRequest) {
        let priority = request.priority;
        let is_paced = priority >= CopyPriority::Drain
            && match request.load {
                // While a large file that is being written waits, it adds to the bytes that must move.
                Load::LargeCopy => !step.has_writers,
                Load::SmallCopy { .. } => true,
                // Programs cause this work, so it must keep up with them.
                Load::Configuration | Load::Listing { .. } => false,
            };
        let is_deferrable =
            !matches!(kind, WorkKind::Restore | WorkKind::CatchUp(_) | WorkKind::Configuration);
        step.actions.push(Action::RequestSlots { kind, request, is_paced, is_deferrable });
        self.0.insert(kind, Admission::Waiting { priority, reason: WaitReason::Queue });
    }

    /// Holds or awaits the slots of `request`, and returns whether `kind` may start calls. Without targets it needs none.
    pub(super) fn admit_work(&mut self, step: &mut Step, kind: WorkKind, request: SlotRequest) -> bool {
        if request.targets.is_empty() {
            self.release_slots(kind);
            return true;
        }
        if self.needs_request(kind, request.priority) {
            self.request_slots(step, kind, request);
        }
        self.is_admitted(kind)
    }

    /// Releases the slots of each [`WorkKind::CatchUp`] whose replica is not in `replicas`.
    pub(super) fn retain_catch_ups(&mut self, replicas: &BTreeSet<ReplicaId>) {
        self.0.retain(|kind, _| !matches!(kind, WorkKind::CatchUp(replica) if !replicas.contains(replica)));
    }

    /// Counts work that is already running, even if its targets have no free slot.
    fn take_slots(&mut self, step: &mut Step, kind: WorkKind, request: SlotRequest) {
        step.actions.push(Action::TakeSlots { kind, request });
        self.0.insert(kind, Admission::Admitted);
    }

    /// Also cancels a request.
    pub fn release_slots(&mut self, kind: WorkKind) {
        self.0.remove(&kind);
    }

    pub fn record_result(&mut self, kind: WorkKind, is_admitted: bool) {
        self.0.insert(kind, if is_admitted { Admission::Admitted } else { Admission::Deferred });
    }

    pub fn end_deferrals(&mut self) {
        self.0.retain(|_, admission| !matches!(admission, Admission::Deferred));
    }
}

pub fn build_request(
    record: &FileRecord,
    priority: CopyPriority,
    targets: impl Iterator<Item = TargetId>,
) -> SlotRequest {
    SlotRequest {
        targets: targets.collect(),
        priority,
        load: if is_small_file(record) {
            Load::SmallCopy { size: record.stored_bytes }
        } else {
            Load::LargeCopy
        },
    }
}

impl Step<'_> {
    /// Returns why the running migration must not copy. Once it mirrors, finishing costs writers the least.
    pub(super) fn find_running_pause(&self) -> Option<WaitReason> {
        let pause = find_pause(&self.record.migration.as_ref()?.intent, self.are_migrations_paused);
        pause.filter(|_| is_copying(self.record))
    }
}

impl Reconciler {
    /// The reason is published after `plan_migration`, and must then be set again.
    pub(super) fn set_wait_reason(&mut self, reason: WaitReason) {
        self.migration.wait_reason = Some(reason);
    }

    /// Names the server for whose slots the request of the last step waits.
    pub(super) fn record_busy_server(&mut self, kind: WorkKind, server: ServerId) {
        let Some(Admission::Waiting { reason, .. }) = self.admissions.0.get_mut(&kind) else { return };
        let (reported_kind, pending) = match kind {
            WorkKind::Migration | WorkKind::Restripe => {
                (WorkKind::Migration, self.migration.wait_reason.as_mut())
            }
            kind => (kind, None),
        };
        let reported = pending.or(self.status.wait_reasons.get_mut(&reported_kind));
        *reason = WaitReason::Slots(server);
        if let Some(reported @ WaitReason::Queue) = reported {
            *reported = reason.clone();
        }
    }

    /// Plans to begin the migration, once its sources and destinations have slots.
    pub(super) fn admit_migration(
        &mut self,
        step: &mut Step,
        queued: Option<MigrationId>,
        intent: &MigrationIntent,
        MovePlan { moves, shard_moves, .. }: MovePlan,
    ) {
        let (record, admissions) = (step.record, &mut self.admissions);
        if admissions.needs_request(WorkKind::Migration, intent.get_priority()) {
            let targets = moves.iter().filter_map(|planned| {
                Some([record.find_object(planned.object)?.get_primary().target, planned.destination])
            });
            let shard_targets = shard_moves.iter().filter_map(|planned| {
                Some([record.find_shard(planned.shard)?.1.location.target, planned.destination])
            });
            let request =
                build_request(record, intent.get_priority(), targets.chain(shard_targets).flatten());
            admissions.request_slots(step, WorkKind::Migration, request);
        }
        if let Some(reason) = admissions.get_wait_reason(WorkKind::Migration) {
            return self.set_wait_reason(reason);
        }
        step.changes.push(FileChange::Migration(MigrationChange::Begin { queued, moves }));
        if !shard_moves.is_empty() {
            step.changes.push(FileChange::Shards(ShardChange::Move(shard_moves)));
        }
    }

    /// Returns whether the running migration is paused, and makes sure that it holds slots only if it is not.
    pub(super) fn apply_pause(&mut self, step: &mut Step, migration: &RunningMigration) -> bool {
        let (cluster, record) = (step.cluster, step.record);
        if let Some(pause) = step.find_running_pause() {
            self.report_drain_pause(step, &format!("migration {} waits because {pause}", migration.id));
            self.admissions.release_slots(WorkKind::Migration);
            self.migration.last_progress = step.now;
            self.set_wait_reason(pause);
            step.is_due(step.now + PAUSE_POLL_INTERVAL);
            return true;
        }
        let targets = || {
            let shards =
                record.list_moving_shards().map(|(shard, origin)| [origin.target, shard.location.target]);
            shards.chain(record.objects.iter().flat_map(|object| {
                object
                    .list_destinations()
                    .map(|destination| [object.get_primary().target, destination.target])
            }))
        };
        // It was resumed, or an earlier leader admitted it.
        if !self.admissions.is_admitted(WorkKind::Migration) {
            let request = build_request(record, migration.intent.get_priority(), targets().flatten());
            self.admissions.take_slots(step, WorkKind::Migration, request);
        }
        if let Some(target) = targets().flatten().find(|&target| !cluster.is_available(target)) {
            self.set_wait_reason(WaitReason::ServerUnavailable(cluster.get_server_id(target)));
        }
        false
    }

    fn report_drain_pause(&self, step: &mut Step, reason: &str) {
        let replicas = step.record.objects.iter().flat_map(|object| &object.replicas);
        let locations = step.record.list_shards().flat_map(|(_, shard)| shard.list_locations());
        let targets = replicas.map(|replica| replica.target).chain(locations.map(|location| location.target));
        super::migration::report_drain_blocker(step, &targets.collect::<Vec<_>>(), reason);
    }
}
