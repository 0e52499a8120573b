//! The file data of one mutation in a segment: a table of block checksums, then the bytes.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stripefs_layout::intersect_ranges;
use stripefs_protocol::compute_checksum;
use stripefs_protocol::history::Data;

use super::batch::compute_tag;
use super::segments::{LogPosition, get_segment_name};
use crate::StoreError;
use crate::disk::files::{Directory, File};
use crate::extent_map::Run;

pub const BLOCK_BYTES: u64 = 4096;
const CHECKSUM_BYTES: u64 = 4;
/// Reading a gap of this size costs less than another request to the disk.
const MAX_PREFETCH_GAP_BYTES: u64 = 16 << 10;
/// From this size on, one request keeps the disk busy by itself, and the page cache only slows it.
const MIN_DIRECT_READ_BYTES: u64 = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blob {
    pub position: LogPosition,
    pub length: u64,
    /// XORed into each checksum, so that an older blob at the same file offset never verifies.
    pub tag: u32,
}

impl Data for Blob {
    fn get_length(&self) -> u64 {
        self.length
    }
}

/// Returns the size on disk of a blob with `length` bytes of data.
pub fn compute_blob_size(length: u64) -> u64 {
    length.div_ceil(BLOCK_BYTES) * CHECKSUM_BYTES + length
}

fn find_covering_blocks(bytes: &Range<u64>) -> Range<u64> {
    bytes.start / BLOCK_BYTES..bytes.end.div_ceil(BLOCK_BYTES)
}

/// The data of a blob that is not written yet.
pub struct BlobData {
    pub bytes: Bytes,
    /// The blocks that get a wrong checksum, so that a copy of corrupt data stays corrupt.
    pub corrupt_blocks: Vec<u64>,
}

impl BlobData {
    pub fn encode_checksums(&self, tag: u32) -> Vec<u8> {
        let checksums = self.bytes.chunks(BLOCK_BYTES as usize).map(|block| compute_checksum(block) ^ tag);
        let mut table: Vec<_> = checksums.map(u32::to_le_bytes).collect();
        for &block in &self.corrupt_blocks {
            table[block as usize][0] ^= 1;
        }
        table.into_flattened()
    }
}

impl Blob {
    pub fn new(nonce: u64, position: LogPosition, length: u64) -> Self {
        Self { position, length, tag: compute_tag(nonce, position) }
    }

    fn get_byte_range(&self, blocks: &Range<u64>) -> Range<u64> {
        blocks.start * BLOCK_BYTES..self.length.min(blocks.end * BLOCK_BYTES)
    }

    /// Returns the offsets in the segment of the checksums and of the data of `blocks`.
    fn locate_blocks(&self, blocks: &Range<u64>) -> [Range<u64>; 2] {
        let (table_offset, bytes) = (self.position.offset, self.get_byte_range(blocks));
        let data_offset = table_offset + compute_blob_size(self.length) - self.length;
        [
            table_offset + blocks.start * CHECKSUM_BYTES..table_offset + blocks.end * CHECKSUM_BYTES,
            data_offset + bytes.start..data_offset + bytes.end,
        ]
    }
}

fn is_media_error(error: &io::Error) -> bool {
    use rustix::io::Errno;
    error.kind() == ErrorKind::UnexpectedEof
        || matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::NODATA | Errno::BADMSG))
}

/// Reads blobs, and keeps the last segment open.
pub struct BlobReader<'a> {
    directory: &'a dyn Directory,
    segment: Option<(u64, Arc<dyn File>)>,
}

impl<'a> BlobReader<'a> {
    pub fn new(directory: &'a dyn Directory) -> Self {
        Self { directory, segment: None }
    }

    fn open_segment(&mut self, segment: u64) -> io::Result<&dyn File> {
        if self.segment.as_ref().is_none_or(|(open, _)| *open != segment) {
            self.segment = self.directory.open_file(&get_segment_name(segment))?.map(|file| (segment, file));
        }
        self.segment.as_ref().map(|(_, file)| &**file).ok_or_else(|| ErrorKind::UnexpectedEof.into())
    }

    /// Starts to read the given bytes of each blob from the disk, all at once. This also keeps the kernel from
    /// reading ahead, into the data of the other replicas that share the segment.
    pub fn prefetch_parts(&mut self, parts: impl Iterator<Item = (Blob, Range<u64>)>) {
        let mut ranges: Vec<_> = parts
            .filter(|(_, bytes)| bytes.end - bytes.start < MIN_DIRECT_READ_BYTES)
            .flat_map(|(blob, bytes)| {
                blob.locate_blocks(&find_covering_blocks(&bytes)).map(|range| (blob.position.segment, range))
            })
            .collect();
        ranges.sort_unstable_by_key(|(segment, range)| (*segment, range.start));
        let is_adjacent = |left: &(u64, Range<u64>), right: &(u64, Range<u64>)| {
            left.0 == right.0 && right.1.start <= left.1.end + MAX_PREFETCH_GAP_BYTES
        };
        for group in ranges.chunk_by(is_adjacent) {
            let (segment, start) = (group[0].0, group[0].1.start);
            let end = group.iter().map(|(_, range)| range.end).fold(start, u64::max);
            if let Ok(file) = self.open_segment(segment) {
                file.prefetch_range(start, end - start);
            }
        }
    }

    /// Returns the checksums in `table`, and appends `data` to `buffer`. A large read bypasses the page cache
    /// unless its checksums are there. It loads them, so data is cached if it is read twice.
    fn read_raw_blocks(
        &mut self,
        segment: u64,
        [table, data]: [Range<u64>; 2],
        buffer: &mut Vec<u8>,
    ) -> io::Result<Vec<u8>> {
        let (directory, length) = (self.directory, data.end - data.start);
        let is_large = length >= MIN_DIRECT_READ_BYTES;
        let file = self.open_segment(segment)?;
        if is_large && file.probe_cache_miss(table.start) {
            directory.read_direct(&get_segment_name(segment), data.start, length as usize, buffer)?;
        } else {
            if is_large {
                file.prefetch_range(data.start, length);
            }
            file.read_into(data.start, length as usize, buffer)?;
        }
        file.read_bytes(table.start, (table.end - table.start) as usize)
    }

    /// Appends `blocks` of `blob` to `buffer`, and returns those that are corrupt or unreadable.
    pub fn read_blocks(
        &mut self,
        blob: &Blob,
        blocks: Range<u64>,
        buffer: &mut Vec<u8>,
    ) -> io::Result<Vec<u64>> {
        let buffer_start = buffer.len();
        let [table, data] = blob.locate_blocks(&blocks);
        let length = (data.end - data.start) as usize;
        match self.read_raw_blocks(blob.position.segment, [table, data], buffer) {
            Ok(table) => Ok(buffer[buffer_start..]
                .chunks(BLOCK_BYTES as usize)
                .zip(table.as_chunks().0)
                .zip(blocks)
                .filter(|((data, stored), _)| {
                    compute_checksum(data) ^ blob.tag != u32::from_le_bytes(**stored)
                })
                .map(|(_, block)| block)
                .collect()),
            Err(error) if !is_media_error(&error) => Err(error),
            Err(_) if blocks.end - blocks.start <= 1 => {
                buffer.resize(buffer_start + length, 0);
                Ok(blocks.collect())
            }
            // An unreadable sector must cost only its own block.
            Err(_) => {
                buffer.truncate(buffer_start);
                let results = blocks.map(|block| self.read_blocks(blob, block..block + 1, buffer));
                Ok(results.collect::<io::Result<Vec<_>>>()?.concat())
            }
        }
    }

    /// Appends the verified bytes of `run` to `buffer`.
    pub fn append_run(
        &mut self,
        run: &Run<Blob>,
        blob: &Blob,
        buffer: &mut Vec<u8>,
    ) -> Result<(), StoreError> {
        let (start, end) = (run.range.start - run.origin, run.range.end - run.origin);
        let buffer_end = buffer.len() + (end - start) as usize;
        let mut corrupt_blocks = Vec::new();
        // A partial first block goes through a scratch buffer, so that the rest is read in place.
        if start % BLOCK_BYTES != 0 {
            let (block, mut scratch) = (start / BLOCK_BYTES, Vec::new());
            corrupt_blocks = self.read_blocks(blob, block..block + 1, &mut scratch)?;
            buffer.extend_from_slice(&scratch[(start % BLOCK_BYTES) as usize..]);
        }
        let blocks = start.div_ceil(BLOCK_BYTES)..end.div_ceil(BLOCK_BYTES);
        if !blocks.is_empty() {
            corrupt_blocks.extend(self.read_blocks(blob, blocks, buffer)?);
        }
        buffer.truncate(buffer_end);
        let Some(adjacent) = corrupt_blocks.chunk_by(|left, right| left + 1 == *right).next() else {
            return Ok(());
        };
        let bytes = blob.get_byte_range(&(adjacent[0]..adjacent[0] + adjacent.len() as u64));
        let bytes = intersect_ranges(&bytes, &(start..end));
        let range = run.origin + bytes.start..run.origin + bytes.end;
        Err(StoreError::Corrupt { range, sequence: run.sequence })
    }

    /// Returns a copy of at least the bytes `range` of `blob`, and the offset in `blob` at which it starts.
    /// A copy with corrupt blocks keeps their alignment, so that the corruption does not spread.
    pub fn copy_range(&mut self, blob: &Blob, range: Range<u64>) -> io::Result<(u64, BlobData)> {
        let blocks = find_covering_blocks(&range);
        let start = blocks.start * BLOCK_BYTES;
        let mut buffer = Vec::new();
        let mut corrupt_blocks = self.read_blocks(blob, blocks.clone(), &mut buffer)?;
        corrupt_blocks.iter_mut().for_each(|block| *block -= blocks.start);
        let bytes = Bytes::from(buffer);
        if corrupt_blocks.is_empty() {
            let bytes = bytes.slice((range.start - start) as usize..(range.end - start) as usize);
            // A small slice would keep its whole blocks in memory.
            let bytes =
                if bytes.len() < BLOCK_BYTES as usize { Bytes::copy_from_slice(&bytes) } else { bytes };
            return Ok((range.start, BlobData { bytes, corrupt_blocks }));
        }
        Ok((start, BlobData { bytes, corrupt_blocks }))
    }
}
