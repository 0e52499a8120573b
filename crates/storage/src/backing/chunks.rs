//! Copies chunks from the backing into the object, each once, for readers and the background fill alike.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use stripefs_flow::Credit;
use stripefs_layout::{Epoch, Generation, Stripe, intersect_ranges, subtract_ranges};
use stripefs_protocol::Payload;
use stripefs_protocol::backing::BackingSource;
use stripefs_protocol::history::Mutation;
use stripefs_protocol::storage::{CopyPriority, StorageError};
use stripefs_replication::RequestKind;
use tokio::sync::SetOnce;

use super::detached::RETENTION_TIME;
use super::source::Pieces;
use super::{BackedObject, list_overlaps, read_replica};

/// With more chunks in memory, the source is faster than the object's disks.
const MAX_UNSTORED_CHUNK_COUNT: usize = 64;
/// Each extent of a fragmented chunk is a mutation of its own, and a client's mutation queues behind those in
/// flight. This is a quarter of a replica's tail.
pub(super) const MAX_RUNNING_FILL_COUNT: usize = 256;
/// With more extents waiting for their commit, a read leaves its chunk to the background fill.
const MAX_UNSTORED_PIECE_COUNT: usize = 16 * MAX_RUNNING_FILL_COUNT;
/// How long a reader waits for the background fill's fetch, which its I/O class may hold for seconds.
const ESCALATION_DELAY: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Chunk {
    /// Set when a reader finds the chunk under way.
    is_awaited: SetOnce<()>,
    /// Set when the background fill depends on the chunk being stored.
    is_required: SetOnce<()>,
    /// Set when a large read is told to return for it.
    pub is_deferred: SetOnce<()>,
    /// Includes the backing's data for every byte that was unfilled when the fetch began, or is later.
    pub fetched: SetOnce<Result<Pieces, StorageError>>,
    /// Set once the fills are committed.
    pub stored: SetOnce<Result<(), StorageError>>,
}

#[derive(Default)]
pub(super) struct ChunkTable {
    /// The chunks that are being fetched or stored, by their offset.
    running: BTreeMap<u64, Arc<Chunk>>,
    /// The chunks that were not stored, and for which a read will return.
    retained: BTreeMap<u64, Arc<Chunk>>,
    /// The last fill found no space. Until the background fill succeeds again, reads store nothing.
    is_full: bool,
    unstored_piece_count: usize,
}

impl ChunkTable {
    pub fn is_backlogged(&self) -> bool {
        self.running.len() > MAX_UNSTORED_CHUNK_COUNT
    }

    pub fn release_chunk(&mut self, offset: u64) {
        self.retained.remove(&offset);
    }

    /// Returns whether a chunk that only a reader has asked for is stored too.
    pub fn stores_reads(&self) -> bool {
        !self.is_full && self.unstored_piece_count <= MAX_UNSTORED_PIECE_COUNT
    }
}

/// Joins adjacent pieces, so that many small writes become one fill.
fn join_pieces(pieces: &[(u64, Payload)]) -> Pieces {
    let groups = pieces.chunk_by(|(offset, payload), (next, _)| offset + payload.data.len() as u64 == *next);
    let join_group = |group: &[(u64, Payload)]| match group {
        [piece] => piece.clone(),
        _ => {
            let parts: Vec<&[u8]> = group.iter().map(|(_, payload)| &*payload.data).collect();
            (group[0].0, Payload::new(parts.concat().into()))
        }
    };
    groups.map(join_group).collect()
}

/// Returns the whole chunks that share a byte with `range`, in ascending order. A chunk is a contiguous part of `stripe`
/// between two multiples of `chunk_bytes`.
pub(crate) fn list_chunks(
    stripe: Stripe,
    chunk_bytes: u64,
    range: Range<u64>,
) -> impl Iterator<Item = Range<u64>> {
    let find_chunk = move |offset: u64| {
        let start = stripe.find_owned_range(offset..range.end)?.start;
        let aligned_start = start - start % chunk_bytes;
        let mut chunks = stripe.list_owned_ranges(aligned_start..aligned_start.saturating_add(chunk_bytes));
        chunks.find(|chunk| chunk.contains(&start))
    };
    std::iter::successors(find_chunk(range.start), move |previous| find_chunk(previous.end))
}

impl BackedObject {
    pub(super) fn list_chunks(&self, range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        list_chunks(self.stripe, self.chunk_bytes, range)
    }

    /// Starts to copy the chunk `range`, unless that is under way. `credit` is that of the background fill.
    pub(super) fn start_chunk(
        self: &Arc<Self>,
        range: Range<u64>,
        priority: CopyPriority,
        mut credit: Option<Credit>,
    ) -> Arc<Chunk> {
        let mut table = self.chunks.lock();
        if let Some(chunk) = table.retained.get(&range.start).filter(|_| priority == CopyPriority::Blocking) {
            return chunk.clone();
        }
        let is_running = table.running.contains_key(&range.start);
        let chunk = table.running.entry(range.start).or_default().clone();
        drop(table);
        if priority != CopyPriority::Blocking {
            _ = chunk.is_required.set(());
        } else if is_running {
            _ = chunk.is_awaited.set(());
        }
        if is_running {
            return chunk;
        }
        let running_fetch =
            self.get_source().get_window().map(|window| window.start_fetch(range.end - range.start));
        let (object, shared_chunk) = (self.clone(), chunk.clone());
        self.target.node.runtime.spawn(async move {
            let fetched = object.fetch_chunk(&shared_chunk, range.clone(), priority).await;
            if let Some(fetch) = running_fetch
                && fetched.as_ref().is_ok_and(|pieces| !pieces.is_empty())
            {
                fetch.record_latency();
            }
            _ = shared_chunk.fetched.set(fetched.clone());
            // A smaller window would not shorten the backing's latency.
            credit.iter_mut().for_each(Credit::restart_timer);
            let stored = match fetched {
                Ok(pieces)
                    if !shared_chunk.is_required.initialized() && !object.admit_read_pieces(&pieces) =>
                {
                    Err(StorageError::NotReady)
                }
                Ok(pieces) => object.store_pieces(pieces, priority).await,
                Err(error) => Err(error),
            };
            let is_stored = stored.is_ok();
            let is_retained = {
                let mut table = object.chunks.lock();
                let is_retained = shared_chunk.is_deferred.initialized()
                    && !matches!(stored, Ok(()) | Err(StorageError::Archive(_)));
                let ended = table.running.remove_entry(&range.start).filter(|_| is_retained);
                table.retained.extend(ended);
                is_retained
            };
            _ = shared_chunk.stored.set(stored);
            credit.filter(|_| is_stored).into_iter().for_each(Credit::complete_request);
            if is_retained {
                drop(shared_chunk);
                object.target.node.runtime.sleep(RETENTION_TIME).await;
                object.chunks.lock().release_chunk(range.start);
            }
        });
        chunk
    }

    /// Returns whether `pieces`, which only a reader has asked for, are stored. A restripe has reserved its space, but
    /// a restore starts without any.
    fn admit_read_pieces(&self, pieces: &Pieces) -> bool {
        let length = pieces.iter().map(|(_, payload)| payload.data.len() as u64).sum();
        let is_reserved = matches!(self.source.lock().0, BackingSource::Objects(_));
        !self.is_provisional.load(Ordering::Relaxed)
            && self.chunks.lock().stores_reads()
            && (is_reserved || self.target.budgets.charge_growth(length, &[]))
    }

    async fn fetch_chunk(
        &self,
        chunk: &Chunk,
        range: Range<u64>,
        priority: CopyPriority,
    ) -> Result<Pieces, StorageError> {
        let (replica, uncommitted_end) = (self.replica, self.uncommitted_end.load(Ordering::SeqCst));
        let unfilled_ranges = read_replica(&self.target, move |store| {
            let backed_range = store.get_replica_info(replica)?.attributes.backed_range;
            let backed_range = if backed_range.end == 0 { 0..uncommitted_end } else { backed_range };
            let range = intersect_ranges(&range, &backed_range);
            if range.is_empty() {
                return Ok(Vec::new());
            }
            let (runs, _) = store.map_range(replica, range.clone(), usize::MAX)?;
            Ok(subtract_ranges(range, runs.into_iter().map(|run| run.range).collect()))
        });
        let unfilled_ranges = unfilled_ranges.await?;
        let Some((first, last)) = unfilled_ranges.first().zip(unfilled_ranges.last()) else {
            return Ok(Vec::new());
        };
        // One request also returns the bytes that are overwritten. Their loss must not fail the others.
        let read_with =
            async |priority| match self.get_source().read_data(first.start..last.end, priority).await {
                Err(StorageError::BackingLost { .. }) if unfilled_ranges.len() > 1 => {
                    self.fetch_ranges(&unfilled_ranges, priority).await
                }
                result => result,
            };
        // A fetch through a window is admitted before it starts, so a second one would be no faster.
        let can_escalate = priority != CopyPriority::Blocking && self.get_source().get_window().is_none();
        let escalate = async {
            chunk.is_awaited.wait().await;
            self.target.node.runtime.sleep(ESCALATION_DELAY).await;
            read_with(CopyPriority::Blocking).await
        };
        let pieces = tokio::select! {
            biased;
            result = read_with(priority) => result?,
            result = escalate, if can_escalate => result?,
        };
        let mut pieces = join_pieces(&pieces);
        // A hole never counts as filled, so the request also returns the filled extents between two holes.
        pieces.retain(|(offset, payload)| {
            list_overlaps(&unfilled_ranges, *offset..offset + payload.data.len() as u64).next().is_some()
        });
        Ok(pieces)
    }

    /// Fills what is left of the chunk `range`, whose fetch has failed for `lost_range`.
    pub(super) async fn store_intact_parts(
        &self,
        range: Range<u64>,
        lost_range: Range<u64>,
        priority: CopyPriority,
    ) -> Result<(), StorageError> {
        let mut failures = vec![(range, lost_range)];
        while let Some((range, lost_range)) = failures.pop() {
            for part in
                subtract_ranges(range.clone(), vec![lost_range]).into_iter().filter(|part| *part != range)
            {
                match self.fetch_chunk(&Chunk::default(), part.clone(), priority).await {
                    Err(StorageError::BackingLost { range: lost_range, .. }) => {
                        failures.push((part, lost_range))
                    }
                    result => self.store_pieces(result?, priority).await?,
                }
            }
        }
        Ok(())
    }

    async fn fetch_ranges(
        &self,
        ranges: &[Range<u64>],
        priority: CopyPriority,
    ) -> Result<Pieces, StorageError> {
        let (source, mut pieces) = (self.get_source(), Vec::new());
        for range in ranges {
            pieces.extend(source.read_data(range.clone(), priority).await?);
        }
        Ok(pieces)
    }

    async fn store_pieces(&self, pieces: Pieces, priority: CopyPriority) -> Result<(), StorageError> {
        if pieces.is_empty() {
            return Ok(());
        }
        let piece_count = pieces.len();
        self.chunks.lock().unstored_piece_count += piece_count;
        let fills = stream::iter(pieces).map(Ok).try_for_each_concurrent(
            MAX_RUNNING_FILL_COUNT,
            |(offset, data)| async move {
                let _slot = self.fill_slots.acquire().await;
                self.store_piece(offset, data, priority).await
            },
        );
        let result = fills.await;
        let mut table = self.chunks.lock();
        table.unstored_piece_count -= piece_count;
        table.is_full = result == Err(StorageError::NoSpace);
        result
    }

    /// Returns once `mutation` is committed on the whole write set. A reference is refused unless `generation` is current.
    pub(super) async fn commit_fill(
        &self,
        mutation: Mutation,
        generation: Generation,
    ) -> Result<(), StorageError> {
        let kind = RequestKind::Fill(mutation);
        self.target.submit_local_request(self.replica, (Epoch::default(), generation), kind).await
    }
}
