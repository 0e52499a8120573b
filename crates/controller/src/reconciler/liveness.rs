//! Finds a file whose work would stop silently. Only the simulator runs this check.

use stripefs_controller_state::record::SealState;

use super::{Action, Reconciler, Step};

impl Reconciler {
    /// Panics if the file has work, but `step` leaves it no call, no timer and no reason to wait.
    pub(super) fn check_liveness(&self, step: &Step) {
        let (cluster, record) = (step.cluster, step.record);
        let has_work = record.seal_state != SealState::Sealed
            || record.confirmed_generation < record.generation
            || record.objects.iter().any(|object| !object.is_activated)
            || record.migration.is_some()
            || record.has_backing_work()
            || record.get_recode().is_some()
            || step.first_queued_migration.is_some();
        let has_call = step.has_calls_in_flight
            || step
                .actions
                .iter()
                .any(|action| matches!(action, Action::Call(_) | Action::RequestSlots { .. }))
            || !step.changes.is_empty();
        // The cluster map wakes the reconciler when one of these returns.
        let replicas =
            record.objects.iter().flat_map(|object| &object.replicas).map(|replica| replica.target);
        let shards = record
            .list_shards()
            .flat_map(|(_, shard)| shard.list_locations())
            .map(|location| location.target);
        let has_reason = !self.status.wait_reasons.is_empty()
            || self.find_fill_pause(step).is_some()
            || record.is_damaged()
            || record.objects.iter().any(|object| object.write_set.is_read_only())
            || replicas.chain(shards).any(|target| !cluster.is_available(target));
        assert!(
            !has_work || has_call || step.wake_time.is_some() || has_reason,
            "file {} has work, but no call, timer or reason to wait: {record:?}",
            step.file
        );
    }
}
