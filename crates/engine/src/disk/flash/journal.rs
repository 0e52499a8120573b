//! The circular file on flash that holds copies of the log's newest bytes, and its replay.
//!
//! A record is a header block and the bytes of one range of a segment. Under one nonce, each position of the log is written
//! once. So a record is never older than what it replaces, a replay may repeat it, and the file needs no start pointer.

use std::collections::BTreeSet;
use std::io::{self, IoSlice};
use std::sync::Arc;

use stripefs_protocol::compute_checksum;

use crate::disk::OpenError;
use crate::disk::damage::is_transient_error;
use crate::disk::files::{Directory, File};
use crate::disk::index::Checkpoint;
use crate::disk::log::batch::BATCH_ALIGNMENT;
use crate::disk::log::checksums::extend_checksum;
use crate::disk::log::recovery::{flush_recovered_file, has_batch};
use crate::disk::log::segments::{LogPosition, get_segment_name};

/// As in the log, no two records share a sector.
const BLOCK_BYTES: u64 = BATCH_ALIGNMENT;
const MAX_RECORD_BYTES: u64 = 1 << 20;
const HEADER_BYTES: usize = 56;

/// Consecutive batches of one segment.
pub struct LogRange {
    pub start: LogPosition,
    pub length: u64,
    /// See [`crate::disk::log::writer::WrittenBatch::segment_checksums`].
    pub segment_checksums: (u32, u32),
}

struct RecordHeader {
    position: LogPosition,
    length: u64,
    checksum: u32,
    /// The disk had flushed the batches up to this one.
    disk_counter: u64,
}

impl RecordHeader {
    /// File data cannot imitate a header, because no client knows `nonce`. Its complement differs from a batch's header.
    fn encode(&self, nonce: u64) -> Vec<u8> {
        let Self { position, length, checksum, disk_counter } = *self;
        let words = [!nonce, position.segment, position.offset, length, checksum.into(), disk_counter];
        let mut bytes = words.map(u64::to_le_bytes).as_flattened().to_vec();
        bytes.extend(u64::from(compute_checksum(&bytes)).to_le_bytes());
        bytes
    }

    fn decode(bytes: &[u8], nonce: u64) -> Option<Self> {
        let get_word = |index: usize| u64::from_le_bytes(bytes.as_chunks().0[index]);
        let position = LogPosition { segment: get_word(1), offset: get_word(2) };
        let header =
            Self { position, length: get_word(3), checksum: get_word(4) as u32, disk_counter: get_word(5) };
        (header.encode(nonce) == bytes).then_some(header)
    }
}

pub struct Journal {
    file: Arc<dyn File>,
    nonce: u64,
    pub capacity_bytes: u64,
    /// All bytes that were ever appended, with headers and padding.
    pub appended_bytes: u64,
    buffer: Vec<u8>,
}

impl Journal {
    /// Writes the whole of `file`, so that no append changes the file system's metadata.
    pub fn format_file(file: Arc<dyn File>, nonce: u64, max_bytes: u64) -> io::Result<Self> {
        let capacity_bytes = max_bytes - max_bytes % BLOCK_BYTES;
        let zeros = vec![0; MAX_RECORD_BYTES as usize];
        file.set_length(capacity_bytes)?;
        for offset in (0..capacity_bytes).step_by(zeros.len()) {
            file.write_bytes(offset, &zeros[..MAX_RECORD_BYTES.min(capacity_bytes - offset) as usize])?;
        }
        file.flush_data()?;
        Ok(Self { file, nonce, capacity_bytes, appended_bytes: 0, buffer: Vec::new() })
    }

    /// Returns the most space that `ranges` take. The end of the file costs one header or one unused block.
    pub fn compute_required_bytes<'a>(ranges: impl Iterator<Item = &'a LogRange>) -> u64 {
        let sizes = ranges.map(|range| range.length + range.length.div_ceil(MAX_RECORD_BYTES) * BLOCK_BYTES);
        sizes.sum::<u64>() + BLOCK_BYTES
    }

    /// The caller has checked that this overwrites only records which the disk has. `read_segment` is like [`File::read_into`].
    ///
    /// Fails if it returns other bytes than the log has written, as after a failed write-back and an eviction.
    pub fn append_range(
        &mut self,
        range: &LogRange,
        disk_counter: u64,
        read_segment: impl Fn(u64, usize, &mut Vec<u8>) -> io::Result<()>,
    ) -> io::Result<()> {
        let (mut position, end_offset) = (range.start, range.start.offset + range.length);
        let (mut segment_checksum, expected_checksum) = range.segment_checksums;
        while position.offset < end_offset {
            let offset = self.appended_bytes % self.capacity_bytes;
            let length = (end_offset - position.offset)
                .min(MAX_RECORD_BYTES)
                .min(self.capacity_bytes - offset - BLOCK_BYTES);
            if length > 0 {
                self.buffer.clear();
                read_segment(position.offset, length as usize, &mut self.buffer)?;
                segment_checksum = extend_checksum(segment_checksum, &self.buffer);
                let checksum = compute_checksum(&self.buffer);
                let mut header = RecordHeader { position, length, checksum, disk_counter }.encode(self.nonce);
                header.resize(BLOCK_BYTES as usize, 0);
                self.file.write_slices(offset, &mut [IoSlice::new(&header), IoSlice::new(&self.buffer)])?;
            }
            self.appended_bytes += BLOCK_BYTES + length;
            position = position.add_bytes(length);
        }
        if segment_checksum != expected_checksum {
            let (name, offsets) = (get_segment_name(position.segment), range.start.offset..end_offset);
            return Err(io::Error::other(format!("the page cache has lost the bytes {offsets:?} of {name}")));
        }
        Ok(())
    }

    pub fn flush_records(&self) -> io::Result<()> {
        self.file.flush_data()
    }
}

/// Durably writes all intact records after `checkpoint` to their segments in `disk`, and returns their bytes.
///
/// Fails and writes nothing if `disk` is an older copy. It lacks what bypassed the journal or has left it, so the
/// records would follow a gap, or refer to copy segments that it does not have.
pub fn replay_journal(
    file: &dyn File,
    disk: &dyn Directory,
    checkpoint: &Checkpoint,
) -> Result<u64, OpenError> {
    // An unreadable record counts as a corrupt one, so the start is refused only if the log needs it.
    let read_journal = |offset, length| match file.read_bytes(offset, length) {
        Err(error) if is_transient_error(&error) => Err(OpenError::MissingFlash(error)),
        result => Ok(result.ok()),
    };
    let file_length = file.get_length().map_err(OpenError::MissingFlash)?;
    let mut records = Vec::new();
    for offset in (BLOCK_BYTES..file_length).step_by(BLOCK_BYTES as usize) {
        let bytes = read_journal(offset - BLOCK_BYTES, HEADER_BYTES)?;
        let header = bytes.and_then(|bytes| RecordHeader::decode(&bytes, checkpoint.nonce));
        records.extend(header.map(|header| (offset, header)));
    }
    let disk_counter = records.iter().map(|(_, header)| header.disk_counter).max().unwrap_or_default();
    if !has_batch(disk, checkpoint, disk_counter)? {
        let message =
            format!("the disk is an older copy: it lacks batch {disk_counter}, which it had flushed");
        return Err(OpenError::MissingFlash(io::Error::other(message)));
    }

    let (mut replayed_bytes, mut segments) = (0, BTreeSet::new());
    // Segments before the checkpoint's may have been deleted, or renamed for reuse.
    let is_needed = |header: &RecordHeader| {
        let end = header.position.add_bytes(header.length);
        (end.segment, end.offset) > (checkpoint.position.segment, checkpoint.position.offset)
    };
    for (offset, header) in records.into_iter().filter(|(_, header)| is_needed(header)) {
        let bytes = read_journal(offset, header.length as usize)?;
        // Otherwise the record is torn, or partly overwritten by a later one.
        if let Some(bytes) = bytes.filter(|bytes| compute_checksum(bytes) == header.checksum) {
            let segment_file = disk.create_file(&get_segment_name(header.position.segment))?;
            if segments.insert(header.position.segment) {
                flush_recovered_file(&*segment_file)?;
            }
            segment_file.write_bytes(header.position.offset, &bytes)?;
            replayed_bytes += header.length;
        }
    }
    for segment in segments {
        disk.create_file(&get_segment_name(segment))?.flush_data()?;
    }
    disk.flush_names()?;
    Ok(replayed_bytes)
}
