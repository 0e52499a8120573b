//! Load reports, the lists of clients and locks, and eviction.

use std::collections::BTreeSet;

use stripefs_consensus::View;
use stripefs_layout::{FileId, SessionId};
use stripefs_protocol::metadata::*;

use super::Leader;
use crate::LeaseDefect;
use crate::failure::Result;
use crate::session::summarize_activity;
use crate::state::Change;
use crate::state::tables::{LOCKED_FILES, OWNED_LOCKS, SESSIONS};

/// One more than a reply holds, which reveals a truncation.
const LOCK_SCAN_LIMIT: usize = ListLocks::MAX_LISTED_COUNT + 1;

fn list_file_locks(
    view: &dyn View,
    sessions: Option<&BTreeSet<SessionId>>,
    file: Option<FileId>,
) -> Result<Vec<(FileId, FileLock)>> {
    let mut rows = match (file, sessions) {
        (None, None) => OWNED_LOCKS.scan_rows(view, &(), None, LOCK_SCAN_LIMIT)?,
        (Some(file), None) => OWNED_LOCKS.scan_rows(view, &file, None, LOCK_SCAN_LIMIT)?,
        (_, Some(_)) => Vec::new(),
    };
    for &session in sessions.into_iter().flatten() {
        let locked_files = match file {
            Some(file) => vec![((session, file), ())],
            None => LOCKED_FILES.scan_rows(view, &session, None, LOCK_SCAN_LIMIT - rows.len())?,
        };
        for ((_, file), ()) in locked_files {
            rows.extend(OWNED_LOCKS.scan_rows(view, &(file, session), None, LOCK_SCAN_LIMIT - rows.len())?);
        }
    }
    Ok(rows.into_iter().map(|(((file, _), _), lock)| (file, lock)).collect())
}

impl Leader {
    /// Needs no quorum, because nothing depends on a report.
    pub fn record_activity(&self, report: ReportActivity) {
        if self.with_sessions(|table| table.check_session(report.session)).is_ok() {
            self.reports.lock().record_activity(report, self.runtime.get_boot_time());
        }
    }

    pub async fn get_activity(&self, request: GetActivity) -> ActivitySummary {
        let reports = self.reports.lock().list_activity(self.runtime.get_boot_time());
        self.runtime.run_blocking(move || summarize_activity(&reports, &request)).await
    }

    pub async fn list_clients(&self, ListClients { sessions }: ListClients) -> Result<Vec<ClientStatus>> {
        let retained_clients =
            if sessions.is_none() { self.list_retained_clients().await? } else { Vec::new() };
        let read = move |view: &dyn View| match sessions {
            None => Ok(SESSIONS.scan_rows(view, &(), None, usize::MAX)?),
            Some(sessions) => {
                let mut rows = Vec::new();
                for session in BTreeSet::from_iter(sessions) {
                    rows.extend(SESSIONS.get_row(view, &session)?.map(|record| (session, record)));
                }
                Ok(rows)
            }
        };
        let rows = self.read_applied_state(read).await?;
        Ok(self.with_sessions(|table| {
            let clients = rows.into_iter().filter_map(|(session, record)| {
                let (state, silence, layout_lock_count) = table.describe_session(session)?;
                let (description, locked_file_count) = (record.description, record.locked_file_count.into());
                Some(ClientStatus {
                    session,
                    credential_name: record.credential_name,
                    description,
                    state,
                    silence,
                    layout_lock_count,
                    locked_file_count,
                })
            });
            clients.chain(retained_clients).collect()
        }))
    }

    pub async fn log_expired_sessions(&self, sessions: &[SessionId]) -> Result<()> {
        if sessions.is_empty() {
            return Ok(());
        }
        for client in self.list_clients(ListClients { sessions: Some(sessions.to_vec()) }).await? {
            let ClientStatus { session, state, locked_file_count, .. } = client;
            let ClientDescription { host_name, mount_point, pid } = client.description;
            tracing::warn!(%session, host_name, mount_point, pid, ?state, locked_file_count, "releasing the locks of a session");
        }
        Ok(())
    }

    pub async fn list_locks(&self, ListLocks { sessions, file }: ListLocks) -> Result<LockList> {
        let sessions = sessions.map(BTreeSet::from_iter);
        let mut layout_locks =
            self.with_sessions(|table| table.list_layout_locks(sessions.as_ref(), file, LOCK_SCAN_LIMIT));
        let mut file_locks =
            self.read_applied_state(move |view| list_file_locks(view, sessions.as_ref(), file)).await?;
        let is_truncated = file_locks.len().max(layout_locks.len()) >= LOCK_SCAN_LIMIT;
        file_locks.truncate(ListLocks::MAX_LISTED_COUNT);
        layout_locks.truncate(ListLocks::MAX_LISTED_COUNT);
        Ok(LockList { file_locks, layout_locks, is_truncated })
    }

    /// Only stops the leases. The client may be cut off and still write under its current one, so the locks
    /// remain for as long after the last lease as those of a session that expires. A session that has ended loses
    /// its retained files.
    pub async fn evict_session(&self, EvictSession { session }: EvictSession) -> Result<()> {
        if let Some(client) =
            self.commit_change::<Option<ClientDescription>>(Change::EvictSession(session)).await?
        {
            let ClientDescription { host_name, mount_point, pid } = client;
            tracing::warn!(%session, host_name, mount_point, pid, "evicted a client");
            self.with_sessions(|table| table.evict_session(session));
            if self.leases.defect == Some(LeaseDefect::SkipEvictionWait) {
                self.end_session(session).await?;
            }
        } else {
            self.release_retentions(vec![session]).await?;
        }
        Ok(())
    }
}
