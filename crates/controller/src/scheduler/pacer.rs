//! Limits how many migrations begin each second while clients use the metadata service.
//!
//! A migration costs a fixed number of commands, so this bounds their share of the log. Limiting the later
//! commands instead would delay the clients of the files that are moving.
//!
//! The rate follows the latency of a quorum round, which every client request waits for. That latency rises
//! whichever resource of the leader is saturated; CPU time alone misses its network.
//! Clients raise it too, and slowing migrations for that would not help them. So it is compared with the latency at
//! the lowest rate.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use stripefs_layout::BootTime;
use stripefs_protocol::storage::CopyPriority;
use stripefs_runtime::Runtime;
use tokio::sync::Semaphore;

pub const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// Fewer requests in one interval, as from a monitor that polls, do not slow migrations down.
const MIN_BUSY_REQUEST_COUNT: u64 = 4;

/// Queueing a migration is one command, whereas running it takes at least this many.
const QUEUEING_RATE_FACTOR: u32 = 4;

/// Migrations congest the leader if a quorum round exceeds this multiple of the baseline by this delay.
const TOLERATED_FACTOR: f64 = 1.25;
const TOLERATED_DELAY: Duration = Duration::from_millis(10);
/// The weight of a sample in the recent latency.
const RECENT_GAIN: f64 = 1.0 / 3.0;
/// The weight in the baseline of a sample at the lowest rate, and of a faster sample at any other rate. The second
/// ends a baseline that clients have raised only for a while.
const BASELINE_GAIN: f64 = 1.0 / 4.0;
const BASELINE_DECAY_GAIN: f64 = 1.0 / 64.0;
/// While both wait, this many migrations of drains begin for each other one.
const DRAIN_WEIGHT: usize = 7;
/// The shares of the configured rate that remain under congestion, and that each other sample adds.
const MIN_RATE_SHARE: f64 = 1.0 / 16.0;
const RATE_SHARE_INCREASE: f64 = 1.0 / 32.0;
const RATE_DECREASE_FACTOR: f64 = 0.7;
/// Times are reserved only this far ahead, so that a new rate also applies to those that already wait.
const RESERVATION_HORIZON: Duration = Duration::from_millis(20);
const BACKGROUND_STEPS_PER_ROUND: usize = 4;

#[derive(Default)]
struct Schedule {
    rate_share: f64,
    recent_latency: Option<Duration>,
    /// The mean latency of a quorum round that migrations do not delay.
    baseline_latency: Option<Duration>,
    /// The intervals that were reserved since the last round, at the configured rate.
    reserved_duration: Duration,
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
    /// The positions in that queue for drains, and for other migrations.
    drain_positions: Semaphore,
    other_positions: Semaphore,
    enqueue_order_lock: tokio::sync::Mutex<()>,
    step_positions: Semaphore,
}

impl Pacer {
    pub fn new(migrations_per_second: u32) -> Self {
        let interval = Duration::from_secs(1) / migrations_per_second.max(1);
        Self {
            interval,
            request_count: AtomicU64::new(0),
            schedule: Mutex::new(Schedule { rate_share: 1.0, ..Schedule::default() }),
            admission_queue: Default::default(),
            drain_positions: Semaphore::new(DRAIN_WEIGHT),
            other_positions: Semaphore::new(1),
            enqueue_order_lock: Default::default(),
            step_positions: Semaphore::new(BACKGROUND_STEPS_PER_ROUND),
        }
    }

    pub fn count_client_request(&self) {
        self.request_count.fetch_add(1, Ordering::Relaxed);
    }

    pub fn record_round_latency(&self, sample: Duration) {
        let mut schedule = self.schedule.lock();
        let is_at_lowest_rate = std::mem::take(&mut schedule.reserved_duration)
            <= SAMPLE_INTERVAL.mul_f64(MIN_RATE_SHARE)
            || schedule.rate_share == MIN_RATE_SHARE;
        // Single rounds vary too much to compare with a mean.
        let latency = schedule
            .recent_latency
            .map_or(sample, |recent| recent.mul_f64(1.0 - RECENT_GAIN) + sample.mul_f64(RECENT_GAIN));
        schedule.recent_latency = Some(latency);
        let baseline =
            schedule.baseline_latency.unwrap_or(if is_at_lowest_rate { latency } else { Duration::ZERO });
        let gain = match (is_at_lowest_rate, latency < baseline) {
            (true, _) => BASELINE_GAIN,
            (false, true) => BASELINE_DECAY_GAIN,
            (false, false) => 0.0,
        };
        schedule.baseline_latency = Some(
            baseline.mul_f64(1.0 - gain) + if is_at_lowest_rate { sample } else { latency }.mul_f64(gain),
        );
        schedule.rate_share = if latency.min(sample) > baseline.mul_f64(TOLERATED_FACTOR) + TOLERATED_DELAY {
            (schedule.rate_share * RATE_DECREASE_FACTOR).max(MIN_RATE_SHARE)
        } else {
            (schedule.rate_share + RATE_SHARE_INCREASE).min(1.0)
        };
    }

    /// Returns when the next migration may begin.
    pub async fn wait_for_admission(&self, runtime: &Runtime, priority: CopyPriority) {
        // Each handover in a queue waits for the scheduler, which would limit the rate by itself.
        if !self.is_busy(runtime.get_boot_time()) {
            return;
        }
        let positions =
            if priority == CopyPriority::Drain { &self.drain_positions } else { &self.other_positions };
        let _position = positions.acquire().await;
        wait_in_queue(runtime, &self.admission_queue, |now| self.reserve_admission(now)).await;
    }

    /// Admits a few background steps of reconcilers in each round of the runtime's FIFO run queue. One failure wakes every
    /// open file, and Raft's heartbeats would otherwise wait for all of their steps.
    pub async fn wait_for_step(&self) {
        let _position = self.step_positions.acquire().await;
        tokio::task::yield_now().await;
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
        schedule.reserved_duration += interval;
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

    /// Returns the mean share of the configured rate in the second minute. `get_latency_ms` gets the current share.
    fn measure_rate_share(mut get_latency_ms: impl FnMut(f64) -> u64) -> f64 {
        let (pacer, mut now, mut shares) = (Pacer::new(400), BootTime(0), Vec::new());
        for _ in 0..480 {
            (0..100).for_each(|_| pacer.count_client_request());
            now = now + SAMPLE_INTERVAL;
            let admission_count = (1..).find(|_| pacer.reserve_admission(now) >= SAMPLE_INTERVAL).unwrap();
            let share = f64::from(admission_count) / 100.0;
            pacer.record_round_latency(Duration::from_millis(get_latency_ms(share)));
            shares.push(share);
        }
        shares[240..].iter().sum::<f64>() / 240.0
    }

    #[test]
    fn latency_that_migrations_cause_lowers_their_rate() {
        for (idle_ms, limit) in [(2, 0.1), (2, 0.5), (40, 0.3)] {
            let share = measure_rate_share(|share| if share > limit { 2 * idle_ms + 30 } else { idle_ms });
            assert!(
                (0.6 * limit..=limit + RATE_SHARE_INCREASE).contains(&share),
                "{share} with a limit of {limit}"
            );
        }
    }

    #[test]
    fn latency_that_clients_cause_keeps_the_rate() {
        let mut steady = [2].into_iter().chain(std::iter::repeat(40));
        assert!(measure_rate_share(|_| steady.next().unwrap()) > 0.99);
        let mut varying = [2, 30, 15, 45, 20, 8, 35].into_iter().cycle();
        let share = measure_rate_share(|_| varying.next().unwrap());
        assert!(share > 0.5, "{share}");
    }

    #[tokio::test(start_paused = true)]
    async fn drains_overtake_other_migrations_without_starving_them() {
        let (pacer, runtime) = (Pacer::new(100), Runtime::new(stripefs_runtime::VirtualEnvironment::new()));
        let order = Mutex::new(Vec::new());
        runtime.sleep(SAMPLE_INTERVAL).await;
        let admit_migration = async |priority| {
            (0..1000).for_each(|_| pacer.count_client_request());
            pacer.wait_for_admission(&runtime, priority).await;
            pacer.count_client_request();
            order.lock().push(priority);
        };
        let priorities = [[CopyPriority::Rebalance; 70], [CopyPriority::Drain; 70]];
        futures::future::join_all(priorities.into_iter().flatten().map(admit_migration)).await;
        let last_drain_index =
            order.lock().iter().rposition(|priority| *priority == CopyPriority::Drain).unwrap();
        assert!((77..90).contains(&last_drain_index), "{last_drain_index}");
    }
}
