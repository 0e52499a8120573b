//! Pauses and resumes migrations.

use stripefs_consensus::Transaction;
use stripefs_protocol::metadata::{MetadataError, PauseMigrations, WaitReason};
use stripefs_protocol::storage::CopyPriority;

use crate::UpdateError;
use crate::state::tables::{COUNTERS, Counters, MIGRATIONS};
use crate::state::{FileUpdate, MigrationIntent};

pub fn find_pause(intent: &MigrationIntent, are_all_paused: bool) -> Option<WaitReason> {
    if intent.is_paused {
        Some(WaitReason::Paused)
    } else {
        (are_all_paused && intent.priority >= CopyPriority::Drain).then_some(WaitReason::AllPaused)
    }
}

/// Has no effect on a migration that has ended.
pub fn pause_migrations(
    transaction: &mut dyn Transaction,
    request: PauseMigrations,
) -> Result<(), UpdateError> {
    let Some(ids) = request.ids else {
        let counters = Counters { are_migrations_paused: request.is_paused, ..Counters::load(transaction)? };
        COUNTERS.put_row(transaction, &(), &counters);
        return Ok(());
    };
    for id in ids {
        let mut report = MIGRATIONS.get_row(transaction, &id)?.ok_or(MetadataError::UnknownMigration(id))?;
        if report.phase.has_ended() {
            continue;
        }
        report.intent.is_paused = request.is_paused;
        MIGRATIONS.put_row(transaction, &id, &report);
        let mut update = FileUpdate::load(transaction, report.file)?;
        update.record.revision += 1;
        let fill = update.record.backing.as_mut().and_then(|backing| backing.migration.as_mut());
        if let Some(migration) =
            update.record.migration.iter_mut().chain(fill).find(|migration| migration.id == id)
        {
            migration.intent.is_paused = request.is_paused;
        }
        update.store_record()?;
    }
    Ok(())
}
