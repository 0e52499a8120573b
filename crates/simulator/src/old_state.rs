//! Faults in which state goes back in time, or exists twice.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use stripefs_engine::Store;
use stripefs_protocol::metadata::FinalCounter;
use stripefs_protocol::timing::HEARTBEAT_INTERVAL;

use crate::Violation;
use crate::cluster::{Cluster, StorageMachine};
use crate::faults::{FaultInjector, list_links};
use crate::platform::{Disk, Host};

/// Added to a machine's index, it gives the host of its clone.
const CLONE_INDEX_OFFSET: usize = 100;
/// How many heartbeat intervals a rollback of the metadata waits for the disks to hold a later position.
const POSITION_POLL_COUNT: usize = 20;

impl Cluster {
    /// Records what a server that has been serving leaves in its machine's memory, unless the machine reboots.
    pub fn record_final_counters(&self, index: usize) {
        if self.serving_hosts.lock().remove(&Host::Storage(index)) && self.get_random().draw_bool(0.5) {
            for disk in &self.machines.lock()[index].disks {
                let (identity, incarnation) = (disk.get_identity(), disk.get_label().incarnations.pop());
                self.final_counters.lock().extend(incarnation.map(|incarnation| FinalCounter {
                    disk: identity.disk,
                    incarnation,
                    durable_counter: identity.durable_counter,
                }));
            }
        }
    }

    fn copy_disks(&self, index: usize) -> Vec<Arc<Disk>> {
        let copy_disk = |disk: &Arc<Disk>| {
            Disk::new(disk.store.take_snapshot(), Host::Storage(index), self.observer.clone())
        };
        self.machines.lock()[index].disks.iter().map(copy_disk).collect()
    }

    fn list_marks(&self) -> Vec<u64> {
        let get_mark =
            |disk: &Arc<Disk>| disk.get_label().metadata_position.map_or(0, |position| position.mark);
        self.machines.lock().iter().flat_map(|machine| &machine.disks).map(get_mark).collect()
    }
}

impl FaultInjector<'_> {
    /// Runs an old copy of a machine at another address, beside the original or instead of it.
    pub(crate) async fn run_clone(&self, index: usize) -> Result<(), Violation> {
        let (cluster, original) = (self.cluster, Host::Storage(index));
        let clone = Host::Storage(index + CLONE_INDEX_OFFSET);
        let machine =
            StorageMachine { disks: cluster.copy_disks(index), ..cluster.machines.lock()[index].clone() };
        self.sleep_for_fault().await;
        let is_original_running = cluster.get_random().draw_bool(0.5);
        if !is_original_running {
            cluster.crash_host(original);
        }
        cluster.refusable_hosts.lock().extend([original, clone]);
        cluster.clones.lock().insert(index, (clone, machine.clone()));
        cluster.start_machine(clone, machine);
        self.sleep_for_fault().await;
        cluster.get_process(clone).crash();
        cluster.clones.lock().remove(&index);
        let was_admitted = cluster.serving_hosts.lock().remove(&clone);
        cluster
            .recorder
            .count_event("clone", format_args!("{}", if was_admitted { "Admitted" } else { "Refused" }));
        if is_original_running && self.is_single_fault {
            if was_admitted {
                return Err(Violation::CloneAdmitted(format!("{original:?}")));
            }
        } else {
            // Other faults may have let the clone evict the original, and its requests may still arrive.
            cluster.crash_host(original);
            cluster.start_storage(index);
        }
        cluster.refusable_hosts.lock().retain(|host| ![original, clone].contains(host));
        Ok(())
    }

    /// Rolls a machine back by less than a heartbeat interval, while one other server is cut off.
    pub(crate) async fn roll_back_unnoticed(&self, index: usize) {
        let (cluster, host) = (self.cluster, Host::Storage(index));
        let disks = cluster.copy_disks(index);
        cluster.sleep_randomly(20.0..250.0).await;
        cluster.crash_host(host);
        cluster.machines.lock()[index].disks = disks;
        cluster.start_storage(index);
        let peer = Host::Storage(
            (index + cluster.get_random().draw_number(1..cluster.storage_count)) % cluster.storage_count,
        );
        let others: Vec<_> = cluster.list_hosts().into_iter().filter(|other| *other != peer).collect();
        self.block_links(list_links(&[peer], &others, false)).await;
    }

    /// Runs all metadata replicas on an old state for a while, and then puts the newest one back. Whatever the old
    /// state answers or deletes meanwhile fails the usual checks.
    pub(crate) async fn roll_back_metadata(&self) {
        let cluster = self.cluster;
        let old_state = cluster.consensus.take_snapshot();
        self.sleep_for_fault().await;
        // A state that no disk contradicts is not old by any evidence.
        let old_mark = stripefs_metadata::get_last_mark(&old_state).expect("a state in memory is readable");
        let mut poll_count = 0;
        while cluster.list_marks().into_iter().any(|mark| mark <= old_mark) {
            poll_count += 1;
            if poll_count > POSITION_POLL_COUNT {
                return;
            }
            cluster.executor.sleep(HEARTBEAT_INTERVAL).await;
        }
        let replicas: Vec<_> = (0..cluster.metadata_count).map(Host::Metadata).collect();
        let hosts =
            if cluster.get_random().draw_bool(0.5) { cluster.list_servers() } else { replicas.clone() };
        let storage: Vec<_> = (0..cluster.storage_count).map(Host::Storage).collect();
        cluster.refusable_hosts.lock().extend(&storage);
        let mut newest_state = None;
        cluster.is_metadata_old.store(true, Relaxed);
        self.crash_hosts(&hosts, async { newest_state = Some(cluster.consensus.replace_state(old_state)) })
            .await;
        cluster.recorder.count_event("metadata", format_args!("Rollback"));
        cluster.executor.sleep(Duration::from_secs(2)).await;
        self.sleep_for_fault().await;
        let newest_state = newest_state.expect("the downtime has run");
        let refused = storage.iter().copied().filter(|host| !cluster.serving_hosts.lock().contains(host));
        let hosts: Vec<_> = replicas.into_iter().chain(refused).collect();
        self.crash_hosts(&hosts, async { _ = cluster.consensus.replace_state(newest_state) }).await;
        cluster.is_metadata_old.store(false, Relaxed);
        cluster.refusable_hosts.lock().retain(|host| !storage.contains(host));
    }
}
