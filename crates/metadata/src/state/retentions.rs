//! The open files of silent and expired sessions, which are not deleted while their client may return.

use serde::{Deserialize, Serialize};
use stripefs_consensus::Transaction;
use stripefs_layout::{FileId, SessionId};
use stripefs_protocol::metadata::ClientDescription;

use super::tables::{RETAINED_FILES, RETENTIONS, SESSIONS};
use crate::failure::Result;

/// A retention outlasts its session by this many hourly sweeps.
pub(crate) const RETENTION_SWEEP_COUNT: u32 = 24;
/// The key of the files that are retained for all sessions whose locks were unknown. No session has this ID.
pub(crate) const SHARED_RETENTION: SessionId = SessionId(0);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RetentionRecord {
    pub credential_name: String,
    pub description: ClientDescription,
    pub file_count: u64,
    /// See [`RetainFiles::is_shared`].
    pub is_shared: bool,
    pub sweep_count: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RetainFiles {
    pub session: SessionId,
    pub files: Vec<FileId>,
    /// The session's locks are unknown, so `files` are added to [`SHARED_RETENTION`], which it then holds with the others.
    pub is_shared: bool,
}

/// Does nothing if the session has ended.
pub(crate) fn retain_files(
    transaction: &mut dyn Transaction,
    RetainFiles { session, files, is_shared }: RetainFiles,
) -> Result<()> {
    if let Some(record) = SESSIONS.get_row(transaction, &session)? {
        let retention = RetentionRecord {
            credential_name: record.credential_name,
            description: record.description,
            file_count: files.len() as u64,
            is_shared,
            sweep_count: 0,
        };
        RETENTIONS.put_row(transaction, &session, &retention);
        if !is_shared {
            RETAINED_FILES.put_row(transaction, &session, &files);
        } else if !files.is_empty() {
            let earlier_files = RETAINED_FILES.get_row(transaction, &SHARED_RETENTION)?.unwrap_or_default();
            RETAINED_FILES.put_row(transaction, &SHARED_RETENTION, &[earlier_files, files].concat());
        }
    }
    Ok(())
}

pub(crate) fn release_files(transaction: &mut dyn Transaction, session: SessionId) {
    RETENTIONS.delete_row(transaction, &session);
    RETAINED_FILES.delete_row(transaction, &session);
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
