//! Writers whose every block can be verified afterwards.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
pub use stripefs_bench::workload::generate_block;
use stripefs_client::File;
use stripefs_layout::MIB;
use tokio::task::JoinSet;

const FILL_CONCURRENCY: usize = 32;

#[derive(Default)]
struct Blocks {
    /// The seed of each block's last acknowledged write.
    seeds: BTreeMap<u64, u64>,
    /// Two overlapping writes to one block would leave its content undefined.
    in_flight: BTreeSet<u64>,
    count: u64,
}

#[derive(Clone)]
pub struct TestFile {
    file: Arc<File>,
    block_size: u64,
    blocks: Arc<Mutex<Blocks>>,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Pattern {
    /// Random blocks, of which the first quarter gets half of the writes
    Overwrite,
    Extend,
}

impl TestFile {
    pub async fn fill(file: File, block_size: u64, block_count: u64) -> Result<Self> {
        let file = Self { file: Arc::new(file), block_size, blocks: Arc::default() };
        let writes = stream::iter(0..block_count).map(|_| file.write_block(Pattern::Extend));
        writes.buffer_unordered(FILL_CONCURRENCY).try_for_each(async |_| Ok(())).await?;
        Ok(file)
    }

    /// Returns the size in MiB.
    pub fn get_size(&self) -> f64 {
        (self.blocks.lock().unwrap().count * self.block_size) as f64 / MIB as f64
    }

    /// Returns once `count` different blocks have been written.
    pub async fn wait_for_blocks(&self, count: u64) {
        while (self.blocks.lock().unwrap().seeds.len() as u64) < count {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }

    fn choose_block(&self, pattern: Pattern) -> u64 {
        let blocks = &mut *self.blocks.lock().unwrap();
        blocks.count += u64::from(pattern == Pattern::Extend);
        loop {
            let index = match pattern {
                Pattern::Overwrite => (rand::random::<f64>().powi(2) * blocks.count as f64) as u64,
                Pattern::Extend => blocks.count - 1,
            };
            if blocks.in_flight.insert(index) {
                return index;
            }
        }
    }

    /// Returns the time of the call.
    async fn write_block(&self, pattern: Pattern) -> Result<Range<Instant>> {
        let (index, seed) = (self.choose_block(pattern), rand::random());
        let data = generate_block(seed, self.block_size);
        let start_time = Instant::now();
        self.file.write_at(index * self.block_size, data).await?;
        let end_time = Instant::now();
        let mut blocks = self.blocks.lock().unwrap();
        blocks.in_flight.remove(&index);
        blocks.seeds.insert(index, seed);
        Ok(start_time..end_time)
    }

    /// Compares the size and every byte with what was written.
    pub async fn verify_content(&self) -> Result<()> {
        let seeds = self.blocks.lock().unwrap().seeds.clone();
        let (size, expected_size) = (self.file.get_size().await?, seeds.len() as u64 * self.block_size);
        ensure!(size == expected_size, "the file has {size} bytes; expected {expected_size}");
        let verify_block = async |(index, seed): (u64, u64)| {
            let data = self.file.read_at(index * self.block_size, self.block_size as usize).await?;
            ensure!(data == generate_block(seed, self.block_size), "block {index} has wrong bytes");
            Ok(())
        };
        stream::iter(seeds).map(verify_block).buffer_unordered(FILL_CONCURRENCY).try_collect().await
    }

    /// Starts writers that together write `rate` MiB/s, or without a rate as fast as they can.
    /// The file needs more blocks than `writer_count`.
    pub fn start_writers(&self, pattern: Pattern, writer_count: usize, rate: Option<u64>) -> Writers {
        let (is_stopped, write_count) = (Arc::new(AtomicBool::new(false)), Arc::new(AtomicU64::new(0)));
        let interval = rate.map_or(0.0, |rate| self.block_size as f64 / (rate * MIB) as f64);
        let start_time = Instant::now();
        let mut tasks = JoinSet::new();
        for _ in 0..writer_count {
            let (file, is_stopped, write_count) = (self.clone(), is_stopped.clone(), write_count.clone());
            tasks.spawn(async move {
                let mut calls = Vec::new();
                while !is_stopped.load(Ordering::Relaxed) {
                    if rate.is_some() {
                        let offset = interval * write_count.fetch_add(1, Ordering::Relaxed) as f64;
                        tokio::time::sleep_until((start_time + Duration::from_secs_f64(offset)).into()).await;
                    }
                    calls.push(file.write_block(pattern).await?);
                }
                Ok(calls)
            });
        }
        Writers { is_stopped, tasks, block_size: self.block_size }
    }
}

pub struct Writers {
    is_stopped: Arc<AtomicBool>,
    tasks: JoinSet<Result<Vec<Range<Instant>>>>,
    block_size: u64,
}

impl Writers {
    pub async fn stop(self) -> Result<WriteLog> {
        self.is_stopped.store(true, Ordering::Relaxed);
        let calls = self.tasks.join_all().await.into_iter().collect::<Result<Vec<_>>>()?.concat();
        Ok(WriteLog { calls, block_size: self.block_size })
    }
}

pub struct WriteLog {
    pub calls: Vec<Range<Instant>>,
    pub block_size: u64,
}

impl WriteLog {
    /// Returns the MiB/s of the writes that ended in `period`.
    pub fn compute_rate(&self, period: &Range<Instant>) -> f64 {
        let count = self.calls.iter().filter(|call| period.contains(&call.end)).count() as u64;
        (count * self.block_size) as f64 / MIB as f64 / (period.end - period.start).as_secs_f64()
    }

    /// Returns a quantile, in milliseconds, of the latency of the writes that overlap `period`.
    pub fn compute_latency(&self, period: &Range<Instant>, quantile: f64) -> f64 {
        let calls = self.calls.iter().filter(|call| call.start < period.end && call.end > period.start);
        let mut latencies: Vec<_> = calls.map(|call| call.end - call.start).collect();
        latencies.sort();
        let index = (latencies.len().saturating_sub(1) as f64 * quantile) as usize;
        latencies.get(index).map_or(f64::NAN, |latency| latency.as_secs_f64() * 1000.0)
    }
}

/// Returns the result of `future`, and the period in which it ran.
pub async fn measure_period<T>(future: impl Future<Output = T>) -> (T, Range<Instant>) {
    let start_time = Instant::now();
    (future.await, start_time..Instant::now())
}

/// Lets the writers reach a steady state, and returns a period of it.
pub async fn wait_for_baseline() -> Range<Instant> {
    tokio::time::sleep(Duration::from_secs(1)).await;
    measure_period(tokio::time::sleep(Duration::from_secs(2))).await.1
}
