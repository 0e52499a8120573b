//! Logs the changes of the cluster's health and of its servers, on the metadata leader.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use stripefs_metadata::MetadataService;
use stripefs_protocol::metadata::ClusterStatus;
use stripefs_protocol::verification::ReportTargets;
use tokio::time::{sleep, timeout};

use super::health::{HealthCheck, Severity, list_health_checks};
use super::servers::get_state_name;

const POLL_INTERVAL: Duration = Duration::from_secs(2);
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns `None` unless this replica leads.
pub(super) async fn fetch_leader_status(
    service: &MetadataService,
) -> Option<(ClusterStatus, Vec<ReportTargets>)> {
    let status = async { tokio::try_join!(service.get_status(), service.list_target_reports()) };
    timeout(STATUS_TIMEOUT, status).await.ok()?.ok()
}

fn log_health_changes(previous: &[HealthCheck], current: &[HealthCheck]) {
    let has_code = |checks: &[HealthCheck], code| checks.iter().any(|check| check.code == code);
    for HealthCheck { code, severity, summary, action } in current {
        match severity {
            _ if has_code(previous, *code) => {}
            Severity::Error => tracing::error!(code, summary, action, "a health check fails"),
            _ => tracing::warn!(code, summary, action, "a health check fails"),
        }
    }
    for check in previous.iter().filter(|check| !has_code(current, check.code)) {
        tracing::info!(code = check.code, "a health check passes again");
    }
}

/// The controller logs a failure itself, at the moment when it acts on it.
fn log_server_changes(previous: &ClusterStatus, current: &ClusterStatus) {
    let previous: BTreeMap<_, _> = previous.servers.iter().map(|server| (server.id, server)).collect();
    for (old, new) in current.servers.iter().filter_map(|server| Some((previous.get(&server.id)?, server))) {
        if new.is_up && !old.is_up {
            tracing::info!(server = %new.id, name = new.name, "storage server is up");
        }
        if get_state_name(new) == "drained" && get_state_name(old) != "drained" {
            tracing::info!(server = %new.id, name = new.name, "storage server is drained");
        }
    }
}

/// Runs until it is dropped. A new leader logs the failing checks again.
pub async fn log_cluster_events(service: Arc<MetadataService>) {
    let mut previous: Option<(ClusterStatus, Vec<HealthCheck>)> = None;
    loop {
        sleep(POLL_INTERVAL).await;
        previous = fetch_leader_status(&service).await.map(|(status, target_reports)| {
            let checks = list_health_checks(&status, &target_reports);
            log_health_changes(previous.as_ref().map_or(&[], |(_, checks)| checks), &checks);
            previous.iter().for_each(|(previous, _)| log_server_changes(previous, &status));
            (status, checks)
        });
    }
}
