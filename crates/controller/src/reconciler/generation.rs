//! Unseals, allocates and seals, and finds out when a generation is in effect.

use std::ops::Range;
use std::time::Duration;

use stripefs_controller_state::command::file::{FileChange, ObjectTotals};
use stripefs_controller_state::command::shard::ShardChange;
use stripefs_controller_state::migration::backing::BackingChange;
use stripefs_controller_state::record::{FileRecord, ObjectRecord, SealState};
use stripefs_layout::{BootTime, Generation};
use stripefs_planning::allocation;
use stripefs_planning::cluster::TICK_INTERVAL;
use stripefs_planning::groups::needs_groups;
use stripefs_planning::hash::hash_pair;
use stripefs_protocol::metadata::{MetadataError, estimate_stored_bytes};
use stripefs_protocol::storage::StorageError;
use stripefs_rpc::CallError;

use super::configure::align_to_batch;
use super::{CallResult, Reconciler, Step};
use crate::barrier_check::{BarrierCause, check_barrier};
use crate::barrier_pause::BarrierTimer;
use crate::conditions::Condition;
use crate::{ControllerOptions, LayoutLocks};

/// The time that writers get to report that they have closed the file.
const SEAL_DEMAND_LIFETIME: Duration = Duration::from_millis(250);
/// After this many calls in sequence that new generations have voided, the recode of a drain or a repair delays truncates.
const MAX_VOIDED_CALL_COUNT: u32 = 8;
/// Outlasts the backoff after those calls.
const RECODE_HOLD_DURATION: Duration = Duration::from_millis(2500);

#[derive(Default)]
pub struct GenerationState {
    write_ranges: Vec<Range<u64>>,
    /// Since when the unsealed file has had no writer. It keeps moving while there is one.
    pub(super) idle_since: Option<BootTime>,
    /// When the file is sealed unless it has a writer then. It is not yet part of `Step::wake_time`.
    pub(super) seal_time: Option<BootTime>,
    had_writers: bool,
    /// Until then the file is sealed as soon as it has no writer.
    pub(super) seal_demand_end: BootTime,
    /// A seal with an incomplete primary may have counted the holes as data.
    needs_recount: bool,
    /// Clients may have cached the stored bytes of this generation.
    recounted_generation: Option<Generation>,
    revoked_generation: Generation,
    /// At the last exchange of the lock state.
    was_rewriting: bool,
    /// The recode calls that new generations have voided since the last one that was answered, or the last hold.
    voided_call_count: u32,
    pub(super) barriers: BarrierTimer,
    /// The earliest time at which the frozen objects are asked for their writes again.
    pub next_write_query_time: BootTime,
    /// The objects that this generation froze may be freed. Only then do they scan their indexes for holes.
    pub freed_generation: Option<Generation>,
}

impl GenerationState {
    pub fn add_write_demand(&mut self, range: Range<u64>, now: BootTime) {
        self.write_ranges.push(range);
        self.restart_seal_delay(now);
    }

    pub fn record_recode_result<T>(&mut self, result: &CallResult<T>) {
        match result {
            Ok(_) => self.voided_call_count = 0,
            Err(CallError::Service(StorageError::StaleGeneration { .. })) => {
                self.voided_call_count = self.voided_call_count.saturating_add(1)
            }
            Err(_) => {}
        }
    }

    pub fn add_seal_demand(&mut self, now: BootTime) {
        self.seal_demand_end = now + SEAL_DEMAND_LIFETIME;
    }

    pub fn restart_seal_delay(&mut self, now: BootTime) {
        self.idle_since = Some(now);
    }

    pub fn has_write_demands(&self) -> bool {
        !self.write_ranges.is_empty()
    }

    pub fn awaits_seal(&self) -> bool {
        self.idle_since.is_some() || self.needs_recount
    }
}

impl Reconciler {
    /// Revokes the locks on older generations, and returns whether the file has writers.
    pub(super) fn exchange_lock_state(&mut self, locks: &dyn LayoutLocks, record: &FileRecord) -> bool {
        if std::mem::replace(&mut self.generation.revoked_generation, record.generation) < record.generation {
            locks.revoke_locks(self.file, record.generation);
        }
        // The stored bytes that a client has cached during a fill are an estimate, and a recode frees its references.
        let is_rewriting = record.get_fill().or(record.get_recode()).is_some();
        if std::mem::replace(&mut self.generation.was_rewriting, is_rewriting) && !is_rewriting {
            locks.recall_read_leases(self.file);
        }
        if self
            .generation
            .recounted_generation
            .take_if(|generation| *generation < record.generation)
            .is_some()
        {
            locks.recall_read_leases(self.file);
        }
        if self.generation.voided_call_count >= MAX_VOIDED_CALL_COUNT
            && record.get_recode().is_some_and(|recode| recode.intent.is_urgent_repack())
        {
            self.generation.voided_call_count = 0;
            locks.hold_generation(self.file, RECODE_HOLD_DURATION);
        }
        record.seal_state == SealState::Unsealed && locks.has_writers(self.file)
    }

    pub(super) fn update_committed_generation(&mut self, step @ &Step { record, cluster, .. }: &Step) {
        let generations = record.objects.iter().map(|object| match object.is_lost() {
            true => record.generation,
            false => self.objects[&object.id].configure.get_committed_generation(),
        });
        let committed = generations.min().unwrap_or_default().max(record.confirmed_generation);
        self.progress.committed_generation = self.progress.committed_generation.max(committed);
        // A sweep also voids the fragments in flight, which wait in the same queues as its calls.
        let is_sweeping = super::repack::is_sweeping(cluster, record);
        self.generation
            .barriers
            .record_state(self.progress.committed_generation < record.generation || is_sweeping, step.now);
        self.generation.write_ranges.retain(|range| {
            !record.is_writable(range) || needs_groups(cluster, record, range, step.writer_count)
        });
    }

    pub(super) fn plan_generation_confirmation(&mut self, step: &mut Step) {
        // The record must keep the changes for a history that lacks them, and the totals are not final.
        let (record, generation) = (step.record, self.progress.committed_generation);
        let mut present = record.objects.iter().filter(|object| !object.is_lost());
        if present.any(|object| self.objects[&object.id].configure.is_provisional) {
            return;
        }
        let lacks_generation = |object: &ObjectRecord| {
            object.is_lost() || self.objects[&object.id].configure.get_committed_generation() < generation
        };
        if (generation > record.confirmed_generation && record.list_current_objects().any(lacks_generation))
            || record.list_current_objects().any(|object| object.is_lost())
        {
            let is_due = generation > record.confirmed_generation;
            return step.changes.extend(is_due.then_some(FileChange::ConfirmPartialGeneration(generation)));
        }
        let mut totals = ObjectTotals { stored_bytes: Some(0), ..ObjectTotals::default() };
        let finishes_seal = record.seal_state == SealState::Sealing && generation == record.generation;
        if finishes_seal {
            let (mut coded_bytes, mut written_bytes) = (0, 0);
            for object in record.list_current_objects() {
                let state = &self.get_tracker(object).configure;
                let Some((_, status)) = state.status.as_ref().filter(|status| status.0 == generation) else {
                    return;
                };
                totals.size = totals.size.max(status.attributes.size);
                totals.modification_time = totals.modification_time.max(status.attributes.modification_time);
                let stored_bytes = totals.stored_bytes.filter(|_| state.is_primary_complete);
                totals.stored_bytes = stored_bytes.map(|bytes| bytes + status.stored_bytes);
                coded_bytes += status.coded_bytes;
                written_bytes += status.written_bytes;
            }
            self.generation.needs_recount = totals.stored_bytes.is_none();
            let (backed_bytes, size) = (record.get_backed_bytes(), record.size.max(totals.size));
            totals.stored_bytes = totals
                .stored_bytes
                .map(|bytes| estimate_stored_bytes(bytes, written_bytes, backed_bytes, size));
            // An earlier seal has recorded that write, and the change time may have been reset since then.
            totals.modification_time.take_if(|time| *time == record.modification_time);
            if let Some(time) = totals.modification_time.filter(|time| *time < record.modification_time) {
                step.changes.push(FileChange::RecordWriteTime { generation, time });
            }
            // A running fill has not coded all of its backing yet.
            if coded_bytes != record.striping.coded_bytes && record.backing.is_none() {
                step.changes.push(FileChange::Shards(ShardChange::RecordCodedBytes(coded_bytes)));
            }
        }
        if finishes_seal || generation > record.confirmed_generation {
            step.changes.push(FileChange::ConfirmGeneration { generation, totals });
        }
    }

    /// Keeps `step` from sealing the file within an append, since readers take a sealed size for exact. Returns whether
    /// the file stays unsealed, so that the overflow can be copied.
    pub(super) fn cancel_partial_seal(&self, step: &mut Step) -> bool {
        let record = step.record;
        let ends_seal = |change: &FileChange| matches!(change, FileChange::ConfirmGeneration { generation, .. } if *generation == record.generation);
        let keeps_seal = |change: &FileChange| {
            !matches!(
                change,
                FileChange::PrepareWrite { .. } | FileChange::Backing(BackingChange::Restripe(_))
            )
        };
        if record.seal_state != SealState::Sealing
            || !step.changes.iter().any(ends_seal)
            || !step.changes.iter().all(keeps_seal)
        {
            return false;
        }
        let statuses = record
            .list_current_objects()
            .filter_map(|object| self.objects[&object.id].configure.status.as_ref());
        let (size, append_end) = statuses.fold((record.size, 0), |(size, append_end), (_, status)| {
            (size.max(status.attributes.size), status.attributes.append_end.max(append_end))
        });
        if append_end <= size {
            return false;
        } else if self.restripe.is_sealing() {
            // Its swap completes the append.
            step.changes.retain(|change| !ends_seal(change));
            return false;
        }
        step.changes.push(FileChange::PrepareWrite { components: Vec::new(), uses_draining_servers: false });
        true
    }

    /// Seals the file again once its primaries can count its data, and returns whether it does.
    pub(super) fn plan_recount(&mut self, step: &mut Step) -> bool {
        let record = step.record;
        // The end of a fill seals the file again too.
        if record.seal_state != SealState::Sealed
            || record.stored_bytes < record.size
            || record.backing.is_some()
        {
            return false;
        }
        // A new leader does not know whether the last seal had this primary.
        if record.objects.iter().any(|object| !object.get_primary().is_complete) {
            self.generation.needs_recount = true;
            return false;
        }
        if !self.generation.needs_recount || record.objects.is_empty() {
            return false;
        }
        let can_seal = can_commit_generation(step) && are_members_heard(step);
        if can_seal {
            self.generation.recounted_generation = Some(record.generation);
            step.changes.push(FileChange::BeginSeal);
        } else {
            step.is_due(step.now + step.options.seal_delay.max(TICK_INTERVAL));
        }
        can_seal
    }

    pub(super) fn fail_write_demands(&mut self, error: MetadataError) {
        self.generation.write_ranges.clear();
        self.progress.write_failure = Some((self.received_number, error));
    }

    pub(super) fn plan_write_or_seal(&mut self, step: &mut Step) {
        if step.has_writers || self.generation.has_write_demands() {
            record_pool_shortage(step);
        }
        if self.generation.has_write_demands() && self.admit_write_demands(step) {
            match plan_write(step, &self.generation.write_ranges, hash_pair(self.seed, step.record.revision))
            {
                Ok(changes) if changes.is_empty() => self.generation.write_ranges.clear(),
                Ok(changes) => step.changes.extend(changes),
                Err(error) => self.fail_write_demands(error),
            }
        }
        let state = &mut self.generation;
        // Only a lost object knows whether it has extended the file, so its file stays unsealed, with an inexact size.
        let can_seal = !step.record.objects.iter().any(|object| {
            if object.is_lost() { object.freeze.is_none() } else { object.write_set.is_read_only() }
        });
        if step.record.seal_state != SealState::Unsealed {
            // Readers would wait for the seal, and the seal for another failure domain or a lost disk.
            let has_clean_copy = step.record.get_clean_copy().is_some();
            if step.record.seal_state == SealState::Sealing && !can_seal && !step.record.is_released() {
                step.changes.push(match has_clean_copy {
                    true => FileChange::KeepTotals,
                    false => {
                        FileChange::PrepareWrite { components: Vec::new(), uses_draining_servers: false }
                    }
                });
            }
            state.idle_since = None;
            return;
        }
        if std::mem::replace(&mut state.had_writers, step.has_writers)
            || step.has_writers
            || state.has_write_demands()
        {
            state.restart_seal_delay(step.now);
        }
        let idle_since = *state.idle_since.get_or_insert(step.now);
        // With writers, this polls in case a notification is lost.
        let seal_time = compute_seal_time(step.options, idle_since);
        let is_demanded = step.now < state.seal_demand_end && !step.has_writers && !state.has_write_demands();
        #[cfg(feature = "fault-injection")]
        if step.options.skips_seal_timer {
            return;
        }
        if !can_seal {
            step.is_due(step.now + step.options.seal_delay.max(TICK_INTERVAL));
        } else if is_demanded || step.now >= seal_time {
            step.changes.push(FileChange::BeginSeal);
        } else {
            state.seal_time = Some(seal_time);
        }
    }
}

pub(super) fn compute_seal_time(options: &ControllerOptions, close_time: BootTime) -> BootTime {
    align_to_batch(close_time + options.seal_delay.max(TICK_INTERVAL))
}

/// Readers wait for a new generation until every object has committed it.
pub(super) fn can_commit_generation(step: &Step) -> bool {
    step.record.objects.iter().all(|object| {
        object.is_activated
            && !object.write_set.is_read_only()
            && object.list_members().all(|member| step.cluster.is_available(member.target))
    })
}

/// Returns whether each member's server has sent a heartbeat since any of them registered. The others may have failed
/// with that one, and their disks may need the seal as their proof.
fn are_members_heard(step: &Step) -> bool {
    let members = step.record.objects.iter().flat_map(ObjectRecord::list_members);
    let servers = Vec::from_iter(members.map(|member| step.cluster.get_server(member.target)));
    let registration_tick = servers.iter().map(|server| server.registration_tick).max();
    servers
        .iter()
        .all(|server| server.last_heartbeat_tick > registration_tick && !step.cluster.is_suspect(server))
}

fn record_pool_shortage(step: &mut Step) {
    let min_copies = step.record.get_min_copy_count(step.options.min_copies);
    if let Some(pool) = &step.record.get_striping().placement.pool
        && !step.cluster.has_writable_domains(pool, min_copies.into())
    {
        step.report_condition(Condition::PoolShortage(pool.clone()), String::new());
    }
}

fn plan_write(step: &Step, ranges: &[Range<u64>], seed: u64) -> Result<Vec<FileChange>, MetadataError> {
    let (record, min_copies) = (step.record, step.record.get_min_copy_count(step.options.min_copies));
    check_barrier(step.cluster, step.file, record, BarrierCause::Write)?;
    // A sealed file is cheaper to read, and a write to that object would wait anyway.
    let is_sealed = record.seal_state == SealState::Sealed || record.get_clean_copy().is_some();
    if let Some(object) = record.objects.iter().find(|object| is_sealed && object.write_set.is_read_only()) {
        let reason =
            format!("object {} has replicas in fewer than {min_copies} available failure domains", object.id);
        return Err(MetadataError::Unavailable(reason));
    }
    allocation::plan_write(step.cluster, record, (ranges, step.writer_count), min_copies, seed)
}
