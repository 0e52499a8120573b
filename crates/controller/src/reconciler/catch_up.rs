//! Keeps the copies running that repair members and fill migration destinations.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use stripefs_controller_state::migration::mirror::list_unmirrored_destinations;
use stripefs_controller_state::record::{ObjectRecord, Replica};
use stripefs_layout::{BootTime, Epoch, Generation, ReplicaId};
use stripefs_planning::cluster::ClusterMap;
use stripefs_planning::copy_progress::CopyProgress;
use stripefs_planning::moves::is_small_file;
use stripefs_protocol::object::ReplicaLocation;
use stripefs_protocol::storage::{CatchUp, CatchUpStatus, CopyPriority, StorageError};
use stripefs_rpc::CallError;

use super::admission::{WorkKind, build_request};
use super::failure_reports::FailureKind;
use super::{Backoff, CallResult, Event, ObjectTracker, Reconciler, Step};

/// Progress is reported, and priorities and limits apply, at this interval.
pub const CALL_DURATION: Duration = Duration::from_millis(500);
/// A destination that is ready renews its subscription at this interval until the others are ready too.
const RENEWAL_INTERVAL: Duration = Duration::from_millis(500);
/// The delay grows while the size stays the same, so that idle open files add little load to an outage.
const SIZE_QUERY_BACKOFF: stripefs_flow::Backoff =
    stripefs_flow::Backoff::new(Duration::from_secs(1), Duration::from_secs(32));
/// After this many consecutive failures to reach each other, a destination is given up.
const MAX_UNREACHABLE_COUNT: u32 = 3;
const MAX_FRUITLESS_PASS_COUNT: u32 = 3;

#[derive(Default)]
pub struct CopyState {
    is_in_flight: bool,
    has_bandwidth_limit: bool,
    backoff: Backoff,
    unreachable_count: u32,
    complete_epoch: Option<Epoch>,
    /// How many consecutive passes had every replica as a source, met no error, and left the member incomplete.
    pub no_progress_pass_count: u32,
    /// The last call of this epoch has copied bytes.
    pub is_progressing: bool,
    /// The last call failed although every replica was a source.
    pub lacks_intact_source: bool,
    /// The sealed generation in which the current or last pass began, and whether a pass is unfinished.
    sealed_generation: Option<Generation>,
    is_within_pass: bool,
    pub progress: CopyProgress,
    /// `None` before the first answer.
    pub stored_bytes: Option<u64>,
    /// The call in flight has no sources, and only asks for `stored_bytes`.
    is_size_query: bool,
    next_size_query: BootTime,
    unchanged_size_count: u32,
    has_all_sources: bool,
    /// `CatchUp::stores_damage` of the call in flight, and of the last one that has ended.
    stores_damage: bool,
    has_stored_damage: bool,
}

impl CopyState {
    pub fn start_epoch(&mut self) {
        (self.backoff, self.unreachable_count, self.no_progress_pass_count) = (Backoff::default(), 0, 0);
        (self.lacks_intact_source, self.has_all_sources, self.is_progressing) = (false, false, false);
    }

    pub fn has_copied_sealed(&self, generation: Generation) -> bool {
        self.progress.is_ready && !self.is_within_pass && self.sealed_generation == Some(generation)
    }

    pub fn has_exhausted_sources(&self) -> bool {
        self.no_progress_pass_count >= MAX_FRUITLESS_PASS_COUNT || self.lacks_intact_source
    }

    /// Returns whether the member has every intact byte, and has stored the others as corrupt.
    pub fn has_copied_damage(&self) -> bool {
        self.has_exhausted_sources() && self.has_stored_damage
    }

    pub fn is_complete_in(&self, epoch: Epoch) -> bool {
        self.complete_epoch == Some(epoch)
    }
}

/// Returns whether a replacement should wait for the replica that it stands in for, rather than copy.
fn awaits_standby(step: &Step, object: &ObjectRecord) -> bool {
    let cluster = step.cluster;
    let is_within_grace_period = object.failover_time.is_some_and(|time| {
        let elapsed = SystemTime::from(step.wall_time).duration_since(time.into());
        elapsed.unwrap_or_else(|error| error.duration()) < step.options.repair_grace_period
    });
    let may_return = |standby: &Replica| {
        let domain = cluster.get_domain(standby.target);
        let mut staying = object.list_copies().filter(|copy| !copy.is_replacement);
        !standby.is_abandoned()
            && !standby.is_replacement
            && !cluster.needs_repair(standby.target)
            && staying.all(|copy| cluster.get_domain(copy.target) != domain)
    };
    // No standby is retired before the write set is complete, so waiting would hold up a drain.
    // An abandoned replacement occupies a target that lacks space.
    let must_be_freed = |standby: &Replica| {
        standby.is_leaving()
            || cluster.is_draining(standby.target)
            || (standby.is_replacement && standby.is_abandoned())
    };
    let replacement_count = object.list_members().filter(|member| member.is_replacement).count();
    is_within_grace_period
        && object.list_standbys().filter(|standby| may_return(standby)).count() >= replacement_count
        && !object.list_standbys().any(must_be_freed)
        // The writes since the failover have lost a copy that no standby can bring back.
        && !object.list_standbys().any(|standby| standby.is_replacement && cluster.needs_repair(standby.target))
}

/// Returns why `replica` must copy now, if it must.
fn choose_priority(
    step: &Step,
    object: &ObjectRecord,
    replica: &Replica,
    needs_standby: bool,
) -> Option<CopyPriority> {
    if replica.is_complete || !step.cluster.is_reachable(replica.target) {
        None
    } else if replica.is_destination() {
        let priority = step.record.migration.as_ref().map(|migration| migration.intent.get_priority());
        priority.filter(|_| step.find_running_pause().is_none())
    } else if replica.id == object.get_primary().id {
        Some(CopyPriority::Blocking)
    } else {
        let is_due = object.is_member(replica.id)
            && (needs_standby || !(replica.is_replacement && awaits_standby(step, object)));
        is_due.then_some(CopyPriority::Repair)
    }
}

/// Returns a call without sources, which only reports what `destination` stores.
pub(super) fn build_size_query(destination: ReplicaLocation) -> CatchUp {
    CatchUp {
        destination,
        create: None,
        sources: Vec::new(),
        subscribes: false,
        is_repair: true,
        stores_damage: false,
        file_size: 0,
        priority: CopyPriority::Repair,
        bandwidth_limit: None,
        duration: Duration::ZERO,
    }
}

/// Asks a replacement how much of its reservation is written. Clients' writes change that while it waits.
fn start_size_query(
    step: &mut Step,
    object: &ObjectRecord,
    replica: &Replica,
    tracker: &mut ObjectTracker,
    is_waiting: bool,
) {
    let copy = tracker.copies.entry(replica.id).or_default();
    let is_growing = is_waiting && !step.record.is_immutable();
    let is_first = copy.next_size_query == BootTime::default();
    if copy.is_in_flight || !(is_first || (is_growing && step.is_due(copy.next_size_query))) {
        return;
    }
    (copy.is_in_flight, copy.is_size_query, copy.next_size_query) =
        (true, true, step.now + SIZE_QUERY_BACKOFF.get_delay(copy.unchanged_size_count));
    tracker.configure.is_requested |= !is_first;
    let call = build_size_query(step.cluster.get_location(replica));
    let (object, replica) = (object.id, replica.id);
    step.call_storage(call.destination.address, call, move |result| Event::CatchUp {
        object,
        replica,
        result,
    });
}

impl Reconciler {
    pub(super) fn start_catch_up_calls(&mut self, step: &mut Step) {
        let (cluster, record) = (step.cluster, step.record);
        let copy_mode = self.migration.hot_file.copy_mode;
        let bandwidth_limit =
            record.migration.as_ref().and_then(|migration| migration.intent.bandwidth_limit);
        let bandwidth_share = bandwidth_limit.map(|limit| {
            let copies = self.objects.values().flat_map(|tracker| tracker.copies.values());
            let ready_count = copies.filter(|copy| copy.progress.is_ready).count();
            let copying_count = if copy_mode.keeps_limit {
                record
                    .objects
                    .iter()
                    .flat_map(ObjectRecord::list_destinations)
                    .filter(|replica| !replica.is_complete)
                    .count()
            } else {
                list_unmirrored_destinations(record).count().saturating_sub(ready_count)
            };
            // The limit counts the file's bytes, however many of their copies move.
            let copy_count =
                record.objects.iter().map(|object| object.list_destinations().count()).max().unwrap_or(1);
            (limit.saturating_mul(copy_count.min(copying_count).max(1) as u64) / copying_count.max(1) as u64)
                .max(1)
        });
        let mut copying_replicas = BTreeSet::new();
        for object in &record.objects {
            let tracker = self.objects.entry(object.id).or_default();
            tracker.copies.retain(|&id, copy| {
                copy.is_in_flight
                    || object.is_member(id)
                    || object.find_replica(id).is_some_and(Replica::is_destination)
            });
            let is_active = object.is_activated && !tracker.is_reconfiguring;
            for replica in object.replicas.iter().filter(|_| is_active) {
                let priority = choose_priority(step, object, replica, tracker.damage.needs_standby);
                if replica.is_replacement && object.is_member(replica.id) {
                    start_size_query(step, object, replica, tracker, priority.is_none());
                }
                let Some(priority) = priority else { continue };
                if replica.is_destination() && copy_mode.is_stopped {
                    continue;
                }
                let copy = tracker.copies.entry(replica.id).or_default();
                if copy.is_in_flight
                    || copy.is_complete_in(object.get_epoch())
                    || !step.is_due(copy.backoff.next_attempt)
                {
                    continue;
                }
                let others = object
                    .list_members()
                    .chain(object.replicas.iter().filter(|other| !object.is_member(other.id)));
                let sources: Vec<_> = others
                    .filter(|source| source.id != replica.id && cluster.is_reachable(source.target))
                    .filter(|source| !source.is_destination() || source.is_complete)
                    .map(|source| cluster.get_location(source))
                    .collect();
                let targets = sources.iter().take(1).map(|source| source.target).chain([replica.target]);
                let (kind, request) =
                    (WorkKind::CatchUp(replica.id), build_request(record, priority, targets));
                if priority == CopyPriority::Repair && !self.admissions.admit_work(step, kind, request) {
                    copying_replicas.insert(replica.id);
                    continue;
                }
                (copy.is_in_flight, copy.has_bandwidth_limit) = (true, bandwidth_limit.is_some());
                if !std::mem::replace(&mut copy.is_within_pass, true) {
                    let has_whole_source = cluster.is_complete(object, object.get_primary());
                    copy.sealed_generation =
                        (has_whole_source && is_small_file(record)).then_some(record.generation);
                }
                copy.has_all_sources = object
                    .replicas
                    .iter()
                    .all(|other| cluster.is_reachable(other.target) || cluster.is_lost(other.target));
                let subscribes = !object.is_member(replica.id);
                let call = CatchUp {
                    destination: cluster.get_location(replica),
                    create: replica.is_new.then(|| (object.get_identity(step.file), step.last_epoch)),
                    sources,
                    subscribes: subscribes && copy.sealed_generation != Some(record.generation),
                    is_repair: !replica.is_destination(),
                    file_size: record.size,
                    stores_damage: !replica.is_destination()
                        && copy.has_all_sources
                        && !object.damage.is_empty(),
                    priority: copy_mode.priority.filter(|_| replica.is_destination()).unwrap_or(priority),
                    bandwidth_limit: bandwidth_share
                        .filter(|_| subscribes || (copy_mode.keeps_limit && replica.is_destination())),
                    duration: CALL_DURATION,
                };
                copy.stores_damage = call.stores_damage;
                let (object, replica) = (object.id, replica.id);
                step.call_storage(call.destination.address, call, move |result| Event::CatchUp {
                    object,
                    replica,
                    result,
                });
            }
            copying_replicas
                .extend(tracker.copies.iter().filter(|(_, copy)| copy.is_in_flight).map(|(&id, _)| id));
        }
        self.admissions.retain_catch_ups(&copying_replicas);
    }

    pub(super) fn handle_catch_up_result(
        &mut self,
        cluster: &ClusterMap,
        object: &ObjectRecord,
        id: ReplicaId,
        result: CallResult<CatchUpStatus>,
        now: BootTime,
    ) {
        self.admissions.release_slots(WorkKind::CatchUp(id));
        let copy = self.objects.entry(object.id).or_default().copies.entry(id).or_default();
        copy.is_in_flight = false;
        if std::mem::take(&mut copy.is_size_query) {
            let stored_bytes = result.map_or(copy.stored_bytes.unwrap_or(0), |status| status.stored_bytes);
            if copy.stored_bytes.replace(stored_bytes) == Some(stored_bytes) {
                copy.unchanged_size_count = copy.unchanged_size_count.saturating_add(1);
            } else {
                copy.unchanged_size_count = 0;
                copy.next_size_query = copy.next_size_query.min(now + SIZE_QUERY_BACKOFF.get_delay(0));
            }
            return self.check_replacement_space(cluster, object, id, now);
        }
        copy.lacks_intact_source =
            copy.has_all_sources && matches!(result, Err(CallError::Service(StorageError::DataLost(_))));
        copy.has_stored_damage = copy.stores_damage;
        copy.is_progressing = result.as_ref().is_ok_and(|status| status.copied_bytes > 0);
        let Some(replica) = object.find_replica(id) else { return };
        let status = match result {
            Ok(status) => status,
            Err(error) => {
                tracing::debug!(file = %self.file, object = %object.id, replica = %id, %error, "cannot catch up");
                copy.backoff.record_failure(now);
                let kind = match error {
                    CallError::Service(StorageError::NoSpace) => FailureKind::Full,
                    CallError::Service(StorageError::MissingReplica(missing)) if missing == id => {
                        FailureKind::Missing
                    }
                    CallError::Rpc(_) | CallError::Service(StorageError::MemberUnreachable(_)) => {
                        copy.unreachable_count += 1;
                        // A member's links are watched by its primary, and its other sources may be down.
                        if object.is_member(id) || copy.unreachable_count < MAX_UNREACHABLE_COUNT {
                            return;
                        }
                        FailureKind::Unreachable
                    }
                    CallError::Service(_) => return,
                };
                return self.add_failure_report(cluster, object, id, kind, now);
            }
        };
        (copy.complete_epoch, copy.unreachable_count) = (status.complete_epoch, 0);
        (copy.is_within_pass, copy.stored_bytes) = (!status.has_finished_pass, Some(status.stored_bytes));
        if status.source_stored_bytes > 0 {
            self.space.sizes.measured_bytes.insert(object.id, status.source_stored_bytes);
        }
        if replica.is_destination() {
            tracing::debug!(file = %self.file, replica = %id, ?status, "a destination has copied");
            copy.progress.record_status(&status, copy.has_bandwidth_limit);
            self.migration.hot_file.record_copy_progress(id);
        }
        let has_made_no_progress =
            status.has_finished_pass && status.copied_bytes == 0 && !copy.is_complete_in(object.get_epoch());
        if has_made_no_progress && object.is_member(id) {
            copy.no_progress_pass_count =
                if copy.has_all_sources { copy.no_progress_pass_count + 1 } else { 0 };
            return copy.backoff.record_failure(now);
        }
        (copy.backoff, copy.no_progress_pass_count) = (Backoff::default(), 0);
        if copy.progress.is_ready && status.has_finished_pass && !object.is_member(id) {
            copy.backoff.next_attempt = now + RENEWAL_INTERVAL;
        } else {
            (self.last_activity, self.migration.last_progress) = (now, now);
        }
    }
}
