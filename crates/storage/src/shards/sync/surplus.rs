//! Decides which of a shard's surplus fragments a sync must keep, copy or decode.
//!
//! A surplus stands in for a regular fragment that was still in flight when its reference was sent, and may never have arrived.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use stripefs_protocol::coding::{FragmentKey, ShardRoute, SyncShard};
use stripefs_protocol::defect::CodingDefect;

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
    let (absent, _) = find_absent_keys(node, own_route, unneeded.clone()).await;
    let mut lookups = Vec::new();
    for route in call.group.shards.iter().filter(|route| route.shard != own_route.shard) {
        lookups.push(select_needed_keys(node, route, &fragments, &absent));
    }
    join_all(lookups).await.iter().flatten().for_each(|key| _ = unneeded.remove(key));
    unneeded
}

/// Returns the keys of the `surplus` fragments that stand in for a regular one on the shard of `route`.
///
/// One that exists stays unless that fragment is found. The `absent` ones were nearly all freed, so they are decoded only for a
/// fragment that is certainly missing, and that no sync or repair of its own shard is about to restore.
async fn select_needed_keys(
    node: &Node,
    route: &ShardRoute,
    surplus: &[&MissingFragment],
    absent: &BTreeSet<FragmentKey>,
) -> Vec<FragmentKey> {
    let mut surplus_keys = BTreeMap::new();
    for fragment in surplus {
        if let Some(key) = fragment.reference.find_key(fragment.key.object, route.shard)
            && (!absent.contains(&fragment.key) || (key.stamp >= route.fence && !route.is_lost))
        {
            surplus_keys.insert(key, fragment.key);
        }
    }
    let keys = surplus_keys.keys().copied().collect();
    let (missing, absence) =
        if route.is_avoided { (keys, Absence::Unknown) } else { find_absent_keys(node, route, keys).await };
    let needed = missing.iter().map(|key| surplus_keys[key]);
    needed.filter(|key| absence == Absence::Confirmed || !absent.contains(key)).collect()
}
