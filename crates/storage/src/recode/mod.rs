//! Rewrites a primary's data as new codewords. `docs/internals/protocol.md` gives the safety argument.
//!
//! Each segment is watched, read, stored in a codeword, and committed unless its watch has seen a change. The server
//! keeps nothing between two calls.

mod plan;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, stream};
use stripefs_coding::{ShardAccess, SliceError};
use stripefs_engine::{Store, StoreError};
use stripefs_flow::Flow;
use stripefs_layout::{GIB, MIB, ReplicaId, Version, intersect_ranges, subtract_ranges};
use stripefs_protocol::Payload;
use stripefs_protocol::coding::{Content, ReferenceSlice, SHARED_OWNER};
use stripefs_protocol::recode::{RecodeObject, RecodeSelection, RecodeStatus, SelectionStatus};
use stripefs_protocol::storage::{CopyPriority, ReadResponse, StorageError};
use stripefs_replication::{RecodeRequest, RequestKind};
use tokio::sync::{Semaphore, oneshot};

use self::plan::{
    Batch, MAX_BATCH_SEGMENT_COUNT, Plan, Segment, compute_disk_bytes, find_data_count, is_covered,
    list_retired_ranges, plan_batches,
};
use crate::references::{convert_read_error, free_slices};
use crate::target::Target;

/// Adjacent segments are read and written together, so that the shards' disks see long runs.
const MAX_RUNNING_BYTES: u64 = 8 * MIB;
const MAX_RUNNING_BATCH_COUNT: usize = 64;
/// A shorter segment counts as this long, which leaves half of a primary's range watches to clients.
const MIN_SEGMENT_CHARGE: u64 = MAX_RUNNING_BYTES / (2 * MAX_BATCH_SEGMENT_COUNT as u64);
/// What a shard can receive until the usual frees follow. With less space, a primary rewrites one batch at a time, and
/// frees its old codewords at once.
const AMPLE_BYTES: u64 = GIB;

/// Why an attempt has not rewritten a segment. An error ends the call instead.
#[derive(Clone, PartialEq, Eq)]
enum Failure {
    /// It has changed since it was planned, or its inline bytes are damaged.
    Skipped,
    /// Shards are unreachable, or space is lacking.
    Deferred,
    Lost(Range<u64>),
}

/// What some attempts have left in place.
#[derive(Default)]
struct Remainder {
    deferred_offsets: Vec<u64>,
    lost_ranges: Vec<Range<u64>>,
}

/// A segment that is watched and read.
struct SegmentData<'a> {
    segment: &'a Segment,
    watch: Version,
    references: Vec<(u64, ReferenceSlice)>,
    data: Bytes,
}

struct Recoder {
    target: Arc<Target>,
    call: Arc<RecodeObject>,
}

/// Serves a leader of version 5.
pub(crate) async fn run_recode(
    target: Arc<Target>,
    recode: RecodeObject,
) -> Result<RecodeStatus, StorageError> {
    let selection = RecodeSelection { kept_stamp: recode.generation, bucket_end: None, recode };
    Ok(recode_selection(target, selection).await?.status)
}

pub(crate) async fn recode_selection(
    target: Arc<Target>,
    selection: RecodeSelection,
) -> Result<SelectionStatus, StorageError> {
    let recoder = Recoder { target, call: Arc::new(selection.recode.clone()) };
    let selects_all = selection.bucket_end.is_none();
    // From now on the index is complete, and its references to frozen groups only disappear.
    recoder.watch_range(0..0).await?;
    let Plan { batches, unselected_ranges, end } =
        recoder.read_index(move |store, _| plan_batches(store, &selection)).await?;
    let (unvisited_offset, Remainder { deferred_offsets, mut lost_ranges }) =
        recoder.rewrite_batches(&batches).await?;
    let end = unvisited_offset.unwrap_or(end);
    let skipped_ranges = match selects_all {
        true => {
            recoder.read_index(move |store, call| list_retired_ranges(store, call, call.offset..end)).await?
        }
        false => Vec::new(),
    };
    // The fragments of an overwritten range are missing too.
    lost_ranges.retain(|lost| skipped_ranges.iter().any(|range| !intersect_ranges(range, lost).is_empty()));
    let visited_ranges = unselected_ranges.iter().take_while(|range| range.start < end);
    Ok(SelectionStatus {
        status: RecodeStatus {
            next_offset: (end < u64::MAX).then_some(end),
            first_skipped_offset: skipped_ranges.first().map(|range| range.start),
            lost_ranges,
        },
        first_deferred_offset: deferred_offsets.into_iter().min(),
        unselected_bytes: visited_ranges.map(|range| range.end - range.start).sum(),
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

/// Returns the whole of each unshared codeword of `input` that has no byte outside its segment.
fn list_covered_codewords(input: &SegmentData) -> Vec<ReferenceSlice> {
    let covered =
        input.references.iter().filter(|(offset, slice)| is_covered(&input.segment.range, *offset, slice));
    let mut slices = Vec::from_iter(
        covered.map(|(_, slice)| ReferenceSlice { range: 0..slice.reference.length, ..slice.clone() }),
    );
    slices.dedup_by_key(|slice| slice.reference.codeword);
    slices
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

    /// Returns the start of the first batch that the call's duration leaves unvisited, and what the others have left.
    async fn rewrite_batches(&self, batches: &[Batch]) -> Result<(Option<u64>, Remainder), StorageError> {
        let (runtime, window) = (&self.target.node.runtime, &Semaphore::new(MAX_RUNNING_BYTES as usize));
        let deadline = runtime.get_boot_time() + self.call.duration;
        let visit_batch = |index: usize| async move {
            let batch = &batches[index];
            let length: u64 = batch.iter().map(|segment| segment.get_length().max(MIN_SEGMENT_CHARGE)).sum();
            let size = if self.has_ample_space() { length.min(MAX_RUNNING_BYTES) } else { MAX_RUNNING_BYTES };
            let _permit = window.acquire_many(size as u32).await.ok()?;
            if runtime.get_boot_time() > deadline {
                return None;
            }
            Some(self.rewrite_batch(batch).await.inspect_err(|_| window.close()))
        };
        // Each started attempt runs to its end, because it may have to free its fragments.
        let results = stream::iter(0..batches.len()).map(visit_batch).buffered(MAX_RUNNING_BATCH_COUNT);
        let results: Vec<_> = results.collect().await;
        let unvisited_offset =
            results.iter().position(Option::is_none).map(|index| batches[index][0].range.start);
        let mut total = Remainder::default();
        for result in results.into_iter().flatten() {
            let Remainder { deferred_offsets, lost_ranges } = result?;
            total.deferred_offsets.extend(deferred_offsets);
            total.lost_ranges.extend(lost_ranges);
        }
        Ok((unvisited_offset, total))
    }

    async fn rewrite_batch(&self, batch: &[Segment]) -> Result<Remainder, StorageError> {
        let mut remainder = Remainder::default();
        for (segment, failure) in self.rewrite_segments(batch).await? {
            if failure == Failure::Deferred {
                remainder.deferred_offsets.push(segment.range.start);
            }
            // A lost codeword must not keep its neighbours in a frozen group.
            for range in segment.retired_ranges.iter().cloned() {
                for range in
                    self.read_index(move |store, call| list_retired_ranges(store, call, range)).await?
                {
                    let part = [Segment { retired_ranges: vec![range.clone()], range, ..Segment::default() }];
                    if let Some((_, Failure::Lost(range))) = self.rewrite_segments(&part).await?.pop() {
                        remainder.lost_ranges.push(range);
                    }
                }
            }
        }
        Ok(remainder)
    }

    /// Stores the readable ones of `segments` in one codeword. Returns those that were not submitted.
    async fn rewrite_segments<'a>(
        &self,
        segments: &'a [Segment],
    ) -> Result<Vec<(&'a Segment, Failure)>, StorageError> {
        let (mut inputs, mut failures) = (Vec::new(), Vec::new());
        let results = join_all(segments.iter().map(|segment| self.read_segment(segment))).await;
        for (segment, result) in segments.iter().zip(results) {
            match result? {
                Ok(input) => inputs.push(input),
                Err(failure) => failures.push((segment, failure)),
            }
        }
        let is_required = inputs.iter().any(|input| !input.segment.retired_ranges.is_empty());
        // Fewer segments may get a narrower code than was planned.
        let is_deferred = !is_required && failures.iter().any(|(_, failure)| *failure == Failure::Deferred);
        let contents = match inputs.is_empty() || is_deferred {
            true => None,
            false => self.store_segments(&inputs, is_required).await?,
        };
        let Some(contents) = contents else {
            failures.extend(inputs.iter().map(|input| (input.segment, Failure::Deferred)));
            return Ok(failures);
        };
        let commits = inputs.iter().zip(contents).map(|(input, content)| self.commit_segment(input, content));
        let (results, dead): (Vec<_>, Vec<_>) = join_all(commits).await.into_iter().unzip();
        self.free_slices(&dead.concat()).await;
        results.into_iter().collect::<Result<(), _>>().map(|()| failures)
    }

    async fn free_slices(&self, dead: &[ReferenceSlice]) {
        free_slices(&self.target.node, self.call.object, &self.call.groups, dead).await;
    }

    async fn read_segment<'a>(
        &self,
        segment: &'a Segment,
    ) -> Result<Result<SegmentData<'a>, Failure>, StorageError> {
        let watch = self.watch_range(segment.range.clone()).await?;
        let Some(response) = self.read_extents(&segment.range, segment.inline_bytes).await? else {
            return Ok(Err(Failure::Skipped));
        };
        let data = self.read_codewords(segment.range.start, &response).await;
        Ok(data.map(|data| SegmentData { segment, watch, references: response.references, data }))
    }

    /// Also returns the slices to free. A conflict with a write is no error.
    async fn commit_segment(
        &self,
        input: &SegmentData<'_>,
        content: Content,
    ) -> (Result<(), StorageError>, Vec<ReferenceSlice>) {
        let SegmentData { segment, watch, data, .. } = input;
        // Programs may overwrite some bytes of the range continuously.
        let fallback =
            (!segment.retired_ranges.is_empty() && self.call.is_repeated && self.has_inline_space())
                .then(|| Payload::new(data.clone()));
        let request = RecodeRequest::Write {
            offset: segment.range.start,
            data: content.clone(),
            fallback,
            watch: *watch,
        };
        let result = self.submit_request(request).await;
        let dead = match (&result, content) {
            // The usual frees follow seconds later, which spares readers a second request.
            (Ok(()), _) if !self.has_ample_space() => list_covered_codewords(input),
            // After any other error, a later epoch may commit the reference.
            (
                Err(StorageError::RangeConflict(_) | StorageError::StaleGeneration { .. }),
                Content::Reference(slice),
            ) => vec![slice],
            _ => Vec::new(),
        };
        match result {
            Err(StorageError::RangeConflict(_)) => (Ok(()), dead),
            result => (result, dead),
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

    async fn read_codewords(&self, offset: u64, response: &ReadResponse) -> Result<Bytes, Failure> {
        let (node, access) = (&self.target.node, self.access_shards());
        let SliceError { range, codeword, error } =
            match node.shard_client.read_response(access, offset, response).await {
                Ok(data) => return Ok(data.into_bytes()),
                Err(error) => error,
            };
        let failed = response.references.iter().find(|(_, slice)| slice.reference.codeword == codeword);
        let (_, slice) = failed.ok_or(Failure::Skipped)?;
        Err(match convert_read_error(node, access, (range, &slice.reference), error).await {
            StorageError::BackingLost { range, .. } => Failure::Lost(range),
            _ => Failure::Deferred,
        })
    }

    /// Returns the new content of each of `inputs`, or `None` if they stay as they are stored.
    async fn store_segments(
        &self,
        inputs: &[SegmentData<'_>],
        is_required: bool,
    ) -> Result<Option<Vec<Content>>, StorageError> {
        let length = inputs.iter().map(|input| input.segment.get_length()).sum();
        if let Some(data_count) = find_data_count(&self.call.groups, length) {
            let mut slice = self.store_codeword(inputs).await;
            // With few usable shards, the code can be too narrow to free anything.
            let is_wasteful = |slice: &mut ReferenceSlice| {
                let stored_count = slice.reference.data_count.into();
                stored_count < data_count
                    && compute_disk_bytes(&self.call.groups, length, stored_count)
                        >= inputs.iter().map(|input| input.segment.disk_bytes).sum()
            };
            self.free_slices(slice.take_if(|slice| !is_required && is_wasteful(slice)).as_slice()).await;
            match slice {
                Some(slice) => {
                    let mut end = 0;
                    let select_part = |input: &SegmentData| {
                        let start = end;
                        end += input.segment.get_length();
                        Content::Reference(slice.select_part(start..end))
                    };
                    return Ok(Some(inputs.iter().map(select_part).collect()));
                }
                None if !is_required && self.call.priority <= CopyPriority::Drain => return Ok(None),
                None if !self.call.permits_inline => return Err(StorageError::NotReady),
                None if !is_required => return Ok(None),
                None => {}
            }
        }
        if !self.has_inline_space() {
            return if is_required { Err(StorageError::NoSpace) } else { Ok(None) };
        }
        Ok(Some(inputs.iter().map(|input| Payload::new(input.data.clone()).into()).collect()))
    }

    async fn store_codeword(&self, inputs: &[SegmentData<'_>]) -> Option<ReferenceSlice> {
        let (object, data) = match inputs {
            [input] => (self.call.object, input.data.clone()),
            _ => (SHARED_OWNER, Vec::from_iter(inputs.iter().map(|input| &input.data[..])).concat().into()),
        };
        let access = ShardAccess { object, ..self.access_shards() };
        self.target.node.shard_client.store_data(access, self.call.generation, &data, &mut None).await
    }
}
