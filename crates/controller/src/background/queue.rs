//! Starts the reconcilers of queued migrations. Each priority has its own scan and window.

use std::sync::Arc;
use std::time::Duration;

use stripefs_consensus::{StoreError, View};
use stripefs_controller_state::command::pause::find_pause;
use stripefs_controller_state::record::tables::{Counters, MIGRATIONS, QUEUED_MIGRATIONS};
use stripefs_layout::{FileId, MigrationId};
use stripefs_protocol::storage::CopyPriority;

use super::log_failure;
use super::scan::Scanner;
use crate::Controller;

/// The least time between two passes over the whole queue, which find deferred and resumed migrations.
const MIN_PASS_INTERVAL: Duration = Duration::from_millis(500);

fn select_file(
    view: &dyn View,
    &(_, id): &(u8, MigrationId),
    file: &FileId,
) -> Result<Option<FileId>, StoreError> {
    let are_all_paused = Counters::load(view)?.are_migrations_paused;
    let report = MIGRATIONS.get_row(view, &id)?;
    Ok(report.filter(|report| find_pause(&report.intent, are_all_paused).is_none()).map(|_| *file))
}

pub async fn scan_migration_queue(controller: Arc<Controller>, priority: CopyPriority) {
    let (scanner, runtime) = (Scanner::new(controller.clone()), &controller.runtime);
    let (mut cursor, mut next_pass) = (None, runtime.get_boot_time());
    loop {
        let queue_change = controller.queue_change.notified();
        let start_time = runtime.get_boot_time();
        let is_full_pass = start_time >= next_pass;
        cursor.take_if(|_| is_full_pass);
        let mut file_count = None;
        if controller.read_state(|_, counters| Ok(counters.queued_migration_count)) != Ok(0) {
            let scan = scanner.visit_files(QUEUED_MIGRATIONS, priority as u8, &mut cursor, select_file);
            file_count = log_failure("scan the migration queue", scan.await);
        }
        let now = runtime.get_boot_time();
        if is_full_pass {
            // A long queue of paused migrations gets a bounded share of the leader's time.
            let idle_duration = if file_count == Some(0) { now - start_time } else { Duration::ZERO };
            next_pass = now + MIN_PASS_INTERVAL.max(4 * idle_duration);
        }
        _ = runtime.run_with_timeout(next_pass - now, queue_change).await;
    }
}
