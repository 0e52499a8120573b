//! Keeps the manifests up to date with their files, for `tier extract` and for a restore of the metadata.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use stripefs_controller_state::record::FileOwner;
use stripefs_controller_state::record::tables::FILES;
use stripefs_layout::FileId;
use stripefs_protocol::archive::{AccessTier, FileDescription, ManifestUpdate, TierAction};
use tokio::sync::Notify;

use super::job::{JobError, JobResult, separate_damage};
use crate::Controller;

const CONCURRENT_UPDATE_COUNT: usize = 32;
const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct ManifestUpdates {
    queued_files: Mutex<BTreeSet<FileId>>,
    queue_change: Notify,
    /// An update reads the manifest before it writes, so those of one file must not overlap.
    locks: [tokio::sync::Mutex<()>; CONCURRENT_UPDATE_COUNT],
}

impl ManifestUpdates {
    pub fn queue_file(&self, file: FileId) {
        self.queued_files.lock().insert(file);
        self.queue_change.notify_one();
    }
}

pub async fn update_queued_manifests(controller: Arc<Controller>) {
    let (controller, updates) = (&*controller, &controller.manifest_updates);
    let update_file = |file| async move {
        match controller.update_manifest(file, None).await {
            Ok(()) => {}
            Err(JobError::Aborted(error)) => tracing::warn!(%file, error, "cannot update a manifest"),
            Err(JobError::Transient(_)) => {
                controller.runtime.sleep(RETRY_DELAY).await;
                updates.queue_file(file);
            }
        }
    };
    loop {
        updates.queue_change.notified().await;
        let files = std::mem::take(&mut *updates.queued_files.lock());
        stream::iter(files).for_each_concurrent(CONCURRENT_UPDATE_COUNT, update_file).await;
    }
}

impl Controller {
    /// `description` is that of an `archive` request, which alone changes the path.
    pub(super) async fn update_manifest(
        &self,
        file: FileId,
        description: Option<&FileDescription>,
    ) -> JobResult {
        let _guard = self.manifest_updates.locks[file.0 as usize % CONCURRENT_UPDATE_COUNT].lock().await;
        let rows =
            self.read_state(|view, _| Ok(FILES.get_row(view, &file)?.zip((self.get_owner)(view, file)?)))?;
        let Some((record, (FileOwner { uid, gid }, mode, _))) = rows else { return Ok(()) };
        let Some(stored) = record.archive.stored else { return Ok(()) };
        let has_all_data = !stored.is_dirty || record.list_current_objects().next().is_none();
        let update = ManifestUpdate {
            uid,
            gid,
            mode,
            archived_as: description.map(|description| (description.path.clone(), description.archive_time)),
            label: has_all_data.then(|| record.build_copy_label(stored.is_dirty)),
        };
        let action = TierAction::UpdateManifest(stored.copy.id, Box::new(update));
        let reply =
            self.call_tier(self.choose_server(None), |tier_revision| AccessTier { tier_revision, action });
        separate_damage(reply.await)?.map_err(|error| JobError::Aborted(error.to_string()))
    }
}
