//! The durable part of a session: its existence, its silence and its file locks.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stripefs_consensus::{Transaction, View};
use stripefs_layout::{ClientId, FileId, SessionId};
use stripefs_protocol::metadata::{ClientDescription, MetadataError, OpenSession};

use super::lock_index::delete_session_locks;
use super::open_files::delete_open_files;
use super::tables::{LOCKED_FILES, SESSION_LOCK_COUNTS, SESSIONS, update_counters};
use crate::failure::Result;

const MAX_SESSION_COUNT: u64 = 100_000;
/// A command releases the locks of whole files, until it has reached this many.
const LOCKS_PER_STEP: u32 = 4096;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SessionRecord {
    pub client: ClientId,
    /// Only this credential may use the session.
    pub credential_name: String,
    pub description: ClientDescription,
    /// It gets no further lease.
    pub is_evicted: bool,
    pub locked_file_count: u32,
    /// No lease was granted for at least this long. It is zero before the next one is.
    pub silence: Duration,
}

pub(crate) fn get_session(view: &dyn View, session: SessionId) -> Result<SessionRecord> {
    Ok(SESSIONS.get_row(view, &session)?.ok_or(MetadataError::SessionExpired(session))?)
}

pub(crate) fn open_session(
    transaction: &mut dyn Transaction,
    request: OpenSession,
    credential_name: String,
) -> Result<SessionId> {
    let counters = update_counters(transaction, |counters| {
        counters.last_session = counters.last_session.get_next();
        counters.session_count += 1;
    })?;
    if counters.session_count > MAX_SESSION_COUNT {
        let reason = format!("the cluster has reached its limit of {MAX_SESSION_COUNT} sessions");
        return Err(MetadataError::InvalidRequest(reason).into());
    }
    let record = SessionRecord {
        client: request.client,
        credential_name,
        description: request.description,
        is_evicted: false,
        locked_file_count: 0,
        silence: Duration::ZERO,
    };
    SESSIONS.put_row(transaction, &counters.last_session, &record);
    Ok(counters.last_session)
}

pub(crate) fn record_silences(
    transaction: &mut dyn Transaction,
    silences: Vec<(SessionId, Duration)>,
) -> Result<()> {
    for (session, silence) in silences {
        if let Some(record) = SESSIONS.get_row(transaction, &session)? {
            SESSIONS.put_row(transaction, &session, &SessionRecord { silence, ..record });
        }
    }
    Ok(())
}

/// Returns the client, or `None` if the session has ended.
pub(crate) fn evict_session(
    transaction: &mut dyn Transaction,
    session: SessionId,
) -> Result<Option<ClientDescription>> {
    let Some(mut record) = SESSIONS.get_row(transaction, &session)? else { return Ok(None) };
    record.is_evicted = true;
    SESSIONS.put_row(transaction, &session, &record);
    Ok(Some(record.description))
}

/// Returns the files of the next [`release_locks`]. There are none if [`end_session`] can release all locks.
pub(crate) fn list_next_unlocked_files(view: &dyn View, session: SessionId) -> Result<Vec<FileId>> {
    let (mut files, mut lock_count) = (Vec::new(), 0);
    for ((_, file), count) in
        SESSION_LOCK_COUNTS.scan_rows(view, &session, None, LOCKS_PER_STEP as usize + 1)?
    {
        if lock_count >= LOCKS_PER_STEP {
            return Ok(files);
        }
        files.push(file);
        lock_count += count;
    }
    Ok(Vec::new())
}

/// Releases a part of the locks. It evicts the session, so that no later leader renews it without them.
pub(crate) fn release_locks(transaction: &mut dyn Transaction, session: SessionId) -> Result<Vec<FileId>> {
    let Some(mut record) = SESSIONS.get_row(transaction, &session)? else { return Ok(Vec::new()) };
    let files = list_next_unlocked_files(transaction, session)?;
    for &file in &files {
        delete_session_locks(transaction, session, file)?;
        LOCKED_FILES.delete_row(transaction, &(session, file));
    }
    record.is_evicted = true;
    record.locked_file_count = record.locked_file_count.saturating_sub(files.len() as u32);
    SESSIONS.put_row(transaction, &session, &record);
    Ok(files)
}

/// Deletes the session if it exists, and returns the files on which it held file locks.
pub(crate) fn end_session(transaction: &mut dyn Transaction, session: SessionId) -> Result<Vec<FileId>> {
    let Some(record) = SESSIONS.get_row(transaction, &session)? else { return Ok(Vec::new()) };
    let mut files = Vec::new();
    let row_count = record.locked_file_count as usize;
    for ((_, file), ()) in LOCKED_FILES.scan_rows(transaction, &session, None, row_count)? {
        delete_session_locks(transaction, session, file)?;
        LOCKED_FILES.delete_row(transaction, &(session, file));
        files.push(file);
    }
    delete_open_files(transaction, session)?;
    SESSIONS.delete_row(transaction, &session);
    update_counters(transaction, |counters| counters.session_count -= 1)?;
    Ok(files)
}
