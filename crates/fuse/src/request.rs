//! Runs each request as a task, and ends it early only for a process that is being killed.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::Duration;

use fuser::{Errno, FileHandle, INodeNo, LockOwner, Request, RequestId};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use stripefs_client::{Client, User};
use tokio::runtime::Handle;
use tokio::sync::SetOnce;
use tokio::time::{sleep, timeout};

use crate::accounting::{Accounting, RequestClass};
use crate::convert::to_file_id;
use crate::inspection::{Direction, Origin, Thread, Transfer};
use crate::kernel_inode::{Call, Writer};
use crate::reply::Respond;
use crate::session_threads::SessionThreads;
use crate::task::start_task;

/// The kernel reports only the first signal during a request, so a later fatal one is found by polling.
const SIGNAL_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Every slow read and write polls, so this is longer.
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// How long the request of a killed process may still take to finish normally.
const KILL_GRACE_PERIOD: Duration = Duration::from_secs(1);
/// The kernel's value for an ID that it cannot map.
const INVALID_ID: u32 = u32::MAX;
/// The kernel's `FUSE_UNIQUE_RESEND`, which marks the ID of a request that an earlier worker has read.
const RESEND_FLAG: u64 = 1 << 63;

/// A request that has no reply yet.
#[derive(Default)]
struct RunningRequest {
    interrupt: SetOnce<()>,
    /// The main thread of the caller's process. An asynchronous request can outlive the calling thread.
    process: OnceLock<Thread>,
    defers_cancellation: AtomicBool,
    /// The file, the descriptor table and the thread of a direct write.
    write: OnceLock<(INodeNo, LockOwner, Thread)>,
    /// See [`Caller::drop_after_reply`].
    held_values: Mutex<Vec<Box<dyn Send>>>,
    reply: SetOnce<()>,
}

/// The thread that waits for a request.
#[derive(Clone)]
pub(crate) struct Caller {
    /// Unique within the mount, and the same if the request is resent.
    pub(crate) request_id: u64,
    pub(crate) uid: u32,
    pub(crate) gid: u32,
    pub(crate) thread_id: u32,
    /// An earlier worker has read the request, and may have performed it.
    pub(crate) is_resent: bool,
    request: Arc<RunningRequest>,
}

impl Caller {
    pub(crate) fn get_thread(&self) -> Thread {
        Thread(self.thread_id)
    }

    pub(crate) fn to_call(&self) -> Call {
        Call { request_id: self.request_id, thread_id: self.thread_id }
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

    /// Keeps `value` until the reply, after which the kernel cannot resend the request.
    pub(crate) fn drop_after_reply(&self, value: impl Send + 'static) {
        self.request.held_values.lock().push(Box::new(value));
    }

    pub(crate) fn is_interrupted(&self) -> bool {
        self.request.interrupt.initialized()
    }

    /// Returns once the thread has received any signal.
    pub(crate) async fn wait_for_interrupt(&self) {
        self.request.interrupt.wait().await;
    }

    pub(crate) fn set_process(&self, main_thread: Thread) {
        self.request.process.get_or_init(|| main_thread);
    }

    /// Returns whether this is a direct write whose process is gone, so that a successor may be running. An exit
    /// sends no `FLUSH` for a file that only an `io_uring` instance has open.
    pub(crate) fn is_orphaned_write(&self) -> bool {
        self.request.write.get().is_some()
            && self.request.process.get().is_some_and(|process| process.is_reaped())
    }

    /// Runs `future` to its end, even if the caller is killed.
    pub(crate) async fn run_without_cancellation<T>(&self, future: impl Future<Output = T>) -> T {
        self.request.defers_cancellation.store(true, Ordering::Relaxed);
        let result = future.await;
        self.request.defers_cancellation.store(false, Ordering::Relaxed);
        result
    }

    fn has_fatal_signal(&self) -> bool {
        self.get_thread().has_fatal_signal() == Some(true)
    }

    /// Returns whether no thread can collect the result of an asynchronous request, or `None` if that is unknown.
    fn is_process_exiting(&self) -> Option<bool> {
        if self.request.process.get().is_none() {
            self.set_process(self.get_thread().find_main_thread()?);
        }
        Some(self.has_fatal_signal() || self.request.process.get()?.is_process_exiting())
    }

    /// Returns `None` if the caller is killed, once nothing that `operation` has sent can take effect any more.
    async fn run_until_killed<T>(
        &self,
        client: &Client,
        class: RequestClass,
        operation: impl Future<Output = T>,
    ) -> Option<T> {
        let is_orphaned = &AtomicBool::new(false);
        let operation = async move {
            let mut operation = pin!(operation);
            // Each poll can send another attempt.
            poll_fn(|context| {
                is_orphaned.store(self.is_orphaned_write(), Ordering::Relaxed);
                if is_orphaned.load(Ordering::Relaxed) {
                    Poll::Pending
                } else {
                    operation.as_mut().poll(context)
                }
            })
            .await
        };
        let mut kill = pin!(self.wait_for_kill(class));
        let cancellation = poll_fn(|context| {
            if is_orphaned.load(Ordering::Relaxed) { Poll::Ready(()) } else { kill.as_mut().poll(context) }
        });
        client.run_until_cancelled(operation, cancellation).await
    }

    /// The kernel sends no interrupt for an asynchronous read or write, and its process can exit without it.
    /// It must follow the first poll of the operation.
    async fn wait_for_kill(&self, class: RequestClass) {
        // A write-back names the thread that has flushed the pages, and must outlive it.
        let may_be_asynchronous = (matches!(class, RequestClass::Read) || self.request.write.get().is_some())
            && self.thread_id != 0;
        if may_be_asynchronous {
            _ = timeout(EXIT_POLL_INTERVAL, self.wait_for_interrupt()).await;
        } else {
            self.wait_for_interrupt().await;
        }
        let is_killed = || {
            if may_be_asynchronous {
                self.is_process_exiting() == Some(true)
            } else {
                self.has_fatal_signal()
            }
        };
        loop {
            if is_killed() {
                sleep(KILL_GRACE_PERIOD).await;
                // A thread that does not wait for the reply may have consumed the signal with `sigwait`.
                if is_killed() && !self.request.defers_cancellation.load(Ordering::Relaxed) {
                    return;
                }
            }
            sleep(if self.is_interrupted() { SIGNAL_POLL_INTERVAL } else { EXIT_POLL_INTERVAL }).await;
        }
    }
}

/// Omits the `writes` of other processes than that of `caller`, and those whose thread waits for them in a plain call.
async fn select_asynchronous_writes(
    caller: &Caller,
    node: INodeNo,
    writes: Vec<Arc<RunningRequest>>,
) -> Vec<Arc<RunningRequest>> {
    let (process, mut writes_by_thread) =
        (caller.get_thread().find_main_thread(), FxHashMap::<u32, Vec<_>>::default());
    for request in writes {
        let Some(&(_, _, thread)) = request.write.get() else { continue };
        let writer = request.process.get().copied().or_else(|| thread.find_main_thread());
        if writer.zip(process).is_none_or(|(writer, process)| writer.0 == process.0) {
            writes_by_thread.entry(thread.0).or_default().push(request);
        }
    }
    let transfer = Transfer {
        file: to_file_id(node),
        direction: Direction::Write,
        offset: 0,
        length: 0,
        is_at_old_position: false,
    };
    let mut selected_writes = Vec::new();
    for (thread_id, requests) in writes_by_thread {
        if requests.len() > 1
            || !matches!(Thread(thread_id).find_origin(transfer).await, Some(Origin::Call { .. }))
        {
            selected_writes.extend(requests);
        }
    }
    selected_writes
}

pub(crate) struct RequestRunner {
    client: Client,
    accounting: Arc<Accounting>,
    runtime: Handle,
    pub(crate) threads: SessionThreads,
    requests: Arc<Mutex<FxHashMap<RequestId, Arc<RunningRequest>>>>,
    /// The highest ID of a request that has waited for the running writes.
    last_barrier_id: AtomicU64,
}

impl RequestRunner {
    pub(crate) fn new(client: Client, accounting: Arc<Accounting>, thread_count: usize) -> Self {
        Self {
            client,
            accounting,
            threads: SessionThreads::new(thread_count),
            runtime: Handle::current(),
            requests: Arc::default(),
            last_barrier_id: AtomicU64::new(0),
        }
    }

    pub(crate) fn interrupt(&self, id: RequestId) {
        if let Some(request) = self.requests.lock().get(&id) {
            // A repeated interrupt changes nothing.
            let _ = request.interrupt.set(());
        }
    }

    /// Returns the number of requests that have started and have no reply.
    pub(crate) fn count_requests(&self) -> usize {
        self.requests.lock().len()
    }

    /// Makes [`Self::wait_for_writes`] wait for the direct write of `caller`. It fails if the `close` of an exiting
    /// process has overtaken the write on another session thread.
    pub(crate) fn register_write(
        &self,
        caller: &Caller,
        node: INodeNo,
        owner: LockOwner,
    ) -> Result<(), Errno> {
        let requests = self.requests.lock();
        caller.request.write.get_or_init(|| (node, owner, caller.get_thread()));
        let is_overtaken = caller.request_id < self.last_barrier_id.load(Ordering::SeqCst);
        drop(requests);
        if is_overtaken && caller.is_process_exiting() == Some(true) { Err(Errno::EINTR) } else { Ok(()) }
    }

    /// Returns once the running direct writes to `node` have taken effect or never can: those of `owner`, or
    /// else the asynchronous ones of the caller's process. An exiting `owner` waits for its writes to all files,
    /// because `node` may be their lock file, or the only file for which it has a descriptor.
    /// The kernel lets a process release its locks and exit while its asynchronous writes are running.
    pub(crate) async fn wait_for_writes(&self, caller: &Caller, node: INodeNo, owner: Option<LockOwner>) {
        self.last_barrier_id.fetch_max(caller.request_id, Ordering::SeqCst);
        let is_selected = |request: &&Arc<RunningRequest>| {
            request.write.get().is_some_and(|write| owner.map_or(write.0 == node, |owner| write.1 == owner))
        };
        let mut writes = Vec::from_iter(self.requests.lock().values().filter(is_selected).cloned());
        let has_node =
            |request: &Arc<RunningRequest>| request.write.get().is_some_and(|write| write.0 == node);
        if !writes.iter().all(has_node) && caller.is_process_exiting() != Some(true) {
            writes.retain(has_node);
        }
        if owner.is_none() && !writes.is_empty() {
            writes = Box::pin(select_asynchronous_writes(caller, node, writes)).await;
        }
        for write in writes {
            write.reply.wait().await;
        }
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
            is_resent: request.request_id().0 & RESEND_FLAG != 0,
            request: Arc::default(),
        };
        let (client, accounting) = (self.client.clone(), self.accounting.clone());
        let (start_time, account) = accounting.begin_request(class, caller.thread_id, caller.uid);
        let (id, requests) = (request.request_id(), self.requests.clone());
        requests.lock().insert(id, caller.request.clone());
        let journal = client.open_journal(caller.request_id, caller.is_resent);
        // Each future that wraps it would otherwise hold and move its own copy.
        let operation = journal.record_call(Box::pin(operation(caller.clone())));
        let task = Box::pin(async move {
            // Once the process is gone, its change must not land on its successor's data.
            let call = caller.run_until_killed(&client, class, operation);
            // The wait for another program's lock is no stall. The library traces the other calls on locks.
            let result = match class {
                RequestClass::Lock => call.await,
                _ => client.trace_call(std::any::type_name::<F>(), call).await,
            };
            tracing::trace!(request = std::any::type_name::<F>(), duration = ?start_time.elapsed());
            reply.respond(result.unwrap_or(Err(Errno::EINTR)));
            // Until now, the kernel could have resent the request.
            drop(journal);
            caller.request.held_values.lock().clear();
            accounting.end_request(class, start_time, account);
            requests.lock().remove(&id);
            _ = caller.request.reply.set(());
        });
        // The first poll checksums a write while it is in this core's cache, and sends it without a thread hop.
        self.threads.run_request(request.pid(), || start_task(&self.runtime, task));
    }
}
