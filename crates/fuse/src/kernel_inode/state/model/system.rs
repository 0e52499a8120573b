//! The state of the kernel, the mount and the servers.

use std::sync::LazyLock;
use std::time::Instant;

use stripefs_client::FileId;

use super::super::{Bounds, CacheState, INFLATED_SIZE, Permissions};
use super::callers::{Caller, Lock};
use super::invariants::{Invariant, SizeHistory};
use super::remote::RemoteCaller;
use super::scenario::{Defect, Event, Exception, Scenario};
use super::updates::{LockCall, RefreshCall, UpdatePhase};
use crate::kernel_inode::{HandleUse, Writer};

pub(super) const PERMISSIONS: Permissions = Permissions { mode: 0o644, uid: 1, gid: 1, link_count: 1 };
const FILE: FileId = FileId(2);
/// Distinct from the ID of each thread with a program.
const FIRST_OPENER_ID: u32 = 100;

/// Returns the time of every step other than a timeout, so that no two states differ only by their times.
pub(super) fn get_fixed_time() -> Instant {
    static TIME: LazyLock<Instant> = LazyLock::new(Instant::now);
    *TIME
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub(super) struct Kernel {
    /// `i_size`.
    pub(super) size: u64,
    /// `FUSE_I_SIZE_UNSTABLE`.
    pub(super) is_unstable: bool,
    /// `S_NOSEC`.
    pub(super) is_probe_cached: bool,
    pub(super) marker: u32,
    pub(super) last_request_id: u64,
}

#[derive(Clone, Debug, Hash, PartialEq)]
pub(super) struct System {
    pub(super) kernel: Kernel,
    pub(super) callers: Vec<Caller>,
    pub(super) state: CacheState,
    pub(super) handles: Vec<(HandleUse, Writer)>,
    /// The file's slot in `InodeTable`.
    pub(super) closed_size: Option<Bounds>,
    pub(super) update: UpdatePhase,
    pub(super) refresh_call: Option<RefreshCall>,
    pub(super) lock_call: Option<LockCall>,
    pub(super) file_size: u64,
    /// The servers recall the size from this mount.
    pub(super) is_leased: bool,
    pub(super) remote: RemoteCaller,
    pub(super) has_had_fault: bool,
    pub(super) history: SizeHistory,
    /// The invariant that the latest step has violated, unless the state alone shows that.
    pub(super) violation: Option<Invariant>,
    pub(super) matched_event_count: usize,
}

impl System {
    pub(super) fn new(scenario: &Scenario) -> Self {
        let size = scenario.initial_size;
        let mut system = Self {
            kernel: Kernel { size, ..Kernel::default() },
            callers: vec![Caller::default(); scenario.programs.len()],
            state: CacheState::new(Some(Bounds::new(size)), Some(PERMISSIONS)),
            handles: Vec::new(),
            closed_size: Some(Bounds::new(size)),
            update: UpdatePhase::Idle,
            refresh_call: None,
            lock_call: None,
            file_size: size,
            is_leased: false,
            remote: RemoteCaller::default(),
            has_had_fault: false,
            history: SizeHistory::new(size),
            violation: None,
            matched_event_count: 0,
        };
        for (usage, thread_id) in scenario.initial_handles.iter().zip(FIRST_OPENER_ID..) {
            system.add_handle(*usage, Writer::Thread(thread_id));
            system.history.reader_count += u8::from(*usage == HandleUse::Read);
            while !system.is_mount_idle() {
                system.run_update(scenario);
                system.run_refresh_call();
                system.run_lock_call();
                system.end_action(scenario);
            }
        }
        system
    }

    pub(super) fn is_mount_idle(&self) -> bool {
        !self.state.has_steps() && !self.has_background_work()
    }

    fn has_background_work(&self) -> bool {
        self.update != UpdatePhase::Idle || self.refresh_call.is_some() || self.lock_call.is_some()
    }

    /// Returns whether all calls have returned, and the mount has nothing left to do.
    pub(super) fn is_finished(&self, scenario: &Scenario) -> bool {
        self.callers.iter().zip(&scenario.programs).all(|(caller, calls)| caller.call_index == calls.len())
            && (self.remote.change_index == scenario.remote_changes.len()
                || self.is_remote_change_early(scenario))
            && self.is_mount_idle()
    }

    pub(super) fn record_event(&mut self, scenario: &Scenario, event: Event) {
        self.matched_event_count +=
            usize::from(scenario.required_order.get(self.matched_event_count) == Some(&event));
    }

    /// Does what `KernelInode::change_state` and the last reference to the inode do.
    pub(super) fn end_action(&mut self, scenario: &Scenario) {
        if self.lock_call.is_none()
            && self.state.take_lock_request()
            && !scenario.has_defect(Defect::SkipLockCall)
        {
            self.lock_call = Some(LockCall::Started);
        }
        self.record_late_raises(scenario);
        // Only page reads use these.
        (self.state.excess_count, self.state.answered_size_change) = (0, None);
        // No query is slow.
        self.state.query_start_time = None;
        let is_retained =
            self.state.has_forced_reply() && !scenario.has_defect(Defect::ForgetClosedFileReply);
        if !self.state.has_handles() && !is_retained && !self.is_worker_busy() {
            self.state = CacheState::new(self.closed_size, Some(PERMISSIONS));
        }
    }

    fn is_worker_busy(&self) -> bool {
        self.has_background_work() || self.callers.iter().any(Caller::is_served)
    }

    // The kernel.

    /// Increments `attr_version`.
    pub(super) fn displace_replies(&mut self) {
        let callers = self.callers.iter_mut().filter_map(|caller| caller.is_displaced.as_mut());
        callers.for_each(|is_displaced| *is_displaced = true);
        self.refresh_call.iter_mut().for_each(RefreshCall::displace_reply);
    }

    /// `fuse_write_update_attr`, and `Connection::raise_and_drop_page`.
    pub(super) fn raise_size(&mut self, size: u64) {
        self.kernel.size = self.kernel.size.max(size);
        self.displace_replies();
    }

    /// `Connection::inflate_size`.
    pub(super) fn inflate_size(&mut self, scenario: &Scenario) {
        if self.kernel.size < INFLATED_SIZE || !scenario.has_defect(Defect::SkipInflationDisplacement) {
            self.raise_size(INFLATED_SIZE);
        }
    }

    pub(super) fn set_attributes(&mut self, size: u64, marker: u32) {
        (self.kernel.size, self.kernel.marker, self.kernel.is_probe_cached) = (size, marker, false);
        self.displace_replies();
    }

    /// `fuse_change_attributes`.
    pub(super) fn apply_attributes(&mut self, size: u64, is_displaced: bool) {
        if !is_displaced && !self.kernel.is_unstable {
            self.set_attributes(size, 0);
        }
    }

    pub(super) fn can_lock_inode(&self, lock: Lock) -> bool {
        let mut held_locks = self.callers.iter().filter_map(|caller| caller.lock);
        self.lock_call != Some(LockCall::Locked)
            && held_locks.all(|held_lock| (held_lock, lock) == (Lock::Shared, Lock::Shared))
    }

    // The mount.

    /// `KernelInode::query_cached_size`, whose lookup displaces its own reply.
    pub(super) fn query_cached_size(&mut self) -> u64 {
        self.displace_replies();
        self.kernel.size
    }

    /// `InodeTable::record_attributes`.
    pub(super) fn record_closed_size(&mut self, size: u64) {
        // The last close replaces the slot.
        if !self.state.has_handles() {
            self.closed_size = self.closed_size.map(|bounds| bounds.include(Bounds::new(size)));
        }
    }

    pub(super) fn add_handle(&mut self, usage: HandleUse, opener: Writer) {
        self.state.add_handle(usage, opener);
        self.handles.push((usage, opener));
        self.closed_size = None;
    }

    /// `FileSystem::release`.
    pub(super) fn remove_handle(&mut self, usage: HandleUse) {
        let index = self.handles.iter().position(|(other, _)| *other == usage);
        self.handles.remove(index.expect("the scenario closes only handles that are open"));
        self.state.remove_handle(usage);
        if !self.state.has_handles() {
            self.release_lease();
            self.closed_size = self.state.get_size();
        }
    }

    /// `KernelInode::handle_lost_lease`, which ends before the servers stop waiting for this mount.
    pub(super) fn lose_lease(&mut self, scenario: &Scenario) -> Option<()> {
        let is_exempt = self.update == UpdatePhase::SendInflation
            && scenario.allows_exception(Exception::LeaseLossDuringInflation);
        (self.is_leased && !self.state.is_seeking() && !is_exempt).then_some(())?;
        // `KernelInode::poll_marker`.
        if self.state.forbids_inflation() {
            self.state.record_marker(Some(self.kernel.marker));
        }
        let hidden_reply =
            self.state.unapplied_reply.take_if(|_| scenario.has_defect(Defect::InflateBeforeForcedReply));
        if self.state.begin_unleased_period(false, get_fixed_time()) {
            self.inflate_size(scenario);
        }
        self.state.unapplied_reply = self.state.unapplied_reply.or(hidden_reply);
        self.state.record_recall(true);
        self.release_lease();
        Some(())
    }

    /// `FileSystem::restore_handles`. The servers keep the lease, and repeat a recall.
    pub(super) fn replace_worker(&mut self, scenario: &Scenario) -> Option<()> {
        (self.state.has_handles() && !self.is_worker_busy()).then_some(())?;
        let old_state = std::mem::replace(&mut self.state, CacheState::new(None, None));
        if let Some(record) = old_state.get_append_record(FILE) {
            self.state.restore_append_offsets(record);
        }
        let reply_record = old_state.get_reply_record(FILE);
        if let Some(record) = reply_record.filter(|_| !scenario.has_defect(Defect::ForgetReplyRecord)) {
            self.state.restore_reply(record, get_fixed_time());
        }
        self.state.forget_kernel_state(get_fixed_time());
        self.handles.iter().for_each(|(usage, opener)| self.state.add_handle(*usage, *opener));
        self.remote.repeat_recall();
        self.record_event(scenario, Event::WorkerReplacement);
        Some(())
    }
}
