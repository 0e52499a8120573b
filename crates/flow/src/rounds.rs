//! Coalesces concurrent identical queries.

use std::sync::atomic::{AtomicU64, Ordering};

/// Runs one round of a query at a time, and shares each result among the callers that waited for it.
pub struct Rounds<T, E> {
    /// Counts the starts and ends of rounds.
    event_count: AtomicU64,
    /// The last result, which is valid for callers that arrived before the given event.
    last: tokio::sync::Mutex<Option<(u64, Result<T, E>)>>,
}

impl<T, E> Default for Rounds<T, E> {
    fn default() -> Self {
        Self { event_count: AtomicU64::new(0), last: tokio::sync::Mutex::new(None) }
    }
}

impl<T: Clone, E: Clone> Rounds<T, E> {
    /// Returns the value of a round that started after this call, so it is never older than the call.
    /// An error comes from any round that ended after this call, so timeouts do not add up.
    pub async fn run(&self, query: impl Future<Output = Result<T, E>>) -> Result<T, E> {
        let arrival = self.event_count.load(Ordering::SeqCst);
        let mut last = self.last.lock().await;
        if let Some((_, result)) = last.as_ref().filter(|(event, _)| arrival < *event) {
            return result.clone();
        }
        let start = self.record_event();
        let result = query.await;
        *last = Some((if result.is_ok() { start } else { self.record_event() }, result.clone()));
        result
    }

    fn record_event(&self) -> u64 {
        self.event_count.fetch_add(1, Ordering::SeqCst) + 1
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};
    use std::pin::pin;

    use futures::FutureExt;
    use tokio::sync::oneshot;

    use super::*;

    /// Returns the results of two callers that arrive during a round that ends with `first_result`.
    fn run_late_callers(first_result: Result<u32, u32>) -> [Option<Result<u32, u32>>; 2] {
        let rounds = Rounds::default();
        let (sender, receiver) = oneshot::channel();
        let mut first = pin!(rounds.run(receiver.map(Result::unwrap)));
        let mut late_callers = [2, 3].map(|value| Box::pin(rounds.run(ready(Ok(value)))));
        assert_eq!(first.as_mut().now_or_never(), None);
        assert_eq!(late_callers.each_mut().map(FutureExt::now_or_never), [None, None]);
        sender.send(first_result).unwrap();
        assert_eq!(first.now_or_never(), Some(first_result));
        late_callers.map(FutureExt::now_or_never)
    }

    #[test]
    fn late_callers_share_the_next_round() {
        assert_eq!(run_late_callers(Ok(1)), [Some(Ok(2)); 2]);
    }

    #[test]
    fn late_callers_share_the_error_of_the_current_round() {
        assert_eq!(run_late_callers(Err(1)), [Some(Err(1)); 2]);
    }

    #[test]
    fn a_dropped_round_does_not_block_the_next() {
        let rounds = Rounds::<u32, u32>::default();
        assert_eq!(rounds.run(pending()).now_or_never(), None);
        assert_eq!(rounds.run(ready(Ok(1))).now_or_never(), Some(Ok(1)));
    }
}
