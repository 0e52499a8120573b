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

/// How long a codeword's fragments should wait for their links. They are bound to their shards by then, so the rest of the
/// backlog waits before that choice, in order of arrival. See `journal/fault-stalls.md`.
const TARGET_LINK_WAIT: Duration = Duration::from_millis(200);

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

    /// Returns the `credit` of a stored codeword, whose fragments have waited for their links for `link_wait` on average.
    pub fn complete_codeword(&self, credit: Credit, link_wait: Duration) {
        credit.complete_with_latency(
            TOTAL_WINDOW.target_latency.mul_f64(link_wait.div_duration_f64(TARGET_LINK_WAIT)),
        );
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

#[cfg(test)]
mod tests {
    use stripefs_runtime::VirtualEnvironment;
    use tokio::time::{Instant, sleep, sleep_until};

    use super::*;

    /// Returns the longest wait for the link and the number of codewords, from 5 to 10 s after the link has slowed down.
    async fn measure_codewords(transfer_time: Duration, disk_time: Duration) -> (Duration, usize) {
        let credits = Arc::new(SendCredits::new(Runtime::new(VirtualEnvironment::new())));
        let (start_time, mut writers) = (Instant::now(), tokio::task::JoinSet::new());
        let (idle_time, waits) = (Arc::new(Mutex::new(start_time)), Arc::new(Mutex::new(Vec::new())));
        for _ in 0..128 {
            let (credits, idle_time, waits) = (credits.clone(), idle_time.clone(), waits.clone());
            writers.spawn(async move {
                loop {
                    let credit = credits.acquire_codeword_credit(Flow::for_client(0, 0), MIB).await;
                    let (now, send_time) = (Instant::now(), Instant::now().max(*idle_time.lock()));
                    let is_fast = now - start_time < Duration::from_secs(2);
                    let end_time = send_time + if is_fast { transfer_time / 50 } else { transfer_time };
                    *idle_time.lock() = end_time;
                    sleep_until(end_time + disk_time).await;
                    waits.lock().push(send_time - now);
                    credits.complete_codeword(credit, send_time - now);
                }
            });
        }
        sleep(Duration::from_secs(7)).await;
        waits.lock().clear();
        sleep(Duration::from_secs(5)).await;
        let waits = waits.lock();
        (*waits.iter().max().unwrap(), waits.len())
    }

    #[tokio::test(start_paused = true)]
    async fn codewords_keep_their_link_busy_with_a_short_queue() {
        for disk_time in [Duration::ZERO, Duration::from_millis(700)] {
            let (max_wait, count) = measure_codewords(Duration::from_millis(15), disk_time).await;
            assert!(max_wait < 2 * TARGET_LINK_WAIT && count > 320, "{disk_time:?}: {max_wait:?}, {count}");
        }
    }
}
