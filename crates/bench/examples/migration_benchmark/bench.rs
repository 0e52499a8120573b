//! The cluster of one benchmark run.

use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use stripefs_client::{Client, OpenOptions, StripeCount, Striping, get_current_user};
use stripefs_layout::MIB;
use stripefs_local::{ClusterOptions, Launcher, LocalCluster, NodeName, ServerOptions};
use stripefs_node::configuration::{Bandwidth, Configuration};
use stripefs_protocol::metadata::ServerStatus;
use stripefs_protocol::object::ReplicaLocation;
use stripefs_protocol::storage::{ListReplicas, MeasureLoad};
use stripefs_rpc::{Lane, TlsTransport, Transport};

use crate::workload::TestFile;

/// Dropping it kills the nodes and deletes their data.
pub struct Bench {
    pub cluster: LocalCluster,
    pub client: Client,
    executable: PathBuf,
    _directory: tempfile::TempDir,
}

/// `link_rate` is in MiB/s, and 0 is unlimited.
pub fn create_server_options(pool: &str, link_rate: u64) -> ServerOptions {
    let bandwidth_limit = NonZeroU64::new(link_rate * MIB).map(Bandwidth);
    ServerOptions { pool: Some(pool.into()), bandwidth_limit, ..ServerOptions::default() }
}

impl Bench {
    /// Starts `server_count` servers in the pool `old`.
    pub async fn start(parent: &Path, server_count: usize, link_rate: u64) -> Result<Self> {
        let directory = tempfile::Builder::new().prefix("migration-benchmark-").tempdir_in(parent)?;
        let launcher = Launcher::for_tools()?;
        let executable = launcher.executable.clone();
        let server = create_server_options("old", link_rate);
        let options = ClusterOptions { server_count, mount_count: 0, server, ..ClusterOptions::default() };
        let cluster = LocalCluster::create(&directory.path().join("cluster"), launcher, &options)?;
        cluster.start()?;
        let client = Client::connect(&cluster.get_client_options()?).await?;
        Ok(Self { cluster, client, executable, _directory: directory })
    }

    /// Adds `count` servers in the pool `new`.
    pub fn add_servers(&self, count: usize, link_rate: u64) -> Result<()> {
        self.cluster.add_servers(count, &create_server_options("new", link_rate)).map(drop)
    }

    /// Creates `/NAME` with 1 MiB stripe units, and fills `block_count` blocks of `block_size` bytes.
    pub async fn create_file(
        &self,
        name: &str,
        stripe_count: u32,
        block_size: u64,
        block_count: u64,
    ) -> Result<TestFile> {
        let options = OpenOptions {
            striping: Some(Striping::new(MIB, StripeCount::AtMost(stripe_count))),
            ..OpenOptions::for_creating(0o644)
        };
        let file = self.client.open_path(&get_current_user(), name, &options).await?;
        TestFile::fill(file, block_size, block_count).await
    }

    /// Returns the MiB of file data that the targets with replicas have written so far, copies included.
    pub async fn measure_written_size(&self) -> Result<f64> {
        // Only servers may ask for these counters.
        let configuration = Configuration::load(&self.cluster.get_node_directory(NodeName::for_storage(0)))?;
        let transport: Arc<dyn Transport> = TlsTransport::new(&configuration.load_credential()?);
        let mut written_bytes = 0;
        for ServerStatus { address, targets, .. } in
            self.client.get_administration().get_status().await?.servers
        {
            for target in
                targets.iter().filter(|target| target.referenced_replica_count > 0).map(|target| target.id)
            {
                let page =
                    transport.call(address, Lane::Control, ListReplicas { target, after: None }).await?;
                let replica = ReplicaLocation {
                    replica: page.last().context("a target is empty")?.replica,
                    target,
                    address,
                };
                written_bytes += transport
                    .call(address, Lane::Control, MeasureLoad { replica, is_shard: false })
                    .await?
                    .target_bytes;
            }
        }
        Ok(written_bytes as f64 / MIB as f64)
    }

    /// Runs `stripefs` with `arguments`, which are separated by spaces, and returns its duration in seconds.
    pub async fn time_command(&self, arguments: &str) -> Result<f64> {
        let start_time = Instant::now();
        let mut command = tokio::process::Command::new(&self.executable);
        command.arg("--cluster").arg(self.cluster.get_directory()).args(arguments.split_whitespace());
        let status = command.stdout(Stdio::null()).kill_on_drop(true).status().await?;
        ensure!(status.success(), "`stripefs {arguments}` failed: {status}");
        Ok(start_time.elapsed().as_secs_f64())
    }
}

impl Drop for Bench {
    fn drop(&mut self) {
        if let Err(error) = self.cluster.delete() {
            eprintln!("cannot delete the cluster: {error:#}");
        }
    }
}

/// Rounds `value` for a report.
pub fn round_figure(value: f64) -> f64 {
    (value * 1000.0).round() / 1000.0
}
