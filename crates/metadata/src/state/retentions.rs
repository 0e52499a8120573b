//! The open files of expired sessions, which are not deleted while their client may return.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stripefs_consensus::Transaction;
use stripefs_controller_state::record::freed::{add_absent_holder, remove_absent_holders};
use stripefs_layout::{FileId, SessionId};
use stripefs_protocol::metadata::ClientDescription;

use super::tables::{RETAINED_FILES, RETENTIONS, SESSIONS, SWEEP_TIMER};
use crate::failure::Result;

pub(crate) const SWEEP_INTERVAL: Duration = Duration::from_secs(3600);
/// A retention outlasts its session by this many sweeps.
pub(crate) const RETENTION_SWEEP_COUNT: u32 = 24;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RetentionRecord {
    pub credential_name: String,
    pub description: ClientDescription,
    pub file_count: u64,
    /// See [`RetainFiles::has_unknown_locks`].
    pub has_unknown_locks: bool,
    pub sweep_count: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RetainFiles {
    pub session: SessionId,
    pub files: Vec<FileId>,
    /// The session's locks are unknown, so `files` are from `OPEN_FILES`.
    pub has_unknown_locks: bool,
}

/// Does nothing if the session has ended.
pub(crate) fn retain_files(
    transaction: &mut dyn Transaction,
    RetainFiles { session, files, has_unknown_locks }: RetainFiles,
) -> Result<()> {
    if let Some(record) = SESSIONS.get_row(transaction, &session)? {
        let retention = RetentionRecord {
            credential_name: record.credential_name,
            description: record.description,
            file_count: files.len() as u64,
            has_unknown_locks,
            sweep_count: 0,
        };
        RETENTIONS.put_row(transaction, &session, &retention);
        RETAINED_FILES.put_row(transaction, &session, &files);
        files.into_iter().try_for_each(|file| add_absent_holder(transaction, file, session))?;
    }
    Ok(())
}

pub(crate) fn release_files(transaction: &mut dyn Transaction, session: SessionId) -> Result<()> {
    // A retention that has timed out says nothing about its client, which may still return with an unanswered write.
    let retention = RETENTIONS.get_row(transaction, &session)?;
    if retention.is_some_and(|retention| retention.sweep_count <= RETENTION_SWEEP_COUNT) {
        for file in RETAINED_FILES.get_row(transaction, &session)?.unwrap_or_default() {
            remove_absent_holders(transaction, file, |holder| holder == session)?;
        }
    }
    RETENTIONS.delete_row(transaction, &session);
    RETAINED_FILES.delete_row(transaction, &session);
    Ok(())
}

pub(crate) fn advance_sweep_timer(transaction: &mut dyn Transaction, step: Duration) -> Result<bool> {
    let elapsed = SWEEP_TIMER.get_row(transaction, &())?.unwrap_or_default().saturating_add(step);
    let is_due = elapsed >= SWEEP_INTERVAL;
    SWEEP_TIMER.put_row(transaction, &(), &if is_due { Duration::ZERO } else { elapsed });
    Ok(is_due)
}

/// Ages the retentions of ended sessions, and returns those that are to be released.
pub(crate) fn sweep_retentions(transaction: &mut dyn Transaction) -> Result<Vec<SessionId>> {
    let mut expired = Vec::new();
    for (session, mut retention) in RETENTIONS.scan_rows(transaction, &(), None, usize::MAX)? {
        if SESSIONS.get_row(transaction, &session)?.is_none() {
            retention.sweep_count += 1;
            RETENTIONS.put_row(transaction, &session, &retention);
            expired.extend((retention.sweep_count > RETENTION_SWEEP_COUNT).then_some(session));
        }
    }
    Ok(expired)
}
