//! Limits the file data that a node has sent to storage servers without an answer.
//!
//! The excess waits here, where it has no deadline and costs no server any memory. So a write that is sent arrives and is
//! served well within its lifetime, however slow the link or the server is.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use stripefs_layout::MIB;
use stripefs_runtime::Runtime;

use crate::{Credit, CreditPool, Flow, PoolUsage, Window};

const SERVER_WINDOW: Window =
    Window { size: 8 * MIB, min_size: MIB, max_size: 256 * MIB, target_latency: Duration::from_millis(500) };
/// Limits a node whose own link is too slow for the smallest windows of all its servers. With twice their latency, it
/// leaves credit for the others while one server stalls.
const TOTAL_WINDOW: Window = Window {
    size: 32 * MIB,
    min_size: 4 * MIB,
    max_size: 4096 * MIB,
    target_latency: Duration::from_secs(1),
};

struct Server {
    pool: Arc<CreditPool>,
    /// Of each file that has a request waiting or in flight.
    request_counts: Mutex<FxHashMap<u64, usize>>,
}

struct CountedRequest {
    server: Arc<Server>,
    file: u64,
}

impl Drop for CountedRequest {
    fn drop(&mut self) {
        let mut counts = self.server.request_counts.lock();
        if *counts.entry(self.file).and_modify(|count| *count -= 1).or_default() == 0 {
            counts.remove(&self.file);
        }
    }
}

pub struct SendCredits {
    runtime: Runtime,
    servers: Mutex<FxHashMap<SocketAddr, Arc<Server>>>,
    total: Arc<CreditPool>,
    resent_bytes: AtomicU64,
    hedge_count: AtomicU64,
}

pub struct SendCredit {
    credits: [Credit; 2],
    _request: CountedRequest,
}

impl SendCredit {
    /// See [`Credit::complete_request`].
    pub fn complete_request(self) {
        self.credits.into_iter().for_each(Credit::complete_request);
    }
}

impl SendCredits {
    pub fn new(runtime: Runtime) -> Self {
        let total = CreditPool::new(runtime.clone(), TOTAL_WINDOW);
        Self {
            runtime,
            servers: Mutex::default(),
            total,
            resent_bytes: AtomicU64::new(0),
            hedge_count: AtomicU64::new(0),
        }
    }

    pub async fn acquire_credit(&self, address: SocketAddr, flow: Flow, size: u64) -> SendCredit {
        let create_server = || {
            Arc::new(Server {
                pool: CreditPool::new(self.runtime.clone(), SERVER_WINDOW),
                request_counts: Mutex::default(),
            })
        };
        let server = self.servers.lock().entry(address).or_insert_with(create_server).clone();
        let is_only_request =
            *server.request_counts.lock().entry(flow.file).and_modify(|count| *count += 1).or_insert(1) == 1;
        let request = CountedRequest { server, file: flow.file };
        // The window may be held by other files' writes, which wait for a slow member of their write sets.
        let reserve = is_only_request.then(|| request.server.pool.try_acquire_reserve(flow.class, size));
        let credit = match reserve.flatten() {
            Some(credit) => credit,
            None => request.server.pool.acquire_credit(flow, size).await,
        };
        SendCredit { credits: [credit, self.total.acquire_credit(flow, size).await], _request: request }
    }

    /// Admits a whole coded write. It needs no server's credit, because it then chooses the least loaded ones.
    pub async fn acquire_codeword_credit(&self, flow: Flow, size: u64) -> Credit {
        self.total.acquire_credit(flow, size).await
    }

    /// For a coded write that a new generation has refused. It has waited for credit once, before all that wait now.
    pub fn force_codeword_credit(&self, flow: Flow, size: u64) -> Credit {
        self.total.force_credit(flow.class, size)
    }

    /// Counts file data that is sent a second time.
    pub fn record_resend(&self, size: u64) {
        self.resent_bytes.fetch_add(size, Ordering::Relaxed);
    }

    pub fn record_hedge(&self, size: u64) {
        self.hedge_count.fetch_add(1, Ordering::Relaxed);
        self.record_resend(size);
    }

    pub fn get_hedge_count(&self) -> u64 {
        self.hedge_count.load(Ordering::Relaxed)
    }

    pub fn get_resent_bytes(&self) -> u64 {
        self.resent_bytes.load(Ordering::Relaxed)
    }

    pub fn get_usage(&self) -> PoolUsage {
        self.servers.lock().values().map(|server| server.pool.get_usage()).fold(
            self.total.get_usage(),
            |sum, usage| PoolUsage {
                queued_bytes: sum.queued_bytes + usage.queued_bytes,
                queue_age: sum.queue_age.max(usage.queue_age),
            },
        )
    }
}
