//! Recognizes `io_uring` reads and writes at the file position (the offset -1), which `ring_position` advances.
//!
//! Such a request equals one with an explicit offset, and only the caller's submission entry tells them apart.

use std::ops::Range;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use fuser::Errno;
use parking_lot::Mutex;
use stripefs_client::FileId;

use super::{FileSystem, Result};
use crate::handles::OpenFile;
use crate::inspection::{
    AsynchronousInterfaces, Direction, Origin, RingEntry, Thread, Transfer, are_rings_enabled,
};
use crate::request::Caller;
use crate::ring_entries::AmbiguousEntries;
use crate::ring_position::Advance;

const LOG_INTERVAL: Duration = Duration::from_secs(10);
/// Bounds the threads that a handle remembers.
const MAX_THREAD_COUNT: usize = 256;

pub(super) static IS_BUFFERED_IO_SYNCHRONOUS: LazyLock<bool> = LazyLock::new(|| {
    std::fs::read_to_string("/proc/sys/kernel/osrelease")
        .is_ok_and(|release| is_buffered_io_synchronous(&release))
});

/// Returns whether the kernel `release` is known to run an asynchronous call without `O_DIRECT` like a plain one, which
/// also advances the position. Red Hat backports FUSE changes to its kernels, so their numbers prove nothing.
fn is_buffered_io_synchronous(release: &str) -> bool {
    let mut numbers = release.split(['.', '-']).map(str::parse::<u32>);
    matches!((numbers.next(), numbers.next()), (Some(Ok(6)), Some(Ok(1..=12)))) && !release.contains(".el")
}

#[derive(Default)]
struct State {
    /// The latest consecutive reads and writes.
    run: Range<u64>,
    /// The end of the last request of `run` whose origin is known.
    inspected_end: u64,
    /// The ID of each recent caller, and the main thread of its process.
    threads: Vec<(u32, Option<Thread>)>,
    /// Inspecting each of those would scan the caller's descriptors.
    has_asynchronous_requests: bool,
    /// The descriptor that the latest `io_uring` entry has named.
    ring_descriptor: Option<i32>,
    has_used_position: bool,
    /// An `io_uring` request or entry has had an explicit offset.
    has_used_explicit_offsets: bool,
    /// The offset of an `io_uring` request whose entry was unreadable. If that had the offset -1, the position
    /// should no longer be here.
    unverified_position: Option<u64>,
    /// The same for the latest write that more likely had an explicit offset.
    assumed_offset: Option<u64>,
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

/// How a request has got its offset.
#[derive(Clone, Copy, PartialEq, Eq)]
enum OffsetSource {
    Explicit,
    /// The file position, which the kernel advances.
    Position,
    /// The file position, which the mount must advance.
    RingPosition(RingEntry),
    /// An `io_uring` entry whose slot was reused, or whose ring has no descriptor.
    UnreadableEntry,
    /// Linux AIO, or an unreadable entry of the same process.
    AioOrUnreadableEntry,
    UninspectableCaller,
}

impl State {
    /// Returns whether an unreadable entry is taken to have an explicit offset, like all readable ones.
    fn has_only_explicit_offsets(&self) -> bool {
        self.has_used_explicit_offsets && !self.has_used_position
    }
}

impl TransferHistory {
    /// With `O_DIRECT`, `io_uring` sends a write from the submitting thread, between that thread's plain calls.
    fn find_suspicion(&self, thread: Thread, offset: u64, is_direct_write: bool) -> Option<Suspicion> {
        let state = self.0.lock();
        let is_new_thread = state.threads.iter().all(|(id, _)| *id != thread.0);
        if state.run.contains(&offset) {
            return Some(Suspicion::Repetition { was_inspected: offset < state.inspected_end });
        }
        let is_unverified = state.unverified_position.is_some() && !state.has_used_explicit_offsets
            || state.assumed_offset == Some(offset)
            || is_direct_write && !state.has_asynchronous_requests;
        let (is_suspect, descriptor) =
            (is_new_thread || state.has_used_position || is_unverified, state.ring_descriptor);
        drop(state);
        (is_suspect || descriptor.is_some_and(|descriptor| thread.find_position(descriptor) == Some(offset)))
            .then_some(Suspicion::Caller)
    }

    /// Returns the main thread of the process of `thread`.
    fn find_main_thread(&self, thread: Thread) -> Option<Thread> {
        let known_thread = self.0.lock().threads.iter().find(|(id, _)| *id == thread.0).copied();
        match known_thread {
            // Another process has got the thread's ID.
            Some((_, Some(main_thread))) if main_thread.is_reaped() && !thread.is_reaped() => {
                self.0.lock().threads.retain(|(id, _)| *id != thread.0);
                thread.find_main_thread()
            }
            Some((_, main_thread)) => main_thread,
            None => thread.find_main_thread(),
        }
    }

    /// Must follow the inspection, so that the thread's concurrent requests are inspected too.
    fn record_thread(&self, thread: Thread, main_thread: Option<Thread>) {
        let mut state = self.0.lock();
        if state.threads.iter().all(|(id, _)| *id != thread.0) {
            state.threads.truncate(MAX_THREAD_COUNT - 1);
            state.threads.insert(0, (thread.0, main_thread));
        }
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

    async fn find_offset_source(&self, caller: &Caller, transfer: Transfer) -> OffsetSource {
        let thread = caller.get_thread();
        let mut unreadable_source = OffsetSource::UnreadableEntry;
        let (rings, is_ring_call) = match thread.find_origin(transfer).await {
            Some(Origin::Call { uses_position: true }) => return OffsetSource::Position,
            Some(Origin::Call { uses_position: false }) => return OffsetSource::Explicit,
            Some(Origin::Unidentified { rings, is_ring_call }) => (rings, is_ring_call),
            None if thread.has_exited() => (None, false),
            None => return OffsetSource::UninspectableCaller,
        };
        self.transfers.0.lock().has_asynchronous_requests |= is_ring_call;
        if let Some(rings) = rings {
            let is_from_ring = |entry: &RingEntry| {
                let needs_worker = || {
                    transfer.direction == Direction::Write
                        && entry.descriptor.and_then(|descriptor| thread.is_buffered(descriptor))
                            == Some(true)
                };
                (is_ring_call || needs_worker()).then_some(is_ring_call)
            };
            let selection = self.position.matched_entries.lock().select_entry(
                &rings.entries,
                transfer,
                caller.request_id,
                is_from_ring,
            );
            self.transfers.0.lock().has_used_explicit_offsets |= rings.has_explicit_offsets;
            match selection {
                Ok(Some(entry)) => {
                    let mut state = self.transfers.0.lock();
                    state.has_asynchronous_requests = true;
                    state.ring_descriptor = entry.descriptor;
                    state.has_used_position |= entry.uses_position;
                    return if entry.uses_position {
                        OffsetSource::RingPosition(entry)
                    } else {
                        OffsetSource::Explicit
                    };
                }
                Ok(None) if !is_ring_call => {
                    let interfaces = thread.find_interfaces().await.unwrap_or(AsynchronousInterfaces {
                        has_ring: true,
                        has_ring_without_descriptor: true,
                        has_aio_context: false,
                    });
                    if interfaces.has_aio_context {
                        self.transfers.0.lock().has_asynchronous_requests = true;
                        unreadable_source = OffsetSource::AioOrUnreadableEntry;
                    }
                    if !interfaces.has_ring {
                        return OffsetSource::Explicit;
                    }
                    if let Some(uses_position) = thread.find_position_use(transfer).await {
                        return if uses_position { OffsetSource::Position } else { OffsetSource::Explicit };
                    } else if rings.is_complete && !interfaces.has_ring_without_descriptor {
                        return OffsetSource::Explicit;
                    }
                }
                Ok(None) => {}
                Err(AmbiguousEntries) => return OffsetSource::UnreadableEntry,
            }
        }
        if thread.is_explicit_offset(transfer).await {
            self.transfers.0.lock().has_used_explicit_offsets |= is_ring_call;
            OffsetSource::Explicit
        } else if thread.has_exited() && !self.transfers.0.lock().has_used_position {
            // Linux AIO outlives its thread, whereas an exit cancels what `io_uring` has not started.
            OffsetSource::Explicit
        } else {
            unreadable_source
        }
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
        if self.options.allows_uninspectable_callers
            || caller.get_thread().is_inspectable()
            || !are_rings_enabled()
        {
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

    /// Returns the errno of a direct read or write that has failed with `EAGAIN`. `io_uring` would repeat it without
    /// limit, although an append that has timed out may be stored.
    pub(crate) async fn choose_timeout_errno(&self, caller: &Caller, file: FileId) -> Errno {
        if self.options.is_soft && Box::pin(caller.get_thread().may_use_ring(file)).await {
            Errno::ETIMEDOUT
        } else {
            Errno::EAGAIN
        }
    }

    pub(super) async fn locate_transfer(
        &self,
        caller: &Caller,
        open_file: &OpenFile,
        transfer: Transfer,
        is_direct: bool,
    ) -> Result<Location> {
        let thread = caller.get_thread();
        let mut location = Location { offset: transfer.offset, is_inspected: false, advance: None };
        let main_thread = open_file.transfers.find_main_thread(thread);
        let needs_inspection = match (is_direct, transfer.direction) {
            _ if open_file.is_executed => false,
            (false, _) => !*IS_BUFFERED_IO_SYNCHRONOUS,
            // A local file system advances the position after an extending write, but not after a read.
            (true, Direction::Write) => true,
            (true, Direction::Read) => open_file.transfers.0.lock().has_used_position,
        };
        let suspicion = if needs_inspection {
            let is_direct_write = is_direct && transfer.direction == Direction::Write;
            open_file.transfers.find_suspicion(thread, transfer.offset, is_direct_write)
        } else {
            open_file.transfers.record_thread(thread, main_thread);
            None
        };
        // Only an asynchronous request can outlive its process, and the check costs a system call in each poll.
        if let Some(main_thread) = main_thread.filter(|_| is_direct || !*IS_BUFFERED_IO_SYNCHRONOUS) {
            caller.set_process(main_thread);
        }
        if caller.is_orphaned_write() {
            return Err(Errno::EINTR);
        }
        let Some(suspicion) = suspicion else { return Ok(location) };
        let source = Box::pin(open_file.find_offset_source(caller, transfer)).await;
        open_file.transfers.record_thread(thread, main_thread);
        location.is_inspected =
            !matches!(source, OffsetSource::UnreadableEntry | OffsetSource::UninspectableCaller);
        let (has_used_position, has_only_explicit_offsets, is_unverified, is_assumed) = {
            let mut state = open_file.transfers.0.lock();
            let is_write = transfer.direction == Direction::Write;
            let is_assumed = is_write && state.assumed_offset == Some(transfer.offset);
            if matches!(source, OffsetSource::UnreadableEntry | OffsetSource::AioOrUnreadableEntry)
                && is_write
                && !self.options.allows_uninspectable_callers
            {
                state.assumed_offset = Some(transfer.offset);
            }
            (
                state.has_used_position,
                state.has_only_explicit_offsets(),
                state.unverified_position == Some(transfer.offset),
                is_assumed,
            )
        };
        let repeats_uninspected_bytes = suspicion == Suspicion::Repetition { was_inspected: false };
        let reason = match source {
            OffsetSource::Explicit | OffsetSource::AioOrUnreadableEntry => return Ok(location),
            OffsetSource::Position if open_file.position.lacks_advance(transfer.offset) => {
                "the worker was replaced before it had advanced the position"
            }
            OffsetSource::UninspectableCaller => {
                // Its next request must be refused too.
                open_file.transfers.0.lock().has_used_position = !self.options.allows_uninspectable_callers;
                return self.check_caller(caller).map(|()| location);
            }
            OffsetSource::UnreadableEntry
                if self.options.allows_uninspectable_callers || has_only_explicit_offsets =>
            {
                return Ok(location);
            }
            _ if is_assumed || is_unverified && !has_only_explicit_offsets => {
                "an unreadable entry may have used this position before"
            }
            OffsetSource::Position => return Ok(location),
            OffsetSource::UnreadableEntry if has_used_position || repeats_uninspected_bytes => {
                "its entry cannot be identified"
            }
            OffsetSource::UnreadableEntry => {
                open_file.transfers.0.lock().unverified_position = Some(transfer.offset);
                return Ok(location);
            }
            OffsetSource::RingPosition(_) if repeats_uninspected_bytes => {
                "the position may not have advanced"
            }
            OffsetSource::RingPosition(entry) => {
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
    pub(super) fn is_due(&self) -> bool {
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
    fn only_known_kernels_are_trusted_with_the_position() {
        for release in ["6.1.0-50-amd64\n", "6.8.0-31-generic\n", "6.12.117+deb13-amd64\n"] {
            assert!(is_buffered_io_synchronous(release), "{release}");
        }
        for release in ["6.13.0\n", "7.3-amd64\n", "6.12.0-55.el10.x86_64\n", "5.14.0\n", ""] {
            assert!(!is_buffered_io_synchronous(release), "{release}");
        }
    }

    #[test]
    fn reused_thread_id_belongs_to_its_new_process() {
        let (history, thread) = (TransferHistory::default(), Thread(std::process::id()));
        // No process has an ID above 2^22.
        history.record_thread(thread, Some(Thread(1 << 23)));
        assert_eq!(history.find_main_thread(thread).unwrap().0, thread.0);
    }

    #[test]
    fn new_threads_and_repetitions_are_inspected() {
        let history = TransferHistory::default();
        let transfer = |thread_id, range: Range<u64>| {
            let suspicion = history.find_suspicion(Thread(thread_id), range.start, false);
            history.record_thread(Thread(thread_id), None);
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
