//! A drain of many small files, with a leader kill halfway.

use std::ops::Range;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};
use stripefs_client::{Client, FileId, NewFile, get_current_user};
use stripefs_local::{NodeKind, NodeName};
use stripefs_protocol::AccessMode;
use stripefs_protocol::metadata::{ClusterStatus, Comparison, StripingReport, VerifyReplica};
use tokio::task::JoinSet;

use crate::bench::{Bench, round_figure};
use crate::workload::{generate_block, measure_period};

const CLIENT_COUNT: usize = 16;
const CALLS_PER_CLIENT: usize = 32;
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Longer than the delay after which a closed file is sealed.
const SEAL_WAIT: Duration = Duration::from_secs(7);
const READ_MASK: u8 = 4;

/// Drains a server that holds one object of each file
#[derive(clap::Args)]
pub struct SmallFiles {
    #[arg(long, default_value_t = 1_000_000)]
    file_count: usize,
    /// Bytes
    #[arg(long, default_value_t = 1024)]
    file_size: u64,
    /// Do not kill the metadata leader
    #[arg(long)]
    keep_leader: bool,
}

/// Runs `call` for each of `indexes`, on clients of its own, and returns the results in order.
pub async fn run_on_clients<T: Send + 'static, F: Future<Output = Result<T>> + Send>(
    bench: &Bench,
    indexes: Range<usize>,
    call: impl Fn(Client, usize) -> F + Clone + Send + Sync + 'static,
) -> Result<Vec<T>> {
    let mut tasks = JoinSet::new();
    for client_index in 0..CLIENT_COUNT {
        let client = Client::connect(&bench.cluster.get_client_options()?).await?;
        let (indexes, call) = (indexes.clone().skip(client_index).step_by(CLIENT_COUNT), call.clone());
        tasks.spawn(async move {
            let calls = stream::iter(indexes).map(|index| {
                let result = call(client.clone(), index);
                async move { anyhow::Ok((index, result.await?)) }
            });
            let results: Vec<_> = calls.buffer_unordered(CALLS_PER_CLIENT).try_collect().await?;
            client.close().await?;
            anyhow::Ok(results)
        });
    }
    let results = tasks.join_all().await.into_iter().collect::<Result<Vec<_>>>()?;
    let mut results: Vec<_> = results.into_iter().flatten().collect();
    results.sort_unstable_by_key(|(index, _)| *index);
    Ok(results.into_iter().map(|(_, result)| result).collect())
}

/// Creates files whose content is `generate_block(index, get_size(index))`, and waits until they are sealed.
/// Returns them and the seconds until the last was closed.
pub async fn create_files(
    bench: &Bench,
    file_count: usize,
    get_size: impl Fn(usize) -> u64 + Copy + Send + Sync + 'static,
) -> Result<(Vec<FileId>, f64)> {
    let user = get_current_user();
    let directory =
        bench.client.create_entry(&user, FileId::ROOT, b"files", 0o755, NewFile::Directory).await?.file;
    let create_file = move |client: Client, index: usize| {
        let user = user.clone();
        async move {
            let name = index.to_string();
            let (file, attributes) = client
                .create_file(&user, directory, name.as_bytes(), 0o644, None, AccessMode::ReadWrite)
                .await?;
            file.write_at(0, generate_block(index as u64, get_size(index))).await?;
            file.close().await?;
            Ok(attributes.file)
        }
    };
    let (files, period) = measure_period(run_on_clients(bench, 0..file_count, create_file)).await;
    tokio::time::sleep(SEAL_WAIT).await;
    Ok((files?, (period.end - period.start).as_secs_f64()))
}

/// Reads reach only primaries, so this compares the other copy of a file's one object with its primary.
async fn verify_backup(client: &Client, file: FileId, file_size: u64) -> Result<()> {
    let StripingReport::File { objects, .. } = client.get_striping(file).await? else {
        bail!("file {file} is not regular")
    };
    let (object, replica) = (objects[0].object, objects[0].replicas[1].location.replica);
    let comparison =
        client.get_administration().call(VerifyReplica { file, object, replica, offset: 0 }).await?;
    let expected = Comparison { end: u64::MAX, equal_bytes: file_size, ..Comparison::default() };
    ensure!(comparison == Some(expected), "the copies of file {file} differ: {comparison:?}");
    Ok(())
}

fn count_remaining_replicas(status: &ClusterStatus) -> u64 {
    status
        .servers
        .iter()
        .filter(|server| server.name == "storage-0")
        .flat_map(|server| &server.targets)
        .map(|target| target.referenced_replica_count)
        .sum()
}

/// Returns the greatest anonymous resident memory, in MiB, among the running nodes of `kind`.
fn measure_memory(bench: &Bench, kind: NodeKind) -> Result<u64> {
    let mut greatest = 0;
    for node in bench.cluster.list_nodes(kind)? {
        if let Some(id) = bench.cluster.find_process_id(node)? {
            let status = std::fs::read_to_string(format!("/proc/{id}/status"))?;
            let field =
                status.lines().find_map(|line| line.strip_prefix("RssAnon:")?.split_whitespace().next());
            greatest = greatest.max(field.context("RssAnon is missing")?.parse::<u64>()? / 1024);
        }
    }
    Ok(greatest)
}

fn find_leader(bench: &Bench, status: &ClusterStatus) -> Result<NodeName> {
    let leader = status.metadata_replicas.iter().find(|replica| replica.is_leader).context("no leader")?;
    let mut nodes = bench.cluster.list_nodes(NodeKind::Metadata)?.into_iter();
    nodes
        .find(|&node| {
            bench.cluster.get_address(node).is_ok_and(|address| address == leader.address.to_string())
        })
        .context("the leader is no local node")
}

impl SmallFiles {
    pub async fn run_scenario(self, directory: &Path) -> Result<Value> {
        let Self { file_count, file_size, mut keep_leader } = self;
        let bench = Bench::start(directory, 2, 0).await?;
        let (files, create_seconds) = create_files(&bench, file_count, move |_| file_size).await?;
        eprintln!("created {file_count} files in {create_seconds:.1} s");
        bench.add_servers(2, 0)?;
        let administration = bench.client.get_administration();
        let object_count = count_remaining_replicas(&administration.get_status().await?);
        // The greatest memory of a metadata replica and of a storage server, in each quarter of the drain.
        let mut memory = [[0; 4]; 2];
        let start_time = Instant::now();
        bench.time_command("server drain storage-0").await?;
        loop {
            let status = administration.get_status().await?;
            let remaining_count = count_remaining_replicas(&status);
            if remaining_count == 0 {
                break;
            }
            let quarter = (4 * (object_count - remaining_count) / object_count) as usize;
            for (kind, samples) in [NodeKind::Metadata, NodeKind::Storage].into_iter().zip(&mut memory) {
                samples[quarter] = samples[quarter].max(measure_memory(&bench, kind)?);
            }
            if quarter >= 2 && !std::mem::replace(&mut keep_leader, true) {
                eprintln!("killing the leader after {:.1?}", start_time.elapsed());
                bench.cluster.kill_node(find_leader(&bench, &status)?)?;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        let drain_seconds = start_time.elapsed().as_secs_f64();
        eprintln!("drained {object_count} objects in {drain_seconds:.1} s");

        bench.cluster.kill_node(NodeName { kind: NodeKind::Storage, index: 0 })?;
        let files = std::sync::Arc::new(files);
        let read_files = files.clone();
        let read_file = move |client: Client, index: usize| {
            let file = read_files[index];
            async move {
                let file = client.open_file(&get_current_user(), file, READ_MASK).await?;
                let data = file.read_at(0, file_size as usize + 1).await?;
                ensure!(data == generate_block(index as u64, file_size), "file {index} has wrong bytes");
                Ok(())
            }
        };
        let (read, read_period) = measure_period(run_on_clients(&bench, 0..file_count, read_file)).await;
        eprintln!("read {} files in {:.1?}", read?.len(), read_period.end - read_period.start);
        // A comparison is background I/O, which concurrent reads would limit to its floor of 2 MiB/s.
        let compare_copies = move |client: Client, index: usize| {
            let file = files[index];
            async move { verify_backup(&client, file, file_size).await }
        };
        let (verified, period) = measure_period(run_on_clients(&bench, 0..file_count, compare_copies)).await;
        Ok(json!({
            "object_count": object_count,
            "created_files_s": (file_count as f64 / create_seconds).round(),
            "drain_s": round_figure(drain_seconds),
            "drained_objects_s": (object_count as f64 / drain_seconds).round(),
            "metadata_memory_mib": memory[0],
            "storage_memory_mib": memory[1],
            "verified_file_count": verified?.len(),
            "read_s": round_figure((read_period.end - read_period.start).as_secs_f64()),
        "compare_s": round_figure((period.end - period.start).as_secs_f64()),
        }))
    }
}
