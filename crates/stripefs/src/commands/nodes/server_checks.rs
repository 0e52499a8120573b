//! `stripefs server ok-to-stop` and `stripefs server safe-to-destroy`.

use std::collections::BTreeMap;

use anyhow::Result;
use clap::Args;
use serde_json::json;
use stripefs_cli_common::connection::{ClusterSelector, retry_query};
use stripefs_cli_common::named_file::NamedFile;
use stripefs_cli_common::server_list::select_servers;
use stripefs_client::{Administration, Error};
use stripefs_layout::ServerId;
use stripefs_node::monitoring::servers::count_replicas;
use stripefs_protocol::metadata::{
    CheckCursor, CheckServerStop, CheckTarget, GetRestoreRetention, MetadataError, RestoreRetention,
    ServerState, ServerStatus, StopBlocker,
};
use stripefs_terminal::output::{escape_text, print_json, print_line};

use crate::commands::AlreadyReported;

const MAX_REPORTED_FILE_COUNT: usize = 10;

#[derive(Args)]
pub struct CheckArguments {
    /// Print JSON
    #[arg(long)]
    json: bool,
    /// A name, a host list such as s[4-7], or IDs such as 1,4-7
    #[arg(required = true, value_name = "SERVER")]
    servers: Vec<String>,
}

/// Describes the first files that a stop of `servers` would make unavailable for a selected reason.
pub async fn list_stop_blockers(
    administration: &Administration,
    servers: Vec<ServerId>,
    is_selected: fn(StopBlocker) -> bool,
) -> Result<Vec<String>> {
    let mut request = CheckServerStop { servers, after: None };
    let mut blockers = BTreeMap::new();
    while blockers.len() < MAX_REPORTED_FILE_COUNT {
        let page = administration.call(request.clone()).await?;
        let selected = page.blockers.into_iter().filter(|&(_, blocker)| is_selected(blocker));
        blockers.extend(selected.take(MAX_REPORTED_FILE_COUNT - blockers.len()));
        request.after = page.next;
        if request.after.is_none() {
            break;
        }
    }
    let files = NamedFile::look_up_all(administration, blockers.keys().copied().collect()).await?;
    Ok(files
        .iter()
        .zip(blockers.values())
        .map(|(file, blocker)| format!("{}: {blocker}", file.format_path()))
        .collect())
}

/// Returns whether the metadata leader has the previous release, which lacks the request.
pub fn is_unknown_request(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::Metadata(MetadataError::InvalidRequest(_))))
}

async fn may_have_retained_replica(
    administration: &Administration,
    server: &ServerStatus,
    retention: &RestoreRetention,
) -> Result<bool> {
    for target in &server.targets {
        let mut next = Some(CheckCursor::Stored { after: None });
        while let Some(cursor @ CheckCursor::Stored { .. }) = next {
            let request = CheckTarget { target: target.id, cursor, repairs: false };
            match retry_query(async || administration.call(request.clone()).await).await? {
                Ok(page)
                    if page.inconsistencies.iter().any(|finding| retention.includes_finding(finding)) =>
                {
                    return Ok(true);
                }
                Ok(page) => next = page.next,
                Err(_) if target.usage.replica_count > 0 => return Ok(true),
                Err(_) => next = None,
            }
        }
    }
    Ok(false)
}

/// Describes those of `servers` that a repeated metadata restore may need. One that is up and has files is refused anyway.
pub async fn list_restore_blockers(
    administration: &Administration,
    servers: &[&ServerStatus],
) -> Result<Vec<String>> {
    let servers = servers.iter().filter(|server| count_replicas(server) == 0 || !server.is_up);
    let retention = match retry_query(async || administration.call(GetRestoreRetention).await).await {
        Err(error) if is_unknown_request(&error) => {
            let doubtful_servers = servers.filter(|server| {
                !server.is_up || server.targets.iter().any(|target| target.usage.replica_count > 0)
            });
            return Ok(Vec::from_iter(doubtful_servers.map(|server| format!(
                "{} is down or stores replicas, and a metadata leader of the previous release cannot tell whether a repeated metadata restore needs them; upgrade the metadata replicas first",
                escape_text(&server.name)
            ))));
        }
        result => result?,
    };
    let (Some(retention), mut reasons) = (retention, Vec::new()) else { return Ok(Vec::new()) };
    for server in servers {
        if retention.absent_servers.contains(&server.id)
            || may_have_retained_replica(administration, server, &retention).await?
        {
            reasons.push(format!(
                "{} may have data that a repetition of the metadata restore needs; keep its disks until that has run, or give the data up with `stripefs fsck --repair --discard-retained`",
                escape_text(&server.name)
            ));
        }
    }
    Ok(reasons)
}

impl CheckArguments {
    fn print_verdict(&self, verdict: &str, reasons: &[String]) -> Result<()> {
        if self.json {
            print_json(&json!({"is_safe": reasons.is_empty(), "reasons": reasons}))?;
        } else {
            print_line(format_args!("{}{verdict}", if reasons.is_empty() { "" } else { "not " }))?;
            reasons.iter().try_for_each(|reason| print_line(format_args!("  {reason}")))?;
        }
        if reasons.is_empty() { Ok(()) } else { Err(AlreadyReported.into()) }
    }

    pub async fn check_stop(self, selector: &ClusterSelector) -> Result<()> {
        let administration = selector.connect_administration().await?;
        let status = administration.get_status().await?;
        let servers =
            select_servers(&status.servers, &self.servers)?.iter().map(|server| server.id).collect();
        let reasons = list_stop_blockers(&administration, servers, |_| true).await?;
        self.print_verdict("ok to stop", &reasons)
    }

    pub async fn check_destruction(self, selector: &ClusterSelector) -> Result<()> {
        let administration = selector.connect_administration().await?;
        let status = administration.get_status().await?;
        let servers = select_servers(&status.servers, &self.servers)?;
        let restore_blockers = list_restore_blockers(&administration, &servers).await?;
        let reasons = servers.into_iter().filter_map(|server| {
            let name = escape_text(&server.name);
            match (count_replicas(server), server.state) {
                (0, ServerState::Active) => {
                    Some(format!("{name} may get new replicas at any time; drain it first"))
                }
                (0, _) => None,
                (count, _) => Some(format!("{name} holds {count} replicas that files depend on")),
            }
        });
        self.print_verdict("safe to destroy", &Vec::from_iter(reasons.chain(restore_blockers)))
    }
}
