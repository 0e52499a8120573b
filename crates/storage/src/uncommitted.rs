//! Lays a provisional primary's tail over the store, which holds only committed versions.

use std::ops::Range;

use bytes::Bytes;
use stripefs_engine::ReadOutput;
use stripefs_layout::{Sequence, intersect_ranges, merge_ranges, subtract_ranges};
use stripefs_protocol::coding::{Content, ReferenceSlice, list_inline_ranges};
use stripefs_protocol::history::{Data, Extent, ObjectAttributes};
use stripefs_protocol::storage::{MapResponse, ReadResponse, StorageError};

use crate::references::InlineBuffer;

/// The state of an object at the instant of a read's confirmation.
pub(crate) struct UncommittedState {
    /// The last committed version.
    pub base: Sequence,
    /// In order of sequence.
    pub extents: Vec<Extent>,
    pub attributes: ObjectAttributes,
    /// The tail makes the object backed, so the store is empty and would take the backing's bytes for holes.
    pub begins_backing: bool,
}

fn remove_range(ranges: Vec<Range<u64>>, removed: &Range<u64>) -> Vec<Range<u64>> {
    ranges.into_iter().flat_map(|range| subtract_ranges(range, vec![removed.clone()])).collect()
}

/// Returns the file range `part` of `slice`, which starts at `offset`.
fn select_slice(offset: u64, slice: &ReferenceSlice, part: Range<u64>) -> (u64, ReferenceSlice) {
    (part.start, slice.select_part(part.start - offset..part.end - offset))
}

fn remove_references(
    references: &[(u64, ReferenceSlice)],
    removed: &Range<u64>,
) -> Vec<(u64, ReferenceSlice)> {
    let remainders = references.iter().flat_map(|(offset, slice)| {
        let parts = subtract_ranges(*offset..offset + slice.get_length(), vec![removed.clone()]);
        parts.into_iter().map(|part| select_slice(*offset, slice, part))
    });
    remainders.collect()
}

impl UncommittedState {
    /// Returns the backed range if the store does not know it yet.
    pub fn get_new_backed_range(&self) -> Option<Range<u64>> {
        self.begins_backing.then_some(0..self.attributes.backed_range.end)
    }

    /// `output` is the store's content of `range`. Fails if a later epoch has changed it since.
    pub fn apply_to_read(
        &self,
        range: &Range<u64>,
        mut output: ReadOutput,
    ) -> Result<ReadOutput, StorageError> {
        if output.sequence != self.base {
            return Err(StorageError::NotReady);
        }
        let ObjectAttributes { size, append_end, .. } = self.attributes;
        let stored = ReadResponse { data: output.data, references: output.references, size };
        let stored_range = range.start..range.start + stored.get_length();
        let range = range.start..size.max(append_end).clamp(range.start, range.end);
        let extents =
            self.extents.iter().filter(|extent| !intersect_ranges(&range, &extent.range).is_empty());
        let mut references = remove_references(&stored.references, &(range.end..u64::MAX));
        for extent in extents.clone() {
            references = remove_references(&references, &extent.range);
            if let Some(Content::Reference(slice)) = &extent.data {
                references.push(select_slice(
                    extent.range.start,
                    slice,
                    intersect_ranges(&range, &extent.range),
                ));
            }
        }
        references.sort_by_key(|(offset, _)| *offset);
        let mut buffer = InlineBuffer::from_data(range.clone(), &references, Bytes::new());
        for (part, index) in list_inline_ranges(stored_range, &stored.references) {
            buffer.write_bytes(part.start, &stored.data.data[index..][..(part.end - part.start) as usize]);
        }
        for extent in extents {
            match &extent.data {
                // Another replica may have it intact.
                Some(content) if content.is_damaged() => return Err(StorageError::NotReady),
                Some(Content::Bytes(payload)) => buffer.write_bytes(extent.range.start, &payload.data),
                Some(Content::Reference(_)) => {}
                None => buffer.write_zeros(extent.range.clone()),
            }
        }
        if let Some(backed_range) = self.get_new_backed_range() {
            output.unfilled_ranges = subtract_ranges(intersect_ranges(&range, &backed_range), Vec::new());
        }
        for extent in &self.extents {
            output.unfilled_ranges = remove_range(output.unfilled_ranges, &extent.range);
        }
        Ok(ReadOutput { data: buffer.into_payload(), references, size, ..output })
    }

    /// `map` describes the store from `start`.
    pub fn apply_to_map(&self, start: u64, mut map: MapResponse) -> MapResponse {
        for extent in &self.extents {
            map.data_ranges = remove_range(map.data_ranges, &extent.range);
            map.data_ranges
                .extend(extent.data.as_ref().map(|_| intersect_ranges(&extent.range, &(start..map.end))));
        }
        MapResponse { data_ranges: merge_ranges(map.data_ranges), ..map }
    }
}
