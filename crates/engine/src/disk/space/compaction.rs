//! Copies the live data of a segment to the head of the log.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::mpsc::{self, Receiver};
use std::{io, mem};

use super::usage::BlobOwner;
use crate::disk::Engine;
use crate::disk::log::batch::Operation;
use crate::disk::log::blob::{Blob, BlobReader};
use crate::disk::log::pipeline::{MAX_BATCH_BYTES, MAX_BATCH_OPERATION_COUNT, QueuedOperation};
use crate::disk::log::segments::LogPosition;
use crate::{Completion, StoreError};

/// Bounds the memory of compaction, and the delay that it adds to other changes.
const MAX_PENDING_GROUP_COUNT: usize = 8;

/// Returns a completion, and the channel to which it sends its result.
pub fn create_completion() -> (Completion, Receiver<Result<(), StoreError>>) {
    let (sender, receiver) = mpsc::channel();
    // The receiver is gone if only a later completion is awaited.
    (Box::new(move |result| drop(sender.send(result))), receiver)
}

impl Engine {
    /// Waits for a completion from [`create_completion`], and so for all earlier operations.
    pub fn wait_for_completion(&self, receiver: &Receiver<Result<(), StoreError>>) -> io::Result<()> {
        let _ = receiver.recv().map_err(io::Error::other)?;
        self.check_health().map_err(io::Error::other)
    }

    /// Returns the live parts of a blob, as offsets within it.
    fn find_live_ranges(
        &self,
        position: LogPosition,
        owner: &BlobOwner,
    ) -> io::Result<Vec<(Blob, Range<u64>)>> {
        let slot = self.cache.get_slot(owner.replica);
        let mut slot = slot.lock();
        let Some(replica) = slot.load_replica(&self.index, owner.replica)? else { return Ok(Vec::new()) };
        if let Some(blob) = replica.find_tail_blob(position) {
            return Ok(vec![(blob, 0..blob.length)]);
        }
        let range = owner.origin..owner.origin.saturating_add(owner.length);
        let snapshot = replica.snapshot_runs(&self.index.get_snapshot(), range, usize::MAX);
        drop(slot);
        let mut ranges = Vec::new();
        for run in snapshot.iterate_runs()? {
            let run = run?;
            if let Some(blob) = run.data.filter(|blob| blob.position == position) {
                ranges.push((blob, run.range.start - run.origin..run.range.end - run.origin));
            }
        }
        Ok(ranges)
    }

    /// After this and a checkpoint, nothing refers to `segment`.
    pub fn relocate_segment(&self, segment: u64) -> io::Result<()> {
        let mut reader = BlobReader::new(&*self.directory, &self.page_cache);
        let (mut group, mut group_bytes, mut receivers) = (Vec::new(), 0, VecDeque::new());
        for owner in self.index.get_snapshot().list_blob_owners(segment)? {
            let source = LogPosition { segment, offset: owner.blob_offset };
            for (blob, range) in self.find_live_ranges(source, &owner)? {
                let (start, data) = reader.copy_range(&blob, range)?;
                let data_bytes = data.bytes.len() as u64;
                let operation = Operation::Relocate { source, origin: owner.origin + start, data };
                group.push(QueuedOperation {
                    replica: owner.replica,
                    operation,
                    data_bytes,
                    completion: Box::new(drop),
                });
                group_bytes += data_bytes;
                if group_bytes >= MAX_BATCH_BYTES || group.len() >= MAX_BATCH_OPERATION_COUNT {
                    receivers.extend(self.submit_group(mem::take(&mut group)));
                    group_bytes = 0;
                }
                if receivers.len() > MAX_PENDING_GROUP_COUNT {
                    receivers.pop_front().map_or(Ok(()), |receiver| self.wait_for_completion(&receiver))?;
                }
            }
        }
        receivers.extend(self.submit_group(group));
        receivers.back().map_or(Ok(()), |receiver| self.wait_for_completion(receiver))
    }

    fn submit_group(&self, mut group: Vec<QueuedOperation>) -> Option<Receiver<Result<(), StoreError>>> {
        let (completion, receiver) = create_completion();
        group.last_mut()?.completion = completion;
        self.pipeline.submit_relocations(group);
        Some(receiver)
    }
}
