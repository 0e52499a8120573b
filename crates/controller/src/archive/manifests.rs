//! Keeps the manifests up to date with their files, for `tier extract` and for a restore of the metadata.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use stripefs_controller_state::command::Command;
use stripefs_controller_state::command::manifests::{ManifestQueueChange, PendingManifest};
use stripefs_controller_state::record::tables::{
    ARCHIVE_COPIES, Counters, FILES, MANIFEST_BACKFILL_CURSOR, MANIFEST_CHANGE_COUNT, PENDING_MANIFESTS,
};
use stripefs_controller_state::record::{FileOwner, FileRecord};
use stripefs_layout::FileId;
use stripefs_protocol::archive::{AccessTier, FileDescription, ManifestUpdate, MapCopy, TierAction};
use stripefs_protocol::metadata::MetadataError;

use super::job::{JobError, JobResult, separate_damage};
use crate::Controller;
use crate::background::log_failure;

const CONCURRENT_UPDATE_COUNT: usize = 64;
const RETRY_DELAY: Duration = Duration::from_secs(1);

pub async fn update_queued_manifests(controller: Arc<Controller>) {
    let runtime = &controller.runtime;
    loop {
        log_failure("invalidate abandoned copies", controller.invalidate_abandoned_copies().await);
        log_failure("update manifests", controller.process_manifest_queue().await);
        _ = runtime.run_with_timeout(RETRY_DELAY, controller.manifest_queue_change.notified()).await;
    }
}

impl Controller {
    async fn change_manifest_queue(&self, change: ManifestQueueChange) -> Result<(), MetadataError> {
        self.propose_command(&Command::ChangeManifestQueue(change)).await
    }

    pub(super) async fn enable_manifest_queue(&self) -> Result<(), MetadataError> {
        match self.read_state(|view, _| MANIFEST_CHANGE_COUNT.get_row(view, &()))? {
            Some(_) => Ok(()),
            None => self.change_manifest_queue(ManifestQueueChange::Enable).await,
        }
    }

    async fn process_manifest_queue(&self) -> Result<(), MetadataError> {
        if !self.read_state(|view, _| ARCHIVE_COPIES.scan_rows(view, &(), None, 1))?.is_empty() {
            self.enable_manifest_queue().await?;
        }
        if self.read_state(|view, _| MANIFEST_BACKFILL_CURSOR.get_row(view, &()))?.is_some() {
            self.change_manifest_queue(ManifestQueueChange::ContinueBackfill).await?;
        }
        let mut cursor = None;
        loop {
            let rows = self.read_state(|view, _| {
                PENDING_MANIFESTS.scan_rows(view, &(), cursor.as_ref(), CONCURRENT_UPDATE_COUNT)
            })?;
            let Some(&(last_file, _)) = rows.last() else { return Ok(()) };
            cursor = Some(last_file);
            let results =
                join_all(rows.iter().map(|(file, pending)| self.process_pending_manifest(*file, pending)))
                    .await;
            let (mut finished, mut has_failed) = (Vec::new(), false);
            for ((file, pending), result) in rows.into_iter().zip(results) {
                match result {
                    Ok(is_final) => finished.extend(is_final.then_some((file, pending.change_count))),
                    Err(JobError::Transient(_)) => has_failed = true,
                    Err(JobError::Aborted(error)) => {
                        tracing::warn!(%file, error, "cannot update a manifest");
                        finished.push((file, pending.change_count));
                    }
                }
            }
            if !finished.is_empty() {
                self.change_manifest_queue(ManifestQueueChange::Finish(finished)).await?;
            } else if has_failed {
                self.runtime.sleep(RETRY_DELAY).await;
            }
        }
    }

    /// Returns false while an upload may yet write a manifest without the change.
    async fn process_pending_manifest(&self, file: FileId, pending: &PendingManifest) -> JobResult<bool> {
        let Some(record) = self.read_state(|view, _| FILES.get_row(view, &file))? else { return Ok(true) };
        let update = self.update_manifest(file, pending.description.as_ref()).await;
        update.and(self.measure_truncated_backing(file, &record).await)?;
        Ok(record.archive.upload.is_none())
    }

    /// Only the copy of a sparse released file tells how much of its data a truncate has left.
    async fn measure_truncated_backing(&self, file: FileId, record: &FileRecord) -> JobResult {
        let Some((stored, backing)) = record.archive.stored.zip(record.backing.as_ref()) else {
            return Ok(());
        };
        let (copy, length) = (stored.copy.id, backing.length);
        if !record.is_released() || length.max(backing.stored_bytes) >= stored.copy.size {
            return Ok(());
        }
        let (mut offset, mut stored_bytes) = (0, 0);
        while offset < length {
            let build_call = |tier_revision| MapCopy { tier_revision, copy, range: offset..length };
            let page = separate_damage(self.call_tier(self.choose_server(None), build_call).await)?;
            let page = page.map_err(|error| JobError::Aborted(error.to_string()))?;
            stored_bytes += page.data_ranges.iter().map(|range| range.end - range.start).sum::<u64>();
            offset = page.end;
        }
        if stored_bytes < record.get_backed_bytes() {
            self.change_manifest_queue(ManifestQueueChange::RecordBackedBytes {
                file,
                copy,
                length,
                stored_bytes,
            })
            .await?;
            self.locks.recall_read_leases(file);
        }
        Ok(())
    }

    /// Leaves an update that fails to the queue, because a full tier must not prevent a release or a verification.
    pub(super) async fn update_or_queue_manifest(
        &self,
        file: FileId,
        description: Option<FileDescription>,
    ) -> JobResult {
        if description.is_some() {
            // This replaces a queued path, and gives the new one a higher version.
            self.change_manifest_queue(ManifestQueueChange::Add(file, description.clone())).await?;
            _ = self.update_manifest(file, description.as_ref()).await;
        } else if self.update_manifest(file, None).await.is_err() {
            self.change_manifest_queue(ManifestQueueChange::Add(file, None)).await?;
        }
        Ok(())
    }

    /// `description` is that of an `archive` request, which alone changes the path.
    async fn update_manifest(&self, file: FileId, description: Option<&FileDescription>) -> JobResult {
        let (rows, version) = self.read_state(|view, Counters { last_epoch, .. }| {
            let version = (last_epoch, MANIFEST_CHANGE_COUNT.get_row(view, &())?.unwrap_or(0));
            Ok((FILES.get_row(view, &file)?.zip((self.get_owner)(view, file)?), version))
        })?;
        let Some((record, (FileOwner { uid, gid }, mode, change_time))) = rows else { return Ok(()) };
        let Some(stored) = record.archive.stored else { return Ok(()) };
        let has_all_data = !stored.is_dirty || record.list_current_objects().next().is_none();
        let update = ManifestUpdate {
            change_time,
            uid,
            gid,
            mode,
            archived_as: description.map(|description| (description.path.clone(), description.archive_time)),
            label: has_all_data.then(|| record.build_copy_label(stored.is_dirty)),
            version,
            path_version: version,
        };
        let action = TierAction::UpdateManifest(stored.copy.id, Box::new(update));
        let reply =
            self.call_tier(self.choose_server(None), |tier_revision| AccessTier { tier_revision, action });
        separate_damage(reply.await)?.map_err(|error| JobError::Aborted(error.to_string()))
    }
}
