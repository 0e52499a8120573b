//! Reads one frozen object from whichever of its replicas can be reached. That needs no epoch, because its
//! bytes never change.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use stripefs_layout::{MIB, Stripe, merge_ranges, subtract_ranges};
use stripefs_protocol::VersionSet;
use stripefs_protocol::backing::{FrozenObject, MapReplica};
use stripefs_protocol::coding::Content;
use stripefs_protocol::history::{CommittedPrefix, Data, Extent};
use stripefs_protocol::object::ReplicaLocation;
use stripefs_protocol::storage::{CopyPriority, Fetch, FetchResponse, MapResponse, StorageError};

use stripefs_rpc::Lane;

use crate::copy::fetch_extents;
use crate::target::Target;

/// A replica that has not answered a reader after this long may have a stalled disk, so the next is asked too.
/// A shorter delay doubles the traffic of a link that is merely busy.
const HEDGE_DELAY: Duration = Duration::from_secs(1);
/// The same for the background fill, whose requests wait behind those of applications.
const BACKGROUND_HEDGE_DELAY: Duration = Duration::from_secs(5);
/// For a request that carries no data.
const INQUIRY_TIMEOUT: Duration = Duration::from_millis(400);

pub(super) struct FrozenReplicas<'a> {
    pub target: &'a Arc<Target>,
    pub object: &'a FrozenObject,
}

/// The object's data from the start of a range up to `end`.
pub(super) struct Page {
    pub pieces: Vec<(u64, Content)>,
    pub end: u64,
}

impl FrozenReplicas<'_> {
    /// The controller's order can be outdated, and does not reflect this server's links.
    fn list_sources(&self) -> Vec<ReplicaLocation> {
        let mut sources = self.object.replicas.clone();
        sources.sort_by_cached_key(|source| self.target.node.shard_client.is_silent(source.target));
        sources
    }

    fn check_replicas(&self, range: &Range<u64>) -> Result<(), StorageError> {
        if self.object.replicas.is_empty() {
            let reason = format!("all complete replicas of object {} are lost", self.object.object);
            return Err(StorageError::BackingLost { range: range.clone(), reason });
        }
        Ok(())
    }

    fn describe_missing_versions(&self, range: &Range<u64>) -> StorageError {
        if self.object.is_history_lost {
            StorageError::DataLost(range.clone())
        } else {
            StorageError::NotReady
        }
    }

    pub async fn read_page(&self, range: Range<u64>, priority: CopyPriority) -> Result<Page, StorageError> {
        self.check_replicas(&range)?;
        let read_replica = async |source| {
            let mut response =
                self.fetch_extents(source, range.clone(), CommittedPrefix::default(), priority).await?;
            response.covered.insert_set(&response.damaged_versions);
            if !response.covered.contains_prefix(self.object.sequence) {
                return Err(self.describe_missing_versions(&range));
            } else if let Some((_, range)) = response.corrupt {
                return Err(StorageError::DataLost(range));
            }
            let pieces =
                response.extents.into_iter().filter_map(|extent| Some((extent.range.start, extent.data?)));
            Ok(Page { pieces: pieces.collect(), end: response.end })
        };
        let delay = if priority == CopyPriority::Blocking { HEDGE_DELAY } else { BACKGROUND_HEDGE_DELAY };
        let calls = self.list_sources().into_iter().map(read_replica);
        self.call_any_replica(calls, self.merge_replicas(range.clone(), priority), delay).await
    }

    /// Lists the first ranges within `range` that hold data and belong to `stripe`.
    pub async fn map_page(&self, stripe: Stripe, range: Range<u64>) -> Result<MapResponse, StorageError> {
        self.check_replicas(&range)?;
        let map_replica = async |source: ReplicaLocation| {
            let call = MapReplica { source, sequence: self.object.sequence, stripe, range: range.clone() };
            let reply = self.target.node.transport.call(source.address, Lane::Control, call);
            self.target.node.shard_client.track_read(source.target, 0, reply).await.map_err(|error| {
                match error {
                    stripefs_rpc::CallError::Service(StorageError::NotReady) => {
                        self.describe_missing_versions(&range)
                    }
                    _ => StorageError::NotReady,
                }
            })
        };
        let map_merged = async {
            let Page { pieces, end } = self.merge_replicas(range.clone(), CopyPriority::Blocking).await?;
            let ranges = pieces.iter().map(|(offset, content)| *offset..offset + content.get_length());
            let data_ranges =
                merge_ranges(ranges.flat_map(|range| stripe.list_owned_ranges(range)).collect());
            Some(MapResponse { data_ranges, end })
        };
        let calls = self.list_sources().into_iter().map(map_replica);
        self.call_any_replica(calls, map_merged, HEDGE_DELAY).await
    }

    /// Starts each of `calls`, and then `merge`, when the previous one has failed or has taken `delay`. Returns
    /// the first success.
    async fn call_any_replica<T>(
        &self,
        mut calls: impl Iterator<Item = impl Future<Output = Result<T, StorageError>>>,
        merge: impl Future<Output = Option<T>>,
        delay: Duration,
    ) -> Result<T, StorageError> {
        let (mut running, mut merge) = (FuturesUnordered::new(), pin!(merge));
        let (mut corrupt_range, mut may_recover, mut has_merged) = (None, false, false);
        loop {
            let is_merging = calls.next().map(|call| running.push(call)).is_none() && !has_merged;
            if running.is_empty() && !is_merging {
                break;
            }
            tokio::select! {
                biased;
                Some(result) = running.next() => match result {
                    Ok(response) => return Ok(response),
                    Err(StorageError::DataLost(range)) => corrupt_range = Some(range),
                    Err(_) => may_recover = true,
                },
                merged = &mut merge, if is_merging => match merged {
                    Some(response) => return Ok(response),
                    None => has_merged = true,
                },
                () = self.target.node.runtime.sleep(delay) => {}
            }
        }
        Err(corrupt_range.filter(|_| !may_recover).map_or(StorageError::NotReady, |range| {
            let reason = format!("no replica of object {} has an intact copy", self.object.object);
            StorageError::BackingLost { range, reason }
        }))
    }

    async fn fetch_extents(
        &self,
        source: ReplicaLocation,
        range: Range<u64>,
        committed: CommittedPrefix,
        priority: CopyPriority,
    ) -> Result<FetchResponse, StorageError> {
        let versions = VersionSet::from_prefix(self.object.sequence);
        let (target, size) = (self.target.clone(), (range.end - range.start).min(4 * MIB));
        let fetch =
            Fetch { source, versions, range, committed, subscriber: None, priority, max_bytes: 4 * MIB };
        let read = async move { fetch_extents(&target, fetch).await };
        self.target.node.shard_client.track_read(source.target, size, read).await
    }

    /// Combines replicas of which none is complete. After a failover, the standby and its replacement together
    /// hold every version, and the only complete replica may be behind a failed link.
    async fn merge_replicas(&self, range: Range<u64>, priority: CopyPriority) -> Option<Page> {
        let inquire = async |source| {
            let inquiry =
                self.fetch_extents(source, 0..0, CommittedPrefix::default(), CopyPriority::Blocking);
            Some((
                source,
                self.target.node.runtime.run_with_timeout(INQUIRY_TIMEOUT, inquiry).await.ok()?.ok()?,
            ))
        };
        let answers = join_all(self.object.replicas.iter().map(|source| inquire(*source))).await;
        let answers: Vec<_> = answers.into_iter().flatten().collect();
        if answers.iter().any(|(_, answer)| answer.covered.contains_prefix(self.object.sequence)) {
            return None;
        }
        // This lets a standby commit the valid part of its tail.
        let committed =
            answers.iter().map(|(_, answer)| &answer.committed).max_by_key(|prefix| prefix.last)?;
        let fetches = answers
            .iter()
            .map(|(source, _)| self.fetch_extents(*source, range.clone(), committed.clone(), priority));
        let (mut covered, mut extents, mut end) = (VersionSet::default(), Vec::new(), range.end);
        for response in
            join_all(fetches).await.into_iter().flatten().filter(|response| response.corrupt.is_none())
        {
            covered.insert_set(&response.covered);
            extents.extend(response.extents);
            end = end.min(response.end);
        }
        covered
            .contains_prefix(self.object.sequence)
            .then(|| Page { pieces: select_visible_data(extents, end), end })
    }
}

/// Returns the data before `end` of the extent with the highest precedence at each offset.
fn select_visible_data(mut extents: Vec<Extent>, end: u64) -> Vec<(u64, Content)> {
    extents.sort_by_key(|extent| Reverse(extent.get_precedence()));
    // Disjoint, by their end offsets.
    let mut visible = BTreeMap::<u64, (u64, Option<Content>)>::new();
    for Extent { range, data, .. } in extents {
        let later = visible.range(range.start..).map(|(end, (start, _))| *start..*end);
        let hidden_ranges = later.take_while(|hidden| hidden.start < range.end).collect();
        for part in subtract_ranges(range.start..range.end.min(end), hidden_ranges) {
            let indexes = part.start - range.start..part.end - range.start;
            visible.insert(part.end, (part.start, data.as_ref().map(|content| content.select_part(indexes))));
        }
    }
    visible.into_values().filter_map(|(offset, content)| Some((offset, content?))).collect()
}
