//! Tells a lost codeword from one whose shards have moved.

use std::ops::Range;

use futures::future::join_all;
use stripefs_coding::{ReadError, ShardAccess};
use stripefs_protocol::coding::{ReadFragment, Reference};
use stripefs_protocol::storage::StorageError;
use stripefs_rpc::{CallError, Lane};

use crate::node::Node;

/// Converts the failure to read the file bytes `range` from `reference`. The caller rules out that a mutation has freed it.
///
/// A server holds no layout lock, so the locations in `access` may have been deleted after a move. The codeword is lost
/// only if each of them still has its shard.
pub(crate) async fn convert_read_error(
    node: &Node,
    access: ShardAccess<'_>,
    (range, reference): (Range<u64>, &Reference),
    error: ReadError,
) -> StorageError {
    if error == ReadError::Unavailable {
        return StorageError::NotReady;
    }
    let mut probes = Vec::new();
    for (key, placement) in reference.list_fragments(access.object) {
        let routes = access.groups.iter().flat_map(|group| &group.shards);
        for route in routes.filter(|route| route.shard == placement.shard && !route.is_lost) {
            for &location in route.sources.iter().chain([&route.location]) {
                let call =
                    ReadFragment { location, capability: None, priority: access.priority, key, range: 0..1 };
                probes.push(node.transport.call(location.address, Lane::Control, call));
            }
        }
    }
    let replies = join_all(probes).await;
    if replies.iter().any(|reply| {
        matches!(
            reply,
            Err(CallError::Service(StorageError::MissingReplica(_) | StorageError::TargetOffline(_))
                | CallError::Rpc(_))
        )
    }) {
        return StorageError::NotReady;
    }
    StorageError::BackingLost { range, reason: format!("{error} in object {}", access.object) }
}
