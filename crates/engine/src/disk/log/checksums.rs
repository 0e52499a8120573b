//! Derives the CRC-32C of a blob from those of its blocks, so that one pass both computes and verifies them.

use std::array;
use std::sync::LazyLock;

use crc_fast::{CrcAlgorithm, Digest};

use super::blob::BLOCK_BYTES;

/// Returns the checksum of the bytes that have `checksum`, followed by `bytes`.
pub fn extend_checksum(checksum: u32, bytes: &[u8]) -> u32 {
    let mut digest = Digest::new_with_init_state(CrcAlgorithm::Crc32Iscsi, (!checksum).into());
    digest.update(bytes);
    digest.finalize() as u32
}

/// What each byte of a checksum contributes to the checksum one block later. A CRC is linear, so that does not
/// depend on the block. `crc_fast::checksum_combine` would derive this again in each call.
static BLOCK_SHIFT_TABLES: LazyLock<[[u32; 256]; 4]> = LazyLock::new(|| {
    let extend_by_zeros = |checksum| extend_checksum(checksum, &[0; BLOCK_BYTES as usize]);
    let base = extend_by_zeros(0);
    array::from_fn(|index| array::from_fn(|byte| extend_by_zeros((byte as u32) << (8 * index)) ^ base))
});

/// Returns the checksum of the bytes that have `checksum`, followed by `block`, which has `block_checksum`.
pub fn append_block_checksum(checksum: u32, block: &[u8], block_checksum: u32) -> u32 {
    if checksum == 0 {
        return block_checksum;
    }
    if block.len() < BLOCK_BYTES as usize {
        return extend_checksum(checksum, block);
    }
    let bytes = checksum.to_le_bytes().into_iter().zip(&*BLOCK_SHIFT_TABLES);
    bytes.fold(block_checksum, |sum, (byte, table)| sum ^ table[usize::from(byte)])
}
