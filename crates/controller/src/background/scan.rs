//! Finds files with work through the durable indexes, a bounded number at a time.

use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use stripefs_consensus::{Key, StoreError, Table, View};
use stripefs_controller_state::command::Command;
use stripefs_controller_state::record::tables::{ENDED_MIGRATIONS, PENDING_FILES};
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
            let (after, select_file, reader) = (*cursor, select_file.clone(), self.controller.clone());
            let page = self.controller.read_state_in_background(move |view, _| {
                let rows = table.scan_rows(view, &prefix, after.as_ref(), PAGE_SIZE)?;
                let mut files = Vec::new();
                for (key, value) in &rows {
                    if let Some(file) =
                        select_file(view, key, value)?.filter(|file| files.last() != Some(file))
                    {
                        // The reconciler reads on a shared thread, so the record must be in the cache by then.
                        files.extend(reader.find_usable_record(view, file)?.map(|_| file));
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
    controller.spawn_task(run_idle_timers);
    controller.spawn_task(check_idle_files);
    let (scanner, reader) = (Scanner::new(controller.clone()), controller.clone());
    let select_file = move |_: &dyn View, file: &FileId, _: &()| {
        Ok(Some(*file).filter(|&file| !reader.idle_files.lock().contains_file(file)))
    };
    let interval = (controller.options.repair_grace_period / 2).clamp(2 * TICK_INTERVAL, SCAN_INTERVAL);
    loop {
        let topology_change = controller.topology_change.notified();
        log_failure(
            "scan unfinished work",
            scanner.visit_files(PENDING_FILES, (), &mut None, select_file.clone()).await,
        );
        _ = controller.runtime.run_with_timeout(interval, topology_change).await;
    }
}

/// Starts the reconcilers whose timers have expired. Its window bounds their number when many files are closed at once.
async fn run_idle_timers(controller: Arc<Controller>) {
    let (scanner, runtime) = (Scanner::new(controller.clone()), &controller.runtime);
    let timer_signal = controller.idle_files.lock().timer_signal.clone();
    loop {
        let now = runtime.get_boot_time();
        let (due_file, wake_time) = {
            let mut idle_files = controller.idle_files.lock();
            (idle_files.take_due_file(now), idle_files.get_next_wake_time())
        };
        match (due_file, wake_time) {
            (Some(file), _) => scanner.visit_file(file).await,
            (None, Some(time)) => _ = runtime.run_with_timeout(time - now, timer_signal.notified()).await,
            (None, None) => timer_signal.notified().await,
        }
    }
}

/// Visits all idle files after a change of the cluster. Otherwise it looks only for closes without a notification, such as
/// those before this term.
async fn check_idle_files(controller: Arc<Controller>) {
    let scanner = Scanner::new(controller.clone());
    let interval = controller.options.seal_delay.max(TICK_INTERVAL);
    let mut has_cluster_changed = false;
    loop {
        let topology_change = controller.topology_change.notified();
        let has_full_pool = {
            let cluster = controller.cluster.read();
            cluster.targets.keys().any(|&target| cluster.is_pool_full(target))
        };
        let mut after = None;
        loop {
            let page = controller.idle_files.lock().list_files(after, PAGE_SIZE);
            let Some(&(last_file, _)) = page.last() else { break };
            after = Some(last_file);
            for (file, state) in page {
                if has_cluster_changed
                    || (state.close_time.is_none() && !controller.locks.has_writers(file))
                    || (state.next_sweep_time.is_some() && has_full_pool)
                {
                    scanner.visit_file(file).await;
                }
            }
            tokio::task::yield_now().await;
        }
        has_cluster_changed = controller.runtime.run_with_timeout(interval, topology_change).await.is_ok();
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
