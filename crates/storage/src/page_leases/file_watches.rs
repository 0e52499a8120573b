//! A coordinator's watches and its links to other servers, as a state machine without I/O.
//!
//! Holders with the same subscriber and routes share a watch. A renewal's work is proportional to what has changed.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use stripefs_layout::{BootTime, ClientId, Epoch, FileId, Generation, ReplicaId, TargetId};
use stripefs_protocol::lease_channel::*;
use stripefs_protocol::object::ReplicaLocation;
use stripefs_protocol::page_lease::{HolderDigest, SizeBound, Subscriber, coalesce_ranges};
use stripefs_protocol::timing::{MAX_CLOCK_RATE_ERROR, PAGE_LEASE_DURATION, SUBSCRIPTION_INTERVAL};

use super::TICK_INTERVAL;

/// A link whose last answered request is older suspends its watches, so that it ends no other lease.
const MAX_RENEWAL_AGE: Duration = Duration::from_millis(1600);
/// Bounds the time for which one request occupies its connection's reader.
const MAX_CHANGED_WATCH_COUNT: usize = 2048;

/// A channel, and the ID of its command.
pub(super) type WatcherId = (u64, u64);

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct WatchKey {
    file: FileId,
    generation: Generation,
    subscriber: Subscriber,
    primaries: Vec<(SocketAddr, TargetId, ReplicaId)>,
}

struct FileWatch {
    key: WatchKey,
    /// As of the watch's start.
    holders: HolderDigest,
    /// The digest's version at the first confirmation.
    confirmed_version: Option<u64>,
    watchers: BTreeMap<WatcherId, ClientId>,
    /// The link and the ID of each replica's watch.
    replicas: Vec<(SocketAddr, u64)>,
    /// The number of those that have not started, or whose link is late.
    unconfirmed_count: usize,
    size: u64,
}

impl FileWatch {
    fn create_confirmation(&self) -> Option<WatchEvent> {
        let last_version = self.confirmed_version.filter(|_| self.unconfirmed_count == 0)?;
        let uncounted_versions = self.holders.version + 1..last_version + 1;
        Some(WatchEvent::Confirmed { size: self.size, uncounted_versions })
    }
}

struct LinkedReplica {
    watch: u64,
    location: ReplicaLocation,
    has_started: bool,
}

#[derive(Default)]
struct Link {
    /// Is chosen with the first request.
    id: u64,
    next_number: u64,
    replicas: BTreeMap<u64, LinkedReplica>,
    unsent_starts: BTreeMap<u64, ReplicaWatch>,
    unsent_stops: Vec<(u64, ReplicaLocation)>,
    send_time: BootTime,
    is_in_flight: bool,
    /// The send time of the last answered request, unless the link is late.
    renewal_time: Option<BootTime>,
}

#[derive(Default)]
pub(super) struct FileWatches {
    last_id: u64,
    ids: BTreeMap<WatchKey, u64>,
    watches: BTreeMap<u64, FileWatch>,
    watchers: BTreeMap<WatcherId, u64>,
    links: BTreeMap<SocketAddr, Link>,
    /// An old link has stopped counting for [`Self::get_expiry`], which all holders should learn at once.
    pub has_dropped_link: bool,
    pub events: Vec<(WatcherId, WatchEvent)>,
}

impl FileWatches {
    pub fn is_idle(&self) -> bool {
        self.links.is_empty()
    }

    /// Returns until when, on any server's clock, the subscriptions of all confirmed watches last.
    pub fn get_expiry(&self, now: BootTime) -> BootTime {
        let age = now - self.links.values().filter_map(|link| link.renewal_time).min().unwrap_or(now);
        now + PAGE_LEASE_DURATION.saturating_sub(age.div_f64(1.0 - MAX_CLOCK_RATE_ERROR))
    }

    /// `holders` is the current digest of the file's holders.
    pub fn add_watcher(&mut self, watcher: WatcherId, start: StartWatch, holders: HolderDigest) {
        self.remove_watcher(watcher);
        let StartWatch { capability, client, subscriber, primaries } = start;
        let key = WatchKey {
            file: capability.file,
            generation: capability.generation,
            subscriber,
            primaries: primaries
                .iter()
                .map(|primary| (primary.address, primary.target, primary.replica))
                .collect(),
        };
        let id = self.ids.get(&key).copied().unwrap_or_else(|| {
            self.last_id += 1;
            let id = self.last_id;
            self.ids.insert(key.clone(), id);
            let (confirmed_version, watchers, replicas, unconfirmed_count, size) = Default::default();
            let watch =
                FileWatch { key, holders, confirmed_version, watchers, replicas, unconfirmed_count, size };
            self.watches.insert(id, watch);
            primaries.into_iter().for_each(|location| self.add_replica(id, location, None));
            id
        });
        let Some(watch) = self.watches.get_mut(&id) else { return };
        self.watchers.insert(watcher, id);
        watch.watchers.insert(watcher, client);
        self.events.extend(watch.create_confirmation().map(|event| (watcher, event)));
    }

    pub fn remove_watcher(&mut self, watcher: WatcherId) {
        let Some(id) = self.watchers.remove(&watcher) else { return };
        let Some(watch) = self.watches.get_mut(&id) else { return };
        watch.watchers.remove(&watcher);
        if watch.watchers.is_empty() {
            self.end_watch(id);
        }
    }

    pub fn remove_channel(&mut self, channel: u64) {
        let watchers = self.watchers.range((channel, 0)..=(channel, u64::MAX)).map(|(watcher, _)| *watcher);
        Vec::from_iter(watchers).into_iter().for_each(|watcher| self.remove_watcher(watcher));
    }

    fn add_replica(&mut self, id: u64, location: ReplicaLocation, epoch: Option<Epoch>) {
        let Some(watch) = self.watches.get_mut(&id) else { return };
        self.last_id += 1;
        watch.replicas.push((location.address, self.last_id));
        watch.unconfirmed_count += 1;
        let WatchKey { file, generation, subscriber, .. } = watch.key;
        let link = self.links.entry(location.address).or_default();
        link.replicas.insert(self.last_id, LinkedReplica { watch: id, location, has_started: false });
        let start = ReplicaWatch { location, file, generation, epoch, subscriber, holders: watch.holders };
        link.unsent_starts.insert(self.last_id, start);
    }

    fn end_watch(&mut self, id: u64) {
        let Some(watch) = self.watches.remove(&id) else { return };
        self.ids.remove(&watch.key);
        for watcher in watch.watchers.into_keys() {
            self.watchers.remove(&watcher);
            self.events.push((watcher, WatchEvent::Ended));
        }
        for (address, replica_id) in watch.replicas {
            if let Some(link) = self.links.get_mut(&address)
                && let Some(replica) = link.replicas.remove(&replica_id)
                && link.unsent_starts.remove(&replica_id).is_none()
            {
                link.unsent_stops.push((replica_id, replica.location));
            }
        }
    }

    /// Returns the requests to send. Each is followed by [`Self::handle_reply`].
    pub fn handle_tick(
        &mut self,
        now: BootTime,
        mut create_link_id: impl FnMut() -> u64,
    ) -> Vec<(SocketAddr, RenewWatches)> {
        // The subscriptions of a link without replicas expire with it.
        self.links.retain(|_, link| link.is_in_flight || !link.replicas.is_empty());
        let mut requests = Vec::new();
        for (&address, link) in &mut self.links {
            if link.renewal_time.take_if(|time| now - *time > MAX_RENEWAL_AGE).is_some() {
                self.has_dropped_link = true;
                for replica in link.replicas.values().filter(|replica| replica.has_started) {
                    let Some(watch) = self.watches.get_mut(&replica.watch) else { continue };
                    if watch.unconfirmed_count == 0 {
                        self.events.extend(watch.watchers.keys().map(|id| (*id, WatchEvent::Suspended)));
                    }
                    watch.unconfirmed_count += 1;
                }
            }
            let is_due = now - link.send_time + TICK_INTERVAL / 2 >= SUBSCRIPTION_INTERVAL;
            if link.is_in_flight || (!is_due && link.unsent_starts.is_empty()) {
                continue;
            } else if link.next_number == 0 {
                link.id = create_link_id();
            }
            let started = std::iter::from_fn(|| link.unsent_starts.pop_first());
            let started = started.take(MAX_CHANGED_WATCH_COUNT).collect();
            let stopped =
                link.unsent_stops.split_off(link.unsent_stops.len().saturating_sub(MAX_CHANGED_WATCH_COUNT));
            requests
                .push((address, RenewWatches { link: link.id, number: link.next_number, started, stopped }));
            (link.next_number, link.send_time, link.is_in_flight) = (link.next_number + 1, now, true);
        }
        requests
    }

    /// `reports` is `None` after a failure. `get_holders` returns the current version of a file's digest, and the size that
    /// its holders learn before any extension.
    pub fn handle_reply(
        &mut self,
        address: SocketAddr,
        reports: Option<ReplicaReports>,
        now: BootTime,
        get_holders: impl Fn(FileId) -> (u64, SizeBound),
    ) {
        let Some(reports) = reports else {
            let renewal_time = self.links.get(&address).and_then(|link| link.renewal_time);
            self.has_dropped_link |= renewal_time.is_some();
            let replicas =
                self.links.remove(&address).into_iter().flat_map(|link| link.replicas.into_values());
            return replicas.for_each(|replica| self.end_watch(replica.watch));
        };
        let started: BTreeSet<_> = reports
            .into_iter()
            .filter_map(|(id, report)| {
                self.apply_report(address, id, report, |file| get_holders(file).1).then_some(id)
            })
            .collect();
        let Some(link) = self.links.get_mut(&address) else { return };
        link.is_in_flight = false;
        // A link that was timely stays so until the next tick, and the new replicas join it.
        let was_late = link.renewal_time.is_none();
        if was_late && now - link.send_time > MAX_RENEWAL_AGE {
            return;
        }
        link.renewal_time = Some(link.send_time);
        let replicas: Vec<_> = match was_late {
            true => link.replicas.values().filter(|replica| replica.has_started).collect(),
            false => started.iter().filter_map(|id| link.replicas.get(id)).collect(),
        };
        for replica in replicas {
            let Some(watch) = self.watches.get_mut(&replica.watch) else { continue };
            watch.unconfirmed_count -= 1;
            if watch.unconfirmed_count == 0 {
                watch.confirmed_version.get_or_insert_with(|| get_holders(watch.key.file).0);
            }
            if let Some(event) = watch.create_confirmation() {
                self.events.extend(watch.watchers.keys().map(|watcher| (*watcher, event.clone())));
            }
        }
    }

    /// Returns whether the replica's watch has started with `report`.
    fn apply_report(
        &mut self,
        address: SocketAddr,
        id: u64,
        report: ReplicaReport,
        get_recalled_size: impl Fn(FileId) -> SizeBound,
    ) -> bool {
        let Some(replica) = self.links.get_mut(&address).and_then(|link| link.replicas.get_mut(&id)) else {
            return false;
        };
        let start = report.start.filter(|_| !std::mem::replace(&mut replica.has_started, true));
        let watch_id = replica.watch;
        let Some(watch) = self.watches.get_mut(&watch_id).filter(|_| !report.has_ended) else {
            self.end_watch(watch_id);
            return false;
        };
        // The first confirmation has the size, and a writer usually publishes it first.
        let size = SizeBound { generation: watch.key.generation, size: report.size };
        let has_grown = report.size > watch.size
            && watch.confirmed_version.is_some()
            && size > get_recalled_size(watch.key.file);
        watch.size = watch.size.max(report.size);
        if has_grown || !report.ranges.is_empty() {
            for (&watcher, client) in &watch.watchers {
                let foreign_changes = report.ranges.iter().filter(|(writer, _)| *writer != client);
                let ranges =
                    coalesce_ranges(foreign_changes.flat_map(|(_, ranges)| ranges.clone()).collect());
                if has_grown || !ranges.is_empty() {
                    self.events.push((watcher, WatchEvent::Changed { size: watch.size, ranges }));
                }
            }
        }
        let Some((epoch, backups)) = start else { return false };
        backups.into_iter().for_each(|location| self.add_replica(watch_id, location, Some(epoch)));
        true
    }
}
