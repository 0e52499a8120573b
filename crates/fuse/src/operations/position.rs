//! Recognizes `io_uring` reads and writes at the file position (the offset -1), which `ring_position` advances.
//!
//! Such a request equals one with an explicit offset, and only the caller's submission entry tells them apart.

use std::ops::Range;
use std::time::{Duration, Instant};

use fuser::Errno;
use parking_lot::Mutex;

use super::{FileSystem, Result};
use crate::handles::OpenFile;
use crate::inspection::{Direction, Origin, RingEntry, Thread, Transfer, are_rings_enabled};
use crate::request::Caller;
use crate::ring_position::Advance;

const LOG_INTERVAL: Duration = Duration::from_secs(10);
/// Bounds the threads that a handle remembers.
const MAX_THREAD_COUNT: usize = 256;

#[derive(Default)]
struct State {
    /// The latest consecutive reads and writes.
    run: Range<u64>,
    /// The end of the last request of `run` whose origin is known.
    inspected_end: u64,
    threads: Vec<u32>,
    /// The descriptor that the latest `io_uring` entry has named.
    ring_descriptor: Option<i32>,
    has_used_position: bool,
}

/// Selects the requests of one handle whose caller is inspected, which takes as long as a cached read.
#[derive(Default)]
pub(crate) struct TransferHistory(Mutex<State>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Suspicion {
    /// The thread is new, as a worker of `io_uring` would be, or a ring has used the handle.
    Caller,
    /// The request repeats bytes. If they were not inspected, a position that has not advanced may be the cause.
    Repetition { was_inspected: bool },
}

impl TransferHistory {
    fn find_suspicion(&self, thread: Thread, offset: u64) -> Option<Suspicion> {
        let state = self.0.lock();
        let is_new_thread = !state.threads.contains(&thread.0);
        if state.run.contains(&offset) {
            return Some(Suspicion::Repetition { was_inspected: offset < state.inspected_end });
        }
        let (is_suspect, descriptor) = (is_new_thread || state.has_used_position, state.ring_descriptor);
        drop(state);
        (is_suspect || descriptor.is_some_and(|descriptor| thread.find_position(descriptor) == Some(offset)))
            .then_some(Suspicion::Caller)
    }

    /// Returns whether any entry has used the position.
    fn record_origin(&self, thread: Thread, origin: Option<Origin>) -> bool {
        let mut state = self.0.lock();
        if !state.threads.contains(&thread.0) {
            state.threads.truncate(MAX_THREAD_COUNT - 1);
            state.threads.insert(0, thread.0);
        }
        if let Some(Origin::Ring(entry)) = origin {
            state.ring_descriptor = entry.descriptor;
            state.has_used_position |= entry.uses_position;
        }
        state.has_used_position
    }

    fn record_transfer(&self, range: Range<u64>, is_inspected: bool) {
        let mut state = self.0.lock();
        if state.run.end != range.start {
            (state.run.start, state.inspected_end) = (range.start, range.start);
        }
        state.run.end = range.end;
        if is_inspected {
            state.inspected_end = range.end;
        }
    }
}

impl OpenFile {
    pub(super) fn describe_transfer(&self, direction: Direction, offset: u64, length: u64) -> Transfer {
        let is_at_old_position = self.position.was_position(offset);
        Transfer { file: self.file.get_id(), direction, offset, length, is_at_old_position }
    }
}

/// Where a direct read or write belongs in the file.
pub(super) struct Location {
    pub(super) offset: u64,
    is_inspected: bool,
    advance: Option<Advance>,
}

impl Location {
    /// Precedes the reply to a request that has transferred `length` bytes.
    pub(super) async fn complete_transfer(self, open_file: &OpenFile, length: u64) -> Result<()> {
        open_file.transfers.record_transfer(self.offset..self.offset + length, self.is_inspected);
        let Some(advance) = self.advance.filter(|_| length > 0) else { return Ok(()) };
        Box::pin(open_file.position.advance_position(advance, self.offset + length)).await.map_err(|error| {
            tracing::warn!(file = %open_file.file.get_id(), "cannot advance the position for io_uring: {error}");
            Errno::EIO
        })
    }
}

impl FileSystem {
    /// Fails if the mount could not notice that the caller uses the position, unless an option admits it.
    pub(super) fn check_caller(&self, caller: &Caller) -> Result<()> {
        if self.admits_uninspectable_callers || caller.get_thread().is_inspectable() || !are_rings_enabled() {
            return Ok(());
        }
        if self.refusal_log.is_due() {
            tracing::warn!(
                caller.thread_id,
                caller.uid,
                "refused a process whose io_uring use cannot be read from /proc; run the mount as root in the \
                 process's PID namespace, set kernel.io_uring_disabled=2, or mount with -o allow_uninspectable"
            );
        }
        Err(Errno::EPERM)
    }

    pub(super) async fn locate_transfer(
        &self,
        caller: &Caller,
        open_file: &OpenFile,
        transfer: Transfer,
    ) -> Result<Location> {
        let thread = caller.get_thread();
        let mut location = Location { offset: transfer.offset, is_inspected: false, advance: None };
        let Some(suspicion) = open_file.transfers.find_suspicion(thread, transfer.offset) else {
            return Ok(location);
        };
        let origin = Box::pin(thread.find_origin(transfer)).await;
        location.is_inspected = origin.is_some();
        let has_used_position = open_file.transfers.record_origin(thread, origin);
        let reason = match (origin, suspicion) {
            (Some(Origin::Other), _)
                if open_file.position.lacks_advance(transfer.offset)
                    && !thread.is_explicit_offset(Transfer { is_at_old_position: false, ..transfer }) =>
            {
                "the worker was replaced before it had advanced the position"
            }
            (Some(Origin::Other | Origin::Ring(RingEntry { uses_position: false, .. })), _) => {
                return Ok(location);
            }
            (None, _) if self.admits_uninspectable_callers || !thread.is_inspectable() => {
                // Its next request must be refused too.
                open_file.transfers.0.lock().has_used_position = !self.admits_uninspectable_callers;
                return self.check_caller(caller).map(|()| location);
            }
            (None, Suspicion::Caller) if !has_used_position => return Ok(location),
            (None, _) => "its entry cannot be read",
            (_, Suspicion::Repetition { was_inspected: false }) => "the position may not have advanced",
            (Some(Origin::Ring(entry)), _) => {
                match Box::pin(open_file.position.find_offset(caller, entry, transfer)).await {
                    Ok((offset, advance)) => {
                        return Ok(Location { offset, advance: Some(advance), ..location });
                    }
                    Err(reason) => reason,
                }
            }
        };
        if self.refusal_log.is_due() {
            tracing::warn!(
                file = %transfer.file,
                caller.thread_id,
                "refused an io_uring request that may have the offset -1, because {reason}; pass explicit offsets, \
                 or set UV_USE_IO_URING=0 for Node.js"
            );
        }
        Err(Errno::EOPNOTSUPP)
    }
}

/// Keeps a program that repeats a refused call from filling the log.
#[derive(Default)]
pub(super) struct RefusalLog(Mutex<Option<Instant>>);

impl RefusalLog {
    fn is_due(&self) -> bool {
        let mut last_time = self.0.lock();
        let is_due = last_time.is_none_or(|time| time.elapsed() >= LOG_INTERVAL);
        if is_due {
            *last_time = Some(Instant::now());
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_threads_and_repetitions_are_inspected() {
        let history = TransferHistory::default();
        let transfer = |thread_id, range: Range<u64>| {
            let suspicion = history.find_suspicion(Thread(thread_id), range.start);
            history.record_origin(Thread(thread_id), None);
            history.record_transfer(range, suspicion.is_some());
            suspicion
        };
        assert_eq!(transfer(1, 0..10), Some(Suspicion::Caller));
        assert_eq!(transfer(1, 10..20), None);
        assert_eq!(transfer(1, 10..20), Some(Suspicion::Repetition { was_inspected: false }));
        assert_eq!(transfer(1, 10..20), Some(Suspicion::Repetition { was_inspected: true }));
        assert_eq!(transfer(1, 50..60), None);
        assert_eq!(transfer(2, 30..40), Some(Suspicion::Caller));
    }
}
