//! Reads the log after the last checkpoint, and tells a torn tail from corruption.
//!
//! A batch is known to be flushed if the watermark or a later header says so. Such a batch must have intact
//! operations, and its data is verified only when it is read. Any other batch is verified whole, and the
//! first one that fails ends the log.

use std::io;
use std::sync::Arc;

use stripefs_protocol::compute_checksum;

use super::batch::{BATCH_ALIGNMENT, Batch, BatchHeader, HEADER_BYTES, WATERMARK_NAME, read_watermark};
use super::blob::{BLOCK_BYTES, Blob, BlobReader, compute_blob_size};
use super::pipeline::MAX_WRITTEN_BATCH_COUNT;
use super::segment_reader::SegmentReader;
use super::segments::{LogPosition, MAX_POOL_SIZE, get_segment_name};
use crate::disk::OpenError;
use crate::disk::damage::{DamageLog, is_transient_error, read_probe_sectors};
use crate::disk::files::{Directory, File};
use crate::disk::flash::MAX_UNDESTAGED_SEGMENT_COUNT;
use crate::disk::index::Checkpoint;
use crate::disk::space::compaction::MAX_PENDING_GROUP_COUNT;
use crate::disk::space::preallocation::SPARE_SEGMENT_NAME;

/// The most segment files that can exist after the last flushed one.
const MAX_LATER_SEGMENT_COUNT: usize =
    MAX_UNDESTAGED_SEGMENT_COUNT + 2 * MAX_WRITTEN_BATCH_COUNT + 1 + MAX_POOL_SIZE as usize;
const SCAN_CHUNK_BYTES: u64 = 1 << 20;

/// Makes what recovery reads from `file` durable. After a crash of the process the page cache can hold unflushed
/// data, and after a failed write-back even clean pages that never reached the disk.
pub fn flush_recovered_file(file: &dyn File) -> io::Result<()> {
    // The first flush reports a failed write-back that the last process did not see. The eviction drops those pages.
    file.flush_data().or_else(|_| file.flush_data())?;
    file.evict_cache()
}

/// An unreadable watermark counts as a corrupt one. It is deleted, because each write would have to read its page.
pub fn remove_unreadable_watermark(directory: &dyn Directory) -> io::Result<()> {
    let is_damaged = || read_watermark(directory, 0).is_err_and(|error| !is_transient_error(&error));
    if is_damaged() && read_probe_sectors(directory).is_ok() && is_damaged() {
        tracing::warn!("replacing an unreadable watermark");
        directory.remove_file(WATERMARK_NAME)?;
    }
    Ok(())
}

struct LogReader<'a> {
    directory: &'a dyn Directory,
    damage: &'a DamageLog,
    nonce: u64,
}

impl LogReader<'_> {
    fn open_segment(&self, segment: u64) -> io::Result<Option<Arc<dyn File>>> {
        self.directory.open_file(&get_segment_name(segment))
    }

    fn flush_segment(&self, segment: u64) -> io::Result<()> {
        self.open_segment(segment)?.map_or(Ok(()), |file| flush_recovered_file(&*file))
    }

    /// Returns `None` if the segment is missing or ends within the range. An unreadable page counts as a corrupt one,
    /// because it may be past the end of the log.
    fn read_bytes(&self, position: LogPosition, length: u64) -> io::Result<Option<Vec<u8>>> {
        match self.open_segment(position.segment)? {
            Some(file) if position.add_bytes(length).offset <= file.get_length()? => {
                let (offsets, mut bytes) = (position.offset..position.offset + length, Vec::new());
                let mut reader = SegmentReader::new(self.directory, self.damage, None);
                reader.read_into(position.segment, offsets, false, &mut bytes)?;
                Ok(Some(bytes))
            }
            _ => Ok(None),
        }
    }

    fn read_header(&self, position: LogPosition) -> io::Result<Option<BatchHeader>> {
        let bytes = self.read_bytes(position, HEADER_BYTES as u64)?;
        Ok(bytes.and_then(|bytes| BatchHeader::decode(&bytes, self.nonce, position)))
    }

    /// Returns the consecutive headers after `checkpoint`.
    fn read_headers(&self, checkpoint: &Checkpoint) -> io::Result<Vec<(LogPosition, BatchHeader)>> {
        let (mut position, mut headers) = (checkpoint.position, Vec::new());
        self.flush_segment(position.segment)?;
        loop {
            let counter = checkpoint.counter + headers.len() as u64 + 1;
            let mut header = self.read_header(position)?.filter(|header| header.counter == counter);
            if header.is_none() {
                position = position.get_next_segment();
                self.flush_segment(position.segment)?;
                header = self.read_header(position)?.filter(|header| header.counter == counter);
            }
            let Some(header) = header else { return Ok(headers) };
            headers.push((position, header));
            position = position.add_bytes(header.length);
        }
    }

    /// Returns the highest `durable_counter` of any header after `position`, also beyond invalid ones.
    fn scan_durable_counter(&self, mut position: LogPosition) -> io::Result<u64> {
        let (first_segment, mut counter) = (position.segment, 0);
        let mut reader = SegmentReader::new(self.directory, self.damage, None);
        while let Some(file) = self.open_segment(position.segment)? {
            let (length, previous_counter) = (file.get_length()?, counter);
            while position.offset < length {
                // A bad sector in file data, or in the unused rest of a segment, must not cost the target.
                let (offsets, mut chunk) =
                    (position.offset..length.min(position.offset + SCAN_CHUNK_BYTES), Vec::new());
                let is_direct = reader.choose_direct_read(position.segment, &offsets);
                reader.read_into(position.segment, offsets, is_direct, &mut chunk)?;
                for block in chunk.chunks(BATCH_ALIGNMENT as usize) {
                    let header = BatchHeader::decode(block, self.nonce, position);
                    counter = counter.max(header.map_or(0, |header| header.durable_counter));
                    position = position.add_bytes(BATCH_ALIGNMENT);
                }
            }
            if position.segment > first_segment && counter == previous_counter {
                break;
            }
            position = position.get_next_segment();
        }
        Ok(counter)
    }

    fn read_batch(
        &self,
        position: LogPosition,
        header: BatchHeader,
    ) -> Result<Option<(Batch, Vec<Blob>)>, OpenError> {
        let bytes = self.read_bytes(position.add_bytes(HEADER_BYTES as u64), header.operations_length)?;
        let Some(bytes) = bytes.filter(|bytes| compute_checksum(bytes) == header.operations_checksum) else {
            return Ok(None);
        };
        // An intact batch is not a torn one, so it must not end the log.
        let operations = postcard::from_bytes(&bytes).map_err(|error| {
            OpenError::Corrupt(format!("batch {} has an unknown encoding: {error}", header.counter))
        })?;
        Ok(Some(Batch::locate_blobs(header, self.nonce, position, operations)))
    }

    fn verify_blobs(&self, blobs: &[Blob]) -> io::Result<bool> {
        let (mut reader, mut buffer) =
            (BlobReader(SegmentReader::new(self.directory, self.damage, None)), Vec::new());
        for blob in blobs {
            buffer.clear();
            let end = blob.position.offset + compute_blob_size(blob.length);
            let is_truncated =
                reader.0.get_segment_length(blob.position.segment).is_some_and(|length| length < end);
            // An unreadable blob may be intact and acknowledged. If it is torn instead, it counts as corrupt later.
            if is_truncated
                || (!reader.read_blocks(blob, 0..blob.length.div_ceil(BLOCK_BYTES), &mut buffer)?.is_empty()
                    && !std::mem::take(&mut reader.0.has_failed_read))
            {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// Returns whether the log in `directory` has reached the batch `counter`. Verifies only headers.
pub fn has_batch(directory: &dyn Directory, checkpoint: &Checkpoint, counter: u64) -> io::Result<bool> {
    let reader = LogReader { directory, damage: &DamageLog::default(), nonce: checkpoint.nonce };
    Ok(checkpoint.counter.max(read_watermark(directory, checkpoint.nonce)?) >= counter
        || checkpoint.counter + reader.read_headers(checkpoint)?.len() as u64 >= counter)
}

/// The counters at the end of the log.
pub struct LogEnd {
    /// Of the last whole batch
    pub counter: u64,
    /// Of the last batch that the disk is known to have flushed
    pub durable_counter: u64,
}

/// Passes each whole batch after `checkpoint` to `apply_batch`.
pub fn replay_log(
    directory: &dyn Directory,
    damage: &DamageLog,
    checkpoint: &Checkpoint,
    mut apply_batch: impl FnMut(Batch) -> io::Result<()>,
) -> Result<LogEnd, OpenError> {
    let reader = LogReader { directory, damage, nonce: checkpoint.nonce };
    let headers = reader.read_headers(checkpoint)?;
    let scan_start = headers.last().map_or(checkpoint.position, |(position, _)| *position);
    let durable_counter =
        read_watermark(directory, checkpoint.nonce)?.max(reader.scan_durable_counter(scan_start)?);

    let (mut counter, mut end) = (checkpoint.counter, checkpoint.position);
    let last_counter = counter + headers.len() as u64;
    for (position, header) in headers {
        let Some((batch, blobs)) = reader.read_batch(position, header)? else { break };
        if header.counter > durable_counter && !reader.verify_blobs(&blobs)? {
            break;
        }
        (counter, end) = (header.counter, batch.get_end());
        apply_batch(batch)?;
    }
    if counter < durable_counter {
        return Err(OpenError::Corrupt(format!(
            "batch {} at or after offset {} of {} is unreadable, but the batches up to {durable_counter} were flushed",
            counter + 1,
            end.offset,
            get_segment_name(end.segment),
        )));
    }
    if counter < last_counter {
        tracing::warn!(
            first = counter + 1,
            last = last_counter,
            "dropped torn batches at the end of the log"
        );
    }
    Ok(LogEnd { counter, durable_counter: durable_counter.max(checkpoint.counter) })
}

/// Deletes the segments from the positions of `checkpoint` on. They have no row in the index, so nothing
/// else would reclaim them.
pub fn remove_unused_segments(directory: &dyn Directory, checkpoint: &Checkpoint) -> io::Result<()> {
    let log_segments = (checkpoint.position.segment..).take(MAX_LATER_SEGMENT_COUNT + 1);
    let copy_segments = (checkpoint.copy_position.segment..).take(MAX_PENDING_GROUP_COUNT + 1);
    for segment in log_segments.chain(copy_segments) {
        directory.remove_file(&get_segment_name(segment))?;
    }
    directory.remove_file(SPARE_SEGMENT_NAME)?;
    directory.flush_names()
}
