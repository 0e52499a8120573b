//! Applies [`find_slowdown`] to each target's disk, link and CPU, and keeps the slow targets out of use.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stripefs_flow::{PauseHistory, Slowdown, compute_reference_rate, convert_latency, find_slowdown};
use stripefs_layout::TargetId;
use stripefs_protocol::metadata::{Heartbeat, LeaderDelay, SlowCause, Speed, TargetHeartbeat};

use crate::cluster::{ClusterMap, SUSPECT_TICKS, TICK_INTERVAL, Target};

/// Exceeds the heartbeat interval, so that a delay that all targets share is seen as such.
const SEVERE_CONFIRMATION_TICKS: u64 = 3;
/// The rates of saturated targets differ by that much for shorter periods.
const MODERATE_CONFIRMATION_TICKS: u64 = 7;
/// Brief suspicions within this time of each other count as simultaneous.
const SUSPICION_TTL_TICKS: u64 = 30;
/// How long after its backlog has ended a target stays out of use, for its first, second and later slowdowns.
/// An unused disk shows no speed, so only its return can. The last exceeds the default repair grace period.
const QUARANTINE_TICKS: [u64; 4] = [100, 400, 1600, 6400];
/// A target that has returned for this long and is fast again starts over at the shortest quarantine.
const PROBATION_TICKS: u64 = 30;
/// Without a backlog a server reports the bandwidth that it remembers, so only time shows that it has recovered.
const BANDWIDTH_PROBATION_TICKS: u64 = 600;
/// From this many backlogged servers on, their median is the reference.
const MIN_SATURATED_SERVER_COUNT: usize = 3;
/// A call beside a migration can need 20 round trips in sequence, so a longer one counts as a backlog.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(150);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Resource {
    #[default]
    DiskWrites,
    DiskReads,
    ServerBandwidth,
    ServerLatency,
}

impl Resource {
    const ALL: [Self; 4] = [Self::DiskWrites, Self::DiskReads, Self::ServerBandwidth, Self::ServerLatency];
}

#[derive(Clone, Copy, Debug)]
struct Suspicion {
    slowdown: Slowdown,
    resource: Resource,
    reference_rate: u64,
}

#[derive(Clone, Debug, Default)]
pub struct SpeedState {
    /// By [`Resource`], as last reported.
    speeds: [Speed; Resource::ALL.len()],
    round_trip: Duration,
    /// The gaps between its server's heartbeats.
    pauses: PauseHistory,
    suspect_tick_count: u64,
    /// By [`Slowdown`], the last tick with at least that one.
    last_suspect_ticks: [Option<u64>; 2],
    pub is_slow: bool,
    quarantine_end_tick: u64,
    quarantine_count: usize,
    /// The resource that caused the last quarantine, and the pool's rate then.
    cause: (Resource, u64),
}

impl SpeedState {
    pub fn get_write_rate(&self) -> Option<u64> {
        self.get_speed(Resource::DiskWrites).rate
    }

    pub fn find_slow_cause(&self) -> Option<SlowCause> {
        self.is_slow.then_some(match self.cause.0 {
            Resource::DiskWrites => SlowCause::DiskWrites,
            Resource::DiskReads => SlowCause::DiskReads,
            Resource::ServerBandwidth | Resource::ServerLatency => SlowCause::Server,
        })
    }

    pub(super) fn record_heartbeat(&mut self, heartbeat: &Heartbeat, report: &TargetHeartbeat) {
        self.speeds[..3].copy_from_slice(&[report.write_speed, report.read_speed, heartbeat.node_speed]);
        self.round_trip = heartbeat.round_trip;
    }

    /// A server that hardly runs also reports late, so the leader measures its pauses itself.
    fn update_latency(&mut self, last_heartbeat_tick: u64, tick: u64) {
        let convert_tick = |tick| TICK_INTERVAL.mul_f64(tick as f64);
        if tick - last_heartbeat_tick >= SUSPECT_TICKS {
            self.pauses.record_pause(convert_tick(last_heartbeat_tick)..convert_tick(tick));
        }
        let latency = self.round_trip.max(self.pauses.get_repeated_pause(convert_tick(tick)));
        self.speeds[Resource::ServerLatency as usize] = convert_latency(latency, MAX_ROUND_TRIP);
    }

    fn get_speed(&self, resource: Resource) -> Speed {
        self.speeds[resource as usize]
    }

    /// Returns whether `is_slow` has changed.
    fn update_quarantine(&mut self, tick: u64, confirmed: Option<Suspicion>) -> bool {
        let was_slow = self.is_slow;
        if let Some(Suspicion { resource, reference_rate, .. }) = confirmed.filter(|_| !was_slow) {
            self.quarantine_count = (self.quarantine_count + 1).min(QUARANTINE_TICKS.len());
            (self.is_slow, self.cause) = (true, (resource, reference_rate));
        }
        let (speed, reference_rate) = (self.get_speed(self.cause.0), self.cause.1);
        if self.is_slow && (!was_slow || speed.is_backlogged) {
            self.quarantine_end_tick = tick + QUARANTINE_TICKS[self.quarantine_count - 1];
        } else if tick >= self.quarantine_end_tick {
            self.is_slow = false;
            let probation_ticks = if self.cause.0 == Resource::ServerBandwidth {
                BANDWIDTH_PROBATION_TICKS
            } else {
                PROBATION_TICKS
            };
            if tick >= self.quarantine_end_tick + probation_ticks
                && speed.rate.is_some_and(|rate| rate >= reference_rate / 2)
            {
                self.quarantine_count = 0;
            }
        }
        self.is_slow != was_slow
    }
}

impl ClusterMap {
    /// Returns whether most servers get far quicker answers from a follower than from this leader.
    pub fn is_leader_slow(&self, min_delay: LeaderDelay) -> bool {
        let servers = self.servers.values().filter(|server| server.is_up);
        servers.clone().filter(|server| server.leader_delay >= min_delay).count() * 2 > servers.count()
    }

    /// Returns whether `target` is avoided for its server's link or CPU, which a popular file can also saturate.
    pub fn is_on_slow_server(&self, target: TargetId) -> bool {
        self.get_target(target).speed.find_slow_cause() == Some(SlowCause::Server)
    }

    /// Returns whether `target`, which was slow and has not proved to be fast, must not yet join a write set of `members`.
    /// The writes that wait for them would start again, and once more after a relapse.
    pub(crate) fn must_postpone_return(&self, target: TargetId, members: &[TargetId]) -> bool {
        let is_backlogged =
            |&member| self.get_target(member).speed.get_speed(Resource::DiskWrites).is_backlogged;
        self.get_target(target).speed.quarantine_count > 0 && members.iter().any(is_backlogged)
    }

    fn compute_pool_rate(&self, pool: &Option<String>, resource: Resource) -> u64 {
        let is_peer = |id| self.is_reachable(id) && self.get_server(id).record.pool == *pool;
        let is_disk = resource <= Resource::DiskReads;
        let mut servers = BTreeSet::new();
        let peers = self.targets.iter().filter(|(id, peer)| {
            is_peer(**id) && !peer.speed.is_slow && (is_disk || servers.insert(peer.record.server))
        });
        let peers: Vec<_> = peers.map(|(_, peer)| &peer.speed).collect();
        // Those that share a saturated device or machine get rates in proportion to their queues. A slow target soon holds all
        // callers that cannot avoid it, which ends the backlog of the others.
        let backlog_count = peers.iter().filter(|peer| peer.get_speed(resource).is_backlogged).count();
        let max_count = if is_disk { peers.len() / 2 } else { peers.len() * 3 / 4 };
        if backlog_count > max_count.max(1) {
            return 0;
        }
        // An idle server remembers its peak under another mix of requests, which a saturated one does not reach.
        let saturated = peers.iter().map(|peer| peer.get_speed(resource)).filter(|speed| speed.is_backlogged);
        if resource == Resource::ServerBandwidth && saturated.clone().count() >= MIN_SATURATED_SERVER_COUNT {
            return compute_reference_rate(saturated.filter_map(|speed| speed.rate));
        }
        // Only primaries serve reads, and a disk reads at least as fast as it writes.
        let fallback = if resource == Resource::DiskReads { Resource::DiskWrites } else { resource };
        compute_reference_rate(
            peers.iter().filter_map(|peer| peer.get_speed(resource).rate.or(peer.get_speed(fallback).rate)),
        )
    }

    fn find_suspect_targets(&self) -> BTreeMap<TargetId, Suspicion> {
        let (mut pool_rates, mut suspects) = (BTreeMap::new(), BTreeMap::new());
        for (&id, target) in &self.targets {
            let suspicions = Resource::ALL.into_iter().rev().filter_map(|resource| {
                let speed = target.speed.get_speed(resource);
                let pool = (speed.is_backlogged && self.is_reachable(id))
                    .then(|| &self.get_server(id).record.pool)?;
                let reference_rate = *pool_rates
                    .entry((pool, resource))
                    .or_insert_with(|| self.compute_pool_rate(pool, resource));
                // A target that is slow again after its return need not wait until the others' backlogs end.
                let SpeedState { quarantine_count, cause, .. } = target.speed;
                let is_relapse = reference_rate == 0 && quarantine_count > 0 && cause.0 == resource;
                let reference_rate = if is_relapse { cause.1 } else { reference_rate };
                Some(Suspicion { slowdown: find_slowdown(speed, reference_rate)?, resource, reference_rate })
            });
            suspects.extend(suspicions.max_by_key(|suspicion| suspicion.slowdown).map(|worst| (id, worst)));
        }
        suspects
    }

    /// Returns whether `suspicion` has lasted, and is shared by so few servers that they have no common cause.
    fn is_confirmed(&self, state: &SpeedState, Suspicion { slowdown, resource, .. }: Suspicion) -> bool {
        let is_lasting = state.suspect_tick_count >= MODERATE_CONFIRMATION_TICKS;
        let is_due = is_lasting
            || (slowdown == Slowdown::Severe && state.suspect_tick_count >= SEVERE_CONFIRMATION_TICKS);
        if state.is_slow || !is_due {
            return false;
        }
        let memory_ticks = if is_lasting { MODERATE_CONFIRMATION_TICKS } else { SUSPICION_TTL_TICKS };
        let count_servers = |includes_quarantines: bool| {
            let is_similar = |Target { speed, .. }: &&Target| {
                (includes_quarantines && speed.is_slow)
                    || speed.last_suspect_ticks[slowdown as usize]
                        .is_some_and(|tick| self.tick - tick < memory_ticks)
            };
            // The backlog of a hung disk never ends.
            let targets = self.targets.values().filter(|target| !target.is_stalled_alone);
            BTreeSet::from_iter(targets.filter(is_similar).map(|target| target.record.server)).len()
        };
        let max_count = (self.servers.len() / 10).max(1);
        // Saturation can cause all but a severe loss of bandwidth, and would then move from server to server.
        let is_certain = slowdown == Slowdown::Severe && resource != Resource::ServerLatency;
        count_servers(false) <= max_count
            && count_servers(true) <= if is_certain { 2 * max_count } else { max_count }
    }

    /// Returns whether a target has entered or left its quarantine.
    pub(crate) fn detect_slow_targets(&mut self) -> bool {
        for target in self.targets.values_mut() {
            let server = &self.servers[&target.record.server];
            match server.last_heartbeat_tick {
                Some(last_tick) if server.is_up => target.speed.update_latency(last_tick, self.tick),
                _ => target.speed.pauses = PauseHistory::default(),
            }
        }
        let (tick, suspects) = (self.tick, self.find_suspect_targets());
        for (id, target) in &mut self.targets {
            let (state, suspicion) = (&mut target.speed, suspects.get(id));
            state.suspect_tick_count = suspicion.map_or(0, |_| state.suspect_tick_count + 1);
            if let Some(suspicion) = suspicion {
                state.last_suspect_ticks[..=suspicion.slowdown as usize].fill(Some(tick));
            }
        }
        let mut confirmed = suspects;
        confirmed.retain(|id, suspicion| self.is_confirmed(&self.get_target(*id).speed, *suspicion));
        let mut has_changed = false;
        for (id, target) in &mut self.targets {
            let state = &mut target.speed;
            if state.update_quarantine(tick, confirmed.get(id).copied()) {
                has_changed = true;
                let (server, (resource, pool_rate)) =
                    (&self.servers[&target.record.server].record.name, state.cause);
                if let Some(cause) = state.find_slow_cause() {
                    let rate = state.get_speed(resource).rate;
                    tracing::warn!(target = %id, ?server, %cause, rate, pool_rate, "a target is slow; avoiding it");
                } else {
                    tracing::info!(target = %id, ?server, "using a target again that was slow");
                }
            }
        }
        has_changed
    }
}
