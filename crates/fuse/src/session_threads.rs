//! Parks the session threads that the load does not need, and pauses all of them for a handover.
//!
//! The kernel gives each request to the thread that has waited longest, whose core is idle and slow to wake.
//! A single thread shares the caller's core instead, which makes a round trip several times shorter. See
//! `journal/client-caching.md`.

use std::mem;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use stripefs_handover::REQUEST_PAGE_COUNT;

/// The number of consecutive requests from one caller after which the other session threads are parked.
const MIN_CHAIN_LENGTH: u32 = 16;
/// A parked thread notices neither the end of the session, nor that the remaining thread is blocked.
const PARK_TIMEOUT: Duration = Duration::from_millis(100);
/// This many threads read the requests of several callers at any load. Fewer save CPU time, but lower the rate.
const BASE_THREAD_COUNT: usize = 4;
/// A thread copies and encodes about 1.5 GB/s, for which the rest of the write path needs more cores. Each thread
/// also keeps a request buffer of up to 9 MiB in memory.
const CORES_PER_THREAD: usize = 4;
/// The threads' load is averaged over at least this time.
const LOAD_INTERVAL: Duration = Duration::from_millis(2);
/// The kernel's copy of a request can take as long as handling it, and the rest covers bursts.
const THREADS_PER_HANDLER: f64 = 4.0;

pub(crate) fn count_session_threads(core_count: usize) -> usize {
    (core_count / CORES_PER_THREAD).clamp(core_count.clamp(2, BASE_THREAD_COUNT), REQUEST_PAGE_COUNT)
}

#[derive(Default)]
struct State {
    caller: u32,
    chain_length: u32,
    parked_count: usize,
    interval_start: Option<Instant>,
    /// The sum for the requests that have ended since `interval_start`.
    handling_duration: Duration,
    /// The threads that the load of the previous interval has needed.
    needed_count: usize,
    is_paused: bool,
    paused_count: usize,
}

impl State {
    fn record_request(&mut self, start_time: Instant, end_time: Instant) {
        self.handling_duration += end_time - start_time;
        let interval = end_time - *self.interval_start.get_or_insert(start_time);
        if interval >= LOAD_INTERVAL {
            let handler_count = mem::take(&mut self.handling_duration).div_duration_f64(interval);
            self.needed_count = (THREADS_PER_HANDLER * handler_count).ceil() as usize;
            self.interval_start = Some(end_time);
        }
    }

    /// Returns how many of `thread_count` threads should be parked.
    fn count_surplus_threads(&self, thread_count: usize) -> usize {
        let is_chain = self.chain_length >= MIN_CHAIN_LENGTH;
        thread_count.saturating_sub(if is_chain { 1 } else { self.needed_count.max(BASE_THREAD_COUNT) })
    }
}

pub(crate) struct SessionThreads {
    thread_count: usize,
    state: Mutex<State>,
    park_end: Condvar,
    pause_end: Condvar,
}

impl SessionThreads {
    pub(crate) fn new(thread_count: usize) -> Self {
        Self { thread_count, state: Mutex::default(), park_end: Condvar::new(), pause_end: Condvar::new() }
    }

    /// Runs `handle_request` for the thread `caller`, and then parks this session thread if it is not needed.
    pub(crate) fn run_request(&self, caller: u32, handle_request: impl FnOnce()) {
        let mut state = self.state.lock();
        // All threads of other PID namespaces have the ID 0.
        if caller != 0 && caller == state.caller {
            state.chain_length = state.chain_length.saturating_add(1);
        } else {
            (state.caller, state.chain_length) = (caller, 0);
        }
        for _ in state.count_surplus_threads(self.thread_count)..state.parked_count {
            self.park_end.notify_one();
        }
        drop(state);
        let start_time = Instant::now();
        handle_request();
        let (end_time, mut state) = (Instant::now(), self.state.lock());
        state.record_request(start_time, end_time);
        if state.parked_count < state.count_surplus_threads(self.thread_count) {
            state.parked_count += 1;
            self.park_end.wait_for(&mut state, PARK_TIMEOUT);
            state.parked_count -= 1;
        }
        state.paused_count += 1;
        self.pause_end.wait_while(&mut state, |state| state.is_paused);
        state.paused_count -= 1;
    }

    /// While paused, a thread reads no request after its next one.
    pub(crate) fn set_paused(&self, is_paused: bool) {
        self.state.lock().is_paused = is_paused;
        self.park_end.notify_all();
        self.pause_end.notify_all();
    }

    /// Returns the number of threads that are not paused.
    pub(crate) fn count_reading_threads(&self) -> usize {
        self.thread_count - self.state.lock().paused_count
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    #[test]
    fn a_chain_parks_all_threads_but_one_until_another_caller_arrives() {
        let threads = SessionThreads::new(2);
        let get_parked_count = || threads.state.lock().parked_count;
        thread::scope(|scope| {
            let chain = scope.spawn(|| {
                while threads.state.lock().caller != 8 {
                    threads.run_request(7, || {});
                }
            });
            let deadline = std::time::Instant::now() + std::time::Duration::from_secs(60);
            let mut has_parked = false;
            while !has_parked && std::time::Instant::now() < deadline {
                has_parked = get_parked_count() > 0;
                thread::yield_now();
            }
            while !chain.is_finished() {
                threads.run_request(8, || assert!(get_parked_count() <= 1));
            }
            assert!(has_parked, "timeout waiting until a thread parks");
        });
        threads.run_request(0, || {});
        assert_eq!((get_parked_count(), threads.state.lock().chain_length), (0, 0));
    }
}
