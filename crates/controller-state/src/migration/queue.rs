//! The durable queue of intents, and the records of migrations that have ended.

use stripefs_consensus::Transaction;
use stripefs_layout::{FileId, MigrationId, Placement};
use stripefs_protocol::metadata::{MetadataError, MigrationPhase, StartMigration};
use stripefs_protocol::storage::CopyPriority;

use super::{load_report, update_report};
use crate::UpdateError;
use crate::command::copies::check_domain_count;
use crate::command::namespace::check_placement;
use crate::error::check_condition;
use crate::record::tables::{ENDED_MIGRATIONS, MIGRATIONS, QUEUED_MIGRATIONS};
use crate::record::{FileUpdate, MigrationIntent, MigrationKind, MigrationRecord, RepackCause};

const MAX_QUEUED_MIGRATIONS_PER_FILE: usize = 256;

/// Queues a migration behind the file's earlier ones. The caller makes a retried request take effect once.
pub fn start_migration(
    transaction: &mut dyn Transaction,
    request: &StartMigration,
) -> Result<MigrationId, UpdateError> {
    check_placement(transaction, &request.placement)?;
    let placement = request.placement.clone();
    let kind = match request.restriping.clone() {
        Some(change) => MigrationKind::Restripe { change, placement },
        None => MigrationKind::Migrate(placement),
    };
    let intent = MigrationIntent::new(kind, request.bandwidth_limit);
    if let Some(change) = &request.restriping {
        let striping =
            intent.change_striping(&FileUpdate::load(transaction, request.file)?.record.get_striping())?;
        if change.coding.is_some() || change.copy_count.is_some() {
            check_domain_count(transaction, &striping)?;
        }
    }
    queue_intent(transaction, request.file, intent)
}

/// A repack that a drain or a repair waits for precedes the file's other migrations.
pub(super) fn queue_repack(update: &mut FileUpdate, cause: RepackCause) -> Result<(), UpdateError> {
    let intent = MigrationIntent::new(MigrationKind::Repack { cause, placement: Placement::default() }, None);
    let priority = intent.get_priority();
    for &id in &update.record.queued_migrations {
        let queued = load_report(update, id)?.intent;
        check_condition(!queued.is_restripe() || queued.get_priority() > priority, "a restripe is queued")?;
    }
    enqueue_migration(update, intent);
    if priority == CopyPriority::Drain {
        update.record.queued_migrations.rotate_right(1);
    }
    Ok(())
}

pub(super) fn convert_to_repack(update: &mut FileUpdate, id: MigrationId) -> Result<(), UpdateError> {
    check_condition(update.record.queued_migrations.contains(&id), "the migration is not queued")?;
    let MigrationKind::Migrate(placement) = load_report(update, id)?.intent.kind else {
        return Err(UpdateError::from_conflict("the migration does not move all replicas"));
    };
    let kind = MigrationKind::Repack { cause: RepackCause::Migration, placement };
    Ok(update_report(update, id, |report| report.intent.kind = kind).map(drop)?)
}

pub(crate) fn queue_intent(
    transaction: &mut dyn Transaction,
    file: FileId,
    intent: MigrationIntent,
) -> Result<MigrationId, UpdateError> {
    if intent.bandwidth_limit == Some(0) {
        return Err(MetadataError::InvalidRequest("bandwidth_limit must be above 0".into()).into());
    }
    let mut update = FileUpdate::load(transaction, file)?;
    if update.record.queued_migrations.len() >= MAX_QUEUED_MIGRATIONS_PER_FILE {
        let reason = format!("the file already has {MAX_QUEUED_MIGRATIONS_PER_FILE} queued migrations");
        return Err(MetadataError::InvalidRequest(reason).into());
    }
    let id = enqueue_migration(&mut update, intent);
    update.store_record()?;
    Ok(id)
}

pub(super) fn create_migration(update: &mut FileUpdate, intent: MigrationIntent) -> MigrationId {
    let id = update.counters.allocate_migration();
    let report = MigrationRecord {
        file: update.file,
        intent,
        phase: MigrationPhase::Queued,
        moved_bytes: 0,
        old_generation: update.record.generation,
        new_generation: None,
        swap_time: None,
        end_time: None,
    };
    MIGRATIONS.put_row(update.transaction, &id, &report);
    id
}

pub(crate) fn enqueue_migration(update: &mut FileUpdate, intent: MigrationIntent) -> MigrationId {
    let (priority, id) = (intent.get_priority(), create_migration(update, intent));
    QUEUED_MIGRATIONS.put_row(update.transaction, &(priority as u8, id), &update.file);
    update.record.queued_migrations.push(id);
    update.counters.queued_migration_count += 1;
    id
}

pub fn forget_migrations(
    transaction: &mut dyn Transaction,
    keys: &[(u64, MigrationId)],
) -> Result<(), UpdateError> {
    for key in keys {
        ENDED_MIGRATIONS.delete_row(transaction, key);
        MIGRATIONS.delete_row(transaction, &key.1);
    }
    Ok(())
}
