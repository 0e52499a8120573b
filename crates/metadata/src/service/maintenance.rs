//! The leader's background tasks.

use std::time::Duration;

use futures::future::{join, join3, join4, join5, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use stripefs_protocol::metadata::MetadataError;

use super::{Leader, RETRY_INTERVAL};
use crate::BackupSchedule;
use crate::failure::Result;
use crate::state::Change;

const TICK_INTERVAL: Duration = Duration::from_millis(250);
/// The end of a session is a command of any size, and thousands expire together when a network fails.
const MAX_ENDING_SESSION_COUNT: usize = 16;
const TRIM_INTERVAL: Duration = Duration::from_secs(1);
/// A leader change delays the next sweep by at most this.
const SWEEP_TIMER_STEP: Duration = Duration::from_secs(60);

impl Leader {
    /// Runs until it is dropped.
    pub async fn run_maintenance(&self, backup_schedule: Option<&BackupSchedule>) {
        join5(
            join3(self.expire_sessions(), self.trim_open_files(), self.maintain_membership_digest()),
            join4(
                self.maintain_quotas(),
                self.maintain_clock(),
                self.maintain_access_times(),
                self.run_policies(),
            ),
            join(self.sweep_clients(), self.sweep_imports()),
            join4(
                self.delete_orphans(),
                self.maintain_trash(),
                self.maintain_trash_retention(),
                self.maintain_trash_disk_limit(),
            ),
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
            let end_session = |session| self.end_expired_session(session);
            stream::iter(sessions)
                .map(Ok)
                .try_for_each_concurrent(MAX_ENDING_SESSION_COUNT, end_session)
                .await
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
