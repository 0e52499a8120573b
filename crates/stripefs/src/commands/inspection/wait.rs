//! `stripefs wait`.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Args;
use stripefs_cli_common::connection::ClusterSelector;
use stripefs_client::Administration;
use stripefs_node::monitoring::health::{FAILURE_DOMAIN_SHARED, TOO_FEW_FAILURE_DOMAINS, list_health_checks};
use stripefs_node::monitoring::servers::is_server_needed;
use stripefs_protocol::metadata::{ClusterStatus, FindPendingWork, ServerState, ServerStatus};
use stripefs_terminal::output::{escape_text, print_diagnostic, print_line};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Exceeds the time after which the leader notices a silent node, which until then still counts as up.
const SETTLING_TIME: Duration = Duration::from_millis(1500);
const REPORT_INTERVAL: Duration = Duration::from_secs(10);
/// Within this time, the leader notices that the disk of a damaged file has returned.
const DAMAGE_CONFIRMATION_TIME: Duration = Duration::from_secs(12);
/// A busy follower always lacks a few log entries.
const MAX_REPLICA_LAG: u64 = 64;

/// Wait until all nodes are up and all data has its copies and shards, so that the next node may be stopped
#[derive(Args)]
#[command(after_help = "Examples:\n  stripefs wait\n  stripefs wait --timeout 600")]
pub struct WaitArguments {
    /// Fail after this time [default: none]
    #[arg(long, value_name = "SECONDS")]
    timeout: Option<u32>,
    /// Also wait until all files are sealed, and all migrations, deletions and archive updates have ended
    #[arg(long)]
    quiescent: bool,
}

fn describe_missing_node(status: &ClusterStatus) -> Option<String> {
    let replica = status.metadata_replicas.iter().find_map(|replica| {
        let has_caught_up = replica.is_voter && replica.lag <= MAX_REPLICA_LAG;
        let state = if replica.is_reachable { "catching up" } else { "down" };
        (!replica.is_reachable || !has_caught_up)
            .then(|| format!("the metadata replica at {} is {state}", replica.address))
    });
    // A removed server never returns. What it held counts as degraded until that is rebuilt.
    let mut members = status.servers.iter().filter(|server| server.state != ServerState::Removed);
    let server = members.find(|server| !server.is_up && is_server_needed(server));
    let server = server.map(|server| format!("storage server {} is down", escape_text(&server.name)));
    // The servers of a new cluster are unknown until they register.
    let domains =
        list_health_checks(status, &[]).into_iter().find(|check| check.code == TOO_FEW_FAILURE_DOMAINS);
    // Bytes without an intact copy are never repaired, so waiting for them would not end.
    let is_repairing = |server: &&ServerStatus| {
        server.is_up
            && server.targets.iter().any(|target| {
                target.has_repairable_damage || (target.has_damage && status.data.damaged_files.is_empty())
            })
    };
    let repairing = status.servers.iter().find(is_repairing);
    let repairing =
        repairing.map(|server| format!("storage server {} has damaged replicas", escape_text(&server.name)));
    let suspension = status.data.suspension.as_ref().map(|suspension| escape_text(suspension.to_string()));
    let shared_domain =
        list_health_checks(status, &[]).into_iter().find(|check| check.code == FAILURE_DOMAIN_SHARED);
    suspension
        .or(replica)
        .or(server)
        .or(shared_domain.map(|check| check.summary))
        .or(status.data.has_pending_domain_check.then(|| "the failure domains are being checked".into()))
        .or(repairing)
        .or(domains.map(|check| format!("of the failure domains, {}", check.summary)))
}

fn has_only_damage_left(status: &ClusterStatus) -> bool {
    (1..=status.data.unrepairable_object_count).contains(&status.data.degraded_object_count)
        && !status.data.are_counts_outdated
        && describe_missing_node(status).is_none()
}

impl WaitArguments {
    /// Returns the status, and the pending work that `--quiescent` waits for.
    async fn query_cluster(
        &self,
        administration: &Administration,
    ) -> stripefs_client::Result<(ClusterStatus, Option<String>)> {
        let status = administration.get_status().await?;
        Ok((status, if self.quiescent { administration.call(FindPendingWork).await? } else { None }))
    }

    pub async fn run_command(self, selector: &ClusterSelector) -> Result<()> {
        let administration = selector.connect_administration().await?;
        let start_time = Instant::now();
        let (mut settled_time, mut report_time) = (start_time + SETTLING_TIME, start_time + REPORT_INTERVAL);
        let mut damage_time = None;
        loop {
            let query_time = Instant::now();
            let result = self.query_cluster(&administration).await;
            if let Ok((status, _)) = &result
                && has_only_damage_left(status)
            {
                ensure!(
                    damage_time.get_or_insert(query_time).elapsed() < DAMAGE_CONFIRMATION_TIME,
                    "all other data has its copies, but {} damaged files cannot be repaired; `status --list-files` lists them",
                    status.data.damaged_file_count
                );
            } else {
                damage_time = None;
            }
            let (unsettled_state, degraded_count) = match result {
                Ok((status, pending_work)) => {
                    (describe_missing_node(&status).or(pending_work), status.data.degraded_object_count)
                }
                Err(error) if error.is_retryable() => (Some(error.to_string()), 0),
                Err(error) => return Err(error.into()),
            };
            let blocker = match unsettled_state {
                Some(description) => {
                    settled_time = settled_time.max(Instant::now() + SETTLING_TIME);
                    Some(description)
                }
                None if degraded_count > 0 => {
                    Some(format!("{degraded_count} objects lack a complete copy or shard"))
                }
                None if query_time >= settled_time => return print_line("ready"),
                None => None,
            };
            if let Some(blocker) = blocker {
                let timeout =
                    self.timeout.map_or(Duration::MAX, |seconds| Duration::from_secs(seconds.into()));
                ensure!(start_time.elapsed() < timeout, "timeout after {timeout:?}: {blocker}");
                if Instant::now() >= report_time {
                    report_time = Instant::now() + REPORT_INTERVAL;
                    print_diagnostic(format_args!("stripefs: waiting, because {blocker}"));
                }
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}
