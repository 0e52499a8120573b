//! Presents the targets' journals on flash.

use std::collections::BTreeSet;

use serde::Serialize;
use stripefs_protocol::flash::{FlashState, FlashStatus};
use stripefs_protocol::metadata::ClusterStatus;
use stripefs_protocol::verification::ReportTargets;
use stripefs_storage::StorageServer;
use stripefs_terminal::output::escape_text;
use stripefs_terminal::size::format_size;

use super::scrape::Scrape;

/// The sums over all targets that have a flash directory.
#[derive(Default, Serialize)]
pub struct FlashSummary {
    target_count: u64,
    active_target_count: u64,
    capacity_bytes: u64,
    pending_bytes: u64,
}

impl FlashSummary {
    /// Returns `None` if no target has a flash directory. The last report of a server that is down makes none active.
    pub fn sum_reports(status: &ClusterStatus, reports: &[ReportTargets]) -> Option<Self> {
        let up_servers =
            BTreeSet::from_iter(status.servers.iter().filter(|server| server.is_up).map(|server| server.id));
        let targets =
            reports.iter().flat_map(|report| report.flash.iter().map(|(_, flash)| (report.server, flash)));
        let mut sum = Self::default();
        for (server, flash) in targets {
            sum.target_count += 1;
            if flash.state == FlashState::Active && up_servers.contains(&server) {
                sum.active_target_count += 1;
                sum.capacity_bytes = sum.capacity_bytes.saturating_add(flash.capacity_bytes);
                sum.pending_bytes = sum.pending_bytes.saturating_add(flash.pending_bytes);
            }
        }
        (sum.target_count > 0).then_some(sum)
    }

    pub fn format_text(&self) -> String {
        let [capacity, pending] = [self.capacity_bytes, self.pending_bytes].map(format_size);
        let Self { target_count, active_target_count, .. } = self;
        format!(
            "flash: active on {active_target_count} of {target_count} targets, {pending} of {capacity} not yet on the disks"
        )
    }
}

/// Returns the names of the servers on which a target cannot use its flash directory.
pub fn list_flash_failures(status: &ClusterStatus, reports: &[ReportTargets]) -> Vec<String> {
    let failed = reports
        .iter()
        .filter(|report| report.flash.iter().any(|(_, flash)| flash.state == FlashState::Failed));
    let servers = failed.filter_map(|report| status.servers.iter().find(|server| server.id == report.server));
    servers.map(|server| escape_text(&server.name)).collect()
}

#[rustfmt::skip]
pub(super) fn add_flash_metrics(scrape: &Scrape, server: &StorageServer) {
    let targets: Vec<_> = server.list_stores().map(|(id, store)| (id, store.get_flash_status().unwrap_or_default())).collect();
    let add_gauges = |name, help, get_value: fn(&FlashStatus) -> u64| {
        scrape.add_gauges(name, help, ["target"], targets.iter().map(|(id, flash)| ([id.to_string()], get_value(flash))));
    };
    add_gauges("stripefs_target_flash_active", "1 while the target uses its journal on flash.", |flash| (flash.state == FlashState::Active).into());
    add_gauges("stripefs_target_flash_capacity_bytes", "The size of that journal.", |flash| flash.capacity_bytes);
    add_gauges("stripefs_target_flash_pending_bytes", "The part of it that the disk has not flushed.", |flash| flash.pending_bytes);
    let sum_bytes = |get_bytes: fn(&FlashStatus) -> u64| targets.iter().map(|(_, flash)| get_bytes(flash) as f64).sum();
    let bytes = [(["flash"], sum_bytes(|flash| flash.written_bytes)), (["disk"], sum_bytes(|flash| flash.bypassed_bytes))];
    scrape.add_counters("stripefs_storage_flash_log_bytes_total", "Bytes of the logs that have a journal, by the device that confirmed them.", ["device"], bytes);
}

#[cfg(test)]
mod tests {
    use stripefs_layout::{ServerId, TargetId};

    use super::*;
    use crate::monitoring::testing::create_status;

    #[test]
    fn the_flash_of_a_server_that_is_down_is_not_active() {
        let mut status = create_status(2);
        status.servers[1].is_up = false;
        let reports = [0, 1].map(|index| ReportTargets {
            server: ServerId(index),
            flash: vec![(
                TargetId(index),
                FlashStatus { state: FlashState::Active, ..FlashStatus::default() },
            )],
            period: Default::default(),
            unverified_ages: Vec::new(),
        });
        let summary = FlashSummary::sum_reports(&status, &reports).unwrap();
        assert_eq!((summary.active_target_count, summary.target_count), (1, 2));
    }
}
