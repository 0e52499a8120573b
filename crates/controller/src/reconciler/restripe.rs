//! Admits a file's next restripe, seals the file, and swaps its objects in the command that ends the seal.

use std::ops::Range;
use std::time::Duration;

use stripefs_controller_state::command::file::FileChange;
use stripefs_controller_state::migration::MigrationChange;
use stripefs_controller_state::migration::backing::BackingChange;
use stripefs_controller_state::migration::restripe::{Restripe, RestripePlan};
use stripefs_controller_state::migration::selection::Decision;
use stripefs_controller_state::record::{FileRecord, MigrationIntent, SealState};
use stripefs_layout::{BootTime, MigrationId, ObjectId};
use stripefs_planning::cluster::{HeadroomUse, TICK_INTERVAL};
use stripefs_planning::hash::hash_pair;
use stripefs_planning::restripe::{RestripeBlocker, plan_restripe};
use stripefs_planning::space::Reservations;
use stripefs_protocol::metadata::{MigrationCause, WaitReason};
use stripefs_protocol::storage::ObjectStatus;

use super::admission::{WorkKind, build_request};
use super::{Reconciler, Step};
use crate::barrier_check::must_stay_sealed;

/// Writers wait at most this long for the seal, and then run for as long before the next try.
const SEAL_TIMEOUT: Duration = Duration::from_secs(1);
const SPACE_RETRY_DELAY: Duration = Duration::from_millis(500);
/// Outlasts the activation of the new objects, and a failover.
pub(super) const FILL_STALL_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_REFUSAL_COUNT: u32 = 2;

#[derive(Default)]
pub struct RestripeState {
    /// Since when no object of the fill can proceed.
    stall_time: Option<BootTime>,
    /// When the current try began to seal the file, and whether the file had writers.
    seal: Option<(BootTime, bool)>,
    next_try: BootTime,
    /// Since when only the pause after a slow barrier has delayed the seal.
    ready_time: Option<BootTime>,
    awaits_space: bool,
    /// What the fill of the last plan needs.
    pub reservations: Reservations,
    pub headroom_use: HeadroomUse,
}

impl RestripeState {
    pub fn is_sealing(&self) -> bool {
        self.seal.is_some()
    }
}

/// Returns the file's size, and the longest range by which the appends to an object exceed it.
fn measure_sealed_file(
    record: &FileRecord,
    statuses: &[&ObjectStatus],
) -> (u64, Option<(ObjectId, Range<u64>)>) {
    let size = statuses.iter().map(|status| status.attributes.size).fold(record.size, u64::max);
    let overflows = record
        .objects
        .iter()
        .zip(statuses)
        .map(|(object, status)| (object.id, size..status.attributes.append_end));
    (size, overflows.filter(|(_, range)| !range.is_empty()).max_by_key(|(_, range)| range.end))
}

impl Reconciler {
    /// Returns whether the file must stay sealed for now.
    pub(super) fn plan_restripe(&mut self, step: &mut Step) -> bool {
        let (cluster, record) = (step.cluster, step.record);
        let queued = step.first_queued_migration.clone().filter(|(_, intent)| intent.is_restripe());
        let is_ready = step.find_queued_migration(Decision::Run).is_some()
            && record.objects.iter().all(|object| {
                let primary = object.get_primary();
                object.is_activated
                    && !object.write_set.is_read_only()
                    && primary.is_complete
                    && cluster.is_available(primary.target)
            });
        if queued.is_some() && record.objects.iter().any(|object| object.write_set.is_read_only()) {
            let reason = "the file's pool has too few available failure domains for a rewrite; \
                          add a server, or move the file with `migrate -p` alone first";
            self.set_wait_reason(WaitReason::Retry(reason.into()));
        }
        let Some((id, intent)) =
            queued.filter(|(_, intent)| is_ready && step.find_recode_cause(intent).is_none())
        else {
            self.restripe.seal = None;
            self.update_fill_slots(step);
            return false;
        };
        self.continue_restripe(step, id, &intent).unwrap_or_else(|blocker| {
            let seed = hash_pair(self.seed, id.0);
            let reason =
                blocker.into_abort_reason().filter(|_| !self.awaits_trash_for_restripe(step, &intent, seed));
            let Some(reason) = reason else {
                self.restripe = RestripeState {
                    next_try: step.now + SPACE_RETRY_DELAY,
                    awaits_space: true,
                    ..Default::default()
                };
                self.admissions.release_slots(WorkKind::Restripe);
                step.is_due(self.restripe.next_try);
                self.set_wait_reason(WaitReason::NoSpace);
                return false;
            };
            tracing::warn!(file = %step.file, migration = %id, reason, "aborting a restripe");
            step.changes.push(FileChange::Migration(MigrationChange::Abort { id, reason }));
            self.restripe.seal = None;
            self.admissions.release_slots(WorkKind::Restripe);
            true
        })
    }

    fn update_fill_slots(&mut self, step: &mut Step) {
        let is_filling = step.record.get_fill().is_some();
        let stall_time = self.restripe.stall_time.unwrap_or(step.now);
        self.restripe.stall_time = (is_filling && !self.can_fill_proceed(step)).then_some(stall_time);
        let is_stalled = self.restripe.stall_time.is_some_and(|time| step.is_due(time + FILL_STALL_TIMEOUT));
        if !is_filling || is_stalled || self.find_fill_pause(step).is_some() {
            self.admissions.release_slots(WorkKind::Restripe);
        }
        let error = self.objects.values().find_map(|tracker| tracker.fill.source_error.as_ref());
        if let Some(error) = error.filter(|_| is_filling) {
            self.set_wait_reason(WaitReason::Retry(error.to_string()));
        }
    }

    /// Returns the file's last known size, and the part of it that is data.
    pub(super) fn estimate_sizes(&self, record: &FileRecord) -> (u64, u64) {
        let statuses = self.objects.values().filter_map(|tracker| tracker.configure.status.as_ref());
        let size = statuses.clone().map(|(_, status)| status.attributes.size).fold(record.size, u64::max);
        let stored_bytes = statuses.map(|(_, status)| status.stored_bytes).fold(0, u64::saturating_add);
        (size, stored_bytes.max(record.stored_bytes))
    }

    fn continue_restripe(
        &mut self,
        step: &mut Step,
        id: MigrationId,
        intent: &MigrationIntent,
    ) -> Result<bool, RestripeBlocker> {
        let (cluster, record, min_copies) = (step.cluster, step.record, step.options.min_copies);
        let seed = hash_pair(self.seed, id.0);
        let object_sizes = self.space.sizes.clone();
        let create_plan =
            |sizes| plan_restripe(cluster, (record, &object_sizes), intent, sizes, min_copies, seed);
        if intent.get_cause() == MigrationCause::Drain && !step.needs_narrower_groups() {
            return Err(RestripeBlocker::Abort(
                "the drain was cancelled, or no longer needs a repack".into(),
            ));
        } else if step.awaits_space_account() {
            return Ok(false);
        } else if self.restripe.awaits_space {
            // The last known sizes spare the file's writers a seal for each try.
            if !step.is_due(self.restripe.next_try) {
                self.set_wait_reason(WaitReason::NoSpace);
                return Ok(false);
            } else if let Err(blocker) = create_plan(self.estimate_sizes(record))
                && (blocker == RestripeBlocker::AwaitsSpace || cluster.may_evict_trash_for(step.file, false))
            {
                return Err(blocker);
            }
        }
        let (priority, state) = (self.get_fill_priority(intent), &mut self.restripe);
        state.awaits_space = false;
        if self.admissions.needs_request(WorkKind::Restripe, priority) {
            // The size of an unsealed file is not known yet.
            let size = if record.is_immutable() { record.size } else { u64::MAX };
            let (_, plan) = create_plan((size, 0))?;
            let sources = record.objects.iter().map(|object| object.get_primary().target);
            let request = build_request(record, priority, sources.chain(plan.list_targets()));
            self.admissions.request_slots(step, WorkKind::Restripe, request);
        }
        if let Some(reason) = self.admissions.get_wait_reason(WorkKind::Restripe) {
            self.set_wait_reason(reason);
            return Ok(false);
        }
        let Some((start_time, had_writers)) = state.seal else {
            if !step.is_due(state.next_try) {
                return Ok(false);
            }
            if must_stay_sealed(cluster, record) {
                step.is_due(step.now + TICK_INTERVAL);
                return Ok(false);
            }
            let ready_time = *state.ready_time.get_or_insert(step.now);
            let is_in_use = step.has_writers || step.now < step.generation_hold_end;
            if is_in_use && !step.is_due(self.generation.barriers.postpone_start(ready_time)) {
                return Ok(false);
            }
            state.ready_time = None;
            state.seal = Some((step.now, step.has_writers));
            step.changes.push(FileChange::BeginSeal);
            return Ok(true);
        };
        // A refused swap takes the end of the seal with it, for which readers wait.
        let is_refused = self.proposal_backoff.failure_count >= MAX_REFUSAL_COUNT;
        if let Some(statuses) = self.list_sealed_statuses(record).filter(|_| !is_refused) {
            let (size, overflow) = measure_sealed_file(record, &statuses);
            let ids = || record.objects.iter().map(|object| object.id);
            // The swap then changes the size, and nothing has recalled the leases on a file that queued itself.
            if overflow.is_some() && !step.are_read_leases_recalled {
                step.is_due(step.now + TICK_INTERVAL);
                return Ok(true);
            }
            let size = overflow.as_ref().map_or(size, |(_, range)| range.end);
            let (striping, plan) =
                create_plan((size, statuses.iter().map(|status| status.stored_bytes).sum()))?;
            let sequences = ids().zip(statuses.iter().map(|status| status.committed)).collect();
            let group_change = plan.get_group_change();
            let restripe = Restripe {
                id,
                generation: record.generation,
                sequences,
                overflow,
                plan: RestripePlan { striping, components: plan.components },
                unseals: had_writers,
            };
            step.changes.push(FileChange::Backing(BackingChange::Restripe(Box::new(restripe))));
            step.changes.extend(group_change);
            (self.restripe.reservations, self.restripe.headroom_use) = (plan.reservations, plan.headroom_use);
        } else if is_refused
            || (step.is_due(start_time + SEAL_TIMEOUT) && self.generation.has_write_demands())
        {
            (self.restripe.seal, self.restripe.next_try) = (None, step.now + SEAL_TIMEOUT);
            step.is_due(self.restripe.next_try);
            return Ok(false);
        } else if record.seal_state != SealState::Sealing {
            step.changes.push(FileChange::BeginSeal);
        }
        Ok(true)
    }

    /// Returns whether the next step needs `are_read_leases_recalled` for a swap that changes the file's size.
    pub(super) fn needs_lease_recall(&self, record: &FileRecord) -> bool {
        self.restripe.seal.is_some()
            && self
                .list_sealed_statuses(record)
                .is_some_and(|statuses| measure_sealed_file(record, &statuses).1.is_some())
    }

    /// Returns the status of each object in the current generation, if `record` leaves that one sealed.
    fn list_sealed_statuses(&self, record: &FileRecord) -> Option<Vec<&ObjectStatus>> {
        let statuses = record.objects.iter().map(|object| {
            let (generation, status) = self.objects.get(&object.id)?.configure.status.as_ref()?;
            (*generation == record.generation).then_some(status)
        });
        statuses.collect::<Option<_>>().filter(|_| record.seal_state != SealState::Unsealed)
    }
}
