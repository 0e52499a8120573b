//! `stripefs server`.

use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use stripefs_cli_common::budget::BudgetArguments;
use stripefs_cli_common::connection::ClusterSelector;
use stripefs_cli_common::progress::wait_for_drain;
use stripefs_cli_common::server_list::{convert_to_json, format_servers, select_servers};
use stripefs_client::Administration;
use stripefs_layout::TargetId;
use stripefs_local::NodeKind;
use stripefs_node::configuration::{ProcessSettings, ServerSettings};
use stripefs_node::daemon::run_storage_server;
use stripefs_node::monitoring::drains::format_drains;
use stripefs_node::monitoring::servers::count_replicas;
use stripefs_protocol::metadata::{
    DeclareTargetLost, ServerState, ServerStatus, SetServerState, StopBlocker,
};
use stripefs_terminal::output::{
    ProgressUnit, create_progress_bar, escape_text, join_items, print_diagnostic, print_json, print_line,
};

use super::server_checks::{CheckArguments, list_restore_blockers, list_stop_blockers};
use crate::commands::runtime::run_async;
use crate::commands::setup::cluster::LocalServerArguments;

/// Outlasts the leases on a target that has just failed.
const LEASE_END_TIMEOUT: Duration = Duration::from_secs(30);
const REPORT_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Subcommand)]
pub enum ServerCommand {
    /// Run a storage server in the foreground; a new one joins the cluster
    #[command(
        after_help = "Example:\n  stripefs server run --address s7:7401 --target /srv/disk0 --target /srv/disk1"
    )]
    Run {
        #[command(flatten)]
        server: ServerSettings,
        #[command(flatten)]
        process: ProcessSettings,
    },
    /// List all storage servers
    List {
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Start more storage servers in a local cluster
    #[command(after_help = "Example:\n  stripefs --cluster ./cluster server add --count 2 --pool flash")]
    Add {
        /// Servers to add
        #[arg(long, default_value = "1")]
        count: NonZeroUsize,
        #[command(flatten)]
        server: LocalServerArguments,
    },
    Drain(DrainArguments),
    Remove(RemoveArguments),
    /// Stop waiting for a disk that has failed or has hung since its server's start, and continue from the other copies
    #[command(after_help = "Example:\n  stripefs server declare-lost 13")]
    DeclareLost {
        /// The target's ID, as `status` shows it
        target: u32,
    },
    /// Succeed if every file stays readable and writable while these servers are stopped together
    #[command(after_help = "Example:\n  stripefs server ok-to-stop 4-7")]
    OkToStop(CheckArguments),
    /// Succeed if no file depends on these servers' disks, and they are drained or removed
    SafeToDestroy(CheckArguments),
}

/// Move all data off servers while programs keep using it
#[derive(Args)]
#[command(after_help = "Examples:
  stripefs server drain 6-7            # returns at once; `status` shows the progress
  stripefs server drain --wait s[6-7]
  stripefs server drain --cancel s7")]
pub struct DrainArguments {
    /// Wait until no data depends on the servers; Ctrl-C ends only the wait
    #[arg(short, long)]
    wait: bool,
    /// Return the servers to service
    #[arg(long, conflicts_with_all = ["wait", "force", "slowdown_budget"])]
    cancel: bool,
    #[command(flatten)]
    budget: BudgetArguments,
    /// A name, a host list such as s[4-7], or IDs such as 1,4-7
    #[arg(required = true, value_name = "SERVER")]
    servers: Vec<String>,
}

/// Remove servers that are drained or lost for good, and rebuild their data from the other copies
#[derive(Args)]
#[command(after_help = "Example:\n  stripefs server remove s7")]
pub struct RemoveArguments {
    /// Remove servers that are up and hold data, or that may hold the last copy of some
    #[arg(long)]
    force: bool,
    /// A name, a host list such as s[4-7], or IDs such as 1,4-7
    #[arg(required = true, value_name = "SERVER")]
    servers: Vec<String>,
}

fn join_names(servers: &[&ServerStatus]) -> String {
    join_items(servers.iter().map(|server| escape_text(&server.name)), ", ")
}

async fn set_state(
    administration: &Administration,
    servers: &[&ServerStatus],
    state: ServerState,
) -> Result<()> {
    let servers = servers.iter().map(|server| server.id).collect();
    Ok(administration.call(SetServerState { servers, state }).await?)
}

impl DrainArguments {
    async fn run_command(self, selector: &ClusterSelector) -> Result<()> {
        let administration = selector.connect_administration().await?;
        let status = administration.get_status().await?;
        let servers = select_servers(&status.servers, &self.servers)?;
        let names = join_names(&servers);
        for server in &servers {
            ensure!(server.state != ServerState::Removed, "server {:?} has been removed", server.name);
        }
        if self.cancel {
            set_state(&administration, &servers, ServerState::Active).await?;
            return print_line(format_args!("returned to service: {names}"));
        }
        set_state(&administration, &servers, ServerState::Draining).await?;
        let ids: Vec<_> = servers.iter().map(|server| server.id).collect();
        self.budget.apply_budget(&administration, Vec::new(), ids.clone()).await?;
        let total_count: u64 = servers.iter().copied().map(count_replicas).sum();
        if !self.wait {
            return print_line(format_args!("draining {total_count} replicas from {names}"));
        }
        let progress = create_progress_bar("draining", ProgressUnit::Percent, 100);
        let mut report_time = Instant::now();
        wait_for_drain(&administration, &ids, |total, servers| {
            progress.set_position(total.get_moved_percent());
            progress.set_message(total.format_text());
            // The bar has only the sum, and a log has no bar.
            if report_time.elapsed() >= REPORT_INTERVAL && (progress.is_hidden() || servers.len() > 1) {
                report_time = Instant::now();
                progress.suspend(|| print_diagnostic(format_drains(servers).join("\n")));
            }
        })
        .await?;
        progress.finish_and_clear();
        print_line(format_args!(
            "drained {names} in {:.1} s; safe to switch off",
            progress.elapsed().as_secs_f64()
        ))?;
        let status = administration.get_status().await?;
        let servers = Vec::from_iter(status.servers.iter().filter(|server| ids.contains(&server.id)));
        list_restore_blockers(&administration, &servers).await?.iter().try_for_each(print_line)
    }
}

/// Refuses a removal that discards a usable copy, or that may discard the last one.
async fn check_removal(administration: &Administration, servers: &[&ServerStatus]) -> Result<()> {
    for server in servers {
        let (name, count) = (&server.name, count_replicas(server));
        ensure!(
            !server.is_up || count == 0,
            "server {name:?} is up and holds {count} replicas; drain it first, or pass --force"
        );
    }
    let reasons = list_restore_blockers(administration, servers).await?;
    ensure!(reasons.is_empty(), "{}", reasons.join("\n  "));
    let ids = servers.iter().map(|server| server.id).collect();
    let is_data_loss = |blocker| matches!(blocker, StopBlocker::LastCopy | StopBlocker::TooFewShards);
    let reasons = list_stop_blockers(administration, ids, is_data_loss).await?;
    ensure!(
        reasons.is_empty(),
        "the removal may discard the last copy of some files; start the servers that are down, or pass --force\n  {}",
        reasons.join("\n  ")
    );
    Ok(())
}

impl RemoveArguments {
    async fn run_command(self, selector: &ClusterSelector) -> Result<()> {
        let administration = selector.connect_administration().await?;
        let status = administration.get_status().await?;
        let servers = select_servers(&status.servers, &self.servers)?;
        if !self.force {
            check_removal(&administration, &servers).await?;
        }
        set_state(&administration, &servers, ServerState::Removed).await?;
        if let Some(cluster) = selector.find_local_cluster()? {
            for node in cluster.list_nodes(NodeKind::Storage)? {
                if servers.iter().any(|server| server.name == node.to_string()) {
                    cluster.retire_node(node)?;
                }
            }
        }
        print_line(format_args!("removed {}", join_names(&servers)))
    }
}

async fn declare_target_lost(selector: &ClusterSelector, target: TargetId) -> Result<()> {
    let (administration, start_time) = (selector.connect_administration().await?, Instant::now());
    while let Err(error) = administration.call(DeclareTargetLost { target }).await {
        ensure!(error.is_retryable() && start_time.elapsed() < LEASE_END_TIMEOUT, error);
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    print_line(format_args!("declared target {target} lost"))
}

async fn print_servers(selector: &ClusterSelector, is_json: bool) -> Result<()> {
    let servers = selector.connect_administration().await?.get_status().await?.servers;
    if is_json {
        print_json(&servers.iter().map(convert_to_json).collect::<Vec<_>>())
    } else {
        print_line(format_servers(&servers))?;
        format_drains(&Vec::from_iter(&servers)).iter().try_for_each(print_line)
    }
}

impl ServerCommand {
    pub fn run_command(self, selector: &ClusterSelector) -> Result<()> {
        match self {
            Self::Run { server, process } => {
                let mut configuration = selector.load_configuration()?;
                configuration.server.apply_overrides(server);
                configuration.process.apply_overrides(process);
                run_storage_server(&configuration)
            }
            Self::List { json } => run_async(print_servers(selector, json)),
            Self::Add { count, server } => {
                let cluster = selector.open_local_cluster().context(
                    "`server add` starts local servers only; on another machine, use `credential issue` and `join server`",
                )?;
                let nodes = cluster.add_servers(count.get(), &server.into())?;
                print_line(format_args!("added {}", join_items(nodes, ", ")))
            }
            Self::Drain(arguments) => run_async(arguments.run_command(selector)),
            Self::OkToStop(arguments) => run_async(arguments.check_stop(selector)),
            Self::SafeToDestroy(arguments) => run_async(arguments.check_destruction(selector)),
            Self::DeclareLost { target } => run_async(declare_target_lost(selector, TargetId(target))),
            Self::Remove(arguments) => run_async(arguments.run_command(selector)),
        }
    }
}
