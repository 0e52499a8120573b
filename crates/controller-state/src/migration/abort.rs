//! Ends a migration before its swap, and leaves the old layout.

use stripefs_consensus::{StoreError, Transaction};
use stripefs_layout::{FileId, MigrationId, Timestamp};
use stripefs_protocol::metadata::{DELETED_FILE_REASON, MetadataError, MigrationPhase};

use super::mirror::leave_mirror;
use super::{end_migration, get_unswapped_migration};
use crate::UpdateError;
use crate::command::object::retire_standbys;
use crate::error::check_condition;
use crate::record::tables::{FILES, MIGRATIONS};
use crate::record::{FileUpdate, Role};

pub(super) fn abort_migration(
    update: &mut FileUpdate,
    id: MigrationId,
    reason: String,
    now: Timestamp,
) -> Result<(), UpdateError> {
    if !update.record.queued_migrations.contains(&id) {
        let migration = get_unswapped_migration(&mut update.record)?.clone();
        check_condition(migration.id == id, "the migration has ended")?;
        leave_mirror(update)?;
        for replica in update.record.objects.iter_mut().flat_map(|object| &mut object.replicas) {
            replica.role = match replica.role {
                Role::Destination { .. } => Role::Abandoned { was_source: false },
                Role::Source => Role::Copy,
                role => role,
            };
        }
        super::placement::queue_return(update, &migration.intent)?;
        super::shards::return_shards(update)?;
        if update.record.is_aborting() {
            super::update_report(update, id, |report| report.phase = MigrationPhase::Reverting { reason })?;
            return Ok(());
        }
    }
    Ok(end_migration(update, id, MigrationPhase::Aborted { reason }, now)?)
}

/// Has no effect on a migration that has swapped or ended.
pub fn cancel_migration(
    transaction: &mut dyn Transaction,
    id: MigrationId,
    now: Timestamp,
) -> Result<(), UpdateError> {
    cancel_with_reason(transaction, id, "cancelled by an administrator", now)
}

/// Cancels the migrations of a file that enters the trash. Those that cannot be cancelled any more run to their end.
pub fn cancel_file_migrations(
    transaction: &mut dyn Transaction,
    file: FileId,
    now: Timestamp,
) -> Result<(), StoreError> {
    let Some(record) = FILES.get_row(transaction, &file)? else { return Ok(()) };
    for id in record.queued_migrations.into_iter().chain(record.migration.map(|migration| migration.id)) {
        if let Err(UpdateError::Store(error)) = cancel_with_reason(transaction, id, DELETED_FILE_REASON, now)
        {
            return Err(error);
        }
    }
    Ok(())
}

fn cancel_with_reason(
    transaction: &mut dyn Transaction,
    id: MigrationId,
    reason: &str,
    now: Timestamp,
) -> Result<(), UpdateError> {
    let report = MIGRATIONS.get_row(transaction, &id)?.ok_or(MetadataError::UnknownMigration(id))?;
    if !matches!(report.phase, MigrationPhase::Queued | MigrationPhase::Copying | MigrationPhase::Mirroring) {
        return Ok(());
    }
    let mut update = FileUpdate::load(transaction, report.file)?;
    update.record.revision += 1;
    abort_migration(&mut update, id, reason.into(), now)?;
    retire_standbys(&mut update)?;
    update.store_record()
}

/// Ends the migrations of a file whose record is being deleted or replaced.
pub fn abort_all_migrations(update: &mut FileUpdate, reason: &str, now: Timestamp) -> Result<(), StoreError> {
    let aborted = MigrationPhase::Aborted { reason: reason.into() };
    let fill = update.record.get_fill().map(|fill| fill.id);
    for id in update.record.queued_migrations.clone().into_iter().chain(fill) {
        end_migration(update, id, aborted.clone(), now)?;
    }
    super::recode::abort_recode(update, reason, now)?;
    let Some(migration) = &update.record.migration else { return Ok(()) };
    let phase = if migration.swap_generation.is_some() { MigrationPhase::Finished } else { aborted };
    end_migration(update, migration.id, phase, now)
}
