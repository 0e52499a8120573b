//! Splits an object's content into blocks that each end with a checksum, so that one request reads and
//! verifies any range.

use std::ops::Range;

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest};

const BLOCK_SIZE: u64 = 64 << 10;
const CHECKSUM_SIZE: usize = size_of::<u64>();
const STORED_BLOCK_SIZE: u64 = BLOCK_SIZE + CHECKSUM_SIZE as u64;

/// Covers the key and the index, so that intact bytes in the wrong object or position fail too.
fn compute_block_checksum(key: &str, block_index: u64, block: &[u8]) -> [u8; CHECKSUM_SIZE] {
    let mut digest = Digest::new(CrcAlgorithm::Crc64Nvme);
    [key.as_bytes(), &block_index.to_le_bytes(), block].into_iter().for_each(|part| digest.update(part));
    digest.finalize().to_le_bytes()
}

pub fn get_stored_length(content_length: u64) -> u64 {
    content_length + content_length.div_ceil(BLOCK_SIZE) * CHECKSUM_SIZE as u64
}

pub fn encode_blocks(key: &str, content: &[u8]) -> Bytes {
    let mut stored = Vec::with_capacity(get_stored_length(content.len() as u64) as usize);
    for (block_index, block) in (0..).zip(content.chunks(BLOCK_SIZE as usize)) {
        stored.extend_from_slice(block);
        stored.extend(compute_block_checksum(key, block_index, block));
    }
    stored.into()
}

/// Returns the bytes of the object that hold the blocks of `range` of its content.
pub fn get_stored_range(range: &Range<u64>, content_length: u64) -> Range<u64> {
    let end = get_stored_length(range.end.next_multiple_of(BLOCK_SIZE).min(content_length));
    range.start / BLOCK_SIZE * STORED_BLOCK_SIZE..end
}

/// Returns `range` of the content, given the bytes at [`get_stored_range`], or else what is wrong with them.
pub fn decode_blocks(
    key: &str,
    stored: &[u8],
    range: &Range<u64>,
    content_length: u64,
) -> Result<Bytes, String> {
    let Range { start, end } = get_stored_range(range, content_length);
    if stored.len() as u64 != end - start {
        return Err(format!("a read of bytes {start}..{end} returned {} bytes", stored.len()));
    }
    let mut content = Vec::with_capacity(stored.len());
    for (block_index, block) in (range.start / BLOCK_SIZE..).zip(stored.chunks(STORED_BLOCK_SIZE as usize)) {
        let (block, checksum) = block.split_at(block.len() - CHECKSUM_SIZE);
        if compute_block_checksum(key, block_index, block) != checksum {
            return Err(format!("block {block_index} does not match its checksum"));
        }
        content.extend_from_slice(block);
    }
    let skipped_length = (range.start % BLOCK_SIZE) as usize;
    Ok(Bytes::from(content).slice(skipped_length..skipped_length + (range.end - range.start) as usize))
}
