//! Faults that hide intact data for a while. However many of them overlap, nothing may be lost.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use stripefs_engine::MemoryStore;

use crate::faults::FaultInjector;
use crate::platform::Host;

/// Covers a registration, and the calls that have failed before it.
const ERROR_GRACE_PERIOD: Duration = Duration::from_secs(3);

impl FaultInjector<'_> {
    async fn permit_read_errors(&self, fault: impl Future<Output = ()>) {
        self.cluster.hidden_disk_count.fetch_add(1, Relaxed);
        fault.await;
        self.cluster.executor.sleep(ERROR_GRACE_PERIOD).await;
        self.cluster.hidden_disk_count.fetch_sub(1, Relaxed);
        *self.cluster.hidden_disk_end.lock() = self.cluster.executor.get_time();
    }

    pub async fn fail_reads(&self, index: usize) {
        let disks = self.cluster.machines.lock()[index].disks.clone();
        // The latter is a disk that also fails the engine's probe.
        let set_fault = if self.cluster.get_random().draw_bool(0.7) {
            MemoryStore::set_read_errors
        } else {
            MemoryStore::set_unreadable
        };
        let fault = async {
            disks.iter().for_each(|disk| set_fault(&disk.store, true));
            self.sleep_for_fault().await;
            disks.iter().for_each(|disk| set_fault(&disk.store, false));
        };
        self.permit_read_errors(fault).await;
    }

    pub async fn omit_disk(&self, index: usize, disk_index: usize) {
        let (cluster, host) = (self.cluster, Host::Storage(index));
        let fault = async {
            cluster.has_omitted_disk.store(true, Relaxed);
            cluster.crash_host(host);
            // A server does not start without any disk.
            if cluster.machines.lock()[index].disks.len() == 1 {
                let disk = cluster.create_disk(index);
                cluster.machines.lock()[index].disks.push(disk);
            }
            let mut machine = cluster.machines.lock()[index].clone();
            machine.disks.remove(disk_index);
            cluster.start_machine(host, machine);
            self.sleep_for_fault().await;
            self.crash_hosts(&[host], async {}).await;
        };
        self.permit_read_errors(fault).await;
    }
}
