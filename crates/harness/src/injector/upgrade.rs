//! Moves nodes between the previous release and this build, and finalizes the upgrade.

use std::path::{Path, PathBuf};
use std::thread;
use std::time::Instant;

use anyhow::{Context, Result};
use rand::RngExt;
use stripefs_local::{NodeKind, NodeName};

use super::{FaultKind, Injector};
use crate::administrator::get_launcher;
use crate::history::get_unix_time;
use crate::user::run_as_owner;
use crate::workload::ROOT_DIRECTORY_NAME;

pub struct Upgrade {
    previous_executable: PathBuf,
    current_executable: PathBuf,
    pub is_finalized: bool,
}

impl Upgrade {
    pub fn new(previous_executable: &Path) -> Result<Self> {
        Ok(Self {
            previous_executable: previous_executable
                .canonicalize()
                .with_context(|| format!("--previous-binary is {previous_executable:?}"))?,
            current_executable: get_launcher()?.executable.canonicalize()?,
            is_finalized: false,
        })
    }
}

impl Injector<'_> {
    /// Returns the binary that `node` does not run, if it may run that.
    fn find_other_executable(&self, node: NodeName) -> Result<Option<PathBuf>> {
        let Some(upgrade) = &self.upgrade else { return Ok(None) };
        Ok(if self.cluster.get_installed_executable(node)? == upgrade.previous_executable {
            Some(upgrade.current_executable.clone())
        } else {
            (node.kind == NodeKind::Mount || !upgrade.is_finalized)
                .then(|| upgrade.previous_executable.clone())
        })
    }

    /// Gives about half of `nodes` the other binary for their next start.
    pub fn install_random_executables(&mut self, nodes: &[NodeName]) -> Result<()> {
        for &node in nodes {
            if let Some(executable) = self.find_other_executable(node)?.filter(|_| self.random.random()) {
                self.cluster.install_executable(node, &executable)?;
            }
        }
        Ok(())
    }

    /// Upgrades `node`, or rolls it back.
    pub(super) fn switch_release(&mut self, kind: FaultKind, node: NodeName) -> Result<()> {
        let Some(executable) = self.find_other_executable(node)? else { return Ok(()) };
        self.administrator.wait_until_stoppable((node.kind == NodeKind::Storage).then_some(node))?;
        let start = get_unix_time();
        self.cluster.switch_executable(node, &executable)?;
        self.record_fault(kind, &[node], start)
    }

    /// Pauses all metadata replicas, which is an outage.
    pub fn compare_states(&mut self) -> Result<()> {
        let directory = self.cluster.get_mount_point(0).join(ROOT_DIRECTORY_NAME);
        let start = get_unix_time();
        let marker = run_as_owner(&directory, || self.cluster.start_metadata_checkpoints(&directory))??;
        self.record_fault(FaultKind::CheckpointMetadata, &[], start)?;
        let start = get_unix_time();
        let row_count = self.cluster.compare_metadata_states(&marker)?;
        self.record_fault(FaultKind::CompareMetadata, &[], start)?;
        run_as_owner(&directory, || marker.remove_file())??;
        println!("all metadata replicas have the same {row_count} rows");
        Ok(())
    }

    /// Upgrades the remaining servers, kills the leader during the finalization, and repeats the command.
    pub fn finalize_upgrade(&mut self) -> Result<()> {
        self.compare_states()?;
        let current_executable = self.upgrade.as_ref().context("no upgrade runs")?.current_executable.clone();
        for node in self.choose_nodes(FaultKind::RollingRestart)? {
            if self.cluster.get_installed_executable(node)? != current_executable {
                self.switch_release(FaultKind::RollingRestart, node)?;
            }
        }
        let (cluster, administrator) = (self.cluster, self.administrator);
        administrator.wait_until_stoppable(None)?;
        let leader = self.choose_nodes(FaultKind::KillLeader)?[0];
        // The finalization asks the same nodes as the status, and then commits one command.
        let query_time = Instant::now();
        administrator.run_successful_command(&["upgrade", "status"])?;
        let (delay, start) =
            (query_time.elapsed().mul_f64(self.random.random_range(0.4..1.0)), get_unix_time());
        thread::scope(|scope| {
            let command = scope.spawn(|| administrator.run_successful_command(&["upgrade", "finalize"]));
            thread::sleep(delay);
            cluster.kill_node(leader)?;
            cluster.start_node(leader)?;
            if let Ok(result) = command.join() {
                eprintln!(
                    "the leader was killed {delay:?} into `upgrade finalize`, which returned {result:?}"
                );
            }
            anyhow::Ok(())
        })?;
        self.record_fault(FaultKind::FinalizeUpgrade, &[leader], start)?;
        administrator.wait_until_stoppable(None)?;
        administrator.run_successful_command(&["upgrade", "finalize"])?;
        self.upgrade.iter_mut().for_each(|upgrade| upgrade.is_finalized = true);
        println!("the upgrade is finalized");
        Ok(())
    }
}
