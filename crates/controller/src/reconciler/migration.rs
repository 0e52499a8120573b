//! Admits a file's next migration, and moves it from phase to phase.

use std::ops::ControlFlow;
use std::time::Duration;

use stripefs_controller_state::command::file::FileChange;
use stripefs_controller_state::command::shard::ShardChange;
use stripefs_controller_state::migration::MigrationChange;
use stripefs_controller_state::migration::begin::create_drain_intent;
use stripefs_controller_state::migration::mirror::list_unmirrored_destinations;
use stripefs_controller_state::migration::selection::{Decision, Operation};
use stripefs_controller_state::migration::swap::is_ready_to_swap;
use stripefs_controller_state::record::{FileRecord, MigrationKind, Movement, RepackCause, RunningMigration};
use stripefs_layout::{BootTime, MigrationId, TargetId};
use stripefs_planning::allocation::check_requested_pool;
use stripefs_planning::hash::hash_pair;
use stripefs_planning::moves::{has_missing_moves, is_small_file, plan_moves, plan_swap};
use stripefs_planning::shard_moves::lacks_domains;
use stripefs_protocol::metadata::{ServerState, WaitReason};

use super::admission::WorkKind;
use super::hot_file::HotFileState;
use super::{Action, Reconciler, Step};
use crate::conditions::Condition;

const MAX_RETRY_COUNT: u8 = 8;
/// How long a migration waits for a target that can take over from a failed destination.
const DESTINATION_TIMEOUT: Duration = Duration::from_secs(15);
/// A migration that copies nothing for this long gives up its slots.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);
/// The pause before a drain tries a file again whose migration was aborted.
const DRAIN_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Replaces that pause while the file stays damaged, because each attempt copies all of its other bytes in vain.
const DAMAGE_RETRY_DELAY: Duration = Duration::from_secs(60);
pub(super) const NO_INTACT_SOURCE: &str =
    "some of its bytes have no intact copy; overwrite them, or release the file if it is archived";
const NO_DESTINATION: &str =
    "no other active storage server in a suitable failure domain and pool is up and has space";

#[derive(Default)]
pub struct MigrationState {
    /// The running migration at the previous step, and whether it had swapped.
    running: Option<(MigrationId, bool)>,
    pub hot_file: HotFileState,
    pub wait_reason: Option<WaitReason>,
    blocked_since: Option<BootTime>,
    next_drain_time: BootTime,
    next_damaged_drain_time: BootTime,
    pub last_progress: BootTime,
    /// Varies the placement of successive migrations, but not that of one before and after its admission.
    ended_count: u64,
}

impl Reconciler {
    pub(super) fn plan_migration(&mut self, step: &mut Step) {
        let (record, state) = (step.record, &mut self.migration);
        let running =
            record.migration.as_ref().map(|migration| (migration.id, migration.swap_generation.is_some()));
        let previous = std::mem::replace(&mut state.running, running);
        if previous != running {
            (state.last_progress, state.blocked_since) = (step.now, None);
        }
        if let Some((id, has_swapped)) = previous
            && running.is_none_or(|running| running.0 != id)
        {
            self.admissions.release_slots(WorkKind::Migration);
            state.ended_count += 1;
            state.hot_file = HotFileState::default();
            state.next_drain_time = step.now + if has_swapped { Duration::ZERO } else { DRAIN_RETRY_DELAY };
            self.status.migration_progress = Default::default();
            let copies = self.objects.values_mut().flat_map(|tracker| tracker.copies.values_mut());
            copies.for_each(|copy| copy.progress = Default::default());
        }
        if running.is_none() {
            step.actions.push(Action::NotifyMigrationEnd);
        }
        let change = match &record.migration {
            None => self.plan_begin(step),
            Some(migration) if migration.swap_generation.is_none() => self.plan_next_phase(step, migration),
            Some(_) => return self.admissions.release_slots(WorkKind::Migration),
        };
        if let Some(MigrationChange::Abort { id, reason }) = &change {
            tracing::warn!(file = %step.file, migration = %id, reason, "aborting a migration");
        }
        step.changes.extend(change.map(FileChange::Migration));
    }

    fn get_placement_seed(&self) -> u64 {
        hash_pair(!self.seed, self.migration.ended_count)
    }

    fn plan_begin(&mut self, step: &mut Step) -> Option<MigrationChange> {
        let (cluster, record) = (step.cluster, step.record);
        let copies = record.objects.iter().flat_map(|object| object.list_copies()).map(|copy| copy.target);
        let shards = record.list_live_shards().map(|(_, shard)| shard.location.target);
        let draining_targets: Vec<_> =
            copies.chain(shards).filter(|&target| cluster.is_draining(target)).collect();
        let needs_drain = !step.are_migrations_paused
            && !draining_targets.is_empty()
            && step.decide_operation(Operation::Drain) == Decision::Run;
        if needs_drain && record.is_damaged() && step.now < self.migration.next_damaged_drain_time {
            report_drain_blocker(step, &draining_targets, NO_INTACT_SOURCE);
            step.is_due(step.now + DRAIN_RETRY_DELAY);
        } else if needs_drain && step.is_due(self.migration.next_drain_time) {
            if !self.measure_objects(step) {
                return None;
            }
            let blocker = match self.plan_narrower_groups(step, RepackCause::Drain) {
                Ok(true) => {
                    self.admissions.release_slots(WorkKind::Migration);
                    return None;
                }
                result => result.err(),
            };
            let intent = create_drain_intent();
            let plan =
                plan_moves(cluster, record, &intent, &self.space.sizes, self.get_placement_seed(), &[]);
            report_drain_blocker(step, &plan.blocked_targets, blocker.as_deref().unwrap_or(NO_DESTINATION));
            if !plan.blocked_targets.is_empty() {
                self.awaits_trash_for_moves(step, &intent, self.get_placement_seed());
            }
            if plan.has_moves() {
                self.admit_migration(step, None, &intent, plan);
                return None;
            } else if plan.blocked_targets.is_empty() {
                step.report_drain_behind_fill();
            }
        }
        let queued = step.find_queued_migration(Decision::Run);
        let Some((id, intent)) =
            queued.filter(|(_, intent)| record.classify_intent(intent) == Operation::Move)
        else {
            self.admissions.release_slots(WorkKind::Migration);
            return None;
        };
        if matches!(&intent.kind, MigrationKind::Migrate(_))
            && intent.get_placement().is_some_and(|placement| lacks_domains(cluster, record, placement))
        {
            return Some(MigrationChange::RepackInstead(id));
        }
        // A file without objects has no move that could fail.
        if record.objects.is_empty()
            && let Err(reason) = check_requested_pool(cluster, record, &intent, step.options.min_copies)
        {
            return Some(MigrationChange::Abort { id, reason });
        }
        if !self.measure_objects(step) {
            return None;
        }
        let plan = plan_moves(cluster, record, &intent, &self.space.sizes, self.get_placement_seed(), &[]);
        if plan.awaits_space
            || (!plan.blocked_targets.is_empty()
                && self.awaits_trash_for_moves(step, &intent, self.get_placement_seed()))
        {
            self.admissions.release_slots(WorkKind::Migration);
            self.set_wait_reason(WaitReason::NoSpace);
            step.is_due(step.now + DRAIN_RETRY_DELAY);
            return None;
        }
        // Any other migration without a move has arrived, as far as the cluster has servers for it.
        if (!plan.has_moves() && !intent.get_planned_moves().is_empty()) || !plan.blocked_targets.is_empty() {
            // A restart must not abort the whole queue. Nobody would request a return again.
            let is_return =
                matches!(intent.kind, MigrationKind::Return(_)) && record.queued_migrations.len() == 1;
            let timeout = if is_return { step.options.repair_grace_period } else { Duration::ZERO };
            if cluster.has_recent_outage(timeout.max(DESTINATION_TIMEOUT)) {
                self.admissions.release_slots(WorkKind::Migration);
                self.set_wait_reason(WaitReason::NoDestination);
                step.is_due(step.now + DRAIN_RETRY_DELAY);
                return None;
            }
            return Some(MigrationChange::Abort { id, reason: NO_DESTINATION.into() });
        }
        self.admit_migration(step, Some(id), &intent, plan);
        None
    }

    fn plan_next_phase(&mut self, step: &mut Step, migration: &RunningMigration) -> Option<MigrationChange> {
        let (cluster, record) = (step.cluster, step.record);
        let total_bytes = self.publish_migration_bytes(step);
        let abort = |reason: &str| Some(MigrationChange::Abort { id: migration.id, reason: reason.into() });
        if is_drain_cancelled(step, migration) {
            return abort("the drain was cancelled");
        } else if !record.is_aborting() && self.lacks_intact_source(record) {
            self.migration.next_damaged_drain_time = step.now + DAMAGE_RETRY_DELAY;
            return abort(NO_INTACT_SOURCE);
        }
        if let ControlFlow::Break(change) = self.apply_hot_file_policy(step, migration) {
            return change;
        }
        let is_paused = self.apply_pause(step, migration);
        self.detach_stalled_returns(step);
        if is_paused || record.is_aborting() {
            return None;
        }
        let blocked_shards = self.list_blocked_origins(step);
        if has_missing_moves(cluster, record, &migration.intent) || !blocked_shards.is_empty() {
            let seed = hash_pair(self.get_placement_seed(), migration.retry_count.into());
            let mut plan = plan_moves(
                cluster,
                record,
                &migration.intent,
                &self.space.sizes,
                seed,
                self.migration.hot_file.get_slow_targets(),
            );
            plan.blocked_targets.extend(blocked_shards);
            if migration.retry_count >= MAX_RETRY_COUNT {
                let reason = "its destinations failed repeatedly";
                report_drain_blocker(step, &list_source_targets(record), reason);
                return abort(reason);
            } else if plan.blocked_targets.is_empty() {
                self.migration.blocked_since = None;
                if !plan.shard_moves.is_empty() {
                    step.changes.push(FileChange::Shards(ShardChange::Move(plan.shard_moves)));
                }
                return Some(MigrationChange::ReplaceDestinations(plan.moves));
            }
            step.is_due(step.now + DRAIN_RETRY_DELAY);
            report_drain_blocker(step, &plan.blocked_targets, NO_DESTINATION);
            self.set_wait_reason(WaitReason::NoDestination);
            let blocked_since = *self.migration.blocked_since.get_or_insert(step.now);
            return abort(NO_DESTINATION).filter(|_| step.is_due(blocked_since + DESTINATION_TIMEOUT));
        }
        self.migration.blocked_since = None;

        let unmirrored: Vec<_> = list_unmirrored_destinations(record).collect();
        let copies = self.objects.values().flat_map(|tracker| &tracker.copies);
        let ready_count =
            copies.filter(|(id, copy)| copy.progress.is_ready && unmirrored.contains(id)).count();
        if record.is_copying_shards() {
            // The mirror phase costs inline writes another copy, so it waits for the shards.
        } else if record
            .objects
            .iter()
            .any(|object| object.write_set.is_read_only() && object.list_destinations().next().is_some())
        {
            // A mirror or swap epoch would take writes with too few copies. The failover abandons that destination.
        } else if !step.is_due(step.generation_hold_end) {
            // A swap would make a slow client start its calls again.
        } else if unmirrored.is_empty() && record.objects.iter().all(is_ready_to_swap) {
            // A new leader has no report of the copies that had ended.
            let is_unknown = total_bytes == 0
                && record.objects.iter().any(|object| object.list_destinations().count() > 0);
            let moved_bytes = if is_unknown { record.stored_bytes } else { total_bytes };
            return Some(MigrationChange::Swap { objects: plan_swap(cluster, record), moved_bytes });
        } else if !unmirrored.is_empty()
            && ready_count == unmirrored.len()
            && (record.is_immutable() || !self.migration.hot_file.awaits_verdict())
        {
            #[cfg(feature = "fault-injection")]
            if step.options.skips_swap_epoch_check {
                return Some(MigrationChange::SwapWithoutEpochCheck(plan_swap(cluster, record)));
            }
            self.migration.last_progress = step.now;
            if self.has_copied_sealed_file(record) {
                let (generation, objects) = (record.generation, plan_swap(cluster, record));
                return Some(MigrationChange::SwapSealed { generation, objects, moved_bytes: total_bytes });
            }
            return Some(MigrationChange::Mirror(unmirrored));
        }
        if !step.is_due(self.migration.last_progress + STALL_TIMEOUT) {
            return None;
        }
        let reason = format!("nothing could be copied for {STALL_TIMEOUT:?}");
        report_drain_blocker(step, &list_source_targets(record), &reason);
        abort(&reason)
    }

    /// Lets an aborted migration end without the moves back that cannot proceed, since the repack or the release that
    /// resolves their cause waits for it. Those shards keep their sources, and continue as repairs.
    fn detach_stalled_returns(&self, step: &mut Step) {
        let shards = step.record.list_live_shards().map(|(_, shard)| shard);
        for shard in shards.filter(|shard| shard.movement == Some(Movement::Back)) {
            if self.shards.trackers[&shard.id].lacks_readable_source()
                || step.is_due(self.migration.last_progress + STALL_TIMEOUT)
            {
                step.changes.push(FileChange::Shards(ShardChange::DetachReturn(shard.id)));
            }
        }
    }

    /// Returns whether a destination's object is lost, or is damaged and has failed the copy from all of its replicas.
    fn lacks_intact_source(&self, record: &FileRecord) -> bool {
        record.objects.iter().filter(|object| !object.damage.is_empty()).any(|object| {
            let copies = &self.objects[&object.id].copies;
            object.list_destinations().any(|destination| {
                object.is_lost()
                    || copies.get(&destination.id).is_some_and(|copy| copy.has_exhausted_sources())
            })
        })
    }

    fn has_copied_sealed_file(&self, record: &FileRecord) -> bool {
        is_small_file(record)
            && record.objects.iter().all(|object| {
                let copies = &self.objects[&object.id].copies;
                object.is_activated
                    && object.list_destinations().all(|destination| {
                        copies
                            .get(&destination.id)
                            .is_some_and(|copy| copy.has_copied_sealed(record.generation))
                    })
            })
    }

    /// Returns the origins of the shards whose destinations are unfit, and could not be replaced.
    fn list_blocked_origins(&self, step: &Step) -> Vec<TargetId> {
        let blocked = step.record.list_moving_shards().filter(|(shard, _)| {
            !step.cluster.is_reachable(shard.location.target) || self.shards.trackers[&shard.id].is_full()
        });
        blocked.map(|(_, origin)| origin.target).collect()
    }

    /// Returns the total.
    fn publish_migration_bytes(&mut self, step: &Step) -> u64 {
        let (record, now) = (step.record, step.now);
        let sources =
            list_source_targets(record).into_iter().map(|target| step.cluster.get_server_id(target));
        self.status.source_servers = sources.collect();
        let copies = self.objects.values().flat_map(|tracker| tracker.copies.values());
        let copies = copies.map(|copy| (copy.progress.copied_bytes, copy.progress.total_bytes));
        let shards =
            record.list_shards().filter(|(_, shard)| shard.movement.is_some()).map(|(group, shard)| {
                let copied_bytes = self.shards.trackers[&shard.id].copied_bytes;
                (copied_bytes, copied_bytes.saturating_add(self.estimate_missing_bytes(record, group, shard)))
            });
        let bytes = copies.chain(shards).fold((0_u64, 0_u64), |sum, (copied_bytes, total_bytes)| {
            (sum.0.saturating_add(copied_bytes), sum.1.saturating_add(total_bytes))
        });
        self.status.migration_progress.record_bytes(now, bytes.0, bytes.1);
        bytes.1
    }
}

pub(super) fn list_source_targets(record: &FileRecord) -> Vec<TargetId> {
    let copies = record.objects.iter().flat_map(|object| object.list_copies());
    let origins = record.list_moving_shards().map(|(_, origin)| origin.target);
    copies.filter(|copy| copy.is_leaving()).map(|source| source.target).chain(origins).collect()
}

/// Returns whether `migration` belongs to a drain, and all of its sources are back in service.
fn is_drain_cancelled(step: &Step, migration: &RunningMigration) -> bool {
    let sources = list_source_targets(step.record);
    migration.intent.kind == MigrationKind::Drain
        && !sources.is_empty()
        && sources.iter().all(|&source| step.cluster.get_server(source).record.state == ServerState::Active)
}

pub(super) fn report_drain_blocker(step: &mut Step, targets: &[TargetId], reason: &str) {
    let cluster = step.cluster;
    for &target in targets.iter().filter(|&&target| cluster.is_draining(target)) {
        let blocker = format!("file {} cannot move: {reason}", step.file);
        step.report_condition(Condition::DrainBlocked(cluster.get_server_id(target)), blocker);
    }
}
