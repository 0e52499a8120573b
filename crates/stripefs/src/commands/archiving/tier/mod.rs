//! `stripefs tier`.

mod extract;
mod location;

use std::num::NonZeroU64;
use std::time::Duration;

use anyhow::{Result, bail};
use clap::{Args, Subcommand};
use location::TierArguments;
use stripefs_cli_common::connection::ClusterSelector;
use stripefs_protocol::archive::{SimulatedLink, TierLocation};
use stripefs_protocol::metadata::ConfigureTier;
use stripefs_terminal::output::{escape_text, print_line};

#[derive(Subcommand)]
pub enum TierCommand {
    Configure(ConfigureArguments),
    List(extract::ListArguments),
    Extract(extract::ExtractArguments),
}

/// Set the cluster's tier, its new keys, or the location to which its content was moved
#[derive(Args)]
#[command(after_help = "Examples:
  stripefs tier configure /mnt/cold
  stripefs tier configure s3://runs/scratch --endpoint https://s3.example.org --keys keys.toml")]
pub struct ConfigureArguments {
    #[command(flatten)]
    tier: TierArguments,
    /// Accept a location that lacks the cluster's copies; released files are then lost
    #[arg(long)]
    abandon_copies: bool,
    /// For benchmarks on one machine: limit a directory's total bandwidth
    #[arg(long, value_name = "BYTES_PER_SECOND")]
    simulated_bandwidth: Option<NonZeroU64>,
    /// For benchmarks on one machine: delay each request to a directory
    #[arg(long, value_name = "MILLISECONDS", default_value_t = 0)]
    simulated_delay: u16,
}

impl ConfigureArguments {
    async fn run_command(self, selector: &ClusterSelector) -> Result<()> {
        let request_delay = Duration::from_millis(self.simulated_delay.into());
        let simulated_link = SimulatedLink { bandwidth: self.simulated_bandwidth, request_delay };
        let mut location = self.tier.load_location()?;
        match &mut location {
            TierLocation::Directory { link, .. } => *link = simulated_link,
            TierLocation::S3 { .. } if simulated_link == SimulatedLink::default() => {}
            TierLocation::S3 { .. } => bail!("--simulated-bandwidth and --simulated-delay need a directory"),
        }
        let description = escape_text(location.to_string());
        let administration = selector.connect_administration().await?;
        administration.call(ConfigureTier { location, abandons_copies: self.abandon_copies }).await?;
        print_line(format_args!("the archive tier is {description}"))
    }
}

impl TierCommand {
    pub async fn run_command(self, selector: &ClusterSelector) -> Result<()> {
        match self {
            Self::Configure(arguments) => arguments.run_command(selector).await,
            Self::List(arguments) => arguments.run_command().await,
            Self::Extract(arguments) => arguments.run_command().await,
        }
    }
}
