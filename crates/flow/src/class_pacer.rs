//! Applies the classes' weights to a link or CPU, whose queue is outside of this process and whose capacity is unknown.
//!
//! The applications' bytes are the clock. While the resource is saturated, each of them lets a background class pass
//! the ratio of their weights. That allowance doubles with each measurement without saturation, until it has no limit.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use stripefs_layout::BootTime;
use stripefs_runtime::Runtime;

use crate::Class;

const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Without a measurement for this long, nothing waits.
const MEASUREMENT_LIFETIME: Duration = Duration::from_secs(1);
/// From this multiple of its share on, a class has no limit.
const UNLIMITED_FACTOR: u64 = 128;
const DECREASE_DIVISOR: u64 = 4;
/// Applications with less than one byte in this many do not compete for the resource: they would use more if they did.
const MIN_APPLICATION_SHARE_DIVISOR: u64 = 16;

struct State {
    /// The multiple of its share that each class may use.
    share_factor: u64,
    limit_end_time: BootTime,
    /// By class, the value of `application_bytes` at which its next transfer may pass.
    next_starts: [u64; Class::COUNT],
    /// At the last measurement.
    measured_application_bytes: u64,
    /// Since then.
    background_bytes: u64,
}

pub struct ClassPacer {
    runtime: Runtime,
    application_bytes: AtomicU64,
    state: Mutex<State>,
    /// By class. Only the holder polls.
    queues: [tokio::sync::Mutex<()>; Class::COUNT],
}

impl ClassPacer {
    pub fn new(runtime: Runtime) -> Self {
        let state = State {
            share_factor: UNLIMITED_FACTOR,
            limit_end_time: BootTime::default(),
            next_starts: [0; Class::COUNT],
            measured_application_bytes: 0,
            background_bytes: 0,
        };
        Self {
            runtime,
            application_bytes: AtomicU64::new(0),
            state: Mutex::new(state),
            queues: Default::default(),
        }
    }

    /// Call this several times a second.
    pub fn record_saturation(&self, is_saturated: bool) {
        let (total_bytes, mut state) = (self.application_bytes.load(Ordering::Relaxed), self.state.lock());
        let application_bytes =
            total_bytes - std::mem::replace(&mut state.measured_application_bytes, total_bytes);
        let has_competitor =
            application_bytes * MIN_APPLICATION_SHARE_DIVISOR > std::mem::take(&mut state.background_bytes);
        state.share_factor = match (has_competitor, is_saturated) {
            (false, _) => UNLIMITED_FACTOR,
            (true, false) => UNLIMITED_FACTOR.min(2 * state.share_factor),
            (true, true) => (state.share_factor / DECREASE_DIVISOR).max(1),
        };
        state.limit_end_time = BootTime::default();
        if state.share_factor < UNLIMITED_FACTOR {
            state.limit_end_time = self.runtime.get_boot_time() + MEASUREMENT_LIFETIME;
        } else {
            state.next_starts.fill(0);
        }
    }

    /// Counts `size` bytes and returns true, unless they need [`Self::wait_for_share`].
    pub fn try_pass_bytes(&self, class: Class, size: u64) -> bool {
        if !class.is_background() {
            self.application_bytes.fetch_add(size, Ordering::Relaxed);
            return true;
        }
        let mut state = self.state.lock();
        let is_unlimited = self.runtime.get_boot_time() >= state.limit_end_time;
        state.background_bytes += if is_unlimited { size } else { 0 };
        is_unlimited
    }

    /// Returns when `size` bytes of the background `class` may pass.
    pub async fn wait_for_share(&self, class: Class, size: u64) {
        let arrival_bytes = self.application_bytes.load(Ordering::Relaxed);
        let _turn = self.queues[class as usize].lock().await;
        loop {
            {
                let mut state = self.state.lock();
                let start = state.next_starts[class as usize].max(arrival_bytes);
                let is_due = start <= self.application_bytes.load(Ordering::Relaxed);
                if is_due || self.runtime.get_boot_time() >= state.limit_end_time {
                    let cost =
                        size * Class::Application.get_weight() / (class.get_weight() * state.share_factor);
                    state.next_starts[class as usize] = if is_due { start + cost } else { 0 };
                    state.background_bytes += size;
                    return;
                }
            }
            self.runtime.sleep(POLL_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use stripefs_layout::KIB;
    use stripefs_runtime::VirtualEnvironment;
    use tokio::time::{Instant, sleep};

    use super::*;

    const SIZE: u64 = 64 * KIB;
    const SERVICE_TIME: Duration = Duration::from_millis(2);
    const MEASUREMENT_INTERVAL: Duration = Duration::from_millis(250);

    /// Returns the shares of a FIFO link's capacity that the applications and `class` get. `class` has 60 senders.
    async fn measure_shares(class: Class, application_count: usize, application_pause: Duration) -> [f64; 2] {
        let pacer = Arc::new(ClassPacer::new(Runtime::new(VirtualEnvironment::new())));
        let (link, counts) = (Arc::new(tokio::sync::Mutex::new(())), Arc::new(Mutex::new([0; 2])));
        let mut senders = tokio::task::JoinSet::new();
        let applications = std::iter::repeat_n((Class::Application, application_pause), application_count);
        for (class, pause) in applications.chain([(class, Duration::ZERO); 60]) {
            let (pacer, link, counts) = (pacer.clone(), link.clone(), counts.clone());
            senders.spawn(async move {
                loop {
                    if !pacer.try_pass_bytes(class, SIZE) {
                        pacer.wait_for_share(class, SIZE).await;
                    }
                    let turn = link.lock().await;
                    sleep(SERVICE_TIME).await;
                    drop(turn);
                    counts.lock()[usize::from(class.is_background())] += 1;
                    if !pause.is_zero() {
                        sleep(pause).await;
                    }
                }
            });
        }
        let mut start_time = Instant::now();
        for index in 0..120 {
            if index == 20 {
                (start_time, *counts.lock()) = (Instant::now(), [0; 2]);
            }
            sleep(MEASUREMENT_INTERVAL).await;
            let probe_time = Instant::now();
            drop(link.lock().await);
            pacer.record_saturation(probe_time.elapsed() > 5 * SERVICE_TIME);
        }
        let counts = *counts.lock();
        counts.map(|count| (SERVICE_TIME * count).div_duration_f64(start_time.elapsed()))
    }

    #[tokio::test(start_paused = true)]
    async fn a_class_with_many_senders_gets_only_its_share_of_a_saturated_link() {
        for (class, expected) in [(Class::Rebalance, 0.11), (Class::Drain, 0.33), (Class::Repair, 0.5)] {
            let shares = measure_shares(class, 8, Duration::ZERO).await;
            assert!(
                (shares[1] - expected).abs() < 0.02 && shares[0] + shares[1] > 0.98,
                "{class:?}: {shares:?}"
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_class_gets_most_of_what_the_applications_leave() {
        for (application_count, pause_ms, min_total) in [(0, 0, 0.98), (1, 100, 0.98), (8, 80, 0.7)] {
            let shares =
                measure_shares(Class::Rebalance, application_count, Duration::from_millis(pause_ms)).await;
            assert!(shares[0] + shares[1] > min_total, "{application_count} applications: {shares:?}");
        }
    }
}
