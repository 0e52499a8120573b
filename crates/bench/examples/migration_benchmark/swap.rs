//! What a swap adds to the latency of concurrent writes.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use serde_json::{Value, json};
use stripefs_layout::KIB;

use crate::bench::{Bench, round_figure};
use crate::workload::{Pattern, measure_period, wait_for_baseline};

/// Covers the writes that learn the new layout after the command has returned.
const SETTLE_TIME: Duration = Duration::from_millis(200);

/// Migrates a lightly written file back and forth, and alternates that with equally long quiet periods
#[derive(clap::Args)]
pub struct SwapLatency {
    #[arg(long, default_value_t = 20)]
    swap_count: usize,
    #[arg(long, default_value_t = 4)]
    stripe_count: u32,
    /// Replace the objects, rather than move their replicas
    #[arg(long)]
    restripe: bool,
}

impl SwapLatency {
    pub async fn run_scenario(self, directory: &Path) -> Result<Value> {
        let bench = Bench::start(directory, 4, 0).await?;
        let file = bench.create_file("/file", self.stripe_count, 16 * KIB, 1024).await?;
        bench.add_servers(4, 0)?;
        let writers = file.start_writers(Pattern::Overwrite, 4, Some(16));
        wait_for_baseline().await;
        let (mut swap_periods, mut quiet_periods) = (Vec::new(), Vec::new());
        let flags = if self.restripe { format!("-c {}", self.stripe_count) } else { String::new() };
        for pool in ["new", "old"].into_iter().cycle().take(self.swap_count) {
            let (result, period) =
                measure_period(bench.time_command(&format!("migrate -p {pool} {flags} stripefs:/file")))
                    .await;
            result?;
            tokio::time::sleep(SETTLE_TIME).await;
            quiet_periods.push(measure_period(tokio::time::sleep(period.start.elapsed())).await.1);
            swap_periods.push(period.start..period.end + SETTLE_TIME);
        }
        let log = writers.stop().await?;
        file.verify_content().await?;
        let [with_swap, without_swap] = [swap_periods, quiet_periods].map(|periods| {
            let mut slowest: Vec<_> =
                periods.iter().map(|period| round_figure(log.compute_latency(period, 1.0))).collect();
            slowest.sort_by(f64::total_cmp);
            json!({ "median": slowest.get(slowest.len() / 2), "max": slowest.last() })
        });
        Ok(json!({ "slowest_write_ms_with_swap": with_swap, "slowest_write_ms_without_swap": without_swap }))
    }
}
