//! A load that saturates the cluster, and a record of the failovers that the cluster performs.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::thread;
use std::time::{Duration, Instant};

use rand::RngExt;
use stripefs_layout::{Generation, MIB, ReplicaId, ServerId, StripeCount, Striping};
use stripefs_protocol::metadata::{
    ClusterStatus, GetStriping, ObjectReport, ReplicaReport, ReplicaRole, StripingReport,
};

use super::worker::Worker;
use crate::administrator::Administrator;
use crate::history::Event;

const BURST_DURATION: Duration = Duration::from_secs(30);
const BURST_INTERVAL: Duration = Duration::from_secs(90);
const RECORD_COUNT_PER_THREAD: u64 = 8;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

/// Threads without a rate limit overwrite and read one file that is striped over all servers.
pub fn saturate_cluster(worker: &mut Worker) {
    let (workload, start) = (worker.workload, Instant::now());
    let thread_count = workload.saturating_thread_count as u64;
    let striping = workload.protection.protect_striping(Striping::new(MIB, StripeCount::AtMost(32)));
    let file = worker.create_striped_file("saturate", striping);
    workload.saturated_file.store(file.number, Ordering::Relaxed);
    let start_time = workload.recorder.get_time();
    worker.run_threads(thread_count as usize, |worker, thread_index| {
        worker.rate_limit = None;
        worker.retry_task(|worker| {
            let handle = worker.open_file(&file, thread_index, Some(0))?;
            while start.elapsed() < BURST_DURATION && workload.is_running() {
                let row_offset = worker.random.random_range(0..RECORD_COUNT_PER_THREAD) * thread_count * MIB;
                if worker.random.random_bool(0.75) {
                    worker.write_cells(&handle, Some(row_offset + thread_index as u64 * MIB), MIB)?;
                } else {
                    let offset = row_offset + worker.random.random_range(0..thread_count) * MIB;
                    worker.read_cells(&handle, offset, MIB)?;
                }
            }
            Ok(())
        });
    });
    workload.recorder.record_event(&Event::Saturation(start_time..workload.recorder.get_time()));
    workload.wait_until(BURST_INTERVAL.saturating_sub(start.elapsed()) / 2, || false);
    let rate_limit = worker.rate_limit.take();
    worker.read_whole_file(&file);
    worker.rate_limit = rate_limit;
    worker.remove_file(&file);
    workload.wait_until(BURST_INTERVAL.saturating_sub(start.elapsed()), || false);
}

/// The previous sample of a file's replicas.
#[derive(Default)]
struct WriteSetTracker {
    generation: Generation,
    members: BTreeSet<ReplicaId>,
    failed_replicas: BTreeSet<ReplicaId>,
}

fn is_member(replica: &ReplicaReport) -> bool {
    matches!(replica.role, ReplicaRole::Primary | ReplicaRole::Backup)
}

impl WriteSetTracker {
    /// Returns the servers of the replicas that have left a write set in a failover.
    fn record_sample(&mut self, generation: Generation, objects: &[ObjectReport]) -> BTreeSet<ServerId> {
        // A migration's source retires in a failover and in a swap, but only a swap starts a generation.
        let has_failed = |replica: &&ReplicaReport| match replica.role {
            ReplicaRole::Retiring => {
                let id = &replica.location.replica;
                self.failed_replicas.contains(id)
                    || (generation == self.generation && self.members.contains(id))
            }
            role => role == ReplicaRole::Standby,
        };
        // A standby beside a complete write set has returned too late, and is about to be deleted.
        let is_incomplete_member = |replica: &ReplicaReport| is_member(replica) && !replica.is_complete;
        let failed_objects = objects.iter().filter(|object| object.replicas.iter().any(is_incomplete_member));
        let failed_replicas: Vec<_> =
            failed_objects.flat_map(|object| &object.replicas).filter(has_failed).collect();
        let members = objects.iter().flat_map(|object| &object.replicas).filter(|replica| is_member(replica));
        *self = Self {
            generation,
            members: members.map(|replica| replica.location.replica).collect(),
            failed_replicas: failed_replicas.iter().map(|replica| replica.location.replica).collect(),
        };
        failed_replicas.iter().map(|replica| replica.server).collect()
    }
}

/// Returns the servers that are down, or that have left a write set of the saturated file.
fn list_failed_servers(
    worker: &Worker,
    administrator: &Administrator,
    status: &ClusterStatus,
    tracker: &mut WriteSetTracker,
) -> BTreeSet<ServerId> {
    let mut servers: BTreeSet<_> =
        status.servers.iter().filter(|server| !server.is_up).map(|server| server.id).collect();
    let number = worker.workload.saturated_file.load(Ordering::Relaxed);
    let file = worker.workload.live_files.lock().get(&number).map(|file| file.id);
    if let Some(Ok(StripingReport::File { generation, objects, .. })) =
        file.map(|file| administrator.call(GetStriping { file }))
    {
        servers.extend(tracker.record_sample(generation, &objects));
    }
    servers
}

/// Records each change of the metadata leader, and each storage server that the cluster stops using.
pub fn watch_failovers(worker: &mut Worker) {
    let (mut known_leader, mut known_servers) = (None, BTreeSet::new());
    let mut tracker = WriteSetTracker::default();
    let recorder = &worker.workload.recorder;
    let record_failover = |node| recorder.record_event(&Event::Failover { time: recorder.get_time(), node });
    while worker.workload.is_running() {
        thread::sleep(SAMPLE_INTERVAL);
        let Some(administrator) = &worker.workload.administrator else { continue };
        let Ok(status) = administrator.get_status() else { continue };
        if let Some(leader) = status.metadata_replicas.iter().find(|replica| replica.is_leader)
            && let Some(old_leader) = known_leader.replace(leader.id).filter(|&id| id != leader.id)
        {
            record_failover(format!("leader {old_leader}"));
        }
        let servers = list_failed_servers(worker, administrator, &status, &mut tracker);
        servers.difference(&known_servers).for_each(|server| record_failover(format!("server {server}")));
        known_servers = servers;
    }
}

#[cfg(test)]
mod tests {
    use stripefs_layout::{Epoch, ObjectId, TargetId};
    use stripefs_protocol::object::ReplicaLocation;

    use super::ReplicaRole::*;
    use super::*;

    /// Replica `index` is on server `index`, and only replica 0 is complete.
    fn create_object(roles: [ReplicaRole; 3]) -> [ObjectReport; 1] {
        let create_replica = |(index, role): (u8, ReplicaRole)| ReplicaReport {
            location: ReplicaLocation {
                replica: ReplicaId(index.into()),
                target: TargetId(index.into()),
                address: ([127, 0, 0, 1], 0).into(),
            },
            server: ServerId(index.into()),
            role,
            is_complete: index == 0,
        };
        [ObjectReport {
            copy_count: 2,
            object: ObjectId(1),
            epoch: Epoch(1),
            replicas: (0..).zip(roles).map(create_replica).collect(),
        }]
    }

    #[test]
    fn a_source_that_retires_counts_as_a_failover_unless_it_was_swapped() {
        for (role, generation, is_failover) in [(Standby, 2, true), (Retiring, 1, true), (Retiring, 2, false)]
        {
            let mut tracker = WriteSetTracker::default();
            assert!(
                tracker
                    .record_sample(Generation(1), &create_object([Primary, Backup, Destination]))
                    .is_empty()
            );
            let expected = BTreeSet::from_iter(is_failover.then_some(ServerId(1)));
            for _ in 0..2 {
                let servers =
                    tracker.record_sample(Generation(generation), &create_object([Primary, role, Backup]));
                assert_eq!(servers, expected, "{role:?} in generation {generation}");
            }
        }
    }
}
