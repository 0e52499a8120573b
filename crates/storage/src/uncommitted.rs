//! Lays a provisional primary's tail over the store, which holds only committed versions.

use std::ops::Range;

use bytes::BytesMut;
use stripefs_engine::ReadOutput;
use stripefs_layout::{Sequence, intersect_ranges, merge_ranges, subtract_ranges};
use stripefs_protocol::Payload;
use stripefs_protocol::history::{Extent, ObjectAttributes};
use stripefs_protocol::storage::{MapResponse, StorageError};

/// The state of an object at the instant of a read's confirmation.
pub(crate) struct UncommittedState {
    /// The last committed version.
    pub base: Sequence,
    /// In order of sequence.
    pub extents: Vec<Extent>,
    pub attributes: ObjectAttributes,
}

fn remove_range(ranges: Vec<Range<u64>>, removed: &Range<u64>) -> Vec<Range<u64>> {
    ranges.into_iter().flat_map(|range| subtract_ranges(range, vec![removed.clone()])).collect()
}

impl UncommittedState {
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
        let range = range.start..size.max(append_end).clamp(range.start, range.end);
        let mut buffer = BytesMut::from(output.data.data);
        buffer.resize((range.end - range.start) as usize, 0);
        for extent in &self.extents {
            let part = intersect_ranges(&range, &extent.range);
            let get_indexes = |base: u64| (part.start - base) as usize..(part.end - base) as usize;
            match &extent.data {
                _ if part.is_empty() => {}
                // Another replica may have it intact.
                Some(data) if data.is_damaged => return Err(StorageError::NotReady),
                Some(data) => buffer[get_indexes(range.start)]
                    .copy_from_slice(&data.data[get_indexes(extent.range.start)]),
                None => buffer[get_indexes(range.start)].fill(0),
            }
            output.unfilled_ranges = remove_range(output.unfilled_ranges, &extent.range);
        }
        Ok(ReadOutput { data: Payload::new(buffer.freeze()), size, ..output })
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
