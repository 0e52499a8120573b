//! Creates a local cluster's files and adds nodes.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::num::NonZeroUsize;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use stripefs_node::cluster_directory::{Issuer, create_cluster_directory};
use stripefs_node::configuration::{Bandwidth, Configuration};
use stripefs_node::daemon::{format_metadata_replica, get_default_thread_count};
use stripefs_rpc::Role;

use super::{
    DATA_DIRECTORY_NAME, LOG_DIRECTORY_NAME, Launcher, LocalCluster, MOUNTS_DIRECTORY_NAME,
    NODES_DIRECTORY_NAME, NodeKind, NodeName, PID_FILE_NAME, TIER_DIRECTORY_NAME, lock_directory,
};

const METADATA_THREAD_LIMIT: usize = 4;

#[derive(Clone, Debug)]
pub struct ServerOptions {
    pub target_count: usize,
    pub capacity_bytes: Option<u64>,
    /// Is created. A relative path starts at each server's own directory.
    pub flash_directory: Option<PathBuf>,
    /// For each server.
    pub flash_capacity_bytes: Option<u64>,
    /// `None` makes each server a failure domain.
    pub failure_domain: Option<String>,
    pub pool: Option<String>,
    pub bandwidth_limit: Option<Bandwidth>,
}

impl Default for ServerOptions {
    fn default() -> Self {
        Self {
            target_count: 1,
            capacity_bytes: None,
            flash_directory: None,
            flash_capacity_bytes: None,
            failure_domain: None,
            pool: None,
            bandwidth_limit: None,
        }
    }
}

#[derive(Clone, Debug)]
pub struct ClusterOptions {
    pub metadata_replica_count: usize,
    pub server_count: usize,
    pub mount_count: usize,
    pub server: ServerOptions,
}

impl Default for ClusterOptions {
    fn default() -> Self {
        Self { metadata_replica_count: 3, server_count: 4, mount_count: 1, server: ServerOptions::default() }
    }
}

/// Returns a random loopback address and a port below the ephemeral range.
///
/// A port from `bind(0)` could be taken by another cluster or by an outgoing connection while the node is
/// down. Of these 3e11 addresses, nothing else picks the same one.
fn allocate_address() -> Result<String> {
    let mut attempt_count = 0;
    loop {
        let ip = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random_range(1..255));
        let address = SocketAddr::from((ip, rand::random_range(10_000..32_768)));
        attempt_count += 1;
        // A service on the wildcard address occupies its port on every IP address.
        match TcpListener::bind(address) {
            Ok(_) => return Ok(address.to_string()),
            Err(error) if attempt_count == 100 => bail!("cannot listen on {address}: {error}"),
            Err(_) => {}
        }
    }
}

/// Divides the CPUs among `node_count` nodes. Further threads only add wake-ups.
fn compute_thread_count(node_count: usize) -> usize {
    let cpu_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    (cpu_count / node_count.max(1)).min(get_default_thread_count()).max(2)
}

impl LocalCluster {
    /// Creates the files of a new cluster. [`Self::start`] starts it.
    pub fn create(directory: &Path, launcher: Launcher, options: &ClusterOptions) -> Result<Self> {
        let server_count = options.server_count;
        ensure!(server_count >= 2, "the server count is {server_count}; two copies need at least 2");
        ensure!(options.server.target_count >= 1, "the target count is 0; expected at least 1");
        fs::create_dir_all(directory).with_context(|| format!("cannot create {directory:?}"))?;
        let cluster = Self { directory: directory.canonicalize()?, launcher };
        let _lock = lock_directory(directory)?;
        let nodes_directory = directory.join(NODES_DIRECTORY_NAME);
        ensure!(!fs::exists(&nodes_directory)?, "{nodes_directory:?} already exists");
        let addresses: Vec<_> =
            (0..options.metadata_replica_count).map(|_| allocate_address()).collect::<Result<_>>()?;
        create_cluster_directory(directory, addresses.clone())?;
        // The disks hold all users' data without their permissions.
        fs::DirBuilder::new().mode(0o700).create(nodes_directory)?;
        let create_nodes = || {
            fs::create_dir(cluster.get_tier_directory())?;
            for address in addresses {
                let node = cluster.create_metadata_replica(address)?;
                format_metadata_replica(&Configuration::load(&cluster.get_node_directory(node))?)?;
            }
            cluster.create_servers(server_count, &options.server)?;
            cluster.create_mounts(options.mount_count)
        };
        create_nodes().inspect_err(|_| drop(cluster.delete_files()))?;
        Ok(cluster)
    }

    /// Creates and starts `count` storage servers.
    pub fn add_servers(&self, count: usize, options: &ServerOptions) -> Result<Vec<NodeName>> {
        let _lock = lock_directory(&self.directory)?;
        let nodes = self.create_servers(count, options)?;
        self.start_nodes(&nodes)?;
        Ok(nodes)
    }

    /// Creates and starts `count` mounts.
    pub fn add_mounts(&self, count: usize) -> Result<Vec<NodeName>> {
        let _lock = lock_directory(&self.directory)?;
        let nodes = self.create_mounts(count)?;
        self.start_nodes(&nodes)?;
        Ok(nodes)
    }

    /// Creates and starts a metadata replica with an empty disk. It joins on a membership change.
    pub fn add_metadata_replica(&self) -> Result<NodeName> {
        let _lock = lock_directory(&self.directory)?;
        let node = self.create_metadata_replica(allocate_address()?)?;
        self.publish_metadata_addresses()?;
        self.start_nodes(&[node])?;
        Ok(node)
    }

    /// Writes the current metadata replicas into every configuration.
    pub(super) fn publish_metadata_addresses(&self) -> Result<()> {
        let replicas = self.list_nodes(NodeKind::Metadata)?;
        let addresses: Vec<_> = replicas.iter().map(|&node| self.get_address(node)).collect::<Result<_>>()?;
        let node_directories =
            self.list_node_directories()?.into_iter().map(|node| self.get_node_directory(node));
        for directory in node_directories.chain([self.directory.clone()]) {
            let mut configuration = Configuration::read(&directory)?;
            if configuration.metadata_addresses != addresses {
                configuration.metadata_addresses.clone_from(&addresses);
                configuration.save(&directory)?;
            }
        }
        Ok(())
    }

    fn create_metadata_replica(&self, address: String) -> Result<NodeName> {
        let thread_count = compute_thread_count(1).min(METADATA_THREAD_LIMIT);
        self.create_node(NodeKind::Metadata, thread_count, |_, directory, configuration| {
            configuration.metadata.address = Some(address);
            // Root on this machine can read the disks anyway.
            configuration.metadata.squash_root = Some(false);
            configuration.metadata.default_tier = Some(Path::new("..").join(TIER_DIRECTORY_NAME));
            configuration.metadata.directory = Some(DATA_DIRECTORY_NAME.into());
            Ok(fs::create_dir(directory.join(DATA_DIRECTORY_NAME))?)
        })
    }

    fn create_servers(&self, count: usize, options: &ServerOptions) -> Result<Vec<NodeName>> {
        let thread_count = compute_thread_count(self.list_nodes(NodeKind::Storage)?.len() + count);
        let configure = |node: NodeName, directory: &Path, configuration: &mut Configuration| {
            let server = &mut configuration.server;
            server.address = Some(allocate_address()?);
            server.failure_domain = options.failure_domain.clone().or(Some(node.to_string()));
            server.capacity_bytes = options.capacity_bytes;
            server.flash_directory.clone_from(&options.flash_directory);
            server.flash_capacity_bytes = options.flash_capacity_bytes;
            if let Some(path) = options.flash_directory.as_ref().map(|path| directory.join(path)) {
                fs::create_dir_all(&path).with_context(|| format!("cannot create {path:?}"))?;
            }
            server.pool.clone_from(&options.pool);
            server.bandwidth_limit = options.bandwidth_limit;
            for target_index in 0..options.target_count {
                let target = Path::new(DATA_DIRECTORY_NAME).join(target_index.to_string());
                fs::create_dir_all(directory.join(&target))?;
                server.targets.push(target);
            }
            Ok(())
        };
        (0..count).map(|_| self.create_node(NodeKind::Storage, thread_count, configure)).collect()
    }

    fn create_mounts(&self, count: usize) -> Result<Vec<NodeName>> {
        let thread_count = compute_thread_count(self.list_nodes(NodeKind::Mount)?.len() + count);
        let configure = |node: NodeName, _: &Path, configuration: &mut Configuration| {
            let mount_point = Path::new("../..").join(MOUNTS_DIRECTORY_NAME).join(node.index.to_string());
            configuration.mount.mount_point = Some(mount_point);
            Ok(fs::create_dir_all(self.get_mount_point(node.index))?)
        };
        (0..count).map(|_| self.create_node(NodeKind::Mount, thread_count, configure)).collect()
    }

    /// Creates the directory of the next node of `kind`, which appears complete or not at all.
    fn create_node(
        &self,
        kind: NodeKind,
        thread_count: usize,
        configure: impl FnOnce(NodeName, &Path, &mut Configuration) -> Result<()>,
    ) -> Result<NodeName> {
        let last_node = self.list_node_directories()?.into_iter().rfind(|node| node.kind == kind);
        let node = NodeName { kind, index: last_node.map_or(0, |node| node.index + 1) };
        let nodes_directory = self.directory.join(NODES_DIRECTORY_NAME);
        let mut staging = tempfile::tempdir_in(&nodes_directory)?;
        let role = if kind == NodeKind::Mount { Role::Client } else { Role::Server };
        Issuer::open(&self.directory)?.issue_credential(role, &node.to_string(), staging.path())?;
        let mut configuration = Configuration::read(staging.path())?;
        configuration.process.thread_count = NonZeroUsize::new(thread_count);
        configuration.process.metrics_address = Some(allocate_address()?.parse()?);
        configuration.process.pid_file = Some(PID_FILE_NAME.into());
        configure(node, staging.path(), &mut configuration)?;
        configuration.save(staging.path())?;
        fs::create_dir_all(self.directory.join(LOG_DIRECTORY_NAME))?;
        fs::rename(staging.path(), self.get_node_directory(node))?;
        staging.disable_cleanup(true);
        fs::File::open(nodes_directory)?.sync_all()?;
        Ok(node)
    }
}
