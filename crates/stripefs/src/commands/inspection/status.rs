//! `stripefs status`.

use std::cmp::Reverse;

use anyhow::{Result, bail};
use clap::Args;
use serde_json::{Value, json};
use stripefs_cli_common::connection::{ClusterSelector, retry_query};
use stripefs_cli_common::named_file::NamedFile;
use stripefs_cli_common::server_list::{convert_to_json, format_servers};
use stripefs_client::Administration;
use stripefs_node::monitoring::drains::{DrainSummary, format_drains};
use stripefs_node::monitoring::flash::FlashSummary;
use stripefs_node::monitoring::health::{
    HealthCheck, describe_metadata_outage, get_overall_severity, list_health_checks,
};
use stripefs_node::monitoring::scrub::{UnverifiedData, list_unverified_data};
use stripefs_node::monitoring::servers::{Space, get_state_name};
use stripefs_protocol::metadata::{
    Activity, ActivityGrouping, ActivityOrder, ClusterStatus, DiskHealth, GetActivity, ListNodes,
    ListUnreadableFiles, MetadataReplicaStatus, NodeStatus, ServerState, ServerStatus, TierStatus,
    UnreadableCause,
};
use stripefs_protocol::verification::{ListTargetReports, ReportTargets};
use stripefs_terminal::output::{escape_text, print_json, print_line};
use stripefs_terminal::size::format_size;

use super::top::{convert_rate, format_rate};
use crate::commands::nodes::upgrade::fetch_next_step;

/// A terminal's 24 lines, less the prompt.
const SCREEN_LINE_COUNT: usize = 23;
const MAX_LISTED_FILE_COUNT: usize = 3;
const MAX_DRAIN_LINE_COUNT: usize = 5;

/// Show the cluster's health, servers and data on one screen
#[derive(Args)]
#[command(
    after_help = "Examples:\n  stripefs status\n  stripefs status --list-files\n  stripefs --cluster ./cluster status --json"
)]
pub struct StatusArguments {
    /// Instead list every file that is damaged, or unreadable because servers are offline
    #[arg(long)]
    list_files: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

fn get_replica_role(replica: &MetadataReplicaStatus) -> &'static str {
    match (replica.is_leader, replica.is_voter) {
        (true, _) => "leader",
        (false, true) => "follower",
        (false, false) => "learner",
    }
}

pub fn convert_health(checks: &[HealthCheck]) -> Value {
    json!({"status": get_overall_severity(checks), "checks": checks})
}

fn convert_status(status: &ClusterStatus, checks: &[HealthCheck], damaged_files: &[NamedFile]) -> Value {
    let convert_replica = |replica: &MetadataReplicaStatus| {
        json!({
            // A string, because JSON parsers round integers above 2^53.
            "id": replica.id.to_string(),
            "address": replica.address,
            "role": get_replica_role(replica),
            "is_up": replica.is_reachable,
            "lag_entry_count": replica.lag,
        })
    };
    let convert_file = |file: &NamedFile| json!({"file": file.file, "path": file.get_json_path()});
    let data = &status.data;
    json!({
        "health": convert_health(checks),
        "metadata_replicas": status.metadata_replicas.iter().map(convert_replica).collect::<Vec<_>>(),
        "servers": status.servers.iter().map(convert_to_json).collect::<Vec<_>>(),
        "data": {
            "file_count": status.file_count,
            "object_count": data.object_count,
            "degraded_object_count": data.degraded_object_count,
            "retired_replica_count": data.retired_replica_count,
            "unavailable_file_count": data.unavailable_file_count,
            "needed_servers": data.needed_servers,
            "are_counts_outdated": data.are_counts_outdated,
            "damaged_file_count": data.damaged_file_count,
            "damaged_files": damaged_files.iter().map(convert_file).collect::<Vec<_>>(),
        },
        "migrations": {"running_count": data.running_migration_count, "queued_count": data.queued_migration_count, "is_paused": data.are_migrations_paused},
        "tier": status.tier.as_ref().map(|tier| json!({
            "location": tier.location,
            "archive": tier.archive.to_string(),
            "archived_file_count": tier.totals.archived_file_count,
            "released_file_count": tier.totals.released_file_count,
            "released_bytes": tier.totals.released_bytes,
        })),
        "session_count": status.session_count,
    })
}

/// Everything that `status` and the status page show, apart from single migrations.
pub struct Overview {
    pub status: ClusterStatus,
    pub nodes: Vec<NodeStatus>,
    pub damaged_files: Vec<NamedFile>,
    client_rate: Activity,
    target_reports: Vec<ReportTargets>,
    /// The next step of an upgrade that is not finalized.
    upgrade_step: Option<String>,
}

fn format_health(checks: &[HealthCheck]) -> Vec<String> {
    let details = checks.iter().flat_map(|HealthCheck { code, summary, action, .. }| {
        [format!("  {code}: {summary}"), format!("    next: {action}")]
    });
    [format!("health: {}", get_overall_severity(checks).get_name())].into_iter().chain(details).collect()
}

/// Lists all servers in `line_count` lines, or else those that need attention and the fullest ones.
fn format_server_table(mut servers: Vec<&ServerStatus>, line_count: usize) -> Vec<String> {
    let total_count = servers.len();
    if total_count >= line_count {
        servers.sort_by_cached_key(|server| {
            let is_healthy = server
                .targets
                .iter()
                .all(|target| target.health == DiskHealth::Healthy && target.slow_cause.is_none());
            let used_percent = Space::sum_servers([*server]).get_used_percent();
            let is_drained = get_state_name(server) == "drained";
            (is_drained, server.is_up, is_healthy, server.state == ServerState::Active, Reverse(used_percent))
        });
        servers.truncate(line_count.saturating_sub(2));
    }
    let (listed_count, mut lines) = (servers.len(), Vec::new());
    if listed_count > 0 {
        lines.extend(format_servers(servers).lines().map(String::from));
    }
    if (1..total_count).contains(&listed_count) {
        lines.push(format!("  and {} more; see `stripefs server list`", total_count - listed_count));
    }
    lines
}

impl Overview {
    pub async fn fetch(administration: &Administration) -> Result<Self> {
        let request = GetActivity { grouping: ActivityGrouping::User, order: ActivityOrder::Bytes, limit: 0 };
        let (status, nodes, activity) = tokio::try_join!(
            administration.get_status(),
            administration.call(ListNodes),
            administration.call(request)
        )?;
        let damaged_files = NamedFile::look_up_all(administration, status.data.damaged_files.clone()).await?;
        let target_reports = administration.call(ListTargetReports).await?;
        let upgrade_step = match administration.fetch_cluster_version().await?.is_current() {
            true => None,
            false => fetch_next_step(administration).await?,
        };
        Ok(Self {
            status,
            nodes,
            damaged_files,
            client_rate: activity.total_rate,
            target_reports,
            upgrade_step,
        })
    }

    fn find_oldest_unverified_data(&self) -> Option<UnverifiedData<'_>> {
        list_unverified_data(&self.status, &self.target_reports).into_iter().next()
    }

    fn compute_copy_rate(&self) -> u64 {
        self.nodes.iter().map(|node| node.compute_rate(|traffic| traffic.copied_bytes)).sum()
    }

    pub fn convert_to_json(&self) -> Value {
        let mut document = convert_status(
            &self.status,
            &list_health_checks(&self.status, &self.target_reports),
            &self.damaged_files,
        );
        document["space"] = json!(Space::sum_servers(&self.status.servers));
        document["drain"] =
            json!(DrainSummary::sum_servers(&self.status.servers).map(|sum| sum.convert_to_json()));
        document["oldest_unverified_data"] = json!(self.find_oldest_unverified_data().map(|data| json!({
            "server": data.server,
            "target": data.target,
            "age_seconds": data.age.as_secs(),
            "scrub_period_seconds": data.period.as_secs(),
        })));
        document["flash"] = json!(FlashSummary::sum_reports(&self.status, &self.target_reports));
        document["pending_upgrade_step"] = json!(self.upgrade_step);
        document["throughput"] = convert_rate(&self.client_rate);
        document["throughput"]["copied_bytes_per_second"] = self.compute_copy_rate().into();
        document
    }

    fn format_services(&self, servers: &[&ServerStatus]) -> [String; 2] {
        let replicas = &self.status.metadata_replicas;
        let leader = replicas.iter().find(|replica| replica.is_leader);
        let count_servers = |state| servers.iter().filter(|server| get_state_name(server) == state).count();
        let counts = ["draining", "drained"].map(|state| (count_servers(state), state));
        let counts =
            counts.iter().filter(|(count, _)| *count > 0).map(|(count, state)| format!(", {count} {state}"));
        let space = Space::sum_servers(servers.iter().copied());
        [
            format!(
                "metadata: {} of {} replicas up, leader {}",
                replicas.iter().filter(|replica| replica.is_reachable).count(),
                replicas.len(),
                leader.map_or_else(|| "unknown".into(), |replica| replica.address.to_string())
            ),
            format!(
                "storage: {} of {} servers up{}, {} stored with redundancy, {} available",
                servers.iter().filter(|server| server.is_up).count(),
                servers.len(),
                counts.collect::<String>(),
                format_size(space.stored_bytes),
                format_size(space.available_bytes),
            ),
        ]
    }

    fn format_data(&self) -> Vec<String> {
        let (status, data) = (&self.status, &self.status.data);
        let mut lines = vec![format!(
            "data: {} files, {} objects, {} degraded, {} replicas awaiting deletion{}",
            status.file_count,
            data.object_count,
            data.degraded_object_count,
            data.retired_replica_count,
            if data.are_counts_outdated { " (still counting)" } else { "" }
        )];
        let damaged_files = self.damaged_files.iter().take(MAX_LISTED_FILE_COUNT);
        lines.extend(damaged_files.map(|file| format!("  damaged: {}", file.format_path())));
        if let Some(count @ 1..) = data.damaged_file_count.checked_sub(MAX_LISTED_FILE_COUNT as u64) {
            lines.push(format!("  and {count} more; see `stripefs status --list-files`"));
        }
        // The upgrade's line takes its place on the screen.
        let oldest = self.find_oldest_unverified_data().filter(|_| self.upgrade_step.is_none());
        lines.extend(
            oldest.map(|data| format!("scrub: the oldest unverified data is on {}", data.format_text())),
        );
        lines.extend(FlashSummary::sum_reports(status, &self.target_reports).map(|sum| sum.format_text()));
        lines.extend(status.tier.iter().map(|TierStatus { location, totals, .. }| {
            format!(
                "archive: {} files archived, {} released ({}), in {}",
                totals.archived_file_count,
                totals.released_file_count,
                format_size(totals.released_bytes),
                escape_text(location)
            )
        }));
        lines.push(format!(
            "migrations: {} running, {} queued{}, copying {}/s",
            data.running_migration_count,
            data.queued_migration_count,
            if data.are_migrations_paused { ", all paused" } else { "" },
            format_size(self.compute_copy_rate())
        ));
        lines.extend(self.upgrade_step.iter().map(|step| format!("upgrade: not finalized; {step}")));
        lines.push(format!("clients: {}, {}", status.session_count, format_rate(&self.client_rate)));
        lines
    }

    /// The table of servers gets the lines that the rest leaves.
    fn format_text(&self) -> String {
        let servers: Vec<_> =
            self.status.servers.iter().filter(|server| server.state != ServerState::Removed).collect();
        let (mut lines, data_lines) =
            (format_health(&list_health_checks(&self.status, &self.target_reports)), self.format_data());
        lines.extend(self.format_services(&servers));
        let mut drain_lines = format_drains(&servers);
        if drain_lines.len() > MAX_DRAIN_LINE_COUNT {
            let omitted_count = drain_lines.drain(MAX_DRAIN_LINE_COUNT - 1..).count();
            drain_lines.push(format!("  and {omitted_count} more; see `stripefs server list`"));
        }
        lines.extend(drain_lines);
        lines.extend(format_server_table(
            servers,
            SCREEN_LINE_COUNT.saturating_sub(lines.len() + data_lines.len()),
        ));
        lines.extend(data_lines);
        lines.join("\n")
    }
}

impl StatusArguments {
    async fn print_unreadable_files(&self, administration: &Administration) -> Result<()> {
        for (cause, state) in
            [(UnreadableCause::Damaged, "damaged"), (UnreadableCause::Unavailable, "unavailable")]
        {
            let mut after = None;
            loop {
                let page =
                    retry_query(async || administration.call(ListUnreadableFiles { cause, after }).await)
                        .await?;
                for file in NamedFile::look_up_all(administration, page.files).await? {
                    if self.json {
                        print_json(&json!({"state": state, "file": file.file, "path": file.get_json_path()}))
                    } else {
                        print_line(format_args!("{state}: {}", file.format_path()))
                    }?;
                }
                after = page.next;
                if after.is_none() {
                    break;
                }
            }
        }
        Ok(())
    }

    pub async fn run_command(self, selector: &ClusterSelector) -> Result<()> {
        let administration = selector.connect_administration().await?;
        if self.list_files {
            return self.print_unreadable_files(&administration).await;
        }
        match Overview::fetch(&administration).await {
            Ok(overview) if self.json => print_json(&overview.convert_to_json()),
            Ok(overview) => print_line(overview.format_text()),
            Err(error) if error.downcast_ref().is_some_and(stripefs_client::Error::is_retryable) => {
                let checks = [describe_metadata_outage(error.to_string())];
                if self.json {
                    print_json(&json!({"health": convert_health(&checks)}))
                } else {
                    print_line(format_health(&checks).join("\n"))
                }?;
                bail!("no metadata leader answered");
            }
            Err(error) => Err(error),
        }
    }
}

#[cfg(test)]
mod tests {
    use stripefs_layout::FileId;

    use super::*;
    use stripefs_node::monitoring::testing::create_status;

    #[test]
    fn any_number_of_servers_fits_one_screen_and_problems_come_first() {
        let server_counts = [3, 16, 17, 18, 19, 400];
        for (server_count, is_finalized) in
            server_counts.iter().flat_map(|count| [(*count, false), (*count, true)])
        {
            let mut overview = Overview {
                status: create_status(server_count),
                nodes: Vec::new(),
                damaged_files: Vec::new(),
                client_rate: Activity::default(),
                upgrade_step: Some("run `stripefs upgrade finalize`".into()),
                target_reports: vec![ReportTargets {
                    server: Default::default(),
                    period: std::time::Duration::MAX,
                    unverified_ages: vec![Default::default()],
                    flash: vec![Default::default()],
                }],
            };
            if is_finalized {
                overview.upgrade_step = None;
            }
            assert!(overview.format_text().lines().count() <= SCREEN_LINE_COUNT);

            let status = &mut overview.status;
            status.servers.iter_mut().skip(2).step_by(2).for_each(|server| server.is_up = false);
            status.servers[1].targets[0].health = DiskHealth::Stalled;
            status.data.degraded_object_count = 1;
            status.data.damaged_file_count = 100;
            overview.damaged_files = (0..100).map(|id| NamedFile { file: FileId(id), path: None }).collect();
            let text = overview.format_text();
            assert!(text.lines().count() <= SCREEN_LINE_COUNT && text.contains("down, active"), "{text}");
        }
    }
}
