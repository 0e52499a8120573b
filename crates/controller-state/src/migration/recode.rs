//! Runs a repack in place: the file keeps its objects, whose primaries rewrite their data as new codewords.
//!
//! A recode is neither the file's `migration` nor its fill, so it runs beside a drain and beside a restore.

use serde::{Deserialize, Serialize};
use stripefs_consensus::StoreError;
use stripefs_layout::{MigrationId, Timestamp};
use stripefs_protocol::metadata::MigrationPhase;

use super::{dequeue_migration, end_migration, update_report};
use crate::UpdateError;
use crate::command::shard::{GroupPlan, add_groups};
use crate::error::check_condition;
use crate::record::tables::RUNNING_MIGRATIONS;
use crate::record::{FileUpdate, RunningMigration};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecodeChange {
    /// Starts the queued migration `id`, in place of a running recode. With `groups`, it retires the open groups.
    Begin { id: MigrationId, groups: Option<GroupPlan> },
    /// Every object has reported that it refers to no retired group. Starts the generation that refuses further rewrites.
    Close,
    /// Every object has committed that generation. Drops the retired groups. `coded_bytes` is that of a sealed file.
    Finish { coded_bytes: Option<u64> },
    /// The running recode leaves data that it could not read or store, so a later one may still free space.
    MarkIncomplete,
}

pub fn apply_change(
    update: &mut FileUpdate,
    change: RecodeChange,
    now: Timestamp,
) -> Result<(), UpdateError> {
    match change {
        RecodeChange::Begin { id, groups } => begin_recode(update, id, groups, now),
        RecodeChange::Close => {
            let generation = update.raise_generation();
            let recode = update.record.striping.recode.as_mut();
            recode.ok_or_else(|| UpdateError::from_conflict("no recode is running"))?.swap_generation =
                Some(generation);
            Ok(())
        }
        RecodeChange::MarkIncomplete => {
            update.record.striping.is_packed = false;
            Ok(())
        }
        RecodeChange::Finish { coded_bytes } => {
            let record = &mut update.record;
            let recode = record.get_recode().filter(|_| record.is_recode_closed());
            let id = recode.ok_or_else(|| UpdateError::from_conflict("no recode is closed"))?.id;
            record.striping.coded_bytes = coded_bytes.unwrap_or(record.striping.coded_bytes);
            record.striping.groups.retain(|group| !group.is_retired);
            let generation = update.raise_generation();
            update_report(update, id, |report| report.new_generation = Some(generation))?;
            Ok(end_migration(update, id, MigrationPhase::Finished, now)?)
        }
    }
}

fn begin_recode(
    update: &mut FileUpdate,
    id: MigrationId,
    groups: Option<GroupPlan>,
    now: Timestamp,
) -> Result<(), UpdateError> {
    let record = &update.record;
    check_condition(record.migration.is_none() && !record.is_released(), "the file is moving or released")?;
    // A read-only write set that began in a sealed generation relies on a history that does not grow.
    let is_read_only = record.objects.iter().any(|object| object.write_set.is_read_only());
    check_condition(!is_read_only, "an object cannot commit")?;
    let (old_generation, moved_bytes, copy_count) =
        (record.generation, record.stored_bytes, record.get_copy_count());
    abort_recode(update, "a later repack has replaced it", now)?;
    check_condition(dequeue_migration(update, id)?, "the migration is not queued")?;
    RUNNING_MIGRATIONS.put_row(update.transaction, &id, &update.file);
    update.counters.running_migration_count += 1;
    let report = update_report(update, id, |report| {
        (report.phase, report.old_generation, report.moved_bytes) =
            (MigrationPhase::Filling, old_generation, moved_bytes);
    })?;
    update.raise_generation();
    let striping = &mut update.record.striping;
    striping.recode =
        Some(RunningMigration { id, intent: report.intent, retry_count: 0, swap_generation: None });
    striping.is_packed = true;
    let Some(GroupPlan { geometry, groups }) = groups else { return Ok(()) };
    striping.groups.iter_mut().for_each(|group| group.is_retired = !group.is_frozen);
    update.record.set_geometry(geometry);
    check_condition(update.record.get_copy_count() == copy_count, "the code needs another copy count")?;
    add_groups(update, groups)
}

/// The caller must start another recode or discard the objects, whose histories may still grow.
pub(crate) fn abort_recode(update: &mut FileUpdate, reason: &str, now: Timestamp) -> Result<(), StoreError> {
    let Some(id) = update.record.get_recode().map(|recode| recode.id) else { return Ok(()) };
    end_migration(update, id, MigrationPhase::Aborted { reason: reason.into() }, now)
}
