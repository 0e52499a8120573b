//! Copies the live data of a segment to a copy segment, and then logs its new location.
//!
//! Data that survives compaction is seldom overwritten, so it does not return to the log, where it would be
//! copied again with every segment of short-lived data.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::ops::Range;
use std::sync::mpsc::{self, Receiver};

use stripefs_layout::ReplicaId;

use super::usage::BlobOwner;
use crate::disk::Engine;
use crate::disk::log::batch::{Operation, Operations};
use crate::disk::log::blob::{Blob, BlobData, BlobReader, compute_blob_size};
use crate::disk::log::pipeline::MAX_BATCH_OPERATION_COUNT;
use crate::disk::log::segment_file::SegmentFile;
use crate::disk::log::segments::LogPosition;
use crate::disk::log::writer::HeadSegment;
use crate::{Completion, StoreError};

/// Bounds the flushed groups that are not logged yet, and so the copy segments that a crash can leave unused.
pub const MAX_PENDING_GROUP_COUNT: usize = 8;
/// The data that one flush covers.
const MAX_GROUP_BYTES: u64 = 8 << 20;

/// Returns a completion, and the channel to which it sends its result.
pub fn create_completion() -> (Completion, Receiver<Result<(), StoreError>>) {
    let (sender, receiver) = mpsc::channel();
    // The receiver is gone if only a later completion is awaited.
    (Box::new(move |result| drop(sender.send(result))), receiver)
}

/// The bytes `range` of `blob` are live. The blob starts at the file offset `origin`.
pub struct LivePart {
    pub replica: ReplicaId,
    origin: u64,
    blob: Blob,
    range: Range<u64>,
}

impl LivePart {
    pub fn get_length(&self) -> u64 {
        self.range.end - self.range.start
    }

    /// Returns where the whole blob is in its segment, with its checksums.
    pub fn get_blob_offsets(&self) -> Range<u64> {
        self.blob.position.offset..self.blob.position.offset + compute_blob_size(self.blob.length)
    }

    pub fn get_file_range(&self) -> Range<u64> {
        self.origin + self.range.start..self.origin + self.range.end
    }
}

/// Appends to the copy segments.
pub struct CopyWriter {
    next_segment: u64,
    head: Option<HeadSegment>,
}

impl CopyWriter {
    pub fn new(next_segment: u64) -> Self {
        Self { next_segment, head: None }
    }

    fn open_head(&mut self, engine: &Engine) -> io::Result<&mut HeadSegment> {
        let head = match self.head.take() {
            Some(head)
                if head.end.offset < head.get_limit(engine)
                    && engine.create_segment_reader().can_open_segment(head.end.segment) =>
            {
                head
            }
            full_head => {
                full_head.map_or(Ok(()), |head| head.file.evict_cache())?;
                let segment = self.next_segment;
                self.next_segment += 1;
                HeadSegment::new(
                    segment,
                    SegmentFile::from_cached_file(engine.pool.open_copy_segment(segment)?),
                )?
            }
        };
        Ok(self.head.insert(head))
    }

    /// Makes the first of `copies` durable, as many as fit one segment, and returns the operations to log.
    /// Each copy comes with its offset in the part's blob.
    fn write_copies(
        &mut self,
        engine: &Engine,
        copies: &mut VecDeque<(&LivePart, u64, BlobData)>,
    ) -> io::Result<Operations<BlobData>> {
        let head = self.open_head(engine)?;
        let (mut next, mut operations, mut contents) = (head.end, Vec::new(), Vec::new());
        while next.offset < head.get_limit(engine)
            && let Some((part, start, data)) = copies.pop_front()
        {
            let copy = Blob::new(engine.nonce, next, data.bytes.len() as u64);
            next = next.add_bytes(compute_blob_size(copy.length));
            let (source, origin) = (part.blob.position, part.origin + start);
            operations.push((part.replica, Operation::Relocate { source, origin, copy }));
            contents.push((data.encode_checksums(copy.tag)?, data.bytes));
        }
        let slices = contents.iter().flat_map(|(table, bytes)| [IoSlice::new(table), IoSlice::new(bytes)]);
        let allocated_bytes = head.append_slices(engine, slices.collect())?;
        head.file.flush_data()?;
        let padding_bytes = head.end.offset - next.offset;
        let advance = Operation::AdvanceCopies { end: head.end, allocated_bytes, padding_bytes };
        operations.push((ReplicaId::default(), advance));
        Ok(operations)
    }

    /// Ends the current copy segment, so that it can be reclaimed.
    pub fn seal_segment(&mut self, engine: &Engine) -> io::Result<()> {
        let end = LogPosition { segment: self.next_segment, offset: 0 };
        self.head = None;
        engine.space.lock().set_unwritten_bytes(end.segment, 0);
        let advance = Operation::AdvanceCopies { end, allocated_bytes: 0, padding_bytes: 0 };
        engine.wait_for_completion(&engine.pipeline.submit_maintenance(vec![(ReplicaId::default(), advance)]))
    }
}

fn split_into_groups(parts: &[LivePart], max_bytes: u64) -> Vec<&[LivePart]> {
    let (mut bytes, mut count) = (0, 0);
    let is_last_of_group = |part: &LivePart| {
        (bytes, count) = (bytes + part.get_length(), count + 1);
        let is_full = bytes >= max_bytes || count >= MAX_BATCH_OPERATION_COUNT;
        if is_full {
            (bytes, count) = (0, 0);
        }
        is_full
    };
    parts.split_inclusive(is_last_of_group).collect()
}

impl Engine {
    /// Waits for a completion from [`create_completion`], and so for all earlier operations.
    pub fn wait_for_completion(&self, receiver: &Receiver<Result<(), StoreError>>) -> io::Result<()> {
        let _ = receiver.recv().map_err(io::Error::other)?;
        self.check_health().map_err(io::Error::other)
    }

    pub fn find_live_parts(
        &self,
        segment: u64,
        owner: &BlobOwner,
        parts: &mut Vec<LivePart>,
    ) -> io::Result<()> {
        let position = LogPosition { segment, offset: owner.blob_offset };
        let create_part =
            |(blob, range)| LivePart { replica: owner.replica, origin: owner.origin, blob, range };
        let slot = self.cache.get_slot(owner.replica);
        let mut slot = slot.lock();
        let Some(replica) = slot.load_replica(&self.index, owner.replica)? else { return Ok(()) };
        if let Some(blob) = replica.find_tail_blob(position) {
            parts.push(create_part((blob, 0..blob.length)));
            return Ok(());
        }
        let range = owner.origin..owner.origin.saturating_add(owner.length);
        let snapshot = replica.snapshot_runs(&self.index.get_snapshot(), range, usize::MAX);
        drop(slot);
        for run in snapshot.iterate_runs()? {
            parts.extend(run?.get_data_part().filter(|(blob, _)| blob.position == position).map(create_part));
        }
        Ok(())
    }

    pub fn list_live_parts(&self, segment: u64) -> io::Result<Vec<LivePart>> {
        let mut parts = Vec::new();
        for owner in self.index.get_snapshot().list_blob_owners(segment)? {
            self.find_live_parts(segment, &owner, &mut parts)?;
        }
        Ok(parts)
    }

    /// After this and a checkpoint, no replica refers to `segment`. Passes the offset up to which the
    /// segment is copied to `report_progress`.
    ///
    /// Returns false if a read has failed. The segment then stays live, because a later read may succeed.
    pub fn relocate_segment(
        &self,
        writer: &mut CopyWriter,
        segment: u64,
        mut report_progress: impl FnMut(u64),
    ) -> io::Result<bool> {
        let parts = self.list_live_parts(segment)?;
        let groups = split_into_groups(&parts, MAX_GROUP_BYTES.min(self.limits.segment_bytes));
        let (mut reader, mut receivers) = (BlobReader(self.create_segment_reader()), VecDeque::new());
        let mut is_complete = true;
        'groups: for (index, group) in groups.iter().enumerate() {
            // The disk reads the small parts of the next group while this one is written.
            for group in groups.iter().take(index + 2).skip(if index == 0 { 0 } else { index + 1 }) {
                self.request_parts(&mut reader, group.iter().map(|part| (part.blob, part.range.clone())));
            }
            let mut copies = VecDeque::with_capacity(group.len());
            for part in *group {
                let copy = reader.copy_range(&part.blob, part.range.clone());
                let Some((start, data)) = copy.ok().filter(|_| !reader.0.has_failed_read) else {
                    tracing::warn!(segment, replica = %part.replica, "compaction skips an unreadable segment");
                    is_complete = false;
                    break 'groups;
                };
                if !data.corrupt_blocks.is_empty() {
                    tracing::warn!(segment, replica = %part.replica, "compaction has found corrupt blocks");
                    self.damage.record_damaged_range(part.replica, part.get_file_range());
                }
                copies.push_back((part, start, data));
            }
            while !copies.is_empty() {
                if receivers.len() >= MAX_PENDING_GROUP_COUNT {
                    receivers.pop_front().map_or(Ok(()), |receiver| self.wait_for_completion(&receiver))?;
                }
                receivers
                    .push_back(self.pipeline.submit_maintenance(writer.write_copies(self, &mut copies)?));
            }
            group
                .last()
                .into_iter()
                .for_each(|part| report_progress(part.blob.position.offset + part.range.end));
        }
        receivers.back().map_or(Ok(()), |receiver| self.wait_for_completion(receiver))?;
        Ok(is_complete)
    }
}
