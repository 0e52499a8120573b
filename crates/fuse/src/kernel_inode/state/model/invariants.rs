//! What must hold in each state.

use super::super::{INFLATED_SIZE, ReplyKind};
use super::callers::{CallerPhase, Reply};
use super::scenario::{Exception, Scenario};
use super::system::System;

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
pub(super) enum Invariant {
    /// Only an overtaken extension may exceed the bounds.
    BoundsContainSize,
    /// The offset of an append is within the append offsets at its arrival.
    OffsetsContainAppend,
    /// No append is taken for an overwrite without a look at its flags. This must hold whatever the bounds are.
    AppendIsInspected,
    /// The mount never logs that the kernel has an unexpected size.
    MeasurementIsExpected,
    /// With a descriptor for reading, the kernel's size includes each change that has returned.
    SizeIncludesReturnedChanges,
    /// With such a descriptor, it exceeds no remote truncate that has returned, unless page reads would wait.
    SizeExcludesTruncatedBytes,
    SeekReturnsTrueSize,
    /// A reply to `SETATTR` that finds another size, and so zeroes and discards pages, has `changes_size`.
    PageTruncationIsRecorded,
    /// With a descriptor for reading, only the reply to a truncate finds another size.
    OnlyTruncateDiscardsPages,
    /// When all calls have returned, an open file has its true size and a lease, or the inflated size.
    IdleSizeIsCurrent,
}

pub(super) const INVARIANTS: [Invariant; 10] = [
    Invariant::BoundsContainSize,
    Invariant::OffsetsContainAppend,
    Invariant::AppendIsInspected,
    Invariant::MeasurementIsExpected,
    Invariant::SizeIncludesReturnedChanges,
    Invariant::SizeExcludesTruncatedBytes,
    Invariant::SeekReturnsTrueSize,
    Invariant::PageTruncationIsRecorded,
    Invariant::OnlyTruncateDiscardsPages,
    Invariant::IdleSizeIsCurrent,
];

/// The sizes that a reader may see, given the calls that have returned. Only the invariants read it.
#[derive(Clone, Debug, Hash, PartialEq)]
pub(super) struct SizeHistory {
    min_size: u64,
    pub(super) max_size: u64,
    /// The descriptors for reading whose open has returned.
    pub(super) reader_count: u8,
    /// A committed change has ended without its raise.
    pub(super) has_failed_change: bool,
}

impl SizeHistory {
    pub(super) fn new(size: u64) -> Self {
        Self { min_size: size, max_size: size, reader_count: 0, has_failed_change: false }
    }

    pub(super) fn record_file_size(&mut self, size: u64) {
        (self.min_size, self.max_size) = (self.min_size.min(size), self.max_size.max(size));
    }

    pub(super) fn record_returned_end(&mut self, end: u64) {
        self.min_size = self.min_size.max(end);
    }
}

impl System {
    pub(super) fn may_exceed_bounds(&self, scenario: &Scenario) -> bool {
        let has_unknown_reply =
            self.state.unapplied_reply.is_some_and(|reply| reply.kind == ReplyKind::Unknown);
        (has_unknown_reply || self.state.has_restored_handles && self.state.needs_refresh)
            && scenario.allows_exception(Exception::ExtensionOfPreviousWorker)
    }

    /// Returns whether the caller of a `SETATTR` would change the kernel's size if it ran next.
    fn has_differing_reply(&self) -> bool {
        self.callers.iter().any(|caller| match caller.phase {
            CallerPhase::Answered(Reply::ForcedAttributes { size, .. }) => {
                caller.lock.is_some() && size != self.kernel.size
            }
            _ => false,
        })
    }

    pub(super) fn satisfies_invariant(&self, scenario: &Scenario, invariant: Invariant) -> bool {
        let (state, size, has_reader) = (&self.state, self.kernel.size, self.history.reader_count > 0);
        match invariant {
            Invariant::BoundsContainSize => state.get_size().is_none_or(|bounds| {
                let max_size = bounds.max.max(state.get_overtaken_extension_end());
                bounds.min <= size
                    && (size.min(INFLATED_SIZE) <= max_size || self.may_exceed_bounds(scenario))
            }),
            Invariant::SizeIncludesReturnedChanges => !has_reader || size >= self.history.min_size,
            Invariant::SizeExcludesTruncatedBytes => {
                !has_reader
                    || size <= self.history.max_size
                    || state.may_be_too_large()
                    || state.get_overtaken_extension_end() >= INFLATED_SIZE
                        && scenario.allows_exception(Exception::OvertakenInflatedAppend)
            }
            Invariant::IdleSizeIsCurrent => {
                !state.has_handles()
                    || !self.is_finished(scenario)
                    || if state.is_inflated {
                        size >= INFLATED_SIZE
                    } else {
                        size == self.file_size && self.is_leased
                    }
            }
            Invariant::PageTruncationIsRecorded => {
                !self.has_differing_reply()
                    || state.unapplied_reply.is_some_and(|reply| {
                        matches!(reply.kind, ReplyKind::Forced { changes_size: true, .. })
                    })
            }
            Invariant::OnlyTruncateDiscardsPages => {
                !has_reader || self.kernel.is_unstable || !self.has_differing_reply()
            }
            Invariant::OffsetsContainAppend
            | Invariant::AppendIsInspected
            | Invariant::MeasurementIsExpected
            | Invariant::SeekReturnsTrueSize => self.violation != Some(invariant),
        }
    }
}
