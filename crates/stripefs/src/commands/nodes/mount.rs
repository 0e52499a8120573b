//! `stripefs mount`.

use anyhow::Result;
use clap::Args;
use stripefs_cli_common::connection::ClusterSelector;
use stripefs_node::configuration::{MountSettings, ProcessSettings};
use stripefs_node::daemon::{abort_connections, run_mount};

/// Mount the file system, and serve it in the foreground until SIGTERM or umount
///
/// SIGHUP replaces the worker process with the installed binary. Open files and locks are kept.
#[derive(Args)]
#[command(after_help = "Examples:
  stripefs mount /mnt/scratch
  stripefs mount -o soft,ro /mnt/scratch")]
pub struct MountArguments {
    #[command(flatten)]
    mount: MountSettings,
    #[command(flatten)]
    process: ProcessSettings,
    /// For the systemd unit: fail the calls that still wait after its mount has ended
    #[arg(long, hide = true)]
    abort_connections: bool,
}

impl MountArguments {
    pub fn run_command(self, selector: &ClusterSelector) -> Result<()> {
        if self.abort_connections {
            return abort_connections();
        }
        let mut configuration = selector.load_configuration()?;
        configuration.mount.apply_overrides(self.mount);
        configuration.process.apply_overrides(self.process);
        run_mount(&configuration)
    }
}
