//! The data of an extent, which is either bytes or a reference to a codeword, and reads that have both.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Payload;
use crate::coding::{Reference, ReferenceSlice};
use crate::history::Data;
use crate::storage::{ReadResponse, StorageError};

/// Upper bounds of the encoded sizes of a slice without its fragments, and of each fragment.
const SLICE_OVERHEAD_BYTES: u64 = 34;
const PLACEMENT_BYTES: u64 = 25;
/// A fragment's index is one byte.
const MAX_FRAGMENT_COUNT: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Content {
    Bytes(Payload),
    Reference(ReferenceSlice),
}

impl From<Payload> for Content {
    fn from(payload: Payload) -> Self {
        Self::Bytes(payload)
    }
}

impl Data for Content {
    fn get_length(&self) -> u64 {
        match self {
            Self::Bytes(payload) => payload.get_length(),
            Self::Reference(slice) => slice.get_length(),
        }
    }
}

impl Content {
    /// Returns what this costs in memory, on a link and on a disk. Windows and budgets count it.
    pub fn get_encoded_size(&self) -> u64 {
        match self {
            Self::Bytes(payload) => payload.get_length(),
            Self::Reference(slice) => slice.get_encoded_size(),
        }
    }

    pub fn get_payload(&self) -> Option<&Payload> {
        match self {
            Self::Bytes(payload) => Some(payload),
            Self::Reference(_) => None,
        }
    }

    /// See [`Payload::is_damaged`].
    pub fn is_damaged(&self) -> bool {
        self.get_payload().is_some_and(|payload| payload.is_damaged)
    }

    /// Returns whether bytes match their checksum, and whether a reference is well-formed.
    pub fn is_valid(&self) -> bool {
        match self {
            Self::Bytes(payload) => payload.matches_checksum(),
            Self::Reference(slice) => slice.is_valid(),
        }
    }

    /// `offsets` must be within the length.
    pub fn select_part(&self, offsets: Range<u64>) -> Self {
        match self {
            _ if offsets == (0..self.get_length()) => self.clone(),
            Self::Bytes(payload) => {
                Payload::new(payload.data.slice(offsets.start as usize..offsets.end as usize)).into()
            }
            Self::Reference(slice) => Self::Reference(slice.select_part(offsets)),
        }
    }
}

impl Reference {
    /// Returns whether the codeword has data and parity, and each fragment has its own shard.
    pub fn is_valid(&self) -> bool {
        let shards = self.fragments.iter().map(|fragment| fragment.shard);
        self.length > 0
            && self.fragments.len() <= MAX_FRAGMENT_COUNT
            && (1..self.fragments.len()).contains(&usize::from(self.data_count))
            && shards.collect::<BTreeSet<_>>().len() == self.fragments.len()
    }
}

impl Data for ReferenceSlice {
    fn get_length(&self) -> u64 {
        self.range.end.saturating_sub(self.range.start).into()
    }
}

impl ReferenceSlice {
    /// Returns an upper bound.
    pub fn get_encoded_size(&self) -> u64 {
        Self::compute_encoded_size(self.reference.fragments.len())
    }

    pub fn compute_encoded_size(fragment_count: usize) -> u64 {
        SLICE_OVERHEAD_BYTES + PLACEMENT_BYTES * fragment_count as u64
    }

    pub fn is_valid(&self) -> bool {
        self.range.start <= self.range.end
            && self.range.end <= self.reference.length
            && self.reference.is_valid()
    }

    /// Returns how many overwritten bytes separate this slice from `next`, if both are parts of one write. `offset` and
    /// `next_offset` are their file offsets.
    pub fn find_gap(&self, offset: u64, next: &Self, next_offset: u64) -> Option<u32> {
        let distance = next.range.start.checked_sub(self.range.start)?;
        let is_same_write =
            offset.checked_add(distance.into()) == Some(next_offset) && self.reference == next.reference;
        next.range
            .start
            .checked_sub(self.range.end)
            .filter(|_| is_same_write && !self.range.is_empty() && !next.range.is_empty())
    }

    /// `offsets` count from the start of this slice, and must be within its length.
    pub fn select_part(&self, offsets: Range<u64>) -> Self {
        let range = self.range.start + offsets.start as u32..self.range.start + offsets.end as u32;
        Self { reference: self.reference.clone(), range }
    }
}

/// Returns the parts of a read of `range` that `references` do not cover, each with the index of its first byte in
/// the read's data. `references` are disjoint, ascending and within `range`.
pub fn list_inline_ranges(
    range: Range<u64>,
    references: &[(u64, ReferenceSlice)],
) -> Vec<(Range<u64>, usize)> {
    let gaps = references.iter().map(|(offset, slice)| *offset..offset + slice.get_length());
    let (mut ranges, mut start, mut index) = (Vec::new(), range.start, 0);
    for gap in gaps.chain(std::iter::once(range.end..range.end)) {
        if start < gap.start {
            ranges.push((start..gap.start, index));
            index += (gap.start - start) as usize;
        }
        start = gap.end;
    }
    ranges
}

impl ReadResponse {
    /// Returns the length of the assembled data.
    pub fn get_length(&self) -> u64 {
        self.data.get_length() + self.references.iter().map(|(_, slice)| slice.get_length()).sum::<u64>()
    }

    /// Returns the bytes of the read that started at `offset`. `fetched` has the bytes of each reference.
    pub fn assemble_data(self, offset: u64, fetched: Vec<Bytes>) -> Result<Bytes, StorageError> {
        if fetched.len() != self.references.len() {
            return Err(StorageError::ChecksumMismatch);
        }
        let (mut inline, mut parts, mut end) = (self.data.data, Vec::new(), offset);
        for ((start, slice), bytes) in self.references.iter().zip(fetched) {
            let inline_length = start
                .checked_sub(end)
                .filter(|length| *length <= inline.len() as u64 && bytes.len() as u64 == slice.get_length())
                .ok_or(StorageError::ChecksumMismatch)?;
            parts.extend([inline.split_to(inline_length as usize), bytes]);
            end = start.saturating_add(slice.get_length());
        }
        parts.retain(|part| !part.is_empty());
        if parts.is_empty() {
            return Ok(inline);
        }
        parts.extend(Some(inline).filter(|rest| !rest.is_empty()));
        Ok(if parts.len() == 1 { parts.remove(0) } else { parts.concat().into() })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use stripefs_layout::{Generation, ShardId};

    use super::*;
    use crate::coding::{CodewordId, FragmentPlacement};

    fn create_slice(range: Range<u32>) -> ReferenceSlice {
        let create_placement = |index| FragmentPlacement {
            shard: ShardId(u64::MAX - index),
            stamp: Generation(u64::MAX),
            checksum: !0,
        };
        let fragments = (0..3).map(create_placement).collect();
        let reference = Reference {
            codeword: CodewordId([7; 16]),
            is_shared: false,
            data_count: 2,
            length: u32::MAX,
            fragments,
        };
        ReferenceSlice { reference: Arc::new(reference), range }
    }

    fn assemble_text(inline: &'static str, slices: &[(u64, &'static str)]) -> Result<Bytes, StorageError> {
        let references = slices.iter().map(|(offset, text)| (*offset, create_slice(0..text.len() as u32)));
        let response =
            ReadResponse { data: Payload::new(inline.into()), references: references.collect(), size: 0 };
        response.assemble_data(10, slices.iter().map(|(_, text)| Bytes::from(*text)).collect())
    }

    #[test]
    fn a_read_interleaves_inline_bytes_and_slices() {
        assert_eq!(assemble_text("abc", &[]).unwrap(), "abc");
        assert_eq!(assemble_text("abc", &[(10, "X"), (13, "YY"), (15, "Z")]).unwrap(), "XabYYZc");
        let text = "one slice";
        assert_eq!(assemble_text("", &[(10, text)]).unwrap().as_ptr(), text.as_ptr());
        let references = [(10, create_slice(0..1)), (13, create_slice(4..6))];
        assert_eq!(list_inline_ranges(10..17, &references), [(11..13, 0), (15..17, 2)]);
    }

    #[test]
    fn a_read_with_misplaced_references_is_an_error() {
        for slices in [&[(9, "X")][..], &[(14, "X")], &[(10, "XX"), (11, "Y")]] {
            assert_eq!(assemble_text("abc", slices), Err(StorageError::ChecksumMismatch));
        }
    }

    #[test]
    fn the_encoded_size_is_an_upper_bound() {
        let slice = create_slice(u32::MAX - 1..u32::MAX);
        assert!(crate::Frame::encode(&slice).get_size() as u64 <= slice.get_encoded_size());
    }

    #[test]
    fn a_reference_needs_data_parity_and_distinct_shards() {
        let valid = Reference::clone(&create_slice(0..1).reference);
        assert!(valid.is_valid());
        let invalid_references = [
            Reference { data_count: 0, ..valid.clone() },
            Reference { data_count: 3, ..valid.clone() },
            Reference { length: 0, ..valid.clone() },
            Reference { fragments: vec![valid.fragments[0]; 3], ..valid.clone() },
        ];
        assert!(!invalid_references.iter().any(Reference::is_valid));
    }
}
