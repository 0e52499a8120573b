//! Reads a fragment of a shared codeword once for all of its records.
//!
//! Those records were written together on one machine, and a restart usually reads them together on one. A fragment never
//! changes, so it needs no lease.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use stripefs_layout::{FileId, MIB};
use stripefs_protocol::coding::{CodewordId, Reference};
use tokio::sync::OnceCell;

use crate::{ReadError, ShardAccess, ShardClient};

const CAPACITY: u64 = 64 * MIB;
/// Whole fragments are fetched while the node's reads use this much of the fragments that they touch.
const MIN_USED_FRACTION: f64 = 0.6;
/// The weight that earlier reads keep in that fraction with each new fragment.
const DECAY_FACTOR: f64 = 0.995;

/// A client chooses its codeword IDs, so they are trusted only within a file.
type Key = (FileId, CodewordId, usize);
type FragmentData = Arc<OnceCell<Result<Bytes, ReadError>>>;

struct Entry {
    number: u64,
    length: u64,
    used_bytes: u64,
    /// `None` if the entry only measures the use.
    data: Option<FragmentData>,
}

/// The fragments of which only a part was read so far.
#[derive(Default)]
pub(crate) struct FragmentCache {
    entries: FxHashMap<Key, Entry>,
    /// By `Entry::number`.
    eviction_order: BTreeMap<u64, Key>,
    next_number: u64,
    total_bytes: u64,
    recent_used_bytes: f64,
    recent_fragment_bytes: f64,
}

impl FragmentCache {
    fn remove_entry(&mut self, key: Key) {
        if let Some(entry) = self.entries.remove(&key) {
            self.eviction_order.remove(&entry.number);
            self.total_bytes -= entry.length;
        }
    }

    /// Counts a read of `size` bytes from a fragment of `length`. Returns `None` if it should fetch only those.
    fn record_read(&mut self, key: Key, length: u64, size: u64) -> Option<FragmentData> {
        while self.total_bytes > CAPACITY
            && let Some((_, &oldest)) = self.eviction_order.first_key_value()
        {
            self.remove_entry(oldest);
        }
        self.recent_used_bytes += size as f64;
        let entry = self.entries.entry(key).or_insert_with(|| {
            self.recent_used_bytes *= DECAY_FACTOR;
            self.recent_fragment_bytes = (self.recent_fragment_bytes + length as f64) * DECAY_FACTOR;
            (self.next_number, self.total_bytes) = (self.next_number + 1, self.total_bytes + length);
            self.eviction_order.insert(self.next_number, key);
            let is_useful = self.recent_used_bytes >= MIN_USED_FRACTION * self.recent_fragment_bytes;
            Entry { number: self.next_number, length, used_bytes: 0, data: is_useful.then(Arc::default) }
        });
        entry.used_bytes += size;
        let data = entry.data.clone().filter(|data| !matches!(data.get(), Some(Err(_))));
        if entry.used_bytes >= entry.length {
            self.remove_entry(key);
        }
        data
    }
}

impl ShardClient {
    /// Returns the bytes `range` of the data fragment `index` of a shared codeword of `file`.
    pub(crate) async fn read_shared_part(
        &self,
        (access, file): (ShardAccess<'_>, FileId),
        reference: &Reference,
        (index, range): (usize, Range<u32>),
    ) -> Result<Bytes, ReadError> {
        let (key, length) = ((file, reference.codeword, index), reference.get_fragment_length());
        let read_range = |range| async move {
            Ok(self.read_parts(access, reference, &[(index, range)], false).await?.swap_remove(0))
        };
        let cached = self.fragment_cache.lock().record_read(key, length.into(), range.len() as u64);
        if let Some(cached) = cached {
            match cached.get_or_init(|| read_range(0..length)).await {
                Ok(data) if data.len() == length as usize => {
                    return Ok(data.slice(range.start as usize..range.end as usize));
                }
                Err(ReadError::Unavailable) => return Err(ReadError::Unavailable),
                // The damage may be outside of `range`.
                _ => {}
            }
        }
        read_range(range).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RECORD_SIZE: u64 = 50_000;

    /// Reads `record_count` of the five records of each of 1,000 fragments. Returns how many were fetched whole.
    fn count_whole_fetches(cache: &mut FragmentCache, file: u64, record_count: usize) -> usize {
        let mut read_record = |index| {
            cache.record_read((FileId(file), CodewordId::default(), index), 5 * RECORD_SIZE, RECORD_SIZE)
        };
        (0..1000).filter(|&index| (0..record_count).filter_map(|_| read_record(index)).count() > 0).count()
    }

    #[test]
    fn whole_fragments_are_fetched_only_while_they_are_used() {
        let mut cache = FragmentCache::default();
        assert!(count_whole_fetches(&mut cache, 1, 5) > 990);
        assert_eq!((cache.total_bytes, cache.eviction_order.len()), (0, 0));
        assert!(count_whole_fetches(&mut cache, 2, 1) < 200);
        assert_eq!(count_whole_fetches(&mut cache, 3, 2), 0);
        assert!(cache.total_bytes <= CAPACITY + 5 * RECORD_SIZE);
        assert!(count_whole_fetches(&mut cache, 4, 5) > 800);
    }
}
