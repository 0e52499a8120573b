//! The file of a head segment, which is written either through the page cache or around it.
//!
//! A saturated disk gets direct writes: the page cache would hand it scattered pages, and must first allocate
//! them. journal/direct-writes.md has the measurements. One file never gets both kinds while it is the head.

use std::io::{self, IoSlice};
use std::mem;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

use crate::disk::files::File;
use crate::disk::huge_page::{HUGE_PAGE_BYTES, HugePage};

/// What the write buffers of one target share.
#[derive(Default)]
pub struct BufferPool {
    /// The pages that hold no unflushed data.
    pub free_pages: Mutex<Vec<HugePage>>,
    /// Appended, but not yet counted by the file system.
    pub buffered_bytes: AtomicU64,
}

/// The `length` bytes that end at `end_offset` of the file, and wait for the next flush.
#[derive(Default)]
struct UnwrittenData {
    pages: Vec<HugePage>,
    length: usize,
    end_offset: u64,
}

/// Collects appends as the page cache would, so that the write stage never waits for the disk.
struct WriteBuffer {
    unwritten: Mutex<UnwrittenData>,
    pool: Arc<BufferPool>,
}

impl WriteBuffer {
    fn append_slices(&self, offset: u64, slices: &[IoSlice<'_>]) -> io::Result<()> {
        // Held throughout, so that a flush takes whole batches, which are aligned.
        let data = &mut *self.unwritten.lock();
        assert!(data.length == 0 || data.end_offset == offset, "offset {offset} is not the end of the data");
        data.end_offset = offset;
        for mut bytes in slices.iter().map(|slice| &**slice) {
            while !bytes.is_empty() {
                let (page_index, start) = (data.length / HUGE_PAGE_BYTES, data.length % HUGE_PAGE_BYTES);
                if page_index == data.pages.len() {
                    let free_page = self.pool.free_pages.lock().pop();
                    data.pages.push(free_page.map_or_else(HugePage::map_memory, Ok)?);
                }
                let part;
                (part, bytes) = bytes.split_at(bytes.len().min(HUGE_PAGE_BYTES - start));
                data.pages[page_index][start..start + part.len()].copy_from_slice(part);
                data.length += part.len();
                data.end_offset += part.len() as u64;
                self.pool.buffered_bytes.fetch_add(part.len() as u64, Ordering::Relaxed);
            }
        }
        Ok(())
    }

    /// One system call puts all pages into the disk's queue.
    fn write_pages(&self, file: &dyn File) -> io::Result<()> {
        let UnwrittenData { pages, length, end_offset } = mem::take(&mut *self.unwritten.lock());
        let mut slices: Vec<_> = (0..length)
            .step_by(HUGE_PAGE_BYTES)
            .zip(&pages)
            .map(|(start, page)| IoSlice::new(&page[..HUGE_PAGE_BYTES.min(length - start)]))
            .collect();
        if length > 0 {
            file.write_slices(end_offset - length as u64, &mut slices)?;
        }
        self.pool.buffered_bytes.fetch_sub(length as u64, Ordering::Relaxed);
        self.pool.free_pages.lock().extend(pages);
        Ok(())
    }
}

pub struct SegmentFile {
    file: Arc<dyn File>,
    /// `Some` if `file` bypasses the page cache.
    buffer: Option<WriteBuffer>,
    flush_count: AtomicU64,
}

impl SegmentFile {
    pub fn from_cached_file(file: Arc<dyn File>) -> Self {
        Self { file, buffer: None, flush_count: AtomicU64::new(0) }
    }

    pub fn from_direct_file(file: Arc<dyn File>, pool: Arc<BufferPool>) -> Self {
        let buffer = WriteBuffer { unwritten: Mutex::default(), pool };
        Self { buffer: Some(buffer), ..Self::from_cached_file(file) }
    }

    /// `offset` must be the end of the previous write. The data is readable only after `write_buffered_data`.
    pub fn write_slices(&self, offset: u64, slices: &mut [IoSlice<'_>]) -> io::Result<()> {
        match &self.buffer {
            Some(buffer) => buffer.append_slices(offset, slices),
            None => self.file.write_slices(offset, slices),
        }
    }

    /// Must not run concurrently with itself: it could return before the other call's data is written.
    pub fn write_buffered_data(&self) -> io::Result<()> {
        self.buffer.as_ref().map_or(Ok(()), |buffer| buffer.write_pages(&*self.file))
    }

    /// Covers a direct file only up to the last `write_buffered_data`.
    pub fn flush_data(&self) -> io::Result<()> {
        self.flush_count.fetch_add(1, Ordering::Relaxed);
        self.file.flush_data()
    }

    pub fn write_back_pages(&self) -> io::Result<()> {
        self.file.write_back_pages()
    }

    pub fn is_direct(&self) -> bool {
        self.buffer.is_some()
    }

    /// The file must not be direct.
    pub fn read_into(&self, offset: u64, length: usize, buffer: &mut Vec<u8>) -> io::Result<()> {
        self.file.read_into(offset, length, buffer)
    }

    pub fn get_flush_count(&self) -> u64 {
        self.flush_count.load(Ordering::Relaxed)
    }

    pub fn get_length(&self) -> io::Result<u64> {
        self.file.get_length()
    }

    pub fn evict_cache(&self) -> io::Result<()> {
        self.file.evict_cache()
    }
}
