//! Lists an object's references for one shard. A sweep asks once for each shard of the file, so the primary scans its
//! extents once and indexes them by shard.
//!
//! Within a generation, references below its fences only disappear. So an index of that generation has the ranges of
//! all that a sync needs, and each listing looks those ranges up again.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use stripefs_engine::{MappedRange, StoreError};
use stripefs_layout::{BootTime, Generation, ReplicaId, ShardId};
use stripefs_protocol::coding::{ReferencePage, ReferenceSlice};

use super::RUNS_PER_PAGE;

/// Bounds the time for which the other listings of the object wait.
const RUNS_PER_SCAN: usize = 4 * RUNS_PER_PAGE;
const RETENTION: Duration = Duration::from_secs(5);

/// `Store::map_range` of one replica.
pub(crate) trait MapRange:
    Fn(Range<u64>, usize) -> Result<(Vec<MappedRange>, u64), StoreError>
{
}
impl<F: Fn(Range<u64>, usize) -> Result<(Vec<MappedRange>, u64), StoreError>> MapRange for F {}

/// Adds the references of one page of `range` to `page`, and returns the offset up to which it is complete.
pub(super) fn collect_references(
    map_range: &impl MapRange,
    range: Range<u64>,
    shard: Option<ShardId>,
    page: &mut Vec<(u64, ReferenceSlice)>,
) -> Result<u64, StoreError> {
    let (runs, end) = map_range(range, RUNS_PER_PAGE.saturating_sub(page.len()).max(1))?;
    let is_selected = |slice: &ReferenceSlice| {
        shard.is_none_or(|shard| slice.reference.fragments.iter().any(|fragment| fragment.shard == shard))
    };
    page.extend(
        runs.into_iter().filter_map(|run| Some((run.range.start, run.reference.filter(is_selected)?))),
    );
    Ok(end)
}

pub(super) fn create_page(slices: Vec<(u64, ReferenceSlice)>, end: u64) -> ReferencePage {
    ReferencePage { slices, next_offset: (end < u64::MAX).then_some(end) }
}

#[derive(Default)]
struct ShardIndex {
    scanned_end: u64,
    /// Of the references before `scanned_end`, in ascending order.
    ranges: Vec<Range<u64>>,
    /// Ascending indexes into `ranges`.
    positions: FxHashMap<ShardId, Vec<u32>>,
}

impl ShardIndex {
    fn continue_scan(&mut self, map_range: &impl MapRange) -> Result<(), StoreError> {
        let (runs, end) = map_range(self.scanned_end..u64::MAX, RUNS_PER_SCAN)?;
        for MappedRange { range, reference, .. } in runs {
            let Some(slice) = reference else { continue };
            for fragment in &slice.reference.fragments {
                self.positions.entry(fragment.shard).or_default().push(self.ranges.len() as u32);
            }
            self.ranges.push(range);
        }
        self.scanned_end = end;
        Ok(())
    }

    /// Returns ranges that have the next page of references to `shard`, and the offset up to which they have all.
    fn list_ranges(&self, shard: ShardId, offset: u64) -> (Vec<Range<u64>>, u64) {
        let get_range = |position: &u32| &self.ranges[*position as usize];
        let positions = self.positions.get(&shard).map_or(&[][..], Vec::as_slice);
        let positions = &positions[positions.partition_point(|position| get_range(position).end <= offset)..];
        let (page, rest) = positions.split_at(positions.len().min(RUNS_PER_PAGE));
        let ranges = page
            .chunk_by(|left, right| left + 1 == *right)
            .map(|chunk| get_range(&chunk[0]).start.max(offset)..get_range(&chunk[chunk.len() - 1]).end);
        (ranges.collect(), rest.first().map_or(self.scanned_end, |position| get_range(position).start))
    }
}

struct Entry {
    last_use_time: BootTime,
    index: Arc<Mutex<ShardIndex>>,
}

/// The indexes of the objects that a target's primaries have listed recently.
#[derive(Default)]
pub(crate) struct ListingTable(Mutex<BTreeMap<(ReplicaId, Generation), Entry>>);

impl ListingTable {
    /// The primary `replica` must have confirmed a `ReadReferences` request, with `generation` committed. Reads the disk.
    pub fn list_references(
        &self,
        (replica, generation): (ReplicaId, Generation),
        (shard, offset): (ShardId, u64),
        map_range: &impl MapRange,
        now: BootTime,
    ) -> Result<ReferencePage, StoreError> {
        let index = {
            let mut entries = self.0.lock();
            entries.extract_if((replica, Generation::default())..(replica, generation), |_, _| true).count();
            let entry = entries
                .entry((replica, generation))
                .or_insert(Entry { last_use_time: now, index: Arc::default() });
            entry.last_use_time = now;
            entry.index.clone()
        };
        let (ranges, mut end) = {
            let mut index = index.lock();
            if offset == index.scanned_end {
                index.continue_scan(map_range)?;
            }
            // The listing has begun in an earlier generation. A new index might never reach it.
            if offset >= index.scanned_end {
                (Vec::from_iter(Some(offset..u64::MAX)), u64::MAX)
            } else {
                index.list_ranges(shard, offset)
            }
        };
        let mut slices = Vec::new();
        for range in ranges {
            let listed_end = collect_references(map_range, range.clone(), Some(shard), &mut slices)?;
            if listed_end < range.end {
                end = listed_end;
                break;
            }
        }
        Ok(create_page(slices, end))
    }

    pub fn discard_unused_indexes(&self, now: BootTime) {
        self.0.lock().retain(|_, entry| now <= entry.last_use_time + RETENTION);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};

    use stripefs_protocol::coding::{FragmentPlacement, Reference};

    use super::*;

    const FRAGMENT_COUNT: u64 = 5;
    const RUN_LENGTH: u64 = 10;

    /// An object whose runs all have `RUN_LENGTH` bytes.
    #[derive(Default)]
    struct Object {
        table: ListingTable,
        runs: RefCell<BTreeMap<u64, MappedRange>>,
        read_run_count: Cell<u64>,
    }

    impl Object {
        fn new(run_count: u64, shard_count: u64) -> Self {
            let object = Self::default();
            (0..run_count)
                .for_each(|index| object.write_run(index, index * 7 % (shard_count - FRAGMENT_COUNT + 1)));
            object
        }

        fn write_run(&self, index: u64, first_shard: u64) {
            let fragments = (first_shard..first_shard + FRAGMENT_COUNT).map(|shard| FragmentPlacement {
                shard: ShardId(shard),
                stamp: Generation(1),
                checksum: 0,
            });
            let (length, range) = (RUN_LENGTH as u32, index * RUN_LENGTH..(index + 1) * RUN_LENGTH);
            let (codeword, fragments) = (Default::default(), fragments.collect());
            let reference =
                Arc::new(Reference { codeword, is_shared: false, data_count: 4, length, fragments });
            let reference = Some(ReferenceSlice { reference, range: 0..length });
            let run = MappedRange {
                range,
                sequence: Default::default(),
                is_tombstone: false,
                is_fill: false,
                reference,
            };
            self.runs.borrow_mut().insert(run.range.start, run);
        }

        /// Returns the offsets of the references to `shard`. `get_generation` runs before each page.
        fn list_offsets(&self, shard: u64, mut get_generation: impl FnMut() -> u64) -> Vec<u64> {
            let map_range = |range: Range<u64>, limit| {
                let all_runs = self.runs.borrow();
                let mut remaining = all_runs.range(range.clone()).map(|(_, run)| run);
                let runs: Vec<_> = remaining.by_ref().take(limit).cloned().collect();
                self.read_run_count.set(self.read_run_count.get() + runs.len() as u64);
                Ok((runs, remaining.next().map_or(range.end, |run| run.range.start)))
            };
            let (mut offsets, mut next_offset) = (Vec::new(), Some(0));
            while let Some(offset) = next_offset {
                let key = (ReplicaId(1), Generation(get_generation()));
                let page = self.table.list_references(
                    key,
                    (ShardId(shard), offset),
                    &map_range,
                    BootTime::default(),
                );
                let page = page.unwrap();
                assert!(page.slices.len() <= RUNS_PER_PAGE + 1);
                offsets.extend(page.slices.iter().map(|(offset, _)| offset));
                next_offset = page.next_offset;
            }
            offsets
        }

        fn list_expected_offsets(&self, shard: u64) -> Vec<u64> {
            let has_shard = |run: &MappedRange| {
                let mut fragments = run.reference.iter().flat_map(|slice| &slice.reference.fragments);
                fragments.any(|fragment| fragment.shard.0 == shard)
            };
            self.runs.borrow().iter().filter(|(_, run)| has_shard(run)).map(|(offset, _)| *offset).collect()
        }
    }

    #[test]
    fn a_sweep_reads_each_reference_once_for_each_fragment_at_any_width() {
        let run_count = 20_000;
        for shard_count in [6, 33, 256, 1024] {
            let object = Object::new(run_count, shard_count);
            let listed_count: usize =
                (0..shard_count).map(|shard| object.list_offsets(shard, || 1).len()).sum();
            assert_eq!(listed_count as u64, run_count * FRAGMENT_COUNT);
            assert_eq!(object.read_run_count.get(), run_count * (FRAGMENT_COUNT + 1), "{shard_count} shards");
        }
    }

    #[test]
    fn a_listing_omits_overwritten_references_and_has_all_of_its_generation() {
        let object = Object::new(20_000, 8);
        assert_eq!(object.list_offsets(7, || 1), object.list_expected_offsets(7));
        (0..10_000).for_each(|index| object.write_run(2 * index + 1, index % 3));
        assert_eq!(object.list_offsets(7, || 1), object.list_expected_offsets(7));
        object.write_run(0, 3);
        let mut generations = 2..;
        assert_eq!(object.list_offsets(7, || generations.next().unwrap()), object.list_expected_offsets(7));
        assert_eq!(object.table.0.lock().len(), 1);
    }
}
