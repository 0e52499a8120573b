//! Rewrites a primary's data as new codewords. `docs/internals/protocol.md` gives the safety argument.
//!
//! Each segment is watched, read, stored as a codeword, and committed unless the watch has seen a change. The server
//! keeps nothing between two calls.

mod plan;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use stripefs_coding::{ShardAccess, SliceError};
use stripefs_engine::{Store, StoreError};
use stripefs_flow::Flow;
use stripefs_layout::{GIB, MIB, ReplicaId, Version, intersect_ranges, subtract_ranges};
use stripefs_protocol::Payload;
use stripefs_protocol::coding::{Content, Reference};
use stripefs_protocol::recode::{RecodeObject, RecodeStatus};
use stripefs_protocol::storage::{ReadResponse, StorageError};
use stripefs_replication::{RecodeRequest, RequestKind};
use tokio::sync::{Semaphore, oneshot};

use self::plan::{Segment, find_data_count, list_retired_ranges, plan_segments};
use crate::references::{convert_read_error, free_codewords};
use crate::target::Target;

/// Adjacent segments are read and written together, so that the shards' disks see long runs.
const MAX_RUNNING_BYTES: u64 = 8 * MIB;
const MAX_RUNNING_SEGMENT_COUNT: usize = 64;
/// What a shard can receive until the usual frees follow. With less space, a primary rewrites one segment at a time, and
/// frees its old codewords at once.
const AMPLE_BYTES: u64 = GIB;

/// The result of an attempt to rewrite a range. An error ends the call instead.
enum Outcome {
    /// It is committed, or a write has refused it.
    Decided,
    /// The range cannot be read or stored now.
    Skipped,
    Lost(Range<u64>),
}

struct Recoder {
    target: Arc<Target>,
    call: Arc<RecodeObject>,
}

pub(crate) async fn run_recode(
    target: Arc<Target>,
    call: RecodeObject,
) -> Result<RecodeStatus, StorageError> {
    let recoder = Recoder { target, call: Arc::new(call) };
    // From now on the index is complete, and its references to frozen groups only disappear.
    recoder.watch_range(0..0).await?;
    let (segments, page_end) = recoder.read_index(plan_segments).await?;
    let (unvisited_offset, mut lost_ranges) = recoder.rewrite_segments(&segments).await?;
    let end = unvisited_offset.unwrap_or(page_end);
    let skipped_ranges =
        recoder.read_index(move |store, call| list_retired_ranges(store, call, call.offset..end)).await?;
    // The fragments of an overwritten range are missing too.
    lost_ranges.retain(|lost| skipped_ranges.iter().any(|range| !intersect_ranges(range, lost).is_empty()));
    Ok(RecodeStatus {
        next_offset: (end < u64::MAX).then_some(end),
        first_skipped_offset: skipped_ranges.first().map(|range| range.start),
        lost_ranges,
    })
}

/// Returns `None` if a part of `range` is not data, or may be outdated. Reads the disk.
fn read_data_range(
    store: &dyn Store,
    replica: ReplicaId,
    range: Range<u64>,
) -> Result<Option<ReadResponse>, StoreError> {
    let (runs, _) = store.map_range(replica, range.clone(), usize::MAX)?;
    let data_ranges = runs.into_iter().filter(|run| !run.is_tombstone).map(|run| run.range).collect();
    if !subtract_ranges(range.clone(), data_ranges).is_empty() {
        return Ok(None);
    }
    let output = store.read_range(replica, range.clone())?;
    let response = ReadResponse { data: output.data, references: output.references, size: output.size };
    Ok((output.is_complete && response.get_length() == range.end - range.start).then_some(response))
}

/// Returns the unshared codewords of `response` whose bytes all lie within the file range `range`.
fn list_covered_codewords(range: &Range<u64>, response: &ReadResponse) -> Vec<Arc<Reference>> {
    let covered = response.references.iter().filter(|(offset, slice)| {
        let start = offset.checked_sub(slice.range.start.into()).filter(|start| *start >= range.start);
        !slice.reference.is_shared
            && start.is_some_and(|start| start + u64::from(slice.reference.length) <= range.end)
    });
    let mut references = Vec::from_iter(covered.map(|(_, slice)| slice.reference.clone()));
    references.dedup_by_key(|reference| reference.codeword);
    references
}

impl Recoder {
    /// Whole copies must leave the space that references need.
    fn has_inline_space(&self) -> bool {
        self.target.get_unreserved_bytes() > self.target.get_reference_margin()
    }

    fn has_ample_space(&self) -> bool {
        self.target.node.shard_client.has_available_bytes(&self.call.groups, AMPLE_BYTES)
    }

    async fn read_index<T: Send + 'static>(
        &self,
        read: impl FnOnce(&dyn Store, &RecodeObject) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T, StorageError> {
        let call = self.call.clone();
        let result = self.target.read_store(move |store| read(store, &call)).await;
        result.map_err(|error| self.target.convert_error(error))
    }

    fn access_shards(&self) -> ShardAccess<'_> {
        let RecodeObject { object, groups, priority, .. } = &*self.call;
        ShardAccess {
            object: *object,
            groups,
            capability: None,
            priority: Some(*priority),
            is_overwrite: true,
        }
    }

    async fn submit_request(&self, request: RecodeRequest) -> Result<(), StorageError> {
        let RecodeObject { primary, epoch, generation, .. } = *self.call;
        self.target
            .submit_local_request(primary.replica, (epoch, generation), RequestKind::Recode(request))
            .await
    }

    /// Returns once the store has every version before the watch.
    async fn watch_range(&self, range: Range<u64>) -> Result<Version, StorageError> {
        match self.submit_request(RecodeRequest::Watch(range)).await {
            Err(StorageError::RangeConflict(version)) => Ok(version),
            result => Err(result.err().unwrap_or(StorageError::NotReady)),
        }
    }

    /// Returns the start of the first segment that the call's duration leaves unvisited, and the lost ranges.
    async fn rewrite_segments(
        &self,
        segments: &[Segment],
    ) -> Result<(Option<u64>, Vec<Range<u64>>), StorageError> {
        let (runtime, window) = (&self.target.node.runtime, &Semaphore::new(MAX_RUNNING_BYTES as usize));
        let deadline = runtime.get_boot_time() + self.call.duration;
        let visit_segment = |index: usize| async move {
            let segment = &segments[index];
            let length = segment.range.end - segment.range.start;
            let size = if self.has_ample_space() { length.min(MAX_RUNNING_BYTES) } else { MAX_RUNNING_BYTES };
            let _permit = window.acquire_many(size as u32).await.ok()?;
            if runtime.get_boot_time() > deadline {
                return None;
            }
            Some(self.rewrite_segment(segment).await.inspect_err(|_| window.close()))
        };
        // Each started attempt runs to its end, because it may have to free its fragments.
        let results = stream::iter(0..segments.len()).map(visit_segment).buffered(MAX_RUNNING_SEGMENT_COUNT);
        let results: Vec<_> = results.collect().await;
        let unvisited_offset =
            results.iter().position(Option::is_none).map(|index| segments[index].range.start);
        let lost_ranges = results.into_iter().flatten().collect::<Result<Vec<_>, _>>()?;
        Ok((unvisited_offset, lost_ranges.concat()))
    }

    /// Returns the lost ranges of `segment`.
    async fn rewrite_segment(&self, segment: &Segment) -> Result<Vec<Range<u64>>, StorageError> {
        let (is_required, mut lost_ranges) = (!segment.retired_ranges.is_empty(), Vec::new());
        if let Outcome::Decided =
            self.rewrite_range(&segment.range, segment.inline_bytes, is_required).await?
        {
            return Ok(lost_ranges);
        }
        // A lost codeword must not keep its neighbours in a frozen group.
        for range in &segment.retired_ranges {
            let listed_range = range.clone();
            let remaining =
                self.read_index(move |store, call| list_retired_ranges(store, call, listed_range));
            for range in remaining.await? {
                if let Outcome::Lost(range) = self.rewrite_range(&range, 0, true).await? {
                    lost_ranges.push(range);
                }
            }
        }
        Ok(lost_ranges)
    }

    async fn rewrite_range(
        &self,
        range: &Range<u64>,
        inline_bytes: u64,
        is_required: bool,
    ) -> Result<Outcome, StorageError> {
        let watch = self.watch_range(range.clone()).await?;
        let Some(response) = self.read_extents(range, inline_bytes).await? else {
            return Ok(Outcome::Skipped);
        };
        let data = match self.read_codewords(range.start, &response).await {
            Ok(data) => data,
            Err(outcome) => return Ok(outcome),
        };
        // Programs may overwrite some bytes of the range continuously.
        let fallback = (is_required && self.call.is_repeated && self.has_inline_space())
            .then(|| Payload::new(data.clone()));
        let Some(data) = self.store_data(data, is_required).await? else { return Ok(Outcome::Skipped) };
        let request = RecodeRequest::Write { offset: range.start, data: data.clone(), fallback, watch };
        let result = self.submit_request(request).await;
        let dead = match (&result, data) {
            // The usual frees follow seconds later, which spares readers a second request.
            (Ok(()), _) if !self.has_ample_space() => list_covered_codewords(range, &response),
            // After any other error, a later epoch may commit the reference.
            (
                Err(StorageError::RangeConflict(_) | StorageError::StaleGeneration { .. }),
                Content::Reference(slice),
            ) => {
                vec![slice.reference]
            }
            _ => Vec::new(),
        };
        free_codewords(&self.target.node, self.call.object, &self.call.groups, &dead).await;
        match result {
            Err(StorageError::RangeConflict(_)) => Ok(Outcome::Decided),
            result => result.map(|()| Outcome::Decided),
        }
    }

    /// Returns `None` if `range` has changed since it was planned, or the disk cannot read it.
    async fn read_extents(
        &self,
        range: &Range<u64>,
        inline_bytes: u64,
    ) -> Result<Option<ReadResponse>, StorageError> {
        let (target, replica) = (&self.target, self.call.primary.replica);
        let ((sender, receiver), store, range) = (oneshot::channel(), target.store.clone(), range.clone());
        let read = move || drop(sender.send(read_data_range(&*store, replica, range)));
        match inline_bytes {
            0 => target.reads.submit_read(read),
            size => target.submit_data_read(Flow::new(self.call.priority, replica.0), size, read),
        }
        match receiver.await.map_err(|_| StorageError::TargetOffline(target.id))? {
            Err(StoreError::Corrupt { .. }) => {
                target.damage.add_replica(replica);
                Ok(None)
            }
            result => result.map_err(|error| target.convert_error(error)),
        }
    }

    async fn read_codewords(&self, offset: u64, response: &ReadResponse) -> Result<Bytes, Outcome> {
        let (node, access) = (&self.target.node, self.access_shards());
        let SliceError { range, codeword, error } =
            match node.shard_client.read_response(access, offset, response).await {
                Ok(data) => return Ok(data.into_bytes()),
                Err(error) => error,
            };
        let failed = response.references.iter().find(|(_, slice)| slice.reference.codeword == codeword);
        let (_, slice) = failed.ok_or(Outcome::Skipped)?;
        Err(match convert_read_error(node, access, (range, &slice.reference), error).await {
            StorageError::BackingLost { range, .. } => Outcome::Lost(range),
            _ => Outcome::Skipped,
        })
    }

    /// Returns `None` if `data` stays as it is stored.
    async fn store_data(&self, data: Bytes, is_required: bool) -> Result<Option<Content>, StorageError> {
        let (call, shards) = (&self.call, &self.target.node.shard_client);
        if find_data_count(&call.groups, data.len() as u64).is_some() {
            match shards.store_data(self.access_shards(), call.generation, &data, &mut None).await {
                Some(slice) => return Ok(Some(Content::Reference(slice))),
                None if !call.permits_inline => return Err(StorageError::NotReady),
                None if !is_required => return Ok(None),
                None => {}
            }
        }
        if !self.has_inline_space() {
            return if is_required { Err(StorageError::NoSpace) } else { Ok(None) };
        }
        Ok(Some(Payload::new(data).into()))
    }
}
