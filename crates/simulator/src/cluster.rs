//! The simulated machines, and how their processes start and crash.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU8};
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use stripefs_archive::{MemoryTier, TierOpener};
use stripefs_client::{Client, ClientDescription, SessionOptions, WaitPolicy};
use stripefs_consensus::MemoryCluster;
use stripefs_engine::{MemoryStore, Store};
use stripefs_layout::MIB;
use stripefs_metadata::{
    ControllerOptions, LeaseDefect, MetadataOptions, MetadataService, MetadataStateMachine, RollbackDefect,
    TrashDefect,
};
use stripefs_planning::cluster::SpaceDefect;
use stripefs_protocol::archive::TierLocation;
use stripefs_protocol::defect::CodingDefect;
use stripefs_protocol::metadata::FinalCounter;
use stripefs_rpc::MetadataClient;
use stripefs_rpc::Transport;
use stripefs_source_tree::MemoryTree;
use stripefs_storage::{PageLeaseDefect, StorageOptions, StorageServer};

use crate::administration::archive::HEALTHY_TIER;
use crate::coding::draw_coding_policy;
use crate::history::STRIPE_SIZE;
use crate::platform::{Disk, DiskObserver, Executor, Host, Network, Process, Random};
use crate::previous_leases::ChannelRefusingTransport;
use crate::report::Recorder;
use crate::space::draw_ample_capacity;
use crate::{Defect, LoadOptions, Options, Violation};

/// Two domains remain when one of four servers drains and another fails. Six get a code by default, and eight with
/// two disks each get two parities.
const STORAGE_COUNT_WEIGHTS: [(usize, u32); 6] = [(4, 4), (5, 4), (6, 5), (7, 3), (8, 2), (9, 1)];

/// One storage machine.
#[derive(Clone)]
pub(crate) struct StorageMachine {
    /// Changes when the machine is replaced.
    pub name: String,
    pub disks: Vec<Arc<Disk>>,
}

pub(crate) struct Cluster {
    pub executor: Arc<Executor>,
    pub network: Arc<Network>,
    pub recorder: Arc<Recorder>,
    pub consensus: Arc<MemoryCluster>,
    pub observer: Arc<DiskObserver>,
    pub tier: MemoryTier,
    /// Of imports.
    pub source: MemoryTree,
    pub metadata_count: usize,
    pub storage_count: usize,
    pub client_count: usize,
    /// Every file survives this many lost disks.
    pub max_lost_disk_count: u8,
    /// The faults that have destroyed data since the cluster was last fully redundant.
    pub lost_disk_count: AtomicU8,
    pub is_metadata_old: AtomicBool,
    /// The running faults that hide intact data. Together they can hide every copy, and reads then fail.
    pub hidden_disk_count: std::sync::atomic::AtomicUsize,
    /// When the last of those faults ended.
    pub hidden_disk_end: Mutex<crate::platform::Time>,
    /// Since the cluster was last fully redundant.
    pub has_omitted_disk: std::sync::atomic::AtomicBool,
    /// Only then may the trash lack the space for a small file.
    pub has_had_full_disk: std::sync::atomic::AtomicBool,
    pub machines: Mutex<Vec<StorageMachine>>,
    /// The host and the disks of each running clone, by the index of its original.
    pub clones: Mutex<FxHashMap<usize, (Host, StorageMachine)>>,
    pub controller_options: ControllerOptions,
    /// The storage servers that have registered since they started.
    pub serving_hosts: Mutex<BTreeSet<Host>>,
    /// The storage servers that a running fault may get refused or evicted.
    pub refusable_hosts: Mutex<BTreeSet<Host>>,
    pub final_counters: Mutex<Vec<FinalCounter>>,
    processes: Mutex<FxHashMap<Host, Arc<Process>>>,
    /// The process of each client, by the `pid` in its description.
    client_processes: Mutex<Vec<Arc<Process>>>,
    pub defect: Option<Defect>,
    pub is_overloaded: bool,
    starts_unfinalized: bool,
    /// Replaces the random shape and timeouts with its own shape and the production defaults.
    load: Option<LoadOptions>,
}

impl Cluster {
    /// Starts the servers of a cluster with a random shape and random timeouts.
    pub fn start(executor: &Arc<Executor>, recorder: &Arc<Recorder>, options: Options) -> Arc<Self> {
        let Options { defect, is_overloaded, load, .. } = options;
        let sweep_milliseconds = if options.sweeps_frequently { 20.0..300.0 } else { 300.0..20_000.0 };
        let random = &executor.random;
        let metadata_count = *random.choose_item(&[3, 3, 5]);
        let storage_count =
            load.map_or_else(|| random.choose_weighted(&STORAGE_COUNT_WEIGHTS), |load| load.storage_count);
        let max_lost_disk_count = if storage_count > 5 && random.draw_bool(0.35) { 2 } else { 1 };
        let tier = MemoryTier::new(executor.start_process("tier").get_runtime());
        tier.set_faults(HEALTHY_TIER);
        let observer = Arc::<DiskObserver>::default();
        let cluster = Arc::new(Self {
            executor: executor.clone(),
            network: Network::new(executor, observer.clone(), defect == Some(Defect::SkipSessionClose)),
            recorder: recorder.clone(),
            consensus: MemoryCluster::new(
                Arc::new(MetadataStateMachine),
                &list_metadata_addresses(metadata_count),
            ),
            observer,
            tier,
            source: MemoryTree::default(),
            metadata_count,
            storage_count,
            max_lost_disk_count,
            starts_unfinalized: load.is_none() && random.draw_bool(0.25),
            lost_disk_count: 0.into(),
            is_metadata_old: false.into(),
            hidden_disk_count: 0.into(),
            hidden_disk_end: Mutex::default(),
            has_omitted_disk: false.into(),
            has_had_full_disk: false.into(),
            client_count: load.map_or_else(|| random.draw_number(2..=4), |load| load.client_count),
            client_processes: Mutex::default(),
            clones: Mutex::default(),
            machines: Mutex::default(),
            controller_options: ControllerOptions {
                min_copies: *random
                    .choose_item(&[ControllerOptions::default().min_copies, max_lost_disk_count + 1]),
                coding: draw_coding_policy(random),
                sweep_interval: random.draw_duration(sweep_milliseconds),
                repack_age: random.draw_duration(1000.0..600_000.0),
                min_repack_bytes: random.draw_number(1..=8) * STRIPE_SIZE,
                repair_grace_period: random.draw_duration(500.0..30_000.0),
                seal_delay: random.draw_duration(50.0..5000.0),
                target_slot_count: random.draw_number(1..=4),
                scan_concurrency: *random.choose_item(&[2, 256]),
                default_tier: Some(TierLocation::Directory { path: "/tier".into() }),
                tier_search_interval: Duration::from_secs(60),
                archive_chunk_size: *random.choose_item(&[20_000, 1 << 16, 200_000, 16 << 20]),
                hot_file_timeout: random.draw_duration(500.0..60_000.0),
                random_back_off_interval: random.draw_bool(0.4).then(|| random.draw_number(1..=8)),
                random_recode_interval: random.draw_bool(0.4).then(|| random.draw_number(2..=16)),
                checks_liveness: true,
                skips_seal_timer: defect == Some(Defect::SkipSealTimer),
                skips_swap_epoch_check: defect == Some(Defect::SkipSwapEpochCheck),
                skips_chunk_verification: defect == Some(Defect::SkipChunkVerification),
                skips_outage_survey: defect == Some(Defect::SkipOutageSurvey),
                skips_server_discovery: defect == Some(Defect::SkipServerDiscovery),
                space_defect: match defect {
                    Some(Defect::ReplaceLastCompleteMember) => Some(SpaceDefect::ReplaceLastCompleteMember),
                    Some(Defect::UseDrainedTargets) => Some(SpaceDefect::UseDrainedTargets),
                    Some(Defect::KeepPoolFull) => Some(SpaceDefect::KeepPoolFull),
                    _ => None,
                },
                rollback_defect: match defect {
                    Some(Defect::SkipMetadataCheck) => Some(RollbackDefect::SkipMetadataCheck),
                    Some(Defect::SkipCloneCheck) => Some(RollbackDefect::SkipCloneCheck),
                    Some(Defect::TrustRestartedDisk) => Some(RollbackDefect::TrustRestartedDisk),
                    _ => None,
                },
                ..ControllerOptions::default()
            },
            serving_hosts: Mutex::default(),
            refusable_hosts: Mutex::default(),
            final_counters: Mutex::default(),
            processes: Mutex::default(),
            defect,
            is_overloaded,
            load,
        });
        (0..metadata_count).for_each(|index| cluster.start_metadata(index));
        let disk_counts: &[_] = if storage_count >= 8 && random.draw_bool(0.5) { &[2] } else { &[1, 1, 2] };
        for index in 0..storage_count {
            let disks = (0..*random.choose_item(disk_counts)).map(|_| cluster.create_disk(index)).collect();
            cluster.machines.lock().push(StorageMachine { name: format!("storage-{index}"), disks });
            cluster.start_storage(index);
        }
        cluster
    }

    pub fn get_random(&self) -> &Random {
        &self.executor.random
    }

    pub async fn sleep_randomly(&self, milliseconds: std::ops::Range<f64>) {
        self.executor.sleep(self.get_random().draw_duration(milliseconds)).await;
    }

    pub fn list_servers(&self) -> Vec<Host> {
        (0..self.metadata_count)
            .map(Host::Metadata)
            .chain((0..self.storage_count).map(Host::Storage))
            .collect()
    }

    /// Omits the administrator, whose machine never fails.
    pub fn list_hosts(&self) -> Vec<Host> {
        self.list_servers().into_iter().chain((0..self.client_count).map(Host::Client)).collect()
    }

    pub fn get_process(&self, host: Host) -> Arc<Process> {
        self.processes.lock()[&host].clone()
    }

    pub fn create_disk(&self, server_index: usize) -> Arc<Disk> {
        let store = MemoryStore::new(self.get_random().draw_number(0..u128::MAX));
        store.set_capacity(draw_ample_capacity(self.get_random()));
        Disk::new(store, Host::Storage(server_index), self.observer.clone())
    }

    /// Ends the process of `host`, and discards what its disks have not flushed.
    pub fn crash_host(&self, host: Host) {
        self.get_process(host).crash();
        if let Host::Metadata(index) = host {
            self.forget_leadership(index);
        }
        if let Host::Storage(index) = host {
            self.record_final_counters(index);
            for disk in &mut self.machines.lock()[index].disks {
                *disk = disk.recover_from_crash(self.get_random());
            }
        }
    }

    pub fn start_metadata(&self, index: usize) {
        let host = Host::Metadata(index);
        let process = self.start_process(host);
        let store = self.consensus.open_store(index, process.get_runtime());
        let lease_defect = match self.defect {
            Some(Defect::SkipLeaseRecallWait) => Some(LeaseDefect::SkipRecallWait),
            Some(Defect::SkipLeaseGracePeriod) => Some(LeaseDefect::SkipGracePeriod),
            Some(Defect::SkipPollConfirmation) => Some(LeaseDefect::SkipPollConfirmation),
            Some(Defect::SkipLeaderPageRecallWait) => Some(LeaseDefect::SkipPageRecallWait),
            Some(Defect::SkipEvictionWait) => Some(LeaseDefect::SkipEvictionWait),
            _ => None,
        };
        let options = MetadataOptions {
            controller: if self.load.is_some() {
                ControllerOptions::default()
            } else {
                self.controller_options.clone()
            },
            lease_defect,
            starts_unfinalized: self.starts_unfinalized,
            // The longest one must apply, whichever replica leads.
            trash_retention: Some(self.get_trash_retention() * (index as u32 % 3) / 2),
            trash_defect: match self.defect {
                Some(Defect::UseOwnRetention) => Some(TrashDefect::UseOwnRetention),
                Some(Defect::ExpireNonEmptyDirectory) => Some(TrashDefect::ExpireNonEmptyDirectory),
                Some(Defect::EvictDamagedFile) => Some(TrashDefect::EvictDamagedFile),
                _ => None,
            },
            ..MetadataOptions::default()
        };
        let transport = self.network.create_transport(host, &process);
        let service = MetadataService::start(process.get_runtime(), transport, store, options);
        self.network.start_listener(host, &process, service);
    }

    /// Short, so that files expire during the faults, and so that the final checks find every leak.
    pub fn get_trash_retention(&self) -> Duration {
        self.controller_options.repair_grace_period
    }

    pub fn start_storage(self: &Arc<Self>, index: usize) {
        let machine = self.machines.lock()[index].clone();
        self.start_machine(Host::Storage(index), machine);
    }

    pub fn start_machine(self: &Arc<Self>, host: Host, StorageMachine { name, disks }: StorageMachine) {
        let process = self.start_process(host);
        disks.iter().for_each(|disk| process.spawn_task(disk.clone().flush_continuously(process.clone())));
        let options = StorageOptions {
            bandwidth_limit: NonZeroU64::new(self.get_random().draw_number(1..=16) * MIB)
                .filter(|_| !self.is_overloaded && self.get_random().draw_bool(0.3)),
            idle_timeout: self.get_random().draw_duration(300.0..20_000.0),
            scrub_interval: self.get_random().draw_duration(3000.0..30_000.0),
            scrub_period: Duration::from_secs(960),
            free_delay: self.get_random().draw_duration(1.0..3000.0),
            defect: match self.defect {
                Some(Defect::Coding(CodingDefect::ListBeforeFence)) => {
                    Some(stripefs_storage::Defect::ListBeforeFence)
                }
                Some(Defect::SkipFence) => Some(stripefs_storage::Defect::SkipFence),
                Some(Defect::SkipReadConfirmation) => Some(stripefs_storage::Defect::SkipReadConfirmation),
                Some(Defect::AcknowledgeBeforeFlush) => {
                    Some(stripefs_storage::Defect::AcknowledgeBeforeFlush)
                }
                _ => None,
            },
            page_lease_defect: match self.defect {
                Some(Defect::SkipPageRecallWait) => Some(PageLeaseDefect::SkipRecallWait),
                Some(Defect::SkipSubscriptionHandover) => Some(PageLeaseDefect::SkipHandover),
                Some(Defect::SkipWatchFence) => Some(PageLeaseDefect::SkipWatchFence),
                Some(Defect::SkipWatchGeneration) => Some(PageLeaseDefect::SkipWatchGeneration),
                Some(Defect::SkipChangeLog) => Some(PageLeaseDefect::SkipChangeLog),
                _ => None,
            },
            final_counters: self.final_counters.lock().clone(),
            source_tree: Arc::new(self.source.clone()),
            tier_opener: TierOpener::from_tier(Arc::new(self.tier.clone())),
            ..StorageOptions::new(name.clone(), host.get_address())
        };
        let options = match self.load {
            Some(_) => StorageOptions {
                page_lease_defect: options.page_lease_defect,
                ..StorageOptions::new(name, host.get_address())
            },
            None => options,
        };
        let cluster = self.clone();
        process.clone().spawn_task(async move {
            let (runtime, transport) =
                (process.get_runtime(), cluster.network.create_transport(host, &process));
            let addresses = list_metadata_addresses(cluster.metadata_count);
            let metadata = MetadataClient::new(runtime.clone(), transport.clone(), addresses);
            let transport = cluster.refuse_channels_randomly(transport);
            let stores = disks.into_iter().map(|disk| disk as Arc<dyn Store>).collect();
            let reason = match StorageServer::start(runtime, transport, metadata, options, stores).await {
                Ok(server) => {
                    cluster.network.start_listener(host, &process, server.clone());
                    cluster.serving_hosts.lock().insert(host);
                    server.wait_for_shutdown().await;
                    "the controller rejects its registration".to_owned()
                }
                Err(error) => format!("{error:?}"),
            };
            if cluster.refusable_hosts.lock().contains(&host) {
                return;
            }
            cluster
                .recorder
                .report_violation(Violation::UnexpectedError(format!("{host:?} exited: {reason}")));
        });
    }

    fn refuse_channels_randomly(&self, inner: Arc<dyn Transport>) -> Arc<dyn Transport> {
        if self.load.is_some() || !self.get_random().draw_bool(0.15) {
            return inner;
        }
        Arc::new(ChannelRefusingTransport {
            inner,
            metadata_addresses: list_metadata_addresses(self.metadata_count),
        })
    }

    pub fn start_client(&self, host: Host, wait_policy: WaitPolicy) -> Client {
        self.start_process(host);
        self.add_client(host, wait_policy, None)
    }

    /// Starts another client in the process of `host`.
    pub fn add_client(&self, host: Host, wait_policy: WaitPolicy, mount_point: Option<String>) -> Client {
        let process = self.get_process(host);
        let transport = self.network.create_transport(host, &process);
        let transport =
            if mount_point.is_some() { self.refuse_channels_randomly(transport) } else { transport };
        let pid = self.client_processes.lock().len() as u32;
        self.client_processes.lock().push(process.clone());
        let description = ClientDescription { host_name: format!("{host:?}"), mount_point, pid };
        let job = [None, Some(1), Some(2)][pid as usize % 3];
        let options = SessionOptions { wait_policy, description, uid: Some(0), job };
        let client = Client::start(
            process.get_runtime(),
            transport,
            list_metadata_addresses(self.metadata_count),
            options,
        );
        if self.load.is_some() || self.get_random().draw_bool(0.8) {
            client.enable_cache();
        }
        client
    }

    pub fn has_client_ended(&self, client: &ClientDescription) -> bool {
        // The observer of a cancelled write ends during the faults, when it may be unable to close its session.
        let is_observer = client.pid > 0 && client.host_name == format!("{:?}", Host::Administrator);
        is_observer || self.client_processes.lock()[client.pid as usize].has_crashed()
    }

    /// Returns the output of `future`, or a violation that names `description` if it takes longer than `timeout`.
    pub async fn require_progress<T>(
        &self,
        description: &str,
        timeout: Duration,
        future: impl Future<Output = T>,
    ) -> Result<T, Violation> {
        tokio::select! {
            biased;
            output = future => Ok(output),
            () = self.executor.sleep(timeout) => Err(Violation::NoProgress(format!("waited {timeout:?} for {description}"))),
        }
    }

    pub fn start_process(&self, host: Host) -> Arc<Process> {
        let process = self.executor.start_process(&format!("{host:?}"));
        if let (Some(load), Host::Metadata(_) | Host::Storage(_)) = (self.load, host) {
            process.limit_cpu(load.get_cost_factor(host));
        }
        self.processes.lock().insert(host, process.clone());
        process
    }
}

fn list_metadata_addresses(count: usize) -> Vec<SocketAddr> {
    (0..count).map(|index| Host::Metadata(index).get_address()).collect()
}
