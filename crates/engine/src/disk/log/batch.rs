//! The unit of the log: a header, the encoded operations, their blobs, and padding.

use std::convert::Infallible;
use std::io;

use serde::{Deserialize, Serialize};
use stripefs_layout::ReplicaId;
use stripefs_protocol::compute_checksum;
use stripefs_protocol::inventory::FileLabel;
use stripefs_protocol::object::ObjectIdentity;
use stripefs_replication::Record;

use super::blob::{Blob, compute_blob_size};
use super::segments::LogPosition;
use crate::ShardChange;
use crate::disk::files::{Directory, File};
use crate::stored_content::{EncodedBytes, StoredContent};

/// No two batches share a sector, so a torn write cannot damage an earlier batch.
pub const BATCH_ALIGNMENT: u64 = 4096;
pub const HEADER_BYTES: usize = 56;
pub const WATERMARK_NAME: &str = "watermark";

/// `D` is the data in memory, its length in the log, or its [`Blob`].
#[derive(Serialize, Deserialize)]
#[serde(bound = "D: EncodedBytes")]
pub enum Operation<D> {
    Create(ObjectIdentity),
    Apply(Record<StoredContent<D>>),
    Delete,
    /// Replaces the references to the blob at `source` by `copy`, which starts at file offset `origin`.
    Relocate {
        source: LogPosition,
        origin: u64,
        copy: Blob,
    },
    /// The copy segments are durable up to `end`. It belongs to no replica.
    AdvanceCopies {
        end: LogPosition,
        /// As in [`BatchHeader`].
        allocated_bytes: u64,
        padding_bytes: u64,
    },
    Shard(ShardChange<D>),
    Label(FileLabel),
    AddDamagedVersions(stripefs_protocol::VersionSet),
}

impl<D> Operation<D> {
    pub fn map_data<T>(self, mut convert: impl FnMut(D) -> T) -> Operation<T> {
        match self {
            Self::Create(identity) => Operation::Create(identity),
            Self::Apply(record) => {
                let Ok(record) = record.map_data(|data| Ok::<_, Infallible>(data.map_bytes(&mut convert)));
                Operation::Apply(record)
            }
            Self::Delete => Operation::Delete,
            Self::Label(label) => Operation::Label(label),
            Self::AddDamagedVersions(versions) => Operation::AddDamagedVersions(versions),
            Self::Shard(change) => Operation::Shard(change.map_data(convert)),
            Self::Relocate { source, origin, copy } => Operation::Relocate { source, origin, copy },
            Self::AdvanceCopies { end, allocated_bytes, padding_bytes } => {
                Operation::AdvanceCopies { end, allocated_bytes, padding_bytes }
            }
        }
    }
}

pub type Operations<D> = Vec<(ReplicaId, Operation<D>)>;

#[derive(Clone, Copy, Debug)]
pub struct BatchHeader {
    /// Consecutive over the life of the disk, from 1.
    pub counter: u64,
    /// All batches up to this one were flushed before this one was written.
    pub durable_counter: u64,
    /// Includes the header and the padding.
    pub length: u64,
    /// By how much the batch has increased the size of the log, with the whole of a recycled segment.
    pub allocated_bytes: u64,
    pub operations_length: u64,
    pub operations_checksum: u32,
}

/// Returns a value that differs for each `position` and for each time that the store is opened.
pub fn compute_tag(nonce: u64, position: LogPosition) -> u32 {
    compute_checksum([nonce, position.segment, position.offset].map(u64::to_le_bytes).as_flattened())
}

impl BatchHeader {
    pub fn encode(&self, nonce: u64, position: LogPosition) -> [u8; HEADER_BYTES] {
        let words = [
            nonce,
            self.counter,
            self.durable_counter,
            self.length,
            self.allocated_bytes,
            self.operations_length,
            u64::from(self.operations_checksum),
        ];
        let mut bytes = [0; HEADER_BYTES];
        bytes.copy_from_slice(words.map(u64::to_le_bytes).as_flattened());
        let (body, checksum) = bytes.split_at_mut(HEADER_BYTES - 4);
        checksum.copy_from_slice(&(compute_checksum(body) ^ compute_tag(nonce, position)).to_le_bytes());
        bytes
    }

    /// Returns `None` unless `bytes` were written at `position` with `nonce`.
    pub fn decode(bytes: &[u8], nonce: u64, position: LogPosition) -> Option<Self> {
        let bytes = bytes.get(..HEADER_BYTES)?;
        let get_word = |index: usize| u64::from_le_bytes(bytes.as_chunks().0[index]);
        let header = Self {
            counter: get_word(1),
            durable_counter: get_word(2),
            length: get_word(3),
            allocated_bytes: get_word(4),
            operations_length: get_word(5),
            operations_checksum: get_word(6) as u32,
        };
        (header.encode(nonce, position) == bytes).then_some(header)
    }
}

/// A batch whose position in the log is known.
pub struct Batch {
    pub header: BatchHeader,
    pub position: LogPosition,
    pub operations: Operations<Blob>,
}

impl Batch {
    /// Assigns consecutive blobs to the data lengths in `operations`, and returns them in order.
    pub fn locate_blobs(
        header: BatchHeader,
        nonce: u64,
        position: LogPosition,
        operations: Operations<u64>,
    ) -> (Self, Vec<Blob>) {
        let mut next = position.add_bytes(HEADER_BYTES as u64 + header.operations_length);
        let mut blobs = Vec::new();
        let mut allocate_blob = |length| {
            let blob = Blob::new(nonce, next, length);
            next = next.add_bytes(compute_blob_size(length));
            blobs.push(blob);
            blob
        };
        let operations = operations
            .into_iter()
            .map(|(replica, operation)| (replica, operation.map_data(&mut allocate_blob)))
            .collect();
        (Self { header, position, operations }, blobs)
    }

    pub fn get_end(&self) -> LogPosition {
        self.position.add_bytes(self.header.length)
    }
}

/// Records that the batches up to `counter` are flushed. No batch flushes the file itself: it can lag
/// after a power loss, but it is exact after the crash of a process.
pub fn write_watermark(file: &dyn File, nonce: u64, counter: u64) -> io::Result<()> {
    file.write_bytes(
        0,
        [counter, compute_watermark_check(nonce, counter)].map(u64::to_le_bytes).as_flattened(),
    )
}

fn compute_watermark_check(nonce: u64, counter: u64) -> u64 {
    nonce ^ u64::from(compute_checksum(&counter.to_le_bytes()))
}

/// Returns zero if no valid watermark was written with `nonce`.
pub fn read_watermark(directory: &dyn Directory, nonce: u64) -> io::Result<u64> {
    let Some(file) = directory.open_file(WATERMARK_NAME)? else { return Ok(0) };
    if file.get_length()? < 16 {
        return Ok(0);
    }
    let bytes = file.read_bytes(0, 16)?;
    let [counter, check] = [0, 1].map(|index| u64::from_le_bytes(bytes.as_chunks().0[index]));
    Ok(if check == compute_watermark_check(nonce, counter) { counter } else { 0 })
}
