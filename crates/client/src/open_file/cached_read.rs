//! Reads of a sealed file through the cache, with read-ahead.
//!
//! The reads that fill the cache all return the same bytes for as long as the lease lasts.

use std::future::poll_fn;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use stripefs_coding::ByteChain;
use stripefs_flow::Backoff;
use stripefs_layout::{BootTime, Generation};
use stripefs_protocol::AccessMode;
use stripefs_protocol::metadata::{DelayCause, LeaseQuery, RequestSeal};
use stripefs_rpc::batch_sends;

use super::leased_references::{MAX_SMALL_READ_SIZE, PageRequests};
use super::read_pattern::{BLOCK_SIZE, MAX_EXTENT_SIZE, PAGE_SIZE, Prediction, ReadPattern};
use super::{OpenFile, ReadSource};
use crate::cache::{Extent, FetchKind, FileLease};
use crate::slow_calls::Wait;
use crate::{Error, Result};

/// A shorter read fetches the aligned pages around it, or the blocks if their other pages are likely to be read.
const SMALL_READ_SIZE: u64 = 16 << 10;
/// Random reads soon cover a file up to this size.
const SMALL_FILE_SIZE: u64 = 4 << 20;
/// A longer read is parallel by itself, and would evict much of the cache.
const MAX_CACHED_READ_SIZE: u64 = 16 << 20;
const LEASE_REQUEST_INTERVAL: Duration = Duration::from_millis(250);
/// The number of small, consecutive or repeated reads of an unsealed file after which a seal is worth its cost.
const SEAL_REQUEST_READ_COUNT: u32 = 8;
/// The interval doubles up to this, because a writer that keeps reopening the file has to undo each seal.
const SEAL_REQUEST_BACKOFF: Backoff = Backoff::new(LEASE_REQUEST_INTERVAL, Duration::from_secs(16));

#[derive(Default)]
pub(super) struct LeaseRequests {
    next_lease_time: BootTime,
    next_seal_time: BootTime,
    seal_interval: Duration,
    uncached_read_count: u32,
    uncached_byte_count: u64,
    has_changed_file: bool,
    /// The leader was told that this writer only reads.
    is_idle_writer: bool,
    /// A lease's number, and the sealed generation that a read has confirmed under it.
    pub(super) confirmed_generation: Option<(u64, Generation)>,
    pub(super) read_source: Option<ReadSource>,
    pub(super) pages: PageRequests,
}

/// The duty to fill an extent. Dropping it unfinished sends the extent's other readers to the servers.
struct Fetch {
    file: Arc<OpenFile>,
    lease_number: u64,
    extent: Arc<Extent>,
}

impl Fetch {
    async fn fill_extent(self) {
        let result = self.file.read_leased(self.extent.range.clone(), self.lease_number).await;
        // A copy keeps no larger buffer alive.
        let detach = |data: ByteChain| {
            if data.len() as u64 <= SMALL_READ_SIZE {
                Bytes::copy_from_slice(&data.into_bytes()).into()
            } else {
                data
            }
        };
        _ = self.extent.data.set(result.map(detach));
    }
}

/// One task and one system call per connection serve all of `fetches`.
async fn fill_together(fetches: Vec<Fetch>) {
    let mut fills: FuturesUnordered<_> = fetches.into_iter().map(Fetch::fill_extent).collect();
    while poll_fn(|context| batch_sends(|| fills.poll_next_unpin(context))).await.is_some() {}
}

impl Drop for Fetch {
    fn drop(&mut self) {
        if !matches!(self.extent.data.get(), Some(Ok(_))) {
            self.file.context.cache.lock_state().extents.remove_extent(self.lease_number, &self.extent);
            _ = self.extent.data.set(Err(Error::Closed));
        }
    }
}

impl OpenFile {
    /// Returns `None` if the cache cannot answer.
    pub(crate) async fn read_through_cache(
        self: &Arc<Self>,
        range: Range<u64>,
        pattern: &ReadPattern,
    ) -> Result<Option<ByteChain>> {
        if !self.context.cache.is_enabled()
            || range.is_empty()
            || range.end - range.start > MAX_CACHED_READ_SIZE
        {
            return Ok(None);
        }
        let prediction = pattern.record_read(&range, &self.strided_readers);
        let Some((lease, extents, first_fetch)) = self.find_extents(&range, &prediction) else {
            let is_predictable = prediction.sequential_end > range.end
                || (prediction.is_strided && range.end - range.start <= MAX_SMALL_READ_SIZE);
            self.request_lease(range.end - range.start, is_predictable);
            return Ok(None);
        };
        let start_time = self.context.runtime.get_boot_time();
        if let Some(fetch) = first_fetch {
            // Boxed to keep a hit's future small.
            Box::pin(fetch.fill_extent()).await;
        }
        let mut parts = ByteChain::default();
        for extent in extents {
            let Range { start, end } = extent.range;
            let _wait = (!extent.data.initialized()).then(|| Wait::begin(DelayCause::Queue));
            match extent.data.wait().await {
                Ok(data) if data.len() as u64 == end - start => {
                    let part = range.start.clamp(start, end) - start..range.end.clamp(start, end) - start;
                    parts.append_range(data, part.start as usize..part.end as usize);
                }
                Err(error) if error.is_retryable() => {
                    let file = self.clone();
                    let read = || async move { file.read_at(range).await.map(Some) };
                    return Box::pin(self.context.retry_until_timeout(start_time, error.clone(), read)).await;
                }
                // The file was truncated, or the error may concern only bytes outside `range`.
                _ => return Ok(None),
            }
        }
        // Otherwise a write may lie between two of the extents.
        let is_leased =
            self.context.lock_unexpired_cache().is_some_and(|state| state.get_lease(self.id) == Some(lease));
        Ok(is_leased.then_some(parts))
    }

    /// Returns the file's lease and the extents of `range`, and starts the missing fetches. The caller runs
    /// the first of them itself, which saves two thread hops.
    fn find_extents(
        self: &Arc<Self>,
        range: &Range<u64>,
        prediction: &Prediction,
    ) -> Option<(FileLease, Vec<Arc<Extent>>, Option<Fetch>)> {
        let view = self.get_view();
        let get_limit = |offset: u64| {
            let unit_end = view.layout.get_unit(offset).map_or(u64::MAX, |unit| unit.range.end);
            (offset + 1).next_multiple_of(MAX_EXTENT_SIZE).min(unit_end)
        };
        let mut state = self.context.lock_unexpired_cache()?;
        let lease @ FileLease { lease_number, size } = state.get_lease(self.id)?;
        let align_demand = |range: &Range<u64>| {
            let unit = if range.end - range.start >= SMALL_READ_SIZE {
                1
            } else if range.start == 0 || size <= SMALL_FILE_SIZE || prediction.sequential_end > range.end {
                BLOCK_SIZE
            } else {
                PAGE_SIZE
            };
            range.start - range.start % unit..range.end.min(size).next_multiple_of(unit).min(size)
        };
        let demand = align_demand(range);
        let read_ahead = demand.end..prediction.sequential_end.min(size);
        let extents = state.extents.cover_range(lease_number, demand, FetchKind::Demand, get_limit);
        let later_extents =
            state.extents.cover_range(lease_number, read_ahead, FetchKind::ReadAhead, get_limit);
        let cover_record = |record| {
            state.extents.cover_range(lease_number, align_demand(record), FetchKind::ReadAhead, get_limit)
        };
        let record_extents: Vec<_> = prediction.records.iter().flat_map(cover_record).collect();
        if prediction.is_strided {
            state.extents.discard_consumed(lease_number, range, size);
        }
        drop(state);
        let create_fetch = |(extent, is_new): &(Arc<Extent>, bool)| {
            is_new.then(|| Fetch { file: self.clone(), lease_number, extent: extent.clone() })
        };
        let mut fetches = extents.iter().filter_map(create_fetch);
        let first_fetch = fetches.next();
        for fetch in fetches.chain(later_extents.iter().filter_map(create_fetch)) {
            self.context.runtime.spawn(fetch.fill_extent());
        }
        let records: Vec<_> = record_extents.iter().filter_map(create_fetch).collect();
        if !records.is_empty() {
            self.context.runtime.spawn(fill_together(records));
        }
        Some((lease, extents.into_iter().map(|(extent, _)| extent).collect(), first_fetch))
    }

    /// Asks in the background, so that reads continue while the metadata service is down.
    fn request_lease(self: &Arc<Self>, length: u64, is_predictable: bool) {
        let view = self.get_view();
        let (context, file, now) = (self.context.clone(), self.id, self.context.runtime.get_boot_time());
        let mut requests = self.lease_requests.lock();
        if view.is_sealed {
            if now >= requests.next_lease_time {
                requests.next_lease_time = now + LEASE_REQUEST_INTERVAL;
                self.context
                    .runtime
                    .spawn(async move { _ = context.lease_files(LeaseQuery::Data(file)).await });
            }
            return;
        }
        requests.uncached_byte_count = requests.uncached_byte_count.saturating_add(length);
        let is_repeated = requests.uncached_byte_count > view.get_known_size();
        if !is_predictable && !is_repeated && length >= SMALL_READ_SIZE {
            return;
        }
        requests.uncached_read_count = requests.uncached_read_count.saturating_add(1);
        if requests.uncached_read_count < SEAL_REQUEST_READ_COUNT || now < requests.next_seal_time {
            return;
        }
        requests.seal_interval = SEAL_REQUEST_BACKOFF.increase_delay(requests.seal_interval);
        (requests.next_seal_time, requests.uncached_read_count) = (now + requests.seal_interval, 0);
        let is_writer = context.sessions.layout_locks.lock().get_mode(file) == AccessMode::ReadWrite;
        // Fortran opens files for writing by default. A client that has written must not need the leader to continue.
        if is_writer && requests.has_changed_file {
            return;
        }
        requests.is_idle_writer |= is_writer;
        let idle_writer = context.sessions.get_current().map(|session| session.id).filter(|_| is_writer);
        self.context
            .runtime
            .spawn(async move { _ = context.call_metadata(RequestSeal { file, idle_writer }).await });
    }

    /// Precedes each call that changes the file. The refresh tells the leader that this writer is no longer idle.
    pub(crate) fn record_change_call(self: &Arc<Self>) {
        let mut requests = self.lease_requests.lock();
        requests.has_changed_file = true;
        if std::mem::take(&mut requests.is_idle_writer) {
            self.request_refresh(None);
        }
    }
}
