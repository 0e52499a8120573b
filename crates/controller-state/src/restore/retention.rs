//! Keeps the shards that a repeated restore may need.
//!
//! A replica on a disk that a restore lacked can refer to any fragment that the restore has found. The restored cluster
//! sees none of those references, so neither a recode nor a shard's move carries their fragments along.

use stripefs_consensus::{StoreError, View};
use stripefs_layout::{Generation, ReplicaId};

use super::branches::SKIPPED_GENERATION_COUNT;
use crate::record::tables::LAST_RETAINED_REPLICA;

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
