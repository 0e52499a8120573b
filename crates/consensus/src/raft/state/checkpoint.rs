//! A durable state: a tree as of one sequence number.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use lsm_tree::{AbstractTree, Guard, SeqNo};
use serde::{Deserialize, Serialize};

use super::tree::Tree;
use crate::overlay::Change;
use crate::raft::{LogId, Membership};
use crate::{StoreError, decode_value, encode_value};

/// The key of a checkpoint's [`Progress`]. It sorts after every valid key.
pub(super) const PROGRESS_KEY: &[u8] = &[u8::MAX];

pub(super) fn is_valid_key(key: &[u8]) -> bool {
    !key.is_empty() && key.len() <= u16::MAX.into() && key < PROGRESS_KEY
}

/// How much of the log a state includes.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(in crate::raft) struct Progress {
    pub log_id: Option<LogId>,
    pub membership: Membership,
    /// The term that callers see. One Raft term can have several successive leaders in openraft.
    pub leader_count: u64,
}

pub(in crate::raft) struct Checkpoint {
    pub progress: Progress,
    /// Compaction keeps the rows that this sequence number sees.
    sequence: Arc<SeqNo>,
    pub(super) tree: Arc<Tree>,
}

impl Checkpoint {
    /// Returns the current state of `tree`.
    pub(super) fn load(tree: Arc<Tree>) -> Result<Self, StoreError> {
        tree.directory.check_failure()?;
        let mut checkpoint = Self { progress: Progress::default(), sequence: tree.pin_sequence(), tree };
        if let Some(bytes) = checkpoint.get_value(PROGRESS_KEY)? {
            checkpoint.progress = decode_value(&bytes)?;
        }
        Ok(checkpoint)
    }

    /// Adds sorted `changes` and `progress` to the tree atomically and durably. The Raft log makes a second
    /// journal needless, so they go straight into tables. No deleted key has changed since this checkpoint.
    pub(super) fn write_changes(
        &self,
        changes: impl Iterator<Item = Change>,
        progress: &Progress,
    ) -> Result<(), StoreError> {
        self.tree.wait_for_compaction()?;
        let mut ingestion = self.tree.lsm.ingestion()?;
        for (key, value) in changes {
            if let Some(value) = value {
                ingestion.write(&key[..], value)?;
            } else if self.tree.lsm.contains_key(&key, *self.sequence)? {
                // A tombstone slows scans until it reaches the last level, and most queue rows never need one.
                ingestion.write_tombstone(&key[..])?;
            }
        }
        ingestion.write(PROGRESS_KEY, encode_value(progress))?;
        Ok(ingestion.finish()?)
    }

    pub(super) fn get_value(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        Ok(self.tree.lsm.get(key, *self.sequence)?.map(Into::into))
    }

    pub(super) fn scan_range(
        &self,
        range: Range<&[u8]>,
        limit: usize,
    ) -> Result<Vec<(Bytes, Bytes)>, StoreError> {
        let rows = self.tree.lsm.range(range, *self.sequence, None).take(limit);
        rows.map(|row| Ok(row.into_inner().map(|(key, value)| (key.into(), value.into()))?)).collect()
    }
}
