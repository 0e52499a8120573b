//! Serves `SyncShard`, which creates, moves, repairs and sweeps a shard.
//!
//! | Module | Job |
//! |---|---|
//! | `progress` | Connects the calls with the tasks that outlive them, and paces the transfers |
//! | `task` | Syncs a set of objects in batches |
//! | `scan` | Compares one object's references with the stored fragments |
//! | `surplus` | Selects the surplus fragments that are still needed |
//! | `sweep` | Deletes the unreferenced fragments |
//! | `fetch` | Copies or decodes a fragment |
//! | `source_repair` | Replaces the corrupt fragments of the sources that a migration keeps |

mod fetch;
mod pace;
mod progress;
mod scan;
mod source_repair;
mod surplus;
mod sweep;
mod task;

use std::sync::Arc;

pub(crate) use progress::SyncTable;
use stripefs_engine::ShardChange;
use stripefs_protocol::coding::{SHARED_OWNER, ShardRoute, SyncShard, SyncStatus};
use stripefs_protocol::storage::StorageError;

use crate::target::Target;

/// Returns the route of the shard that `call` syncs.
pub(crate) fn find_shard_route(call: &SyncShard) -> Result<&ShardRoute, StorageError> {
    let shard = call.identity.shard;
    let route = call.group.shards.iter().find(|route| route.shard == shard);
    route.ok_or_else(|| StorageError::InvalidRequest(format!("the group lacks shard {shard}")))
}

pub(crate) async fn sync_shard(target: Arc<Target>, call: SyncShard) -> Result<SyncStatus, StorageError> {
    let route = find_shard_route(&call)?;
    let (replica, fence) = (route.location.replica, route.fence);
    if call.capability.generation < fence {
        let reason = format!("generation {} is below the fence {fence}", call.capability.generation);
        return Err(StorageError::InvalidRequest(reason));
    }
    let raise_fence = || target.apply_shard_change(replica, ShardChange::RaiseFence(fence));
    match (target.get_shard_info(replica).await, call.create) {
        (Err(StorageError::MissingReplica(_)), Some(epoch)) => {
            // Both changes are queued before either is awaited, so that one flush covers them.
            futures::future::try_join(target.create_shard(replica, call.identity, epoch)?, raise_fence())
                .await?;
        }
        (Err(error), _) => return Err(error),
        (Ok(info), _) if info.identity != call.identity => return Err(StorageError::PermissionDenied),
        (Ok(info), _) if info.fence < fence => raise_fence().await?,
        (Ok(_), _) => {}
    }
    let status = target.syncs.serve_call(&target, replica, fence, call).await?;
    let shared = target.read_store(move |store| store.list_fragments(replica, Some(SHARED_OWNER), None, 1));
    Ok(SyncStatus {
        lacks_listings: status.lacks_listings
            && !shared.await.map_err(|error| target.convert_error(error))?.is_empty(),
        registration: target.node.registration,
        stored_bytes: target.get_shard_info(replica).await?.stored_bytes,
        durable_counter: target.store.get_identity().durable_counter,
        ..status
    })
}
