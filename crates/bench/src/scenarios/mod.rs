//! The scenarios. All parts run the same sequence of phases.

mod checkpoint;
mod idle;
mod jobs;
mod network;
mod open;
mod queue;
mod swap;

use anyhow::{Result, bail};
use clap::ValueEnum;
use serde::{Deserialize, Serialize};
use stripefs_cli_common::progress::fetch_reports;
use stripefs_client::Administration;
use stripefs_layout::MigrationId;
use stripefs_protocol::metadata::{MigrationPhase, MigrationReport};

use super::part::Part;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Scenario {
    /// Plain TCP between the parts' machines
    Network,
    /// The writers fill one file that is striped over all targets
    Bandwidth,
    /// The writers write a shared file among skewed jobs, optionally during a drain
    Checkpoint,
    /// All clients open one file at once, and then keep calling the metadata service
    Open,
    /// A file that all clients hold open is migrated, while one client in 30 is paused
    Swap,
    /// Many files are queued for migration at once, among skewed jobs
    Queue,
    /// All clients hold a file open and do nothing
    Idle,
}

impl Scenario {
    pub fn list_defaults(part_count: u64) -> impl Iterator<Item = Self> {
        Self::value_variants()
            .iter()
            .copied()
            .filter(move |scenario| part_count > 1 || *scenario != Self::Network)
    }

    pub fn get_name(self) -> String {
        format!("{self:?}").to_lowercase()
    }

    pub fn needs_administrator(self) -> bool {
        matches!(self, Self::Swap | Self::Queue)
    }

    pub async fn run_scenario(self, part: &mut Part) -> Result<()> {
        match self {
            Self::Network => network::run_network(part).await,
            Self::Bandwidth => checkpoint::run_bandwidth(part).await,
            Self::Checkpoint => checkpoint::run_checkpoint(part).await,
            Self::Open => open::run_open(part).await,
            Self::Swap => swap::run_swap(part).await,
            Self::Queue => queue::run_queue(part).await,
            Self::Idle => idle::run_idle(part).await,
        }
    }
}

/// Polls only the first unfinished migrations, so that the wait adds little load to the leader.
async fn wait_for_migrations(
    administration: &Administration,
    ids: &[MigrationId],
) -> Result<Vec<MigrationReport>> {
    const BATCH_SIZE: usize = 128;
    let mut finished = Vec::new();
    for batch in ids.chunks(BATCH_SIZE) {
        let mut pending = batch.to_vec();
        while !pending.is_empty() {
            for report in fetch_reports(administration, std::mem::take(&mut pending), true).await? {
                match &report.phase {
                    MigrationPhase::Aborted { reason } => bail!("migration {} aborted: {reason}", report.id),
                    MigrationPhase::Finished => finished.push(report),
                    _ => pending.push(report.id),
                }
            }
        }
    }
    Ok(finished)
}
