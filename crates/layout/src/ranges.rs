//! Set operations on byte ranges.

use std::ops::Range;

/// The result is empty, and possibly reversed, if the ranges share no byte.
pub fn intersect_ranges(left: &Range<u64>, right: &Range<u64>) -> Range<u64> {
    left.start.max(right.start)..left.end.min(right.end)
}

/// Returns the union of `ranges` as ascending, non-empty ranges that do not touch.
pub fn merge_ranges(mut ranges: Vec<Range<u64>>) -> Vec<Range<u64>> {
    ranges.retain(|range| !range.is_empty());
    ranges.sort_unstable_by_key(|range| range.start);
    ranges.dedup_by(|next, previous| {
        let touches = next.start <= previous.end;
        if touches {
            previous.end = previous.end.max(next.end);
        }
        touches
    });
    ranges
}

/// Returns the parts of `range` outside of `removed`, in ascending order.
pub fn subtract_ranges(range: Range<u64>, removed: Vec<Range<u64>>) -> Vec<Range<u64>> {
    let removed = merge_ranges(removed);
    let starts = [0].into_iter().chain(removed.iter().map(|part| part.end));
    let ends = removed.iter().map(|part| part.start).chain([u64::MAX]);
    let parts = starts.zip(ends).map(|(start, end)| intersect_ranges(&range, &(start..end)));
    parts.filter(|part| !part.is_empty()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unsorted_and_overlapping_ranges_merge_and_subtract() {
        let ranges = vec![30..40, 0..12, 35..36, 20..20, 40..45, 90..200];
        assert_eq!(merge_ranges(ranges.clone()), [0..12, 30..45, 90..200]);
        assert_eq!(subtract_ranges(10..100, ranges), [12..30, 45..90]);
    }
}
