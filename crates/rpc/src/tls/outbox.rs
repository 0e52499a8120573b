//! The packets that one end of a connection has yet to write.
//!
//! Waking the connection's task costs more than encrypting a small packet. So the thread that queues a small
//! packet writes it, unless another write is running. The task writes everything else.

use std::convert::Infallible;
use std::io;
use std::mem;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use stripefs_flow::{Class, FairQueue, Flow};
use tokio::io::AsyncWrite;
use tokio::sync::Notify;

use super::bulk_queue::BulkQueue;
use super::memory::CallCredit;
use super::send_batch::add_to_batch;
use super::wire::{self, Kind, Packet};

/// A caller writes less than this itself. `journal/write-path.md` compares other values.
pub(super) const MAX_DIRECT_SIZE: usize = 128 << 10;
/// A packet that arrives during a write waits for this much, and then competes with the rest.
const MAX_BATCH_SIZE: usize = 256 << 10;

type Writer = Box<dyn AsyncWrite + Send + Unpin>;

/// Each packet, with the credit that it holds until it is written.
type Queue = FairQueue<(Packet, Option<CallCredit>), { MAX_BATCH_SIZE as u64 }>;

/// Returns a future that writes the next packets, up to `max_size` or just beyond it.
fn write_batch(
    mut writer: Writer,
    queue: &mut Queue,
    max_size: usize,
) -> BoxFuture<'static, io::Result<Writer>> {
    let (mut packets, mut credits, mut size) = (Vec::new(), Vec::new(), 0);
    while size < max_size
        && let Some((packet, credit)) = queue.pop_item()
    {
        size += packet.frame.get_size();
        credits.extend(credit);
        packets.push(packet);
    }
    Box::pin(async move {
        wire::write_packets(&mut writer, packets).await?;
        drop(credits);
        Ok(writer)
    })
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

#[derive(Default)]
pub(super) struct Outbox {
    queue: Mutex<Queue>,
    ends_with_keepalive: AtomicBool,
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
    /// [`Self::start_writing`] must follow. The packets of one `flow_key` keep their order.
    pub fn push_packet(&self, packet: Packet, flow_key: u64, credit: Option<CallCredit>) {
        let (size, mut queue) = (packet.frame.get_size() as u64, self.queue.lock());
        self.ends_with_keepalive.store(packet.kind == Kind::Keepalive, Ordering::Relaxed);
        queue.push_item(Flow::new(Class::Application, flow_key), size, (packet, credit));
    }

    /// Keeps later packets for the next connection. [`Self::run_writer`] must not be polled afterwards.
    pub fn drop_writer(&self) {
        *self.writer.lock() = WriterSlot::Empty;
    }

    pub fn discard_packets(&self) {
        *self.queue.lock() = Queue::default();
    }

    pub fn has_queued_keepalive(&self) -> bool {
        self.has_packets() && self.ends_with_keepalive.load(Ordering::Relaxed)
    }

    pub fn has_packets(&self) -> bool {
        !self.queue.lock().is_empty()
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
        let is_small = queue.get_size() < max_size as u64 && !queue.is_empty();
        match mem::take(&mut *slot) {
            WriterSlot::Idle(writer) if is_small => {
                let mut write = write_batch(writer, &mut queue, max_size);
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
        bulk_queue: &BulkQueue,
    ) -> io::Result<Infallible> {
        let _guard = WriterGuard(self);
        let mut writer: Writer = Box::new(writer);
        loop {
            while self.has_packets() {
                let size = MAX_BATCH_SIZE.min(self.queue.lock().get_size() as usize);
                bulk_queue.wait_for_admission(size).await;
                let write = write_batch(writer, &mut self.queue.lock(), MAX_BATCH_SIZE);
                writer = write.await?;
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
