//! Serves consistent snapshots of the state, and writes one to the archive tier periodically.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use stripefs_consensus::{RowPage, View, decode_value, encode_value, read_row_page};
use stripefs_controller_state::record::archive::TierRecord;
use stripefs_controller_state::record::tables::{LAST_BACKUP, RESTORED_BACKUPS, TIER};
use stripefs_flow::Backoff;
use stripefs_layout::BootTime;
use stripefs_protocol::Payload;
use stripefs_protocol::archive::TierLocation;
use stripefs_protocol::backup::{
    BackupAction, BackupId, BackupPart, ReadBackupPart, RecordExistingBackups, copy_backup,
};
use stripefs_protocol::metadata::MetadataError;

use super::Leader;
use crate::BackupSchedule;
use crate::failure::Result;
use crate::state::tables::CAPABILITY_KEY;

/// A snapshot keeps compacted tables on the disk, so it is dropped after this long without a read.
const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(600);
const MAX_SNAPSHOT_COUNT: usize = 8;
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_BACKOFF: Backoff = Backoff::new(POLL_INTERVAL, Duration::from_secs(60));

/// A view that a backup is reading, and when it expires.
type Snapshot = (Arc<dyn View>, BootTime);

#[derive(Default)]
pub(super) struct Snapshots(Mutex<BTreeMap<BackupId, Snapshot>>);

impl Snapshots {
    pub fn remove_expired_snapshots(&self, now: BootTime) {
        self.0.lock().retain(|_, (_, expiry)| *expiry > now);
    }
}

/// Removes the capability key and the tier's access keys.
fn remove_secrets(page: &mut RowPage) -> Result<()> {
    page.retain(|(key, _)| CAPABILITY_KEY.decode_row_key(key).is_none());
    if let Some((_, value)) = page.iter_mut().find(|(key, _)| TIER.decode_row_key(key).is_some()) {
        let mut tier: TierRecord = decode_value(value)?;
        if let TierLocation::S3 { keys, .. } = &mut tier.configuration.location {
            (keys.access_key_id, keys.secret_access_key) = Default::default();
        }
        *value = encode_value(&tier).into();
    }
    Ok(())
}

/// Ahead of the clock, the step depends on `unix_time`, so that a restored cluster does not repeat the IDs that followed its backup.
fn choose_backup_id(BackupId(last_id): BackupId, unix_time: Duration) -> BackupId {
    const MAX_STEP_MILLISECONDS: u64 = 600_000;
    let now = unix_time.as_millis() as u64;
    let step = if last_id.saturating_sub(now) > 1000 { now % MAX_STEP_MILLISECONDS } else { 0 };
    BackupId(last_id.saturating_add(1 + step).max(now))
}

impl Leader {
    fn get_unix_time(&self) -> Duration {
        SystemTime::from(self.runtime.get_wall_time())
            .duration_since(SystemTime::UNIX_EPOCH)
            .unwrap_or_default()
    }

    fn get_snapshot(&self, backup: Option<BackupId>) -> Result<(BackupId, Arc<dyn View>)> {
        let last_recorded = LAST_BACKUP.get_row(&*self.store.get_view(), &())?;
        let (mut snapshots, expiry) =
            (self.snapshots.0.lock(), self.runtime.get_boot_time() + SNAPSHOT_TIMEOUT);
        let backup = backup.unwrap_or_else(|| {
            let last_backup = snapshots.keys().next_back().copied().max(last_recorded);
            let backup = choose_backup_id(last_backup.unwrap_or_default(), self.get_unix_time());
            if snapshots.len() >= MAX_SNAPSHOT_COUNT {
                let first_expiry = snapshots.values().map(|(_, expiry)| *expiry).min();
                snapshots.retain(|_, (_, expiry)| Some(*expiry) > first_expiry);
            }
            snapshots.insert(backup, (self.store.get_view(), expiry));
            backup
        });
        let snapshot = snapshots.get_mut(&backup).ok_or_else(|| {
            MetadataError::InvalidRequest(format!(
                "the snapshot of {backup} has expired, or the leader has changed; repeat the backup"
            ))
        })?;
        snapshot.1 = expiry;
        Ok((backup, snapshot.0.clone()))
    }

    pub async fn record_existing_backups(&self, request: RecordExistingBackups) -> Result<()> {
        let newest = match request {
            RecordExistingBackups::InTier => self.controller.find_newest_backup().await?.unwrap_or_default(),
            RecordExistingBackups::UpTo(backup) => backup,
        };
        Ok(self.controller.record_backup(newest).await?)
    }

    pub async fn read_backup_part(&self, request: ReadBackupPart) -> Result<BackupPart> {
        let (backup, view) = self.get_snapshot(request.backup)?;
        if request.backup.is_none() {
            self.controller.record_backup(backup).await?;
        }
        let metadata_addresses =
            self.store.list_replicas().into_iter().map(|replica| replica.address).collect();
        let read_part = move || -> Result<_> {
            let mut page = read_row_page(&request.after, |range, limit| view.scan_range(range, limit))?;
            let last_key = page.last().map(|(key, _)| key.clone());
            remove_secrets(&mut page)?;
            Ok(BackupPart {
                backup,
                rows: Payload::new(encode_value(&page).into()),
                last_key,
                metadata_addresses,
            })
        };
        let part = self.runtime.run_blocking(read_part).await?;
        if part.last_key.is_none() {
            self.snapshots.0.lock().remove(&backup);
        }
        Ok(part)
    }

    /// Outlasts an outage of the tier, so that no attempt leaves parts behind.
    async fn store_backup_with_retries(&self, action: BackupAction, interval: Duration) -> Result<()> {
        let mut delay = Duration::ZERO;
        while let Err(error) = self.controller.store_backup(action.clone()).await {
            tracing::warn!(%error, "cannot store a metadata backup; retrying");
            self.controller.set_backup_error(Some(&error), interval);
            delay = RETRY_BACKOFF.increase_delay(delay);
            self.runtime.sleep(delay).await;
        }
        Ok(())
    }

    /// Returns the time until the next backup is due.
    async fn write_backup_if_due(&self, schedule: &BackupSchedule, is_forced: bool) -> Result<Duration> {
        let newest = self.controller.find_newest_backup().await?.unwrap_or_default();
        // A backup from the future of a corrected clock must not postpone the others.
        let age = self.get_unix_time().abs_diff(Duration::from_millis(newest.0));
        if age < schedule.interval && !is_forced {
            return Ok(schedule.interval - age);
        }
        self.confirm_term().await?;
        // An earlier version, or the cluster before a restore, may have written it.
        self.controller.record_backup(newest).await?;
        let store = |action| self.store_backup_with_retries(action, schedule.interval);
        let backup =
            copy_backup(schedule.cluster_id.clone(), |request| self.read_backup_part(request), store).await?;
        tracing::info!(%backup, "wrote a metadata backup to the archive tier");
        let pinned = RESTORED_BACKUPS.get_row(&*self.store.get_view(), &())?.unwrap_or_default();
        store(BackupAction::Prune { retained_count: schedule.retained_count, pinned }).await?;
        Ok(schedule.interval)
    }

    /// Runs until it is dropped. A tier that has just been configured gets a backup at once.
    pub async fn run_periodic_backups(&self, schedule: Option<&BackupSchedule>) {
        let Some(schedule) = schedule else { return };
        let (mut due_time, mut checked_revision, mut retry_delay) =
            (BootTime::default(), None, Duration::ZERO);
        let mut is_forced = false;
        loop {
            self.runtime.sleep(POLL_INTERVAL).await;
            let revision = self.controller.get_tier_revision();
            if revision.is_none() || (revision == checked_revision && self.runtime.get_boot_time() < due_time)
            {
                continue;
            }
            // The backups that were moved with a tier's content name its old location.
            is_forced |= checked_revision.is_some() && revision != checked_revision;
            let result = self.write_backup_if_due(schedule, is_forced).await.map_err(MetadataError::from);
            let result = result.inspect_err(|error| tracing::warn!(%error, "cannot write a metadata backup"));
            self.controller.set_backup_error(result.as_ref().err(), schedule.interval);
            is_forced &= result.is_err();
            retry_delay =
                if result.is_ok() { Duration::ZERO } else { RETRY_BACKOFF.increase_delay(retry_delay) };
            (due_time, checked_revision) =
                (self.runtime.get_boot_time() + result.unwrap_or(retry_delay), revision);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn successors_of_a_backup_in_the_future_differ() {
        let last_backup = BackupId(1 << 50);
        let ids = [1, 2].map(|seconds| choose_backup_id(last_backup, Duration::from_secs(seconds)));
        assert!(ids[0] != ids[1] && ids.iter().all(|id| *id > last_backup));
        assert_eq!(choose_backup_id(BackupId(5), Duration::from_secs(1)), BackupId(1000));
    }
}
