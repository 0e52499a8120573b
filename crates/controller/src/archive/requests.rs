//! Requests that archive, release and restore files, and that report their state.

use std::sync::Arc;

use stripefs_consensus::{StoreError, View};
use stripefs_controller_state::command::Command;
use stripefs_controller_state::record::archive::ArchiveCounters;
use stripefs_controller_state::record::tables::FAILED_RESTORES;
use stripefs_layout::FileId;
use stripefs_protocol::metadata::{
    ArchiveState, CopyState, MetadataError, Residency, TierStatus, WaitReason,
};

use crate::Controller;
use crate::conditions::Condition;
use crate::reconciler::{Demand, WorkKind};
use crate::requests::layout::{MAX_WAIT, RETRY_DELAY, Subscription};
use crate::requests::trash::scan_outside_trash;

const MAX_FAILED_RESTORE_COUNT: usize = 100;

impl Controller {
    pub fn get_tier_status(&self, view: &dyn View) -> Result<Option<TierStatus>, StoreError> {
        let Some(tier) = self.get_tier() else { return Ok(None) };
        let now = self.runtime.get_boot_time();
        Ok(Some(TierStatus {
            location: tier.location.to_string(),
            archive: tier.archive,
            totals: ArchiveCounters::load(view)?.totals,
            failed_restores: scan_outside_trash(
                view,
                self.is_in_trash,
                FAILED_RESTORES,
                None,
                MAX_FAILED_RESTORE_COUNT,
            )?,
            outage: [Condition::TierOutage, Condition::TierUploadFailed, Condition::TierDeletionFailed]
                .iter()
                .find_map(|condition| self.conditions.get_reason(condition, now)),
            backup_error: self.conditions.get_reason(&Condition::BackupFailed, now),
        }))
    }

    /// Fails while a new cluster has not checked its default tier yet.
    pub fn check_default_tier(&self) -> Result<(), MetadataError> {
        match &self.options.default_tier {
            Some(location) if self.get_tier().is_none() => {
                Err(MetadataError::Unavailable(format!("the storage servers cannot use {location} yet")))
            }
            _ => Ok(()),
        }
    }

    pub fn get_archive_state(&self, file: FileId) -> Result<ArchiveState, MetadataError> {
        let record = self.load_file(file)?;
        let residency = match record.get_restore() {
            Some(fill) => {
                let mailbox = self.mailboxes.lock().get(&file).cloned().unwrap_or_default();
                let status = mailbox.status.lock();
                let restored_bytes = status.fill_progress.copied_bytes;
                let wait_reason = status.wait_reasons.get(&WorkKind::Restore).map(WaitReason::to_string);
                let error = record.archive.restore_error.clone();
                Residency::Restoring { migration: fill.id, restored_bytes, wait_reason, error }
            }
            None if record.is_released() => Residency::Released,
            None => Residency::Online,
        };
        Ok(ArchiveState {
            residency,
            copy: record
                .archive
                .stored
                .map(|stored| CopyState { id: stored.copy.id, is_dirty: stored.is_dirty }),
            upload: record.archive.upload.map(|upload| upload.migration),
            stored_bytes: record.stored_bytes,
        })
    }

    /// Returns once the file has been seen with objects. It waits neither for slots nor for the file's queue.
    pub async fn start_restore(
        self: &Arc<Self>,
        file: FileId,
        bandwidth_limit: Option<u64>,
    ) -> Result<(), MetadataError> {
        let wait = self.runtime.run_with_timeout(MAX_WAIT, self.wait_for_restore(file, bandwidth_limit));
        let result = self.run_until_stopped(wait).await?;
        result
            .map_err(|_| MetadataError::Unavailable(format!("the restore of file {file} has not started")))?
    }

    /// Gives a running restore `limit`, and makes it try again at once. An error that it reports afterwards is
    /// from a later attempt.
    pub async fn resume_restore(
        self: &Arc<Self>,
        file: FileId,
        limit: Option<u64>,
    ) -> Result<(), MetadataError> {
        let record = self.load_file(file)?;
        let Some(restore) = record.get_restore() else { return Ok(()) };
        self.submit_demands(file, [Demand::ResumeRestore], None);
        if restore.intent.bandwidth_limit != limit || record.archive.restore_error.is_some() {
            self.propose_command(&Command::ResumeRestore { file, migration: restore.id, limit }).await?;
        }
        Ok(())
    }

    async fn wait_for_restore(
        self: &Arc<Self>,
        file: FileId,
        bandwidth_limit: Option<u64>,
    ) -> Result<(), MetadataError> {
        let mut subscription: Option<Subscription> = None;
        while self.load_file(file)?.is_released() {
            if let Some(error) = subscription.as_ref().and_then(Subscription::get_failure) {
                self.runtime.sleep(RETRY_DELAY).await;
                return Err(error);
            } else if subscription.take_if(|current| current.is_settled()).is_some() {
                // It was released again before this request looked.
                continue;
            }
            let subscribe =
                || Subscription::new(self.submit_demands(file, [Demand::Restore { bandwidth_limit }], None));
            subscription.get_or_insert_with(subscribe).wait_for_progress().await;
        }
        Ok(())
    }
}
