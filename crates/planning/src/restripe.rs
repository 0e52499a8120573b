//! Places the new objects and groups of a restripe or a restore.

use stripefs_controller_state::command::file::FileChange;
use stripefs_controller_state::command::shard::{GroupPlan, ShardChange};
use stripefs_controller_state::record::rebalance::scale_bytes;
use stripefs_controller_state::record::{FileRecord, MigrationIntent, compute_coded_size};
use stripefs_layout::{Component, Layout, Striping, TargetId, Timestamp};
use stripefs_protocol::metadata::MetadataError;
use stripefs_protocol::storage::CopyPriority;

use crate::allocation::{has_draining_target, plan_filled_component};
use crate::cluster::ClusterMap;
use crate::groups::{choose_geometry, choose_replacement_geometry, get_group_threshold, plan_groups};
use crate::hash::hash_pair;
use crate::move_plan::is_misplaced;
use crate::space::Reservations;

/// A component's index, and the write set of each of its objects.
pub type ComponentPlan = (u16, Vec<Vec<TargetId>>);

#[derive(Debug, PartialEq, Eq)]
pub enum RestripeBlocker {
    /// The new objects may fit once the running copies and deletions have ended.
    AwaitsSpace,
    Abort(String),
}

/// Where a fill stores its data.
#[derive(Debug, Default)]
pub struct FillPlan {
    pub components: Vec<ComponentPlan>,
    pub groups: GroupPlan,
    pub reservations: Reservations,
    /// The data would be coded, but too few failure domains are up for a group.
    lacks_groups: bool,
}

impl FillPlan {
    /// Returns the change that follows the allocation of the components, in the same command.
    pub fn get_group_change(&self) -> Option<FileChange> {
        self.groups.geometry.map(|_| FileChange::Shards(ShardChange::Allocate(self.groups.clone())))
    }

    pub fn list_targets(&self) -> impl Iterator<Item = TargetId> + '_ {
        let write_sets = self.components.iter().flat_map(|(_, write_sets)| write_sets);
        write_sets.chain(&self.groups.groups).flatten().copied()
    }
}

/// Places the first `size` bytes of a file with `striping`, of which `stored_bytes` are data. `replaced` is the
/// file before its restripe.
pub fn plan_fill(
    cluster: &ClusterMap,
    (striping, replaced): (&Striping, Option<&FileRecord>),
    (size, stored_bytes): (u64, u64),
    min_copies: u8,
    seed: u64,
) -> Result<FillPlan, MetadataError> {
    let (mut plan, mut record) = (FillPlan::default(), FileRecord::new(striping, Timestamp::default()));
    if size == 0 {
        return Ok(plan);
    }
    plan.groups.geometry = match replaced {
        Some(replaced) => choose_replacement_geometry(cluster, replaced, striping),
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
    let coded_size = plan.groups.geometry.map_or(0, |geometry| compute_coded_size(geometry, coded_bytes));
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
    record: &FileRecord,
    intent: &MigrationIntent,
    sizes: (u64, u64),
    min_copies: u8,
    seed: u64,
) -> Result<(Striping, FillPlan), RestripeBlocker> {
    use RestripeBlocker::{Abort, AwaitsSpace};
    let striping =
        intent.change_striping(&record.get_striping()).map_err(|error| Abort(error.to_string()))?;
    // An emptied file keeps its first component, whose labels tell a restore of the metadata that it is empty.
    let sizes = if record.objects.is_empty() { (0, 0) } else { (sizes.0.max(1), sizes.1) };
    let plan = plan_fill(cluster, (&striping, Some(record)), sizes, min_copies, seed)
        .map_err(|error| Abort(format!("the new objects cannot be placed: {error}")))?;
    let planned = &plan.reservations;
    // A drain or a repair must proceed, if only with whole copies.
    if let Some(geometry) =
        plan.groups.geometry.filter(|_| plan.lacks_groups && intent.get_priority() != CopyPriority::Drain)
    {
        let domain_count = geometry.get_fragment_count();
        return Err(Abort(format!(
            "code {geometry} needs {domain_count} failure domains that are up and active"
        )));
    } else if has_draining_target(cluster, &plan.components) {
        return Err(Abort("the new objects cannot be placed: too few storage servers are active".into()));
    } else if plan.list_targets().any(|target| is_misplaced(cluster, intent, target)) {
        return Err(Abort(
            "too few of the listed storage servers, or of the pool's, are up and have space".into(),
        ));
    }
    for (target, required_bytes) in planned.list_unwritten_bytes() {
        let space = cluster.get_space(target);
        if !space.has_free_space(required_bytes) {
            let limit_bytes = space.get_copy_limit();
            let reason = format!(
                "the new objects need {required_bytes} bytes on target {target}, which has {limit_bytes}"
            );
            return Err(if cluster.expects_release(target) { AwaitsSpace } else { Abort(reason) });
        }
    }
    // Only the pool that the file leaves gets its space back, so another one must not give its headroom.
    let mut incoming = Reservations::default();
    for (target, required_bytes) in planned.list_unwritten_bytes() {
        if !record.objects.iter().any(|object| cluster.is_same_pool(object.get_primary().target, target)) {
            incoming.add_unwritten_bytes(target, required_bytes);
        }
    }
    if !cluster.has_spare_bytes(&incoming) {
        return Err(Abort("the new objects do not fit in their pool".into()));
    }
    Ok((striping, plan))
}
