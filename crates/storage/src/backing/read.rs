//! Answers reads and maps of ranges that are not filled yet.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use stripefs_engine::{MappedRange, ReadOutput};
use stripefs_layout::{MAX_FILE_SIZE, MIB, ReplicaId, intersect_ranges, merge_ranges, subtract_ranges};
use stripefs_protocol::archive::ArchiveError;
use stripefs_protocol::storage::{CopyPriority, MapResponse, ReadResponse, StorageError};

use super::chunks::Chunk;
use super::source::Pieces;
use super::{BackedObject, access_backing, list_overlaps};
use crate::references::InlineBuffer;
use crate::target::Target;

const MAX_STREAM_COUNT: usize = 64;
const MAX_READ_AHEAD_BYTES: u64 = 8 * MIB;
/// A longer read takes memory and credit that other files' I/O needs, so it waits for the tier only briefly.
const MAX_WAITING_READ_BYTES: u64 = 4096;
const LARGE_READ_TIMEOUT: Duration = Duration::from_millis(20);

/// For each recent reader, the chunks in which it faults next if it is sequential, and the bytes that it
/// has then consumed.
#[derive(Default)]
pub(super) struct ReadStreams(VecDeque<(Range<u64>, u64)>);

/// The backing's data for one read.
pub(crate) struct FetchedData(Pieces);

impl FetchedData {
    /// `output` is a read at `offset` that began after the fetch. Bytes never become unfilled, so the fetch
    /// covers it, and the result is the object's content at the instant of `output`.
    pub fn complete_read(&self, offset: u64, output: ReadOutput) -> ReadResponse {
        let mut response =
            ReadResponse { data: output.data, references: output.references, size: output.size };
        let range = offset..offset + response.get_length();
        let mut buffer = InlineBuffer::from_data(range, &response.references, response.data.data);
        for (start, payload) in &self.0 {
            for part in list_overlaps(&output.unfilled_ranges, *start..start + payload.data.len() as u64) {
                let indexes = (part.start - start) as usize..(part.end - start) as usize;
                buffer.write_bytes(part.start, &payload.data[indexes]);
            }
        }
        response.data = buffer.into_payload();
        response
    }
}

/// Fetches `unfilled_ranges`, and starts to fill them. It does not need the fill to succeed. `uncommitted_end` is
/// the end of the backed range after a provisional primary's tail.
pub(crate) async fn read_unfilled(
    target: &Arc<Target>,
    replica: ReplicaId,
    unfilled_ranges: Vec<Range<u64>>,
    uncommitted_end: Option<u64>,
) -> Result<FetchedData, StorageError> {
    access_backing(target, replica, |object| async move {
        object.uncommitted_end.fetch_max(uncommitted_end.unwrap_or(0), Ordering::SeqCst);
        object.is_provisional.store(uncommitted_end.is_some(), Ordering::Relaxed);
        let is_large =
            unfilled_ranges.iter().map(|range| range.end - range.start).sum::<u64>() > MAX_WAITING_READ_BYTES;
        let result = match object.fault_chunks(&unfilled_ranges, is_large).await {
            // The lost bytes may be in a part of a chunk that this read does not need.
            Err(StorageError::BackingLost { .. }) => object.fetch_parts(&unfilled_ranges).await,
            result => result,
        };
        if is_large && result.is_ok() {
            let chunks = unfilled_ranges.iter().flat_map(|range| object.list_chunks(range.clone()));
            chunks.for_each(|chunk| object.chunks.lock().release_chunk(chunk.start));
        }
        result.map(FetchedData)
    })
    .await
}

impl BackedObject {
    async fn fetch_parts(&self, ranges: &[Range<u64>]) -> Result<Pieces, StorageError> {
        let mut pieces = Vec::new();
        for range in ranges {
            let (source, read_range) = (self.get_source(), range.clone());
            let request = async move { source.read_data(read_range, CopyPriority::Blocking).await };
            pieces.extend(match self.get_source().get_window() {
                Some(window) => {
                    self.wait_for_source(self.source_reads.join_request(
                        &self.target.node,
                        window,
                        range.clone(),
                        request,
                    ))
                    .await?
                }
                None => request.await?,
            });
        }
        Ok(pieces)
    }

    /// Fails with the first byte of `unfilled_ranges` that is not fetched soon. `chunks` are those of `ranges`.
    async fn defer_slow_read(
        &self,
        unfilled_ranges: &[Range<u64>],
        ranges: &[Range<u64>],
        chunks: &[Arc<Chunk>],
    ) -> Result<(), ArchiveError> {
        let fetches = futures::future::join_all(chunks.iter().map(|chunk| chunk.fetched.wait()));
        _ = self.target.node.runtime.run_with_timeout(LARGE_READ_TIMEOUT, fetches).await;
        let mut pending = ranges.iter().zip(chunks).filter(|(_, chunk)| !chunk.fetched.initialized());
        let Some(part) = pending.find_map(|(range, _)| list_overlaps(unfilled_ranges, range.clone()).next())
        else {
            return Ok(());
        };
        chunks.iter().for_each(|chunk| _ = chunk.is_deferred.set(()));
        Err(ArchiveError::Fetching { offset: part.start })
    }

    async fn fault_chunks(
        self: &Arc<Self>,
        unfilled_ranges: &[Range<u64>],
        is_large: bool,
    ) -> Result<Pieces, StorageError> {
        let mut ranges: Vec<_> =
            unfilled_ranges.iter().flat_map(|range| self.list_chunks(range.clone())).collect();
        ranges.dedup();
        let window = self.get_source().get_window();
        let is_backlogged = self.chunks.lock().is_backlogged();
        let chunks: Vec<_> = ranges
            .iter()
            .map(|range| self.start_chunk(range.clone(), CopyPriority::Blocking, None))
            .collect();
        let is_repeated = chunks.iter().any(|chunk| chunk.is_deferred.initialized());
        if !is_backlogged && !is_repeated && self.chunks.lock().stores_reads() {
            let is_permitted =
                |_: &Range<u64>| window.as_ref().is_none_or(|window| window.permits_read_ahead());
            for range in self.plan_read_ahead(&ranges).into_iter().take_while(is_permitted) {
                self.start_chunk(range, CopyPriority::Blocking, None);
            }
        }
        if is_large && window.is_some() {
            self.defer_slow_read(unfilled_ranges, &ranges, &chunks).await?;
        }
        let mut pieces = Vec::new();
        for chunk in chunks {
            if let Some(window) = &window {
                window.wait_for_fetch(chunk.fetched.wait()).await?;
            }
            pieces.extend(chunk.fetched.wait().await.clone()?);
            if is_backlogged {
                chunk.stored.wait().await;
            }
        }
        Ok(pieces)
    }

    /// Returns the chunks to fetch after `faulted`: as many bytes as its reader has read sequentially.
    fn plan_read_ahead(&self, faulted: &[Range<u64>]) -> Vec<Range<u64>> {
        let Some((first, last)) = faulted.first().zip(faulted.last()) else { return Vec::new() };
        let streams = &mut self.read_streams.lock().0;
        let index = streams.iter().position(|(expected, _)| expected.contains(&first.start));
        let consumed_bytes = index.and_then(|index| streams.remove(index)).map_or(0, |stream| stream.1);
        let max_planned_bytes = self.target.node.link.get_max_prefetch_bytes().min(MAX_READ_AHEAD_BYTES);
        let (mut planned, mut planned_bytes) = (Vec::new(), 0);
        for chunk in self.list_chunks(last.end..MAX_FILE_SIZE) {
            if planned_bytes >= consumed_bytes.min(max_planned_bytes) {
                let faulted_bytes: u64 = faulted.iter().map(|range| range.end - range.start).sum();
                streams.push_front((last.end..chunk.end, consumed_bytes + faulted_bytes + planned_bytes));
                streams.truncate(MAX_STREAM_COUNT);
                break;
            }
            planned_bytes += chunk.end - chunk.start;
            planned.push(chunk);
        }
        planned
    }
}

/// Maps `range`, in which the object has `runs`. `backed_range` was read before `runs`.
pub(crate) async fn complete_map(
    target: &Arc<Target>,
    replica: ReplicaId,
    mut range: Range<u64>,
    runs: Vec<MappedRange>,
    backed_range: Range<u64>,
) -> Result<MapResponse, StorageError> {
    let mapped_ranges = runs.iter().map(|run| run.range.clone()).collect();
    let unfilled_ranges = subtract_ranges(intersect_ranges(&range, &backed_range), mapped_ranges);
    let mut ranges: Vec<_> = runs.into_iter().filter(|run| !run.is_tombstone).map(|run| run.range).collect();
    if let Some((first, last)) = unfilled_ranges.first().zip(unfilled_ranges.last()) {
        let map_source = |object: Arc<BackedObject>| async move {
            object.wait_for_source(object.map_source(first.start..last.end)).await
        };
        let page = access_backing(target, replica, map_source).await?;
        if page.end < last.end {
            range.end = page.end;
        }
        ranges.extend(page.data_ranges.into_iter().flat_map(|data| list_overlaps(&unfilled_ranges, data)));
    }
    let data_ranges = merge_ranges(ranges.iter().map(|data| intersect_ranges(data, &range)).collect());
    Ok(MapResponse { data_ranges, end: range.end })
}
