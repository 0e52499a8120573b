//! Releases the long dead ranges of a segment by punching holes, which copies nothing.
//!
//! Concurrent jobs put data of different lifetimes into each segment, and compaction would copy the long-lived part each
//! time that another part dies. See `journal/hole-punching.md`.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use stripefs_layout::subtract_ranges;

use super::compaction::LivePart;
use crate::disk::Engine;
use crate::disk::index::IndexSnapshot;
use crate::disk::log::batch::BATCH_ALIGNMENT;
use crate::disk::log::segments::get_segment_name;

/// Later segments reuse the holes, so their size becomes that of the disk's requests. This admits a fragment of 128 KiB.
pub const MIN_FLASH_HOLE_BYTES: u64 = 100 << 10;
/// Reusing a hole takes a seek for the write and one for a read. At an occupancy of 3/4, compaction transfers six times
/// the released bytes instead, which for this size takes longer on any hard disk.
pub const MIN_ROTATIONAL_HOLE_BYTES: u64 = 1 << 20;
/// The segments that share the two checkpoints of a round.
const MAX_ROUND_SEGMENT_COUNT: usize = 64;

struct HolePlan {
    segment: u64,
    /// With those that the file already has.
    holes: Vec<Range<u64>>,
    /// The file data outside `holes` that was found live.
    live_bytes: i64,
    remaining_bytes: i64,
}

/// Spares reclamation the repeated scans of segments whose garbage is scattered. A scan looks up each blob.
#[derive(Default)]
pub struct HoleSearch {
    /// By segment, its garbage when a scan last found too few holes.
    rejected_garbage_bytes: BTreeMap<u64, i64>,
    #[cfg(test)]
    pub scan_count: usize,
}

impl HoleSearch {
    /// The garbage must grow geometrically, so that a segment has few scans in its lifetime.
    fn is_scan_due(&self, segment: u64, garbage_bytes: i64) -> bool {
        self.rejected_garbage_bytes.get(&segment).is_none_or(|bytes| garbage_bytes > bytes + bytes / 2)
    }

    pub fn remove_segment(&mut self, segment: u64) {
        self.rejected_garbage_bytes.remove(&segment);
    }
}

impl Engine {
    /// Returns `None` unless holes release at least half of the segment's garbage.
    fn plan_holes(&self, index: &IndexSnapshot, segment: u64) -> io::Result<Option<HolePlan>> {
        let is_slow = self.prefers_overwrites() || self.scheduler.is_seek_bound();
        let min_bytes = if is_slow { MIN_ROTATIONAL_HOLE_BYTES } else { self.limits.min_hole_bytes };
        let usage = index.get_segment_usage(segment)?;
        let length = self.create_segment_reader().get_segment_length(segment);
        // A file that is too short is damaged.
        let Some(length) = length.filter(|length| *length as i64 >= usage.file_bytes) else {
            return Ok(None);
        };
        let parts = self.list_live_parts(segment)?;
        let align_inward = |gap: Range<u64>| {
            gap.start.next_multiple_of(BATCH_ALIGNMENT)..gap.end - gap.end % BATCH_ALIGNMENT
        };
        let gaps = subtract_ranges(0..length, parts.iter().map(LivePart::get_blob_offsets).collect());
        let holes: Vec<_> =
            gaps.into_iter().map(align_inward).filter(|hole| hole.start + min_bytes <= hole.end).collect();
        let remaining_bytes = (length - holes.iter().map(|hole| hole.end - hole.start).sum::<u64>()) as i64;
        let live_bytes = parts.iter().map(|part| part.get_length() as i64).sum();
        // Compaction retires a segment without live data.
        let is_useful =
            live_bytes > 0 && usage.file_bytes - remaining_bytes > usage.compute_garbage_bytes() / 2;
        Ok(is_useful.then_some(HolePlan { segment, holes, live_bytes, remaining_bytes }))
    }

    /// Punches those of the first `segments` that need no compaction, and returns whether that has released space.
    pub fn punch_segments(
        &self,
        search: &mut HoleSearch,
        segments: impl Iterator<Item = u64>,
    ) -> io::Result<bool> {
        let (index, mut plans) = (self.index.get_snapshot(), Vec::new());
        for (rank, segment) in segments.take(MAX_ROUND_SEGMENT_COUNT).enumerate() {
            let garbage_bytes = index.get_segment_usage(segment)?.compute_garbage_bytes();
            // The first segment is about to be copied, which costs far more than its scan.
            if rank > 0 && !search.is_scan_due(segment, garbage_bytes) {
                continue;
            }
            #[cfg(test)]
            {
                search.scan_count += 1;
            }
            if let Some(plan) = self.plan_holes(&index, segment)? {
                search.remove_segment(segment);
                plans.push(plan);
            } else {
                search.rejected_garbage_bytes.insert(segment, garbage_bytes);
            }
        }
        drop(index);
        if plans.is_empty() {
            return Ok(false);
        }
        // A commit that has made data dead may not be durable yet, and a read may have looked that data up.
        self.write_checkpoint()?;
        self.read_epoch.wait_for_readers();
        let (index, mut releases) = (self.index.get_snapshot(), Vec::new());
        for HolePlan { segment, holes, live_bytes, remaining_bytes } in plans {
            let usage = index.get_segment_usage(segment)?;
            // The index counts live bytes by itself, so this also detects a reference that the plan has missed.
            if usage.live_bytes > live_bytes {
                continue;
            }
            let Ok(Some(file)) = self.directory.open_file(&get_segment_name(segment)) else { continue };
            if let Err(error) = holes.into_iter().try_for_each(|hole| file.punch_hole(hole)) {
                tracing::debug!(segment, %error, "cannot punch a hole; compaction copies the segment instead");
                break;
            }
            releases.push((segment, usage.file_bytes - remaining_bytes, file));
        }
        drop(index);
        if releases.is_empty() {
            return Ok(false);
        }
        // After a crash the index may count a hole as used, but never the reverse.
        releases.iter().try_for_each(|(_, _, file)| file.flush_data())?;
        self.refresh_file_system_usage()?;
        self.prewrite_state.lock().last_punch_time = Some(std::time::Instant::now());
        let mut ledger = self.ledger.lock();
        for (segment, released_bytes, _) in releases {
            ledger.changes.usage.record_holes(segment, released_bytes);
            let mut space = self.space.lock();
            space.log_bytes -= released_bytes;
            space.garbage_bytes -= released_bytes;
        }
        drop(ledger);
        self.pipeline.recheck_admission();
        // The next round must see the new sizes.
        self.schedule_checkpoint();
        self.write_checkpoint().map(|()| true)
    }
}
