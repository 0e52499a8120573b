//! Reads of a sealed file through the cache, with read-ahead.
//!
//! The cache is filled by ordinary reads. They all return the same bytes for as long as the lease lasts.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use stripefs_protocol::metadata::{GetAttributes, LeaseQuery};

use super::OpenFile;
use crate::Result;
use crate::cache::{Extent, FetchKind, FileLease};

/// A shorter read fetches the aligned blocks around it, which take little longer than its own bytes.
const SMALL_READ_SIZE: u64 = 16 << 10;
const PAGE_SIZE: u64 = 4096;
const BLOCK_SIZE: u64 = 64 << 10;
const MAX_EXTENT_SIZE: u64 = 1 << 20;
const MAX_READ_AHEAD: u64 = 16 << 20;
/// A longer read is parallel by itself, and would evict much of the cache.
const MAX_CACHED_READ_SIZE: u64 = 16 << 20;
const LEASE_REQUEST_INTERVAL: Duration = Duration::from_millis(250);

/// The bytes that one handle has read consecutively.
#[derive(Default)]
pub(crate) struct ReadPattern(Mutex<Range<u64>>);

impl ReadPattern {
    /// Returns the end of the range that is worth reading ahead.
    fn record_read(&self, range: &Range<u64>) -> u64 {
        let mut run = self.0.lock();
        *run = if run.end == range.start { run.start } else { range.start }..range.end;
        let (earlier_length, length) = (range.start - run.start, range.end - range.start);
        // The kernel splits an unaligned record of 1 MiB into two reads, which do not make a stream.
        let is_split_record = run.end - run.start == MAX_EXTENT_SIZE && length <= PAGE_SIZE;
        if earlier_length == 0 || is_split_record {
            return range.end;
        }
        let window = (2 * earlier_length).next_power_of_two().clamp(BLOCK_SIZE, MAX_READ_AHEAD);
        (range.end + window).next_multiple_of(window.min(MAX_EXTENT_SIZE))
    }
}

impl OpenFile {
    /// Returns `None` if the cache cannot answer.
    pub(crate) async fn read_through_cache(
        self: &Arc<Self>,
        range: Range<u64>,
        pattern: &ReadPattern,
    ) -> Result<Option<Bytes>> {
        if !self.context.cache.is_enabled()
            || range.is_empty()
            || range.end - range.start > MAX_CACHED_READ_SIZE
        {
            return Ok(None);
        }
        let Some((lease, extents)) = self.find_extents(&range, pattern) else {
            self.request_lease();
            return Ok(None);
        };
        let mut parts = Vec::with_capacity(extents.len());
        for extent in extents {
            let Range { start, end } = extent.range;
            match extent.data.wait().await {
                Ok(data) if data.len() as u64 == end - start => {
                    let part = range.start.clamp(start, end) - start..range.end.clamp(start, end) - start;
                    parts.extend(
                        (!part.is_empty()).then(|| data.slice(part.start as usize..part.end as usize)),
                    );
                }
                Err(error) if error.is_retryable() => return Err(error.clone()),
                // The file was truncated, or the error may concern only bytes outside `range`.
                _ => return Ok(None),
            }
        }
        // Otherwise a write may lie between two of the extents.
        let is_leased =
            self.context.lock_unexpired_cache().is_some_and(|state| state.get_lease(self.id) == Some(lease));
        Ok(is_leased.then(|| if parts.len() == 1 { parts.swap_remove(0) } else { parts.concat().into() }))
    }

    /// Returns the file's lease and the extents of `range`, and starts the missing fetches.
    fn find_extents(
        self: &Arc<Self>,
        range: &Range<u64>,
        pattern: &ReadPattern,
    ) -> Option<(FileLease, Vec<Arc<Extent>>)> {
        let view = self.get_view();
        let get_limit = |offset: u64| {
            let unit_end = view.layout.get_unit(offset).map_or(u64::MAX, |unit| unit.range.end);
            (offset + 1).next_multiple_of(MAX_EXTENT_SIZE).min(unit_end)
        };
        let mut state = self.context.lock_unexpired_cache()?;
        let lease @ FileLease { lease_number, size } = state.get_lease(self.id)?;
        let alignment = if range.end - range.start < SMALL_READ_SIZE { BLOCK_SIZE } else { 1 };
        let demand = range.start - range.start % alignment..range.end.next_multiple_of(alignment).min(size);
        let read_ahead = demand.end..pattern.record_read(range).min(size);
        let extents = state.extents.cover_range(lease_number, demand, FetchKind::Demand, get_limit);
        let later_extents =
            state.extents.cover_range(lease_number, read_ahead, FetchKind::ReadAhead, get_limit);
        drop(state);
        for (extent, _) in extents.iter().chain(&later_extents).filter(|(_, is_new)| *is_new) {
            self.context.runtime.spawn(self.clone().fetch_extent(lease_number, extent.clone()));
        }
        Some((lease, extents.into_iter().map(|(extent, _)| extent).collect()))
    }

    async fn fetch_extent(self: Arc<Self>, lease_number: u64, extent: Arc<Extent>) {
        let result = self.read_at(extent.range.clone()).await;
        if result.is_err() {
            self.context.cache.lock_state().extents.remove_extent(lease_number, &extent);
        }
        _ = extent.data.set(result);
    }

    /// Asks in the background, so that reads continue while the metadata service is down.
    fn request_lease(self: &Arc<Self>) {
        if !self.view.read().is_sealed {
            return;
        }
        let (now, mut next_time) =
            (self.context.runtime.get_boot_time(), self.next_lease_request_time.lock());
        if now >= *next_time {
            *next_time = now + LEASE_REQUEST_INTERVAL;
            let (context, query) =
                (self.context.clone(), LeaseQuery::Attributes(GetAttributes { file: self.id }));
            self.context.runtime.spawn(async move { _ = context.lease_files(query).await });
        }
    }
}
