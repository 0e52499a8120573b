//! Shards, for every implementation of [`crate::Store`].
//!
//! A shard is a replica without a history. Each new fragment is an extent at the shard's next unused offset, and a
//! table maps its key to that range. So compaction, space accounting and the scrub treat fragments like other data.

use std::ops::Bound::{self, Excluded, Included};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use stripefs_layout::{FileId, Generation, ObjectId, Sequence};
use stripefs_protocol::coding::{CodewordId, FragmentKey, ShardIdentity};
use stripefs_protocol::history::{Data, Extent};
use stripefs_protocol::object::ObjectIdentity;
use stripefs_protocol::{Payload, VersionSet};
use stripefs_replication::Record;

use crate::StoreError;

/// The sequence of every extent of a shard.
const FRAGMENT_SEQUENCE: Sequence = Sequence(1);

/// Selects the checks of a [`ShardChange::Put`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FragmentWriter {
    /// The shard must belong to this file, and the stamp must not be below its fence.
    Client(FileId),
    /// The stamp must not be below the fence.
    Server,
    /// Restores a fragment that a reference names, whatever its stamp.
    Sync,
}

/// All but `Create` fail with [`StoreError::MissingReplica`] if the shard does not exist.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ShardChange<D = Payload> {
    /// Does nothing if the shard exists.
    Create(ShardIdentity),
    /// Never lowers the fence.
    RaiseFence(Generation),
    /// Replaces any fragment with the same key. The checks are ordered with the shard's other changes.
    Put { key: FragmentKey, writer: FragmentWriter, data: D },
    /// Ignores the keys that the shard lacks.
    Delete(Vec<FragmentKey>),
}

impl<D> ShardChange<D> {
    pub(crate) fn map_data<T>(self, convert: impl FnOnce(D) -> T) -> ShardChange<T> {
        match self {
            Self::Create(identity) => ShardChange::Create(identity),
            Self::RaiseFence(fence) => ShardChange::RaiseFence(fence),
            Self::Put { key, writer, data } => ShardChange::Put { key, writer, data: convert(data) },
            Self::Delete(keys) => ShardChange::Delete(keys),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShardInfo {
    pub identity: ShardIdentity,
    pub fence: Generation,
    pub stored_bytes: u64,
    /// The offset that the next fragment gets.
    pub end_offset: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredFragment {
    pub key: FragmentKey,
    /// Its offsets within the shard, as in [`StoreError::Corrupt`]. No other fragment ever gets them.
    pub offsets: Range<u64>,
}

impl StoredFragment {
    pub fn get_length(&self) -> u64 {
        self.offsets.end - self.offsets.start
    }
}

/// Returns the offsets within a shard of the bytes `range` of the fragment at `offsets`, up to its end.
pub(crate) fn locate_fragment_range(offsets: &Range<u64>, range: &Range<u32>) -> Range<u64> {
    let locate_byte = |index: u32| (offsets.start + u64::from(index)).min(offsets.end);
    locate_byte(range.start)..locate_byte(range.end.max(range.start))
}

pub(crate) type KeyRange = (Bound<FragmentKey>, Bound<FragmentKey>);

/// Returns the keys that [`crate::Store::list_fragments`] covers.
pub(crate) fn get_key_range(object: Option<ObjectId>, after: Option<FragmentKey>) -> KeyRange {
    let first = FragmentKey { object: object.unwrap_or_default(), ..FragmentKey::default() };
    let last = FragmentKey {
        object: object.unwrap_or(ObjectId(u64::MAX)),
        codeword: CodewordId([u8::MAX; 16]),
        index: u8::MAX,
        stamp: Generation(u64::MAX),
    };
    let after = after.filter(|after| *after >= first);
    (after.map_or(Included(first), |after| Excluded(after.min(last))), Included(last))
}

/// Returns the identity under which a shard is listed among the replicas.
pub(crate) fn build_replica_identity(identity: ShardIdentity) -> ObjectIdentity {
    ObjectIdentity { file: identity.file, ..ObjectIdentity::default() }
}

/// A shard without its fragments.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ShardState {
    identity: ShardIdentity,
    fence: Generation,
    next_offset: u64,
}

impl ShardState {
    pub fn new(identity: ShardIdentity) -> Self {
        Self { identity, fence: Generation::default(), next_offset: 0 }
    }

    pub fn get_next_offset(&self) -> u64 {
        self.next_offset
    }

    pub fn get_info(&self, stored_bytes: u64) -> ShardInfo {
        ShardInfo { identity: self.identity, fence: self.fence, stored_bytes, end_offset: self.next_offset }
    }

    pub fn check_change<D>(&self, change: &ShardChange<D>) -> Result<(), StoreError> {
        match change {
            ShardChange::Put { writer: FragmentWriter::Client(file), .. } if *file != self.identity.file => {
                Err(StoreError::ForeignShard { file: *file })
            }
            ShardChange::Put { key, writer, .. }
                if *writer != FragmentWriter::Sync && key.stamp < self.fence =>
            {
                Err(StoreError::FragmentFenced { fence: self.fence })
            }
            _ => Ok(()),
        }
    }

    /// Returns the record to apply to the shard's extents. `replace_offsets` updates the key table, and returns
    /// the key's previous offsets.
    pub fn apply_change<D: Data, E>(
        &mut self,
        change: ShardChange<D>,
        mut replace_offsets: impl FnMut(FragmentKey, Option<Range<u64>>) -> Result<Option<Range<u64>>, E>,
    ) -> Result<Record<D>, E> {
        let create_extent = |range, data| Extent { sequence: FRAGMENT_SEQUENCE, is_fill: false, range, data };
        let mut extents = Vec::new();
        match change {
            ShardChange::Create(_) => {}
            ShardChange::RaiseFence(fence) => self.fence = self.fence.max(fence),
            ShardChange::Put { key, data, .. } => {
                let offsets = self.next_offset..self.next_offset + data.get_length();
                self.next_offset = offsets.end;
                extents
                    .extend(replace_offsets(key, Some(offsets.clone()))?.map(|old| create_extent(old, None)));
                extents.push(create_extent(offsets, Some(data)));
            }
            ShardChange::Delete(keys) => {
                for key in keys {
                    extents.extend(replace_offsets(key, None)?.map(|old| create_extent(old, None)));
                }
            }
        }
        Ok(Record::Import { extents, versions: VersionSet::default() })
    }
}
