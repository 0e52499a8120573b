//! Dirty pages whose write-back has its reply, but is not stored yet.
//!
//! The kernel drops a dirty page only after that reply, and in an outage no write-back completes. So a page that has
//! outlasted its lease is deferred. No other is, because `munmap` takes the reply for the end of the write.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use serde::{Deserialize, Serialize};
use stripefs_client::{Bytes, FileId};
use stripefs_handover::{Persistent, Record, RecordKind};

/// The number of pages that are stored at once. A caller that waits for a few pages waits for at most two rounds.
const ROUND_PAGE_COUNT: usize = 4096;
/// Adjacent pages are stored together, up to the size of the kernel's own write-backs.
const MAX_BATCH_SIZE: usize = 1 << 20;

/// It is persistent because the kernel no longer has the page.
#[derive(Serialize, Deserialize)]
pub(crate) struct DeferredPage {
    pub(super) file: FileId,
    pub(super) offset: u64,
    pub(super) data: Bytes,
}

impl Persistent for DeferredPage {
    const KIND: RecordKind = RecordKind::DeferredPage;
}

struct Entry {
    serial_number: u64,
    arrival_time: Instant,
    record: Record<DeferredPage>,
    /// Otherwise its write-back had begun before the reply, and still stores it.
    is_queued: bool,
}

/// The number of entries in this process.
static PAGE_COUNT: AtomicUsize = AtomicUsize::new(0);

impl Drop for Entry {
    fn drop(&mut self) {
        PAGE_COUNT.fetch_sub(1, Ordering::SeqCst);
    }
}

pub(crate) fn count_deferred_pages() -> usize {
    PAGE_COUNT.load(Ordering::SeqCst)
}

/// One file's pages, by offset. Each has at most one entry, because its next read or write-back waits for that.
#[derive(Default)]
pub(super) struct DeferredPages {
    entries: BTreeMap<u64, Entry>,
    /// Offsets in the order of their arrival. Some are stored already.
    queue: VecDeque<u64>,
    last_serial_number: u64,
}

impl DeferredPages {
    pub(super) fn insert_page(&mut self, offset: u64, record: Record<DeferredPage>, is_queued: bool) {
        PAGE_COUNT.fetch_add(1, Ordering::SeqCst);
        self.last_serial_number += 1;
        self.entries.insert(
            offset,
            Entry { serial_number: self.last_serial_number, arrival_time: Instant::now(), record, is_queued },
        );
        self.queue.extend(is_queued.then_some(offset));
    }

    pub(super) fn get_last_serial_number(&self) -> u64 {
        self.last_serial_number
    }

    /// Returns each page that overlaps `range`, with its offset.
    fn list_pages(&self, range: &Range<u64>) -> impl Iterator<Item = (u64, &Entry)> {
        let start = range.start - range.start % rustix::param::page_size() as u64;
        self.entries.range(start..range.end.max(start)).map(|(offset, entry)| (*offset, entry))
    }

    pub(super) fn has_page(&self, range: &Range<u64>, max_serial_number: u64) -> bool {
        self.list_pages(range).any(|(_, entry)| entry.serial_number <= max_serial_number)
    }

    pub(super) fn get_last_arrival_time(&self, range: &Range<u64>) -> Instant {
        self.list_pages(range).map(|(_, entry)| entry.arrival_time).max().unwrap_or_else(Instant::now)
    }

    /// Returns the offsets and the data to store next: the shortest of `awaited_ranges`, and the oldest pages.
    pub(super) fn read_next_round(&mut self, awaited_ranges: &mut [Range<u64>]) -> Vec<(u64, Vec<u8>)> {
        awaited_ranges.sort_unstable_by_key(|range| range.end.saturating_sub(range.start));
        let awaited_pages = awaited_ranges
            .iter()
            .flat_map(|range| self.list_pages(range))
            .filter(|(_, entry)| entry.is_queued);
        let mut offsets = Vec::from_iter(awaited_pages.map(|(offset, _)| offset).take(ROUND_PAGE_COUNT / 2));
        while offsets.len() < ROUND_PAGE_COUNT
            && let Some(offset) = self.queue.pop_front()
        {
            offsets.extend(self.entries.get(&offset).is_some_and(|entry| entry.is_queued).then_some(offset));
        }
        offsets.sort_unstable();
        offsets.dedup();
        let mut batches: Vec<(u64, Vec<u8>)> = Vec::new();
        for offset in offsets {
            let page = self.entries[&offset].record.read().data;
            match batches.last_mut() {
                Some((start, data))
                    if *start + data.len() as u64 == offset
                        && !offset.is_multiple_of(MAX_BATCH_SIZE as u64) =>
                {
                    data.extend_from_slice(&page)
                }
                _ => batches.push((offset, page.into())),
            }
        }
        batches
    }

    pub(super) fn remove_pages(&mut self, range: Range<u64>) {
        self.entries.extract_if(range, |_, _| true).for_each(drop);
    }
}
