//! Keeps one page lease: at the metadata leader while that can protect it, and otherwise at a coordinator.

mod enrollment_channel;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use enrollment_channel::EnrollmentChannel;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use stripefs_flow::Backoff;
use stripefs_layout::{BootTime, ObjectId};
use stripefs_page_lease::{
    Holder, LeaseState, ObjectReplies, PageCache, PageRecall, Renewer, SubscriptionPlan,
};
use stripefs_protocol::lease_channel::StartWatch;
use stripefs_protocol::metadata::{AcquirePageLease, MetadataError};
use stripefs_protocol::page_lease::*;
use stripefs_protocol::timing::{
    LEASE_POLL_INTERVAL, PAGE_LEASE_DURATION, PAGE_LEASE_MARGIN, SILENCE_TIMEOUT,
};
use stripefs_rpc::Lane;
use tokio::sync::{SemaphorePermit, oneshot};

use super::OpenFile;
use super::attempt::AttemptError;
use super::departure::Departure;
use super::size::MAX_CONCURRENT_STAT_COUNT;
use super::view::ObjectView;
use crate::context::Context;
use crate::lease_channel::MAX_CONCURRENT_SUBSCRIPTION_COUNT;
use crate::retry::create_unreachable_error;
use crate::session::LeaderLease;
use crate::{Error, Result};

const RETRY_DELAY: Duration = Duration::from_millis(20);
const GRANT_BACKOFF: Backoff = Backoff::new(RETRY_DELAY, SILENCE_TIMEOUT);
/// Between the requests with which a holder at a coordinator asks the leader to take over.
const LEADER_CHECK_BACKOFF: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_secs(30));
/// A holder waits for an overdue leader until between half of this and one and a half times it before its deadline.
const LEADER_RESERVE: Duration = Duration::from_millis(300);
/// A holder has no timer of its own while the deadline of its renewer is further away than this.
const SHARED_DEADLINE_RESERVE: Duration = Duration::from_millis(900);
const SHARED_DEADLINE_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A subscription that takes longer waits for an unreachable server, and must not delay other files.
const SUBSCRIPTION_PERMIT_TIMEOUT: Duration = SILENCE_TIMEOUT;
/// A recall that takes longer may be waiting for a call in the kernel, which waits for the page of a parked read.
const BLOCKED_RECALL_TIMEOUT: Duration = Duration::from_millis(100);

impl Context {
    fn is_leader_overdue(&self) -> bool {
        self.sessions.layout_locks.lock().is_renewal_overdue(self.runtime.get_boot_time())
    }

    async fn wait_for_timely_leader(&self) {
        let _check = self.holder_limits.outage_check.lock().await;
        while self.is_leader_overdue() {
            self.runtime.sleep(SHARED_DEADLINE_CHECK_INTERVAL).await;
        }
    }

    /// Makes the holders of `renewer` start their own timers when its deadline is near.
    async fn run_renewer_timer(self: Arc<Self>, renewer: Renewer) {
        while self.lease_holders.check_renewer(renewer).is_some() {
            self.runtime.sleep(SHARED_DEADLINE_CHECK_INTERVAL).await;
        }
    }
}

/// Something that protects the lease, and that other clients' changes wait for until it is released.
enum Protection {
    Leader(LeaderLease),
    Coordinator(Departure),
}

#[derive(Default)]
struct Shared {
    lease: LeaseState,
    leader: Option<LeaderLease>,
    coordinator: Option<(SocketAddr, HolderId)>,
    /// `None` if the holder polls its coordinator by itself.
    channel: Option<EnrollmentChannel>,
    /// Set while only that extends the lease, with its deadline.
    renewer: Option<(Renewer, BootTime)>,
    /// A call waits for the next subscription.
    is_awaited: bool,
    /// Is kept until its successor protects the lease.
    replaced: Vec<Protection>,
    /// Each is released once the recall with this number has finished, and all earlier ones.
    retiring: Vec<(u64, Protection)>,
    error_count: u64,
    last_error: Option<Error>,
    is_started: bool,
    is_released: bool,
}

impl Shared {
    fn retire_replaced(&mut self) {
        let number = self.lease.last_recall_number;
        self.retiring.extend(self.replaced.drain(..).map(|protection| (number, protection)));
    }

    fn leave_coordinator(&mut self) {
        self.channel = None;
        let enrollment = self.lease.leave_coordinator();
        let create_departure = |(address, holder)| Departure { holder, address: Some(address), enrollment };
        self.replaced.extend(self.coordinator.take().map(create_departure).map(Protection::Coordinator));
    }

    fn record_poll_reply(&mut self, holder: HolderId, level: PageLeaseLevel, reply: &Recalls) {
        if let enrollment @ Some(_) = self.lease.record_poll_reply(level, reply) {
            self.replaced.push(Protection::Coordinator(Departure { holder, address: None, enrollment }));
        }
    }

    /// Returns whether a poll with `level` lacks something that the coordinator must learn.
    fn has_news(&self, level: PageLeaseLevel) -> bool {
        self.lease.requested_level > Some(level) || self.lease.has_report()
    }

    /// Returns whether it has a lease of the leader that is not recalled.
    fn has_leader_lease(&self) -> bool {
        self.leader.as_ref().is_some_and(|lease| lease.get_status().overdue_time.is_some())
    }

    /// Returns the time until which the leader's lease needs no substitute, or `None` if it does now.
    fn get_overdue_time(&self, now: BootTime) -> Option<BootTime> {
        self.leader.as_ref()?.get_status().overdue_time.filter(|time| now < *time)
    }

    /// Returns the time until which the holder stays at the leader, or `None` if it needs a coordinator now.
    fn get_departure_time(&self, reserve: Duration, now: BootTime) -> Option<BootTime> {
        let status = self.leader.as_ref()?.get_status();
        let time = status.overdue_time?.max(now + (status.deadline - now).saturating_sub(reserve));
        (now < time).then_some(time)
    }

    /// Applies what the channel has granted, and returns the renewer that needs no help to extend the lease.
    fn find_renewer(&mut self, now: BootTime) -> Option<(Renewer, BootTime)> {
        let channel = self.channel.as_ref().and_then(|channel| channel.extend_lease(&mut self.lease, now));
        let leader =
            self.leader.as_ref().map(LeaderLease::get_status).filter(|status| status.overdue_time.is_some());
        let renewers = [(Renewer::Leader, leader.map(|status| status.deadline)), (Renewer::Channel, channel)];
        let is_idle =
            !self.is_released && !self.lease.has_pending_recalls() && self.lease.get_deadline().is_some();
        renewers.into_iter().find_map(|(renewer, deadline)| {
            Some((renewer, deadline.filter(|deadline| is_idle && now + SHARED_DEADLINE_RESERVE < *deadline)?))
        })
    }
}

pub(crate) struct LeaseHolder {
    pub(crate) number: u64,
    file: Arc<OpenFile>,
    cache: Arc<dyn PageCache>,
    /// See [`LEADER_RESERVE`].
    leader_reserve: Duration,
    shared: Mutex<Shared>,
}

impl OpenFile {
    /// Returns how often the file's page lease has expired until now.
    pub(crate) fn get_page_loss_count(&self) -> u64 {
        let holder = self.page_lease_holder.lock().upgrade();
        holder.map_or(0, |holder| holder.access_state(|shared, _| shared.lease.loss_count))
    }

    /// Follows a renewal that has recalled the file's lease, or was overdue.
    pub(super) fn update_page_lease(&self) {
        // The holder leaves its renewer at once, whose deadline may no longer be its own.
        let holder = self.page_lease_holder.lock().upgrade();
        holder.inspect(|holder| holder.access_state(|_, _| ()));
        self.lease_changed.notify_waiters();
    }
}

impl Holder for LeaseHolder {
    fn get_deadline(self: Arc<Self>) -> Option<BootTime> {
        self.access_state(|shared, _| shared.lease.get_deadline())
    }

    fn get_shared_deadline(self: Arc<Self>, renewer: Renewer) -> Option<BootTime> {
        self.access_state(|_, _| ());
        self.shared.lock().renewer.filter(|(own, _)| *own == renewer).map(|(_, deadline)| deadline)
    }
}

impl LeaseHolder {
    pub(crate) fn new(file: Arc<OpenFile>, cache: Arc<dyn PageCache>) -> Arc<Self> {
        let context = file.context.clone();
        context.prepare_lease_channel();
        let leader_reserve = context.runtime.add_jitter(LEADER_RESERVE);
        let create_holder = |number| Self { number, file, cache, leader_reserve, shared: Mutex::default() };
        let holder = context.lease_holders.insert_holder(create_holder);
        *holder.file.page_lease_holder.lock() = Arc::downgrade(&holder);
        holder
    }

    /// Runs `access` on the state as of now, and performs what follows from both.
    fn access_state<T>(self: &Arc<Self>, access: impl FnOnce(&mut Shared, BootTime) -> T) -> T {
        let (context, runtime) = (&self.file.context, &self.file.context.runtime);
        let mut guard = self.shared.lock();
        let (shared, now) = (&mut *guard, runtime.get_boot_time());
        // A renewal without a recall proves that nothing has changed, even if it comes late.
        if let Some(status) = shared.leader.as_ref().map(LeaderLease::get_status) {
            shared.lease.set_leader_deadline(status.deadline, now);
            // After the margin no writer waits for a recalled lease.
            let has_expired = status.deadline + PAGE_LEASE_MARGIN <= now;
            if status.overdue_time.is_none() && (has_expired || shared.lease.is_enrolled()) {
                shared.lease.set_leader_deadline(BootTime::default(), now);
                let number = if has_expired { 0 } else { shared.lease.last_recall_number };
                shared.retiring.extend(shared.leader.take().map(|lease| (number, Protection::Leader(lease))));
            }
        }
        shared.channel.as_ref().inspect(|channel| _ = channel.extend_lease(&mut shared.lease, now));
        shared.lease.check_expiry(now);
        let result = access(shared, now);
        if let Some(channel) = shared.channel.as_mut().filter(|_| !shared.lease.has_watch()) {
            channel.stop_watch();
        }
        let renewer = shared.find_renewer(now);
        let previous_renewer = std::mem::replace(&mut shared.renewer, renewer).map(|(renewer, _)| renewer);
        let renewer = renewer.map(|(renewer, _)| renewer);
        let needs_timer =
            renewer != previous_renewer && context.lease_holders.set_renewer(self.number, renewer);
        if shared.lease.is_enrolled() {
            shared.retire_replaced();
        }
        let is_finished =
            |(number, _): &mut (u64, _)| shared.is_released || shared.lease.has_finished_recalls(*number);
        let released: Vec<_> = shared.retiring.extract_if(.., is_finished).collect();
        let mut recalls = std::mem::take(&mut shared.lease.outputs);
        recalls.retain(|_| !shared.is_released);
        drop(guard);
        if let Some(renewer) = renewer.filter(|_| needs_timer) {
            runtime.spawn(context.clone().run_renewer_timer(renewer));
        }
        if previous_renewer.is_some() && renewer != previous_renewer {
            self.file.lease_changed.notify_waiters();
        }
        released.into_iter().for_each(|(_, protection)| self.release_protection(protection));
        recalls
            .into_iter()
            .for_each(|(number, recall)| runtime.spawn(self.clone().run_recall(number, recall)));
        result
    }

    /// Boxed, because this task and [`Self::access_state`] start each other.
    fn run_recall(self: Arc<Self>, number: u64, recall: PageRecall) -> BoxFuture<'static, ()> {
        Box::pin(async move {
            self.file.lease_changed.notify_waiters();
            self.cache.invalidate(recall).await;
            self.update_state(|shared, _| shared.lease.finish_recall(number));
        })
    }

    fn update_state<T>(self: &Arc<Self>, update: impl FnOnce(&mut Shared, BootTime) -> T) -> T {
        let result = self.access_state(update);
        self.file.lease_changed.notify_waiters();
        result
    }

    /// Waits until `check` returns `Ok`. It is repeated after each update, and at the time in its `Err`.
    async fn wait_for_state<T>(
        self: &Arc<Self>,
        mut check: impl FnMut(&mut Shared, BootTime) -> Result<T, Option<BootTime>>,
    ) -> T {
        let runtime = &self.file.context.runtime;
        loop {
            let mut change = pin!(self.file.lease_changed.notified());
            change.as_mut().enable();
            match self.access_state(&mut check) {
                Ok(result) => return result,
                Err(None) => change.await,
                Err(Some(time)) => _ = runtime.run_with_timeout(time - runtime.get_boot_time(), change).await,
            }
        }
    }

    async fn wait_until(self: &Arc<Self>, condition: impl Fn(&Shared) -> bool) {
        self.wait_for_state(|shared, _| if condition(shared) { Ok(()) } else { Err(None) }).await
    }

    fn release_protection(&self, protection: Protection) {
        match protection {
            Protection::Leader(lease) => drop(lease),
            Protection::Coordinator(departure) => {
                self.file.context.runtime.spawn(self.file.clone().announce_departure(departure))
            }
        }
    }

    pub(crate) fn release_lease(self: &Arc<Self>) {
        self.update_state(|shared, _| {
            shared.is_released = true;
            shared.leave_coordinator();
            shared.replaced.extend(shared.leader.take().map(Protection::Leader));
            shared.retire_replaced();
        });
    }

    /// Returns the number of times that the lease has been lost, or `None` if it is released.
    pub(crate) async fn acquire_level(self: &Arc<Self>, level: PageLeaseLevel) -> Result<Option<u64>> {
        let try_level = |shared: &mut Shared, now| {
            let is_valid = shared.is_released || shared.lease.use_level(level, now);
            // A mount asks for the size of each lost lease, whether or not a call waits.
            let is_urgent = shared.is_awaited || level > PageLeaseLevel::Size || !shared.lease.is_lost();
            shared.is_awaited = !is_valid && is_urgent;
            is_valid.then_some((!shared.is_released).then_some(shared.lease.loss_count))
        };
        let (result, was_started, error_count) = self.access_state(|shared, now| {
            let was_started = std::mem::replace(&mut shared.is_started, true);
            if !was_started {
                self.adopt_leader_lease(shared, now);
            }
            (try_level(shared, now), was_started, shared.error_count)
        });
        if !was_started {
            self.file.context.runtime.spawn(self.clone().run_lease());
        }
        if let Some(loss_count) = result {
            return Ok(loss_count);
        }
        self.file.context.check_open()?;
        self.file.lease_changed.notify_waiters();
        Box::pin(self.wait_for_idle_renewal(error_count)).await;
        let result = self.wait_for_state(|shared, now| match (try_level(shared, now), &shared.last_error) {
            (Some(loss_count), _) => Ok(Ok(loss_count)),
            (None, Some(error)) if shared.error_count > error_count => Ok(Err(error.clone())),
            (None, _) => Err(None),
        });
        // The lease has a deadline from now on.
        Box::pin(result).await.inspect(|_| self.file.lease_changed.notify_waiters())
    }

    /// Lets the idle leases that one reply has revived query their sizes in turn.
    async fn wait_for_idle_renewal(self: &Arc<Self>, error_count: u64) {
        let renewal = async {
            self.wait_until(|shared| !shared.lease.is_lost()).await;
            let (number, (sender, receiver)) =
                (self.shared.lock().lease.last_recall_number, oneshot::channel());
            self.file.context.runtime.spawn(self.clone().limit_recall_queries(number, Some(sender)));
            _ = receiver.await;
        };
        tokio::select! {
            biased;
            () = self.wait_until(|shared| shared.is_awaited || shared.is_released || shared.error_count > error_count) => {}
            () = renewal => {}
        }
    }

    pub(crate) fn prioritize_renewal(&self) {
        let mut shared = self.shared.lock();
        let may_be_queued =
            shared.lease.is_lost() || (shared.lease.loss_count > 0 && shared.lease.has_pending_recalls());
        if may_be_queued && !std::mem::replace(&mut shared.is_awaited, true) {
            self.file.lease_changed.notify_waiters();
        }
    }

    /// Returns whether the leader protects the lease, and so recalls it before another client writes.
    pub(crate) fn excludes_other_writers(self: &Arc<Self>) -> bool {
        self.access_state(|shared, _| shared.has_leader_lease())
    }

    /// Returns once a recall has been unfinished for [`BLOCKED_RECALL_TIMEOUT`].
    pub(crate) async fn wait_for_blocked_recall(self: &Arc<Self>) {
        loop {
            self.wait_until(|shared| shared.lease.has_pending_recalls()).await;
            let number = self.shared.lock().lease.last_recall_number;
            let end = self.wait_until(|shared| shared.lease.has_finished_recalls(number));
            if self.file.context.runtime.run_with_timeout(BLOCKED_RECALL_TIMEOUT, end).await.is_err() {
                return;
            }
        }
    }

    /// Follows a read of `range` that those recalls have omitted, and that no longer waits for their overwrites.
    pub(super) fn extend_running_recalls(self: &Arc<Self>, range: Range<u64>) {
        self.update_state(|shared, _| shared.lease.extend_running_recalls(range));
    }

    /// Returns the file's size, if the leader's lease proves that it has not changed since the grant.
    pub(crate) fn get_granted_size(self: &Arc<Self>) -> Option<u64> {
        let granted_size = self.access_state(|shared, now| {
            shared.get_overdue_time(now).and(shared.leader.as_ref()).map(|lease| lease.size)
        });
        // This client's own writes and truncates bring a later generation.
        granted_size.filter(|size| size.generation == self.file.get_generation()).map(|size| size.size)
    }

    async fn run_lease(self: Arc<Self>) {
        let expire_lease = self.wait_for_state(|shared, _| match shared.is_released {
            true => Ok(()),
            false => Err(shared.lease.get_deadline().filter(|_| shared.renewer.is_none())),
        });
        tokio::select! {
            biased;
            () = expire_lease => {}
            () = self.keep_protection() => {}
        }
    }

    /// Ends with the client or the release. After that no step would yield, so the loop would occupy its thread.
    async fn keep_protection(self: &Arc<Self>) {
        let context = &self.file.context;
        let (mut backoff, mut overdue_retry) = (RETRY_DELAY, None);
        while !self.shared.lock().is_released {
            let (retry_delay, retry) = (std::mem::replace(&mut backoff, RETRY_DELAY), overdue_retry.take());
            let is_at_leader = |shared: &mut Shared, now| {
                shared.coordinator.is_none() && shared.get_departure_time(self.leader_reserve, now).is_some()
            };
            let result = match Box::pin(self.find_leader_lease()).await {
                Ok(is_timely)
                    if is_timely || (!self.requires_leader() && self.access_state(is_at_leader)) =>
                {
                    self.hold_at_leader().await;
                    Ok(())
                }
                Ok(_) if self.requires_leader() => {
                    let result = if self.access_state(|shared, _| shared.has_leader_lease()) {
                        // This task sends no request that could time out.
                        let mut retry = retry.unwrap_or_else(|| context.start_retry());
                        let create_error =
                            || create_unreachable_error("the metadata leader", "a page lease is overdue");
                        context.record_failure(&mut retry, create_error).map(|()| overdue_retry = Some(retry))
                    } else {
                        // A lock update that crosses a grant voids its lease, and is repeated. At a constant
                        // interval, each repetition could cross the next grant.
                        backoff = GRANT_BACKOFF.increase_delay(retry_delay);
                        Ok(())
                    };
                    context.runtime.sleep(retry_delay).await;
                    result
                }
                Ok(_) => match Box::pin(self.hold_at_coordinator()).await {
                    Err(Error::Metadata(MetadataError::ObjectLost { .. })) if self.requires_leader() => {
                        Ok(())
                    }
                    result => result,
                },
                Err(error) => Err(error),
            };
            if let Err(error) = result.and(self.file.context.check_open()) {
                self.update_state(|shared, _| {
                    (shared.error_count, shared.last_error) = (shared.error_count + 1, Some(error.clone()))
                });
                if error == Error::Closed {
                    return self
                        .update_state(|shared, now| shared.lease.check_expiry(now + PAGE_LEASE_DURATION));
                }
                self.file.context.runtime.sleep(LEASE_POLL_INTERVAL).await;
            }
        }
    }

    /// Returns whether no coordinator can protect the lease, since that takes a subscription at every object.
    fn requires_leader(&self) -> bool {
        let (view, is_mount) =
            (self.file.get_view(), self.file.context.options.description.mount_point.is_some());
        view.objects.is_empty() || (is_mount && view.is_sealed_with_lost_object())
    }

    /// Returns whether `shared` has a lease of the leader that is not recalled.
    fn adopt_leader_lease(&self, shared: &mut Shared, now: BootTime) -> bool {
        if shared.has_leader_lease() {
            return true;
        }
        let Some(lease) =
            LeaderLease::find_available(&self.file.context, self.file.id).filter(|_| !shared.is_released)
        else {
            return false;
        };
        shared.lease.adopt_leader_lease(lease.size);
        shared.lease.set_leader_deadline(lease.get_status().deadline, now);
        let recalled = shared.leader.replace(lease);
        shared.replaced.extend(recalled.map(Protection::Leader));
        true
    }

    /// Returns whether the leader protects the lease, and is not overdue.
    async fn find_leader_lease(self: &Arc<Self>) -> Result<bool> {
        let (context, file) = (&self.file.context, self.file.id);
        if !self.update_state(|shared, now| self.adopt_leader_lease(shared, now)) {
            let view = self.file.get_view();
            let is_overdue = context.is_leader_overdue();
            let is_mount = context.options.description.mount_point.is_some();
            if view.objects.is_empty() && !is_mount {
                return Err(Error::NotMounted);
            }
            let ticket = context.create_grant_ticket();
            let request = context.call_in_session(|session| AcquirePageLease {
                session,
                file,
                permit: self.file.get_permit(),
            });
            let grant = if self.requires_leader() {
                Some(request.await?)
            } else if view.is_sealed && is_mount && !is_overdue {
                context.runtime.run_with_timeout(SILENCE_TIMEOUT / 4, request).await.ok().and_then(Result::ok)
            } else {
                None
            };
            if let Some(grant) = grant {
                context.sessions.layout_locks.lock().record_page_lease(&grant, ticket);
                self.file.install_grant(grant);
                self.update_state(|shared, now| self.adopt_leader_lease(shared, now));
            }
        }
        Ok(self.access_state(|shared, now| shared.get_overdue_time(now).is_some()))
    }

    /// Returns once the leader has recalled the lease, or is overdue and the lease is about to end. An election
    /// usually takes less time, so the holders of a file do not all move to storage servers.
    async fn hold_at_leader(self: &Arc<Self>) {
        self.access_state(|shared, _| {
            shared.leave_coordinator();
            shared.lease.clear_coordinator_deadlines();
            shared.retire_replaced();
        });
        self.wait_for_state(|shared, now| {
            // A restripe completes the append of a client that has died, and recalls nothing.
            let view = self.file.get_view();
            if view.is_sealed && view.get_generation() > shared.lease.get_known_size().generation {
                shared.lease.recall_growth(
                    SizeBound { size: view.size, ..shared.lease.get_known_size() },
                    Vec::new(),
                );
            }
            let time = shared.get_departure_time(self.leader_reserve, now);
            time.map_or(Ok(()), |time| Err(shared.renewer.is_none().then_some(time)))
        })
        .await
    }

    /// Returns once the leader protects the lease again, or the file has no objects.
    async fn hold_at_coordinator(self: &Arc<Self>) -> Result<()> {
        tokio::select! {
            biased;
            result = self.poll_coordinator() => result,
            result = self.renew_subscriptions() => result,
            result = self.wait_for_leader() => result,
        }
    }

    async fn wait_for_leader(self: &Arc<Self>) -> Result<()> {
        let context = &self.file.context;
        let may_get_lease = |shared: &Shared| {
            shared.has_leader_lease()
                || self.requires_leader()
                || (context.is_mount() && self.file.get_view().is_sealed)
        };
        for attempt_count in 0.. {
            self.wait_until(may_get_lease).await;
            if !self.requires_leader() {
                context.wait_for_timely_leader().await;
            }
            context
                .runtime
                .sleep(context.runtime.add_jitter(LEADER_CHECK_BACKOFF.get_delay(attempt_count)))
                .await;
            if self.find_leader_lease().await? {
                break;
            }
        }
        Ok(())
    }

    /// Returns `None` if the poll needs a repetition, because it is outdated or its channel has ended.
    async fn send_poll(
        self: &Arc<Self>,
        target: &ObjectView,
        call: PollRecalls,
    ) -> Option<Result<Option<Recalls>, AttemptError>> {
        let level = call.level;
        let is_standing = self.access_state(|shared, _| {
            let is_standing = shared.lease.permits_standing_poll();
            shared
                .channel
                .as_mut()
                .map(|channel| channel.send_poll(call.clone(), is_standing))
                .map(|()| is_standing)
        });
        let Some(is_standing) = is_standing else {
            return tokio::select! {
                biased;
                result = self.file.send_attempt(target, Lane::Control, call) => Some(result),
                () = self.wait_until(|shared| shared.has_news(level)) => None,
            };
        };
        self.wait_for_state(|shared, _| {
            let is_outdated = shared.has_news(level) || (is_standing && !shared.lease.has_watch());
            let Some(own) = &mut shared.channel else { return Ok(None) };
            match own.poll_reply.take() {
                None if !is_outdated && !own.channel.get_renewal().has_ended => Err(None),
                reply => Ok(reply.map(Ok)),
            }
        })
        .await
    }

    /// The coordinator is that of the client's channel. Without one it is the primary of the file's oldest object.
    async fn poll_coordinator(self: &Arc<Self>) -> Result<()> {
        let (file, context) = (&self.file, &self.file.context);
        let mut retry = context.start_retry();
        loop {
            context.check_open()?;
            let channel = context.get_lease_channel().await;
            let view = file.get_view();
            let Some(target) = view.objects.first() else { return Ok(()) };
            let address = channel.as_ref().map_or(target.route.primary.address, |channel| channel.address);
            let call = self.access_state(|shared, _| {
                if shared.coordinator.is_some_and(|(current, _)| current != address) {
                    shared.leave_coordinator();
                }
                let level = shared.lease.requested_level.filter(|_| !shared.is_released)?;
                if shared.channel.as_ref().map(|own| Arc::as_ptr(&own.channel))
                    != channel.as_ref().map(Arc::as_ptr)
                {
                    shared.lease.end_watch();
                    shared.channel = channel.map(|channel| EnrollmentChannel::new(channel, self));
                }
                let create_id = || {
                    let holder = HolderId { client: context.id, number: context.runtime.get_random() };
                    context.record_page_lease(address, view.capability, holder);
                    (address, holder)
                };
                let holder = shared.coordinator.get_or_insert_with(create_id).1;
                Some(PollRecalls {
                    capability: view.capability,
                    holder,
                    level,
                    progress: shared.lease.take_progress(),
                })
            });
            let Some(call) = call else { return Ok(()) };
            let (holder, level, send_time) = (call.holder, call.level, context.runtime.get_boot_time());
            let reply = match self.send_poll(target, call).await {
                None => continue,
                Some(Ok(Some(reply))) => reply,
                Some(Ok(None)) => {
                    self.update_state(|shared, _| shared.leave_coordinator());
                    continue;
                }
                Some(Err(error)) => {
                    file.prepare_retry(&mut retry, &view, target.route.object, error).await?;
                    continue;
                }
            };
            retry = context.start_retry();
            self.update_state(|shared, _| shared.record_poll_reply(holder, level, &reply));
            if reply.size.generation > file.get_generation() {
                file.request_refresh(None);
            }
            // The polls continue meanwhile, but extend nothing and acknowledge nothing.
            let subscription = self.wait_until(|shared| shared.lease.can_apply_recalls());
            if context.runtime.run_with_timeout(LEASE_POLL_INTERVAL, subscription).await.is_err() {
                continue;
            }
            let last_number = self.update_state(|shared, now| {
                shared.lease.apply_recalls(reply, send_time, now);
                shared.lease.get_awaited_recall()
            });
            // An invalidation can wait for a read that waits for the next poll.
            let invalidation = self.wait_until(|shared| {
                shared.lease.has_finished_recalls(last_number) || shared.has_news(level)
            });
            _ = context.runtime.run_with_timeout(LEASE_POLL_INTERVAL, invalidation).await;
        }
    }

    /// Starts a watch if it can replace the next subscription. Otherwise returns that subscription, or when to ask again.
    fn plan_subscription(
        &self,
        shared: &mut Shared,
        now: BootTime,
    ) -> Result<SubscriptionPlan, Option<BootTime>> {
        let (client, view) = (self.file.context.id, self.file.get_view());
        let plan = shared.lease.plan_subscription(client).ok_or(None)?;
        if view.get_generation() > shared.lease.get_known_size().generation {
            return Ok(plan);
        }
        let watch_time = plan.watch_time.filter(|_| shared.channel.is_some());
        if let Some(channel) = shared.channel.as_mut().filter(|_| watch_time.is_some_and(|time| time <= now))
        {
            let primaries = view.objects.iter().map(|object| object.route.primary).collect();
            let subscriber = plan.subscriber;
            channel.start_watch(StartWatch { capability: view.capability, client, subscriber, primaries });
            shared.lease.start_watch(subscriber, now);
            return self.plan_subscription(shared, now);
        }
        match plan.due_time {
            Some(time) if time <= now => Ok(plan),
            due_time => Err(due_time.into_iter().chain(watch_time).min()),
        }
    }

    fn count_subscription_permits(&self) -> u32 {
        self.file.get_view().objects.len().min(MAX_CONCURRENT_SUBSCRIPTION_COUNT) as u32
    }

    /// Returns one permit for each object, up to the limit.
    async fn acquire_subscription_permits(self: &Arc<Self>) -> Option<SemaphorePermit<'_>> {
        let (limits, count) = (&self.file.context.holder_limits, self.count_subscription_permits());
        let other_permits = async {
            let permits = limits.other_subscriptions.acquire_many(count).await;
            drop(limits.recall_queries.acquire().await);
            permits
        };
        let awaited_permits = async {
            // Another client's truncate waits for the subscription in a later generation.
            let is_truncating =
                |shared: &Shared| shared.lease.is_enrolled() && !shared.lease.can_apply_recalls();
            self.wait_until(|shared| shared.is_awaited || is_truncating(shared)).await;
            limits.awaited_subscriptions.acquire_many(count).await
        };
        tokio::select! {
            biased;
            permits = other_permits => permits.ok(),
            permits = awaited_permits => permits.ok(),
        }
    }

    /// Delays other holders' subscriptions until the recall `number` has ended, since the cache may query every object.
    async fn limit_recall_queries(self: Arc<Self>, number: u64, start: Option<oneshot::Sender<()>>) {
        let context = &self.file.context;
        let _permits =
            context.holder_limits.recall_queries.acquire_many(self.count_subscription_permits()).await;
        drop(start);
        let recall =
            self.wait_until(|shared| shared.is_released || shared.lease.has_finished_recalls(number));
        _ = context.runtime.run_with_timeout(SUBSCRIPTION_PERMIT_TIMEOUT, recall).await;
    }

    async fn renew_subscriptions(self: &Arc<Self>) -> Result<()> {
        let (file, context) = (&self.file, &self.file.context);
        let mut cursors = BTreeMap::<ObjectId, ChangeCursor>::new();
        loop {
            let plan = self.wait_for_state(|shared, now| self.plan_subscription(shared, now)).await;
            let has_other_plan = |shared: &mut Shared, now| match self.plan_subscription(shared, now) {
                Ok(SubscriptionPlan { awaits_watch: true, .. }) if !shared.is_awaited => Err(None),
                _ => Ok(()),
            };
            // A watch is late if servers are busy, so its substitutes must not add much load.
            let _substitution = match plan.awaits_watch && !self.shared.lock().is_awaited {
                true => tokio::select! {
                    biased;
                    guard = context.holder_limits.watch_substitution.lock() => Some(guard),
                    () = self.wait_for_state(has_other_plan) => continue,
                },
                false => None,
            };
            let permits = Mutex::new(self.acquire_subscription_permits().await);
            let plan =
                self.access_state(|shared, now| Some((self.plan_subscription(shared, now).ok()?, now)));
            let Some((SubscriptionPlan { subscriber, holders, coordinator_time, .. }, send_time)) = plan
            else {
                continue;
            };
            let view = file.get_view();
            if view.objects.is_empty() {
                return Ok(());
            }
            let subscribe = |index: usize| {
                let object = view.objects[index].route.object;
                let cursor = cursors.get(&object).copied();
                let build_call =
                    move |access| Subscribe { access, subscriber, holders, client: context.id, cursor };
                let reply = file.query_object(&view, object, Lane::Control, build_call, |_| true);
                reply.inspect(|_| drop(permits.lock().as_mut().and_then(|permits| permits.split(1))))
            };
            let replies =
                stream::iter(0..view.objects.len()).map(subscribe).buffered(MAX_CONCURRENT_STAT_COUNT);
            let results = {
                let mut replies = pin!(replies.collect::<Vec<_>>());
                let results =
                    context.runtime.run_with_timeout(SUBSCRIPTION_PERMIT_TIMEOUT, replies.as_mut()).await;
                permits.lock().take();
                if let Ok(results) = results { results } else { replies.await }
            };
            let Some(replies) = results.into_iter().collect::<Result<Option<Vec<_>>>>()? else { continue };
            cursors = view
                .objects
                .iter()
                .zip(&replies)
                .map(|(object, reply)| (object.route.object, reply.cursor))
                .collect();
            let size = replies.iter().map(|reply| reply.attributes.size).fold(view.size, u64::max);
            view.raise_known_size(size);
            let objects = ObjectReplies {
                subscriber,
                holder_version: holders.version,
                send_time,
                coordinator_time,
                size: SizeBound { generation: view.get_generation(), size },
                is_sealed: view.is_sealed,
                own_size: file.get_own_size(),
                replies,
            };
            let (is_outdated, recall_number) = self.update_state(|shared, now| {
                let previous_number = shared.lease.last_recall_number;
                shared.lease.apply_subscription(objects, now);
                let number = Some(shared.lease.last_recall_number).filter(|number| *number > previous_number);
                (!shared.lease.can_apply_recalls(), number)
            });
            if let Some(number) = recall_number {
                context.runtime.spawn(self.clone().limit_recall_queries(number, None));
            }
            if is_outdated {
                context.runtime.sleep(RETRY_DELAY).await;
            }
        }
    }
}
