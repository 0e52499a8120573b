//! The metrics of each kind of node. No label grows with the number of files, users, jobs or clients.

use rustix::process::{Resource, getrlimit};
use stripefs_client::Client;
use stripefs_fuse::RequestMetrics;
use stripefs_metadata::MetadataService;
use stripefs_protocol::metadata::{DiskHealth, TargetUsage};
use stripefs_storage::StorageServer;

use super::cluster_events::fetch_leader_status;
use super::cluster_metrics::add_cluster_metrics;
use super::flash::add_flash_metrics;
use super::logging::LogCounters;
use super::process::measure_process;
use super::scrape::Scrape;
use crate::kind::NodeKind;

#[rustfmt::skip]
pub(super) async fn add_process_metrics(scrape: &Scrape, kind: NodeKind, log_counters: &LogCounters) {
    let kind = match kind {
        NodeKind::Metadata => "metadata",
        NodeKind::Storage => "storage",
        NodeKind::Mount => "mount",
    };
    let (process, version) = (measure_process().await, env!("CARGO_PKG_VERSION"));
    scrape.add_gauges("stripefs_node_info", "Always 1.", ["kind", "version"], [([kind, version], 1)]);
    scrape.add_counter("process_cpu_seconds_total", "User and system CPU time.", process.cpu_time.as_secs_f64());
    scrape.add_gauge("process_resident_memory_bytes", "Resident memory.", process.resident_bytes);
    scrape.add_gauge("process_open_fds", "Open file descriptors.", process.descriptor_count);
    let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    scrape.add_gauge("process_max_fds", "The limit of open file descriptors.", descriptor_limit);

    let network = process.network;
    scrape.add_gauge("stripefs_network_connections", "Connections to and from other nodes.", network.connection_count);
    let bytes = [(["sent"], network.sent_bytes as f64), (["received"], network.received_bytes as f64)];
    scrape.add_counters("stripefs_network_bytes_total", "Bytes exchanged with other nodes.", ["direction"], bytes);
    let messages = [(["sent"], network.sent_message_count as f64), (["received"], network.received_message_count as f64)];
    scrape.add_counters("stripefs_network_messages_total", "Messages exchanged with other nodes.", ["direction"], messages);
    let events = log_counters.list_counts().map(|(level, count)| ([level], count as f64));
    scrape.add_counters("stripefs_log_events_total", "Log events, including suppressed ones.", ["level"], events);
}

#[rustfmt::skip]
pub async fn add_metadata_metrics(scrape: &Scrape, service: &MetadataService) {
    let status = fetch_leader_status(service).await;
    scrape.add_gauge("stripefs_metadata_leader", "1 if a quorum confirms that this replica leads.", status.is_some().into());
    status.iter().for_each(|(status, target_reports)| add_cluster_metrics(scrape, status, target_reports));
}

#[rustfmt::skip]
pub fn add_storage_metrics(scrape: &Scrape, server: &StorageServer) {
    let traffic = server.get_traffic();
    let bytes = [("read", traffic.read_bytes), ("write", traffic.written_bytes), ("copy", traffic.copied_bytes)];
    let bytes = bytes.map(|(operation, count)| ([operation], count as f64));
    scrape.add_counters("stripefs_storage_bytes_total", "File data read, written, and stored by background copies.", ["operation"], bytes);
    let counts = [(["read"], traffic.read_count as f64), (["write"], traffic.write_count as f64)];
    scrape.add_counters("stripefs_storage_requests_total", "Reads and writes of programs.", ["operation"], counts);
    let times = [(["read"], traffic.read_time.as_secs_f64()), (["write"], traffic.write_time.as_secs_f64())];
    scrape.add_counters("stripefs_storage_request_seconds_total", "The time that they waited for the disks.", ["operation"], times);
    let queues: Vec<_> = server.list_queues()
        .flat_map(|(id, usages)| ["write", "read"].map(|operation| [id.to_string(), operation.into()]).into_iter().zip(usages))
        .collect();
    let sizes = queues.iter().map(|(labels, usage)| (labels.clone(), usage.queued_bytes));
    scrape.add_gauges("stripefs_target_queued_bytes", "File data that waits for the disk's credit.", ["target", "operation"], sizes);
    let ages = queues.iter().map(|(labels, usage)| (labels.clone(), usage.queue_age.as_millis() as u64));
    scrape.add_gauges("stripefs_target_queue_age_milliseconds", "How long the oldest of it has waited.", ["target", "operation"], ages);

    let targets: Vec<_> = server.list_stores().map(|(id, store)| (id, store.get_usage(), store.get_health())).collect();
    let add_target_gauges = |name, help, get_value: fn(&TargetUsage, DiskHealth) -> u64| {
        let series = targets.iter().map(|(id, usage, health)| ([id.to_string()], get_value(usage, *health)));
        scrape.add_gauges(name, help, ["target"], series);
    };
    add_target_gauges("stripefs_target_capacity_bytes", "The target's size.", |usage, _| usage.capacity_bytes);
    add_target_gauges("stripefs_target_available_bytes", "What new writes may use.", |usage, _| usage.available_bytes);
    add_target_gauges("stripefs_target_stored_bytes", "Live file data.", |usage, _| usage.stored_bytes);
    add_target_gauges("stripefs_target_healthy", "0 if the disk has stalled or failed.", |_, health| (health == DiskHealth::Healthy).into());
    add_flash_metrics(scrape, server);
    let report = server.get_target_report();
    let ages = report.unverified_ages.iter().map(|(id, age)| ([id.to_string()], age.as_secs()));
    scrape.add_gauges("stripefs_target_unverified_age_seconds", "The longest time since any byte was written or scrubbed.", ["target"], ages);
    scrape.add_gauge("stripefs_storage_scrub_period_seconds", "The limit of that age.", report.period.as_secs());
}

#[rustfmt::skip]
pub fn add_mount_metrics(scrape: &Scrape, client: &Client, requests: RequestMetrics) {
    scrape.add_collector(requests.durations);
    scrape.add_collector(requests.running_count);
    let activity = client.get_total_activity();
    let bytes = [(["read"], activity.read_bytes as f64), (["write"], activity.written_bytes as f64)];
    scrape.add_counters("stripefs_mount_bytes_total", "File data that programs have read and written.", ["operation"], bytes);
    let (credits, usage) = (client.get_send_credits(), client.get_send_credits().get_usage());
    scrape.add_gauge("stripefs_mount_queued_bytes", "File data that waits for a server's credit.", usage.queued_bytes);
    scrape.add_gauge("stripefs_mount_queue_age_milliseconds", "How long the oldest of it has waited.", usage.queue_age.as_millis() as u64);
    scrape.add_counter("stripefs_mount_hedges_total", "Late fragments that were sent to another shard.", credits.get_hedge_count() as f64);
    scrape.add_counter("stripefs_mount_resent_bytes_total", "File data that hedges and retries of inline writes have sent again.", credits.get_resent_bytes() as f64);
    scrape.add_gauge("stripefs_mount_lease_valid", "1 while the mount's session has a lease.", client.has_lease().into());
}
