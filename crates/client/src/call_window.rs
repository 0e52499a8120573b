//! Limits a client's calls in flight to a metadata leader that has a backlog.
//!
//! The leader reads each request before it can delay it, so only the senders can remove the load of cheap ones.

use std::sync::atomic::{AtomicU32, Ordering};

use stripefs_protocol::timing::MAX_LEADER_QUEUE_TIME;
use stripefs_runtime::Runtime;
use tokio::sync::Semaphore;

/// The clients that wait for the leader share this many calls in flight.
const SHARED_CALL_COUNT: u32 = 256;
/// Leaves each client four calls.
const MAX_CLIENT_COUNT: u32 = SHARED_CALL_COUNT / 4;

pub(crate) struct CallWindow {
    /// A call takes one permit for each waiting client.
    permits: Semaphore,
    waiting_client_count: AtomicU32,
}

impl Default for CallWindow {
    fn default() -> Self {
        Self { permits: Semaphore::new(SHARED_CALL_COUNT as usize), waiting_client_count: AtomicU32::new(0) }
    }
}

impl CallWindow {
    pub fn record_backlog(&self, waiting_client_count: u32) {
        self.waiting_client_count.store(waiting_client_count.min(MAX_CLIENT_COUNT), Ordering::Relaxed);
    }

    /// Runs `call` once the window has room. With `was_refused`, the leader has refused its last attempt for an overload.
    pub async fn run_call<T>(
        &self,
        runtime: &Runtime,
        was_refused: bool,
        call: impl Future<Output = T>,
    ) -> T {
        let permit_count =
            if was_refused { MAX_CLIENT_COUNT } else { self.waiting_client_count.load(Ordering::Relaxed) };
        if permit_count == 0 {
            return call.await;
        }
        let permits = Box::pin(self.permits.acquire_many(permit_count)).await;
        let mut call = Box::pin(call);
        // A call that takes longer has left the leader's queue, and may wait for another call of this client.
        let result = runtime.run_with_timeout(MAX_LEADER_QUEUE_TIME, &mut call).await;
        drop(permits);
        match result {
            Ok(result) => result,
            Err(_) => call.await,
        }
    }
}
