//! Keeps the open files of a session that expires, until its client returns or a day has passed.

use futures::future::try_join_all;
use stripefs_layout::SessionId;
use stripefs_protocol::metadata::{ClientStatus, SessionState};
use stripefs_protocol::timing::SESSION_TIMEOUT;

use super::Leader;
use crate::failure::Result;
use crate::state::Change;
use crate::state::retentions::SWEEP_INTERVAL;
use crate::state::tables::RETENTIONS;

impl Leader {
    /// Commits the updates of `OPEN_FILES` up to the one with `update_number`.
    pub async fn commit_open_files(&self, update_number: u64) -> Result<()> {
        while !self.with_sessions(|table| table.open_file_updates.is_committed(update_number)) {
            let commit_batch = async {
                let updates = self.with_sessions(|table| table.open_file_updates.get_batch());
                if let update_count @ 1.. = updates.len() {
                    self.propose_change::<()>(Change::UpdateOpenFiles(updates)).await?;
                    self.with_sessions(|table| table.open_file_updates.remove_batch(update_count));
                }
                Ok(())
            };
            // Boxed to keep the future of every request small.
            Box::pin(self.open_file_commits.run(commit_batch)).await?;
        }
        Ok(())
    }

    pub async fn commit_all_open_files(&self) -> Result<()> {
        self.commit_open_files(self.with_sessions(|table| table.open_file_updates.get_last_number())).await
    }

    pub async fn end_expired_session(&self, session: SessionId) -> Result<()> {
        if let Some(request) = self.with_sessions(|table| table.begin_retention(session)) {
            self.commit_change::<()>(Change::RetainFiles(request)).await?;
        }
        self.end_session(session).await
    }

    pub async fn sweep_retentions(&self) -> Result<()> {
        self.release_retentions(self.commit_change(Change::SweepRetentions).await?).await
    }

    pub async fn release_retentions(&self, mut sessions: Vec<SessionId>) -> Result<()> {
        self.with_sessions(|table| sessions.retain(|&session| table.has_retention(session)));
        try_join_all(sessions.iter().map(|&session| self.commit_change::<()>(Change::ReleaseFiles(session))))
            .await?;
        self.with_sessions(|table| sessions.into_iter().for_each(|id| table.set_retained_files(id, None)));
        Ok(())
    }

    /// Releases the retention of an ended `session` at its client's request.
    pub async fn close_retention(&self, credential_name: &str, session: SessionId) -> Result<()> {
        let retention = self.read_state(move |view| Ok(RETENTIONS.get_row(view, &session)?)).await?;
        if retention.is_some_and(|retention| retention.credential_name == credential_name) {
            self.release_retentions(vec![session]).await?;
        }
        Ok(())
    }

    /// Returns the ended sessions that have a retention.
    pub async fn list_retained_clients(&self) -> Result<Vec<ClientStatus>> {
        let mut rows =
            self.read_applied_state(|view| Ok(RETENTIONS.scan_rows(view, &(), None, usize::MAX)?)).await?;
        self.with_sessions(|table| rows.retain(|(session, _)| table.describe_session(*session).is_none()));
        let clients = rows.into_iter().map(|(session, retention)| ClientStatus {
            session,
            credential_name: retention.credential_name,
            description: retention.description,
            state: SessionState::Retained,
            silence: SESSION_TIMEOUT + retention.sweep_count * SWEEP_INTERVAL,
            layout_lock_count: retention.file_count,
            locked_file_count: 0,
        });
        Ok(clients.collect())
    }
}
