//! Reaches the metadata backups in the tier, which only storage servers can access.

use std::time::Duration;

use stripefs_controller_state::command::Command;
use stripefs_protocol::Call;
use stripefs_protocol::archive::ArchiveError;
use stripefs_protocol::backup::{AccessBackups, BackupAction, BackupId, FindNewestBackup};
use stripefs_protocol::metadata::MetadataError;
use stripefs_protocol::storage::StorageError;
use stripefs_rpc::{CallError, Lane};

use crate::Controller;
use crate::conditions::Condition;

/// A shorter outage of the tier has its own health check, and hardly ages the newest backup.
const MAX_UNREPORTED_FAILURE_DURATION: Duration = Duration::from_secs(600);

impl Controller {
    pub fn get_tier_revision(&self) -> Option<u64> {
        Some(self.get_tier()?.revision)
    }

    /// Records the result of a step of the periodic backup, which is written every `interval`.
    pub fn set_backup_error(&self, error: Option<&MetadataError>, interval: Duration) {
        let reason = match error {
            None => return self.conditions.remove_condition(&Condition::BackupFailed),
            Some(MetadataError::Unavailable(reason)) => reason.clone(),
            Some(error) => error.to_string(),
        };
        let delay = interval.min(MAX_UNREPORTED_FAILURE_DURATION);
        self.conditions.report_with_delay(
            Condition::BackupFailed,
            reason,
            self.runtime.get_boot_time(),
            delay,
        );
    }

    /// Unlike other calls to the tier these carry data, so they stay off the control connection.
    async fn call_backups<C: Call<Error = StorageError>>(
        &self,
        build_call: impl FnOnce(u64) -> C,
    ) -> Result<C::Response, MetadataError> {
        let refuse =
            |reason: &str| MetadataError::InvalidRequest(format!("cannot use the archive tier: {reason}"));
        let tier = self
            .get_tier()
            .ok_or_else(|| refuse("the cluster has none; `stripefs tier configure` sets one"))?;
        let address = self.choose_server(None).ok_or_else(|| refuse("no storage server is up"))?;
        let reply = self.send_tier_call(address, Lane::Background, build_call(tier.revision));
        reply.await.map_err(|error| match error {
            CallError::Service(StorageError::Archive(ArchiveError::BackupExists { .. })) => {
                refuse(&error.to_string())
            }
            _ => MetadataError::Unavailable(error.to_string()),
        })
    }

    /// Gives all later backups higher IDs than `backup`.
    pub async fn record_backup(&self, backup: BackupId) -> Result<(), MetadataError> {
        self.propose_command(&Command::RecordBackup(backup)).await
    }

    pub async fn store_backup(&self, action: BackupAction) -> Result<(), MetadataError> {
        self.call_backups(|tier_revision| AccessBackups { tier_revision, action }).await
    }

    pub async fn find_newest_backup(&self) -> Result<Option<BackupId>, MetadataError> {
        self.call_backups(|tier_revision| FindNewestBackup { tier_revision }).await
    }
}
