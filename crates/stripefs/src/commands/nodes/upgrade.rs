//! `stripefs upgrade`.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use clap::Subcommand;
use serde_json::{Value, json};
use stripefs_cli_common::connection::ClusterSelector;
use stripefs_client::Administration;
use stripefs_layout::ClusterVersion;
use stripefs_protocol::metadata::{
    ClientVersion, FinalizeUpgrade, GetUpgradeStatus, NodeVersion, UpgradeStatus,
};
use stripefs_terminal::output::{escape_text, format_table, print_json, print_line};

use crate::commands::inspection::client::format_client;

const MAX_NAMED_COUNT: usize = 8;

#[derive(Subcommand)]
pub enum UpgradeCommand {
    /// Show the version of each node and client, and what blocks the next step
    #[command(after_help = "Examples:\n  stripefs upgrade status\n  stripefs upgrade status --json")]
    Status {
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Raise the cluster's version once all servers run this release; no server can go back afterwards
    ///
    /// Mounts of the previous release keep working.
    Finalize,
}

fn format_node(node: &NodeVersion) -> String {
    match &node.server_name {
        Some(name) => format!("storage server {}", escape_text(name)),
        None => format!("metadata replica {}", node.address),
    }
}

fn format_version(version: Option<ClusterVersion>) -> String {
    version.map_or_else(|| "unknown".into(), |version| version.to_string())
}

fn format_names(names: &[String]) -> String {
    match names.split_at_checked(MAX_NAMED_COUNT) {
        Some((first, rest)) if !rest.is_empty() => format!("{} and {} more", first.join(", "), rest.len()),
        _ => names.join(", "),
    }
}

/// Returns `None` if the upgrade is complete.
fn describe_next_step(status: &UpgradeStatus) -> Option<String> {
    let target_version = status.get_target_version();
    let mut steps = BTreeMap::<_, Vec<_>>::new();
    for node in status.nodes.iter().filter(|node| node.version < Some(target_version)) {
        let step = if node.version.is_some() { "upgrade" } else { "start with this release, or remove:" };
        steps.entry(step).or_default().push(format_node(node));
    }
    if steps.is_empty() && !status.is_finalized() {
        return Some("run `stripefs upgrade finalize`".into());
    }
    let is_outdated =
        |client: &&ClientVersion| client.version.is_some_and(|version| version < target_version);
    if steps.is_empty() {
        for client in status.clients.iter().filter(is_outdated) {
            let name = escape_text(format_client(&client.description));
            steps.entry("before the next release, upgrade the clients").or_default().push(name);
        }
    }
    let steps: Vec<_> = steps.iter().map(|(step, names)| format!("{step} {}", format_names(names))).collect();
    (!steps.is_empty()).then(|| steps.join("; "))
}

pub async fn fetch_next_step(administration: &Administration) -> Result<Option<String>> {
    Ok(describe_next_step(&administration.call(GetUpgradeStatus).await?))
}

fn convert_status(status: &UpgradeStatus) -> Value {
    let convert_node = |node: &NodeVersion| {
        let kind = if node.server_name.is_some() { "storage" } else { "metadata" };
        json!({"kind": kind, "name": node.server_name, "address": node.address, "version": node.version})
    };
    let convert_client = |ClientVersion { session, description, version }: &ClientVersion| json!({"session": session, "host_name": description.host_name, "mount_point": description.mount_point, "pid": description.pid, "version": version});
    json!({
        "cluster_version": status.committed_version,
        "leader_version": status.leader_version,
        "is_finalized": status.is_finalized(),
        "next_step": describe_next_step(status),
        "nodes": status.nodes.iter().map(convert_node).collect::<Vec<_>>(),
        "blocking_nodes": status.list_blocking_nodes().map(convert_node).collect::<Vec<_>>(),
        "clients": status.clients.iter().map(convert_client).collect::<Vec<_>>(),
    })
}

fn print_status(status: &UpgradeStatus) -> Result<()> {
    let nodes = status.nodes.iter().map(|node| [format_node(node), format_version(node.version)]);
    let clients = status.clients.iter().map(|client| {
        let name = format!("client {} {}", client.session, escape_text(format_client(&client.description)));
        [name, format_version(client.version)]
    });
    print_line(format_table(["NODE", "VERSION"], nodes.chain(clients)))?;
    let version = status.committed_version;
    let state = if status.is_finalized() { "finalized" } else { "not finalized" };
    print_line(format_args!("cluster version: {version} ({state})"))?;
    describe_next_step(status).map_or(Ok(()), |step| print_line(format_args!("next: {step}")))
}

async fn finalize_upgrade(administration: &Administration) -> Result<()> {
    match administration.call(FinalizeUpgrade).await? {
        status if status.is_finalized() => {
            print_line(format_args!("the cluster has version {}", status.committed_version))
        }
        status => bail!("cannot finalize yet; {}", describe_next_step(&status).unwrap_or_default()),
    }
}

impl UpgradeCommand {
    pub async fn run_command(self, selector: &ClusterSelector) -> Result<()> {
        let administration = selector.connect_administration().await?;
        let Self::Status { json } = self else { return finalize_upgrade(&administration).await };
        let status = administration.call(GetUpgradeStatus).await?;
        if json { print_json(&convert_status(&status)) } else { print_status(&status) }
    }
}
