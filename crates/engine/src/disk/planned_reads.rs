//! Reads blobs in the way that [`super::read_ahead`] plans.

use std::ops::Range;
use std::time::Instant;

use stripefs_layout::Sequence;

use super::Engine;
use super::log::blob::{Blob, BlobReader};
use super::read_ahead::{MAX_WINDOW_COUNT, ReadPlan, ReadRequest, WINDOW_BYTES, WINDOW_COST, WindowSpace};
use crate::StoreError;
use crate::extent_map::Run;

/// A smaller read is probably a random one.
pub(super) const MIN_PLANNED_READ_BYTES: u64 = 32 << 10;

impl Engine {
    /// Runs `read`, which starts in `blob`. If the disk gains from it, `prefetch` first gets the offsets of a window.
    pub(super) fn run_planned_read<T>(
        &self,
        reader: &mut BlobReader,
        (request, blob): (ReadRequest, &Blob),
        prefetch: impl FnOnce(&mut BlobReader, Range<u64>),
        read: impl FnOnce(&mut BlobReader) -> T,
    ) -> T {
        let is_uncached = || reader.0.probe_cache_miss(blob.position.segment, blob.position.offset);
        // Held until the window is requested, so that no other read splits it.
        let mut read_ahead = self.read_ahead.lock();
        let plan = read_ahead.plan_read(request, Instant::now(), is_uncached);
        if let ReadPlan::Prefetch(window) = &plan {
            prefetch(reader, window.clone());
        }
        drop(read_ahead);
        reader.0.is_buffered = plan != ReadPlan::Single;
        let output = read(reader);
        if plan == ReadPlan::Measured {
            self.read_ahead.lock().finish_measured_read(Instant::now());
        }
        output
    }
}

/// Reads the inline runs of one request.
pub(super) struct RunReader<'a> {
    engine: &'a Engine,
    blobs: BlobReader<'a>,
    /// The disk may be bound by seeks.
    is_planned: bool,
    /// How many versions the caller reads in all of its requests, if it scans the replica.
    scanned_version_count: Option<u64>,
    previous: Option<(Sequence, Blob)>,
}

impl<'a> RunReader<'a> {
    pub fn for_runs(engine: &'a Engine, runs: &[Run<Blob>]) -> Self {
        let is_large = runs.iter().map(Run::get_data_length).sum::<u64>() >= MIN_PLANNED_READ_BYTES;
        let mut reader = Self::new(engine, is_large, None);
        // On a hard disk, these seeks would keep every other read waiting.
        if !reader.is_planned {
            reader.blobs.prefetch_parts(runs.iter().filter_map(Run::get_data_part));
        }
        reader
    }

    pub fn for_scan(engine: &'a Engine, version_count: u64) -> Self {
        Self::new(engine, true, Some(version_count))
    }

    fn new(engine: &'a Engine, is_large: bool, scanned_version_count: Option<u64>) -> Self {
        let is_planned = is_large && !engine.read_ahead.lock().is_fast(Instant::now());
        Self {
            engine,
            blobs: BlobReader(engine.create_segment_reader()),
            is_planned,
            scanned_version_count,
            previous: None,
        }
    }

    /// Returns whether `blob` is far from that of the previous run.
    pub fn needs_seek(&self, blob: &Blob) -> bool {
        self.previous.is_none_or(|(_, previous)| !blob.is_adjacent_to(&previous))
    }

    /// Returns whether each window has enough of the scan's versions to pay for it, and stays cached until their reads. The
    /// log has versions in their order, so two runs show how far apart those are.
    fn is_dense_scan(&self, sequence: Sequence, blob: &Blob) -> bool {
        let Some((version_count, (previous_sequence, previous))) =
            self.scanned_version_count.zip(self.previous)
        else {
            return false;
        };
        let distance = blob.position.offset.abs_diff(previous.position.offset);
        let spacing = distance / sequence.0.abs_diff(previous_sequence.0).max(1);
        !self.needs_seek(blob)
            || (blob.position.segment == previous.position.segment
                && spacing <= WINDOW_BYTES / (WINDOW_COST as u64 + 1)
                && spacing.saturating_mul(version_count) <= MAX_WINDOW_COUNT as u64 * WINDOW_BYTES)
    }

    /// See [`BlobReader::append_run`].
    pub fn append_run(
        &mut self,
        run: &Run<Blob>,
        blob: &Blob,
        buffer: &mut Vec<u8>,
    ) -> Result<(), StoreError> {
        let (needs_seek, is_dense_scan) = (self.needs_seek(blob), self.is_dense_scan(run.sequence, blob));
        let (segment, offset) = (blob.position.segment, blob.position.offset);
        let previous = self.previous.replace((run.sequence, *blob));
        let is_same_window =
            previous.is_some_and(|(_, blob)| blob.position.offset / WINDOW_BYTES == offset / WINDOW_BYTES);
        if !self.is_planned || (is_same_window && !needs_seek) {
            return self.blobs.append_run(run, blob, buffer);
        }
        let prefetch = |reader: &mut BlobReader, window: Range<u64>| {
            // The next window keeps the disk busy while a scan's caller sends this one.
            let end = window.end + if is_dense_scan { WINDOW_BYTES } else { 0 };
            reader.0.prefetch_range(segment, window.start..end)
        };
        let request = ReadRequest { space: WindowSpace::Segment(segment), offset, is_dense_scan };
        self.engine.run_planned_read(&mut self.blobs, (request, blob), prefetch, |reader| {
            reader.prefetch_parts(run.get_data_part().into_iter());
            reader.append_run(run, blob, buffer)
        })
    }
}
