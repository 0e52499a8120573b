//! Follows drains and migrations.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use stripefs_client::Administration;
use stripefs_layout::{MigrationId, ServerId};
use stripefs_node::monitoring::drains::DrainSummary;
use stripefs_node::monitoring::servers::count_replicas;
use stripefs_protocol::metadata::{GetMigrations, MigrationReport, ServerState, ServerStatus};
use stripefs_terminal::output::{escape_text, print_diagnostic};

use crate::connection::retry_query;

const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Returns once no layout references the draining `servers`. Fails if the drain is cancelled.
pub async fn wait_for_drain(
    administration: &Administration,
    servers: &[ServerId],
    mut report_progress: impl FnMut(&DrainSummary, &[&ServerStatus]),
) -> Result<()> {
    let mut reported_blockers = BTreeSet::new();
    loop {
        let status = retry_query(async || administration.get_status().await).await?;
        let draining: Vec<_> = status.servers.iter().filter(|server| servers.contains(&server.id)).collect();
        for server in &draining {
            let name = escape_text(&server.name);
            ensure!(server.state != ServerState::Active, "the drain of {name} was cancelled");
            if let Some(blocker) = &server.drain_blocker
                && reported_blockers.insert((server.id, blocker.clone()))
            {
                print_diagnostic(format_args!(
                    "stripefs: the drain of {name} is waiting: {}",
                    escape_text(blocker)
                ));
            }
        }
        if draining.iter().all(|server| count_replicas(server) == 0) {
            return Ok(());
        }
        if let Some(total) = DrainSummary::sum_servers(draining.iter().copied()) {
            report_progress(&total, &draining);
        }
        tokio::time::sleep(DRAIN_POLL_INTERVAL).await;
    }
}

/// Outlasts an outage of the metadata service. With `waits`, waits up to a second for the first of `ids`.
pub async fn fetch_reports(
    administration: &Administration,
    ids: Vec<MigrationId>,
    waits: bool,
) -> Result<Vec<MigrationReport>> {
    retry_query(async || administration.call(GetMigrations { ids: ids.clone(), waits }).await).await
}
