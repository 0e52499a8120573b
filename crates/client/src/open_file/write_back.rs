//! Stores the changed bytes of dirty pages, and leaves the bytes between them as other clients wrote them.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use stripefs_layout::{BootTime, ObjectId, Version, intersect_ranges, merge_ranges, subtract_ranges};
use stripefs_protocol::Payload;
use stripefs_protocol::metadata::FileError;
use stripefs_protocol::page_lease::{ListOverwrites, Overwrite};
use stripefs_protocol::storage::{Operation, StorageError};
use stripefs_rpc::Lane;

use super::mutate::{Mutation, Outcome};
use super::view::LayoutView;
use super::write::slice_payload;
use super::{LockEpoch, MAX_CONCURRENT_PIECE_COUNT, OpenFile};
use crate::{Error, Result};

/// More runs in one stripe unit are merged with the bytes between them, which takes three round trips.
const MAX_SEPARATE_RUN_COUNT: usize = 8;
const MERGE_ROUND_TRIP_COUNT: u32 = 3;
/// After this many concurrent changes of a merged range, each pass splits it further.
const MAX_CONFLICT_COUNT: usize = 2;

/// Bounds a client's merged write-backs of one file. A primary forgets its oldest watch, so too many at once all fail.
pub(super) const MAX_CONCURRENT_WATCH_COUNT: usize = 16;

/// Ascending file ranges that do not touch.
type Runs = Vec<Range<u64>>;

fn get_span(runs: &[Range<u64>]) -> Range<u64> {
    runs.first().zip(runs.last()).map_or(0..0, |(first, last)| first.start..last.end)
}

/// The content of dirty pages before the stores.
pub struct PageOrigin {
    /// As long as the written data.
    pub data: Bytes,
    /// [`crate::File::get_page_loss_count`] before the pages were read, or `None` if a predecessor has read them.
    /// Other clients wait for the write-back only while that count stays the same.
    pub loss_count: Option<u64>,
    /// Pages without an entry are only compared with `data`.
    pub ages: Vec<PageAge>,
}

/// Tells which of other clients' overwrites may be newer than the stores to a page.
pub struct PageAge {
    /// File offsets.
    pub range: Range<u64>,
    /// The time since the page was last known to be current.
    pub content_age: Duration,
    /// The time since its lease was last known to be valid. Until then each writer has recalled it.
    pub lease_age: Duration,
}

/// The state of one call.
struct DirtyPages {
    offset: u64,
    data: Bytes,
    origin: Option<PageOrigin>,
    /// The ages of `origin` refer to it.
    start_time: BootTime,
    lock_epoch: LockEpoch,
    elapsed_quota_wait: Duration,
    /// Another client may have overwritten the stores, so each write is preceded by a comparison.
    is_late: AtomicBool,
    has_discarded_stores: AtomicBool,
}

impl DirtyPages {
    fn is_late(&self, file: &OpenFile) -> bool {
        let has_lost_lease = |origin: &PageOrigin| origin.loss_count != Some(file.get_page_loss_count());
        self.is_late.load(Relaxed) || self.origin.as_ref().is_some_and(has_lost_lease)
    }
}

/// Returns the indices of `range` in a buffer that starts at the file offset `start`.
fn to_indices(range: &Range<u64>, start: u64) -> Range<usize> {
    (range.start - start) as usize..(range.end - start) as usize
}

/// One pass over the pages, in the generation of `view`. A truncate thus refuses what it would not have kept.
struct WriteBack<'a> {
    file: &'a Arc<OpenFile>,
    view: &'a LayoutView,
    pages: &'a DirtyPages,
    /// The overflow of each object's last append, which may be uncopied.
    overflows: Vec<Range<u64>>,
    max_separate_run_count: usize,
}

impl WriteBack<'_> {
    async fn apply_operation(&self, object: ObjectId, operation: Operation) -> Result<Outcome> {
        let (capability, lock_epoch) = (Some(self.view.capability), self.pages.lock_epoch);
        match self.file.apply_mutation(Mutation { object, operation, capability, lock_epoch }).await {
            Err(Error::Storage { error: StorageError::LateWriteBack, .. }) => {
                self.pages.is_late.store(true, Relaxed);
                Ok(Outcome::Refused)
            }
            result => result,
        }
    }

    /// Returns the runs that were not stored. `runs` lie in one stripe unit, and are merged if they are several.
    async fn store_runs(&self, object: ObjectId, runs: Runs) -> Result<Runs> {
        let span = get_span(&runs);
        if runs.len() > 1 && self.may_lack_overflow(object, &span).await? {
            return Ok(runs);
        }
        let _watch_permit;
        let operation = match runs.len() {
            1 if !self.pages.is_late(self.file) => Operation::WriteBack {
                offset: span.start,
                data: slice_payload(&self.pages.data, self.pages.offset, &span),
                read_version: None,
                is_compared: false,
            },
            _ => {
                _watch_permit = self.file.watch_permits.acquire().await;
                Operation::WatchRange { range: span }
            }
        };
        let mut outcome = self.apply_operation(object, operation).await?;
        if let Outcome::Conflict(version) = outcome {
            outcome = self.store_merged(object, &runs, version).await?;
        }
        Ok(if let Outcome::Applied { .. } = outcome { Runs::new() } else { runs })
    }

    /// Returns whether an overflow may yet be copied into `span`. Merged zeros would count as newer than it.
    async fn may_lack_overflow(&self, object: ObjectId, span: &Range<u64>) -> Result<bool> {
        for overflow in &self.overflows {
            let range = intersect_ranges(overflow, span);
            if range.is_empty() {
                continue;
            }
            let data_ranges = self.file.list_changed_ranges(self.view, object, range.clone(), None).await?;
            if data_ranges.is_none_or(|data_ranges| !subtract_ranges(range, data_ranges).is_empty()) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the parts of `span` that other clients have overwritten since the pages were read, as far as the primary
    /// remembers, or `None` if the view is outdated.
    async fn list_overwritten_ranges(
        &self,
        object: ObjectId,
        span: &Range<u64>,
        ages: &[PageAge],
    ) -> Result<Option<Runs>> {
        let context = &self.file.context;
        if ages.is_empty() {
            return Ok(Some(Runs::new()));
        }
        let get_elapsed_time = || context.runtime.get_boot_time() - self.pages.start_time;
        let send_time = Mutex::new(Duration::ZERO);
        let build_call = |access| {
            *send_time.lock() = get_elapsed_time();
            ListOverwrites { access, client: context.id, range: span.clone() }
        };
        let Some(overwrites) =
            self.file.query_object(self.view, object, Lane::Control, build_call, |_| true).await?
        else {
            return Ok(None);
        };
        let (send_time, reply_time) = (*send_time.lock(), get_elapsed_time());
        // The primary has measured the ages between those times. A writer that has not given up on a recall either
        // precedes the page, possibly by very little, or follows the end of its lease by `PAGE_LEASE_MARGIN`.
        let is_newer = |overwrite: &Overwrite, page: &PageAge| {
            if overwrite.has_unacknowledged_recall {
                overwrite.age < page.content_age + reply_time
            } else {
                overwrite.age < page.lease_age + send_time
            }
        };
        let ranges = overwrites.iter().flat_map(|overwrite| {
            let pages = ages.iter().filter(|page| is_newer(overwrite, page));
            pages
                .map(|page| intersect_ranges(&page.range, &overwrite.range))
                .filter(|range| !range.is_empty())
        });
        Ok(Some(merge_ranges(ranges.collect())))
    }

    async fn store_merged(&self, object: ObjectId, runs: &[Range<u64>], version: Version) -> Result<Outcome> {
        let (pages, span) = (self.pages, get_span(runs));
        let Some(stored) = self.file.read_object(self.view, object, span.clone()).await? else {
            return Ok(Outcome::Refused);
        };
        let mut merged = BytesMut::from(stored.data.into_bytes());
        merged.resize((span.end - span.start) as usize, 0);
        let is_compared = pages.is_late(self.file);
        let origin = pages.origin.as_ref().filter(|_| is_compared);
        let ages = origin.map_or(&[][..], |origin| &origin.ages);
        let Some(overwritten_ranges) = self.list_overwritten_ranges(object, &span, ages).await? else {
            return Ok(Outcome::Refused);
        };
        for run in runs {
            let index = overwritten_ranges.partition_point(|range| range.end <= run.start);
            let has_overwrite = overwritten_ranges.get(index).is_some_and(|range| range.start < run.end);
            let indices = to_indices(run, pages.offset);
            let (current, new) = (&mut merged[to_indices(run, span.start)], &pages.data[indices.clone()]);
            if has_overwrite && current != new
                || origin.is_some_and(|origin| is_overwritten(current, &origin.data[indices], new))
            {
                pages.has_discarded_stores.store(true, Relaxed);
            } else {
                current.copy_from_slice(new);
            }
        }
        let (data, read_version) = (Payload::new(merged.freeze()), Some(version));
        self.apply_operation(
            object,
            Operation::WriteBack { offset: span.start, data, read_version, is_compared },
        )
        .await
    }

    /// A merge also stores the holes between its runs.
    async fn charge_groups(&self, groups: &[(ObjectId, Runs)], elapsed_wait: Duration) -> Result<()> {
        let spans = Vec::from_iter(groups.iter().map(|(_, runs)| get_span(runs)));
        self.file
            .charge_write(spans.iter().map(|span| span.end - span.start).sum(), &spans, elapsed_wait)
            .await
    }

    /// Merges the runs of each stripe unit into `part_count` writes, and returns those that were not stored.
    /// It waits for every request, even after an error.
    async fn store_all(&self, runs: Runs, part_count: usize) -> Result<Runs> {
        let layout = &self.view.layout;
        let pieces: Vec<_> = runs.into_iter().flat_map(|run| layout.split_range(run)).collect();
        let get_unit_start = |offset| layout.get_unit(offset).map(|unit| unit.range.start);
        let mut groups = Vec::new();
        for unit in pieces
            .chunk_by(|left, right| get_unit_start(left.range.start) == get_unit_start(right.range.start))
        {
            let object = unit[0].object.ok_or(FileError::StaleHandle)?;
            let group_size =
                if unit.len() > self.max_separate_run_count { unit.len().div_ceil(part_count) } else { 1 };
            groups.extend(
                unit.chunks(group_size)
                    .map(|group| (object, Runs::from_iter(group.iter().map(|piece| piece.range.clone())))),
            );
        }
        let (runtime, elapsed_wait) = (&self.file.context.runtime, self.pages.elapsed_quota_wait);
        let start_time = runtime.get_boot_time();
        match self.charge_groups(&groups, elapsed_wait).await {
            Err(Error::File(FileError::QuotaExceeded)) if groups.len() < pieces.len() => {
                let split_group =
                    |(object, runs): (_, Runs)| runs.into_iter().map(move |run| (object, vec![run]));
                groups = groups.into_iter().flat_map(split_group).collect();
                self.charge_groups(&groups, elapsed_wait + (runtime.get_boot_time() - start_time)).await?;
            }
            result => result?,
        }
        let results: Vec<_> = stream::iter(groups)
            .map(|(object, runs)| self.store_runs(object, runs))
            .buffered(MAX_CONCURRENT_PIECE_COUNT)
            .collect()
            .await;
        Ok(results.into_iter().collect::<Result<Vec<_>>>()?.concat())
    }
}

/// Returns whether another client has written to a run, which stores have changed from `original` to `new`. That write
/// may also cover the bytes that it has left equal, so no part of the run may be stored.
fn is_overwritten(current: &[u8], original: &[u8], new: &[u8]) -> bool {
    current != original
        && current
            .iter()
            .zip(original)
            .zip(new)
            .any(|((byte, original), new)| byte != original && byte != new)
}

impl OpenFile {
    /// `runs` are file offsets within `data`, which starts at `offset`.
    pub(crate) async fn write_back(
        self: &Arc<Self>,
        offset: u64,
        data: Bytes,
        runs: Runs,
        origin: Option<PageOrigin>,
        lock_epoch: LockEpoch,
        elapsed_quota_wait: Duration,
    ) -> Result<()> {
        let (is_late, has_discarded_stores) = Default::default();
        let pages = DirtyPages {
            offset,
            data,
            origin,
            start_time: self.context.runtime.get_boot_time(),
            lock_epoch,
            elapsed_quota_wait,
            is_late,
            has_discarded_stores,
        };
        let (mut runs, mut conflict_count, mut part_count) = (merge_ranges(runs), 0, 1);
        while !runs.is_empty() {
            let (mut view, mut overflows) = (self.get_view(), Vec::new());
            let start_time = self.context.runtime.get_boot_time();
            // Each separate run of a late write-back would take three round trips too.
            let max_separate_run_count = if pages.is_late(self) { 1 } else { MAX_SEPARATE_RUN_COUNT };
            if runs.len() > max_separate_run_count || view.get_known_size() < get_span(&runs).end {
                let snapshot = self.query_snapshot().await?;
                runs =
                    merge_ranges(runs.into_iter().map(|run| run.start..run.end.min(snapshot.size)).collect());
                overflows.extend(
                    snapshot.objects.iter().map(|(_, stat)| stat.attributes.size..stat.attributes.append_end),
                );
                view = snapshot.view.clone();
            }
            if runs.is_empty() {
                break;
            } else if !view.is_writable(get_span(&runs)) {
                self.get_writable_view(get_span(&runs)).await?;
                continue;
            }
            runs = WriteBack { file: self, view: &view, pages: &pages, overflows, max_separate_run_count }
                .store_all(runs, part_count)
                .await?;
            // More parts would only lengthen the next pass, which then needs an even longer generation.
            if !runs.is_empty() && view.get_generation() < self.get_generation() {
                let duration = self.context.runtime.get_boot_time() - start_time;
                self.record_stale_generation(view.get_generation(), duration / MERGE_ROUND_TRIP_COUNT);
                continue;
            }
            conflict_count += 1;
            if conflict_count >= MAX_CONFLICT_COUNT {
                part_count = part_count.saturating_mul(MAX_SEPARATE_RUN_COUNT);
            }
        }
        if pages.has_discarded_stores.into_inner() { Err(Error::StoresOverwritten(self.id)) } else { Ok(()) }
    }
}
