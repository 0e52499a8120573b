//! The buffers of a call, which decide whether the kernel splits it into several requests.

use std::fs::File;
use std::os::unix::fs::FileExt;

use super::Thread;

/// The default of `fs.fuse.max_pages_limit`.
pub(crate) const REQUEST_PAGE_COUNT: u64 = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Buffer {
    pub(super) address: u64,
    pub(super) length: u64,
}

pub(super) fn fits_one_request(buffers: impl IntoIterator<Item = Buffer>) -> bool {
    let page_size = rustix::param::page_size() as u64;
    let count_pages =
        |buffer: Buffer| (buffer.address % page_size).saturating_add(buffer.length).div_ceil(page_size);
    buffers.into_iter().map(count_pages).sum::<u64>() <= REQUEST_PAGE_COUNT
}

/// Reads the 64-bit `iovec` array of `array.length` elements, unless it is too long for one request. It blocks.
pub(super) fn read_buffers(thread: Thread, array: Buffer) -> Option<Vec<Buffer>> {
    read_vector(thread, array, REQUEST_PAGE_COUNT)
}

/// Like [`read_buffers`], for an array of up to `max_length` elements.
pub(super) fn read_vector(thread: Thread, array: Buffer, max_length: u64) -> Option<Vec<Buffer>> {
    (array.length <= max_length).then_some(())?;
    let mut elements = vec![[[0; 8]; 2]; array.length as usize];
    let memory = File::open(thread.find_path("mem")?).ok()?;
    memory.read_exact_at(elements.as_flattened_mut().as_flattened_mut(), array.address).ok()?;
    let elements = elements.into_iter().map(|fields| fields.map(u64::from_ne_bytes));
    Some(elements.map(|[address, length]| Buffer { address, length }).collect())
}
