//! Lets a thread queue packets under its locks, and write them itself once it has released those.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;

use parking_lot::Mutex;

use super::outbox::{MAX_DIRECT_SIZE, Outbox};

/// A reader writes less than this itself. The task of the other connection would wait behind it on its thread.
const MAX_FORWARDED_SIZE: usize = 2 << 20;
/// A reader whose input never pauses still writes after this many packets.
const MAX_PACKET_COUNT: usize = 16;

#[derive(Default)]
struct SendBatch {
    is_open: bool,
    outboxes: VecDeque<Arc<Outbox>>,
    received_packet_count: usize,
}

thread_local! {
    static BATCH: RefCell<SendBatch> = RefCell::default();
}

/// Runs `work`, and then starts to write the frames that it has sent, with one system call per connection
/// if they are small. `work` must not block until one of them is answered.
pub fn batch_sends<T>(work: impl FnOnce() -> T) -> T {
    let _guard =
        BatchGuard { was_open: BATCH.with_borrow_mut(|batch| mem::replace(&mut batch.is_open, true)) };
    work()
}

struct BatchGuard {
    was_open: bool,
}

impl Drop for BatchGuard {
    fn drop(&mut self) {
        if !self.was_open {
            BATCH.with_borrow_mut(|batch| batch.is_open = false);
            write_batch(MAX_DIRECT_SIZE);
        }
    }
}

/// A batch that spans threads. Its frames are written when it is dropped, unless other frames take them along earlier.
pub struct SendGroup(Mutex<Option<Vec<Arc<Outbox>>>>);

impl Default for SendGroup {
    fn default() -> Self {
        Self(Mutex::new(Some(Vec::new())))
    }
}

impl SendGroup {
    /// Runs `work`, and adds the frames that it has sent to the group.
    pub fn collect_frames<T>(&self, work: impl FnOnce() -> T) -> T {
        batch_sends(|| {
            let earlier_count = BATCH.with_borrow(|batch| batch.outboxes.len());
            let output = work();
            if let Some(outboxes) = &mut *self.0.lock() {
                BATCH.with_borrow_mut(|batch| outboxes.extend(batch.outboxes.drain(earlier_count..)));
            }
            output
        })
    }

    /// Ends the group. Later frames are written at once.
    pub fn write_frames(&self) {
        let outboxes = self.0.lock().take();
        outboxes.iter().flatten().for_each(|outbox| outbox.write_directly(MAX_DIRECT_SIZE));
    }
}

impl Drop for SendGroup {
    fn drop(&mut self) {
        self.write_frames();
    }
}

/// Called by a reader after each packet. Forwarded data leaves at once, while it is in this core's cache.
pub(super) fn finish_packet(has_data: bool) {
    let packet_count = BATCH.with_borrow_mut(|batch| {
        batch.received_packet_count += 1;
        batch.received_packet_count
    });
    if has_data {
        write_batch(MAX_FORWARDED_SIZE);
    } else if packet_count >= MAX_PACKET_COUNT {
        write_batch(MAX_DIRECT_SIZE);
    }
}

fn write_batch(max_direct_size: usize) {
    BATCH.with_borrow_mut(|batch| batch.received_packet_count = 0);
    while let Some(outbox) = BATCH.with_borrow_mut(|batch| batch.outboxes.pop_front()) {
        outbox.write_directly(max_direct_size);
    }
}

/// Returns `false` unless this thread is within [`batch_sends`].
pub(super) fn add_to_batch(outbox: &Arc<Outbox>) -> bool {
    BATCH.with_borrow_mut(|batch| {
        // Only the last one is compared, so that sending to thousands of peers takes linear time.
        if batch.is_open && batch.outboxes.back().is_none_or(|last| !Arc::ptr_eq(last, outbox)) {
            batch.outboxes.push_back(outbox.clone());
        }
        batch.is_open
    })
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use stripefs_protocol::Frame;
    use tokio::io::AsyncReadExt;

    use super::*;
    use crate::tls::bulk_queue::BulkQueue;
    use crate::tls::wire::{Kind, MAX_FRAME_SIZE, Packet, read_packet};

    #[tokio::test]
    async fn packets_leave_in_order_when_the_outermost_batch_ends() {
        let (outbox, (writer, mut reader)) = (Arc::new(Outbox::default()), tokio::io::duplex(1 << 20));
        let bulk_queue = BulkQueue::new(&tokio::runtime::Handle::current());
        // It is polled only once, so every later write is the sender's own.
        let mut task = Box::pin(outbox.run_writer(writer, &bulk_queue));
        assert!((&mut task).now_or_never().is_none());
        let send_packet = |id| {
            outbox.push_packet(Packet::new(Kind::Message, id, Frame::default()), 0, None);
            outbox.start_writing();
        };
        batch_sends(|| {
            send_packet(0);
            batch_sends(|| send_packet(1));
            assert!(reader.read_u8().now_or_never().is_none());
        });
        send_packet(2);
        for id in 0..3 {
            assert_eq!(read_packet(&mut reader, MAX_FRAME_SIZE).now_or_never().unwrap().unwrap().id, id);
        }
    }
}
