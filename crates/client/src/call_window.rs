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

#[derive(Clone, Copy)]
pub(crate) enum Admission {
    /// The leader may hold the call, which would then occupy the window without causing load.
    Immediate,
    Query,
    /// The leader has refused the last attempt for an overload.
    Refused,
}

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

    /// Runs `call` once the window has room.
    pub async fn run_call<T>(
        &self,
        runtime: &Runtime,
        admission: Admission,
        call: impl Future<Output = T>,
    ) -> T {
        let permit_count = match admission {
            Admission::Immediate => 0,
            Admission::Query => self.waiting_client_count.load(Ordering::Relaxed),
            Admission::Refused => MAX_CLIENT_COUNT,
        };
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

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::join_all;
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_queries_take_turns_and_a_held_one_leaves_the_window() {
        const SECOND: Duration = Duration::from_secs(1);
        let (window, runtime) =
            (CallWindow::default(), Runtime::from_tokio(tokio::runtime::Handle::current()));
        window.record_backlog(3000);
        for (admission, call_duration, expected_duration) in [
            (Admission::Immediate, SECOND, SECOND),
            (Admission::Query, SECOND, 2 * SECOND),
            (Admission::Query, 10 * SECOND, MAX_LEADER_QUEUE_TIME + 10 * SECOND),
        ] {
            let start_time = Instant::now();
            join_all(
                (0..8).map(|_| window.run_call(&runtime, admission, async { sleep(call_duration).await })),
            )
            .await;
            assert!(
                start_time.elapsed().abs_diff(expected_duration) < SECOND / 10,
                "{:?}",
                start_time.elapsed()
            );
        }
    }
}
