//! Reads blobs in the way that suits the disk. See [`super::scheduler`].

use std::iter;
use std::ops::Range;

use stripefs_layout::ReplicaId;

use super::Engine;
use super::calibration::MIN_SLOW_FLUSH_DURATION;
use super::log::blob::{Blob, BlobReader};
use super::log::segment_reader::SegmentReader;
use super::scheduler::{ReadMode, SegmentRange, WINDOW_BYTES};
use crate::extent_map::Run;
use crate::{DiskCosts, StoreError};

/// A smaller request is probably a random one. It starts no read-ahead, and no sample of the disk's speed.
const MIN_LARGE_READ_BYTES: u64 = 32 << 10;
/// A destination's disk takes this much at once, so that it writes while the source reads the next band.
const BAND_BYTES: u64 = 4 * WINDOW_BYTES;
const SAMPLED_RUN_COUNT: usize = 32;
/// Data that is further from its checksums is a range of its own.
const MAX_TABLE_GAP_BYTES: u64 = 1 << 20;

impl Engine {
    /// See [`crate::Store::find_band_length`].
    pub fn find_band_length(&self, id: ReplicaId, offset: u64) -> Option<u64> {
        self.scheduler.is_seek_bound().then_some(())?;
        let band_length = self.inspect_replica(id, |replica| {
            let band_count = replica.row.stored_bytes / BAND_BYTES;
            (band_count > 1 && replica.shard.is_none())
                .then(|| replica.row.state.committed.sequence.0 / band_count)
        });
        let band_length = band_length.ok()??;
        let runs = self.scan_runs(id, offset..u64::MAX).take(SAMPLED_RUN_COUNT).map_while(Result::ok);
        let blobs: Vec<_> = runs.filter_map(|run| run.get_bytes().copied()).collect();
        let seek_count = blobs.windows(2).filter(|pair| !pair[0].is_adjacent_to(&pair[1])).count();
        (8 * seek_count > blobs.len()).then_some(band_length)
    }

    /// Like [`BlobReader::prefetch_parts`], but waits for their turn at a disk that is bound by seeks.
    pub(super) fn request_parts(
        &self,
        reader: &mut BlobReader,
        parts: impl Iterator<Item = (Blob, Range<u64>)>,
    ) {
        if self.scheduler.is_seek_bound() {
            self.schedule_parts(reader, parts, true)
        } else {
            reader.prefetch_parts(parts)
        }
    }

    /// Waits until the scheduler has requested the given bytes of each blob, which `reader` then reads from the page cache.
    fn schedule_parts(
        &self,
        reader: &mut BlobReader,
        parts: impl Iterator<Item = (Blob, Range<u64>)>,
        is_large: bool,
    ) {
        reader.0.is_buffered = true;
        self.scheduler.wait_for_ranges(locate_parts(&mut reader.0, parts), is_large);
    }
}

pub(super) fn is_large_read(runs: &[Run<Blob>]) -> bool {
    runs.iter().map(Run::get_data_length).sum::<u64>() >= MIN_LARGE_READ_BYTES
}

/// Reads the runs of one request.
pub(super) struct RunReader<'a> {
    engine: &'a Engine,
    blobs: BlobReader<'a>,
    /// Each run has yet to be scheduled or sampled.
    plans_each_run: bool,
    previous_blob: Option<Blob>,
}

impl<'a> RunReader<'a> {
    pub fn for_runs(engine: &'a Engine, runs: &[Run<Blob>]) -> Self {
        let is_large = is_large_read(runs);
        let (scheduler, parts) = (&engine.scheduler, runs.iter().filter_map(Run::get_data_part));
        let mode = if is_large || scheduler.is_seek_bound() {
            scheduler.get_read_mode()
        } else {
            ReadMode::Immediate
        };
        let mut reader = Self::new(engine, mode == ReadMode::Sampled);
        match mode {
            ReadMode::Immediate => reader.blobs.prefetch_parts(parts),
            // These seeks would count as one.
            ReadMode::Sampled => {}
            ReadMode::Scheduled => engine.schedule_parts(&mut reader.blobs, parts, is_large),
        }
        reader
    }

    pub fn for_scan(engine: &'a Engine) -> Self {
        Self::new(engine, engine.scheduler.get_read_mode() != ReadMode::Immediate)
    }

    /// Bypasses the scheduler too, because that loads its ranges into the page cache.
    pub fn for_verification(engine: &'a Engine) -> Self {
        let mut reader = Self::new(engine, false);
        reader.blobs.0.bypasses_cache = true;
        let is_hard_disk =
            engine.scheduler.is_seek_bound() || engine.get_disk_costs() != DiskCosts::default();
        reader.blobs.0.windows = is_hard_disk.then_some(&engine.device_windows);
        reader
    }

    fn new(engine: &'a Engine, plans_each_run: bool) -> Self {
        Self {
            engine,
            blobs: BlobReader(engine.create_segment_reader()),
            plans_each_run,
            previous_blob: None,
        }
    }

    /// Returns whether `blob` is far from that of the previous run.
    pub fn needs_seek(&self, blob: &Blob) -> bool {
        self.previous_blob.is_none_or(|previous| !blob.is_adjacent_to(&previous))
    }

    /// See [`BlobReader::append_run`].
    pub fn append_run(
        &mut self,
        run: &Run<Blob>,
        blob: &Blob,
        buffer: &mut Vec<u8>,
    ) -> Result<(), StoreError> {
        let (scheduler, needs_seek) = (&self.engine.scheduler, self.needs_seek(blob));
        self.previous_blob = Some(*blob);
        if self.plans_each_run {
            let (reader, part) = (&mut self.blobs, (*blob, run.get_data_offsets()));
            let is_measured = needs_seek && scheduler.get_read_mode() == ReadMode::Sampled && {
                let [_, data_offsets] = blob.locate_bytes(&part.1);
                scheduler.join_sample(!probe_cache_miss(&mut reader.0, blob.position.segment, &data_offsets))
            };
            if is_measured {
                let has_slow_flushes =
                    self.engine.get_disk_costs().overwrite_latency >= MIN_SLOW_FLUSH_DURATION;
                return scheduler.measure_read(has_slow_flushes, || {
                    reader.prefetch_parts(iter::once(part));
                    reader.append_run(run, blob, buffer)
                });
            } else if scheduler.get_read_mode() == ReadMode::Scheduled {
                self.engine.schedule_parts(reader, iter::once(part), true);
            } else if needs_seek {
                reader.prefetch_parts(iter::once(part));
            }
        }
        let buffer_length = buffer.len();
        let result = self.blobs.append_run(run, blob, buffer);
        // A window may be older than the blob.
        if result.is_err() && self.blobs.0.windows.take().is_some() {
            buffer.truncate(buffer_length);
            return self.blobs.append_run(run, blob, buffer);
        }
        result
    }
}

/// The first and the last page of `offsets` can be cached for an adjacent blob.
fn probe_cache_miss(reader: &mut SegmentReader, segment: u64, offsets: &Range<u64>) -> bool {
    reader.probe_cache_miss(segment, offsets.start.midpoint(offsets.end))
}

/// Returns the ranges that hold the given bytes of each blob, and whether each is cached.
pub(super) fn locate_parts(
    reader: &mut SegmentReader,
    parts: impl Iterator<Item = (Blob, Range<u64>)>,
) -> Vec<(SegmentRange, bool)> {
    let mut ranges = Vec::new();
    for (blob, bytes) in parts {
        let ([table, data], segment) = (blob.locate_bytes(&bytes), blob.position.segment);
        // A load can end within a blob.
        let is_cached = !probe_cache_miss(reader, segment, &data)
            && [table.start, data.end - 1].iter().all(|offset| !reader.probe_cache_miss(segment, *offset));
        let pieces = if data.start - table.end < MAX_TABLE_GAP_BYTES {
            [Some(table.start..data.end), None]
        } else {
            [Some(table), Some(data)]
        };
        ranges.extend(
            pieces.into_iter().flatten().map(|offsets| (SegmentRange { segment, offsets }, is_cached)),
        );
    }
    ranges
}
