//! Injects faults into a local cluster, one at a time, and only while the cluster is fully redundant.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use stripefs::local::{LocalCluster, NodeKind, NodeName};
use stripefs_protocol::metadata::ClusterStatus;

use crate::fault::Fault;
use crate::history::get_unix_time;

/// Durations below, near and above the failure detectors' timeouts and the stall limit.
const FAULT_SECONDS: [f64; 5] = [0.0, 0.7, 1.3, 3.0, 6.5];
/// How long a disk's copy ages, and how long corrupt bytes are exposed to reads.
const EXPOSURE_DURATION: Duration = Duration::from_secs(4);
const CORRUPTED_BYTE_COUNT_PER_FILE: usize = 32;
const SEGMENT_NAME_PREFIX: &str = "segment";

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum FaultKind {
    KillStorage,
    PauseStorage,
    RollBackStorage,
    EmptyStorage,
    CorruptStorage,
    KillLeader,
    PauseLeader,
    RollBackLeader,
    EmptyLeader,
    KillFollower,
    PauseFollower,
    KillMount,
    PauseMount,
    KillAllServers,
    KillEverything,
}

impl FaultKind {
    pub fn get_name(self) -> String {
        self.to_possible_value().map(|value| value.get_name().into()).unwrap_or_default()
    }
}

pub struct Injector<'a> {
    pub cluster: &'a LocalCluster,
    pub random: SmallRng,
}

impl Injector<'_> {
    fn choose_nodes(&mut self, kind: FaultKind, status: &ClusterStatus) -> Result<Vec<NodeName>> {
        use FaultKind::*;
        let [replicas, servers, mounts] = NodeKind::ALL.map(|kind| self.cluster.list_nodes(kind));
        let (replicas, servers, mounts) = (replicas?, servers?, mounts?);
        let leader =
            status.metadata_replicas.iter().find(|replica| replica.is_leader).context("no leader")?;
        let is_leader = |node: &NodeName| {
            self.cluster.get_address(*node).is_ok_and(|address| address == leader.address.to_string())
        };
        let (leaders, followers): (Vec<_>, Vec<_>) = replicas.iter().copied().partition(is_leader);
        let candidates = match kind {
            KillStorage | PauseStorage | RollBackStorage | EmptyStorage | CorruptStorage => servers,
            KillLeader | PauseLeader | RollBackLeader | EmptyLeader => leaders,
            KillFollower | PauseFollower => followers,
            KillMount | PauseMount => mounts,
            KillAllServers => return Ok([replicas, servers].concat()),
            KillEverything => return Ok([replicas, servers, mounts].concat()),
        };
        Ok(vec![*candidates.choose(&mut self.random).with_context(|| format!("no node for {kind:?}"))?])
    }

    /// Injects and undoes one fault. `status` is the current one.
    pub fn inject_fault(&mut self, mut kind: FaultKind, status: &ClusterStatus) -> Result<Fault> {
        use FaultKind::*;
        let cluster = self.cluster;
        let nodes = self.choose_nodes(kind, status)?;
        let node = nodes[0];
        let duration =
            Duration::from_secs_f64(FAULT_SECONDS[self.random.random_range(0..FAULT_SECONDS.len())]);
        let disk = cluster.get_data_directory(node);
        let disk_copy = disk.with_extension("copy");
        let start = get_unix_time();
        let is_pause = matches!(kind, PauseStorage | PauseLeader | PauseFollower | PauseMount);
        if is_pause {
            cluster.pause_node(node)?;
            thread::sleep(duration);
            cluster.resume_node(node)?;
        } else {
            if matches!(kind, RollBackStorage | RollBackLeader) {
                cluster.pause_node(node)?;
                let copy_status = Command::new("cp").arg("-a").args([&disk, &disk_copy]).status()?;
                ensure!(copy_status.success(), "cannot copy {disk:?}: {copy_status}");
                cluster.resume_node(node)?;
                thread::sleep(EXPOSURE_DURATION);
            } else if kind == CorruptStorage {
                // A drained server has nothing to corrupt.
                if self.corrupt_segments(&disk)? == 0 {
                    kind = EmptyStorage;
                }
                thread::sleep(EXPOSURE_DURATION);
            }
            cluster.kill_nodes(&nodes)?;
            match kind {
                RollBackStorage | RollBackLeader => {
                    fs::remove_dir_all(&disk)?;
                    fs::rename(&disk_copy, &disk)?;
                }
                // Corruption that nothing has read yet would combine with the next fault into a double one.
                EmptyStorage | CorruptStorage => {
                    fs::read_dir(&disk)?.try_for_each(|target| empty_directory(&target?.path()))?
                }
                EmptyLeader => empty_directory(&disk)?,
                _ => {}
            }
            thread::sleep(duration);
            nodes.iter().try_for_each(|&node| cluster.start_node(node))?;
        }
        let killed_mounts = nodes.iter().filter(|node| node.kind == NodeKind::Mount && !is_pause);
        Ok(Fault {
            kind: kind.get_name(),
            target: if nodes.len() == 1 { node.to_string() } else { String::new() },
            start,
            end: get_unix_time(),
            is_outage: matches!(kind, KillAllServers | KillEverything),
            paused_mounts: Vec::from_iter((kind == PauseMount).then_some(node.index)),
            killed_mounts: killed_mounts.map(|node| node.index).collect(),
        })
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

fn empty_directory(directory: &Path) -> std::io::Result<()> {
    fs::remove_dir_all(directory)?;
    fs::create_dir(directory)
}
