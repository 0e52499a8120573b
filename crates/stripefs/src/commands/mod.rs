//! The command line. Each subcommand has its own module.

mod archiving;
mod demo;
mod inspection;
mod job;
mod nodes;
mod placement;
mod policy;
mod quota;
mod runtime;
mod setup;
mod trash;

use std::path::PathBuf;

use anyhow::Result;
use archiving::{archive, import, restore, tier};
use clap::{ArgMatches, CommandFactory, FromArgMatches, Parser, Subcommand};
use inspection::{client, df, find, fsck, status, top, wait, web};
use nodes::{metadata, mount, mount_helper, server, upgrade};
use placement::{getstripe, migrate, migration, mirror, rebalance, setstripe};
use runtime::run_async;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use setup::{cluster, credential, generate, join};
use stripefs_cli_common::connection::ClusterSelector;
use stripefs_cli_common::failure::{AlreadyReported, ExitStatus};
use stripefs_terminal::output::{OutputClosed, print_diagnostic};
use stripefs_terminal::signals::Interrupted;

/// The statuses with which a shell reports SIGINT and SIGPIPE.
const EXIT_INTERRUPTED: u8 = 130;
const EXIT_OUTPUT_CLOSED: u8 = 141;

/// A striped parallel file store whose files move between servers while programs keep writing
#[derive(Parser)]
#[command(
    name = "stripefs",
    version,
    after_help = "Examples:
  stripefs demo
  stripefs cluster up ./cluster --servers 6
  stripefs setstripe -c 4 -S 1M ./cluster/mnt/0/checkpoint
  stripefs migrate ./cluster/mnt/0/checkpoint
  stripefs --cluster ./cluster status"
)]
struct Arguments {
    /// The directory that holds stripefs.toml, or the file itself
    /// [default: $STRIPEFS_CLUSTER, or else /etc/stripefs]
    #[arg(
        long,
        visible_alias = "config",
        global = true,
        value_name = "DIR",
        help_heading = "Global options"
    )]
    cluster: Option<PathBuf>,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    Demo(demo::DemoArguments),
    #[command(hide = true)]
    DemoRank(demo::RankArguments),
    Bench(stripefs_bench::BenchArguments),
    /// Create a cluster, or run a whole one on this machine
    #[command(subcommand)]
    Cluster(cluster::ClusterCommand),
    /// Issue and revoke credentials for nodes and administrators
    #[command(subcommand)]
    Credential(credential::CredentialCommand),
    /// Install this machine's credential and configuration; safe to repeat
    #[command(subcommand)]
    Join(join::JoinCommand),
    /// Run, add and remove metadata replicas
    #[command(subcommand)]
    Metadata(metadata::MetadataCommand),
    /// Run, list, add, drain and remove storage servers
    #[command(subcommand)]
    Server(server::ServerCommand),
    /// Follow and finalize a rolling upgrade
    #[command(subcommand)]
    Upgrade(upgrade::UpgradeCommand),
    Mount(mount::MountArguments),
    Status(status::StatusArguments),
    Wait(wait::WaitArguments),
    Fsck(fsck::FsckArguments),
    Df(df::DfArguments),
    Find(find::FindArguments),
    /// Limit the bytes and files of directory trees, users and groups
    #[command(subcommand)]
    Quota(quota::QuotaCommand),
    /// Limit Slurm jobs and users, and show what a job has done
    #[command(subcommand)]
    Job(job::JobCommand),
    /// Manage rules that purge, archive, release and migrate files
    #[command(subcommand)]
    Policy(policy::PolicyCommand),
    /// List and empty the trash, which keeps removed files for a day
    #[command(subcommand)]
    Trash(trash::TrashCommand),
    Undelete(trash::UndeleteArguments),
    Top(top::TopArguments),
    /// List clients and their locks, and evict them
    #[command(subcommand)]
    Client(client::ClientCommand),
    Web(web::WebArguments),
    Setstripe(setstripe::SetstripeArguments),
    Getstripe(getstripe::GetstripeArguments),
    Migrate(migrate::MigrateArguments),
    Rebalance(rebalance::RebalanceArguments),
    /// Add, drop and compare the copies of files
    #[command(subcommand)]
    Mirror(mirror::MirrorCommand),
    /// List, pause, resume, cancel and wait for migrations
    #[command(subcommand)]
    Migration(migration::MigrationCommand),
    Archive(archive::ArchiveArguments),
    Release(archive::ReleaseArguments),
    Restore(restore::RestoreArguments),
    ArchiveState(restore::StateArguments),
    Import(import::ImportArguments),
    /// Configure the archive tier, or read it while no cluster runs
    #[command(subcommand)]
    Tier(tier::TierCommand),
    /// Generate man pages and shell completions
    #[command(subcommand)]
    Generate(generate::GenerateCommand),
}

fn run_command(matches: &ArgMatches) -> Result<()> {
    let Arguments { cluster, command } = Arguments::from_arg_matches(matches)?;
    // A node holds several connections to each peer.
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit })?;
    let selector = ClusterSelector::new(cluster);
    match command {
        Command::Demo(arguments) => run_async(arguments.run_command()),
        Command::DemoRank(arguments) => run_async(arguments.run_command(&selector)),
        Command::Bench(arguments) => arguments.run_command(&selector),
        Command::Cluster(command) => command.run_command(&selector),
        Command::Credential(command) => command.run_command(&selector),
        Command::Join(command) => command.run_command(&selector),
        Command::Fsck(arguments) => run_async(arguments.run_command(&selector)),
        Command::Wait(arguments) => run_async(arguments.run_command(&selector)),
        Command::Generate(command) => command.run_command(Arguments::command()),
        Command::Metadata(command) => command.run_command(&selector),
        Command::Server(command) => command.run_command(&selector),
        Command::Upgrade(command) => run_async(command.run_command(&selector)),
        Command::Mount(arguments) => arguments.run_command(&selector),
        Command::Status(arguments) => run_async(arguments.run_command(&selector)),
        Command::Find(arguments) => run_async(arguments.run_command(&selector)),
        Command::Quota(command) => run_async(command.run_command(&selector)),
        Command::Job(command) => run_async(command.run_command(&selector)),
        Command::Policy(command) => run_async(command.run_command(&selector)),
        Command::Trash(command) => run_async(command.run_command(&selector)),
        Command::Undelete(arguments) => run_async(arguments.run_command(&selector)),
        Command::Df(arguments) => run_async(arguments.run_command(&selector)),
        Command::Top(arguments) => run_async(arguments.run_command(&selector)),
        Command::Client(command) => run_async(command.run_command(&selector)),
        Command::Web(arguments) => run_async(arguments.run_command(&selector)),
        Command::Setstripe(arguments) => run_async(
            arguments.run_command(&selector, matches.subcommand_matches("setstripe").unwrap_or(matches)),
        ),
        Command::Getstripe(arguments) => run_async(arguments.run_command(&selector)),
        Command::Migrate(arguments) => run_async(
            arguments.run_command(&selector, matches.subcommand_matches("migrate").unwrap_or(matches)),
        ),
        Command::Archive(arguments) => run_async(arguments.run_command(&selector)),
        Command::Release(arguments) => run_async(arguments.run_command(&selector)),
        Command::Restore(arguments) => run_async(arguments.run_command(&selector)),
        Command::ArchiveState(arguments) => run_async(arguments.run_command(&selector)),
        Command::Import(arguments) => run_async(arguments.run_command(&selector)),
        Command::Tier(command) => run_async(command.run_command(&selector)),

        Command::Rebalance(arguments) => run_async(arguments.run_command(&selector)),
        Command::Mirror(command) => run_async(command.run_command(&selector)),
        Command::Migration(command) => run_async(command.run_command(&selector)),
    }
}

/// Parses the process's arguments, runs the command, and ends the process.
pub fn run_program() -> ! {
    if std::env::args_os().next().is_some_and(|name| name == stripefs_node::daemon::CLEANER_NAME) {
        stripefs_node::daemon::run_cleaner();
    }
    let status = run_arguments();
    _ = std::io::Write::flush(&mut std::io::stdout());
    // `exit` runs AWS-LC's destructors, after which a thread that begins a TLS handshake aborts the process.
    // SAFETY: `_exit` has no preconditions.
    unsafe { libc::_exit(status.into()) }
}

/// Returns the exit status.
fn run_arguments() -> u8 {
    let program = PathBuf::from(std::env::args_os().next().unwrap_or_default());
    if let Some(status) = mount_helper::run_helper(&program) {
        return status;
    }
    match run_command(&Arguments::command().get_matches()) {
        Ok(()) => 0,
        Err(error) if error.is::<OutputClosed>() => EXIT_OUTPUT_CLOSED,
        Err(error) if error.is::<AlreadyReported>() => 1,
        Err(ref error) if let Some(&ExitStatus(status)) = error.downcast_ref() => status,
        Err(error) => {
            print_diagnostic(format_args!("stripefs: {error:#}"));
            if error.is::<Interrupted>() { EXIT_INTERRUPTED } else { 1 }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_example_in_the_help_parses() {
        Arguments::command().debug_assert();
        let mut commands = vec![Arguments::command()];
        let mut example_count = 0;
        while let Some(command) = commands.pop() {
            let help = command.get_after_help().map(ToString::to_string).unwrap_or_default();
            for example in help.split(['\n', '|']).map(str::trim).filter(|line| line.starts_with("stripefs "))
            {
                let words = example.split_whitespace().take_while(|word| *word != "#");
                Arguments::try_parse_from(words).unwrap_or_else(|error| panic!("{example}: {error}"));
                example_count += 1;
            }
            commands.extend(command.get_subcommands().cloned());
        }
        assert!(example_count > 20);
    }
}
