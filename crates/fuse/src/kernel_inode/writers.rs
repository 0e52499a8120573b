//! Inflates the kernel's size for a file that several threads extend, so that their writes run in parallel.
//!
//! An attribute reply restores the true size, after which the next write inflates it again. A write that has
//! seen the true size stays serialized, even if the size is inflated while it waits for the lock. So when many
//! threads open a file together, the later opens wait briefly for the first write, and the size stays inflated
//! across their attribute replies.

use std::ops::Range;
use std::time::{Duration, Instant};

use fuser::FileHandle;
use tokio::sync::RwLockReadGuard;

use super::{KernelInode, State};

/// The kernel may apply a reply after the store that followed it, so an inflation is repeated.
const INFLATION_INTERVAL: Duration = Duration::from_millis(10);
/// Opens for writing belong to one burst if they come from different threads at most this far apart.
const OPEN_BURST_GAP: Duration = Duration::from_millis(200);
/// How long after the start of a burst its opens wait for the first write.
const FIRST_WRITE_TIMEOUT: Duration = Duration::from_millis(50);
/// Bounds the time for which a burst makes the kernel discard attribute replies.
const MAX_OPEN_BURST_DURATION: Duration = Duration::from_secs(1);

/// Identifies a writer. The thread ID alone is 0 for all threads of other PID namespaces.
pub(crate) type Writer = (FileHandle, u32);

#[derive(Clone, Copy)]
pub(super) struct OpenBurst {
    start_time: Instant,
    last_open_time: Instant,
    last_thread_id: u32,
}

impl State {
    /// Records a write, and returns whether to inflate the size before its reply.
    fn record_write(&mut self, writer: Writer, range: Range<u64>, now: Instant) -> bool {
        // Threads that continue each other's writes share a file position, which serializes them anyway.
        let previous_write = self.last_write.replace((writer, range.end));
        self.has_concurrent_writers |=
            previous_write.is_some_and(|(previous, end)| previous != writer && end != range.start);
        let inflates = range.end > self.size
            && self.can_inflate_for_writers()
            && self.inflation_time.is_none_or(|time| now - time >= INFLATION_INTERVAL);
        if inflates {
            self.inflation_time = Some(now);
        }
        inflates
    }

    fn find_open_burst(&self, now: Instant) -> Option<OpenBurst> {
        self.open_burst.filter(|burst| now - burst.last_open_time < OPEN_BURST_GAP)
    }

    /// Records an open for writing, and returns the time until which it waits for the first write.
    fn record_write_open(&mut self, thread_id: u32, now: Instant) -> Option<Instant> {
        let burst = self.find_open_burst(now).filter(|burst| burst.last_thread_id != thread_id);
        let start_time = burst.map_or(now, |burst| burst.start_time);
        self.open_burst = Some(OpenBurst { start_time, last_open_time: now, last_thread_id: thread_id });
        self.has_concurrent_writers |= burst.is_some();
        (burst.is_some() && self.last_write.is_none() && self.can_inflate_for_writers())
            .then_some(start_time + FIRST_WRITE_TIMEOUT)
    }

    fn can_inflate_for_writers(&self) -> bool {
        self.has_concurrent_writers && self.can_inflate()
    }

    /// Returns whether a pending write permits an inflation that the opens of a burst need.
    pub(super) fn is_in_open_burst(&self) -> bool {
        self.pending_write_count > 0
            && self.can_inflate_for_writers()
            && self
                .find_open_burst(Instant::now())
                .is_some_and(|burst| burst.last_open_time - burst.start_time < MAX_OPEN_BURST_DURATION)
    }
}

/// A direct write that awaits its reply.
pub(crate) struct PendingWrite<'a> {
    inode: &'a KernelInode,
    _gate: RwLockReadGuard<'a, ()>,
}

impl PendingWrite<'_> {
    /// Records that the write has succeeded, with which the kernel raises its size to at least `end`.
    pub(crate) fn complete_write(self, end: u64) {
        let mut state = self.inode.state.lock();
        state.min_size = state.min_size.max(end);
        self.inode.extend_size(&mut state, end);
    }
}

impl Drop for PendingWrite<'_> {
    fn drop(&mut self) {
        self.inode.state.lock().pending_write_count -= 1;
    }
}

impl KernelInode {
    /// Returns whether the kernel may have taken `offset` from its true size, as it does for `RWF_APPEND`.
    pub(crate) fn may_be_append_offset(&self, offset: u64) -> bool {
        let state = self.state.lock();
        // An append holds the kernel's inode lock exclusively.
        state.pending_write_count == 0
            && !(state.is_inflated && state.has_write_since_inflation)
            && (state.min_size..=state.max_size.unwrap_or(u64::MAX)).contains(&offset)
    }

    /// Returns whether concurrent writers rely on an inflated size, which a refresh would end.
    pub(crate) fn is_inflated_for_writers(&self) -> bool {
        let state = self.state.lock();
        state.may_be_inflated && state.has_concurrent_writers && state.last_write.is_some()
    }

    pub(crate) fn has_had_writes(&self) -> bool {
        self.state.lock().last_write.is_some()
    }

    /// Admits a direct write, which must keep the result until it completes.
    pub(crate) async fn begin_write(&self, writer: Writer, range: Range<u64>) -> PendingWrite<'_> {
        let gate = self.write_gate.read().await;
        let mut state = self.state.lock();
        let is_first_write = state.last_write.is_none();
        state.pending_write_count += 1;
        state.readers.end_seek();
        if state.record_write(writer, range, Instant::now()) {
            self.inflate_size(&mut state);
        } else {
            self.inflate_under_inode_lock(&mut state);
        }
        state.has_write_since_inflation = true;
        if is_first_write {
            self.first_write.notify_waiters();
        }
        PendingWrite { inode: self, _gate: gate }
    }

    /// Delays an open for writing that is part of a burst, until the size is inflated.
    pub(crate) async fn prepare_write_open(&self, thread_id: u32) {
        let first_write = self.first_write.notified();
        let deadline = self.state.lock().record_write_open(thread_id, Instant::now());
        if let Some(deadline) = deadline {
            // After the timeout the first write of each thread is serialized.
            let _ = tokio::time::timeout_at(deadline.into(), first_write).await;
        }
        let mut state = self.state.lock();
        if state.pending_write_count > 0 && state.can_inflate_for_writers() {
            self.inflate_size(&mut state);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns which of the `(thread_id, range)` writes inflate the size. They are one interval apart.
    fn list_inflations(mut state: State, writes: [(u32, Range<u64>); 3]) -> [bool; 3] {
        let mut now = Instant::now();
        writes.map(|(thread_id, range)| {
            now += INFLATION_INTERVAL;
            state.record_write((FileHandle(1), thread_id), range, now)
        })
    }

    #[test]
    fn only_later_opens_of_a_burst_wait_for_the_first_write() {
        let (mut state, start) = (State::default(), Instant::now());
        assert_eq!(state.record_write_open(1, start), None);
        assert_eq!(state.record_write_open(1, start), None);
        let now = start + OPEN_BURST_GAP;
        assert_eq!(state.record_write_open(2, now), None);
        assert_eq!(state.record_write_open(3, now + INFLATION_INTERVAL), Some(now + FIRST_WRITE_TIMEOUT));
        assert!(state.record_write((FileHandle(1), 2), 0..10, now), "the first write inflates the size");
        assert_eq!(state.record_write_open(4, now + INFLATION_INTERVAL), None);
    }

    #[test]
    fn inflation_is_confined_to_concurrent_extending_writers() {
        let strided = || [(1, 0..10), (2, 20..30), (2, 40..50)];
        assert_eq!(list_inflations(State::default(), strided()), [false, true, true]);
        assert_eq!(list_inflations(State::default(), [(1, 0..10), (1, 20..30), (1, 40..50)]), [false; 3]);
        assert_eq!(list_inflations(State::default(), [(1, 0..10), (2, 10..20), (3, 20..30)]), [false; 3]);
        assert_eq!(list_inflations(State { size: 50, ..State::default() }, strided()), [false; 3]);
        assert_eq!(
            list_inflations(State { append_handle_count: 1, ..State::default() }, strided()),
            [false; 3]
        );
        assert_eq!(
            list_inflations(State { uses_page_cache: true, ..State::default() }, strided()),
            [false; 3]
        );
    }
}
