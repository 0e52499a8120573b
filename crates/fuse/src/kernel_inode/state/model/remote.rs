//! The servers, and the changes of another mount. Such a change returns once this mount has acknowledged its recall.

use super::super::{INFLATED_SIZE, Version};
use super::callers::Caller;
use super::scenario::{Defect, Event, Exception, RemoteChange, Scenario};
use super::system::System;
use super::updates::UpdatePhase;

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum RemotePhase {
    #[default]
    Commit,
    DeliverRecall,
    WaitForAcknowledgement(Version),
    Return,
    /// The change needs a recall, but this mount has no lease.
    ReturnWithoutRecall,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub(super) struct RemoteCaller {
    pub(super) change_index: usize,
    phase: RemotePhase,
    /// The end of its committed change, or the size of a later truncate below that.
    committed_end: u64,
    /// The file's largest size since its commit.
    max_size: u64,
}

impl RemoteCaller {
    pub(super) fn repeat_recall(&mut self) {
        if let RemotePhase::WaitForAcknowledgement(_) = self.phase {
            self.phase = RemotePhase::DeliverRecall;
        }
    }
}

impl System {
    pub(super) fn set_file_size(&mut self, size: u64) {
        self.file_size = size;
        self.history.record_file_size(size);
        self.callers.iter_mut().for_each(|caller| caller.committed_end = caller.committed_end.min(size));
        if self.remote.phase != RemotePhase::Commit {
            self.remote.committed_end = self.remote.committed_end.min(size);
            self.remote.max_size = self.remote.max_size.max(size);
        }
    }

    pub(super) fn release_lease(&mut self) {
        self.is_leased = false;
        if matches!(self.remote.phase, RemotePhase::DeliverRecall | RemotePhase::WaitForAcknowledgement(_)) {
            self.remote.phase = RemotePhase::ReturnWithoutRecall;
        }
    }

    /// Lifts the upper limit of the kernel's size if a late raise can exceed it.
    pub(super) fn record_late_raises(&mut self, scenario: &Scenario) {
        let change = scenario.remote_changes.get(self.remote.change_index);
        let is_truncating =
            matches!(change, Some(RemoteChange::Truncate { .. })) && self.remote.phase != RemotePhase::Commit;
        let is_extending = self.callers.iter().any(Caller::is_extending)
            || self.state.update.is_some_and(|update| update.local_end > self.file_size);
        if self.remote.phase == RemotePhase::ReturnWithoutRecall
            && self.state.get_unapplied_end() > self.file_size
            && scenario.allows_exception(Exception::UnleasedTruncate)
        {
            self.remote.max_size = u64::MAX;
        }
        let has_obsolete_raise =
            !self.state.has_update() && matches!(self.update, UpdatePhase::RecordRaise { .. });
        if is_truncating && is_extending && scenario.allows_exception(Exception::TruncateBesideExtension)
            || has_obsolete_raise && scenario.allows_exception(Exception::ObsoleteRaise)
            || self.may_exceed_bounds(scenario)
        {
            self.history.max_size = u64::MAX;
            if self.remote.phase != RemotePhase::Commit {
                self.remote.max_size = u64::MAX;
            }
        }
    }

    pub(super) fn is_remote_change_early(&self, scenario: &Scenario) -> bool {
        scenario
            .required_order
            .iter()
            .skip(self.matched_event_count + 1)
            .any(|event| *event == Event::RemoteCommit)
    }

    /// Returns `None` if the change must wait, or if none remains.
    pub(super) fn run_remote_change(&mut self, scenario: &Scenario) -> Option<()> {
        let change = *scenario.remote_changes.get(self.remote.change_index)?;
        match self.remote.phase {
            RemotePhase::Commit if self.is_remote_change_early(scenario) => return None,
            RemotePhase::Commit => self.commit_remote_change(scenario, change),
            RemotePhase::DeliverRecall => {
                self.remote.phase = RemotePhase::WaitForAcknowledgement(self.state.record_recall(false))
            }
            RemotePhase::WaitForAcknowledgement(version) => {
                let is_acknowledged = self.state.can_acknowledge(version)
                    || scenario.has_defect(Defect::AcknowledgeBeforeExtension)
                        && self.state.is_acknowledged(version);
                is_acknowledged.then_some(())?;
                if self.state.has_deferred_size()
                    && self.state.is_size_unknown
                    && scenario.allows_exception(Exception::DeferredExtension)
                {
                    self.remote.committed_end = 0;
                }
                self.end_remote_change(scenario);
            }
            RemotePhase::Return => self.end_remote_change(scenario),
            RemotePhase::ReturnWithoutRecall => {
                let has_forced_size = self.kernel.marker != 0 && self.kernel.size < INFLATED_SIZE;
                if self.history.reader_count > 0
                    && (has_forced_size || self.callers.iter().any(Caller::may_get_forced_size))
                    && scenario.allows_exception(Exception::UnleasedForcedReply)
                {
                    (self.remote.committed_end, self.remote.max_size) = (0, self.history.max_size);
                }
                self.end_remote_change(scenario);
            }
        }
        Some(())
    }

    fn commit_remote_change(&mut self, scenario: &Scenario, change: RemoteChange) {
        let (end, size, changes_size) = match change {
            RemoteChange::Write { end } => (end, end.max(self.file_size), end > self.file_size),
            RemoteChange::Truncate { size } => (size, size, true),
        };
        self.set_file_size(size);
        let lacks_local_extension = self.history.has_failed_change && self.state.has_steps()
            || self.callers.iter().any(Caller::is_before_raise);
        let is_exempt = !changes_size
            && lacks_local_extension
            && scenario.allows_exception(Exception::WriteBeforeEarlyRaise);
        self.remote.phase = match (changes_size, self.is_leased) {
            (true, true) => RemotePhase::DeliverRecall,
            (true, false) => RemotePhase::ReturnWithoutRecall,
            (false, _) => RemotePhase::Return,
        };
        (self.remote.committed_end, self.remote.max_size) = (if is_exempt { 0 } else { end }, size);
        if let RemoteChange::Write { .. } = change {
            self.remote.max_size = self.history.max_size;
        }
        self.record_event(scenario, Event::RemoteCommit);
    }

    fn end_remote_change(&mut self, scenario: &Scenario) {
        self.history.record_returned_end(self.remote.committed_end);
        self.history.max_size = self.remote.max_size;
        self.remote = RemoteCaller { change_index: self.remote.change_index + 1, ..RemoteCaller::default() };
        self.record_event(scenario, Event::RemoteReturn);
    }
}
