//! Replaces the reconciler of an unsealed file with a few timestamps while the file only waits for its seal or sweep.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;

use stripefs_controller_state::record::SealState;
use stripefs_layout::{BootTime, FileId};
use tokio::sync::Notify;

use super::generation::compute_seal_time;
use super::repack::GarbageCheck;
use super::{Action, Demand, Reconciler, Step};
use crate::Controller;

/// What the file's next reconciler cannot read from the record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IdleFile {
    /// When the last writer left. `None` while there is one.
    pub close_time: Option<BootTime>,
    /// Set if the file has shards.
    pub next_sweep_time: Option<BootTime>,
    wake_time: Option<BootTime>,
}

/// Lock it after `Controller::mailboxes`. No file is in both.
#[derive(Default)]
pub struct IdleFiles {
    files: BTreeMap<FileId, IdleFile>,
    timers: BTreeSet<(BootTime, FileId)>,
    /// Signals a new earliest timer.
    pub timer_signal: Arc<Notify>,
}

impl IdleFiles {
    pub fn contains_file(&self, file: FileId) -> bool {
        self.files.contains_key(&file)
    }

    pub(super) fn insert_file(&mut self, file: FileId, state: IdleFile) {
        self.timers.extend(state.wake_time.map(|time| (time, file)));
        if self.timers.first().is_some_and(|(_, first_file)| *first_file == file) {
            self.timer_signal.notify_one();
        }
        self.files.insert(file, state);
    }

    pub fn remove_file(&mut self, file: FileId) -> Option<IdleFile> {
        let state = self.files.remove(&file)?;
        state.wake_time.inspect(|&time| _ = self.timers.remove(&(time, file)));
        Some(state)
    }

    pub fn get_next_wake_time(&self) -> Option<BootTime> {
        self.timers.first().map(|(time, _)| *time)
    }

    pub fn take_due_file(&mut self, now: BootTime) -> Option<FileId> {
        self.get_next_wake_time().filter(|&time| time <= now)?;
        self.timers.pop_first().map(|(_, file)| file)
    }

    pub fn list_files(&self, after: Option<FileId>, limit: usize) -> Vec<(FileId, IdleFile)> {
        let range = (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        self.files.range(range).take(limit).map(|(&file, &state)| (file, state)).collect()
    }
}

impl Reconciler {
    /// Returns the state to keep if `step` has found nothing to do, and a new reconciler would do the same as this one.
    pub(super) fn find_idle_state(&self, step: &Step) -> Option<IdleFile> {
        let (cluster, record, next_sweep_time) = (step.cluster, step.record, self.shards.next_sweep_time);
        let is_healthy = |target| cluster.is_available(target) && !cluster.is_draining(target);
        let is_record_idle = record.seal_state == SealState::Unsealed
            && record.confirmed_generation == record.generation
            && record.migration.is_none()
            && record.queued_migrations.is_empty()
            && record.backing.is_none()
            && record.get_recode().is_none()
            && record.objects.iter().all(|object| {
                !object.has_outstanding_work(record.get_object_copy_count(object))
                    && object.replicas.iter().all(|replica| is_healthy(replica.target))
            })
            && record.list_shards().all(|(_, shard)| {
                // A full pool shortens the interval of the sweeps.
                let target = shard.location.target;
                shard.is_idle() && is_healthy(target) && !cluster.is_pool_full(target)
            });
        let is_idle = is_record_idle
            && step.changes.is_empty()
            && step.actions.iter().all(|action| matches!(action, Action::NotifyMigrationEnd))
            && step.wake_time == next_sweep_time
            && step.now >= self.generation.seal_demand_end
            && self.generation.barriers.postpone_start(step.now) == step.now
            && !self.avoided_server.is_some_and(|server| server.is_recent(step.now))
            && self.garbage_check == GarbageCheck::Finished
            && self.expansion.is_idle()
            && self.status.full_objects.is_empty()
            && self.status.wait_reasons.is_empty();
        let seal_time = self.generation.seal_time.filter(|_| is_idle)?;
        Some(IdleFile {
            close_time: self.generation.idle_since.filter(|_| !step.has_writers),
            next_sweep_time,
            wake_time: next_sweep_time.into_iter().chain((!step.has_writers).then_some(seal_time)).min(),
        })
    }

    pub(super) fn restore_idle_state(&mut self, state: IdleFile) {
        self.generation.idle_since = state.close_time;
        self.shards.next_sweep_time = state.next_sweep_time;
    }
}

impl Controller {
    /// Starts the delay after which the file is sealed.
    pub fn notify_last_writer_left(self: &Arc<Self>, file: FileId) {
        let mailboxes = self.mailboxes.lock();
        if mailboxes.contains_key(&file) {
            drop(mailboxes);
            self.submit_demands(file, [Demand::LastWriterLeft], None);
            return;
        }
        // Any other unsealed file is idle, or soon gets a reconciler from the scan.
        let (mut idle_files, now) = (self.idle_files.lock(), self.runtime.get_boot_time());
        let Some(state) = idle_files.remove_file(file) else { return };
        // Only a step releases the busy targets of the shards.
        let wake_time = state.next_sweep_time.map_or(compute_seal_time(&self.options, now), |_| now);
        idle_files.insert_file(file, IdleFile { close_time: Some(now), wake_time: Some(wake_time), ..state });
    }

    /// Seals the file without the delay, if it has no writer now or within a short time.
    pub fn request_seal(self: &Arc<Self>, file: FileId) {
        let mailboxes = self.mailboxes.lock();
        if mailboxes.contains_key(&file) || self.idle_files.lock().contains_file(file) {
            drop(mailboxes);
            self.submit_demands(file, [Demand::Seal], None);
        }
    }
}
