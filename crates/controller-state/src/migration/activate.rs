//! Follows a migration's phase, and finishes it once the swap is active on all objects that are not lost.
//!
//! The sources are then freed like any other standby replica, except that their deletion waits for older
//! layout locks.

use stripefs_consensus::StoreError;
use stripefs_layout::Timestamp;
use stripefs_protocol::metadata::MigrationPhase;

use super::mirror::list_unmirrored_destinations;
use super::{end_migration, update_report};
use crate::record::{FileRecord, FileUpdate};

/// Returns whether a destination of the running migration is in its copy phase.
pub fn is_copying(record: &FileRecord) -> bool {
    list_unmirrored_destinations(record).next().is_some() || record.is_copying_shards()
}

pub fn update_phase(update: &mut FileUpdate, now: Timestamp) -> Result<(), StoreError> {
    let record = &update.record;
    let Some(migration) = &record.migration else { return Ok(()) };
    let id = migration.id;
    if !record.is_aborting()
        && let MigrationPhase::Reverting { reason } = super::load_report(update, id)?.phase
    {
        return end_migration(update, id, MigrationPhase::Aborted { reason }, now);
    }
    let phase = match migration.swap_generation {
        Some(generation)
            if record.objects.iter().all(|object| object.is_activated || object.is_lost())
                && (record.objects.is_empty() || record.confirmed_generation >= generation) =>
        {
            return end_migration(update, id, MigrationPhase::Finished, now);
        }
        Some(_) => MigrationPhase::Activating,
        None if record.is_aborting() => return Ok(()),
        None if is_copying(record) => MigrationPhase::Copying,
        None => MigrationPhase::Mirroring,
    };
    let swap_time = migration.swap_generation.map(|_| now);
    update_report(update, id, |report| {
        (report.phase, report.swap_time) = (phase, report.swap_time.or(swap_time))
    })
    .map(drop)
}
