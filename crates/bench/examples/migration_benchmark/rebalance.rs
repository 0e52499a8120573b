//! A rebalance of thousands of files under skewed application load.

use std::collections::{BTreeMap, btree_map};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use stripefs_client::{Client, FileId, NewFile, get_current_user};
use stripefs_layout::{KIB, MIB};
use stripefs_protocol::metadata::GetRebalance;
use tokio::task::JoinSet;

use crate::bench::{Bench, create_server_options, round_figure};
use crate::small_files::{create_files, run_on_clients};
use crate::workload::{WriteLog, generate_block, measure_period};

const SERVER_COUNT: usize = 4;
const BLOCK_SIZE: u64 = 64 * KIB;
const DATA_WORKER_COUNT: usize = 32;
const METADATA_WORKER_COUNT: usize = 4;
/// How many files each data worker keeps open.
const OPEN_FILE_COUNT: usize = 16;
const BASELINE_DURATION: Duration = Duration::from_secs(8);
const READ_WRITE_MASK: u8 = 6;

/// Doubles 4 servers and rebalances, while workers read and write files and others make metadata calls
#[derive(clap::Args)]
pub struct Rebalance {
    /// About three quarters of them move
    #[arg(long, default_value_t = 8000)]
    file_count: usize,
    /// Each server's MiB/s; 0 is unlimited
    #[arg(long, default_value_t = 100)]
    link_rate: u64,
}

fn get_file_size(index: usize) -> u64 {
    if index % 100 == 99 { 8 * MIB } else { 256 * KIB }
}

/// Returns an index below `count` with a probability of about 1 / (index + 1), as in Zipf's law.
fn choose_skewed_index(count: usize) -> usize {
    (((count + 1) as f64).powf(rand::random()) as usize - 1).min(count - 1)
}

/// The seed of each overwritten block, by file index and block index.
type Overwrites = BTreeMap<(usize, u64), u64>;

fn build_content(index: usize, overwrites: &Overwrites) -> Vec<u8> {
    let mut content = Vec::from(generate_block(index as u64, get_file_size(index)));
    for (&(_, block), &seed) in overwrites.range((index, 0)..(index + 1, 0)) {
        content[(block * BLOCK_SIZE) as usize..][..BLOCK_SIZE as usize]
            .copy_from_slice(&generate_block(seed, BLOCK_SIZE));
    }
    content
}

#[derive(Clone)]
struct Worker {
    client: Client,
    files: Arc<Vec<FileId>>,
    is_stopped: Arc<AtomicBool>,
}

impl Worker {
    /// Reads and writes the files whose index is `worker_index` modulo the worker count, and checks each read.
    /// A call's time includes opening its file.
    async fn access_data(self, worker_index: usize) -> Result<(Vec<Range<Instant>>, Overwrites)> {
        let (user, mut calls, mut overwrites, mut handles) =
            (get_current_user(), Vec::new(), Overwrites::new(), BTreeMap::new());
        while !self.is_stopped.load(Ordering::Relaxed) {
            let index =
                choose_skewed_index(self.files.len() / DATA_WORKER_COUNT) * DATA_WORKER_COUNT + worker_index;
            let (block, seed) = (rand::random_range(0..get_file_size(index) / BLOCK_SIZE), rand::random());
            let data = rand::random_bool(0.5).then(|| generate_block(seed, BLOCK_SIZE));
            let start_time = Instant::now();
            let file = match handles.entry(index) {
                btree_map::Entry::Occupied(entry) => entry.into_mut(),
                btree_map::Entry::Vacant(entry) => {
                    entry.insert(self.client.open_file(&user, self.files[index], READ_WRITE_MASK).await?)
                }
            };
            if let Some(data) = data {
                file.write_at(block * BLOCK_SIZE, data).await?;
                calls.push(start_time..Instant::now());
                overwrites.insert((index, block), seed);
            } else {
                let data = file.read_at(block * BLOCK_SIZE, BLOCK_SIZE as usize).await?;
                calls.push(start_time..Instant::now());
                let seed =
                    overwrites.get(&(index, block)).copied().unwrap_or(index as u64 + block * BLOCK_SIZE / 8);
                ensure!(
                    data == generate_block(seed, BLOCK_SIZE),
                    "block {block} of file {index} has wrong bytes"
                );
            }
            if handles.len() > OPEN_FILE_COUNT {
                handles.pop_last();
            }
        }
        Ok((calls, overwrites))
    }

    /// Repeats a stat, a create and an unlink.
    async fn call_metadata(self, worker_index: usize) -> Result<Vec<Range<Instant>>> {
        let (user, name, mut calls) = (get_current_user(), format!("temporary-{worker_index}"), Vec::new());
        while !self.is_stopped.load(Ordering::Relaxed) {
            let (file, new_file) =
                (self.files[rand::random_range(0..self.files.len())], NewFile::Regular { striping: None });
            let stat = measure_period(self.client.get_attributes(file)).await;
            let create = measure_period(self.client.create_entry(
                &user,
                FileId::ROOT,
                name.as_bytes(),
                0o644,
                new_file,
            ))
            .await;
            let unlink = measure_period(self.client.unlink_file(&user, FileId::ROOT, name.as_bytes())).await;
            stat.0.and(create.0).and(unlink.0)?;
            calls.extend([stat.1, create.1, unlink.1]);
        }
        Ok(calls)
    }
}

impl Rebalance {
    pub async fn run_scenario(self, directory: &Path) -> Result<Value> {
        ensure!(self.file_count >= DATA_WORKER_COUNT, "--file-count must be at least {DATA_WORKER_COUNT}");
        let bench = Bench::start(directory, SERVER_COUNT, self.link_rate).await?;
        let files = Arc::new(create_files(&bench, self.file_count, get_file_size).await?.0);
        bench.cluster.add_servers(SERVER_COUNT, &create_server_options("old", self.link_rate))?;
        let worker =
            Worker { client: bench.client.clone(), files: files.clone(), is_stopped: Arc::default() };
        let data_workers: JoinSet<_> =
            (0..DATA_WORKER_COUNT).map(|index| worker.clone().access_data(index)).collect();
        let metadata_workers: JoinSet<_> =
            (0..METADATA_WORKER_COUNT).map(|index| worker.clone().call_metadata(index)).collect();
        tokio::time::sleep(BASELINE_DURATION).await;
        let ((), before) = measure_period(tokio::time::sleep(BASELINE_DURATION)).await;
        let (seconds, during) = measure_period(bench.time_command("rebalance --wait")).await;
        let ((), after) = measure_period(tokio::time::sleep(BASELINE_DURATION)).await;
        worker.is_stopped.store(true, Ordering::Relaxed);

        let results = data_workers.join_all().await.into_iter().collect::<Result<Vec<_>>>()?;
        let (calls, overwrites): (Vec<_>, Vec<_>) = results.into_iter().unzip();
        let data_log = WriteLog { calls: calls.concat(), block_size: BLOCK_SIZE };
        let calls = metadata_workers.join_all().await.into_iter().collect::<Result<Vec<_>>>()?.concat();
        let metadata_log = WriteLog { calls, block_size: 0 };
        let overwrites: Arc<Overwrites> = Arc::new(overwrites.into_iter().flatten().collect());
        let verify_file = move |client: Client, index: usize| {
            let (file, expected) = (files[index], build_content(index, &overwrites));
            async move {
                let data = client
                    .open_file(&get_current_user(), file, READ_WRITE_MASK)
                    .await?
                    .read_at(0, expected.len() + 1)
                    .await?;
                ensure!(data == expected, "file {index} has wrong bytes");
                Ok(())
            }
        };
        run_on_clients(&bench, 0..self.file_count, verify_file).await?;
        bench.time_command("mirror verify stripefs:/files").await?;

        let administration = bench.client.get_administration();
        let (status, servers) =
            (administration.call(GetRebalance).await?, administration.get_status().await?.servers);
        let periods = [before, during, after];
        let compute_figures =
            |compute: &dyn Fn(&Range<Instant>) -> f64| periods.each_ref().map(compute).map(round_figure);
        Ok(json!({
            "rebalance_s": round_figure(seconds?),
            "moved_mib": status.moved_bytes / MIB,
            "finished_count": status.finished_migration_count,
            "aborted_count": status.aborted_migration_count,
            "stored_mib": servers.iter().map(|server| server.targets[0].usage.stored_bytes / MIB).collect::<Vec<_>>(),
            "before_during_after": {
                "data_mib_s": compute_figures(&|period| data_log.compute_rate(period)),
                "data_p99_ms": compute_figures(&|period| data_log.compute_latency(period, 0.99)),
                "data_max_ms": compute_figures(&|period| data_log.compute_latency(period, 1.0)),
                "metadata_p99_ms": compute_figures(&|period| metadata_log.compute_latency(period, 0.99)),
            },
        }))
    }
}
