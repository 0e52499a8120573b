//! Remembers which uncached data was read recently, so that only data that is read twice enters the page cache.

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicU32, Ordering};

use rustc_hash::FxBuildHasher;

/// Covers 16 GiB of fragments of 256 KiB, in 256 KiB.
const SLOT_COUNT: usize = 1 << 16;

/// A hash table without collision handling: a wrong answer costs only one read of the disk.
pub struct ReadHistory(Box<[AtomicU32]>);

impl Default for ReadHistory {
    fn default() -> Self {
        Self((0..SLOT_COUNT).map(|_| AtomicU32::new(0)).collect())
    }
}

impl ReadHistory {
    /// Returns whether the same position was recorded before.
    pub fn record_read(&self, segment: u64, offset: u64) -> bool {
        let hash = FxBuildHasher.hash_one((segment, offset));
        let tag = (hash >> 32) as u32 | 1;
        self.0[hash as usize % SLOT_COUNT].swap(tag, Ordering::Relaxed) == tag
    }
}
