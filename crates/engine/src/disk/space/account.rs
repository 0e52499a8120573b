//! The space of the whole target.

use std::collections::BTreeMap;

use stripefs_protocol::metadata::TargetUsage;

use crate::disk::files::FileSystemUsage;
use crate::disk::log::segments::FIRST_COPY_SEGMENT;

/// The space that only deletion and compaction may use, in segments. It covers the segments that are
/// compacted but not yet freed, and the unwritten parts of both heads.
const RESERVED_SEGMENT_COUNT: i64 = 8;
/// No compaction starts while this much waits for a checkpoint.
const MAX_COPIED_SEGMENT_COUNT: i64 = 2;
/// The part of the reserve that the pool leaves to the two heads, which grow unless they were recycled.
const HEAD_GROWTH_SEGMENT_COUNT: i64 = 3;
/// The pool also leaves room for the index to double, which takes several segments of a small target.
const MAX_INDEX_GROWTH_BYTES: i64 = 4 << 20;
/// Compaction takes any reclaimable segment while less than this can be written.
const LOW_SEGMENT_COUNT: i64 = 3;
/// A target with less space prepares no segment, and leaves the space to the log and to compaction.
const MIN_SPARE_SPACE_SEGMENT_COUNT: i64 = 16;
/// A backup must store the writes that are in flight when it becomes full, so they need a wide margin.
const MAX_FILE_SYSTEM_RESERVE_BYTES: i64 = 2 << 30;
/// Holds the write window of one primary above the floor. A small file system reserves a quarter of its size instead.
const MIN_FILE_SYSTEM_RESERVE_BYTES: i64 = 96 << 20;
/// No file data takes the last part of the reserve, the floor. It covers the copy of one segment, or on a small file
/// system the growth of the index.
const FLOOR_SEGMENT_COUNT: i64 = 2;
const MIN_FLOOR_DIVISOR: i64 = 16;
const MAX_RESERVED_FILE_BYTES: i64 = 8 << 20;

fn clamp_to_signed(bytes: u64) -> i64 {
    bytes.min(1 << 62) as i64
}

/// Sizes are signed, because writes in flight can exceed a limit and estimates are corrected later.
#[derive(Debug, Default)]
pub struct SpaceAccount {
    limit_bytes: i64,
    segment_bytes: i64,
    file_system_bytes: i64,
    file_system_free_bytes: i64,
    pub log_bytes: i64,
    pub index_bytes: i64,
    pub pool_bytes: i64,
    /// For each segment that is not freed yet, the bytes that compaction has passed.
    pub copied_bytes: BTreeMap<u64, i64>,
    /// The rest of the recycled head of the log, and that of the copies.
    unwritten_bytes: [i64; 2],
    /// The part of `log_bytes` that reclamation can release. It is an estimate between checkpoints.
    pub garbage_bytes: i64,
    /// The file data of the last change that asked for admission. It can exceed `LOW_SEGMENT_COUNT` segments.
    requested_bytes: i64,
    /// What was allocated since the free space fell below the floor.
    overdraft_bytes: i64,
    /// Reclamation has found nothing to release, and no data has become garbage since.
    pub is_reclamation_exhausted: bool,
    pub stored_bytes: u64,
    pub replica_count: u64,
}

impl SpaceAccount {
    pub fn new(capacity_bytes: Option<u64>, segment_bytes: u64) -> Self {
        Self {
            limit_bytes: clamp_to_signed(capacity_bytes.unwrap_or(u64::MAX)),
            segment_bytes: segment_bytes as i64,
            ..Self::default()
        }
    }

    pub fn update_file_system(&mut self, usage: FileSystemUsage) {
        self.file_system_bytes = clamp_to_signed(usage.total_bytes);
        self.file_system_free_bytes = clamp_to_signed(usage.free_bytes);
    }

    /// `recycled_bytes` is the part of `allocated_bytes` that came from the pool.
    pub fn record_allocation(&mut self, allocated_bytes: u64, recycled_bytes: u64) {
        self.log_bytes += allocated_bytes as i64;
        self.pool_bytes -= recycled_bytes as i64;
        self.file_system_free_bytes -= (allocated_bytes - recycled_bytes) as i64;
        let is_below_floor = self.get_file_system_free_bytes() < self.get_floor_bytes();
        self.overdraft_bytes = if is_below_floor { self.overdraft_bytes + allocated_bytes as i64 } else { 0 };
    }

    pub fn get_unwritten_bytes(&self, head: u64) -> i64 {
        self.unwritten_bytes[usize::from(head >= FIRST_COPY_SEGMENT)]
    }

    pub fn set_unwritten_bytes(&mut self, head: u64, bytes: u64) {
        self.unwritten_bytes[usize::from(head >= FIRST_COPY_SEGMENT)] = bytes as i64;
    }

    pub fn record_release(&mut self, released_bytes: i64) {
        self.garbage_bytes += released_bytes;
        self.is_reclamation_exhausted &= released_bytes <= 0;
    }

    /// Ignores the limit, because a target that exceeds it must compact to get below it.
    pub fn get_file_system_free_bytes(&self) -> i64 {
        self.file_system_free_bytes + self.pool_bytes
    }

    fn get_file_system_margin(&self) -> i64 {
        (self.file_system_bytes / 32)
            .clamp(MIN_FILE_SYSTEM_RESERVE_BYTES, MAX_FILE_SYSTEM_RESERVE_BYTES)
            .min(self.file_system_bytes / 4)
    }

    pub fn has_space_above_margin(&self, bytes: u64) -> bool {
        self.file_system_free_bytes - self.get_file_system_margin() >= clamp_to_signed(bytes)
    }

    fn get_floor_bytes(&self) -> i64 {
        (FLOOR_SEGMENT_COUNT * self.segment_bytes).max(self.get_file_system_margin() / MIN_FLOOR_DIVISOR)
    }

    pub fn has_space_above_floor(&self, bytes: u64) -> bool {
        self.file_system_free_bytes - self.get_floor_bytes() >= clamp_to_signed(bytes)
    }

    /// Returns whether `data_bytes` of file data leave deletions and compaction the space that they need. Another program
    /// can take that at once, so the small writes that are in flight then may use half of the reserved file.
    pub fn can_store_data(&mut self, data_bytes: u64) -> bool {
        self.requested_bytes = clamp_to_signed(data_bytes);
        let free_bytes = self.get_file_system_free_bytes() + self.get_unwritten_bytes(0);
        free_bytes - self.requested_bytes >= self.get_floor_bytes()
            || self.overdraft_bytes + self.requested_bytes <= self.get_reserved_file_bytes() / 2
    }

    /// Returns the length of each of the two reserved files.
    pub fn get_reserved_file_bytes(&self) -> i64 {
        self.segment_bytes.min(MAX_RESERVED_FILE_BYTES)
    }

    /// Returns how much the log can grow before it reaches the reserve.
    pub fn get_unreserved_bytes(&self) -> i64 {
        let margin_bytes = self.get_file_system_margin();
        let reserve_bytes = RESERVED_SEGMENT_COUNT * self.segment_bytes;
        let below_limit = self.limit_bytes - self.log_bytes - self.index_bytes - reserve_bytes;
        below_limit.min(self.get_file_system_free_bytes() - reserve_bytes.max(margin_bytes))
    }

    /// Returns how much new data may be written. Compaction raises it with every group that it copies, long
    /// before it frees a segment, so writes follow its pace and do not stop for whole segments.
    fn get_writable_bytes(&self) -> i64 {
        self.get_unreserved_bytes() + self.copied_bytes.values().chain(&self.unwritten_bytes).sum::<i64>()
    }

    pub fn can_start_compaction(&self) -> bool {
        self.copied_bytes.values().sum::<i64>() < MAX_COPIED_SEGMENT_COUNT * self.segment_bytes
    }

    pub fn has_space_for_pool(&self) -> bool {
        let used_bytes = self.log_bytes + self.index_bytes + self.pool_bytes + self.get_reserved_file_bytes();
        let growth_bytes =
            HEAD_GROWTH_SEGMENT_COUNT * self.segment_bytes + self.index_bytes.min(MAX_INDEX_GROWTH_BYTES);
        growth_bytes <= self.file_system_free_bytes.min(self.limit_bytes - used_bytes)
    }

    pub fn has_space_for_spare(&self) -> bool {
        self.has_space_for_pool()
            && self.get_unreserved_bytes() >= MIN_SPARE_SPACE_SEGMENT_COUNT * self.segment_bytes
    }

    /// Returns how much the log can write before it must allocate.
    pub fn get_overwritable_bytes(&self) -> u64 {
        (self.pool_bytes + self.get_unwritten_bytes(0)).max(0) as u64
    }

    /// Returns whether the target's files are nearly all that its file system holds, so that no other program needs the
    /// space of its dead segments.
    pub fn owns_file_system(&self) -> bool {
        let used_bytes = self.file_system_bytes - self.file_system_free_bytes;
        // The file system's metadata and its blocks for root count as used.
        used_bytes - (self.log_bytes + self.index_bytes + self.pool_bytes) <= self.file_system_bytes / 12
    }

    /// True whenever a change waits for space, because only then does reclamation run until it is exhausted.
    pub fn is_low(&self) -> bool {
        self.get_writable_bytes() < self.requested_bytes.max(LOW_SEGMENT_COUNT * self.segment_bytes)
    }

    /// Returns whether `data_bytes` of new data may be written, or must wait until reclamation has released space.
    pub fn admit_data(&mut self, data_bytes: u64) -> bool {
        self.requested_bytes = clamp_to_signed(data_bytes);
        self.get_writable_bytes() >= self.requested_bytes
            || self.garbage_bytes <= 0
            || self.is_reclamation_exhausted
    }

    /// Garbage counts as available, because writes wait for its reclamation.
    pub fn get_usage(&self, queued_bytes: u64) -> TargetUsage {
        let available_bytes = self.get_unreserved_bytes() + self.garbage_bytes.max(0) - queued_bytes as i64;
        TargetUsage {
            capacity_bytes: self.limit_bytes.min(self.file_system_bytes) as u64,
            available_bytes: available_bytes.max(0) as u64,
            stored_bytes: self.stored_bytes,
            replica_count: self.replica_count,
        }
    }
}

#[cfg(test)]
mod tests {
    use stripefs_layout::MIB;

    use super::*;

    #[test]
    fn a_small_file_system_stores_a_write_window_after_it_is_full() {
        let mut space = SpaceAccount::new(None, 320 * MIB / 256);
        space.update_file_system(FileSystemUsage { total_bytes: 320 * MIB, free_bytes: 320 * MIB });
        space.record_allocation(space.get_usage(0).available_bytes, 0);
        assert!(space.can_store_data(64 * MIB));
        space.record_allocation(72 * MIB, 0);
        assert!(!space.can_store_data(4 * MIB));
    }
}
