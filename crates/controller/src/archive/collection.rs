//! Deletes the copies that no file references.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use stripefs_controller_state::command::Command;
use stripefs_controller_state::record::archive::{ArchiveCounters, list_stale_copies};
use stripefs_controller_state::record::tables::{ARCHIVE_COPIES, LAST_RETAINED_COPY, RETIRED_COPIES};
use stripefs_layout::{ArchiveCopyId, FileId};
use stripefs_protocol::archive::{AccessTier, ListCopies, TierAction};
use stripefs_protocol::metadata::MetadataError;
use stripefs_protocol::timing::HEARTBEAT_INTERVAL;

use crate::Controller;
use crate::background::log_failure;

/// A copy is deleted this long after it was seen retired, when the requests that were using it have ended.
const DELETION_DELAY: Duration = Duration::from_secs(2);
const SEARCH_RETRY_DELAY: Duration = Duration::from_secs(30);
const PAGE_SIZE: usize = 4096;
const CONCURRENT_DELETION_COUNT: usize = 32;

pub async fn delete_retired_copies(controller: Arc<Controller>) {
    let mut cursor = None;
    loop {
        let rows =
            controller.read_state(|view, _| RETIRED_COPIES.scan_rows(view, &(), cursor.as_ref(), PAGE_SIZE));
        let rows = log_failure("list retired archive copies", rows).unwrap_or_default();
        cursor = rows.get(PAGE_SIZE - 1).map(|(copy, ())| *copy);
        controller.runtime.sleep(DELETION_DELAY).await;
        let deletions: Vec<_> = rows.into_iter().map(|(copy, ())| delete_copy(&controller, copy)).collect();
        let results: Vec<_> = stream::iter(deletions).buffered(CONCURRENT_DELETION_COUNT).collect().await;
        let copies: Vec<_> = results.into_iter().flatten().collect();
        if !copies.is_empty() {
            log_failure(
                "forget archive copies",
                controller.propose_command(&Command::ForgetCopies(copies)).await,
            );
        }
    }
}

impl Controller {
    /// Returns whether the deletion of `file` must wait for [`Self::delete_stale_copies`]. A metadata restore takes
    /// a copy without replicas for the content of a released file.
    pub fn has_stale_copies(&self, file: FileId) -> bool {
        !self.read_state(|view, _| list_stale_copies(view, file)).is_ok_and(|copies| copies.is_empty())
    }

    /// Returns those of `files` whose stale copies are all deleted. No session may hold one of `files`, because a dirty
    /// copy can be its backing.
    pub async fn delete_stale_copies(&self, files: &[FileId]) -> Vec<FileId> {
        let delete_file_copies = |file| async move {
            let copies = self.read_state(|view, _| list_stale_copies(view, file));
            for copy in log_failure("list stale archive copies", copies)? {
                delete_copy(self, copy).await?;
            }
            Some(file)
        };
        let deletions: Vec<_> = files.iter().copied().map(delete_file_copies).collect();
        let results: Vec<_> = stream::iter(deletions).buffered(CONCURRENT_DELETION_COUNT).collect().await;
        results.into_iter().flatten().collect()
    }
}

async fn delete_copy(controller: &Controller, copy: ArchiveCopyId) -> Option<ArchiveCopyId> {
    let build_call = |tier_revision| AccessTier { tier_revision, action: TierAction::DeleteCopy(copy) };
    let result = controller.call_tier(controller.choose_server(None), build_call).await;
    result
        .inspect_err(|error| tracing::debug!(%copy, %error, "cannot delete an archive copy"))
        .ok()
        .map(|()| copy)
}

/// Finds what a delayed upload has written after the deletion of its copy.
pub async fn collect_orphan_copies(controller: Arc<Controller>) {
    let interval = controller.options.tier_search_interval;
    let mut delay = SEARCH_RETRY_DELAY;
    loop {
        // A mirror can have copies that were deleted since it was made, and that a metadata restore might trust.
        let change = controller.tier_load.change.notified();
        if controller.runtime.run_with_timeout(delay.min(interval), change).await.is_ok() {
            // The servers get the new location with their next heartbeats.
            controller.runtime.sleep(4 * HEARTBEAT_INTERVAL).await;
        }
        let result = log_failure("search for orphan archive copies", search_tier(&controller).await);
        delay = if result.is_some() { interval } else { SEARCH_RETRY_DELAY };
    }
}

async fn search_tier(controller: &Arc<Controller>) -> Result<(), MetadataError> {
    let last_copy = controller.read_state(|view, _| ArchiveCounters::load(view))?.last_copy;
    let last_retained = controller.read_state(|view, _| LAST_RETAINED_COPY.get_row(view, &()))?;
    let mut start = last_retained.unwrap_or_default().get_next();
    while start <= last_copy {
        let page = controller
            .call_tier(controller.choose_server(None), |tier_revision| ListCopies { tier_revision, start });
        let page = page.await.map_err(|error| MetadataError::Unavailable(error.to_string()))?;
        let Some(last) = page.last() else { break };
        start = last.get_next();
        let orphans = controller.read_state_in_background(|view, _| {
            Ok(page
                .into_iter()
                .filter(|copy| matches!(ARCHIVE_COPIES.get_row(view, copy), Ok(None)))
                .collect())
        });
        let orphans: Vec<_> = orphans.await?;
        if !orphans.is_empty() {
            controller.propose_command(&Command::RetireCopies(orphans)).await?;
        }
    }
    Ok(())
}
