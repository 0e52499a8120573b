//! A set of sequence numbers, stored as intervals.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use stripefs_layout::Sequence;

/// Sorted intervals that neither overlap nor touch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VersionSet(Vec<Range<Sequence>>);

impl VersionSet {
    /// Returns `1..=last`.
    pub fn from_prefix(last: Sequence) -> Self {
        let mut set = Self::default();
        set.insert_range(Sequence(1)..last.get_next());
        set
    }

    pub fn from_sequence(sequence: Sequence) -> Self {
        let mut set = Self::default();
        set.insert_range(sequence..sequence.get_next());
        set
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn count_versions(&self) -> u64 {
        self.0.iter().map(|range| range.end.0.saturating_sub(range.start.0)).fold(0, u64::saturating_add)
    }

    /// Returns the smallest range that has all members.
    pub fn get_span(&self) -> Option<Range<Sequence>> {
        Some(self.0.first()?.start..self.0.last()?.end)
    }

    /// Returns the lowest `count` members.
    pub fn select_first(&self, mut count: u64) -> Self {
        let mut selection = Self::default();
        for interval in &self.0 {
            let length = interval.end.0.saturating_sub(interval.start.0).min(count);
            selection.insert_range(interval.start..Sequence(interval.start.0 + length));
            count -= length;
        }
        selection
    }

    pub fn contains(&self, sequence: Sequence) -> bool {
        let index = self.0.partition_point(|interval| interval.end <= sequence);
        self.0.get(index).is_some_and(|interval| interval.contains(&sequence))
    }

    /// Returns whether the set contains all of `1..=last`.
    pub fn contains_prefix(&self, last: Sequence) -> bool {
        last.0 == 0 || self.0.first().is_some_and(|first| first.start.0 <= 1 && first.end > last)
    }

    pub fn insert_range(&mut self, mut range: Range<Sequence>) {
        if range.is_empty() {
            return;
        }
        let first = self.0.partition_point(|interval| interval.end < range.start);
        let count = self.0[first..].partition_point(|interval| interval.start <= range.end);
        if count > 0 {
            range = range.start.min(self.0[first].start)..range.end.max(self.0[first + count - 1].end);
        }
        self.0.splice(first..first + count, [range]);
    }

    pub fn insert_set(&mut self, other: &Self) {
        other.0.iter().for_each(|interval| self.insert_range(interval.clone()));
    }

    /// Returns the members that `other` lacks.
    pub fn compute_difference(&self, other: &Self) -> Self {
        let mut difference = Self::default();
        for interval in &self.0 {
            let mut start = interval.start;
            let first = other.0.partition_point(|removed| removed.end <= start);
            for removed in other.0[first..].iter().take_while(|removed| removed.start < interval.end) {
                difference.insert_range(start..removed.start);
                start = removed.end;
            }
            difference.insert_range(start..interval.end);
        }
        difference
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_set(bits: u32) -> VersionSet {
        let mut set = VersionSet::default();
        // Out of order, so that insertions merge on both sides.
        for bit in [3, 1, 6, 2, 5, 7, 4].into_iter().filter(|bit| bits & (1 << bit) != 0) {
            set.insert_set(&VersionSet::from_sequence(Sequence(bit)));
        }
        set
    }

    #[test]
    fn operations_match_a_bit_set() {
        for left in (0..256).step_by(2) {
            for bit in 1..8 {
                assert_eq!(create_set(left).contains(Sequence(bit)), left & (1 << bit) != 0);
                let prefix = (2 << bit) - 2;
                assert_eq!(create_set(left).contains_prefix(Sequence(bit)), left & prefix == prefix);
            }
            for right in (0..256).step_by(2) {
                let mut union = create_set(left);
                union.insert_set(&create_set(right));
                assert_eq!(union, create_set(left | right));
                assert_eq!(
                    create_set(left).compute_difference(&create_set(right)),
                    create_set(left & !right)
                );
            }
        }
    }
}
