//! The calls that clients made on one file, and what they returned.
//!
//! Offsets and sizes count cells. Every cell that is written holds a value that no other write uses.

use std::ops::Range;

use bytes::Bytes;
use stripefs_layout::STRIPE_SIZE_ALIGNMENT;

use crate::platform::Time;

pub(crate) const CELLS_PER_UNIT: usize = 8;
pub(crate) const STRIPE_SIZE: u64 = STRIPE_SIZE_ALIGNMENT;
pub(crate) const CELL_SIZE: usize = STRIPE_SIZE as usize / CELLS_PER_UNIT;

/// The value that fills one cell. A hole is zero.
pub(crate) type Cell = u32;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Operation {
    Write {
        offset: usize,
        cells: Range<Cell>,
    },
    /// `offset` is `None` unless the call succeeded.
    Append {
        offset: Option<usize>,
        cells: Range<Cell>,
    },
    Punch {
        range: Range<usize>,
    },
    Truncate {
        size: usize,
    },
    Extend {
        size: usize,
    },
    Read {
        range: Range<usize>,
        cells: Vec<Cell>,
    },
    GetSize {
        size: usize,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Event {
    pub operation: Operation,
    pub start: Time,
    /// The operation takes effect no later than this.
    pub end: Time,
    /// An operation that failed, or whose client crashed, may take effect in any of its stripe units.
    pub has_succeeded: bool,
    /// The call returned or was cancelled, so an append is whole or absent even if it failed.
    pub has_returned: bool,
}

pub(crate) fn encode_cells(cells: Range<Cell>) -> Bytes {
    cells
        .map(|cell| cell.to_le_bytes().repeat(CELL_SIZE / size_of::<Cell>()))
        .collect::<Vec<_>>()
        .concat()
        .into()
}

/// Returns the value at the start of each cell.
pub(crate) fn decode_first_cells(data: &[u8]) -> impl Iterator<Item = Cell> {
    data.chunks(CELL_SIZE).filter_map(|bytes| bytes.first_chunk().copied().map(Cell::from_le_bytes))
}

/// Returns `None` if a cell is torn or incomplete.
pub(crate) fn decode_cells(data: &[u8]) -> Option<Vec<Cell>> {
    let is_uniform = |bytes: &[u8]| {
        bytes.len() == CELL_SIZE && bytes[size_of::<Cell>()..] == bytes[..CELL_SIZE - size_of::<Cell>()]
    };
    data.chunks(CELL_SIZE).all(is_uniform).then(|| decode_first_cells(data).collect())
}
