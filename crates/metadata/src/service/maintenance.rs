//! The leader's background tasks.

use std::collections::VecDeque;
use std::time::Duration;

use futures::future::{join, join4, join5, try_join_all};
use parking_lot::Mutex;
use stripefs_layout::FileId;
use stripefs_protocol::metadata::MetadataError;

use super::trash::is_orphan;
use super::{Leader, RETRY_INTERVAL};
use crate::BackupSchedule;
use crate::failure::Result;
use crate::state::Change;
use crate::state::tables::ORPHANS;

const TICK_INTERVAL: Duration = Duration::from_millis(250);
const TRIM_INTERVAL: Duration = Duration::from_secs(1);
/// A leader change delays the next sweep by at most this.
const SWEEP_TIMER_STEP: Duration = Duration::from_secs(60);
const TIER_RETRY_DELAY: Duration = Duration::from_secs(1);
const ORPHAN_PAGE_SIZE: usize = 4096;
const DELETION_BATCH_SIZE: usize = 256;

impl Leader {
    /// Runs until it is dropped.
    pub async fn run_maintenance(&self, backup_schedule: Option<&BackupSchedule>) {
        join5(
            join(self.expire_sessions(), self.trim_open_files()),
            join4(
                self.maintain_quotas(),
                self.maintain_clock(),
                self.maintain_access_times(),
                self.run_policies(),
            ),
            join(self.sweep_clients(), self.sweep_imports()),
            join(self.delete_orphans(), self.maintain_trash()),
            self.run_periodic_backups(backup_schedule),
        )
        .await;
    }

    pub async fn retry_until_success<T, F: Future<Output = Result<T>>>(
        &self,
        task: &str,
        attempt: impl Fn() -> F,
    ) -> T {
        loop {
            match attempt().await.map_err(MetadataError::from) {
                Ok(value) => return value,
                Err(MetadataError::NotLeader { .. }) => {}
                Err(error) => tracing::error!(task, %error, "a background task failed"),
            }
            self.runtime.sleep(RETRY_INTERVAL).await;
        }
    }

    async fn expire_sessions(&self) {
        let run_tick = || async {
            self.confirm_term().await?;
            let now = self.runtime.get_boot_time();
            let files = self.lock_waiters.lock().remove_abandoned_waiters(now);
            try_join_all(files.into_iter().map(|file| self.wake_lock_waiters(file))).await?;
            self.leases.table.lock().remove_expired_entries(now);
            self.barrier_pauses.remove_expired_holds(now);
            self.truncate_gates.remove_unused_gates();
            self.snapshots.remove_expired_snapshots(now);
            let sessions = self.with_sessions(|table| table.advance_time(now));
            self.log_expired_sessions(&sessions).await?;
            let silences = self.with_sessions(|table| table.begin_silence_record());
            if !silences.is_empty() {
                self.commit_change::<()>(Change::RecordSilences(silences.clone())).await?;
                self.with_sessions(|table| table.end_silence_record(&silences));
            }
            try_join_all(sessions.into_iter().map(|session| self.end_expired_session(session))).await
        };
        loop {
            self.runtime.sleep(TICK_INTERVAL).await;
            self.retry_until_success("session expiry", run_tick).await;
        }
    }

    async fn trim_open_files(&self) {
        loop {
            self.runtime.sleep(TRIM_INTERVAL).await;
            self.with_sessions(|table| table.trim_open_files());
            self.retry_until_success("open file update", || self.commit_all_open_files()).await;
        }
    }

    async fn load_orphans(&self) {
        let mut after = None;
        loop {
            let read_page = || {
                self.read_applied_state(move |view| {
                    Ok(ORPHANS.scan_rows(view, &(), after.as_ref(), ORPHAN_PAGE_SIZE)?)
                })
            };
            let page = self.retry_until_success("orphan scan", read_page).await;
            let Some(&(last_file, ())) = page.last() else { return };
            after = Some(last_file);
            page.iter().for_each(|&(file, ())| self.controller.notify_file_unlinked(file));
            self.with_sessions(|table| page.into_iter().for_each(|(file, ())| table.locks.add_orphan(file)));
        }
    }

    async fn delete_orphans(&self) {
        self.load_orphans().await;
        // These files have their own loop, so that an outage of the tier delays no other deletion.
        let tier_queue = Mutex::default();
        join(self.delete_closed_orphans(&tier_queue), self.delete_orphans_with_stale_copies(&tier_queue))
            .await;
    }

    async fn commit_orphan_deletion(&self, files: &[FileId]) {
        if !files.is_empty() {
            self.controller.prepare_deletions(files).await;
            let commit_deletion = || self.commit_change::<()>(Change::DeleteOrphans(files.to_vec()));
            self.retry_until_success("orphan deletion", commit_deletion).await;
            self.with_sessions(|table| table.locks.end_deletion(files));
            files.iter().for_each(|&file| self.controller.notify_file_changed(file));
        }
    }

    async fn delete_orphans_with_stale_copies(&self, tier_queue: &Mutex<VecDeque<FileId>>) {
        loop {
            let files = Vec::from_iter((0..DELETION_BATCH_SIZE).map_while(|_| tier_queue.lock().pop_front()));
            if files.is_empty() {
                self.runtime.sleep(TICK_INTERVAL).await;
                continue;
            }
            // Only the current leader knows that no session reads the backing of one of `files`.
            self.retry_until_success("stale copy deletion", || self.confirm_term()).await;
            let ready_files = self.controller.delete_stale_copies(&files).await;
            self.commit_orphan_deletion(&ready_files).await;
            tier_queue.lock().extend(files.iter().filter(|file| !ready_files.contains(file)));
            if ready_files.is_empty() {
                self.runtime.sleep(TIER_RETRY_DELAY).await;
            }
        }
    }

    /// Returns the next orphans that nobody has open, and that nobody can open or undelete from now on.
    fn begin_orphan_deletion(&self) -> Vec<FileId> {
        let (files, undeleted_files): (Vec<_>, Vec<_>) = self.with_sessions(|table| {
            if !table.can_delete_orphans() {
                return Default::default();
            }
            // An undelete holds a lock until it is applied, so this view has each one that `begin_deletion` could miss.
            let view = self.store.get_view();
            let files = table.locks.begin_deletion(DELETION_BATCH_SIZE);
            let (files, undeleted_files): (_, Vec<_>) =
                files.into_iter().partition(|&file| is_orphan(&*view, file));
            table.locks.end_deletion(&undeleted_files);
            (files, undeleted_files)
        });
        undeleted_files.into_iter().for_each(|file| self.controller.forget_unlinked_file(file));
        files
    }

    async fn delete_closed_orphans(&self, tier_queue: &Mutex<VecDeque<FileId>>) {
        loop {
            self.end_retentions();
            let files = self.begin_orphan_deletion();
            let (waiting_files, ready_files): (Vec<FileId>, Vec<FileId>) = self
                .trash_closed_orphans(&files)
                .await
                .into_iter()
                .partition(|&file| self.controller.has_stale_copies(file));
            tier_queue.lock().extend(waiting_files);
            self.commit_orphan_deletion(&ready_files).await;
            if files.len() < DELETION_BATCH_SIZE {
                self.runtime.sleep(TICK_INTERVAL).await;
            }
        }
    }

    /// Counts idle time in sweeps, so that a step of the wall clock cannot make a retry take effect twice.
    async fn sweep_clients(&self) {
        let mut after = None;
        loop {
            if after.is_none() {
                self.runtime.sleep(SWEEP_TIMER_STEP).await;
                let advance_timer =
                    || self.commit_change::<bool>(Change::AdvanceSweepTimer(SWEEP_TIMER_STEP));
                if !self.retry_until_success("sweep timer", advance_timer).await {
                    continue;
                }
                self.retry_until_success("retention sweep", || self.sweep_retentions()).await;
            }
            after = self
                .retry_until_success("client sweep", || self.commit_change(Change::SweepClients { after }))
                .await;
        }
    }
}
