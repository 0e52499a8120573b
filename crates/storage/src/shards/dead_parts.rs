//! Collects the frees of shared codewords, which come from several objects, until a fragment has no live byte.

use std::collections::BTreeMap;
use std::ops::Range;

use parking_lot::Mutex;
use stripefs_layout::{ReplicaId, merge_ranges};
use stripefs_protocol::coding::{DeadPart, FragmentKey};
use stripefs_protocol::defect::CodingDefect;

/// The limits bound the table to about 80 MiB. A sweep deletes what it forgets.
const MAX_FRAGMENT_COUNT: usize = 1 << 17;
const MAX_RANGE_COUNT: usize = 32;

#[derive(Default)]
pub(crate) struct DeadParts(Mutex<BTreeMap<(ReplicaId, FragmentKey), DeadRanges>>);

type DeadRanges = Vec<Range<u64>>;

impl DeadParts {
    /// Returns whether all of the codeword is dead now.
    pub fn record_part(&self, replica: ReplicaId, part: &DeadPart) -> bool {
        let (mut table, key) = (self.0.lock(), (replica, part.key));
        let mut ranges = table.remove(&key).unwrap_or_default();
        ranges.push(part.range.start.into()..part.range.end.into());
        let ranges = merge_ranges(ranges);
        if ranges.first() == Some(&(0..part.codeword_length.into()))
            || CodingDefect::FreeSharedCodeword.is_injected()
        {
            return true;
        }
        if table.len() >= MAX_FRAGMENT_COUNT {
            table.clear();
        }
        table.extend((ranges.len() <= MAX_RANGE_COUNT).then_some((key, ranges)));
        false
    }
}
