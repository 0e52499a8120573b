//! The index: the replicas, their extents and the usage of each segment, as of the last checkpoint.

pub(super) mod cache;
pub(super) mod checkpoint;
pub(super) mod ledger;
pub(super) mod pages;
pub(super) mod replica;
pub(super) mod shard;
mod upgrade;

use std::io;
use std::ops::Bound::{self, Excluded, Included};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use parking_lot::Mutex;
use redb::{Database, ReadOnlyTable, ReadableDatabase, ReadableTable, TableDefinition, WriteTransaction};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use stripefs_layout::ReplicaId;

use self::pages::ChecksummedPages;
use self::replica::ReplicaRow;
use self::shard::ShardSnapshot;
use self::upgrade::convert_old_index;
use super::OpenError;
use super::files::{Directory, File};
use super::log::blob::Blob;
use super::log::segments::{FIRST_COPY_SEGMENT, LogPosition};
use super::space::usage::{BlobOwner, OccupancyKey, SegmentUsage};
use crate::extent_map::Run;

pub const INDEX_NAME: &str = "index";
const CACHE_BYTES: usize = 8 << 20;

const CHECKPOINT: TableDefinition<(), &[u8]> = TableDefinition::new("checkpoint");
const REPLICAS: TableDefinition<u64, &[u8]> = TableDefinition::new("replicas");
/// The key is (extent map ID, end offset).
const EXTENTS: TableDefinition<(u64, u64), &[u8]> = TableDefinition::new("extents");
const SEGMENTS: TableDefinition<u64, &[u8]> = TableDefinition::new("segments");
/// The extent maps of deleted replicas that still have rows.
const DELETED_MAPS: TableDefinition<u64, ()> = TableDefinition::new("deleted_maps");
const OCCUPANCY: TableDefinition<OccupancyKey, ()> = TableDefinition::new("occupancy");
/// The owners of the blobs in a segment. The key is (segment, offset of the first blob in the row).
const OWNERS: TableDefinition<(u64, u64), &[u8]> = TableDefinition::new("owners");

/// The state of the store after the batch `counter`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Checkpoint {
    /// Consecutive over the life of the disk.
    pub number: u64,
    /// Identifies the batches after `position`.
    pub nonce: u64,
    pub counter: u64,
    pub position: LogPosition,
    /// The end of the logged copies.
    pub copy_position: LogPosition,
    pub next_map_id: u64,
    pub replica_count: u64,
    pub stored_bytes: u64,
    /// The sums over all segments.
    pub log_bytes: i64,
    pub garbage_bytes: i64,
    /// The size of `DELETED_MAPS`, and the file data that the rows of these maps keep live.
    pub deleted_map_count: u64,
    pub deleted_bytes: i64,
}

impl Checkpoint {
    /// Returns whether `segment` gets no more data, and recovery does not need it.
    fn is_sealed(&self, segment: u64) -> bool {
        segment < self.position.segment || (FIRST_COPY_SEGMENT..self.copy_position.segment).contains(&segment)
    }
}

/// Converts the errors of redb and postcard.
trait IntoIoResult<T> {
    fn into_io_result(self) -> io::Result<T>;
}

impl<T, E: std::fmt::Display> IntoIoResult<T> for Result<T, E> {
    fn into_io_result(self) -> io::Result<T> {
        self.map_err(|error| io::Error::other(format!("{INDEX_NAME}: {error}")))
    }
}

fn encode_row(row: &impl Serialize) -> io::Result<Vec<u8>> {
    postcard::to_extend(row, Vec::with_capacity(256)).into_io_result()
}

fn decode_row<T: DeserializeOwned>(row: &[u8]) -> io::Result<T> {
    postcard::from_bytes(row).into_io_result()
}

fn get_row<T: DeserializeOwned>(
    table: &impl ReadableTable<u64, &'static [u8]>,
    key: u64,
) -> io::Result<Option<T>> {
    table.get(key).into_io_result()?.map(|row| decode_row(row.value())).transpose()
}

type KeyBounds = (Bound<(u64, u64)>, Bound<(u64, u64)>);

/// Returns the keys of the runs that end after `offset`.
fn get_extent_keys(map_id: u64, offset: u64) -> KeyBounds {
    (Excluded((map_id, offset)), Included((map_id, u64::MAX)))
}

/// The immutable content of one checkpoint.
pub struct IndexSnapshot {
    pub checkpoint: Checkpoint,
    replicas: ReadOnlyTable<u64, &'static [u8]>,
    extents: ReadOnlyTable<(u64, u64), &'static [u8]>,
    segments: ReadOnlyTable<u64, &'static [u8]>,
    occupancy: ReadOnlyTable<OccupancyKey, ()>,
    owners: ReadOnlyTable<(u64, u64), &'static [u8]>,
    shard_tables: Option<ShardSnapshot>,
}

impl IndexSnapshot {
    fn load_latest(database: &Database) -> io::Result<Arc<Self>> {
        let transaction = database.begin_read().into_io_result()?;
        let row = transaction.open_table(CHECKPOINT).into_io_result()?.get_owned(()).into_io_result()?;
        Ok(Arc::new(Self {
            checkpoint: decode_row(row.ok_or("no checkpoint row").into_io_result()?.value())?,
            replicas: transaction.open_table(REPLICAS).into_io_result()?,
            extents: transaction.open_table(EXTENTS).into_io_result()?,
            segments: transaction.open_table(SEGMENTS).into_io_result()?,
            occupancy: transaction.open_table(OCCUPANCY).into_io_result()?,
            owners: transaction.open_table(OWNERS).into_io_result()?,
            shard_tables: ShardSnapshot::open_tables(&transaction)?,
        }))
    }

    pub fn get_replica(&self, replica: ReplicaId) -> io::Result<Option<ReplicaRow>> {
        get_row(&self.replicas, replica.0)
    }

    pub fn list_replicas(&self, first: ReplicaId, limit: usize) -> io::Result<Vec<(ReplicaId, ReplicaRow)>> {
        let rows = self.replicas.range(first.0..).into_io_result()?.take(limit);
        rows.map(|row| {
            let (key, value) = row.into_io_result()?;
            Ok((ReplicaId(key.value()), decode_row(value.value())?))
        })
        .collect()
    }

    /// Returns the runs that overlap `range`, clipped to it, in ascending order.
    pub fn iterate_runs(
        &self,
        map_id: u64,
        range: Range<u64>,
    ) -> io::Result<impl Iterator<Item = io::Result<Run<Blob>>> + use<>> {
        let rows = self.extents.range_owned(get_extent_keys(map_id, range.start)).into_io_result()?;
        Ok(rows
            .map(move |row| Ok(decode_row::<Run<Blob>>(row.into_io_result()?.1.value())?.clip_to(&range)))
            .take_while(|run| !matches!(run, Ok(run) if run.range.is_empty())))
    }

    pub fn get_segment_usage(&self, segment: u64) -> io::Result<SegmentUsage> {
        Ok(get_row(&self.segments, segment)?.unwrap_or_default())
    }

    pub fn list_segments(&self, first: u64, limit: usize) -> io::Result<Vec<(u64, SegmentUsage)>> {
        let rows = self.segments.range(first..).into_io_result()?.take(limit);
        rows.map(|row| {
            let (key, value) = row.into_io_result()?;
            Ok((key.value(), decode_row(value.value())?))
        })
        .collect()
    }

    /// Returns the keys of the sealed segments within `occupancies`, in ascending order.
    fn iterate_sealed_segments(
        &self,
        occupancies: Range<u64>,
    ) -> io::Result<impl Iterator<Item = io::Result<OccupancyKey>>> {
        let rows =
            self.occupancy.range((occupancies.start, 0, 0)..(occupancies.end, 0, 0)).into_io_result()?;
        Ok(rows
            .map(|row| Ok(row.into_io_result()?.0.value()))
            .filter(|key| !matches!(key, Ok((_, _, segment)) if !self.checkpoint.is_sealed(*segment))))
    }

    pub fn list_dead_segments(&self, limit: usize) -> io::Result<Vec<u64>> {
        self.iterate_sealed_segments(0..1)?.map(|key| Ok(key?.2)).take(limit).collect()
    }

    /// Returns the oldest sealed segment with `is_eligible` for each occupancy in `1..=max_occupancy`.
    pub fn list_oldest_segments(
        &self,
        max_occupancy: u64,
        is_eligible: impl Fn(u64) -> bool,
    ) -> io::Result<Vec<OccupancyKey>> {
        let (mut keys, mut occupancy) = (Vec::new(), 1);
        while occupancy <= max_occupancy
            && let Some(key) = self
                .iterate_sealed_segments(occupancy..max_occupancy + 1)?
                .find(|key| key.as_ref().map_or(true, |(_, _, segment)| is_eligible(*segment)))
                .transpose()?
        {
            occupancy = key.0 + 1;
            keys.push(key);
        }
        Ok(keys)
    }

    pub fn list_blob_owners(&self, segment: u64) -> io::Result<Vec<BlobOwner>> {
        let mut owners = Vec::new();
        for row in self.owners.range((segment, 0)..=(segment, u64::MAX)).into_io_result()? {
            owners.extend(decode_row::<Vec<BlobOwner>>(row.into_io_result()?.1.value())?);
        }
        Ok(owners)
    }
}

pub struct Index {
    snapshot: Mutex<Arc<IndexSnapshot>>,
    database: Database,
    file: Arc<dyn File>,
    /// See [`ChecksummedPages::reads_ahead`].
    pub reads_ahead: Arc<AtomicBool>,
}

fn open_database(pages: ChecksummedPages) -> io::Result<Database> {
    Database::builder().set_cache_size(CACHE_BYTES).create_with_backend(pages).into_io_result()
}

fn commit_checkpoint(mut transaction: WriteTransaction, checkpoint: &Checkpoint) -> io::Result<()> {
    let row = encode_row(checkpoint)?;
    transaction.open_table(CHECKPOINT).into_io_result()?.insert((), row.as_slice()).into_io_result()?;
    // Without this, opening the index after a crash reads all of it.
    transaction.set_quick_repair(true);
    transaction.commit().into_io_result()
}

impl Index {
    pub fn format_file(file: Arc<dyn File>) -> io::Result<()> {
        let database = open_database(ChecksummedPages::new(file))?;
        let transaction = database.begin_write().into_io_result()?;
        checkpoint::IndexTables::open_tables(&transaction)?;
        let copy_position = LogPosition { segment: FIRST_COPY_SEGMENT, offset: 0 };
        commit_checkpoint(transaction, &Checkpoint { copy_position, ..Checkpoint::default() })
    }

    pub fn open_in_directory(directory: &dyn Directory) -> Result<Self, OpenError> {
        let open_file = || {
            directory
                .open_file(INDEX_NAME)?
                .ok_or_else(|| OpenError::Corrupt(format!("{INDEX_NAME} is missing")))
        };
        let mut file = open_file()?;
        // After a failed flush, the page cache can hold pages that never reached the disk.
        file.flush_data()?;
        file.evict_cache()?;
        if convert_old_index(directory, &*file)? {
            file = open_file()?;
        }
        // Also covers the conversion by a process that was killed.
        directory.flush_names()?;
        pages::check_header(&*file)?;
        let pages = ChecksummedPages::new(file.clone());
        let reads_ahead = pages.reads_ahead.clone();
        let database = open_database(pages)?;
        Ok(Self { snapshot: Mutex::new(IndexSnapshot::load_latest(&database)?), database, file, reads_ahead })
    }

    pub fn get_snapshot(&self) -> Arc<IndexSnapshot> {
        self.snapshot.lock().clone()
    }
}
