//! Keeps the manifests up to date with their files, for `tier extract` and for a restore of the metadata.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use stripefs_controller_state::record::FileOwner;
use stripefs_controller_state::record::tables::FILES;
use stripefs_layout::{ArchiveCopyId, FileId};
use stripefs_protocol::archive::{AccessTier, FileDescription, ManifestUpdate, TierAction};
use tokio::sync::Notify;

use super::job::{JobError, JobResult, separate_damage};
use crate::Controller;

const CONCURRENT_UPDATE_COUNT: usize = 32;
const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct ManifestUpdates {
    /// Each with the description of an `archive` request whose path is not stored yet.
    queued_files: Mutex<BTreeMap<FileId, Option<FileDescription>>>,
    queue_change: Notify,
}

impl ManifestUpdates {
    pub fn queue_file(&self, file: FileId) {
        self.queue_description(file, None);
    }

    fn queue_description(&self, file: FileId, description: Option<FileDescription>) {
        let mut files = self.queued_files.lock();
        let queued = files.entry(file).or_default();
        *queued =
            queued.take().into_iter().chain(description).max_by_key(|description| description.archive_time);
        self.queue_change.notify_one();
    }
}

pub async fn update_queued_manifests(controller: Arc<Controller>) {
    let (controller, updates) = (&*controller, &controller.manifest_updates);
    let update_file = |(file, description): (_, Option<_>)| async move {
        match controller.update_manifest(file, description.as_ref(), TierAction::UpdateManifest).await {
            Ok(()) => {}
            Err(JobError::Aborted(error)) => tracing::warn!(%file, error, "cannot update a manifest"),
            Err(JobError::Transient(_)) => {
                controller.runtime.sleep(RETRY_DELAY).await;
                updates.queue_description(file, description);
            }
        }
    };
    loop {
        updates.queue_change.notified().await;
        let files = std::mem::take(&mut *updates.queued_files.lock());
        stream::iter(files).for_each_concurrent(CONCURRENT_UPDATE_COUNT, update_file).await;
    }
}

type ActionBuilder = fn(ArchiveCopyId, Box<ManifestUpdate>) -> TierAction;

impl Controller {
    /// Leaves an update that fails to the queue, because a full tier must not prevent a release or a verification.
    pub(super) async fn update_or_queue_manifest(&self, file: FileId, description: Option<FileDescription>) {
        let build_action: ActionBuilder =
            if description.is_some() { TierAction::UpdateManifest } else { TierAction::UpdateLabel };
        if self.update_manifest(file, description.as_ref(), build_action).await.is_err() {
            self.manifest_updates.queue_description(file, description);
        }
    }

    /// `description` is that of an `archive` request, which alone changes the path.
    async fn update_manifest(
        &self,
        file: FileId,
        description: Option<&FileDescription>,
        build_action: ActionBuilder,
    ) -> JobResult {
        let rows =
            self.read_state(|view, _| Ok(FILES.get_row(view, &file)?.zip((self.get_owner)(view, file)?)))?;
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
        };
        let action = build_action(stored.copy.id, Box::new(update));
        let reply =
            self.call_tier(self.choose_server(None), |tier_revision| AccessTier { tier_revision, action });
        separate_damage(reply.await)?.map_err(|error| JobError::Aborted(error.to_string()))
    }
}
