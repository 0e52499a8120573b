//! Turns the failure reports of clients and servers into reconfigurations.

use std::collections::BTreeSet;
use std::time::Duration;

use stripefs_controller_state::command::object::{MemberChoice, ObjectChange};
use stripefs_controller_state::record::{FileRecord, ObjectRecord, Replica};
use stripefs_layout::{BootTime, Epoch, ReplicaId, ServerId, TargetId};
use stripefs_planning::cluster::{ClusterMap, TICK_INTERVAL};
use stripefs_planning::failover::{FailoverPlanner, ObjectFailures, list_ended_epochs};
use stripefs_planning::hash::hash_pair;
use stripefs_planning::trust::{awaits_read_only_lease, awaits_survivor_heartbeat, find_domain_conflict};
use stripefs_protocol::metadata::{Problem, ProblemReport, RouteFailure};
use stripefs_protocol::storage::StorageError;
use stripefs_rpc::CallError;

use super::remedy_backoff::RemedyBackoff;
use super::replacement_size::awaits_object_size;
use super::{Backoff, ObjectTracker, Reconciler, Step, WorkKind};

/// Reports are repeated while their cause lasts.
const REPORT_LIFETIME: Duration = Duration::from_secs(2);
const AVOIDANCE_DURATION: Duration = Duration::from_secs(10);

/// The last server that a client of the file could not reach.
#[derive(Clone, Copy)]
pub struct AvoidedServer {
    id: ServerId,
    registration: Epoch,
    /// The server's heartbeat count at the first report.
    heartbeat_count: u64,
    time: BootTime,
}

impl AvoidedServer {
    pub fn is_recent(&self, now: BootTime) -> bool {
        now - self.time < AVOIDANCE_DURATION
    }

    fn applies_to(&self, cluster: &ClusterMap, target: TargetId, now: BootTime) -> bool {
        (cluster.get_server_id(target), cluster.get_registration(target)) == (self.id, self.registration)
            && self.is_recent(now)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FailureKind {
    /// The primary cannot reach the replica.
    Unreachable,
    /// A client or the controller cannot reach the primary.
    PrimaryUnreachable,
    Missing,
    Corrupt,
    /// The replica's target has no space for its writes, or for the rest of its copy.
    Full,
    /// The primary refuses new data for lack of a growth budget.
    BudgetExhausted,
}

struct Entry {
    replica: ReplicaId,
    kind: FailureKind,
    time: BootTime,
    /// The heartbeat count of the replica's server at the first report.
    heartbeat_count: u64,
}

#[derive(Default)]
pub struct FailureReports {
    entries: Vec<Entry>,
    needs_epoch: bool,
    has_waiting_client: bool,
    /// Counts the epochs since the last activation.
    backoff: Backoff,
    remedies: RemedyBackoff,
    /// The server that the last role swap took the primary from.
    demoted_server: Option<ServerId>,
}

impl FailureReports {
    pub fn start_epoch(&mut self) {
        self.entries.clear();
        (self.needs_epoch, self.has_waiting_client) = (false, false);
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn has_missing_replica(&self) -> bool {
        self.entries.iter().any(|entry| entry.kind == FailureKind::Missing)
    }

    pub fn record_activation(&mut self) {
        self.backoff = Backoff::default();
    }
}

impl Reconciler {
    pub(super) fn add_failure_report(
        &mut self,
        cluster: &ClusterMap,
        object: &ObjectRecord,
        id: ReplicaId,
        kind: FailureKind,
        time: BootTime,
    ) {
        let Some(replica) = object.find_replica(id) else { return };
        // A server that is down says nothing about the link to it.
        if kind == FailureKind::Unreachable && cluster.is_reachable(replica.target) {
            // A primary that reports itself reaches none of its members.
            let primary = object.get_primary();
            let peers = object
                .replicas
                .iter()
                .filter(|peer| peer.id == id || (id == primary.id && object.is_member(peer.id)));
            self.link_failures.extend(peers.map(|peer| (primary.target, peer.target)));
        }
        let heartbeat_count = cluster.get_server(replica.target).heartbeat_count;
        let tracker = self.get_tracker(object);
        if kind == FailureKind::PrimaryUnreachable {
            tracker.reports.remedies.record_report(time);
        }
        let entries = &mut tracker.reports.entries;
        match entries.iter_mut().find(|entry| entry.replica == id && entry.kind == kind) {
            Some(entry) => entry.time = time,
            None => {
                entries.push(Entry { replica: id, kind, time, heartbeat_count });
                // The answer tells how much space a replacement needs.
                tracker.configure.is_requested |=
                    matches!(kind, FailureKind::Full | FailureKind::BudgetExhausted);
            }
        }
    }

    pub(super) fn handle_route_failure(
        &mut self,
        cluster: &ClusterMap,
        record: &FileRecord,
        failure: RouteFailure,
        now: BootTime,
    ) {
        if failure.is_unreachable {
            self.avoid_server(cluster, record, failure, now);
        }
        match record.find_object(failure.object).filter(|object| object.get_epoch() == failure.epoch) {
            Some(object) if failure.is_unreachable => {
                self.get_tracker(object).reports.has_waiting_client = true;
                self.add_failure_report(
                    cluster,
                    object,
                    object.get_primary().id,
                    FailureKind::PrimaryUnreachable,
                    now,
                );
            }
            Some(object) => self.get_tracker(object).configure.is_requested = true,
            None => {}
        }
    }

    /// Moves all of the file's primaries off the server, so that the client does not wait for each in turn.
    fn avoid_server(
        &mut self,
        cluster: &ClusterMap,
        record: &FileRecord,
        failure: RouteFailure,
        now: BootTime,
    ) {
        let Some(target) = cluster.targets.get(&failure.target) else { return };
        let (id, server) = (target.record.server, cluster.get_server(failure.target));
        let known = self.avoided_server.filter(|known| known.applies_to(cluster, failure.target, now));
        if server.record.registration <= failure.epoch && record.find_object(failure.object).is_some() {
            let heartbeat_count = known.map_or(server.heartbeat_count, |known| known.heartbeat_count);
            self.avoided_server = Some(AvoidedServer {
                id,
                registration: server.record.registration,
                heartbeat_count,
                time: now,
            });
        }
    }

    pub(super) fn handle_problem(
        &mut self,
        cluster: &ClusterMap,
        record: &FileRecord,
        report: ProblemReport,
        now: BootTime,
    ) {
        if let Problem::ShardIncomplete(shard) = report.problem {
            return self.shards.record_damage(shard);
        }
        let Some(object) = record.find_object(report.identity.object) else { return };
        let tracker = self.get_tracker(object);
        match report.problem {
            Problem::DataLost { replica, range, is_conclusive } if object.is_member(replica) => {
                self.handle_data_loss(object, range, is_conclusive)
            }
            Problem::DataLost { .. } | Problem::ShardIncomplete(_) => {}
            Problem::ReplicaCorrupt(replica) => {
                self.add_failure_report(cluster, object, replica, FailureKind::Corrupt, now)
            }
            Problem::Expansion => {
                self.expansion.is_reported |=
                    object.list_copies().any(|copy| cluster.get_pool(copy.target).space.is_near_limit());
            }
            _ if report.epoch != object.get_epoch() => {}
            // If the leader reaches all of them, the primary's link is at fault.
            Problem::SourcesUnreachable => {
                let replicas =
                    record.objects.iter().flat_map(ObjectRecord::list_members).map(|member| member.target);
                let mut targets =
                    replicas.chain(record.list_live_shards().map(|(_, shard)| shard.location.target));
                if targets.all(|target| cluster.is_stable(target)) {
                    self.add_failure_report(
                        cluster,
                        object,
                        object.get_primary().id,
                        FailureKind::PrimaryUnreachable,
                        now,
                    )
                }
            }
            Problem::NotReady => tracker.configure.is_requested = true,
            Problem::EpochTooOld => tracker.reports.needs_epoch = true,
            Problem::MemberUnreachable(member) => {
                self.add_failure_report(cluster, object, member.replica, FailureKind::Unreachable, now)
            }
            Problem::MemberMissing(member) => {
                self.add_failure_report(cluster, object, member.replica, FailureKind::Missing, now)
            }
            Problem::MemberFull(member) => {
                self.add_failure_report(cluster, object, member.replica, FailureKind::Full, now)
            }
            Problem::BudgetExhausted => self.add_failure_report(
                cluster,
                object,
                object.get_primary().id,
                FailureKind::BudgetExhausted,
                now,
            ),
        }
    }

    pub(super) fn handle_configure_error(
        &mut self,
        cluster: &ClusterMap,
        object: &ObjectRecord,
        error: CallError<StorageError>,
        now: BootTime,
    ) {
        let primary = object.get_primary().id;
        let (replica, kind) = match error {
            CallError::Rpc(_) => (primary, FailureKind::PrimaryUnreachable),
            CallError::Service(StorageError::MemberUnreachable(member)) => {
                (member.replica, FailureKind::Unreachable)
            }
            CallError::Service(StorageError::MissingReplica(replica)) => (replica, FailureKind::Missing),
            CallError::Service(StorageError::TargetOffline(_)) => (primary, FailureKind::Missing),
            CallError::Service(StorageError::EpochTooOld(_) | StorageError::NotPrimary { .. }) => {
                return self.get_tracker(object).reports.needs_epoch = true;
            }
            CallError::Service(_) => return,
        };
        self.add_failure_report(cluster, object, replica, kind, now);
    }

    pub(super) fn plan_reconfigurations(&mut self, step: &mut Step) {
        let (cluster, record) = (step.cluster, step.record);
        let seed = hash_pair(self.seed, record.revision);
        let min_copies = step.options.min_copies.max(1);
        let mut planner = FailoverPlanner { cluster, record, min_copies, seed, load: None };
        let mut full_objects = BTreeSet::new();
        let is_admitted = self.has_waiting_request || self.admissions.is_admitted(WorkKind::Configuration);
        for object in &record.objects {
            self.get_tracker(object).is_epoch_pending = false;
            if awaits_survivor_heartbeat(cluster, object) || awaits_read_only_lease(cluster, object) {
                step.is_due(step.now + TICK_INTERVAL);
                continue;
            }
            let tracker = self.objects.entry(object.id).or_default();
            if tracker.survivors.awaits_answer {
                (tracker.is_epoch_pending, step.is_unsettled) = (true, true);
                continue;
            }
            let failures = ObjectFailures {
                stored_bytes: self.space.sizes.get_required_bytes(record, object),
                ..collect_failures(step, object, tracker, self.avoided_server)
            };
            let plan = planner.plan_reconfiguration(object, &failures);
            if plan.is_none() && is_out_of_space(step, object, tracker) {
                full_objects.insert(object.id);
            }
            let is_full = |copy: &Replica| {
                tracker
                    .reports
                    .entries
                    .iter()
                    .any(|entry| (entry.replica, entry.kind) == (copy.id, FailureKind::Full))
            };
            if plan.is_none() && object.list_copies().any(|copy| !copy.is_complete && is_full(copy)) {
                step.report_repair_blocker("no other failure domain is up and has space for its object");
            }
            let reports = &mut tracker.reports;
            if let Some(plan) = plan
                && step.is_due(reports.backoff.next_attempt)
            {
                if !is_admitted && object.list_members().any(|member| cluster.is_available(member.target)) {
                    tracker.is_epoch_pending = true;
                    continue;
                }
                if awaits_object_size(step, object, &plan, &mut tracker.survivor_query) {
                    (tracker.is_epoch_pending, step.is_unsettled) = (true, true);
                    continue;
                }
                tracing::debug!(file = %step.file, object = %object.id, ?failures, ?plan, "reconfiguring");
                reports.backoff.record_failure(step.now);
                let primary = object.get_primary();
                let leaves_slow_server = cluster.is_on_slow_server(primary.target)
                    && !plan.members.contains(&MemberChoice::Existing(primary.id));
                if failures.needs_other_primary || leaves_slow_server {
                    reports.remedies.record_remedy(step.now, leaves_slow_server);
                    reports.demoted_server = Some(cluster.get_server_id(primary.target));
                }
                tracker.is_reconfiguring = true;
                let change = match failures.ended_epochs.is_empty() {
                    true => ObjectChange::from(plan),
                    false => ObjectChange::ReconfigureWithoutFence(plan, failures.ended_epochs),
                };
                step.change_object(object, change);
            }
        }
        self.status.full_objects = full_objects;
    }
}

/// Deletions do not count here, because each replica that has left the pool is one.
fn is_blocked_by_pool(cluster: &ClusterMap, object: &ObjectRecord) -> bool {
    let is_at_limit = |replica: &Replica| cluster.get_pool(replica.target).space.is_at_limit();
    let primary = object.get_primary();
    if is_at_limit(primary) {
        cluster.stays_at_limit(primary.target)
    } else {
        object.list_copies().any(is_at_limit)
    }
}

fn has_copy_in_full_pool(cluster: &ClusterMap, object: &ObjectRecord) -> bool {
    object.list_copies().any(|copy| cluster.is_pool_full(copy.target))
}

/// Returns whether writes to `object`, for which no better write set exists now, would wait for space in vain.
fn is_out_of_space(step: &Step, object: &ObjectRecord, tracker: &ObjectTracker) -> bool {
    let cluster = step.cluster;
    let is_final = |entry: &Entry| {
        let Some(member) = object.list_copies().find(|copy| copy.id == entry.replica) else { return false };
        match entry.kind {
            // The fragments that its overwrites have replaced are about to be freed.
            FailureKind::Full if step.record.list_groups(false).next().is_some() => false,
            FailureKind::Full => {
                cluster.get_space(member.target).get_copy_limit() == 0
                    && !cluster.has_pending_release(member.target)
            }
            // The primary leaves a full pool only after the backup's replacement is complete.
            FailureKind::BudgetExhausted => {
                has_copy_in_full_pool(cluster, object)
                    && !object
                        .list_copies()
                        .any(|copy| copy.is_replacement && !cluster.is_pool_full(copy.target))
            }
            _ => false,
        }
    };
    !tracker.configure.is_requested && tracker.reports.entries.iter().any(is_final)
}

fn collect_failures(
    step: &mut Step,
    object: &ObjectRecord,
    tracker: &mut ObjectTracker,
    avoided_server: Option<AvoidedServer>,
) -> ObjectFailures {
    let (cluster, now) = (step.cluster, step.now);
    let reports = &mut tracker.reports;
    let mut failures = ObjectFailures { needs_epoch: reports.needs_epoch, ..ObjectFailures::default() };
    // The timer also keeps the reconciler, and with it the rate limit, alive.
    let primary = object.get_primary();
    // Only a migration returns the primary to the server that it just left, so that is no oscillation.
    let is_demoted = reports.demoted_server == Some(cluster.get_server_id(primary.target));
    let may_swap_roles = step.is_due(reports.remedies.get_next_swap_time()) || is_demoted;
    failures.needs_other_primary = may_swap_roles
        && avoided_server.is_some_and(|avoided| {
            avoided.applies_to(cluster, primary.target, now)
                && cluster.get_server(primary.target).heartbeat_count > avoided.heartbeat_count
        });
    failures.keeps_slow_primary = cluster.is_on_slow_server(primary.target)
        && !is_demoted
        && !step.is_due(reports.remedies.schedule_slow_replacement(now));
    reports.entries.retain(|entry| now - entry.time < REPORT_LIFETIME);
    reports.has_waiting_client &= !reports.entries.is_empty();
    failures.has_waiting_client = reports.has_waiting_client;
    failures.ended_epochs = list_ended_epochs(cluster, object);
    for entry in &reports.entries {
        let Some(replica) = object.find_replica(entry.replica) else { continue };
        // A report about an earlier process is void; destinations are called outside of any epoch.
        if cluster.get_registration(replica.target) > object.get_epoch()
            && (object.is_member(replica.id) || !replica.is_destination())
        {
            continue;
        }
        // Failures may have left the object without a plan for now, so the cluster is polled.
        step.is_due(now + TICK_INTERVAL);
        let server = cluster.get_server(replica.target);
        match entry.kind {
            FailureKind::Unreachable => {
                let primary_link_count = cluster.count_failed_links(primary.target);
                let is_primary_isolated = object.is_member(replica.id)
                    && !cluster.is_suspect(server)
                    && primary_link_count > cluster.count_failed_links(replica.target).max(1);
                failures.unreachable.push(if is_primary_isolated { primary.id } else { replica.id });
            }
            FailureKind::PrimaryUnreachable if cluster.is_suspect(server) => {
                failures.unreachable.push(replica.id)
            }
            // A dead primary must leave the write set rather than become a backup, so a heartbeat decides.
            FailureKind::PrimaryUnreachable if server.heartbeat_count == entry.heartbeat_count => {
                step.is_unsettled = true
            }
            FailureKind::PrimaryUnreachable => failures.needs_other_primary = may_swap_roles,
            FailureKind::Missing => failures.missing.push(replica.id),
            FailureKind::Corrupt | FailureKind::Full | FailureKind::BudgetExhausted
                if tracker.configure.is_requested => {}
            FailureKind::Corrupt | FailureKind::Full => failures.full_or_corrupt_replicas.push(replica.id),
            FailureKind::BudgetExhausted => {
                failures.needs_other_pool =
                    is_blocked_by_pool(cluster, object) && cluster.has_pool_below_limit()
            }
        }
    }
    tracker.survivors.add_answers(&mut failures);
    failures.full_or_corrupt_replicas.extend(
        find_domain_conflict(cluster, object).filter(|_| failures.full_or_corrupt_replicas.is_empty()),
    );
    failures
}
