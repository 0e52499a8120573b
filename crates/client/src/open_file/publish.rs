//! Recalls this client's changes from the page leases of other clients.
//!
//! Changes are queued after their commit, and one task per file sends all that have gathered as one batch. Each
//! wait ends with an answer, or when the leases that it is for have expired or have learned of the change.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use stripefs_layout::{BootTime, ClientId, FileId, Generation, ObjectId};
use stripefs_protocol::AccessMode;
use stripefs_protocol::metadata::{DelayCause, FileError, LayoutGrant, WaitForPageRecalls};
use stripefs_protocol::page_lease::*;
use stripefs_protocol::timing::{PAGE_LEASE_DURATION, SILENCE_TIMEOUT, TRUNCATE_RECALL_TIMEOUT};
use stripefs_rpc::{CallError, Lane};
use tokio::sync::SetOnce;

use super::OpenFile;
use super::attempt::AttemptError;
use super::size::Snapshot;
use super::view::LayoutView;
use crate::context::Context;
use crate::slow_calls::Wait;
use crate::{Error, Result};

const RETRY_DELAY: Duration = Duration::from_millis(100);
/// How often a writer that waits for a coordinator asks whether all of its holders have left it.
const DEPARTURE_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Replaces `SILENCE_TIMEOUT` as the wait for write-backs while a holder is known to be unresponsive.
const REPEATED_WRITE_BACK_TIMEOUT: Duration = Duration::from_millis(100);
/// How long publications go through a primary after their coordinator was unreachable.
const RELAY_DURATION: Duration = Duration::from_secs(30);
const MAX_REMEMBERED_COORDINATOR_COUNT: usize = 16;

/// Subscriptions, each with the local time of its expiry.
type Subscribers = Vec<(Subscription, BootTime)>;

fn convert_subscriptions(subscriptions: &[Subscription], now: BootTime) -> Subscribers {
    let get_expiry = |subscription: &Subscription| now + subscription.remaining_time.min(PAGE_LEASE_DURATION);
    subscriptions.iter().map(|subscription| (*subscription, get_expiry(subscription))).collect()
}

fn insert_bounded<T>(map: &mut BTreeMap<CoordinatorId, T>, coordinator: CoordinatorId, value: T) {
    if map.len() >= MAX_REMEMBERED_COORDINATOR_COUNT {
        map.clear();
    }
    map.insert(coordinator, value);
}

/// Returns the first success of `call`, or `None` at `deadline`.
async fn repeat_until<T, E, F: Future<Output = Result<T, E>>>(
    context: &Context,
    deadline: BootTime,
    call: impl Fn() -> F,
) -> Option<T> {
    let runtime = &context.runtime;
    let calls = async {
        loop {
            if let Ok(result) = call().await {
                return result;
            }
            runtime.sleep(RETRY_DELAY).await;
        }
    };
    runtime.run_with_timeout(deadline - runtime.get_boot_time(), calls).await.ok()
}

/// What mutations prove about the file's size.
#[derive(Clone, Copy, Default)]
pub(super) struct ReachedSize {
    bound: SizeBound,
    /// The file may have grown beyond `bound`, which only its objects know.
    needs_query: bool,
}

impl ReachedSize {
    /// `generation` is `None` if the mutation may have committed in any of several. A truncate between them may have cut
    /// `size`, and a holder that was told it would ignore the real growth up to it.
    pub(super) fn new(generation: Option<Generation>, size: u64) -> Self {
        match generation {
            Some(generation) => Self { bound: SizeBound { generation, size }, needs_query: false },
            None => Self { bound: SizeBound::default(), needs_query: size > 0 },
        }
    }

    fn merge_size(self, other: Self) -> Self {
        Self { bound: self.bound.max(other.bound), needs_query: self.needs_query || other.needs_query }
    }
}

#[derive(Clone, Default)]
struct Change {
    ranges: Vec<Range<u64>>,
    size: ReachedSize,
    /// After this time no holder can be unaware of the change.
    deadline: BootTime,
    /// The holders that must hear of it have enrolled at their coordinator up to this [`HolderDigest::version`].
    holder_version: u64,
}

impl Change {
    fn merge_change(&mut self, ranges: &[Range<u64>], size: ReachedSize, deadline: BootTime) {
        self.ranges.extend(ranges.iter().filter(|range| !range.is_empty()).cloned());
        if self.ranges.len() > 2 * MAX_RECALLED_RANGE_COUNT {
            self.ranges = coalesce_ranges(std::mem::take(&mut self.ranges));
        }
        (self.size, self.deadline) = (self.size.merge_size(size), self.deadline.max(deadline));
    }
}

type Deliveries = BTreeMap<Option<CoordinatorId>, Change>;

#[derive(Default)]
struct Batch {
    deliveries: Deliveries,
    /// Goes to the subscribers of the oldest objects, which are not known yet.
    unaddressed: Option<Change>,
}

impl Batch {
    fn is_empty(&self) -> bool {
        self.deliveries.is_empty() && self.unaddressed.is_none()
    }
}

#[derive(Default)]
pub(super) struct Publications {
    next_batch: Batch,
    started_count: u64,
    finished_count: u64,
    is_running: bool,
    /// A size that all holders of each coordinator know.
    published_sizes: BTreeMap<CoordinatorId, SizeBound>,
    /// The [`HolderDigest::version`] up to which all holders of each coordinator have left it.
    departed_versions: BTreeMap<CoordinatorId, u64>,
    /// Until then, publications to each of these coordinators are relayed.
    relay_ends: BTreeMap<CoordinatorId, BootTime>,
    own_size: SizeBound,
    /// The generation of the newest grant for writing.
    writable_generation: Generation,
    /// Set by such a grant, for the next change.
    leader_deadline: Option<BootTime>,
    /// The deadline and the end of the latest wait for the leader's recalls, which covers the earlier ones. It runs
    /// beside the batches, so that a dead holder at the leader delays no other recall.
    leader_wait: Option<(BootTime, Arc<SetOnce<()>>)>,
    /// Until then, a holder that has not answered a coordinator's recall of its dirty pages may still have its lease.
    unresponsive_lease_end: BootTime,
    /// The same at the leader, whose recall covers the whole file. Its holder may still answer for a range in time.
    unresponsive_leader_lease_end: BootTime,
    newest_object: Option<ObjectId>,
    /// Until then, holders can rely on subscriptions from before `newest_object` was created.
    inheritance_end: BootTime,
    /// Those subscriptions, once they are known.
    inherited: Option<Subscribers>,
    /// Lets concurrent overwrites share the query for them.
    inheritance_query: Arc<tokio::sync::Mutex<()>>,
    /// Like `unresponsive_lease_end`, after a query for them that has timed out.
    unanswered_inheritance_end: BootTime,
}

impl Publications {
    /// Precedes any use of `grant`.
    pub(super) fn record_grant(&mut self, grant: &LayoutGrant, now: BootTime) {
        let generation = grant.capability.generation;
        if grant.capability.mode == AccessMode::ReadWrite
            && !grant.is_sealed
            && generation > self.writable_generation
        {
            self.writable_generation = generation;
            if grant.has_pending_page_recalls {
                self.leader_deadline = Some(now + PAGE_LEASE_DURATION);
            }
        }
        let newest_object = grant.routes.last().map(|route| route.object);
        if newest_object > self.newest_object {
            (self.newest_object, self.inheritance_end, self.inherited) =
                (newest_object, now + PAGE_LEASE_DURATION, None);
        }
    }

    fn may_lack_subscriptions(&self, view: &LayoutView, object: ObjectId, now: BootTime) -> bool {
        now < self.inheritance_end
            && self.inherited.as_ref().is_none_or(|known| !known.is_empty())
            && view.has_predecessor(object)
    }

    fn find_running_leader_wait(&self) -> Option<Arc<SetOnce<()>>> {
        self.leader_wait.as_ref().map(|(_, end)| end).filter(|end| !end.initialized()).cloned()
    }

    fn address_change(
        &self,
        deliveries: &mut Deliveries,
        subscribers: &Subscribers,
        (ranges, size): (&[Range<u64>], ReachedSize),
        client: ClientId,
        now: BootTime,
    ) {
        let is_in_use =
            |(subscription, expiry): &&(Subscription, BootTime)| now < *expiry && !subscription.is_unused();
        for &(Subscription { subscriber, holders, .. }, expiry) in subscribers.iter().filter(is_in_use) {
            let mut ranges = ranges;
            if let Some(Subscriber { coordinator, level, sole_client }) = subscriber {
                ranges = if level == PageLeaseLevel::Size { &[] } else { ranges };
                let is_size_known = !size.needs_query
                    && self.published_sizes.get(&coordinator).is_some_and(|known| size.bound <= *known);
                if sole_client == Some(client) || (is_size_known && ranges.iter().all(Range::is_empty)) {
                    continue;
                }
            }
            let coordinator = subscriber.map(|subscriber| subscriber.coordinator);
            let change = deliveries.entry(coordinator).or_default();
            change.merge_change(ranges, size, expiry);
            change.holder_version = change.holder_version.max(holders.version);
        }
    }
}

impl LayoutView {
    /// Returns whether the file had other objects before `object` was created.
    fn has_predecessor(&self, object: ObjectId) -> bool {
        let oldest = self.frozen_objects.iter().chain(&self.objects).next().map(|oldest| oldest.route.object);
        let mut components = self.layout.components.iter().map(|component| &component.objects);
        !components.any(|objects| {
            objects.contains(&object) && oldest.is_some_and(|oldest| objects.contains(&oldest))
        })
    }
}

impl OpenFile {
    pub(super) fn get_own_size(&self) -> SizeBound {
        self.publications.lock().own_size
    }

    /// Queues the recall of a mutation of `object`, which has changed `range` and extended the file to `size`.
    pub(super) fn publish_mutation(
        self: &Arc<Self>,
        view: &LayoutView,
        object: ObjectId,
        (range, size): (Range<u64>, ReachedSize),
        subscriptions: &[Subscription],
    ) {
        let now = self.context.runtime.get_boot_time();
        let mut subscribers = convert_subscriptions(subscriptions, now);
        let ranges = std::slice::from_ref(&range);
        self.start_leader_wait(None);
        self.update_batch(|state, batch| {
            state.own_size = state.own_size.max(size.bound);
            if state.may_lack_subscriptions(view, object, now) {
                match &state.inherited {
                    Some(inherited) => subscribers.extend(inherited),
                    None => batch.unaddressed.get_or_insert_default().merge_change(
                        ranges,
                        size,
                        state.inheritance_end,
                    ),
                }
            }
            state.address_change(&mut batch.deliveries, &subscribers, (ranges, size), self.context.id, now);
        });
    }

    /// Queues the recall of a change that another client or a predecessor has committed, and may not have published.
    pub(super) fn publish_foreign_change(self: &Arc<Self>, range: Range<u64>, size: ReachedSize) {
        let deadline = self.context.runtime.get_boot_time() + PAGE_LEASE_DURATION;
        self.start_leader_wait(Some(deadline));
        self.update_batch(|_, batch| {
            batch.unaddressed.get_or_insert_default().merge_change(
                std::slice::from_ref(&range),
                size,
                deadline,
            );
        });
    }

    /// Returns once all holders know the size of `snapshot`, which another client may not have published yet.
    ///
    /// It bypasses the batches. Those can wait for a holder's dirty pages, which no kernel writes back during a truncate.
    pub(super) async fn publish_observed_size(self: &Arc<Self>, snapshot: &Snapshot) {
        let _wait = Wait::begin(DelayCause::Lease);
        let (view, now) = (&snapshot.view, self.context.runtime.get_boot_time());
        let leader_wait = self.start_leader_wait(None);
        let subscribers = if view.frozen_objects.is_empty() {
            let oldest =
                snapshot.objects.iter().filter(|(object, _)| *object == view.objects[0].route.object);
            oldest.flat_map(|(_, stat)| convert_subscriptions(&stat.subscriptions, now)).collect()
        } else {
            self.fetch_inherited_subscribers(now + PAGE_LEASE_DURATION).await.unwrap_or_default().1
        };
        let (mut deliveries, size) =
            (Deliveries::new(), ReachedSize::new(Some(view.get_generation()), snapshot.size));
        self.publications.lock().address_change(
            &mut deliveries,
            &subscribers,
            (&[], size),
            self.context.id,
            now,
        );
        join_all(
            deliveries.into_iter().map(|(coordinator, change)| self.deliver_change(coordinator, change)),
        )
        .await;
        if let Some(end) = leader_wait {
            end.wait().await;
        }
    }

    /// Queues the recall of a write-back that may have been committed without a reply to this client.
    pub(crate) fn publish_write_back(self: &Arc<Self>, range: Range<u64>) {
        self.publish_foreign_change(range, ReachedSize::default());
    }

    /// Recalls a truncate that is in effect and was first sent at `send_time`.
    pub(crate) async fn publish_truncate(context: &Arc<Context>, file: FileId, send_time: BootTime) {
        let now = context.runtime.get_boot_time();
        let deadline = now + PAGE_LEASE_DURATION;
        // An earlier reply proves, at any permitted clock rate, that the leader's own recalls have ended.
        let leader_deadline = (now - send_time >= TRUNCATE_RECALL_TIMEOUT / 2).then_some(deadline);
        let fetch_file = || async {
            match Self::fetch_for_query(context, file).await {
                // Nobody has a deleted file open.
                Err(Error::File(FileError::StaleHandle | FileError::NotFound)) => Ok(None),
                result => result.map(Some),
            }
        };
        let Some(file) = repeat_until(context, deadline, fetch_file).await.flatten() else { return };
        file.start_leader_wait(leader_deadline);
        // A holder that hears of a later generation asks the objects what it has changed.
        file.update_batch(|_, batch| {
            batch.unaddressed.get_or_insert_default().merge_change(&[], ReachedSize::default(), deadline)
        });
        file.wait_for_recalls().await
    }

    fn update_batch<T>(self: &Arc<Self>, update: impl FnOnce(&mut Publications, &mut Batch) -> T) -> T {
        let mut state = self.publications.lock();
        let mut batch = std::mem::take(&mut state.next_batch);
        let result = update(&mut state, &mut batch);
        let starts_task = !batch.is_empty() && !std::mem::replace(&mut state.is_running, true);
        state.next_batch = batch;
        drop(state);
        if starts_task {
            self.context.runtime.spawn(self.clone().run_publications());
        }
        result
    }

    /// Waits until every change that was committed before the call is recalled.
    pub(crate) async fn wait_for_recalls(&self) {
        let _wait = Wait::begin(DelayCause::Lease);
        let (number, leader_wait) = {
            let state = self.publications.lock();
            (state.started_count + u64::from(!state.next_batch.is_empty()), state.find_running_leader_wait())
        };
        if let Some(end) = leader_wait {
            end.wait().await;
        }
        self.wait_for_batch(number).await;
    }

    /// Waits until the holders at the leader have written back their dirty pages. Returns whether they have done so
    /// in time, or `None` if there are none.
    pub(super) async fn wait_for_leader_recalls(self: &Arc<Self>) -> Option<bool> {
        let end = self.start_leader_wait(None)?;
        let wait = self.wait_for_write_backs(|state| &mut state.unresponsive_leader_lease_end, end.wait());
        Some(Box::pin(wait).await.is_some())
    }

    /// Returns whether holders can still rely on subscriptions that `object` lacks, because it is newer than those.
    pub(super) fn may_lack_subscriptions(&self, view: &LayoutView, object: ObjectId) -> bool {
        self.publications.lock().may_lack_subscriptions(view, object, self.context.runtime.get_boot_time())
    }

    /// Like [`Self::recall_dirty_pages`], for the holders that a new object cannot name.
    pub(super) async fn recall_inherited_dirty_pages(self: &Arc<Self>, range: Range<u64>) -> bool {
        let inheritance_query = self.publications.lock().inheritance_query.clone();
        let query = async {
            let _query = inheritance_query.lock().await;
            let (inherited, deadline) = {
                let state = self.publications.lock();
                (state.inherited.clone(), state.inheritance_end)
            };
            match inherited {
                Some(subscribers) => subscribers,
                None => self.fetch_inherited_subscribers(deadline).await.unwrap_or_default().1,
            }
        };
        let Some(subscribers) =
            self.wait_for_write_backs(|state| &mut state.unanswered_inheritance_end, query).await
        else {
            return false;
        };
        let now = self.context.runtime.get_boot_time();
        let holders = subscribers
            .into_iter()
            .filter(|(subscription, expiry)| {
                now < *expiry && subscription.permits_foreign_stores(self.context.id)
            })
            .map(|(subscription, expiry)| Subscription { remaining_time: expiry - now, ..subscription });
        self.recall_dirty_pages(range, &Vec::from_iter(holders)).await
    }

    /// Starts to wait for the leader's recalls if a grant requires that, or `deadline` is set. Returns the end of the
    /// running wait.
    fn start_leader_wait(&self, deadline: Option<BootTime>) -> Option<Arc<SetOnce<()>>> {
        let mut state = self.publications.lock();
        let Some(deadline) = deadline.max(state.leader_deadline.take()) else {
            return state.find_running_leader_wait();
        };
        let deadline = state.leader_wait.as_ref().map_or(deadline, |(earlier, _)| deadline.max(*earlier));
        let (context, file, end) = (self.context.clone(), self.id, Arc::new(SetOnce::new()));
        state.leader_wait = Some((deadline, end.clone()));
        drop(state);
        let shared_end = end.clone();
        self.context.runtime.spawn(async move {
            let call = WaitForPageRecalls {
                session: context.sessions.get_current().map(|session| session.id),
                file,
            };
            repeat_until(&context, deadline, || context.call_metadata(call.clone())).await;
            _ = shared_end.set(());
        });
        Some(end)
    }

    /// Waits for a `recall` that precedes a commit, but not for the expiry of a lease. Only the reply waits for that, so
    /// the commit, a failover and every other lease overlap with it. Returns `None` after a timeout.
    async fn wait_for_write_backs<T>(
        &self,
        get_lease_end: fn(&mut Publications) -> &mut BootTime,
        recall: impl Future<Output = T>,
    ) -> Option<T> {
        let _wait = Wait::begin(DelayCause::Lease);
        let runtime = &self.context.runtime;
        let start_time = runtime.get_boot_time();
        if start_time < *get_lease_end(&mut self.publications.lock()) {
            return runtime.run_with_timeout(REPEATED_WRITE_BACK_TIMEOUT, recall).await.ok();
        }
        let result = runtime.run_with_timeout(SILENCE_TIMEOUT, recall).await.ok();
        if result.is_none() {
            *get_lease_end(&mut self.publications.lock()) = start_time + PAGE_LEASE_DURATION;
        }
        result
    }

    async fn wait_for_batch(&self, number: u64) {
        loop {
            let change = self.batch_finished.notified();
            if self.publications.lock().finished_count >= number {
                return;
            }
            change.await;
        }
    }

    /// Makes the holders of `subscriptions` write back their dirty pages in `range`. Returns whether all have done so.
    ///
    /// It gives up on a coordinator that it cannot reach, since the wait after the commit is then long enough.
    pub(super) async fn recall_dirty_pages(
        self: &Arc<Self>,
        range: Range<u64>,
        subscriptions: &[Subscription],
    ) -> bool {
        let _wait = Wait::begin(DelayCause::Lease);
        let (context, mut expiries) = (&self.context, BTreeMap::<_, (BootTime, u64)>::new());
        for (Subscription { subscriber, holders, .. }, expiry) in
            convert_subscriptions(subscriptions, context.runtime.get_boot_time())
        {
            let Some(subscriber) = subscriber else { continue };
            let latest = expiries.entry(subscriber.coordinator).or_default();
            *latest = (expiry.max(latest.0), holders.version.max(latest.1));
        }
        let recall = |(coordinator, (expiry, holder_version)): (CoordinatorId, (BootTime, u64))| {
            let call = PublishChange {
                capability: self.get_view().capability,
                coordinator,
                client: context.id,
                ranges: vec![range.clone()],
                level: PageLeaseLevel::WritablePages,
                size: SizeBound::default(),
            };
            let reply = self.send_publication(call);
            let reply = self.wait_for_coordinator(coordinator, holder_version, reply);
            context.runtime.run_with_timeout(expiry - context.runtime.get_boot_time(), reply)
        };
        let recalls = join_all(expiries.into_iter().map(recall));
        let replies = self.wait_for_write_backs(|state| &mut state.unresponsive_lease_end, recalls).await;
        replies.is_some_and(|replies| replies.iter().all(|reply| matches!(reply, Ok(Some(Ok(_))))))
    }

    fn take_batch(&self) -> Option<Batch> {
        let mut state = self.publications.lock();
        state.finished_count = state.started_count;
        self.batch_finished.notify_waiters();
        state.is_running = !state.next_batch.is_empty();
        state.started_count += u64::from(state.is_running);
        state.is_running.then(|| std::mem::take(&mut state.next_batch))
    }

    async fn run_publications(self: Arc<Self>) {
        while let Some(Batch { mut deliveries, unaddressed }) = self.take_batch() {
            if let Some(change) = unaddressed {
                self.address_by_oldest_objects(change, &mut deliveries).await;
            }
            let deliver = |(coordinator, change)| self.deliver_change(coordinator, change);
            join_all(deliveries.into_iter().map(deliver)).await;
        }
    }

    async fn deliver_change(self: &Arc<Self>, coordinator: Option<CoordinatorId>, change: Change) {
        let (context, Change { ranges, size, deadline, holder_version }) = (&self.context, change);
        let Some(coordinator) = coordinator else {
            return context.runtime.sleep(deadline - context.runtime.get_boot_time()).await;
        };
        let (mut size, needs_query) = (size.bound, size.needs_query);
        if needs_query {
            let Some((view, current_size)) =
                repeat_until(context, deadline, || self.query_layout_and_size()).await
            else {
                return;
            };
            size = size.max(SizeBound { generation: view.get_generation(), size: current_size });
        }
        let (capability, ranges) = (self.get_view().capability, coalesce_ranges(ranges));
        let call = PublishChange {
            capability,
            coordinator,
            client: context.id,
            ranges,
            level: PageLeaseLevel::Pages,
            size,
        };
        let send_call = || self.send_publication(call.clone());
        let reply = repeat_until(&self.context, deadline, send_call);
        if let Some(size) = self.wait_for_coordinator(coordinator, holder_version, reply).await.flatten() {
            insert_bounded(&mut self.publications.lock().published_sizes, coordinator, size);
        }
    }

    /// Holders stay at a coordinator that only this client cannot reach, so a primary of the file then relays `call`.
    async fn send_publication(&self, call: PublishChange) -> Result<SizeBound, AttemptError> {
        let (context, coordinator) = (&self.context, call.coordinator);
        let relay_end = self.publications.lock().relay_ends.get(&coordinator).copied();
        let mut relay = None;
        if relay_end.is_some_and(|end| context.runtime.get_boot_time() < end) {
            let view = self.get_view();
            let mut addresses = view.objects.iter().map(|object| object.route.primary.address);
            relay = addresses.find(|address| *address != coordinator.address);
        }
        let result = context.transport.call(relay.unwrap_or(coordinator.address), Lane::Control, call).await;
        let relay_ends = &mut self.publications.lock().relay_ends;
        match &result {
            Err(_) if relay.is_some() => _ = relay_ends.remove(&coordinator),
            Err(CallError::Rpc(_)) => {
                insert_bounded(relay_ends, coordinator, context.runtime.get_boot_time() + RELAY_DURATION)
            }
            _ => {}
        }
        result
    }

    /// Returns `reply`, or `None` once every holder that has enrolled up to `holder_version` has left `coordinator`.
    async fn wait_for_coordinator<T>(
        self: &Arc<Self>,
        coordinator: CoordinatorId,
        holder_version: u64,
        reply: impl Future<Output = T>,
    ) -> Option<T> {
        let wait_for_departures = async {
            while self.publications.lock().departed_versions.get(&coordinator) < Some(&holder_version) {
                self.context.runtime.sleep(DEPARTURE_POLL_INTERVAL).await;
                let Ok((_, subscribers)) = Box::pin(self.query_oldest_objects()).await else { continue };
                let unused =
                    subscribers.iter().map(|(subscription, _)| subscription).filter(|subscription| {
                        subscription.is_unused()
                            && subscription
                                .subscriber
                                .is_some_and(|subscriber| subscriber.coordinator == coordinator)
                    });
                if let Some(version) = unused.map(|subscription| subscription.holders.version).max() {
                    insert_bounded(&mut self.publications.lock().departed_versions, coordinator, version);
                }
            }
        };
        tokio::select! {
            biased;
            () = wait_for_departures => None,
            reply = reply => Some(reply),
        }
    }

    async fn address_by_oldest_objects(self: &Arc<Self>, change: Change, deliveries: &mut Deliveries) {
        let Some((generation, subscribers)) = self.fetch_inherited_subscribers(change.deadline).await else {
            return;
        };
        let state = self.publications.lock();
        let size = change.size.merge_size(ReachedSize::new(Some(generation), 0));
        let now = self.context.runtime.get_boot_time();
        // The change may have waited behind another batch, while the subscriptions were extended.
        let limit_expiry = |&(subscription, expiry)| (subscription, change.deadline.min(expiry));
        let recipients = subscribers.iter().map(limit_expiry).collect();
        state.address_change(deliveries, &recipients, (&change.ranges, size), self.context.id, now);
    }

    /// Repeats [`Self::query_oldest_objects`] until `deadline`, and keeps the result for later changes.
    async fn fetch_inherited_subscribers(
        self: &Arc<Self>,
        deadline: BootTime,
    ) -> Option<(Generation, Subscribers)> {
        let newest_object = self.publications.lock().newest_object;
        let (generation, subscribers) =
            repeat_until(&self.context, deadline, || self.query_oldest_objects()).await?;
        let mut state = self.publications.lock();
        if state.newest_object == newest_object {
            state.inherited = Some(subscribers.clone());
        }
        Some((generation, subscribers))
    }

    /// Returns a generation that was current during the call, and every subscriber that has subscribed at all objects
    /// of that generation or an earlier one.
    async fn query_oldest_objects(self: &Arc<Self>) -> Result<(Generation, Subscribers)> {
        'layout: loop {
            let mut view = self.get_view();
            if view.objects.is_empty() {
                view = self.fetch_view(None).await?;
            }
            let mut subscribers = Subscribers::new();
            for oldest in view.objects.first().into_iter().chain(view.frozen_objects.first()) {
                match self.stat_object(&view, oldest.route.object).await {
                    Ok(Some((_, stat))) => subscribers.extend(convert_subscriptions(
                        &stat.subscriptions,
                        self.context.runtime.get_boot_time(),
                    )),
                    Ok(None) | Err(Error::ObjectFreed { .. }) => continue 'layout,
                    Err(error) => return Err(error),
                }
            }
            return Ok((view.get_generation(), subscribers));
        }
    }
}
