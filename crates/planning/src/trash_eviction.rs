//! Selects the files of the trash whose deletion ends a shortage of space.
//!
//! The work that lacks space is planned again on a map in which those files are deleted. So each planner's own rules
//! decide whether an eviction helps.

use std::collections::BTreeSet;

use stripefs_layout::TargetId;

use crate::cluster::ClusterMap;
use crate::space::Reservations;

/// Bounds the searches for a smaller selection, each of which plans the work about 20 times.
const MAX_SEARCH_COUNT: usize = 8;

/// Returns what some work would reserve on the map, or `None` if it does not fit there.
pub type SpacePlanner = Box<dyn Fn(&ClusterMap) -> Option<Reservations> + Send + Sync>;

/// Returns false if the work cannot fit, wherever in its pools the trash is stored. It reads no file of the trash.
pub fn may_fit_without_trash(cluster: &ClusterMap, create_plan: &SpacePlanner) -> bool {
    let get_trash_bytes = |target| cluster.get_trash_bytes(&cluster.get_server(target).record.pool);
    let mut release = Reservations::default();
    cluster.targets.keys().for_each(|&target| release.add_releasable_bytes(target, get_trash_bytes(target)));
    // That map has the trash of a pool once for each target.
    create_plan(&cluster.assume_release(&release)).is_some_and(|plan| {
        cluster.sum_by_pool(&plan).iter().all(|(name, sum)| {
            let unreserved_bytes = cluster.pools.get(name).map_or(0, |pool| pool.space.unreserved_bytes);
            let spare_bytes = cluster.pools.get(name).map_or(0, |pool| pool.space.get_spare_bytes());
            let free_bytes = spare_bytes.min(unreserved_bytes).saturating_add(cluster.get_trash_bytes(name));
            sum.releasable_bytes > 0 || sum.unwritten_bytes <= free_bytes
        })
    })
}

/// Returns indexes into `releases`, which has what each file frees, in the order of eviction. Returns `None` if all of
/// them do not make the work fit. Further files on its full targets are added until they free `min_bytes`.
pub fn select_files(
    cluster: &ClusterMap,
    create_plan: &SpacePlanner,
    releases: &[Reservations],
    min_bytes: u64,
) -> Option<Vec<usize>> {
    let plan_without = |indexes: &mut dyn Iterator<Item = &usize>| {
        let mut release = Reservations::default();
        indexes.for_each(|&index| release.add_reservations(&releases[index]));
        create_plan(&cluster.assume_release(&release))
    };
    let indexes = Vec::from_iter(0..releases.len());
    let plan = plan_without(&mut indexes.iter())?;
    let is_full = |&(target, bytes): &(TargetId, u64)| {
        !cluster.get_space(target).has_free_space(bytes) || cluster.get_pool(target).space.is_at_limit()
    };
    let full_targets = BTreeSet::from_iter(plan.list_unwritten_bytes().filter(is_full).map(|part| part.0));
    let count_useful_bytes = |index: usize| {
        let parts = releases[index].list_reservations().filter(|(target, _)| full_targets.contains(target));
        parts.map(|(_, part)| part.releasable_bytes).fold(0, u64::saturating_add)
    };
    let pools = cluster.sum_by_pool(&plan);
    let is_in_used_pool =
        |index: &usize| cluster.sum_by_pool(&releases[*index]).keys().any(|name| pools.contains_key(name));
    let (useful, other): (Vec<_>, Vec<_>) =
        indexes.into_iter().filter(is_in_used_pool).partition(|&index| count_useful_bytes(index) > 0);

    // The last file of the shortest sufficient prefix is necessary, and may make earlier ones unnecessary.
    let (mut prefix, mut selection) = ([&useful[..], &other[..]].concat(), Vec::new());
    for _ in 0..MAX_SEARCH_COUNT {
        let is_too_short =
            |&length: &usize| plan_without(&mut selection.iter().chain(&prefix[..length])).is_none();
        let length = Vec::from_iter(0..prefix.len()).partition_point(is_too_short);
        prefix.truncate(length);
        selection.extend(prefix.pop());
    }
    selection.append(&mut prefix);
    plan_without(&mut selection.iter())?;

    let mut bytes = selection.iter().map(|&index| count_useful_bytes(index)).fold(0, u64::saturating_add);
    let mut selection = BTreeSet::from_iter(selection);
    for index in useful {
        if bytes < min_bytes && selection.insert(index) {
            bytes = bytes.saturating_add(count_useful_bytes(index));
        }
    }
    Some(selection.into_iter().collect())
}
