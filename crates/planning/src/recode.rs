//! Chooses the code and the groups of a repack that runs in place, and estimates its space.

use std::collections::BTreeMap;

use stripefs_controller_state::command::shard::GroupPlan;
use stripefs_controller_state::record::rebalance::scale_bytes;
use stripefs_controller_state::record::{
    FileRecord, GroupRecord, MigrationKind, RepackCause, compute_coded_size,
};
use stripefs_layout::{Geometry, Placement, TargetId};
use stripefs_protocol::recode::BUCKET_COUNT;

use crate::cluster::{ClusterMap, HeadroomUse};
use crate::groups::{choose_replacement_geometry, plan_even_groups, plan_groups};
use crate::object_sizes::ObjectSizes;
use crate::restripe::RestripeBlocker;
use crate::shard_moves::lacks_domains;
use crate::space::{Reservations, TargetSpace};

#[derive(Debug, Default)]
pub struct RecodePlan {
    /// `None` keeps the file's groups.
    pub groups: Option<GroupPlan>,
    pub reservations: Reservations,
    pub headroom_use: HeadroomUse,
}

/// Returns whether one of the file's open groups has more shards than its pool has failure domains.
pub fn needs_narrower_groups(cluster: &ClusterMap, record: &FileRecord) -> bool {
    // Drains and repairs leave the file's list of servers if they must.
    lacks_domains(cluster, record, &Placement { servers: Vec::new(), ..record.get_placement() })
}

/// Returns whether new groups would have more space than those of the running recode: its drain was cancelled, or the
/// pool has regained the failure domains for a wider code.
pub fn can_replace_recode(cluster: &ClusterMap, record: &FileRecord) -> bool {
    let Some(recode) = record.get_recode() else { return false };
    let is_cancelled = matches!(recode.intent.kind, MigrationKind::Repack { cause: RepackCause::Drain, .. })
        && record.list_shards().all(|(_, shard)| !cluster.is_draining(shard.location.target));
    let get_data_count = |record: &FileRecord| record.striping.geometry.map(|geometry| geometry.data_count);
    let recoded = create_recoded_record(cluster, record);
    is_cancelled
        || (recoded.get_copy_count() == record.get_copy_count()
            && get_data_count(&recoded) > get_data_count(record))
}

/// Returns a record without objects that has the striping of `record`, and the code that suits its pool now.
fn create_recoded_record(cluster: &ClusterMap, record: &FileRecord) -> FileRecord {
    let striping = record.get_striping();
    let mut recoded = FileRecord::new(&striping, record.change_time);
    recoded.set_geometry(choose_replacement_geometry(cluster, record, &striping));
    recoded
}

/// Returns whether a repack keeps the file's objects. One that moves them, or changes their copy count, is a restripe.
pub fn is_recoded_in_place(cluster: &ClusterMap, record: &FileRecord, cause: RepackCause) -> bool {
    match cause {
        RepackCause::Garbage | RepackCause::Drain | RepackCause::Repair => true,
        RepackCause::Age => {
            create_recoded_record(cluster, record).get_copy_count() == record.get_copy_count()
        }
        RepackCause::Migration => false,
    }
}

/// `size` is the file's last known size.
pub fn plan_recode(
    cluster: &ClusterMap,
    (record, sizes): (&FileRecord, &ObjectSizes),
    cause: RepackCause,
    size: u64,
    seed: u64,
) -> Result<RecodePlan, RestripeBlocker> {
    let mut recoded = create_recoded_record(cluster, record);
    if recoded.get_copy_count() != record.get_copy_count() {
        recoded.set_geometry(record.striping.geometry);
    }
    let is_urgent = matches!(cause, RepackCause::Drain | RepackCause::Repair);
    let replaces_groups = match cause {
        RepackCause::Garbage => false,
        RepackCause::Age => {
            recoded.striping.geometry != record.striping.geometry
                || record.list_open_groups().next().is_none()
        }
        // Retired groups without a recode are from a restore of the metadata. Other causes need new codewords throughout.
        _ => {
            !record.has_retired_groups()
                || needs_narrower_groups(cluster, record)
                || can_replace_recode(cluster, record)
        }
    };
    if !replaces_groups {
        return Ok(RecodePlan::default());
    }
    let data_bytes =
        record.list_current_objects().map(|object| sizes.get_coded_bytes(record, object)).sum::<u64>();
    let create_plan = |groups: GroupPlan| {
        let new_shards = (groups.geometry, &groups.groups.concat()[..]);
        let reservations = estimate_recode((record, sizes), record.list_groups(false), new_shards, (1, 1));
        let headroom_use = if is_urgent { HeadroomUse::OwnPools } else { HeadroomUse::Forbidden };
        RecodePlan { groups: Some(groups), reservations, headroom_use }
    };
    let has_groups = |plan: &RecodePlan| plan.groups.iter().any(|plan| !plan.groups.is_empty());
    let find_full_target = |plan: &RecodePlan| {
        let shard_count = plan.groups.iter().flat_map(|plan| &plan.groups).map(Vec::len).sum::<usize>();
        let coded_size =
            recoded.striping.geometry.map_or(0, |geometry| compute_coded_size(geometry, data_bytes));
        // The last round stores at least one bucket beside its old codewords.
        let bucket_bytes = coded_size / u64::from(BUCKET_COUNT) / shard_count.max(1) as u64;
        let mut peaks = plan.reservations.list_unwritten_bytes().map(|(target, bytes)| {
            (target, bytes + bucket_bytes + get_extra_margin(&cluster.get_space(target), cause))
        });
        peaks.find(|&(target, bytes)| {
            cluster.is_available(target) && !cluster.get_space(target).has_free_space(bytes)
        })
    };
    let mut plan = create_plan(plan_groups(cluster, &recoded, size, data_bytes.max(1), seed));
    // A drain or a repair must proceed, if only with whole copies.
    if !is_urgent && !has_groups(&plan) {
        return Err(RestripeBlocker::Abort(
            "too few failure domains are up and active, and have space".into(),
        ));
    }
    let create_blocker = |target, reason| {
        if cluster.has_pending_release(target) {
            RestripeBlocker::AwaitsSpace
        } else {
            RestripeBlocker::Abort(reason)
        }
    };
    if let Some((target, required_bytes)) = find_full_target(&plan) {
        // One full target must not keep the file degraded, if its groups can do without their spare.
        let mut remaining = cluster.clone();
        remaining.exclude_target(target);
        plan = create_plan(plan_groups(&remaining, &recoded, size, data_bytes.max(1), seed));
        let fits = |plan: &RecodePlan| has_groups(plan) && find_full_target(plan).is_none();
        if is_urgent && !fits(&plan) {
            plan = create_plan(plan_even_groups(cluster, &recoded, (size, data_bytes.max(1)), seed));
        }
        if !is_urgent || !fits(&plan) {
            let limit_bytes = cluster.get_space(target).get_copy_limit();
            let reason = format!(
                "the new code needs {required_bytes} more bytes on target {target}, which has {limit_bytes}"
            );
            return Err(create_blocker(target, reason));
        }
    }
    match cluster.find_pool_shortage(&plan.reservations, plan.headroom_use) {
        Some(target) => {
            Err(create_blocker(target, "the new code does not fit in its pool without the headroom".into()))
        }
        None => Ok(plan),
    }
}

/// Returns how the targets' usage changes until the running recode has emptied the retired groups. `remaining` is the
/// numerator and the denominator of the part that it has not visited.
pub fn estimate_running_recode(
    record: &FileRecord,
    sizes: &ObjectSizes,
    remaining: (u64, u64),
) -> Reservations {
    if !record.has_retired_groups() {
        return Reservations::default();
    }
    let shards = record.list_open_groups().flat_map(|group| &group.shards);
    let targets = Vec::from_iter(shards.map(|shard| shard.location.target));
    let retired_groups = record.striping.groups.iter().filter(|group| group.is_retired);
    estimate_recode((record, sizes), retired_groups, (record.striping.geometry, &targets), remaining)
}

/// Each codeword is freed soon after its replacement is stored, or after its round, so only the difference counts on each
/// target.
fn estimate_recode<'a>(
    (record, sizes): (&FileRecord, &ObjectSizes),
    old_groups: impl Iterator<Item = &'a GroupRecord>,
    (geometry, targets): (Option<Geometry>, &[TargetId]),
    (numerator, denominator): (u64, u64),
) -> Reservations {
    let old_shards =
        old_groups.flat_map(|group| group.shards.iter().map(|shard| (group.geometry, shard.location.target)));
    let (old_shards, mut gross) = (Vec::from_iter(old_shards), Reservations::default());
    let mut data_bytes = 0_u64;
    for object in record.list_current_objects() {
        let object_bytes = match old_shards.is_empty() {
            true => sizes.get_required_bytes(record, object),
            false => sizes.get_coded_bytes(record, object),
        };
        let object_bytes = scale_bytes(object_bytes, numerator, denominator);
        data_bytes = data_bytes.saturating_add(object_bytes);
        for copy in object.list_copies() {
            if old_shards.is_empty() {
                gross.add_releasable_bytes(copy.target, object_bytes);
            }
            if targets.is_empty() {
                gross.add_unwritten_bytes(copy.target, object_bytes);
            }
        }
    }
    for &(geometry, target) in &old_shards {
        gross
            .add_releasable_bytes(target, compute_coded_size(geometry, data_bytes) / old_shards.len() as u64);
    }
    let coded_size = geometry.map_or(0, |geometry| compute_coded_size(geometry, data_bytes));
    targets.iter().for_each(|&target| gross.add_unwritten_bytes(target, coded_size / targets.len() as u64));
    let mut net = Reservations::default();
    for (target, part) in gross.list_reservations() {
        net.add_unwritten_bytes(target, part.unwritten_bytes.saturating_sub(part.releasable_bytes));
        net.add_releasable_bytes(target, part.releasable_bytes.saturating_sub(part.unwritten_bytes));
    }
    net
}

/// How many bytes of a file's data a recode may store before any old codeword is freed.
#[derive(Clone, Copy, Debug)]
pub struct RoundSpace {
    /// Leaves most of the free space to programs and to other copies.
    pub budget_bytes: u64,
    /// Leaves only the targets' margins.
    pub max_bytes: u64,
}

/// A round takes this fraction of the free space, since the frees of the previous ones lag, and other files plan theirs.
const ROUND_DIVISOR: u64 = 4;

/// Returns the shortest round of a file with `shared_bytes` in which each object still fills its codewords.
pub fn compute_min_round_bytes(cluster: &ClusterMap, record: &FileRecord, shared_bytes: u64) -> u64 {
    let data_count = record.striping.geometry.map_or(1, |geometry| geometry.data_count);
    let codeword_bytes = u64::from(data_count) * u64::from(cluster.coding.min_fragment_length);
    (2 * codeword_bytes * record.list_current_objects().count() as u64)
        .max(shared_bytes.div_ceil(BUCKET_COUNT.into()))
}

/// Returns what a copy for `cause` leaves free beyond the margin of a target. Programs' fragments leave twice that
/// margin, and only a repair is worth their refusal.
fn get_extra_margin(space: &TargetSpace, cause: RepackCause) -> u64 {
    if cause == RepackCause::Drain { space.get_margin_bytes() } else { 0 }
}

/// `own` are the reservations that the account has for this file.
pub fn compute_round_space(
    cluster: &ClusterMap,
    record: &FileRecord,
    cause: RepackCause,
    own: &Reservations,
) -> RoundSpace {
    // Each entry has the targets of one group, its fragment count and its data count. Whole copies need all targets.
    let describe_group = |group: &GroupRecord| {
        let targets = Vec::from_iter(group.shards.iter().map(|shard| shard.location.target));
        (targets, group.geometry.get_fragment_count(), u64::from(group.geometry.data_count))
    };
    let mut groups = Vec::from_iter(record.list_open_groups().map(describe_group));
    if groups.is_empty() {
        groups.extend(record.list_current_objects().map(|object| {
            let targets = Vec::from_iter(object.list_copies().map(|copy| copy.target));
            (targets.clone(), targets.len(), 1)
        }));
    }
    let mut use_counts = BTreeMap::<TargetId, u64>::new();
    groups.iter().flat_map(|group| &group.0).for_each(|&target| *use_counts.entry(target).or_default() += 1);
    let list_group_bytes = |get_extra_margin: &dyn Fn(&TargetSpace) -> u64| {
        let get_free_bytes = |&target: &TargetId| {
            let space = cluster.get_space(target);
            let reserved_bytes =
                space.reservation.unwritten_bytes.saturating_sub(own.get_reservation(target).unwritten_bytes);
            let kept_bytes =
                reserved_bytes.saturating_add(space.get_margin_bytes() + get_extra_margin(&space));
            let free_bytes = space.usage.available_bytes.saturating_sub(kept_bytes);
            if cluster.needs_repair(target) { 0 } else { free_bytes / use_counts[&target] }
        };
        let group_bytes = groups.iter().map(|(targets, fragment_count, data_count)| {
            let mut sizes = Vec::from_iter(targets.iter().map(get_free_bytes));
            sizes.sort_unstable();
            // Writers avoid the fullest shards as far as the group has spares.
            sizes
                .get(sizes.len().saturating_sub(*fragment_count))
                .map_or(0, |size| size.saturating_mul(*data_count))
        });
        Vec::from_iter(group_bytes)
    };
    let compute_equal_sum =
        |sizes: Vec<u64>| sizes.iter().min().map_or(0, |size| size.saturating_mul(sizes.len() as u64));
    let max_sizes = list_group_bytes(&|space| get_extra_margin(space, cause));
    // A codeword goes to another group once one is full, whereas whole copies stay with their object.
    let max_bytes = match record.list_open_groups().next() {
        Some(_) => max_sizes.into_iter().fold(0, u64::saturating_add),
        None => compute_equal_sum(max_sizes),
    };
    let mut budget_bytes =
        compute_equal_sum(list_group_bytes(&TargetSpace::get_margin_bytes)) / ROUND_DIVISOR;
    if !matches!(cause, RepackCause::Drain | RepackCause::Repair) {
        // The shortest round may use the headroom, since overwrites in a full pool rely on a repack.
        let spare_bytes =
            use_counts.keys().map(|&target| cluster.get_pool(target).space.get_spare_bytes()).min();
        let min_bytes = compute_min_round_bytes(cluster, record, record.striping.coded_bytes);
        budget_bytes = budget_bytes.min(min_bytes.max(spare_bytes.unwrap_or(0) / ROUND_DIVISOR));
    }
    RoundSpace { budget_bytes, max_bytes }
}

/// Returns what the open groups store for `data_bytes` until the old codewords of that data are freed.
pub fn estimate_round(record: &FileRecord, data_bytes: u64) -> Reservations {
    let shards = record.list_open_groups().flat_map(|group| &group.shards);
    let coded_size = record.striping.geometry.map_or(0, |geometry| compute_coded_size(geometry, data_bytes));
    let shard_bytes = coded_size / shards.clone().count().max(1) as u64;
    let mut reservations = Reservations::default();
    for shard in shards {
        reservations.add_unwritten_bytes(shard.location.target, shard_bytes);
        reservations.add_releasable_bytes(shard.location.target, shard_bytes);
    }
    reservations
}
