//! Leaves a chain of requests from one caller to one session thread, and pauses all threads for a handover.
//!
//! The kernel gives each request to the thread that has waited longest, whose core is idle and slow to wake.
//! A single thread shares the caller's core instead, which makes a round trip several times shorter. See
//! `journal/client-caching.md`.

use std::time::Duration;

use parking_lot::{Condvar, Mutex};

/// The number of consecutive requests from one caller after which the other session threads are parked.
const MIN_CHAIN_LENGTH: u32 = 16;
/// A parked thread notices neither the end of the session, nor that the remaining thread is blocked.
const PARK_TIMEOUT: Duration = Duration::from_millis(100);

#[derive(Default)]
struct State {
    caller: u32,
    chain_length: u32,
    parked_count: usize,
    is_paused: bool,
    paused_count: usize,
}

pub(crate) struct SessionThreads {
    thread_count: usize,
    state: Mutex<State>,
    chain_end: Condvar,
    pause_end: Condvar,
}

impl SessionThreads {
    pub(crate) fn new(thread_count: usize) -> Self {
        Self { thread_count, state: Mutex::default(), chain_end: Condvar::new(), pause_end: Condvar::new() }
    }

    /// Runs `handle_request` for the thread `caller`, and then parks this session thread if it is not needed.
    pub(crate) fn run_request(&self, caller: u32, handle_request: impl FnOnce()) {
        let mut state = self.state.lock();
        // All threads of other PID namespaces have the ID 0.
        if caller != 0 && caller == state.caller {
            state.chain_length = state.chain_length.saturating_add(1);
        } else {
            (state.caller, state.chain_length) = (caller, 0);
            self.chain_end.notify_all();
        }
        drop(state);
        handle_request();
        let mut state = self.state.lock();
        if state.chain_length >= MIN_CHAIN_LENGTH && state.parked_count + 1 < self.thread_count {
            state.parked_count += 1;
            self.chain_end.wait_for(&mut state, PARK_TIMEOUT);
            state.parked_count -= 1;
        }
        state.paused_count += 1;
        self.pause_end.wait_while(&mut state, |state| state.is_paused);
        state.paused_count -= 1;
    }

    /// While paused, a thread reads no request after its next one.
    pub(crate) fn set_paused(&self, is_paused: bool) {
        self.state.lock().is_paused = is_paused;
        self.chain_end.notify_all();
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
