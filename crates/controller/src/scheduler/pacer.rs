//! Limits how many migrations begin each second while clients use the metadata service.
//!
//! A migration costs a fixed number of commands, so this bounds their share of the log. Limiting the later
//! commands instead would delay the clients of the files that are moving.
//!
//! The rate follows the latency of a quorum round, which every client request waits for. That latency rises
//! whichever resource of the leader is saturated; CPU time alone misses its network.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use stripefs_layout::BootTime;
use stripefs_runtime::Runtime;

pub const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// Fewer requests in one interval, as from a monitor that polls, do not slow migrations down.
const MIN_BUSY_REQUEST_COUNT: u64 = 4;

/// Queueing a migration is one command, whereas running it takes at least this many.
const QUEUEING_RATE_FACTOR: u32 = 4;

/// The leader is congested if a quorum round takes this much longer than twice the fastest one.
const TOLERATED_DELAY: Duration = Duration::from_millis(10);
/// The shares of the configured rate that remain under congestion, and that each other sample adds.
const MIN_RATE_SHARE: f64 = 1.0 / 16.0;
const RATE_SHARE_INCREASE: f64 = 1.0 / 32.0;
const RATE_DECREASE_FACTOR: f64 = 0.7;
/// Times are reserved only this far ahead, so that a new rate also applies to those that already wait.
const RESERVATION_HORIZON: Duration = Duration::from_millis(20);

#[derive(Default)]
struct Schedule {
    rate_share: f64,
    min_round_latency: Option<Duration>,
    sample_time: BootTime,
    is_busy: bool,
    next_admission: BootTime,
    next_queueing: BootTime,
}

pub struct Pacer {
    interval: Duration,
    request_count: AtomicU64,
    schedule: Mutex<Schedule>,
    admission_queue: tokio::sync::Mutex<()>,
    enqueue_order_lock: tokio::sync::Mutex<()>,
}

impl Pacer {
    pub fn new(migrations_per_second: u32) -> Self {
        let interval = Duration::from_secs(1) / migrations_per_second.max(1);
        Self {
            interval,
            request_count: AtomicU64::new(0),
            schedule: Mutex::new(Schedule { rate_share: 1.0, ..Schedule::default() }),
            admission_queue: Default::default(),
            enqueue_order_lock: Default::default(),
        }
    }

    pub fn count_client_request(&self) {
        self.request_count.fetch_add(1, Ordering::Relaxed);
    }

    pub fn record_round_latency(&self, latency: Duration) {
        let mut schedule = self.schedule.lock();
        let min_latency = latency.min(schedule.min_round_latency.unwrap_or(latency));
        schedule.min_round_latency = Some(min_latency);
        schedule.rate_share = if latency > 2 * min_latency + TOLERATED_DELAY {
            (schedule.rate_share * RATE_DECREASE_FACTOR).max(MIN_RATE_SHARE)
        } else {
            (schedule.rate_share + RATE_SHARE_INCREASE).min(1.0)
        };
    }

    /// Returns when the next migration may begin.
    pub async fn wait_for_admission(&self, runtime: &Runtime) {
        wait_in_queue(runtime, &self.admission_queue, |now| self.reserve_admission(now)).await;
    }

    /// Returns when the next request to queue a migration may proceed.
    pub async fn wait_for_queueing(&self, runtime: &Runtime) {
        wait_in_queue(runtime, &self.enqueue_order_lock, |now| self.reserve_queueing(now)).await;
    }

    fn reserve_admission(&self, now: BootTime) -> Duration {
        self.reserve_time(now, self.interval, |schedule| &mut schedule.next_admission)
    }

    fn reserve_queueing(&self, now: BootTime) -> Duration {
        self.reserve_time(now, self.interval / QUEUEING_RATE_FACTOR, |schedule| &mut schedule.next_queueing)
    }

    pub fn is_busy(&self, now: BootTime) -> bool {
        let mut schedule = self.schedule.lock();
        let elapsed = now - schedule.sample_time;
        if elapsed >= SAMPLE_INTERVAL {
            let request_count = self.request_count.swap(0, Ordering::Relaxed) as f64;
            schedule.is_busy =
                request_count / elapsed.div_duration_f64(SAMPLE_INTERVAL) >= MIN_BUSY_REQUEST_COUNT as f64;
            schedule.sample_time = now;
        }
        schedule.is_busy
    }

    /// Returns the delay until the reserved time.
    fn reserve_time(
        &self,
        now: BootTime,
        interval: Duration,
        select_time: fn(&mut Schedule) -> &mut BootTime,
    ) -> Duration {
        if !self.is_busy(now) {
            return Duration::ZERO;
        }
        let mut schedule = self.schedule.lock();
        let interval = interval.div_f64(schedule.rate_share);
        let next_time = select_time(&mut schedule);
        let time = now.max(*next_time);
        *next_time = time + interval;
        time - now
    }
}

async fn wait_in_queue(
    runtime: &Runtime,
    queue: &tokio::sync::Mutex<()>,
    reserve_time: impl FnOnce(BootTime) -> Duration,
) {
    let guard = queue.lock().await;
    let delay = reserve_time(runtime.get_boot_time());
    if delay > RESERVATION_HORIZON {
        runtime.sleep(delay - RESERVATION_HORIZON).await;
    }
    drop(guard);
    if !delay.is_zero() {
        runtime.sleep(delay.min(RESERVATION_HORIZON)).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn admissions_are_spaced_only_while_clients_send_requests() {
        let pacer = Pacer::new(100);
        let reserve_three = |seconds| {
            [(); 3].map(|()| pacer.reserve_admission(BootTime(0) + Duration::from_secs(seconds)).as_millis())
        };
        assert_eq!(reserve_three(1), [0, 0, 0]);
        (0..100).for_each(|_| pacer.count_client_request());
        assert_eq!(reserve_three(2), [0, 10, 20]);
        let now = BootTime(0) + Duration::from_secs(2);
        assert_eq!([(); 3].map(|()| pacer.reserve_queueing(now).as_micros()), [0, 2500, 5000]);
        assert_eq!(reserve_three(3), [0, 0, 0]);
    }

    #[test]
    fn slow_quorum_rounds_lower_the_rate_to_a_floor_until_they_end() {
        let (pacer, mut now) = (Pacer::new(100), BootTime(0));
        let mut measure_interval = |latency_ms, sample_count| {
            (0..sample_count).for_each(|_| pacer.record_round_latency(Duration::from_millis(latency_ms)));
            (0..100).for_each(|_| pacer.count_client_request());
            now = now + Duration::from_secs(1);
            [(); 2].map(|()| pacer.reserve_admission(now))[1].as_millis()
        };
        assert_eq!(measure_interval(5, 1), 10);
        assert_eq!(measure_interval(20, 9), 10);
        assert_eq!(measure_interval(21, 1), 14);
        assert_eq!(measure_interval(70, 99), 160);
        assert_eq!(measure_interval(6, 30), 10);
    }
}
