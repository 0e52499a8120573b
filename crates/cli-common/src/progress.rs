//! Follows drains and migrations.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use stripefs_client::Administration;
use stripefs_layout::{MigrationId, ServerId};
use stripefs_node::monitoring::servers::count_replicas;
use stripefs_protocol::metadata::{GetMigrations, MigrationReport, ServerState};
use stripefs_terminal::output::{escape_text, print_diagnostic};

use crate::connection::retry_query;

const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Returns once no layout references the draining `servers`. Fails if the drain is cancelled.
pub async fn wait_for_drain(
    administration: &Administration,
    servers: &[ServerId],
    mut report_remainder: impl FnMut(u64),
) -> Result<()> {
    let mut reported_blockers = BTreeSet::new();
    loop {
        let status = retry_query(async || administration.get_status().await).await?;
        let mut remaining_count = 0;
        for server in status.servers.iter().filter(|server| servers.contains(&server.id)) {
            let name = escape_text(&server.name);
            ensure!(server.state != ServerState::Active, "the drain of {name} was cancelled");
            remaining_count += count_replicas(server);
            if let Some(blocker) = &server.drain_blocker
                && reported_blockers.insert((server.id, blocker.clone()))
            {
                print_diagnostic(format_args!(
                    "stripefs: the drain of {name} is waiting: {}",
                    escape_text(blocker)
                ));
            }
        }
        if remaining_count == 0 {
            return Ok(());
        }
        report_remainder(remaining_count);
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
