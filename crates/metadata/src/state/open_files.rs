//! The files that each session has open, for a leader that never hears from its client.

use serde::{Deserialize, Serialize};
use stripefs_consensus::{Transaction, View};
use stripefs_layout::{FileId, SessionId};

use super::tables::{OPEN_FILES, SESSIONS};
use crate::failure::Result;

const ROWS_PER_SESSION: u64 = 61;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct OpenFileUpdate {
    pub session: SessionId,
    pub file: FileId,
    pub is_open: bool,
}

/// A key for each file would leave a tombstone for each close, which a new leader's scan would have to pass.
fn build_key(session: SessionId, file: FileId) -> (SessionId, u8) {
    (session, (file.0 % ROWS_PER_SESSION) as u8)
}

pub(crate) fn is_file_listed(view: &dyn View, session: SessionId, file: FileId) -> Result<bool> {
    Ok(OPEN_FILES.get_row(view, &build_key(session, file))?.is_some_and(|files| files.contains(&file)))
}

/// Ignores the updates of sessions that have ended.
pub(crate) fn update_open_files(transaction: &mut dyn Transaction, updates: &[OpenFileUpdate]) -> Result<()> {
    for &OpenFileUpdate { session, file, is_open } in updates {
        if SESSIONS.get_row(transaction, &session)?.is_some() {
            let key = build_key(session, file);
            let mut files = OPEN_FILES.get_row(transaction, &key)?.unwrap_or_default();
            files.retain(|listed| *listed != file);
            files.extend(is_open.then_some(file));
            OPEN_FILES.put_row(transaction, &key, &files);
        }
    }
    Ok(())
}

pub(super) fn delete_open_files(transaction: &mut dyn Transaction, session: SessionId) -> Result<()> {
    for (key, _) in OPEN_FILES.scan_rows(transaction, &session, None, usize::MAX)? {
        OPEN_FILES.delete_row(transaction, &key);
    }
    Ok(())
}
