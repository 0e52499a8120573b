//! The fragments of a target that fail their checksum.
//!
//! A corrupt fragment stays until a sync has replaced it: its other blocks can still serve reads, and an unreadable
//! file can return.

use std::collections::BTreeSet;
use std::ops::Range;

use parking_lot::Mutex;
use stripefs_layout::{Epoch, ReplicaId};
use stripefs_protocol::coding::FragmentKey;
use stripefs_protocol::metadata::Problem;
use stripefs_protocol::object::ObjectIdentity;

use crate::target::Target;

/// The first offset of each corrupt range within its shard.
#[derive(Default)]
pub(crate) struct CorruptFragments(Mutex<BTreeSet<(ReplicaId, u64)>>);

impl CorruptFragments {
    pub fn overlaps_range(&self, replica: ReplicaId, offsets: &Range<u64>) -> bool {
        self.0.lock().range((replica, offsets.start)..(replica, offsets.end)).next().is_some()
    }

    /// Call this once `offsets` are verified or deleted.
    pub fn forget_offsets(&self, replica: ReplicaId, offsets: Range<u64>) {
        self.0.lock().extract_if((replica, offsets.start)..(replica, offsets.end), |_| true).for_each(drop);
    }
}

/// Asks the controller for a sync, and keeps `offsets` in the damage list until that has replaced them. Returns false
/// if `replica` is not a shard.
pub(crate) async fn report_corrupt_fragment(
    target: &Target,
    replica: ReplicaId,
    offsets: Range<u64>,
) -> bool {
    let Ok(info) = target.read_store(move |store| store.get_shard_info(replica)).await else { return false };
    tracing::warn!(target = %target.id, %replica, ?offsets, "a fragment does not match its checksum");
    target.corrupt_fragments.0.lock().insert((replica, offsets.start));
    let is_lost = target.damage.is_in_lost_fragment(replica, &offsets);
    target.damage.add_range(replica, offsets);
    // A report would restart a running sync. If that leaves the fragment corrupt, the next check reports it. One that
    // has failed to replace the fragment is repeated while a disk may still supply it.
    if is_lost || target.syncs.is_running(replica, target.node.runtime.get_boot_time()) {
        return true;
    }
    let identity = ObjectIdentity { file: info.identity.file, ..ObjectIdentity::default() };
    target.node.problems.add_report(
        identity,
        Epoch::default(),
        Problem::ShardIncomplete(info.identity.shard),
    );
    true
}

/// Call this if a sync can neither copy nor decode the fragment `key`. Has no effect unless `replica` stores it.
pub(super) async fn record_lost_fragment(target: &Target, replica: ReplicaId, key: FragmentKey) {
    if let Ok(Some(offsets)) = target.read_store(move |store| store.locate_fragment(replica, key)).await {
        target.damage.add_lost_fragment(replica, offsets);
    }
}
