//! Repacks a file whose groups have more shards than failure domains remain.

use std::time::Duration;

use stripefs_controller_state::command::file::FileChange;
use stripefs_controller_state::migration::MigrationChange;
use stripefs_controller_state::record::{MigrationIntent, MigrationKind, RepackCause};
use stripefs_layout::Placement;
use stripefs_planning::restripe::{RestripeBlocker, plan_restripe};
use stripefs_planning::shard_moves::lacks_domains;
use stripefs_protocol::storage::CopyPriority;

use super::{Reconciler, Step};

/// The pause before a file is repacked again, in case the last repack was aborted.
const REPACK_RETRY_DELAY: Duration = Duration::from_secs(1);

impl Reconciler {
    /// Returns whether a repack is queued or about to be, or else why the one that the file needs is impossible.
    pub(super) fn plan_narrower_groups(
        &mut self,
        step: &mut Step,
        cause: RepackCause,
    ) -> Result<bool, String> {
        let (cluster, record) = (step.cluster, step.record);
        // Drains and repairs leave the file's list of servers if they must.
        let placement = Placement { servers: Vec::new(), ..record.get_placement() };
        if step.are_migrations_paused || !lacks_domains(cluster, record, &placement) {
            return Ok(false);
        } else if record.has_backing_work() {
            return Err("it is repacked for fewer failure domains once its fill has ended".into());
        }
        let intent =
            MigrationIntent::new(MigrationKind::Repack { cause, placement: Placement::default() }, None);
        let (sizes, min_copies) = (self.estimate_sizes(record), step.controller.options.min_copies);
        if let Err(blocker) = plan_restripe(cluster, record, &intent, sizes, min_copies, self.seed) {
            let reason = match blocker {
                RestripeBlocker::AwaitsSpace => "that waits for space".into(),
                RestripeBlocker::Abort(reason) => reason,
            };
            return Err(format!("it must be repacked for fewer failure domains, but {reason}"));
        }
        let queued = step.first_queued_migration.as_ref();
        let is_queued = queued
            .is_some_and(|(_, intent)| intent.is_restripe() && intent.get_priority() <= CopyPriority::Drain);
        if !is_queued && step.is_due(self.shards.next_repack_time) {
            tracing::info!(file = %step.file, ?cause, "repacking a file for fewer failure domains");
            self.shards.next_repack_time = step.now + REPACK_RETRY_DELAY;
            step.changes.push(FileChange::Migration(MigrationChange::QueueRepack(cause)));
        }
        Ok(true)
    }
}
