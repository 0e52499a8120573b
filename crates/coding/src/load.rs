//! What this node knows about each target's load, and its budget for hedges.

use std::time::Duration;

use rustc_hash::FxHashMap;
use stripefs_flow::Backoff;
use stripefs_layout::{BootTime, TargetId};
use stripefs_protocol::coding::{CodingGroup, ShardLoad, ShardRoute};

use crate::ShardClient;

/// An older report says nothing about a queue, and must not keep a target from being tried.
const REPORT_LIFETIME: Duration = Duration::from_millis(500);
/// A target that is late this many times in a row is treated like one that fails.
const MAX_LATE_COUNT: u32 = 3;
/// A target that had no space gets no fragments for this long.
const FULL_DURATION: Duration = Duration::from_millis(500);
/// Within this time, a full target has freed the fragments of the codewords that were overwritten.
pub(crate) const FREE_TIMEOUT: Duration = Duration::from_millis(1500);
const AVOIDANCE_BACKOFF: Backoff = Backoff::new(Duration::from_millis(250), Duration::from_secs(8));
/// Hedges add at most one byte in this many.
const BYTES_PER_HEDGED_BYTE: u64 = 20;
const MAX_HEDGE_CREDIT_BYTES: u64 = 64 << 20;
/// The weight of the history in the mean latencies.
const LATENCY_HISTORY_WEIGHT: u32 = 15;

#[derive(Default)]
struct TargetLoad {
    /// Sent by this node, and not answered.
    pending_bytes: u64,
    /// What other nodes had queued at `report_time`.
    foreign_bytes: u64,
    report_time: BootTime,
    /// Consecutive transfers that failed or were late.
    failure_count: u32,
    avoidance_end: BootTime,
    /// The avoidance is for lateness, so the target still takes the fragments that no other can.
    is_only_late: bool,
    full_end: BootTime,
    /// The first refusal for lack of space since the last stored fragment.
    full_start: Option<BootTime>,
}

#[derive(Default)]
pub(crate) struct LoadTable {
    targets: FxHashMap<TargetId, TargetLoad>,
    hedge_credit_bytes: u64,
    last_full_end: BootTime,
    pub read_latency: Duration,
    write_latency: Duration,
}

/// Lower is better.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Rank {
    pub is_avoided: bool,
    pub is_full: bool,
    pub is_late: bool,
    pub queued_bytes: u64,
}

impl LoadTable {
    pub fn get_rank(&self, route: &ShardRoute, now: BootTime) -> Rank {
        let default_load = TargetLoad::default();
        let load = self.targets.get(&route.location.target).unwrap_or(&default_load);
        let foreign_bytes = if now - load.report_time < REPORT_LIFETIME { load.foreign_bytes } else { 0 };
        let is_late = now < load.avoidance_end;
        Rank {
            is_avoided: (is_late && !load.is_only_late) || route.is_avoided || route.is_lost,
            is_full: now < load.full_end,
            is_late,
            queued_bytes: load.pending_bytes.saturating_add(foreign_bytes),
        }
    }

    pub fn record_failure(&mut self, target: TargetId, now: BootTime) {
        self.start_avoidance(target, now);
        self.targets.entry(target).or_default().is_only_late = false;
    }

    pub fn record_lateness(&mut self, target: TargetId, now: BootTime) {
        self.start_avoidance(target, now);
    }

    pub fn record_no_space(&mut self, target: TargetId, now: BootTime) {
        self.last_full_end = now + FULL_DURATION;
        let load = self.targets.entry(target).or_default();
        load.full_end = self.last_full_end;
        load.full_start.get_or_insert(now);
    }

    /// Returns whether a group lacks space for a whole codeword, and frees may be about to change that.
    pub fn awaits_frees(&self, groups: &[CodingGroup], now: BootTime) -> bool {
        let awaits_frees = |group: &CodingGroup| {
            let loads = group.shards.iter().filter_map(|route| self.targets.get(&route.location.target));
            let mut full = loads.filter(|load| now < load.full_end);
            group.shards.len() - full.clone().count() < group.geometry.get_fragment_count()
                && full.any(|load| load.full_start.is_some_and(|start| now - start < FREE_TIMEOUT))
        };
        now < self.last_full_end && groups.iter().filter(|group| !group.is_frozen).any(awaits_frees)
    }

    /// Avoids `target`, for twice as long if it has failed again right after its previous avoidance.
    fn start_avoidance(&mut self, target: TargetId, now: BootTime) {
        let load = self.targets.entry(target).or_default();
        if now >= load.avoidance_end {
            load.avoidance_end = now + AVOIDANCE_BACKOFF.get_delay(load.failure_count);
            load.failure_count = load.failure_count.saturating_add(1);
            load.is_only_late = load.failure_count < MAX_LATE_COUNT;
        }
    }

    pub fn record_success(&mut self, target: TargetId, size: u64) {
        self.targets.entry(target).or_default().failure_count = 0;
        self.hedge_credit_bytes =
            (self.hedge_credit_bytes + size / BYTES_PER_HEDGED_BYTE).min(MAX_HEDGE_CREDIT_BYTES);
    }

    pub fn record_report(&mut self, target: TargetId, report: ShardLoad, now: BootTime) {
        let load = self.targets.entry(target).or_default();
        load.full_start = None;
        (load.foreign_bytes, load.report_time) =
            (report.queued_bytes.saturating_sub(load.pending_bytes), now);
    }

    pub fn record_read_latency(&mut self, latency: Duration) {
        self.read_latency = if self.read_latency.is_zero() {
            latency
        } else {
            (self.read_latency * LATENCY_HISTORY_WEIGHT + latency) / (LATENCY_HISTORY_WEIGHT + 1)
        };
    }

    /// Records the time in which a majority of a codeword's fragments was stored, and returns the time to compare the
    /// others with. That is at least the mean: if this node's own link is the limit, its connections differ by chance.
    pub fn record_write_latency(&mut self, latency: Duration) -> Duration {
        self.write_latency =
            (self.write_latency * LATENCY_HISTORY_WEIGHT + latency) / (LATENCY_HISTORY_WEIGHT + 1);
        self.write_latency.max(latency)
    }

    pub fn take_hedge_credit(&mut self, size: u64) -> bool {
        self.hedge_credit_bytes.checked_sub(size).map(|rest| self.hedge_credit_bytes = rest).is_some()
    }
}

/// Counts toward a target's load until it is dropped.
pub(crate) struct PendingTransfer<'a> {
    client: &'a ShardClient,
    target: TargetId,
    size: u64,
}

impl<'a> PendingTransfer<'a> {
    pub fn new(client: &'a ShardClient, target: TargetId, size: u64) -> Self {
        client.loads.lock().targets.entry(target).or_default().pending_bytes += size;
        Self { client, target, size }
    }
}

impl Drop for PendingTransfer<'_> {
    fn drop(&mut self) {
        self.client.loads.lock().targets.entry(self.target).or_default().pending_bytes -= self.size;
    }
}
