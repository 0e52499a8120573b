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
    /// A later time may be from before the step, even if the clock has caught up while an object was unreachable.
    /// `None` after a reset.
    step_time: Option<Timestamp>,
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
        let pending_steps = &self.clock.pending_steps;
        let mut pending_resets = Vec::new();
        loop {
            let Some(steps) = *pending_steps.lock() else {
                self.clock.step_signal.notified().await;
                continue;
            };
            let files =
                self.retry_until_success("listing unsealed files", || self.list_unsealed_files()).await;
            pending_resets.extend(files.into_iter().map(|file| PendingReset {
                file,
                had_writer: false,
                step_time: Some(steps.time),
            }));
            while *pending_steps.lock() == Some(steps) {
                let attempts = stream::iter(pending_resets).map(|reset| self.attempt_reset(reset));
                let remaining = attempts.buffered(MAX_CONCURRENT_RESET_COUNT).filter_map(std::future::ready);
                pending_resets = remaining.collect().await;
                if pending_resets.is_empty() {
                    pending_steps.lock().take_if(|current_steps| *current_steps == steps);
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
    async fn attempt_reset(&self, reset: PendingReset) -> Option<PendingReset> {
        let PendingReset { file, had_writer, step_time } = reset;
        let remaining_reset = |had_writer, step_time| Some(PendingReset { file, had_writer, step_time });
        let had_writer = had_writer || self.with_sessions(|table| table.locks.has_active_writer(file));
        let attempt = || async {
            let stored = match self.read_applied_rows(move |view| get_attributes(view, file)).await {
                Err(Failure::Refused(MetadataError::File(_))) => return Ok(None),
                result => result?,
            };
            if !had_writer {
                // A time that the clock passes before the next writer opens the file hides no write.
                let is_certain = !self.with_sessions(|table| table.may_have_unknown_writers());
                let step_time = if is_certain { Some(self.clock.get_time()) } else { step_time };
                return Ok(remaining_reset(false, step_time).filter(|_| !stored.is_exact));
            }
            let Some((generation, write_time)) = self.controller.query_write_time(file).await else {
                return Ok(remaining_reset(true, step_time));
            };
            let change_time = stored.change_time.max(write_time.unwrap_or(stored.change_time));
            let now = self.clock.get_time();
            let is_suspect = |time: Timestamp| time.is_in_future(step_time.unwrap_or(now));
            if !is_suspect(change_time) {
                return Ok(None);
            }
            let write_time = write_time.map(|time| if is_suspect(time) { Timestamp::MAX } else { time });
            self.commit_time_reset(ResetTimes { file, generation, change_time, write_time }).await?;
            // The reset has no effect if the generation has changed.
            let current = self.read_applied_rows(move |view| Ok(get_file_summary(view, file)?)).await?;
            let is_reset = current.is_some_and(|summary| summary.change_time >= now);
            Ok(remaining_reset(true, step_time.filter(|_| !is_reset && write_time == Some(Timestamp::MAX))))
        };
        self.retry_until_success("time reset", attempt).await
    }
}
