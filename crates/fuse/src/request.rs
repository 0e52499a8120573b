//! Runs each request as a task, and ends it early only for a process that is being killed.

use std::sync::Arc;
use std::time::Duration;

use fuser::{Errno, FileHandle, Request, RequestId};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use stripefs_client::{Client, User};
use tokio::runtime::Handle;
use tokio::sync::SetOnce;
use tokio::time::sleep;

use crate::accounting::{Accounting, RequestClass};
use crate::inspection::Thread;
use crate::kernel_inode::Writer;
use crate::reply::Respond;
use crate::session_threads::SessionThreads;
use crate::task::start_task;

/// The kernel reports only the first signal during a request, so a later fatal one is found by polling.
const SIGNAL_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long the request of a killed process may still take to finish normally.
const KILL_GRACE_PERIOD: Duration = Duration::from_secs(1);
/// The kernel's value for an ID that it cannot map.
const INVALID_ID: u32 = u32::MAX;
/// The kernel's `FUSE_UNIQUE_RESEND`, which marks the ID of a request that an earlier worker has read.
const RESEND_FLAG: u64 = 1 << 63;

/// The thread that waits for a request.
#[derive(Clone)]
pub(crate) struct Caller {
    /// Unique within the mount, and the same if the request is resent.
    pub(crate) request_id: u64,
    pub(crate) uid: u32,
    pub(crate) gid: u32,
    pub(crate) thread_id: u32,
    interrupt: Arc<SetOnce<()>>,
}

impl Caller {
    pub(crate) fn get_thread(&self) -> Thread {
        Thread(self.thread_id)
    }

    pub(crate) fn to_writer(&self, handle: FileHandle) -> Writer {
        Writer::new(self.thread_id, handle.0)
    }

    pub(crate) fn get_user(&self) -> User {
        // Groups decide nothing for root, whether or not it is squashed.
        let supplementary_groups = match self.uid {
            0 => Vec::new(),
            uid => self.get_thread().list_supplementary_groups(uid).unwrap_or_default(),
        };
        User { uid: self.uid, gid: self.gid, supplementary_groups }
    }

    pub(crate) fn is_interrupted(&self) -> bool {
        self.interrupt.initialized()
    }

    /// Returns once the thread has received any signal.
    pub(crate) async fn wait_for_interrupt(&self) {
        self.interrupt.wait().await;
    }

    async fn wait_for_kill(&self) {
        self.wait_for_interrupt().await;
        while self.get_thread().has_fatal_signal() != Some(true) {
            sleep(SIGNAL_POLL_INTERVAL).await;
        }
        sleep(KILL_GRACE_PERIOD).await;
    }
}

pub(crate) struct RequestRunner {
    client: Client,
    accounting: Arc<Accounting>,
    runtime: Handle,
    pub(crate) threads: SessionThreads,
    interrupts: Arc<Mutex<FxHashMap<RequestId, Arc<SetOnce<()>>>>>,
}

impl RequestRunner {
    pub(crate) fn new(client: Client, accounting: Arc<Accounting>, thread_count: usize) -> Self {
        Self {
            client,
            accounting,
            threads: SessionThreads::new(thread_count),
            runtime: Handle::current(),
            interrupts: Arc::default(),
        }
    }

    pub(crate) fn interrupt(&self, id: RequestId) {
        if let Some(interrupt) = self.interrupts.lock().get(&id) {
            // A repeated interrupt changes nothing.
            let _ = interrupt.set(());
        }
    }

    /// Returns the number of requests that have started and have no reply.
    pub(crate) fn count_requests(&self) -> usize {
        self.interrupts.lock().len()
    }

    /// Handles a request that has no caller and does not wait.
    pub(crate) fn run_in_runtime<T>(&self, operation: impl FnOnce() -> T) -> T {
        let _runtime_context = self.runtime.enter();
        operation()
    }

    /// Starts `operation` and sends its result to `reply`. The result is `EINTR` if the caller is killed.
    pub(crate) fn start<R: Respond, F: Future<Output = Result<R::Value, Errno>> + Send + 'static>(
        &self,
        request: &Request,
        class: RequestClass,
        reply: R,
        operation: impl FnOnce(Caller) -> F,
    ) {
        let caller = Caller {
            request_id: request.request_id().0 & !RESEND_FLAG,
            uid: request.uid().unwrap_or(INVALID_ID),
            gid: request.gid().unwrap_or(INVALID_ID),
            thread_id: request.pid(),
            interrupt: Arc::default(),
        };
        let (client, accounting) = (self.client.clone(), self.accounting.clone());
        let start_time = accounting.begin_request(class, caller.thread_id, caller.uid);
        let (id, interrupts) = (request.request_id(), self.interrupts.clone());
        interrupts.lock().insert(id, caller.interrupt.clone());
        let journal = client.open_journal(caller.request_id, id.0 & RESEND_FLAG != 0);
        // Each future that wraps it would otherwise hold and move its own copy.
        let operation = journal.record_call(Box::pin(operation(caller.clone())));
        let task = Box::pin(async move {
            // Once the process is gone, its change must not land on its successor's data.
            let result = client.run_until_cancelled(operation, caller.wait_for_kill()).await;
            tracing::trace!(request = std::any::type_name::<F>(), duration = ?start_time.elapsed());
            reply.respond(result.unwrap_or(Err(Errno::EINTR)));
            // Until now, the kernel could have resent the request.
            drop(journal);
            accounting.end_request(class, start_time);
            interrupts.lock().remove(&id);
        });
        // The first poll checksums a write while it is in this core's cache, and sends it without a thread hop.
        self.threads.run_request(request.pid(), || start_task(&self.runtime, task));
    }
}
