//! Keeps the shards that a repeated restore may need.
//!
//! A replica on a disk that a restore lacked can refer to any fragment that the restore has found. The restored cluster
//! sees none of those references, so neither a recode nor a shard's move carries their fragments along.

use stripefs_consensus::{StoreError, View};
use stripefs_layout::{Generation, ReplicaId};
use stripefs_protocol::metadata::RestoreRetention;

use super::branches::SKIPPED_GENERATION_COUNT;
use crate::record::tables::{LAST_RETAINED_REPLICA, SERVERS, TARGETS};

/// Returns whether the shard location `replica` stays on its disk after its file has dropped it in `generation`. Like
/// every other unreferenced replica that a restore has found, only an administrator then deletes it.
pub(crate) fn is_shard_retained(
    view: &dyn View,
    generation: Generation,
    replica: ReplicaId,
) -> Result<bool, StoreError> {
    let is_doubtful =
        generation.get_branch() > 0 && generation.0 % Generation::BRANCH_LENGTH < SKIPPED_GENERATION_COUNT;
    Ok(is_doubtful
        && Some(replica) <= LAST_RETAINED_REPLICA.get_row(view, &())?
        && crate::get_cluster_version(view)? >= stripefs_layout::ClusterVersion(5))
}

/// Returns `None` if the state was never restored, or an administrator has ended the retention.
pub fn get_retention(view: &dyn View) -> Result<Option<RestoreRetention>, StoreError> {
    let Some(last_replica) = LAST_RETAINED_REPLICA.get_row(view, &())? else { return Ok(None) };
    let targets = TARGETS.scan_rows(view, &(), None, usize::MAX)?;
    let mut absent_servers = Vec::new();
    for (id, _) in SERVERS.scan_rows(view, &(), None, usize::MAX)? {
        // A restore clears the identity of an absent disk, and knows no disk of an absent server that is newer than the backup.
        let mut disks = targets.iter().filter(|(_, target)| target.server == id).peekable();
        if disks.peek().is_none() || disks.any(|(_, target)| target.disk == 0) {
            absent_servers.push(id);
        }
    }
    Ok(Some(RestoreRetention { last_replica, absent_servers }))
}
