//! `stripefs cluster`.

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use serde_json::json;
use stripefs_cli_common::connection::ClusterSelector;
use stripefs_local::{ClusterOptions, Launcher, LocalCluster, NodeKind, NodeName, ServerOptions};
use stripefs_node::cluster_directory::create_cluster_directory;
use stripefs_node::configuration::{Bandwidth, DEFAULT_METADATA_PORT};
use stripefs_terminal::host_list::parse_host_list;
use stripefs_terminal::output::{escape_path, format_table, print_json, print_line};

#[derive(Subcommand)]
pub enum ClusterCommand {
    /// Generate the authority and the administrator's credential of a cluster that spans machines
    #[command(after_help = "Example:\n  stripefs cluster create ./admin --metadata m[0-4]")]
    Create {
        #[command(flatten)]
        directory: DirectoryArgument,
        /// The 3 or 5 initial metadata replicas, as a host list; the default port is 7400
        #[arg(long, required = true, value_name = "HOST[:PORT],...")]
        metadata: Vec<String>,
    },
    Up(UpArguments),
    /// Stop a local cluster and unmount; its data is kept
    #[command(after_help = "Example:\n  stripefs cluster down ./cluster")]
    Down {
        #[command(flatten)]
        directory: DirectoryArgument,
        /// Also delete all data and credentials; only the logs remain
        #[arg(long)]
        delete_data: bool,
    },
    /// List a local cluster's processes
    List {
        #[command(flatten)]
        directory: DirectoryArgument,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Start nodes of a local cluster on their existing disks
    Start(NodeArguments),
    /// Stop nodes of a local cluster with SIGTERM, as systemd does
    Stop(NodeArguments),
    /// Send SIGKILL to nodes of a local cluster
    #[command(after_help = "Example:\n  stripefs --cluster ./cluster cluster kill storage-2 meta-0")]
    Kill(SignalArguments),
    /// Send SIGSTOP to nodes of a local cluster
    Pause(SignalArguments),
    /// Send SIGCONT to nodes of a local cluster
    Resume(NodeArguments),
    /// Send SIGHUP to mounts of a local cluster, and wait until their workers are replaced
    Reload(NodeArguments),
}

#[derive(Args)]
pub struct DirectoryArgument {
    /// The cluster's directory [default: --cluster, or else $STRIPEFS_CLUSTER]
    #[arg(value_name = "DIR")]
    directory: Option<PathBuf>,
}

impl DirectoryArgument {
    fn get_path<'a>(&'a self, selector: &'a ClusterSelector) -> Result<&'a Path> {
        self.directory.as_deref().or(selector.get_explicit_path()).context("the argument DIR is missing")
    }

    fn open_cluster(&self, selector: &ClusterSelector) -> Result<LocalCluster> {
        LocalCluster::open(self.get_path(selector)?, Launcher::for_daemons()?)
    }
}

#[derive(Args)]
pub struct NodeArguments {
    /// meta-N, storage-N or mount-N
    #[arg(required = true, value_name = "NODE")]
    nodes: Vec<NodeName>,
}

#[derive(Args)]
pub struct SignalArguments {
    #[command(flatten)]
    nodes: NodeArguments,
    /// Signal only each mount's worker, which its supervisor then replaces
    #[arg(long)]
    worker: bool,
}

#[derive(Args)]
pub struct LocalServerArguments {
    /// Targets (disks) of each new storage server
    #[arg(long, value_name = "COUNT", default_value = "1")]
    targets: NonZeroUsize,
    /// The most space that each new target may use [default: its file system]
    #[arg(long, value_name = "SIZE", value_parser = stripefs_terminal::size::parse_size)]
    capacity: Option<u64>,
    /// A directory on a flash device for the journals of all new targets
    #[arg(long, value_name = "DIR", value_parser = |text: &str| std::path::absolute(text))]
    flash_directory: Option<PathBuf>,
    /// The most space that each new server may use there [default: 256M for each target]
    #[arg(long, value_name = "SIZE", value_parser = stripefs_terminal::size::parse_size, requires = "flash_directory")]
    flash_capacity: Option<u64>,
    /// The failure domain of all new storage servers [default: one for each]
    #[arg(long, value_name = "NAME")]
    failure_domain: Option<String>,
    /// The pool of each new storage server
    #[arg(long, value_name = "NAME")]
    pool: Option<String>,
    /// Caps the file data that each new server receives and sends, in MiB/s unless it has a suffix
    #[arg(long, value_name = "RATE")]
    bandwidth_limit: Option<Bandwidth>,
}

impl From<LocalServerArguments> for ServerOptions {
    fn from(arguments: LocalServerArguments) -> Self {
        Self {
            target_count: arguments.targets.get(),
            capacity_bytes: arguments.capacity,
            flash_directory: arguments.flash_directory,
            flash_capacity_bytes: arguments.flash_capacity,
            failure_domain: arguments.failure_domain,
            pool: arguments.pool,
            bandwidth_limit: arguments.bandwidth_limit,
        }
    }
}

/// Start a whole cluster on this machine, creating it if DIR holds none
#[derive(Args)]
#[command(after_help = "Examples:
  stripefs cluster up ./cluster --servers 8 --mounts 2
  stripefs cluster up ./cluster    # restart it, or start the nodes that are down")]
pub struct UpArguments {
    #[command(flatten)]
    directory: DirectoryArgument,
    /// Storage servers [default: 4 in a new cluster]
    #[arg(long, value_name = "COUNT")]
    servers: Option<usize>,
    /// Mounts, at DIR/mnt/0, DIR/mnt/1 and so on [default: 1 in a new cluster]
    #[arg(long, value_name = "COUNT")]
    mounts: Option<usize>,
    /// Metadata replicas: 3 or 5 [default: 3 in a new cluster]
    #[arg(long, value_name = "COUNT")]
    metadata_replicas: Option<usize>,
    #[command(flatten)]
    server: LocalServerArguments,
}

impl UpArguments {
    fn run_command(self, selector: &ClusterSelector) -> Result<()> {
        let directory = self.directory.get_path(selector)?;
        let server = ServerOptions::from(self.server);
        let cluster = if LocalCluster::is_cluster_directory(directory) {
            LocalCluster::open(directory, Launcher::for_daemons()?)?
        } else {
            let defaults = ClusterOptions::default();
            let options = ClusterOptions {
                metadata_replica_count: self.metadata_replicas.unwrap_or(defaults.metadata_replica_count),
                server_count: self.servers.unwrap_or(defaults.server_count),
                mount_count: self.mounts.unwrap_or(defaults.mount_count),
                server: server.clone(),
            };
            LocalCluster::create(directory, Launcher::for_daemons()?, &options)?
        };
        let count_missing = |kind, flag, requested: Option<usize>| {
            let existing = cluster.list_nodes(kind)?.len();
            let requested = requested.unwrap_or(existing);
            let missing = requested.checked_sub(existing);
            missing.with_context(|| format!("{flag} is {requested}, but the cluster already has {existing}"))
        };
        ensure!(
            count_missing(NodeKind::Metadata, "--metadata-replicas", self.metadata_replicas)? == 0,
            "--metadata-replicas cannot change an existing cluster; use `stripefs metadata add`"
        );
        let new_server_count = count_missing(NodeKind::Storage, "--servers", self.servers)?;
        let new_mount_count = count_missing(NodeKind::Mount, "--mounts", self.mounts)?;

        let mut was_running = false;
        for node in cluster.list_nodes(NodeKind::Metadata)? {
            was_running |= cluster.find_process_id(node)?.is_some();
        }
        if let Err(error) = cluster.start() {
            if !was_running {
                cluster.stop()?;
            }
            return Err(error);
        }
        cluster.add_servers(new_server_count, &server)?;
        cluster.add_mounts(new_mount_count)?;
        print_line(format_args!(
            "{} metadata replicas and {} storage servers are running in {}",
            cluster.list_nodes(NodeKind::Metadata)?.len(),
            cluster.list_nodes(NodeKind::Storage)?.len(),
            escape_path(cluster.get_directory())
        ))?;
        cluster.list_nodes(NodeKind::Mount)?.iter().try_for_each(|node| {
            print_line(format_args!("mounted at {}", escape_path(&cluster.get_mount_point(node.index))))
        })
    }
}

fn print_processes(cluster: &LocalCluster, is_json: bool) -> Result<()> {
    let mut rows = Vec::new();
    for kind in NodeKind::ALL {
        for node in cluster.list_nodes(kind)? {
            let endpoint = match kind {
                NodeKind::Mount => escape_path(&cluster.get_mount_point(node.index)),
                _ => cluster.get_address(node)?,
            };
            rows.push((
                node.to_string(),
                cluster.find_process_id(node)?,
                endpoint,
                cluster.get_metrics_address(node)?,
            ));
        }
    }
    if is_json {
        let nodes =
            rows.iter().map(|(name, pid, endpoint, metrics)| {
json!({"name": name, "pid": pid, "endpoint": endpoint, "metrics_address": metrics})
});
        return print_json(&nodes.collect::<Vec<_>>());
    }
    let format_row = |(name, pid, endpoint, metrics): (_, Option<i32>, _, Option<std::net::SocketAddr>)| {
        [
            name,
            pid.map_or_else(|| "stopped".into(), |pid| pid.to_string()),
            metrics.map_or_else(|| "-".into(), |address| address.to_string()),
            endpoint,
        ]
    };
    print_line(format_table(["NODE", "PID", "METRICS", "ENDPOINT"], rows.into_iter().map(format_row)))
}

impl ClusterCommand {
    pub fn run_command(self, selector: &ClusterSelector) -> Result<()> {
        let apply = |arguments: NodeArguments, action: fn(&LocalCluster, NodeName) -> Result<()>| {
            let cluster = selector.open_local_cluster()?;
            arguments.nodes.into_iter().try_for_each(|node| action(&cluster, node))
        };
        match self {
            Self::Create { directory, metadata } => {
                let directory = directory.get_path(selector)?;
                let add_port = |host: String| {
                    let has_port = host.contains(':') && !host.ends_with(']');
                    if has_port { host } else { format!("{host}:{DEFAULT_METADATA_PORT}") }
                };
                let addresses = parse_host_list(&metadata.join(","))?.into_iter().map(add_port).collect();
                let verb =
                    if create_cluster_directory(directory, addresses)? { "created a" } else { "kept the" };
                print_line(format_args!(
                    "{verb} cluster in {}; `stripefs credential issue` prepares each node",
                    escape_path(directory)
                ))
            }
            Self::Up(arguments) => arguments.run_command(selector),
            Self::Down { directory, delete_data: true } => directory.open_cluster(selector)?.delete(),
            Self::Down { directory, delete_data: false } => directory.open_cluster(selector)?.stop(),
            Self::List { directory, json } => print_processes(&directory.open_cluster(selector)?, json),
            Self::Start(arguments) => apply(arguments, LocalCluster::start_node),
            Self::Stop(arguments) => selector.open_local_cluster()?.stop_nodes(&arguments.nodes),
            Self::Kill(SignalArguments { nodes, worker: true }) => apply(nodes, LocalCluster::kill_worker),
            Self::Kill(SignalArguments { nodes, .. }) => {
                selector.open_local_cluster()?.kill_nodes(&nodes.nodes)
            }
            Self::Pause(SignalArguments { nodes, worker: true }) => apply(nodes, LocalCluster::pause_worker),
            Self::Pause(SignalArguments { nodes, .. }) => apply(nodes, LocalCluster::pause_node),
            Self::Reload(arguments) => apply(arguments, LocalCluster::replace_worker),
            Self::Resume(arguments) => apply(arguments, LocalCluster::resume_node),
        }
    }
}
