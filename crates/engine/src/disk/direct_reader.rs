//! Reads unaligned ranges of files that were opened with `O_DIRECT`.

use std::fs::File;
use std::io::{self, ErrorKind};

use parking_lot::{Condvar, Mutex};
use rustix::io::retry_on_intr;

use super::huge_page::{HUGE_PAGE_BYTES, HugePage};

/// The largest logical block size that the log's alignment allows.
const BLOCK_BYTES: usize = 4096;
/// Bounds the memory, and the reads that a write can find before it in the disk's queue.
const MAX_BUFFER_COUNT: usize = 8;

#[derive(Default)]
struct BufferPool {
    free_buffers: Vec<HugePage>,
    used_count: usize,
}

#[derive(Default)]
pub(super) struct DirectReader {
    pool: Mutex<BufferPool>,
    has_free_buffer: Condvar,
}

fn copy_range(
    file: &File,
    mut offset: u64,
    mut length: usize,
    buffer: &mut HugePage,
    output: &mut Vec<u8>,
) -> io::Result<()> {
    while length > 0 {
        let skipped = (offset % BLOCK_BYTES as u64) as usize;
        let blocks = &mut buffer[..(skipped + length).next_multiple_of(BLOCK_BYTES).min(HUGE_PAGE_BYTES)];
        let count = retry_on_intr(|| rustix::io::pread(file, &mut *blocks, offset - skipped as u64))?;
        if count <= skipped {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        let bytes = &blocks[skipped..count.min(skipped + length)];
        output.extend_from_slice(bytes);
        offset += bytes.len() as u64;
        length -= bytes.len();
    }
    Ok(())
}

impl DirectReader {
    /// Appends the `length` bytes at `offset` to `output`. A short file gives `UnexpectedEof`.
    pub fn read_into(&self, file: &File, offset: u64, length: usize, output: &mut Vec<u8>) -> io::Result<()> {
        let mut pool = self.pool.lock();
        self.has_free_buffer.wait_while(&mut pool, |pool| pool.used_count == MAX_BUFFER_COUNT);
        let mut buffer = pool.free_buffers.pop().map_or_else(HugePage::map_memory, Ok)?;
        pool.used_count += 1;
        drop(pool);
        let result = copy_range(file, offset, length, &mut buffer, output);

        let mut pool = self.pool.lock();
        pool.used_count -= 1;
        pool.free_buffers.push(buffer);
        self.has_free_buffer.notify_one();
        result
    }
}
