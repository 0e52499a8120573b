//! Gets a migration its slots, holds it while it is paused, and reports why it waits.

use std::time::Duration;

use futures::FutureExt;
use futures::future::{AbortHandle, Aborted, abortable};
use stripefs_controller_state::command::file::FileChange;
use stripefs_controller_state::command::pause::find_pause;
use stripefs_controller_state::command::shard::ShardChange;
use stripefs_controller_state::migration::MigrationChange;
use stripefs_controller_state::migration::activate::is_copying;
use stripefs_controller_state::record::{FileRecord, MigrationIntent, RunningMigration};
use stripefs_layout::{MigrationId, TargetId};
use stripefs_planning::moves::{MovePlan, is_small_file};
use stripefs_protocol::metadata::WaitReason;
use stripefs_protocol::storage::CopyPriority;
use tokio::sync::OwnedSemaphorePermit;

use super::{Event, Reconciler, Step};
use crate::scheduler::slots::{SlotPermit, SlotRequest};

/// At this interval a file that is far back in a target's queue gives up its position in a full scan window,
/// so that the scan reaches the files of other targets. Its next pass finds the file again.
const DEFERRAL_INTERVAL: Duration = Duration::from_secs(1);
const MAX_QUEUE_POSITION: usize = 128;
const PAUSE_POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub enum Admission {
    #[default]
    Unrequested,
    Waiting(SlotWait),
    /// Waits for the next scan.
    Deferred,
    Admitted(#[expect(dead_code, reason = "dropping it releases the slots")] SlotPermit),
}

pub struct SlotWait {
    priority: CopyPriority,
    reason: WaitReason,
    abort_handle: AbortHandle,
}

impl Drop for SlotWait {
    fn drop(&mut self) {
        self.abort_handle.abort();
    }
}

impl Admission {
    pub fn is_admitted(&self) -> bool {
        matches!(self, Self::Admitted(_))
    }

    pub fn needs_request(&self, priority: CopyPriority) -> bool {
        match self {
            Self::Unrequested => true,
            Self::Waiting(wait) => wait.priority != priority,
            Self::Deferred | Self::Admitted(_) => false,
        }
    }

    /// Returns `None` once the migration may begin.
    pub fn get_wait_reason(&self) -> Option<WaitReason> {
        match self {
            Self::Waiting(wait) => Some(wait.reason.clone()),
            Self::Unrequested | Self::Deferred => Some(WaitReason::Queue),
            Self::Admitted(_) => None,
        }
    }

    /// Waits for the slots and the admission rate, and passes the result to [`Self::receive_slots`] as an event.
    pub(super) fn request_slots(
        &mut self,
        step: &mut Step,
        request: SlotRequest,
        scan_permit: Option<&OwnedSemaphorePermit>,
        create_event: fn(Result<Option<SlotPermit>, Aborted>) -> Event,
    ) {
        let (controller, priority) = (step.controller.clone(), request.priority);
        // While a large file that is being written waits, it adds to the bytes that must move.
        let is_paced = priority >= CopyPriority::Drain && (request.is_small() || !step.has_writers);
        let mut ticket = controller.slots.request_slots(request);
        let busy_server = ticket.busy_target.map(|target| step.cluster.get_server_id(target));
        let window = scan_permit.map(|permit| permit.semaphore().clone());
        let (wait, abort_handle) = abortable(async move {
            let runtime = &controller.runtime;
            let permit = loop {
                if let Ok(permit) =
                    runtime.run_with_timeout(DEFERRAL_INTERVAL, ticket.wait_for_permit()).await
                {
                    break permit;
                } else if window.as_ref().is_some_and(|window| window.available_permits() == 0)
                    && ticket.is_behind(MAX_QUEUE_POSITION)
                {
                    return None;
                }
            };
            if is_paced {
                controller.pacer.wait_for_admission(runtime, priority).await;
            }
            Some(permit)
        });
        step.calls.push(wait.map(create_event).boxed());
        let reason = busy_server.map_or(WaitReason::Queue, WaitReason::Slots);
        *self = Self::Waiting(SlotWait { priority, reason, abort_handle });
    }

    pub fn receive_slots(&mut self, result: Result<Option<SlotPermit>, Aborted>) {
        if let Ok(permit) = result {
            *self = permit.map_or(Self::Deferred, Self::Admitted);
        }
    }

    pub fn end_deferral(&mut self) {
        if matches!(self, Self::Deferred) {
            *self = Self::Unrequested;
        }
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
        small_size: is_small_file(record).then_some(record.stored_bytes),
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

    /// Plans to begin the migration, once its sources and destinations have slots.
    pub(super) fn admit_migration(
        &mut self,
        step: &mut Step,
        queued: Option<MigrationId>,
        intent: &MigrationIntent,
        MovePlan { moves, shard_moves, .. }: MovePlan,
    ) {
        let (record, admission) = (step.record, &mut self.migration.admission);
        if admission.needs_request(intent.get_priority()) {
            let targets = moves.iter().filter_map(|planned| {
                Some([record.find_object(planned.object)?.get_primary().target, planned.destination])
            });
            let shard_targets = shard_moves.iter().filter_map(|planned| {
                Some([record.find_shard(planned.shard)?.1.location.target, planned.destination])
            });
            let request =
                build_request(record, intent.get_priority(), targets.chain(shard_targets).flatten());
            admission.request_slots(step, request, self.scan_permit.as_ref(), Event::MigrationSlots);
        }
        if let Some(reason) = admission.get_wait_reason() {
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
            (self.migration.admission, self.migration.last_progress) = (Admission::Unrequested, step.now);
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
        if !self.migration.admission.is_admitted() {
            let request = build_request(record, migration.intent.get_priority(), targets().flatten());
            self.migration.admission = Admission::Admitted(step.controller.slots.take_slots(request));
        }
        if let Some(target) = targets().flatten().find(|&target| !cluster.is_available(target)) {
            self.set_wait_reason(WaitReason::ServerUnavailable(cluster.get_server_id(target)));
        }
        false
    }

    fn report_drain_pause(&self, step: &Step, reason: &str) {
        let replicas = step.record.objects.iter().flat_map(|object| &object.replicas);
        let locations = step.record.list_shards().flat_map(|(_, shard)| shard.list_locations());
        let targets = replicas.map(|replica| replica.target).chain(locations.map(|location| location.target));
        super::migration::report_drain_blocker(step, &targets.collect::<Vec<_>>(), reason);
    }
}
