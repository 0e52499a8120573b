//! Derives health checks from the cluster's status. Scripts rely on the codes.

use std::collections::BTreeSet;

use serde::Serialize;
use stripefs_layout::DEFAULT_COPY_COUNT;
use stripefs_protocol::metadata::{
    ClusterStatus, DiskHealth, MetadataReplicaStatus, ServerState, ServerStatus, Suspension, TargetStatus,
};
use stripefs_protocol::verification::ReportTargets;
use stripefs_terminal::output::{escape_text, join_items};

use super::flash::list_flash_failures;
use super::scrub::list_unverified_data;
use super::servers::{describe_slowness, is_server_needed};

pub const TOO_FEW_FAILURE_DOMAINS: &str = "TOO_FEW_FAILURE_DOMAINS";
pub const FAILURE_DOMAIN_SHARED: &str = "FAILURE_DOMAIN_SHARED";
const NEARLY_FULL_AVAILABLE_PERCENT: u64 = 5;
const MAX_LISTED_SUBJECT_COUNT: usize = 5;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Severity {
    #[default]
    Ok,
    Warning,
    /// Some data is unreadable, or writes wait.
    Error,
}

impl Severity {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Ok => "ok",
            Self::Warning => "warning",
            Self::Error => "error",
        }
    }
}

#[derive(Debug, Serialize)]
pub struct HealthCheck {
    pub code: &'static str,
    pub severity: Severity,
    /// Empty if the check passes.
    pub summary: String,
    pub action: &'static str,
}

impl HealthCheck {
    pub fn is_failing(&self) -> bool {
        !self.summary.is_empty()
    }
}

pub fn get_overall_severity(checks: &[HealthCheck]) -> Severity {
    checks.iter().map(|check| check.severity).max().unwrap_or_default()
}

pub fn describe_metadata_outage(summary: String) -> HealthCheck {
    let action = "start a majority of the metadata replicas. A restarted replica waits for a majority of the \
                  others; if they are lost, restart it with `metadata run --override-startup-probe`";
    HealthCheck { code: "METADATA_UNAVAILABLE", severity: Severity::Error, summary, action }
}

/// Returns `None` if there are no subjects.
fn summarize_subjects(subjects: impl Iterator<Item = String>) -> Option<String> {
    summarize_first_subjects(subjects, 0)
}

/// `subjects` may be only the first of `total_count`.
fn summarize_first_subjects(subjects: impl Iterator<Item = String>, total_count: u64) -> Option<String> {
    let subjects: Vec<_> = subjects.collect();
    let listed = join_items(subjects.iter().take(MAX_LISTED_SUBJECT_COUNT), ", ");
    match subjects.len() {
        0 => None,
        1..=MAX_LISTED_SUBJECT_COUNT => Some(listed),
        count => {
            Some(format!("{listed} and {} more", count.max(total_count as usize) - MAX_LISTED_SUBJECT_COUNT))
        }
    }
}

pub fn is_nearly_full(target: &TargetStatus) -> bool {
    target.health == DiskHealth::Healthy
        && target.usage.available_bytes < target.usage.capacity_bytes / 100 * NEARLY_FULL_AVAILABLE_PERCENT
}

/// Returns the failing checks, errors first.
pub fn list_health_checks(status: &ClusterStatus, target_reports: &[ReportTargets]) -> Vec<HealthCheck> {
    evaluate_health_checks(status, target_reports).into_iter().filter(HealthCheck::is_failing).collect()
}

/// Returns all checks that the metadata leader can make.
pub fn evaluate_health_checks(status: &ClusterStatus, target_reports: &[ReportTargets]) -> Vec<HealthCheck> {
    // The replicas of a removed server show as DATA_DEGRADED.
    let list_needed_servers = || {
        status
            .servers
            .iter()
            .filter(|server| server.state != ServerState::Removed && is_server_needed(server))
    };
    let find_replicas = |predicate: fn(&MetadataReplicaStatus) -> bool| {
        let replicas = status.metadata_replicas.iter().filter(|replica| predicate(replica));
        summarize_subjects(replicas.map(|replica| replica.address.to_string()))
    };
    let find_targets = |predicate: fn(&TargetStatus) -> bool| {
        list_needed_servers().filter(|server| server.is_up).flat_map(move |server| {
            let targets = server.targets.iter().filter(move |target| predicate(target));
            targets.map(|target| format!("target {} on {}", target.id, escape_text(&server.name)))
        })
    };
    let nearly_full_pools = status.data.nearly_full_pools.iter().map(|pool| match pool {
        Some(name) => format!("pool {}", escape_text(name)),
        None => "the default pool".into(),
    });
    let omitted_targets = list_needed_servers().flat_map(|server| {
        server.omitted_targets.iter().map(|path| escape_text(format!("{path} on {}", server.name)))
    });
    let describe_blocker = |server: &ServerStatus| {
        Some(format!("{} ({})", escape_text(&server.name), escape_text(server.drain_blocker.as_ref()?)))
    };
    let writable_servers = status.servers.iter().filter(|server| {
        let has_healthy_target = server.targets.iter().any(|target| target.health != DiskHealth::Failed);
        server.is_up && server.state == ServerState::Active && has_healthy_target
    });
    let domain_count = writable_servers.map(|server| &server.failure_domain).collect::<BTreeSet<_>>().len();
    let down_servers = list_needed_servers().filter(|server| !server.is_up);
    let data = &status.data;

    let mut checks = Vec::new();
    let mut add_check = |severity, code, summary: Option<String>, action| {
        checks.push(HealthCheck { code, severity, summary: summary.unwrap_or_default(), action });
    };
    let describe_suspension = |is_rollback| {
        let suspension = data.suspension.as_ref();
        let suspension =
            suspension.filter(|suspension| matches!(suspension, Suspension::RolledBack(_)) == is_rollback);
        suspension.map(|suspension| escape_text(suspension.to_string()))
    };
    add_check(
        Severity::Error,
        "METADATA_ROLLED_BACK",
        describe_suspension(true),
        "stop all metadata replicas, and put their newest directories back; until then nothing is served or deleted",
    );
    add_check(
        Severity::Error,
        "METADATA_UNVERIFIED",
        describe_suspension(false),
        "start half of the storage servers, or run `server remove` for those that are lost for good",
    );
    add_check(
        Severity::Error,
        "DATA_DAMAGED",
        (data.damaged_file_count > 0)
            .then(|| format!("{} files have bytes with no intact copy", data.damaged_file_count)),
        "restart the servers that are down, or restore the files from a backup; `status --list-files` lists them",
    );
    let needed_servers = status.servers.iter().filter(|server| data.needed_servers.contains(&server.id));
    add_check(
        Severity::Error,
        "DATA_UNAVAILABLE",
        summarize_subjects(needed_servers.map(|server| escape_text(&server.name))).map(|names| {
            format!("{} files cannot be read, because their data is on {names}", data.unavailable_file_count)
        }),
        "bring those servers and their disks back; `status --list-files` lists the files",
    );
    let failed_restores = status.tier.iter().flat_map(|tier| &tier.failed_restores);
    add_check(
        Severity::Error,
        "ARCHIVE_COPY_DAMAGED",
        summarize_first_subjects(
            failed_restores.map(|(file, error)| format!("file {file}: {}", escape_text(error))),
            data.failed_restore_count,
        ),
        "make the object readable in the tier, or the source of the import on the storage servers, and the restore continues; otherwise delete the file",
    );
    add_check(
        Severity::Error,
        TOO_FEW_FAILURE_DOMAINS,
        (domain_count < DEFAULT_COPY_COUNT.into())
            .then(|| format!("{domain_count} can take new data, and writes need {DEFAULT_COPY_COUNT}")),
        "start or add a storage server in another failure domain",
    );
    add_check(
        Severity::Warning,
        "METADATA_REPLICA_DOWN",
        find_replicas(|replica| !replica.is_reachable),
        "restart it, or replace it with `metadata add` and `metadata remove`",
    );
    add_check(
        Severity::Warning,
        "METADATA_REPLICA_JOINING",
        find_replicas(|replica| replica.is_reachable && !replica.is_voter),
        "wait for it to catch up",
    );
    add_check(
        Severity::Warning,
        "SERVER_DOWN",
        summarize_subjects(down_servers.map(|server| escape_text(&server.name))),
        "restart it, or run `server remove` if it is lost for good",
    );
    add_check(
        Severity::Warning,
        "TARGET_FAILED",
        summarize_subjects(omitted_targets.chain(find_targets(|target| target.health == DiskHealth::Failed))),
        "the server's log has the cause: mount or restore a disk or flash directory that is absent, replace only a disk that has failed, and restart the server",
    );
    add_check(
        Severity::Warning,
        "TARGET_DAMAGED",
        summarize_subjects(find_targets(|target| target.has_damage)),
        "it is repaired from the other copies; check the disk, and list the files with `fsck` if this lasts",
    );
    add_check(
        Severity::Warning,
        "TARGET_STALLED",
        summarize_subjects(find_targets(|target| target.health == DiskHealth::Stalled)),
        "check the disk and the server's kernel log; `server declare-lost` ends the wait for one that hangs at the start",
    );
    add_check(
        Severity::Warning,
        "FLASH_FAILED",
        summarize_subjects(list_flash_failures(status, target_reports).into_iter()),
        "the disks work without it; check the device, its mount and its free space",
    );
    let overdue_data =
        list_unverified_data(status, target_reports).into_iter().filter(|data| data.age > data.period);
    add_check(
        Severity::Warning,
        "SCRUB_OVERDUE",
        summarize_subjects(overdue_data.map(|data| data.format_text())),
        "the scrub catches up as fast as the disk allows; if this lasts, check the disk and its load",
    );
    let describe_slow_server = |server: &ServerStatus| {
        Some(format!("{} ({})", escape_text(&server.name), describe_slowness(server)?))
    };
    add_check(
        Severity::Warning,
        "SERVER_SLOW",
        summarize_subjects(list_needed_servers().filter_map(describe_slow_server)),
        "the cluster avoids it meanwhile; check that part, or drain the server",
    );
    add_check(
        Severity::Warning,
        "TARGET_NEARLY_FULL",
        summarize_subjects(nearly_full_pools.chain(find_targets(is_nearly_full))),
        "run `df -h`; then `rebalance` if other targets have space, or else delete files or add servers",
    );
    add_check(
        Severity::Warning,
        "DRAIN_BLOCKED",
        summarize_subjects(list_needed_servers().filter_map(describe_blocker)),
        "remove the cause that `migration list` shows, add servers, or run `server drain --cancel`",
    );
    add_check(
        Severity::Warning,
        "POOL_UNAVAILABLE",
        summarize_subjects(data.unavailable_pools.iter().map(|name| format!("pool {}", escape_text(name)))),
        "start or add servers of the pool, or select another one with `setstripe -p` and `migrate -p`",
    );
    let shared_domain_servers =
        status.servers.iter().filter(|server| data.shared_domain_servers.contains(&server.id));
    add_check(
        Severity::Warning,
        FAILURE_DOMAIN_SHARED,
        summarize_subjects(shared_domain_servers.map(|server| escape_text(&server.name)))
            .map(|names| format!("objects on {names} have two copies in one failure domain")),
        "repair is automatic if another failure domain has space; otherwise correct `server.failure_domain`",
    );
    add_check(
        Severity::Warning,
        "DATA_DEGRADED",
        (data.degraded_object_count > 0).then(|| {
            let blocker = data.repair_blocker.as_ref().map(|reason| format!("; {}", escape_text(reason)));
            format!(
                "{} of {} objects lack a complete copy or shard{}",
                data.degraded_object_count,
                data.object_count,
                blocker.unwrap_or_default()
            )
        }),
        if data.unavailable_file_count + data.damaged_file_count > 0 {
            "repair needs readable data, so resolve the errors first; stop no other server"
        } else if data.repair_blocker.is_some() {
            "if this lasts, delete files or add a server; stop no other server"
        } else {
            "repair is automatic; stop no other server until it ends"
        },
    );
    add_check(
        Severity::Warning,
        "ARCHIVE_TIER_UNAVAILABLE",
        status.tier.as_ref().and_then(|tier| tier.outage.as_ref()).map(escape_text),
        "check the tier; `tier configure` sets new keys or a new location",
    );
    add_check(
        Severity::Warning,
        "METADATA_BACKUP_FAILED",
        status.tier.as_ref().and_then(|tier| tier.backup_error.as_ref()).map(escape_text),
        "check the tier; until it works again, run `metadata backup` with another destination",
    );
    checks
}

#[cfg(test)]
mod tests {
    use stripefs_layout::ServerId;
    use stripefs_protocol::metadata::SlowCause;

    use super::*;
    use crate::monitoring::testing::create_status;

    fn list_codes(change: impl FnOnce(&mut ClusterStatus)) -> Vec<&'static str> {
        let mut status = create_status(3);
        change(&mut status);
        list_health_checks(&status, &[]).iter().map(|check| check.code).collect()
    }

    #[test]
    fn each_fault_has_its_code() {
        assert!(list_codes(|_| {}).is_empty());
        assert_eq!(list_codes(|status| status.servers[0].is_up = false), ["SERVER_DOWN"]);
        assert_eq!(list_codes(|status| status.servers.truncate(1)), ["TOO_FEW_FAILURE_DOMAINS"]);
        assert_eq!(list_codes(|status| status.data.damaged_file_count = 1), ["DATA_DAMAGED"]);
        assert_eq!(list_codes(|status| status.data.needed_servers.push(ServerId(1))), ["DATA_UNAVAILABLE"]);
        assert_eq!(list_codes(|status| status.data.degraded_object_count = 1), ["DATA_DEGRADED"]);
        assert_eq!(
            list_codes(|status| status.servers[0].targets[0].health = DiskHealth::Failed),
            ["TARGET_FAILED"]
        );
        assert_eq!(
            list_codes(|status| status.servers[0].targets[0].usage.available_bytes = 9),
            ["TARGET_NEARLY_FULL"]
        );
        assert_eq!(list_codes(|status| status.data.nearly_full_pools.push(None)), ["TARGET_NEARLY_FULL"]);
    }

    #[test]
    fn slow_servers_are_named_with_their_causes() {
        let mut status = create_status(3);
        status.servers[0].targets[0].slow_cause = Some(SlowCause::Server);
        status.servers[2].targets[0].slow_cause = Some(SlowCause::DiskReads);
        let checks = Vec::from_iter(
            list_health_checks(&status, &[]).into_iter().map(|check| (check.code, check.summary)),
        );
        assert_eq!(checks, [("SERVER_SLOW", "s0 (link or CPU), s2 (disk reads of target 2)".into())]);
    }

    #[test]
    fn targets_whose_data_is_older_than_their_servers_scrub_period_are_named_oldest_first() {
        let reports =
            [(0, 2, 3), (1, 14, 14), (2, 14, 20)].map(|(index, period_days, age_days)| ReportTargets {
                server: ServerId(index),
                flash: Vec::new(),
                period: std::time::Duration::from_hours(24 * period_days),
                unverified_ages: vec![(
                    stripefs_layout::TargetId(index),
                    std::time::Duration::from_hours(24 * age_days),
                )],
            });
        let checks = list_health_checks(&create_status(3), &reports);
        let checks = Vec::from_iter(checks.iter().map(|check| (check.code, check.summary.as_str())));
        assert_eq!(
            checks,
            [("SCRUB_OVERDUE", "target 2 on s2 (20.0 of 14 days), target 0 on s0 (3.0 of 2 days)")]
        );
    }

    #[test]
    fn a_drained_server_may_be_down() {
        let codes = list_codes(|status| {
            status.servers[0].state = ServerState::Draining;
            status.servers[0].is_up = false;
        });
        assert!(codes.is_empty());
    }
}
