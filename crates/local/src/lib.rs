//! A whole cluster on one machine, with one process per node on loopback addresses.
//!
//! ```text
//! DIR/stripefs.toml, credential.pem, authority.pem   the administrator's files
//! DIR/nodes/NODE/stripefs.toml, credential.pem, pid  one node's files
//! DIR/nodes/NODE/stripefs                            a link to its own binary, if it has one
//! DIR/nodes/NODE/data/                               its disks
//! DIR/nodes/archive/                                 the default archive tier
//! DIR/mnt/INDEX/                                     mount points
//! DIR/log/NODE.log
//! ```
//!
//! All state is in the directory, so any number of processes may control one cluster.

mod creation;
mod executables;
mod launcher;
mod node_name;
mod processes;
mod replica_states;
#[cfg(feature = "s3-server")]
pub mod s3_server;

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
pub use creation::{ClusterOptions, ServerOptions};
pub use launcher::Launcher;
pub use node_name::NodeName;
pub use processes::spawn_in_new_session;
pub use replica_states::CheckpointMarker;
use stripefs_client::ClientOptions;
pub use stripefs_node::NodeKind;
use stripefs_node::cluster_directory;
use stripefs_node::configuration::{Configuration, MetricsAddress};

const NODES_DIRECTORY_NAME: &str = "nodes";
const MOUNTS_DIRECTORY_NAME: &str = "mnt";
const LOG_DIRECTORY_NAME: &str = "log";
const DATA_DIRECTORY_NAME: &str = "data";
const TIER_DIRECTORY_NAME: &str = "archive";
const PID_FILE_NAME: &str = "pid";
/// Exists in the directory of a node that has left the cluster for good.
const REMOVAL_MARKER_NAME: &str = "removed";

#[derive(Clone, Debug)]
pub struct LocalCluster {
    directory: PathBuf,
    launcher: Launcher,
}

impl LocalCluster {
    pub fn is_cluster_directory(directory: &Path) -> bool {
        directory.join(NODES_DIRECTORY_NAME).join(NodeName::for_metadata(0).to_string()).is_dir()
    }

    pub fn open(directory: &Path, launcher: Launcher) -> Result<Self> {
        ensure!(
            Self::is_cluster_directory(directory),
            "{directory:?} holds no local cluster; `stripefs cluster up` creates one"
        );
        Ok(Self { directory: directory.canonicalize()?, launcher })
    }

    /// Returns the directory of the local cluster that has a mount at `mount_point`.
    pub fn find_directory(mount_point: &Path) -> Option<&Path> {
        let mounts_directory =
            mount_point.parent().filter(|parent| parent.ends_with(MOUNTS_DIRECTORY_NAME))?;
        mounts_directory.parent().filter(|directory| Self::is_cluster_directory(directory))
    }

    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    pub fn get_node_directory(&self, node: NodeName) -> PathBuf {
        self.directory.join(NODES_DIRECTORY_NAME).join(node.to_string())
    }

    /// Returns a metadata replica's disk, or the parent of a storage server's targets `0`, `1` and so on.
    pub fn get_data_directory(&self, node: NodeName) -> PathBuf {
        self.get_node_directory(node).join(DATA_DIRECTORY_NAME)
    }

    /// Returns the directory of the default archive tier.
    pub fn get_tier_directory(&self) -> PathBuf {
        self.directory.join(NODES_DIRECTORY_NAME).join(TIER_DIRECTORY_NAME)
    }

    pub fn get_mount_point(&self, index: usize) -> PathBuf {
        self.directory.join(MOUNTS_DIRECTORY_NAME).join(index.to_string())
    }

    /// Returns `None` if the node's configuration has no `IP:PORT` for its metrics.
    pub fn get_metrics_address(&self, node: NodeName) -> Result<Option<std::net::SocketAddr>> {
        Ok(match Configuration::read(&self.get_node_directory(node))?.process.metrics_address {
            Some(MetricsAddress::Socket(address)) => Some(address),
            _ => None,
        })
    }

    pub fn get_log_path(&self, node: NodeName) -> PathBuf {
        self.directory.join(LOG_DIRECTORY_NAME).join(format!("{node}.log"))
    }

    /// Returns the options with which the library connects as an administrator.
    pub fn get_client_options(&self) -> Result<ClientOptions> {
        Configuration::load(&self.directory)?.get_client_options()
    }

    /// Returns the `IP:PORT` of a metadata replica or storage server.
    pub fn get_address(&self, node: NodeName) -> Result<String> {
        let configuration = Configuration::read(&self.get_node_directory(node))?;
        configuration.metadata.address.or(configuration.server.address).context("a mount has no address")
    }

    fn list_node_directories(&self) -> Result<Vec<NodeName>> {
        let mut nodes = Vec::new();
        for entry in fs::read_dir(self.directory.join(NODES_DIRECTORY_NAME))? {
            nodes.extend(entry?.file_name().to_string_lossy().parse::<NodeName>().ok());
        }
        nodes.sort();
        Ok(nodes)
    }

    /// Returns the nodes of `kind` in ascending order, running or not, without the removed ones.
    pub fn list_nodes(&self, kind: NodeKind) -> Result<Vec<NodeName>> {
        let mut nodes = self.list_node_directories()?;
        nodes.retain(|&node| node.kind == kind && !self.is_removed(node));
        Ok(nodes)
    }

    fn is_removed(&self, node: NodeName) -> bool {
        self.get_node_directory(node).join(REMOVAL_MARKER_NAME).exists()
    }

    /// Kills a node that has left the cluster, and keeps [`Self::start`] from restarting it.
    pub fn retire_node(&self, node: NodeName) -> Result<()> {
        self.kill_node(node)?;
        let _lock = lock_directory(&self.directory)?;
        File::create(self.get_node_directory(node).join(REMOVAL_MARKER_NAME))?;
        self.publish_metadata_addresses()
    }

    /// Kills all nodes and deletes everything that the cluster created, except its logs.
    pub fn delete(&self) -> Result<()> {
        let _lock = lock_directory(&self.directory)?;
        let nodes = self.list_node_directories()?;
        self.kill_nodes(&nodes)?;
        self.detach_mounts(&nodes)?;
        // Not recursive: what a user wrote to an unmounted mount point is not the cluster's.
        for node in nodes.iter().filter(|node| node.kind == NodeKind::Mount) {
            let _ = fs::remove_dir(self.get_mount_point(node.index));
        }
        let _ = fs::remove_dir(self.directory.join(MOUNTS_DIRECTORY_NAME));
        self.delete_files().with_context(|| format!("cannot delete the cluster in {:?}", self.directory))
    }

    fn delete_files(&self) -> io::Result<()> {
        fs::remove_dir_all(self.directory.join(NODES_DIRECTORY_NAME))?;
        // It exists only after a change of the metadata replicas.
        let _ = fs::remove_file(self.directory.join(stripefs_node::configuration::ADDRESS_FILE_NAME));
        cluster_directory::FILE_NAMES.iter().try_for_each(|name| fs::remove_file(self.directory.join(name)))
    }
}

/// Serializes changes to a cluster's set of nodes, until the result is dropped.
fn lock_directory(directory: &Path) -> Result<File> {
    let file = File::open(directory).with_context(|| format!("cannot open {directory:?}"))?;
    file.lock()?;
    Ok(file)
}
