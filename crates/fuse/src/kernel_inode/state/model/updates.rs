//! The mount's task that runs the steps, and its calls on itself.
//!
//! It transcribes `kernel_inode/{updates,evidence,truncation}.rs` for a file without pages.

use std::time::Instant;

use super::super::{LockHolder, PROBE_TIMEOUT, Step};
use super::callers::Lock;
use super::scenario::{Defect, Scenario};
use super::system::{PERMISSIONS, System, get_fixed_time};

/// Only one call of a refresh runs at a time.
const REFRESH_CALL_ID: u64 = 1;

/// The next action of the update task.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub(super) enum UpdatePhase {
    Idle,
    AcquireLease,
    QuerySize,
    RecordQuery { size: u64 },
    PrepareRaise { size: u64 },
    MeasureBeforeRaise { size: u64 },
    SendRaise { size: u64 },
    RecordRaise { size: u64 },
    QueryAttributes,
    PrepareRefresh { size: u64 },
    StartRefreshCall { size: u64 },
    WaitForRefreshCall { size: u64 },
    RecordRefresh { size: u64, cached_size: u64 },
    SendInflation,
    ReadMarker,
    RecordMarker { marker: u32 },
}

/// A `statx` of a secret name, whose lookup gives the kernel a size. It can outlast its refresh.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub(super) enum RefreshCall {
    Sent { is_displaced: bool },
    Answered { size: u64, is_displaced: bool },
    Applied,
}

impl RefreshCall {
    pub(super) fn displace_reply(&mut self) {
        if let Self::Sent { is_displaced } | Self::Answered { is_displaced, .. } = self {
            *is_displaced = true;
        }
    }
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub(super) enum LockCall {
    Started,
    Locked,
}

impl System {
    fn begin_step(&mut self, now: Instant) -> UpdatePhase {
        match self.state.begin_step(now) {
            None | Some(Step::Wait(_)) => UpdatePhase::Idle,
            Some(Step::Query) if self.is_leased && self.state.has_lease() => UpdatePhase::QuerySize,
            Some(Step::Query) => UpdatePhase::AcquireLease,
            Some(Step::Raise { size, .. }) => UpdatePhase::PrepareRaise { size },
            Some(Step::Refresh) => UpdatePhase::QueryAttributes,
            Some(Step::Inflate) => UpdatePhase::SendInflation,
            Some(Step::Confirm) => UpdatePhase::ReadMarker,
        }
    }

    /// Returns `None` if the task must wait.
    pub(super) fn run_update(&mut self, scenario: &Scenario) -> Option<()> {
        use UpdatePhase::*;
        let now = get_fixed_time();
        self.update = match self.update {
            Idle => {
                (self.state.has_steps() || self.state.step_raise_size > 0).then(|| self.begin_step(now))?
            }
            AcquireLease if !self.state.has_handles() => Idle,
            AcquireLease => {
                self.is_leased = true;
                self.state.record_lease(now);
                QuerySize
            }
            QuerySize => RecordQuery { size: self.file_size },
            RecordQuery { size } => {
                self.state.record_query(size, now);
                Idle
            }
            PrepareRaise { size } | PrepareRefresh { size } if self.state.has_truncation_before(size) => {
                return None;
            }
            PrepareRaise { size } if self.state.has_deferred_size() => MeasureBeforeRaise { size },
            PrepareRaise { size } | MeasureBeforeRaise { size } => {
                if matches!(self.update, MeasureBeforeRaise { .. }) && self.query_cached_size() >= size {
                    RecordRaise { size }
                } else if self.state.has_update() {
                    SendRaise { size }
                } else {
                    Idle
                }
            }
            SendRaise { size } => {
                self.raise_size(size);
                RecordRaise { size }
            }
            RecordRaise { size } => {
                self.state.record_raise(size, now);
                Idle
            }
            QueryAttributes => PrepareRefresh { size: self.file_size },
            PrepareRefresh { size } => {
                self.displace_replies();
                StartRefreshCall { size }
            }
            StartRefreshCall { size } | WaitForRefreshCall { size }
                if self.state.get_refresh_size(size).is_none() =>
            {
                Idle
            }
            StartRefreshCall { size } if self.refresh_call.is_none() => {
                self.state.take_stale_calls();
                self.refresh_call = Some(RefreshCall::Sent { is_displaced: false });
                WaitForRefreshCall { size }
            }
            StartRefreshCall { .. } | WaitForRefreshCall { .. } => return None,
            RecordRefresh { size, cached_size } => {
                let has_ended = self.state.record_refresh((size, PERMISSIONS), (cached_size, true), now);
                if has_ended { Idle } else { StartRefreshCall { size } }
            }
            SendInflation => {
                if self.state.has_update() {
                    self.inflate_size(scenario);
                    self.release_lease();
                    self.state.record_inflation(true);
                }
                Idle
            }
            ReadMarker | RecordMarker { .. } if !self.state.awaits_marker() => Idle,
            ReadMarker => {
                self.displace_replies();
                RecordMarker { marker: self.kernel.marker }
            }
            RecordMarker { marker } => {
                self.state.record_marker(Some(marker));
                Idle
            }
        };
        Some(())
    }

    /// Ends the task's current wait by its timeout.
    pub(super) fn time_out_update(&mut self, scenario: &Scenario) -> Option<()> {
        match self.update {
            UpdatePhase::Idle => {
                let Step::Wait(deadline) = self.state.begin_step(get_fixed_time())? else { return None };
                self.update = self.begin_step(deadline);
            }
            UpdatePhase::PrepareRaise { size } | UpdatePhase::PrepareRefresh { size } => {
                self.state.has_truncation_before(size).then(|| self.state.restart_update())?;
                self.update = UpdatePhase::Idle;
            }
            UpdatePhase::ReadMarker if scenario.has_defect(Defect::AssumeForcedReply) => {
                self.state.record_applied_reply()
            }
            _ => return None,
        }
        Some(())
    }

    pub(super) fn expire_probes(&mut self) -> Option<()> {
        (self.update == UpdatePhase::Idle && self.state.has_steps() && self.state.probes.is_some())
            .then(|| self.update = self.begin_step(get_fixed_time() + PROBE_TIMEOUT))
    }

    pub(super) fn fail_update_notification(&mut self, scenario: &Scenario) -> Option<()> {
        self.update = match self.update {
            UpdatePhase::SendRaise { size } if scenario.has_defect(Defect::IgnoreFailedRaise) => {
                UpdatePhase::RecordRaise { size }
            }
            UpdatePhase::SendRaise { .. } => UpdatePhase::Idle,
            UpdatePhase::SendInflation if self.state.has_update() => {
                self.history.has_failed_change = true;
                self.state.record_inflation(false);
                UpdatePhase::Idle
            }
            _ => return None,
        };
        Some(())
    }

    pub(super) fn run_refresh_call(&mut self) -> Option<()> {
        let queried_size =
            if let UpdatePhase::WaitForRefreshCall { size } = self.update { Some(size) } else { None };
        self.refresh_call = match self.refresh_call? {
            RefreshCall::Sent { is_displaced } => {
                match queried_size.and_then(|size| self.state.prepare_refresh_reply(REFRESH_CALL_ID, size)) {
                    Some(size) => Some(RefreshCall::Answered { size, is_displaced }),
                    None => {
                        self.displace_replies();
                        Some(RefreshCall::Applied)
                    }
                }
            }
            RefreshCall::Answered { size, is_displaced } => {
                self.apply_attributes(size, is_displaced);
                Some(RefreshCall::Applied)
            }
            RefreshCall::Applied => {
                self.state.end_truncation(REFRESH_CALL_ID);
                if let Some(size) = queried_size {
                    self.update = UpdatePhase::RecordRefresh { size, cached_size: self.kernel.size };
                }
                None
            }
        };
        Some(())
    }

    /// The lookup of a lock call displaces replies. It may run any number of times, which saves a phase.
    pub(super) fn resolve_lock_call(&mut self) -> Option<()> {
        (self.lock_call == Some(LockCall::Started)).then(|| self.displace_replies())
    }

    /// The mount's reply waits for the update only until a timeout, so it can follow at any time.
    pub(super) fn run_lock_call(&mut self) -> Option<()> {
        self.lock_call = match self.lock_call? {
            LockCall::Started => {
                self.can_lock_inode(Lock::Exclusive).then_some(())?;
                self.state.add_lock_holder(LockHolder::Other, self.kernel.last_request_id + 1);
                Some(LockCall::Locked)
            }
            LockCall::Locked => {
                self.state.remove_lock_holder(LockHolder::Other, get_fixed_time());
                None
            }
        };
        Some(())
    }
}
