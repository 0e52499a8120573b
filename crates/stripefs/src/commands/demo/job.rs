//! Runs the demo's ranks as processes, and collects their measurements.

use std::cell::Cell;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use stripefs_cli_common::location::Location;
use stripefs_local::LocalCluster;
use stripefs_terminal::output::{ProgressUnit, create_progress_bar};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use super::rank::RECORD_SIZE;

/// One phase of the demo: all ranks write, or all verify.
pub struct Job<'a> {
    cluster: &'a LocalCluster,
    rank_count: u64,
    record_count: u64,
    pub progress: ProgressBar,
    pub slowest_call: Cell<Duration>,
    pub wrong_byte_count: Cell<u64>,
}

impl<'a> Job<'a> {
    pub fn new(label: &str, cluster: &'a LocalCluster, rank_count: u64, record_count: u64) -> Self {
        let progress = create_progress_bar(label, ProgressUnit::Bytes, record_count * RECORD_SIZE);
        Self {
            cluster,
            rank_count,
            record_count,
            progress,
            slowest_call: Cell::default(),
            wrong_byte_count: Cell::default(),
        }
    }

    pub fn spawn_rank(&self, rank: u64, location: &Location, verify_pass: Option<u64>) -> Result<Child> {
        let mut command = Command::new(std::env::current_exe()?);
        command
            .arg("--cluster")
            .arg(self.cluster.get_directory())
            .arg("demo-rank")
            .arg(location.get_argument());
        command.args([rank, self.rank_count, self.record_count].map(|number| number.to_string()));
        command.args(verify_pass.map(|pass| format!("--verify-pass={pass}")));
        // In its own process group, a rank leaves Ctrl-C to the demo.
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).process_group(0).kill_on_drop(true);
        command.spawn().context("cannot start a rank")
    }

    /// Waits for a rank's exit, and returns the number of passes that it completed.
    pub async fn wait_for_rank(&self, rank: u64, mut child: Child) -> Result<u64> {
        let mut lines = BufReader::new(child.stdout.take().context("the rank has no output")?).lines();
        let mut call_count = 0;
        while let Some(line) = lines.next_line().await? {
            let (microseconds, wrong_byte_count) =
                line.split_once(' ').context("a rank's report is malformed")?;
            self.slowest_call.set(self.slowest_call.get().max(Duration::from_micros(microseconds.parse()?)));
            self.wrong_byte_count.set(self.wrong_byte_count.get() + wrong_byte_count.parse::<u64>()?);
            call_count += 1;
            self.progress.inc(RECORD_SIZE);
            let pass_size = self.record_count * RECORD_SIZE;
            self.progress.set_length(self.progress.position().next_multiple_of(pass_size));
        }
        let status = child.wait().await?;
        ensure!(status.success(), "rank {rank} failed: {status}");
        Ok(call_count / (self.record_count - rank).div_ceil(self.rank_count))
    }
}
