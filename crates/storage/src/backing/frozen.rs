//! The source of a restripe: the file's previous objects.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use futures::future::{BoxFuture, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use stripefs_layout::{KIB, ObjectId, Stripe, intersect_ranges, merge_ranges};
use stripefs_protocol::Payload;
use stripefs_protocol::backing::{FrozenLayout, MapReplica};
use stripefs_protocol::coding::{Content, ReferenceSlice};
use stripefs_protocol::history::Data;
use stripefs_protocol::storage::{CopyPriority, MapResponse, StorageError};

use super::frozen_replicas::FrozenReplicas;
use super::source::{Pieces, Source};
use super::{SharedRoutes, read_replica};
use crate::references::convert_read_error;
use crate::target::Target;

const MAX_CONCURRENT_MAP_COUNT: usize = 32;
/// A map skips the units of other stripes between its pages.
const RUNS_PER_PAGE: usize = 128;
const MAX_PAGE_COUNT: usize = 8;

pub(super) struct FrozenSource {
    target: Arc<Target>,
    frozen: FrozenLayout,
    routes: SharedRoutes,
}

impl FrozenSource {
    pub fn new(target: Arc<Target>, frozen: FrozenLayout, routes: SharedRoutes) -> Self {
        Self { target, frozen, routes }
    }

    fn find_object(&self, id: ObjectId) -> Result<FrozenReplicas<'_>, StorageError> {
        let index = self.frozen.objects.binary_search_by_key(&id, |object| object.object);
        let index =
            index.map_err(|_| StorageError::InvalidRequest(format!("the backing lacks object {id}")))?;
        Ok(FrozenReplicas { target: &self.target, object: &self.frozen.objects[index] })
    }

    async fn read_object(
        &self,
        id: ObjectId,
        mut range: Range<u64>,
        priority: CopyPriority,
    ) -> Result<Pieces, StorageError> {
        let object = self.find_object(id)?;
        let (mut pieces, mut codewords) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        while !range.is_empty() {
            let page = object.read_page(range.clone(), priority).await?;
            range.start = page.end;
            for (offset, content) in page.pieces {
                match content {
                    Content::Reference(slice) => {
                        let codeword_offset = offset.wrapping_sub(slice.range.start.into());
                        codewords
                            .entry((codeword_offset, slice.reference.codeword))
                            .or_default()
                            .push((offset, slice));
                    }
                    content => {
                        pieces.push((offset, content.get_payload().ok_or(StorageError::NotReady)?.clone()))
                    }
                }
            }
        }
        let reads = codewords.values().map(|slices| self.read_codeword(id, slices, priority));
        pieces.extend(try_join_all(reads).await?.into_iter().flatten());
        pieces.sort_by_key(|(offset, _)| *offset);
        Ok(pieces)
    }

    /// Reads `slices`, which are the live parts of one codeword in ascending order.
    async fn read_codeword(
        &self,
        id: ObjectId,
        slices: &[(u64, ReferenceSlice)],
        priority: CopyPriority,
    ) -> Result<Pieces, StorageError> {
        match self.read_span(id, slices, priority).await {
            // The lost bytes may lie between the slices.
            Err(StorageError::BackingLost { .. }) if slices.len() > 1 => {
                Ok(try_join_all(slices.chunks(1).map(|slice| self.read_span(id, slice, priority)))
                    .await?
                    .concat())
            }
            result => result,
        }
    }

    /// Reads `slices` with one request per fragment.
    async fn read_span(
        &self,
        id: ObjectId,
        slices: &[(u64, ReferenceSlice)],
        priority: CopyPriority,
    ) -> Result<Pieces, StorageError> {
        let Some(((start, first), (last_start, last))) = slices.first().zip(slices.last()) else {
            return Ok(Vec::new());
        };
        let span =
            ReferenceSlice { reference: first.reference.clone(), range: first.range.start..last.range.end };
        let (node, routes) = (&self.target.node, self.routes.lock().clone());
        let access = routes.access_shards(id, priority);
        match node.shard_client.read_slice(access, &span).await {
            Ok(data) => {
                let get_index = |offset: u32| (offset - span.range.start) as usize;
                let select_part = |(offset, slice): &(u64, ReferenceSlice)| {
                    (
                        *offset,
                        Payload::new(data.slice(get_index(slice.range.start)..get_index(slice.range.end))),
                    )
                };
                Ok(slices.iter().map(select_part).collect())
            }
            Err(error) => {
                let range = *start..last_start + last.get_length();
                Err(convert_read_error(node, access, (range, &span.reference), error).await)
            }
        }
    }

    async fn map_object(
        &self,
        (id, owned): (ObjectId, Stripe),
        stripe: &Stripe,
        range: &Range<u64>,
    ) -> Result<MapResponse, StorageError> {
        let object = self.find_object(id)?;
        let MapResponse { data_ranges, end } = object.map_page(*stripe, range.clone()).await?;
        // An object also stores overflows, of which the file has another copy or none.
        let data_ranges = data_ranges.into_iter().flat_map(|range| owned.list_owned_ranges(range)).collect();
        Ok(MapResponse { data_ranges, end })
    }
}

impl Source for FrozenSource {
    /// A request to another server is cheap.
    fn get_chunk_bytes(&self) -> u64 {
        256 * KIB
    }

    fn map_data<'a>(
        &'a self,
        stripe: &'a Stripe,
        range: Range<u64>,
    ) -> BoxFuture<'a, Result<MapResponse, StorageError>> {
        let mut objects = Vec::new();
        for component in self.frozen.layout.list_components(range.clone()) {
            let stripes = (0..).map(|index| component.get_stripe(index));
            objects.extend(component.objects.iter().copied().zip(stripes));
        }
        objects.retain(|(_, owned)| owned.find_owned_range(range.clone()).is_some());
        Box::pin(async move {
            let pages = stream::iter(objects).map(|object| self.map_object(object, stripe, &range));
            let pages: Vec<_> = pages.buffer_unordered(MAX_CONCURRENT_MAP_COUNT).try_collect().await?;
            let mapped = range.start..pages.iter().map(|page| page.end).fold(range.end, u64::min);
            let overflow =
                self.frozen.overflow.iter().flat_map(|(_, range)| stripe.list_owned_ranges(range.clone()));
            let ranges = pages.into_iter().flat_map(|page| page.data_ranges).chain(overflow);
            let data_ranges = merge_ranges(ranges.map(|range| intersect_ranges(&range, &mapped)).collect());
            Ok(MapResponse { data_ranges, end: mapped.end })
        })
    }

    fn read_data(
        &self,
        range: Range<u64>,
        priority: CopyPriority,
    ) -> BoxFuture<'_, Result<Pieces, StorageError>> {
        let overflow = self.frozen.overflow.as_ref();
        let striped_end = overflow.map_or(range.end, |(_, overflow)| overflow.start.min(range.end));
        let parts = self.frozen.layout.split_range(range.start..striped_end);
        let parts = parts.filter_map(|piece| Some((piece.object?, piece.range)));
        let parts =
            parts.chain(overflow.map(|(origin, overflow)| (*origin, intersect_ranges(overflow, &range))));
        let reads = try_join_all(parts.map(|(object, range)| self.read_object(object, range, priority)));
        Box::pin(async move { Ok(reads.await?.concat()) })
    }
}

pub(crate) async fn serve_replica_map(
    target: Arc<Target>,
    call: MapReplica,
) -> Result<MapResponse, StorageError> {
    let MapReplica { source, sequence, stripe, mut range } = call;
    let response = read_replica(&target, move |store| {
        let mut info = store.get_replica_info(source.replica)?;
        info.covered.insert_set(&info.damaged_versions);
        if !info.covered.contains_prefix(sequence) {
            return Ok(None);
        }
        let mut data_ranges = Vec::new();
        for _ in 0..MAX_PAGE_COUNT {
            let Some(owned) = stripe.find_owned_range(range.clone()) else {
                range.start = range.end;
                break;
            };
            let runs;
            (runs, range.start) = store.map_range(source.replica, owned.start..range.end, RUNS_PER_PAGE)?;
            let runs = runs.into_iter().filter(|run| !run.is_tombstone);
            data_ranges.extend(runs.flat_map(|run| stripe.list_owned_ranges(run.range)));
        }
        Ok(Some(MapResponse { data_ranges: merge_ranges(data_ranges), end: range.start }))
    });
    response.await?.ok_or(StorageError::NotReady)
}
