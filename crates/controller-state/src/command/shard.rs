//! Changes of a file's coding groups.
//!
//! Each change of a shard's location, sources or fence raises the file's generation. An object that has committed
//! that generation takes no new reference to a fragment below the fence, so a sync sees all of them.

use serde::{Deserialize, Serialize};
use stripefs_consensus::StoreError;
use stripefs_layout::{Epoch, Generation, Geometry, ShardId, TargetId};
use stripefs_protocol::defect::CodingDefect;

use super::file::place_replica;
use crate::error::{UpdateError, check_condition};
use crate::record::tables::{TARGET_LINEAGES, TARGETS};
use crate::record::{
    FileUpdate, GroupRecord, Movement, SealState, ShardLocation, ShardRecord, SyncReason, TargetMembership,
};

/// The code of a file's current objects, and the targets of each of their groups.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupPlan {
    pub geometry: Option<Geometry>,
    pub groups: Vec<Vec<TargetId>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardMove {
    pub shard: ShardId,
    pub destination: TargetId,
}

/// The location has been synced for every object that may refer to the shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FinishedSync {
    pub shard: ShardId,
    pub fence: Generation,
    pub stored_bytes: u64,
    /// Of the location's disk, after the sync's last write.
    pub durable_counter: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ShardChange {
    /// Applies only while the current objects have no groups.
    Allocate(GroupPlan),
    /// Raises the fence, and syncs the shard at its location.
    Resync(ShardId, SyncReason),
    /// Syncs the idle shards, with a fence that leaves the writes of the current generation valid.
    Sweep,
    /// Moves a shard because its location is unusable. A shard of the running migration stays part of it.
    Relocate(ShardMove, SyncReason),
    /// Makes the shards part of the running migration.
    Move(Vec<ShardMove>),
    Finish(FinishedSync),
    /// The bytes that the objects' references hold at the seal that this command finishes.
    RecordCodedBytes(u64),
    /// Further groups with the code of the current ones.
    AddGroups(Vec<Vec<TargetId>>),
    /// Sends a moving shard's new fragments to its origin until the next `Move`. The destination stays a source.
    SuspendMove(ShardId),
    /// An aborted migration no longer waits for this shard's move back. The shard keeps its sync and its sources.
    DetachReturn(ShardId),
    /// A synced shard of the running migration forgets its lost sources. Without its origin, its move is final.
    DropLostSources(ShardId),
}

pub fn apply_change(update: &mut FileUpdate, change: ShardChange) -> Result<(), UpdateError> {
    match change {
        ShardChange::Allocate(plan) => allocate_groups(update, plan)?,
        ShardChange::AddGroups(groups) => add_groups(update, groups)?,
        ShardChange::Resync(id, reason) => _ = begin_sync(update, id, reason)?,
        ShardChange::Sweep => {
            let fence = update.record.generation;
            let shards = update.record.list_groups(false).flat_map(|group| &group.shards);
            let shards = shards.filter(|shard| shard.is_idle() && shard.fence < fence);
            for id in Vec::from_iter(shards.map(|shard| shard.id)) {
                let shard = begin_sync(update, id, SyncReason::Sweep)?;
                // A sync restores only fragments below its fence, and a rollback may have lost current ones.
                if !shard.is_degraded() {
                    shard.fence = fence;
                }
            }
            update.raise_generation();
        }
        ShardChange::Relocate(planned, reason) => {
            relocate_shard(update, planned, reason)?.movement.take_if(|movement| *movement == Movement::Back);
        }
        ShardChange::Move(moves) => {
            let is_running =
                update.record.migration.as_ref().is_some_and(|running| running.swap_generation.is_none());
            check_condition(is_running, "the migration has swapped or ended")?;
            for planned in moves {
                let origin = get_shard(update, planned.shard)?.location;
                relocate_shard(update, planned, SyncReason::Move)?
                    .movement
                    .get_or_insert(Movement::Forward { origin });
            }
        }
        ShardChange::SuspendMove(id) => {
            let shard = begin_sync(update, id, SyncReason::Move)?;
            let origin =
                shard.get_origin().ok_or_else(|| UpdateError::from_conflict("a shard does not move"))?;
            shard.set_location(origin);
        }
        ShardChange::DetachReturn(id) => {
            get_shard(update, id)?.movement.take_if(|movement| *movement == Movement::Back);
        }
        ShardChange::DropLostSources(id) => drop_lost_sources(update, id)?,
        ShardChange::Finish(sync) => finish_sync(update, sync)?,
        ShardChange::RecordCodedBytes(bytes) => update.record.striping.coded_bytes = bytes,
    }
    Ok(())
}

fn get_shard<'a>(update: &'a mut FileUpdate, id: ShardId) -> Result<&'a mut ShardRecord, UpdateError> {
    let shard = update.record.list_shards_mut().find(|shard| shard.id == id);
    shard.ok_or_else(|| UpdateError::from_conflict("a shard was freed"))
}

fn place_location(update: &mut FileUpdate, target: TargetId) -> Result<ShardLocation, UpdateError> {
    Ok(ShardLocation { replica: place_replica(update, target, false)?.id, target })
}

fn allocate_groups(
    update: &mut FileUpdate,
    GroupPlan { geometry, groups }: GroupPlan,
) -> Result<(), UpdateError> {
    check_condition(update.record.list_groups(false).next().is_none(), "the file has groups")?;
    update.record.set_geometry(geometry);
    update.record.striping.is_packed =
        update.record.get_fill().is_some() && !crate::get_cluster_version(update.transaction)?.is_current();
    add_groups(update, groups)
}

pub(crate) fn add_groups(update: &mut FileUpdate, groups: Vec<Vec<TargetId>>) -> Result<(), UpdateError> {
    let (fence, epoch) = (update.raise_generation(), update.counters.last_epoch);
    for targets in groups {
        let geometry = update.record.striping.geometry.filter(|geometry| {
            (geometry.get_fragment_count()..=geometry.get_shard_count()).contains(&targets.len())
        });
        let geometry =
            geometry.ok_or_else(|| UpdateError::from_conflict("a group does not match its code"))?;
        let mut shards = Vec::new();
        for target in targets {
            let location = place_location(update, target)?;
            shards.push(ShardRecord {
                // Replica IDs are never reused either.
                id: ShardId(location.replica.0),
                location,
                sources: Vec::new(),
                fence,
                epoch,
                sync: Some(SyncReason::Creation),
                movement: None,
                stored_bytes: 0,
            });
        }
        let group = GroupRecord {
            geometry,
            shards,
            is_frozen: false,
            is_retired: false,
            last_write_generation: fence,
        };
        update.record.striping.groups.push(group);
    }
    Ok(())
}

pub(crate) fn begin_sync<'a>(
    update: &'a mut FileUpdate,
    id: ShardId,
    reason: SyncReason,
) -> Result<&'a mut ShardRecord, UpdateError> {
    // Unlike the first fence, this one may be above fragments.
    let mut reason = reason.max(SyncReason::Sweep);
    // The new epoch hides the registrations before it, so the reason must record what they mean.
    if let Some((group, shard)) = update.record.find_shard(id) {
        for ShardLocation { target, .. } in shard.list_needed_locations() {
            let record = TargetMembership::load(update.transaction, *target)?.target;
            let lineage = TARGET_LINEAGES.get_row(update.transaction, target)?.unwrap_or_default();
            if group.may_have_lost_fragments(shard, &record, &lineage) {
                reason = reason.max(SyncReason::Check);
            }
        }
    }
    let fence = if CodingDefect::KeepGeneration.is_injected() {
        update.record.generation
    } else {
        update.raise_generation()
    };
    let epoch = update.counters.last_epoch;
    let shard = get_shard(update, id)?;
    (shard.fence, shard.epoch, shard.sync) = (fence, epoch, shard.sync.max(Some(reason)));
    Ok(shard)
}

fn relocate_shard<'a>(
    update: &'a mut FileUpdate,
    ShardMove { shard, destination }: ShardMove,
    reason: SyncReason,
) -> Result<&'a mut ShardRecord, UpdateError> {
    let new_location = place_location(update, destination)?;
    let shard = begin_sync(update, shard, reason.max(SyncReason::Move))?;
    let source = shard.sources.iter().copied().find(|source| source.target == destination);
    shard.set_location(source.unwrap_or(new_location));
    Ok(shard)
}

/// A server that has registered since the fence was raised may have lost what the sync saw on its disk.
pub(crate) fn load_unchanged_target(
    update: &FileUpdate,
    target: TargetId,
    epoch: Epoch,
) -> Result<TargetMembership, UpdateError> {
    let membership = TargetMembership::load(update.transaction, target)?;
    check_condition(membership.is_unchanged_since(epoch), "a shard's server has registered since its fence")?;
    Ok(membership)
}

fn drop_lost_sources(update: &mut FileUpdate, id: ShardId) -> Result<(), UpdateError> {
    let mut shard = get_shard(update, id)?.clone();
    check_condition(shard.sync.is_none(), "a shard is not synced")?;
    load_unchanged_target(update, shard.location.target, shard.epoch)?;
    for source in std::mem::take(&mut shard.sources) {
        if !TargetMembership::load(update.transaction, source.target)?.is_lost() {
            shard.sources.push(source);
        }
    }
    if shard.get_origin().is_some_and(|origin| !shard.list_locations().any(|location| location == origin)) {
        (shard.movement, shard.sources) = (None, Vec::new());
    }
    *get_shard(update, id)? = shard;
    update.raise_generation();
    Ok(())
}

fn finish_sync(update: &mut FileUpdate, sync: FinishedSync) -> Result<(), UpdateError> {
    let shard = get_shard(update, sync.shard)?;
    check_condition(shard.fence == sync.fence && shard.sync.take().is_some(), "a shard has a new fence")?;
    shard.stored_bytes = sync.stored_bytes;
    let (target, epoch) = (shard.location.target, shard.epoch);
    if shard.get_origin().is_none() || shard.is_move_suspended() {
        shard.movement.take_if(|movement| *movement == Movement::Back);
        if !std::mem::take(&mut shard.sources).is_empty() {
            update.raise_generation();
        }
    }
    // No restart makes a swept shard sync again, so a disk without these writes must count as rolled back.
    let mut record = load_unchanged_target(update, target, epoch)?.target;
    if record.durable_counter < sync.durable_counter {
        record.durable_counter = sync.durable_counter;
        TARGETS.put_row(update.transaction, &target, &record);
    }
    Ok(())
}

/// Runs before every store of the record, so it sees each seal, truncate and end of a fill, whatever command makes
/// it. A sweep that begins in that command shares its generation, and so costs readers none of their caches.
pub(crate) fn update_groups(update: &mut FileUpdate) -> Result<(), StoreError> {
    let record = &mut update.record;
    if record.striping.groups.is_empty() && record.striping.frozen_copy_count.is_none() {
        return Ok(());
    }
    if record.get_freeze_generation().is_none() {
        record.striping.frozen_copy_count = None;
        record.striping.groups.retain(|group| !group.is_frozen);
    }
    record.striping.is_packed &= record.seal_state != SealState::Unsealed;
    let truncates = record.pending_changes.iter().filter(|change| change.truncate_offset.is_some());
    let write_generation = match truncates.map(|change| change.generation).max() {
        _ if record.takes_fragments() => record.generation,
        Some(generation) => Generation(generation.0.saturating_sub(1)),
        None => Generation::default(),
    };
    let takes_fragments = record.takes_fragments();
    let mut unswept = Vec::new();
    for group in record.striping.groups.iter_mut().filter(|group| !group.is_frozen) {
        group.last_write_generation = group.last_write_generation.max(write_generation);
        let shards =
            group.shards.iter().filter(|shard| !takes_fragments && shard.is_idle() && !group.is_swept(shard));
        unswept.extend(shards.map(|shard| shard.id));
    }
    for id in unswept {
        if let Err(UpdateError::Store(error)) = begin_sync(update, id, SyncReason::Sweep) {
            return Err(error);
        }
    }
    Ok(())
}
