//! Selects the ranges of an object that a recode rewrites, and assigns them to new codewords.

use std::collections::BTreeSet;
use std::ops::Range;

use stripefs_coding::get_data_count;
use stripefs_engine::{MappedRange, Store, StoreError};
use stripefs_layout::{Geometry, MIB, Stripe};
use stripefs_protocol::coding::{CodingGroup, Reference, ReferenceSlice};
use stripefs_protocol::recode::{RecodeObject, RecodeSelection, get_codeword_bucket};

use crate::backing::{compute_codeword_bytes, list_chunks};

const RUNS_PER_PAGE: usize = 4096;
/// A call that selects few buckets reads up to this many pages, so that its slices still fill codewords.
const MAX_PAGE_COUNT: usize = 16;
/// Each segment of a running batch takes one of its primary's range watches.
pub(super) const MAX_BATCH_SEGMENT_COUNT: usize = 256;

/// Contiguous data within one chunk, which one write replaces.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct Segment {
    pub range: Range<u64>,
    pub inline_bytes: u64,
    /// What its rewrite frees on all disks.
    pub disk_bytes: u64,
    /// It refers to a codeword that has other bytes too, which the rewrite may free.
    pub has_partial_codeword: bool,
    /// The parts that are in frozen groups. Only those must be rewritten.
    pub retired_ranges: Vec<Range<u64>>,
}

impl Segment {
    pub fn get_length(&self) -> u64 {
        self.range.end - self.range.start
    }
}

/// The ascending segments of one new codeword, which is a shared one if they are several. They are stored inline if they
/// are too short.
pub(super) type Batch = Vec<Segment>;

pub(super) struct Plan {
    /// In ascending order of their first segments.
    pub batches: Vec<Batch>,
    /// The slices of shared codewords in later buckets.
    pub unselected_ranges: Vec<Range<u64>>,
    /// The plan covers the data before this offset.
    pub end: u64,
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

fn find_open_geometry(groups: &[CodingGroup]) -> Option<Geometry> {
    groups.iter().find(|group| !group.is_frozen).map(|group| group.geometry)
}

/// Returns what `length` bytes take on all disks with `data_count` data fragments. Inline data has one.
pub(super) fn compute_disk_bytes(groups: &[CodingGroup], length: u64, data_count: usize) -> u64 {
    let parity_count = find_open_geometry(groups).map_or(0, |geometry| geometry.parity_count.into());
    length * (data_count + parity_count) as u64 / data_count.max(1) as u64
}

fn has_all_data_fragments(groups: &[CodingGroup], data_count: Option<usize>) -> bool {
    data_count >= find_open_geometry(groups).map(|geometry| geometry.data_count.into())
}

fn is_whole_codeword(slice: &ReferenceSlice) -> bool {
    slice.range == (0..slice.reference.length) && !slice.reference.is_shared
}

/// Returns whether no new extent would store `run` in less space. The other parts of a shared codeword may be dead.
fn is_compact(groups: &[CodingGroup], run: &MappedRange) -> bool {
    let data_count = run.reference.as_ref().map(|slice| slice.reference.data_count.into());
    has_all_data_fragments(groups, data_count)
        && run.reference.iter().all(|slice| is_whole_codeword(slice) && !is_retired(groups, slice))
}

fn get_chunk_bytes(groups: &[CodingGroup]) -> u64 {
    compute_codeword_bytes(groups).max(MIB)
}

/// Returns whether the codeword of `slice`, which starts at the file offset `offset`, has no byte outside `range`.
pub(super) fn is_covered(range: &Range<u64>, offset: u64, slice: &ReferenceSlice) -> bool {
    let start = offset.checked_sub(slice.range.start.into()).filter(|start| *start >= range.start);
    !slice.reference.is_shared
        && start.is_some_and(|start| start + u64::from(slice.reference.length) <= range.end)
}

/// `parts` are adjacent, and each is the range of its run within one chunk.
fn create_segment(groups: &[CodingGroup], parts: &[(u64, Range<u64>, &MappedRange)]) -> Option<Segment> {
    if parts.iter().all(|(.., run)| is_compact(groups, run)) {
        return None;
    }
    let mut segment = Segment { range: parts.first()?.1.start..parts.last()?.1.end, ..Segment::default() };
    let mut covered_codewords = BTreeSet::new();
    for (_, range, run) in parts {
        let length = range.end - range.start;
        let Some(slice) = &run.reference else {
            segment.inline_bytes += length;
            segment.disk_bytes += compute_disk_bytes(groups, length, 1);
            continue;
        };
        let Reference { codeword, data_count, length: codeword_length, .. } = *slice.reference;
        let freed_length = match is_covered(&segment.range, run.range.start, slice) {
            true if covered_codewords.insert(codeword) => codeword_length.into(),
            true => 0,
            false => length,
        };
        segment.disk_bytes += compute_disk_bytes(groups, freed_length, data_count.into());
        segment.has_partial_codeword |= !is_whole_codeword(slice) || *range != run.range;
        segment.retired_ranges.extend(is_retired(groups, slice).then(|| range.clone()));
    }
    Some(segment)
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
        if parts.len() > first_index + 1 && is_compact(groups, run) {
            parts.truncate(first_index);
        }
    }
    let segments = parts.chunk_by(|left, right| left.0 == right.0 && left.1.end == right.1.start);
    segments.filter_map(|parts| create_segment(groups, parts)).collect()
}

/// Returns whether rewriting `batch` is necessary, or frees more than it stores.
fn is_beneficial(groups: &[CodingGroup], batch: &Batch) -> bool {
    let length = batch.iter().map(Segment::get_length).sum();
    let new_bytes = compute_disk_bytes(groups, length, find_data_count(groups, length).unwrap_or(1));
    // A shared codeword is freed only if every object rewrites its slices, so none may decide against that.
    batch.iter().any(|segment| segment.has_partial_codeword || !segment.retired_ranges.is_empty())
        || new_bytes < batch.iter().map(|segment| segment.disk_bytes).sum()
}

/// Segments that are too short for a full codeword share one, since each alone would get more parity or whole copies.
fn create_batches(groups: &[CodingGroup], segments: Vec<Segment>) -> Vec<Batch> {
    let is_full = |length| has_all_data_fragments(groups, find_data_count(groups, length));
    // A shorter segment takes less space inline than its reference would.
    let min_length = find_open_geometry(groups)
        .map_or(0, |geometry| ReferenceSlice::compute_encoded_size(geometry.get_fragment_count()));
    let (mut batches, mut shared, mut shared_length) = (Vec::new(), Vec::<Batch>::new(), 0);
    let chunk_bytes = get_chunk_bytes(groups);
    for segment in segments {
        let length = segment.get_length();
        if is_full(length) || length <= min_length {
            batches.push(vec![segment]);
            continue;
        }
        match shared.last_mut() {
            Some(batch) if shared_length < chunk_bytes && batch.len() < MAX_BATCH_SEGMENT_COUNT => {
                shared_length += length;
                batch.push(segment);
            }
            _ => {
                shared_length = length;
                shared.push(vec![segment]);
            }
        }
    }
    if let [.., previous, last] = &mut shared[..]
        && !is_full(shared_length)
        && previous.len() + last.len() <= MAX_BATCH_SEGMENT_COUNT
    {
        previous.append(last);
    }
    batches.append(&mut shared);
    batches.retain(|batch| is_beneficial(groups, batch));
    batches.sort_by_key(|batch| batch[0].range.start);
    batches
}

/// Plans the pages of the index from the call's offset on. Reads the disk.
pub(super) fn plan_batches(store: &dyn Store, selection: &RecodeSelection) -> Result<Plan, StoreError> {
    let RecodeSelection { recode: call, kept_stamp, bucket_end } = selection;
    let (replica, groups) = (call.primary.replica, &call.groups[..]);
    let size = store.get_replica_info(replica)?.attributes.size;
    let (mut selected_runs, mut unselected_ranges, mut end) = (Vec::new(), Vec::new(), call.offset);
    for _ in 0..bucket_end.map_or(1, |_| MAX_PAGE_COUNT) {
        let (mut runs, page_end) = store.map_range(replica, end..u64::MAX, RUNS_PER_PAGE)?;
        // A page that ends within a chunk would split its codeword.
        end = page_end.checked_next_multiple_of(get_chunk_bytes(groups)).unwrap_or(u64::MAX);
        if page_end < end {
            runs.extend(store.map_range(replica, page_end..end, usize::MAX)?.0);
        }
        for run in runs.into_iter().filter(|run| !run.is_tombstone) {
            let Some(slice) = run.reference.as_ref().filter(|slice| slice.reference.is_shared) else {
                selected_runs.extend(bucket_end.is_none().then_some(run));
                continue;
            };
            let is_recent = slice.reference.fragments.iter().all(|fragment| fragment.stamp >= *kept_stamp);
            if is_recent && !is_retired(groups, slice) {
                continue;
            } else if bucket_end.is_none_or(|end| get_codeword_bucket(slice.reference.codeword) < end) {
                selected_runs.push(run);
            } else {
                unselected_ranges.push(run.range);
            }
        }
        if end == u64::MAX || selected_runs.len() >= RUNS_PER_PAGE {
            break;
        }
    }
    let batches = create_batches(groups, select_segments(groups, call.stripe, size, &selected_runs));
    Ok(Plan { batches, unselected_ranges, end })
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
