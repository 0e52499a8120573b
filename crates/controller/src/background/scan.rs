//! Finds files with work through the durable indexes, a bounded number at a time.

use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use stripefs_consensus::{Key, StoreError, Table, View};
use stripefs_controller_state::command::Command;
use stripefs_controller_state::record::tables::{ENDED_MIGRATIONS, FILES, PENDING_FILES};
use stripefs_layout::FileId;
use stripefs_planning::cluster::TICK_INTERVAL;
use stripefs_protocol::metadata::MetadataError;
use tokio::sync::Semaphore;

use super::{PAGE_SIZE, log_failure};
use crate::Controller;
use crate::reconciler::Demand;

const SCAN_INTERVAL: Duration = Duration::from_secs(5);

/// Starts reconcilers, of which only so many are busy at once.
pub struct Scanner {
    controller: Arc<Controller>,
    window: Arc<Semaphore>,
}

impl Scanner {
    pub fn new(controller: Arc<Controller>) -> Self {
        Self { window: Arc::new(Semaphore::new(controller.options.scan_concurrency.max(1))), controller }
    }

    pub async fn visit_file(&self, file: FileId) {
        let permit = self.window.clone().acquire_owned().await.ok();
        self.controller.submit_demands(file, [Demand::Scan], permit);
    }

    /// Visits the file that `select_file` returns for each row under `prefix` and after `cursor`, which it
    /// advances. Returns the count of files.
    pub async fn visit_files<
        K: Key + Copy + Send + 'static,
        V: Serialize + DeserializeOwned + Send + 'static,
    >(
        &self,
        table: Table<K, V>,
        prefix: impl Key + Copy + Send + 'static,
        cursor: &mut Option<K>,
        select_file: impl Fn(&dyn View, &K, &V) -> Result<Option<FileId>, StoreError> + Clone + Send + 'static,
    ) -> Result<u64, MetadataError> {
        let mut file_count = 0;
        loop {
            let (after, select_file) = (*cursor, select_file.clone());
            let page = self.controller.read_state_in_background(move |view, _| {
                let rows = table.scan_rows(view, &prefix, after.as_ref(), PAGE_SIZE)?;
                let mut files = Vec::new();
                for (key, value) in &rows {
                    if let Some(file) =
                        select_file(view, key, value)?.filter(|file| files.last() != Some(file))
                    {
                        // The reconciler reads on a shared thread, so the record must be in the cache by then.
                        files.extend(FILES.get_row(view, &file)?.map(|_| file));
                    }
                }
                Ok((files, rows.last().map(|(key, _)| *key), rows.len()))
            });
            let (files, last_key, row_count) = page.await?;
            *cursor = last_key.or(after);
            for file in files {
                self.visit_file(file).await;
                file_count += 1;
            }
            if row_count < PAGE_SIZE {
                return Ok(file_count);
            }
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
            scanner.visit_files(PENDING_FILES, (), &mut None, |_, file, ()| Ok(Some(*file))).await,
        );
        _ = controller.runtime.run_with_timeout(interval, topology_change).await;
    }
}

pub async fn expire_migration_records(controller: Arc<Controller>) {
    loop {
        controller.runtime.sleep(SCAN_INTERVAL).await;
        while log_failure("expire migration records", expire_page(&controller).await) == Some(PAGE_SIZE) {}
    }
}

async fn expire_page(controller: &Arc<Controller>) -> Result<usize, MetadataError> {
    let now = u64::try_from(controller.runtime.get_wall_time().seconds).unwrap_or(0);
    let cutoff = now.saturating_sub(controller.options.migration_retention.as_secs());
    let rows = controller
        .read_state_in_background(|view, _| ENDED_MIGRATIONS.scan_rows(view, &(), None, PAGE_SIZE))
        .await?;
    let keys: Vec<_> =
        rows.into_iter().map(|(key, ())| key).take_while(|(end_time, _)| *end_time < cutoff).collect();
    let expired_count = keys.len();
    if expired_count > 0 {
        controller.propose_command(&Command::ForgetMigrations(keys)).await?;
    }
    Ok(expired_count)
}
