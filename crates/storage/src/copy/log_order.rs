//! Scans a fragmented replica in the order of its log, so that a hard disk does not seek for each extent.
//!
//! The log has versions in about their order. A scan therefore takes one **band** of consecutive versions at a time.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use stripefs_engine::{ReadSource, Store, StoreError};
use stripefs_layout::{ReplicaId, Sequence, intersect_ranges};
use stripefs_protocol::VersionSet;
use stripefs_protocol::history::Extent;

/// An index takes 32 bytes for each.
const MAX_INDEXED_VERSION_COUNT: u64 = 1 << 17;
const MAX_BAND_LENGTH: u64 = MAX_INDEXED_VERSION_COUNT / 8;
const MAX_INDEX_COUNT: usize = 16;
const RUNS_PER_PAGE: usize = 4096;
/// What a tombstone or a reference counts toward the size of a read.
const METADATA_RUN_BYTES: u64 = 128;

/// The versions that a scan has left for later bands.
pub(crate) struct VersionBands {
    remaining: VersionSet,
    length: u64,
    /// All later versions are in the last band.
    last: Sequence,
}

impl VersionBands {
    pub fn new(versions: VersionSet, length: u64, last: Sequence) -> Self {
        Self { remaining: versions, length: length.clamp(1, MAX_BAND_LENGTH), last }
    }
}

impl Iterator for VersionBands {
    type Item = VersionSet;

    fn next(&mut self) -> Option<VersionSet> {
        let length = if self.remaining.get_span()?.start > self.last { u64::MAX } else { self.length };
        let band = self.remaining.select_first(length);
        self.remaining = self.remaining.compute_difference(&band);
        Some(band)
    }
}

#[derive(Clone)]
struct IndexedRun {
    sequence: Sequence,
    range: Range<u64>,
    size: u64,
}

/// Spares each band a pass over the whole extent index. It stays complete, because the bytes of a version that the replica
/// covers can only be overwritten.
struct VersionIndex {
    replica: ReplicaId,
    versions: VersionSet,
    /// Sorted by sequence.
    runs: Vec<IndexedRun>,
}

impl VersionIndex {
    /// The replica must cover `versions`.
    fn load(store: &dyn Store, replica: ReplicaId, versions: VersionSet) -> Result<Self, StoreError> {
        let (mut runs, mut offset) = (Vec::new(), 0);
        while offset < u64::MAX {
            let page;
            (page, offset) = store.list_runs(replica, offset..u64::MAX, RUNS_PER_PAGE)?;
            runs.extend(page.into_iter().filter(|run| versions.contains(run.sequence)).map(|run| {
                let has_bytes = !run.is_tombstone && run.reference.is_none();
                let size = if has_bytes { run.range.end - run.range.start } else { METADATA_RUN_BYTES };
                IndexedRun { sequence: run.sequence, range: run.range, size }
            }));
        }
        runs.sort_by_key(|run| run.sequence);
        Ok(Self { replica, versions, runs })
    }

    /// Returns the runs of `band` within `range`, by offset.
    fn list_runs(&self, band: &VersionSet, range: &Range<u64>) -> Vec<IndexedRun> {
        let span = band.get_span().unwrap_or_default();
        let [start, end] =
            [span.start, span.end].map(|bound| self.runs.partition_point(|run| run.sequence < bound));
        let runs = self.runs[start..end].iter().filter(|run| band.contains(run.sequence));
        let mut runs: Vec<_> =
            runs.map(|run| IndexedRun { range: intersect_ranges(&run.range, range), ..*run }).collect();
        runs.retain(|run| !run.range.is_empty());
        runs.sort_by_key(|run| run.range.start);
        runs
    }
}

/// Those of one target's running scans, the most recently used first.
#[derive(Default)]
pub(crate) struct VersionIndexes(Mutex<VecDeque<Arc<VersionIndex>>>);

impl VersionIndexes {
    /// Like [`Store::read_extents_from`], but reads a band in the order of its versions.
    pub fn read_extents(
        &self,
        store: &dyn Store,
        source: ReadSource,
        replica: ReplicaId,
        versions: &VersionSet,
        range: Range<u64>,
        max_bytes: u64,
    ) -> Result<(Vec<Extent>, u64), StoreError> {
        let Some(index) = self.find_or_load_index(store, replica, versions, range.start)? else {
            return store.read_extents_from(source, replica, versions, range, max_bytes);
        };
        let (mut runs, mut total_bytes) = (index.list_runs(versions, &range), 0);
        let count = runs.iter().position(|run| {
            total_bytes += run.size;
            total_bytes > max_bytes
        });
        if count == Some(0) {
            return store.read_extents_from(source, replica, versions, runs[0].range.clone(), max_bytes);
        }
        let end = count.map_or(range.end, |count| runs[count].range.start);
        runs.truncate(count.unwrap_or(usize::MAX));
        runs.sort_by_key(|run| run.sequence);
        let mut extents = Vec::with_capacity(runs.len());
        for run in runs {
            match store.read_extents_from(source, replica, versions, run.range, u64::MAX) {
                Ok((parts, _)) => extents.extend(parts),
                // Callers expect the corrupt range with the lowest offset.
                Err(_) => {
                    return store.read_extents_from(source, replica, versions, range.start..end, max_bytes);
                }
            }
        }
        extents.sort_by_key(|extent| extent.range.start);
        Ok((extents, end))
    }

    /// Returns `None` unless `versions` is a band.
    fn find_or_load_index(
        &self,
        store: &dyn Store,
        replica: ReplicaId,
        versions: &VersionSet,
        offset: u64,
    ) -> Result<Option<Arc<VersionIndex>>, StoreError> {
        let Some(span) = versions.get_span().filter(|_| versions.count_versions() <= MAX_BAND_LENGTH) else {
            return Ok(None);
        };
        let is_within = |set: &VersionSet| versions.compute_difference(set).is_empty();
        let mut indexes = self.0.lock();
        let position =
            indexes.iter().position(|index| index.replica == replica && is_within(&index.versions));
        let index = match position.and_then(|position| indexes.remove(position)) {
            Some(index) => index,
            None => {
                drop(indexes);
                if store.find_band_length(replica, offset).is_none() {
                    return Ok(None);
                }
                let earlier = VersionSet::from_prefix(Sequence(span.start.0.saturating_sub(1)));
                let covered = store.get_replica_info(replica)?.covered;
                let indexed = covered.compute_difference(&earlier).select_first(MAX_INDEXED_VERSION_COUNT);
                if !is_within(&indexed) {
                    return Ok(None);
                }
                let index = Arc::new(VersionIndex::load(store, replica, indexed)?);
                indexes = self.0.lock();
                index
            }
        };
        indexes.truncate(MAX_INDEX_COUNT - 1);
        indexes.push_front(index.clone());
        Ok(Some(index))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bands_take_each_version_once_and_end_with_all_later_ones() {
        let all = VersionSet::from_prefix(Sequence(u64::MAX));
        let versions = all.compute_difference(&VersionSet::from_sequence(Sequence(3)));
        let bands = Vec::from_iter(VersionBands::new(versions.clone(), 4, Sequence(10)));
        let starts = Vec::from_iter(bands.iter().map(|band| band.get_span().unwrap().start.0));
        assert_eq!(starts, [1, 6, 10, 14]);
        assert_eq!(bands.iter().map(VersionSet::count_versions).sum::<u64>(), versions.count_versions());
        assert!(bands.iter().fold(versions, |rest, band| rest.compute_difference(band)).is_empty());
    }
}
