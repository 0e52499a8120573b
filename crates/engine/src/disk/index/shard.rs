//! The table from a shard's fragment keys to their offsets, in the same three layers as a replica's runs.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::{io, mem};

use redb::{
    ReadOnlyTable, ReadTransaction, ReadableTable, Table, TableDefinition, TableError, WriteTransaction,
};
use stripefs_layout::{Generation, ObjectId};
use stripefs_protocol::coding::{CodewordId, FragmentKey};
use stripefs_replication::Record;

use super::{IndexSnapshot, IntoIoResult, encode_row, get_row};
use crate::disk::log::blob::Blob;
use crate::shard::{KeyRange, ShardState, get_key_range};
use crate::{ShardChange, StoredFragment};

/// The extent map ID, then the fields of a [`FragmentKey`], in its order.
type RowKey = (u64, u64, u128, u8, u64);

/// The key is the extent map ID.
const SHARDS: TableDefinition<u64, &[u8]> = TableDefinition::new("shards");
/// The value is the start and the end offset.
const FRAGMENTS: TableDefinition<RowKey, (u64, u64)> = TableDefinition::new("fragments");

fn encode_key(map_id: u64, key: FragmentKey) -> RowKey {
    (map_id, key.object.0, u128::from_be_bytes(key.codeword.0), key.index, key.stamp.0)
}

fn decode_key((_, object, codeword, index, stamp): RowKey) -> FragmentKey {
    let codeword = CodewordId(codeword.to_be_bytes());
    FragmentKey { object: ObjectId(object), codeword, index, stamp: Generation(stamp) }
}

fn list_rows(
    table: &impl ReadableTable<RowKey, (u64, u64)>,
    map_id: u64,
    (start, end): KeyRange,
    limit: usize,
) -> io::Result<Vec<(FragmentKey, Range<u64>)>> {
    let [start, end] = [start, end].map(|bound| bound.map(|key| encode_key(map_id, key)));
    let rows = table.range((start, end)).into_io_result()?.take(limit);
    rows.map(|row| {
        let (key, offsets) = row.into_io_result()?;
        Ok((decode_key(key.value()), offsets.value().0..offsets.value().1))
    })
    .collect()
}

/// `None` is a deleted fragment.
type KeyChanges = BTreeMap<FragmentKey, Option<Range<u64>>>;

/// The tables of one checkpoint.
pub struct ShardSnapshot {
    shards: ReadOnlyTable<u64, &'static [u8]>,
    fragments: ReadOnlyTable<RowKey, (u64, u64)>,
}

impl ShardSnapshot {
    /// Returns `None` for a checkpoint of format version 1.
    pub fn open_tables(transaction: &ReadTransaction) -> io::Result<Option<Self>> {
        let shards = match transaction.open_table(SHARDS) {
            Err(TableError::TableDoesNotExist(_)) => return Ok(None),
            result => result.into_io_result()?,
        };
        Ok(Some(Self { shards, fragments: transaction.open_table(FRAGMENTS).into_io_result()? }))
    }
}

impl IndexSnapshot {
    pub fn load_shard(&self, map_id: u64) -> io::Result<Option<Box<Shard>>> {
        let Some(tables) = &self.shard_tables else { return Ok(None) };
        Ok(get_row(&tables.shards, map_id)?.map(|state| Shard::new(state, map_id)))
    }

    pub fn find_fragment(&self, map_id: u64, key: FragmentKey) -> io::Result<Option<Range<u64>>> {
        let Some(tables) = &self.shard_tables else { return Ok(None) };
        let row = tables.fragments.get(encode_key(map_id, key)).into_io_result()?;
        Ok(row.map(|offsets| offsets.value().0..offsets.value().1))
    }
}

/// What the next checkpoint must write.
pub struct FrozenShard(ShardState, Arc<KeyChanges>);

pub struct ShardTables<'a> {
    shards: Table<'a, u64, &'static [u8]>,
    fragments: Table<'a, RowKey, (u64, u64)>,
}

impl<'a> ShardTables<'a> {
    pub fn open_tables(transaction: &'a WriteTransaction) -> io::Result<Self> {
        Ok(Self {
            shards: transaction.open_table(SHARDS).into_io_result()?,
            fragments: transaction.open_table(FRAGMENTS).into_io_result()?,
        })
    }

    pub fn write_shard(&mut self, map_id: u64, FrozenShard(state, changes): &FrozenShard) -> io::Result<()> {
        self.shards.insert(map_id, encode_row(state)?.as_slice()).into_io_result()?;
        for (key, offsets) in changes.iter() {
            match offsets {
                Some(offsets) => {
                    self.fragments.insert(encode_key(map_id, *key), (offsets.start, offsets.end))
                }
                None => self.fragments.remove(encode_key(map_id, *key)),
            }
            .into_io_result()?;
        }
        Ok(())
    }

    /// Deletes up to `row_limit` keys of a deleted replica, deducts their number, and returns whether these were all.
    pub fn delete_rows(&mut self, map_id: u64, row_limit: &mut usize) -> io::Result<bool> {
        self.shards.remove(map_id).into_io_result()?;
        let mut rows = list_rows(&self.fragments, map_id, get_key_range(None, None), *row_limit + 1)?;
        let is_finished = rows.len() <= *row_limit;
        rows.truncate(*row_limit);
        *row_limit -= rows.len();
        if let Some((last, _)) = rows.last() {
            let keys = encode_key(map_id, FragmentKey::default())..=encode_key(map_id, *last);
            self.fragments.retain_in(keys, |_, _| false).into_io_result()?;
        }
        Ok(is_finished)
    }
}

pub struct Shard {
    pub state: ShardState,
    pub map_id: u64,
    active: KeyChanges,
    /// The changes that the running checkpoint writes.
    frozen: Option<Arc<KeyChanges>>,
}

impl Shard {
    pub fn new(state: ShardState, map_id: u64) -> Box<Self> {
        Box::new(Self { state, map_id, active: KeyChanges::new(), frozen: None })
    }

    /// Returns `None` if the current index has the answer.
    pub fn find_recent_change(&self, key: &FragmentKey) -> Option<Option<Range<u64>>> {
        self.active.get(key).or_else(|| self.frozen.as_ref()?.get(key)).cloned()
    }

    /// Returns the record to apply to the shard's extents. `index` must be current.
    pub fn apply_change(
        &mut self,
        index: &IndexSnapshot,
        change: ShardChange<Blob>,
    ) -> io::Result<Record<Blob>> {
        let mut state = self.state;
        let record = state.apply_change(change, |key, offsets| {
            let recent = self.find_recent_change(&key);
            let previous = recent.map_or_else(|| index.find_fragment(self.map_id, key), Ok)?;
            if offsets != previous {
                self.active.insert(key, offsets);
            }
            io::Result::Ok(previous)
        })?;
        self.state = state;
        Ok(record)
    }

    pub fn freeze_keys(&mut self) -> FrozenShard {
        FrozenShard(self.state, self.frozen.insert(Arc::new(mem::take(&mut self.active))).clone())
    }

    /// Call this once the current index contains the frozen changes.
    pub fn drop_frozen_keys(&mut self) {
        self.frozen = None;
    }

    /// Copies up to `limit` changes of each layer in memory. `index` must be current.
    pub fn snapshot_keys(&self, index: Arc<IndexSnapshot>, keys: KeyRange, limit: usize) -> KeySnapshot {
        let copy_layer = |layer: &KeyChanges| {
            layer.range(keys).take(limit).map(|(key, offsets)| (*key, offsets.clone())).collect()
        };
        let layers = self.frozen.as_deref().into_iter().chain([&self.active]).map(copy_layer).collect();
        KeySnapshot { index, map_id: self.map_id, keys, limit, layers }
    }
}

/// The first keys of a range at one instant. Taking it reads nothing from the disk.
pub struct KeySnapshot {
    index: Arc<IndexSnapshot>,
    map_id: u64,
    keys: KeyRange,
    limit: usize,
    /// Oldest first.
    layers: Vec<KeyChanges>,
}

impl KeySnapshot {
    /// Returns the fragments, and the key after which the listing must continue.
    pub fn list_fragments(self) -> io::Result<(Vec<StoredFragment>, Option<FragmentKey>)> {
        let tables = self.index.shard_tables.as_ref();
        let rows = tables.map(|tables| list_rows(&tables.fragments, self.map_id, self.keys, self.limit));
        let mut merged: KeyChanges =
            rows.transpose()?.into_iter().flatten().map(|(key, offsets)| (key, Some(offsets))).collect();
        let full_layers = self.layers.iter().chain([&merged]).filter(|layer| layer.len() == self.limit);
        let last = full_layers.filter_map(|layer| layer.keys().next_back().copied()).min();
        merged.extend(self.layers.into_iter().flatten());
        let fragments = merged
            .into_iter()
            .take_while(|(key, _)| last.is_none_or(|last| *key <= last))
            .filter_map(|(key, offsets)| Some(StoredFragment { key, offsets: offsets? }));
        Ok((fragments.collect(), last))
    }
}
