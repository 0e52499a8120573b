//! The metrics of the whole cluster, which only the metadata leader exports.

use stripefs_protocol::metadata::{ClusterStatus, DrainProgress, ServerState, ServerStatus};
use stripefs_protocol::verification::ReportTargets;

use super::health::evaluate_health_checks;
use super::scrape::Scrape;
use super::servers::{count_replicas, get_state_name, is_server_needed, sum_targets};

fn get_progress(server: &ServerStatus) -> DrainProgress {
    server.drain_progress.unwrap_or_default()
}

#[rustfmt::skip]
pub(super) fn add_cluster_metrics(scrape: &Scrape, status: &ClusterStatus, target_reports: &[ReportTargets]) {
    let checks = evaluate_health_checks(status, target_reports);
    let checks = checks.iter().map(|check| ([check.code, check.severity.get_name()], check.is_failing().into()));
    scrape.add_gauges("stripefs_health_check_failing", "1 while `stripefs status` shows the code.", ["code", "level"], checks);

    let data = &status.data;
    scrape.add_gauge("stripefs_cluster_files", "Files and directories.", status.file_count);
    scrape.add_gauge("stripefs_cluster_sessions", "Clients with a session.", status.session_count);
    scrape.add_gauge("stripefs_cluster_objects", "Stripe objects.", data.object_count);
    scrape.add_gauge("stripefs_cluster_degraded_objects", "Objects that lack a complete copy.", data.degraded_object_count);
    scrape.add_gauge("stripefs_cluster_retired_replicas", "Replicas that await deletion.", data.retired_replica_count);
    let migrations = [(["running"], data.running_migration_count), (["queued"], data.queued_migration_count)];
    scrape.add_gauges("stripefs_cluster_migrations", "Unfinished migrations.", ["state"], migrations);
    scrape.add_gauge("stripefs_cluster_migrations_paused", "1 after `migration pause --all`.", data.are_migrations_paused.into());
    let lags = status.metadata_replicas.iter().map(|replica| ([replica.address.to_string()], replica.lag));
    scrape.add_gauges("stripefs_metadata_replica_lag_entries", "Log entries that a replica lacks.", ["replica"], lags);

    let servers = || status.servers.iter().filter(|server| server.state != ServerState::Removed);
    let count_servers = |state| servers().filter(|server| get_state_name(server) == state).count() as u64;
    let counts = ["active", "draining", "drained"].map(|state| ([state], count_servers(state)));
    scrape.add_gauges("stripefs_cluster_servers", "Storage servers that are not removed.", ["state"], counts);
    let add_server_gauges = |name, help, get_value: fn(&ServerStatus) -> u64| {
        let series = servers().map(|server| ([&server.name, server.pool.as_deref().unwrap_or_default()], get_value(server)));
        scrape.add_gauges(name, help, ["server", "pool"], series);
    };
    add_server_gauges("stripefs_server_up", "1 while its heartbeats arrive.", |server| server.is_up.into());
    add_server_gauges("stripefs_server_draining", "1 from `server drain` on.", |server| (server.state == ServerState::Draining).into());
    add_server_gauges("stripefs_server_drain_size_bytes", "What its drain has had to move.", |server| get_progress(server).total_bytes);
    add_server_gauges("stripefs_server_drain_remaining_bytes", "What its drain has yet to move.", |server| get_progress(server).remaining_bytes);
    add_server_gauges("stripefs_server_drain_bytes_per_second", "The recent rate of its drain.", |server| get_progress(server).bytes_per_second);
    add_server_gauges("stripefs_server_drain_remaining_seconds", "The time left at that rate; 0 without a rate.", |server| get_progress(server).estimate_time_left().unwrap_or_default().as_secs());
    add_server_gauges("stripefs_server_drain_blocked", "1 while `stripefs status` names what its drain waits for.", |server| server.drain_blocker.is_some().into());
    add_server_gauges("stripefs_server_drained", "1 once it is safe to switch off.", |server| (!is_server_needed(server)).into());
    add_server_gauges("stripefs_server_replicas", "Replicas that layouts reference.", count_replicas);
    add_server_gauges("stripefs_server_capacity_bytes", "The size of its targets.", |server| sum_targets(server, |target| target.usage.capacity_bytes));
    add_server_gauges("stripefs_server_available_bytes", "Free space of its targets.", |server| sum_targets(server, |target| target.usage.available_bytes));
    add_server_gauges("stripefs_server_stored_bytes", "Live file data.", |server| sum_targets(server, |target| target.usage.stored_bytes));
}
