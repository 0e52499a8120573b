//! What the leader knows about servers, disks and links: their records, and what heartbeats and reports add.
//!
//! Time is counted in ticks of the monitor task. A leader that is paused or overloaded counts fewer ticks,
//! so it does not mistake its own delay for the silence of others.

mod admission;
mod outages;
mod pending_frees;
mod pools;
mod probes;
mod slow_targets;
mod spread;
mod trash;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;
use stripefs_controller_state::command::membership::HeartbeatSample;
use stripefs_controller_state::record::{ObjectRecord, Replica, ServerRecord, TargetLineage, TargetRecord};
use stripefs_layout::{Epoch, ServerId, TargetId};
use stripefs_protocol::metadata::{
    DamageState, DiskHealth, Heartbeat, LeaderDelay, ServerState, TargetUsage,
};
use stripefs_protocol::object::ReplicaLocation;
use stripefs_protocol::timing::SILENCE_TIMEOUT;

pub use self::admission::HeadroomUse;
pub use self::pools::{Pool, SpaceDefect, USAGE_DELAY_TICKS};
use self::slow_targets::SpeedState;
pub use self::spread::Spread;
use crate::busy_targets::BusyTargets;
use crate::groups::CodingPolicy;
use crate::hash::get_ring_position;
use crate::space::Reservations;

pub const TICK_INTERVAL: Duration = Duration::from_millis(100);

pub const fn count_ticks(duration: Duration) -> u64 {
    (duration.as_millis() / TICK_INTERVAL.as_millis()) as u64
}

const DOWN_TICKS: u64 = count_ticks(SILENCE_TIMEOUT);
/// Two missed heartbeats. Enough to avoid a server, and with a report about it to replace it.
const SUSPECT_TICKS: u64 = 6;
/// Applies when most servers are silent, which more likely is the leader's fault than theirs.
const MASS_SILENCE_DOWN_TICKS: u64 = 50;
/// Silence in more failure domains, and of more than a tenth of the servers, is taken for overload too.
const MAX_FAILED_DOMAIN_COUNT: usize = 3;
/// The time that servers get to find a new leader.
const DISCOVERY_TICKS: u64 = 20;
/// Replaces the rest of that time once most servers have found it.
const LATE_DISCOVERY_TICKS: u64 = 5;
/// A server gets replicas back after it has sent regular heartbeats for this long.
const STABLE_TICKS: u64 = 10;
const STALL_TICKS: u64 = 5;
/// Applies to disks that stall together, as behind one controller, on one server or in at most half of all disks.
const SHARED_STALL_TICKS: u64 = 15;
/// Stalls within this time of each other count as simultaneous.
const STALL_MEMORY_TICKS: u64 = 30;
/// Keeps servers that come and go from saturating the leader. A client's report wakes its file at once.
const WAKE_UPS_PER_TICK: u64 = 1000;
/// A read-only primary serves no read this long after its last heartbeat. The margin covers the clock rates, and a page
/// lease that began at the end.
pub const LEASE_END_TICKS: u64 = count_ticks(stripefs_protocol::timing::READ_ONLY_LEASE) * 3 / 2;
pub const LINK_FAILURE_TTL_TICKS: u64 = 100;

#[derive(Clone, Debug)]
pub struct Server {
    pub record: ServerRecord,
    /// When this leader learned of `record.registration`.
    pub registration_tick: u64,
    /// Set if a process may still run although it was removed, or replaced at another address. No heartbeat of it was
    /// accepted after this tick.
    pub superseded_process_tick: Option<u64>,
    /// `None` until this leader hears from the server.
    pub last_heartbeat_tick: Option<u64>,
    /// The last heartbeat that came through a follower, because the server could not reach this leader.
    last_relay_tick: Option<u64>,
    /// Tells whether a heartbeat has arrived since some event.
    pub heartbeat_count: u64,
    pub relayed_heartbeat_count: u64,
    regular_since_tick: u64,
    pub is_up: bool,
    /// The registered process has announced its exit. Its last heartbeats may still arrive.
    has_stopped: bool,
    leader_delay: LeaderDelay,
    /// Consecutive probes that failed while heartbeats arrived.
    failed_probe_count: u32,
    has_answered_probe: bool,
    /// `heartbeat_count` at the last probe that was counted.
    probed_heartbeat_count: u64,
    /// It counts as down despite its heartbeats, which use a connection that it has opened itself.
    is_port_blocked: bool,
}

#[derive(Clone, Debug)]
pub struct Target {
    pub record: TargetRecord,
    pub lineage: TargetLineage,
    pub durable_counter: u64,
    pub usage: TargetUsage,
    copied_bytes: pools::CopiedBytes,
    pub health: DiskHealth,
    pub damage: DamageState,
    pub speed: SpeedState,
    stalled_tick_count: u64,
    last_stall_tick: Option<u64>,
    /// Stalled while most other disks are not, so that a failover helps.
    is_stalled_alone: bool,
    /// The tick since which the target has been unavailable.
    outage_tick: Option<u64>,
    /// When this leader first saw that the registered process reports the disk as failed.
    failure_tick: Option<u64>,
    /// The length of the same outage under earlier leaders, and before short returns of its server.
    earlier_outage_ticks: u64,
    /// The referenced replicas that remain, while the target is drained or repaired.
    evacuation_count: Option<u64>,
}

#[derive(Clone, Debug, Default)]
pub struct ClusterMap {
    pub tick: u64,
    pub membership_revision: u64,
    /// Set by a change that may need work, or allow work that was impossible.
    pub has_unannounced_change: bool,
    next_announcement_tick: u64,
    grace_ticks: u64,
    /// The silence of a server that this leader has not heard from counts from this tick.
    discovery_end_tick: u64,
    /// IDs are allocated in ascending order, so both maps are sorted.
    pub servers: IndexMap<ServerId, Server, FxBuildHasher>,
    pub targets: IndexMap<TargetId, Target, FxBuildHasher>,
    /// All targets, in the order in which placement visits them.
    pub ring: Vec<TargetId>,
    /// The sum of all files' reservations.
    pub reservations: Reservations,
    pending_frees: BTreeMap<TargetId, pending_frees::PendingFrees>,
    pub busy_targets: BusyTargets,
    trash: trash::TrashSpace,
    /// As of the last tick.
    pub pools: BTreeMap<Option<String>, Pool>,
    /// The members of each of `pools`, in ascending order.
    pool_targets: BTreeMap<Option<String>, Vec<TargetId>>,
    /// Of each named pool and, under `None`, of the whole cluster.
    spreads: BTreeMap<Option<String>, Spread>,
    pub coding: CodingPolicy,
    pub defect: Option<SpaceDefect>,
    /// The tick of the last report about each pair of servers, lower ID first.
    failed_links: BTreeMap<(ServerId, ServerId), u64>,
}

impl ClusterMap {
    pub fn new(repair_grace_period: Duration) -> Self {
        Self {
            grace_ticks: count_ticks(repair_grace_period),
            discovery_end_tick: DISCOVERY_TICKS,
            ..Self::default()
        }
    }

    pub fn with_coding(self, coding: CodingPolicy) -> Self {
        Self { coding, ..self }
    }

    /// Takes over the records of a newer `revision`.
    pub fn update_membership(
        &mut self,
        revision: u64,
        servers: Vec<(ServerId, ServerRecord)>,
        targets: Vec<(TargetId, TargetRecord)>,
    ) {
        if revision <= self.membership_revision {
            return;
        }
        let servers = BTreeMap::from_iter(servers);
        for (id, record) in targets {
            let registration = servers.get(&record.server).map(|server| server.registration);
            let known_registration =
                self.servers.get(&record.server).map(|server| server.record.registration);
            match self.targets.get_mut(&id) {
                Some(target) if registration == known_registration => target.record = record,
                Some(target) => {
                    let earlier_outage_ticks =
                        target.count_outage_ticks(self.tick).unwrap_or(target.earlier_outage_ticks);
                    *target = Target { earlier_outage_ticks, ..Target::new(record) };
                }
                None => drop(self.targets.insert(id, Target::new(record))),
            }
        }
        for (id, record) in servers {
            match self.servers.get_mut(&id) {
                Some(server) if server.record.registration == record.registration => server.record = record,
                _ => {
                    self.failed_links.retain(|link, _| link.0 != id && link.1 != id);
                    let (previous, is_removed) =
                        (self.servers.get(&id), record.state == ServerState::Removed);
                    let superseded_process_tick = match previous {
                        Some(previous) if is_removed || previous.record.address != record.address => {
                            (!previous.has_stopped).then(|| {
                                previous.last_heartbeat_tick.max(previous.last_relay_tick).unwrap_or(0)
                            })
                        }
                        _ => is_removed.then_some(0),
                    };
                    let server = Server {
                        superseded_process_tick: superseded_process_tick
                            .max(previous.and_then(|previous| previous.superseded_process_tick)),
                        is_up: record.state != ServerState::Removed,
                        record,
                        last_heartbeat_tick: (self.tick > 0).then_some(self.tick),
                        registration_tick: self.tick,
                        last_relay_tick: None,
                        has_stopped: false,
                        leader_delay: LeaderDelay::Rare,
                        failed_probe_count: 0,
                        has_answered_probe: false,
                        probed_heartbeat_count: 0,
                        is_port_blocked: false,
                        heartbeat_count: 0,
                        relayed_heartbeat_count: 0,
                        regular_since_tick: self.tick,
                    };
                    self.servers.insert(id, server);
                }
            }
        }
        self.ring = self.targets.keys().copied().collect();
        self.ring.sort_by_key(|&target| get_ring_position(target));
        self.update_pools();
        self.membership_revision = revision;
        self.has_unannounced_change = true;
    }

    /// Must follow [`Self::update_membership`] for the same `revision`.
    pub fn update_lineages(&mut self, revision: u64, lineages: Vec<(TargetId, TargetLineage)>) {
        for (id, lineage) in lineages.into_iter().filter(|_| revision == self.membership_revision) {
            self.targets.entry(id).and_modify(|target| target.lineage = lineage);
        }
    }

    /// Returns whether the sender is the registered process of its server.
    pub fn record_heartbeat(&mut self, heartbeat: &Heartbeat) -> bool {
        let is_suspect = self.servers.get(&heartbeat.server).is_some_and(|server| self.is_suspect(server));
        let Some(server) = self.servers.get_mut(&heartbeat.server) else { return false };
        if server.record.registration != heartbeat.registration {
            return false;
        }
        if server.has_stopped {
            return true;
        }
        if is_suspect || server.is_port_blocked {
            server.regular_since_tick = self.tick;
        }
        let mut has_changed = server.is_up == server.is_port_blocked;
        (server.is_up, server.last_heartbeat_tick) = (!server.is_port_blocked, Some(self.tick));
        server.heartbeat_count += 1;
        server.leader_delay = heartbeat.leader_delay;
        for report in &heartbeat.targets {
            if let Some(target) = self.targets.get_mut(&report.target)
                && target.record.server == heartbeat.server
                && target.health != DiskHealth::Failed
            {
                has_changed |= report.health == DiskHealth::Failed;
                target.durable_counter = target.durable_counter.max(report.durable_counter);
                (target.usage, target.health) = (report.usage, report.health);
                target.damage = report.damage;
                target.speed.record_heartbeat(heartbeat, report);
            }
        }
        self.has_unannounced_change |= has_changed;
        true
    }

    pub fn record_stop(&mut self, id: ServerId, registration: Epoch) {
        if let Some(server) = self.servers.get_mut(&id)
            && server.record.registration == registration
        {
            tracing::info!(server = %id, name = ?server.record.name, "a storage server stops");
            (server.is_up, server.has_stopped, self.has_unannounced_change) = (false, true, true);
        }
    }

    /// Returns false if the sender was removed or replaced.
    pub fn record_relayed_heartbeat(&mut self, heartbeat: &Heartbeat) -> bool {
        if let Some(server) = self.servers.get_mut(&heartbeat.server) {
            server.last_relay_tick = Some(self.tick);
            server.relayed_heartbeat_count += u64::from(server.record.registration == heartbeat.registration);
        }
        self.servers
            .get(&heartbeat.server)
            .is_none_or(|server| server.record.registration <= heartbeat.registration)
    }

    /// Returns whether more servers reach only a follower than reach this leader. Silence alone proves
    /// nothing: an election does not help when the servers are down, and harms when the leader is overloaded.
    pub fn is_leader_isolated(&self) -> bool {
        let is_recent = |tick: Option<u64>| tick.is_some_and(|tick| self.tick - tick < SUSPECT_TICKS);
        let (mut relayed_count, mut direct_count) = (0, 0);
        for server in self.servers.values() {
            if server.is_up && !self.is_suspect(server) {
                direct_count += 1;
            } else if is_recent(server.last_relay_tick) {
                relayed_count += 1;
            }
        }
        relayed_count > direct_count.max(1)
    }

    /// Returns whether a change is to be announced now, which wakes `reconciler_count` reconcilers.
    pub fn begin_announcement(&mut self, reconciler_count: usize) -> bool {
        let is_due =
            self.tick >= self.next_announcement_tick && std::mem::take(&mut self.has_unannounced_change);
        if is_due {
            self.next_announcement_tick = self.tick + reconciler_count as u64 / WAKE_UPS_PER_TICK;
        }
        is_due
    }

    pub fn advance_tick(&mut self) {
        self.tick += 1;
        let tick = self.tick;
        self.failed_links.retain(|_, report_tick| tick - *report_tick < LINK_FAILURE_TTL_TICKS);
        let has_changed =
            self.detect_silent_servers() | self.detect_stalled_disks() | self.detect_slow_targets();
        self.has_unannounced_change |= has_changed;
        self.update_outages();
        self.pools.values_mut().for_each(|pool| pool.copied_bytes.advance_tick());
        self.targets.values_mut().for_each(|target| target.copied_bytes.advance_tick());
        self.update_pools();
    }

    fn detect_silent_servers(&mut self) -> bool {
        let list_up_servers = || self.servers.values().filter(|server| server.is_up);
        let up_count = list_up_servers().count();
        let suspects = list_up_servers().filter(|server| self.is_suspect(server));
        let suspect_count = suspects.clone().count();
        let domains: BTreeSet<_> = suspects.map(|server| &server.record.failure_domain).collect();
        let is_mass_silence = (suspect_count > 1 && suspect_count * 2 > up_count)
            || (domains.len() > MAX_FAILED_DOMAIN_COUNT && suspect_count * 10 > up_count);
        if list_up_servers().filter(|server| server.last_heartbeat_tick.is_some()).count() * 2 > up_count {
            self.discovery_end_tick = self.discovery_end_tick.min(self.tick + LATE_DISCOVERY_TICKS);
        }
        let timeout = if is_mass_silence { MASS_SILENCE_DOWN_TICKS } else { DOWN_TICKS };
        let mut has_changed = false;
        for (id, server) in &mut self.servers {
            if server.is_up && server.count_silent_ticks(self.tick, self.discovery_end_tick) > timeout {
                tracing::warn!(server = %id, name = ?server.record.name, "storage server is down");
                (server.is_up, has_changed) = (false, true);
            }
        }
        has_changed
    }

    fn detect_stalled_disks(&mut self) -> bool {
        let (mut stalled_count, mut used_stalled_count, mut stalled_servers) = (0, 0, BTreeSet::new());
        for target in self.targets.values_mut() {
            if target.health == DiskHealth::Stalled
                && target.is_reachable(&self.servers[&target.record.server])
            {
                target.stalled_tick_count += 1;
                target.last_stall_tick = Some(self.tick);
            } else {
                target.stalled_tick_count = 0;
            }
            let is_recent = target.last_stall_tick.is_some_and(|tick| self.tick - tick < STALL_MEMORY_TICKS);
            stalled_count += usize::from(is_recent);
            stalled_servers.extend(is_recent.then_some(target.record.server));
            // A disk that is out of use and still stalls is no sign of overload.
            used_stalled_count += usize::from(is_recent && !target.is_stalled_alone);
        }
        let mut reachable = self.targets.keys().filter(|&&id| self.is_reachable(id));
        // The disks of one server are one fault, however many they are.
        let is_minority = 2 * stalled_count <= reachable.clone().count()
            || (stalled_servers.len() == 1
                && reachable.any(|&id| !stalled_servers.contains(&self.get_server_id(id))));
        let is_rare =
            if is_minority { used_stalled_count } else { stalled_count } <= (self.targets.len() / 10).max(1);
        let mut has_changed = false;
        for target in self.targets.values_mut() {
            let is_stalled_alone = ((is_rare || target.is_stalled_alone)
                && target.stalled_tick_count >= STALL_TICKS)
                || (is_minority && target.stalled_tick_count >= SHARED_STALL_TICKS);
            has_changed |=
                std::mem::replace(&mut target.is_stalled_alone, is_stalled_alone) != is_stalled_alone;
        }
        has_changed
    }

    /// Returns the heartbeat values that differ from the records, and takes them as recorded.
    pub fn take_heartbeat_samples(&mut self) -> Vec<HeartbeatSample> {
        let changed = self
            .targets
            .iter_mut()
            .filter(|(_, target)| target.durable_counter > target.record.durable_counter);
        let take_sample = |(id, target): (&TargetId, &mut Target)| {
            target.record.durable_counter = target.durable_counter;
            let registration = self.servers[&target.record.server].record.registration;
            HeartbeatSample {
                target: *id,
                registration,
                durable_counter: target.durable_counter,
                usage: target.usage,
            }
        };
        changed.map(take_sample).collect()
    }

    /// Panics on a target that is newer than the map; `Controller::read_state` keeps the map current.
    pub fn get_target(&self, target: TargetId) -> &Target {
        &self.targets[&target]
    }

    pub fn get_server_id(&self, target: TargetId) -> ServerId {
        self.get_target(target).record.server
    }

    pub fn get_server(&self, target: TargetId) -> &Server {
        &self.servers[&self.get_server_id(target)]
    }

    pub fn get_domain(&self, target: TargetId) -> &str {
        &self.get_server(target).record.failure_domain
    }

    pub fn get_registration(&self, target: TargetId) -> Epoch {
        self.get_server(target).record.registration
    }

    pub fn get_location(&self, replica: &Replica) -> ReplicaLocation {
        let address = self.get_server(replica.target).record.address;
        ReplicaLocation { replica: replica.id, target: replica.target, address }
    }

    /// Returns whether a server that has not found this leader yet may still be looking for it.
    pub fn is_discovering(&self) -> bool {
        self.servers.values().filter(|server| server.is_up).any(|server| match server.last_heartbeat_tick {
            None => self.tick < self.discovery_end_tick,
            Some(_) => server.awaits_first_probe() && !self.is_suspect(server),
        })
    }

    /// Counts each server without a recent heartbeat and probe as down. Failover waits longer after an election and while
    /// most servers are silent, but an administrator must not rely on such a server.
    pub fn mark_silent_servers(&mut self) {
        for server in self.servers.values_mut() {
            server.is_up &= server.answers_probes()
                && server.last_heartbeat_tick.is_some_and(|tick| self.tick - tick <= DOWN_TICKS);
        }
    }

    /// Returns false once the registered process is silent toward all metadata replicas.
    pub fn may_be_running(&self, server: &Server) -> bool {
        let blocked_tick = server.last_heartbeat_tick.filter(|_| server.is_port_blocked);
        server.is_up
            || server.last_relay_tick.max(blocked_tick).is_some_and(|tick| self.tick - tick <= DOWN_TICKS)
    }

    pub fn is_suspect(&self, server: &Server) -> bool {
        server.has_stopped || server.count_silent_ticks(self.tick, self.discovery_end_tick) >= SUSPECT_TICKS
    }

    /// Returns whether the target can be expected to answer, however slowly.
    pub fn is_reachable(&self, target: TargetId) -> bool {
        self.get_target(target).is_reachable(self.get_server(target))
    }

    /// Returns whether the target may be in a write set if no other can.
    pub fn is_working(&self, target: TargetId) -> bool {
        self.is_reachable(target) && !self.get_target(target).is_stalled_alone
    }

    /// Returns whether the target may stay in a write set.
    pub fn is_available(&self, target: TargetId) -> bool {
        self.is_working(target) && !self.get_target(target).speed.is_slow
    }

    /// Returns whether the target is available and has shown no recent sign of failure.
    pub fn is_stable(&self, target: TargetId) -> bool {
        let server = self.get_server(target);
        self.is_available(target)
            && server.last_heartbeat_tick.is_some()
            && !self.is_suspect(server)
            && self.tick - server.regular_since_tick >= STABLE_TICKS
    }

    pub fn is_draining(&self, target: TargetId) -> bool {
        self.get_server(target).record.state == ServerState::Draining
    }

    /// Returns whether the target's data is gone, as far as anyone knows.
    pub fn is_lost(&self, target: TargetId) -> bool {
        self.get_target(target).record.is_lost || self.get_server(target).record.state == ServerState::Removed
    }

    /// Returns whether the target is lost, or its server has registered while it was still opening it.
    pub fn is_omitted(&self, target: TargetId) -> bool {
        self.is_lost(target) || self.get_target(target).is_pending(self.get_server(target))
    }

    /// Returns whether the target remembers all that it did in `epoch`.
    pub fn is_reliable(&self, target: TargetId, epoch: Epoch) -> bool {
        let target = self.get_target(target);
        target.record.rollback_epoch <= epoch || target.lineage.is_epoch_retained(epoch)
    }

    pub fn is_complete(&self, object: &ObjectRecord, replica: &Replica) -> bool {
        replica.is_complete && self.is_reliable(replica.target, object.get_epoch())
    }

    fn get_link(&self, first: TargetId, second: TargetId) -> (ServerId, ServerId) {
        let (first, second) = (self.get_server_id(first), self.get_server_id(second));
        (first.min(second), first.max(second))
    }

    pub fn record_link_failure(&mut self, first: TargetId, second: TargetId) {
        let link = self.get_link(first, second);
        if link.0 != link.1 {
            self.failed_links.insert(link, self.tick);
        }
    }

    /// Returns whether the link between two targets has failed within the last `tick_count` ticks.
    pub fn has_link_failed(&self, first: TargetId, second: TargetId, tick_count: u64) -> bool {
        self.failed_links.get(&self.get_link(first, second)).is_some_and(|tick| self.tick - tick < tick_count)
    }

    /// Returns how many servers with regular heartbeats have a failed link to the target's server.
    pub fn count_failed_links(&self, target: TargetId) -> usize {
        let server = self.get_server_id(target);
        let peers = self.failed_links.keys().filter_map(|&(first, second)| {
            (first == server).then_some(second).or((second == server).then_some(first))
        });
        // After an election, a server that is dead is not suspect yet.
        let peers = peers.map(|peer| &self.servers[&peer]);
        peers.filter(|peer| peer.last_heartbeat_tick.is_some() && !self.is_suspect(peer)).count()
    }
}

impl Server {
    fn count_silent_ticks(&self, tick: u64, discovery_end_tick: u64) -> u64 {
        tick.saturating_sub(self.last_heartbeat_tick.unwrap_or(discovery_end_tick))
    }
}

impl Target {
    fn new(record: TargetRecord) -> Self {
        Self {
            durable_counter: record.durable_counter,
            usage: record.usage,
            copied_bytes: pools::CopiedBytes::default(),
            lineage: TargetLineage::default(),
            record,
            health: DiskHealth::Healthy,
            damage: DamageState::Unchecked,
            speed: SpeedState::default(),
            stalled_tick_count: 0,
            last_stall_tick: None,
            is_stalled_alone: false,
            outage_tick: None,
            failure_tick: None,
            earlier_outage_ticks: 0,
            evacuation_count: None,
        }
    }

    fn is_pending(&self, server: &Server) -> bool {
        self.lineage.runs.last().is_some_and(|run| run.registration < server.record.registration)
    }

    fn is_reachable(&self, server: &Server) -> bool {
        !self.is_pending(server) && server.is_up && !self.record.is_lost && self.health != DiskHealth::Failed
    }
}
