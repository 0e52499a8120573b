//! The durable queue of intents, and the records of migrations that have ended.

use stripefs_consensus::Transaction;
use stripefs_layout::{FileId, MigrationId};
use stripefs_protocol::metadata::{MetadataError, MigrationPhase, StartMigration};

use crate::UpdateError;
use crate::command::namespace::check_placement;
use crate::record::tables::{ENDED_MIGRATIONS, MIGRATIONS, QUEUED_MIGRATIONS};
use crate::record::{FileUpdate, MigrationIntent, MigrationKind, MigrationRecord};

const MAX_QUEUED_MIGRATIONS_PER_FILE: usize = 256;

/// Queues a migration behind the file's earlier ones. The caller makes a retried request take effect once.
pub fn start_migration(
    transaction: &mut dyn Transaction,
    request: &StartMigration,
) -> Result<MigrationId, UpdateError> {
    check_placement(transaction, &request.placement)?;
    if let Some(changes) = &request.restriping {
        FileUpdate::load(transaction, request.file)?.record.get_striping().change_components(changes)?;
    }
    let placement = request.placement.clone();
    let kind = match request.restriping.clone() {
        Some(changes) => MigrationKind::Restripe { changes, placement },
        None => MigrationKind::Migrate(placement),
    };
    queue_intent(transaction, request.file, MigrationIntent::new(kind, request.bandwidth_limit))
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
