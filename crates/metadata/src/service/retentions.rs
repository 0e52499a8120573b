//! Keeps the open files of a session that expires, until its client returns or a day has passed.

use futures::future::try_join_all;
use stripefs_layout::SessionId;
use stripefs_protocol::metadata::{ClientStatus, SessionState};
use stripefs_protocol::timing::SESSION_TIMEOUT;

use super::Leader;
use super::maintenance::SWEEP_INTERVAL;
use crate::failure::Result;
use crate::state::Change;
use crate::state::tables::RETENTIONS;

impl Leader {
    /// Must precede the end of the `ending` sessions.
    pub async fn update_retentions(&self, ending: &[SessionId]) -> Result<()> {
        let requests = self.with_sessions(|table| table.begin_retentions(ending));
        try_join_all(
            requests.into_iter().map(|request| self.commit_change::<()>(Change::RetainFiles(request))),
        )
        .await?;
        self.release_retentions(self.with_sessions(|table| table.list_needless_retentions())).await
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
        let shared_count = self.with_sessions(|table| table.count_shared_files()) as u64;
        let clients = rows.into_iter().map(|(session, retention)| ClientStatus {
            session,
            credential_name: retention.credential_name,
            description: retention.description,
            state: SessionState::Retained,
            silence: SESSION_TIMEOUT + retention.sweep_count * SWEEP_INTERVAL,
            layout_lock_count: if retention.is_shared { shared_count } else { retention.file_count },
            locked_file_count: 0,
        });
        Ok(clients.collect())
    }
}
