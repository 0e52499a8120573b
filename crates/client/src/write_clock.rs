//! This client's estimate of the cluster clock, from which its writes get their times.

use std::collections::VecDeque;
use std::sync::OnceLock;
use std::time::Duration;

use parking_lot::Mutex;
use stripefs_layout::{BootTime, Timestamp};
use stripefs_protocol::timing::{
    CLOCK_ESTIMATE_LIFETIME, CLOCK_REQUEST_LIFETIME, CLOCK_STEP_DURATION, SILENCE_TIMEOUT,
};
use stripefs_runtime::Runtime;
use tokio::sync::SetOnce;

/// Spans several renewals, so that one delayed reply does not set the estimate back.
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(4);

/// The cluster clock had passed `time` at the local `receive_time`.
#[derive(Clone, Copy)]
struct Sample {
    time: Timestamp,
    receive_time: BootTime,
}

impl Sample {
    fn extrapolate_time(self, now: BootTime) -> Timestamp {
        self.time + (now - self.receive_time)
    }
}

#[derive(Default)]
struct Estimate {
    /// Each gives a later time than its successors.
    samples: VecDeque<Sample>,
    /// After this time, the clock may have stepped back and another client may have written.
    expiry: BootTime,
    last_write_time: Timestamp,
    /// Until then, another client may rely on an estimate from before the last step back.
    step_end: BootTime,
}

impl Estimate {
    /// The local wall clock counts only until the first renewal.
    fn get_time(&self, runtime: &Runtime) -> Timestamp {
        let extrapolate = |sample: &Sample| sample.extrapolate_time(runtime.get_boot_time());
        self.samples.front().map_or_else(|| runtime.get_wall_time(), extrapolate)
    }
}

#[derive(Default)]
pub(crate) struct WriteClock {
    estimate: Mutex<Estimate>,
    first_sample: SetOnce<()>,
    first_sample_deadline: OnceLock<BootTime>,
}

impl WriteClock {
    /// A write's grant can overtake the first renewal of a new or recovered session. The wait is bounded, because
    /// writes continue in a metadata outage.
    pub(crate) async fn wait_for_first_sample(&self, runtime: &Runtime) {
        if !self.first_sample.initialized()
            && let deadline =
                *self.first_sample_deadline.get_or_init(|| runtime.get_boot_time() + SILENCE_TIMEOUT)
            && let timeout = deadline - runtime.get_boot_time()
            && !timeout.is_zero()
        {
            _ = Box::pin(runtime.run_with_timeout(timeout, self.first_sample.wait())).await;
        }
    }

    /// The leader has read `time` between the local `send_time` and `receive_time`.
    pub(crate) fn record_sample(&self, time: Timestamp, send_time: BootTime, receive_time: BootTime) {
        let Estimate { samples, expiry, step_end, .. } = &mut *self.estimate.lock();
        *expiry = (send_time + CLOCK_REQUEST_LIFETIME).min(receive_time + CLOCK_ESTIMATE_LIFETIME);
        let max_time = time + (receive_time - send_time);
        if samples.front().is_some_and(|sample| sample.extrapolate_time(receive_time).is_in_future(max_time))
        {
            *step_end = receive_time + CLOCK_STEP_DURATION;
        }
        samples.retain(|sample| {
            let old_time = sample.extrapolate_time(receive_time);
            receive_time - sample.receive_time < MAX_SAMPLE_AGE && time < old_time && old_time <= max_time
        });
        samples.push_back(Sample { time, receive_time });
        _ = self.first_sample.set(());
    }

    pub(crate) fn get_time(&self, runtime: &Runtime) -> Timestamp {
        self.estimate.lock().get_time(runtime)
    }

    /// Returns whether `time` is in the future, or the estimate is too old to exclude a step back.
    pub(crate) fn may_be_in_future(&self, runtime: &Runtime, time: Timestamp) -> bool {
        let (estimate, now) = (self.estimate.lock(), runtime.get_boot_time());
        now >= estimate.expiry || time.is_in_future(estimate.get_time(runtime))
    }

    /// Returns the time for a write. It increases strictly, unless the cluster clock has stepped back. Without a
    /// sample, it is later than the file's `change_time`.
    ///
    /// Just after a step back, it fails with the duration to wait. Another client's `stat` might not yet detect the
    /// future time that hides the write.
    pub(crate) fn assign_write_time(
        &self,
        runtime: &Runtime,
        change_time: Timestamp,
    ) -> Result<Timestamp, Duration> {
        let mut estimate = self.estimate.lock();
        let delay = estimate.step_end - runtime.get_boot_time();
        if !delay.is_zero() {
            return Err(delay);
        }
        let (now, last_time) = (estimate.get_time(runtime), estimate.last_write_time);
        let now = if estimate.samples.is_empty() { now.advance_past(change_time) } else { now };
        estimate.last_write_time =
            if last_time.is_in_future(now) { now } else { now.advance_past(last_time) };
        Ok(estimate.last_write_time)
    }
}

#[cfg(test)]
mod tests {
    use stripefs_runtime::VirtualEnvironment;

    use super::*;

    fn create_time(milliseconds: u64) -> Timestamp {
        Timestamp::default() + Duration::from_millis(milliseconds)
    }

    /// Records the reply to a renewal that took 1 s.
    async fn renew_clock(clock: &WriteClock, runtime: &Runtime, leader_milliseconds: u64) {
        let send_time = runtime.get_boot_time();
        runtime.sleep(Duration::from_secs(1)).await;
        clock.record_sample(create_time(leader_milliseconds), send_time, runtime.get_boot_time());
    }

    #[tokio::test(start_paused = true)]
    async fn the_estimate_follows_the_leader_and_ignores_the_local_wall_clock() {
        let environment = VirtualEnvironment::new();
        let (clock, runtime) = (WriteClock::default(), Runtime::new(environment.clone()));
        // A delayed reply, a step forward, a step back, and an offset that lasts beyond `MAX_SAMPLE_AGE`.
        let steps = [(100_000, 100_000), (100_700, 101_000), (500_000, 500_000), (50_000, 50_000)];
        let offset = [(50_900, 51_000), (51_900, 52_000), (52_900, 53_000), (53_900, 53_900)];
        for (leader_time, expected_time) in steps.into_iter().chain(offset) {
            renew_clock(&clock, &runtime, leader_time).await;
            environment.set_wall_offset(leader_time);
            assert_eq!(clock.get_time(&runtime), create_time(expected_time));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn write_times_increase_until_the_clock_steps_back() {
        let (clock, runtime) = (WriteClock::default(), Runtime::new(VirtualEnvironment::new()));
        renew_clock(&clock, &runtime, 100_000).await;
        let assign_time = || clock.assign_write_time(&runtime, create_time(100_000));
        assert!(assign_time().unwrap() < assign_time().unwrap());
        renew_clock(&clock, &runtime, 50_000).await;
        assert_eq!(assign_time(), Err(CLOCK_STEP_DURATION));
        runtime.sleep(CLOCK_STEP_DURATION).await;
        assert_eq!(assign_time(), Ok(create_time(50_000) + CLOCK_STEP_DURATION));
    }
}
