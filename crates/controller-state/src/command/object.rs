//! Changes of one object's record.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use stripefs_consensus::{StoreError, View};
use stripefs_layout::{Epoch, ObjectId, ReplicaId, TargetId, Timestamp};

use crate::UpdateError;
use crate::error::check_condition;
use crate::record::{
    AccessMode, FileRecord, FileUpdate, ObjectHealth, ObjectRecord, Replica, Role, TargetMembership, WriteSet,
};

/// The controller widens one of these ranges to cover further damage.
pub const MAX_DAMAGED_RANGE_COUNT: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MemberChoice {
    Existing(ReplicaId),
    Replacement(TargetId),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reconfiguration {
    /// The first is the primary.
    pub members: Vec<MemberChoice>,
    pub is_read_only: bool,
    /// Migration destinations that take over from a failed source without a swap.
    pub promoted: Vec<ReplicaId>,
    pub abandoned: Vec<ReplicaId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ObjectChange {
    RecordActivation {
        complete_replicas: Vec<ReplicaId>,
    },
    RecordCompletion(ReplicaId),
    Reconfigure(Reconfiguration),
    AddDamage(Range<u64>),
    ClearDamage(Range<u64>),
    /// Like `Reconfigure`, which refuses a read-only write set unless the file is sealed.
    ReconfigureReadOnly(Reconfiguration),
    SetHealth(ObjectHealth),
    /// Like `ReconfigureReadOnly`, but needs no fence of the read-only write sets with these epochs. Their servers have
    /// reported that all of their disks have failed, and their leases have ended.
    ReconfigureWithoutFence(Reconfiguration, Vec<Epoch>),
}

impl From<Reconfiguration> for ObjectChange {
    fn from(plan: Reconfiguration) -> Self {
        if plan.is_read_only { Self::ReconfigureReadOnly(plan) } else { Self::Reconfigure(plan) }
    }
}

/// Returns the record of `object` if `epoch` is still its epoch.
pub fn get_object_in_epoch(
    record: &mut FileRecord,
    object: ObjectId,
    epoch: Epoch,
) -> Result<&mut ObjectRecord, UpdateError> {
    let object = record.find_object_mut(object).filter(|object| object.get_epoch() == epoch);
    object.ok_or_else(|| UpdateError::from_conflict("an object has a new epoch"))
}

pub fn apply_change(
    update: &mut FileUpdate,
    object: ObjectId,
    epoch: Epoch,
    change: ObjectChange,
    now: Timestamp,
) -> Result<(), UpdateError> {
    let is_immutable = update.record.is_immutable();
    let permits_read_only = is_immutable || !matches!(change, ObjectChange::Reconfigure(_));
    let ended_epochs = match &change {
        ObjectChange::ReconfigureWithoutFence(_, epochs) => epochs.clone(),
        _ => Vec::new(),
    };
    let object = get_object_in_epoch(&mut update.record, object, epoch)?;
    match change {
        ObjectChange::RecordActivation { complete_replicas } => {
            object.is_activated = true;
            if !object.write_set.is_read_only() {
                object.prior_write_sets.clear();
            }
            for replica in
                object.replicas.iter_mut().filter(|replica| object.write_set.members.contains(&replica.id))
            {
                replica.is_new = false;
                replica.is_complete = complete_replicas.contains(&replica.id);
                replica.is_replacement &= !replica.is_complete;
            }
        }
        ObjectChange::RecordCompletion(id) => {
            check_condition(
                object.is_activated && object.is_member(id),
                "the replica is not an active member",
            )?;
            if let Some(replica) = object.find_replica_mut(id) {
                (replica.is_complete, replica.is_replacement) = (true, false);
            }
        }
        ObjectChange::Reconfigure(plan)
        | ObjectChange::ReconfigureReadOnly(plan)
        | ObjectChange::ReconfigureWithoutFence(plan, _) => {
            check_condition(permits_read_only || !plan.is_read_only, "the file is no longer sealed")?;
            let mut members = Vec::new();
            for choice in plan.members {
                members.push(match choice {
                    MemberChoice::Existing(id) => id,
                    MemberChoice::Replacement(target) => {
                        let id = update.counters.allocate_replica();
                        object.replicas.push(Replica { is_replacement: true, ..Replica::new(id, target) });
                        object.failover_time.get_or_insert(now);
                        id
                    }
                });
            }
            for replica in &mut object.replicas {
                // A failed source must not return to a position that its migration was asked to vacate.
                let is_source = replica.role == Role::Source;
                let is_outside = !members.contains(&replica.id);
                if plan.abandoned.contains(&replica.id) || (is_source && is_outside && !plan.is_read_only) {
                    replica.role = Role::Abandoned { was_source: replica.is_leaving() };
                } else if (is_source && is_outside)
                    || (replica.is_destination() && plan.promoted.contains(&replica.id))
                {
                    replica.role = Role::Copy;
                }
            }
            let epoch = update.counters.allocate_epoch();
            let mode = match (plan.is_read_only, is_immutable) {
                (false, _) => AccessMode::ReadWrite,
                (true, true) => AccessMode::Sealed,
                (true, false) => AccessMode::Provisional,
            };
            let needs_fence =
                |prior: &WriteSet| !(prior.is_read_only() && ended_epochs.contains(&prior.epoch));
            object.prior_write_sets.retain(needs_fence);
            start_epoch(update.transaction, object, WriteSet { epoch, members, mode })?;
            object.prior_write_sets.retain(needs_fence);
        }
        ObjectChange::AddDamage(range) => {
            if object.damage.ranges.len() < MAX_DAMAGED_RANGE_COUNT && !object.damage.ranges.contains(&range)
            {
                object.damage.ranges.push(range);
            }
        }
        ObjectChange::ClearDamage(range) => object.damage.ranges.retain(|damaged| *damaged != range),
        ObjectChange::SetHealth(health) => object.damage.health = health,
    }
    Ok(())
}

/// The one step behind failover, restart, mirror, swap and abort.
pub fn start_epoch(
    view: &dyn View,
    object: &mut ObjectRecord,
    write_set: WriteSet,
) -> Result<(), UpdateError> {
    let eligible_count = object.list_replicas(&write_set).filter(|replica| !replica.is_abandoned()).count();
    let is_valid = eligible_count > 0 && eligible_count == write_set.members.len();
    check_condition(is_valid, "a member of the new write set is retired or abandoned")?;
    let previous_epoch = object.get_epoch();
    for replica in object.replicas.iter_mut().filter(|replica| replica.is_complete) {
        replica.is_complete =
            TargetMembership::load(view, replica.target)?.target.rollback_epoch <= previous_epoch;
    }
    // Dropped before `ObjectRecord::start_epoch` too, which must not let them stand for a later write set.
    drop_ended_read_only_sets(view, object)?;
    object.start_epoch(write_set);
    Ok(drop_ended_read_only_sets(view, object)?)
}

/// Drops the read-only prior write sets that need no fence, so that the loss of their only disk does not
/// block the activation of replicas that hold every acknowledged write.
fn drop_ended_read_only_sets(view: &dyn View, object: &mut ObjectRecord) -> Result<(), StoreError> {
    for prior in std::mem::take(&mut object.prior_write_sets) {
        let members = object.list_replicas(&prior).map(|member| TargetMembership::load(view, member.target));
        let members: Vec<_> = members.collect::<Result<_, _>>()?;
        let needs_version_4_fence = prior.mode == AccessMode::Sealed
            && members.iter().all(|member| member.is_unchanged_since(prior.epoch))
            && crate::get_cluster_version(view)? < stripefs_layout::ClusterVersion(5);
        if needs_version_4_fence
            || prior.needs_fence(members.iter().map(|member| (&member.target, &member.server)))
        {
            object.prior_write_sets.push(prior);
        }
    }
    Ok(())
}

/// Returns whether every member's server still takes part in the epoch of `write_set`.
pub fn is_write_set_unchanged(
    view: &dyn View,
    object: &ObjectRecord,
    write_set: &WriteSet,
) -> Result<bool, StoreError> {
    for replica in object.list_replicas(write_set) {
        if !TargetMembership::load(view, replica.target)?.is_unchanged_since(write_set.epoch) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Retires the standby replicas of each object whose active write set holds every version often enough.
/// Apart from the deletion of a file, nothing else removes a replica from a record.
pub fn retire_standbys(update: &mut FileUpdate) -> Result<(), StoreError> {
    for index in 0..update.record.objects.len() {
        let copy_count = update.record.get_object_copy_count(&update.record.objects[index]);
        let object = &mut update.record.objects[index];
        if object.is_activated
            && object.prior_write_sets.is_empty()
            && !object.is_degraded(copy_count)
            && object.list_standbys().next().is_some()
            && is_write_set_unchanged(update.transaction, object, &object.write_set)?
        {
            object
                .replicas
                .retain(|replica| replica.is_destination() || object.write_set.members.contains(&replica.id));
            object.failover_time = None;
        }
    }
    Ok(())
}
