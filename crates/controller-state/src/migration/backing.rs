//! Swaps a file's objects for backed ones, and removes the backing once they are filled.

use serde::{Deserialize, Serialize};
use stripefs_layout::{Generation, MigrationId, ObjectId, Sequence, TargetId, Timestamp};
use stripefs_protocol::metadata::MigrationPhase;
use stripefs_protocol::object::GenerationChange;

use super::queue::enqueue_migration;
use super::restripe::{Restripe, swap_objects};
use super::{dequeue_migration, end_migration, update_report};
use crate::UpdateError;
use crate::command::file::allocate_components;
use crate::error::check_condition;
use crate::record::freed::{FreedObject, record_freed_object};
use crate::record::tables::RUNNING_MIGRATIONS;
use crate::record::{FileUpdate, Freeze, MigrationIntent, MigrationKind, RunningMigration, SealState};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BackingChange {
    Restripe(Box<Restripe>),
    /// Gives a released file objects, ahead of its queued migrations.
    Restore {
        components: Vec<(u16, Vec<Vec<TargetId>>)>,
        uses_draining_servers: bool,
        bandwidth_limit: Option<u64>,
    },
    SetRestoreError(Option<String>),
    /// Every object of the layout has reported that it is filled.
    FinishFill,
    /// Format version 1 has this in place of `FreeObjects`. It frees all frozen objects without a record.
    FreeFrozenObjects,
    /// Nothing is backed by these frozen objects, and no session has a mutation in flight to them. Each has
    /// its record, unless it is lost.
    FreeObjects(Vec<(ObjectId, Option<FreedObject>)>),
    /// Every object of the layout has an extent for all of its data in the backing.
    FinishMap,
}

pub fn apply_change(
    update: &mut FileUpdate,
    change: BackingChange,
    now: Timestamp,
) -> Result<(), UpdateError> {
    match change {
        BackingChange::Restripe(restripe) => swap_objects(update, *restripe),
        BackingChange::Restore { components, uses_draining_servers, bandwidth_limit } => {
            check_condition(update.record.is_released(), "the file is not released")?;
            let kind =
                update.record.get_imported_source().map_or(MigrationKind::Restore, |_| MigrationKind::Import);
            let intent = MigrationIntent::new(kind, bandwidth_limit);
            let id = enqueue_migration(update, intent);
            start_fill(update, id, components, uses_draining_servers)
        }
        BackingChange::SetRestoreError(error) => {
            update.record.archive.restore_error = error;
            Ok(())
        }
        BackingChange::FinishFill => {
            let fill =
                update.record.get_fill().ok_or_else(|| UpdateError::from_conflict("no fill is running"))?;
            end_migration(update, fill.id, MigrationPhase::Finished, now)?;
            update.record.backing = None;
            // A sealed file is sealed again, with the bytes that its own objects store.
            update.record.start_barrier(None, false);
            Ok(())
        }
        BackingChange::FinishMap => {
            let record = &mut update.record;
            let fill = record.get_fill().ok_or_else(|| UpdateError::from_conflict("no fill is running"))?;
            // Otherwise the seal, and the layouts of clients, have an estimate.
            if record.seal_state != SealState::Sealed || fill.swap_generation != Some(record.generation) {
                record.start_barrier(None, false);
            }
            record.backing.iter_mut().for_each(|backing| backing.stored_bytes = 0);
            Ok(())
        }
        BackingChange::FreeFrozenObjects => {
            update.record.objects.retain(|object| object.freeze.is_none());
            Ok(())
        }
        BackingChange::FreeObjects(objects) => {
            for (id, record) in objects {
                update.record.objects.retain(|object| object.id != id || object.freeze.is_none());
                if let Some(record) = record {
                    record_freed_object(update.transaction, (update.file, id), &record, now)?;
                }
            }
            Ok(())
        }
    }
}

/// Takes all objects out of the layout of a sealed file, in a new generation. `sequences` has the last
/// committed version of each.
pub(crate) fn freeze_objects(
    update: &mut FileUpdate,
    sequences: &[(ObjectId, Sequence)],
) -> Result<(), UpdateError> {
    let record = &mut update.record;
    check_condition(record.is_immutable(), "the file is not sealed")?;
    check_condition(record.backing.is_none() && !record.has_backing_work(), "the file is backed")?;
    let listed_ids = sequences.iter().map(|(object, _)| *object);
    check_condition(
        record.objects.iter().map(|object| object.id).eq(listed_ids),
        "the objects have changed",
    )?;
    record.start_barrier(None, false);
    for (object, &(_, sequence)) in record.objects.iter_mut().zip(sequences) {
        check_condition(!object.write_set.is_read_only(), "an object cannot commit a generation")?;
        object.freeze = Some(Freeze { generation: record.generation, sequence });
    }
    record.freeze_groups();
    Ok(())
}

/// Starts the queued migration `id` as the fill of new objects, in a new generation. `components` must list
/// every component in which the file's backing has data.
pub(super) fn start_fill(
    update: &mut FileUpdate,
    id: MigrationId,
    components: Vec<(u16, Vec<Vec<TargetId>>)>,
    uses_draining_servers: bool,
) -> Result<(), UpdateError> {
    allocate_components(update, components, uses_draining_servers)?;
    let record = &mut update.record;
    record.start_barrier(None, false);
    let (generation, backing_length) =
        (record.generation, record.backing.as_ref().map(|backing| backing.length));
    record.pending_changes.push(GenerationChange {
        generation,
        backing_length,
        ..GenerationChange::default()
    });
    register_fill(update, id, generation)
}

/// Makes the queued migration `id` the fill of the objects that `generation` has made backed.
pub(crate) fn register_fill(
    update: &mut FileUpdate,
    id: MigrationId,
    generation: Generation,
) -> Result<(), UpdateError> {
    check_condition(dequeue_migration(update, id)?, "the migration is not queued")?;
    RUNNING_MIGRATIONS.put_row(update.transaction, &id, &update.file);
    update.counters.running_migration_count += 1;
    let moved_bytes = update.record.get_backed_bytes();
    let report = update_report(update, id, |report| {
        (report.phase, report.new_generation, report.moved_bytes) =
            (MigrationPhase::Filling, Some(generation), moved_bytes);
    })?;
    let record = &mut update.record;
    let backing =
        record.backing.as_mut().ok_or_else(|| UpdateError::from_conflict("the file has no backing"))?;
    backing.migration = Some(RunningMigration {
        id,
        intent: report.intent,
        retry_count: 0,
        swap_generation: Some(generation),
    });
    Ok(())
}
