//! Finds the targets whose disk, link or CPU is far slower than the others of their pool, and keeps them out of use.
//!
//! A long queue alone proves nothing: under saturation, nearly all requests wait at the disk that is a few
//! percent slower than the rest. So a slow disk must also serve far fewer bytes per second of busy time.

use std::collections::{BTreeMap, BTreeSet};

use stripefs_layout::{MIB, TargetId};
use stripefs_protocol::metadata::{DiskSpeed, SlowCause};

use crate::cluster::ClusterMap;

/// A backlogged disk is suspect if the median of its pool is this many times as fast.
const SLOWDOWN_FACTOR: u64 = 4;
/// Replaces the median while no other disk of the pool has had a request. In bytes per second.
const DEFAULT_REFERENCE_RATE: u64 = 4 * MIB;
/// Exceeds the heartbeat interval, so that a delay that all disks share is seen as such.
const CONFIRMATION_TICKS: u64 = 3;
/// Suspicions within this time of each other count as simultaneous.
const SUSPICION_MEMORY_TICKS: u64 = 30;
/// How long after its backlog has ended a disk stays out of use, for its first, second and later slowdowns.
/// An unused disk shows no speed, so only its return can. The last exceeds the default repair grace period.
const QUARANTINE_TICKS: [u64; 4] = [100, 400, 1600, 6400];
/// A disk that has returned for this long and is fast again starts over at the shortest quarantine.
const PROBATION_TICKS: u64 = 30;

#[derive(Clone, Debug, Default)]
pub struct SpeedState {
    /// Of the disk's writes, of its reads and of its whole server, as last reported.
    pub speeds: [DiskSpeed; 3],
    suspect_tick_count: u64,
    last_suspect_tick: Option<u64>,
    pub is_slow: bool,
    quarantine_end_tick: u64,
    quarantine_count: usize,
    /// The index in `speeds` and the pool's rate that caused the last quarantine.
    cause: (usize, u64),
}

impl SpeedState {
    pub fn find_slow_cause(&self) -> Option<SlowCause> {
        self.is_slow.then(|| [SlowCause::DiskWrites, SlowCause::DiskReads, SlowCause::Server][self.cause.0])
    }

    /// Returns whether `is_slow` has changed. `cause` is set while the disk is suspect.
    fn update_quarantine(&mut self, tick: u64, cause: Option<(usize, u64)>, is_rare: bool) -> bool {
        let was_slow = self.is_slow;
        if let Some(cause) = cause.filter(|_| is_rare && self.suspect_tick_count >= CONFIRMATION_TICKS)
            && !was_slow
        {
            self.quarantine_count = (self.quarantine_count + 1).min(QUARANTINE_TICKS.len());
            (self.is_slow, self.cause) = (true, cause);
        }
        let (index, reference_rate) = self.cause;
        if self.is_slow && (!was_slow || self.speeds[index].is_backlogged) {
            self.quarantine_end_tick = tick + QUARANTINE_TICKS[self.quarantine_count - 1];
        } else if tick >= self.quarantine_end_tick {
            self.is_slow = false;
            if tick >= self.quarantine_end_tick + PROBATION_TICKS
                && self.speeds[index].rate.is_some_and(|rate| rate >= reference_rate / 2)
            {
                self.quarantine_count = 0;
            }
        }
        self.is_slow != was_slow
    }
}

/// Returns the upper median, so that of two disks the faster one is the reference.
fn compute_reference_rate(mut rates: Vec<u64>) -> u64 {
    let index = rates.len() / 2;
    if index == 0 { DEFAULT_REFERENCE_RATE } else { *rates.select_nth_unstable(index).1 }
}

impl ClusterMap {
    /// Returns whether most servers get far quicker answers from a follower than from this leader.
    pub fn is_leader_slow(&self) -> bool {
        let servers = self.servers.values().filter(|server| server.is_up);
        servers.clone().filter(|server| server.reports_slow_leader).count() * 2 > servers.count()
    }

    /// Returns each suspect target, with the index of its low speed and its pool's rate.
    fn find_suspect_targets(&self) -> BTreeMap<TargetId, (usize, u64)> {
        let list_targets = || self.targets.iter().filter(|(id, _)| self.is_reachable(**id));
        let get_pool = |id| &self.get_server(id).record.pool;
        let (mut reference_rates, mut suspects) = (BTreeMap::new(), BTreeMap::new());
        for (&id, target) in self.targets.iter() {
            for (index, speed) in target.speed.speeds.iter().enumerate().rev() {
                if !speed.is_backlogged || !self.is_reachable(id) {
                    continue;
                }
                let reference_rate = *reference_rates.entry((get_pool(id), index)).or_insert_with(|| {
                    let peers: Vec<_> =
                        list_targets().filter(|(peer, _)| get_pool(**peer) == get_pool(id)).collect();
                    // Targets that share a saturated device get rates in proportion to their queues. A slow disk
                    // soon holds all callers, which ends the backlog of the others.
                    let backlog_count =
                        peers.iter().filter(|(_, peer)| peer.speed.speeds[index].is_backlogged).count();
                    if backlog_count >= peers.len().div_ceil(2).max(2) {
                        return 0;
                    }
                    // Only primaries serve reads, and a disk reads at least as fast as it writes.
                    let rates = peers
                        .iter()
                        .filter_map(|(_, peer)| peer.speed.speeds[index].rate.or(peer.speed.speeds[0].rate));
                    compute_reference_rate(rates.collect())
                });
                if speed.rate.unwrap_or(0) < reference_rate / SLOWDOWN_FACTOR {
                    suspects.insert(id, (index, reference_rate));
                }
            }
        }
        suspects
    }

    /// Returns whether a target has entered or left its quarantine.
    pub(crate) fn detect_slow_disks(&mut self) -> bool {
        let (tick, suspects) = (self.tick, self.find_suspect_targets());
        let mut suspect_servers = BTreeSet::new();
        for (id, target) in &mut self.targets {
            let state = &mut target.speed;
            let is_suspect = suspects.contains_key(id);
            state.suspect_tick_count = if is_suspect { state.suspect_tick_count + 1 } else { 0 };
            state.last_suspect_tick = is_suspect.then_some(tick).or(state.last_suspect_tick);
            let is_recent = state.last_suspect_tick.is_some_and(|last| tick - last < SUSPICION_MEMORY_TICKS);
            suspect_servers.extend(is_recent.then_some(target.record.server));
        }
        let is_rare = suspect_servers.len() <= (self.servers.len() / 10).max(1);
        let mut has_changed = false;
        for (id, target) in &mut self.targets {
            let state = &mut target.speed;
            if state.update_quarantine(tick, suspects.get(id).copied(), is_rare) {
                has_changed = true;
                let (server, (index, pool_rate)) =
                    (&self.servers[&target.record.server].record.name, state.cause);
                if let Some(cause) = state.find_slow_cause() {
                    let rate = state.speeds[index].rate;
                    tracing::warn!(target = %id, ?server, %cause, rate, pool_rate, "a target is slow; avoiding it");
                } else {
                    tracing::info!(target = %id, ?server, "using a target again that was slow");
                }
            }
        }
        has_changed
    }
}
