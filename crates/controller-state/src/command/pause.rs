//! Pauses and resumes migrations.

use stripefs_consensus::Transaction;
use stripefs_protocol::metadata::{PauseMigrations, WaitReason};
use stripefs_protocol::storage::CopyPriority;

use crate::UpdateError;
use crate::migration::update_intent;
use crate::record::tables::{COUNTERS, Counters};
use crate::record::{MigrationIntent, MigrationKind, RepackCause};

pub fn find_pause(intent: &MigrationIntent, are_all_paused: bool) -> Option<WaitReason> {
    if intent.is_paused {
        Some(WaitReason::Paused)
    } else if matches!(intent.kind, MigrationKind::Repack { cause: RepackCause::Repair, .. }) {
        None
    } else {
        (are_all_paused && intent.get_priority() >= CopyPriority::Drain).then_some(WaitReason::AllPaused)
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
        update_intent(transaction, id, |intent| intent.is_paused = request.is_paused)?;
    }
    Ok(())
}
