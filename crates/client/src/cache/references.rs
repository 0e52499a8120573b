//! The cached references of leased files, with which a read goes straight to the shards.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use stripefs_layout::{ObjectId, intersect_ranges};
use stripefs_protocol::coding::{ReferencePage, ReferenceSlice};

/// A slice of an 8+2 codeword takes about 350 bytes.
const MAX_SLICE_COUNT: usize = 128 << 10;

/// A lease's number, an object, and a page's first offset.
type Key = (u64, ObjectId, u64);

#[derive(Default)]
pub(crate) struct ReferenceCache {
    pages: BTreeMap<Key, ReferencePage>,
    /// The oldest first.
    eviction_order: VecDeque<Key>,
    /// Each page counts as one more slice.
    slice_count: usize,
}

impl ReferenceCache {
    fn find_preceding_page(&self, (lease_number, object, offset): Key) -> Option<&ReferencePage> {
        Some(self.pages.range((lease_number, object, 0)..=(lease_number, object, offset)).next_back()?.1)
    }

    /// Returns where the range without a page around the key's offset starts, or `None` if a page has that offset.
    pub(crate) fn find_gap_start(&self, key @ (_, _, offset): Key) -> Option<u64> {
        self.find_preceding_page(key).map_or(Some(0), |page| page.next_offset.filter(|end| *end <= offset))
    }

    /// Returns `None` unless references of one page have all bytes of `range`.
    pub(crate) fn find_slices(
        &self,
        lease_number: u64,
        object: ObjectId,
        mut range: Range<u64>,
    ) -> Option<Vec<(u64, ReferenceSlice)>> {
        let slices = &self.find_preceding_page((lease_number, object, range.start))?.slices;
        let first_index = slices.partition_point(|(offset, _)| *offset <= range.start).checked_sub(1)?;
        let mut found = Vec::new();
        for &(offset, ref slice) in &slices[first_index..] {
            let part = intersect_ranges(&range, &(offset..offset.saturating_add(slice.range.len() as u64)));
            if part.is_empty() || part.start != range.start {
                break;
            }
            found.push((part.start, slice.select_part(part.start - offset..part.end - offset)));
            range.start = part.end;
        }
        range.is_empty().then_some(found)
    }

    pub(crate) fn insert_page(&mut self, key: Key, page: ReferencePage) {
        if self.pages.contains_key(&key) {
            return;
        }
        self.slice_count += page.slices.len() + 1;
        self.pages.insert(key, page);
        self.eviction_order.push_back(key);
        while self.slice_count > MAX_SLICE_COUNT
            && let Some(key) = self.eviction_order.pop_front()
        {
            self.slice_count -= self.pages.remove(&key).map_or(0, |page| page.slices.len() + 1);
        }
    }

    pub(super) fn remove_pages(&mut self, lease_number: u64) {
        let keys = (lease_number, ObjectId(0), 0)..(lease_number + 1, ObjectId(0), 0);
        let removed_count: usize =
            self.pages.extract_if(keys, |_, _| true).map(|(_, page)| page.slices.len() + 1).sum();
        if removed_count > 0 {
            self.slice_count -= removed_count;
            self.eviction_order.retain(|key| key.0 != lease_number);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use stripefs_protocol::coding::{CodewordId, Reference};

    use super::*;

    const OBJECT: ObjectId = ObjectId(1);

    /// Each slice has 10 bytes.
    fn create_page(offsets: impl IntoIterator<Item = u64>, next_offset: Option<u64>) -> ReferencePage {
        let reference = Reference {
            codeword: CodewordId::default(),
            is_shared: false,
            data_count: 2,
            length: 20,
            fragments: Vec::new(),
        };
        let slice = ReferenceSlice { reference: Arc::new(reference), range: 5..15 };
        ReferencePage {
            slices: offsets.into_iter().map(|offset| (offset, slice.clone())).collect(),
            next_offset,
        }
    }

    #[test]
    fn only_a_range_that_references_cover_is_found() {
        let mut cache = ReferenceCache::default();
        cache.insert_page((1, OBJECT, 5), create_page([10, 20, 31], Some(50)));
        let find_slices = |lease_number, range| {
            let slices = cache.find_slices(lease_number, OBJECT, range)?;
            Some(Vec::from_iter(slices.into_iter().map(|(offset, slice)| (offset, slice.range))))
        };
        assert_eq!(find_slices(1, 12..23), Some(vec![(12, 7..15), (20, 5..8)]));
        for (lease_number, range) in [(2, 12..23), (1, 9..12), (1, 25..35), (1, 30..31), (1, 35..42)] {
            assert_eq!(find_slices(lease_number, range), None);
        }
        let gap_starts = [4, 49, 60].map(|offset| cache.find_gap_start((1, OBJECT, offset)));
        assert_eq!(gap_starts, [Some(0), None, Some(50)]);
    }

    #[test]
    fn memory_is_bounded_and_ends_with_the_lease() {
        let mut cache = ReferenceCache::default();
        (0..200).for_each(|start| cache.insert_page((1, OBJECT, start), create_page(0..1000, None)));
        assert_eq!(cache.pages.len(), MAX_SLICE_COUNT / 1001);
        cache.remove_pages(1);
        assert_eq!((cache.slice_count, cache.eviction_order.len()), (0, 0));
    }
}
