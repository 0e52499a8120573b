//! The kernel's steps on the thread of a system call, from `fs/fuse` of Linux 6.12.

use std::ops::Range;

use super::super::{Call, INFLATED_SIZE};
use super::invariants::Invariant;
use super::requests::{Operation, Request};
use super::scenario::{Event, REQUEST_LENGTH, Scenario, Syscall};
use super::system::System;
use crate::kernel_inode::HandleUse;

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub(super) enum Lock {
    Shared,
    Exclusive,
}

#[derive(Clone, Debug, Hash, PartialEq)]
pub(super) enum Reply {
    Probe,
    Success,
    Attributes { size: u64 },
    ForcedAttributes { size: u64, marker: u32 },
    Error,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub(super) enum CallerPhase {
    #[default]
    Idle,
    Waiting(Request),
    /// The reply is unapplied.
    Answered(Reply),
    /// The size is applied, but the inode lock and `FUSE_I_SIZE_UNSTABLE` remain.
    Returning,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub(super) struct Caller {
    pub(super) call_index: usize,
    pub(super) phase: CallerPhase,
    pub(super) lock: Option<Lock>,
    /// Whether `attr_version` has risen during its `GETATTR`.
    pub(super) is_displaced: Option<bool>,
    /// The bytes of a write that have no successful reply, at the kernel's offsets.
    unwritten_range: Range<u64>,
    has_written: bool,
    has_set_unstable: bool,
    /// The end of its committed change, or the size of a later truncate below that.
    pub(super) committed_end: u64,
}

impl Caller {
    /// Returns whether the mount has read its request, and has not replied.
    pub(super) fn is_served(&self) -> bool {
        matches!(&self.phase, CallerPhase::Waiting(request) if request.has_arrived())
    }

    pub(super) fn is_extending(&self) -> bool {
        matches!(&self.phase, CallerPhase::Waiting(request) if request.may_extend())
    }

    /// Returns whether the kernel may lack the size of its committed change.
    pub(super) fn is_before_raise(&self) -> bool {
        self.unwritten_range.start >= INFLATED_SIZE
            || matches!(&self.phase, CallerPhase::Waiting(request) if request.is_before_raise())
    }

    pub(super) fn may_get_forced_size(&self) -> bool {
        match &self.phase {
            CallerPhase::Waiting(request) => request.has_forced_reply() && request.has_arrived(),
            phase => matches!(phase, CallerPhase::Answered(Reply::ForcedAttributes { .. })),
        }
    }
}

impl System {
    /// Runs the next step of thread `index`, or of its request. Returns `None` if that step must wait.
    pub(super) fn run_caller(&mut self, scenario: &Scenario, index: usize) -> Option<()> {
        let syscall = *scenario.programs[index].get(self.callers[index].call_index)?;
        match self.callers[index].phase.clone() {
            CallerPhase::Idle => {
                self.record_event(scenario, Event::Start(index));
                self.start_call(index, syscall)?;
            }
            CallerPhase::Waiting(request) => self.serve_request(scenario, index, request)?,
            CallerPhase::Answered(reply) => self.apply_reply(scenario, index, syscall, reply)?,
            CallerPhase::Returning => {
                if syscall == Syscall::SeekToEnd && self.kernel.size >= INFLATED_SIZE {
                    self.violation = Some(Invariant::SeekReturnsTrueSize);
                }
                self.end_call(scenario, index);
            }
        }
        Some(())
    }

    fn lock_inode(&mut self, index: usize, lock: Lock) -> Option<()> {
        let is_available = self.callers[index].lock.is_some() || self.can_lock_inode(lock);
        is_available.then(|| self.callers[index].lock = Some(lock))
    }

    fn send_request(&mut self, index: usize, operation: Operation) {
        // The mount uses only the IDs of `CREATE` and of requests under the inode lock. An odd ID is that of a lock call.
        let is_ordered = self.callers[index].lock.is_some() && operation != Operation::Probe
            || matches!(operation, Operation::Create(_));
        self.kernel.last_request_id += if is_ordered { 2 } else { 0 };
        let request_id = if is_ordered { self.kernel.last_request_id } else { 0 };
        let call = Call { request_id, thread_id: index as u32 + 1 };
        let caller = &mut self.callers[index];
        caller.is_displaced =
            matches!(operation, Operation::GetAttributes | Operation::Seek).then_some(false);
        caller.phase = CallerPhase::Waiting(Request::new(operation, call));
    }

    fn start_call(&mut self, index: usize, syscall: Syscall) -> Option<()> {
        match syscall {
            Syscall::Open(usage) => self.send_request(index, Operation::Open(usage)),
            Syscall::Create(usage) => self.send_request(index, Operation::Create(usage)),
            Syscall::Close(usage) => {
                self.history.reader_count -= u8::from(usage == HandleUse::Read);
                self.send_request(index, Operation::Close(usage));
            }
            Syscall::Write { offset, request_count }
            | Syscall::AsynchronousWrite { offset, request_count } => {
                let end = offset + request_count * REQUEST_LENGTH;
                let lock = if end > self.kernel.size { Lock::Exclusive } else { Lock::Shared };
                self.lock_inode(index, lock)?;
                self.callers[index].unwritten_range = offset..end;
                self.send_write(index, syscall);
                if matches!(syscall, Syscall::AsynchronousWrite { .. }) && lock == Lock::Shared {
                    self.callers[index].lock = None;
                }
            }
            Syscall::Append { request_count } => {
                self.lock_inode(index, Lock::Exclusive)?;
                let offset = self.kernel.size;
                self.callers[index].unwritten_range = offset..offset + request_count * REQUEST_LENGTH;
                self.send_write(index, syscall);
            }
            Syscall::Truncate { .. } | Syscall::Allocate { .. } if self.kernel.is_probe_cached => {
                self.send_size_change(index, syscall)?
            }
            Syscall::Truncate { .. } => self.send_request(index, Operation::Probe),
            Syscall::Allocate { .. } => {
                self.lock_inode(index, Lock::Exclusive)?;
                self.send_request(index, Operation::Probe);
            }
            Syscall::Chmod => {
                self.lock_inode(index, Lock::Exclusive)?;
                self.send_request(index, Operation::Chmod);
            }
            Syscall::Stat => self.send_request(index, Operation::GetAttributes),
            Syscall::SeekToEnd => {
                self.lock_inode(index, Lock::Exclusive)?;
                self.send_request(index, Operation::Seek);
            }
        }
        Some(())
    }

    fn send_write(&mut self, index: usize, syscall: Syscall) {
        let Caller { unwritten_range: Range { start: offset, .. }, has_written, .. } = self.callers[index];
        let is_append = matches!(syscall, Syscall::Append { .. });
        self.send_request(index, Operation::Write { offset, is_append, is_first: !has_written });
    }

    fn send_size_change(&mut self, index: usize, syscall: Syscall) -> Option<()> {
        self.lock_inode(index, Lock::Exclusive)?;
        (self.kernel.is_unstable, self.callers[index].has_set_unstable) = (true, true);
        let operation = match syscall {
            Syscall::Truncate { size } => Operation::Truncate { size },
            Syscall::Allocate { end } => {
                self.kernel.is_probe_cached = true;
                Operation::Allocate { end }
            }
            _ => Operation::TruncateAfterFailure { size: self.kernel.size },
        };
        self.send_request(index, operation);
        Some(())
    }

    fn apply_reply(
        &mut self,
        scenario: &Scenario,
        index: usize,
        syscall: Syscall,
        reply: Reply,
    ) -> Option<()> {
        let caller = &mut self.callers[index];
        caller.phase = CallerPhase::Returning;
        match (reply, syscall) {
            (Reply::Probe, _) => self.send_size_change(index, syscall)?,
            (Reply::ForcedAttributes { size, marker }, Syscall::Create(_)) => {
                if !self.kernel.is_unstable {
                    self.set_attributes(size, marker);
                }
                self.send_request(index, Operation::GetAttributes);
            }
            (Reply::ForcedAttributes { size, marker }, _) => self.set_attributes(size, marker),
            (Reply::Attributes { size }, _) => {
                let is_displaced = caller.is_displaced.take() == Some(true);
                self.apply_attributes(size, is_displaced);
                self.history.reader_count += u8::from(syscall == Syscall::Create(HandleUse::Read));
            }
            (Reply::Success, Syscall::Allocate { end }) => self.raise_size(end),
            (Reply::Success, Syscall::Open(usage)) => {
                self.history.reader_count += u8::from(usage == HandleUse::Read)
            }
            (reply, Syscall::Write { .. } | Syscall::AsynchronousWrite { .. } | Syscall::Append { .. })
                if !caller.has_set_unstable =>
            {
                self.apply_write_reply(index, syscall, reply == Reply::Success)?
            }
            (Reply::Error, Syscall::SeekToEnd) => self.end_call(scenario, index),
            (Reply::Success | Reply::Error, _) => {}
        }
        // A later return would only delay the other threads.
        let caller = &self.callers[index];
        if caller.phase == CallerPhase::Returning && !caller.has_set_unstable && syscall != Syscall::SeekToEnd
        {
            self.end_call(scenario, index);
        }
        Some(())
    }

    /// The size rises once for each call.
    fn apply_write_reply(&mut self, index: usize, syscall: Syscall, has_succeeded: bool) -> Option<()> {
        let caller = &mut self.callers[index];
        if has_succeeded {
            caller.unwritten_range.start += REQUEST_LENGTH;
            caller.has_written = true;
            if !caller.unwritten_range.is_empty() {
                self.send_write(index, syscall);
                return Some(());
            }
        }
        let is_asynchronous = matches!(syscall, Syscall::AsynchronousWrite { .. });
        let raises_size = caller.lock.is_some() && caller.has_written && (has_succeeded || !is_asynchronous);
        let truncates = caller.lock.is_some() && !has_succeeded && is_asynchronous;
        let end = caller.unwritten_range.start;
        self.raise_size(if raises_size { end } else { 0 });
        if truncates {
            self.send_size_change(index, syscall)?;
        }
        Some(())
    }

    fn end_call(&mut self, scenario: &Scenario, index: usize) {
        let Caller { call_index, has_set_unstable, committed_end, .. } = self.callers[index];
        self.kernel.is_unstable &= !has_set_unstable;
        self.history.record_returned_end(committed_end);
        self.callers[index] = Caller { call_index: call_index + 1, ..Caller::default() };
        self.record_event(scenario, Event::Return(index));
    }
}
