//! A whole run on one machine: a cluster, the workload, the faults and the checks.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rustix::process::{Signal, set_parent_process_death_signal};
use stripefs::configuration::Bandwidth;
use stripefs::local::{ClusterOptions, Launcher, LocalCluster, NodeKind, ServerOptions};
use stripefs_protocol::archive::TierLocation;
use stripefs_protocol::metadata::ConfigureTier;

use crate::administrator::Administrator;
use crate::injector::{FaultKind, Injector};
use crate::workload::LoadOptions;

/// Keeps a fault's stall apart from the previous fault's.
const FAULT_GAP: Duration = Duration::from_millis(3500);

/// Run a local cluster under load and random faults, and check every guarantee
#[derive(clap::Args)]
pub struct RunArguments {
    #[command(flatten)]
    load: LoadOptions,
    /// The kinds of fault, which are injected in random order [default: all]
    #[arg(long, value_delimiter = ',')]
    faults: Vec<FaultKind>,
    #[arg(long, default_value_t = 6)]
    servers: usize,
    #[arg(long, default_value_t = 5)]
    metadata_replicas: usize,
    #[arg(long, default_value_t = 3)]
    mounts: usize,
    /// Each storage server's bandwidth limit, in MiB/s unless it has a suffix
    #[arg(long, value_name = "RATE")]
    bandwidth_limit: Option<Bandwidth>,
    /// A new directory for the cluster, its logs, the history and the faults; the disks are kept on failure
    directory: PathBuf,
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
        let LoadOptions { seconds, seed, rate, skip } = &self.load;
        let mut command = Command::new(std::env::current_exe()?);
        command.args([
            "workload".into(),
            format!("--seconds={seconds}"),
            format!("--seed={seed}"),
            format!("--rate={rate}"),
        ]);
        command.args(skip.iter().map(|name| format!("--skip={name}")));
        command.arg("--cluster").arg(cluster.get_directory()).arg("--history").arg(history_path);
        command.args((0..self.mounts).map(|index| cluster.get_mount_point(index)));
        // SAFETY: the closure only makes a system call, which is safe between fork and exec.
        unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
        Ok(command.spawn()?)
    }

    fn inject_faults(
        &self,
        cluster: &LocalCluster,
        administrator: &Administrator,
        mut output: File,
    ) -> Result<()> {
        let deadline = Instant::now() + Duration::from_secs(self.load.seconds);
        let mut injector = Injector { cluster, random: SmallRng::seed_from_u64(self.load.seed) };
        let mut kinds =
            if self.faults.is_empty() { FaultKind::value_variants().to_vec() } else { self.faults.clone() };
        loop {
            kinds.shuffle(&mut injector.random);
            for &kind in &kinds {
                thread::sleep(FAULT_GAP);
                check_processes(cluster)?;
                let status = administrator.wait_for_redundancy()?;
                if Instant::now() > deadline {
                    return Ok(());
                }
                let line = serde_json::to_string(&injector.inject_fault(kind, &status)?)?;
                eprintln!("{line}");
                writeln!(output, "{line}")?;
            }
        }
    }

    fn run_cluster(&self, cluster: &LocalCluster) -> Result<()> {
        cluster.start()?;
        let administrator = Administrator::connect(cluster.get_directory())?;
        let path = cluster.get_directory().join("archive");
        fs::create_dir(&path)?;
        let location = TierLocation::Directory { path, link: Default::default() };
        administrator.call(ConfigureTier { location, abandons_copies: false })?;
        let (history_path, faults_path) =
            (self.directory.join("history"), self.directory.join("faults.jsonl"));
        let faults_file = File::create(&faults_path)?;
        let mut workload = self.start_workload(cluster, &history_path)?;
        let injection_result = self.inject_faults(cluster, &administrator, faults_file);
        if injection_result.is_err() {
            workload.kill()?;
            return injection_result;
        }
        workload.wait()?;
        crate::check_files(&history_path, Some(&faults_path))?;
        administrator.settle_cluster(&cluster.get_mount_point(0))?;
        check_processes(cluster)
    }

    pub fn run(self) -> Result<()> {
        fs::create_dir(&self.directory).with_context(|| format!("cannot create {:?}", self.directory))?;
        let options = ClusterOptions {
            metadata_replica_count: self.metadata_replicas,
            server_count: self.servers,
            mount_count: self.mounts,
            server: ServerOptions { bandwidth_limit: self.bandwidth_limit, ..ServerOptions::default() },
        };
        let launcher = Launcher { executable: std::env::current_exe()?, stops_with_parent: true };
        let cluster = LocalCluster::create(&self.directory, launcher, &options)?;
        let result = self.run_cluster(&cluster);
        let cleanup_result = if result.is_ok() { cluster.delete() } else { cluster.stop() };
        result.and(cleanup_result)
    }
}
