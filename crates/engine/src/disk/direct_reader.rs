//! Reads unaligned ranges of files that were opened with `O_DIRECT`.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::{ptr, slice};

use parking_lot::{Condvar, Mutex};
use rustix::io::retry_on_intr;
use rustix::mm::{self, Advice, MapFlags, ProtFlags};

/// The largest logical block size that the log's alignment allows.
const BLOCK_BYTES: usize = 4096;
/// One huge page, which the disk fills as one contiguous piece.
const BUFFER_BYTES: usize = 2 << 20;
/// Bounds the memory, and the reads that a write can find before it in the disk's queue.
const MAX_BUFFER_COUNT: usize = 8;

/// A mapping of its own, because the allocator's memory consists of small pages.
struct Buffer(&'static mut [u8]);

impl Buffer {
    fn map_memory() -> io::Result<Self> {
        // SAFETY: the mapping is new and filled with zeros, and this value owns it until it is dropped.
        unsafe {
            let pointer = mm::mmap_anonymous(
                ptr::null_mut(),
                BUFFER_BYTES,
                ProtFlags::READ | ProtFlags::WRITE,
                MapFlags::PRIVATE,
            )?;
            _ = mm::madvise(pointer, BUFFER_BYTES, Advice::LinuxHugepage);
            Ok(Self(slice::from_raw_parts_mut(pointer.cast(), BUFFER_BYTES)))
        }
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        // SAFETY: no reference to the mapping outlives this value.
        _ = unsafe { mm::munmap(std::mem::take(&mut self.0).as_mut_ptr().cast(), BUFFER_BYTES) };
    }
}

#[derive(Default)]
struct BufferPool {
    free_buffers: Vec<Buffer>,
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
    buffer: &mut Buffer,
    output: &mut Vec<u8>,
) -> io::Result<()> {
    while length > 0 {
        let skipped = (offset % BLOCK_BYTES as u64) as usize;
        let blocks = &mut buffer.0[..(skipped + length).next_multiple_of(BLOCK_BYTES).min(BUFFER_BYTES)];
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
        let mut buffer = pool.free_buffers.pop().map_or_else(Buffer::map_memory, Ok)?;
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
