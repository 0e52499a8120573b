//! Buffers for ciphertext. A connection holds memory only while it has bytes in it.

use std::cell::RefCell;
use std::mem;
use std::ops::Range;

/// The most that one system call reads or writes. It fits the level 2 cache, and holds a fragment of 256 KiB with its
/// headers and tags.
pub(super) const BUFFER_SIZE: usize = 272 << 10;
/// A thread that forwards data uses one buffer for each direction.
const MAX_SPARE_COUNT: usize = 2;

thread_local! {
    /// These are still in the core's cache, and the allocator is slow at this size.
    static SPARE_MEMORY: RefCell<Vec<Box<[u8]>>> = const { RefCell::new(Vec::new()) };
}

#[derive(Default)]
pub(super) struct RecordBuffer {
    /// Empty, or of [`BUFFER_SIZE`].
    pub memory: Box<[u8]>,
    /// The part of `memory` that is not yet decrypted or written.
    pub pending: Range<usize>,
}

impl RecordBuffer {
    /// Returns the memory after the pending bytes.
    pub fn acquire_free_memory(&mut self) -> &mut [u8] {
        if self.memory.is_empty() {
            self.memory =
                SPARE_MEMORY.with_borrow_mut(Vec::pop).unwrap_or_else(|| vec![0; BUFFER_SIZE].into());
        }
        &mut self.memory[self.pending.end..]
    }

    pub fn move_pending_to_start(&mut self) {
        self.memory.copy_within(self.pending.clone(), 0);
        self.pending = 0..self.pending.len();
    }

    pub fn release_unused_memory(&mut self) {
        if self.pending.is_empty() && !self.memory.is_empty() {
            let Self { memory, .. } = mem::take(self);
            SPARE_MEMORY.with_borrow_mut(|spares| {
                if spares.len() < MAX_SPARE_COUNT {
                    spares.push(memory);
                }
            });
        }
    }
}
