//! The one channel that carries the polls and watches of all page leases of this client to its coordinator.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::{Fuse, FusedFuture};
use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use stripefs_flow::Backoff;
use stripefs_layout::BootTime;
use stripefs_page_lease::get_deadline;
use stripefs_protocol::lease_channel::*;
use stripefs_protocol::storage::ReadClock;
use stripefs_protocol::timing::{HEARTBEAT_DELAY_THRESHOLD, PAGE_LEASE_DURATION, SILENCE_TIMEOUT};
use stripefs_rpc::{CallError, Lane};
use tokio::sync::{Notify, Semaphore};

use crate::context::Context;

/// After this wait for a channel, a holder polls the primary of its file's oldest object.
const OPEN_TIMEOUT: Duration = Duration::from_millis(500);
/// After a reply is this much later than its hold time, a probe tells a busy coordinator from an unreachable one.
const REPLY_SLACK: Duration = Duration::from_millis(150);
/// Between attempts that have opened no channel.
const OPEN_BACKOFF: Backoff = Backoff::new(Duration::from_millis(50), Duration::from_secs(10));
/// The least time between two requests for the list of coordinators.
const LIST_INTERVAL: Duration = Duration::from_secs(10);
/// A channel without holders ends after this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// After this many late replies in a row, a recall makes the client look for a faster coordinator.
const MIN_LATE_REPLY_COUNT: usize = 3;
/// The factor by which its round trip must be shorter. A move costs subscriptions, so busy servers must cause none.
const MIN_SPEEDUP: u32 = 4;
/// Between a client's comparisons of two coordinators.
const COMPARISON_BACKOFF: Backoff = Backoff::new(Duration::from_millis(250), Duration::from_secs(30));
/// The most commands and objects in one request.
const MAX_BATCH_WEIGHT: usize = 2048;
/// The most subscriptions that one client has in flight for waiting calls, and again for all other holders.
pub(crate) const MAX_CONCURRENT_SUBSCRIPTION_COUNT: usize = 64;

/// Bounds what the holders of one client do at once, since one event can concern all of them.
pub(crate) struct HolderLimits {
    pub(crate) awaited_subscriptions: Semaphore,
    pub(crate) other_subscriptions: Semaphore,
    /// Has a permit for each object of a file whose subscription has led to a running recall.
    pub(crate) recall_queries: Semaphore,
    /// Its owner subscribes although it has a watch, which is not confirmed.
    pub(crate) watch_substitution: tokio::sync::Mutex<()>,
    /// Its owner checks for the end of a metadata outage.
    pub(crate) outage_check: tokio::sync::Mutex<()>,
}

impl Default for HolderLimits {
    fn default() -> Self {
        Self {
            awaited_subscriptions: Semaphore::new(MAX_CONCURRENT_SUBSCRIPTION_COUNT),
            other_subscriptions: Semaphore::new(MAX_CONCURRENT_SUBSCRIPTION_COUNT),
            recall_queries: Semaphore::new(MAX_CONCURRENT_SUBSCRIPTION_COUNT),
            watch_substitution: Default::default(),
            outage_check: Default::default(),
        }
    }
}

pub(crate) trait ChannelListener: Send + Sync + 'static {
    /// Precedes the [`Renewal`] of the reply that has `event`.
    fn handle_event(self: Arc<Self>, channel: &Arc<Channel>, id: u64, event: ChannelEvent);

    /// Follows the channel's end, and a [`Renewal`] that the listener may be waiting for.
    fn handle_renewal(self: Arc<Self>);
}

/// What the replies so far have granted.
#[derive(Clone, Copy, Default)]
pub(crate) struct Renewal {
    /// Also the number of the request whose reply is next.
    pub(crate) reply_count: u64,
    /// For each standing poll that one of these requests has carried, and that has no answer.
    pub(crate) poll_deadline: BootTime,
    /// For each watch that one of these replies has confirmed, and none has suspended since.
    pub(crate) watch_deadline: BootTime,
    pub(crate) has_ended: bool,
}

#[derive(Default)]
struct Batch {
    commands: Vec<(u64, ChannelCommand)>,
    weight: usize,
    is_urgent: bool,
}

#[derive(Default)]
struct ChannelState {
    last_id: u64,
    next_number: u64,
    /// The commands of the next requests.
    batches: VecDeque<Batch>,
    listeners: BTreeMap<u64, Weak<dyn ChannelListener>>,
    /// Those that have no answer.
    poll_ids: BTreeSet<u64>,
    renewal: Renewal,
}

impl ChannelState {
    /// Returns the number of the request that carries `command`.
    fn queue_command(&mut self, id: u64, command: ChannelCommand) -> u64 {
        if self.batches.back().is_none_or(|batch| batch.weight >= MAX_BATCH_WEIGHT) {
            self.batches.push_back(Batch::default());
        }
        let index = self.batches.len() - 1;
        let batch = &mut self.batches[index];
        batch.weight +=
            if let ChannelCommand::StartWatch(start) = &command { start.primaries.len() } else { 1 };
        batch.is_urgent |= !matches!(command, ChannelCommand::Cancel);
        batch.commands.push((id, command));
        self.next_number + index as u64
    }
}

pub(crate) struct Channel {
    pub(crate) address: SocketAddr,
    id: u64,
    state: Mutex<ChannelState>,
    command_queued: Notify,
}

enum ChannelEnd {
    Idle,
    /// The coordinator has answered that it does not know the channel.
    Expired,
    Failed,
    /// The server at this address answers far sooner.
    Slow(SocketAddr),
}

impl Channel {
    pub(crate) fn get_renewal(&self) -> Renewal {
        self.state.lock().renewal
    }

    /// Returns the command's ID, and the number of the request that carries it. [`Self::cancel_command`] or
    /// [`Self::forget_command`] follows.
    pub(crate) fn send_command(
        &self,
        command: ChannelCommand,
        listener: Weak<dyn ChannelListener>,
    ) -> (u64, u64) {
        let state = &mut *self.state.lock();
        state.last_id += 1;
        state.listeners.insert(state.last_id, listener);
        state.poll_ids.extend((!matches!(command, ChannelCommand::StartWatch(_))).then_some(state.last_id));
        self.command_queued.notify_one();
        (state.last_id, state.queue_command(state.last_id, command))
    }

    pub(crate) fn forget_command(&self, id: u64) {
        let mut state = self.state.lock();
        state.listeners.remove(&id);
        state.poll_ids.remove(&id);
    }

    /// Tells the coordinator with the next request.
    pub(crate) fn cancel_command(&self, id: u64) {
        self.forget_command(id);
        self.state.lock().queue_command(id, ChannelCommand::Cancel);
    }

    /// Returns the next request, unless it can wait for the reply to the `pending_count` earlier ones.
    fn take_request(&self, pending_count: usize) -> Option<PollChannel> {
        let mut state = self.state.lock();
        // The coordinator answers one request when the next arrives. Further commands gather meanwhile.
        if pending_count > usize::from(state.batches.iter().any(|batch| batch.is_urgent)) {
            return None;
        }
        let commands = state.batches.pop_front().unwrap_or_default().commands;
        state.next_number += 1;
        Some(PollChannel { channel: self.id, number: state.next_number - 1, commands })
    }

    fn is_unused(&self) -> bool {
        let state = self.state.lock();
        state.poll_ids.is_empty() && !state.batches.iter().any(|batch| batch.is_urgent)
    }

    fn notify_listeners(&self, ids: impl IntoIterator<Item = u64>) {
        let state = self.state.lock();
        let listeners: Vec<_> =
            ids.into_iter().filter_map(|id| state.listeners.get(&id)?.upgrade()).collect();
        drop(state);
        listeners.into_iter().for_each(ChannelListener::handle_renewal);
    }

    fn list_command_ids(&self) -> Vec<u64> {
        self.state.lock().listeners.keys().copied().collect()
    }

    /// `ids` are those of the request's commands.
    fn apply_reply(
        self: &Arc<Self>,
        reply: ChannelReply,
        mut ids: Vec<u64>,
        send_time: BootTime,
        context: &Context,
    ) {
        for (id, event) in reply.events {
            ids.extend(matches!(event, ChannelEvent::Watch(WatchEvent::Confirmed { .. })).then_some(id));
            let listener = self.state.lock().listeners.get(&id).and_then(Weak::upgrade);
            listener.into_iter().for_each(|listener| listener.handle_event(self, id, event.clone()));
        }
        let mut state = self.state.lock();
        let (previous, duration) =
            (state.renewal, reply.hold_time.min(SILENCE_TIMEOUT) + PAGE_LEASE_DURATION);
        state.renewal = Renewal {
            reply_count: previous.reply_count + 1,
            poll_deadline: get_deadline(send_time, duration),
            watch_deadline: get_deadline(send_time, reply.watch_time.min(duration)),
            has_ended: false,
        };
        drop(state);
        // A holder whose lease has expired has no timer.
        let has_expired = previous.watch_deadline <= context.runtime.get_boot_time();
        self.notify_listeners(if has_expired { self.list_command_ids() } else { ids });
    }

    /// Calls `on_open` after the first reply.
    async fn exchange_messages(self: &Arc<Self>, context: &Context, on_open: impl Fn()) -> ChannelEnd {
        let runtime = &context.runtime;
        let (mut replies, mut send_times) = (FuturesOrdered::new(), VecDeque::new());
        let (mut use_time, mut reply_time) = (runtime.get_boot_time(), BootTime::default());
        let (mut probe, mut comparison, mut late_count) = (None, pin!(Fuse::terminated()), 0);
        loop {
            let now = runtime.get_boot_time();
            if !self.state.lock().listeners.is_empty() {
                use_time = now;
            }
            if now - use_time >= IDLE_TIMEOUT || context.check_open().is_err() {
                return ChannelEnd::Idle;
            }
            // Without a poll no recall can arrive, so the next request waits for the acknowledgement of the last one.
            let delay = reply_time + CHANNEL_POLL_INTERVAL - now;
            if replies.is_empty()
                && !delay.is_zero()
                && self.get_renewal().reply_count > 0
                && self.is_unused()
            {
                _ = runtime.run_with_timeout(delay, self.command_queued.notified()).await;
                continue;
            }
            while let Some(request) = self.take_request(replies.len()) {
                let is_standing =
                    |(_, command): &&(u64, _)| matches!(command, ChannelCommand::StandingPoll(_));
                let ids = Vec::from_iter(request.commands.iter().filter(is_standing).map(|(id, _)| *id));
                let lane = if request.number == 0 { Lane::Control } else { Lane::Poll };
                let reply = context.transport.call(self.address, lane, request);
                replies.push_back(async move { (reply.await, ids) });
                send_times.push_back(now);
            }
            let (send_time, is_open) = (send_times[0], self.get_renewal().reply_count > 0);
            let wait_start = send_time.max(reply_time);
            let detect_failure = async {
                let probe_time = wait_start + CHANNEL_POLL_INTERVAL + REPLY_SLACK;
                runtime.sleep(probe_time - now).await;
                let probe = probe.get_or_insert_with(|| {
                    context.transport.call(self.address, Lane::Control, ReadClock).boxed().fuse()
                });
                if probe.is_terminated() || probe.await.is_ok() {
                    std::future::pending().await
                }
            };
            let (reply, ids) = tokio::select! {
                biased;
                Some(reply) = replies.next() => reply,
                () = self.command_queued.notified() => continue,
                result = &mut comparison => match result {
                    Some(address) => return ChannelEnd::Slow(address),
                    None => continue,
                },
                _ = runtime.run_with_timeout(wait_start + PAGE_LEASE_DURATION - now, detect_failure) => return ChannelEnd::Failed,
            };
            probe = None;
            (_, reply_time) = (send_times.pop_front(), runtime.get_boot_time());
            match reply {
                Ok(Some(reply)) => {
                    let is_late =
                        reply_time - send_time >= HEARTBEAT_DELAY_THRESHOLD.saturating_add(reply.hold_time);
                    late_count = if is_late { late_count + 1 } else { 0 };
                    // A slow coordinator delays nobody while the files are idle.
                    if late_count >= MIN_LATE_REPLY_COUNT
                        && comparison.is_terminated()
                        && reply.events.iter().any(|(_, event)| matches!(event, ChannelEvent::Recalls(_)))
                    {
                        comparison.set(context.find_faster_coordinator(self.address).fuse());
                    }
                    self.apply_reply(reply, ids, send_time, context)
                }
                Ok(None) if is_open => return ChannelEnd::Expired,
                // A server of the previous release refuses the request.
                Ok(None) | Err(CallError::Rpc(_) | CallError::Service(_)) => return ChannelEnd::Failed,
            }
            if !is_open {
                use_time = reply_time;
                on_open();
            }
        }
    }
}

#[derive(Default)]
struct Selection {
    /// The first is tried next. `None` until the leader has answered.
    coordinators: Option<VecDeque<SocketAddr>>,
    is_listing: bool,
    next_list_time: BootTime,
    channel: Option<Arc<Channel>>,
    is_running: bool,
    /// Until then, holders wait for the channel that is being opened.
    wait_end: BootTime,
    /// The consecutive attempts that have opened no channel.
    refusal_count: u32,
    /// The start of the last comparison of two coordinators, and the number of those that have closely preceded it.
    last_comparison: Option<(BootTime, u32)>,
}

/// Chooses this client's coordinator, and keeps a channel to it while holders need one.
#[derive(Default)]
pub(crate) struct ChannelSelector {
    selection: Mutex<Selection>,
    selection_changed: Notify,
}

impl ChannelSelector {
    fn update_selection<T>(&self, update: impl FnOnce(&mut Selection) -> T) -> T {
        let result = update(&mut self.selection.lock());
        self.selection_changed.notify_waiters();
        result
    }

    /// Returns the first `Some` of `check`, or `None` at `deadline`.
    async fn wait_for_selection<T>(
        &self,
        context: &Context,
        deadline: BootTime,
        check: impl Fn(&Selection) -> Option<T>,
    ) -> Option<T> {
        loop {
            let mut change = pin!(self.selection_changed.notified());
            change.as_mut().enable();
            let (result, timeout) =
                (check(&self.selection.lock()), deadline - context.runtime.get_boot_time());
            if result.is_some() || timeout.is_zero() {
                return result;
            }
            _ = context.runtime.run_with_timeout(timeout, change).await;
        }
    }
}

impl Context {
    /// Fetches the list of coordinators unless it is known, because it is needed most when the leader has failed.
    pub(crate) fn prepare_lease_channel(self: &Arc<Self>) {
        if self.lease_channel.selection.lock().coordinators.is_none() {
            self.refresh_coordinators();
        }
    }

    fn refresh_coordinators(self: &Arc<Self>) {
        let mut selection = self.lease_channel.selection.lock();
        if self.runtime.get_boot_time() < selection.next_list_time
            || std::mem::replace(&mut selection.is_listing, true)
        {
            return;
        }
        drop(selection);
        let context = self.clone();
        self.runtime.spawn(async move {
            let result = context.call_metadata_once(ListCoordinators, Some(PAGE_LEASE_DURATION)).await;
            // The leader of the previous release refuses the request.
            let is_final =
                result.as_ref().map_or_else(|error| !error.is_retryable(), |list| !list.is_empty());
            let delay = context.runtime.add_jitter(if is_final { LIST_INTERVAL } else { SILENCE_TIMEOUT });
            context.lease_channel.update_selection(|selection| {
                if let Some(mut list) = result.ok().filter(|list| !list.is_empty()) {
                    list.sort_by_cached_key(|_| context.runtime.get_random());
                    selection.coordinators = Some(list.into());
                }
                (selection.is_listing, selection.next_list_time) =
                    (false, context.runtime.get_boot_time() + delay);
            });
        });
    }

    async fn measure_round_trip(&self, address: SocketAddr) -> Option<Duration> {
        let start_time = self.runtime.get_boot_time();
        self.transport.call(address, Lane::Control, ReadClock).await.ok()?;
        Some(self.runtime.get_boot_time() - start_time)
    }

    /// Compares the coordinator at `address` with a random other one, unless the last comparison was too recent.
    async fn find_faster_coordinator(&self, address: SocketAddr) -> Option<SocketAddr> {
        let candidate = {
            let (mut selection, now) = (self.lease_channel.selection.lock(), self.runtime.get_boot_time());
            let earlier_count = match selection.last_comparison {
                Some((time, count)) if now - time < COMPARISON_BACKOFF.get_delay(count) => return None,
                Some((time, count)) if now - time < 2 * COMPARISON_BACKOFF.max_delay => count + 1,
                _ => 0,
            };
            selection.last_comparison = Some((now, earlier_count));
            let others = selection.coordinators.iter().flatten().filter(|other| **other != address);
            *others.min_by_key(|_| self.runtime.get_random())?
        };
        // The first call may open a connection.
        self.measure_round_trip(candidate).await?;
        let (current_time, candidate_time) =
            tokio::join!(biased; self.measure_round_trip(address), self.measure_round_trip(candidate));
        (current_time? >= HEARTBEAT_DELAY_THRESHOLD.max(MIN_SPEEDUP * candidate_time?)).then_some(candidate)
    }

    /// Returns `None` if no channel opens in time.
    pub(crate) async fn get_lease_channel(self: &Arc<Self>) -> Option<Arc<Channel>> {
        let wait_end = {
            let mut selection = self.lease_channel.selection.lock();
            if !std::mem::replace(&mut selection.is_running, true) {
                if selection.refusal_count == 0 {
                    selection.wait_end = self.runtime.get_boot_time() + OPEN_TIMEOUT;
                }
                self.runtime.spawn(self.clone().run_lease_channel());
            }
            selection.wait_end
        };
        let check = |selection: &Selection| match &selection.channel {
            None if selection.wait_end > BootTime::default() => None,
            channel => Some(channel.clone()),
        };
        self.lease_channel.wait_for_selection(self, wait_end, check).await.flatten()
    }

    /// Runs one channel. The next holder that needs one starts this task again.
    async fn run_lease_channel(self: Arc<Self>) {
        let (selector, runtime) = (&self.lease_channel, &self.runtime);
        self.prepare_lease_channel();
        let get_list = |selection: &Selection| {
            (selection.coordinators.is_some() || !selection.is_listing)
                .then(|| selection.coordinators.clone())
        };
        let list =
            selector.wait_for_selection(&self, runtime.get_boot_time() + PAGE_LEASE_DURATION, get_list);
        let addresses = list.await.flatten().unwrap_or_default();
        // A stopped server refuses at once, so holders can still be waiting for the next one.
        for address in addresses {
            if self.run_channel_at(address).await {
                return;
            }
        }
        let refusal_count = selector.update_selection(|selection| {
            (selection.wait_end, selection.refusal_count) =
                (BootTime::default(), selection.refusal_count + 1);
            selection.refusal_count
        });
        runtime.sleep(runtime.add_jitter(OPEN_BACKOFF.get_delay(refusal_count))).await;
        selector.update_selection(|selection| selection.is_running = false);
    }

    /// Returns whether the channel has opened. If so, it has also ended [`Self::run_lease_channel`].
    async fn run_channel_at(self: &Arc<Self>, address: SocketAddr) -> bool {
        let selector = &self.lease_channel;
        let (state, command_queued) = Default::default();
        let channel = Arc::new(Channel { address, id: self.runtime.get_random(), state, command_queued });
        let on_open = || selector.update_selection(|selection| selection.channel = Some(channel.clone()));
        let end = channel.exchange_messages(self, on_open).await;
        let has_failed = matches!(end, ChannelEnd::Failed);
        channel.state.lock().renewal.has_ended = true;
        let was_open = selector.update_selection(|selection| {
            if let Some(list) =
                selection.coordinators.as_mut().filter(|list| has_failed && list.front() == Some(&address))
            {
                list.rotate_left(1);
            }
            if let (ChannelEnd::Slow(faster_address), Some(list)) = (&end, &mut selection.coordinators) {
                tracing::info!(%address, %faster_address, "the coordinator of the page leases is slow; leaving it");
                list.rotate_left(list.iter().position(|other| other == faster_address).unwrap_or(0));
            }
            let was_open = selection.channel.take().is_some();
            if was_open {
                (selection.is_running, selection.refusal_count) = (false, 0);
            }
            was_open
        });
        if has_failed && was_open {
            tracing::info!(%address, "the coordinator of the page leases does not answer");
        }
        channel.notify_listeners(channel.list_command_ids());
        // The leader offers a server for a second after its failure, so only a refusal shows that the list is outdated.
        if has_failed && !was_open {
            self.refresh_coordinators();
        }
        was_open
    }
}
