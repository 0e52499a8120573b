//! Drains, idle or beside writers.

use std::path::Path;

use anyhow::{Context, Result};
use futures::future::OptionFuture;
use serde_json::{Value, json};
use stripefs_layout::{KIB, MIB};

use crate::bench::{Bench, round_figure};
use crate::workload::{Pattern, measure_period, wait_for_baseline};

const SERVER_COUNT: usize = 8;
const DRAINED_SERVER: &str = "storage-7";

/// Writes a growing checkpoint without a drain, and one during which 2 of 8 servers drain from 25% on
#[derive(clap::Args)]
pub struct Checkpoint {
    #[arg(long, default_value_t = 512)]
    writer_count: usize,
    /// MiB
    #[arg(long, default_value_t = 4096)]
    size: u64,
    /// Each server's MiB/s; 0 is unlimited
    #[arg(long, default_value_t = 0)]
    link_rate: u64,
}

impl Checkpoint {
    /// Returns the MiB/s after the first quarter, the seconds of that part, and those of the drain.
    async fn write_checkpoint(&self, directory: &Path, drains: bool) -> Result<[f64; 3]> {
        let bench = Bench::start(directory, SERVER_COUNT, self.link_rate).await?;
        let file = bench.create_file("/file", SERVER_COUNT as u32, MIB, 0).await?;
        let writers = file.start_writers(Pattern::Extend, self.writer_count, None);
        file.wait_for_blocks(self.size / 4).await;
        let write = async {
            let period = measure_period(file.wait_for_blocks(self.size)).await.1;
            (period, writers.stop().await)
        };
        let drain =
            OptionFuture::from(drains.then(|| bench.time_command("server drain --wait storage-6 storage-7")));
        let ((period, log), drain_seconds) = tokio::join!(write, drain);
        let rate = log?.compute_rate(&period);
        file.verify_content().await?;
        Ok([rate, (period.end - period.start).as_secs_f64(), drain_seconds.transpose()?.unwrap_or(0.0)])
    }

    pub async fn run_scenario(self, directory: &Path) -> Result<Value> {
        let [quiet_rate, ..] = self.write_checkpoint(directory, false).await?;
        let [rate, write_seconds, drain_seconds] = self.write_checkpoint(directory, true).await?;
        Ok(json!({
            "write_mib_s_without_drain": round_figure(quiet_rate),
            "write_mib_s_with_drain": round_figure(rate),
            "ratio": round_figure(rate / quiet_rate),
            "write_s": round_figure(write_seconds),
            "drain_s": round_figure(drain_seconds),
        }))
    }
}

/// Drains one of 8 servers
#[derive(clap::Args)]
pub struct Drain {
    /// Writers that overwrite a checkpoint as fast as they can; 0 is an idle drain
    #[arg(long, default_value_t = 0)]
    writer_count: usize,
    /// KiB
    #[arg(long, default_value_t = 1024)]
    write_size: u64,
    /// The MiB of the checkpoint, and of one older checkpoint
    #[arg(long, default_value_t = 1024)]
    size: u64,
    /// Each server's MiB/s; 0 is unlimited
    #[arg(long, default_value_t = 100)]
    link_rate: u64,
}

impl Drain {
    pub async fn run_scenario(self, directory: &Path) -> Result<Value> {
        let bench = Bench::start(directory, SERVER_COUNT, self.link_rate).await?;
        let (stripe_count, block_size) = (SERVER_COUNT as u32, self.write_size * KIB);
        let old_file = bench.create_file("/old", stripe_count, MIB, self.size).await?;
        let file = bench.create_file("/new", stripe_count, block_size, self.size * MIB / block_size).await?;
        let writers = file.start_writers(Pattern::Overwrite, self.writer_count, None);
        let baseline = wait_for_baseline().await;
        let servers = bench.client.get_administration().get_status().await?.servers;
        let server = servers.iter().find(|server| server.name == DRAINED_SERVER).context("no such server")?;
        let held_size = server.targets[0].usage.stored_bytes as f64 / MIB as f64;
        // The drained server, which has written each of its bytes once, is missing from the second total.
        let idle_total = bench.measure_written_size().await? - held_size;
        let (seconds, period) =
            measure_period(bench.time_command(&format!("server drain --wait {DRAINED_SERVER}"))).await;
        let seconds = seconds?;
        let afterwards = wait_for_baseline().await;
        let log = writers.stop().await?;
        let copied_size = bench.measure_written_size().await? - idle_total;
        old_file.verify_content().await?;
        file.verify_content().await?;
        Ok(json!({
            "held_mib": round_figure(held_size),
            "copied_over_held": (self.writer_count == 0).then(|| round_figure(copied_size / held_size)),
            "drain_s": round_figure(seconds),
            "drain_mib_s": round_figure(held_size / seconds),
            "write_mib_s_before": round_figure(log.compute_rate(&baseline)),
            "write_mib_s_during": round_figure(log.compute_rate(&period)),
            "write_mib_s_after": round_figure(log.compute_rate(&afterwards)),
            "p99_write_ms_before": round_figure(log.compute_latency(&baseline, 0.99)),
            "p99_write_ms_during": round_figure(log.compute_latency(&period, 0.99)),
            "slowest_write_ms": round_figure(log.compute_latency(&period, 1.0)),
        }))
    }
}
