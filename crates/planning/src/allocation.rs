//! Chooses the write sets of a new component, and what else a write needs.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::ops::Range;

use stripefs_controller_state::command::file::FileChange;
use stripefs_controller_state::command::shard::{GroupPlan, ShardChange};
use stripefs_controller_state::record::{FileRecord, MigrationIntent};
use stripefs_layout::{Coding, Placement, Striping, TargetId};
use stripefs_protocol::metadata::{FileError, MetadataError};

use super::placement::{Candidates, Load};
use crate::cluster::ClusterMap;
use crate::groups::{choose_geometry, needs_groups, plan_missing_groups};
use crate::hash::hash_pair;
use crate::object_sizes::ObjectSizes;
use crate::space::Reservations;
use crate::width::plan_narrow_components;

/// A greedy choice of backups can leave the last object without an unused server, so several are tried.
const BACKUP_ATTEMPT_COUNT: u64 = 4;

/// Returns the changes that unseal the file, and give it the objects and the groups for writes to `ranges`. They share
/// one generation, so writers wait for one barrier. There are none if only groups are missing, and cannot be placed.
pub fn plan_write(
    cluster: &ClusterMap,
    record: &FileRecord,
    (ranges, writer_count): (&[Range<u64>], usize),
    min_copies: u8,
    seed: u64,
) -> Result<Vec<FileChange>, MetadataError> {
    let plan = |record| plan_placed_write(cluster, record, (ranges, writer_count), min_copies, seed);
    let [_, requested] = &record.list_placements()[..] else {
        return plan(record);
    };
    let unmoved = FileRecord { migration: None, ..record.clone() };
    let mut changes = plan(&unmoved).or_else(|error| plan(record).map_err(|_| error))?;
    // The migration could not move a group that is wider than its placement.
    let domain_count = cluster.get_spread(requested).domain_count;
    changes.retain_mut(|change| {
        let FileChange::Shards(ShardChange::Allocate(plan)) = change else { return true };
        plan.groups.retain(|targets| targets.len() <= domain_count);
        plan.geometry != record.striping.geometry || !plan.groups.is_empty()
    });
    Ok(changes)
}

/// Uses only the targets of [`FileRecord::get_placement`].
fn plan_placed_write(
    cluster: &ClusterMap,
    record: &FileRecord,
    (ranges, writer_count): (&[Range<u64>], usize),
    min_copies: u8,
    seed: u64,
) -> Result<Vec<FileChange>, MetadataError> {
    let (mut planned, mut changes) = (Cow::Borrowed(record), Vec::new());
    if record.list_current_objects().next().is_none() {
        let geometry =
            choose_geometry(cluster, record.get_striping().get_coding(), &record.get_placement(), false);
        planned.to_mut().set_geometry(geometry);
    }
    if !ranges.iter().all(|range| record.is_writable(range)) {
        if let Some(components) = plan_narrow_components(cluster, &planned, ranges, writer_count) {
            let striping = Striping { components: components.clone(), ..record.get_striping().into_owned() };
            planned.to_mut().set_striping(striping);
            changes.push(FileChange::SetComponents(components));
        }
        let indexes: BTreeSet<_> =
            ranges.iter().flat_map(|range| planned.list_unallocated_components(range)).collect();
        let components = indexes.into_iter().map(|index| {
            Ok((index, plan_component(cluster, &planned, index, min_copies, hash_pair(seed, index.into()))?))
        });
        let components: Vec<_> = components.collect::<Result<_, MetadataError>>()?;
        let uses_draining_servers = has_draining_target(cluster, &components);
        changes.push(FileChange::PrepareWrite { components, uses_draining_servers });
    }
    let large_writes = ranges.iter().filter(|range| needs_groups(cluster, &planned, range, writer_count));
    let plan = if let Some(end) = large_writes.map(|range| range.end).max() {
        plan_missing_groups(cluster, &planned, (end, 0), writer_count, !seed)
    } else {
        GroupPlan { geometry: planned.striping.geometry, groups: Vec::new() }
    };
    if plan.geometry != record.striping.geometry || !plan.groups.is_empty() {
        let has_groups = record.list_groups(false).next().is_some();
        changes.push(FileChange::Shards(if has_groups {
            ShardChange::AddGroups(plan.groups)
        } else {
            ShardChange::Allocate(plan)
        }));
    }
    Ok(changes)
}

/// Returns one write set per stripe of the component, each with its primary first. Draining servers and slow
/// disks are used only if writes would otherwise wait.
pub fn plan_component(
    cluster: &ClusterMap,
    record: &FileRecord,
    component_index: u16,
    min_copies: u8,
    seed: u64,
) -> Result<Vec<Vec<TargetId>>, MetadataError> {
    plan_write_sets(cluster, record, component_index, None, min_copies, seed)
}

/// Like [`plan_component`], for a component that a fill gives `data_bytes`. Adds their space to `planned`. The
/// targets have space for it if enough targets do, and the caller decides what happens otherwise.
pub fn plan_filled_component(
    cluster: &ClusterMap,
    record: &FileRecord,
    (component_index, data_bytes): (u16, u64),
    min_copies: u8,
    seed: u64,
    planned: &mut Reservations,
) -> Result<Vec<Vec<TargetId>>, MetadataError> {
    let plan = |object_bytes| {
        plan_write_sets(cluster, record, component_index, Some(object_bytes), min_copies, seed)
    };
    let widest = plan(0)?;
    let object_bytes = data_bytes / widest.len() as u64;
    let has_same_shape =
        |write_sets: &Vec<Vec<_>>| write_sets.iter().map(Vec::len).eq(widest.iter().map(Vec::len));
    let write_sets = plan(object_bytes).ok().filter(|sets| {
        has_same_shape(sets) && !sets.iter().flatten().any(|&target| cluster.is_draining(target))
    });
    let write_sets = write_sets.unwrap_or(widest);
    write_sets.iter().flatten().for_each(|&target| planned.add_unwritten_bytes(target, object_bytes));
    Ok(write_sets)
}

/// `object_bytes` is `None` for a component that clients fill.
fn plan_write_sets(
    cluster: &ClusterMap,
    record: &FileRecord,
    component_index: u16,
    object_bytes: Option<u64>,
    min_copies: u8,
    seed: u64,
) -> Result<Vec<Vec<TargetId>>, MetadataError> {
    let (placement, min_copies) = (record.get_placement(), record.get_min_copy_count(min_copies));
    let plan = |includes_draining, includes_slow| {
        let candidates = Candidates::new(cluster, &placement, object_bytes.unwrap_or(0), includes_draining)
            .include_slow_targets(includes_slow)
            .include_full_pools(object_bytes.is_some());
        choose_write_sets(&candidates, record, component_index, min_copies, seed)
    };
    plan(false, false).or_else(|_| plan(true, false)).or_else(|_| plan(true, true))
}

/// Returns whether the targets that are up can give each current object `added_count` more copies, without the headroom.
pub fn can_add_copies(cluster: &ClusterMap, record: &FileRecord, added_count: u8) -> bool {
    let (placement, mut load) = (record.get_placement(), Load::default());
    record.list_current_objects().all(|object| {
        let required_bytes = ObjectSizes::default().get_required_bytes(record, object);
        let candidates =
            Candidates::new(cluster, &placement, required_bytes, false).include_slow_targets(true);
        let mut peers = Vec::from_iter(object.list_copies().map(|copy| copy.target));
        (0..added_count).all(|_| {
            let target = candidates.choose_target(&peers, object.id.0, |target| {
                (load.has_free_space(cluster, target, required_bytes)
                    && load.has_spare_bytes(cluster, target, required_bytes))
                .then_some(())
            });
            peers.extend(target);
            target.inspect(|&target| load.reserve_space(target, required_bytes)).is_some()
        })
    })
}

/// Fails if `intent` has a placement whose pool would cost the file a copy, or could not take its first write.
pub fn check_requested_pool(
    cluster: &ClusterMap,
    record: &FileRecord,
    intent: &MigrationIntent,
    min_copies: u8,
) -> Result<(), String> {
    if intent.get_placement().is_none() {
        return Ok(());
    }
    let count_domains = |striping: &Striping| {
        cluster
            .get_spread(&Placement { pool: striping.placement.pool.clone(), ..Placement::default() })
            .domain_count
    };
    let current = record.get_striping();
    let requested = intent.change_striping(&current).map_err(|error| error.to_string())?;
    let (domain_count, copy_count) = (count_domains(&requested), usize::from(requested.copy_count));
    let required_count = match requested.coding {
        Coding::Fixed(geometry) => geometry.get_fragment_count(),
        _ => min_copies.into(),
    };
    if record.objects.is_empty() && domain_count < required_count {
        Err(format!(
            "the file's writes need {required_count} failure domains, and the pool has {domain_count}"
        ))
    } else if domain_count < copy_count.min(count_domains(&current)) {
        Err(format!("{copy_count} copies need as many failure domains, and the pool has {domain_count}"))
    } else {
        Ok(())
    }
}

pub fn has_draining_target(cluster: &ClusterMap, components: &[(u16, Vec<Vec<TargetId>>)]) -> bool {
    let mut targets = components.iter().flat_map(|(_, write_sets)| write_sets).flatten();
    targets.any(|&target| cluster.is_draining(target))
}

fn choose_write_sets(
    candidates: &Candidates,
    record: &FileRecord,
    component_index: u16,
    min_copies: u8,
    seed: u64,
) -> Result<Vec<Vec<TargetId>>, MetadataError> {
    let striping = record.get_striping();
    let requested_count = striping.components[usize::from(component_index)].stripe_count.get_limit();
    let primaries = choose_primaries(candidates, requested_count as usize, seed);
    let attempt_count = if primaries.len() > 1 { BACKUP_ATTEMPT_COUNT } else { 1 };
    let attempts = (0..attempt_count).map(|attempt| {
        add_backups(candidates, &primaries, record.get_copy_count(), hash_pair(!seed, attempt))
    });
    let write_sets = attempts.min_by_key(|(_, load)| load.get_imbalance()).unwrap_or_default().0;
    let copy_count = write_sets.iter().map(Vec::len).min().unwrap_or(0);
    if copy_count >= usize::from(min_copies.max(1)) {
        Ok(write_sets)
    } else if candidates.has_full_target() {
        let cluster = candidates.cluster;
        Err(if cluster.pools.values().any(|pool| pool.expects_space(0)) {
            MetadataError::Unavailable("the space of deleted replicas is not reported yet".into())
        } else {
            FileError::NoSpace.into()
        })
    } else {
        let pool =
            candidates.placement.pool.as_ref().map_or(String::new(), |pool| format!(" of pool {pool:?}"));
        Err(MetadataError::Unavailable(format!(
            "writes need {min_copies} failure domains, and storage servers{pool} are up in {copy_count}"
        )))
    }
}

fn choose_primaries(candidates: &Candidates, requested_count: usize, seed: u64) -> Vec<TargetId> {
    let cluster = candidates.cluster;
    let listed = candidates.list_targets(0).filter(|&target| candidates.is_listed(target));
    let listed_count = listed.take(requested_count).count();
    let mut load = Load::default();
    let choose_primary = |stripe_index| {
        let primary = candidates.choose_target(&[], hash_pair(seed, stripe_index as u64), |target| {
            let counts = load.get_counts(cluster, target);
            let is_first =
                stripe_index == 0 && candidates.placement.first_server == Some(cluster.get_server_id(target));
            (counts.1 == 0).then_some((!is_first, counts))
        })?;
        load.add_target(cluster, primary);
        Some(primary)
    };
    (0..if listed_count > 0 { listed_count } else { requested_count }).map_while(choose_primary).collect()
}

fn add_backups(
    candidates: &Candidates,
    primaries: &[TargetId],
    copy_count: u8,
    seed: u64,
) -> (Vec<Vec<TargetId>>, Load) {
    let cluster = candidates.cluster;
    let mut load = Load::new(cluster, primaries.iter().copied());
    let required_bytes = candidates.get_required_bytes();
    primaries.iter().for_each(|&primary| load.reserve_space(primary, required_bytes));
    let mut write_sets: Vec<_> = primaries.iter().map(|&primary| vec![primary]).collect();
    for _ in 1..copy_count {
        for write_set in &mut write_sets {
            if let Some(backup) = candidates.choose_target(write_set, seed, |target| {
                load.has_free_space(cluster, target, required_bytes).then(|| load.get_counts(cluster, target))
            }) {
                load.add_target(cluster, backup);
                load.reserve_space(backup, required_bytes);
                write_set.push(backup);
            }
        }
    }
    (write_sets, load)
}
