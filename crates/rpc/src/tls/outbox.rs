//! The packets that one end of a connection has yet to write.
//!
//! Waking the connection's task costs more than encrypting a small packet. So the thread that queues a small
//! packet writes it, unless another write is running. The task writes everything else.

use std::convert::Infallible;
use std::io;
use std::mem;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::io::AsyncWrite;
use tokio::sync::Notify;

use super::send_batch::add_to_batch;
use super::wire::{self, Kind, Packet};

/// A caller writes less than this itself. `journal/write-path.md` compares other values.
pub(super) const MAX_DIRECT_SIZE: usize = 128 << 10;

type Writer = Box<dyn AsyncWrite + Send + Unpin>;

#[derive(Default)]
struct Queue {
    packets: Vec<Packet>,
    size: usize,
    /// What writing `packets` releases from the [`Backlog`].
    held_size: usize,
}

#[derive(Default)]
enum WriterSlot {
    /// There is no connection, or its task is writing.
    #[default]
    Empty,
    Idle(Writer),
    /// A caller has started this write, and the task finishes it.
    Unfinished(BoxFuture<'static, io::Result<Writer>>),
}

/// The memory that a connection holds for its peer.
#[derive(Default)]
pub(super) struct Backlog {
    size: AtomicUsize,
    released: Notify,
}

impl Backlog {
    pub fn add_size(&self, size: usize) {
        self.size.fetch_add(size, Ordering::Relaxed);
    }

    pub fn get_size(&self) -> usize {
        self.size.load(Ordering::Relaxed)
    }

    pub async fn wait_until_within(&self, limit: usize) {
        while self.get_size() > limit {
            self.released.notified().await;
        }
    }
}

#[derive(Default)]
pub(super) struct Outbox {
    pub backlog: Arc<Backlog>,
    queue: Mutex<Queue>,
    /// Only the owner of the writer takes packets from `queue`, which keeps their order. Whoever unlocks
    /// this checks `queue` afterwards, for the callers that found it locked.
    writer: Mutex<WriterSlot>,
    needs_task: Notify,
}

/// Drops the writer, and so closes the socket, when the connection's task ends.
struct WriterGuard<'a>(&'a Outbox);

impl Drop for WriterGuard<'_> {
    fn drop(&mut self) {
        self.0.drop_writer();
    }
}

impl Outbox {
    /// [`Self::start_writing`] must follow. `held_size` leaves the backlog once `packet` is written.
    pub fn push_packet(&self, packet: Packet, held_size: usize) {
        let mut queue = self.queue.lock();
        queue.size += packet.frame.get_size();
        queue.held_size += held_size;
        queue.packets.push(packet);
    }

    /// Keeps later packets for the next connection. [`Self::run_writer`] must not be polled afterwards.
    pub fn drop_writer(&self) {
        *self.writer.lock() = WriterSlot::Empty;
    }

    pub fn discard_packets(&self) {
        *self.queue.lock() = Queue::default();
    }

    pub fn has_queued_keepalive(&self) -> bool {
        self.queue.lock().packets.last().is_some_and(|packet| packet.kind == Kind::Keepalive)
    }

    fn has_packets(&self) -> bool {
        !self.queue.lock().packets.is_empty()
    }

    fn write_queue(&self, mut writer: Writer, queue: Queue) -> BoxFuture<'static, io::Result<Writer>> {
        let backlog = self.backlog.clone();
        Box::pin(async move {
            wire::write_packets(&mut writer, queue.packets).await?;
            backlog.size.fetch_sub(queue.held_size, Ordering::Relaxed);
            backlog.released.notify_one();
            Ok(writer)
        })
    }

    /// Writes the queued packets or has the task write them. It never waits for the peer.
    pub fn start_writing(self: &Arc<Self>) {
        if !add_to_batch(self) {
            self.write_directly(MAX_DIRECT_SIZE);
        }
    }

    /// Leaves the packets to the task unless they are smaller than `max_size` together.
    pub fn write_directly(&self, max_size: usize) {
        let Some(mut slot) = self.writer.try_lock() else { return };
        let mut queue = self.queue.lock();
        let is_small = queue.size < max_size && !queue.packets.is_empty();
        match mem::take(&mut *slot) {
            WriterSlot::Idle(writer) if is_small => {
                let mut write = self.write_queue(writer, mem::take(&mut *queue));
                drop(queue);
                *slot = match (&mut write).now_or_never() {
                    Some(Ok(writer)) => WriterSlot::Idle(writer),
                    Some(Err(error)) => WriterSlot::Unfinished(Box::pin(std::future::ready(Err(error)))),
                    None => WriterSlot::Unfinished(write),
                };
            }
            other => {
                drop(queue);
                *slot = other;
            }
        }
        let is_unfinished = matches!(*slot, WriterSlot::Unfinished(_));
        drop(slot);
        if is_unfinished || self.has_packets() {
            self.needs_task.notify_one();
        }
    }

    /// Writes to `writer` until that fails.
    pub async fn run_writer(
        &self,
        writer: impl AsyncWrite + Send + Unpin + 'static,
    ) -> io::Result<Infallible> {
        let _guard = WriterGuard(self);
        let mut writer: Writer = Box::new(writer);
        loop {
            while self.has_packets() {
                let queue = mem::take(&mut *self.queue.lock());
                writer = self.write_queue(writer, queue).await?;
            }
            *self.writer.lock() = WriterSlot::Idle(writer);
            if !self.has_packets() {
                self.needs_task.notified().await;
            }
            let slot = mem::take(&mut *self.writer.lock());
            writer = match slot {
                WriterSlot::Idle(writer) => writer,
                WriterSlot::Unfinished(write) => write.await?,
                WriterSlot::Empty => unreachable!("callers return the writer before they unlock its slot"),
            };
        }
    }
}
