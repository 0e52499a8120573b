//! Limits the file data that a node has in the network, in one direction.
//!
//! TCP keeps several packets in flight for each connection, so many connections overflow the queue of a shared link and
//! stall in retransmission timeouts. These windows follow the network's delay alone, which excludes the server's time.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use stripefs_layout::{BootTime, GIB, KIB, MIB};
use stripefs_runtime::Runtime;

use crate::base_probe::BaseProbe;
use crate::credit_pool::Sample;
use crate::{Credit, CreditPool, Flow, MAX_SMALL_BYTES, Window};

/// What a window may keep queued in the network: the bytes that pass in `delay`, and `size` more.
#[derive(Clone, Copy)]
struct QueueTarget {
    delay: Duration,
    size: u64,
    /// A smaller delay that persists with a small window still counts as a queue. A node that took other nodes' queues for a
    /// part of its base time would displace those nodes.
    min_base_increase: Duration,
}

/// Equal sizes give the senders to one peer equal rates. With a delay alone, those with a noisier path would starve.
const PEER_TARGET: QueueTarget =
    QueueTarget { delay: Duration::from_millis(5), size: 128 * KIB, min_base_increase: Duration::ZERO };
/// This window also sees the queues of saturated peers, so it needs a size for the same reason. See `journal/unequal-clients.md`.
const TOTAL_TARGET: QueueTarget =
    QueueTarget { delay: Duration::from_millis(10), size: 320 * KIB, min_base_increase: MAX_SHORT_PATH_TIME };
/// On a longer path, a transfer waits whole round trips for TCP's own window, which grows only while it is used. That is no
/// queue, so the target delay rises by [`LONG_PATH_FACTOR`] times the excess.
const MAX_SHORT_PATH_TIME: Duration = Duration::from_millis(50);
const LONG_PATH_FACTOR: u32 = 3;
const INITIAL_WINDOW_BYTES: u64 = 2 * MIB;
/// A queue counts as empty below the target delay divided by this.
const EMPTY_QUEUE_DIVISOR: u32 = 4;
/// With an empty queue, a window grows to this multiple of the bytes in flight.
const MAX_GROWTH_FACTOR: f64 = 2.0;
/// A transfer returns its credit after this multiple of the mean duration. It then waits for a stalled server or for a
/// retransmission, and must not block others.
const CREDIT_LIFETIME_FACTOR: u32 = 4;
const MIN_CREDIT_LIFETIME: Duration = Duration::from_millis(100);
/// The weight of the history in the mean duration.
const HISTORY_WEIGHT: u32 = 7;

#[derive(Default)]
struct Timing {
    /// The lowest time in the network since the window was last nearly empty. So a delay that a smaller window cannot
    /// remove does not keep it small.
    base_time: Option<Duration>,
    /// Includes the servers' time.
    mean_duration: Duration,
    /// Only the path to all peers uses it.
    probe: BaseProbe,
}

impl Timing {
    /// Finds the rises of the base time that are below [`QueueTarget::min_base_increase`].
    fn probe_base_time(&mut self, network_time: Duration, now: BootTime) {
        let max_time = self.base_time.unwrap_or(network_time) + TOTAL_TARGET.delay;
        self.base_time = self.probe.record_transfer(network_time, max_time, now).or(self.base_time);
    }

    fn get_credit_lifetime(&self) -> Duration {
        (self.mean_duration * CREDIT_LIFETIME_FACTOR).max(MIN_CREDIT_LIFETIME)
    }
}

/// The network between this node and one peer, or all of them.
struct Path {
    pool: Arc<CreditPool>,
    target: QueueTarget,
    timing: Mutex<Timing>,
}

impl Path {
    fn new(runtime: &Runtime, target: QueueTarget) -> Arc<Self> {
        // The smallest window admits one transfer, which then measures the time without a queue.
        let window = Window {
            size: INITIAL_WINDOW_BYTES,
            min_size: MAX_SMALL_BYTES,
            max_size: 4 * GIB,
            target_latency: target.delay,
        };
        Arc::new(Self { pool: CreditPool::new(runtime.clone(), window), target, timing: Mutex::default() })
    }

    fn admit_transfer(
        self: &Arc<Self>,
        flow: Flow,
        size: u64,
        start: impl FnOnce(PathCredit) + Send + 'static,
    ) {
        let path = self.clone();
        self.pool.run_with_credit(flow, size, move |mut credit| {
            start(PathCredit { path, sample: credit.take_sample(), credit: Some(credit) })
        });
    }
}

struct PathCredit {
    path: Arc<Path>,
    sample: Sample,
    /// `None` once it has expired.
    credit: Option<Credit>,
}

impl PathCredit {
    fn complete_transfer(self, network_time: Duration, duration: Duration) {
        let (Sample { size, in_flight_bytes }, target) = (self.sample, self.path.target);
        let mut timing = self.path.timing.lock();
        let duration = duration.min(timing.get_credit_lifetime());
        timing.mean_duration = (timing.mean_duration * HISTORY_WEIGHT + duration) / (HISTORY_WEIGHT + 1);
        let is_small = in_flight_bytes <= size + target.size * 3 / 2;
        timing.base_time.take_if(|time| {
            network_time < *time
                || in_flight_bytes <= size
                || (is_small && network_time - *time >= target.min_base_increase)
        });
        let base_time = *timing.base_time.get_or_insert(network_time);
        let delay = network_time - base_time;
        let target_delay = target.delay + base_time.saturating_sub(MAX_SHORT_PATH_TIME) * LONG_PATH_FACTOR;
        drop(timing);
        // Only the part of the window that is queued changes. Scaling all of it would oscillate on a long round trip.
        let factor = if delay < target_delay / EMPTY_QUEUE_DIVISOR {
            MAX_GROWTH_FACTOR
        } else {
            (duration.saturating_sub(delay) + target_delay).div_duration_f64(duration.max(delay))
                + target.size as f64 / in_flight_bytes as f64
        };
        self.path.pool.record_sample(self.sample, target.delay.div_f64(factor.min(MAX_GROWTH_FACTOR)));
    }
}

/// Of one transfer. Dropping it leaves the windows as they are.
pub struct LinkCredit {
    credits: [PathCredit; 2],
    start_time: BootTime,
    runtime: Runtime,
}

impl LinkCredit {
    /// Call this several times a second while the transfer runs.
    pub fn release_if_overdue(&mut self) {
        let age = self.runtime.get_boot_time() - self.start_time;
        for PathCredit { path, credit, .. } in &mut self.credits {
            credit.take_if(|_| age >= path.timing.lock().get_credit_lifetime());
        }
    }

    /// `network_time` is that of the request and its reply together.
    pub fn complete_transfer(self, network_time: Duration) {
        let (now, [_, total]) = (self.runtime.get_boot_time(), &self.credits);
        total.path.timing.lock().probe_base_time(network_time, now);
        let duration = now - self.start_time;
        self.credits.into_iter().for_each(|credit| credit.complete_transfer(network_time, duration));
    }
}

pub struct LinkCredits {
    runtime: Runtime,
    peers: RwLock<FxHashMap<SocketAddr, Arc<Path>>>,
    total: Arc<Path>,
}

impl LinkCredits {
    pub fn new(runtime: Runtime) -> Self {
        Self { total: Path::new(&runtime, TOTAL_TARGET), peers: RwLock::default(), runtime }
    }

    fn get_peer(&self, address: SocketAddr) -> Arc<Path> {
        let peer = self.peers.read().get(&address).cloned();
        let create_path = || Path::new(&self.runtime, PEER_TARGET);
        peer.unwrap_or_else(|| self.peers.write().entry(address).or_insert_with(create_path).clone())
    }

    /// Runs `start` once `size` bytes may pass to or from `address`: on this thread if that is now, and otherwise on a task.
    pub fn admit_transfer(
        &self,
        address: SocketAddr,
        flow: Flow,
        size: u64,
        start: impl FnOnce(LinkCredit) + Send + 'static,
    ) {
        let (runtime, total) = (self.runtime.clone(), self.total.clone());
        self.get_peer(address).admit_transfer(flow, size, move |peer_credit| {
            total.admit_transfer(flow, size, move |total_credit| {
                let (now, pause_end) =
                    (runtime.get_boot_time(), total_credit.path.timing.lock().probe.pause_end);
                let start_time = pause_end.map_or(now, |time| time.max(now));
                let credit = LinkCredit { credits: [peer_credit, total_credit], start_time, runtime };
                if start_time == now {
                    return start(credit);
                }
                credit.runtime.clone().spawn(async move {
                    credit.runtime.sleep(start_time - now).await;
                    start(credit)
                });
            })
        });
    }
}

#[cfg(test)]
mod tests {
    use stripefs_runtime::VirtualEnvironment;
    use tokio::time::{Instant, sleep, sleep_until};

    use super::*;

    const PEER_COUNT: u16 = 12;

    #[derive(Clone, Copy, Debug)]
    struct Conditions {
        /// In bytes per second.
        rate: u64,
        size: u64,
        round_trip: Duration,
        server_time: Duration,
        stalled_port: Option<u16>,
    }

    const SLOW_LINK: Conditions = Conditions {
        rate: 18 * MIB,
        size: 256 * KIB,
        round_trip: Duration::from_millis(2),
        server_time: Duration::from_millis(3),
        stalled_port: None,
    };

    /// One FIFO link before all peers.
    struct Link {
        conditions: Conditions,
        idle_time: Instant,
        served_bytes: u64,
        delays: Vec<Duration>,
    }

    async fn send_data(link: &Mutex<Link>, port: u16, mut credit: LinkCredit) {
        let (Conditions { rate, size, round_trip, server_time, stalled_port }, now) =
            (link.lock().conditions, Instant::now());
        let end_time = {
            let mut link = link.lock();
            let delay = link.idle_time - now;
            link.delays.push(delay);
            link.idle_time = now + delay + Duration::from_secs_f64(size as f64 / rate as f64);
            link.idle_time + round_trip
        };
        sleep_until(end_time + server_time).await;
        if stalled_port == Some(port) {
            loop {
                sleep(MIN_CREDIT_LIFETIME).await;
                credit.release_if_overdue();
            }
        }
        link.lock().served_bytes += size;
        credit.complete_transfer(end_time - now);
    }

    /// Returns the link's utilization and the 90th percentile of its queueing delay, from 7 s after the change.
    async fn measure_link(before: Conditions, after: Conditions) -> (f64, Duration) {
        let credits = Arc::new(LinkCredits::new(Runtime::new(VirtualEnvironment::new())));
        let link =
            Link { conditions: before, idle_time: Instant::now(), served_bytes: 0, delays: Vec::new() };
        let (link, mut senders) = (Arc::new(Mutex::new(link)), tokio::task::JoinSet::new());
        for port in (0..PEER_COUNT).cycle().take(1200) {
            let (credits, link) = (credits.clone(), link.clone());
            senders.spawn(async move {
                let (address, flow) = (([127, 0, 0, 1], port).into(), Flow::for_client(0, 0));
                loop {
                    let (sender, receiver) = tokio::sync::oneshot::channel();
                    credits.admit_transfer(address, flow, before.size, |credit| drop(sender.send(credit)));
                    send_data(&link, port, receiver.await.unwrap()).await;
                }
            });
        }
        sleep(Duration::from_secs(1)).await;
        link.lock().conditions = after;
        sleep(Duration::from_secs(7)).await;
        link.lock().served_bytes = 0;
        link.lock().delays.clear();
        sleep(Duration::from_secs(4)).await;
        let Link { served_bytes, delays, .. } = &mut *link.lock();
        delays.sort();
        (*served_bytes as f64 / (4 * after.rate) as f64, delays[delays.len() * 9 / 10])
    }

    #[tokio::test(start_paused = true)]
    async fn a_saturated_link_stays_busy_with_a_short_queue() {
        let fast_link = Conditions { rate: 200 * MIB, ..SLOW_LINK };
        let small_records = Conditions { size: 47_008, ..SLOW_LINK };
        for (before, after) in [
            (SLOW_LINK, SLOW_LINK),
            (small_records, small_records),
            (SLOW_LINK, fast_link),
            (fast_link, SLOW_LINK),
            (fast_link, Conditions { server_time: Duration::from_millis(80), ..fast_link }),
            (fast_link, Conditions { stalled_port: Some(0), ..fast_link }),
        ] {
            let (utilization, delay) = measure_link(before, after).await;
            assert!(utilization > 0.9 && delay.as_millis() < 50, "{after:?}: {utilization}, {delay:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn clients_that_start_in_turn_get_similar_parts_of_saturated_servers() {
        let conditions = Conditions { rate: 12 * MIB, size: 128 * KIB, ..SLOW_LINK };
        let create_link =
            || Link { conditions, idle_time: Instant::now(), served_bytes: 0, delays: Vec::new() };
        let links = Arc::new([(); 8].map(|()| Mutex::new(create_link())));
        let (counts, mut senders) = (Arc::new(Mutex::new([0; 6])), tokio::task::JoinSet::new());
        for client in 0..6 {
            let credits = Arc::new(LinkCredits::new(Runtime::new(VirtualEnvironment::new())));
            for port in (0..8).cycle().take(384) {
                let (credits, links, counts) = (credits.clone(), links.clone(), counts.clone());
                senders.spawn(async move {
                    let (address, flow) = (([127, 0, 0, 1], port).into(), Flow::for_client(0, 0));
                    loop {
                        let (sender, receiver) = tokio::sync::oneshot::channel();
                        credits.admit_transfer(address, flow, conditions.size, |credit| {
                            drop(sender.send(credit))
                        });
                        send_data(&links[usize::from(port)], port, receiver.await.unwrap()).await;
                        counts.lock()[client] += 1;
                    }
                });
            }
            sleep(Duration::from_secs(1)).await;
        }
        sleep(Duration::from_secs(4)).await;
        *counts.lock() = [0; 6];
        sleep(Duration::from_secs(10)).await;
        let mut counts = *counts.lock();
        counts.sort();
        assert!(
            2 * counts[0] > counts[5] && counts.iter().sum::<u64>() > 7680 * 9 / 10,
            "counts = {counts:?}"
        );
    }

    #[tokio::test(start_paused = true)]
    async fn a_delay_that_is_not_a_queue_leaves_the_link_busy() {
        let fast_link = Conditions { rate: 200 * MIB, ..SLOW_LINK };
        let distant = Conditions { round_trip: Duration::from_millis(200), ..fast_link };
        let large_records = Conditions { size: MIB, ..SLOW_LINK };
        for (before, after) in [
            (distant, distant),
            (fast_link, distant),
            (fast_link, Conditions { round_trip: Duration::from_millis(20), ..fast_link }),
            (fast_link, Conditions { round_trip: Duration::from_millis(45), ..fast_link }),
            (large_records, large_records),
            (fast_link, Conditions { server_time: Duration::from_millis(200), ..fast_link }),
        ] {
            let (utilization, _) = measure_link(before, after).await;
            assert!(utilization > 0.8, "{after:?}: {utilization}");
        }
    }
}
