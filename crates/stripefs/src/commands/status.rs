//! `stripefs status`.

use anyhow::{Result, bail};
use clap::Args;
use serde_json::{Value, json};
use stripefs_client::Administration;
use stripefs_layout::FileId;
use stripefs_protocol::metadata::{ClusterStatus, GetPaths, MetadataReplicaStatus, ServerState, TierStatus};

use super::connection::ClusterSelector;
use super::health::{HealthCheck, describe_metadata_outage, get_overall_severity, list_health_checks};
use super::server_list::{convert_to_json, format_servers, sum_targets};
use crate::output::{escape_text, format_table, print_json, print_line};
use crate::size::format_size;

/// Keeps the status on one screen.
const MAX_LISTED_SERVER_COUNT: usize = 16;

/// Show the cluster's health, servers and data on one screen
#[derive(Args)]
#[command(after_help = "Examples:\n  stripefs status\n  stripefs --cluster ./cluster status --json")]
pub struct StatusArguments {
    /// Print JSON
    #[arg(long)]
    json: bool,
}

/// A file with one of its paths, unless it is unlinked.
pub struct NamedFile {
    pub file: FileId,
    path: Option<bytes::Bytes>,
}

impl NamedFile {
    pub async fn look_up_all(administration: &Administration, files: Vec<FileId>) -> Result<Vec<Self>> {
        let paths = administration.call(GetPaths { files: files.clone() }).await?;
        Ok(files.into_iter().zip(paths).map(|(file, path)| Self { file, path }).collect())
    }

    pub fn format_path(&self) -> String {
        self.path.as_ref().map_or_else(|| format!("(unlinked file {})", self.file), escape_text)
    }

    pub fn get_json_path(&self) -> Value {
        json!(self.path.as_deref().map(String::from_utf8_lossy))
    }
}

fn get_replica_role(replica: &MetadataReplicaStatus) -> &'static str {
    match (replica.is_leader, replica.is_voter) {
        (true, _) => "leader",
        (false, true) => "follower",
        (false, false) => "learner",
    }
}

fn convert_health(checks: &[HealthCheck]) -> Value {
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
            "lag": replica.lag,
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

fn print_health(checks: &[HealthCheck]) -> Result<()> {
    print_line(format!("health: {:?}", get_overall_severity(checks)).to_lowercase())?;
    checks.iter().try_for_each(|HealthCheck { code, summary, action, .. }| {
        print_line(format_args!("  {code}: {summary}\n    next: {action}"))
    })
}

fn print_status(status: &ClusterStatus, checks: &[HealthCheck], damaged_files: &[NamedFile]) -> Result<()> {
    print_health(checks)?;
    let replicas = &status.metadata_replicas;
    let up_count = replicas.iter().filter(|replica| replica.is_reachable).count();
    print_line(format_args!("metadata: {up_count} of {} replicas up", replicas.len()))?;
    let format_replica = |replica: &MetadataReplicaStatus| {
        let state =
            format!("{}, {}", if replica.is_reachable { "up" } else { "down" }, get_replica_role(replica));
        [replica.id.to_string(), replica.address.to_string(), state, replica.lag.to_string()]
    };
    print_line(format_table(["ID", "ADDRESS", "STATE", "LAG"], replicas.iter().map(format_replica)))?;

    let mut servers: Vec<_> =
        status.servers.iter().filter(|server| server.state != ServerState::Removed).collect();
    let up_servers = || servers.iter().filter(|server| server.is_up);
    print_line(format_args!(
        "storage: {} of {} servers up, {} stored in all copies, {} available",
        up_servers().count(),
        servers.len(),
        format_size(
            servers.iter().map(|server| sum_targets(server, |target| target.usage.stored_bytes)).sum()
        ),
        format_size(
            up_servers().map(|server| sum_targets(server, |target| target.usage.available_bytes)).sum()
        ),
    ))?;
    let omitted_count = servers.len().saturating_sub(MAX_LISTED_SERVER_COUNT);
    if omitted_count > 0 {
        servers.sort_by_key(|server| (server.is_up, server.state == ServerState::Active));
    }
    print_line(format_servers(servers.into_iter().take(MAX_LISTED_SERVER_COUNT)))?;
    if omitted_count > 0 {
        print_line(format_args!("  and {omitted_count} more; see `stripefs server list`"))?;
    }

    let data = &status.data;
    print_line(format_args!(
        "data: {} files, {} objects, {} degraded, {} replicas awaiting deletion",
        status.file_count, data.object_count, data.degraded_object_count, data.retired_replica_count
    ))?;
    damaged_files
        .iter()
        .try_for_each(|file| print_line(format_args!("  damaged: {}", file.format_path())))?;
    if let Some(TierStatus { location, totals, .. }) = &status.tier {
        print_line(format_args!(
            "archive: {} files archived, {} released ({}), in {}",
            totals.archived_file_count,
            totals.released_file_count,
            format_size(totals.released_bytes),
            escape_text(location)
        ))?;
    }
    print_line(format_args!(
        "migrations: {} running, {} queued{}\nclients: {}",
        data.running_migration_count,
        data.queued_migration_count,
        if data.are_migrations_paused { ", all paused" } else { "" },
        status.session_count
    ))
}

impl StatusArguments {
    pub async fn run(self, selector: &ClusterSelector) -> Result<()> {
        let administration = selector.connect_client().await?.get_administration();
        let status = match administration.get_status().await {
            Err(error) if error.is_retryable() => {
                let checks = [describe_metadata_outage(error.to_string())];
                if self.json {
                    print_json(&json!({"health": convert_health(&checks)}))
                } else {
                    print_health(&checks)
                }?;
                bail!("no metadata leader answered");
            }
            result => result?,
        };
        let checks = list_health_checks(&status);
        let damaged_files =
            NamedFile::look_up_all(&administration, status.data.damaged_files.clone()).await?;
        if self.json {
            print_json(&convert_status(&status, &checks, &damaged_files))
        } else {
            print_status(&status, &checks, &damaged_files)
        }
    }
}
