//! Moves a file's replicas while it is in use. Each phase has a module with its change.
//!
//! A migration marks the members that leave, and gives each a destination. Its phase follows from the
//! destinations: it is copying while one is outside the write set, and mirroring once all are inside.
//! Failover needs no knowledge of phases: it promotes the destination of a failed source, and abandons a
//! failed destination, which the migration then places again.

pub mod abort;
pub mod activate;
pub mod backing;
pub mod begin;
pub mod mirror;
mod placement;
pub mod queue;
pub mod recode;
pub mod restripe;
pub mod selection;
mod shards;
pub mod swap;

use serde::{Deserialize, Serialize};
use stripefs_consensus::{StoreError, Transaction};
use stripefs_layout::{Generation, MigrationId, ReplicaId, Timestamp};
use stripefs_protocol::metadata::{MetadataError, MigrationPhase};

use crate::UpdateError;
use crate::command::rebalance::count_ended_migration;
use crate::record::tables::{ENDED_MIGRATIONS, MIGRATIONS, QUEUED_MIGRATIONS, RUNNING_MIGRATIONS};
use crate::record::{
    FileRecord, FileUpdate, MigrationIntent, MigrationRecord, RepackCause, RunningMigration,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MigrationChange {
    /// Starts the `queued` migration, or with `None` one that moves replicas off draining servers.
    Begin {
        queued: Option<MigrationId>,
        moves: Vec<begin::Move>,
    },
    ReplaceDestinations(Vec<begin::Move>),
    /// Adds these destinations, which have been seen to exist, to their write sets.
    Mirror(Vec<ReplicaId>),
    /// Returns to the copy phase. The destinations keep their data.
    LeaveMirror,
    Swap {
        objects: Vec<swap::ObjectSwap>,
        moved_bytes: u64,
    },
    /// Swaps without a mirror epoch, if the file is still sealed in the generation that was copied.
    SwapSealed {
        generation: Generation,
        objects: Vec<swap::ObjectSwap>,
        moved_bytes: u64,
    },
    Abort {
        id: MigrationId,
        reason: String,
    },
    QueueRepack(RepackCause),
    /// Makes a queued move of all replicas a repack, because its placement cannot hold the groups.
    RepackInstead(MigrationId),
    #[cfg(any(test, feature = "fault-injection"))]
    SwapWithoutEpochCheck(Vec<swap::ObjectSwap>),
}

pub fn apply_change(
    update: &mut FileUpdate,
    change: MigrationChange,
    now: Timestamp,
) -> Result<(), UpdateError> {
    match change {
        MigrationChange::Begin { queued, moves } => begin::begin_migration(update, queued, &moves),
        MigrationChange::ReplaceDestinations(moves) => begin::replace_destinations(update, &moves),
        MigrationChange::Mirror(destinations) => mirror::mirror_destinations(update, &destinations),
        MigrationChange::LeaveMirror => mirror::leave_mirror(update),
        MigrationChange::Swap { objects, moved_bytes } => swap::swap_replicas(update, objects, moved_bytes),
        MigrationChange::SwapSealed { generation, objects, moved_bytes } => {
            swap::swap_sealed_replicas(update, generation, objects, moved_bytes)
        }
        MigrationChange::Abort { id, reason } => abort::abort_migration(update, id, reason, now),
        MigrationChange::QueueRepack(cause) => queue::queue_repack(update, cause),
        MigrationChange::RepackInstead(id) => queue::convert_to_repack(update, id),
        #[cfg(any(test, feature = "fault-injection"))]
        MigrationChange::SwapWithoutEpochCheck(objects) => swap::swap_without_epoch_check(update, objects),
    }
}

fn get_unswapped_migration(record: &mut FileRecord) -> Result<&mut RunningMigration, UpdateError> {
    let migration = record.migration.as_mut().filter(|migration| migration.swap_generation.is_none());
    migration.ok_or_else(|| UpdateError::from_conflict("the migration has swapped or ended"))
}

fn load_report(update: &FileUpdate, id: MigrationId) -> Result<MigrationRecord, StoreError> {
    MIGRATIONS
        .get_row(update.transaction, &id)?
        .ok_or_else(|| StoreError(format!("migration {id} has no record")))
}

pub(crate) fn update_report(
    update: &mut FileUpdate,
    id: MigrationId,
    change: impl FnOnce(&mut MigrationRecord),
) -> Result<MigrationRecord, StoreError> {
    let previous = load_report(update, id)?;
    let mut report = previous.clone();
    change(&mut report);
    if report != previous {
        MIGRATIONS.put_row(update.transaction, &id, &report);
    }
    Ok(report)
}

/// Changes a queued or running migration, and ignores one that has ended.
pub fn update_intent(
    transaction: &mut dyn Transaction,
    id: MigrationId,
    change: impl Fn(&mut MigrationIntent),
) -> Result<(), UpdateError> {
    let mut report = MIGRATIONS.get_row(transaction, &id)?.ok_or(MetadataError::UnknownMigration(id))?;
    if report.phase.has_ended() {
        return Ok(());
    }
    change(&mut report.intent);
    MIGRATIONS.put_row(transaction, &id, &report);
    let mut update = FileUpdate::load(transaction, report.file)?;
    update.record.revision += 1;
    let fill = update.record.backing.as_mut().and_then(|backing| backing.migration.as_mut());
    let mut running =
        update.record.migration.iter_mut().chain(fill).chain(&mut update.record.striping.recode);
    if let Some(migration) = running.find(|migration| migration.id == id) {
        change(&mut migration.intent);
    }
    update.store_record()
}

/// Returns whether migration `id` was queued.
fn dequeue_migration(update: &mut FileUpdate, id: MigrationId) -> Result<bool, StoreError> {
    let was_queued = update.record.queued_migrations.extract_if(.., |queued| *queued == id).count() > 0;
    if was_queued {
        let priority = load_report(update, id)?.intent.get_priority();
        QUEUED_MIGRATIONS.delete_row(update.transaction, &(priority as u8, id));
        update.counters.queued_migration_count -= 1;
    }
    Ok(was_queued)
}

/// Ends the file's queued or running migration `id` with `phase`.
pub(crate) fn end_migration(
    update: &mut FileUpdate,
    id: MigrationId,
    phase: MigrationPhase,
    now: Timestamp,
) -> Result<(), StoreError> {
    let report = update_report(update, id, |report| (report.phase, report.end_time) = (phase, Some(now)))?;
    if !dequeue_migration(update, id)? {
        update.record.migration.take_if(|migration| migration.id == id);
        update.record.striping.recode.take_if(|recode| recode.id == id);
        update
            .record
            .backing
            .iter_mut()
            .for_each(|backing| _ = backing.migration.take_if(|fill| fill.id == id));
        RUNNING_MIGRATIONS.delete_row(update.transaction, &id);
        update.counters.running_migration_count -= 1;
    }
    ENDED_MIGRATIONS.put_row(update.transaction, &(now.seconds.try_into().unwrap_or(0), id), &());
    count_ended_migration(update.transaction, &report)
}
