//! Records the replicas that move and their destinations.

use serde::{Deserialize, Serialize};
use stripefs_layout::{MigrationId, ObjectId, ReplicaId, TargetId};

use super::{dequeue_migration, get_unswapped_migration, queue, update_report};
use crate::UpdateError;
use crate::command::file::place_replica;
use crate::error::check_condition;
use crate::record::tables::RUNNING_MIGRATIONS;
use crate::record::{FileUpdate, MigrationIntent, MigrationKind, Replica, Role, RunningMigration};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    pub object: ObjectId,
    pub source: ReplicaId,
    pub destination: TargetId,
}

pub fn create_drain_intent() -> MigrationIntent {
    MigrationIntent::new(MigrationKind::Drain, None)
}

pub(super) fn begin_migration(
    update: &mut FileUpdate,
    queued: Option<MigrationId>,
    moves: &[Move],
) -> Result<(), UpdateError> {
    check_condition(update.record.migration.is_none(), "the file has a running migration")?;
    let id = match queued {
        Some(id) => {
            check_condition(dequeue_migration(update, id)?, "the migration is not queued")?;
            id
        }
        None => queue::create_migration(update, create_drain_intent()),
    };
    let generation = update.record.generation;
    let intent = update_report(update, id, |report| report.old_generation = generation)?.intent;

    update.record.migration = Some(RunningMigration { id, intent, retry_count: 0, swap_generation: None });
    RUNNING_MIGRATIONS.put_row(update.transaction, &id, &update.file);
    update.counters.running_migration_count += 1;
    add_destinations(update, moves)
}

pub(super) fn replace_destinations(update: &mut FileUpdate, moves: &[Move]) -> Result<(), UpdateError> {
    // The first destination of a replica that is newer than the migration replaces none.
    let mut copies = update.record.objects.iter().flat_map(|object| object.list_copies());
    let is_retry =
        copies.any(|copy| copy.is_leaving() && moves.iter().any(|planned| planned.source == copy.id));
    drop(copies);
    get_unswapped_migration(&mut update.record)?.retry_count += u8::from(is_retry);
    add_destinations(update, moves)
}

fn add_destinations(update: &mut FileUpdate, moves: &[Move]) -> Result<(), UpdateError> {
    for &Move { object, source, destination } in moves {
        let destination =
            Replica { role: Role::Destination { source }, ..place_replica(update, destination, false)? };
        let object = update.record.find_object_mut(object).filter(|object| {
            object.list_copies().any(|copy| copy.id == source) && object.find_destination(source).is_none()
        });
        let object =
            object.ok_or_else(|| UpdateError::from_conflict("a source is not a member, or already moves"))?;
        object.find_replica_mut(source).into_iter().for_each(|replica| replica.role = Role::Source);
        object.replicas.push(destination);
    }
    Ok(())
}
