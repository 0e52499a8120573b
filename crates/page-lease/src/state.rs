//! What one holder of a page lease may cache and until when, as a state machine without I/O.
//!
//! The leader and a coordinator can protect a lease at the same time. Each extends it only after the recalls that
//! it has reported were issued, and an unfinished recall keeps the deadline that the lease had before it.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use stripefs_layout::{BootTime, ClientId};
use stripefs_protocol::lease_channel::WatchEvent;
use stripefs_protocol::page_lease::*;
use stripefs_protocol::timing::{
    PAGE_LEASE_DURATION, PAGE_LEASE_MARGIN, SHARED_SUBSCRIPTION_RESERVE, SUBSCRIPTION_INTERVAL,
    shorten_by_rate_error,
};

use crate::cache::PageRecall;
use crate::watch::{CONFIRMATION_TIMEOUT, FirstConfirmation, Watch, get_start_delay};

const LEVEL_COUNT: usize = PageLeaseLevel::WritablePages as usize + 1;

/// Returns the local time at which the invalidation must start, for a lease that a server extends by `duration`
/// from a time after `send_time`.
pub fn get_deadline(send_time: BootTime, duration: Duration) -> BootTime {
    send_time + shorten_by_rate_error(duration).saturating_sub(PAGE_LEASE_MARGIN)
}

/// What all objects of one generation have answered to a subscription.
pub struct ObjectReplies {
    pub subscriber: Subscriber,
    /// The [`HolderDigest::version`] of the requests.
    pub holder_version: u64,
    pub send_time: BootTime,
    /// A time on the coordinator's clock that preceded `send_time`.
    pub coordinator_time: BootTime,
    pub size: SizeBound,
    pub is_sealed: bool,
    /// The size that this client's own changes have reached.
    pub own_size: SizeBound,
    pub replies: Vec<Subscribed>,
}

/// What extends a holder's subscriptions next.
pub struct SubscriptionPlan {
    pub subscriber: Subscriber,
    /// The coordinator's holders and clock at one instant.
    pub holders: HolderDigest,
    pub coordinator_time: BootTime,
    /// When the holder subscribes, or `None` while its watch replaces that.
    pub due_time: Option<BootTime>,
    /// The subscription only bridges the wait for a confirmation.
    pub awaits_watch: bool,
    /// When it can start a watch.
    pub watch_time: Option<BootTime>,
}

/// A lease at one coordinator.
struct Enrollment {
    /// The last reply, without its ranges.
    reply: Recalls,
    /// The level that the coordinator has accepted.
    level: PageLeaseLevel,
    /// The level and deadline of the last poll whose recalls were issued.
    poll: Option<(PageLeaseLevel, BootTime)>,
    /// The subscriber and send time of the last subscription.
    subscription: Option<(Subscriber, BootTime)>,
    shared_deadline: BootTime,
    /// The recalls of `reply` were issued.
    is_reply_applied: bool,
    watch: Option<Watch>,
    /// When the next watch may start, or `None` until a subscription has followed the last one.
    watch_time: Option<BootTime>,
    /// The consecutive watches that have ended without a confirmation.
    watch_refusal_count: u32,
    is_report_requested: bool,
    report: Option<SubscriptionReport>,
    issued_round: u64,
    /// Each round that is issued and not acknowledged, with the number of the last recall before its end.
    pending_rounds: VecDeque<(u64, u64)>,
    acknowledged_round: u64,
}

#[derive(Default)]
pub struct LeaseState {
    pub requested_level: Option<PageLeaseLevel>,
    /// The highest level that the cache relies on.
    used_level: Option<PageLeaseLevel>,
    /// Covers every level.
    leader_deadline: BootTime,
    coordinator_deadlines: [BootTime; LEVEL_COUNT],
    /// The last generation in which every earlier change was recalled, and the size that the cache knows.
    known_size: SizeBound,
    is_lost: bool,
    pub loss_count: u64,
    /// The number of each unfinished recall, with the deadline by which it must finish.
    pending_recalls: BTreeMap<u64, Option<BootTime>>,
    pub last_recall_number: u64,
    enrollment: Option<Enrollment>,
    /// Recalls to pass to the cache, each with its number.
    pub outputs: Vec<(u64, PageRecall)>,
}

impl LeaseState {
    fn get_level_deadline(&self, level: PageLeaseLevel) -> BootTime {
        let deadline = self.leader_deadline.max(self.coordinator_deadlines[level as usize]);
        self.pending_recalls.values().flatten().copied().fold(deadline, Ord::min)
    }

    /// Returns `None` if the cache relies on nothing.
    pub fn get_deadline(&self) -> Option<BootTime> {
        Some(self.get_level_deadline(self.used_level.filter(|_| !self.is_lost)?))
    }

    pub fn is_lost(&self) -> bool {
        self.is_lost
    }

    pub fn get_known_size(&self) -> SizeBound {
        self.known_size
    }

    /// Returns whether the cache may now rely on `level`.
    pub fn use_level(&mut self, level: PageLeaseLevel, now: BootTime) -> bool {
        self.requested_level = self.requested_level.max(Some(level));
        let level = self.used_level.map_or(level, |used| used.max(level));
        let is_valid = !self.is_lost && now < self.get_level_deadline(level);
        if is_valid {
            self.used_level = Some(level);
        }
        is_valid
    }

    pub fn check_expiry(&mut self, now: BootTime) {
        if self.get_deadline().is_some_and(|deadline| deadline <= now) {
            (self.is_lost, self.loss_count) = (true, self.loss_count + 1);
            self.pending_recalls.values_mut().for_each(|deadline| *deadline = None);
            (self.leader_deadline, self.coordinator_deadlines) = Default::default();
            self.issue_recall(PageRecall {
                ranges: vec![WHOLE_FILE],
                is_lost: true,
                ..PageRecall::default()
            });
        }
    }

    fn issue_recall(&mut self, mut recall: PageRecall) {
        let Some(level) = self.used_level else { return };
        if level == PageLeaseLevel::Size && !recall.is_lost {
            recall.ranges.clear();
        }
        if recall != PageRecall::default() {
            self.last_recall_number += 1;
            self.pending_recalls.insert(self.last_recall_number, self.get_deadline());
            self.outputs.push((self.last_recall_number, recall));
        }
    }

    /// Recalls `range`, and acknowledges no further round before that has finished.
    pub fn extend_running_recalls(&mut self, range: Range<u64>) {
        self.issue_recall(PageRecall { ranges: vec![range], ..PageRecall::default() });
        let rounds = self.enrollment.iter_mut().flat_map(|enrollment| &mut enrollment.pending_rounds);
        rounds.for_each(|(_, number)| *number = self.last_recall_number);
    }

    pub fn finish_recall(&mut self, number: u64) {
        self.pending_recalls.remove(&number);
    }

    pub fn has_pending_recalls(&self) -> bool {
        !self.pending_recalls.is_empty()
    }

    pub fn has_finished_recalls(&self, last_number: u64) -> bool {
        self.pending_recalls.range(..=last_number).next().is_none()
    }

    /// Sets the deadline of the leader's lease, which is zero without one.
    pub fn set_leader_deadline(&mut self, deadline: BootTime, now: BootTime) {
        self.leader_deadline = deadline;
        self.check_renewal(now);
    }

    /// Precedes the release of all coordinators.
    pub fn clear_coordinator_deadlines(&mut self) {
        self.coordinator_deadlines = Default::default();
    }

    /// Extends `level` and the lower ones. Every change that may have returned must have been recalled.
    fn extend_lease(&mut self, level: PageLeaseLevel, deadline: BootTime, now: BootTime) {
        self.coordinator_deadlines[..=level as usize]
            .iter_mut()
            .for_each(|known| *known = deadline.max(*known));
        self.check_renewal(now);
    }

    fn check_renewal(&mut self, now: BootTime) {
        if self.is_lost && self.used_level.is_some_and(|level| now < self.get_level_deadline(level)) {
            self.issue_recall(PageRecall { size: Some(self.known_size.size), ..PageRecall::default() });
            self.is_lost = false;
        }
    }

    /// Recalls `ranges`, and the growth to `size` if that is in the known generation.
    pub fn recall_growth(&mut self, size: SizeBound, mut ranges: Vec<Range<u64>>) {
        let has_grown = size.generation == self.known_size.generation && size > self.known_size;
        if has_grown {
            // The last page has zeros after the old size, where an append's overflow may now be.
            ranges.push(self.known_size.size..size.size);
            self.known_size = size;
        }
        let (ranges, size) = (coalesce_ranges(ranges), has_grown.then_some(size.size));
        self.issue_recall(PageRecall { ranges, size, ..PageRecall::default() });
    }

    /// Precedes the use of a lease that the leader granted when the file had `size`.
    pub fn adopt_leader_lease(&mut self, size: SizeBound) {
        // No other client has changed the file since the grant, but anything may have happened before it.
        if size.generation > self.known_size.generation {
            self.known_size = size;
            let size = Some(size.size);
            self.issue_recall(PageRecall {
                ranges: vec![WHOLE_FILE],
                size,
                truncate_offset: size,
                is_lost: false,
            });
        }
    }

    /// Returns the coordinator that has answered, with its holders.
    pub fn leave_coordinator(&mut self) -> Option<(CoordinatorId, HolderDigest)> {
        self.enrollment.take().map(|enrollment| (enrollment.reply.coordinator, enrollment.reply.holders))
    }

    /// Returns what the next poll tells the coordinator.
    pub fn take_progress(&mut self) -> Option<HolderProgress> {
        let first_pending = self.pending_recalls.keys().next().copied().unwrap_or(u64::MAX);
        let enrollment = self.enrollment.as_mut()?;
        while let Some((round, _)) =
            enrollment.pending_rounds.pop_front_if(|(_, number)| *number < first_pending)
        {
            enrollment.acknowledged_round = round;
        }
        let (coordinator, acknowledged_round) = (enrollment.reply.coordinator, enrollment.acknowledged_round);
        Some(HolderProgress { coordinator, acknowledged_round, report: enrollment.report.take() })
    }

    pub fn has_report(&self) -> bool {
        self.enrollment.as_ref().is_some_and(|enrollment| enrollment.report.is_some())
    }

    /// Returns the number of the last recall that the next poll would acknowledge.
    pub fn get_awaited_recall(&self) -> u64 {
        let last_round = self.enrollment.as_ref().and_then(|enrollment| enrollment.pending_rounds.back());
        last_round.map_or(0, |(_, number)| *number)
    }

    /// Records a reply to a poll with `level`. [`Self::apply_recalls`] follows.
    ///
    /// If the server has restarted, returns its previous ID with the holders that it had.
    pub fn record_poll_reply(
        &mut self,
        level: PageLeaseLevel,
        reply: &Recalls,
    ) -> Option<(CoordinatorId, HolderDigest)> {
        let reply = Recalls { ranges: Vec::new(), ..*reply };
        let has_restarted = self
            .enrollment
            .as_ref()
            .is_some_and(|enrollment| enrollment.reply.coordinator != reply.coordinator);
        let previous = has_restarted.then(|| self.leave_coordinator()).flatten();
        // The objects must learn of a holder's return before it relies on shared subscriptions.
        self.enrollment.take_if(|enrollment| enrollment.reply.enrollment_version != reply.enrollment_version);
        let enrollment = self.enrollment.get_or_insert_with(|| Enrollment {
            reply: reply.clone(),
            level,
            poll: None,
            subscription: None,
            shared_deadline: BootTime::default(),
            is_reply_applied: false,
            watch: None,
            watch_time: None,
            watch_refusal_count: 0,
            is_report_requested: false,
            report: None,
            issued_round: 0,
            pending_rounds: VecDeque::new(),
            acknowledged_round: 0,
        });
        enrollment.is_report_requested |= reply.requests_report;
        (enrollment.reply, enrollment.level, enrollment.is_reply_applied) = (reply, level, false);
        previous
    }

    /// Returns whether a subscription has succeeded in the generation of the last reply, or in a later one. Only
    /// the objects know whether a truncate came with that generation.
    pub fn can_apply_recalls(&self) -> bool {
        self.enrollment.as_ref().is_some_and(|enrollment| {
            enrollment.subscription.is_some()
                && enrollment.reply.size.generation <= self.known_size.generation
        })
    }

    pub fn apply_recalls(&mut self, reply: Recalls, send_time: BootTime, now: BootTime) {
        let Some(is_new) = self.enrollment.as_ref().map(|enrollment| reply.round > enrollment.issued_round)
        else {
            return;
        };
        self.recall_growth(reply.size, if is_new { reply.ranges } else { Vec::new() });
        let Some(enrollment) = &mut self.enrollment else { return };
        if is_new {
            enrollment.issued_round = reply.round;
            enrollment.pending_rounds.push_back((reply.round, self.last_recall_number));
        }
        enrollment.is_reply_applied = true;
        enrollment.poll = Some((enrollment.level, get_deadline(send_time, PAGE_LEASE_DURATION)));
        if reply.size.generation == self.known_size.generation {
            let deadline = get_deadline(send_time, reply.shared_subscription_time.min(PAGE_LEASE_DURATION));
            enrollment.shared_deadline = enrollment.shared_deadline.max(deadline);
        }
        self.extend_by_enrollment(now);
    }

    pub fn plan_subscription(&self, client: ClientId) -> Option<SubscriptionPlan> {
        let enrollment = self.enrollment.as_ref()?;
        let Enrollment { ref reply, level, .. } = *enrollment;
        let subscriber = Subscriber {
            coordinator: reply.coordinator,
            level,
            sole_client: (!reply.is_shared).then_some(client),
        };
        let mut awaits_watch = false;
        let (due_time, watch_time) = match enrollment.subscription {
            Some((last, send_time))
                if last.level == level && self.can_apply_recalls() && !enrollment.is_report_requested =>
            {
                let mut due_time = send_time + SUBSCRIPTION_INTERVAL;
                if level == PageLeaseLevel::Size {
                    let reserve = SHARED_SUBSCRIPTION_RESERVE.as_nanos() as u64;
                    due_time = due_time.max(BootTime(enrollment.shared_deadline.0.saturating_sub(reserve)));
                }
                match enrollment
                    .watch
                    .filter(|watch| watch.can_replace(subscriber, self.known_size.generation))
                {
                    Some(Watch { wait_end: Some(time), .. }) => {
                        awaits_watch = true;
                        (Some(due_time.max(time)), None)
                    }
                    Some(watch) if watch.get_level(send_time) == Some(level) => (None, None),
                    Some(_) => (Some(send_time + SUBSCRIPTION_INTERVAL), None),
                    None => (Some(due_time), enrollment.watch_time),
                }
            }
            _ => (Some(BootTime::default()), None),
        };
        Some(SubscriptionPlan {
            subscriber,
            holders: reply.holders,
            coordinator_time: reply.time,
            due_time,
            awaits_watch,
            watch_time,
        })
    }

    pub fn apply_subscription(&mut self, objects: ObjectReplies, now: BootTime) {
        let ObjectReplies {
            subscriber,
            holder_version,
            send_time,
            coordinator_time,
            size,
            is_sealed,
            own_size,
            replies,
        } = objects;
        let known_size = self.known_size;
        let mut ranges = Vec::new();
        if !is_sealed || size.generation != known_size.generation {
            ranges.extend(
                replies.iter().flat_map(|reply| reply.changed_ranges.clone().unwrap_or(vec![WHOLE_FILE])),
            );
        }
        if size.generation > known_size.generation {
            let get_offset =
                |reply: &Subscribed| reply.attributes.get_truncate_offset_since(known_size.generation);
            // An object does not know the truncates from before its creation.
            let shrunk_size = (size.size < known_size.size).then_some(size.size);
            let truncate_offset =
                replies.iter().map(get_offset).chain(shrunk_size).min().filter(|offset| *offset < u64::MAX);
            ranges.push(
                truncate_offset
                    .map_or(known_size.size..size.size, |offset| offset.min(known_size.size)..u64::MAX),
            );
            self.known_size = size;
            // Even an equal size must be reported, because this client may have truncated the file in between.
            let size = Some(size.size);
            self.issue_recall(PageRecall {
                ranges: coalesce_ranges(ranges),
                size,
                truncate_offset,
                is_lost: false,
            });
        } else {
            self.recall_growth(if size <= own_size { known_size } else { size }, ranges);
        }
        let Some(enrollment) = self.enrollment.as_mut() else { return };
        if enrollment.reply.coordinator == subscriber.coordinator
            && enrollment.reply.enrollment_version <= holder_version
        {
            enrollment.subscription = Some((subscriber, send_time));
            enrollment.watch.take_if(|watch| !watch.can_replace(subscriber, size.generation));
            if enrollment.watch.is_none() {
                enrollment
                    .watch_time
                    .get_or_insert(send_time + get_start_delay(enrollment.watch_refusal_count));
            }
            if std::mem::take(&mut enrollment.is_report_requested) && subscriber.sole_client.is_none() {
                enrollment.report = Some(SubscriptionReport { start_time: coordinator_time, size });
            }
            self.extend_by_enrollment(now);
        }
    }

    fn extend_by_enrollment(&mut self, now: BootTime) {
        let Some(Enrollment {
            poll: Some(poll),
            subscription: Some(subscription),
            shared_deadline,
            watch,
            ..
        }) = self.enrollment
        else {
            return;
        };
        let ((level, poll_deadline), (subscriber, send_time)) = (poll, subscription);
        let own_deadline = get_deadline(send_time, PAGE_LEASE_DURATION);
        self.extend_lease(PageLeaseLevel::Size, poll_deadline.min(shared_deadline), now);
        self.extend_lease(level.min(subscriber.level), poll_deadline.min(own_deadline), now);
        if let Some(watch) = watch
            && let Some(watch_level) = watch.get_level(send_time)
        {
            self.extend_lease(level.min(watch_level), poll_deadline.min(watch.deadline), now);
        }
    }

    pub fn has_watch(&self) -> bool {
        self.enrollment.as_ref().is_some_and(|enrollment| enrollment.watch.is_some())
    }

    /// Returns whether the next poll needs no answer without a recall.
    pub fn permits_standing_poll(&self) -> bool {
        self.has_watch()
            && self.enrollment.as_ref().is_some_and(|enrollment| {
                enrollment.is_reply_applied && Some(enrollment.level) == self.requested_level
            })
    }

    /// Returns whether [`Self::extend_by_channel`] extends the level that the cache relies on.
    pub fn is_covered_by_watch(&self) -> bool {
        let Some(Enrollment {
            poll: Some((level, _)),
            subscription: Some((_, send_time)),
            watch: Some(watch),
            ..
        }) = self.enrollment
        else {
            return false;
        };
        watch.get_level(send_time).min(Some(level)) >= self.used_level
    }

    /// Follows a [`SubscriptionPlan::watch_time`]. The watch has the known generation.
    pub fn start_watch(&mut self, subscriber: Subscriber, now: BootTime) {
        let Some(enrollment) = &mut self.enrollment else { return };
        enrollment.watch_time = None;
        enrollment.watch = Some(Watch {
            subscriber,
            generation: self.known_size.generation,
            first_confirmation: None,
            wait_end: Some(now + CONFIRMATION_TIMEOUT),
            deadline: BootTime::default(),
        });
    }

    /// `own_size` is the size that this client's own changes have reached.
    pub fn apply_watch_event(&mut self, event: WatchEvent, own_size: SizeBound, now: BootTime) {
        let Some(enrollment) = &mut self.enrollment else { return };
        let Some(watch) = &mut enrollment.watch else { return };
        let (size, ranges) = match event {
            WatchEvent::Confirmed { size, uncounted_versions } => {
                let is_counted = !uncounted_versions.contains(&enrollment.reply.enrollment_version);
                watch.first_confirmation.get_or_insert(FirstConfirmation { time: now, is_counted });
                (watch.wait_end, enrollment.watch_refusal_count) = (None, 0);
                (size, Vec::new())
            }
            WatchEvent::Changed { size, ranges } => (size, ranges),
            WatchEvent::Suspended => return watch.wait_end = Some(now),
            WatchEvent::Ended => {
                enrollment.watch_refusal_count += u32::from(watch.first_confirmation.is_none());
                return self.end_watch();
            }
        };
        let size = SizeBound { generation: watch.generation, size };
        self.recall_growth(if size <= own_size { self.known_size } else { size }, ranges);
    }

    pub fn end_watch(&mut self) {
        self.enrollment.iter_mut().for_each(|enrollment| enrollment.watch = None);
    }

    /// Applies the deadlines that a channel has granted to the standing poll and to the confirmed watch.
    pub fn extend_by_channel(
        &mut self,
        poll_deadline: Option<BootTime>,
        watch_deadline: Option<BootTime>,
        now: BootTime,
    ) {
        let Some(enrollment) = &mut self.enrollment else { return };
        if let Some(((_, known), deadline)) = enrollment.poll.as_mut().zip(poll_deadline) {
            *known = deadline.max(*known);
        }
        if let Some((watch, deadline)) = enrollment.watch.as_mut().zip(watch_deadline) {
            watch.deadline = deadline.max(watch.deadline);
        }
        if poll_deadline.or(watch_deadline).is_some() {
            self.extend_by_enrollment(now);
        }
    }

    /// Returns whether the coordinator protects all that was requested, so that earlier protection can end.
    pub fn is_enrolled(&self) -> bool {
        self.enrollment
            .as_ref()
            .and_then(|enrollment| enrollment.poll.zip(enrollment.subscription))
            .is_some_and(|((level, _), (subscriber, _))| {
                Some(level.min(subscriber.level)) >= self.requested_level
            })
    }
}

#[cfg(test)]
mod tests {
    use stripefs_layout::{Epoch, Generation};

    use super::*;

    /// Returns the recalls for a holder of 6 bytes that subscribes at a new object, in a file of `size` bytes.
    fn subscribe_at_new_object(size: u64) -> Vec<PageRecall> {
        let (mut state, now) = (LeaseState::default(), BootTime::default());
        state.adopt_leader_lease(SizeBound { generation: Generation(1), size: 6 });
        state.set_leader_deadline(now + PAGE_LEASE_DURATION, now);
        assert!(state.use_level(PageLeaseLevel::Size, now));
        let coordinator = CoordinatorId { address: ([127, 0, 0, 1], 1).into(), registration: Epoch(1) };
        let cursor = ChangeCursor::default();
        let objects = ObjectReplies {
            subscriber: Subscriber { coordinator, level: PageLeaseLevel::Size, sole_client: None },
            holder_version: 0,
            send_time: now,
            coordinator_time: now,
            size: SizeBound { generation: Generation(3), size },
            is_sealed: false,
            own_size: SizeBound::default(),
            replies: vec![Subscribed { attributes: Default::default(), cursor, changed_ranges: None }],
        };
        state.apply_subscription(objects, now);
        state.outputs.into_iter().map(|(_, recall)| recall).collect()
    }

    #[test]
    fn a_new_generation_reports_its_size_even_if_no_object_knows_of_a_truncate() {
        assert_eq!(subscribe_at_new_object(6), [PageRecall { size: Some(6), ..PageRecall::default() }]);
        let truncate = PageRecall { size: Some(2), truncate_offset: Some(2), ..PageRecall::default() };
        assert_eq!(subscribe_at_new_object(2), [truncate]);
    }
}
