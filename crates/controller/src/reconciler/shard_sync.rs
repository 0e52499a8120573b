//! Keeps the syncs running that create, move, repair and sweep a file's shards.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stripefs_controller_state::command::shard::FinishedSync;
use stripefs_controller_state::record::{
    FileRecord, GroupRecord, ShardRecord, SyncReason, compute_coded_size,
};
use stripefs_layout::{BootTime, Epoch, Generation, ObjectId, ReplicaId, ShardId};
use stripefs_planning::shard_repairs::ShardFailure;
use stripefs_planning::shards::{compute_margin, shares_domain};
use stripefs_protocol::AccessMode;
use stripefs_protocol::coding::{ShardIdentity, SyncShard, SyncStatus};
use stripefs_protocol::defect::CodingDefect;
use stripefs_protocol::metadata::ServerState;
use stripefs_protocol::storage::{CopyPriority, StorageError};
use stripefs_rpc::CallError;

use super::admission::{WorkKind, build_request};
use super::catch_up::CALL_DURATION;
use super::{Backoff, CallResult, Event, Reconciler, Step};
use crate::routes::{build_route, describe_group};
use crate::scheduler::slots::{Load, SlotRequest};

const UNREADABLE_RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// Each sweeping shard calls every primary of its file. All shards of a wide file at once would stall the reads there.
const MAX_SWEEP_CALL_COUNT: usize = 16;

/// What distinguishes one sync of a shard from the others.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct SyncId {
    location: ReplicaId,
    fence: Generation,
    epoch: Epoch,
}

/// What the reconciler has learned about a shard's current sync.
#[derive(Default)]
pub struct ShardTracker {
    id: SyncId,
    /// The start of the call in flight.
    call_time: Option<BootTime>,
    backoff: Backoff,
    synced_objects: BTreeSet<ObjectId>,
    /// The last answer. With one, the location exists and has stored the fence.
    pub status: Option<SyncStatus>,
    failure: Option<ShardFailure>,
    /// A fragment was reported as damaged, perhaps after the sync had passed it.
    has_damage_report: bool,
    has_lost_ranges: bool,
    /// The objects with fragments that no disk supplies now. They are tried again at `retry_time`.
    unreadable_objects: BTreeSet<ObjectId>,
    retry_time: BootTime,
    /// Whether the last attempt of each of them has found lost bytes.
    has_lost_bytes: BTreeMap<ObjectId, bool>,
    /// By all syncs of this location.
    pub copied_bytes: u64,
}

#[derive(Default)]
pub struct ShardState {
    pub trackers: BTreeMap<ShardId, ShardTracker>,
    /// Until then finished syncs wait for the others.
    pub batch_end_time: Option<BootTime>,
    pub next_sweep_time: Option<BootTime>,
    pub filled_bytes_at_sweep: Option<u64>,
    /// Consecutive sweeps between which the running fill made no progress.
    pub stalled_sweep_count: u32,
    pub next_repack_time: BootTime,
    /// The last plan found no destination for a shard that must leave its location.
    pub is_repair_blocked: bool,
}

impl ShardTracker {
    fn covers_all_objects(&self, record: &FileRecord, group: &GroupRecord) -> bool {
        record.list_referring_objects(group).all(|object| self.synced_objects.contains(&object.id))
            || (CodingDefect::FinishPartialSync.is_injected() && !self.synced_objects.is_empty())
            || (CodingDefect::SkipFrozenObjects.is_injected() && group.is_frozen)
    }

    /// Returns why the shard needs another sync or location, if it does.
    pub(super) fn find_failure(
        &mut self,
        step: &Step,
        group: &GroupRecord,
        shard: &ShardRecord,
    ) -> Option<ShardFailure> {
        // Repeated reports must not keep a rebuild from reaching the damage.
        let is_rebuilding = shard.is_degraded() && !self.covers_all_objects(step.record, group);
        self.has_damage_report &= !self.has_lost_ranges;
        if self.has_damage_report && !is_rebuilding {
            self.failure = Some(ShardFailure::Incomplete);
        }
        self.failure
    }

    /// Returns the result of the shard's sync, if it covers every object.
    pub fn find_result(
        &self,
        record: &FileRecord,
        group: &GroupRecord,
        shard: &ShardRecord,
    ) -> Option<FinishedSync> {
        let status = self.status.as_ref().filter(|_| self.failure.is_none())?;
        let SyncStatus { stored_bytes, durable_counter, .. } = *status;
        (shard.sync? == SyncReason::Creation || self.covers_all_objects(record, group))
            .then_some(FinishedSync { shard: shard.id, fence: shard.fence, stored_bytes, durable_counter })
    }

    /// Returns whether the sync waits for fragments that no disk supplies.
    pub fn lacks_readable_source(&self) -> bool {
        self.has_lost_bytes.keys().any(|object| !self.synced_objects.contains(object))
    }

    pub fn is_full(&self) -> bool {
        self.failure == Some(ShardFailure::Full)
    }

    pub fn is_answer_expected(&self) -> bool {
        self.call_time.is_some() && self.backoff.failure_count == 0
    }
}

impl ShardState {
    /// Forgets what was learned about syncs that were replaced.
    pub fn track_syncs(&mut self, record: &FileRecord) {
        for (_, shard) in record.list_shards() {
            let id = SyncId { location: shard.location.replica, fence: shard.fence, epoch: shard.epoch };
            let tracker = self.trackers.entry(shard.id).or_default();
            if tracker.id != id {
                let copied_bytes = if tracker.id.location == id.location { tracker.copied_bytes } else { 0 };
                let previous =
                    std::mem::replace(tracker, ShardTracker { id, copied_bytes, ..ShardTracker::default() });
                if CodingDefect::KeepSyncProgress.is_injected() {
                    tracker.synced_objects = previous.synced_objects;
                }
            }
            tracker.has_lost_ranges &= shard.sync.is_some();
        }
        if self.trackers.len() > record.list_shards().count() {
            self.trackers.retain(|&id, _| record.find_shard(id).is_some());
        }
    }

    /// Returns whether syncs cannot end although they have found no lost byte, so that the data needs new codewords.
    pub fn needs_repack(&self) -> bool {
        let mut outcomes = self.trackers.values().flat_map(|tracker| {
            tracker.has_lost_bytes.iter().filter(|(object, _)| !tracker.synced_objects.contains(object))
        });
        outcomes.clone().next().is_some() && outcomes.all(|(_, has_lost_bytes)| !has_lost_bytes)
    }

    pub fn record_damage(&mut self, shard: ShardId) {
        self.trackers.entry(shard).and_modify(|tracker| tracker.has_damage_report = true);
    }
}

/// Returns whether the running migration decides when and how fast `shard` copies.
fn is_migrating(step: &Step, group: &GroupRecord, shard: &ShardRecord) -> bool {
    // A drain must not wait for the end of a back-off, so the origin takes its destination's fragments.
    let frees_destination = shard.is_move_suspended()
        && shard.sources.iter().any(|source| step.cluster.is_draining(source.target));
    shard.movement.is_some()
        && !frees_destination
        && !shard.is_degraded()
        && !shares_domain(step.cluster, group, shard)
}

/// Orders repairs by how many more failures their groups survive. An object with one of two copies has a margin of 0 too.
fn choose_repair_rank(step: &Step, group: &GroupRecord) -> CopyPriority {
    match compute_margin(group, |target| step.cluster.is_reachable(target)) {
        ..0 => CopyPriority::Forced,
        0 => CopyPriority::Repair,
        1.. => CopyPriority::Restore,
    }
}

impl Reconciler {
    /// Returns whether the repairs, and whether the sweeps, have their slots. A migration has its own.
    fn admit_syncs(&mut self, step: &mut Step) -> (bool, bool) {
        let (record, cluster, now) = (step.record, step.cluster, step.now);
        let can_proceed = |&(group, shard): &(&GroupRecord, &ShardRecord)| {
            let tracker = &self.shards.trackers[&shard.id];
            // A sync that cannot proceed delays no other file.
            shard.sync >= Some(SyncReason::Sweep)
                && !is_migrating(step, group, shard)
                && cluster.is_reachable(shard.location.target)
                && (tracker.call_time.is_some() || now >= tracker.backoff.next_attempt)
                && self.list_listable_objects(record, group, tracker).next().is_some()
        };
        let (repairs, sweeps): (Vec<_>, Vec<_>) = record
            .list_live_shards()
            .filter(can_proceed)
            .partition(|(_, shard)| shard.sync >= Some(SyncReason::Move));
        let rank = repairs.iter().map(|(group, _)| choose_repair_rank(step, group)).min();
        let targets = repairs.iter().map(|(_, shard)| shard.location.target);
        let repair_request = build_request(record, rank.unwrap_or(CopyPriority::Repair), targets);
        let targets = sweeps.iter().map(|(_, shard)| shard.location.target);
        let sweep_request = SlotRequest {
            targets: targets.filter(|&target| cluster.is_available(target)).collect(),
            priority: CopyPriority::Rebalance,
            load: Load::Listing { object_count: record.objects.len() },
        };
        (
            self.admissions.admit_work(step, WorkKind::Repair, repair_request) && rank.is_some(),
            self.admissions.admit_work(step, WorkKind::Sweep, sweep_request),
        )
    }

    /// Returns the unsynced objects whose primaries can list their references.
    fn list_listable_objects<'a>(
        &'a self,
        record: &'a FileRecord,
        group: &GroupRecord,
        tracker: &'a ShardTracker,
    ) -> impl Iterator<Item = ObjectId> + use<'a> {
        let objects = record.list_referring_objects(group).filter(|object| {
            let committed = self.objects[&object.id].configure.get_committed_generation();
            !tracker.synced_objects.contains(&object.id)
                && !tracker.unreadable_objects.contains(&object.id)
                && object.is_activated
                && (object.get_primary().is_complete || CodingDefect::ListWhileIncomplete.is_injected())
                && (committed.max(record.confirmed_generation) >= record.generation
                    || CodingDefect::ListBeforeFence.is_injected())
        });
        objects.map(|object| object.id)
    }

    pub(super) fn start_sync_calls(&mut self, step: &mut Step) {
        let (cluster, record) = (step.cluster, step.record);
        for tracker in self.shards.trackers.values_mut() {
            if !tracker.unreadable_objects.is_empty() && step.is_due(tracker.retry_time) {
                tracker.unreadable_objects.clear();
            }
        }
        let (are_repairs_admitted, are_sweeps_admitted) = self.admit_syncs(step);
        let intent = record.migration.as_ref().map(|migration| &migration.intent);
        let may_migrate =
            step.find_running_pause().is_none() && !self.migration.hot_file.copy_mode.is_stopped;
        let is_sweeping = |(_, shard): &(_, &ShardRecord)| {
            shard.sync == Some(SyncReason::Sweep) && self.shards.trackers[&shard.id].is_answer_expected()
        };
        let mut sweep_call_count = record.list_live_shards().filter(is_sweeping).count();
        for (group, shard) in record.list_live_shards() {
            let Some(reason) = shard.sync.filter(|_| cluster.is_reachable(shard.location.target)) else {
                continue;
            };
            let tracker = &self.shards.trackers[&shard.id];
            let is_first = tracker.status.is_none();
            // A writer that is waiting for the layout would not find the location.
            step.is_unsettled |=
                is_first && reason != SyncReason::Sweep && tracker.backoff.failure_count == 0;
            if tracker.find_result(record, group, shard).is_some()
                || tracker.call_time.is_some()
                || (reason == SyncReason::Sweep && sweep_call_count >= MAX_SWEEP_CALL_COUNT)
                || !step.is_due(tracker.backoff.next_attempt)
            {
                continue;
            }
            let has_objects = record.list_referring_objects(group).next().is_some();
            let lacks_fragments = tracker.status.as_ref().is_some_and(|status| status.missing_bytes > 0);
            let (priority, may_copy) = match intent.filter(|_| is_migrating(step, group, shard)) {
                Some(intent) => (intent.get_priority(), may_migrate),
                None if reason >= SyncReason::Move => (CopyPriority::Repair, are_repairs_admitted),
                None if lacks_fragments => (CopyPriority::Repair, are_sweeps_admitted),
                None => (CopyPriority::Rebalance, are_sweeps_admitted),
            };
            let mut objects = if may_copy {
                self.list_listable_objects(record, group, tracker).collect()
            } else {
                Vec::new()
            };
            // Any other first call creates a location, or stores a fence, for which a writer may wait.
            let is_urgent = is_first && (reason != SyncReason::Sweep || !has_objects);
            if objects.is_empty() && !is_urgent {
                continue;
            }
            sweep_call_count += usize::from(reason == SyncReason::Sweep);
            objects.retain(|_| !is_first);
            let objects = objects.into_iter().filter_map(|id| record.find_object(id));
            let call = SyncShard {
                identity: ShardIdentity { shard: shard.id, file: step.file, group: group.shards[0].id },
                group: describe_group(cluster, record, group),
                omits_disks: group.shards.iter().flat_map(ShardRecord::list_locations).any(|location| {
                    cluster.is_lost(location.target)
                        && cluster.get_server(location.target).record.state != ServerState::Removed
                }),
                // A location that vanishes later takes the synced objects with it, so it needs a new sync.
                create: is_first.then_some(step.last_epoch),
                capability: step.capability_key.sign_capability(
                    step.file,
                    record.generation,
                    AccessMode::Read,
                ),
                objects: objects.map(|object| build_route(cluster, object)).collect(),
                referring_objects: record.list_referring_objects(group).map(|object| object.id).collect(),
                priority,
                bandwidth_limit: compute_bandwidth_share(step, group, shard),
                duration: if is_first { Duration::ZERO } else { CALL_DURATION },
            };
            let address = cluster.get_server(shard.location.target).record.address;
            let (sync, shard) = (tracker.id, shard.id);
            step.call_storage(address, call, move |result| Event::Sync { shard, sync, result });
            self.shards.trackers.entry(shard).and_modify(|tracker| tracker.call_time = Some(step.now));
        }
    }

    pub(super) fn handle_sync_result(
        &mut self,
        record: &FileRecord,
        (id, sync): (ShardId, SyncId),
        result: CallResult<SyncStatus>,
        now: BootTime,
    ) {
        let Some(tracker) = self.shards.trackers.get_mut(&id).filter(|tracker| tracker.id == sync) else {
            return;
        };
        let Some((group, shard)) = record.find_shard(id) else { return };
        let call_time = tracker.call_time.take().unwrap_or(now);
        let mut status = match result {
            Ok(status) => status,
            Err(error) => {
                tracing::debug!(file = %self.file, shard = %id, %error, "cannot sync");
                tracker.backoff.record_failure(now);
                tracker.failure = match error {
                    CallError::Service(StorageError::NoSpace) => tracker.failure.or(Some(ShardFailure::Full)),
                    CallError::Service(StorageError::MissingReplica(replica)) if replica == sync.location => {
                        Some(ShardFailure::Incomplete)
                    }
                    _ => tracker.failure,
                };
                return;
            }
        };
        tracker.failure.take_if(|failure| *failure == ShardFailure::Full);
        tracker.copied_bytes = tracker.copied_bytes.saturating_add(status.copied_bytes);
        let synced_count = tracker.synced_objects.len();
        tracker.synced_objects.extend(status.synced_objects.drain(..));
        if tracker.status.is_none() || tracker.synced_objects.len() > synced_count || status.copied_bytes > 0
        {
            (tracker.backoff, self.last_activity) = (Backoff::default(), now);
            if shard.movement.is_some() {
                self.migration.last_progress = now;
            }
        } else if now - call_time < CALL_DURATION / 2 {
            // A long listing or a limited copy may report nothing either, but it uses the whole duration.
            tracker.backoff.record_failure(now);
        }
        // The location has forgotten earlier listings, during a long pause or with a reply that was lost.
        if status.lacks_listings
            && record.list_referring_objects(group).all(|object| tracker.synced_objects.contains(&object.id))
        {
            tracker.synced_objects.clear();
        }
        for object in status.unavailable_objects.drain(..) {
            self.objects.entry(object).and_modify(|tracker| tracker.configure.is_requested = true);
        }
        tracker.has_lost_ranges |= !status.lost_ranges.is_empty() || !status.undecodable_objects.is_empty();
        for object in status.undecodable_objects.drain(..) {
            tracker.unreadable_objects.insert(object);
            tracker.has_lost_bytes.insert(object, false);
            tracker.retry_time = now + UNREADABLE_RETRY_INTERVAL;
        }
        for (object, range) in status.lost_ranges.drain(..) {
            if !tracker.synced_objects.contains(&object) {
                tracker.unreadable_objects.insert(object);
                tracker.has_lost_bytes.insert(object, true);
                tracker.retry_time = now + UNREADABLE_RETRY_INTERVAL;
            }
            self.objects.entry(object).and_modify(|tracker| tracker.damage.add_range(range));
        }
        tracker.status = Some(status);
    }
}

/// Returns the part of the running migration's limit that `shard` gets. The limit counts the file's bytes, without
/// parity, and does not delay an abort or a rebuild.
fn compute_bandwidth_share(step: &Step, group: &GroupRecord, shard: &ShardRecord) -> Option<u64> {
    let record = step.record;
    let limit = record.migration.as_ref()?.intent.bandwidth_limit;
    let limit = limit.filter(|_| is_migrating(step, group, shard) && shard.get_origin().is_some())?;
    let copying_count = record.list_moving_shards().filter(|(shard, _)| shard.sync.is_some()).count() as u64;
    Some((compute_coded_size(group.geometry, limit) / copying_count.max(1)).clamp(1, limit.max(1)))
}
