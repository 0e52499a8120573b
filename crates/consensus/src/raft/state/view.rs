//! The applied state: recent changes in memory, over a checkpoint in an LSM tree.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use fjall::{Database, Keyspace, Readable};
use serde::{Deserialize, Serialize};

use super::State;
use crate::overlay::{ChangeSet, scan_merged};
use crate::raft::directory::Directory;
use crate::raft::{LogId, Membership};
use crate::{StoreError, View, decode_value, encode_value};

/// The key of a checkpoint's [`Progress`]. It sorts after every valid key.
const PROGRESS_KEY: &[u8] = &[u8::MAX];

pub(super) fn is_valid_key(key: &[u8]) -> bool {
    !key.is_empty() && key.len() <= u16::MAX.into() && key < PROGRESS_KEY
}

impl From<fjall::Error> for StoreError {
    fn from(error: fjall::Error) -> Self {
        Self(format!("cannot access the state: {error}"))
    }
}

/// How much of the log a state includes.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(in crate::raft) struct Progress {
    pub log_id: Option<LogId>,
    pub membership: Membership,
    /// The term that callers see. One Raft term can have several successive leaders in openraft.
    pub leader_count: u64,
}

/// Sorts as its bytes do. The prefix decides most comparisons without a cache miss on them.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct BufferKey {
    prefix: [u64; 2],
    bytes: Bytes,
}

impl BufferKey {
    pub fn new(bytes: Bytes) -> Self {
        let (mut padded, length) = ([0; 16], bytes.len().min(16));
        padded[..length].copy_from_slice(&bytes[..length]);
        let prefix = u128::from_be_bytes(padded);
        Self { prefix: [(prefix >> 64) as u64, prefix as u64], bytes }
    }

    fn from_slice(bytes: &[u8]) -> Self {
        Self::new(Bytes::copy_from_slice(bytes))
    }
}

/// A clone is a constant-time snapshot. `None` deletes the key.
pub(super) type Buffer = rpds::RedBlackTreeMapSync<BufferKey, Option<Bytes>>;

impl ChangeSet for Buffer {
    fn iterate_range<'a>(
        &'a self,
        start: &'a [u8],
        end: &'a [u8],
    ) -> impl Iterator<Item = (&'a Bytes, &'a Option<Bytes>)> {
        self.range(BufferKey::from_slice(start)..BufferKey::from_slice(end))
            .map(|(key, value)| (&key.bytes, value))
    }
}

/// A durable state.
pub(in crate::raft) struct Checkpoint {
    pub progress: Progress,
    pub(super) keyspace: Keyspace,
    snapshot: fjall::Snapshot,
    /// Keeps the directory locked while the keyspace is open.
    _directory: Arc<Directory>,
}

impl Checkpoint {
    pub(super) fn load(
        database: &Database,
        directory: &Arc<Directory>,
        keyspace: Keyspace,
    ) -> Result<Self, StoreError> {
        let snapshot = database.snapshot();
        let progress =
            snapshot.get(&keyspace, PROGRESS_KEY)?.map(|bytes| decode_value(&bytes)).transpose()?;
        Ok(Self { progress: progress.unwrap_or_default(), keyspace, snapshot, _directory: directory.clone() })
    }

    /// Adds `changes` and `progress` to `keyspace` atomically and durably. The Raft log makes a second
    /// journal needless, so they go straight into sorted files.
    pub(super) fn write(
        state: &State,
        keyspace: &Keyspace,
        changes: &Buffer,
        progress: &Progress,
    ) -> Result<Self, StoreError> {
        let mut ingestion = keyspace.start_ingestion()?;
        for (key, value) in changes {
            match value {
                Some(value) => ingestion.write(&key.bytes[..], &value[..])?,
                None => ingestion.write_tombstone(&key.bytes[..])?,
            }
        }
        ingestion.write(PROGRESS_KEY, encode_value(progress))?;
        ingestion.finish()?;
        Self::load(&state.database, &state.directory, keyspace.clone())
    }

    /// Returns the rows from `start`, up to the one that reaches `size_limit`.
    pub fn read_chunk(&self, start: &[u8], size_limit: usize) -> Result<Vec<(Bytes, Bytes)>, StoreError> {
        let (mut rows, mut size) = (Vec::new(), 0);
        for row in self.iterate_range(start..PROGRESS_KEY) {
            let (key, value) = row?;
            size += key.len() + value.len();
            rows.push((key, value));
            if size >= size_limit {
                break;
            }
        }
        Ok(rows)
    }

    fn iterate_range(&self, range: Range<&[u8]>) -> impl Iterator<Item = Result<(Bytes, Bytes), StoreError>> {
        self.snapshot.range(&self.keyspace, range).map(|guard| {
            let (key, value) = guard.into_inner()?;
            Ok((key.into(), value.into()))
        })
    }
}

#[derive(Clone)]
pub(in crate::raft) struct StateView {
    pub progress: Progress,
    /// The changes since `frozen`.
    pub(super) active: Buffer,
    /// The approximate memory of `active`, in bytes.
    pub(super) active_size: usize,
    /// The changes that are being written to the next checkpoint.
    pub(super) frozen: Buffer,
    pub(super) checkpoint: Arc<Checkpoint>,
}

impl StateView {
    pub(super) fn new(checkpoint: Checkpoint) -> Self {
        Self {
            progress: checkpoint.progress.clone(),
            active: Buffer::default(),
            active_size: 0,
            frozen: Buffer::default(),
            checkpoint: Arc::new(checkpoint),
        }
    }
}

impl View for StateView {
    fn get_value(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        if !is_valid_key(key) {
            return Ok(None);
        }
        let buffer_key = BufferKey::from_slice(key);
        match self.active.get(&buffer_key).or_else(|| self.frozen.get(&buffer_key)) {
            Some(value) => Ok(value.clone()),
            None => Ok(self.checkpoint.snapshot.get(&self.checkpoint.keyspace, key)?.map(Into::into)),
        }
    }

    fn scan_range(&self, range: Range<&[u8]>, limit: usize) -> Result<Vec<(Bytes, Bytes)>, StoreError> {
        if range.start.len().max(range.end.len()) > u16::MAX.into() {
            return Err(StoreError(format!("a scan bound is longer than {} bytes", u16::MAX)));
        }
        scan_merged(range.start..range.end.min(PROGRESS_KEY), limit, &self.active, |range, limit| {
            scan_merged(range, limit, &self.frozen, |range, limit| {
                self.checkpoint.iterate_range(range).take(limit).collect()
            })
        })
    }
}
