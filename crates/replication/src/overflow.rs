//! Keeps the copy of an append's overflow from overwriting a write.
//!
//! The file ended before the overflow when its append took effect, so any write there is newer. A primary has
//! no index of the written ranges. It therefore refuses a copy below the object's size and starts to watch that
//! range, and its client then maps the holes and copies only those. The write-back of scattered bytes uses the
//! same watch to read, merge and write a range atomically, and so does a recode.

use std::collections::VecDeque;
use std::ops::Range;

use stripefs_layout::{Version, intersect_ranges, merge_ranges, subtract_ranges};

/// A client whose watch was forgotten starts again.
const MAX_WATCH_COUNT: usize = 1024;
const MAX_WRITTEN_RANGE_COUNT: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Watch {
    /// The last version before the watch.
    start: Version,
    range: Range<u64>,
    written_ranges: Vec<Range<u64>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct RangeWatches(VecDeque<Watch>);

impl RangeWatches {
    pub fn start_watch(&mut self, start: Version, range: Range<u64>) {
        self.0.push_front(Watch { start, range, written_ranges: Vec::new() });
        self.0.truncate(MAX_WATCH_COUNT);
    }

    /// Ends a watch of exactly `range`, and returns the parts for which it proves that they are unchanged.
    pub fn end_watch(&mut self, start: Version, range: &Range<u64>) -> Vec<Range<u64>> {
        let index = self.0.iter().position(|watch| watch.start == start && watch.range == *range);
        let watch = index.and_then(|index| self.0.remove(index));
        watch.map_or_else(Vec::new, |watch| subtract_ranges(watch.range, watch.written_ranges))
    }

    /// Follows each mutation that stores or erases `range`.
    pub fn record_change(&mut self, range: &Range<u64>) {
        self.0.retain_mut(|watch| {
            let overlap = intersect_ranges(&watch.range, range);
            if !overlap.is_empty() {
                watch.written_ranges.push(overlap);
                watch.written_ranges = merge_ranges(std::mem::take(&mut watch.written_ranges));
            }
            watch.written_ranges.len() <= MAX_WRITTEN_RANGE_COUNT
        });
    }

    /// Returns whether a watch proves that no version after `start` has changed `range`.
    pub fn is_unchanged(&self, start: Version, range: &Range<u64>) -> bool {
        self.0.iter().any(|watch| {
            watch.start == start
                && intersect_ranges(&watch.range, range) == *range
                && watch.written_ranges.iter().all(|written| intersect_ranges(written, range).is_empty())
        })
    }
}
