//! Measures this process, and reports a server's totals to the metadata leader.

use std::fs;
use std::net::SocketAddr;

use rustix::time::{ClockId, clock_gettime};
use stripefs_protocol::metadata::{ProcessUsage, REPORT_INTERVAL, ReportNode};
use stripefs_rpc::{MetadataClient, get_network_usage};
use stripefs_runtime::Runtime;
use stripefs_storage::StorageServer;

fn read_resident_bytes() -> Option<u64> {
    let page_count: u64 = fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(page_count * rustix::param::page_size() as u64)
}

pub(super) async fn measure_process() -> ProcessUsage {
    // Listing 10,000 descriptors takes milliseconds.
    let measurement = tokio::task::spawn_blocking(|| ProcessUsage {
        cpu_time: clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default(),
        resident_bytes: read_resident_bytes().unwrap_or(0),
        descriptor_count: fs::read_dir("/proc/self/fd").map_or(0, |entries| entries.count() as u64),
        network: get_network_usage(),
    });
    measurement.await.unwrap_or_default()
}

/// Runs until it is dropped. A metadata replica has no `server`.
pub async fn send_node_reports(
    runtime: Runtime,
    metadata: MetadataClient,
    (name, address): (String, SocketAddr),
    server: Option<std::sync::Arc<StorageServer>>,
) {
    loop {
        let interval = runtime.sleep(REPORT_INTERVAL);
        let report = ReportNode {
            name: name.clone(),
            address,
            server: server.as_ref().map(|server| server.get_id()),
            process: measure_process().await,
            time: runtime.get_boot_time(),
            traffic: server.as_ref().map(|server| server.get_traffic()).unwrap_or_default(),
        };
        if let Err(error) = metadata.call(report, Some(REPORT_INTERVAL / 2)).await {
            tracing::debug!(%error, "cannot report the node's load");
        }
        if let Some(server) = &server
            && let Err(error) = metadata.call(server.get_target_report(), Some(REPORT_INTERVAL / 2)).await
        {
            tracing::debug!(%error, "cannot report the state of the targets");
        }
        interval.await;
    }
}
