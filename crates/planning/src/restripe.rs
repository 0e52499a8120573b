//! Places the new objects and groups of a restripe or a restore.

use std::borrow::Cow;

use stripefs_controller_state::command::file::FileChange;
use stripefs_controller_state::command::shard::{GroupPlan, ShardChange};
use stripefs_controller_state::record::rebalance::scale_bytes;
use stripefs_controller_state::record::{FileRecord, MigrationIntent, compute_coded_size};
use stripefs_layout::{Component, Geometry, Layout, Striping, TargetId, Timestamp};
use stripefs_protocol::metadata::MetadataError;
use stripefs_protocol::storage::CopyPriority;

use crate::allocation::{check_requested_pool, has_draining_target, plan_filled_component};
use crate::cluster::{ClusterMap, HeadroomUse};
use crate::groups::{choose_geometry, choose_replacement_geometry, get_group_threshold, plan_groups};
use crate::hash::hash_pair;
use crate::move_plan::is_misplaced;
use crate::object_sizes::ObjectSizes;
use crate::space::Reservations;

/// A component's index, and the write set of each of its objects.
pub type ComponentPlan = (u16, Vec<Vec<TargetId>>);

#[derive(Debug, PartialEq, Eq)]
pub enum RestripeBlocker {
    /// The new objects may fit once the running copies and deletions have ended.
    AwaitsSpace,
    Abort(String),
}

impl RestripeBlocker {
    pub fn into_abort_reason(self) -> Option<String> {
        if let Self::Abort(reason) = self { Some(reason) } else { None }
    }
}

/// Where a fill stores its data.
#[derive(Debug, Default)]
pub struct FillPlan {
    pub components: Vec<ComponentPlan>,
    pub groups: GroupPlan,
    pub reservations: Reservations,
    pub headroom_use: HeadroomUse,
    /// The data would be coded, but too few failure domains are up for a group.
    lacks_groups: bool,
}

impl FillPlan {
    /// Returns the change that follows the allocation of the components, in the same command.
    pub fn get_group_change(&self) -> Option<FileChange> {
        self.groups.geometry.map(|_| FileChange::Shards(ShardChange::Allocate(self.groups.clone())))
    }

    fn count_min_copies(&self) -> Option<usize> {
        self.components.iter().flat_map(|(_, write_sets)| write_sets).map(Vec::len).min()
    }

    fn can_replace(&self, cluster: &ClusterMap, other: &Self) -> bool {
        !self.lacks_groups
            && self.count_min_copies() >= other.count_min_copies()
            && !has_draining_target(cluster, &self.components)
    }

    /// Returns a target that lacks the planned space even after its running copies have ended.
    fn find_full_target(&self, cluster: &ClusterMap) -> Option<TargetId> {
        let lacks_space = |&(target, bytes): &(TargetId, u64)| {
            let space = cluster.get_space(target);
            bytes > space.get_copy_limit().saturating_add(space.reservation.releasable_bytes)
        };
        self.reservations.list_unwritten_bytes().find(lacks_space).map(|(target, _)| target)
    }

    pub fn list_targets(&self) -> impl Iterator<Item = TargetId> + '_ {
        let write_sets = self.components.iter().flat_map(|(_, write_sets)| write_sets);
        write_sets.chain(&self.groups.groups).flatten().copied()
    }
}

/// Places the first `size` bytes of a file with `striping`, of which `stored_bytes` are data. `replaced` is the
/// file before its restripe. A file without a pool avoids those in which its part does not fit, if the others suffice.
pub fn plan_fill(
    cluster: &ClusterMap,
    (striping, replaced): (&Striping, Option<(&FileRecord, &ObjectSizes)>),
    sizes: (u64, u64),
    min_copies: u8,
    seed: u64,
) -> Result<FillPlan, MetadataError> {
    let create_plan =
        |cluster: &ClusterMap| place_fill(cluster, (striping, replaced), sizes, min_copies, seed);
    let find_shortage =
        |plan: &FillPlan| cluster.find_pool_shortage(&plan.reservations, HeadroomUse::Forbidden);
    let plan = create_plan(cluster)?;
    let (mut shortage, mut remaining) = (find_shortage(&plan), Cow::Borrowed(cluster));
    for _ in 1..cluster.pools.len() {
        let Some(target) = shortage.filter(|_| striping.placement.pool.is_none()) else { break };
        remaining.to_mut().exclude_pool(target);
        let Some(other) = create_plan(&remaining).ok().filter(|other| other.can_replace(cluster, &plan))
        else {
            break;
        };
        shortage = find_shortage(&other);
        if shortage.is_none() {
            return Ok(other);
        }
    }
    Ok(plan)
}

fn place_fill(
    cluster: &ClusterMap,
    (striping, replaced): (&Striping, Option<(&FileRecord, &ObjectSizes)>),
    (size, stored_bytes): (u64, u64),
    min_copies: u8,
    seed: u64,
) -> Result<FillPlan, MetadataError> {
    let (mut plan, mut record) = (FillPlan::default(), FileRecord::new(striping, Timestamp::default()));
    if size == 0 {
        return Ok(plan);
    }
    plan.reservations = replaced.map(|(record, sizes)| sizes.compute_release(record)).unwrap_or_default();
    plan.groups.geometry = match replaced {
        Some((replaced, _)) => choose_replacement_geometry(cluster, replaced, striping),
        None => choose_geometry(cluster, striping.get_coding(), &striping.placement, false),
    };
    record.set_geometry(plan.groups.geometry);
    let threshold =
        get_group_threshold(cluster, &record).filter(|threshold| threshold.is_reached_by(&(0..size)));
    let count_data_bytes = |component: &Component| {
        scale_bytes(stored_bytes, component.range.end.min(size).saturating_sub(component.range.start), size)
    };
    // The lengths of the extents are unknown, so a sparse file counts as one with long extents.
    let is_coded = |component: &Component| {
        threshold.is_some_and(|threshold| component.stripe_size.min(stored_bytes) >= threshold.min_length)
    };
    let mut components = Layout::new(striping).components;
    components.retain(|component| component.range.start < size);
    let coded_bytes = components.iter().filter(|component| is_coded(component)).map(count_data_bytes).sum();
    if coded_bytes > 0 {
        plan.groups = plan_groups(cluster, &record, size, coded_bytes, !seed);
        plan.lacks_groups = plan.groups.groups.is_empty();
    }
    let targets = plan.groups.groups.concat();
    // A codeword lies within one stripe unit, so a short unit gives it fewer data fragments.
    let count_fragment_bytes = |component: &Component| {
        let geometry = plan.groups.geometry.filter(|_| is_coded(component))?;
        let max_count = component.stripe_size / u64::from(cluster.coding.min_fragment_length.max(1));
        let data_count = max_count.min(geometry.data_count.into()) as u8;
        Some(compute_coded_size(Geometry { data_count, ..geometry }, count_data_bytes(component)))
    };
    let coded_size = components.iter().filter_map(count_fragment_bytes).fold(0, u64::saturating_add);
    targets
        .iter()
        .for_each(|&target| plan.reservations.add_unwritten_bytes(target, coded_size / targets.len() as u64));
    for (index, component) in (0..).zip(&components) {
        let inline_bytes =
            if is_coded(component) && !targets.is_empty() { 0 } else { count_data_bytes(component) };
        let seed = hash_pair(seed, index.into());
        let write_sets = plan_filled_component(
            cluster,
            &record,
            (index, inline_bytes),
            min_copies,
            seed,
            &mut plan.reservations,
        )?;
        plan.components.push((index, write_sets));
    }
    Ok(plan)
}

/// A restripe cannot be undone after its swap, so it must fit on the chosen targets beside all other reservations.
pub fn plan_restripe(
    cluster: &ClusterMap,
    (record, object_sizes): (&FileRecord, &ObjectSizes),
    intent: &MigrationIntent,
    sizes: (u64, u64),
    min_copies: u8,
    seed: u64,
) -> Result<(Striping, FillPlan), RestripeBlocker> {
    use RestripeBlocker::{Abort, AwaitsSpace};
    let striping =
        intent.change_striping(&record.get_striping()).map_err(|error| Abort(error.to_string()))?;
    let refuse_placement = |reason| {
        let awaits_release = |&target: &TargetId| {
            cluster.is_available(target)
                && !cluster.get_space(target).has_free_space(0)
                && cluster.reservations.get_reservation(target).releasable_bytes > 0
        };
        if cluster.ring.iter().any(awaits_release) { AwaitsSpace } else { Abort(reason) }
    };
    // An emptied file keeps its first component, whose labels tell a restore of the metadata that it is empty.
    let sizes = if record.objects.is_empty() { (0, 0) } else { (sizes.0.max(1), sizes.1) };
    let mut plan = plan_fill(cluster, (&striping, Some((record, object_sizes))), sizes, min_copies, seed)
        .map_err(|error| refuse_placement(format!("the new objects cannot be placed: {error}")))?;
    if intent.is_urgent_repack() {
        // One full target must not keep the file degraded, if its groups can do without their spare.
        if let Some(target) = plan.find_full_target(cluster) {
            let mut remaining = cluster.clone();
            remaining.exclude_target(target);
            let other =
                plan_fill(&remaining, (&striping, Some((record, object_sizes))), sizes, min_copies, seed);
            let is_usable = |other: &FillPlan| {
                other.can_replace(cluster, &plan) && other.find_full_target(cluster).is_none()
            };
            plan = other.ok().filter(is_usable).unwrap_or(plan);
        }
        plan.headroom_use = HeadroomUse::OwnPools;
    }
    let planned = &plan.reservations;
    // A drain or a repair must proceed, if only with whole copies.
    if let Some(geometry) =
        plan.groups.geometry.filter(|_| plan.lacks_groups && intent.get_priority() != CopyPriority::Drain)
    {
        let domain_count = geometry.get_fragment_count();
        return Err(refuse_placement(format!(
            "code {geometry} needs {domain_count} failure domains that are up and active, and have space"
        )));
    } else if has_draining_target(cluster, &plan.components) {
        return Err(Abort("the new objects cannot be placed: too few storage servers are active".into()));
    } else if plan.list_targets().any(|target| is_misplaced(cluster, intent, target)) {
        return Err(Abort(
            "too few of the listed storage servers, or of the pool's, are up and have space".into(),
        ));
    }
    check_requested_pool(cluster, record, intent, min_copies).map_err(Abort)?;
    for (target, required_bytes) in planned.list_unwritten_bytes() {
        let space = cluster.get_space(target);
        if !space.has_free_space(required_bytes) {
            let limit_bytes = space.get_copy_limit();
            let reason = format!(
                "the new objects need {required_bytes} bytes on target {target}, which has {limit_bytes}"
            );
            return Err(if cluster.has_pending_release(target) { AwaitsSpace } else { Abort(reason) });
        }
    }
    if let Some(target) = cluster.find_pool_shortage(planned, plan.headroom_use) {
        let reason = "the new objects do not fit in their pool without its headroom";
        return Err(if cluster.has_pending_release(target) { AwaitsSpace } else { Abort(reason.into()) });
    }
    Ok((striping, plan))
}
