//! The subscriptions of one replica. They are in memory only, and travel with the replication messages, so that
//! every primary knows those that an earlier one has confirmed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use stripefs_layout::{BootTime, ClientId, Epoch, ReplicaId};
use stripefs_protocol::history::{Entry, Mutation, ObjectState};
use stripefs_protocol::lease_channel::ReplicaWatch;
use stripefs_protocol::object::{ObjectConfiguration, PriorWriteSet};
use stripefs_protocol::page_lease::*;
use stripefs_protocol::peer::{MemberMessage, PeerBody, PeerMessage, PrimaryMessage};
use stripefs_protocol::storage::StorageError;
use stripefs_protocol::timing::{PAGE_LEASE_DURATION, WRITE_ATTEMPT_LIFETIME};
use stripefs_replication::{Record, ReplicaState};

use super::replica_watches::Watch;
use super::{OverwriteLog, RunningOverwrites};
use crate::client_requests::ClientChange;
use crate::{PageLeaseDefect, StorageOptions};

/// A holder whose cursor is older than this many changes drops all of its pages.
const MAX_LOGGED_CHANGE_COUNT: usize = 4096;
const WRITE_BACK_FENCE_DURATION: Duration = PAGE_LEASE_DURATION.saturating_add(WRITE_ATTEMPT_LIFETIME);

/// The changes that this replica has acknowledged as the primary of one epoch.
struct ChangeLog {
    id: u64,
    epoch: Epoch,
    change_count: u64,
    changes: VecDeque<(ClientId, Range<u64>)>,
}

/// The holders of one coordinator.
#[derive(Default)]
struct Holders {
    digest: HolderDigest,
    /// The numbers of those that have left without an answer from the coordinator. Only the primary knows them.
    departed_numbers: BTreeSet<u64>,
}

impl Holders {
    /// Each departed holder has merged a digest that counted it, so none has enrolled after `digest.version`.
    fn merge_digest(&mut self, digest: HolderDigest) {
        self.digest.merge_digest(digest);
        let HolderDigest { version, count, checksum } = self.digest;
        if self.departed_numbers.len() as u64 == count
            && self.departed_numbers.iter().copied().fold(0, u64::wrapping_add) == checksum
        {
            *self = Self { digest: HolderDigest { version, ..HolderDigest::default() }, ..Self::default() };
        }
    }
}

pub(crate) struct Subscriptions {
    registration: Epoch,
    /// The subscriptions that this server forgot at its start have expired by then.
    forgotten_expiry: BootTime,
    skips_handover: bool,
    skips_change_log: bool,
    skips_watch_fence: bool,
    skips_watch_generation: bool,
    expiries: BTreeMap<Option<Subscriber>, BootTime>,
    /// Each extends an entry of `expiries` until its link expires.
    watches: BTreeMap<Subscriber, Vec<Watch>>,
    /// The committed size that the watches know.
    reported_size: u64,
    /// Has each coordinator of `expiries`.
    holders: BTreeMap<CoordinatorId, Holders>,
    /// The epoch that this replica was last told to activate.
    configured_epoch: Epoch,
    /// The write sets before that epoch. Once a member of one has answered, it has the time until which the
    /// best informed of them may lack a subscription.
    prior_write_sets: Vec<(PriorWriteSet, Option<BootTime>)>,
    log: Option<ChangeLog>,
    /// Until then, a write-back can have stores that are older than a committed overwrite.
    write_back_fence_end: BootTime,
    pub overwrites: OverwriteLog,
    pub running_overwrites: RunningOverwrites,
}

impl Subscriptions {
    pub fn new(options: &StorageOptions, registration: Epoch, start_time: BootTime) -> Self {
        let (expiries, configured_epoch, prior_write_sets, log) = Default::default();
        Self {
            registration,
            forgotten_expiry: start_time + PAGE_LEASE_DURATION,
            skips_handover: options.has_defect(PageLeaseDefect::SkipHandover),
            skips_change_log: options.has_defect(PageLeaseDefect::SkipChangeLog),
            skips_watch_fence: options.has_defect(PageLeaseDefect::SkipWatchFence),
            skips_watch_generation: options.has_defect(PageLeaseDefect::SkipWatchGeneration),
            expiries,
            watches: BTreeMap::new(),
            reported_size: 0,
            holders: BTreeMap::new(),
            configured_epoch,
            prior_write_sets,
            log,
            write_back_fence_end: BootTime::default(),
            overwrites: OverwriteLog::default(),
            running_overwrites: RunningOverwrites::default(),
        }
    }

    fn extend_expiry(&mut self, subscriber: Option<Subscriber>, holders: HolderDigest, expiry: BootTime) {
        let known_expiry = self.expiries.entry(subscriber).or_default();
        *known_expiry = expiry.max(*known_expiry);
        if let Some(subscriber) = subscriber {
            self.holders.entry(subscriber.coordinator).or_default().merge_digest(holders);
        }
    }

    fn remove_expired(&mut self, now: BootTime) {
        self.end_watches(|watch| watch.get_expiry() <= now);
        self.expiries.retain(|subscriber, expiry| {
            now < *expiry || subscriber.is_some_and(|subscriber| self.watches.contains_key(&subscriber))
        });
        self.holders
            .retain(|id, _| self.expiries.keys().flatten().any(|subscriber| subscriber.coordinator == *id));
    }

    fn get_digest(&self, subscriber: Option<Subscriber>) -> HolderDigest {
        let holders = subscriber.and_then(|subscriber| self.holders.get(&subscriber.coordinator));
        holders.map(|holders| holders.digest).unwrap_or_default()
    }

    fn get_unknown_expiry(&self) -> BootTime {
        self.prior_write_sets.iter().filter_map(|(_, expiry)| *expiry).max().unwrap_or_default()
    }

    pub fn list_unexpired(&self, now: BootTime) -> Vec<Subscription> {
        let known = self.expiries.iter().map(|(&subscriber, &expiry)| {
            let watches = subscriber.and_then(|subscriber| self.watches.get(&subscriber));
            (subscriber, watches.into_iter().flatten().map(Watch::get_expiry).fold(expiry, Ord::max))
        });
        known
            .chain([(None, self.get_unknown_expiry())])
            .filter(|(_, expiry)| now < *expiry)
            .map(|(subscriber, expiry)| Subscription {
                subscriber,
                remaining_time: expiry - now,
                holders: self.get_digest(subscriber),
            })
            .collect()
    }

    /// Returns whether [`Self::admit_change`] must wait for the fill of another client's writable page.
    pub fn must_delay_change(&self, change: &ClientChange, now: BootTime) -> bool {
        let is_reserved =
            |range| self.running_overwrites.is_reserved(change.client, range, change.arrival_time, now);
        change.needs_write_back && change.overwritten_range.as_ref().is_some_and(is_reserved)
    }

    /// Refuses a mutation that would reverse the order of a store through a mapping and a later overwrite.
    pub fn admit_change(&mut self, change: &ClientChange, now: BootTime) -> Result<(), StorageError> {
        if let Some(range) = change.overwritten_range.clone() {
            let holders =
                if change.needs_write_back { self.list_writable(change.client, now) } else { Vec::new() };
            let id = (change.client, change.number);
            self.running_overwrites.begin_overwrite(id, range, !holders.is_empty(), now);
            if !holders.is_empty() {
                return Err(StorageError::WritablePagesHeld(holders));
            }
        }
        if change.is_uncompared_write_back && now < self.write_back_fence_end {
            return Err(StorageError::LateWriteBack);
        }
        if change.fences_write_backs {
            // A holder that has lost its lease starts no attempt without a comparison.
            self.write_back_fence_end = now + WRITE_BACK_FENCE_DURATION;
        }
        Ok(())
    }

    /// Returns the subscriptions under which a client other than `writer` can have dirty pages.
    fn list_writable(&self, writer: ClientId, now: BootTime) -> Vec<Subscription> {
        let mut subscriptions = self.list_unexpired(now);
        subscriptions.retain(|subscription| subscription.permits_foreign_stores(writer));
        subscriptions
    }

    /// Precedes the confirmation of a [`Subscribe`] request, which thus carries it to the write set.
    pub fn add_subscriber(&mut self, call: &Subscribe, now: BootTime) {
        self.remove_expired(now);
        self.extend_expiry(Some(call.subscriber), call.holders, now + PAGE_LEASE_DURATION);
    }

    pub(super) fn add_watch(&mut self, request: &ReplicaWatch, watch: Watch, now: BootTime) {
        self.remove_expired(now);
        self.extend_expiry(Some(request.subscriber), request.holders, now);
        self.watches.entry(request.subscriber).or_default().push(watch);
    }

    /// Their subscriptions then expire like any other.
    pub(super) fn end_watches(&mut self, has_ended: impl Fn(&Watch) -> bool) {
        self.watches.retain(|subscriber, watches| {
            for watch in watches.extract_if(.., |watch| has_ended(watch)) {
                let expiry = self.expiries.entry(Some(*subscriber)).or_default();
                *expiry = watch.end_watch().max(*expiry);
            }
            !watches.is_empty()
        });
    }

    pub fn end_all_watches(&mut self) {
        self.end_watches(|_| true);
    }

    /// Precedes every message and reply that follows from `state`.
    pub fn report_state(&mut self, state: &ReplicaState) {
        if !self.skips_watch_fence {
            self.end_watches(|watch| watch.epoch != state.fenced_epoch);
        }
        let size = state.committed.attributes.size;
        if std::mem::replace(&mut self.reported_size, size) != size {
            let watches = self.watches.values().flatten().filter(|watch| watch.is_primary);
            watches.for_each(|watch| watch.report_size(size));
        }
    }

    /// Precedes the storing of `record`.
    pub fn report_record(&mut self, record: &Record) {
        if let Record::Append(Entry { mutation: Mutation::ChangeGeneration(change), .. }) = record
            && !self.skips_watch_generation
        {
            self.end_watches(|watch| watch.generation < change.generation);
        }
    }

    /// Precedes the confirmation of `call`, like [`Self::add_subscriber`].
    pub fn remove_holder(&mut self, call: &Unsubscribe) {
        if let Some(holders) = self.holders.get_mut(&call.coordinator) {
            holders.departed_numbers.extend(call.counted_holder.map(|holder| holder.number));
            holders.merge_digest(call.holders);
        }
    }

    /// Precedes the fencing for `configuration`, whose primary is this replica.
    pub fn begin_epoch(&mut self, configuration: &ObjectConfiguration) {
        if configuration.epoch <= self.configured_epoch {
            return;
        }
        self.extend_expiry(None, HolderDigest::default(), self.get_unknown_expiry());
        self.configured_epoch = configuration.epoch;
        self.prior_write_sets =
            configuration.prior_write_sets.iter().map(|set| (set.clone(), None)).collect();
        if let Some(primary) = configuration.write_set.first() {
            self.record_witness(primary.location.replica, self.registration, self.forgotten_expiry);
        }
    }

    /// `replica` has told its subscriptions. Those from before `registration` can last until `forgotten_expiry`.
    fn record_witness(&mut self, replica: ReplicaId, registration: Epoch, forgotten_expiry: BootTime) {
        for (set, expiry) in &mut self.prior_write_sets {
            if set.members.iter().any(|member| member.location.replica == replica) {
                let own_expiry =
                    if registration <= set.epoch { BootTime::default() } else { forgotten_expiry };
                *expiry = Some(expiry.map_or(own_expiry, |other| other.min(own_expiry)));
            }
        }
    }

    pub fn create_handover(&self, message: &PeerMessage, now: BootTime) -> SubscriptionHandover {
        let restart = match message.body {
            PeerBody::ToMember(PrimaryMessage::Confirm { .. } | PrimaryMessage::Activate(_)) => None,
            PeerBody::ToPrimary(MemberMessage::Fenced(_)) => {
                Some((self.registration, self.forgotten_expiry - now))
            }
            _ => return SubscriptionHandover::default(),
        };
        let write_back_fence_time = self.write_back_fence_end - now;
        SubscriptionHandover { subscriptions: self.list_unexpired(now), restart, write_back_fence_time }
    }

    /// Precedes the handling of `message`.
    pub fn apply_handover(&mut self, message: &PeerMessage, handover: SubscriptionHandover, now: BootTime) {
        if self.skips_handover {
            return;
        } else if !handover.subscriptions.is_empty() {
            self.remove_expired(now);
        }
        let fence_end = now + handover.write_back_fence_time.min(WRITE_BACK_FENCE_DURATION);
        self.write_back_fence_end = self.write_back_fence_end.max(fence_end);
        for Subscription { subscriber, remaining_time, holders } in handover.subscriptions {
            self.extend_expiry(subscriber, holders, now + remaining_time.min(PAGE_LEASE_DURATION));
        }
        if let Some((registration, remaining_time)) = handover.restart
            && message.epoch == self.configured_epoch
        {
            self.record_witness(
                message.from.replica,
                registration,
                now + remaining_time.min(PAGE_LEASE_DURATION),
            );
        }
    }

    /// Precedes the listing of the subscriptions for the reply to a mutation.
    pub fn record_change(&mut self, client: ClientId, range: Range<u64>, now: BootTime) {
        if self.skips_change_log {
            return;
        }
        self.end_watches(|watch| watch.get_expiry() <= now);
        let has_pages = |subscriber: Subscriber| subscriber.level >= PageLeaseLevel::Pages;
        let mut is_watched = false;
        for (subscriber, watches) in self.watches.iter().filter(|(subscriber, _)| has_pages(**subscriber)) {
            is_watched = true;
            if subscriber.sole_client != Some(client) && !range.is_empty() {
                let watches = watches.iter().filter(|watch| watch.is_primary);
                watches.for_each(|watch| watch.report_range(client, range.clone()));
            }
        }
        let Some(log) = self.log.as_mut() else { return };
        if !is_watched
            && !self
                .expiries
                .iter()
                .any(|(subscriber, expiry)| now < *expiry && subscriber.is_some_and(has_pages))
        {
            return self.log = None;
        }
        log.change_count += 1;
        log.changes.push_back((client, range));
        log.changes.drain(..log.changes.len().saturating_sub(MAX_LOGGED_CHANGE_COUNT));
    }

    /// Returns the current cursor, and what clients other than `client` have changed since `cursor`, if known.
    pub fn list_changes(
        &mut self,
        epoch: Epoch,
        committed: &ObjectState,
        &Subscribe { client, cursor, .. }: &Subscribe,
        create_log_id: impl FnOnce() -> u64,
    ) -> (ChangeCursor, Option<Vec<Range<u64>>>) {
        // Another replica may have been the primary in between.
        self.log.take_if(|log| log.epoch != epoch);
        let create_log =
            || ChangeLog { id: create_log_id(), epoch, change_count: 0, changes: VecDeque::new() };
        let log = self.log.get_or_insert_with(create_log);
        let first_index = cursor
            .filter(|cursor| cursor.log == log.id)
            .and_then(|cursor| log.change_count.checked_sub(cursor.change_count))
            .and_then(|new_count| log.changes.len().checked_sub(usize::try_from(new_count).ok()?));
        let ranges = first_index.map(|index| {
            let changes = log.changes.range(index..).filter(|(writer, _)| *writer != client);
            coalesce_ranges(changes.map(|(_, range)| range.clone()).collect())
        });
        // The write table is replicated, so it outlasts the epoch of the log.
        let sequence = committed.sequence;
        let is_unchanged = |cursor: ChangeCursor| {
            cursor.sequence <= sequence
                && !committed.writes.has_other_writer_after(client, cursor.previous_sequence)
        };
        let ranges = ranges.or_else(|| cursor.is_some_and(is_unchanged).then(Vec::new));
        let previous_sequence = cursor.map_or(sequence, |cursor| cursor.sequence.min(sequence));
        (ChangeCursor { log: log.id, change_count: log.change_count, sequence, previous_sequence }, ranges)
    }
}
