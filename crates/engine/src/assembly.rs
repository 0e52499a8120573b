//! Builds the results of reads from runs, for every implementation of [`crate::Store`].
//!
//! Each function takes the runs within its range in ascending order. `append_data` appends the verified
//! bytes of a run to a buffer.

use std::ops::Range;

use stripefs_layout::{Generation, Sequence, intersect_ranges, subtract_ranges};
use stripefs_protocol::coding::Content;
use stripefs_protocol::history::{Data, Extent, ObjectAttributes};
use stripefs_protocol::inventory::FileLabel;
use stripefs_protocol::{Payload, VersionSet};
use stripefs_replication::ReplicaState;

use crate::extent_map::Run;
use crate::stored_content::StoredContent;
use crate::{MappedRange, ReadOutput, ReplicaInfo, StoreError};

/// What an extent counts toward `max_bytes` apart from its data, which bounds a list of tombstones.
const EXTENT_OVERHEAD_BYTES: u64 = 32;
/// Spare capacity that lets `append_data` read whole checksum blocks without a reallocation.
const BUFFER_SLACK_BYTES: usize = 4096;

pub(crate) fn build_replica_info<D>(
    state: &ReplicaState<D>,
    stored_bytes: u64,
    owned_bytes: u64,
    coded_bytes: u64,
    written_bytes: u64,
    damaged_versions: &VersionSet,
    file_label: &FileLabel,
) -> ReplicaInfo {
    ReplicaInfo {
        file_label: file_label.clone(),
        committed: state.get_committed_prefix(),
        attributes: state.committed.attributes.clone(),
        covered: state.covered.clone(),
        owned_bytes,
        coded_bytes,
        written_bytes,
        damaged_versions: damaged_versions.clone(),
        stored_bytes,
    }
}

/// Returns the part of `range` that a read returns.
pub(crate) fn clip_read_range(range: Range<u64>, attributes: &ObjectAttributes) -> Range<u64> {
    range.start..range.end.min(attributes.size.max(attributes.append_end)).max(range.start)
}

/// What a read needs of a replica's state.
pub(crate) struct ReadState {
    size: u64,
    sequence: Sequence,
    generation: Generation,
    truncate_generation: Generation,
    backed_range: Range<u64>,
    /// The newest committed version that the replica lacks.
    last_missing: Option<Sequence>,
}

impl ReadState {
    pub fn new<D>(state: &ReplicaState<D>, damaged_versions: &VersionSet) -> Self {
        let attributes = &state.committed.attributes;
        Self {
            size: attributes.size,
            sequence: state.committed.sequence,
            generation: attributes.generation,
            truncate_generation: attributes.truncates.last().map(|truncate| truncate.0).unwrap_or_default(),
            backed_range: attributes.backed_range.clone(),
            last_missing: state.find_last_missing_version(damaged_versions),
        }
    }
}

/// Returns the ranges of `run` that `copies` has, with their bytes.
fn list_copied_parts<'a, D>(
    run: &'a Run<D>,
    copies: &'a [Extent],
) -> impl Iterator<Item = (Range<u64>, &'a [u8])> {
    let first =
        copies.partition_point(|copy| (copy.sequence, copy.range.end) <= (run.sequence, run.range.start));
    let overlaps = |copy: &&Extent| copy.sequence == run.sequence && copy.range.start < run.range.end;
    copies[first..].iter().take_while(overlaps).filter_map(|copy| {
        let part = intersect_ranges(&copy.range, &run.range);
        let indexes = (part.start - copy.range.start) as usize..(part.end - copy.range.start) as usize;
        Some((part, copy.data.as_ref()?.get_payload()?.data.get(indexes)?))
    })
}

/// `range` is clipped, and the state is from the same snapshot as `runs`.
pub(crate) fn assemble_read<D: Data + Clone>(
    range: Range<u64>,
    ReadState { size, sequence, generation, truncate_generation, backed_range, last_missing }: ReadState,
    runs: &[Run<D>],
    copies: &[Extent],
    mut append_data: impl FnMut(&Run<D>, &D, &mut Vec<u8>) -> Result<(), StoreError>,
) -> Result<ReadOutput, StoreError> {
    let is_complete = last_missing.is_none_or(|missing| {
        let newer = runs.iter().filter(|run| !run.is_fill && run.sequence > missing);
        newer.map(|run| run.range.end - run.range.start).sum::<u64>() == range.end - range.start
    });
    let backed_range = intersect_ranges(&range, &backed_range);
    let mapped_runs = runs.iter().filter(|run| !backed_range.is_empty() && !run.is_unfilled());
    let mapped_ranges = mapped_runs.map(|run| run.range.clone()).collect();
    let data = assemble_payload(range, runs, |run, data, buffer| {
        let mut offset = run.range.start;
        for (part, bytes) in list_copied_parts(run, copies) {
            if offset < part.start {
                append_data(&run.clip_to(&(offset..part.start)), data, buffer)?;
            }
            buffer.extend_from_slice(bytes);
            offset = part.end;
        }
        if offset < run.range.end {
            append_data(&run.clip_to(&(offset..u64::MAX)), data, buffer)?;
        }
        Ok(())
    })?;
    Ok(ReadOutput {
        data,
        references: runs.iter().filter_map(|run| Some((run.range.start, run.get_slice()?))).collect(),
        size,
        sequence,
        generation,
        truncate_generation,
        is_complete,
        unfilled_ranges: subtract_ranges(backed_range, mapped_ranges),
    })
}

/// Omits the bytes of references.
pub(crate) fn assemble_payload<D: Data + Clone>(
    range: Range<u64>,
    runs: &[Run<D>],
    mut append_data: impl FnMut(&Run<D>, &D, &mut Vec<u8>) -> Result<(), StoreError>,
) -> Result<Payload, StoreError> {
    let references = runs.iter().filter(|run| matches!(run.data, Some(StoredContent::Reference(_))));
    let coded_bytes: u64 = references.map(|run| run.range.end - run.range.start).sum();
    let length = (range.end - range.start - coded_bytes) as usize;
    if length == 0 {
        return Ok(Payload::new(Default::default()));
    }
    let (mut buffer, mut omitted_bytes) = (Vec::with_capacity(length + BUFFER_SLACK_BYTES), 0);
    for run in runs {
        match &run.data {
            Some(StoredContent::Bytes(data)) => {
                buffer.resize((run.range.start - range.start - omitted_bytes) as usize, 0);
                append_data(run, data, &mut buffer)?;
            }
            Some(StoredContent::Reference(_)) => omitted_bytes += run.range.end - run.range.start,
            None => {}
        }
    }
    buffer.resize(length, 0);
    if length < BUFFER_SLACK_BYTES {
        buffer.shrink_to_fit();
    }
    Ok(Payload::new(buffer.into()))
}

fn read_run<D: Data + Clone>(
    run: &Run<D>,
    append_data: impl FnMut(&Run<D>, &D, &mut Vec<u8>) -> Result<(), StoreError>,
) -> Result<Content, StoreError> {
    match run.get_slice() {
        Some(slice) => Ok(Content::Reference(slice)),
        None => {
            assemble_payload(run.range.clone(), std::slice::from_ref(run), append_data).map(Content::Bytes)
        }
    }
}

/// Replaces the locations in the tail of `state` with verified data, or with a damaged payload.
pub(crate) fn load_tail<D: Data + Clone>(
    state: ReplicaState<StoredContent<D>>,
    mut append_data: impl FnMut(&Run<D>, &D, &mut Vec<u8>) -> Result<(), StoreError>,
) -> Result<ReplicaState, StoreError> {
    let extents = state.tail.iter().filter_map(|entry| entry.get_extent());
    let payloads = extents
        .filter(|extent| extent.data.is_some())
        .map(Run::from_extent)
        .map(|run| match read_run(&run, &mut append_data) {
            Err(StoreError::Corrupt { .. }) => {
                Ok(Payload::new_damaged(run.get_data_length() as usize).into())
            }
            result => result,
        })
        .collect::<Result<Vec<_>, _>>()?;
    let mut payloads = payloads.into_iter();
    state.map_data(|_| Ok(payloads.next().expect("each entry with data has one payload")))
}

pub(crate) fn collect_extents<D: Data + Clone>(
    versions: &VersionSet,
    range_end: u64,
    max_bytes: u64,
    runs: impl Iterator<Item = Result<Run<D>, StoreError>>,
    mut append_data: impl FnMut(&Run<D>, &D, &mut Vec<u8>) -> Result<(), StoreError>,
) -> Result<(Vec<Extent>, u64), StoreError> {
    let max_bytes = max_bytes.max(1);
    let mut extents = Vec::new();
    let mut total_bytes = 0u64;
    for run in runs {
        let mut run = run?;
        if !versions.contains(run.sequence) {
            continue;
        }
        // Only a run that exceeds `max_bytes` by itself is split, so that copies keep their extents whole.
        let size = run.get_slice().map_or(run.get_data_length(), |slice| slice.get_encoded_size());
        if !extents.is_empty() && total_bytes.saturating_add(size) > max_bytes {
            return Ok((extents, run.range.start));
        }
        let is_split = run.get_data_length() > max_bytes;
        if is_split {
            run.range.end = run.range.start + max_bytes;
        }
        total_bytes += size + EXTENT_OVERHEAD_BYTES;
        let data = run.data.is_some().then(|| read_run(&run, &mut append_data)).transpose()?;
        extents.push(Extent { sequence: run.sequence, is_fill: run.is_fill, range: run.range.clone(), data });
        if is_split {
            return Ok((extents, run.range.end));
        }
    }
    Ok((extents, range_end))
}

pub(crate) fn collect_mapped_ranges<D: Data + Clone>(
    range_end: u64,
    limit: usize,
    runs: impl Iterator<Item = Result<Run<D>, StoreError>>,
) -> Result<(Vec<MappedRange>, u64), StoreError> {
    let mut ranges = Vec::new();
    for run in runs {
        let run = run?;
        if ranges.len() == limit {
            return Ok((ranges, run.range.start));
        }
        ranges.push(MappedRange {
            reference: run.get_slice(),
            range: run.range,
            sequence: run.sequence,
            is_tombstone: run.data.is_none(),
            is_fill: run.is_fill,
        });
    }
    Ok((ranges, range_end))
}
