//! The bytes with which the kernel's pages were filled, so that a write-back stores only what a program has changed.
//!
//! The kernel writes back whole pages, which would erase other mounts' writes to their other bytes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use stripefs_client::{Bytes, FileId, PageAge, PageOrigin};
use stripefs_handover::{Persistent, Record, RecordKind, Store};
use stripefs_layout::intersect_ranges;
use stripefs_protocol::timing::PAGE_LEASE_DURATION;

/// The number of copies in this process.
static COPY_COUNT: AtomicUsize = AtomicUsize::new(0);
/// Orders the fills and write-backs of all files and workers. Each fill raises it to the boot time in nanoseconds.
static LAST_SERIAL_NUMBER: AtomicU64 = AtomicU64::new(0);

#[derive(Serialize, Deserialize)]
pub(super) struct PageCopyKey {
    pub(super) file: FileId,
    offset: u64,
    /// That of the fill, which tells the next worker its time.
    serial_number: u64,
}

/// It is persistent because a dirty page outlives the worker.
#[derive(Serialize, Deserialize)]
pub(crate) struct PageCopy {
    key: PageCopyKey,
    /// Without its trailing zeros.
    data: Bytes,
}

impl Persistent for PageCopy {
    const KIND: RecordKind = RecordKind::PageCopy;
}

struct Entry {
    record: Record<PageCopy>,
    /// The value of `LAST_SERIAL_NUMBER` when the page was last filled or written back.
    serial_number: u64,
    /// See [`PageOrigin::loss_count`].
    loss_count: Option<u64>,
    /// The serial number of the fill, or 0 if a worker without such times may have written the record.
    fill_number: u64,
    /// A predecessor has filled the page.
    is_inherited: bool,
    /// The kernel has dropped the page since `serial_number`.
    is_dropped: bool,
}

impl Entry {
    fn new(record: Record<PageCopy>, serial_number: u64, fill_number: u64) -> Self {
        Self { record, serial_number, loss_count: None, fill_number, is_inherited: true, is_dropped: false }
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        COPY_COUNT.fetch_sub(1, Ordering::Relaxed);
    }
}

/// The copies of one file's pages, by offset.
pub(super) struct PageCopies {
    pub(super) file: FileId,
    page_size: usize,
    entries: BTreeMap<u64, Entry>,
    /// Where the next eviction begins.
    eviction_offset: u64,
}

/// Copies that may be removed once the kernel has dropped the pages of `range`.
pub(super) struct Eviction {
    pub(super) range: Range<u64>,
    serial_number: u64,
}

pub(super) fn get_last_serial_number() -> u64 {
    LAST_SERIAL_NUMBER.load(Ordering::Relaxed)
}

pub(super) fn get_boot_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::Boottime)).unwrap_or(Duration::MAX)
}

pub(super) fn get_copy_count() -> usize {
    COPY_COUNT.load(Ordering::Relaxed)
}

/// Returns the ranges in which `data` differs from `original`, which has the same length.
pub(super) fn list_changes(original: &[u8], data: &[u8]) -> Vec<Range<usize>> {
    let find_next = |start: usize, is_equal: bool| {
        let mut pairs = original[start..].iter().zip(&data[start..]);
        pairs.position(|(old, new)| (old == new) == is_equal).map(|index| start + index)
    };
    let (mut changes, mut end) = (Vec::new(), 0);
    while let Some(start) = find_next(end, false) {
        end = find_next(start, true).unwrap_or(data.len());
        changes.push(start..end);
    }
    changes
}

impl PageCopies {
    pub(super) fn new(file: FileId, page_size: usize) -> Self {
        Self { file, page_size, entries: BTreeMap::new(), eviction_offset: 0 }
    }

    pub(super) fn get_count(&self) -> usize {
        self.entries.len()
    }

    /// A page can have two copies, if the predecessor was still freeing those from before the file's last close.
    pub(super) fn restore_copy(
        &mut self,
        record: Record<PageCopy>,
        PageCopyKey { offset, serial_number, .. }: PageCopyKey,
        has_fill_time: bool,
    ) {
        LAST_SERIAL_NUMBER.fetch_max(serial_number, Ordering::Relaxed);
        if self.entries.get(&offset).is_none_or(|entry| entry.serial_number < serial_number) {
            let fill_number = if has_fill_time { serial_number } else { 0 };
            self.insert_entry(offset, Entry::new(record, serial_number, fill_number));
        }
    }

    fn insert_entry(&mut self, offset: u64, entry: Entry) {
        COPY_COUNT.fetch_add(1, Ordering::Relaxed);
        self.entries.insert(offset, entry);
    }

    /// Records that a read has filled the pages of `range` with `data`, followed by zeros.
    pub(super) fn record_fill(
        &mut self,
        store: &Store,
        range: Range<u64>,
        data: &Bytes,
        loss_count: Option<u64>,
    ) {
        LAST_SERIAL_NUMBER.fetch_max(get_boot_time().as_nanos() as u64, Ordering::Relaxed);
        self.set_copies(store, range.clone(), data, true);
        for (_, entry) in self.entries.range_mut(range) {
            (entry.loss_count, entry.is_inherited) = (loss_count, false);
        }
    }

    /// Records that the pages of `range` hold `data`, followed by zeros.
    pub(super) fn record_write_back(&mut self, store: &Store, range: Range<u64>, data: &Bytes) {
        self.set_copies(store, range, data, false);
    }

    fn set_copies(&mut self, store: &Store, range: Range<u64>, data: &Bytes, is_fill: bool) {
        let serial_number = LAST_SERIAL_NUMBER.fetch_add(1, Ordering::Relaxed) + 1;
        for offset in range.clone().step_by(self.page_size) {
            let start = ((offset - range.start) as usize).min(data.len());
            let page = &data[start..(start + self.page_size).min(data.len())];
            let length = page.iter().rposition(|byte| *byte != 0).map_or(0, |index| index + 1);
            let entry = self.entries.get_mut(&offset);
            let fill_number =
                entry.as_ref().filter(|_| !is_fill).map_or(serial_number, |entry| entry.fill_number);
            let key = PageCopyKey { file: self.file, offset, serial_number: fill_number };
            let copy = PageCopy { key, data: data.slice(start..start + length) };
            match entry {
                Some(entry) => {
                    entry.record.update(&copy);
                    (entry.serial_number, entry.fill_number, entry.is_dropped) =
                        (serial_number, fill_number, false);
                }
                None => {
                    self.insert_entry(offset, Entry::new(store.insert(&copy), serial_number, fill_number))
                }
            }
        }
    }

    /// Returns the copies of the dirty pages `data`. A page without a copy differs entirely.
    pub(super) fn read_origin(&self, store: &Store, offset: u64, data: &[u8]) -> PageOrigin {
        let (mut original, mut loss_counts, mut ages) =
            (Vec::with_capacity(data.len()), Vec::new(), Vec::new());
        let (now, deadline) = (get_boot_time(), Duration::from_nanos(store.get_inherited_lease_deadline()));
        // An unfinished recall keeps the deadline, so the predecessor's pages were current at its last renewal.
        let inherited_times = deadline
            .checked_sub(PAGE_LEASE_DURATION)
            .filter(|time| *time <= now)
            .map(|time| (time, deadline));
        for (start, page) in (0..).step_by(self.page_size).zip(data.chunks(self.page_size)) {
            match self.entries.get(&(offset + start as u64)) {
                Some(entry) => {
                    original.extend_from_slice(&entry.record.read().data);
                    original.resize(start + page.len(), 0);
                    loss_counts.push(entry.loss_count);
                    let fill_time = Duration::from_nanos(entry.fill_number);
                    let times = if entry.is_inherited { inherited_times } else { Some(Default::default()) };
                    ages.extend(times.map(|(content_time, lease_time)| PageAge {
                        range: offset + start as u64..offset + (start + page.len()) as u64,
                        content_age: now.saturating_sub(content_time.max(fill_time)),
                        lease_age: now.saturating_sub(lease_time.max(fill_time)),
                    }));
                }
                None => original.extend(page.iter().map(|byte| !byte)),
            }
        }
        PageOrigin { data: original.into(), loss_count: loss_counts.into_iter().min().flatten(), ages }
    }

    /// Returns the ranges of the pages that the kernel may have, and whose copies differ from `data` at `offset`.
    pub(super) fn list_differing_pages(&self, offset: u64, data: &[u8]) -> Vec<Range<u64>> {
        let (page_size, range) = (self.page_size as u64, offset..offset + data.len() as u64);
        let mut pages = Vec::<Range<u64>>::new();
        for (&start, entry) in self.entries.range(offset - offset % page_size..range.end) {
            if entry.is_dropped {
                continue;
            }
            let overlap = intersect_ranges(&(start..start + page_size), &range);
            let mut copy = Vec::from(entry.record.read().data);
            copy.resize((overlap.end - start) as usize, 0);
            let bytes = &data[(overlap.start - offset) as usize..(overlap.end - offset) as usize];
            if copy[(overlap.start - start) as usize..] == *bytes {
                continue;
            }
            match pages.last_mut() {
                Some(last) if last.end == start => last.end += page_size,
                _ => pages.push(start..start + page_size),
            }
        }
        pages
    }

    /// Returns whether the kernel may have a page with a copy that starts in `range`.
    pub(super) fn may_have_page(&self, range: Range<u64>) -> bool {
        self.entries.range(range).any(|(_, entry)| !entry.is_dropped)
    }

    /// Follows an invalidation of `range` that has begun at `serial_number`.
    pub(super) fn record_dropped_pages(&mut self, range: Range<u64>, serial_number: u64) {
        for (_, entry) in self.entries.range_mut(range) {
            entry.is_dropped |= entry.serial_number <= serial_number;
        }
    }

    /// Returns the copy of one page from `offset` on, without its trailing zeros.
    pub(super) fn read_page_end(&self, offset: u64) -> Bytes {
        let index = offset % self.page_size as u64;
        let data =
            self.entries.get(&(offset - index)).map(|entry| entry.record.read().data).unwrap_or_default();
        data.slice(data.len().min(index as usize)..)
    }

    /// Returns the part of `range` from its first copy to its last.
    pub(super) fn find_span(&self, range: &Range<u64>) -> Range<u64> {
        let mut offsets =
            self.entries.range(range.start..range.end.max(range.start)).map(|(offset, _)| *offset);
        offsets.next().zip(offsets.next_back()).map_or(0..0, |(first, last)| first..last)
    }

    /// Returns the end of the next `count` copies from `start` on.
    pub(super) fn find_end(&self, start: u64, count: usize) -> Option<u64> {
        Some(self.entries.range(start..).take(count).last()?.0 + self.page_size as u64)
    }

    /// Chooses up to `count` copies, in a cycle through the file.
    pub(super) fn begin_eviction(&mut self, count: usize) -> Option<Eviction> {
        let start = *self.entries.range(self.eviction_offset..).chain(&self.entries).next()?.0;
        let end = self.find_end(start, count)?;
        self.eviction_offset = end;
        Some(Eviction { range: start..end, serial_number: get_last_serial_number() })
    }

    /// Keeps the copies of the pages that the kernel has read again.
    pub(super) fn end_eviction(&mut self, eviction: Eviction) {
        let is_obsolete = |_: &u64, entry: &mut Entry| entry.serial_number <= eviction.serial_number;
        self.entries.extract_if(eviction.range.clone(), is_obsolete).for_each(drop);
    }

    pub(super) fn take_all(&mut self) -> Self {
        std::mem::replace(self, Self::new(self.file, self.page_size))
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;

    use stripefs_handover::SharedMemory;

    use super::*;

    fn create_copies() -> (Store, PageCopies) {
        let store = Store::recover(SharedMemory::create().unwrap()).unwrap();
        let mut copies = PageCopies::new(FileId(7), 4);
        copies.record_fill(&store, 4..16, &Bytes::from_static(b"abcdef"), None);
        (store, copies)
    }

    #[test]
    fn only_changed_bytes_and_unknown_pages_are_listed() {
        let (store, copies) = create_copies();
        let compare_pages =
            |offset, data: &[u8]| list_changes(&copies.read_origin(&store, offset, data).data, data);
        assert_eq!(compare_pages(4, b"abcdef\0\0\0\0"), []);
        assert_eq!(compare_pages(4, b"AbcDEf\0!\0"), [0..1, 3..5, 7..8]);
        assert_eq!(compare_pages(0, b"\0\0\0\0abc\0"), [0..4, 7..8]);
    }

    #[test]
    fn page_differs_from_a_read_only_in_its_range_and_until_it_is_dropped() {
        let (store, mut copies) = create_copies();
        assert_eq!(copies.list_differing_pages(6, b"cdef\0"), []);
        assert_eq!(copies.list_differing_pages(2, b"??abCdef\0\0!"), [4..8, 12..16]);
        let serial_number = get_last_serial_number();
        copies.record_fill(&store, 8..12, &Bytes::from_static(b"ef"), None);
        copies.record_dropped_pages(4..12, serial_number);
        assert_eq!(copies.list_differing_pages(7, b"??????"), Vec::from_iter(Some(8..16)));
    }

    #[test]
    fn next_worker_knows_the_time_of_a_fill_after_the_last_renewal() {
        let memory = SharedMemory::create().unwrap();
        let recover_store = || {
            Store::recover(SharedMemory::open(memory.as_fd().try_clone_to_owned().unwrap()).unwrap()).unwrap()
        };
        let (store, mut old_copies, start_time) =
            (recover_store(), PageCopies::new(FileId(7), 4), get_boot_time());
        memory.get_header().lease_deadline.store(start_time.as_nanos() as u64, Ordering::SeqCst);
        old_copies.record_fill(&store, 0..4, &Bytes::from_static(b"abcd"), Some(0));
        old_copies.record_write_back(&store, 0..4, &Bytes::from_static(b"Abcd"));
        // A killed worker drops no record.
        std::mem::forget(old_copies);
        for has_fill_time in [true, false] {
            let (store, mut copies) = (recover_store(), PageCopies::new(FileId(7), 4));
            let (record, key) = store.take_record_prefixes::<PageCopy, PageCopyKey>().unwrap().remove(0);
            copies.restore_copy(record, key, has_fill_time);
            let content_age = copies.read_origin(&store, 0, b"ABcd").ages[0].content_age;
            assert_eq!(content_age <= get_boot_time() - start_time, has_fill_time);
            std::mem::forget(copies);
        }
    }

    #[test]
    fn end_of_the_next_copies_ignores_the_distance_between_them() {
        let (store, mut copies) = create_copies();
        copies.record_fill(&store, 1 << 40..(1 << 40) + 8, &Bytes::new(), None);
        assert_eq!([12, 1 << 41].map(|start| copies.find_end(start, 2)), [Some((1 << 40) + 4), None]);
    }

    #[test]
    fn eviction_keeps_a_page_that_was_read_again() {
        let (store, mut copies) = create_copies();
        let eviction = copies.begin_eviction(2).unwrap();
        assert_eq!(eviction.range, 4..12);
        copies.record_fill(&store, 8..12, &Bytes::from_static(b"next"), None);
        copies.end_eviction(eviction);
        assert_eq!(Vec::from_iter(copies.entries.keys()), [&8, &12]);
        let ranges = [(); 2].map(|()| copies.begin_eviction(2).unwrap().range);
        assert_eq!(ranges, [12..16, 8..16]);
    }
}
