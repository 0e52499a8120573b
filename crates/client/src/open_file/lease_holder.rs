//! Keeps one page lease: at the metadata leader while that can protect it, and otherwise at a coordinator.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use stripefs_flow::Backoff;
use stripefs_layout::{BootTime, ObjectId};
use stripefs_page_lease::{Holder, LeaseState, ObjectReplies, PageCache, PageRecall};
use stripefs_protocol::metadata::{AcquirePageLease, MetadataError};
use stripefs_protocol::page_lease::*;
use stripefs_protocol::timing::{
    LEASE_POLL_INTERVAL, LOST_LEASE_TIMEOUT, PAGE_LEASE_DURATION, PAGE_LEASE_MARGIN, SILENCE_TIMEOUT,
};
use stripefs_rpc::Lane;

use super::OpenFile;
use super::departure::Departure;
use super::size::MAX_CONCURRENT_STAT_COUNT;
use crate::retry::create_unreachable_error;
use crate::session::LeaderLease;
use crate::{Error, Result};

const RETRY_DELAY: Duration = Duration::from_millis(20);
const GRANT_BACKOFF: Backoff = Backoff::new(RETRY_DELAY, SILENCE_TIMEOUT);
/// The interval at which a holder at a coordinator checks whether the leader can take over.
const LEADER_CHECK_INTERVAL: Duration = Duration::from_millis(500);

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
        let enrollment = self.lease.leave_coordinator();
        let create_departure = |(address, holder)| Departure { holder, address: Some(address), enrollment };
        self.replaced.extend(self.coordinator.take().map(create_departure).map(Protection::Coordinator));
    }

    fn record_poll_reply(&mut self, holder: HolderId, level: PageLeaseLevel, reply: &Recalls) {
        if let enrollment @ Some(_) = self.lease.record_poll_reply(level, reply) {
            self.replaced.push(Protection::Coordinator(Departure { holder, address: None, enrollment }));
        }
    }

    /// Returns whether it has a lease of the leader that is not recalled.
    fn has_leader_lease(&self) -> bool {
        self.leader.as_ref().is_some_and(|lease| lease.get_status().overdue_time.is_some())
    }

    /// Returns the time until which the leader's lease needs no substitute, or `None` if it does now.
    fn get_overdue_time(&self, now: BootTime) -> Option<BootTime> {
        self.leader.as_ref()?.get_status().overdue_time.filter(|time| now < *time)
    }
}

pub(crate) struct LeaseHolder {
    file: Arc<OpenFile>,
    cache: Arc<dyn PageCache>,
    shared: Mutex<Shared>,
}

impl OpenFile {
    /// Returns how often the file's page lease has expired until now.
    pub(crate) fn get_page_loss_count(&self) -> u64 {
        let holder = self.page_lease_holder.lock().upgrade();
        holder.map_or(0, |holder| holder.access_state(|shared, _| shared.lease.loss_count))
    }
}

impl Holder for LeaseHolder {
    fn get_deadline(self: Arc<Self>) -> Option<BootTime> {
        self.access_state(|shared, _| shared.lease.get_deadline())
    }
}

impl LeaseHolder {
    pub(crate) fn new(file: Arc<OpenFile>, cache: Arc<dyn PageCache>) -> Arc<Self> {
        let holder = Arc::new(Self { file, cache, shared: Mutex::default() });
        *holder.file.page_lease_holder.lock() = Arc::downgrade(&holder);
        holder
    }

    /// Runs `access` on the state as of now, and performs what follows from both.
    fn access_state<T>(self: &Arc<Self>, access: impl FnOnce(&mut Shared, BootTime) -> T) -> T {
        let runtime = &self.file.context.runtime;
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
        shared.lease.check_expiry(now);
        let result = access(shared, now);
        if shared.lease.is_enrolled() {
            shared.retire_replaced();
        }
        let is_finished =
            |(number, _): &mut (u64, _)| shared.is_released || shared.lease.has_finished_recalls(*number);
        let released: Vec<_> = shared.retiring.extract_if(.., is_finished).collect();
        let mut recalls = std::mem::take(&mut shared.lease.outputs);
        recalls.retain(|_| !shared.is_released);
        drop(guard);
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
            (shared.is_released || shared.lease.use_level(level, now))
                .then_some((!shared.is_released).then_some(shared.lease.loss_count))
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
        let result = self.wait_for_state(|shared, now| match (try_level(shared, now), &shared.last_error) {
            (Some(loss_count), _) => Ok(Ok(loss_count)),
            (None, Some(error)) if shared.error_count > error_count => Ok(Err(error.clone())),
            (None, _) => Err(None),
        });
        // The lease has a deadline from now on.
        Box::pin(result).await.inspect(|_| self.file.lease_changed.notify_waiters())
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
        let expire_lease =
            self.wait_for_state(
                |shared, _| {
                    if shared.is_released { Ok(()) } else { Err(shared.lease.get_deadline()) }
                },
            );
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
            let result = match Box::pin(self.find_leader_lease()).await {
                Ok(true) => {
                    self.hold_at_leader().await;
                    Ok(())
                }
                Ok(false) if self.requires_leader() => {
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
                Ok(false) => match Box::pin(self.hold_at_coordinator()).await {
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
            let is_overdue =
                context.sessions.layout_locks.lock().is_renewal_overdue(context.runtime.get_boot_time());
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

    /// Returns once the leader has recalled the lease, or is overdue.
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
            shared.get_overdue_time(now).map_or(Ok(()), |time| Err(Some(time)))
        })
        .await
    }

    /// Keeps the leader's lease on the size until it is recalled or about to expire, and then evicts it. Otherwise a
    /// change of the leader would move thousands of leases at once. Returns whether the lease is renewed or released.
    async fn avoid_coordinator(self: &Arc<Self>) -> bool {
        let is_renewed = self.wait_for_state(|shared, now| {
            let is_size_lease = shared.lease.requested_level == Some(PageLeaseLevel::Size);
            let Some(status) = shared.leader.as_ref().filter(|_| is_size_lease).map(LeaderLease::get_status)
            else {
                return Ok(None);
            };
            match status.overdue_time {
                Some(time) if now < time => Ok(Some(true)),
                Some(_) if now + LOST_LEASE_TIMEOUT < status.deadline => {
                    Err(Some(now + (status.deadline - now - LOST_LEASE_TIMEOUT)))
                }
                _ => Ok(Some(false)),
            }
        });
        let Some(is_renewed) = is_renewed.await else { return false };
        if !is_renewed {
            self.cache.evict_lease().await;
        }
        is_renewed || self.shared.lock().is_released
    }

    /// Returns once the leader protects the lease again, or the file has no objects.
    async fn hold_at_coordinator(self: &Arc<Self>) -> Result<()> {
        let holders = &self.file.context.lease_holders;
        if holders.add_coordinated_lease().is_excess && self.avoid_coordinator().await {
            return Ok(());
        }
        let _lease = holders.add_coordinated_lease();
        let wait_for_leader = async {
            loop {
                self.file.context.runtime.sleep(LEADER_CHECK_INTERVAL).await;
                if self.find_leader_lease().await? {
                    return Ok(());
                }
            }
        };
        tokio::select! {
            biased;
            result = self.poll_coordinator() => result,
            result = self.renew_subscriptions() => result,
            result = wait_for_leader => result,
        }
    }

    /// The coordinator is the primary of the file's oldest object, so that the holders agree on it.
    async fn poll_coordinator(self: &Arc<Self>) -> Result<()> {
        let (file, context) = (&self.file, &self.file.context);
        let mut retry = context.start_retry();
        loop {
            let view = file.get_view();
            let Some(target) = view.objects.first() else { return Ok(()) };
            let address = target.route.primary.address;
            let call = self.access_state(|shared, _| {
                if shared.coordinator.is_some_and(|(current, _)| current != address) {
                    shared.leave_coordinator();
                }
                let create_id = || {
                    let holder = HolderId { client: context.id, number: context.runtime.get_random() };
                    context.record_page_lease(address, view.capability, holder);
                    (address, holder)
                };
                let level = shared.lease.requested_level.filter(|_| !shared.is_released)?;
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
            let has_news =
                |shared: &Shared| shared.lease.requested_level > Some(level) || shared.lease.has_report();
            let result = tokio::select! {
                biased;
                result = file.send_attempt(target, Lane::Control, call) => result,
                () = self.wait_until(has_news) => continue,
            };
            let reply = match result {
                Ok(Some(reply)) => reply,
                Ok(None) => {
                    self.update_state(|shared, _| shared.leave_coordinator());
                    continue;
                }
                Err(error) => {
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
            let invalidation =
                self.wait_until(|shared| shared.lease.has_finished_recalls(last_number) || has_news(shared));
            _ = context.runtime.run_with_timeout(LEASE_POLL_INTERVAL, invalidation).await;
        }
    }

    async fn renew_subscriptions(self: &Arc<Self>) -> Result<()> {
        let (file, context) = (&self.file, &self.file.context);
        let mut cursors = BTreeMap::<ObjectId, ChangeCursor>::new();
        loop {
            let (subscriber, (holders, coordinator_time), send_time) = self
                .wait_for_state(|shared, now| match shared.lease.plan_subscription(context.id) {
                    Some((subscriber, sample, due_time))
                        if due_time <= now
                            || file.get_generation() > shared.lease.get_known_size().generation =>
                    {
                        Ok((subscriber, sample, now))
                    }
                    plan => Err(plan.map(|(_, _, due_time)| due_time)),
                })
                .await;
            let view = file.get_view();
            if view.objects.is_empty() {
                return Ok(());
            }
            let subscribe = |index: usize| {
                let object = view.objects[index].route.object;
                let cursor = cursors.get(&object).copied();
                let build_call =
                    move |access| Subscribe { access, subscriber, holders, client: context.id, cursor };
                file.query_object(&view, object, Lane::Control, build_call, |_| true)
            };
            let results: Vec<_> = stream::iter(0..view.objects.len())
                .map(subscribe)
                .buffered(MAX_CONCURRENT_STAT_COUNT)
                .collect()
                .await;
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
            let is_outdated = self.update_state(|shared, now| {
                shared.lease.apply_subscription(objects, now);
                !shared.lease.can_apply_recalls()
            });
            if is_outdated {
                context.runtime.sleep(RETRY_DELAY).await;
            }
        }
    }
}
