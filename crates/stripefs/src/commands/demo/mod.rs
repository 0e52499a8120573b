//! `stripefs demo`.

mod job;
mod rank;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Args;
use futures::future::try_join_all;
use job::Job;
use rank::RECORD_SIZE;
pub use rank::RankArguments;
use stripefs_cli_common::location::Location;
use stripefs_cli_common::progress::wait_for_drain;
use stripefs_client::{Client, NewFile, get_current_user};
use stripefs_layout::{FileId, Generation, ServerId};
use stripefs_local::{ClusterOptions, Launcher, LocalCluster, NodeName};
use stripefs_node::daemon::FUSE_UNAVAILABLE_MESSAGE;
use stripefs_protocol::metadata::{ServerState, SetServerState, StripingReport};
use stripefs_terminal::output::{escape_path, join_items, print_line};
use stripefs_terminal::signals::{Interrupted, StopSignals};
use stripefs_terminal::size::{format_size, parse_size};

/// The servers that remain can hold a coding group of the default code.
const SERVER_COUNT: usize = 8;
const DRAINED_SERVER_COUNT: usize = 2;
const WRITER_MOUNT_COUNT: usize = 2;
const FILE_NAME: &str = "checkpoint";
const DRAIN_START_PERCENT: u64 = 25;

/// Drain servers under a running checkpoint in a temporary cluster, and verify every byte
#[derive(Args)]
#[command(
    after_help = "Examples:\n  stripefs demo\n  stripefs demo --size 4G --processes 64 --directory /srv/scratch"
)]
pub struct DemoArguments {
    /// The checkpoint's size, rounded up to at least 1 MiB per process
    #[arg(long, default_value = "256M", value_parser = parse_size)]
    size: u64,
    /// Writer processes
    #[arg(long, value_name = "COUNT", default_value = "16", value_parser = clap::value_parser!(u64).range(1..=1024))]
    processes: u64,
    /// Where to create the cluster's directory [default: $TMPDIR, or else /tmp]
    #[arg(long, value_name = "DIR")]
    directory: Option<PathBuf>,
    /// Use the client library even if FUSE is available
    #[arg(long)]
    no_fuse: bool,
}

struct Demo<'a> {
    cluster: &'a LocalCluster,
    client: Client,
    file: FileId,
    rank_count: u64,
    record_count: u64,
    uses_fuse: bool,
}

struct Drain {
    servers: Vec<ServerId>,
    duration: Duration,
    old_generation: Generation,
    /// The bytes that the ranks wrote meanwhile.
    written_size: u64,
}

fn format_bandwidth(size: u64, duration: Duration) -> String {
    format!("{}/s", format_size((size as f64 / duration.as_secs_f64()) as u64))
}

/// Returns the reason if this machine or user cannot mount.
fn start_mounts(cluster: &LocalCluster) -> Result<Option<String>> {
    match cluster.add_mounts(WRITER_MOUNT_COUNT + 1) {
        Ok(_) => Ok(None),
        Err(error) => match error.to_string().split_once(FUSE_UNAVAILABLE_MESSAGE) {
            Some((_, cause)) => Ok(Some(format!("{FUSE_UNAVAILABLE_MESSAGE}{cause}"))),
            None => Err(error),
        },
    }
}

impl Demo<'_> {
    fn get_location(&self, mount_index: usize) -> Location {
        if self.uses_fuse {
            Location::Mounted(self.cluster.get_mount_point(mount_index).join(FILE_NAME))
        } else {
            Location::InCluster(format!("/{FILE_NAME}").into())
        }
    }

    /// Returns the file's generation and the servers that hold it.
    async fn get_placement(&self) -> Result<(Generation, BTreeSet<ServerId>)> {
        let StripingReport::File { generation, objects, groups, .. } =
            self.client.get_striping(self.file).await?
        else {
            anyhow::bail!("the checkpoint is a directory");
        };
        let replicas = objects.iter().flat_map(|object| &object.replicas).map(|replica| replica.server);
        let shards = groups.iter().flat_map(|group| &group.shards);
        let sources = shards.clone().flat_map(|shard| &shard.sources).map(|&(_, server)| server);
        Ok((generation, replicas.chain(shards.map(|shard| shard.server)).chain(sources).collect()))
    }

    async fn describe_redundancy(&self) -> Result<String> {
        match self.client.get_striping(self.file).await? {
            StripingReport::File { geometry: Some(geometry), groups, .. } if !groups.is_empty() => {
                Ok(format!("with code {geometry}"))
            }
            StripingReport::File { copy_count, .. } => Ok(format!("in {copy_count} copies")),
            StripingReport::Directory { .. } => anyhow::bail!("the checkpoint is a directory"),
        }
    }

    async fn drain_servers(&self, writers: &Job<'_>) -> Result<Drain> {
        while writers.progress.position() * 100 < self.record_count * RECORD_SIZE * DRAIN_START_PERCENT {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        let (old_generation, holders) = self.get_placement().await?;
        let servers: Vec<_> = holders.into_iter().take(DRAINED_SERVER_COUNT).collect();
        let names = join_items(&servers, " and ");
        writers
            .progress
            .suspend(|| print_line(format_args!("Draining servers {names} while the writes continue")))?;
        let (start, start_position) = (Instant::now(), writers.progress.position());
        let administration = self.client.get_administration();
        administration
            .call(SetServerState { servers: servers.clone(), state: ServerState::Draining })
            .await?;
        wait_for_drain(&administration, &servers, |total, _| {
            writers.progress.set_message(format!("{}% drained", total.get_moved_percent()))
        })
        .await?;
        writers.progress.set_message("");
        let written_size = writers.progress.position() - start_position;
        Ok(Drain { servers, duration: start.elapsed(), old_generation, written_size })
    }

    async fn run_steps(&self) -> Result<()> {
        let (rank_count, size) = (self.rank_count, self.record_count * RECORD_SIZE);
        print_line(format_args!("Writing a {} checkpoint from {rank_count} processes", format_size(size)))?;
        let writers = Job::new("writing", self.cluster, rank_count, self.record_count);
        let start = Instant::now();
        let (mut ranks, mut inputs) = (Vec::new(), Vec::new());
        for rank in 0..rank_count {
            let mut child =
                writers.spawn_rank(rank, &self.get_location(rank as usize % WRITER_MOUNT_COUNT), None)?;
            inputs.push(child.stdin.take());
            ranks.push(writers.wait_for_rank(rank, child));
        }
        // The ranks overwrite the checkpoint with new passes until their inputs close.
        let drain = async { self.drain_servers(&writers).await.inspect(|_| drop(inputs)) };
        let (pass_counts, drain) = tokio::try_join!(try_join_all(ranks), drain)?;
        let (write_duration, written_size) = (start.elapsed(), writers.progress.position());
        writers.progress.finish_and_clear();

        let (new_generation, holders) = self.get_placement().await?;
        ensure!(
            !drain.servers.iter().any(|id| holders.contains(id)),
            "a drained server is still in the layout"
        );
        print_line("Killing the drained servers, and reading every byte from another client")?;
        let drained_nodes: Vec<_> =
            drain.servers.iter().map(|id| NodeName::for_storage(id.0 as usize)).collect();
        self.cluster.kill_nodes(&drained_nodes)?;
        let readers = Job::new("verifying", self.cluster, rank_count, self.record_count);
        let start = Instant::now();
        let verify_rank = async |(rank, pass_count): (u64, u64)| {
            let child =
                readers.spawn_rank(rank, &self.get_location(WRITER_MOUNT_COUNT), Some(pass_count - 1))?;
            readers.wait_for_rank(rank, child).await
        };
        try_join_all((0..).zip(pass_counts).map(verify_rank)).await?;
        let read_duration = start.elapsed();
        readers.progress.finish_and_clear();
        let size_error = self.client.get_attributes(self.file).await?.size.saturating_sub(size);
        let wrong_byte_count = readers.wrong_byte_count.get() + size_error;

        let redundancy = self.describe_redundancy().await?;
        let results = [
            (
                "write bandwidth",
                format!(
                    "{} ({} in all passes, durable {redundancy})",
                    format_bandwidth(written_size, write_duration),
                    format_size(written_size)
                ),
            ),
            ("during the drain", format_bandwidth(drain.written_size, drain.duration)),
            ("drain duration", format!("{:.1} s", drain.duration.as_secs_f64())),
            (
                "slowest call",
                format!("{} ms", writers.slowest_call.get().max(readers.slowest_call.get()).as_millis()),
            ),
            ("generation", format!("{} before the drain, {new_generation} after", drain.old_generation)),
            ("read bandwidth", format_bandwidth(size, read_duration)),
            ("wrong bytes", format!("{wrong_byte_count} of {}", readers.progress.position())),
        ];
        print_line("")?;
        results.iter().try_for_each(|(name, value)| print_line(format_args!("  {name:18}{value}")))?;
        ensure!(wrong_byte_count == 0, "the checkpoint has {wrong_byte_count} wrong bytes");
        Ok(())
    }
}

impl DemoArguments {
    async fn run_in_cluster(&self, cluster: &LocalCluster) -> Result<()> {
        cluster.start()?;
        let client = Client::connect(&cluster.get_client_options()?).await?;
        let fuse_blocker =
            if self.no_fuse { Some("--no-fuse is set".into()) } else { start_mounts(cluster)? };
        if let Some(reason) = &fuse_blocker {
            print_line(format_args!("Using the client library instead of FUSE mounts: {reason}"))?;
        }
        let new_file = NewFile::Regular { striping: None };
        let file = client.create_path(&get_current_user(), FILE_NAME, 0o600, new_file).await?.file;
        let record_count = self.size.div_ceil(RECORD_SIZE).max(self.processes);
        Demo {
            cluster,
            client,
            file,
            rank_count: self.processes,
            record_count,
            uses_fuse: fuse_blocker.is_none(),
        }
        .run_steps()
        .await
    }

    pub async fn run_command(self) -> Result<()> {
        let mut signals = StopSignals::install()?.include_hangup()?;
        let parent = self.directory.clone().unwrap_or_else(std::env::temp_dir);
        let directory = tempfile::Builder::new().prefix("stripefs-demo-").tempdir_in(&parent);
        let mut directory = directory.with_context(|| format!("cannot create a directory in {parent:?}"))?;
        let space = rustix::fs::statvfs(directory.path())?;
        // Two copies, and as much again for overwritten and migrated data.
        let (needed, available) =
            (self.size.saturating_mul(4), space.f_bavail.saturating_mul(space.f_frsize));
        ensure!(
            needed <= available,
            "--size {} needs {} in {parent:?}, which has {}",
            format_size(self.size),
            format_size(needed),
            format_size(available)
        );
        let options =
            ClusterOptions { server_count: SERVER_COUNT, mount_count: 0, ..ClusterOptions::default() };
        print_line(format_args!(
            "Starting {} metadata replicas and {SERVER_COUNT} storage servers in {}",
            options.metadata_replica_count,
            escape_path(directory.path())
        ))?;
        let launcher = Launcher { stops_with_parent: true, ..Launcher::for_daemons()? };
        let cluster = LocalCluster::create(directory.path(), launcher, &options)?;
        let result = tokio::select! {
            result = self.run_in_cluster(&cluster) => result,
            () = signals.wait_for_signal() => Err(Interrupted.into()),
        };
        // A recursive deletion must not enter a mount.
        cluster.delete().inspect_err(|_| directory.disable_cleanup(true))?;
        directory.close()?;
        result
    }
}
