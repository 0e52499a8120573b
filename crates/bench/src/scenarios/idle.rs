//! Measures what clients cost while they hold a file open and do nothing.

use std::sync::atomic::Ordering;

use anyhow::Result;

use super::open::{Holder, create_shared_file};
use crate::part::Part;

/// Returns the requests that `holders` have sent to the metadata service, and to storage servers.
fn count_requests(holders: &[Holder]) -> [u64; 2] {
    holders.iter().map(|holder| holder.client.get_counters()).fold([0, 0], |[metadata, storage], counters| {
        [
            metadata + counters.metadata_count.load(Ordering::Relaxed),
            storage + counters.storage_count.load(Ordering::Relaxed),
        ]
    })
}

pub async fn run_idle(part: &mut Part) -> Result<()> {
    let _file = create_shared_file(part).await?;
    let holders = part.run_tasks(part.start_clients()?, Holder::open).await?;
    part.end_phase("open").await?;
    let counts_before = count_requests(&holders);
    tokio::time::sleep(part.get_duration()).await;
    let counts = count_requests(&holders);
    let connection_count = holders.iter().map(|holder| holder.client.get_connection_count()).max();
    part.end_phase("idle").await?;

    let client_seconds = (part.settings.client_count * part.settings.duration) as f64;
    for (index, service) in ["metadata", "storage"].into_iter().enumerate() {
        let total: u64 = part.exchange_values(counts[index] - counts_before[index]).await?.iter().sum();
        part.add_figure(format!("{service}_requests_per_client_per_second"), total as f64 / client_seconds);
    }
    let connection_count = part.exchange_values(connection_count).await?.into_iter().flatten().max();
    part.add_figure("max_connections_per_client", connection_count.unwrap_or(0) as f64);
    part.run_tasks(holders, Holder::close).await?;
    part.end_phase("close").await.map(drop)
}
