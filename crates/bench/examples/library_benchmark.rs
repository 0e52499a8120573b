//! Times the cases of `bench/workloads` through the library, on a running cluster, and prints the same JSON.
//!
//! Each process of those cases is a task here, and each mount a client with its cache enabled. Every answer is
//! verified. The files stay in the cluster, under `--directory`.

use std::path::PathBuf;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use futures::future::try_join_all;
use stripefs_client::{Bytes, Client, NewFile, OpenOptions, User, get_current_user};
use stripefs_node::configuration::Configuration;

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;
const CLIENT_COUNT: u64 = 4;
const TASK_COUNT: u64 = 24;
const READER_COUNT: u64 = 192;
/// A prime, so that a block at a wrong offset has other bytes.
const PATTERN_PERIOD: u64 = 8_388_593;

static USER: LazyLock<User> = LazyLock::new(get_current_user);
static PATTERN: LazyLock<Bytes> = LazyLock::new(|| {
    (0..PATTERN_PERIOD + MIB).map(|index| ((index % PATTERN_PERIOD).pow(2) % 65_521) as u8).collect()
});

#[derive(Parser)]
struct Arguments {
    /// The cluster's directory or configuration file
    cluster: PathBuf,
    /// A new directory in the cluster
    #[arg(long, default_value = "/library")]
    directory: PathBuf,
    /// The number of files of 1 KiB
    #[arg(long, default_value_t = 1200)]
    file_count: u64,
    /// Only write `stream` and the files in `files`
    #[arg(long)]
    prepare: bool,
    /// The size of `stream` in MiB
    #[arg(long, default_value_t = 256)]
    stream_size: u64,
}

fn get_block(offset: u64, length: u64) -> Bytes {
    PATTERN.slice((offset % PATTERN_PERIOD) as usize..).slice(..length as usize)
}

#[derive(Clone)]
struct Worker {
    client: Client,
    directory: PathBuf,
    rank: u64,
}

impl Worker {
    async fn write_file(&self, name: &str, size: u64, transfer_size: u64) -> Result<()> {
        let file = self
            .client
            .open_path(&USER, self.directory.join(name), &OpenOptions::for_creating(0o644))
            .await?;
        for offset in (0..size).step_by(transfer_size as usize) {
            file.write_at(offset, get_block(offset, transfer_size)).await?;
        }
        Ok(file.close().await?)
    }

    async fn read_blocks(&self, name: &str, offsets: impl Iterator<Item = u64>, length: u64) -> Result<()> {
        let file =
            self.client.open_path(&USER, self.directory.join(name), &OpenOptions::for_reading()).await?;
        for offset in offsets {
            let is_correct = file.read_at(offset, length as usize).await? == get_block(offset, length);
            ensure!(is_correct, "{name} has wrong bytes at offset {offset}");
        }
        Ok(file.close().await?)
    }

    async fn read_file(&self, name: &str, size: u64, transfer_size: u64) -> Result<()> {
        self.read_blocks(name, (0..size).step_by(transfer_size as usize), transfer_size).await
    }

    fn list_names(&self, file_count: u64) -> impl Iterator<Item = String> + use<> {
        (self.rank..file_count).step_by(TASK_COUNT as usize).map(|index| format!("files/{index}"))
    }
}

struct Benchmark {
    clients: Vec<Client>,
    directory: PathBuf,
}

impl Benchmark {
    /// Task N uses client N + `shift`. A case whose name has no `-cold` runs once, and the others also warm.
    async fn time_case<F: Future<Output = Result<()>> + Send + 'static>(
        &self,
        (name, amount, unit): (&str, u64, &str),
        (task_count, shift): (u64, u64),
        run_task: impl Fn(Worker) -> F,
    ) -> Result<()> {
        let warm_name = name.strip_suffix("-cold").map(|name| format!("{name}-warm"));
        for name in [name].into_iter().chain(warm_name.as_deref()) {
            let start_time = Instant::now();
            let tasks = (0..task_count).map(|rank| {
                let client = self.clients[((rank + shift) % CLIENT_COUNT) as usize].clone();
                tokio::spawn(run_task(Worker { client, directory: self.directory.clone(), rank }))
            });
            try_join_all(tasks).await?.into_iter().collect::<Result<()>>()?;
            let seconds = start_time.elapsed().as_secs_f64();
            let (rate, unit) = ((amount as f64 / seconds).round(), format!("{unit}/s"));
            let result = serde_json::json!({"case": name, "system": "library", "rate": rate, "unit": unit, "seconds": seconds});
            println!("{result}");
        }
        Ok(())
    }

    async fn run_cases(&self, arguments: &Arguments) -> Result<()> {
        let Arguments { file_count, stream_size: stream_mib, .. } = *arguments;
        self.time_case(("stream-write", stream_mib, "MiB"), (1, 0), move |worker| async move {
            worker.write_file("stream", stream_mib * MIB, MIB).await
        })
        .await?;
        self.time_case(("create", file_count, "files"), (TASK_COUNT, 0), move |worker| async move {
            for name in worker.list_names(file_count) {
                worker.write_file(&name, KIB, KIB).await?;
            }
            Ok(())
        })
        .await?;
        if arguments.prepare {
            return Ok(());
        }
        self.time_case(("per-process-write", TASK_COUNT * 16, "MiB"), (TASK_COUNT, 0), move |worker| async move {
            worker.write_file(&format!("rank-{}", worker.rank), 16 * MIB, MIB).await
        }).await?;
        for kib in [1, 8] {
            self.time_case((&format!("write-{kib}k"), 500, "calls"), (1, 0), move |worker| async move {
                worker.write_file(&format!("log-{kib}"), 500 * kib * KIB, kib * KIB).await
            })
            .await?;
        }
        tokio::time::sleep(Duration::from_secs(7)).await;

        self.time_case(("stream-read-cold", stream_mib, "MiB"), (1, 1), move |worker| async move {
            worker.read_file("stream", stream_mib * MIB, MIB).await
        })
        .await?;
        self.time_case(("per-process-read-cold", TASK_COUNT * 16, "MiB"), (TASK_COUNT, 1), move |worker| async move {
            worker.read_file(&format!("rank-{}", worker.rank), 16 * MIB, MIB).await
        }).await?;
        for kib in [1, 8] {
            self.time_case((&format!("read-{kib}k-cold"), 8 * KIB / kib, "calls"), (1, kib + 2), move |worker| async move {
                worker.read_file(&format!("rank-{kib}"), 8 * MIB, kib * KIB).await
            }).await?;
        }
        self.time_case(("random-4k-cold", 1000, "calls"), (1, 2), move |worker| async move {
            let offsets = (0..1000).map(move |index| index * 40_503 * 4 * KIB % (stream_mib * MIB));
            worker.read_blocks("stream", offsets, 4 * KIB).await
        })
        .await?;
        self.time_case(
            ("shared-input-cold", READER_COUNT * 16, "MiB"),
            (READER_COUNT, 0),
            move |worker| async move { worker.read_file("rank-0", 16 * MIB, MIB).await },
        )
        .await?;
        self.time_case(("stat-cold", file_count, "files"), (TASK_COUNT, 1), move |worker| async move {
            for name in worker.list_names(file_count) {
                let size = worker.client.stat_path(&USER, worker.directory.join(&name)).await?.size;
                ensure!(size == KIB, "{name} has the size {size}");
            }
            Ok(())
        })
        .await?;
        self.time_case(("open-read-cold", file_count, "files"), (TASK_COUNT, 2), move |worker| async move {
            for name in worker.list_names(file_count) {
                worker.read_file(&name, KIB, KIB).await?;
            }
            Ok(())
        })
        .await?;
        for (name, task_count, has_attributes) in [("list-cold", TASK_COUNT, false), ("ls-l-cold", 1, true)] {
            self.time_case(
                (name, task_count * file_count, "names"),
                (task_count, 3),
                move |worker| async move {
                    let directory = worker.client.resolve_path(&USER, worker.directory.join("files")).await?;
                    let entries = worker.client.list_directory(&USER, directory, has_attributes).await?;
                    let sizes = entries
                        .iter()
                        .map(|entry| entry.attributes.as_ref().map(|attributes| attributes.size));
                    let count = sizes.filter(|size| *size == has_attributes.then_some(KIB)).count();
                    ensure!(count as u64 == file_count, "the listing has {count} correct entries");
                    Ok(())
                },
            )
            .await?;
        }
        self.time_case(("unlink", file_count, "files"), (TASK_COUNT, 3), move |worker| async move {
            for name in worker.list_names(file_count) {
                worker.client.remove_path(&USER, worker.directory.join(name)).await?;
            }
            Ok(())
        })
        .await
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let options = Configuration::load(&arguments.cluster)?.get_client_options()?;
    let clients = try_join_all((0..CLIENT_COUNT).map(|_| Client::connect(&options))).await?;
    clients.iter().for_each(Client::enable_cache);
    for path in [arguments.directory.clone(), arguments.directory.join("files")] {
        clients[0].create_path(&USER, path, 0o755, NewFile::Directory).await?;
    }
    LazyLock::force(&PATTERN);
    let benchmark = Benchmark { clients, directory: arguments.directory.clone() };
    benchmark.run_cases(&arguments).await?;
    try_join_all(benchmark.clients.iter().map(Client::close)).await?;
    Ok(())
}
