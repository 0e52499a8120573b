//! Replaces the corrupt fragments of a shard's sources with those that its location already stores.
//!
//! A migration keeps its sources until the swap, and a pause or a bandwidth limit can delay that for days. Their damage
//! reports start a sync of the location, so the first one copies or decodes a fragment, and the next one returns it.

use std::sync::Arc;
use std::time::Duration;

use stripefs_protocol::coding::{LocateFragments, ReadFragment, SyncShard};
use stripefs_protocol::metadata::DamageState;
use stripefs_protocol::object::ReplicaLocation;
use stripefs_protocol::storage::{CopyPriority, FindDamagedReplicas, StorageError};
use stripefs_protocol::verification::RestoreFragment;
use stripefs_rpc::{CallError, Lane};

use super::find_shard_route;
use super::progress::ShardSync;
use super::scan::MissingFragment;
use crate::target::Target;

/// Bounds how long a source delays the sync of one page of references. Its next report continues the repair.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(2);

/// The location of `sync` must have each of `stored`.
pub(super) async fn repair_sources(
    target: &Arc<Target>,
    sync: &ShardSync,
    call: &SyncShard,
    stored: &[MissingFragment],
) {
    let Ok(route) = find_shard_route(call) else { return };
    if call.priority != CopyPriority::Repair || route.has_avoided_source || stored.is_empty() {
        return;
    }
    for &source in &route.sources {
        let repair = repair_source(target, sync, source, stored);
        if let Ok(Err(error)) = target.node.runtime.run_with_timeout(REPAIR_TIMEOUT, repair).await {
            tracing::debug!(source = %source.replica, %error, "cannot repair the source of a shard");
        }
    }
}

async fn repair_source(
    target: &Arc<Target>,
    sync: &ShardSync,
    location: ReplicaLocation,
    stored: &[MissingFragment],
) -> Result<(), CallError<StorageError>> {
    let (transport, lane, replica) = (&target.node.transport, Lane::Data(location.replica.0), sync.replica);
    let search = FindDamagedReplicas { target: location.target, checks_files: false };
    if transport.call(location.address, lane, search).await?.get(&location.replica)
        != Some(&DamageState::Damaged)
    {
        return Ok(());
    }
    let keys = stored.iter().map(|fragment| fragment.key).collect();
    let offsets = transport.call(location.address, lane, LocateFragments { location, keys }).await?;
    for (fragment, _) in stored.iter().zip(offsets).filter(|(_, offset)| offset.is_none()) {
        let (key, length) = (fragment.key, fragment.reference.get_fragment_length());
        // Only a read distinguishes a corrupt fragment from one that was written after the move began.
        let read = ReadFragment {
            location,
            capability: None,
            priority: Some(CopyPriority::Repair),
            key,
            range: 0..length,
        };
        let result = transport.call(location.address, Lane::Background, read).await;
        if !matches!(result, Err(CallError::Service(StorageError::DataLost(_)))) {
            continue;
        }
        let expected_checksum = fragment.reference.fragments[usize::from(key.index)].checksum;
        let data = target.read_store(move |store| store.read_fragment(replica, key, 0..length)).await;
        if let Some(data) = data.ok().filter(|data| data.checksum == expected_checksum) {
            transport
                .call(location.address, Lane::Background, RestoreFragment { location, key, data })
                .await?;
        }
    }
    Ok(())
}
