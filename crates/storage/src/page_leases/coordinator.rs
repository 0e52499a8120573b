//! The holders of page leases on one file at one server, as a state machine without I/O.
//!
//! Recalls go out in rounds. The changes that arrive during a round share the next one, so a holder gets one
//! message per round however many clients write.
//!
//! A mount cannot write back pages during its own truncate, so it may acknowledge a round only after that truncate's
//! publication. The rounds continue without it meanwhile, and only other clients' publications keep waiting for it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use stripefs_layout::{BootTime, ClientId};
use stripefs_protocol::page_lease::*;
use stripefs_protocol::timing::{PAGE_LEASE_DURATION, SUBSCRIPTION_INTERVAL};

/// How long a poll is held, plus up to a tick. After 500 ms a client would ask for a new route.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// How long a holder gets for a requested report before another one is asked.
const REPORT_TIMEOUT: Duration = Duration::from_millis(200);

pub(super) trait PollToken {
    /// Returns `Some` for a poll that is held until it has a recall. Its holder lasts at least until that time.
    fn get_standing_expiry(&self) -> Option<BootTime>;
}

pub(super) enum Output<P, T> {
    /// `None` if the holder has expired.
    Recalls(P, Option<Recalls>),
    /// With a size that every holder knows.
    Published(T, SizeBound),
}

struct Holder<T> {
    level: PageLeaseLevel,
    enrollment_version: u64,
    expiry: BootTime,
    /// A released holder stays until its expiry, so that a delayed poll does not bring it back.
    is_released: bool,
    /// The last round that concerned this holder.
    round: u64,
    unacknowledged_ranges: Vec<Range<u64>>,
    /// `Some` while the current round waits for this holder: the expiry that it had at the round's start.
    round_deadline: Option<BootTime>,
    /// The poll that is held, and its arrival.
    poll: Option<(T, BootTime)>,
}

struct Change {
    client: ClientId,
    level: PageLeaseLevel,
    ranges: Vec<Range<u64>>,
}

struct Publication<T> {
    token: T,
    client: ClientId,
}

/// A round that has ended without the acknowledgement of `holder`.
struct SkippedHolder {
    holder: HolderId,
    round: u64,
    /// See [`Holder::round_deadline`].
    deadline: BootTime,
}

/// `P` is the token of a poll, and `T` that of a publication.
pub(super) struct Coordinator<P, T> {
    id: CoordinatorId,
    holders: BTreeMap<HolderId, Holder<P>>,
    /// The number of unreleased holders of each client.
    holder_counts: BTreeMap<ClientId, usize>,
    digest: HolderDigest,
    round: u64,
    /// The size as of the current round.
    size: SizeBound,
    /// The size as of the last round that all holders have acknowledged.
    published_size: SizeBound,
    /// Those with a `round_deadline`.
    awaited_holders: BTreeSet<HolderId>,
    /// Publications that end with the current round.
    current_publications: Vec<Publication<T>>,
    next_publications: Vec<Publication<T>>,
    skipped_holders: Vec<SkippedHolder>,
    /// Publications that wait only for `skipped_holders`, each with its round.
    delayed_publications: Vec<(u64, Publication<T>)>,
    next_changes: Vec<Change>,
    next_size: SizeBound,
    /// The newest report.
    report: Option<SubscriptionReport>,
    next_report_request_time: BootTime,
    pub outputs: Vec<Output<P, T>>,
}

impl<P: PollToken, T> Coordinator<P, T> {
    pub fn new(id: CoordinatorId, now: BootTime) -> Self {
        Self {
            id,
            holders: BTreeMap::new(),
            holder_counts: BTreeMap::new(),
            // Starting from the clock keeps rounds and versions rising when the server forgets the file and learns it again.
            digest: HolderDigest { version: now.0, ..HolderDigest::default() },
            round: now.0,
            size: SizeBound::default(),
            published_size: SizeBound::default(),
            awaited_holders: BTreeSet::new(),
            current_publications: Vec::new(),
            next_publications: Vec::new(),
            skipped_holders: Vec::new(),
            delayed_publications: Vec::new(),
            next_changes: Vec::new(),
            next_size: SizeBound::default(),
            report: None,
            next_report_request_time: BootTime::default(),
            outputs: Vec::new(),
        }
    }

    /// Returns whether the value may be dropped.
    pub fn is_unused(&self) -> bool {
        self.holders.is_empty()
    }

    /// Returns `false` if only the expiry of a standing poll needs [`Self::handle_tick`].
    pub fn needs_ticks(&self) -> bool {
        !self.skipped_holders.is_empty() || self.holders.values().any(|holder| !holder.is_standing())
    }

    /// Returns a size that no holder's lease is extended without.
    pub fn get_recalled_size(&self) -> SizeBound {
        self.size
    }

    pub fn get_digest(&self) -> HolderDigest {
        self.digest
    }

    pub fn handle_poll(&mut self, token: P, poll: PollRecalls, now: BootTime) {
        let progress = poll.progress.filter(|progress| progress.coordinator == self.id);
        let report = progress.and_then(|progress| progress.report).filter(|report| report.start_time <= now);
        let is_new = !self.holders.contains_key(&poll.holder);
        if is_new && progress.is_some() {
            return self.outputs.push(Output::Recalls(token, None));
        } else if is_new {
            *self.holder_counts.entry(poll.holder.client).or_default() += 1;
            let HolderDigest { version, count, checksum } = self.digest;
            let checksum = checksum.wrapping_add(poll.holder.number);
            self.digest = HolderDigest { version: version + 1, count: count + 1, checksum };
        }
        self.answer_poll(poll.holder, now);
        let holder =
            self.holders.entry(poll.holder).or_insert_with(|| Holder::new(poll.level, self.digest.version));
        let is_urgent = is_new || progress.is_none() || report.is_some() || poll.level > holder.level;
        (holder.level, holder.expiry) = (holder.level.max(poll.level), now + PAGE_LEASE_DURATION);
        holder.poll = Some((token, now));
        let has_acknowledged = progress.is_some_and(|progress| progress.acknowledged_round >= holder.round);
        if has_acknowledged {
            holder.unacknowledged_ranges.clear();
            holder.round_deadline = None;
            self.awaited_holders.remove(&poll.holder);
        }
        if let Some(progress) = progress {
            self.skipped_holders.retain(|skipped| {
                skipped.holder != poll.holder || skipped.round > progress.acknowledged_round
            });
        }
        if let Some(report) = report {
            let get_order = |report: &SubscriptionReport| (report.size.generation, report.start_time);
            self.report = self.report.into_iter().chain([report]).max_by_key(get_order);
        }
        self.advance_rounds(now);
        if is_urgent || !has_acknowledged {
            self.answer_poll(poll.holder, now);
        }
    }

    /// Returns the remaining holders.
    pub fn handle_release(&mut self, id: HolderId, now: BootTime) -> HolderDigest {
        self.answer_poll(id, now);
        self.release_holder(id);
        let holder = self.holders.entry(id).or_insert_with(|| Holder::new(PageLeaseLevel::Size, 0));
        (holder.is_released, holder.expiry) = (true, now + PAGE_LEASE_DURATION);
        self.advance_rounds(now);
        self.digest
    }

    pub fn handle_publication(&mut self, token: T, change: PublishChange, now: BootTime) {
        let PublishChange { client, ranges, level, size, .. } = change;
        if ranges.is_empty() && size <= self.published_size {
            return self.outputs.push(Output::Published(token, self.published_size));
        }
        let publication = Publication { token, client };
        if ranges.is_empty() && size <= self.size {
            self.current_publications.push(publication);
        } else {
            self.next_changes.extend((!ranges.is_empty()).then_some(Change { client, level, ranges }));
            self.next_size = self.next_size.max(size);
            self.next_publications.push(publication);
        }
        self.advance_rounds(now);
    }

    pub fn handle_tick(&mut self, now: BootTime) {
        let (mut expired_holders, mut due_polls) = (Vec::new(), Vec::new());
        let mut needs_report = self.needs_report(now);
        self.skipped_holders.retain(|skipped| now < skipped.deadline);
        for (&id, holder) in &mut self.holders {
            if holder.round_deadline.take_if(|deadline| *deadline <= now).is_some() {
                self.awaited_holders.remove(&id);
            }
            expired_holders.extend((holder.get_expiry() <= now).then_some(id));
            if let Some((_, arrival_time)) = holder.poll
                && !holder.is_standing()
                && (now - arrival_time >= POLL_INTERVAL
                    || (holder.level == PageLeaseLevel::Size && std::mem::take(&mut needs_report)))
            {
                due_polls.push(id);
            }
        }
        due_polls.into_iter().for_each(|id| self.answer_poll(id, now));
        for id in expired_holders {
            self.release_holder(id);
            self.holders.remove(&id);
        }
        self.advance_rounds(now);
    }

    fn release_holder(&mut self, id: HolderId) {
        let Some(holder) = self.holders.get_mut(&id).filter(|holder| !holder.is_released) else { return };
        holder.is_released = true;
        self.skipped_holders.retain(|skipped| skipped.holder != id);
        let HolderDigest { version, count, checksum } = self.digest;
        self.digest = HolderDigest {
            version: version + 1,
            count: count - 1,
            checksum: checksum.wrapping_sub(id.number),
        };
        holder.round_deadline = None;
        self.awaited_holders.remove(&id);
        self.holder_counts.entry(id.client).and_modify(|count| *count -= 1);
        if self.holder_counts.get(&id.client) == Some(&0) {
            self.holder_counts.remove(&id.client);
        }
    }

    fn is_shared(&self) -> bool {
        self.holder_counts.len() > 1
    }

    fn needs_report(&self, now: BootTime) -> bool {
        self.is_shared()
            && now >= self.next_report_request_time
            && self.report.is_none_or(|report| now - report.start_time >= SUBSCRIPTION_INTERVAL)
    }

    /// Ends the current round if it waits only for a holder whose client is waiting for a publication.
    fn skip_publishing_holder(&mut self) {
        let mut publications = self.current_publications.iter().chain(&self.next_publications);
        if let (Some(&id), 1) = (self.awaited_holders.first(), self.awaited_holders.len())
            && publications.any(|publication| publication.client == id.client)
            && let Some(deadline) = self.holders.get_mut(&id).and_then(|holder| holder.round_deadline.take())
        {
            self.skipped_holders.push(SkippedHolder { holder: id, round: self.round, deadline });
            self.awaited_holders.clear();
        }
    }

    fn advance_rounds(&mut self, now: BootTime) {
        loop {
            self.skip_publishing_holder();
            if !self.awaited_holders.is_empty() {
                break;
            }
            if self.skipped_holders.is_empty() {
                self.published_size = self.size;
            }
            let publications = self.current_publications.drain(..);
            self.delayed_publications.extend(publications.map(|publication| (self.round, publication)));
            if self.next_publications.is_empty() {
                break;
            }
            self.start_round(now);
        }
        let finished = self.delayed_publications.extract_if(.., |(round, publication)| {
            self.skipped_holders
                .iter()
                .all(|skipped| skipped.round > *round || skipped.holder.client == publication.client)
        });
        self.outputs.extend(
            finished.map(|(_, publication)| Output::Published(publication.token, self.published_size)),
        );
    }

    fn start_round(&mut self, now: BootTime) {
        self.round += 1;
        self.current_publications = std::mem::take(&mut self.next_publications);
        let has_new_size = std::mem::replace(&mut self.size, self.next_size) < self.next_size;
        let changes = std::mem::take(&mut self.next_changes);
        let mut recalled_holders = Vec::new();
        for (&id, holder) in self.holders.iter_mut().filter(|(_, holder)| !holder.is_released) {
            let mut ranges = Vec::new();
            if holder.level > PageLeaseLevel::Size {
                let is_relevant =
                    |change: &&Change| change.client != id.client && change.level <= holder.level;
                ranges.extend(
                    changes.iter().filter(is_relevant).flat_map(|change| change.ranges.iter().cloned()),
                );
            }
            if has_new_size || !ranges.is_empty() {
                ranges.append(&mut holder.unacknowledged_ranges);
                holder.unacknowledged_ranges = coalesce_ranges(ranges);
                (holder.round, holder.round_deadline) = (self.round, Some(holder.get_expiry()));
                recalled_holders.push(id);
            }
        }
        self.awaited_holders.extend(&recalled_holders);
        recalled_holders.into_iter().for_each(|id| self.answer_poll(id, now));
    }

    /// Answers the poll of the holder `id`, if one is held.
    pub fn answer_poll(&mut self, id: HolderId, now: BootTime) {
        let (is_shared, needs_report) = (self.is_shared(), self.needs_report(now));
        let Some(holder) = self.holders.get_mut(&id) else { return };
        let requests_report = needs_report
            && !holder.is_released
            && holder.level == PageLeaseLevel::Size
            && !holder.is_standing();
        holder.expiry = holder.get_expiry();
        let Some((token, arrival_time)) = holder.poll.take() else { return };
        if requests_report {
            self.next_report_request_time = now + REPORT_TIMEOUT;
        }
        let size = self.report.map_or(self.size, |report| report.size.max(self.size));
        let report = self.report.filter(|report| report.size.generation == size.generation);
        let expiry = report.map(|report| report.start_time + PAGE_LEASE_DURATION).unwrap_or_default();
        let recalls = Recalls {
            coordinator: self.id,
            time: now,
            round: holder.round,
            ranges: holder.unacknowledged_ranges.clone(),
            size,
            holders: self.digest,
            enrollment_version: holder.enrollment_version,
            is_shared,
            shared_subscription_time: expiry - arrival_time,
            requests_report,
        };
        self.outputs.push(Output::Recalls(token, Some(recalls)));
    }
}

impl<T: PollToken> Holder<T> {
    fn get_standing_expiry(&self) -> Option<BootTime> {
        self.poll.as_ref()?.0.get_standing_expiry()
    }

    fn is_standing(&self) -> bool {
        self.get_standing_expiry().is_some()
    }

    fn get_expiry(&self) -> BootTime {
        self.expiry.max(self.get_standing_expiry().unwrap_or_default())
    }

    fn new(level: PageLeaseLevel, enrollment_version: u64) -> Self {
        Self {
            level,
            enrollment_version,
            expiry: BootTime::default(),
            is_released: false,
            round: 0,
            unacknowledged_ranges: Vec::new(),
            round_deadline: None,
            poll: None,
        }
    }
}
