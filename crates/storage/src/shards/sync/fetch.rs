//! Gets the fragments that a shard lacks: copies them from its sources, or decodes them from the other shards.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use stripefs_coding::{ReadError, ShardAccess};
use stripefs_flow::Flow;
use stripefs_layout::BootTime;
use stripefs_protocol::Payload;
use stripefs_protocol::coding::{LocateFragments, MAX_LOCATED_KEY_COUNT, ReadFragment, SyncShard};
use stripefs_protocol::storage::StorageError;
use stripefs_rpc::{CallError, Lane};

use super::find_shard_route;
use super::scan::MissingFragment;
use crate::io_class::Direction;
use crate::node::Node;

/// After a source has failed to answer, fragments are decoded for this long.
const SOURCE_RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// The order is only an optimization.
const LOCATION_TIMEOUT: Duration = Duration::from_secs(2);
/// Fewer fragments fit the window, so the disk that serves them sorts them.
const MIN_SORTED_FRAGMENT_COUNT: usize = 32;

pub(super) struct FragmentFetcher<'a> {
    node: &'a Node,
    source_retry_time: Mutex<BootTime>,
}

fn create_access<'a>(call: &'a SyncShard, fragment: &MissingFragment) -> ShardAccess<'a> {
    ShardAccess {
        object: fragment.key.object,
        groups: std::slice::from_ref(&call.group),
        capability: None,
        priority: Some(call.priority),
        is_overwrite: false,
    }
}

impl<'a> FragmentFetcher<'a> {
    pub fn new(node: &'a Node) -> Self {
        Self { node, source_retry_time: Mutex::default() }
    }

    /// Returns whether the shard has a source, and none is avoided or has just failed.
    pub fn has_source(&self, call: &SyncShard) -> bool {
        find_shard_route(call).is_ok_and(|route| !route.sources.is_empty() && !route.has_avoided_source)
            && self.node.runtime.get_boot_time() >= *self.source_retry_time.lock()
    }

    /// Orders `fragments` by their offsets in the sources. Those that must be decoded follow in the order of another
    /// shard, since the fragments of a codeword were written at the same time.
    pub async fn sort_by_log_order(
        &self,
        call: &SyncShard,
        mut fragments: Vec<MissingFragment>,
    ) -> Vec<MissingFragment> {
        let (own_shard, mut locations) = (call.identity.shard, Vec::new());
        for route in call.group.shards.iter().filter(|route| !route.is_lost) {
            locations.extend(route.sources.iter().map(|source| (route.shard, *source)));
            locations.extend(
                (route.shard != own_shard && !route.is_avoided).then_some((route.shard, route.location)),
            );
        }
        locations.sort_by_key(|(shard, _)| *shard != own_shard);
        let mut ranks = BTreeMap::new();
        for (location_index, (shard, location)) in locations.into_iter().enumerate() {
            let find_key =
                |fragment: &MissingFragment| fragment.reference.find_key(fragment.key.object, shard);
            let keys: Vec<_> = fragments
                .iter()
                .filter_map(find_key)
                .filter(|key| !ranks.contains_key(&key.codeword))
                .collect();
            if keys.len() < MIN_SORTED_FRAGMENT_COUNT {
                continue;
            }
            for keys in keys.chunks(MAX_LOCATED_KEY_COUNT) {
                let request = LocateFragments { location, keys: keys.to_vec() };
                let reply =
                    self.node.transport.call(location.address, Lane::Data(location.replica.0), request);
                let Ok(Ok(offsets)) = self.node.runtime.run_with_timeout(LOCATION_TIMEOUT, reply).await
                else {
                    break;
                };
                ranks.extend(
                    keys.iter()
                        .zip(offsets)
                        .filter_map(|(key, offset)| Some((key.codeword, (location_index, offset?)))),
                );
            }
        }
        fragments.sort_by_cached_key(|fragment| ranks.get(&fragment.key.codeword).copied());
        fragments
    }

    /// Fails with `Missing` only if both the copy and the decode do, and no disk that can return is omitted.
    pub async fn fetch_fragment(
        &self,
        call: &SyncShard,
        fragment: &MissingFragment,
        prefers_copy: bool,
    ) -> Result<Payload, ReadError> {
        let MissingFragment { key, reference, .. } = fragment;
        let mut failure = if call.omits_disks { ReadError::Unreadable } else { ReadError::Missing };
        let access = create_access(call, fragment);
        for is_copy in [prefers_copy, !prefers_copy] {
            let (result, received_bytes) = if is_copy {
                (self.copy_fragment(call, fragment).await, fragment.get_size())
            } else {
                (
                    self.node.shard_client.rebuild_fragment(access, reference, key.index).await,
                    reference.length.into(),
                )
            };
            match result {
                Ok(data) => {
                    self.node
                        .link
                        .wait_for_transfer(
                            Direction::Receive,
                            Flow::new(call.priority, key.object.0),
                            received_bytes,
                        )
                        .await;
                    return Ok(data);
                }
                Err(error) => failure = failure.min(error),
            }
        }
        Err(failure)
    }

    /// Keeps only the slices of `fragment` that are not readable. The damage of its codeword may be in overwritten bytes.
    pub async fn remove_readable_slices(&self, call: &SyncShard, fragment: &mut MissingFragment) {
        let access = create_access(call, fragment);
        for (offset, slice) in std::mem::take(&mut fragment.slices) {
            if self.node.shard_client.read_slice(access, &slice).await.is_err() {
                fragment.slices.push((offset, slice));
            }
        }
    }

    async fn copy_fragment(
        &self,
        call: &SyncShard,
        fragment: &MissingFragment,
    ) -> Result<Payload, ReadError> {
        let (&MissingFragment { key, ref reference, .. }, mut failure) = (fragment, ReadError::Missing);
        let (length, checksum) =
            (reference.get_fragment_length(), reference.fragments[usize::from(key.index)].checksum);
        for &location in find_shard_route(call).map_or(&[][..], |route| &route.sources) {
            let request = ReadFragment {
                location,
                capability: None,
                priority: Some(call.priority),
                key,
                range: 0..length,
            };
            match self.node.transport.call(location.address, Lane::Background, request).await {
                Ok(data) if !data.is_intact() => failure = ReadError::Unavailable,
                Ok(data) if data.checksum == checksum && data.data.len() == length as usize => {
                    return Ok(data);
                }
                Ok(_)
                | Err(CallError::Service(StorageError::MissingFragment | StorageError::MissingReplica(_))) => {
                }
                Err(CallError::Service(StorageError::DataLost(_))) => {
                    failure = failure.min(ReadError::Unreadable)
                }
                Err(_) => failure = ReadError::Unavailable,
            }
        }
        if failure == ReadError::Unavailable {
            *self.source_retry_time.lock() = self.node.runtime.get_boot_time() + SOURCE_RETRY_INTERVAL;
        }
        Err(failure)
    }
}
