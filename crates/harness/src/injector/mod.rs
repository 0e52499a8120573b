//! Injects faults into a local cluster, one at a time, and only while the cluster is fully redundant.

mod flash;
mod upgrade;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use stripefs_local::{LocalCluster, NodeKind, NodeName};
use stripefs_node::configuration::{Bandwidth, Configuration};
use stripefs_protocol::metadata::{EvictSession, ListClients};

pub use self::flash::{FLASH_DIRECTORY_NAME, find_flash_directory};
pub use self::upgrade::Upgrade;
use crate::administrator::Administrator;
use crate::disk_image::{DiskImage, copy_directory};
use crate::fault::Fault;
use crate::history::get_unix_time;

/// Durations below, near and above the failure detectors' timeouts and the stall limit.
const FAULT_SECONDS: [f64; 5] = [0.0, 0.7, 1.3, 3.0, 6.5];
/// Outlasts the timeout of a soft mount, and the last attempt of its writes.
const LONG_FAULT_DURATION: Duration = Duration::from_secs(12);
/// Outlasts a session, and the locks that remain after it.
const SESSION_FAULT_DURATION: Duration = Duration::from_secs(40);
/// How long a disk's copy ages, corrupt bytes are exposed to reads, and a client takes to notice its eviction.
const EXPOSURE_DURATION: Duration = Duration::from_secs(4);
/// A slow disk alternates between these times in which it is frozen and in which it works.
const SLOW_DISK_CYCLE: [Duration; 2] = [Duration::from_millis(400), Duration::from_millis(20)];
/// The times in which a mount is paused and in which it runs. It keeps its read leases, so after each pause the
/// calls that began meanwhile race with the recalls.
const MOUNT_PAUSE_CYCLE: [Duration; 2] = [Duration::from_millis(60), Duration::from_millis(30)];
/// The same for a server that gets a tenth of its CPU time, which also delays its answers.
const STARVATION_CYCLE: [Duration; 2] = [Duration::from_millis(180), Duration::from_millis(20)];
/// In MiB/s.
const THROTTLED_BANDWIDTH: &str = "10";
/// Less than the reserve of a target, which must then take no more data but stay healthy.
const FULL_DISK_FREE_BYTES: u64 = 100 << 20;
/// The default of the metadata service.
pub const REPAIR_GRACE_PERIOD: Duration = Duration::from_secs(300);
const CORRUPTED_BYTE_COUNT_PER_FILE: usize = 32;
/// Outlasts the time for which a server does not read a failed page again.
const PAGE_RETRY_DURATION: Duration = Duration::from_secs(62);
pub const SEGMENT_NAME_PREFIX: &str = "segment";

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum FaultKind {
    KillStorage,
    PauseStorage,
    StarveStorage,
    ThrottleStorage,
    RollBackStorage,
    EmptyStorage,
    EmptyTwoStorage,
    CorruptStorage,
    LoseStorage,
    LoseFlash,
    RollBackFlash,
    KillLeader,
    PauseLeader,
    StarveLeader,
    RollBackLeader,
    EmptyLeader,
    KillFollower,
    PauseFollower,
    KillMount,
    PauseMount,
    PauseMountRepeatedly,
    ExpireMount,
    EvictMount,
    KillWorker,
    PauseWorker,
    ReplaceWorker,
    RollingRestart,
    SwitchStorageRelease,
    SwitchLeaderRelease,
    SwitchFollowerRelease,
    SwitchMountRelease,
    #[value(hide = true)]
    FinalizeUpgrade,
    #[value(hide = true)]
    CheckpointMetadata,
    #[value(hide = true)]
    CompareMetadata,
    PauseAllStorage,
    KillAllServers,
    KillEverything,
    OmitStorageDisks,
    FailStorageReads,
    FillStorageDisk,
    ExhaustStorageDisk,
    SlowStorageDisk,
    StallStorageDisk,
    FailStorageDisk,
    StallFlash,
    FailFlash,
    StallLeaderDisk,
    FailLeaderDisk,
    CutStoragePower,
    CutAllPower,
}

impl FaultKind {
    pub fn get_name(self) -> String {
        self.to_possible_value().map(|value| value.get_name().into()).unwrap_or_default()
    }

    /// Returns whether all copies of some data can be out of reach, so that calls get `EIO` until the fault ends.
    pub fn hides_data(self) -> bool {
        matches!(self, Self::OmitStorageDisks | Self::FailStorageReads)
    }

    pub fn needs_previous_binary(self) -> bool {
        use FaultKind::*;
        matches!(
            self,
            SwitchStorageRelease | SwitchLeaderRelease | SwitchFollowerRelease | SwitchMountRelease
        )
    }

    pub fn needs_flash(self) -> bool {
        matches!(self, Self::LoseFlash | Self::RollBackFlash | Self::StallFlash | Self::FailFlash)
    }

    /// Returns whether the run decides when it happens.
    pub fn is_scheduled(self) -> bool {
        matches!(self, Self::FinalizeUpgrade | Self::CheckpointMetadata | Self::CompareMetadata)
    }

    pub fn needs_disk_images(self) -> bool {
        self as u8 >= Self::FillStorageDisk as u8
    }
}

pub struct Injector<'a> {
    pub cluster: &'a LocalCluster,
    pub administrator: &'a Administrator,
    pub disks: &'a BTreeMap<NodeName, DiskImage>,
    pub flash_disks: &'a BTreeMap<NodeName, DiskImage>,
    pub random: SmallRng,
    /// `None` if all nodes run this build.
    pub upgrade: Option<Upgrade>,
    /// Gets one line of JSON for each fault.
    pub output: File,
}

impl Injector<'_> {
    fn choose_nodes(&mut self, kind: FaultKind) -> Result<Vec<NodeName>> {
        use FaultKind::*;
        let [replicas, servers, mounts] = NodeKind::ALL.map(|kind| self.cluster.list_nodes(kind));
        let (replicas, servers, mounts) = (replicas?, servers?, mounts?);
        let status = self.administrator.wait_for_redundancy()?;
        let leader =
            status.metadata_replicas.iter().find(|replica| replica.is_leader).context("no leader")?;
        let is_leader = |node: &NodeName| {
            self.cluster.get_address(*node).is_ok_and(|address| address == leader.address.to_string())
        };
        let (leaders, followers): (Vec<_>, Vec<_>) = replicas.iter().copied().partition(is_leader);
        let candidates = match kind {
            KillStorage | PauseStorage | StarveStorage | ThrottleStorage | RollBackStorage | EmptyStorage
            | CorruptStorage | LoseStorage | FillStorageDisk | ExhaustStorageDisk | SlowStorageDisk
            | StallStorageDisk | FailStorageDisk | CutStoragePower | SwitchStorageRelease | LoseFlash
            | RollBackFlash | StallFlash | FailFlash => servers,
            KillLeader | PauseLeader | StarveLeader | RollBackLeader | EmptyLeader | StallLeaderDisk
            | FailLeaderDisk | SwitchLeaderRelease | FinalizeUpgrade => leaders,
            KillFollower | PauseFollower | SwitchFollowerRelease => followers,
            KillMount | PauseMount | PauseMountRepeatedly | ExpireMount | EvictMount | KillWorker
            | PauseWorker | ReplaceWorker | SwitchMountRelease => mounts,
            EmptyTwoStorage | OmitStorageDisks | FailStorageReads => {
                return Ok(servers.sample(&mut self.random, 2).copied().collect());
            }
            CheckpointMetadata | CompareMetadata => return Ok(replicas),
            PauseAllStorage => return Ok(servers),
            RollingRestart | KillAllServers | CutAllPower => return Ok([replicas, servers].concat()),
            KillEverything => return Ok([replicas, servers, mounts].concat()),
        };
        Ok(vec![*candidates.choose(&mut self.random).with_context(|| format!("no node for {kind:?}"))?])
    }

    /// Waits for full redundancy, and then injects and undoes one fault.
    pub fn inject_fault(&mut self, kind: FaultKind) -> Result<()> {
        let nodes = self.choose_nodes(kind)?;
        match kind {
            FaultKind::RollingRestart => self.restart_in_turn(&nodes),
            FaultKind::LoseStorage => self.lose_server(nodes[0]),
            _ if kind.needs_flash() => self.run_flash_fault(kind, nodes[0]),
            _ if kind.needs_previous_binary() => self.switch_release(kind, nodes[0]),
            _ => self.run_fault(kind, &nodes),
        }
    }

    fn run_fault(&mut self, mut kind: FaultKind, nodes: &[NodeName]) -> Result<()> {
        use FaultKind::*;
        let (cluster, disks, node) = (self.cluster, self.disks, nodes[0]);
        let duration = match kind {
            PauseAllStorage | FillStorageDisk | SlowStorageDisk | PauseMountRepeatedly | StarveStorage
            | StarveLeader | ThrottleStorage | FailStorageReads => LONG_FAULT_DURATION,
            ExpireMount => SESSION_FAULT_DURATION,
            _ => Duration::from_secs_f64(FAULT_SECONDS[self.random.random_range(0..FAULT_SECONDS.len())]),
        };
        // The other release then recovers what this one has left on the disk.
        if matches!(
            kind,
            KillStorage
                | KillLeader
                | KillFollower
                | KillMount
                | KillAllServers
                | KillEverything
                | RollBackStorage
                | RollBackLeader
                | EmptyStorage
                | EmptyLeader
                | CutStoragePower
                | CutAllPower
        ) {
            self.install_random_executables(nodes)?;
        }
        let directory = cluster.get_data_directory(node);
        let start = get_unix_time();
        let freeze_disk = |duration| {
            disks[&node].set_frozen(true)?;
            thread::sleep(duration);
            disks[&node].set_frozen(false)
        };
        let restart_nodes = |change_disks: &dyn Fn() -> Result<()>| {
            cluster.kill_nodes(nodes)?;
            change_disks()?;
            thread::sleep(duration);
            nodes.iter().try_for_each(|&node| cluster.start_node(node))
        };
        match kind {
            PauseStorage | PauseLeader | PauseFollower | PauseMount | ExpireMount | PauseAllStorage => {
                nodes.iter().try_for_each(|&node| cluster.pause_node(node))?;
                thread::sleep(duration);
                nodes.iter().try_for_each(|&node| cluster.resume_node(node))?;
            }
            ThrottleStorage => {
                let original_limit = self.restart_with_bandwidth_limit(
                    node,
                    Some(THROTTLED_BANDWIDTH.parse().map_err(anyhow::Error::msg)?),
                )?;
                thread::sleep(duration);
                self.restart_with_bandwidth_limit(node, original_limit)?;
            }
            PauseMountRepeatedly | StarveStorage | StarveLeader => {
                let [paused_duration, running_duration] =
                    if kind == PauseMountRepeatedly { MOUNT_PAUSE_CYCLE } else { STARVATION_CYCLE };
                let deadline = Instant::now() + duration;
                while Instant::now() < deadline {
                    cluster.pause_node(node)?;
                    thread::sleep(paused_duration);
                    cluster.resume_node(node)?;
                    thread::sleep(running_duration);
                }
            }
            KillStorage | KillLeader | KillFollower | KillMount | KillAllServers | KillEverything => {
                restart_nodes(&|| Ok(()))?
            }
            RollBackStorage | RollBackLeader => {
                let directories =
                    Vec::from_iter([directory].into_iter().chain(find_flash_directory(cluster, node)));
                self.save_copies(node, &directories)?;
                restart_nodes(&|| restore_copies(&directories))?;
            }
            EmptyStorage | EmptyTwoStorage => restart_nodes(&|| {
                nodes.iter().try_for_each(|&node| empty_targets(&cluster.get_data_directory(node)))
            })?,
            EmptyLeader => restart_nodes(&|| empty_directory(&directory))?,
            CorruptStorage => {
                // A drained server has nothing to corrupt.
                if self.corrupt_segments(&directory)? == 0 {
                    kind = EmptyStorage;
                }
                thread::sleep(EXPOSURE_DURATION);
                // Corruption that nothing has read yet would combine with the next fault into a double one.
                restart_nodes(&|| empty_targets(&directory))?;
            }
            FailStorageReads => {
                let mut directories = Vec::new();
                for &node in nodes {
                    for target in fs::read_dir(cluster.get_data_directory(node))? {
                        directories.push(target?.path());
                    }
                }
                crate::read_errors::deny_segment_reads(&directories, duration)?;
                thread::sleep(PAGE_RETRY_DURATION);
            }
            OmitStorageDisks => self.omit_disks(nodes, duration)?,
            EvictMount => self.evict_mount(node)?,
            KillWorker => cluster.kill_worker(node)?,
            PauseWorker => cluster.pause_worker(node)?,
            ReplaceWorker => cluster.replace_worker(node)?,
            FillStorageDisk => {
                disks[&node].fill_free_space(FULL_DISK_FREE_BYTES)?;
                thread::sleep(duration);
                disks[&node].remove_filler()?;
            }
            ExhaustStorageDisk => {
                disks[&node].fill_free_space(0)?;
                thread::sleep(EXPOSURE_DURATION);
                // A flush can fail too, which takes the target offline until its server restarts.
                restart_nodes(&|| disks[&node].remove_filler())?;
            }
            SlowStorageDisk => {
                let [frozen_duration, thawed_duration] = SLOW_DISK_CYCLE;
                let deadline = Instant::now() + duration;
                while Instant::now() < deadline {
                    freeze_disk(frozen_duration)?;
                    thread::sleep(thawed_duration);
                }
            }
            StallStorageDisk | StallLeaderDisk => freeze_disk(duration)?,
            FailStorageDisk | FailLeaderDisk => {
                disks[&node].shut_down()?;
                thread::sleep(EXPOSURE_DURATION);
                restart_nodes(&|| disks[&node].remount_image())?;
            }
            CutStoragePower | CutAllPower => restart_nodes(&|| self.cut_power(nodes))?,
            RollingRestart
            | LoseStorage
            | LoseFlash
            | RollBackFlash
            | StallFlash
            | FailFlash
            | SwitchStorageRelease
            | SwitchLeaderRelease
            | SwitchFollowerRelease
            | SwitchMountRelease
            | FinalizeUpgrade
            | CheckpointMetadata
            | CompareMetadata => unreachable!("{kind:?} has a method of its own"),
        }
        self.record_fault(kind, nodes, start)
    }

    /// Drops the unflushed changes on all disk images of `nodes`, which must not run.
    fn cut_power(&self, nodes: &[NodeName]) -> Result<()> {
        let list_images = || {
            nodes.iter().flat_map(|node| self.disks.get(node).into_iter().chain(self.flash_disks.get(node)))
        };
        list_images().try_for_each(DiskImage::shut_down)?;
        list_images().try_for_each(DiskImage::remount_image)
    }

    /// Copies `directories` of a running node for [`restore_copies`], and lets the copies age.
    fn save_copies(&self, node: NodeName, directories: &[PathBuf]) -> Result<()> {
        self.cluster.pause_node(node)?;
        directories
            .iter()
            .try_for_each(|directory| copy_directory(directory, &directory.with_extension("copy")))?;
        self.cluster.resume_node(node)?;
        thread::sleep(EXPOSURE_DURATION);
        Ok(())
    }

    fn record_fault(&mut self, kind: FaultKind, nodes: &[NodeName], start: f64) -> Result<()> {
        use FaultKind::*;
        let list_mounts = |kinds: &[FaultKind]| {
            let mounts = nodes.iter().filter(|node| node.kind == NodeKind::Mount && kinds.contains(&kind));
            mounts.map(|node| node.index).collect()
        };
        let line = serde_json::to_string(&Fault {
            kind: kind.get_name(),
            target: if let [node] = nodes { node.to_string() } else { String::new() },
            start,
            end: get_unix_time(),
            is_outage: kind.hides_data()
                || matches!(
                    kind,
                    EmptyTwoStorage
                        | PauseAllStorage
                        | KillAllServers
                        | KillEverything
                        | CutAllPower
                        | CompareMetadata
                ),
            hides_data: kind.hides_data(),
            paused_mounts: list_mounts(&[PauseMount, PauseMountRepeatedly, ExpireMount]),
            stopped_mounts: list_mounts(&[PauseMount, ExpireMount]),
            killed_mounts: list_mounts(&[KillMount, KillEverything]),
            expired_mounts: list_mounts(&[ExpireMount, EvictMount]),
        })?;
        eprintln!("{line}");
        Ok(writeln!(self.output, "{line}")?)
    }

    /// Returns the previous limit.
    fn restart_with_bandwidth_limit(
        &self,
        node: NodeName,
        limit: Option<Bandwidth>,
    ) -> Result<Option<Bandwidth>> {
        let directory = self.cluster.get_node_directory(node);
        let mut configuration = Configuration::read(&directory)?;
        let previous_limit = std::mem::replace(&mut configuration.server.bandwidth_limit, limit);
        configuration.save(&directory)?;
        self.cluster.stop_nodes(&[node])?;
        self.cluster.start_node(node).map(|()| previous_limit)
    }

    /// Runs each of `nodes` without its first target for `duration`.
    fn omit_disks(&self, nodes: &[NodeName], duration: Duration) -> Result<()> {
        let restart_node = |node, configuration: &Configuration| {
            configuration.save(&self.cluster.get_node_directory(node))?;
            self.cluster.kill_node(node)?;
            self.cluster.start_node(node)
        };
        let mut configurations = Vec::new();
        for &node in nodes {
            let mut configuration = Configuration::read(&self.cluster.get_node_directory(node))?;
            // A server does not start without any target.
            if configuration.server.targets.len() == 1 {
                let directory = self.cluster.get_data_directory(node).join("1");
                fs::create_dir(&directory)?;
                configuration.server.targets.push(directory);
            }
            let omitted = configuration.server.targets.remove(0);
            restart_node(node, &configuration)?;
            configuration.server.targets.push(omitted);
            configurations.push((node, configuration));
        }
        thread::sleep(duration);
        configurations.iter().try_for_each(|(node, configuration)| restart_node(*node, configuration))
    }

    /// Follows the procedure in docs/operator/operations.md.
    fn restart_in_turn(&mut self, nodes: &[NodeName]) -> Result<()> {
        for &node in nodes {
            self.administrator.wait_until_stoppable((node.kind == NodeKind::Storage).then_some(node))?;
            let start = get_unix_time();
            self.cluster.stop_nodes(&[node])?;
            self.cluster.start_node(node)?;
            self.record_fault(FaultKind::RollingRestart, &[node], start)?;
        }
        Ok(())
    }

    /// Keeps a server down until its data is rebuilt. The loss of a second disk must then lose nothing.
    fn lose_server(&mut self, node: NodeName) -> Result<()> {
        let start = get_unix_time();
        self.cluster.kill_node(node)?;
        thread::sleep(REPAIR_GRACE_PERIOD);
        self.administrator.wait_for_repair()?;
        let mut others = self.cluster.list_nodes(NodeKind::Storage)?;
        others.retain(|&other| other != node);
        let other = *others.choose(&mut self.random).context("no second server")?;
        self.run_fault(FaultKind::EmptyStorage, &[other])?;
        self.administrator.wait_for_repair()?;
        self.cluster.start_node(node)?;
        self.record_fault(FaultKind::LoseStorage, &[node], start)
    }

    fn evict_mount(&self, node: NodeName) -> Result<()> {
        let process_id = self.cluster.find_process_id(node)?.context("the mount is not running")?;
        let mut clients = self.administrator.call(ListClients { sessions: None })?;
        clients.retain(|client| client.description.pid == process_id as u32);
        ensure!(!clients.is_empty(), "{node} has no session");
        for client in clients {
            self.administrator.call(EvictSession { session: client.session })?;
        }
        thread::sleep(EXPOSURE_DURATION);
        Ok(())
    }

    /// Inverts random bytes in all segment files of a running server, and returns the number of files.
    fn corrupt_segments(&mut self, disk: &Path) -> Result<usize> {
        let mut file_count = 0;
        for target in fs::read_dir(disk)? {
            for entry in fs::read_dir(target?.path())? {
                let entry = entry?;
                // The server may delete the file at any time.
                if entry.file_name().to_string_lossy().starts_with(SEGMENT_NAME_PREFIX)
                    && let Ok(file) = File::options().read(true).write(true).open(entry.path())
                {
                    file_count += 1;
                    for _ in 0..CORRUPTED_BYTE_COUNT_PER_FILE {
                        let offset = self.random.random_range(0..=file.metadata()?.len());
                        let mut byte = [0];
                        if file.read_at(&mut byte, offset)? == 1 {
                            file.write_all_at(&[!byte[0]], offset)?;
                        }
                    }
                }
            }
        }
        Ok(file_count)
    }
}

/// Keeps `directory` itself, which may be a mount point.
fn empty_directory(directory: &Path) -> Result<()> {
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if path.is_dir() { fs::remove_dir_all(path)? } else { fs::remove_file(path)? }
    }
    Ok(File::open(directory)?.sync_all()?)
}

fn restore_copies(directories: &[PathBuf]) -> Result<()> {
    directories.iter().try_for_each(|directory| {
        let copy = directory.with_extension("copy");
        empty_directory(directory)?;
        copy_directory(&copy, directory)?;
        Ok(fs::remove_dir_all(copy)?)
    })
}

fn empty_targets(data_directory: &Path) -> Result<()> {
    fs::read_dir(data_directory)?.try_for_each(|target| empty_directory(&target?.path()))
}
