//! The background fill, which visits the backing's data in ascending order and skips its holes.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use stripefs_layout::{BootTime, MIB, intersect_ranges};
use stripefs_protocol::backing::{FillObject, FillStatus};
use stripefs_protocol::history::{Data, Mutation};
use stripefs_protocol::storage::StorageError;

use super::chunks::Chunk;
use super::{BackedObject, FetchWindow, access_backing, read_replica};
use crate::io_class::IoClass;
use crate::target::Target;

/// Half of a replica's tail, which leaves the other half to clients.
const MAX_RUNNING_BYTES: u64 = 8 * MIB;
const MAX_RUNNING_CHUNK_COUNT: usize = 32;
/// Writes and generation changes commit after the fills before them, at the speed of the slowest member.
const TARGET_COMMIT_LATENCY: Duration = Duration::from_millis(200);

/// The position of the fill. Every byte before the first of `chunks`, or else before `mapped_end`, is done.
#[derive(Default)]
pub(super) struct FillCursor {
    /// Each with an upper bound of its data in the backing.
    chunks: VecDeque<(Range<u64>, u64)>,
    mapped_end: u64,
    /// The bytes that the bandwidth limit permitted at `credit_time`.
    credit_bytes: f64,
    credit_time: Option<BootTime>,
    /// A chunk starts while at most this many bytes are in flight.
    window_bytes: u64,
}

impl FillCursor {
    /// Doubles the window in each round of fast commits, and shrinks it by each slow one.
    fn record_commit(&mut self, size: u64, latency: Duration) {
        self.window_bytes = if latency < TARGET_COMMIT_LATENCY {
            (self.window_bytes + size).min(MAX_RUNNING_BYTES)
        } else {
            self.window_bytes.saturating_sub(size)
        };
    }

    /// Takes `size` bytes of credit, or returns how long that must wait.
    fn take_credit(&mut self, call: &FillObject, now: BootTime, size: u64) -> Result<(), Duration> {
        let Some(limit) = call.bandwidth_limit.map(|limit| limit.max(1) as f64) else { return Ok(()) };
        let elapsed = now - self.credit_time.replace(now).unwrap_or(now);
        let max_credit = size as f64 + limit * call.duration.as_secs_f64();
        self.credit_bytes = (self.credit_bytes + limit * elapsed.as_secs_f64()).min(max_credit);
        if self.credit_bytes < size as f64 {
            return Err(
                Duration::from_secs_f64((size as f64 - self.credit_bytes) / limit) + Duration::from_millis(1)
            );
        }
        self.credit_bytes -= size as f64;
        Ok(())
    }
}

pub(crate) async fn run_fill(target: Arc<Target>, call: FillObject) -> Result<FillStatus, StorageError> {
    let replica = call.primary.replica;
    let get_info = || read_replica(&target, move |store| store.get_replica_info(replica));
    let mut info = get_info().await?;
    // An empty `backed_range` would otherwise mean that the fill has not begun.
    if info.attributes.generation < call.generation {
        return Err(StorageError::NotReady);
    }
    if !info.attributes.backed_range.is_empty() {
        let range = info.attributes.backed_range;
        access_backing(&target, replica, |object| object.continue_fill(&call, range)).await?;
        info = get_info().await?;
    }
    Ok(FillStatus { is_finished: info.attributes.backed_range.is_empty(), stored_bytes: info.owned_bytes })
}

impl BackedObject {
    async fn continue_fill(
        self: Arc<Self>,
        call: &FillObject,
        backed_range: Range<u64>,
    ) -> Result<(), StorageError> {
        let mut cursor = self.fill_cursor.lock().await;
        cursor.mapped_end = cursor.mapped_end.max(backed_range.start);
        cursor.chunks.retain(|(range, _)| !intersect_ranges(range, &backed_range).is_empty());
        let result = self.copy_chunks(&mut cursor, call, backed_range.end).await;
        let end = cursor.chunks.front().map_or(cursor.mapped_end, |(range, _)| range.start);
        if end > backed_range.start {
            self.commit_fill(Mutation::AdvanceFill { end }).await?;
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
        let mut running_bytes = 0;
        let max_running_bytes = self.target.scheduler.get_max_prefetch_bytes().min(MAX_RUNNING_BYTES);
        loop {
            let now = runtime.get_boot_time();
            if now < deadline
                && running_bytes < max_running_bytes
                && running_bytes <= cursor.window_bytes
                && running.len() < MAX_RUNNING_CHUNK_COUNT
            {
                match cursor.chunks.get(running.len()).cloned() {
                    Some((range, size)) => match cursor.take_credit(call, now, size) {
                        Ok(()) => {
                            let window = self.get_source().get_window();
                            // A source without a window admits each fetch to its I/O class itself.
                            if window.is_some() {
                                self.target.scheduler.admit_bytes(IoClass::Copy(call.priority), size).await;
                            }
                            let _turn =
                                OptionFuture::from(window.as_deref().map(FetchWindow::wait_for_capacity))
                                    .await;
                            running.push_back(self.start_chunk(range, call.priority));
                            running_bytes += size;
                            continue;
                        }
                        Err(delay) if running.is_empty() => {
                            runtime.sleep(delay.min(deadline - now)).await;
                            continue;
                        }
                        Err(_) => {}
                    },
                    None if cursor.mapped_end < end => {
                        self.map_chunks(cursor, end).await?;
                        continue;
                    }
                    None => {}
                }
            }
            let Some(chunk) = running.pop_front() else { return Ok(()) };
            let latency = chunk.stored.wait().await.clone()?;
            let size = cursor.chunks.pop_front().map_or(0, |(_, size)| size);
            running_bytes -= size;
            cursor.record_commit(size, latency);
            // Bytes that were written or faulted in earlier were not fetched.
            let pieces = chunk.fetched.get().into_iter().flatten().flatten();
            cursor.credit_bytes +=
                size.saturating_sub(pieces.map(|(_, data)| data.get_length()).sum()) as f64;
        }
    }

    async fn map_chunks(&self, cursor: &mut FillCursor, end: u64) -> Result<(), StorageError> {
        let page = self.get_source().map_data(&self.stripe, cursor.mapped_end..end).await?;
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
