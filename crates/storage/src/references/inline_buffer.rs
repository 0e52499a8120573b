//! Changes the data of a read, which omits the bytes that its references cover.

use std::ops::Range;

use bytes::{Bytes, BytesMut};
use stripefs_layout::intersect_ranges;
use stripefs_protocol::Payload;
use stripefs_protocol::coding::{ReferenceSlice, list_inline_ranges};

pub(crate) struct InlineBuffer {
    /// File ranges, each with its index in `bytes`.
    ranges: Vec<(Range<u64>, usize)>,
    bytes: BytesMut,
}

impl InlineBuffer {
    /// Zeros follow `data` if it is too short for `range`.
    pub fn from_data(range: Range<u64>, references: &[(u64, ReferenceSlice)], data: Bytes) -> Self {
        let (ranges, mut bytes) = (list_inline_ranges(range, references), BytesMut::from(data));
        bytes.resize(ranges.last().map_or(0, |(last, index)| index + (last.end - last.start) as usize), 0);
        Self { ranges, bytes }
    }

    /// Calls `update` with the file offset and the bytes of each part of `range` that no reference covers.
    fn update_parts(&mut self, range: Range<u64>, mut update: impl FnMut(u64, &mut [u8])) {
        let later = &self.ranges[self.ranges.partition_point(|(inline, _)| inline.end <= range.start)..];
        for (inline, index) in later.iter().take_while(|(inline, _)| inline.start < range.end) {
            let part = intersect_ranges(inline, &range);
            let start = index + (part.start - inline.start) as usize;
            update(part.start, &mut self.bytes[start..][..(part.end - part.start) as usize]);
        }
    }

    pub fn write_bytes(&mut self, offset: u64, data: &[u8]) {
        self.update_parts(offset..offset + data.len() as u64, |start, part| {
            part.copy_from_slice(&data[(start - offset) as usize..][..part.len()]);
        });
    }

    pub fn write_zeros(&mut self, range: Range<u64>) {
        self.update_parts(range, |_, part| part.fill(0));
    }

    pub fn into_payload(self) -> Payload {
        Payload::new(self.bytes.freeze())
    }
}
