//! Archives, releases and restores files.

use stripefs_layout::{FileId, MigrationId};
use stripefs_protocol::metadata::{
    ArchiveAction, ArchiveState, GetArchiveState, RestoreFile, StartArchiveAction,
};

use crate::{Administration, Client, Result};

impl Client {
    /// Returns whether a regular file is archived or released.
    pub async fn get_archive_state(&self, file: FileId) -> Result<ArchiveState> {
        self.context.call_metadata(GetArchiveState { file }).await
    }

    /// Starts to restore a released file, as a read would, or sets the limit of its running restore. `bandwidth_limit` is
    /// in bytes per second.
    pub async fn start_restore(&self, file: FileId, bandwidth_limit: Option<u64>) -> Result<()> {
        self.context.call_metadata(RestoreFile { file, bandwidth_limit, is_explicit: true }).await
    }
}

impl Administration {
    /// Queues a migration that archives or releases `file`. `bandwidth_limit` is in bytes per second.
    pub async fn start_archive_action(
        &self,
        file: FileId,
        action: ArchiveAction,
        bandwidth_limit: Option<u64>,
    ) -> Result<MigrationId> {
        self.call_with_id(|id| StartArchiveAction { id, file, action, bandwidth_limit }).await
    }
}
