//! Finds files with work through the durable indexes, a bounded number at a time.

use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use stripefs_consensus::{Key, Table};
use stripefs_layout::FileId;
use stripefs_protocol::metadata::MetadataError;
use tokio::sync::Semaphore;

use super::{PAGE_SIZE, log_failure};
use crate::Controller;
use crate::cluster::TICK_INTERVAL;
use crate::command::Command;
use crate::reconciler::Demand;
use crate::state::tables::{ENDED_MIGRATIONS, PENDING_FILES, QUEUED_MIGRATIONS};

const SCAN_INTERVAL: Duration = Duration::from_secs(5);
const QUEUE_INTERVAL: Duration = Duration::from_millis(500);

/// Starts reconcilers, of which only so many are busy at once.
pub struct Scanner {
    controller: Arc<Controller>,
    window: Arc<Semaphore>,
}

impl Scanner {
    pub fn new(controller: Arc<Controller>) -> Self {
        Self { window: Arc::new(Semaphore::new(controller.options.scan_concurrency.max(1))), controller }
    }

    /// Visits the file that `select_file` returns for each row under `prefix`, and returns their count.
    pub async fn visit_files<K: Key + Copy, V: Serialize + DeserializeOwned>(
        &self,
        table: Table<K, V>,
        prefix: impl Key,
        select_file: impl Fn(&K, &V) -> Result<Option<FileId>, MetadataError>,
    ) -> Result<u64, MetadataError> {
        let (mut cursor, mut previous_file, mut file_count) = (None, None, 0);
        loop {
            let rows = self
                .controller
                .read_state(|view, _| table.scan_rows(view, &prefix, cursor.as_ref(), PAGE_SIZE))?;
            for (key, value) in &rows {
                cursor = Some(*key);
                if let Some(file) = select_file(key, value)?
                    && previous_file.replace(file) != Some(file)
                {
                    let permit = self.window.clone().acquire_owned().await.ok();
                    self.controller.submit_demands(file, [Demand::Scan], permit);
                    file_count += 1;
                }
            }
            if rows.len() < PAGE_SIZE {
                return Ok(file_count);
            }
            // Yields to other tasks, even if no row of the page had to wait.
            self.controller.runtime.sleep(Duration::from_millis(1)).await;
        }
    }
}

/// Resumes the work of earlier leaders, and retries what was impossible or not yet due.
pub async fn scan_unfinished_work(controller: Arc<Controller>) {
    let scanner = Scanner::new(controller.clone());
    let interval = (controller.options.repair_grace_period / 2).clamp(2 * TICK_INTERVAL, SCAN_INTERVAL);
    loop {
        let topology_change = controller.topology_change.notified();
        log_failure(
            "scan unfinished work",
            scanner.visit_files(PENDING_FILES, (), |file, ()| Ok(Some(*file))).await,
        );
        _ = controller.runtime.run_with_timeout(interval, topology_change).await;
    }
}

pub async fn scan_migration_queue(controller: Arc<Controller>) {
    let scanner = Scanner::new(controller.clone());
    loop {
        log_failure(
            "scan the migration queue",
            scanner.visit_files(QUEUED_MIGRATIONS, (), |_, file| Ok(Some(*file))).await,
        );
        _ = controller.runtime.run_with_timeout(QUEUE_INTERVAL, controller.queue_change.notified()).await;
        // Bounds the rate of scans while many migrations are being queued.
        controller.runtime.sleep(Duration::from_millis(2)).await;
    }
}

pub async fn expire_migration_records(controller: Arc<Controller>) {
    loop {
        controller.runtime.sleep(SCAN_INTERVAL).await;
        while log_failure("expire migration records", expire_page(&controller).await) == Some(PAGE_SIZE) {}
    }
}

async fn expire_page(controller: &Controller) -> Result<usize, MetadataError> {
    let now = u64::try_from(controller.runtime.get_wall_time().seconds).unwrap_or(0);
    let cutoff = now.saturating_sub(controller.options.migration_retention.as_secs());
    let rows = controller.read_state(|view, _| ENDED_MIGRATIONS.scan_rows(view, &(), None, PAGE_SIZE))?;
    let keys: Vec<_> =
        rows.into_iter().map(|(key, ())| key).take_while(|(end_time, _)| *end_time < cutoff).collect();
    let expired_count = keys.len();
    if expired_count > 0 {
        controller.propose_command(&Command::ForgetMigrations(keys)).await?;
    }
    Ok(expired_count)
}
