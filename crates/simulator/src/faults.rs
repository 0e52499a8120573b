//! What goes wrong. To add a fault, extend [`Fault`], one of the weight tables and `inject_fault`.
//!
//! Each fault is one future, which undoes the fault before it completes.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use stripefs_archive::TierFaults;
use stripefs_client::Client;
use stripefs_engine::{Store, StoreError};
use stripefs_layout::MAX_FILE_SIZE;
use stripefs_protocol::metadata::{DiskHealth, ServerState};
use stripefs_protocol::timing::CLOCK_STEP_DURATION;
use stripefs_protocol::timing::SESSION_TIMEOUT;

use crate::Violation;
use crate::administration::archive::HEALTHY_TIER;
use crate::administration::remove_replaced_servers;
use crate::cluster::{Cluster, StorageMachine};
use crate::history::CELL_SIZE;
use crate::overload::{LINK_RATE, OVERLOAD_FAULT_WEIGHTS};
use crate::platform::{Disk, Host, PacketFaults, SlowUplink, Time};
use crate::workload::Workload;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Fault {
    Crash,
    /// A crash that peers notice only by silence.
    PowerLoss,
    Pause,
    Isolation,
    /// One link fails in one direction or both.
    BrokenLink,
    /// A storage server loses only the metadata service, which then declares it down while it still serves.
    LostHeartbeats,
    /// The metadata leader keeps its followers, but loses all storage servers, all clients, or both.
    IsolatedLeader,
    LeaderChange,
    StalledDisk,
    /// A disk keeps completing changes, but only a few each second.
    SlowDisk,
    FailedFlush,
    FullDisk,
    EmptyDisk,
    /// Two machines lose all their disks at once.
    TwoEmptyServers,
    RolledBackDisk,
    CorruptData,
    /// A machine is lost, removed and replaced by an empty one.
    RemovedServer,
    Partition,
    /// A server and one client lose the other servers, so that client keeps using a deposed primary.
    StaleRoute,
    LossyNetwork,
    ClusterPowerLoss,
    /// The archive tier is slow, or fails some or all requests.
    FailingTier,
    /// An old copy of a machine starts at another address.
    ClonedServer,
    /// A machine is rolled back to after its last heartbeat, and another is cut off.
    UnnoticedRollback,
    /// All metadata replicas run on an old state, until the newest one is put back.
    RolledBackMetadata,
    /// A client's requests take seconds to arrive, so its attempts need extended deadlines.
    SlowLink,
    /// One storage server gets the leader's messages late, so its objects lag behind the shards. Only `--fault` selects it.
    DelayedConfiguration,
    /// Everything that a storage server or the metadata leader sends takes 200 ms longer.
    DelayedServer,
    /// A storage server's link has 20 Mbit/s.
    ThrottledServer,
    /// The disks of a server fail their reads for a while, and no stored byte changes. Only `--fault` selects it.
    ReadErrors,
    /// A server runs without one of its disks for a while. Only `--fault` selects it.
    OmittedDisk,
    /// A wall clock is wrong by up to ten minutes for a while.
    ClockStep,
}

/// Each of these is a single failure, which must cause no error and no stall over 5 s.
const SINGLE_FAULT_WEIGHTS: [(Fault, u32); 18] = [
    (Fault::Crash, 10),
    (Fault::PowerLoss, 6),
    (Fault::Pause, 10),
    (Fault::Isolation, 6),
    (Fault::BrokenLink, 10),
    (Fault::LostHeartbeats, 8),
    (Fault::IsolatedLeader, 4),
    (Fault::LeaderChange, 4),
    (Fault::StalledDisk, 4),
    (Fault::SlowDisk, 4),
    (Fault::FailedFlush, 3),
    (Fault::FullDisk, 2),
    (Fault::EmptyDisk, 3),
    (Fault::RolledBackDisk, 4),
    (Fault::CorruptData, 2),
    (Fault::RemovedServer, 2),
    (Fault::ClonedServer, 3),
    (Fault::ClockStep, 3),
];
const MULTIPLE_FAULT_WEIGHTS: [(Fault, u32); 9] = [
    (Fault::TwoEmptyServers, 20),
    (Fault::Partition, 15),
    (Fault::StaleRoute, 15),
    (Fault::LossyNetwork, 10),
    (Fault::ClusterPowerLoss, 2),
    (Fault::FailingTier, 8),
    (Fault::UnnoticedRollback, 4),
    (Fault::RolledBackMetadata, 4),
    (Fault::SlowLink, 5),
];
/// How long after a single fault the next may begin, once the cluster reports that it has recovered.
const RECOVERY_MARGIN: Duration = Duration::from_secs(3);

impl Fault {
    fn count_lost_servers(self) -> u8 {
        match self {
            Self::TwoEmptyServers => 2,
            Self::EmptyDisk
            | Self::RolledBackDisk
            | Self::CorruptData
            | Self::RemovedServer
            | Self::ClonedServer
            | Self::UnnoticedRollback => 1,
            _ => 0,
        }
    }

    fn needs_storage_server(self) -> bool {
        self.count_lost_servers() > 0
            || matches!(
                self,
                Self::StalledDisk
                    | Self::SlowDisk
                    | Self::ThrottledServer
                    | Self::FailedFlush
                    | Self::FullDisk
                    | Self::LostHeartbeats
                    | Self::DelayedConfiguration
                    | Self::ReadErrors
                    | Self::OmittedDisk
            )
    }
}

/// Injects the faults of one round, which starts with a fully redundant cluster.
pub(crate) struct FaultInjector<'a> {
    workload: &'a Arc<Workload>,
    pub cluster: &'a Arc<Cluster>,
    administrator: &'a Client,
    pub is_single_fault: bool,
    weights: Vec<(Fault, u32)>,
    /// The hosts whose process or disks a running fault controls.
    reserved_hosts: Mutex<BTreeSet<Host>>,
}

impl<'a> FaultInjector<'a> {
    pub fn new(workload: &'a Arc<Workload>, administrator: &'a Client, only_fault: Option<Fault>) -> Self {
        let (cluster, is_single_fault) = (&workload.cluster, workload.is_single_fault.load(Relaxed));
        let extra_weights = if is_single_fault { &[] } else { &MULTIPLE_FAULT_WEIGHTS[..] };
        let mut weights = match only_fault {
            Some(fault) => vec![(fault, 1)],
            None if cluster.is_overloaded => OVERLOAD_FAULT_WEIGHTS.into(),
            None => cluster.get_random().choose_subset(&[&SINGLE_FAULT_WEIGHTS, extra_weights].concat()),
        };
        if weights.len() > 1 {
            weights.retain(|(fault, _)| fault.count_lost_servers() <= cluster.max_lost_disk_count);
        }
        Self { workload, cluster, administrator, is_single_fault, weights, reserved_hosts: Mutex::default() }
    }

    /// Injects one fault after another until `deadline`. Several of these may run at once.
    pub async fn inject_faults(&self, deadline: Time) -> Result<(), Violation> {
        let (cluster, random) = (self.cluster, self.cluster.get_random());
        while cluster.executor.get_time() < deadline {
            cluster.sleep_randomly(20.0..3000.0).await;
            let fault = random.choose_weighted(&self.weights);
            let host = self.choose_host(fault).await;
            let hosts = match fault {
                Fault::RolledBackMetadata | Fault::ClusterPowerLoss => cluster.list_servers(),
                Fault::BrokenLink
                | Fault::IsolatedLeader
                | Fault::LeaderChange
                | Fault::Partition
                | Fault::StaleRoute
                | Fault::LossyNetwork
                | Fault::FailingTier => Vec::new(),
                Fault::TwoEmptyServers => self.list_neighbours(host).map(Host::Storage).into(),
                _ => vec![host],
            };
            if hosts.iter().any(|host| self.reserved_hosts.lock().contains(host))
                || cluster.lost_disk_count.load(Relaxed) + fault.count_lost_servers()
                    > cluster.max_lost_disk_count
            {
                continue;
            }
            cluster.lost_disk_count.fetch_add(fault.count_lost_servers(), Relaxed);
            self.reserved_hosts.lock().extend(&hosts);
            tracing::warn!("fault {fault:?} starts on {host:?}");
            cluster.recorder.count_event("fault", fault);
            self.inject_fault(fault, host).await?;
            tracing::warn!("fault {fault:?} ends on {host:?}");
            self.reserved_hosts.lock().retain(|host| !hosts.contains(host));
            if self.is_single_fault {
                self.wait_for_recovery().await?;
            }
        }
        Ok(())
    }

    /// Returns the index of the storage server `host`, and that of the next one.
    fn list_neighbours(&self, host: Host) -> [usize; 2] {
        let Host::Storage(index) = host else { unreachable!("{host:?} is not a storage server") };
        [index, (index + 1) % self.cluster.storage_count]
    }

    async fn choose_host(&self, fault: Fault) -> Host {
        let (cluster, random) = (self.cluster, self.cluster.get_random());
        let mut storage = Host::Storage(random.draw_number(0..cluster.storage_count));
        if random.draw_bool(0.5) {
            for _ in 0..random.draw_number(1..12) {
                let next = cluster.observer.wait_for_reconfiguration();
                let Ok(Ok(host)) = cluster.require_progress("", Duration::from_secs(2), next).await else {
                    break;
                };
                storage = host;
            }
            cluster.sleep_randomly(0.01..30.0).await;
        }
        let leader = Host::Metadata(cluster.consensus.get_leader_index().unwrap_or_default());
        let metadata = Host::Metadata(random.draw_number(0..cluster.metadata_count));
        let client = Host::Client(random.draw_number(0..cluster.client_count));
        // The 5 s limit cannot hold for a client that is itself stopped or cut off.
        let spares_client =
            self.is_single_fault && matches!(fault, Fault::Pause | Fault::Isolation | Fault::BrokenLink);
        let weights =
            [(storage, 12), (leader, 3), (metadata, 1), (client, if spares_client { 0 } else { 3 })];
        match fault {
            Fault::SlowLink => client,
            Fault::ClockStep => *random.choose_item(&[leader, leader, client]),
            Fault::DelayedServer => *random.choose_item(&[storage, leader]),
            _ if fault.needs_storage_server() => storage,
            _ => random.choose_weighted(&weights),
        }
    }

    async fn inject_fault(&self, fault: Fault, host: Host) -> Result<(), Violation> {
        let (cluster, random) = (self.cluster, self.cluster.get_random());
        let others: Vec<_> = cluster.list_hosts().into_iter().filter(|other| *other != host).collect();
        let metadata: Vec<_> = (0..cluster.metadata_count).map(Host::Metadata).collect();
        match fault {
            Fault::Crash => self.crash_hosts(&[host], self.sleep_for_fault()).await,
            Fault::PowerLoss => {
                self.crash_hosts(&[host], self.block_links(list_links(&[host], &others, false))).await
            }
            Fault::ClusterPowerLoss => {
                self.crash_hosts(&cluster.list_servers(), self.sleep_for_fault()).await
            }
            Fault::ClockStep => {
                let (process, seconds) = (cluster.get_process(host), random.draw_number(-600.0..600.0));
                process.step_wall_clock(seconds);
                self.sleep_for_fault().await;
                process.step_wall_clock(-seconds);
                if self.is_single_fault {
                    // The cluster clock follows after 3 s, and writes then wait. The next fault would be a second one.
                    cluster.executor.sleep(Duration::from_secs(3) + CLOCK_STEP_DURATION).await;
                }
            }
            Fault::Pause => {
                cluster.get_process(host).pause();
                self.sleep_for_fault().await;
                cluster.get_process(host).resume();
            }
            Fault::Isolation => self.block_links(list_links(&[host], &others, random.draw_bool(0.3))).await,
            Fault::BrokenLink => {
                let other = *random.choose_item(&others);
                self.block_links(list_links(&[host], &[other], random.draw_bool(0.5))).await;
            }
            Fault::Partition => {
                let (mut near, mut far): (Vec<_>, Vec<_>) =
                    others.into_iter().partition(|_| random.draw_bool(0.25));
                near.push(host);
                // The hosts that are on neither side reach both.
                far.retain(|other| !matches!(other, Host::Client(_)) || random.draw_bool(0.6));
                self.block_links(list_links(&near, &far, random.draw_bool(0.3))).await;
            }
            Fault::LostHeartbeats => self.block_links(list_links(&[host], &metadata, false)).await,
            Fault::IsolatedLeader => {
                let leader = Host::Metadata(cluster.consensus.get_leader_index().unwrap_or_default());
                let storage: Vec<_> = (0..cluster.storage_count).map(Host::Storage).collect();
                let clients: Vec<_> = (0..cluster.client_count).map(Host::Client).collect();
                let far = random.choose_item(&[[&storage[..], &clients].concat(), storage, clients]).clone();
                self.block_links(list_links(&[leader], &far, random.draw_bool(0.3))).await;
            }
            Fault::StaleRoute => {
                let client = Host::Client(random.draw_number(0..cluster.client_count));
                let mut servers = cluster.list_servers();
                servers.retain(|server| *server != host);

                let mut links = list_links(&[host], &servers, false);
                links.extend(list_links(&[client], &metadata, false));
                self.block_links(links).await;
            }
            Fault::LossyNetwork => {
                let draw_rate = || *random.choose_item(&[0.0, 0.01, 0.1]);
                cluster.network.set_packet_faults(PacketFaults {
                    loss: draw_rate(),
                    duplication: draw_rate(),
                    delay: draw_rate(),
                });
                cluster.sleep_randomly(1000.0..10_000.0).await;
                cluster.network.set_packet_faults(PacketFaults::default());
            }
            Fault::FailingTier => {
                let (max_delay, error_percent) =
                    (random.draw_duration(1.0..8000.0), *random.choose_item(&[0, 30, 100]));
                cluster.tier.set_faults(TierFaults {
                    max_delay,
                    error_percent,
                    write_corruption_percent: 30,
                });
                self.sleep_for_fault().await;
                cluster.tier.set_faults(HEALTHY_TIER);
            }
            Fault::SlowLink => {
                let delay = random.draw_duration(2000.0..15_000.0);
                cluster.network.set_slow_uplink(
                    host,
                    SlowUplink { delay, includes_control: random.draw_bool(0.2), only_destination: None },
                );
                cluster.executor.sleep(delay * random.draw_number(1..=8)).await;
                cluster.network.set_slow_uplink(host, SlowUplink::default());
            }
            Fault::DelayedServer => {
                cluster.network.set_send_delay(host, Duration::from_millis(200));
                cluster.sleep_randomly(3000.0..15_000.0).await;
                cluster.network.set_send_delay(host, Duration::ZERO);
            }
            Fault::ThrottledServer => {
                cluster.network.set_link_rate(host, Some(LINK_RATE / 10));
                cluster.sleep_randomly(3000.0..15_000.0).await;
                cluster.network.set_link_rate(host, cluster.is_overloaded.then_some(LINK_RATE));
            }
            Fault::DelayedConfiguration => {
                let leader = Host::Metadata(cluster.consensus.get_leader_index().unwrap_or_default());
                let uplink = SlowUplink {
                    delay: random.draw_duration(200.0..700.0),
                    includes_control: true,
                    only_destination: Some(host),
                };
                cluster.network.set_slow_uplink(leader, uplink);
                self.sleep_for_fault().await;
                cluster.network.set_slow_uplink(leader, SlowUplink::default());
            }
            Fault::TwoEmptyServers => {
                let indexes = self.list_neighbours(host);
                let replace_disks = async {
                    for index in indexes {
                        cluster.machines.lock()[index].disks.fill_with(|| cluster.create_disk(index));
                    }
                    self.sleep_for_fault().await;
                };
                self.crash_hosts(&indexes.map(Host::Storage), replace_disks).await;
            }
            Fault::RolledBackMetadata => self.roll_back_metadata().await,
            Fault::LeaderChange => {
                cluster.depose_leader();
                cluster.elect_leader();
            }
            _ => {
                let Host::Storage(index) = host else { unreachable!("{fault:?} needs a storage server") };
                return self.inject_disk_fault(fault, index).await;
            }
        }
        Ok(())
    }

    async fn inject_disk_fault(&self, fault: Fault, index: usize) -> Result<(), Violation> {
        let (cluster, random, host) = (self.cluster, self.cluster.get_random(), Host::Storage(index));
        let machine = cluster.machines.lock()[index].clone();
        let disk_index = random.draw_number(0..machine.disks.len());
        let disk = &machine.disks[disk_index];
        let replace_disk = |replacement| async move {
            cluster.machines.lock()[index].disks[disk_index] = replacement;
            self.sleep_for_fault().await;
        };
        match fault {
            Fault::StalledDisk => {
                disk.set_stalled(true);
                self.sleep_for_fault().await;
                disk.set_stalled(false);
            }
            Fault::SlowDisk => {
                disk.set_change_duration(random.draw_duration(100.0..900.0));
                self.sleep_for_fault().await;
                disk.set_change_duration(Duration::ZERO);
            }
            Fault::FailedFlush => {
                disk.store.set_health(DiskHealth::Failed);
                self.sleep_for_fault().await;
                self.crash_hosts(&[host], async {}).await;
            }
            Fault::FullDisk => {
                cluster.has_had_full_disk.store(true, Relaxed);
                let usage = disk.get_usage();
                disk.store.set_capacity(usage.stored_bytes);
                self.sleep_for_fault().await;
                disk.store.set_capacity(usage.capacity_bytes);
            }
            Fault::EmptyDisk => self.crash_hosts(&[host], replace_disk(cluster.create_disk(index))).await,
            Fault::RolledBackDisk => {
                let snapshot = Disk::new(disk.store.take_snapshot(), host, cluster.observer.clone());
                self.sleep_for_fault().await;
                self.crash_hosts(&[host], replace_disk(snapshot)).await;
            }
            Fault::ClonedServer => self.run_clone(index).await?,
            Fault::ReadErrors => self.fail_reads(index).await,
            Fault::OmittedDisk => self.omit_disk(index, disk_index).await,
            Fault::UnnoticedRollback => self.roll_back_unnoticed(index).await,
            Fault::CorruptData => {
                for stored in disk.list_replicas(None, usize::MAX).unwrap_or_default() {
                    let fragments =
                        disk.list_fragments(stored.replica, None, None, usize::MAX).unwrap_or_default();
                    let start = if fragments.is_empty() {
                        random.draw_number(0..32) * CELL_SIZE as u64
                    } else {
                        random.draw_number(random.choose_item(&fragments).offsets.clone())
                    };
                    disk.store.corrupt_range(stored.replica, start..start + 16 * CELL_SIZE as u64);
                }
            }
            Fault::RemovedServer => {
                cluster.crash_host(host);
                self.sleep_for_fault().await;
                let replacement = StorageMachine {
                    name: format!("{}-new", machine.name),
                    disks: vec![cluster.create_disk(index)],
                };
                cluster.machines.lock()[index] = replacement;
                cluster.observer.record_replacement(host);
                cluster.start_storage(index);
                remove_replaced_servers(cluster, self.administrator)
                    .await
                    .map_err(|error| Violation::UnexpectedError(format!("{error:?}")))?;
            }
            _ => unreachable!("{fault:?} is not a disk fault"),
        }
        Ok(())
    }

    /// Crashes `hosts`, and restarts them after `downtime`.
    pub async fn crash_hosts(&self, hosts: &[Host], downtime: impl Future<Output = ()>) {
        hosts.iter().for_each(|host| self.cluster.crash_host(*host));
        downtime.await;
        for host in hosts {
            match *host {
                Host::Metadata(index) => self.cluster.start_metadata(index),
                Host::Storage(index) => self.cluster.start_storage(index),
                Host::Client(index) => self.workload.start_client(index),
                Host::Administrator => unreachable!("the administrator's machine never fails"),
            }
        }
    }

    pub async fn block_links(&self, mut links: Vec<(Host, Host)>) {
        if self.cluster.get_random().draw_bool(0.5) {
            links.iter_mut().for_each(|link| *link = (link.1, link.0));
        }
        tracing::warn!("blocked {links:?}");
        links.iter().for_each(|(source, destination)| self.cluster.network.block_link(*source, *destination));
        self.sleep_for_fault().await;
        links
            .iter()
            .for_each(|(source, destination)| self.cluster.network.unblock_link(*source, *destination));
    }

    /// Most faults last about as long as the timeouts that detect them, and a few outlast a session.
    pub async fn sleep_for_fault(&self) {
        let session_milliseconds = SESSION_TIMEOUT.as_millis() as f64;
        let ranges = [
            ((10.0, 1000.0), 30),
            ((1000.0, 8000.0), 68),
            ((session_milliseconds, 1.5 * session_milliseconds), 2),
        ];
        let (shortest, longest) = self.cluster.get_random().choose_weighted(&ranges);
        self.cluster.sleep_randomly(shortest..longest).await;
    }

    async fn wait_for_recovery(&self) -> Result<(), Violation> {
        let (cluster, administration) = (self.cluster, self.administrator.get_administration());
        let recovery = async {
            loop {
                cluster.executor.sleep(RECOVERY_MARGIN).await;
                if let Ok(()) = remove_replaced_servers(cluster, self.administrator).await
                    && let Ok(status) = administration.get_status().await
                    && status
                        .servers
                        .iter()
                        .all(|server| server.is_up || server.state == ServerState::Removed)
                    && status.data.degraded_object_count == 0
                    && !cluster.has_corrupt_data()
                {
                    return;
                }
            }
        };
        cluster
            .require_progress(
                "full redundancy after a single fault",
                crate::scenario::PROGRESS_TIMEOUT,
                recovery,
            )
            .await
    }
}

impl Cluster {
    /// `status` cannot report corruption that nothing has read yet, but redundancy is not full until it is repaired.
    fn has_corrupt_data(&self) -> bool {
        let machines = self.machines.lock();
        machines.iter().flat_map(|machine| &machine.disks).any(|disk| {
            let replicas = disk.list_replicas(None, usize::MAX).unwrap_or_default();
            replicas.iter().any(|stored| {
                let fragments =
                    disk.list_fragments(stored.replica, None, None, usize::MAX).unwrap_or_default();
                fragments
                    .iter()
                    .filter_map(|fragment| {
                        disk.read_fragment(stored.replica, fragment.key, 0..u32::MAX).err()
                    })
                    .chain(disk.read_range(stored.replica, 0..MAX_FILE_SIZE).err())
                    .any(|error| matches!(error, StoreError::Corrupt { .. }))
            })
        })
    }
}

/// Returns the links from `near` to `far`, and unless `is_one_way` those back.
pub(crate) fn list_links(near: &[Host], far: &[Host], is_one_way: bool) -> Vec<(Host, Host)> {
    let links = near.iter().flat_map(|near| far.iter().map(move |far| (*near, *far)));
    links
        .flat_map(|(near, far)| [(near, far), (far, near)].into_iter().take(if is_one_way { 1 } else { 2 }))
        .collect()
}
