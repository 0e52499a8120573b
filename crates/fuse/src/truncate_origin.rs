//! Tells a program's `ftruncate` from the kernel's own truncate.
//!
//! After a failed asynchronous write past its cached size, the kernel truncates the file to that size, which
//! would remove what other mounts wrote. The write may never have reached the mount, and the request has the
//! fields of `ftruncate`. So a truncate through a handle needs evidence that a program asked for it: before
//! each such truncate, the kernel probes the file's capabilities from the same thread.

use std::collections::VecDeque;

use parking_lot::Mutex;

use crate::system_call::SystemCall;

/// Bounds the probes that no request follows, as after `getcap`.
const MAX_PROBE_COUNT: usize = 4096;

#[derive(Default)]
struct State {
    probing_threads: VecDeque<u32>,
    may_skip_probe: bool,
}

#[derive(Default)]
pub(crate) struct TruncateOrigin(Mutex<State>);

impl TruncateOrigin {
    pub(crate) fn record_probe(&self, thread_id: u32) {
        let threads = &mut self.0.lock().probing_threads;
        // The ID 0 stands for all threads of other PID namespaces.
        if thread_id == 0 || !threads.contains(&thread_id) {
            threads.truncate(MAX_PROBE_COUNT - 1);
            threads.push_front(thread_id);
        }
    }

    /// Returns whether the thread's current request follows a probe.
    pub(crate) fn take_probe(&self, thread_id: u32) -> bool {
        let threads = &mut self.0.lock().probing_threads;
        threads
            .iter()
            .position(|thread| *thread == thread_id)
            .and_then(|index| threads.remove(index))
            .is_some()
    }

    /// Records `fallocate` or `copy_file_range`. The kernel caches their probe until it applies attributes.
    pub(crate) fn record_cached_probe(&self, thread_id: u32) {
        self.take_probe(thread_id);
        self.0.lock().may_skip_probe = true;
    }

    /// Decides about a truncate without a probe. The kernel's own truncate is to its cached size.
    pub(crate) async fn is_from_program(&self, thread_id: u32, is_to_cached_size: bool) -> bool {
        let may_skip_probe = self.0.lock().may_skip_probe;
        (may_skip_probe && !is_to_cached_size)
            || SystemCall::read(thread_id).await.is_some_and(|call| call.is_ftruncate())
    }
}
