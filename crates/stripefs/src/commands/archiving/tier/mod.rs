//! `stripefs tier`.

mod extract;
pub mod location;
mod output_directory;
mod output_paths;

use anyhow::Result;
use clap::{Args, Subcommand};
use location::TierArguments;
use stripefs_cli_common::connection::ClusterSelector;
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
    /// Let each storage server read --keys from its own disk, and follow changes; implied by a session_token
    #[arg(long, requires = "keys")]
    reload_keys: bool,
}

impl ConfigureArguments {
    async fn run_command(self, selector: &ClusterSelector) -> Result<()> {
        let location = self.tier.build_location(self.reload_keys)?;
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
