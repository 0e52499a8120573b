//! Removes the sources from all write sets and raises the generation, in one command.

use serde::{Deserialize, Serialize};
use stripefs_layout::{Epoch, Generation, ObjectId, ReplicaId};

use super::{get_unswapped_migration, update_report};
use crate::UpdateError;
use crate::command::object::{get_object_in_epoch, is_write_set_unchanged, start_epoch};
use crate::error::check_condition;
use crate::record::{AccessMode, FileUpdate, ObjectRecord, Replica, Role, WriteSet};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectSwap {
    pub object: ObjectId,
    /// The epoch in which the destinations are complete members.
    pub epoch: Epoch,
    pub primary: ReplicaId,
}

pub fn is_moving(object: &ObjectRecord) -> bool {
    object.list_copies().any(|replica| replica.is_leaving())
}

pub fn list_final_members(object: &ObjectRecord) -> impl Iterator<Item = &Replica> {
    object.list_copies().map(|copy| object.find_destination(copy.id).unwrap_or(copy))
}

/// Returns whether every leaving member has a destination that is a complete member of an active epoch.
pub fn is_ready_to_swap(object: &ObjectRecord) -> bool {
    object.list_copies().filter(|copy| copy.is_leaving()).all(|source| {
        object.is_activated
            && object.find_destination(source.id).is_some_and(|destination| destination.is_complete)
    })
}

pub(super) fn swap_replicas(
    update: &mut FileUpdate,
    swaps: Vec<ObjectSwap>,
    moved_bytes: u64,
) -> Result<(), UpdateError> {
    for swap in &swaps {
        let object = get_object_in_epoch(&mut update.record, swap.object, swap.epoch)?;
        check_condition(is_ready_to_swap(object), "a destination is not complete")?;
        let is_unchanged = is_write_set_unchanged(update.transaction, object, &object.write_set)?;
        check_condition(is_unchanged, "a member's server has registered since the epoch")?;
    }
    commit_swap(update, &swaps, moved_bytes)
}

/// No history grows in a sealed generation, so a destination that has copied it is complete without a mirror
/// epoch. Its activation checks that again, and the sources are kept until it holds.
pub(super) fn swap_sealed_replicas(
    update: &mut FileUpdate,
    generation: Generation,
    swaps: Vec<ObjectSwap>,
    moved_bytes: u64,
) -> Result<(), UpdateError> {
    let record = &mut update.record;
    check_condition(
        record.is_immutable() && record.generation == generation,
        "the file is no longer sealed",
    )?;
    for replica in record
        .objects
        .iter_mut()
        .flat_map(|object| &mut object.replicas)
        .filter(|replica| replica.is_destination())
    {
        (replica.is_new, replica.is_complete) = (false, true);
    }
    swap_replicas(update, swaps, moved_bytes)
}

fn commit_swap(update: &mut FileUpdate, swaps: &[ObjectSwap], moved_bytes: u64) -> Result<(), UpdateError> {
    let epoch = update.counters.allocate_epoch();
    for swap in swaps {
        let object = get_object_in_epoch(&mut update.record, swap.object, swap.epoch)?;
        let mut members: Vec<_> = list_final_members(object).map(|member| member.id).collect();
        members.sort_by_key(|&member| member != swap.primary);
        for replica in &mut object.replicas {
            replica.role = match replica.role {
                Role::Source => Role::Abandoned { was_source: true },
                Role::Destination { .. } => Role::Copy,
                role => role,
            };
        }
        start_epoch(update.transaction, object, WriteSet { epoch, members, mode: AccessMode::ReadWrite })?;
    }
    check_condition(!update.record.objects.iter().any(is_moving), "the swap omits an object")?;
    super::shards::swap_shards(update)?;

    let generation = update.record.generation.get_next();
    let migration = get_unswapped_migration(&mut update.record)?;
    migration.swap_generation = Some(generation);
    let (id, placement) = (migration.id, migration.intent.get_placement().cloned());
    update.record.generation = generation;
    if let Some(placement) = placement {
        let mut striping = update.record.get_striping().into_owned();
        striping.placement = placement;
        update.record.set_striping(striping);
        crate::queue_manifest_update(update.transaction, update.file, false)?;
    }
    update_report(update, id, |report| {
        (report.new_generation, report.moved_bytes) = (Some(generation), moved_bytes)
    })?;
    Ok(())
}

/// Takes a finished copy as proof that the destinations hold every write, as only a mirror epoch can prove.
#[cfg(any(test, feature = "fault-injection"))]
pub(super) fn swap_without_epoch_check(
    update: &mut FileUpdate,
    swaps: Vec<ObjectSwap>,
) -> Result<(), UpdateError> {
    commit_swap(update, &swaps, 0)?;
    for swap in swaps {
        if let Some(object) = update.record.find_object_mut(swap.object) {
            object.prior_write_sets.clear();
            object.replicas.retain(|replica| object.write_set.members.contains(&replica.id));
        }
    }
    Ok(())
}
