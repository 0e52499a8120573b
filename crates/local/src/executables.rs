//! Gives nodes binaries of their own, for clusters that mix releases.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};

use super::{LocalCluster, NodeKind, NodeName};

const LINK_NAME: &str = "stripefs";

impl LocalCluster {
    /// Returns the path that `node` is started by. A mount starts its next worker by the same path.
    pub(super) fn get_launch_path(&self, node: NodeName) -> PathBuf {
        let link = self.get_node_directory(node).join(LINK_NAME);
        if link.is_symlink() { link } else { self.launcher.executable.clone() }
    }

    /// Returns the binary that `node` runs from its next start.
    pub fn get_installed_executable(&self, node: NodeName) -> Result<PathBuf> {
        let path = self.get_launch_path(node);
        path.canonicalize().with_context(|| format!("cannot resolve {path:?}"))
    }

    /// Replaces the binary of `node` atomically, as a package manager does. Its processes keep running.
    pub fn install_executable(&self, node: NodeName, executable: &Path) -> Result<()> {
        let target = executable.canonicalize().with_context(|| format!("cannot resolve {executable:?}"))?;
        let link = self.get_node_directory(node).join(LINK_NAME);
        let staging_path = link.with_extension("new");
        symlink(target, &staging_path)?;
        Ok(fs::rename(staging_path, link)?)
    }

    /// Installs `executable` on all nodes of a cluster that has never run, and lets it format the metadata disks.
    pub fn install_initial_executable(&self, executable: &Path) -> Result<()> {
        for kind in NodeKind::ALL {
            self.list_nodes(kind)?
                .into_iter()
                .try_for_each(|node| self.install_executable(node, executable))?;
        }
        for node in self.list_nodes(NodeKind::Metadata)? {
            ensure!(!self.get_log_path(node).exists(), "{node} has already run");
            fs::remove_dir_all(self.get_data_directory(node))?;
            let mut command = Command::new(executable);
            let output = command
                .args(["metadata", "format", "--config"])
                .arg(self.get_node_directory(node))
                .output()?;
            ensure!(output.status.success(), "{executable:?} cannot format {node}: {output:?}");
        }
        Ok(())
    }

    /// Moves the running `node` to `executable`: a mount by SIGHUP, and any other node by a restart. A mount must
    /// have had a binary of its own at its start.
    pub fn switch_executable(&self, node: NodeName, executable: &Path) -> Result<()> {
        self.install_executable(node, executable)?;
        if node.kind != NodeKind::Mount {
            self.stop_nodes(&[node])?;
            return self.start_node(node);
        }
        self.replace_worker(node)?;
        let actual = fs::read_link(format!("/proc/{}/exe", self.get_worker_id(node)?))?;
        ensure!(
            actual == self.get_installed_executable(node)?,
            "the worker of {node} runs {actual:?}; expected {executable:?}"
        );
        Ok(())
    }
}
