//! The tasks that run for a whole leadership term.

mod imports;
mod load_history;
mod membership_summary;
mod monitor;
mod probes;
mod queue;
mod rebalance;
mod repack;
mod scan;
pub(crate) mod survey;
mod target_checks;
mod targets;

use std::sync::Arc;

use stripefs_protocol::metadata::MetadataError;
use stripefs_protocol::storage::CopyPriority;

use crate::Controller;

/// How many rows a scan reads, or a command changes, at once.
pub(crate) const PAGE_SIZE: usize = 1024;

pub fn start_tasks(controller: &Arc<Controller>) {
    controller.spawn_monitor(monitor::run_ticks(controller.clone()));
    let verifier = controller.clone();
    controller.spawn_monitor(async move {
        _ = verifier.run_until_stopped(crate::verification::run_timeline(verifier.clone())).await;
    });
    controller.spawn_task(crate::archive::unknown_copies::verify_tier_at_start);
    controller.spawn_task(monitor::record_heartbeats);
    controller.spawn_task(monitor::record_outages);
    controller.spawn_monitor(probes::probe_servers(controller.clone()));
    controller.spawn_task(monitor::measure_quorum_rounds);
    controller.spawn_task(monitor::leave_isolation);
    controller.spawn_task(monitor::transfer_slow_leadership);
    controller.spawn_task(scan::scan_unfinished_work);
    for priority in [CopyPriority::Restore, CopyPriority::Drain, CopyPriority::Rebalance] {
        controller.spawn_task(|controller| queue::scan_migration_queue(controller, priority));
    }
    controller.spawn_task(rebalance::run_rebalances);
    controller.spawn_task(repack::repack_old_files);
    controller.spawn_task(imports::fill_imports);
    controller.spawn_task(scan::expire_migration_records);
    controller.spawn_monitor(survey::run_surveys(controller.clone()));
    controller.spawn_task(targets::supervise_targets);
    controller.spawn_task(membership_summary::maintain_summary);
    controller.spawn_task(crate::archive::manifests::update_queued_manifests);
    controller.spawn_task(crate::archive::tier::apply_default_tier);
    controller.spawn_task(crate::archive::collection::delete_retired_copies);
    controller.spawn_task(crate::archive::collection::collect_orphan_copies);
}

/// Background work is repeated, so its errors need no more than a record.
pub(crate) fn log_failure<T>(task: &str, result: Result<T, MetadataError>) -> Option<T> {
    match &result {
        Err(error @ MetadataError::StoreFailed(_)) => {
            tracing::error!(task, %error, "a background task failed")
        }
        Err(error) => tracing::debug!(task, %error, "a background task failed"),
        Ok(_) => {}
    }
    result.ok()
}
