//! A durable state: one set of a tree's immutable tables. Reads take none of the tree's locks, which it holds
//! while it flushes its manifest.

use std::fs;
use std::io::ErrorKind;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use lsm_tree::file::CURRENT_VERSION_FILE;
use lsm_tree::merge::Merger;
use lsm_tree::mvcc_stream::MvccStream;
use lsm_tree::table::filter::standard_bloom::Builder as BloomFilter;
use lsm_tree::{AbstractTree, InternalValue, SeqNo, Table, UserKey, ValueType};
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

/// The two files that list a checkpoint's tables. The tree deletes or replaces them at its next change.
pub(super) struct Manifest {
    pub version: u64,
    pub content: Bytes,
    /// Names the version and its checksum.
    pub pointer: Bytes,
}

pub(in crate::raft) struct Checkpoint {
    pub progress: Progress,
    /// Newest first. The tables of a run are sorted and disjoint. Their files exist until they are dropped.
    pub(super) runs: Vec<Vec<Table>>,
    pub(super) manifest: Manifest,
    pub(super) tree: Arc<Tree>,
}

impl Checkpoint {
    /// Returns the current state of `tree`.
    pub(super) fn load(tree: Arc<Tree>) -> Result<Self, StoreError> {
        // A compaction can change the version between these steps.
        let (version, manifest) = loop {
            tree.directory.check_failure()?;
            let version = tree.lsm.current_version();
            let pointer = fs::read(tree.path.join(CURRENT_VERSION_FILE))?;
            match fs::read(tree.path.join(format!("v{}", version.id()))) {
                Ok(content) if pointer.starts_with(&version.id().to_le_bytes()) => {
                    let manifest =
                        Manifest { version: version.id(), content: content.into(), pointer: pointer.into() };
                    break (version, manifest);
                }
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error.into()),
                _ if tree.lsm.current_version().id() != version.id() => {}
                _ => return Err(StoreError(format!("the manifest in {:?} is not the tree's", tree.path))),
            }
        };
        let runs = version.iter_levels().flat_map(|level| level.iter()).map(|run| run.to_vec()).collect();
        let mut checkpoint = Self { progress: Progress::default(), runs, manifest, tree };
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
                continue;
            }
            // Queues are scanned often, and an ordinary tombstone slows scans until it reaches the last level.
            let mut versions = self.iterate_versions(&key);
            match versions.next().transpose()? {
                Some(newest) if !newest.is_tombstone() => match versions.next().transpose()? {
                    // Disappears together with the one version that it deletes.
                    None => ingestion.write_weak_tombstone(&key[..])?,
                    Some(_) => ingestion.write_tombstone(&key[..])?,
                },
                _ => {}
            }
        }
        ingestion.write(PROGRESS_KEY, encode_value(progress))?;
        Ok(ingestion.finish()?)
    }

    /// Newest first. A table has at most one version of a key.
    fn iterate_versions(&self, key: &[u8]) -> impl Iterator<Item = lsm_tree::Result<InternalValue>> {
        let hash = BloomFilter::get_hash(key);
        let tables = self.runs.iter().filter_map(|run| skip_lower_tables(run, key).first());
        let tables = tables.filter(|table| table.metadata.key_range.contains_key(key));
        tables.filter_map(move |table| table.get(key, SeqNo::MAX, hash).transpose())
    }

    pub(super) fn get_value(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        let _wait = self.tree.directory.waits.begin_wait();
        let newest = self.iterate_versions(key).next().transpose()?;
        Ok(newest.filter(|row| row.key.value_type == ValueType::Value).map(|row| row.value.into()))
    }

    pub(super) fn scan_range(
        &self,
        range: Range<&[u8]>,
        limit: usize,
    ) -> Result<Vec<(Bytes, Bytes)>, StoreError> {
        let bounds = &(UserKey::from(range.start)..UserKey::from(range.end));
        let runs = self.runs.iter().map(|run| {
            let tables = skip_lower_tables(run, range.start);
            let count = tables.partition_point(|table| &**table.metadata.key_range.min() < range.end);
            tables[..count].iter().flat_map(|table| table.range(bounds.clone()))
        });
        let mut versions = MvccStream::new(Merger::new(runs.collect()));
        let rows = std::iter::from_fn(|| {
            let _wait = self.tree.directory.waits.begin_wait();
            versions.next()
        });
        let rows = rows.filter(|row| !row.as_ref().is_ok_and(InternalValue::is_tombstone)).take(limit);
        rows.map(|row| Ok(row.map(|row| (row.key.user_key.into(), row.value.into()))?)).collect()
    }
}

fn skip_lower_tables<'a>(run: &'a [Table], key: &[u8]) -> &'a [Table] {
    &run[run.partition_point(|table| &**table.metadata.key_range.max() < key)..]
}

/// Dropping a compacted table deletes its file, and the last view may be a client's or a command's.
impl Drop for Checkpoint {
    fn drop(&mut self) {
        let mut tables: Vec<_> = std::mem::take(&mut self.runs).into_iter().flatten().collect();
        tables.retain(|table| table.is_deleted.load(std::sync::atomic::Ordering::Acquire));
        if !tables.is_empty() {
            let tree = self.tree.clone();
            std::thread::spawn(move || drop((tables, tree)));
        }
    }
}
