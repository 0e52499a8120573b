//! The file data of one mutation in a segment: a table of block checksums, then the bytes.

use std::io::{self, ErrorKind};
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stripefs_layout::intersect_ranges;
use stripefs_protocol::history::Data;
use stripefs_protocol::{Payload, compute_checksum};

use super::batch::compute_tag;
use super::checksums::append_block_checksum;
use super::segment_reader::SegmentReader;
use super::segments::LogPosition;
use crate::StoreError;
use crate::extent_map::Run;
use crate::stored_content::EncodedBytes;

pub const BLOCK_BYTES: u64 = 4096;
const CHECKSUM_BYTES: u64 = 4;
/// Reading a gap of this size costs less than another request to the disk.
const MAX_PREFETCH_GAP_BYTES: u64 = 16 << 10;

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

impl EncodedBytes for Blob {
    const REFERENCE_MARKER: Self =
        Self { position: LogPosition { segment: 0, offset: 0 }, length: u64::MAX, tag: 0 };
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
    /// That of `bytes` when they were last verified.
    checksum: u32,
    /// The blocks that get a wrong checksum, so that a copy of corrupt data stays corrupt.
    pub corrupt_blocks: Vec<u64>,
}

impl Data for BlobData {
    fn get_length(&self) -> u64 {
        self.bytes.len() as u64
    }
}

impl BlobData {
    pub fn from_payload(Payload { data, checksum, is_damaged }: Payload) -> Self {
        let corrupt_count = if is_damaged { (data.len() as u64).div_ceil(BLOCK_BYTES) } else { 0 };
        Self { bytes: data, checksum, corrupt_blocks: (0..corrupt_count).collect() }
    }

    /// Fails if the bytes have changed in memory, because their new checksums would hide that for good.
    pub fn encode_checksums(&self, tag: u32) -> io::Result<Vec<u8>> {
        let mut checksum = 0;
        let encode_checksum = |block| {
            let block_checksum = compute_checksum(block);
            checksum = append_block_checksum(checksum, block, block_checksum);
            (block_checksum ^ tag).to_le_bytes()
        };
        let mut table: Vec<_> = self.bytes.chunks(BLOCK_BYTES as usize).map(encode_checksum).collect();
        if checksum != self.checksum {
            let message = format!(
                "{} bytes have changed in this server's memory: their checksum is {checksum:08x}, expected {:08x}",
                self.bytes.len(),
                self.checksum
            );
            return Err(io::Error::new(ErrorKind::InvalidData, message));
        }
        for &block in &self.corrupt_blocks {
            table[block as usize][0] ^= 1;
        }
        Ok(table.into_flattened())
    }
}

impl Blob {
    /// Returns whether a disk reads both blobs without a seek.
    pub fn is_adjacent_to(&self, other: &Self) -> bool {
        let get_limit =
            |blob: &Self| blob.position.offset + compute_blob_size(blob.length) + MAX_PREFETCH_GAP_BYTES;
        self.position.segment == other.position.segment
            && self.position.offset <= get_limit(other)
            && other.position.offset <= get_limit(self)
    }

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

    /// The same for the blocks that cover `bytes`.
    pub fn locate_bytes(&self, bytes: &Range<u64>) -> [Range<u64>; 2] {
        self.locate_blocks(&find_covering_blocks(bytes))
    }

    /// Returns those of `blocks` whose `data` does not match `table`.
    fn find_corrupt_blocks(&self, blocks: Range<u64>, table: &[u8], data: &[u8]) -> Vec<u64> {
        data.chunks(BLOCK_BYTES as usize)
            .zip(table.as_chunks().0)
            .zip(blocks)
            .filter(|((data, stored), _)| compute_checksum(data) ^ self.tag != u32::from_le_bytes(**stored))
            .map(|(_, block)| block)
            .collect()
    }
}

pub struct BlobReader<'a>(pub SegmentReader<'a>);

impl BlobReader<'_> {
    /// Starts to read the given bytes of each blob from the disk, all at once. This also keeps the kernel from
    /// reading ahead, into the data of the other replicas that share the segment.
    pub fn prefetch_parts(&mut self, parts: impl Iterator<Item = (Blob, Range<u64>)>) {
        let mut ranges: Vec<_> = parts
            .filter(|(_, bytes)| bytes.end - bytes.start < self.0.min_direct_bytes)
            .flat_map(|(blob, bytes)| blob.locate_bytes(&bytes).map(|range| (blob.position.segment, range)))
            .collect();
        ranges.sort_unstable_by_key(|(segment, range)| (*segment, range.start));
        let is_adjacent = |left: &(u64, Range<u64>), right: &(u64, Range<u64>)| {
            left.0 == right.0 && right.1.start <= left.1.end + MAX_PREFETCH_GAP_BYTES
        };
        for group in ranges.chunk_by(is_adjacent) {
            let (segment, start) = (group[0].0, group[0].1.start);
            let end = group.iter().map(|(_, range)| range.end).fold(start, u64::max);
            self.0.prefetch_range(segment, start..end);
        }
    }

    /// Appends `blocks` of `blob` to `buffer`, and returns their stored checksums.
    fn read_raw_blocks(
        &mut self,
        blob: &Blob,
        blocks: &Range<u64>,
        buffer: &mut Vec<u8>,
    ) -> io::Result<Vec<u8>> {
        let [table_offsets, data_offsets] = blob.locate_blocks(blocks);
        let (segment, mut table) = (blob.position.segment, Vec::new());
        let is_direct = self.0.choose_direct_read(segment, &data_offsets);
        let (start, prefix_length) = (buffer.len(), data_offsets.start - table_offsets.start);
        if is_direct && prefix_length < BLOCK_BYTES {
            // Moving the data within the CPU's cache costs less than a second request to the disk.
            self.0.read_into(segment, table_offsets.start..data_offsets.end, true, buffer)?;
            table.extend(buffer.drain(start..start + prefix_length as usize));
            table.truncate((table_offsets.end - table_offsets.start) as usize);
            return Ok(table);
        }
        if !self.0.is_buffered && data_offsets.end - data_offsets.start >= self.0.min_direct_bytes {
            self.0.prefetch_range(segment, table_offsets.clone());
        }
        self.0.read_into(segment, data_offsets, is_direct, buffer)?;
        self.0.read_into(segment, table_offsets, false, &mut table)?;
        Ok(table)
    }

    /// Appends `blocks` of `blob` to `buffer`, and returns those that are corrupt or unreadable.
    pub fn read_blocks(
        &mut self,
        blob: &Blob,
        blocks: Range<u64>,
        buffer: &mut Vec<u8>,
    ) -> io::Result<Vec<u64>> {
        let buffer_start = buffer.len();
        let table = self.read_raw_blocks(blob, &blocks, buffer)?;
        Ok(blob.find_corrupt_blocks(blocks, &table, &buffer[buffer_start..]))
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
        let table = self.read_raw_blocks(blob, &blocks, &mut buffer)?;
        let buffer = Bytes::from(buffer);
        let bytes = buffer.slice((range.start - start) as usize..(range.end - start) as usize);
        // Computed before the verification, so that the bytes are never without a checksum.
        let checksum = compute_checksum(&bytes);
        let mut corrupt_blocks = blob.find_corrupt_blocks(blocks.clone(), &table, &buffer);
        corrupt_blocks.iter_mut().for_each(|block| *block -= blocks.start);
        if corrupt_blocks.is_empty() {
            // A small slice would keep its whole blocks in memory.
            let bytes =
                if bytes.len() < BLOCK_BYTES as usize { Bytes::copy_from_slice(&bytes) } else { bytes };
            return Ok((range.start, BlobData { bytes, checksum, corrupt_blocks }));
        }
        Ok((start, BlobData { checksum: compute_checksum(&buffer), bytes: buffer, corrupt_blocks }))
    }
}
