//! The source of a restripe: the file's previous objects.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, try_join_all};
use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, StreamExt, TryStreamExt};
use stripefs_layout::{MIB, ObjectId, Stripe, intersect_ranges, merge_ranges};
use stripefs_protocol::backing::{FrozenLayout, FrozenObject, MapReplica};
use stripefs_protocol::history::CommittedPrefix;
use stripefs_protocol::object::ReplicaLocation;
use stripefs_protocol::storage::{CopyPriority, Fetch, MapResponse, StorageError};
use stripefs_protocol::{Payload, VersionSet};
use stripefs_rpc::{CallError, Lane};

use super::read_replica;
use super::source::{Pieces, Source};
use crate::copy::fetch_extents;
use crate::target::Target;

/// A replica that has not answered after this long may have a stalled disk, so the next one is asked too.
const HEDGE_DELAY: Duration = Duration::from_millis(500);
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

    fn find_object(&self, id: ObjectId) -> Result<&FrozenObject, StorageError> {
        let objects = &self.frozen.objects;
        let index = objects.binary_search_by_key(&id, |object| object.object);
        Ok(&objects
            [index.map_err(|_| StorageError::InvalidRequest(format!("the backing lacks object {id}")))?])
    }

    /// Returns the first successful answer of the object's replicas.
    async fn call_any_replica<T, F: Future<Output = Result<T, StorageError>>>(
        &self,
        object: &FrozenObject,
        call: impl Fn(ReplicaLocation) -> F,
    ) -> Result<T, StorageError> {
        let (mut locations, mut calls) = (object.replicas.iter(), FuturesUnordered::new());
        let (mut corrupt_range, mut may_recover) = (None, false);
        loop {
            calls.extend(locations.next().map(|location| call(*location)));
            match self.target.node.runtime.run_with_timeout(HEDGE_DELAY, calls.next()).await {
                Ok(Some(Ok(response))) => return Ok(response),
                Ok(Some(Err(StorageError::DataLost(range)))) => corrupt_range = Some(range),
                Ok(Some(Err(_))) => may_recover = true,
                Ok(None) => break,
                Err(_) => {}
            }
        }
        Err(corrupt_range.filter(|_| !may_recover).map_or(StorageError::NotReady, |range| {
            let reason = format!("no replica of object {} has an intact copy", object.object);
            StorageError::BackingLost { range, reason }
        }))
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
            let fetch_from = |source| {
                let fetch = Fetch {
                    source,
                    versions: VersionSet::from_prefix(object.sequence),
                    range: range.clone(),
                    committed: CommittedPrefix::default(),
                    subscriber: None,
                    priority,
                    max_bytes: 4 * MIB,
                };
                fetch_extents(&self.target, fetch).map(|result| {
                    let response = result?;
                    match response.corrupt {
                        _ if !response.covered.contains_prefix(object.sequence) => {
                            Err(StorageError::NotReady)
                        }
                        Some((_, range)) => Err(StorageError::DataLost(range)),
                        None => Ok(response),
                    }
                })
            };
            let response = self.call_any_replica(object, fetch_from).await?;
            range.start = response.end;
            pieces.extend(
                response.extents.into_iter().filter_map(|extent| Some((extent.range.start, extent.data?))),
            );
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
        let map_replica = |source: ReplicaLocation| {
            let call = MapReplica {
                source,
                sequence: object.sequence,
                stripe: stripe.clone(),
                range: range.clone(),
            };
            self.target.node.transport.call(source.address, Lane::Control, call).map(|result| {
                result.map_err(|error| match error {
                    CallError::Rpc(_) => StorageError::NotReady,
                    CallError::Service(error) => error,
                })
            })
        };
        let MapResponse { data_ranges, end } = self.call_any_replica(object, map_replica).await?;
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
