//! A file has the latest of its times, so one in the future of the cluster clock would hide later writes. This resets
//! such a time before a write can follow it: after a step back for unsealed files, and at the next write for the others.

use futures::{StreamExt, stream};
use stripefs_controller_state::get_file_summary;
use stripefs_controller_state::record::tables::PENDING_FILES;
use stripefs_layout::{FileId, Timestamp};
use stripefs_protocol::metadata::{Attributes, LayoutGrant, MetadataError, ResetTimes};

use super::{Leader, RETRY_INTERVAL};
use crate::failure::{Failure, Result};
use crate::namespace::{get_attributes, get_inode};
use crate::state::Change;

const PAGE_SIZE: usize = 4096;
const MAX_CONCURRENT_RESET_COUNT: usize = 64;

/// A file that was unsealed when the clock stepped back.
struct PendingReset {
    file: FileId,
    /// Otherwise it hides no write, and keeps its times.
    had_writer: bool,
}

impl Leader {
    async fn commit_time_reset(&self, request: ResetTimes) -> Result<()> {
        self.commit_change::<()>(Change::ResetTimes(request)).await?;
        self.controller.notify_file_changed(request.file);
        Ok(())
    }

    /// Follows a grant for an imminent write. Returns whether `grant` is outdated.
    pub async fn reset_times_before_write(&self, file: FileId, grant: &LayoutGrant) -> Result<bool> {
        let inode_time = self.read_applied_rows(move |view| Ok(get_inode(view, file)?.change_time)).await?;
        let change_time = inode_time.max(grant.change_time);
        if change_time.max(grant.modification_time) <= self.clock.get_time() {
            return Ok(false);
        }
        // The objects still have the times that their last seal recorded.
        let (generation, write_time) = (grant.capability.generation, Some(Timestamp::MAX));
        self.commit_time_reset(ResetTimes { file, generation, change_time, write_time }).await?;
        Ok(true)
    }

    /// Answers a client whose `stat` found a time that no step of the cluster clock explains. Version 4 and its mounts
    /// store such times.
    pub async fn reset_times(&self, request: ResetTimes) -> Result<Option<Attributes>> {
        if !request.change_time.is_in_future(self.clock.get_time()) {
            return Ok(None);
        }
        let read_attributes = || self.read_state(move |view| get_attributes(view, request.file));
        if !read_attributes().await?.is_exact {
            self.commit_time_reset(request).await?;
        }
        read_attributes().await.map(Some)
    }

    /// Runs until it is dropped.
    pub async fn reset_times_after_steps(&self) {
        let step_count = &self.clock.pending_step_count;
        let mut pending_resets = Vec::new();
        loop {
            while *step_count.lock() == 0 {
                self.clock.step_signal.notified().await;
            }
            let listed_count = *step_count.lock();
            let files =
                self.retry_until_success("listing unsealed files", || self.list_unsealed_files()).await;
            pending_resets.extend(files.into_iter().map(|file| PendingReset { file, had_writer: false }));
            while *step_count.lock() == listed_count {
                let attempts = stream::iter(pending_resets).map(|reset| self.attempt_reset(reset));
                let remaining = attempts.buffered(MAX_CONCURRENT_RESET_COUNT).filter_map(std::future::ready);
                pending_resets = remaining.collect().await;
                if pending_resets.is_empty() {
                    *step_count.lock() -= listed_count;
                    break;
                }
                self.runtime.sleep(RETRY_INTERVAL).await;
            }
        }
    }

    async fn list_unsealed_files(&self) -> Result<Vec<FileId>> {
        let (mut files, mut after) = (Vec::new(), None);
        loop {
            let read_page = self.read_applied_state(move |view| {
                let rows = PENDING_FILES.scan_rows(view, &(), after.as_ref(), PAGE_SIZE)?;
                let mut unsealed_files = Vec::new();
                for &(file, ()) in &rows {
                    unsealed_files.extend(
                        get_file_summary(view, file)?.filter(|summary| !summary.is_exact).map(|_| file),
                    );
                }
                Ok((unsealed_files, rows.last().map(|&(file, ())| file)))
            });
            let (page, last_file) = read_page.await?;
            files.extend(page);
            if last_file.is_none() {
                return Ok(files);
            }
            after = last_file;
        }
    }

    /// Returns `reset` if it needs another attempt.
    async fn attempt_reset(&self, PendingReset { file, had_writer }: PendingReset) -> Option<PendingReset> {
        let had_writer = had_writer || self.with_sessions(|table| table.locks.has_active_writer(file));
        let attempt = || async {
            let stored = match self.read_applied_rows(move |view| get_attributes(view, file)).await {
                Err(Failure::Refused(MetadataError::File(_))) => return Ok(true),
                result => result?,
            };
            if !had_writer {
                return Ok(stored.is_exact);
            }
            let Some((generation, write_time)) = self.controller.query_write_time(file).await else {
                return Ok(false);
            };
            let change_time = stored.change_time.max(write_time.unwrap_or(stored.change_time));
            if !change_time.is_in_future(self.clock.get_time()) {
                return Ok(true);
            }
            // This has no effect if the generation has changed, which the next attempt finds out.
            self.commit_time_reset(ResetTimes { file, generation, change_time, write_time }).await?;
            Ok(false)
        };
        let is_finished = self.retry_until_success("time reset", attempt).await;
        (!is_finished).then_some(PendingReset { file, had_writer })
    }
}
