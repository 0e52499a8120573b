//! Caps the file data that a server receives or sends, and divides that bandwidth among traffic classes.
//!
//! Only file data waits here. Keepalives, acknowledgements and confirmations pass, so a server with a long
//! queue is slow to its peers but never silent.

use std::collections::VecDeque;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use stripefs_layout::BootTime;
use stripefs_protocol::Frame;
use stripefs_rpc::Responder;
use stripefs_runtime::Runtime;
use tokio::sync::{Notify, oneshot};

/// Unused bandwidth is saved for this long, which covers the timer's resolution and a copy's round trip.
const BURST_DURATION: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum TrafficClass {
    Application,
    /// Applications' fragments. In a queue of their own, they do not delay the references that commit them.
    Fragment,
    /// Writes that are forwarded to a migration destination.
    Forward,
    Copy,
}

impl TrafficClass {
    /// Copies are admitted by their I/O class before they queue here. Forwarded writes can have two
    /// destinations for each replicated write, and cannot slow their writers down if they lag.
    fn get_weight(self) -> u64 {
        if self.is_application() { 1 } else { 2 }
    }

    fn is_application(self) -> bool {
        matches!(self, Self::Application | Self::Fragment)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Direction {
    Receive,
    Send,
}

struct Transfer {
    size: u64,
    queue_time: BootTime,
    action: Box<dyn FnOnce() + Send>,
}

#[derive(Default)]
struct ClassQueue {
    transfers: VecDeque<Transfer>,
    /// The bytes that the class has transferred, divided by its weight.
    virtual_time: u64,
}

/// How long application transfers have waited since the server started.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct WaitTotal {
    duration: Duration,
    count: u64,
}

impl WaitTotal {
    pub(super) fn compute_mean_since(self, earlier: Self) -> Duration {
        (self.duration - earlier.duration).div_f64((self.count - earlier.count).max(1) as f64)
    }
}

/// A start-time fair queue.
#[derive(Default)]
struct Queues {
    classes: [ClassQueue; 4],
    virtual_time: u64,
    application_wait: WaitTotal,
}

impl Queues {
    fn push_transfer(&mut self, class: TrafficClass, transfer: Transfer) {
        let queue = &mut self.classes[class as usize];
        queue.virtual_time = queue.virtual_time.max(self.virtual_time);
        queue.transfers.push_back(transfer);
    }

    fn pop_transfer(&mut self, now: BootTime) -> Option<Transfer> {
        let classes =
            [TrafficClass::Application, TrafficClass::Fragment, TrafficClass::Forward, TrafficClass::Copy]
                .into_iter();
        let (class, queue) = classes
            .zip(&mut self.classes)
            .filter(|(_, queue)| !queue.transfers.is_empty())
            .min_by_key(|(_, queue)| queue.virtual_time)?;
        let transfer = queue.transfers.pop_front()?;
        self.virtual_time = queue.virtual_time;
        queue.virtual_time += transfer.size / class.get_weight();
        if class.is_application() && transfer.size > 0 {
            self.application_wait.duration += now - transfer.queue_time;
            self.application_wait.count += 1;
        }
        Some(transfer)
    }
}

/// One direction of a limited link.
struct Shaper {
    runtime: Runtime,
    queues: Mutex<Queues>,
    transfer_queued: Notify,
}

impl Shaper {
    fn start(runtime: &Runtime, direction: Direction, rate: NonZeroU64) -> Arc<Self> {
        let shaper = Arc::new(Self {
            runtime: runtime.clone(),
            queues: Mutex::default(),
            transfer_queued: Notify::new(),
        });
        runtime.spawn(shaper.clone().run_transfers(direction, rate));
        shaper
    }

    async fn run_transfers(self: Arc<Self>, direction: Direction, rate: NonZeroU64) {
        let mut idle_time = BootTime::default();
        loop {
            let now = self.runtime.get_boot_time();
            let Some(Transfer { size, action, .. }) = self.queues.lock().pop_transfer(now) else {
                self.transfer_queued.notified().await;
                continue;
            };
            let earliest = BootTime(now.0.saturating_sub(BURST_DURATION.as_nanos() as u64));
            idle_time = idle_time.max(earliest) + Duration::from_secs_f64(size as f64 / rate.get() as f64);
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

/// A server's network link. Without a limit, every transfer runs at once on the caller's thread.
#[derive(Clone)]
pub(crate) struct Link(Option<[Arc<Shaper>; 2]>);

pub(crate) fn count_attached_bytes(frame: &Frame) -> u64 {
    frame.attachments.iter().map(Bytes::len).sum::<usize>() as u64
}

impl Link {
    /// `limit` is in bytes per second, for each direction.
    pub fn start(runtime: &Runtime, limit: Option<NonZeroU64>) -> Self {
        let directions = [Direction::Receive, Direction::Send];
        Self(limit.map(|rate| directions.map(|direction| Shaper::start(runtime, direction, rate))))
    }

    pub fn get_application_wait(&self) -> WaitTotal {
        let waits = self.0.iter().flatten().map(|shaper| shaper.queues.lock().application_wait);
        waits.fold(WaitTotal::default(), |total, wait| WaitTotal {
            duration: total.duration + wait.duration,
            count: total.count + wait.count,
        })
    }

    /// Runs `action` when `size` bytes may pass. The transfers of one class keep their order.
    pub fn queue_transfer(
        &self,
        direction: Direction,
        class: TrafficClass,
        size: u64,
        action: impl FnOnce() + Send + 'static,
    ) {
        let Some(shapers) = &self.0 else { return action() };
        let shaper = &shapers[direction as usize];
        let transfer =
            Transfer { size, queue_time: shaper.runtime.get_boot_time(), action: Box::new(action) };
        shaper.queues.lock().push_transfer(class, transfer);
        shaper.transfer_queued.notify_one();
    }

    pub async fn wait_for_transfer(&self, direction: Direction, class: TrafficClass, size: u64) {
        if self.0.is_some() && size > 0 {
            let (sender, receiver) = oneshot::channel();
            self.queue_transfer(direction, class, size, move || _ = sender.send(()));
            _ = receiver.await;
        }
    }

    /// Holds an application's reply until the file data of its request and of the reply has passed.
    /// Holding the request instead would let a long queue expire every write's deadline.
    pub fn limit_responder(&self, request_size: u64, responder: Responder) -> Responder {
        if self.0.is_none() {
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
            link.queue_transfer(transfer.0, TrafficClass::Application, transfer.1, respond);
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backlogged_classes_share_by_weight_and_an_idle_class_saves_no_credit() {
        let mut queues = Queues::default();
        let push_transfers = |queues: &mut Queues, class, size, count| {
            for _ in 0..count {
                let transfer = Transfer { size, queue_time: BootTime::default(), action: Box::new(|| {}) };
                queues.push_transfer(class, transfer);
            }
        };
        push_transfers(&mut queues, TrafficClass::Application, 1000, 200);
        (0..100).for_each(|_| drop(queues.pop_transfer(BootTime::default())));
        push_transfers(&mut queues, TrafficClass::Copy, 1002, 100);
        let sizes = (0..30).map(|_| queues.pop_transfer(BootTime::default()).unwrap().size);
        let copy_count = sizes.filter(|&size| size == 1002).count();
        assert!((19..=21).contains(&copy_count), "{copy_count} of 30 transfers were copies");
    }
}
