//! Measures a file's objects, and keeps its reservations in the cluster's space account current.
//!
//! Reservations follow from the record, so a new leader rebuilds them when it scans the unfinished work.

use std::time::Duration;

use stripefs_controller_state::command::file::FileChange;
use stripefs_controller_state::command::object::{MemberChoice, ObjectChange};
use stripefs_controller_state::command::shard::{ShardChange, ShardMove};
use stripefs_controller_state::migration::MigrationChange;
use stripefs_controller_state::migration::backing::BackingChange;
use stripefs_controller_state::migration::recode::RecodeChange;
use stripefs_controller_state::record::{
    FileRecord, GroupRecord, ObjectRecord, Replica, SealState, ShardRecord,
};
use stripefs_layout::{BootTime, FileId, ReplicaId, TargetId};
use stripefs_planning::cluster::{ClusterMap, HeadroomUse, SpaceDefect, TICK_INTERVAL, USAGE_DELAY_TICKS};
use stripefs_planning::object_sizes::ObjectSizes;
use stripefs_planning::space::Reservations;
use stripefs_protocol::metadata::FileError;

use super::failure_reports::FailureKind;
use super::{Mailbox, Reconciler, Step};
use crate::Controller;
use crate::conditions::Condition;

pub(super) const MEASUREMENT_LIFETIME: Duration = Duration::from_secs(2);
/// After this long a plan uses the earlier size of an object whose primary does not answer.
pub(super) const MEASUREMENT_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct SpaceState {
    pub sizes: ObjectSizes,
    measurement_time: Option<BootTime>,
    /// What the proposal in flight reserves, and the revision of the record that it was planned from.
    proposal: Option<(u64, Reservations)>,
    /// Whether the running restore has its reservation. `None` before the first attempt.
    is_restore_reserved: Option<bool>,
    /// What the account has of this file, unless an earlier reconciler has left that.
    published: Option<Reservations>,
}

/// Returns the targets on which `change` creates replicas.
fn list_new_targets(change: &FileChange) -> Vec<TargetId> {
    match change {
        FileChange::PrepareWrite { components, .. }
        | FileChange::Backing(BackingChange::Restore { components, .. }) => {
            components.iter().flat_map(|(_, write_sets)| write_sets.concat()).collect()
        }
        FileChange::Object {
            change: ObjectChange::Reconfigure(plan) | ObjectChange::ReconfigureReadOnly(plan),
            ..
        } => {
            let get_new_target = |member: &MemberChoice| match *member {
                MemberChoice::Replacement(target) => Some(target),
                MemberChoice::Existing(_) => None,
            };
            plan.members.iter().filter_map(get_new_target).collect()
        }
        // Migrations and restripes are refused on any draining server.
        _ => Vec::new(),
    }
}

impl Step<'_> {
    /// Makes the command fail if a target's drain finishes before it is applied.
    pub(super) fn guard_drained_targets(&mut self) {
        let targets: Vec<_> = self.changes.iter().flat_map(list_new_targets).collect();
        if !targets.is_empty() && !self.cluster.has_defect(SpaceDefect::UseDrainedTargets) {
            self.changes.insert(0, FileChange::RequireUndrainedTargets(targets));
        }
    }

    /// Lets `status` name the reason for which the file stays degraded.
    pub(super) fn report_repair_blocker(&mut self, reason: &str) {
        let reason = format!("file {} cannot be rebuilt now: {reason}", self.file);
        self.report_condition(Condition::RepairBlocked, reason);
    }

    /// Returns whether the account lacks the copies of earlier leaders or current usage, and schedules a step if so.
    pub(super) fn awaits_space_account(&mut self) -> bool {
        self.cluster.tick < USAGE_DELAY_TICKS && !self.is_due(self.now + TICK_INTERVAL)
    }
}

impl Controller {
    /// Replaces the reservations of `file`.
    pub(crate) fn replace_reservations(
        &self,
        cluster: &mut ClusterMap,
        file: FileId,
        reservations: &Reservations,
    ) {
        let mut files = self.file_reservations.lock();
        let previous = if reservations.is_empty() {
            files.remove(&file)
        } else {
            files.insert(file, reservations.clone())
        };
        cluster.replace_reservations(&previous.unwrap_or_default(), reservations);
    }

    pub(crate) fn release_reservations(&self, file: FileId) {
        if self.has_reservations(file) {
            self.replace_reservations(&mut self.cluster.write(), file, &Reservations::default());
        }
    }

    fn has_reservations(&self, file: FileId) -> bool {
        self.file_reservations.lock().contains_key(&file)
    }
}

impl Reconciler {
    /// Returns whether the objects' sizes are recent enough for a plan, and otherwise asks the primaries.
    pub(super) fn measure_objects(&mut self, step: &mut Step) -> bool {
        if step.record.is_immutable() {
            return true;
        }
        let time = self.space.measurement_time.filter(|&time| step.now - time < MEASUREMENT_LIFETIME);
        if time.is_none() {
            self.objects.values_mut().for_each(|tracker| tracker.configure.is_requested = true);
        }
        let time = *self.space.measurement_time.insert(time.unwrap_or(step.now));
        self.objects.values().all(|tracker| !tracker.configure.is_requested)
            || step.is_due(time + MEASUREMENT_TIMEOUT)
    }

    /// Returns what `replica` is known to store.
    fn get_written_bytes(&self, record: &FileRecord, object: &ObjectRecord, replica: &Replica) -> u64 {
        let tracker = &self.objects[&object.id];
        if !replica.is_complete {
            tracker.copies.get(&replica.id).and_then(|copy| copy.stored_bytes).unwrap_or(0)
        } else if record.backing.is_some() && object.freeze.is_none() && !tracker.fill.is_finished() {
            self.space.sizes.measured_bytes.get(&object.id).copied().unwrap_or(0)
        } else {
            u64::MAX
        }
    }

    /// Returns how the targets' usage changes once the file has only its final replicas.
    fn compute_reservations(&self, record: &FileRecord) -> Reservations {
        let mut reservations = self.compute_recode_reservations(record);
        for object in &record.objects {
            let required_bytes = self.space.sizes.get_required_bytes(record, object);
            for replica in &object.replicas {
                let is_in_use = object.is_member(replica.id) || replica.is_destination();
                let written_bytes = self.get_written_bytes(record, object, replica);
                if is_in_use {
                    reservations
                        .add_unwritten_bytes(replica.target, required_bytes.saturating_sub(written_bytes));
                }
                // A replacement that has left the write set has never held the whole object.
                let is_whole_standby = !is_in_use && !replica.is_replacement && !replica.is_new;
                if is_whole_standby || (is_in_use && (replica.is_leaving() || object.freeze.is_some())) {
                    reservations.add_releasable_bytes(replica.target, required_bytes);
                }
            }
        }
        for group in record.striping.groups.iter().filter(|_| record.has_backing_work()) {
            let unfilled_bytes = self.space.sizes.get_unfilled_shard_bytes(record, group);
            for shard in &group.shards {
                if group.is_frozen {
                    let stored_bytes = self.space.sizes.get_shard_bytes(record, group, shard);
                    reservations.add_releasable_bytes(shard.location.target, stored_bytes);
                } else if shard.sources.is_empty() {
                    reservations.add_unwritten_bytes(shard.location.target, unfilled_bytes);
                }
            }
        }
        for (group, shard) in record.list_live_shards().filter(|(_, shard)| !shard.sources.is_empty()) {
            reservations.add_unwritten_bytes(
                shard.location.target,
                self.estimate_missing_bytes(record, group, shard),
            );
            let required_bytes = self.space.sizes.get_shard_bytes(record, group, shard);
            reservations.add_releasable_bytes(shard.sources[0].target, required_bytes);
        }
        reservations
    }

    /// Returns what the location of a moving shard has yet to copy.
    pub(super) fn estimate_missing_bytes(
        &self,
        record: &FileRecord,
        group: &GroupRecord,
        shard: &ShardRecord,
    ) -> u64 {
        let required_bytes = self.space.sizes.get_shard_bytes(record, group, shard);
        match &self.shards.trackers[&shard.id].status {
            _ if shard.sync.is_none() => 0,
            Some(status) => status.missing_bytes.max(required_bytes.saturating_sub(status.stored_bytes)),
            None => required_bytes,
        }
    }

    /// Returns the reservations for the replicas that `changes` create, and the rule by which the changes wait if those
    /// do not fit. A failover has none.
    fn compute_proposal(
        &self,
        record: &FileRecord,
        changes: &[FileChange],
    ) -> (Reservations, Option<HeadroomUse>) {
        let (mut reservations, mut admission) = (Reservations::default(), None);
        let get_required_bytes = |id| {
            record.find_object(id).map_or(0, |object| self.space.sizes.get_required_bytes(record, object))
        };
        let reserve_shard = |reservations: &mut Reservations, planned: &ShardMove| {
            self.space.sizes.reserve_shard_move(reservations, record, planned)
        };
        for change in changes {
            match change {
                FileChange::Shards(ShardChange::Move(moves)) => {
                    moves.iter().for_each(|planned| reserve_shard(&mut reservations, planned));
                }
                FileChange::Shards(ShardChange::Relocate(planned, _)) => {
                    reserve_shard(&mut reservations, planned);
                    admission = Some(HeadroomUse::Forbidden);
                }
                FileChange::Object { object, .. } => {
                    for target in list_new_targets(change) {
                        reservations.add_unwritten_bytes(target, get_required_bytes(*object));
                    }
                }
                FileChange::Migration(
                    MigrationChange::Begin { moves, .. } | MigrationChange::ReplaceDestinations(moves),
                ) => {
                    for planned in moves {
                        self.space.sizes.reserve_move(&mut reservations, record, planned);
                    }
                    admission = Some(HeadroomUse::Forbidden);
                }
                FileChange::Recode(RecodeChange::Begin { .. }) => {
                    reservations.add_reservations(&self.recode.reservations);
                    admission =
                        Some(self.recode.headroom_use).filter(|_| !self.recode.reservations.is_empty());
                }
                FileChange::Backing(BackingChange::Restripe(_)) => {
                    reservations.add_reservations(&self.restripe.reservations);
                    admission = Some(self.restripe.headroom_use);
                }
                _ => {}
            }
        }
        (reservations, admission)
    }

    /// Returns whether the fill of a restore may run. A read needs no space, so it is served either way.
    pub(super) fn has_restore_space(&self) -> bool {
        self.space.is_restore_reserved == Some(true)
    }

    /// Returns whether the file may become writable. Overwrites need no budget, but those of bytes that are only in the
    /// tier free nothing, so the restore's reservation must cover them. Fails the write demands if that does not fit.
    pub(super) fn admit_write_demands(&mut self, step: &mut Step) -> bool {
        if step.record.get_restore().is_none()
            || step.record.seal_state == SealState::Unsealed
            || self.has_restore_space()
        {
            return true;
        }
        if self.space.is_restore_reserved.is_some() && !step.awaits_space_account() {
            self.fail_write_demands(FileError::NoSpace.into());
        }
        step.is_due(step.now + TICK_INTERVAL);
        false
    }

    /// Publishes the file's reservations. Discards `changes` and returns false if another file has taken their space
    /// since they were planned. The caller must not hold the lock of the cluster map.
    pub(super) fn update_reservations(
        &mut self,
        controller: &Controller,
        mailbox: &Mailbox,
        record: &FileRecord,
        changes: &mut Vec<FileChange>,
    ) -> bool {
        let is_proposing = self.is_proposing;
        self.space.sizes.forget_freed_objects(record);
        self.space.proposal.take_if(|(revision, _)| !is_proposing || *revision != record.revision);
        let mut reservations = self.compute_reservations(record);
        self.space.is_restore_reserved.take_if(|_| record.get_restore().is_none());
        if record.get_restore().is_some() && !self.has_restore_space() {
            let mut cluster = controller.cluster.write();
            let mut added = reservations.clone();
            added.remove_reservations(
                &controller.file_reservations.lock().get(&self.file).cloned().unwrap_or_default(),
            );
            let full_target = cluster.find_pool_shortage(&added, HeadroomUse::Forbidden);
            self.space.is_restore_reserved = Some(full_target.is_none());
            if self.has_restore_space() {
                controller.replace_reservations(&mut cluster, self.file, &reservations);
                self.space.published = Some(reservations.clone());
                mailbox.wake_signal.notify_one();
            } else {
                reservations = Reservations::default();
            }
            drop(cluster);
            if let Some(target) = full_target {
                let create_plan = move |cluster: &ClusterMap| {
                    // A pool also seems full to a new leader until its targets have reported.
                    cluster.get_free_and_offered_bytes(&cluster.get_server(target).record.pool)?;
                    cluster
                        .find_pool_shortage(&added, HeadroomUse::Forbidden)
                        .is_none()
                        .then(|| added.clone())
                };
                controller.request_trash_space(self.file, false, Box::new(create_plan));
            }
        }
        let (planned, admission) = self.compute_proposal(record, changes);
        self.space.proposal.iter().for_each(|(_, proposed)| reservations.add_reservations(proposed));
        let is_unchanged = match &self.space.published {
            Some(published) => *published == reservations,
            // An earlier reconciler's reservations are the better ones until the replacements have answered.
            None if controller.has_reservations(self.file) => {
                let mut copies = self.objects.values().flat_map(|tracker| tracker.copies.values());
                copies.any(|copy| copy.stored_bytes.is_none())
            }
            None => reservations.is_empty(),
        };
        if is_unchanged && planned.is_empty() {
            return true;
        }

        let mut cluster = controller.cluster.write();
        controller.replace_reservations(&mut cluster, self.file, &reservations);
        let has_free_space = admission.is_none_or(|headroom_use| {
            planned
                .list_unwritten_bytes()
                .all(|(target, bytes)| cluster.get_space(target).has_free_space(bytes))
                && cluster.find_pool_shortage(&planned, headroom_use).is_none()
        });
        if !has_free_space {
            changes.clear();
        } else if !planned.is_empty() {
            reservations.add_reservations(&planned);
            controller.replace_reservations(&mut cluster, self.file, &reservations);
            self.space.proposal = Some((record.revision, planned));
        }
        drop(cluster);
        self.space.published = Some(reservations);
        has_free_space
    }

    /// A failover cannot ask a dead primary for its size, so a replacement may turn out not to fit. It moves while
    /// that wastes little of what it stores.
    pub(super) fn check_replacement_space(
        &mut self,
        cluster: &ClusterMap,
        object: &ObjectRecord,
        id: ReplicaId,
        now: BootTime,
    ) {
        let Some(replica) = object.find_replica(id) else { return };
        let written_bytes = self.objects[&object.id].copies[&id].stored_bytes.unwrap_or(0);
        let is_nearly_empty =
            self.space.sizes.measured_bytes.get(&object.id).is_some_and(|&bytes| written_bytes < bytes / 4);
        if is_nearly_empty && cluster.get_space(replica.target).get_unreserved_bytes() == 0 {
            self.add_failure_report(cluster, object, id, FailureKind::Full, now);
        }
    }
}
