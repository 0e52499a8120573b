//! Opens, renews and ends sessions.

use std::time::Duration;

use stripefs_consensus::View;
use stripefs_controller_state::get_file_summary;
use stripefs_layout::{FileId, Generation, SessionId};
use stripefs_protocol::metadata::{ClientDescription, CloseSession, OpenSession, RenewSession, Renewal};

use super::Leader;
use crate::failure::Result;
use crate::state::Change;
use crate::state::sessions::list_next_unlocked_files;
use crate::state::tables::SESSIONS;

/// How often a renewal checks whether the end of its session's silence has been committed.
const SILENCE_POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Leader {
    pub async fn check_session(&self, session: SessionId) -> Result<()> {
        if let Err(error) = self.with_sessions(|table| table.check_session(session)) {
            // A deposed leader does not know the sessions of its successor.
            self.confirm_term().await?;
            return Err(error.into());
        }
        Ok(())
    }

    /// Precedes the extension of read leases, which a later leader takes for expired after a recorded silence.
    pub async fn end_silence(&self, session: SessionId) -> Result<()> {
        while !self.with_sessions(|table| table.end_silence(session, self.runtime.get_boot_time()))? {
            self.runtime.sleep(SILENCE_POLL_INTERVAL).await;
            self.confirm_term().await?;
        }
        Ok(())
    }

    pub async fn open_session(&self, credential_name: &str, request: OpenSession) -> Result<SessionId> {
        let client = request.client;
        // A retry must not leave a session behind, because a new leader would wait for it to expire.
        let now = self.runtime.get_boot_time();
        if let Some(session) = self.with_sessions(|table| table.find_unused_session(client, now)) {
            let record = self.read_state(move |view| Ok(SESSIONS.get_row(view, &session)?)).await?;
            if record.is_some_and(|record| {
                record.locked_file_count == 0 && record.credential_name == credential_name
            }) {
                return Ok(session);
            }
        }
        let ClientDescription { host_name, mount_point, pid } = request.description.clone();
        let change = Change::OpenSession { request, credential_name: credential_name.into() };
        let session: SessionId = self.commit_change(change).await?;
        tracing::info!(%session, credential_name, host_name, mount_point, pid, "a client has opened a session");
        self.with_sessions(|table| {
            table.add_session(
                session,
                client,
                credential_name,
                mount_point.is_some(),
                self.runtime.get_boot_time(),
            )
        });
        Ok(session)
    }

    /// Serves the clients of the previous release.
    pub async fn renew_session(&self, request: RenewSession) -> Result<Renewal> {
        // The client times its lease from the send, so any later leader starts its timer after that.
        if request.acknowledged.is_some() && request.updates.is_empty() {
            self.confirm_term_lazily().await?;
        } else {
            self.confirm_term().await?;
        }
        if !self.accept_renewal(&request).await? {
            return Ok(Renewal::default());
        }
        if let Some(notification) = self.with_sessions(|table| table.wait_for_notification(request.session)) {
            let interval = self.with_sessions(|table| table.get_poll_interval(&request));
            self.runtime.run_with_timeout(interval, notification).await.unwrap_or_default();
        }
        Ok(self.complete_renewal(self.with_sessions(|table| table.answer_renewal(request.session))?))
    }

    /// Returns false if the client must reassert its locks. Any answer needs a confirmation of the term.
    pub async fn accept_renewal(&self, request: &RenewSession) -> Result<bool> {
        let new_files = loop {
            let now = self.runtime.get_boot_time();
            let renewal = self.with_sessions(|table| {
                table
                    .end_silence(request.session, now)?
                    .then(|| table.begin_renewal(request, now))
                    .transpose()
            });
            if let Some(new_files) = renewal? {
                break new_files;
            }
            self.runtime.sleep(SILENCE_POLL_INTERVAL).await;
            self.confirm_term().await?;
        };
        let Some(mut new_files) = new_files else { return Ok(false) };
        new_files.extend(self.with_sessions(|table| table.list_unverified_page_leases(request.session)));
        if !new_files.is_empty() {
            self.revoke_outdated_locks(request.session, new_files).await?;
        }
        Ok(true)
    }

    pub fn complete_renewal(&self, renewal: Renewal) -> Renewal {
        Renewal {
            quota_revision: self.quotas.get_revision(),
            wall_time: Some(self.clock.get_time()),
            ..renewal
        }
    }

    /// Sends the revocations and page recalls that reasserted locks missed while this leader did not know them.
    async fn revoke_outdated_locks(&self, session: SessionId, files: Vec<FileId>) -> Result<()> {
        let read = move |view: &dyn View| {
            let mut generations = Vec::new();
            for file in files {
                generations.push((file, get_file_summary(view, file)?.map(|summary| summary.generation)));
            }
            Ok(generations)
        };
        for (file, generation) in self.read_applied_state(read).await? {
            self.with_sessions(|table| {
                table.revoke_locks(file, generation.unwrap_or_default());
                // A deleted file may have reached any generation after the client's previous session expired.
                table.verify_page_lease(session, file, generation.unwrap_or(Generation(u64::MAX)));
            });
        }
        Ok(())
    }

    pub async fn close_session(
        &self,
        credential_name: &str,
        CloseSession { session }: CloseSession,
    ) -> Result<()> {
        if self.with_sessions(|table| table.check_session(session)).is_err() {
            // The client's next session has asserted the files that it still needs.
            self.commit_all_open_files().await?;
        }
        match self.with_sessions(|table| table.mark_closed(session).then(|| table.check_session(session))) {
            Some(Ok(())) => self.end_session(session).await,
            // An expired session keeps its locks until its last write has timed out.
            Some(Err(_)) => {
                self.with_sessions(|table| table.clear_open_files(session));
                self.run_with_confirmation(self.commit_all_open_files()).await
            }
            None => self.close_retention(credential_name, session).await,
        }
    }

    pub async fn end_session(&self, session: SessionId) -> Result<()> {
        // One command for all locks would delay every other change for seconds.
        while self.controller.get_cluster_version().is_current()
            && !self.read_applied_state(move |view| list_next_unlocked_files(view, session)).await?.is_empty()
        {
            for file in self.commit_change::<Vec<FileId>>(Change::ReleaseSessionLocks(session)).await? {
                self.wake_lock_waiters(file).await?;
            }
        }
        let unlocked_files: Vec<FileId> = self.commit_change(Change::EndSession(session)).await?;
        let is_closed = self.with_sessions(|table| table.remove_session(session));
        self.leases.table.lock().remove_session(session);
        self.reports.lock().remove_session(session);
        for file in unlocked_files {
            self.wake_lock_waiters(file).await?;
        }
        self.release_retentions(Vec::from_iter(is_closed.then_some(session))).await
    }
}
