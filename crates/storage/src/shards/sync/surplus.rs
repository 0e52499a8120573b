//! Decides which of a shard's surplus fragments a sync must keep, copy or decode.
//!
//! A surplus stands in for a regular fragment that was still in flight when its reference was sent, and may never have arrived.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use stripefs_protocol::coding::{FragmentKey, ShardRoute, SyncShard};
use stripefs_protocol::defect::CodingDefect;
use stripefs_protocol::storage::CopyPriority;

use super::find_shard_route;
use super::scan::MissingFragment;
use crate::node::Node;
use crate::references::{Absence, find_absent_keys};

/// Returns the keys of those `fragments` of the synced shard that are surplus, and that their codewords do not need.
pub(super) async fn select_unneeded_keys(
    node: &Node,
    call: &SyncShard,
    fragments: &BTreeMap<FragmentKey, MissingFragment>,
) -> BTreeSet<FragmentKey> {
    let is_surplus = |fragment: &&MissingFragment| {
        usize::from(fragment.key.index) >= call.group.count_required_fragments(&fragment.reference)
    };
    let fragments: Vec<_> = fragments.values().filter(is_surplus).collect();
    let mut unneeded: BTreeSet<_> = fragments.iter().map(|fragment| fragment.key).collect();
    let Ok(own_route) = find_shard_route(call) else { return BTreeSet::new() };
    if unneeded.is_empty() || CodingDefect::DeleteNeededSurplus.is_injected() {
        return unneeded;
    }
    let (mut freed, absence) = find_absent_keys(node, own_route, unneeded.clone()).await;
    // A source that is silent, or a disk that needs a repair, may have had them.
    if absence == Absence::Unknown || call.priority == CopyPriority::Repair {
        freed.clear();
    }
    let mut lookups = Vec::new();
    for route in call.group.shards.iter().filter(|route| route.shard != own_route.shard) {
        lookups.push(select_needed_keys(node, route, &fragments, &freed));
    }
    join_all(lookups).await.iter().flatten().for_each(|key| _ = unneeded.remove(key));
    unneeded
}

/// Returns the keys of the `surplus` fragments whose regular one on the shard of `route` is not found, also if that shard is silent.
///
/// A `freed` one is not decoded again for a fragment below the fence, which that shard's own sync covers. Otherwise each sweep
/// beside a server that is down would restore all of them.
async fn select_needed_keys(
    node: &Node,
    route: &ShardRoute,
    surplus: &[&MissingFragment],
    freed: &BTreeSet<FragmentKey>,
) -> Vec<FragmentKey> {
    let mut surplus_keys = BTreeMap::new();
    for fragment in surplus {
        if let Some(key) = fragment.reference.find_key(fragment.key.object, route.shard)
            && (!freed.contains(&fragment.key) || key.stamp >= route.fence)
        {
            surplus_keys.insert(key, fragment.key);
        }
    }
    let keys = surplus_keys.keys().copied().collect();
    let missing = if route.is_avoided { keys } else { find_absent_keys(node, route, keys).await.0 };
    missing.iter().map(|key| surplus_keys[key]).collect()
}
