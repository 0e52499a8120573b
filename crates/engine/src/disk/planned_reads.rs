//! Reads blobs in the way that [`super::read_ahead`] plans.

use std::ops::Range;
use std::time::Instant;

use stripefs_layout::ReplicaId;

use super::Engine;
use super::log::blob::{Blob, BlobReader};
use super::read_ahead::{ReadPlan, ReadRequest, WINDOW_BYTES, WindowSpace};
use crate::StoreError;
use crate::extent_map::Run;

/// A smaller read is probably a random one.
pub(super) const MIN_PLANNED_READ_BYTES: u64 = 32 << 10;
/// A destination's disk takes this much at once, so that it writes while the source reads the next band.
const BAND_BYTES: u64 = 4 * WINDOW_BYTES;
const SAMPLED_RUN_COUNT: usize = 32;
/// A window for each record would make a request four times as long, for the benefit of later ones.
const MAX_WINDOWS_PER_REQUEST: usize = 3;

impl Engine {
    /// See [`crate::Store::find_band_length`].
    pub fn find_band_length(&self, id: ReplicaId, offset: u64) -> Option<u64> {
        self.read_ahead.lock().has_been_seek_bound(Instant::now()).then_some(())?;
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
    previous_blob: Option<Blob>,
    window_count: usize,
}

impl<'a> RunReader<'a> {
    pub fn for_runs(engine: &'a Engine, runs: &[Run<Blob>]) -> Self {
        let is_large = runs.iter().map(Run::get_data_length).sum::<u64>() >= MIN_PLANNED_READ_BYTES;
        let mut reader = Self::new(engine, is_large);
        // On a hard disk, these seeks would keep every other read waiting.
        if !reader.is_planned {
            reader.blobs.prefetch_parts(runs.iter().filter_map(Run::get_data_part));
        }
        reader
    }

    pub fn for_scan(engine: &'a Engine) -> Self {
        Self::new(engine, true)
    }

    fn new(engine: &'a Engine, is_large: bool) -> Self {
        let is_planned = is_large && !engine.read_ahead.lock().is_fast(Instant::now());
        Self {
            engine,
            blobs: BlobReader(engine.create_segment_reader()),
            is_planned,
            previous_blob: None,
            window_count: 0,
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
        let (segment, offset, needs_seek) =
            (blob.position.segment, blob.position.offset, self.needs_seek(blob));
        let previous_window =
            self.previous_blob.replace(*blob).map(|blob| blob.position.offset / WINDOW_BYTES);
        if !self.is_planned || (!needs_seek && previous_window == Some(offset / WINDOW_BYTES)) {
            return self.blobs.append_run(run, blob, buffer);
        }
        let may_prefetch = self.window_count < MAX_WINDOWS_PER_REQUEST;
        let request = ReadRequest {
            space: WindowSpace::Segment(segment),
            offset,
            size: run.get_data_length(),
            may_prefetch,
        };
        let prefetch = |reader: &mut BlobReader, window| {
            self.window_count += 1;
            reader.0.prefetch_range(segment, window)
        };
        self.engine.run_planned_read(&mut self.blobs, (request, blob), prefetch, |reader| {
            reader.prefetch_parts(run.get_data_part().into_iter());
            reader.append_run(run, blob, buffer)
        })
    }
}
