//! Repeats an S3 request whose reply may be lost, beside the original.
//!
//! The original continues, so a slow link fails no request. The service may execute either of them late. That is as
//! harmless as after any timeout: a key always gets the same content, and a deleted key is not used again.

use std::pin::pin;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};
use tokio::time::{Instant, timeout};

/// A request is repeated once nothing of its reply has arrived for this long.
const MIN_DELAY: Duration = Duration::from_secs(2);
/// Each silent repetition doubles the timeout of the next, up to this.
const MAX_REPETITION_TIMEOUT: Duration = Duration::from_secs(32);
/// Bounds the load that repetitions add to a slow service.
const MAX_REPETITION_COUNT: usize = 32;
/// The duration of a smaller upload says nothing about the bandwidth.
const MIN_MEASURED_BYTES: usize = 256 << 10;
/// Until an upload has been measured.
const DEFAULT_SECONDS_PER_BYTE: f64 = 1e-6;
/// The progress of an upload is not visible, so it gets this multiple of the time that the last one suggests.
const UPLOAD_SLACK_FACTOR: f64 = 4.0;

#[derive(Debug)]
pub(super) struct Repeater {
    slots: Semaphore,
    upload_seconds_per_byte: Mutex<f64>,
}

impl Default for Repeater {
    fn default() -> Self {
        Self {
            slots: Semaphore::new(MAX_REPETITION_COUNT),
            upload_seconds_per_byte: Mutex::new(DEFAULT_SECONDS_PER_BYTE),
        }
    }
}

async fn wait_for_silence(progress: &Notify, duration: Duration) {
    while timeout(duration, progress.notified()).await.is_ok() {}
}

impl Repeater {
    /// Returns the result of the original, or the earlier one of a repetition if that `is_final`. `send_request` gets
    /// whether it sends a repetition, and what to notify of each part of the reply.
    pub async fn run_request<T>(
        &self,
        body_bytes: usize,
        send_request: impl for<'a> Fn(bool, &'a Notify) -> futures::future::BoxFuture<'a, T>,
        is_final: impl Fn(&T) -> bool,
    ) -> T {
        let run_attempt = async |is_repetition, progress: &Notify| {
            let start_time = Instant::now();
            let result = send_request(is_repetition, progress).await;
            if body_bytes >= MIN_MEASURED_BYTES && is_final(&result) {
                *self.upload_seconds_per_byte.lock() = start_time.elapsed().as_secs_f64() / body_bytes as f64;
            }
            result
        };
        let upload_seconds = body_bytes as f64 * *self.upload_seconds_per_byte.lock();
        let delay = MIN_DELAY + Duration::from_secs_f64(UPLOAD_SLACK_FACTOR * upload_seconds);
        let repeat_request = async || {
            let mut silence_timeout = delay;
            loop {
                let (slot, progress) = (self.slots.acquire().await, Notify::new());
                let mut silence = pin!(wait_for_silence(&progress, silence_timeout));
                tokio::select! {
                    biased;
                    result = run_attempt(true, &progress) => {
                        if is_final(&result) {
                            return result;
                        }
                        drop(slot);
                        silence.await;
                    }
                    () = &mut silence => {}
                }
                silence_timeout = (2 * silence_timeout).min(MAX_REPETITION_TIMEOUT).max(delay);
            }
        };
        let progress = Notify::new();
        let repeat_while_silent = async {
            loop {
                wait_for_silence(&progress, delay).await;
                tokio::select! {
                    biased;
                    () = progress.notified() => {}
                    result = repeat_request() => return result,
                }
            }
        };
        tokio::select! {
            biased;
            result = run_attempt(false, &progress) => result,
            result = repeat_while_silent => result,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use futures::FutureExt;
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    /// The seconds before each part of a reply, and whether it is final.
    type Reply = (&'static [u64], bool);

    const LOST: Reply = (&[100_000], false);

    /// Returns the elapsed seconds, the index of the attempt that has answered, and the number of attempts. Further
    /// attempts get the last of `replies`.
    async fn measure_request(
        repeater: &Repeater,
        body_bytes: usize,
        replies: &[Reply],
    ) -> (u64, usize, usize) {
        let (start_time, attempt_count) = (Instant::now(), AtomicUsize::new(0));
        let request = repeater.run_request(
            body_bytes,
            |_, progress| {
                let index = attempt_count.fetch_add(1, Ordering::Relaxed);
                let (delays, is_final) = replies[index.min(replies.len() - 1)];
                async move {
                    for seconds in delays {
                        sleep(Duration::from_secs(*seconds)).await;
                        progress.notify_one();
                    }
                    (index, is_final)
                }
                .boxed()
            },
            |(_, is_final)| *is_final,
        );
        let (index, _) = request.await;
        (start_time.elapsed().as_secs(), index, attempt_count.into_inner())
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_silent_request_is_repeated_and_its_original_continues() {
        let measure = async |replies| measure_request(&Repeater::default(), 0, replies).await;
        assert_eq!(measure(&[(&[1; 1000], true)]).await, (1000, 0, 1));
        assert_eq!(measure(&[LOST, (&[0], true)]).await, (2, 1, 2));
        assert_eq!(measure(&[(&[1, 100_000], false), (&[1; 100], true)]).await, (103, 1, 2));
        assert_eq!(measure(&[LOST, (&[5], true)]).await, (13, 3, 4));
        assert_eq!(measure(&[(&[20], true)]).await, (20, 0, 5));
        assert_eq!(measure(&[(&[5], true), (&[0], false)]).await, (5, 0, 3));
        assert_eq!(measure(&[(&[3, 1, 1, 1, 1], true), (&[1; 3], true)]).await, (7, 0, 2));
    }

    #[tokio::test(start_paused = true)]
    async fn the_delay_of_an_upload_follows_the_bandwidth() {
        let repeater = Repeater::default();
        let measure = async |replies| measure_request(&repeater, 8 << 20, replies).await;
        assert_eq!(measure(&[(&[30], true)]).await, (30, 0, 1));
        assert_eq!(measure(&[(&[100], true)]).await, (100, 0, 1));
        assert_eq!(measure(&[(&[0], true)]).await, (0, 0, 1));
        assert_eq!(measure(&[LOST, (&[0], true)]).await, (2, 1, 2));
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_service_gets_few_repetitions() {
        let repeater = Repeater::default();
        let results = join_all((0..512).map(|_| measure_request(&repeater, 0, &[(&[3], true)]))).await;
        assert_eq!(results.iter().map(|(.., count)| count).sum::<usize>(), 512 + MAX_REPETITION_COUNT);
    }
}
