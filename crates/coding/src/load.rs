//! What this node knows about each target's load, and its budget for hedges.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use stripefs_flow::{
    BacklogThreshold, Backoff, Slowdown, SpeedMeter, compute_reference_rate, convert_latency, find_slowdown,
};
use stripefs_layout::{BootTime, ShardId, TargetId};
use stripefs_protocol::coding::{CodingGroup, ShardLoad, ShardRoute};
use stripefs_protocol::metadata::Speed;
use stripefs_runtime::Runtime;

use crate::ShardClient;
use crate::writer::MIN_DATA_COUNT;

/// An older report says nothing about a queue, and must not keep a target from being tried.
const REPORT_LIFETIME: Duration = Duration::from_millis(500);
/// Needs no confirmation, because another choice of shards costs far less than a failover.
const BACKLOG_THRESHOLD: BacklogThreshold =
    BacklogThreshold { delay: Duration::from_millis(300), duration: Duration::ZERO };
/// Saturation alone can make a target's queue far longer than those of its peers, so that counts only from this age on.
const MAX_QUEUE_AGE: Duration = Duration::from_millis(600);
const STALL_DURATION: Duration = Duration::from_millis(1500);
/// How often a waiting call checks whether one of its targets has become slow.
pub(crate) const SPEED_CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// A target that had no space gets no fragments for this long.
const FULL_DURATION: Duration = Duration::from_millis(500);
/// Within this time, a full target has freed the fragments of the codewords that were overwritten.
pub(crate) const FREE_TIMEOUT: Duration = Duration::from_millis(1500);
/// A target's shortage of space ends once it has not counted as full for this long.
const SHORTAGE_MEMORY: Duration = Duration::from_secs(5);
const REFUSAL_MEMORY: Duration = Duration::from_secs(3600);
const FAILURE_BACKOFF: Backoff = Backoff::new(Duration::from_millis(250), Duration::from_secs(8));
/// With this many times the free space of a full target, another one is not about to be full too.
const AMPLE_SPACE_FACTOR: u64 = 16;
/// A surplus needs space for this many fragments on each shard, since a sync may have to store the late one.
const SURPLUS_SPACE_FACTOR: u64 = 1024;
/// A spare with a transfer of this many mean latencies would answer too late.
const SURPLUS_AGE_FACTOR: u32 = 2;
/// Hedges add at most one byte in this many.
const BYTES_PER_HEDGED_BYTE: u64 = 25;
const MAX_HEDGE_CREDIT_BYTES: u64 = 64 << 20;
/// The weight of the history in the mean latencies.
const LATENCY_HISTORY_WEIGHT: u32 = 15;

#[derive(Clone, Copy)]
pub(crate) enum Direction {
    Write,
    Read,
}

/// This node's transfers to or from one target.
struct Transfers {
    meter: SpeedMeter,
    /// Sent, and not answered.
    pending_bytes: u64,
}

impl Default for Transfers {
    fn default() -> Self {
        Self { meter: SpeedMeter::new(BACKLOG_THRESHOLD), pending_bytes: 0 }
    }
}

impl Transfers {
    fn get_latency(&self, now: BootTime) -> Speed {
        convert_latency(self.meter.get_queue_age(now), MAX_QUEUE_AGE)
    }

    fn get_bandwidth(&self, now: BootTime) -> Speed {
        let mut speed = self.meter.get_speed(now);
        // A slow target whose backlog has ended would otherwise get a full share until the first of it is overdue.
        let compute_capacity = |rate| (rate as f64 * BACKLOG_THRESHOLD.delay.as_secs_f64()) as u64;
        speed.is_backlogged |= speed.rate.is_some_and(|rate| self.pending_bytes > compute_capacity(rate));
        speed
    }
}

#[derive(Default)]
struct TargetLoad {
    /// By [`Direction`].
    transfers: [Transfers; 2],
    /// What other nodes had queued at `report_time`.
    foreign_bytes: u64,
    report_time: BootTime,
    has_report: bool,
    /// Consecutive transfers that failed.
    failure_count: u32,
    avoidance_end: BootTime,
    full_end: BootTime,
    /// The first refusal for lack of space since the last stored fragment.
    full_start: Option<BootTime>,
    /// The first refusal of the last shortage, which stored fragments do not end.
    shortage_start: Option<BootTime>,
    /// As of `report_time`.
    available_bytes: u64,
}

impl TargetLoad {
    fn count_pending_bytes(&self) -> u64 {
        self.transfers.iter().map(|transfers| transfers.pending_bytes).sum()
    }
}

#[derive(Default)]
pub(crate) struct LoadTable {
    targets: FxHashMap<TargetId, TargetLoad>,
    hedge_credit_bytes: u64,
    /// By [`Direction`], for all targets.
    pending_counts: [u64; 2],
    last_full_end: BootTime,
    /// By [`Direction`]: of one fragment's read, and of the write of a codeword's majority.
    mean_latencies: [Option<Duration>; 2],
}

/// Lower is better.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Rank {
    pub is_avoided: bool,
    pub is_full: bool,
    pub queued_bytes: u64,
}

#[derive(Clone, Copy)]
pub(crate) struct SlowShard {
    pub shard: ShardId,
    /// It has kept a transfer waiting for so long that passing it is worth any number of bytes.
    pub is_stalled: bool,
}

impl LoadTable {
    pub fn get_rank(&self, route: &ShardRoute, now: BootTime) -> Rank {
        let is_avoided = route.is_avoided || route.is_lost;
        let Some(load) = self.targets.get(&route.location.target) else {
            return Rank { is_avoided, ..Rank::default() };
        };
        let foreign_bytes = if now - load.report_time < REPORT_LIFETIME { load.foreign_bytes } else { 0 };
        Rank {
            is_avoided: is_avoided || now < load.avoidance_end,
            is_full: now < load.full_end,
            queued_bytes: load.count_pending_bytes().saturating_add(foreign_bytes),
        }
    }

    pub fn count_pending_writes(&self) -> u64 {
        self.pending_counts[Direction::Write as usize]
    }

    /// Returns whether a read from `target` has just failed, or has waited for so long that it was hedged.
    pub fn is_silent(&self, target: TargetId, now: BootTime) -> bool {
        self.targets.get(&target).is_some_and(|load| {
            now < load.avoidance_end
                || load.transfers[Direction::Read as usize].meter.get_queue_age(now) >= crate::MAX_HEDGE_DELAY
        })
    }

    pub fn has_avoided_source(&self, route: &ShardRoute, now: BootTime) -> bool {
        route.has_avoided_source || route.sources.iter().any(|source| self.is_silent(source.target, now))
    }

    /// Returns `None` if several are slow. This node sees only its share of a target, so those that others saturate seem
    /// slow too, and passing all of them would multiply the bytes.
    pub fn find_slow_shard(
        &self,
        group: &CodingGroup,
        direction: Direction,
        now: BootTime,
    ) -> Option<SlowShard> {
        let routes = group.shards.iter().filter(|route| !route.is_avoided);
        let shards = routes.filter_map(|route| {
            Some((route.shard, &self.targets.get(&route.location.target)?.transfers[direction as usize]))
        });
        [Transfers::get_bandwidth, Transfers::get_latency].into_iter().find_map(|get_speed| {
            let speeds: Vec<_> = shards.clone().map(|(_, transfers)| get_speed(transfers, now)).collect();
            speeds.iter().find(|speed| speed.is_backlogged)?;
            let reference_rate = compute_reference_rate(speeds.iter().filter_map(|speed| speed.rate));
            let mut slow = shards
                .clone()
                .zip(speeds)
                .filter(|(_, speed)| find_slowdown(*speed, reference_rate) == Some(Slowdown::Severe));
            let ((shard, transfers), _) = slow.next().filter(|_| slow.next().is_none())?;
            Some(SlowShard { shard, is_stalled: transfers.meter.get_queue_age(now) > STALL_DURATION })
        })
    }

    /// Returns whether `size` bytes may be transferred again in order to pass `slow`.
    pub fn permit_hedge(&mut self, slow: SlowShard, size: u64) -> bool {
        self.take_hedge_credit(size) || slow.is_stalled
    }

    /// Avoids `target`, for twice as long if it has failed again right after its previous avoidance.
    pub fn record_failure(&mut self, target: TargetId, now: BootTime) {
        let load = self.targets.entry(target).or_default();
        if now >= load.avoidance_end {
            load.avoidance_end = now + FAILURE_BACKOFF.get_delay(load.failure_count);
            load.failure_count = load.failure_count.saturating_add(1);
        }
    }

    pub fn record_no_space(&mut self, target: TargetId, now: BootTime) {
        self.last_full_end = now + FULL_DURATION;
        let load = self.targets.entry(target).or_default();
        load.shortage_start.take_if(|_| now >= load.full_end + SHORTAGE_MEMORY);
        load.shortage_start.get_or_insert(now);
        load.full_end = self.last_full_end;
        load.full_start.get_or_insert(now);
    }

    pub fn has_recent_refusal(&self, now: BootTime) -> bool {
        self.last_full_end > BootTime::default() && now < self.last_full_end + REFUSAL_MEMORY
    }

    /// Returns whether a group lacks space for a whole codeword, and frees may be about to change that.
    pub fn awaits_frees(&self, groups: &[CodingGroup], now: BootTime) -> bool {
        let awaits_frees = |group: &CodingGroup| {
            let loads = group.shards.iter().filter_map(|route| self.targets.get(&route.location.target));
            let mut full = loads.clone().filter(|load| now < load.full_end);
            // Small targets stay full beside large ones. A wait for each of their frees would stall the writer, although
            // the large ones can take a narrower codeword.
            let ample_bytes = full
                .clone()
                .map(|load| load.available_bytes)
                .max()
                .unwrap_or(0)
                .saturating_mul(AMPLE_SPACE_FACTOR);
            let has_alternative = loads.filter(|load| load.available_bytes > ample_bytes).count()
                >= MIN_DATA_COUNT + usize::from(group.geometry.parity_count);
            let get_start = |load: &TargetLoad| {
                if has_alternative || group.spans_pools { load.shortage_start } else { load.full_start }
            };
            group.shards.len() - full.clone().count() < group.geometry.get_fragment_count()
                && full.any(|load| get_start(load).is_some_and(|start| now - start < FREE_TIMEOUT))
        };
        now < self.last_full_end && groups.iter().filter(|group| !group.is_frozen).any(awaits_frees)
    }

    /// Returns whether enough shards of `group` for a whole codeword have last reported at least `bytes` as available.
    pub fn has_available_bytes(&self, group: &CodingGroup, bytes: u64) -> bool {
        let routes = group.shards.iter().filter(|route| !route.is_avoided && !route.is_lost);
        let loads = routes.filter_map(|route| self.targets.get(&route.location.target));
        loads.filter(|load| load.available_bytes >= bytes).count() >= group.geometry.get_fragment_count()
    }

    /// Returns whether `spare` keeps up with the other shards, and no shard of `group` is about to lack space.
    pub fn accepts_surplus(&self, group: &CodingGroup, spare: &ShardRoute, size: u64, now: BootTime) -> bool {
        let get_load = |route: &ShardRoute| self.targets.get(&route.location.target);
        // This also bounds the transfers that continue after their writes have returned.
        let max_age = self.get_mean_latency(Direction::Write).unwrap_or_default() * SURPLUS_AGE_FACTOR;
        let mut reported = group.shards.iter().filter_map(get_load).filter(|load| load.has_report);
        !self.has_recent_refusal(now)
            && get_load(spare).is_none_or(|load| {
                load.transfers[Direction::Write as usize].meter.get_queue_age(now) <= max_age
            })
            && reported.all(|load| load.available_bytes / SURPLUS_SPACE_FACTOR >= size)
    }

    pub fn record_success(&mut self, target: TargetId, size: u64) {
        self.targets.entry(target).or_default().failure_count = 0;
        self.hedge_credit_bytes =
            (self.hedge_credit_bytes + size / BYTES_PER_HEDGED_BYTE).min(MAX_HEDGE_CREDIT_BYTES);
    }

    pub fn record_report(&mut self, target: TargetId, report: ShardLoad, now: BootTime) {
        let load = self.targets.entry(target).or_default();
        (load.full_start, load.available_bytes, load.has_report) = (None, report.available_bytes, true);
        (load.foreign_bytes, load.report_time) =
            (report.queued_bytes.saturating_sub(load.count_pending_bytes()), now);
    }

    /// Returns the new mean.
    pub fn record_latency(&mut self, direction: Direction, latency: Duration) -> Duration {
        let mean = self.mean_latencies[direction as usize].get_or_insert(latency);
        *mean = (*mean * LATENCY_HISTORY_WEIGHT + latency) / (LATENCY_HISTORY_WEIGHT + 1);
        *mean
    }

    pub fn get_mean_latency(&self, direction: Direction) -> Option<Duration> {
        self.mean_latencies[direction as usize]
    }

    pub fn take_hedge_credit(&mut self, size: u64) -> bool {
        self.hedge_credit_bytes.checked_sub(size).map(|rest| self.hedge_credit_bytes = rest).is_some()
    }
}

/// Counts toward a target's load until it is dropped.
pub(crate) struct PendingTransfer {
    runtime: Runtime,
    loads: Arc<Mutex<LoadTable>>,
    target: TargetId,
    direction: Direction,
    size: u64,
    request_number: u64,
    /// If this is set when the [`TrackedReply`] is dropped, a request that still waits for the link is not sent.
    pub is_withdrawn: Option<Arc<AtomicBool>>,
}

impl PendingTransfer {
    pub fn new(client: &ShardClient, target: TargetId, direction: Direction, size: u64) -> Self {
        let (now, mut loads) = (client.runtime.get_boot_time(), client.loads.lock());
        loads.pending_counts[direction as usize] += 1;
        let transfers = &mut loads.targets.entry(target).or_default().transfers[direction as usize];
        transfers.pending_bytes += size;
        let request_number = transfers.meter.start_request(now);
        Self {
            runtime: client.runtime.clone(),
            loads: client.loads.clone(),
            target,
            direction,
            size,
            request_number,
            is_withdrawn: None,
        }
    }

    /// Makes this last until `reply` is ready.
    pub fn track_reply<T>(self, reply: impl Future<Output = T> + Send + 'static) -> TrackedReply<T> {
        TrackedReply(Some((self, Box::pin(reply))))
    }
}

impl Drop for PendingTransfer {
    fn drop(&mut self) {
        let (now, mut loads) = (self.runtime.get_boot_time(), self.loads.lock());
        loads.pending_counts[self.direction as usize] -= 1;
        let transfers = &mut loads.targets.entry(self.target).or_default().transfers[self.direction as usize];
        transfers.pending_bytes -= self.size;
        transfers.meter.finish_request(self.request_number, self.size, now);
    }
}

/// Continues in a task if it is dropped. A transfer that a hedge has overtaken still occupies its target, which would
/// otherwise seem to be the least loaded one.
pub(crate) struct TrackedReply<T: 'static>(Option<(PendingTransfer, BoxFuture<'static, T>)>);

impl<T> Future for TrackedReply<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        let Some((_, reply)) = &mut self.0 else { return Poll::Pending };
        let output = ready!(reply.as_mut().poll(context));
        self.0 = None;
        Poll::Ready(output)
    }
}

impl<T> Drop for TrackedReply<T> {
    fn drop(&mut self) {
        if let Some((transfer, reply)) = self.0.take()
            && !transfer.is_withdrawn.as_ref().is_some_and(|flag| flag.load(Ordering::Relaxed))
        {
            transfer.runtime.clone().spawn(async move {
                reply.await;
                drop(transfer);
            });
        }
    }
}
