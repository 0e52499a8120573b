//! Applies the table of [`select_operation`] to a file.

use stripefs_consensus::{StoreError, View};
use stripefs_controller_state::command::file::FileChange;
use stripefs_controller_state::command::pause::find_pause;
use stripefs_controller_state::command::shard::ShardChange;
use stripefs_controller_state::migration::MigrationChange;
use stripefs_controller_state::migration::selection::{
    Activity, Decision, FileHealth, Operation, select_operation,
};
use stripefs_controller_state::record::tables::MIGRATIONS;
use stripefs_controller_state::record::{FileRecord, MigrationIntent, Movement, ObjectRecord};
use stripefs_layout::MigrationId;
use stripefs_planning::failover::is_object_lost;

use super::Step;
use super::migration::NO_INTACT_SOURCE;
use crate::routes::is_history_lost;

const RECOVERY_REASON: &str = "the file is damaged, and a release recovers it";

pub(super) fn has_queued_recovery(
    view: &dyn View,
    record: &FileRecord,
    are_all_paused: bool,
) -> Result<bool, StoreError> {
    for id in record.queued_migrations.iter().take_while(|_| record.is_recoverable()) {
        if let Some(report) = MIGRATIONS.get_row(view, id)?
            && record.classify_intent(&report.intent) == Operation::Recovery
        {
            return Ok(find_pause(&report.intent, are_all_paused).is_none());
        }
    }
    Ok(false)
}

/// Aborts the first queued operation if it is refused, or the running migration if it is preempted. Returns whether it does.
pub(super) fn plan_refusal(step: &mut Step) -> bool {
    let (record, change_count) = (step.record, step.changes.len());
    let abort =
        |id, reason: &str| FileChange::Migration(MigrationChange::Abort { id, reason: reason.into() });
    if let Some((id, _)) = step.find_queued_migration(Decision::Refuse) {
        step.changes
            .push(abort(id, if step.has_queued_recovery { RECOVERY_REASON } else { NO_INTACT_SOURCE }));
    } else if let Some(migration) = &record.migration
        && step.has_queued_recovery
        && step.decide_operation(Operation::Recovery) == Decision::Preempt
    {
        // The sync of a shard that moves back needs every object.
        let returning = record.list_shards().filter(|(_, shard)| shard.movement == Some(Movement::Back));
        step.changes
            .extend(returning.map(|(_, shard)| FileChange::Shards(ShardChange::DetachReturn(shard.id))));
        step.changes.extend((!record.is_aborting()).then(|| abort(migration.id, RECOVERY_REASON)));
    }
    step.changes.len() > change_count
}

impl Step<'_> {
    /// Returns the first queued migration if it is not paused, and gets `decision`.
    pub(super) fn find_queued_migration(&self, decision: Decision) -> Option<(MigrationId, MigrationIntent)> {
        let queued = self.first_queued_migration.as_ref();
        queued
            .filter(|(_, intent)| self.decide_operation(self.record.classify_intent(intent)) == decision)
            .cloned()
    }

    fn get_file_health(&self) -> FileHealth {
        let is_incomplete = |object: &ObjectRecord| {
            (object.freeze.is_none() || self.record.are_frozen_objects_read())
                && (is_object_lost(self.cluster, object) || is_history_lost(self.cluster, object))
        };
        if self.record.objects.iter().any(is_incomplete) {
            FileHealth::Incomplete
        } else if self.record.is_damaged() {
            FileHealth::Damaged
        } else {
            FileHealth::Intact
        }
    }

    pub(super) fn decide_operation(&self, requested: Operation) -> Decision {
        let health = self.get_file_health();
        let activities =
            self.record.list_activities().chain(self.has_queued_recovery.then_some(Activity::QueuedRecovery));
        activities
            .map(|running| select_operation(running, requested, health))
            .fold(Decision::Run, Decision::max)
    }
}
