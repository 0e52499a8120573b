//! How much of each segment is live, and who wrote its blobs.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stripefs_layout::ReplicaId;

use crate::disk::log::batch::{BATCH_ALIGNMENT, BatchHeader};
use crate::disk::log::blob::Blob;

/// The occupancy of a segment without garbage.
pub const FULL_OCCUPANCY: u64 = 1024;
/// Compacting a fuller segment would copy more than 31 bytes for each byte that it releases.
pub const MAX_RECLAIMABLE_OCCUPANCY: u64 = FULL_OCCUPANCY - FULL_OCCUPANCY / 32;
/// An upper bound of the size of one relocation in the log, without its data.
const BLOB_OVERHEAD_BYTES: i64 = 64;
/// The padding of the groups of one compaction that are not full.
const MAX_PADDING_BYTES: i64 = 3 * BATCH_ALIGNMENT as i64;

/// The occupancy, `last_write` and number of a segment.
pub type OccupancyKey = (u64, u64, u64);

/// The usage of one segment, or a change of it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct SegmentUsage {
    pub file_bytes: i64,
    /// File data that a run or a tail entry refers to.
    pub live_bytes: i64,
    /// All file data that was written.
    data_bytes: i64,
    blob_count: i64,
    /// The padding of a copy segment, which another copy may have too.
    padding_bytes: i64,
    /// The head of the log when the segment was last written.
    last_write: u64,
}

impl SegmentUsage {
    pub fn add_usage(self, change: &Self) -> Self {
        Self {
            file_bytes: self.file_bytes + change.file_bytes,
            live_bytes: self.live_bytes + change.live_bytes,
            data_bytes: self.data_bytes + change.data_bytes,
            blob_count: self.blob_count + change.blob_count,
            padding_bytes: self.padding_bytes + change.padding_bytes,
            last_write: self.last_write.max(change.last_write),
        }
    }

    pub fn get_occupancy_key(&self, segment: u64) -> OccupancyKey {
        (self.compute_occupancy(), self.last_write, segment)
    }

    /// Estimates how much compaction would write. It must include checksums, operations and padding:
    /// otherwise the copy looks reclaimable again, and compaction never ends.
    pub fn estimate_copy_bytes(&self) -> i64 {
        if self.live_bytes == 0 {
            return 0;
        }
        let live_blob_count = self.blob_count * self.live_bytes / self.data_bytes.max(1);
        let overhead_bytes = self.live_bytes / 256
            + live_blob_count * BLOB_OVERHEAD_BYTES
            + self.padding_bytes.clamp(BATCH_ALIGNMENT as i64, MAX_PADDING_BYTES);
        (self.live_bytes + overhead_bytes).min(self.file_bytes)
    }

    /// Returns a value up to [`FULL_OCCUPANCY`], which is zero only if nothing is live.
    pub fn compute_occupancy(&self) -> u64 {
        (self.estimate_copy_bytes() as u64 * FULL_OCCUPANCY).div_ceil(self.file_bytes.max(1) as u64)
    }

    /// Returns the space that reclamation would release.
    pub fn compute_garbage_bytes(&self) -> i64 {
        let is_reclaimable = self.compute_occupancy() <= MAX_RECLAIMABLE_OCCUPANCY;
        if is_reclaimable { self.file_bytes - self.estimate_copy_bytes() } else { 0 }
    }
}

/// Tells compaction where to look for references to a blob, so that it never parses a segment.
#[derive(Serialize, Deserialize)]
pub struct BlobOwner {
    pub blob_offset: u64,
    pub replica: ReplicaId,
    /// The file offset of the blob's first byte.
    pub origin: u64,
    pub length: u64,
}

#[derive(Default)]
pub struct SegmentChange {
    pub usage: SegmentUsage,
    pub owners: Vec<BlobOwner>,
}

#[derive(Default)]
pub struct UsageChanges {
    pub segments: BTreeMap<u64, SegmentChange>,
    /// The bytes that have become garbage. It includes deleted replicas, which `segments` does not yet.
    pub released_bytes: i64,
}

impl UsageChanges {
    /// A new batch is garbage, except for the bytes that are then retained.
    pub fn record_batch(&mut self, segment: u64, header: &BatchHeader) {
        self.record_allocation(segment, segment, header.allocated_bytes, 0);
        self.released_bytes += header.length as i64;
    }

    pub fn record_allocation(
        &mut self,
        segment: u64,
        log_head: u64,
        allocated_bytes: u64,
        padding_bytes: u64,
    ) {
        let usage = &mut self.segments.entry(segment).or_default().usage;
        usage.file_bytes += allocated_bytes as i64;
        usage.padding_bytes += padding_bytes as i64;
        usage.last_write = log_head;
    }

    pub fn record_holes(&mut self, segment: u64, length: i64) {
        self.segments.entry(segment).or_default().usage.file_bytes -= length;
        self.released_bytes -= length;
    }

    pub fn record_blob(&mut self, replica: ReplicaId, origin: u64, blob: &Blob) {
        if blob.length > 0 {
            let change = self.segments.entry(blob.position.segment).or_default();
            change.usage.data_bytes += blob.length as i64;
            change.usage.blob_count += 1;
            change.owners.push(BlobOwner {
                blob_offset: blob.position.offset,
                replica,
                origin,
                length: blob.length,
            });
        }
    }

    pub fn retain_bytes(&mut self, blob: &Blob, length: u64) {
        self.add_live_bytes(blob, length as i64);
    }

    pub fn release_bytes(&mut self, blob: &Blob, length: u64) {
        self.add_live_bytes(blob, -(length as i64));
    }

    fn add_live_bytes(&mut self, blob: &Blob, difference: i64) {
        // An empty blob does not keep its segment, which may be gone.
        if difference != 0 {
            self.segments.entry(blob.position.segment).or_default().usage.live_bytes += difference;
            self.released_bytes -= difference;
        }
    }
}
