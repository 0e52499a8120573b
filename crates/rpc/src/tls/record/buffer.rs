//! Buffers for ciphertext. A connection holds one only while it has bytes in it.

use std::cell::RefCell;

/// The most that one system call reads or writes. It fits the level 2 cache, and holds a fragment of 256 KiB with its
/// headers and tags.
pub(super) const BUFFER_SIZE: usize = 272 << 10;
/// A thread that forwards data uses one buffer for each direction.
const MAX_SPARE_COUNT: usize = 2;

thread_local! {
    /// These are still in the core's cache, and the allocator is slow at this size.
    static SPARE_BUFFERS: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
}

/// Gives `buffer` a capacity of [`BUFFER_SIZE`], unless it has one.
pub(super) fn acquire_buffer(buffer: &mut Vec<u8>) {
    if buffer.capacity() == 0 {
        *buffer = SPARE_BUFFERS.with_borrow_mut(Vec::pop).unwrap_or_else(|| Vec::with_capacity(BUFFER_SIZE));
    }
}

/// Takes the memory of `buffer` if that is empty.
pub(super) fn release_buffer(buffer: &mut Vec<u8>) {
    if buffer.is_empty() && buffer.capacity() > 0 {
        let buffer = std::mem::take(buffer);
        SPARE_BUFFERS.with_borrow_mut(|spares| {
            if spares.len() < MAX_SPARE_COUNT {
                spares.push(buffer);
            }
        });
    }
}
