//! A load that saturates the cluster, and a record of the failovers that the cluster performs.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::thread;
use std::time::{Duration, Instant};

use rand::RngExt;
use stripefs_layout::{MIB, ServerId, StripeCount, Striping};
use stripefs_protocol::metadata::{ClusterStatus, GetStriping, ReplicaReport, ReplicaRole, StripingReport};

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
    let file = worker.create_striped_file("saturate", Striping::new(MIB, StripeCount::AtMost(32)));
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

/// Returns the servers that are down, or that have left a write set of the saturated file.
fn list_failed_servers(
    worker: &Worker,
    administrator: &Administrator,
    status: &ClusterStatus,
) -> BTreeSet<ServerId> {
    let mut servers: BTreeSet<_> =
        status.servers.iter().filter(|server| !server.is_up).map(|server| server.id).collect();
    let number = worker.workload.saturated_file.load(Ordering::Relaxed);
    let file = worker.workload.live_files.lock().get(&number).map(|file| file.id);
    if let Some(Ok(StripingReport::File { objects, .. })) =
        file.map(|file| administrator.call(GetStriping { file }))
    {
        // A standby beside a complete write set has returned too late, and is about to be deleted.
        let is_incomplete_member = |replica: &ReplicaReport| {
            matches!(replica.role, ReplicaRole::Primary | ReplicaRole::Backup) && !replica.is_complete
        };
        let failed_objects = objects.iter().filter(|object| object.replicas.iter().any(is_incomplete_member));
        let replicas = failed_objects.flat_map(|object| &object.replicas);
        servers.extend(
            replicas.filter(|replica| replica.role == ReplicaRole::Standby).map(|replica| replica.server),
        );
    }
    servers
}

/// Records each change of the metadata leader, and each storage server that the cluster stops using.
pub fn watch_failovers(worker: &mut Worker) {
    let (mut known_leader, mut known_servers) = (None, BTreeSet::new());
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
        let servers = list_failed_servers(worker, administrator, &status);
        servers.difference(&known_servers).for_each(|server| record_failover(format!("server {server}")));
        known_servers = servers;
    }
}
