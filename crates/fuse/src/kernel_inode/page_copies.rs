//! The bytes with which the kernel's pages were filled, so that a write-back stores only what a program has changed.
//!
//! The kernel writes back whole pages, which would erase other mounts' writes to their other bytes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};

use serde::{Deserialize, Serialize};
use stripefs_client::{Bytes, FileId};
use stripefs_handover::{Persistent, Record, RecordKind, Store};

/// The number of copies in this process.
static COPY_COUNT: AtomicUsize = AtomicUsize::new(0);

/// It is persistent because a dirty page outlives the worker.
#[derive(Serialize, Deserialize)]
pub(crate) struct PageCopy {
    pub(crate) file: FileId,
    offset: u64,
    /// Without its trailing zeros.
    data: Bytes,
}

impl Persistent for PageCopy {
    const KIND: RecordKind = RecordKind::PageCopy;
}

struct Entry {
    record: Record<PageCopy>,
    /// The value of `PageCopies::serial_number` when the page was last filled or written back.
    serial_number: u64,
}

impl Drop for Entry {
    fn drop(&mut self) {
        COPY_COUNT.fetch_sub(1, Ordering::Relaxed);
    }
}

/// The copies of one file's pages, by offset.
pub(super) struct PageCopies {
    file: FileId,
    page_size: usize,
    entries: BTreeMap<u64, Entry>,
    serial_number: u64,
    /// Where the next eviction begins.
    eviction_offset: u64,
}

/// Copies that may be removed once the kernel has dropped the pages of `range`.
pub(super) struct Eviction {
    pub(super) range: Range<u64>,
    serial_number: u64,
}

pub(super) fn get_copy_count() -> usize {
    COPY_COUNT.load(Ordering::Relaxed)
}

impl PageCopies {
    pub(super) fn new(file: FileId, page_size: usize) -> Self {
        Self { file, page_size, entries: BTreeMap::new(), serial_number: 0, eviction_offset: 0 }
    }

    pub(super) fn get_count(&self) -> usize {
        self.entries.len()
    }

    pub(super) fn restore_copy(&mut self, record: Record<PageCopy>, copy: &PageCopy) {
        self.insert_entry(copy.offset, record);
    }

    fn insert_entry(&mut self, offset: u64, record: Record<PageCopy>) {
        COPY_COUNT.fetch_add(1, Ordering::Relaxed);
        self.entries.insert(offset, Entry { record, serial_number: self.serial_number });
    }

    /// Records that the pages of `range` hold `data`, followed by zeros.
    pub(super) fn record_pages(&mut self, store: &Store, range: Range<u64>, data: &Bytes) {
        self.serial_number += 1;
        for offset in range.clone().step_by(self.page_size) {
            let start = ((offset - range.start) as usize).min(data.len());
            let page = &data[start..(start + self.page_size).min(data.len())];
            let length = page.iter().rposition(|byte| *byte != 0).map_or(0, |index| index + 1);
            let copy = PageCopy { file: self.file, offset, data: data.slice(start..start + length) };
            match self.entries.get_mut(&offset) {
                Some(entry) => {
                    entry.record.update(&copy);
                    entry.serial_number = self.serial_number;
                }
                None => self.insert_entry(offset, store.insert(&copy)),
            }
        }
    }

    /// Returns the ranges of `data` that differ from the copies. A page without a copy differs entirely.
    pub(super) fn list_changes(&self, offset: u64, data: &[u8]) -> Vec<Range<usize>> {
        let mut changes: Vec<Range<usize>> = Vec::new();
        for (start, page) in (0..).step_by(self.page_size).zip(data.chunks(self.page_size)) {
            let copy = self.entries.get(&(offset + start as u64)).map(|entry| entry.record.read().data);
            for (index, byte) in page.iter().enumerate() {
                if copy.as_ref().is_some_and(|copy| copy.get(index).unwrap_or(&0) == byte) {
                    continue;
                }
                match changes.last_mut().filter(|change| change.end == start + index) {
                    Some(change) => change.end += 1,
                    None => changes.push(start + index..start + index + 1),
                }
            }
        }
        changes
    }

    /// Chooses up to `count` copies, in a cycle through the file.
    pub(super) fn begin_eviction(&mut self, count: usize) -> Option<Eviction> {
        let start = *self.entries.range(self.eviction_offset..).chain(&self.entries).next()?.0;
        let end = self.entries.range(start..).take(count).last()?.0 + self.page_size as u64;
        self.eviction_offset = end;
        Some(Eviction { range: start..end, serial_number: self.serial_number })
    }

    /// Keeps the copies of the pages that the kernel has read again.
    pub(super) fn end_eviction(&mut self, eviction: Eviction) {
        let is_obsolete = |_: &u64, entry: &mut Entry| entry.serial_number <= eviction.serial_number;
        self.entries.extract_if(eviction.range.clone(), is_obsolete).for_each(drop);
    }

    pub(super) fn clear(&mut self) {
        self.entries.clear();
    }
}

#[cfg(test)]
mod tests {
    use stripefs_handover::SharedMemory;

    use super::*;

    fn create_copies() -> (Store, PageCopies) {
        let store = Store::recover(SharedMemory::create().unwrap()).unwrap();
        let mut copies = PageCopies::new(FileId(7), 4);
        copies.record_pages(&store, 4..16, &Bytes::from_static(b"abcdef"));
        (store, copies)
    }

    #[test]
    fn only_changed_bytes_and_unknown_pages_are_listed() {
        let (_, copies) = create_copies();
        assert_eq!(copies.list_changes(4, b"abcdef\0\0\0\0"), []);
        assert_eq!(copies.list_changes(4, b"AbcDEf\0!\0"), [0..1, 3..5, 7..8]);
        assert_eq!(copies.list_changes(0, b"\0\0\0\0abc\0"), [0..4, 7..8]);
    }

    #[test]
    fn eviction_keeps_a_page_that_was_read_again() {
        let (store, mut copies) = create_copies();
        let eviction = copies.begin_eviction(2).unwrap();
        assert_eq!(eviction.range, 4..12);
        copies.record_pages(&store, 8..12, &Bytes::from_static(b"next"));
        copies.end_eviction(eviction);
        assert_eq!(Vec::from_iter(copies.entries.keys()), [&8, &12]);
        let ranges = [(); 2].map(|()| copies.begin_eviction(2).unwrap().range);
        assert_eq!(ranges, [12..16, 8..16]);
    }
}
