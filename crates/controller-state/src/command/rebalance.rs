//! The replicated state of a rebalance, and its commands.

use serde::{Deserialize, Serialize};
use stripefs_consensus::{StoreError, Transaction, View};
use stripefs_layout::{FileId, MigrationId};
use stripefs_protocol::metadata::{MigrationPhase, RebalanceStatus};

use crate::UpdateError;
use crate::error::check_condition;
use crate::migration::queue::enqueue_migration;
use crate::record::rebalance::{PlannedMove, Quotas};
use crate::record::tables::{FILES, MIGRATIONS, REBALANCE_QUOTAS, REBALANCE_STATUS};
use crate::record::{FileRecord, FileUpdate, MigrationIntent, MigrationKind, MigrationRecord};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RebalanceChange {
    /// Has no effect unless the rebalance `previous_number` is the last, and has ended.
    Start {
        previous_number: u64,
        quotas: Quotas,
        is_automatic: bool,
    },
    /// Queues `moves`, and records the `quotas` that remain of those with `revision`.
    Queue {
        revision: u64,
        quotas: Quotas,
        moves: Vec<(FileId, Vec<PlannedMove>)>,
    },
    Cancel {
        number: u64,
    },
    End {
        number: u64,
    },
    /// Adds the relief of targets that are filling up to the running rebalance.
    Extend {
        revision: u64,
        quotas: Quotas,
    },
}

pub fn load_status(view: &dyn View) -> Result<RebalanceStatus, StoreError> {
    Ok(REBALANCE_STATUS.get_row(view, &())?.unwrap_or_default())
}

/// Returns the file's queued migration that belongs to the rebalance. There is at most one.
pub fn find_queued_rebalance(
    view: &dyn View,
    record: &FileRecord,
) -> Result<Option<(MigrationId, MigrationRecord)>, StoreError> {
    for id in &record.queued_migrations {
        if let Some(report) =
            MIGRATIONS.get_row(view, id)?.filter(|report| !report.intent.get_planned_moves().is_empty())
        {
            return Ok(Some((*id, report)));
        }
    }
    Ok(None)
}

pub fn apply_change(transaction: &mut dyn Transaction, change: RebalanceChange) -> Result<(), UpdateError> {
    let mut status = load_status(transaction)?;
    let (current_revision, mut current_quotas) =
        REBALANCE_QUOTAS.get_row(transaction, &())?.unwrap_or_default();
    let quotas = match change {
        RebalanceChange::Start { previous_number, quotas, is_automatic }
            if status.number == previous_number && !status.is_running =>
        {
            status = RebalanceStatus {
                number: previous_number + 1,
                is_running: !quotas.sources.is_empty(),
                is_automatic,
                planned_bytes: quotas.get_excess_bytes(),
                ..RebalanceStatus::default()
            };
            quotas
        }
        RebalanceChange::Queue { revision, quotas, moves } => {
            check_condition(revision == current_revision, "the rebalance has changed")?;
            for (file, moves) in moves {
                status.unfinished_migration_count += u64::from(queue_moves(transaction, file, moves)?);
            }
            quotas
        }
        RebalanceChange::Extend { revision, quotas } if status.is_running && !status.is_cancelled => {
            check_condition(revision == current_revision, "the rebalance has changed")?;
            status.planned_bytes = status.planned_bytes.saturating_add(quotas.get_excess_bytes());
            current_quotas.destinations.retain(|target, _| !quotas.sources.contains_key(target));
            current_quotas.sources.extend(quotas.sources);
            for (target, spare_bytes) in quotas.destinations {
                let current_bytes = current_quotas.destinations.entry(target).or_default();
                *current_bytes = spare_bytes.max(*current_bytes);
            }
            current_quotas
        }
        RebalanceChange::Cancel { number } if status.number == number && status.is_running => {
            status.is_cancelled = true;
            Quotas::default()
        }
        RebalanceChange::End { number }
            if status.number == number && status.unfinished_migration_count == 0 =>
        {
            status.is_running = false;
            Quotas::default()
        }
        _ => return Ok(()),
    };
    REBALANCE_STATUS.put_row(transaction, &(), &status);
    REBALANCE_QUOTAS.put_row(transaction, &(), &(current_revision + 1, quotas));
    Ok(())
}

/// Returns whether the moves needed a new migration.
fn queue_moves(
    transaction: &mut dyn Transaction,
    file: FileId,
    moves: Vec<PlannedMove>,
) -> Result<bool, UpdateError> {
    if FILES.get_row(transaction, &file)?.is_none() {
        return Ok(false);
    }
    let mut update = FileUpdate::load(transaction, file)?;
    let queued = find_queued_rebalance(update.transaction, &update.record)?;
    let is_new = queued.is_none();
    if let Some((id, mut report)) = queued {
        report.intent.kind = MigrationKind::Rebalance([report.intent.get_planned_moves(), &moves].concat());
        MIGRATIONS.put_row(update.transaction, &id, &report);
        update.record.revision += 1;
    } else {
        let intent = MigrationIntent::new(MigrationKind::Rebalance(moves), None);
        enqueue_migration(&mut update, intent);
    }
    update.store_record()?;
    Ok(is_new)
}

/// Counts a migration that has ended, if it belongs to the rebalance.
pub fn count_ended_migration(
    transaction: &mut dyn Transaction,
    report: &MigrationRecord,
) -> Result<(), StoreError> {
    if report.intent.get_planned_moves().is_empty() {
        return Ok(());
    }
    let mut status = load_status(transaction)?;
    status.unfinished_migration_count -= 1;
    if report.phase == MigrationPhase::Finished {
        status.finished_migration_count += 1;
        status.moved_bytes +=
            report.intent.get_planned_moves().iter().map(|planned| planned.stored_bytes).sum::<u64>();
    } else {
        status.aborted_migration_count += 1;
    }
    REBALANCE_STATUS.put_row(transaction, &(), &status);
    Ok(())
}
