//! Divides the file data that a server receives or sends among traffic classes, and applies its bandwidth limit.
//!
//! Only file data waits here. Keepalives, acknowledgements and confirmations pass, so a server with a long
//! queue is slow to its peers but never silent.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use stripefs_flow::{Class, ClassPacer, FairQueue, Flow, TokenBucket, Window};
use stripefs_layout::BootTime;
use stripefs_protocol::Frame;
use stripefs_rpc::Responder;
use stripefs_runtime::Runtime;
use tokio::sync::{Notify, oneshot};

use crate::node_meter::WRITE_BACKLOG_THRESHOLD;

/// Unused bandwidth is saved for this long, which covers the timer's resolution and a copy's round trip.
const BURST_DURATION: Duration = Duration::from_millis(10);
const MIN_PREFETCH_BYTES: u64 = 64 << 10;
const MAX_PREFETCH_DURATION: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Direction {
    Receive,
    Send,
}

struct Transfer {
    size: u64,
    /// From then on the transfer shows congestion. `None` for a copy, which is meant to wait.
    overdue_time: Option<BootTime>,
    action: Box<dyn FnOnce() + Send>,
}

/// One direction of a limited link.
struct Shaper {
    runtime: Runtime,
    rate: NonZeroU64,
    queue: Mutex<FairQueue<Transfer>>,
    transfer_queued: Notify,
    has_overdue_transfer: AtomicBool,
}

impl Shaper {
    fn start(runtime: &Runtime, direction: Direction, rate: NonZeroU64) -> Arc<Self> {
        let shaper = Arc::new(Self {
            runtime: runtime.clone(),
            rate,
            queue: Mutex::default(),
            transfer_queued: Notify::new(),
            has_overdue_transfer: AtomicBool::new(false),
        });
        runtime.spawn(shaper.clone().run_transfers(direction));
        shaper
    }

    async fn run_transfers(self: Arc<Self>, direction: Direction) {
        let mut bucket = TokenBucket::default();
        loop {
            let now = self.runtime.get_boot_time();
            let Some(Transfer { size, overdue_time, action }) = self.queue.lock().pop_item() else {
                self.transfer_queued.notified().await;
                continue;
            };
            self.has_overdue_transfer
                .fetch_or(overdue_time.is_some_and(|time| time <= now), Ordering::Relaxed);
            bucket.charge_bytes(size, self.rate.get(), now, BURST_DURATION);
            let idle_time = bucket.get_ready_time();
            // The sender passes a frame on at its first byte and the receiver at its last, so two limited
            // servers cost the slower one's time rather than the sum.
            let mut action = Some(action);
            if let Some(action) = action.take_if(|_| direction == Direction::Send) {
                action();
            }
            if idle_time > now {
                self.runtime.sleep(idle_time - now).await;
            }
            if let Some(action) = action {
                action();
            }
        }
    }
}

/// A server's network link. Without a limit, a transfer runs at once on the caller's thread, unless it is background
/// work on a saturated server.
#[derive(Clone)]
pub(crate) struct Link {
    runtime: Runtime,
    /// By [`Direction`].
    shapers: Option<[Arc<Shaper>; 2]>,
    /// One for both directions, which share the CPUs.
    pub pacer: Arc<ClassPacer>,
}

pub(crate) fn count_attached_bytes(frame: &Frame) -> u64 {
    frame.attachments.iter().map(Bytes::len).sum::<usize>() as u64
}

impl Link {
    /// `limit` is in bytes per second, for each direction.
    pub fn start(runtime: &Runtime, limit: Option<NonZeroU64>) -> Self {
        let directions = [Direction::Receive, Direction::Send];
        Self {
            runtime: runtime.clone(),
            shapers: limit.map(|rate| directions.map(|direction| Shaper::start(runtime, direction, rate))),
            pacer: Arc::new(ClassPacer::new(runtime.clone())),
        }
    }

    /// Returns whether the limit has delayed an application's data for long since the last call.
    pub fn take_congestion(&self) -> bool {
        let shapers = self.shapers.iter().flatten();
        shapers.filter(|shaper| shaper.has_overdue_transfer.swap(false, Ordering::Relaxed)).count() > 0
    }

    /// Returns the bytes that pass in `duration`.
    pub fn get_bytes_per(&self, duration: Duration) -> u64 {
        self.shapers
            .as_ref()
            .map_or(u64::MAX, |[shaper, _]| (shaper.rate.get() as f64 * duration.as_secs_f64()).ceil() as u64)
    }

    /// Returns the limit on one object's fill or read-ahead in flight, behind which its writes and activations wait.
    pub fn get_max_prefetch_bytes(&self) -> u64 {
        self.get_bytes_per(MAX_PREFETCH_DURATION)
    }

    /// Returns a window of up to `max_bytes` for data that other servers must read or store ahead of programs' calls.
    pub fn create_prefetch_window(&self, max_bytes: u64) -> Window {
        let max_size = self.get_max_prefetch_bytes().min(max_bytes).max(MIN_PREFETCH_BYTES);
        Window {
            size: MIN_PREFETCH_BYTES,
            min_size: MIN_PREFETCH_BYTES,
            max_size,
            target_latency: MAX_PREFETCH_DURATION,
        }
    }

    /// Runs `action` when `size` bytes may pass. The transfers of an application's flow keep their order.
    pub fn queue_transfer(
        &self,
        direction: Direction,
        flow: Flow,
        size: u64,
        action: impl FnOnce() + Send + 'static,
    ) {
        if self.pacer.try_pass_bytes(flow.class, size) {
            return self.apply_limit(direction, flow, size, action);
        }
        let link = self.clone();
        self.runtime.spawn(async move {
            link.pacer.wait_for_share(flow.class, size).await;
            link.apply_limit(direction, flow, size, action);
        });
    }

    fn apply_limit(
        &self,
        direction: Direction,
        flow: Flow,
        size: u64,
        action: impl FnOnce() + Send + 'static,
    ) {
        let Some(shapers) = &self.shapers else { return action() };
        let shaper = &shapers[direction as usize];
        let overdue_time = (flow.class == Class::Application)
            .then(|| shaper.runtime.get_boot_time() + WRITE_BACKLOG_THRESHOLD.delay);
        shaper.queue.lock().push_item(flow, size, Transfer { size, overdue_time, action: Box::new(action) });
        shaper.transfer_queued.notify_one();
    }

    pub async fn wait_for_transfer(&self, direction: Direction, flow: Flow, size: u64) {
        if size > 0 && !self.pacer.try_pass_bytes(flow.class, size) {
            self.pacer.wait_for_share(flow.class, size).await;
        }
        if size > 0 && self.shapers.is_some() {
            let (sender, receiver) = oneshot::channel();
            self.apply_limit(direction, flow, size, move || _ = sender.send(()));
            _ = receiver.await;
        }
    }

    /// Holds an application's reply until the file data of its request and of the reply has passed.
    /// Holding the request instead would let a long queue expire every write's deadline.
    pub fn limit_responder(&self, flow: Flow, request_size: u64, responder: Responder) -> Responder {
        if self.shapers.is_none() {
            self.pacer.try_pass_bytes(flow.class, request_size);
            return responder;
        }
        let link = self.clone();
        Responder::new(move |reply| {
            let transfer = match (request_size, count_attached_bytes(&reply)) {
                (0, 0) => return responder.respond_with_frame(reply),
                (0, size) => (Direction::Send, size),
                (size, _) => (Direction::Receive, size),
            };
            let respond = move || responder.respond_with_frame(reply);
            link.queue_transfer(transfer.0, flow, transfer.1, respond);
        })
    }
}
