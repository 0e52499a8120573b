//! The fragments of a target that fail their checksum.
//!
//! A corrupt fragment stays until a sync has replaced it: its other blocks can still serve reads, and an unreadable
//! file can return.

use std::ops::Range;

use stripefs_layout::{Epoch, ReplicaId};
use stripefs_protocol::metadata::Problem;
use stripefs_protocol::object::ObjectIdentity;

use crate::target::Target;

/// Asks the controller for a sync, and keeps `offsets` in the damage list until that has replaced them. Returns false
/// if `replica` is not a shard.
pub(crate) async fn report_corrupt_fragment(
    target: &Target,
    replica: ReplicaId,
    offsets: Range<u64>,
) -> bool {
    let Ok(info) = target.read_store(move |store| store.get_shard_info(replica)).await else { return false };
    tracing::warn!(target = %target.id, %replica, ?offsets, "a fragment does not match its checksum");
    target.damage.add_range(replica, offsets);
    let identity = ObjectIdentity { file: info.identity.file, ..ObjectIdentity::default() };
    target.node.problems.add_report(
        identity,
        Epoch::default(),
        Problem::ShardIncomplete(info.identity.shard),
    );
    true
}
