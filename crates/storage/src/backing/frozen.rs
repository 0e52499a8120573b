//! The source of a restripe: the file's previous objects.

use std::ops::Range;
use std::sync::Arc;

use futures::future::{BoxFuture, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use stripefs_layout::{KIB, ObjectId, Stripe, intersect_ranges, merge_ranges};
use stripefs_protocol::Payload;
use stripefs_protocol::backing::{FrozenLayout, MapReplica};
use stripefs_protocol::storage::{CopyPriority, MapResponse, StorageError};

use super::frozen_replicas::FrozenReplicas;
use super::read_replica;
use super::source::{Pieces, Source};
use crate::target::Target;

const MAX_CONCURRENT_MAP_COUNT: usize = 32;
/// A map skips the units of other stripes between its pages.
const RUNS_PER_PAGE: usize = 128;
const MAX_PAGE_COUNT: usize = 8;

pub(super) struct FrozenSource {
    target: Arc<Target>,
    frozen: FrozenLayout,
}

impl FrozenSource {
    pub fn new(target: Arc<Target>, frozen: FrozenLayout) -> Self {
        Self { target, frozen }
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
        let mut pieces = Vec::new();
        while !range.is_empty() {
            let page = object.read_page(range.clone(), priority).await?;
            range.start = page.end;
            for (offset, content) in page.pieces {
                // A reference must never read as a hole.
                pieces.push((offset, content.get_payload().ok_or(StorageError::NotReady)?.clone()));
            }
        }
        Ok(pieces)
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
        Box::pin(async move { Ok(join_pieces(&reads.await?.concat())) })
    }
}

pub(crate) async fn serve_replica_map(
    target: Arc<Target>,
    call: MapReplica,
) -> Result<MapResponse, StorageError> {
    let MapReplica { source, sequence, stripe, mut range } = call;
    let response = read_replica(&target, move |store| {
        if !store.get_replica_info(source.replica)?.covered.contains_prefix(sequence) {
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
