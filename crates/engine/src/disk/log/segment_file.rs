//! The file of a head segment, which is written either through the page cache or around it.
//!
//! A saturated disk gets direct writes: the page cache would hand it scattered pages, and must first allocate
//! them. journal/direct-writes.md has the measurements. One file never gets both kinds while it is the head.

use std::io::{self, IoSlice};
use std::mem;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

use crate::disk::files::File;
use crate::disk::huge_page::{HUGE_PAGE_BYTES, HugePage};

static ZEROS: [u8; 64 << 10] = [0; _];

pub fn list_zeros(length: u64) -> Vec<IoSlice<'static>> {
    let get_slice = |start| IoSlice::new(&ZEROS[..ZEROS.len().min((length - start) as usize)]);
    (0..length).step_by(ZEROS.len()).map(get_slice).collect()
}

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
    /// Zeros follow up to this offset.
    zeros_end: u64,
}

/// Collects appends as the page cache would, so that the write stage never waits for the disk.
struct WriteBuffer {
    unwritten: Mutex<UnwrittenData>,
    pool: Arc<BufferPool>,
}

impl WriteBuffer {
    fn append_slices(&self, data: &mut UnwrittenData, offset: u64, slices: &[IoSlice<'_>]) -> io::Result<()> {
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
        let mut data = mem::take(&mut *self.unwritten.lock());
        let (offset, zeros) = (data.end_offset, list_zeros(data.zeros_end.saturating_sub(data.end_offset)));
        self.append_slices(&mut data, offset, &zeros)?;
        let UnwrittenData { pages, length, end_offset, .. } = data;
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
            // Locked throughout, so that a flush takes whole batches, which are aligned.
            Some(buffer) => buffer.append_slices(&mut buffer.unwritten.lock(), offset, slices),
            None => self.file.write_slices(offset, slices),
        }
    }

    /// `range` must start at the end of the previous write, and so does the next write.
    pub fn write_zeros(&self, range: Range<u64>) -> io::Result<()> {
        let Some(buffer) = &self.buffer else {
            return self.file.write_slices(range.start, &mut list_zeros(range.end - range.start));
        };
        let data = &mut *buffer.unwritten.lock();
        (data.end_offset, data.zeros_end) = (range.start, range.end);
        Ok(())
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

    /// Hands the written bytes to the disk, without making them durable. Must not run concurrently with `write_buffered_data`.
    pub fn write_back_pages(&self) -> io::Result<()> {
        if self.is_direct() { self.write_buffered_data() } else { self.file.write_back_pages() }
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
