//! Self-describing data. Every cell names its write, its file and its index in that write, so a reader
//! tells zeros, stale, misplaced and corrupt bytes apart without a copy of the file.

use serde::{Deserialize, Serialize};

pub const CELL_SIZE: u64 = 16;

/// Unique within a history, and never 0.
pub type WriteId = u32;
/// Unique within a history.
pub type FileNumber = u32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    Zeros,
    /// `origin` is the file offset at which the write must have started, for its cells to be here.
    Written {
        id: WriteId,
        origin: i64,
    },
    OtherFile(FileNumber),
    /// The bytes of one cell that no write produced as a whole.
    Corrupt(u128),
}

/// `length` consecutive bytes of a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub length: u64,
    pub content: Content,
}

pub fn encode_cell(file: FileNumber, id: WriteId, index: u32) -> u128 {
    let name = u64::from(file) << 32 | u64::from(id);
    let mixed =
        (name ^ u64::from(index).wrapping_mul(0xbf58_476d_1ce4_e5b9)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    u128::from(name) | u128::from(index) << 64 | u128::from(mixed >> 32) << 96
}

pub fn fill_cells(buffer: &mut [u8], file: FileNumber, id: WriteId) {
    for (index, cell) in (0..).zip(buffer.as_chunks_mut().0) {
        *cell = encode_cell(file, id, index).to_le_bytes();
    }
}

/// Describes `bytes`, which were read from `offset` of `file`.
pub fn decode_runs(bytes: &[u8], file: FileNumber, offset: u64) -> Vec<Run> {
    let mut runs: Vec<Run> = Vec::new();
    let (cells, remainder) = bytes.as_chunks();
    for (cell_offset, cell) in (offset..).step_by(CELL_SIZE as usize).zip(cells) {
        let cell = u128::from_le_bytes(*cell);
        let (id, cell_file, index) = (cell as u32, (cell >> 32) as u32, (cell >> 64) as u32);
        let content = match cell {
            0 => Content::Zeros,
            _ if cell != encode_cell(cell_file, id, index) => Content::Corrupt(cell),
            _ if cell_file != file => Content::OtherFile(cell_file),
            _ => Content::Written { id, origin: cell_offset as i64 - i64::from(index) * CELL_SIZE as i64 },
        };
        match runs.last_mut() {
            Some(run) if run.content == content => run.length += CELL_SIZE,
            _ => runs.push(Run { length: CELL_SIZE, content }),
        }
    }
    if !remainder.is_empty() {
        runs.push(Run { length: remainder.len() as u64, content: Content::Corrupt(u128::MAX) });
    }
    runs
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decoding_tells_each_kind_of_content_apart() {
        let mut bytes = [0; 112];
        fill_cells(&mut bytes[..48], 1, 7);
        bytes.copy_within(..16, 64);
        fill_cells(&mut bytes[80..96], 2, 8);
        fill_cells(&mut bytes[96..], 1, 9);
        bytes[100] ^= 1;
        let runs: Vec<_> = decode_runs(&bytes, 1, 160).iter().map(|run| (run.length, run.content)).collect();
        let expected = [
            (48, Content::Written { id: 7, origin: 160 }),
            (16, Content::Zeros),
            (16, Content::Written { id: 7, origin: 224 }),
            (16, Content::OtherFile(2)),
            (16, Content::Corrupt(encode_cell(1, 9, 0) ^ 1 << 32)),
        ];
        assert_eq!(runs, expected);
    }
}
