//! Returns the replicas that an aborted migration has left outside the file's placement.

use stripefs_consensus::StoreError;

use super::load_report;
use super::queue::enqueue_migration;
use crate::get_cluster_version;
use crate::record::{FileUpdate, MigrationIntent, MigrationKind, TargetMembership};

/// A failover makes a destination a plain copy, which the abort of the migration with `aborted` cannot discard.
pub(super) fn queue_return(update: &mut FileUpdate, aborted: &MigrationIntent) -> Result<(), StoreError> {
    let own = update.record.get_striping().placement.clone();
    let Some(requested) = aborted.get_placement() else { return Ok(()) };
    if get_cluster_version(update.transaction)? < stripefs_layout::ClusterVersion(5) {
        return Ok(());
    }
    // That migration moves these replicas too, and may replace the file's placement.
    for &id in &update.record.queued_migrations {
        if load_report(update, id)?.intent.get_placement().is_some() {
            return Ok(());
        }
    }
    let mut has_misplaced_copy = false;
    for copy in update.record.list_current_objects().flat_map(|object| object.list_copies()) {
        let TargetMembership { target, server } = TargetMembership::load(update.transaction, copy.target)?;
        has_misplaced_copy |=
            server.is_within(target.server, requested) && !server.is_within(target.server, &own);
    }
    if has_misplaced_copy {
        enqueue_migration(update, MigrationIntent::new(MigrationKind::Return(own), None));
    }
    Ok(())
}
