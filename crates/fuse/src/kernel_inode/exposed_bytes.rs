//! Keeps the zeros that the kernel writes into a page from counting as stores.
//!
//! The kernel zeroes the last page after its size, in a write-back and after a reply that changes that size. If the page
//! was filled with another mount's write there and the size then rises, a write-back would erase that write.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use stripefs_client::{Bytes, FileId};
use stripefs_handover::{Persistent, Record, RecordKind, Store};

/// The bytes from `offset` on with which a page was filled. It is persistent because a dirty page outlives the worker.
#[derive(Serialize, Deserialize)]
pub(crate) struct ExposedBytes {
    pub(super) file: FileId,
    pub(super) offset: u64,
    pub(super) data: Bytes,
}

impl Persistent for ExposedBytes {
    const KIND: RecordKind = RecordKind::ExposedBytes;
}

/// One file's records, by offset. Each lasts until its page is filled again, and the mount drops that page soon.
#[derive(Default)]
pub(super) struct ExposedPages(BTreeMap<u64, Record<ExposedBytes>>);

impl ExposedPages {
    /// A record from a lower offset of the same page covers `bytes` already.
    pub(super) fn insert_bytes(&mut self, store: &Store, bytes: ExposedBytes) {
        let index = bytes.offset % rustix::param::page_size() as u64;
        if index > 0
            && !bytes.data.is_empty()
            && self.0.range(bytes.offset - index..=bytes.offset).next().is_none()
        {
            self.restore_record(bytes.offset, store.insert(&bytes));
        }
    }

    pub(super) fn restore_record(&mut self, offset: u64, record: Record<ExposedBytes>) {
        self.0.insert(offset, record);
    }

    pub(super) fn record_fill(&mut self, range: Range<u64>) {
        self.0.extract_if(range, |_, _| true).for_each(drop);
    }

    /// Returns the `data` of a write-back at `offset` with the exposed bytes in place of zeros.
    pub(super) fn restore_bytes(&self, offset: u64, mut data: Bytes) -> Bytes {
        for (start, record) in self.0.range(offset..offset.saturating_add(data.len() as u64)) {
            let mut restored = data.to_vec();
            let pairs = restored[(start - offset) as usize..].iter_mut().zip(record.read().data);
            pairs.filter(|(byte, _)| **byte == 0).for_each(|(byte, original)| *byte = original);
            data = restored.into();
        }
        data
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;

    use stripefs_handover::SharedMemory;

    use super::*;

    #[test]
    fn zeros_after_the_offset_are_no_stores_until_the_next_fill() {
        let memory = SharedMemory::create().unwrap();
        let recover_store = || {
            Store::recover(SharedMemory::open(memory.as_fd().try_clone_to_owned().unwrap()).unwrap()).unwrap()
        };
        let (mut old_pages, mut pages) = (ExposedPages::default(), ExposedPages::default());
        let bytes = ExposedBytes { file: FileId(2), offset: 2, data: Bytes::from_static(b"cd") };
        old_pages.insert_bytes(&recover_store(), bytes);
        // A killed worker drops no record.
        std::mem::forget(old_pages);
        let (record, bytes) = recover_store().take_records::<ExposedBytes>().unwrap().remove(0);
        pages.restore_record(bytes.offset, record);
        let data = Bytes::from_static(b"\0B\0D\0");
        assert_eq!(pages.restore_bytes(0, data.clone()), b"\0BcD\0"[..]);
        pages.record_fill(0..4096);
        assert_eq!(pages.restore_bytes(0, data.clone()), data);
    }
}
