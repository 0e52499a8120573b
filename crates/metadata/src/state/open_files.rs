//! The files that each session may have open, for a leader that never hears from its client.

use serde::{Deserialize, Serialize};
use stripefs_consensus::{Key, Transaction};
use stripefs_layout::{FileId, SessionId};

use super::tables::{OPEN_FILES, SESSIONS};
use crate::failure::Result;

/// The number of consecutive file IDs in an [`OpenFileKey::Range`].
const RANGE_LENGTH: u64 = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum OpenFileKey {
    File(FileId),
    /// The index of an aligned range of file IDs.
    Range(u64),
}

impl OpenFileKey {
    pub fn list_covering_keys(file: FileId) -> [Self; 2] {
        [Self::File(file), Self::Range(file.0 / RANGE_LENGTH)]
    }

    pub fn list_files(self) -> impl Iterator<Item = FileId> {
        let (first, count) = match self {
            Self::File(file) => (file.0, 1),
            Self::Range(index) => (index.saturating_mul(RANGE_LENGTH), RANGE_LENGTH),
        };
        (first..=first.saturating_add(count - 1)).map(FileId)
    }
}

impl Key for OpenFileKey {
    fn encode_key(&self, output: &mut Vec<u8>) {
        match *self {
            Self::File(file) => (0u8, file.0).encode_key(output),
            Self::Range(index) => (1u8, index).encode_key(output),
        }
    }

    fn decode_key(input: &mut &[u8]) -> Option<Self> {
        match Key::decode_key(input)? {
            (0u8, file) => Some(Self::File(FileId(file))),
            (1, index) => Some(Self::Range(index)),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct OpenFileUpdate {
    pub session: SessionId,
    pub key: OpenFileKey,
    pub is_open: bool,
}

/// Ignores the updates of sessions that have ended.
pub(crate) fn update_open_files(transaction: &mut dyn Transaction, updates: &[OpenFileUpdate]) -> Result<()> {
    for &OpenFileUpdate { session, key, is_open } in updates {
        match SESSIONS.get_row(transaction, &session)? {
            Some(_) if is_open => OPEN_FILES.put_row(transaction, &(session, key), &()),
            Some(_) => OPEN_FILES.delete_row(transaction, &(session, key)),
            None => {}
        }
    }
    Ok(())
}

pub(super) fn delete_open_files(transaction: &mut dyn Transaction, session: SessionId) -> Result<()> {
    for (key, ()) in OPEN_FILES.scan_rows(transaction, &session, None, usize::MAX)? {
        OPEN_FILES.delete_row(transaction, &key);
    }
    Ok(())
}
