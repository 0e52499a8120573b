//! The command with which a file's reconciler changes its record.

use serde::{Deserialize, Serialize};
use stripefs_consensus::{Transaction, View};
use stripefs_layout::{
    ComponentStriping, Epoch, FileId, Generation, ObjectId, Stripe, Striping, TargetId, Timestamp,
};

use super::object::{self, ObjectChange};
use super::shard::{self, ShardChange};
use crate::UpdateError;
use crate::error::check_condition;
use crate::migration::backing::BackingChange;
use crate::migration::recode::RecodeChange;
use crate::migration::{self, MigrationChange};
use crate::record::tables::TargetCounts;
use crate::record::{AccessMode, FileUpdate, ObjectRecord, Replica, SealState, TargetMembership, WriteSet};

/// Applies all of `changes` or none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UpdateFile {
    pub file: FileId,
    /// The revision of the record that the changes were planned from.
    pub revision: u64,
    pub now: Timestamp,
    pub changes: Vec<FileChange>,
}

/// The file's attributes according to its objects, in a generation in which nobody writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectTotals {
    pub size: u64,
    pub modification_time: Option<Timestamp>,
    /// `None` if a primary is incomplete.
    pub stored_bytes: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FileChange {
    /// Unseals the file, and gives each listed component one object per write set.
    PrepareWrite {
        components: Vec<(u16, Vec<Vec<TargetId>>)>,
        uses_draining_servers: bool,
    },
    BeginSeal,
    /// Every object has committed `generation`. Finishes a seal if that is still the file's generation.
    ConfirmGeneration {
        generation: Generation,
        totals: ObjectTotals,
    },
    /// Applies only while `epoch` is the object's.
    Object {
        object: ObjectId,
        epoch: Epoch,
        change: ObjectChange,
    },
    Migration(MigrationChange),
    Backing(BackingChange),
    /// Refuses the command if one of these targets is out of service and has no referenced replica. Its server may have
    /// been reported as safe to destroy.
    RequireUndrainedTargets(Vec<TargetId>),
    Shards(ShardChange),
    /// Ends a seal without the objects' totals. A clean archive copy proves that the record has them.
    KeepTotals,
    /// Precedes the end of a seal in `generation`, which only raises the modification time.
    RecordWriteTime {
        generation: Generation,
        time: Timestamp,
    },
    /// Makes the write sets that this command has created read-only, if they are too small for this `min_copies`.
    LimitNewWriteSets(u8),
    /// Follows the `PrepareWrite` of a sealed file, whose record has the modification time. The objects forget theirs.
    /// Only version 4 proposes it.
    ClearWriteTimes,
    /// Every object has committed this generation, except the lost ones.
    ConfirmPartialGeneration(Generation),
    Recode(RecodeChange),
    /// Replaces the components that have no objects. It precedes a `PrepareWrite`, whose generation it shares.
    SetComponents(Vec<ComponentStriping>),
}

pub fn update_file(transaction: &mut dyn Transaction, command: UpdateFile) -> Result<(), UpdateError> {
    let mut update = FileUpdate::load(transaction, command.file)?;
    check_condition(update.record.revision == command.revision, "the file has changed")?;
    update.record.revision += 1;
    let last_object = update.counters.last_object;
    for change in command.changes {
        match change {
            FileChange::PrepareWrite { components, uses_draining_servers } => {
                prepare_write(&mut update, components, uses_draining_servers)?
            }
            FileChange::RequireUndrainedTargets(targets) => {
                targets.into_iter().try_for_each(|target| check_undrained(update.transaction, target))?
            }
            FileChange::LimitNewWriteSets(min_copies) => {
                let min_copies = update.record.get_min_copy_count(min_copies);
                for object in &mut update.record.objects {
                    if object.id > last_object && object.write_set.members.len() < min_copies.into() {
                        object.write_set.mode = AccessMode::Provisional;
                    }
                }
            }
            FileChange::SetComponents(components) => set_components(&mut update, components)?,
            FileChange::ClearWriteTimes => update.record.add_pending_change(None, true),
            FileChange::KeepTotals => {
                check_condition(update.record.get_clean_copy().is_some(), "the file may have been written")?;
                update.record.seal_state = SealState::Sealed;
            }
            FileChange::BeginSeal => {
                update.record.seal_state = SealState::Sealing;
                update.record.start_barrier(None, false);
            }
            FileChange::RecordWriteTime { generation, time } => {
                if update.record.generation == generation {
                    update.record.modification_time = time;
                }
            }
            FileChange::ConfirmGeneration { generation, totals } => {
                confirm_generation(&mut update, generation, totals);
            }
            FileChange::ConfirmPartialGeneration(generation) => {
                update.record.confirm_partial_generation(generation)
            }
            FileChange::Object { object, epoch, change } => {
                object::apply_change(&mut update, object, epoch, change, command.now)?;
            }
            FileChange::Backing(change) => {
                migration::backing::apply_change(&mut update, change, command.now)?
            }
            FileChange::Recode(change) => migration::recode::apply_change(&mut update, change, command.now)?,
            FileChange::Shards(change) => shard::apply_change(&mut update, change)?,
            FileChange::Migration(change) => migration::apply_change(&mut update, change, command.now)?,
        }
    }
    object::retire_standbys(&mut update)?;
    migration::activate::update_phase(&mut update, command.now)?;
    update.store_record()
}

fn check_undrained(view: &dyn View, target: TargetId) -> Result<(), UpdateError> {
    let is_undrained = TargetMembership::load(view, target)?.accepts_replicas(false)
        || TargetCounts::load(view, target)?.referenced_replica_count > 0;
    check_condition(is_undrained, "a target is drained")
}

/// Returns a replica on a target that may get new data. Since this is checked here, a plan from before a drain
/// cannot add a replica after the drain has finished.
pub fn place_replica(
    update: &mut FileUpdate,
    target: TargetId,
    allows_draining: bool,
) -> Result<Replica, UpdateError> {
    let accepts_replicas =
        TargetMembership::load(update.transaction, target)?.accepts_replicas(allows_draining);
    check_condition(accepts_replicas, "a target takes no new replicas")?;
    Ok(Replica::new(update.counters.allocate_replica(), target))
}

fn set_components(update: &mut FileUpdate, components: Vec<ComponentStriping>) -> Result<(), UpdateError> {
    let (record, current) = (&update.record, update.record.get_striping());
    let last_index = record.list_current_objects().map(|object| usize::from(object.component_index)).max();
    let keeps_objects =
        last_index.is_none_or(|index| components.get(..=index) == current.components.get(..=index));
    let striping = Striping { components, ..current.into_owned() };
    check_condition(keeps_objects && striping.validate().is_ok(), "a replaced component has objects")?;
    update.record.set_striping(striping);
    Ok(())
}

fn prepare_write(
    update: &mut FileUpdate,
    components: Vec<(u16, Vec<Vec<TargetId>>)>,
    uses_draining_servers: bool,
) -> Result<(), UpdateError> {
    check_condition(!update.record.is_released(), "the file is released")?;
    update.record.seal_state = SealState::Unsealed;
    update.record.start_barrier(None, false);
    allocate_components(update, components, uses_draining_servers)
}

/// Gives each listed component one object per write set.
pub fn allocate_components(
    update: &mut FileUpdate,
    components: Vec<(u16, Vec<Vec<TargetId>>)>,
    uses_draining_servers: bool,
) -> Result<(), UpdateError> {
    let layout = update.record.get_layout();
    for (component_index, write_sets) in components {
        let component = layout.components.get(usize::from(component_index));
        let component = component.ok_or_else(|| UpdateError::from_conflict("the striping has changed"))?;
        let stripe_count = write_sets.len() as u16;
        let epoch = update.counters.allocate_epoch();
        for (stripe_index, targets) in (0..).zip(write_sets) {
            check_condition(!targets.is_empty(), "a write set is empty")?;
            let mut replicas = Vec::new();
            for target in targets {
                // The history is empty, and these members take all of it.
                replicas.push(Replica {
                    is_complete: true,
                    ..place_replica(update, target, uses_draining_servers)?
                });
            }
            let members = replicas.iter().map(|replica| replica.id).collect();
            update.record.objects.push(ObjectRecord {
                id: update.counters.allocate_object(),
                component_index,
                stripe_index,
                stripe: Stripe::new(component, stripe_index, stripe_count),
                replicas,
                write_set: WriteSet { epoch, members, mode: AccessMode::ReadWrite },
                is_activated: false,
                prior_write_sets: Vec::new(),
                failover_time: None,
                damage: Default::default(),
                freeze: None,
            });
        }
    }
    Ok(())
}

fn confirm_generation(update: &mut FileUpdate, generation: Generation, totals: ObjectTotals) {
    let record = &mut update.record;
    record.confirm_generation(generation);
    if record.seal_state == SealState::Sealing && record.generation == generation {
        record.seal_state = SealState::Sealed;
        record.size = record.size.max(totals.size);
        // Too low a figure would make `tar --sparse` and `cp` skip data.
        record.stored_bytes = totals.stored_bytes.unwrap_or(record.size).max(record.get_backed_bytes());
        if let Some(time) = totals.modification_time {
            record.modification_time = record.modification_time.max(time);
            record.change_time = record.change_time.max(time);
        }
    }
}
