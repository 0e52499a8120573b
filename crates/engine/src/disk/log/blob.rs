//! The file data of one mutation in a segment: a table of block checksums, then the bytes.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stripefs_layout::intersect_ranges;
use stripefs_protocol::compute_checksum;
use stripefs_protocol::history::Data;

use super::segments::{LogPosition, get_segment_name};
use crate::StoreError;
use crate::disk::files::{Directory, File};
use crate::extent_map::Run;

pub const BLOCK_BYTES: u64 = 4096;
const CHECKSUM_BYTES: u64 = 4;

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
    fn get_byte_range(&self, blocks: &Range<u64>) -> Range<u64> {
        blocks.start * BLOCK_BYTES..self.length.min(blocks.end * BLOCK_BYTES)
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

    /// Appends `blocks` of `blob` to `buffer`, and returns those that are corrupt or unreadable.
    pub fn read_blocks(
        &mut self,
        blob: &Blob,
        blocks: Range<u64>,
        buffer: &mut Vec<u8>,
    ) -> io::Result<Vec<u64>> {
        let buffer_start = buffer.len();
        let bytes = blob.get_byte_range(&blocks);
        let length = (bytes.end - bytes.start) as usize;
        let table = self.open_segment(blob.position.segment).and_then(|file| {
            let table_length = ((blocks.end - blocks.start) * CHECKSUM_BYTES) as usize;
            let table =
                file.read_bytes(blob.position.offset + blocks.start * CHECKSUM_BYTES, table_length)?;
            let data_offset = blob.position.offset + compute_blob_size(blob.length) - blob.length;
            file.read_into(data_offset + bytes.start, length, buffer)?;
            Ok(table)
        });
        match table {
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
        let blocks = range.start / BLOCK_BYTES..range.end.div_ceil(BLOCK_BYTES);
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
