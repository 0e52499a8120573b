//! Rewrites a primary's data as new codewords. `docs/internals/protocol.md` gives the safety argument.
//!
//! Each segment is watched, read, stored as a codeword, and committed unless the watch has seen a change. The server
//! keeps nothing between two calls.

mod plan;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use stripefs_coding::{ReadError, ShardAccess, SliceError};
use stripefs_engine::{Store, StoreError};
use stripefs_flow::Flow;
use stripefs_layout::{MIB, ReplicaId, Version, intersect_ranges, subtract_ranges};
use stripefs_protocol::Payload;
use stripefs_protocol::coding::Content;
use stripefs_protocol::recode::{RecodeObject, RecodeStatus};
use stripefs_protocol::storage::{ReadResponse, StorageError};
use stripefs_replication::{RecodeRequest, RequestKind};
use tokio::sync::{Semaphore, oneshot};

use self::plan::{Segment, find_data_count, list_retired_ranges, plan_segments};
use crate::references::{convert_read_error, free_codeword};
use crate::target::Target;

/// Adjacent segments are read and written together, so that the shards' disks see long runs.
const MAX_RUNNING_BYTES: u64 = 8 * MIB;
const MAX_RUNNING_SEGMENT_COUNT: usize = 64;

/// The result of an attempt to rewrite a range. An error ends the call instead.
enum Outcome {
    Committed,
    /// The range has changed, or cannot be read now.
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

impl Recoder {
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
            let size = (segment.range.end - segment.range.start).min(MAX_RUNNING_BYTES);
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
        if let Outcome::Committed =
            self.rewrite_range(&segment.range, segment.inline_bytes, is_required).await?
        {
            return Ok(lost_ranges);
        }
        // A range that programs overwrite continuously, or a lost one, must not keep its neighbours in a frozen group.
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
        let data = match self.read_data(range, inline_bytes).await? {
            Ok(data) => data,
            Err(outcome) => return Ok(outcome),
        };
        let Some(data) = self.store_data(data, is_required).await? else { return Ok(Outcome::Skipped) };
        let result = self
            .submit_request(RecodeRequest::Write { offset: range.start, data: data.clone(), watch })
            .await;
        // After any other error, a later epoch may commit the reference.
        if let (
            Err(StorageError::RangeConflict(_) | StorageError::StaleGeneration { .. }),
            Content::Reference(slice),
        ) = (&result, &data)
        {
            free_codeword(&self.target.node, self.call.object, &self.call.groups, &slice.reference).await;
        }
        match result {
            Err(StorageError::RangeConflict(_)) => Ok(Outcome::Skipped),
            result => result.map(|()| Outcome::Committed),
        }
    }

    async fn read_data(
        &self,
        range: &Range<u64>,
        inline_bytes: u64,
    ) -> Result<Result<Bytes, Outcome>, StorageError> {
        let (target, replica) = (&self.target, self.call.primary.replica);
        let ((sender, receiver), store, read_range) =
            (oneshot::channel(), target.store.clone(), range.clone());
        let read = move || drop(sender.send(read_data_range(&*store, replica, read_range)));
        match inline_bytes {
            0 => target.reads.submit_read(read),
            size => target.submit_data_read(Flow::new(self.call.priority, replica.0), size, read),
        }
        let response = match receiver.await.map_err(|_| StorageError::TargetOffline(target.id))? {
            Ok(Some(response)) => response,
            Ok(None) => return Ok(Err(Outcome::Skipped)),
            Err(StoreError::Corrupt { .. }) => {
                target.damage.add_replica(replica);
                return Ok(Err(Outcome::Skipped));
            }
            Err(error) => return Err(target.convert_error(error)),
        };
        let (node, access) = (&target.node, self.access_shards());
        let SliceError { range, codeword, error } =
            match node.shard_client.read_response(access, range.start, &response).await {
                Ok(data) => return Ok(Ok(data.into_bytes())),
                Err(error) => error,
            };
        let failed = response.references.iter().find(|(_, slice)| slice.reference.codeword == codeword);
        let Some((_, slice)) = failed.filter(|_| error != ReadError::Unavailable) else {
            return Ok(Err(Outcome::Skipped));
        };
        Ok(Err(match convert_read_error(node, access, (range, &slice.reference), error).await {
            StorageError::BackingLost { range, .. } => Outcome::Lost(range),
            _ => Outcome::Skipped,
        }))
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
        // Whole copies must leave the space that references need.
        if self.target.get_unreserved_bytes() <= self.target.get_reference_margin() {
            return if is_required { Err(StorageError::NoSpace) } else { Ok(None) };
        }
        Ok(Some(Payload::new(data).into()))
    }
}
