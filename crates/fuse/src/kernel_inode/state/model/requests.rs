//! The mount's handlers, as the calls of `CacheState` between their waits.
//!
//! It transcribes `kernel_inode/{mod,early_raise,size_checks}.rs` and `operations` for a file without pages.

use super::super::{
    Call, EarlyRaise, LockHolder, ReplyCondition, ReplyKind, SizeCheck, Version, WritePosition,
};
use super::callers::{CallerPhase, Reply};
use super::invariants::Invariant;
use super::scenario::{Defect, Event, Exception, REQUEST_LENGTH, Scenario};
use super::system::{PERMISSIONS, System, get_fixed_time};
use crate::kernel_inode::{HandleUse, Writer};

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub(super) enum Operation {
    Open(HandleUse),
    Create(HandleUse),
    /// `FLUSH` and then `RELEASE`.
    Close(HandleUse),
    Write {
        offset: u64,
        is_append: bool,
        is_first: bool,
    },
    Probe,
    Truncate {
        size: u64,
    },
    /// The kernel's own truncate after a failed asynchronous write.
    TruncateAfterFailure {
        size: u64,
    },
    Chmod,
    Allocate {
        end: u64,
    },
    GetAttributes,
    Seek,
}

impl Operation {
    fn find_lock_holder(self) -> Option<LockHolder> {
        match self {
            Self::Truncate { .. } | Self::TruncateAfterFailure { .. } => Some(LockHolder::Truncate),
            Self::Allocate { .. } => Some(LockHolder::Allocation),
            Self::Chmod | Self::Seek => Some(LockHolder::SizeUser),
            _ => None,
        }
    }
}

/// The next step of a request.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Phase {
    Arrive,
    RecordCreation,
    AddHandle,
    RemoveHandle,
    BeginMeasurement,
    Measure(SizeCheck),
    RecordMeasurement(SizeCheck, u64),
    ReviewPosition,
    RecordPlacement,
    /// The servers commit the change, or read the size.
    Commit,
    PrepareAttributes,
    DisplaceReply(Option<Version>),
    Freeze,
    WaitForStableSize,
    RepeatQuery {
        version: Version,
        stable_size: Option<(u64, Version)>,
    },
    FindOldSize,
    MeasureOldSize,
    BeginTruncateRaise {
        old_size: u64,
    },
    BeginRaise,
    SendRaise(EarlyRaise),
    EndRaise(EarlyRaise, bool),
    RecordChange,
    WaitForVersion(Version),
    Reply,
}

#[derive(Clone, Debug, Hash, PartialEq)]
pub(super) struct Request {
    operation: Operation,
    phase: Phase,
    call: Call,
    /// The size in the attributes, or the end of the change in the file.
    size: u64,
    /// The version at the arrival, and after [`Phase::Freeze`] the one that the reply covers.
    version: Version,
    had_lease: bool,
    /// Its forced reply has the kernel's size.
    keeps_size: bool,
    write_id: u64,
}

impl Request {
    pub(super) fn new(operation: Operation, call: Call) -> Self {
        let version = Version::default();
        Self {
            operation,
            phase: Phase::Arrive,
            call,
            size: 0,
            version,
            had_lease: false,
            keeps_size: false,
            write_id: 0,
        }
    }

    pub(super) fn has_arrived(&self) -> bool {
        self.phase != Phase::Arrive
    }

    pub(super) fn may_extend(&self) -> bool {
        matches!(self.operation, Operation::Write { .. } | Operation::Allocate { .. })
    }

    pub(super) fn has_forced_reply(&self) -> bool {
        use Operation::*;
        matches!(self.operation, Truncate { .. } | TruncateAfterFailure { .. } | Chmod | Create(_))
    }

    /// Returns whether the file has its change, while the mount has yet to give the kernel its size.
    pub(super) fn is_before_raise(&self) -> bool {
        use Phase::*;
        let changes_size = matches!(
            self.operation,
            Operation::Write { .. } | Operation::Truncate { .. } | Operation::Allocate { .. }
        );
        changes_size
            && matches!(
                self.phase,
                Freeze
                    | RepeatQuery { .. }
                    | FindOldSize
                    | MeasureOldSize
                    | BeginTruncateRaise { .. }
                    | BeginRaise
                    | SendRaise(_)
                    | EndRaise(_, false)
                    | RecordChange
                    | WaitForVersion(_)
            )
    }
}

impl System {
    /// Returns `None` if the request must wait.
    pub(super) fn serve_request(
        &mut self,
        scenario: &Scenario,
        index: usize,
        mut request: Request,
    ) -> Option<()> {
        if request.phase == Phase::Reply && request.keeps_size && self.state.may_be_inflated() {
            self.state.unfreeze();
            request.phase = Phase::WaitForStableSize;
            self.callers[index].phase = CallerPhase::Waiting(request);
        } else if request.phase == Phase::Reply {
            let reply = self.complete_request(&request)?;
            self.callers[index].phase = CallerPhase::Answered(reply);
            self.record_event(scenario, Event::Reply(index));
        } else {
            request.phase = self.run_phase(scenario, index, &mut request)?;
            self.callers[index].phase = CallerPhase::Waiting(request);
        }
        Some(())
    }

    fn run_phase(&mut self, scenario: &Scenario, index: usize, request: &mut Request) -> Option<Phase> {
        let Request { operation, call, size, write_id, .. } = *request;
        let is_truncate = operation.find_lock_holder() == Some(LockHolder::Truncate);
        Some(match (request.phase, operation) {
            (Phase::Arrive, _) => self.begin_request(scenario, request),
            (Phase::AddHandle, Operation::Open(_)) | (Phase::RecordCreation, _)
                if self.state.delays_first_handle() =>
            {
                self.state.request_inode_lock();
                request.phase
            }
            (Phase::RecordCreation, _) => {
                self.record_closed_size(size);
                if !scenario.has_defect(Defect::ForgetCreation) {
                    request.size = self.state.record_creation(size, false, call, get_fixed_time());
                }
                Phase::AddHandle
            }
            (Phase::AddHandle, Operation::Create(usage)) => {
                self.add_handle(usage, Writer::Thread(call.thread_id));
                Phase::Reply
            }
            (Phase::AddHandle, Operation::Open(usage)) => {
                self.add_handle(usage, Writer::Thread(call.thread_id));
                Phase::WaitForVersion(self.state.get_version())
            }
            (Phase::RemoveHandle, Operation::Close(usage)) => {
                self.remove_handle(usage);
                Phase::Reply
            }
            (Phase::BeginMeasurement, _) => Phase::Measure(self.state.begin_measurement()),
            (Phase::Measure(check), _) => Phase::RecordMeasurement(check, self.query_cached_size()),
            (Phase::RecordMeasurement(check, cached_size), _) => {
                if !self.state.record_measurement(check, Some(cached_size)) {
                    self.violation = Some(Invariant::MeasurementIsExpected);
                }
                Phase::ReviewPosition
            }
            (Phase::ReviewPosition, Operation::Write { offset, is_append, .. }) => {
                let (position, is_uncertain) = self.state.review_write_position(write_id, offset);
                if is_append && position == WritePosition::Inside && !is_uncertain {
                    self.violation = Some(Invariant::AppendIsInspected);
                }
                Phase::RecordPlacement
            }
            (Phase::RecordPlacement, Operation::Write { is_append: true, .. }) => {
                self.state.record_append(write_id, false);
                self.state.record_unannounced_append();
                Phase::Commit
            }
            (Phase::RecordPlacement, _) => {
                self.state.record_positional_write(write_id);
                Phase::Commit
            }
            (Phase::Commit, _) => self.commit_request(index, request)?,
            (Phase::PrepareAttributes, _) => {
                self.record_closed_size(size);
                match self.state.prepare_reply(size, PERMISSIONS) {
                    ReplyCondition::None => Phase::Reply,
                    ReplyCondition::Displace => Phase::DisplaceReply(None),
                    ReplyCondition::Update(version) => Phase::DisplaceReply(Some(version)),
                }
            }
            (Phase::DisplaceReply(version), _) => {
                version.is_none_or(|version| self.state.can_report_size(size, version)).then_some(())?;
                self.displace_replies();
                Phase::Reply
            }
            (Phase::Freeze | Phase::WaitForStableSize, _) => {
                let has_readers =
                    self.state.has_readable_handles() && !scenario.has_defect(Defect::SkipLeaseBeforeChmod);
                let keeps_size = request.phase == Phase::WaitForStableSize || !is_truncate && has_readers;
                let stable_size =
                    self.state.find_stable_size().filter(|_| keeps_size && self.state.has_handles());
                if keeps_size && self.state.has_handles() && stable_size.is_none() {
                    return Some(Phase::WaitForStableSize);
                }
                self.state.freeze();
                let version = self.state.get_version();
                if version != request.version || self.state.has_lease() && !request.had_lease {
                    Phase::RepeatQuery { version, stable_size }
                } else {
                    Self::choose_forced_size(request, version, stable_size)
                }
            }
            (Phase::RepeatQuery { version, stable_size }, _) => {
                request.size = self.file_size;
                Self::choose_forced_size(request, version, stable_size)
            }
            (Phase::FindOldSize, _) => match self.state.get_exact_size() {
                Some(old_size) => self.choose_truncate_raise(old_size, size),
                None if self.state.has_handles() => Phase::MeasureOldSize,
                None => Phase::Reply,
            },
            (Phase::MeasureOldSize, _) => {
                let old_size = self.query_cached_size();
                self.choose_truncate_raise(old_size, size)
            }
            (Phase::BeginTruncateRaise { old_size }, _) => {
                Phase::SendRaise(self.state.begin_truncate_raise(old_size, size))
            }
            (Phase::BeginRaise, _) => {
                (!self.state.has_truncation_before(size)).then_some(())?;
                let raise = match operation {
                    Operation::Write { .. } => self.state.prepare_write_reply(write_id, size),
                    _ => self.state.begin_early_raise(size, request.version),
                };
                raise.map_or(Phase::RecordChange, Phase::SendRaise)
            }
            (Phase::SendRaise(raise), _) => {
                if is_truncate || !scenario.has_defect(Defect::AssumeExtension) {
                    self.raise_size(raise.size);
                }
                Phase::EndRaise(raise, true)
            }
            (Phase::EndRaise(raise, has_succeeded), _) => {
                self.state.end_early_raise(raise, has_succeeded);
                if is_truncate { Phase::Reply } else { Phase::RecordChange }
            }
            (Phase::RecordChange, Operation::Write { .. }) => {
                self.record_event(scenario, Event::StoredWrite(index));
                self.state.record_stored_write(write_id, size).map_or(Phase::Reply, Phase::WaitForVersion)
            }
            (Phase::RecordChange, _) => {
                self.state.record_allocation(size, call.thread_id);
                Phase::Reply
            }
            (Phase::WaitForVersion(version), _) => {
                (self.state.is_applied(version) || !self.state.has_handles()).then_some(Phase::Reply)?
            }
            (phase, _) => unreachable!("{operation:?} has no phase {phase:?}"),
        })
    }

    fn choose_forced_size(
        request: &mut Request,
        version: Version,
        stable_size: Option<(u64, Version)>,
    ) -> Phase {
        request.keeps_size = stable_size.is_some();
        (request.size, request.version) = stable_size.unwrap_or((request.size, version));
        if request.operation == Operation::Chmod { Phase::Reply } else { Phase::FindOldSize }
    }

    fn choose_truncate_raise(&self, old_size: u64, size: u64) -> Phase {
        if old_size < size && self.state.has_handles() {
            Phase::BeginTruncateRaise { old_size }
        } else {
            Phase::Reply
        }
    }

    fn begin_request(&mut self, scenario: &Scenario, request: &mut Request) -> Phase {
        let Request { operation, call, .. } = *request;
        if let Operation::Truncate { size } | Operation::TruncateAfterFailure { size } = operation {
            self.state.classify_truncate(call.request_id, size);
        }
        if let Some(holder) = operation.find_lock_holder() {
            self.state.add_lock_holder(holder, call.request_id);
            (request.version, request.had_lease) = (self.state.get_version(), self.state.has_lease());
        }
        if let Operation::Allocate { .. } = operation {
            request.version = self.state.get_leased_version();
        }
        match operation {
            Operation::Open(_) => Phase::AddHandle,
            Operation::Close(_) => {
                self.state.record_request(call.thread_id);
                Phase::RemoveHandle
            }
            Operation::GetAttributes => {
                self.state.record_request(call.thread_id);
                Phase::Commit
            }
            Operation::Probe => {
                self.state.begin_probe();
                Phase::Reply
            }
            Operation::Write { offset, is_append, is_first } => {
                let writer = Writer::Thread(call.thread_id);
                let position;
                (request.write_id, position) =
                    self.state.begin_write(writer, call.request_id, offset..offset + REQUEST_LENGTH);
                let is_inside = position == WritePosition::Inside;
                if is_append && (is_inside || is_first && position == WritePosition::PastEnd) {
                    self.violation = Some(Invariant::OffsetsContainAppend);
                }
                let is_verified =
                    self.state.is_below_measured_size(offset) || scenario.has_defect(Defect::SkipMeasurement);
                if is_inside && !is_verified {
                    return Phase::BeginMeasurement;
                }
                if is_inside && is_append {
                    self.violation = Some(Invariant::AppendIsInspected);
                }
                Phase::RecordPlacement
            }
            Operation::Truncate { .. } | Operation::Allocate { .. }
                if !scenario.has_defect(Defect::IgnoreInterruptedChange) =>
            {
                self.state.begin_size_change();
                Phase::Commit
            }
            _ => Phase::Commit,
        }
    }

    fn commit_request(&mut self, index: usize, request: &mut Request) -> Option<Phase> {
        request.size = self.file_size;
        request.size = match request.operation {
            Operation::Write { offset, is_append: true, .. } => {
                (!self.state.has_append_before(offset)).then_some(self.file_size + REQUEST_LENGTH)?
            }
            Operation::Write { offset, .. } => offset + REQUEST_LENGTH,
            Operation::Allocate { end: size } | Operation::Truncate { size } => size,
            Operation::TruncateAfterFailure { size } if size != self.file_size => return None,
            Operation::TruncateAfterFailure { .. } | Operation::Chmod => return Some(Phase::Freeze),
            Operation::Create(_) => return Some(Phase::RecordCreation),
            _ => return Some(Phase::PrepareAttributes),
        };
        let is_truncate = matches!(request.operation, Operation::Truncate { .. });
        self.set_file_size(if is_truncate { request.size } else { request.size.max(self.file_size) });
        self.callers[index].committed_end = request.size;
        Some(if is_truncate { Phase::Freeze } else { Phase::BeginRaise })
    }

    fn complete_request(&mut self, request: &Request) -> Option<Reply> {
        let (&Request { operation, call, size, .. }, now) = (request, get_fixed_time());
        let has_true_size = !self.state.may_be_inflated() || !self.state.has_handles();
        let reply = match operation {
            Operation::Probe => {
                has_true_size.then(|| self.state.end_probe(now))?;
                Reply::Probe
            }
            Operation::Seek => {
                has_true_size.then(|| self.state.record_reply(ReplyKind::Seek, call, now))?;
                Reply::Attributes { size }
            }
            Operation::GetAttributes => Reply::Attributes { size },
            Operation::Create(_) => Reply::ForcedAttributes { size, marker: call.get_marker() },
            Operation::Truncate { .. } | Operation::TruncateAfterFailure { .. } | Operation::Chmod => {
                self.state.record_forced_reply((size, PERMISSIONS), request.version, call, now);
                self.record_closed_size(size);
                Reply::ForcedAttributes { size, marker: call.get_marker() }
            }
            Operation::Write { .. } => {
                self.state.end_write(request.write_id, false);
                Reply::Success
            }
            Operation::Open(_) | Operation::Close(_) | Operation::Allocate { .. } => Reply::Success,
        };
        if let Some(holder) = operation.find_lock_holder() {
            self.state.remove_lock_holder(holder, now);
        }
        Some(reply)
    }

    fn find_request(&self, index: usize) -> Option<Request> {
        if let CallerPhase::Waiting(request) = &self.callers[index].phase {
            Some(request.clone())
        } else {
            None
        }
    }

    /// Refuses the kernel's own truncate if it would change the file. That is no fault.
    pub(super) fn refuse_truncate(&mut self, scenario: &Scenario, index: usize) -> Option<()> {
        let request = self.find_request(index).filter(|request| request.phase == Phase::Commit)?;
        matches!(request.operation, Operation::TruncateAfterFailure { size } if size != self.file_size)
            .then(|| self.send_error(scenario, index, &request))
    }

    /// Ends a request with an error or a cancellation, if it is in a wait.
    pub(super) fn fail_request(&mut self, scenario: &Scenario, index: usize) -> Option<()> {
        let request = self.find_request(index)?;
        self.history.has_failed_change |= self.callers[index].is_before_raise();
        match (request.phase, request.operation) {
            // `KernelInode::handle_failed_change`, whose wait has a timeout.
            (Phase::Commit, Operation::Write { .. } | Operation::Allocate { .. }) => {
                _ = self.state.request_update()
            }
            (Phase::Commit, Operation::Truncate { .. }) => self.state.record_unknown_size(),
            (
                Phase::Commit
                | Phase::WaitForStableSize
                | Phase::RepeatQuery { .. }
                | Phase::MeasureOldSize
                | Phase::BeginRaise,
                _,
            ) => {}
            (Phase::WaitForVersion(_) | Phase::Reply, Operation::Write { .. }) => {}
            (Phase::Reply, Operation::Allocate { .. }) => {}
            _ => return None,
        }
        self.send_error(scenario, index, &request);
        Some(())
    }

    /// Commits a change whose result is an error.
    pub(super) fn fail_commit(&mut self, scenario: &Scenario, index: usize) -> Option<()> {
        let mut request = self.find_request(index).filter(|request| request.phase == Phase::Commit)?;
        self.commit_request(index, &mut request)?;
        self.history.has_failed_change = true;
        self.fail_request(scenario, index)
    }

    fn send_error(&mut self, scenario: &Scenario, index: usize, request: &Request) {
        if let Operation::Write { .. } = request.operation {
            let is_stored = matches!(request.phase, Phase::WaitForVersion(_) | Phase::Reply);
            self.state.end_write(request.write_id, !is_stored);
        }
        if let Some(holder) = request.operation.find_lock_holder() {
            self.state.remove_lock_holder(holder, get_fixed_time());
        }
        let caller = &mut self.callers[index];
        (caller.phase, caller.is_displaced, caller.committed_end) =
            (CallerPhase::Answered(Reply::Error), None, 0);
        self.record_event(scenario, Event::ErrorReply(index));
    }

    pub(super) fn fail_early_raise(&mut self, scenario: &Scenario, index: usize) -> Option<()> {
        let mut request = self.find_request(index)?;
        let Phase::SendRaise(raise) = request.phase else { return None };
        request.phase = Phase::EndRaise(raise, scenario.has_defect(Defect::IgnoreFailedRaise));
        self.callers[index].phase = CallerPhase::Waiting(request);
        self.history.has_failed_change = true;
        if scenario.allows_exception(Exception::WriteBeforeEarlyRaise) {
            self.callers[index].committed_end = 0;
        }
        Some(())
    }
}
