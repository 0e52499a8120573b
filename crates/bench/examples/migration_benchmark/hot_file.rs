//! Migrations of one file that is written faster than it is copied.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde_json::{Value, json};
use stripefs_layout::MIB;
use stripefs_protocol::metadata::{GetMigrations, WaitReason};

use crate::bench::{Bench, round_figure};
use crate::workload::{Pattern, measure_period, wait_for_baseline};

const WRITER_COUNT: usize = 16;
const MIGRATION_TIMEOUT: Duration = Duration::from_secs(90);

/// Writes at twice the rate limit of the copy
#[derive(clap::Args)]
pub struct HotFile {
    pattern: Pattern,
    /// The initial size in MiB
    #[arg(long, default_value_t = 512)]
    size: u64,
    /// MiB/s
    #[arg(long, default_value_t = 64)]
    copy_rate: u64,
    #[arg(long, default_value_t = 4)]
    stripe_count: u32,
    /// Restripe to this many stripes. The limit then counts each byte once
    #[arg(long)]
    restripe: Option<u32>,
}

impl HotFile {
    pub async fn run_scenario(self, directory: &Path) -> Result<Value> {
        let bench = Bench::start(directory, 4, 400).await?;
        let file = bench.create_file("/file", self.stripe_count, MIB, self.size).await?;
        bench.add_servers(4, 400)?;
        let writers = file.start_writers(self.pattern, WRITER_COUNT, Some(2 * self.copy_rate));
        let baseline = wait_for_baseline().await;
        let size = file.get_size();
        let flags = self.restripe.map(|count| format!("-c {count}")).unwrap_or_default();
        let command = format!("migrate -p new -W {} {flags} stripefs:/file", self.copy_rate);
        let migration = tokio::time::timeout(MIGRATION_TIMEOUT, bench.time_command(&command));
        let (seconds, period) = measure_period(migration).await;
        let seconds = seconds.context("the migration did not end")??;
        let log = writers.stop().await?;
        file.verify_content().await?;
        Ok(json!({
            "size_mib": size,
            "migration_s": round_figure(seconds),
            "time_over_size_by_rate": round_figure(seconds / (size / self.copy_rate as f64)),
            "write_mib_s_before": round_figure(log.compute_rate(&baseline)),
            "write_mib_s_during": round_figure(log.compute_rate(&period)),
            "slowest_write_ms": round_figure(log.compute_latency(&period, 1.0)),
        }))
    }
}

/// Writes at twice the rate of each destination's link
#[derive(clap::Args)]
pub struct SlowDestination {
    pattern: Pattern,
    /// The initial size in MiB
    #[arg(long, default_value_t = 512)]
    size: u64,
    /// MiB/s
    #[arg(long, default_value_t = 50)]
    link_rate: u64,
    #[arg(long, default_value_t = 4)]
    stripe_count: u32,
    /// Seconds after which the writes pause
    #[arg(long, default_value_t = 30)]
    write_duration: u64,
    /// Force completion, and never pause the writes
    #[arg(long)]
    force: bool,
}

/// Returns the seconds that it waited.
async fn wait_for_back_off(bench: &Bench) -> Result<f64> {
    let (start_time, administration) = (Instant::now(), bench.client.get_administration());
    loop {
        let reports = administration.call(GetMigrations { ids: Vec::new(), waits: false }).await?;
        if reports.iter().any(|report| matches!(report.wait_reason, Some(WaitReason::HotFile { .. }))) {
            return Ok(start_time.elapsed().as_secs_f64());
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

impl SlowDestination {
    pub async fn run_scenario(self, directory: &Path) -> Result<Value> {
        let bench = Bench::start(directory, 4, 400).await?;
        let file = bench.create_file("/file", self.stripe_count, MIB, self.size).await?;
        // Each of the two gets a whole copy of the file, and so all writes.
        bench.add_servers(2, self.link_rate)?;
        let writers = file.start_writers(self.pattern, WRITER_COUNT, Some(2 * self.link_rate));
        let baseline = wait_for_baseline().await;
        let size = file.get_size();
        let command = format!("migrate -p new {} stripefs:/file", if self.force { "--force" } else { "" });
        let mut migration = std::pin::pin!(bench.time_command(&command));
        let timeout = if self.force { MIGRATION_TIMEOUT } else { Duration::from_secs(self.write_duration) };
        let mut back_off_seconds = None;
        let observe = async {
            back_off_seconds = Some(wait_for_back_off(&bench).await?);
            std::future::pending().await
        };
        let observed_migration = async {
            tokio::select! {
                result = &mut migration => result,
                result = observe => result,
            }
        };
        let (result, period) = measure_period(tokio::time::timeout(timeout, observed_migration)).await;
        let log = writers.stop().await?;
        let has_ended_under_writes = result.is_ok();
        let seconds = match result {
            Ok(seconds) => seconds?,
            Err(_) => migration.await?,
        };
        file.verify_content().await?;
        Ok(json!({
            "size_mib": size,
            "first_back_off_s": back_off_seconds.map(round_figure),
            "has_ended_under_writes": has_ended_under_writes,
            "migration_s": round_figure(seconds),
            "time_over_size_by_rate": round_figure(seconds / (size / self.link_rate as f64)),
            "write_mib_s_before": round_figure(log.compute_rate(&baseline)),
            "write_mib_s_during": round_figure(log.compute_rate(&period)),
            "slowest_write_ms": round_figure(log.compute_latency(&period, 1.0)),
        }))
    }
}
