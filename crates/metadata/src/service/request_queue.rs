//! Decides when a request starts, so that heartbeats and renewals never wait behind a backlog of other requests.
//!
//! It bounds the work that is ready to run: the requests that wait for a thread, and the reads on the blocking pool.
//! A request that waits for a quorum, a recall or a lock does not count, so no request can block the one it waits for.

use std::hash::BuildHasher;
use std::net::SocketAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashSet};
use stripefs_flow::{Class, Credit, CreditPool, Flow, Window};
use stripefs_layout::BootTime;
use stripefs_protocol::metadata::*;
use stripefs_protocol::timing::{MAX_LEADER_QUEUE_TIME, SESSION_POLL_INTERVAL};
use stripefs_rpc::Peer;
use stripefs_runtime::Runtime;

/// Exceeds the size of the small requests that a pool lets pass its queue.
const WORK_COST: u64 = 1 << 20;
/// Keeps all threads busy, and takes them a few milliseconds.
const MAX_READY_COUNT: u64 = 64;

/// Returns whether the delay of `request` would pass for a failure, or end a lease.
fn is_urgent(request: &MetadataRequest) -> bool {
    use SessionRequest as Session;
    matches!(
        request,
        MetadataRequest::Server(_)
            | MetadataRequest::Version(_)
            | MetadataRequest::Relay(_)
            | MetadataRequest::Deadline(DeadlineRequest::ExtendAttempt(_))
            | MetadataRequest::Lease(LeaseRequest::RenewLeases(_))
            | MetadataRequest::Session(
                Session::PollSession(_)
                    | Session::WakePoll(_)
                    | Session::AcknowledgePageRecalls(_)
                    | Session::RenewSession(_)
                    | Session::CheckLeader(_)
                    | Session::WaitForLeadership(_)
            )
    )
}

pub(super) enum Admission {
    Ready(Credit),
    /// It has passed a backlog.
    Urgent(Credit),
    Queued(Flow),
}

/// Counts the connections whose requests have waited, in intervals that each client's poll can report.
#[derive(Default)]
struct WaitingClients {
    start_time: BootTime,
    addresses: FxHashSet<SocketAddr>,
    previous_count: usize,
}

impl WaitingClients {
    fn advance_interval(&mut self, now: BootTime) {
        let elapsed = now - self.start_time;
        if elapsed >= SESSION_POLL_INTERVAL {
            let count = std::mem::take(&mut self.addresses).len();
            (self.start_time, self.previous_count) =
                (now, if elapsed < 2 * SESSION_POLL_INTERVAL { count } else { 0 });
        }
    }
}

#[derive(Clone)]
pub(super) struct RequestQueue {
    runtime: Runtime,
    waiting_clients: Arc<Mutex<WaitingClients>>,
    credits: Arc<CreditPool>,
}

impl RequestQueue {
    pub fn new(runtime: Runtime) -> Self {
        let credits = CreditPool::new(runtime.clone(), Window::with_fixed_size(MAX_READY_COUNT * WORK_COST));
        Self { runtime, waiting_clients: Arc::default(), credits }
    }

    /// Precedes the spawn of the request's task, because the wait for a thread is the work that counts.
    pub fn admit_request(&self, peer: &Peer, request: &MetadataRequest) -> Admission {
        match self.credits.try_acquire_credit(Class::Application, WORK_COST) {
            Some(credit) => Admission::Ready(credit),
            None if is_urgent(request) => Admission::Urgent(self.add_work()),
            None => Admission::Queued(Flow::for_client(FxBuildHasher.hash_one(peer.address), 0)),
        }
    }

    /// The connections take turns.
    pub async fn wait_for_credit(&self, admission: Admission) -> Result<Credit, MetadataError> {
        match admission {
            Admission::Ready(credit) | Admission::Urgent(credit) => Ok(credit),
            Admission::Queued(flow) => {
                let credit = self.credits.acquire_credit(flow, WORK_COST);
                self.runtime
                    .run_with_timeout(MAX_LEADER_QUEUE_TIME, credit)
                    .await
                    .map_err(|_| MetadataError::Unavailable(OVERLOAD_REASON.into()))
            }
        }
    }

    pub fn record_wait(&self, peer: &Peer) {
        let mut clients = self.waiting_clients.lock();
        clients.advance_interval(self.runtime.get_boot_time());
        clients.addresses.insert(peer.address);
    }

    pub fn count_waiting_clients(&self) -> u32 {
        let mut clients = self.waiting_clients.lock();
        clients.advance_interval(self.runtime.get_boot_time());
        clients.addresses.len().max(clients.previous_count) as u32
    }

    /// Counts work of a request that has started, until the result is dropped.
    pub fn add_work(&self) -> Credit {
        self.credits.force_credit(Class::Application, WORK_COST)
    }
}
