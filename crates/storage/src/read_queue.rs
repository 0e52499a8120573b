//! Runs short reads of a store on threads that may block, without waking one thread for each.
//!
//! Waking a thread costs more than a cached read. While reads are queued, exactly one more thread is on its
//! way, so a burst shares few threads. Up to `max_thread_count` reads wait for the disk at once.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use stripefs_runtime::Runtime;

/// Enough to fill a disk's queue. The allocator keeps partly used pages for each thread, so more cost memory.
pub(crate) const READ_THREAD_COUNT: usize = 48;
/// The listings of one object wait for each other's scan, so in the clients' queue they would take all of its threads.
pub(crate) const LISTING_THREAD_COUNT: usize = 4;

#[derive(Default)]
struct State {
    reads: VecDeque<Box<dyn FnOnce() + Send>>,
    is_thread_starting: bool,
    /// Includes the one that is starting.
    thread_count: usize,
}

pub(crate) struct ReadQueue {
    runtime: Runtime,
    max_thread_count: usize,
    state: Mutex<State>,
}

impl ReadQueue {
    pub fn new(runtime: Runtime, max_thread_count: usize) -> Arc<Self> {
        Arc::new(Self { runtime, max_thread_count, state: Mutex::default() })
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
        if !state.reads.is_empty()
            && state.thread_count < self.max_thread_count
            && !std::mem::replace(&mut state.is_thread_starting, true)
        {
            state.thread_count += 1;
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
        state.thread_count -= 1;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[tokio::test]
    async fn a_burst_of_slow_reads_shares_a_bounded_number_of_threads() {
        let queue = ReadQueue::new(Runtime::from_tokio(tokio::runtime::Handle::current()), READ_THREAD_COUNT);
        let (disk, (sender, receiver)) = (Arc::new(Mutex::new(())), std::sync::mpsc::channel());
        let stall = disk.lock();
        for _ in 0..4 * READ_THREAD_COUNT {
            let (disk, sender) = (disk.clone(), sender.clone());
            queue.submit_read(move || {
                sender.send(format!("{:?}", std::thread::current().id())).unwrap();
                drop(disk.lock());
            });
        }
        let mut threads: BTreeSet<_> = receiver.iter().take(READ_THREAD_COUNT).collect();
        drop((stall, sender));
        threads.extend(receiver);
        assert_eq!(threads.len(), READ_THREAD_COUNT);
    }
}
