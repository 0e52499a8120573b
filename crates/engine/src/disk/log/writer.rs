//! Encodes batches and appends them to the head segment.

use std::io::{self, IoSlice};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use stripefs_protocol::compute_checksum;

use super::batch::{BATCH_ALIGNMENT, Batch, BatchHeader, HEADER_BYTES, Operations};
use super::blob::{BlobData, compute_blob_size};
use super::checksums::extend_checksum;
use super::segment_file::{SegmentFile, list_zeros};
use super::segments::{LogPosition, get_segment_name};
use crate::disk::Engine;

/// A slower log leaves the write stage idle for most of the time.
const MIN_PREALLOCATED_BYTES_PER_SECOND: f64 = 200e6;
/// From this size, the page cache's allocations cost more CPU time than the rest of the request.
const MIN_LARGE_BLOB_BYTES: usize = 64 << 10;

/// The log leaves at most the segment size divided by this unused, to avoid an append to a recycled segment.
const UNUSED_REST_DIVISOR: u64 = 32;

/// The segment that the log or compaction appends to.
pub struct HeadSegment {
    pub file: Arc<SegmentFile>,
    pub end: LogPosition,
    /// The length of the file when it was opened.
    pub recycled_length: u64,
    /// The end of the zeros that the log has appended. The index does not count them, since a crash may lose them.
    zeros_end: u64,
    open_time: Instant,
    large_blob_count: u64,
    /// See [`WrittenBatch::segment_checksums`].
    checksum: u32,
}

impl HeadSegment {
    pub fn new(segment: u64, file: SegmentFile) -> io::Result<Self> {
        let recycled_length = file.get_length()?;
        let end = LogPosition { segment, offset: 0 };
        Ok(Self {
            file: Arc::new(file),
            end,
            recycled_length,
            zeros_end: 0,
            open_time: Instant::now(),
            large_blob_count: 0,
            checksum: 0,
        })
    }

    /// Returns the offset from which nothing more is appended. The unused rest of a recycled file would be garbage.
    pub fn get_limit(&self, engine: &Engine) -> u64 {
        engine.limits.segment_bytes.max(self.recycled_length)
    }

    /// Returns whether a hard disk should write the next `length` bytes to a segment of the pool, which needs no append.
    fn should_yield_to_pool(&self, engine: &Engine, length: u64) -> bool {
        let rest_bytes = self.recycled_length.saturating_sub(self.end.offset);
        rest_bytes < length
            // A file that is longer than the index expects is not recycled.
            && self.zeros_end <= self.end.offset
            && rest_bytes <= engine.limits.segment_bytes / UNUSED_REST_DIVISOR
            && engine.pool.get_segment_count() > 0
            && engine.prefers_overwrites()
    }

    /// Returns whether writes have queued up behind the flushes of this segment.
    fn is_saturated(&self, engine: &Engine) -> bool {
        let Some(saturated_flush_bytes) = engine.limits.saturated_flush_bytes else { return false };
        // Batches that wait for a destage are read from the page cache.
        if engine.flash.is_active() {
            return false;
        }
        let flush_count = self.file.get_flush_count();
        // A server that lacks CPU time has short flushes, since its backlog is in the sockets. The last flush may be pending.
        self.large_blob_count > flush_count + 1
            || self.end.offset / flush_count.max(1) >= saturated_flush_bytes
    }

    /// Returns whether the write stage, and not the disk, is about to limit the rate.
    fn needs_preallocation(&self, engine: &Engine) -> bool {
        self.end.offset as f64 >= MIN_PREALLOCATED_BYTES_PER_SECOND * self.open_time.elapsed().as_secs_f64()
            && engine.pipeline.has_short_flushes()
    }

    /// Returns by how much `length` more bytes increase the size of the log. The first append adds the whole
    /// of a recycled segment.
    fn compute_allocation(&self, length: u64) -> u64 {
        let old_bytes = if self.end.offset == 0 { 0 } else { self.recycled_length.max(self.end.offset) };
        self.recycled_length.max(self.end.offset + length) - old_bytes
    }

    /// Appends `slices` and padding, and returns the bytes that this allocates.
    pub fn append_slices(&mut self, engine: &Engine, mut slices: Vec<IoSlice<'_>>) -> io::Result<u64> {
        let unpadded_length = slices.iter().map(|slice| slice.len() as u64).sum::<u64>();
        let length = unpadded_length.next_multiple_of(BATCH_ALIGNMENT);
        slices.extend(list_zeros(length - unpadded_length));
        self.file.write_slices(self.end.offset, &mut slices)?;

        let allocated_bytes = self.compute_allocation(length);
        let recycled_bytes = if self.end.offset == 0 { self.recycled_length } else { 0 };
        self.end = self.end.add_bytes(length);
        let mut space = engine.space.lock();
        space.record_allocation(allocated_bytes, recycled_bytes);
        space.set_unwritten_bytes(self.end.segment, self.recycled_length.saturating_sub(self.end.offset));
        Ok(allocated_bytes)
    }
}

pub struct WrittenBatch {
    pub batch: Batch,
    pub file: Arc<SegmentFile>,
    /// The directory must be flushed together with `file`.
    pub is_file_new: bool,
    /// The batch has extended `file`.
    pub is_append: bool,
    /// Of the segment's bytes up to the start and up to the end of the batch. Zero without a flash device.
    pub segment_checksums: (u32, u32),
}

pub struct LogWriter {
    /// Chosen at random each time that the store is opened.
    nonce: u64,
    counter: u64,
    head: Option<HeadSegment>,
}

impl LogWriter {
    pub fn new(nonce: u64, counter: u64) -> Self {
        Self { nonce, counter, head: None }
    }

    /// Makes the next batch start a new segment.
    pub fn seal_segment(&mut self) {
        self.head = None;
    }

    /// Returns the bytes that the head can take without an append, unless that is none.
    pub fn get_overwritable_bytes(&self) -> Option<u64> {
        self.head
            .as_ref()
            .and_then(|head| head.recycled_length.checked_sub(head.end.offset))
            .filter(|bytes| *bytes > 0)
    }

    /// Extends the head with up to `length` zeros, which the next batches overwrite.
    pub fn append_zeros(&mut self, engine: &Engine, length: u64) -> io::Result<()> {
        let Some(head) = &mut self.head else { return Ok(()) };
        let end = (head.end.offset + length).min(head.get_limit(engine)) / BATCH_ALIGNMENT * BATCH_ALIGNMENT;
        if end > head.end.offset.max(head.recycled_length).max(head.zeros_end) {
            head.file.write_zeros(head.end.offset..end)?;
            head.zeros_end = end;
        }
        Ok(())
    }

    #[cfg(test)]
    pub fn count_appended_zeros(&self) -> u64 {
        self.head.as_ref().map_or(0, |head| head.zeros_end.saturating_sub(head.end.offset))
    }

    pub fn write_batch(
        &mut self,
        engine: &Engine,
        operations: Operations<BlobData>,
    ) -> io::Result<WrittenBatch> {
        let mut contents = Vec::new();
        let mut extract_data = |data: BlobData| {
            let length = data.bytes.len() as u64;
            contents.push(data);
            length
        };
        let operations: Operations<u64> = operations
            .into_iter()
            .map(|(replica, operation)| (replica, operation.map_data(&mut extract_data)))
            .collect();
        let encoded_operations = postcard::to_stdvec(&operations).map_err(io::Error::other)?;
        let blob_bytes: u64 = contents.iter().map(|data| compute_blob_size(data.bytes.len() as u64)).sum();
        let length =
            ((HEADER_BYTES + encoded_operations.len()) as u64 + blob_bytes).next_multiple_of(BATCH_ALIGNMENT);

        let mut is_file_new = false;
        let head = match self.head.take() {
            Some(head)
                if head.end.offset < head.get_limit(engine)
                    && !head.should_yield_to_pool(engine, length)
                    && engine.damage.is_log_segment_writable(head.end.segment) =>
            {
                head
            }
            full_head => {
                let (segment, file, is_recycled) = engine.pool.open_next_segment()?;
                is_file_new = !is_recycled;
                if full_head.as_ref().is_some_and(|head| head.needs_preallocation(engine)) {
                    engine.is_preallocation_requested.store(true, Ordering::Relaxed);
                    engine.reclamation_signal.notify_thread();
                }
                let direct_file = match full_head {
                    Some(head) if head.is_saturated(engine) => {
                        engine.directory.open_direct_file(&get_segment_name(segment))?
                    }
                    _ => None,
                };
                let file = match direct_file {
                    Some(file) => SegmentFile::from_direct_file(file, engine.write_buffers.clone()),
                    None => SegmentFile::from_cached_file(file),
                };
                HeadSegment::new(segment, file)?
            }
        };
        let head = self.head.insert(head);

        self.counter += 1;
        let header = BatchHeader {
            counter: self.counter,
            durable_counter: engine.destager.get_disk_counter(),
            length,
            allocated_bytes: head.compute_allocation(length),
            operations_length: encoded_operations.len() as u64,
            operations_checksum: compute_checksum(&encoded_operations),
        };
        let (batch, blobs) = Batch::locate_blobs(header, self.nonce, head.end, operations);
        let encoded_header = header.encode(self.nonce, head.end);
        let tables = contents.iter().zip(blobs).map(|(data, blob)| data.encode_checksums(blob.tag));
        let tables = tables.collect::<io::Result<Vec<_>>>()?;
        let mut slices = vec![IoSlice::new(&encoded_header), IoSlice::new(&encoded_operations)];
        for (table, data) in tables.iter().zip(&contents) {
            slices.extend([IoSlice::new(table), IoSlice::new(&data.bytes)]);
        }
        let previous_checksum = head.checksum;
        if engine.flash.device.is_some() {
            let padding = list_zeros(length - slices.iter().map(|slice| slice.len() as u64).sum::<u64>());
            let padded_slices = slices.iter().chain(&padding);
            head.checksum = padded_slices.fold(previous_checksum, |sum, slice| extend_checksum(sum, slice));
        }
        head.append_slices(engine, slices)?;
        head.large_blob_count +=
            contents.iter().filter(|data| data.bytes.len() >= MIN_LARGE_BLOB_BYTES).count() as u64;
        Ok(WrittenBatch {
            batch,
            file: head.file.clone(),
            is_append: head.end.offset > head.recycled_length.max(head.zeros_end),
            is_file_new,
            segment_checksums: (previous_checksum, head.checksum),
        })
    }
}
