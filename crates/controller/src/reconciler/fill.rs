//! Keeps the fill of a backed file running, and frees the objects that it leaves behind.

use std::time::Duration;

use stripefs_controller_state::command::file::FileChange;
use stripefs_controller_state::command::pause::find_pause;
use stripefs_controller_state::migration::backing::BackingChange;
use stripefs_controller_state::record::freed::FreedObject;
use stripefs_controller_state::record::{FileRecord, MigrationIntent, ObjectRecord, SourceRecord};
use stripefs_layout::{BootTime, Epoch, Generation, ObjectId, TargetId};
use stripefs_planning::cluster::TICK_INTERVAL;
use stripefs_planning::failover::is_object_lost;
use stripefs_protocol::backing::{
    Backing, BackingSource, FillObject, FillStatus, FrozenLayout, FrozenObject,
};
use stripefs_protocol::metadata::{Erasures, WaitReason};
use stripefs_protocol::storage::{CopyPriority, StorageError};
use stripefs_rpc::CallError;

use super::fill_counts::CountState;
use super::{Backoff, CallResult, Event, ObjectTracker, Reconciler, Step};

/// Progress is reported, and limits apply, at this interval.
pub(super) const CALL_DURATION: Duration = Duration::from_millis(500);
const MAX_DELAY_AFTER_CONFIGURE: Duration = Duration::from_millis(100);
/// After its calls have failed for this long, the fill stops waiting for usable shards. That outlasts
/// a writer's avoidance of a target that has failed.
pub(super) const CODED_FILL_TIMEOUT: Duration = Duration::from_secs(15);
pub(super) const INLINE_PERIOD: Duration = Duration::from_secs(60);
/// Bounds the size of the command that frees objects.
const MAX_RECORDED_ENTRY_COUNT: usize = 16_384;

#[derive(Default)]
pub struct FillState {
    is_in_flight: bool,
    pub counts: CountState,
    backoff: Backoff,
    /// An object is backed at most once, so it stays finished within an epoch.
    status: FillStatus,
    /// Why the source failed the last call.
    pub source_error: Option<StorageError>,
    /// The call in flight began before the source may have been repaired.
    is_outdated: bool,
    /// Until then the calls permit inline data.
    inline_end: BootTime,
    /// The first of the consecutive failures.
    failure_start: Option<BootTime>,
    /// The result of [`list_unavailable_sources`] when the primary was last sent its routes.
    unavailable_sources: Vec<(TargetId, bool)>,
}

impl FillState {
    /// The last call may have failed for lack of the backing, which a `Configure` describes.
    pub fn record_configuration(&mut self, now: BootTime) {
        self.backoff.next_attempt = self.backoff.next_attempt.min(now + MAX_DELAY_AFTER_CONFIGURE);
    }

    /// The new history may be from a disk that has lost its last fills.
    pub fn start_epoch(&mut self) {
        self.status.is_finished = false;
        self.counts.restart_map();
    }

    pub fn forget_failures(&mut self) {
        (self.source_error, self.backoff, self.is_outdated) = (None, Backoff::default(), self.is_in_flight);
        self.failure_start = None;
    }

    pub fn is_finished(&self) -> bool {
        self.status.is_finished
    }
}

/// Returns what `object` needs to read its unfilled bytes.
pub(super) fn describe_backing(step: &Step, object: &ObjectRecord) -> Option<Box<Backing>> {
    let backing = step.record.backing.as_ref().filter(|_| object.freeze.is_none())?;
    let source = match &backing.source {
        SourceRecord::Archive(copy) => {
            BackingSource::Archive(*copy, crate::archive::list_relays(step.cluster, object.id))
        }
        SourceRecord::Import(file) => BackingSource::Import(file.clone()),
        SourceRecord::Objects { layout, overflow } => BackingSource::Objects(FrozenLayout {
            layout: layout.clone(),
            objects: step
                .record
                .objects
                .iter()
                .filter_map(|object| describe_frozen_object(step, object))
                .collect(),
            overflow: overflow.clone(),
        }),
    };

    Some(Box::new(Backing { stripe: object.stripe, source }))
}

/// A standby may hold the only intact copy of some bytes, so it is listed too.
fn describe_frozen_object(step: &Step, object: &ObjectRecord) -> Option<FrozenObject> {
    let (cluster, sequence) = (step.cluster, object.freeze?.sequence);
    let is_history_lost = crate::routes::is_history_lost(cluster, object);
    let replicas = object.list_copies().chain(object.list_standbys());
    let mut replicas: Vec<_> = replicas.filter(|replica| !cluster.is_lost(replica.target)).collect();
    replicas.sort_by_key(|replica| (!cluster.is_available(replica.target), !replica.is_complete));
    let replicas = replicas.into_iter().map(|replica| cluster.get_location(replica)).collect();
    Some(FrozenObject { is_history_lost, object: object.id, sequence, replicas })
}

/// Returns the unavailable targets of the frozen objects and of all shards, each with whether it is lost.
fn list_unavailable_sources(step: &Step) -> Vec<(TargetId, bool)> {
    let frozen = step.record.objects.iter().filter(|object| object.freeze.is_some());
    let replicas = frozen.flat_map(|object| &object.replicas).map(|replica| replica.target);
    let shards = step
        .record
        .list_shards()
        .flat_map(|(_, shard)| shard.list_locations())
        .map(|location| location.target);
    let unavailable = replicas.chain(shards).filter(|&target| !step.cluster.is_available(target));
    unavailable.map(|target| (target, step.cluster.is_lost(target))).collect()
}

impl Reconciler {
    pub(super) fn list_unfilled_objects<'a>(&self, record: &'a FileRecord) -> Vec<&'a ObjectRecord> {
        let is_filled =
            |id: ObjectId| self.objects.get(&id).is_some_and(|tracker| tracker.fill.status.is_finished);
        record.list_current_objects().filter(|object| !is_filled(object.id)).collect()
    }

    /// A fill cannot be aborted, so it never pauses while a repair waits for its end.
    pub(super) fn find_fill_pause(&self, step: &Step) -> Option<WaitReason> {
        let pause = find_pause(&step.record.get_fill()?.intent, step.are_migrations_paused);
        pause.filter(|_| !self.shards.is_repair_blocked)
    }

    pub(super) fn get_fill_priority(&self, intent: &MigrationIntent) -> CopyPriority {
        if self.shards.is_repair_blocked { CopyPriority::Repair } else { intent.get_priority() }
    }

    /// Returns whether the fill has an object that does more than wait or retry a failure.
    pub(super) fn can_fill_proceed(&self, step: &Step) -> bool {
        self.list_unfilled_objects(step.record).into_iter().any(|object| {
            let state = &self.objects[&object.id].fill;
            object.is_activated
                && object.get_primary().is_complete
                && state.source_error.is_none()
                && state.failure_start.is_none_or(|start| step.now - start < CODED_FILL_TIMEOUT)
        })
    }

    pub(super) fn plan_backing_removal(&mut self, step: &mut Step) {
        let record = step.record;
        let are_frozen_objects_read = record.are_frozen_objects_read();
        if record.get_fill().is_some() && self.list_unfilled_objects(record).is_empty() {
            if !self.awaits_final_probe(step) {
                step.changes.push(FileChange::Backing(BackingChange::FinishFill));
            }
        } else if self.can_finish_map(step) {
            step.changes.push(FileChange::Backing(BackingChange::FinishMap));
        } else if let Some(generation) = record.get_freeze_generation().filter(|_| !are_frozen_objects_read) {
            // Once freed, the objects could no longer be made to refuse older generations.
            if step.has_frozen_lock || record.confirmed_generation < generation {
                step.is_due(step.now + TICK_INTERVAL);
            } else {
                self.plan_object_release(step, generation);
            }
        }
    }

    /// Frees the frozen objects that have reported their writes in `freeze_generation` or later.
    fn plan_object_release(&mut self, step: &mut Step, freeze_generation: Generation) {
        let (mut objects, mut entry_count) = (Vec::new(), 0);
        let may_query = step.now >= self.generation.next_write_query_time;
        self.generation.freed_generation = Some(freeze_generation);
        let frozen_objects = step.record.objects.iter().filter(|object| object.freeze.is_some());
        let last_frozen_object = frozen_objects.clone().map(|object| object.id).max();
        for object in frozen_objects {
            let state = &mut self.get_tracker(object).configure;
            let status = state.status.as_ref().filter(|(generation, _)| *generation >= freeze_generation);
            let record = status.and_then(|(_, status)| {
                let ((writes, holes), truncates) =
                    (status.writes.clone()?, status.attributes.truncates.clone());
                let erasures =
                    Erasures { freeze_generation, last_frozen_object: last_frozen_object?, truncates, holes };
                Some(FreedObject { writes, erasures })
            });
            if record.is_none() && !is_object_lost(step.cluster, object) {
                if may_query {
                    state.is_requested = true;
                    self.generation.next_write_query_time = step.now + TICK_INTERVAL;
                }
                step.is_due(self.generation.next_write_query_time);
                continue;
            }
            entry_count += record
                .as_ref()
                .map_or(0, |record| record.writes.count_writers() + record.erasures.holes.ranges.len());
            objects.push((object.id, record));
            if entry_count >= MAX_RECORDED_ENTRY_COUNT {
                break;
            }
        }
        if !objects.is_empty() {
            step.changes.push(FileChange::Backing(BackingChange::FreeObjects(objects)));
        }
    }

    pub(super) fn start_fill_calls(&mut self, step: &mut Step) {
        let (record, is_admitted) = (step.record, self.admit_restore(step));
        let Some((fill, generation)) = record.get_fill().and_then(|fill| Some((fill, fill.swap_generation?)))
        else {
            return self.status.fill_progress = Default::default();
        };
        let trackers = record.list_current_objects().filter_map(|object| self.objects.get(&object.id));
        let (filled_bytes, total_bytes) = (
            trackers.map(|tracker| tracker.fill.status.stored_bytes).sum::<u64>(),
            record.estimate_fill_bytes(),
        );
        self.status.fill_progress.record_bytes(step.now, filled_bytes.min(total_bytes), total_bytes);
        let unavailable_sources = list_unavailable_sources(step);
        // A new leader must learn how much of a paused fill's reservation is written.
        for object in record.list_current_objects() {
            let ObjectTracker { configure: state, fill, .. } = self.get_tracker(object);
            // The loss or return of a disk raises no generation. Unlike a request, this flag outlasts a call in flight.
            state.needs_label |=
                std::mem::replace(&mut fill.unavailable_sources, unavailable_sources.clone())
                    != unavailable_sources;
            if state.status.is_none() && !std::mem::replace(&mut state.is_requested, true) {
                step.is_due(step.now + TICK_INTERVAL);
            }
        }
        if self.progress.committed_generation < generation {
            return;
        }
        self.start_count_calls(step, generation);
        if self.find_fill_pause(step).is_some() {
            return;
        }
        let objects = self.list_unfilled_objects(record);
        let ignores_limit = self.shards.is_repair_blocked;
        let bandwidth_limit = fill.intent.bandwidth_limit.filter(|_| !ignores_limit);
        let bandwidth_limit = bandwidth_limit.map(|limit| (limit / objects.len().max(1) as u64).max(1));
        let priority = self.get_fill_priority(&fill.intent);
        for object in
            objects.into_iter().filter(|object| object.is_activated && object.get_primary().is_complete)
        {
            let state = &mut self.get_tracker(object).fill;
            if state.is_in_flight
                || !(is_admitted || state.source_error.is_some())
                || !step.is_due(state.backoff.next_attempt)
            {
                continue;
            }
            state.is_in_flight = true;
            if state.failure_start.is_some_and(|start| step.now - start >= CODED_FILL_TIMEOUT) {
                state.inline_end = step.now + INLINE_PERIOD;
            }
            let primary = step.cluster.get_location(object.get_primary());
            let call = FillObject {
                primary,
                generation,
                priority,
                bandwidth_limit,
                duration: CALL_DURATION,
                permits_inline: step.now < state.inline_end,
            };
            let (object, epoch) = (object.id, object.get_epoch());
            step.call_storage(primary.address, call, move |result| Event::Fill { object, epoch, result });
        }
    }

    pub(super) fn handle_fill_result(
        &mut self,
        object: &ObjectRecord,
        epoch: Epoch,
        result: CallResult<FillStatus>,
        now: BootTime,
    ) {
        let file = self.file;
        if let Ok(status) = &result {
            self.space.sizes.record_measurement(object.id, status.stored_bytes, status.coded_bytes);
        }
        let tracker = self.get_tracker(object);
        tracker.fill.is_in_flight = false;
        if std::mem::take(&mut tracker.fill.is_outdated) && result.is_err() {
            return;
        }
        tracker.fill.failure_start = result.is_err().then(|| tracker.fill.failure_start.unwrap_or(now));
        tracker.fill.source_error = match &result {
            Err(CallError::Service(
                error @ (StorageError::BackingLost { .. } | StorageError::Archive(_)),
            )) => Some(error.clone()),
            _ => None,
        };
        match result {
            Ok(mut status) => {
                status.is_finished &= epoch == object.get_epoch();
                (tracker.fill.status, tracker.fill.backoff) = (status, Backoff::default())
            }
            Err(error) => {
                tracing::debug!(%file, object = %object.id, %error, "cannot fill");
                tracker.fill.backoff.record_failure(now);
                match error {
                    CallError::Service(StorageError::BackingLost { range, .. }) => {
                        tracker.damage.add_range(range)
                    }
                    CallError::Service(StorageError::Archive(_)) => {}
                    // The answer to a `Configure` shows what the primary lacks.
                    _ => tracker.configure.is_requested = true,
                }
            }
        }
    }
}
