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

pub struct SendCredits {
    runtime: Runtime,
    servers: Mutex<FxHashMap<SocketAddr, Arc<CreditPool>>>,
    total: Arc<CreditPool>,
    resent_bytes: AtomicU64,
    hedge_count: AtomicU64,
}

pub struct SendCredit([Credit; 2]);

impl SendCredit {
    /// See [`Credit::complete_request`].
    pub fn complete_request(self) {
        self.0.into_iter().for_each(Credit::complete_request);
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

    pub async fn acquire_credit(&self, server: SocketAddr, flow: Flow, size: u64) -> SendCredit {
        let create_pool = || CreditPool::new(self.runtime.clone(), SERVER_WINDOW);
        let pool = self.servers.lock().entry(server).or_insert_with(create_pool).clone();
        SendCredit([pool.acquire_credit(flow, size).await, self.total.acquire_credit(flow, size).await])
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
        self.servers.lock().values().map(|pool| pool.get_usage()).fold(
            self.total.get_usage(),
            |sum, usage| PoolUsage {
                queued_bytes: sum.queued_bytes + usage.queued_bytes,
                queue_age: sum.queue_age.max(usage.queue_age),
            },
        )
    }
}
