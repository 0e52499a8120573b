//! Hands the requests that wait for a file lock to the next worker, on a kernel that cannot resend them.
//!
//! All other requests end soon, so a worker answers them before it is replaced.

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use stripefs_client::{FileId, LockFamily, LockKind, LockRequest};
use stripefs_handover::{Persistent, RecordKind, Store};

use crate::device::RequestHeader;
use crate::operations::to_fuse_lock_range;
use crate::request::Caller;

const SETLKW_OPCODE: u32 = 33;
/// The kernel's `FUSE_LK_FLOCK`.
const FLOCK_FLAG: u32 = 1;

/// A `SETLKW` request.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct LockWait {
    header: RequestHeader,
    handle: u64,
    owner: u64,
    offsets: (u64, u64),
    is_shared: bool,
    pid: u32,
    is_flock: bool,
}

impl Persistent for LockWait {
    const KIND: RecordKind = RecordKind::LockWait;
}

impl LockWait {
    pub(crate) fn new(caller: &Caller, file: FileId, handle: u64, request: &LockRequest) -> Self {
        let Caller { request_id, uid, gid, thread_id, .. } = *caller;
        Self {
            header: RequestHeader { id: request_id, node: file.0, uid, gid, thread_id },
            handle,
            owner: request.owner,
            offsets: to_fuse_lock_range(&request.range),
            is_shared: request.kind == LockKind::Shared,
            pid: request.pid,
            is_flock: request.family == LockFamily::Flock,
        }
    }

    pub(crate) fn encode_request(&self) -> Vec<u8> {
        let lock_type = if self.is_shared { libc::F_RDLCK } else { libc::F_WRLCK };
        let flags = if self.is_flock { FLOCK_FLAG } else { 0 };
        let arguments = [
            [self.handle, self.owner, self.offsets.0, self.offsets.1].map(u64::to_ne_bytes).as_flattened(),
            [lock_type as u32, self.pid, flags, 0].map(u32::to_ne_bytes).as_flattened(),
        ]
        .concat();
        self.header.encode_request(SETLKW_OPCODE, &arguments)
    }
}

/// The waits by their request's ID.
#[derive(Default)]
pub(crate) struct LockWaits(Mutex<FxHashMap<u64, (LockWait, Caller)>>);

/// Removes a wait whose future is dropped.
struct Registration<'a>(&'a LockWaits, u64);

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
    }
}

impl LockWaits {
    /// Runs `future`, which performs `wait`. It never returns if the wait is handed over meanwhile.
    pub(crate) async fn run_wait<T>(
        &self,
        caller: &Caller,
        wait: LockWait,
        future: impl Future<Output = T>,
    ) -> T {
        self.0.lock().insert(caller.request_id, (wait, caller.clone()));
        let _registration = Registration(self, caller.request_id);
        let result = future.await;
        if self.0.lock().remove(&caller.request_id).is_none() {
            std::future::pending::<()>().await;
        }
        result
    }

    /// Stores the waits and returns true, if they are all of the requests that `count_requests` counts. No new
    /// request may start.
    pub(crate) fn try_hand_over(&self, store: &Store, count_requests: impl FnOnce() -> usize) -> bool {
        let mut waits = self.0.lock();
        // The kernel sends an interrupt only once, so the next worker would not learn of it.
        if waits.len() != count_requests() || waits.values().any(|(_, caller)| caller.is_interrupted()) {
            return false;
        }
        waits.drain().for_each(|(_, (wait, _))| std::mem::forget(store.insert(&wait)));
        true
    }
}
