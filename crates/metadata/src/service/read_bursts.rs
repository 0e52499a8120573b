//! Seals a file without the delay when many clients start to read it, as they do with a checkpoint just after its close.
//!
//! Until the seal, each mount would subscribe at every object, and again in each new generation.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use stripefs_controller_state::get_file_summary;
use stripefs_layout::{BootTime, FileId, SessionId};
use tokio::sync::OnceCell;

use super::Leader;
use crate::failure::Result;

/// The opens of this many sessions do not wait.
const MAX_UNSEALED_READER_COUNT: usize = 8;
/// How long the readers of a file are counted together. They share one attempt, which thus asks its writers this rarely.
const BURST_DURATION: Duration = Duration::from_secs(5);
/// Bounds an attempt.
const SEAL_TIMEOUT: Duration = Duration::from_secs(2);
const SEAL_POLL_INTERVAL: Duration = Duration::from_millis(20);

struct ReadBurst {
    end: BootTime,
    sessions: BTreeSet<SessionId>,
    seal_attempt: Arc<OnceCell<()>>,
}

#[derive(Default)]
pub(super) struct ReadBursts {
    files: BTreeMap<FileId, ReadBurst>,
    next_cleanup_time: BootTime,
}

impl ReadBursts {
    /// Returns the attempt that the open of `session` waits for.
    fn add_reader(&mut self, file: FileId, session: SessionId, now: BootTime) -> Option<Arc<OnceCell<()>>> {
        if self.next_cleanup_time <= now {
            self.files.retain(|_, burst| now < burst.end);
            self.next_cleanup_time = now + BURST_DURATION / 5;
        }
        let create_burst = || ReadBurst {
            end: now + BURST_DURATION,
            sessions: BTreeSet::new(),
            seal_attempt: Arc::default(),
        };
        let burst = self.files.entry(file).or_insert_with(create_burst);
        if burst.sessions.len() <= MAX_UNSEALED_READER_COUNT {
            burst.sessions.insert(session);
        }
        (burst.sessions.len() > MAX_UNSEALED_READER_COUNT).then(|| burst.seal_attempt.clone())
    }
}

impl Leader {
    async fn is_sealed(&self, file: FileId) -> Result<bool> {
        let summary = self.read_applied_rows(move |view| Ok(get_file_summary(view, file)?)).await?;
        Ok(summary.is_none_or(|summary| summary.is_exact))
    }

    /// Precedes the grant of an open for reading.
    pub(super) async fn seal_before_read_burst(&self, file: FileId, session: SessionId) -> Result<()> {
        if !self.with_sessions(|table| table.locks.has_many_holders(file)) || self.is_sealed(file).await? {
            return Ok(());
        }
        let attempt = self.read_bursts.lock().add_reader(file, session, self.runtime.get_boot_time());
        if let Some(attempt) = attempt {
            let seal =
                async || _ = self.runtime.run_with_timeout(SEAL_TIMEOUT, self.seal_closed_file(file)).await;
            Box::pin(attempt.get_or_init(seal)).await;
        }
        Ok(())
    }

    /// Returns at once if a writer still has the file open.
    async fn seal_closed_file(&self, file: FileId) -> Result<()> {
        let has_writer = || self.with_sessions(|table| table.locks.has_active_writer(file));
        // A close that has crossed the grant of its client's open is reported in the second round.
        for _ in 0..2 {
            if has_writer() {
                self.confirm_open_files(vec![file]).await;
            }
        }
        while !has_writer() && !self.is_sealed(file).await? {
            self.controller.request_seal(file);
            self.runtime.sleep(SEAL_POLL_INTERVAL).await;
        }
        Ok(())
    }
}
