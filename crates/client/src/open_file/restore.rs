//! Starts the restore of a released file, whose empty layout must never be taken for a hole.

use std::sync::Arc;

use stripefs_protocol::metadata::RestoreFile;

use super::OpenFile;
use super::view::LayoutView;
use crate::Result;

impl OpenFile {
    pub(crate) async fn is_released(self: &Arc<Self>) -> Result<bool> {
        Ok(self.query_layout_and_size().await?.0.is_released)
    }

    /// Returns whether `view` is released and has data at or after `offset`. The caller must then start again,
    /// with the objects of the restore.
    pub(super) async fn restore_if_released(
        self: &Arc<Self>,
        view: &LayoutView,
        offset: u64,
    ) -> Result<bool> {
        if !view.is_released || offset >= view.size {
            return Ok(false);
        }
        self.context.join_shared_query(|| self.clone().join_restore_round()).await.map(|()| true)
    }

    async fn join_restore_round(self: Arc<Self>) -> Result<()> {
        let restore = async {
            if self.get_view().is_released {
                self.context
                    .call_metadata(RestoreFile { file: self.id, bandwidth_limit: None, is_explicit: false })
                    .await?;
                self.fetch_view(None).await?;
            }
            Ok(())
        };
        self.restores.run(restore).await
    }
}
