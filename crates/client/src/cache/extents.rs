//! The cached data of leased files.
//!
//! Eviction goes round the extents in a pseudorandom order. With the order of insertion or use, a file that
//! exceeds the capacity by one extent would get no hit when it is read again.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use stripefs_coding::ByteChain;
use tokio::sync::SetOnce;

use crate::Result;

const CAPACITY: u64 = 256 << 20;
/// Bounds the data that was read ahead and is not used yet, so that many readers do not evict each other's.
const MAX_READ_AHEAD_BYTES: u64 = CAPACITY / 2;
/// A stream reads ahead only while this multiple of its distance is left of that bound. One stream then gets
/// a quarter of the bound, and each of many an equal share, so a finished stream leaves little unused.
const READ_AHEAD_HEADROOM_FACTOR: u64 = 3;
/// The bytes that an extent costs beyond its data.
const EXTENT_OVERHEAD: u64 = 256;
/// Odd, so that positions are unique. Its multiples spread evenly over `u64`.
const POSITION_STEP: u64 = 0x9e37_79b9_7f4a_7c15;

/// The result of one read, which may still be running.
pub(crate) struct Extent {
    pub(crate) range: Range<u64>,
    pub(crate) data: SetOnce<Result<ByteChain>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum FetchKind {
    Demand,
    ReadAhead,
}

struct Entry {
    extent: Arc<Extent>,
    position: u64,
    /// Becomes `Demand` at the first use.
    kind: FetchKind,
    /// Eviction has passed it, which unused read-ahead survives once.
    is_passed: bool,
}

/// A lease's number, and an extent's end.
type Key = (u64, u64);

#[derive(Default)]
pub(crate) struct ExtentCache {
    /// The extents of one lease do not overlap.
    entries: BTreeMap<Key, Entry>,
    /// By `Entry::position`.
    eviction_order: BTreeMap<u64, Key>,
    last_inserted_position: u64,
    next_evicted_position: u64,
    used_bytes: u64,
    read_ahead_bytes: u64,
}

impl Extent {
    fn get_cost(&self) -> u64 {
        self.range.end - self.range.start + EXTENT_OVERHEAD
    }
}

impl ExtentCache {
    fn remove_entry(&mut self, key: Key) {
        let Some(entry) = self.entries.remove(&key) else { return };
        self.eviction_order.remove(&entry.position);
        self.used_bytes -= entry.extent.get_cost();
        if entry.kind == FetchKind::ReadAhead {
            self.read_ahead_bytes -= entry.extent.get_cost();
        }
    }

    pub(super) fn remove_extents(&mut self, lease_number: u64) {
        while let Some((&key, _)) = self.entries.range((lease_number, 0)..=(lease_number, u64::MAX)).next() {
            self.remove_entry(key);
        }
    }

    pub(crate) fn remove_extent(&mut self, lease_number: u64, extent: &Extent) {
        self.remove_entry((lease_number, extent.range.end));
    }

    /// Removes the extents within `range`, unless the file fits the cache. Later records then reuse their memory.
    pub(crate) fn discard_consumed(&mut self, lease_number: u64, range: &Range<u64>, file_size: u64) {
        while file_size > CAPACITY
            && let Some((&key, entry)) =
                self.entries.range((lease_number, range.start + 1)..=(lease_number, range.end)).next_back()
            && entry.extent.range.start >= range.start
        {
            self.remove_entry(key);
        }
    }

    /// Returns the extents that cover `range`, each with whether it is new and must be fetched. A new one
    /// that starts at an offset ends no later than `get_limit(offset)`. Read-ahead may cover only a prefix.
    pub(crate) fn cover_range(
        &mut self,
        lease_number: u64,
        mut range: Range<u64>,
        kind: FetchKind,
        get_limit: impl Fn(u64) -> u64,
    ) -> Vec<(Arc<Extent>, bool)> {
        let (mut extents, start) = (Vec::new(), range.start);
        while !range.is_empty() {
            let mut end = get_limit(range.start).min(range.end);
            match self.entries.range_mut((lease_number, range.start + 1)..=(lease_number, u64::MAX)).next() {
                Some((_, entry)) if entry.extent.range.start <= range.start => {
                    if kind == FetchKind::Demand && std::mem::replace(&mut entry.kind, kind) != kind {
                        self.read_ahead_bytes -= entry.extent.get_cost();
                    }
                    range.start = entry.extent.range.end;
                    extents.push((entry.extent.clone(), false));
                    continue;
                }
                Some((_, entry)) => end = end.min(entry.extent.range.start),
                None => {}
            }
            let headroom_bytes = READ_AHEAD_HEADROOM_FACTOR * (range.start - start);
            if kind == FetchKind::ReadAhead && self.read_ahead_bytes + headroom_bytes >= MAX_READ_AHEAD_BYTES
            {
                break;
            }
            extents.push((self.insert_extent(lease_number, range.start..end, kind), true));
            range.start = end;
        }
        extents
    }

    fn evict_extents(&mut self) {
        while self.used_bytes > CAPACITY
            && let Some((&position, &key)) =
                self.eviction_order.range(self.next_evicted_position..).chain(&self.eviction_order).next()
            && let Some(entry) = self.entries.get_mut(&key)
        {
            self.next_evicted_position = position.wrapping_add(1);
            if entry.kind == FetchKind::Demand || std::mem::replace(&mut entry.is_passed, true) {
                self.remove_entry(key);
            }
        }
    }

    fn insert_extent(&mut self, lease_number: u64, range: Range<u64>, kind: FetchKind) -> Arc<Extent> {
        let key = (lease_number, range.end);
        let extent = Arc::new(Extent { range, data: SetOnce::new() });
        self.used_bytes += extent.get_cost();
        if kind == FetchKind::ReadAhead {
            self.read_ahead_bytes += extent.get_cost();
        }
        self.evict_extents();
        let position = self.last_inserted_position.wrapping_add(POSITION_STEP);
        self.last_inserted_position = position;
        self.eviction_order.insert(position, key);
        self.entries.insert(key, Entry { extent: extent.clone(), position, kind, is_passed: false });
        extent
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    fn cover_range(cache: &mut ExtentCache, range: Range<u64>, kind: FetchKind) -> Vec<(Range<u64>, bool)> {
        let extents = cache.cover_range(1, range, kind, |offset| (offset + 1).next_multiple_of(MIB));
        extents.into_iter().map(|(extent, is_new)| (extent.range.clone(), is_new)).collect()
    }

    #[test]
    fn only_the_gaps_are_fetched() {
        let mut cache = ExtentCache::default();
        cover_range(&mut cache, 10..20, FetchKind::Demand);
        let expected = [(5..10, true), (10..20, false), (20..MIB, true), (MIB..MIB + 1, true)];
        assert_eq!(cover_range(&mut cache, 5..MIB + 1, FetchKind::Demand), expected);
    }

    #[test]
    fn streams_get_equal_shares_of_the_read_ahead() {
        let (mut cache, mut distances) = (ExtentCache::default(), Vec::new());
        for offset in (0..64).map(|index| index * MIB) {
            let read_stream = |stream: u64| {
                let start = (stream << 30) + offset;
                cover_range(&mut cache, start..start + MIB, FetchKind::Demand);
                cover_range(&mut cache, start + MIB..start + 33 * MIB, FetchKind::ReadAhead).len()
            };
            distances = (0..16).map(read_stream).collect();
        }
        assert!(distances.iter().all(|distance| (6..=8).contains(distance)), "{distances:?}");
    }

    #[test]
    fn memory_and_unused_read_ahead_are_bounded() {
        let mut cache = ExtentCache::default();
        let extents = cover_range(&mut cache, 0..CAPACITY, FetchKind::ReadAhead);
        assert_eq!(extents.len() as u64, MAX_READ_AHEAD_BYTES / 4 / MIB);
        cover_range(&mut cache, 0..2 * CAPACITY, FetchKind::Demand);
        assert!(cache.used_bytes <= CAPACITY && cache.read_ahead_bytes == 0);
        cache.remove_extents(1);
        assert_eq!((cache.used_bytes, cache.eviction_order.len()), (0, 0));
    }

    /// Reads `size` bytes with read-ahead, and returns the number of extents that this fetches.
    fn count_stream_fetches(cache: &mut ExtentCache, size: u64) -> u64 {
        let mut fetch_count = 0;
        for end in (MIB..=size).step_by(MIB as usize) {
            let mut extents = cover_range(cache, end - MIB..end, FetchKind::Demand);
            extents.extend(cover_range(
                cache,
                end..size.min(end + MAX_READ_AHEAD_BYTES),
                FetchKind::ReadAhead,
            ));
            fetch_count += extents.iter().filter(|(_, is_new)| *is_new).count() as u64;
        }
        fetch_count
    }

    #[test]
    fn read_ahead_is_not_evicted_before_its_use() {
        assert_eq!(count_stream_fetches(&mut ExtentCache::default(), 4 * CAPACITY), 4 * CAPACITY / MIB);
    }

    #[test]
    fn rereading_a_little_more_than_the_capacity_mostly_hits() {
        let (mut cache, size) = (ExtentCache::default(), CAPACITY + CAPACITY / 16);
        count_stream_fetches(&mut cache, size);
        let fetch_count = count_stream_fetches(&mut cache, size);
        assert!(fetch_count < size / MIB / 4, "{fetch_count} extents were fetched again");
    }
}
