//! Reads a released file through mounts while it is restored from a slow tier.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};
use stripefs_client::{OpenOptions, get_current_user};
use stripefs_layout::MIB;
use stripefs_local::s3_server::{S3Faults, S3Server};

use crate::bench::{Bench, round_figure};
use crate::workload::generate_block;

const MOUNT_COUNT: usize = 4;
const COLD_READ_COUNT: usize = 10;
const PROBE_INTERVAL: Duration = Duration::from_millis(300);

/// Read a released file: first reads, a restore with one reader, and a restore with many
#[derive(clap::Args)]
pub struct Restore {
    #[arg(long, default_value_t = 8)]
    servers: usize,
    /// In MiB
    #[arg(long, default_value_t = 4096)]
    size: u64,
    /// The tier's total bandwidth in MB/s
    #[arg(long, default_value_t = 100)]
    tier_rate: u64,
    /// The tier's delay per request in ms
    #[arg(long, default_value_t = 20)]
    tier_delay: u64,
    #[arg(long, default_value_t = 64)]
    readers: usize,
}

/// A file whose block `i` of 1 MiB has the seed `seed + i`.
struct ArchivedFile {
    paths: Vec<PathBuf>,
    seed: u64,
    block_count: u64,
}

impl ArchivedFile {
    fn generate_block(&self, index: u64) -> bytes::Bytes {
        generate_block(self.seed.wrapping_add(index << 32), MIB)
    }

    /// Reads 1 MiB at `offset`, checks it, and returns the duration of the call.
    fn time_read(&self, file: &File, offset: u64) -> Result<Duration> {
        let (mut data, start_time) = (vec![0; MIB as usize], Instant::now());
        file.read_exact_at(&mut data, offset)?;
        let duration = start_time.elapsed();
        let blocks = [0, 1].map(|index| self.generate_block(offset / MIB + index)).concat();
        ensure!(blocks[(offset % MIB) as usize..].starts_with(&data), "wrong bytes at offset {offset}");
        Ok(duration)
    }

    fn choose_offset(&self) -> u64 {
        rand::random_range(0..=(self.block_count - 1) * MIB)
    }

    /// Reads only blocks that are still in the tier: those that the fill, at `rate` bytes per second, is far from.
    fn probe_unfilled_blocks(&self, rate: u64, is_stopped: &AtomicBool) -> Result<Vec<Duration>> {
        let (file, start_time) = (File::open(&self.paths[0])?, Instant::now());
        let mut durations = Vec::new();
        while !is_stopped.load(Ordering::Relaxed) {
            thread::sleep(PROBE_INTERVAL);
            let offset = self.choose_offset();
            if offset as f64 > 1.5 * rate as f64 * start_time.elapsed().as_secs_f64() {
                durations.push(self.time_read(&file, offset)?);
            }
        }
        Ok(durations)
    }

    /// Even readers are sequential. Odd ones read at random, half of the time in the last quarter.
    fn run_reader(&self, index: usize, is_stopped: &AtomicBool) -> Result<Vec<Duration>> {
        let file = File::open(&self.paths[index / 2 % MOUNT_COUNT])?;
        let (mut block, mut durations) = (self.choose_offset() / MIB, Vec::new());
        while !is_stopped.load(Ordering::Relaxed) {
            block = (block + 1) % self.block_count;
            let skewed_offset = (1.0 - rand::random::<f64>().powi(2)) * ((self.block_count - 1) * MIB) as f64;
            durations.push(self.time_read(
                &file,
                if index.is_multiple_of(2) { block * MIB } else { skewed_offset as u64 },
            )?);
        }
        Ok(durations)
    }
}

fn summarize_durations(mut durations: Vec<Duration>) -> Value {
    durations.sort();
    let get_milliseconds = |index: usize| durations.get(index).map(|duration| duration.as_millis() as u64);
    let count = durations.len();
    json!({"count": count, "median_ms": get_milliseconds(count / 2), "max_ms": get_milliseconds(count.wrapping_sub(1))})
}

impl Restore {
    /// Restores the file while `reader_count` threads run `read`.
    async fn measure_restore(
        &self,
        bench: &Bench,
        reader_count: usize,
        read: impl Fn(usize, &AtomicBool) -> Result<Vec<Duration>> + Sync,
    ) -> Result<Value> {
        bench.time_command("release stripefs:/run").await?;
        let (is_stopped, read) = (&AtomicBool::new(false), &read);
        let (seconds, durations) = tokio::task::block_in_place(|| {
            thread::scope(|scope| {
                let readers: Vec<_> =
                    (0..reader_count).map(|index| scope.spawn(move || read(index, is_stopped))).collect();
                let seconds =
                    tokio::runtime::Handle::current().block_on(bench.time_command("restore stripefs:/run"));
                is_stopped.store(true, Ordering::Relaxed);
                let results = readers.into_iter().map(|reader| reader.join().expect("a reader has panicked"));
                anyhow::Ok((seconds?, results.collect::<Result<Vec<_>>>()?.concat()))
            })
        })?;
        let share = (self.size * MIB) as f64 / seconds / (self.tier_rate as f64 * 1e6);
        Ok(
            json!({"seconds": round_figure(seconds), "share_of_tier_rate": round_figure(share), "reads": summarize_durations(durations)}),
        )
    }

    pub async fn run_scenario(self, directory: &Path) -> Result<Value> {
        let bench = Bench::start(directory, self.servers, 0).await?;
        bench.cluster.add_mounts(MOUNT_COUNT)?;
        let paths = (0..MOUNT_COUNT).map(|index| bench.cluster.get_mount_point(index).join("run")).collect();
        let file = ArchivedFile { paths, seed: rand::random(), block_count: self.size };
        let handle =
            bench.client.open_path(&get_current_user(), "/run", &OpenOptions::for_creating(0o644)).await?;
        let writes =
            stream::iter(0..self.size).map(|index| handle.write_at(index * MIB, file.generate_block(index)));
        writes.buffer_unordered(32).try_collect::<()>().await?;
        handle.close().await?;
        // Its runtime must not start or stop inside this one.
        let tier = tokio::task::block_in_place(|| S3Server::start_in(directory));
        let result = self.measure_reads(&bench, &file, &tier).await;
        tokio::task::block_in_place(|| drop(tier));
        result
    }

    async fn measure_reads(&self, bench: &Bench, file: &ArchivedFile, tier: &S3Server) -> Result<Value> {
        bench.time_command(&format!("tier configure {}", tier.format_arguments())).await?;
        let archive_seconds = bench.time_command("archive stripefs:/run").await?;
        let rate = self.tier_rate * 1_000_000;
        tier.set_faults(S3Faults {
            delay: Duration::from_millis(self.tier_delay),
            bandwidth: rate.try_into().ok(),
            ..S3Faults::default()
        });

        let mut cold_reads = Vec::new();
        for _ in 0..COLD_READ_COUNT {
            bench.time_command("release stripefs:/run").await?;
            tokio::time::sleep(Duration::from_secs(1)).await;
            let start_time = Instant::now();
            let handle = File::open(&file.paths[0])?;
            cold_reads.push(start_time.elapsed() + file.time_read(&handle, file.choose_offset())?);
        }
        let one_reader = self
            .measure_restore(bench, 1, |_, is_stopped| file.probe_unfilled_blocks(rate, is_stopped))
            .await?;
        let many_readers = self
            .measure_restore(bench, self.readers, |index, is_stopped| file.run_reader(index, is_stopped))
            .await?;
        let handle = File::open(&file.paths[0])?;
        (0..self.size).try_for_each(|index| file.time_read(&handle, index * MIB).map(drop))?;
        Ok(json!({
            "unlimited_archive_mib_s": round_figure(self.size as f64 / archive_seconds),
            "open_and_first_read": summarize_durations(cold_reads),
            "one_reader": one_reader,
            "many_readers": many_readers,
        }))
    }
}
