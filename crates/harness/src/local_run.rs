//! A whole run on one machine: a cluster, the workload, the faults and the checks.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::ValueEnum;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rustix::process::{Signal, set_parent_process_death_signal};
use stripefs_local::{ClusterOptions, LocalCluster, NodeKind, NodeName, ServerOptions};
use stripefs_node::configuration::{Bandwidth, Configuration};
use stripefs_protocol::archive::TierLocation;
use stripefs_protocol::metadata::ConfigureTier;

use crate::administrator::{Administrator, get_launcher};
use crate::disk_image::DiskImage;
use crate::injector::{
    FLASH_DIRECTORY_NAME, FaultKind, Injector, REPAIR_GRACE_PERIOD, Upgrade, find_flash_directory,
};
use crate::workload::LoadOptions;

/// Keeps a fault's stall apart from the previous fault's.
const FAULT_GAP: Duration = Duration::from_millis(3500);

/// The part of a run with `--previous-binary` that precedes the finalization.
const MIXED_FRACTION: f64 = 0.7;

/// Makes half of the servers evict their data from the page cache, and read it from the disk.
const SMALL_WRITE_CACHE_BYTES: u64 = 16 << 20;

/// Run a local cluster under load and random faults, and check every guarantee
#[derive(clap::Args)]
pub struct RunArguments {
    #[command(flatten)]
    load: LoadOptions,
    /// The kinds of fault, which are injected in random order [default: all that the other options permit,
    /// except omit-storage-disks and fail-storage-reads]
    #[arg(long, value_delimiter = ',')]
    faults: Vec<FaultKind>,
    #[arg(long, default_value_t = 6)]
    servers: usize,
    #[arg(long, default_value_t = 5)]
    metadata_replicas: usize,
    /// The number of mounts that wait for unreachable data
    #[arg(long, default_value_t = 2)]
    mounts: usize,
    /// Put each server's disk on a loop device, which the faults of disks and power need; needs root and mkfs.xfs
    #[arg(long)]
    disk_images: bool,
    /// Give each storage server a flash directory of this size, on a loop device of its own with --disk-images
    #[arg(long, value_name = "MIB", conflicts_with = "previous_binary")]
    flash_mib: Option<u64>,
    /// Each storage server's bandwidth limit, in MiB/s unless it has a suffix
    #[arg(long, value_name = "RATE")]
    bandwidth_limit: Option<Bandwidth>,
    /// The stripefs of the previous release; nodes then change between it and this build until the upgrade is finalized
    #[arg(long, value_name = "FILE")]
    previous_binary: Option<PathBuf>,
    /// A new directory for the cluster, its logs, the history and the faults; the disks are kept on failure
    directory: PathBuf,
}

#[derive(Default)]
struct DiskImages {
    data: BTreeMap<NodeName, DiskImage>,
    flash: BTreeMap<NodeName, DiskImage>,
}

/// Fails if a node has exited without a fault.
fn check_processes(cluster: &LocalCluster) -> Result<()> {
    for kind in NodeKind::ALL {
        for node in cluster.list_nodes(kind)? {
            ensure!(
                cluster.find_process_id(node)?.is_some(),
                "{node} has exited; see {:?}",
                cluster.get_log_path(node)
            );
        }
    }
    Ok(())
}

impl RunArguments {
    /// The workload is another process, so that the nodes that this one forks inherit no file of a mount.
    fn start_workload(&self, cluster: &LocalCluster, history_path: &Path) -> Result<Child> {
        let LoadOptions {
            seconds,
            seed,
            rate,
            saturating_threads,
            preempt_callers,
            soft_mounts,
            parity_count,
            user,
            skip,
        } = &self.load;
        let mut command = Command::new(std::env::current_exe()?);
        command.args([
            "workload".into(),
            format!("--seconds={seconds}"),
            format!("--seed={seed}"),
            format!("--rate={rate}"),
            format!("--saturating-threads={saturating_threads}"),
            format!("--soft-mounts={soft_mounts}"),
            format!("--parity-count={parity_count}"),
        ]);
        command.args(preempt_callers.then_some("--preempt-callers"));
        command.args(user.map(|user| format!("--user={user}")));
        command.args(skip.iter().map(|name| format!("--skip={name}")));
        command.arg("--cluster").arg(cluster.get_directory()).arg("--history").arg(history_path);
        command.args((0..self.mounts + soft_mounts).map(|index| cluster.get_mount_point(index)));
        // SAFETY: the closure only makes a system call, which is safe between fork and exec.
        unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
        Ok(command.spawn()?)
    }

    fn list_fault_kinds(&self) -> Vec<FaultKind> {
        let is_possible = |kind: &&FaultKind| match kind {
            FaultKind::LoseStorage => self.load.seconds >= 4 * REPAIR_GRACE_PERIOD.as_secs(),
            FaultKind::EmptyTwoStorage => self.load.parity_count >= 2,
            _ if kind.hides_data() || kind.is_scheduled() => false,
            _ if kind.needs_previous_binary() => self.previous_binary.is_some(),
            _ if kind.needs_flash() && self.flash_mib.is_none() => false,
            _ => self.disk_images || !kind.needs_disk_images(),
        };
        let all_kinds = FaultKind::value_variants().iter().filter(is_possible);
        if self.faults.is_empty() { all_kinds.copied().collect() } else { self.faults.clone() }
    }

    /// Injects faults until the load ends, and returns the failures of the `fsck` runs between them.
    fn inject_faults(&self, injector: &mut Injector) -> Result<Vec<anyhow::Error>> {
        let duration = Duration::from_secs(self.load.seconds);
        let (deadline, finalization_time) =
            (Instant::now() + duration, Instant::now() + duration.mul_f64(MIXED_FRACTION));
        let (mut kinds, mut failures) = (self.list_fault_kinds(), Vec::new());
        while !kinds.is_empty() {
            kinds.shuffle(&mut injector.random);
            for &kind in &kinds {
                thread::sleep(FAULT_GAP);
                check_processes(injector.cluster)?;
                injector.administrator.wait_for_redundancy()?;
                let result = injector.administrator.check_consistency();
                failures.extend(result.inspect_err(|error| eprintln!("{error}")).err());
                if Instant::now() > finalization_time
                    && injector.upgrade.as_ref().is_some_and(|upgrade| !upgrade.is_finalized)
                {
                    injector.finalize_upgrade()?;
                }
                if Instant::now() > deadline {
                    return Ok(failures);
                }
                injector.inject_fault(kind)?;
            }
            // It would otherwise take most of the run.
            kinds.retain(|&kind| kind != FaultKind::LoseStorage);
        }
        Ok(failures)
    }

    fn prepare_nodes(&self, cluster: &LocalCluster, disks: &mut DiskImages) -> Result<()> {
        // The first leader sets the cluster version.
        self.previous_binary.iter().try_for_each(|binary| cluster.install_initial_executable(binary))?;
        for kind in NodeKind::ALL {
            for node in cluster.list_nodes(kind)? {
                let directory = cluster.get_node_directory(node);
                let mut configuration = Configuration::read(&directory)?;
                if kind == NodeKind::Mount && node.index >= self.mounts {
                    configuration.mount.options.push("soft".into());
                } else if kind == NodeKind::Storage && node.index % 2 == 1 {
                    configuration.server.write_cache_bytes = Some(SMALL_WRITE_CACHE_BYTES);
                } else if kind == NodeKind::Metadata {
                    configuration.metadata.squash_root = Some(self.load.user.is_some());
                }
                configuration.save(&directory)?;
                if self.disk_images && kind != NodeKind::Mount {
                    disks.data.insert(node, DiskImage::create(&cluster.get_data_directory(node))?);
                    if let Some(directory) = find_flash_directory(cluster, node) {
                        disks.flash.insert(node, DiskImage::create(&directory)?);
                    }
                }
            }
        }
        Ok(())
    }

    fn run_cluster(&self, cluster: &LocalCluster, disks: &DiskImages) -> Result<()> {
        let upgrade = self.previous_binary.as_deref().map(Upgrade::new).transpose()?;
        cluster.start()?;
        let administrator = &Administrator::connect(cluster.get_directory())?;
        let path = cluster.get_directory().join("archive");
        fs::create_dir(&path)?;
        let location = TierLocation::Directory { path };
        administrator.call(ConfigureTier { location, abandons_copies: false })?;
        let (history_path, faults_path) =
            (self.directory.join("history"), self.directory.join("faults.jsonl"));
        let (random, output) = (SmallRng::seed_from_u64(self.load.seed), File::create(&faults_path)?);
        let mut injector = Injector {
            cluster,
            administrator,
            disks: &disks.data,
            flash_disks: &disks.flash,
            random,
            upgrade,
            output,
        };
        if injector.upgrade.is_some() {
            cluster.stop()?;
            NodeKind::ALL
                .into_iter()
                .try_for_each(|kind| injector.install_random_executables(&cluster.list_nodes(kind)?))?;
            cluster.start()?;
            administrator.wait_until_stoppable(None)?;
        }
        let mut workload = self.start_workload(cluster, &history_path)?;
        let injection_result = self.inject_faults(&mut injector);
        let fsck_failures = injection_result.inspect_err(|_| drop(workload.kill()))?;
        workload.wait()?;
        crate::check::check_files(&history_path, Some(&faults_path))?;
        fsck_failures.into_iter().try_for_each(Err)?;
        injector.compare_states()?;
        administrator.settle_cluster(&cluster.get_mount_point(0))?;
        check_processes(cluster)
    }

    pub fn run_command(self) -> Result<()> {
        if let Some(kind) = self.faults.iter().find(|kind| kind.needs_disk_images()) {
            ensure!(self.disk_images, "the fault {} needs --disk-images", kind.get_name());
        }
        if let Some(kind) = self.faults.iter().find(|kind| kind.needs_previous_binary()) {
            ensure!(self.previous_binary.is_some(), "the fault {} needs --previous-binary", kind.get_name());
        }
        if let Some(kind) = self.faults.iter().find(|kind| kind.needs_flash()) {
            ensure!(self.flash_mib.is_some(), "the fault {} needs --flash-mib", kind.get_name());
        }
        if let Some(kind) = self.faults.iter().find(|kind| kind.is_scheduled()) {
            bail!("--faults cannot select {}, which the run schedules by itself", kind.get_name());
        }
        ensure!(
            self.load.parity_count >= 2 || !self.faults.contains(&FaultKind::EmptyTwoStorage),
            "the fault {} needs --parity-count 2",
            FaultKind::EmptyTwoStorage.get_name()
        );
        fs::create_dir(&self.directory).with_context(|| format!("cannot create {:?}", self.directory))?;
        let options = ClusterOptions {
            metadata_replica_count: self.metadata_replicas,
            server_count: self.servers,
            mount_count: self.mounts + self.load.soft_mounts,
            server: ServerOptions {
                bandwidth_limit: self.bandwidth_limit,
                flash_directory: self.flash_mib.map(|_| FLASH_DIRECTORY_NAME.into()),
                flash_capacity_bytes: self.flash_mib.map(|size| size.saturating_mul(1 << 20)),
                ..ServerOptions::default()
            },
        };
        let launcher = get_launcher()?;
        let cluster = LocalCluster::create(&self.directory, launcher, &options)?;
        let mut disks = DiskImages::default();
        let result =
            self.prepare_nodes(&cluster, &mut disks).and_then(|()| self.run_cluster(&cluster, &disks));
        let mut images = disks.data.values().chain(disks.flash.values());
        let stop_result = cluster.stop().and_then(|()| images.try_for_each(DiskImage::unmount_image));
        result.and(stop_result).and_then(|()| cluster.delete())
    }
}
