//! `stripefs archive` and `stripefs release`.

use anyhow::Result;
use clap::Args;
use stripefs_cli_common::connection::ClusterSelector;
use stripefs_protocol::metadata::ArchiveAction;

use crate::commands::placement::migrate::{BatchArguments, Operation, parse_bandwidth};

/// Copy files to the archive tier and verify the copies; Ctrl-C aborts
#[derive(Args)]
#[command(
    visible_alias = "hsm_archive",
    after_help = "Examples:
  stripefs archive /mnt/scratch/run7
  stripefs archive -W 100 --files-from paths.txt"
)]
pub struct ArchiveArguments {
    /// Limit each file's upload or verification, in MiB/s unless it has a suffix
    #[arg(short = 'W', long, value_name = "RATE", value_parser = parse_bandwidth)]
    bandwidth_limit: Option<u64>,
    #[command(flatten)]
    batch: BatchArguments,
}

/// Verify the archive copies of files and free their space; a read or write restores them
#[derive(Args)]
#[command(
    visible_alias = "hsm_release",
    after_help = "Examples:
  stripefs release /mnt/scratch/run7"
)]
pub struct ReleaseArguments {
    /// Limit the verification of each file's copy, in MiB/s unless it has a suffix
    #[arg(short = 'W', long, value_name = "RATE", value_parser = parse_bandwidth)]
    bandwidth_limit: Option<u64>,
    #[command(flatten)]
    batch: BatchArguments,
}

impl ArchiveArguments {
    pub async fn run_command(self, selector: &ClusterSelector) -> Result<()> {
        self.batch
            .run_operation(selector, &Operation::Archive(ArchiveAction::Archive, self.bandwidth_limit))
            .await
    }
}

impl ReleaseArguments {
    pub async fn run_command(self, selector: &ClusterSelector) -> Result<()> {
        self.batch
            .run_operation(selector, &Operation::Archive(ArchiveAction::Release, self.bandwidth_limit))
            .await
    }
}
