//! The background fill, which visits the backing's data in ascending order and skips its holes.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::OptionFuture;
use stripefs_flow::{CreditPool, Flow, TokenBucket};
use stripefs_layout::{Generation, MIB, intersect_ranges};
use stripefs_protocol::backing::{FillObject, FillStatus};
use stripefs_protocol::history::{Data, Mutation};
use stripefs_protocol::storage::{MapResponse, StorageError};

use super::chunks::Chunk;
use super::{BackedObject, FetchWindow, access_backing, get_backed_info};
use crate::target::Target;

/// Half of a replica's tail, which leaves the other half to clients.
const MAX_RUNNING_BYTES: u64 = 8 * MIB;
const MAX_RUNNING_CHUNK_COUNT: usize = 32;
/// The fill continues after this many chunks with lost bytes, whose frozen neighbours may have no redundancy.
const MAX_LOST_CHUNK_COUNT: usize = 1 << 16;
/// A restore's call ends after this long, while its fetches continue. It holds credit of the leader's connection.
const MAX_TIER_WAIT: Duration = Duration::from_secs(4);
const TIER_SILENCE_TIMEOUT: Duration = Duration::from_secs(3);

/// The position of the fill. Every byte before the first of `chunks`, or else before `mapped_end`, is done or in
/// `lost_chunks`.
#[derive(Default)]
pub(super) struct FillCursor {
    /// Each with an upper bound of its data in the backing.
    chunks: VecDeque<(Range<u64>, u64)>,
    /// In ascending order. They are tried again once all others are done.
    lost_chunks: VecDeque<(Range<u64>, u64)>,
    mapped_end: u64,
    /// For the bandwidth limit.
    bucket: TokenBucket,
    /// Writes and generation changes commit after the fills before them, at the speed of the slowest member.
    credits: Option<Arc<CreditPool>>,
}

pub(crate) async fn run_fill(target: Arc<Target>, call: FillObject) -> Result<FillStatus, StorageError> {
    let replica = call.primary.replica;
    let get_info = || get_backed_info(&target, replica, call.generation);
    let mut info = get_info().await?;
    if !info.attributes.backed_range.is_empty() && !call.duration.is_zero() {
        let range = info.attributes.backed_range;
        access_backing(&target, replica, |object| object.continue_fill(&call, range)).await?;
        info = get_info().await?;
    }
    Ok(FillStatus {
        is_finished: info.attributes.backed_range.is_empty(),
        stored_bytes: info.get_filled_bytes(),
        coded_bytes: info.coded_bytes,
    })
}

impl BackedObject {
    async fn continue_fill(
        self: Arc<Self>,
        call: &FillObject,
        backed_range: Range<u64>,
    ) -> Result<(), StorageError> {
        let mut cursor = self.fill_cursor.lock().await;
        self.permits_inline.store(call.permits_inline, Ordering::Relaxed);
        cursor.mapped_end = cursor.mapped_end.max(backed_range.start);
        if cursor.chunks.is_empty() && cursor.mapped_end >= backed_range.end
            || cursor.lost_chunks.len() >= MAX_LOST_CHUNK_COUNT
        {
            let mut chunks = std::mem::take(&mut cursor.lost_chunks);
            chunks.append(&mut cursor.chunks);
            cursor.chunks = chunks;
        }
        cursor.chunks.retain(|(range, _)| !intersect_ranges(range, &backed_range).is_empty());
        let copy = self.copy_chunks(&mut cursor, call, backed_range.end);
        let result = match self.get_source().get_window() {
            Some(window) => {
                window.check_silence(TIER_SILENCE_TIMEOUT)?;
                let result = self.target.node.runtime.run_with_timeout(MAX_TIER_WAIT, copy).await;
                result.unwrap_or_else(|_| Ok(window.check_silence(TIER_SILENCE_TIMEOUT)?))
            }
            None => copy.await,
        };
        let end = cursor
            .lost_chunks
            .front()
            .or(cursor.chunks.front())
            .map_or(cursor.mapped_end, |(range, _)| range.start);
        if end > backed_range.start {
            self.commit_fill(Mutation::AdvanceFill { end }, Generation::default()).await?;
        }
        result
    }

    async fn copy_chunks(
        self: &Arc<Self>,
        cursor: &mut FillCursor,
        call: &FillObject,
        end: u64,
    ) -> Result<(), StorageError> {
        let runtime = &self.target.node.runtime;
        let deadline = runtime.get_boot_time() + call.duration;
        // These are the first of `cursor.chunks`.
        let mut running = VecDeque::<Arc<Chunk>>::new();
        let create_pool = || {
            CreditPool::new(runtime.clone(), self.target.node.link.create_prefetch_window(MAX_RUNNING_BYTES))
        };
        let credits = cursor.credits.get_or_insert_with(create_pool).clone();
        let mut loss = None;
        loop {
            let now = runtime.get_boot_time();
            let has_result = running.front().is_some_and(|chunk| chunk.stored.initialized());
            if now < deadline && !has_result && running.len() < MAX_RUNNING_CHUNK_COUNT {
                match cursor.chunks.get(running.len()).cloned() {
                    Some((range, size)) => match call.bandwidth_limit.map_or(Ok(()), |limit| {
                        cursor.bucket.try_charge_bytes(size, limit, now, call.duration)
                    }) {
                        Err(ready_time) if running.is_empty() => {
                            runtime.sleep(ready_time.min(deadline) - now + Duration::from_millis(1)).await;
                            continue;
                        }
                        Err(_) => {}
                        Ok(()) => {
                            let credit = credits.acquire_credit(Flow::new(call.priority, 0), size).await;
                            let window = self.get_source().get_window();
                            let _turn =
                                OptionFuture::from(window.as_deref().map(FetchWindow::wait_for_capacity))
                                    .await;
                            running.push_back(self.start_chunk(range, call.priority, Some(credit)));
                            continue;
                        }
                    },
                    None if cursor.mapped_end < end => {
                        self.map_chunks(cursor, end).await?;
                        continue;
                    }
                    None => {}
                }
            }
            let Some(chunk) = running.pop_front() else { return loss.map_or(Ok(()), Err) };
            let result = chunk.stored.wait().await.clone();
            if let (
                Err(error @ StorageError::BackingLost { range: lost_range, .. }),
                None,
                Some((range, _)),
            ) = (&result, self.get_source().get_window(), cursor.chunks.front())
            {
                self.store_intact_parts(range.clone(), lost_range.clone(), call.priority).await?;
                cursor.lost_chunks.extend(cursor.chunks.pop_front());
                loss.get_or_insert_with(|| error.clone());
                continue;
            }
            result?;
            let size = cursor.chunks.pop_front().map_or(0, |(_, size)| size);
            // Bytes that were written or faulted in earlier were not fetched.
            let pieces = chunk.fetched.get().into_iter().flatten().flatten();
            let unused_bytes = size.saturating_sub(pieces.map(|(_, data)| data.get_length()).sum());
            call.bandwidth_limit
                .into_iter()
                .for_each(|limit| cursor.bucket.refund_bytes(unused_bytes, limit));
        }
    }

    async fn map_chunks(self: &Arc<Self>, cursor: &mut FillCursor, end: u64) -> Result<(), StorageError> {
        let page = match self.map_source(cursor.mapped_end..end).await {
            // The copy of the next chunk succeeds if all of it has been overwritten, and else reports the loss.
            Err(StorageError::BackingLost { .. }) => {
                let chunk = self.list_chunks(cursor.mapped_end..end).next();
                let chunk = chunk.map(|chunk| intersect_ranges(&chunk, &(cursor.mapped_end..end)));
                MapResponse {
                    end: chunk.as_ref().map_or(end, |chunk| chunk.end),
                    data_ranges: Vec::from_iter(chunk),
                }
            }
            result => result?,
        };
        let mut chunks = Vec::<(Range<u64>, u64)>::new();
        for data in page.data_ranges {
            for chunk in self.list_chunks(data.clone()) {
                let part = intersect_ranges(&chunk, &data);
                match chunks.last_mut().filter(|(last, _)| *last == chunk) {
                    Some((_, size)) => *size += part.end - part.start,
                    None => chunks.push((chunk, part.end - part.start)),
                }
            }
        }
        cursor.mapped_end = page.end;
        // A chunk is copied whole, so the pages of its remaining extents are not needed.
        if let Some((chunk, size)) = chunks.last_mut() {
            cursor.mapped_end = chunk.end.min(end).max(page.end);
            *size += cursor.mapped_end - page.end;
        }
        cursor.chunks.extend(chunks);
        Ok(())
    }
}
