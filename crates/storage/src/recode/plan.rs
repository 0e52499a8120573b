//! Selects the ranges of an object that a recode rewrites.

use std::ops::Range;

use stripefs_coding::get_data_count;
use stripefs_engine::{MappedRange, Store, StoreError};
use stripefs_layout::{MIB, Stripe};
use stripefs_protocol::coding::{CodingGroup, ReferenceSlice};
use stripefs_protocol::recode::RecodeObject;

use crate::backing::{compute_codeword_bytes, list_chunks};

const RUNS_PER_PAGE: usize = 4096;

/// Contiguous data within one chunk, which becomes one codeword, or one inline extent if it is too short.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct Segment {
    pub range: Range<u64>,
    pub inline_bytes: u64,
    /// The parts that are in frozen groups. Only those must be rewritten.
    pub retired_ranges: Vec<Range<u64>>,
}

pub(super) fn is_retired(groups: &[CodingGroup], slice: &ReferenceSlice) -> bool {
    let shard = slice.reference.fragments.first().map(|fragment| fragment.shard);
    let mut routes = groups.iter().filter(|group| !group.is_frozen).flat_map(|group| &group.shards);
    !routes.any(|route| Some(route.shard) == shard)
}

/// Returns the data fragments of a new codeword of `length` bytes, or `None` if they are stored inline.
pub(super) fn find_data_count(groups: &[CodingGroup], length: u64) -> Option<usize> {
    groups.iter().filter_map(|group| get_data_count(group, length as usize)).max()
}

/// Returns whether `run` is stored as compactly as a new extent of `length` bytes would be. The other parts of a shared
/// codeword are in other objects, and may be dead.
fn is_compact(groups: &[CodingGroup], run: &MappedRange, length: u64) -> bool {
    let data_count = find_data_count(groups, length);
    run.reference.as_ref().map_or(data_count.is_none(), |slice| {
        let reference = &slice.reference;
        slice.range == (0..reference.length)
            && !reference.is_shared
            && !is_retired(groups, slice)
            && Some(reference.data_count.into()) >= data_count
    })
}

fn get_chunk_bytes(groups: &[CodingGroup]) -> u64 {
    compute_codeword_bytes(groups).max(MIB)
}

/// `runs` are ascending and hold data. Bytes outside `stripe` or after `size` are the overflow of an append.
fn select_segments(groups: &[CodingGroup], stripe: Stripe, size: u64, runs: &[MappedRange]) -> Vec<Segment> {
    let (chunk_bytes, mut parts) = (get_chunk_bytes(groups), Vec::new());
    for run in runs {
        let range = run.range.start..run.range.end.min(size);
        let first_index = parts.len();
        parts.extend(
            list_chunks(stripe, chunk_bytes, range.clone())
                .map(|chunk| (chunk.start, range.start.max(chunk.start)..range.end.min(chunk.end), run)),
        );
        // Splitting a full codeword at a chunk boundary would gain nothing.
        if parts.len() > first_index + 1 && run.reference.is_some() && is_compact(groups, run, chunk_bytes) {
            parts.truncate(first_index);
        }
    }
    let segments = parts.chunk_by(|left, right| left.0 == right.0 && left.1.end == right.1.start);
    let create_segment = |parts: &[(u64, Range<u64>, &MappedRange)]| {
        let mut segment =
            Segment { range: parts.first()?.1.start..parts.last()?.1.end, ..Segment::default() };
        let length = segment.range.end - segment.range.start;
        if parts.iter().all(|(.., run)| is_compact(groups, run, length)) {
            return None;
        }
        for (_, range, run) in parts {
            match &run.reference {
                None => segment.inline_bytes += range.end - range.start,
                Some(slice) if is_retired(groups, slice) => segment.retired_ranges.push(range.clone()),
                Some(_) => {}
            }
        }
        Some(segment)
    };
    segments.filter_map(create_segment).collect()
}

/// Returns the segments of one page of the index from `call.offset` on, and the end of that page. Reads the disk.
pub(super) fn plan_segments(
    store: &dyn Store,
    call: &RecodeObject,
) -> Result<(Vec<Segment>, u64), StoreError> {
    let replica = call.primary.replica;
    let size = store.get_replica_info(replica)?.attributes.size;
    let (mut runs, page_end) = store.map_range(replica, call.offset..u64::MAX, RUNS_PER_PAGE)?;
    // A page that ends within a chunk would split its codeword.
    let end = page_end.checked_next_multiple_of(get_chunk_bytes(&call.groups)).unwrap_or(u64::MAX);
    if page_end < end {
        runs.extend(store.map_range(replica, page_end..end, usize::MAX)?.0);
    }
    runs.retain(|run| !run.is_tombstone);
    Ok((select_segments(&call.groups, call.stripe, size, &runs), end))
}

/// Returns the committed extents within `range` that refer to a frozen group. Reads the disk.
pub(super) fn list_retired_ranges(
    store: &dyn Store,
    call: &RecodeObject,
    range: Range<u64>,
) -> Result<Vec<Range<u64>>, StoreError> {
    let (runs, _) = store.map_range(call.primary.replica, range, usize::MAX)?;
    let is_selected = |run: &MappedRange| run.reference.iter().any(|slice| is_retired(&call.groups, slice));
    Ok(runs.into_iter().filter(is_selected).map(|run| run.range).collect())
}
