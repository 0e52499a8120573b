//! Finds files that large codewords would make smaller, and queues their repack once they are old or their pool is nearly full.
//!
//! No index lists them, because a file also qualifies when its pool grows, or when an earlier release has written it.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use stripefs_consensus::{StoreError, View};
use stripefs_controller_state::command::Command;
use stripefs_controller_state::command::file::{FileChange, UpdateFile};
use stripefs_controller_state::migration::MigrationChange;
use stripefs_controller_state::record::RepackCause;
use stripefs_controller_state::record::tables::FILES;
use stripefs_layout::FileId;
use stripefs_planning::repack::{can_relieve_pool, is_loosely_packed};
use stripefs_protocol::metadata::MetadataError;

use super::{PAGE_SIZE, log_failure};
use crate::Controller;

const SCANS_PER_REPACK_AGE: u32 = 4;
const FULL_POOL_SCAN_INTERVAL: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A queued file gets no read lease, and an administrator's migration waits behind it.
const MAX_QUEUED_MIGRATION_COUNT: u64 = 16;

pub async fn repack_old_files(controller: Arc<Controller>) {
    let (runtime, interval) = (&controller.runtime, controller.options.repack_age / SCANS_PER_REPACK_AGE);
    let mut last_scan = runtime.get_boot_time()..runtime.get_boot_time();
    loop {
        runtime.sleep(interval.clamp(POLL_INTERVAL, FULL_POOL_SCAN_INTERVAL)).await;
        let start_time = runtime.get_boot_time();
        let is_any_pool_nearly_full =
            controller.cluster.read().pools.values().any(|pool| pool.space.is_near_limit());
        // A pool can stay nearly full for months, so those scans run for a tenth of the time at most.
        let pause = if is_any_pool_nearly_full {
            interval.min(9 * (last_scan.end - last_scan.start))
        } else {
            interval
        };
        if start_time - last_scan.end >= pause {
            log_failure("find files to repack", scan_files(&controller).await);
            last_scan = start_time..runtime.get_boot_time();
        }
    }
}

/// Returns the highest file ID by bisection, since the store scans only in ascending order.
fn find_last_file(view: &dyn View) -> Result<FileId, StoreError> {
    let (mut low, mut high) = (0, u64::MAX);
    while low < high {
        let middle = low.midpoint(high);
        match FILES.scan_rows(view, &(), Some(&FileId(middle)), 1)?.first() {
            Some((file, _)) => low = file.0,
            None => high = middle,
        }
    }
    Ok(FileId(low))
}

/// Ends with the last file that exists at its start, however fast files are created.
async fn scan_files(controller: &Arc<Controller>) -> Result<(), MetadataError> {
    let (runtime, mut cursor) = (&controller.runtime, None);
    let end = controller.read_state_in_background(|view, _| find_last_file(view)).await?;
    while cursor < Some(end) {
        let (reader, start_time) = (controller.clone(), runtime.get_boot_time());
        let now = SystemTime::from(runtime.get_wall_time());
        let version = controller.get_cluster_version();
        let page = controller.read_state_in_background(move |view, _| {
            let mut rows = FILES.scan_rows(view, &(), cursor.as_ref(), PAGE_SIZE)?;
            let last_file = rows.last().map(|(file, _)| *file);
            rows.retain(|(file, record)| reader.check_record(*file, record).is_ok());
            rows.retain(|(_, record)| {
                let (cluster, options) = (reader.cluster.read(), &reader.options);
                let is_old =
                    now.duration_since(record.change_time.into()).is_ok_and(|age| age >= options.repack_age);
                is_loosely_packed(&cluster, record, options.min_repack_bytes, version)
                    && (is_old || can_relieve_pool(&cluster, record, options.min_copies))
            });
            Ok((Vec::from_iter(rows.into_iter().map(|(file, record)| (file, record.revision))), last_file))
        });
        let (files, last_file @ Some(_)) = page.await? else { return Ok(()) };
        cursor = last_file;
        // The scan gets a tenth of one core.
        runtime.sleep(9 * (runtime.get_boot_time() - start_time)).await;
        for (file, revision) in files {
            while controller.read_state(|_, counters| Ok(counters.queued_migration_count))?
                >= MAX_QUEUED_MIGRATION_COUNT
            {
                runtime.sleep(POLL_INTERVAL).await;
            }
            log_failure("queue a repack", queue_repack(controller, file, revision).await);
        }
    }
    Ok(())
}

/// Is refused if the file has changed since `revision`.
async fn queue_repack(
    controller: &Arc<Controller>,
    file: FileId,
    revision: u64,
) -> Result<(), MetadataError> {
    let changes = vec![FileChange::Migration(MigrationChange::QueueRepack(RepackCause::Age))];
    let update = UpdateFile { file, revision, now: controller.runtime.get_wall_time(), changes };
    let () = controller.propose_command(&Command::UpdateFile(update)).await?;
    controller.notify_file_changed(file);
    Ok(())
}
