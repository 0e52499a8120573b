//! Runs short reads of a store on threads that may block, without waking one thread for each.
//!
//! Waking a thread costs more than a cached read. While reads are queued, exactly one more thread is on its
//! way, so a burst shares few threads and still no read waits for another one's disk.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use stripefs_runtime::Runtime;

#[derive(Default)]
struct State {
    reads: VecDeque<Box<dyn FnOnce() + Send>>,
    is_thread_starting: bool,
}

pub(crate) struct ReadQueue {
    runtime: Runtime,
    state: Mutex<State>,
}

impl ReadQueue {
    pub fn new(runtime: Runtime) -> Arc<Self> {
        Arc::new(Self { runtime, state: Mutex::default() })
    }

    pub fn submit_read(self: &Arc<Self>, read: impl FnOnce() + Send + 'static) {
        let mut state = self.state.lock();
        state.reads.push_back(Box::new(read));
        self.start_thread_if_needed(state);
    }

    /// Breaks the reference cycles through the reads of a stopped server.
    pub fn drop_reads(&self) {
        let _reads = std::mem::take(&mut self.state.lock().reads);
    }

    fn start_thread_if_needed(self: &Arc<Self>, mut state: MutexGuard<State>) {
        if !state.reads.is_empty() && !std::mem::replace(&mut state.is_thread_starting, true) {
            drop(state);
            let queue = self.clone();
            self.runtime.spawn_blocking(move || queue.run_reads());
        }
    }

    fn run_reads(self: &Arc<Self>) {
        let mut state = self.state.lock();
        state.is_thread_starting = false;
        while let Some(read) = state.reads.pop_front() {
            self.start_thread_if_needed(state);
            read();
            state = self.state.lock();
        }
    }
}
