//! Keeps file data from delaying control messages in the runtime's run queue.
//!
//! That queue is FIFO, and a connection's task can encrypt megabytes in one poll. On a saturated CPU, each timer and
//! each small packet would wait for all of them. So large packets wait here, and only a few enter the run queue at a time.

use std::cell::Cell;

use stripefs_flow::MAX_SMALL_BYTES;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

/// While nothing waits, a thread yields only once in this many bytes.
const YIELD_INTERVAL_BYTES: usize = 1 << 20;
const PERMITS_PER_THREAD: usize = 2;

thread_local! {
    static BYTES_SINCE_YIELD: Cell<usize> = const { Cell::new(0) };
}

pub(super) struct BulkQueue(Semaphore);

impl BulkQueue {
    pub fn new(runtime: &Handle) -> Self {
        Self(Semaphore::new(PERMITS_PER_THREAD * runtime.metrics().num_workers()))
    }

    /// Returns when the caller may encrypt or decrypt `size` bytes. It holds no permit then, so a slow peer delays no other.
    pub async fn wait_for_admission(&self, size: usize) {
        if size as u64 <= MAX_SMALL_BYTES {
            return;
        }
        BYTES_SINCE_YIELD.set(BYTES_SINCE_YIELD.get().saturating_add(size));
        if BYTES_SINCE_YIELD.get() > YIELD_INTERVAL_BYTES || self.0.available_permits() == 0 {
            let _permit = self.0.acquire().await;
            // The runtime polls its sockets and timers before it resumes this task.
            tokio::task::yield_now().await;
            BYTES_SINCE_YIELD.set(0);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering};

    use stripefs_protocol::Frame;

    use super::*;
    use crate::tls::{Listener, TlsTransport};
    use crate::{Authority, Lane, Peer, Responder, Role, Service, Transport};

    #[derive(Default)]
    struct ByteCounter(AtomicUsize);

    impl Service for ByteCounter {
        fn handle_call(self: Arc<Self>, _: &Peer, request: Frame, responder: Responder) {
            self.0.fetch_add(request.get_size(), Ordering::Relaxed);
            responder.respond_with_frame(Frame::default());
        }

        fn handle_message(self: Arc<Self>, _: &Peer, _: Frame) {}
    }

    #[tokio::test]
    async fn few_bytes_are_served_between_two_polls_of_another_task() {
        let credential = Authority::generate().unwrap().issue_credential(Role::Server, "node").unwrap();
        let listener = Listener::bind("127.0.0.1:0".parse().unwrap(), &credential).unwrap();
        let (address, counter) = (listener.get_address(), Arc::new(ByteCounter::default()));
        tokio::spawn(listener.serve(counter.clone()));
        let request = Frame { attachments: vec![vec![0; 256 << 10].into()], ..Frame::default() };
        let transports = Vec::from_iter((0..16).map(|_| TlsTransport::new(&credential)));
        let calls = (transports.iter().cycle().zip(0..512))
            .map(|(transport, key)| transport.call_frame(address, Lane::Data(key), request.clone()));
        let calls = tokio::spawn(futures::future::try_join_all(calls));
        let mut max_bytes = 0;
        while !calls.is_finished() {
            tokio::task::yield_now().await;
            max_bytes = max_bytes.max(counter.0.swap(0, Ordering::Relaxed));
        }
        calls.await.unwrap().unwrap();
        assert!((1..=3 * YIELD_INTERVAL_BYTES).contains(&max_bytes), "max_bytes = {max_bytes}");
    }
}
