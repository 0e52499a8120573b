//! Turns the complaints of clients and servers into reconfigurations.

use std::time::Duration;

use stripefs_layout::{BootTime, Epoch, ReplicaId, ServerId, TargetId};
use stripefs_protocol::metadata::{Problem, ProblemReport, RouteFailure};
use stripefs_protocol::storage::StorageError;
use stripefs_rpc::CallError;

use super::{Backoff, ObjectTracker, Reconciler, Step};
use crate::cluster::{ClusterMap, TICK_INTERVAL};
use crate::command::object::ObjectChange;
use crate::planning::failover::{FailoverPlanner, Symptoms};
use crate::planning::placement::hash_pair;
use crate::state::{FileRecord, ObjectRecord};

/// Complaints are repeated while their cause lasts.
const COMPLAINT_LIFETIME: Duration = Duration::from_secs(2);
/// Keeps one badly connected client from stalling an object's other clients.
const ROLE_SWAP_INTERVAL: Duration = Duration::from_secs(2);
const AVOIDANCE_DURATION: Duration = Duration::from_secs(10);

/// The last server that a client of the file could not reach.
#[derive(Clone, Copy)]
pub struct AvoidedServer {
    id: ServerId,
    registration: Epoch,
    /// The server's heartbeat count at the first complaint.
    heartbeat_count: u64,
    time: BootTime,
}

impl AvoidedServer {
    fn applies_to(&self, cluster: &ClusterMap, target: TargetId, now: BootTime) -> bool {
        (cluster.get_server_id(target), cluster.get_registration(target)) == (self.id, self.registration)
            && now - self.time < AVOIDANCE_DURATION
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Complaint {
    /// The primary cannot reach the replica.
    Unreachable,
    /// A client or the controller cannot reach the primary.
    PrimaryUnreachable,
    Missing,
    Unfit,
}

struct Entry {
    replica: ReplicaId,
    complaint: Complaint,
    time: BootTime,
    /// The heartbeat count of the replica's server at the first complaint.
    heartbeat_count: u64,
}

#[derive(Default)]
pub struct Complaints {
    entries: Vec<Entry>,
    needs_epoch: bool,
    /// Counts the epochs since the last activation.
    backoff: Backoff,
    next_role_swap: BootTime,
    /// The server that the last role swap took the primary from.
    demoted_server: Option<ServerId>,
}

impl Complaints {
    pub fn start_epoch(&mut self) {
        self.entries.clear();
        self.needs_epoch = false;
    }

    pub fn record_activation(&mut self) {
        self.backoff = Backoff::default();
    }
}

impl Reconciler {
    pub(super) fn add_complaint(
        &mut self,
        object: &ObjectRecord,
        id: ReplicaId,
        complaint: Complaint,
        time: BootTime,
    ) {
        let Some(replica) = object.find_replica(id) else { return };
        let heartbeat_count = {
            let mut cluster = self.controller.cluster.write();
            // A server that is down says nothing about the link to it.
            if complaint == Complaint::Unreachable && cluster.is_reachable(replica.target) {
                cluster.record_link_failure(object.get_primary().target, replica.target);
            }
            cluster.get_server(replica.target).heartbeat_count
        };
        let entries = &mut self.get_tracker(object).complaints.entries;
        match entries.iter_mut().find(|entry| entry.replica == id && entry.complaint == complaint) {
            Some(entry) => entry.time = time,
            None => entries.push(Entry { replica: id, complaint, time, heartbeat_count }),
        }
    }

    pub(super) fn handle_route_failure(&mut self, record: &FileRecord, failure: RouteFailure, now: BootTime) {
        if failure.is_unreachable {
            self.avoid_server(record, failure, now);
        }
        match record.find_object(failure.object).filter(|object| object.get_epoch() == failure.epoch) {
            Some(object) if failure.is_unreachable => {
                self.add_complaint(object, object.get_primary().id, Complaint::PrimaryUnreachable, now);
            }
            Some(object) => self.get_tracker(object).configure.is_requested = true,
            None => {}
        }
    }

    /// Moves all of the file's primaries off the server, so that the client does not wait for each in turn.
    fn avoid_server(&mut self, record: &FileRecord, failure: RouteFailure, now: BootTime) {
        let cluster = self.controller.cluster.read();
        let Some(target) = cluster.targets.get(&failure.target) else { return };
        let (id, server) = (target.record.server, cluster.get_server(failure.target));
        let known = self.avoided_server.filter(|known| known.applies_to(&cluster, failure.target, now));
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

    pub(super) fn handle_problem(&mut self, record: &FileRecord, report: ProblemReport, now: BootTime) {
        let Some(object) = record.find_object(report.identity.object) else { return };
        let tracker = self.get_tracker(object);
        match report.problem {
            Problem::DataLost { replica, range, is_conclusive } if object.is_member(replica) => {
                self.handle_data_loss(object, range, is_conclusive)
            }
            Problem::DataLost { .. } => {}
            Problem::ReplicaCorrupt(replica) => self.add_complaint(object, replica, Complaint::Unfit, now),
            _ if report.epoch != object.get_epoch() => {}
            Problem::NotReady => tracker.configure.is_requested = true,
            Problem::EpochTooOld => tracker.complaints.needs_epoch = true,
            Problem::MemberUnreachable(member) => {
                self.add_complaint(object, member.replica, Complaint::Unreachable, now)
            }
            Problem::MemberMissing(member) => {
                self.add_complaint(object, member.replica, Complaint::Missing, now)
            }
            Problem::MemberFull(member) => {
                // The answer tells how much space a replacement needs.
                tracker.configure.is_requested = true;
                self.add_complaint(object, member.replica, Complaint::Unfit, now);
            }
        }
    }

    pub(super) fn handle_configure_error(
        &mut self,
        object: &ObjectRecord,
        error: CallError<StorageError>,
        now: BootTime,
    ) {
        let primary = object.get_primary().id;
        let (replica, complaint) = match error {
            CallError::Rpc(_) => (primary, Complaint::PrimaryUnreachable),
            CallError::Service(StorageError::MemberUnreachable(member)) => {
                (member.replica, Complaint::Unreachable)
            }
            CallError::Service(StorageError::MissingReplica(replica)) => (replica, Complaint::Missing),
            CallError::Service(StorageError::TargetOffline(_)) => (primary, Complaint::Missing),
            CallError::Service(StorageError::EpochTooOld(_) | StorageError::NotPrimary { .. }) => {
                return self.get_tracker(object).complaints.needs_epoch = true;
            }
            CallError::Service(_) => return,
        };
        self.add_complaint(object, replica, complaint, now);
    }

    pub(super) fn plan_reconfigurations(&mut self, step: &mut Step) {
        let (cluster, record) = (step.cluster, step.record);
        let seed = hash_pair(self.seed, record.revision);
        let min_copies = step.controller.options.min_copies.max(1);
        let mut planner = FailoverPlanner { cluster, record, min_copies, seed, load: None };
        for object in &record.objects {
            let tracker = self.objects.entry(object.id).or_default();
            let symptoms = collect_symptoms(step, object, tracker, self.avoided_server);
            let complaints = &mut tracker.complaints;
            if let Some(plan) = planner.plan_reconfiguration(object, &symptoms)
                && step.is_due(complaints.backoff.next_attempt)
            {
                tracing::debug!(file = %step.file, object = %object.id, ?symptoms, ?plan, "reconfiguring");
                complaints.backoff.record_failure(step.now);
                if symptoms.needs_other_primary {
                    complaints.next_role_swap = step.now + ROLE_SWAP_INTERVAL;
                    complaints.demoted_server = Some(cluster.get_server_id(object.get_primary().target));
                }
                tracker.is_reconfiguring = true;
                step.change_object(object, ObjectChange::Reconfigure(plan));
            }
        }
    }
}

fn collect_symptoms(
    step: &mut Step,
    object: &ObjectRecord,
    tracker: &mut ObjectTracker,
    avoided_server: Option<AvoidedServer>,
) -> Symptoms {
    let (cluster, now) = (step.cluster, step.now);
    let complaints = &mut tracker.complaints;
    let average_bytes = step.record.stored_bytes / step.record.objects.len() as u64;
    let mut symptoms = Symptoms {
        needs_epoch: complaints.needs_epoch,
        stored_bytes: tracker
            .configure
            .status
            .as_ref()
            .map_or(average_bytes, |(_, status)| status.stored_bytes),
        ..Symptoms::default()
    };
    // The timer also keeps the reconciler, and with it the rate limit, alive.
    let primary = object.get_primary();
    // Only a migration returns the primary to the server that it just left, so that is no oscillation.
    let may_swap_roles = step.is_due(complaints.next_role_swap)
        || complaints.demoted_server == Some(cluster.get_server_id(primary.target));
    symptoms.needs_other_primary = may_swap_roles
        && avoided_server.is_some_and(|avoided| {
            avoided.applies_to(cluster, primary.target, now)
                && cluster.get_server(primary.target).heartbeat_count > avoided.heartbeat_count
        });
    complaints.entries.retain(|entry| now - entry.time < COMPLAINT_LIFETIME);
    for entry in &complaints.entries {
        let Some(replica) = object.find_replica(entry.replica) else { continue };
        // A complaint about an earlier process is void; destinations are called outside of any epoch.
        if cluster.get_registration(replica.target) > object.get_epoch()
            && (object.is_member(replica.id) || !replica.is_destination())
        {
            continue;
        }
        // Failures may have left the object without a plan for now, so the cluster is polled.
        step.is_due(now + TICK_INTERVAL);
        let server = cluster.get_server(replica.target);
        match entry.complaint {
            Complaint::Unreachable => {
                let primary_link_count = cluster.count_failed_links(primary.target);
                let is_primary_isolated = object.is_member(replica.id)
                    && !cluster.is_suspect(server)
                    && primary_link_count > cluster.count_failed_links(replica.target).max(1);
                symptoms.unreachable.push(if is_primary_isolated { primary.id } else { replica.id });
            }
            Complaint::PrimaryUnreachable if cluster.is_suspect(server) => {
                symptoms.unreachable.push(replica.id)
            }
            // A dead primary must leave the write set rather than become a backup, so a heartbeat decides.
            Complaint::PrimaryUnreachable if server.heartbeat_count == entry.heartbeat_count => {
                step.is_unsettled = true
            }
            Complaint::PrimaryUnreachable => symptoms.needs_other_primary = may_swap_roles,
            Complaint::Missing => symptoms.missing.push(replica.id),
            Complaint::Unfit if tracker.configure.is_requested => {}
            Complaint::Unfit => symptoms.unfit.push(replica.id),
        }
    }
    symptoms
}
