//! Measures how long a call has found its peer unreachable, and applies the [`WaitPolicy`].

use std::fmt::Display;
use std::time::Duration;

use stripefs_flow::Backoff;
use stripefs_layout::BootTime;
use stripefs_protocol::timing::{SILENCE_TIMEOUT, UNREACHABLE_TIMEOUT, WRITE_ATTEMPT_LIFETIME};
use stripefs_runtime::Runtime;

use crate::{Error, WaitPolicy};

const BACKOFF: Backoff = Backoff::new(Duration::from_millis(2), Duration::from_millis(100));
pub(crate) const MIN_ATTEMPT_LIFETIME: Duration = Duration::from_millis(500);

pub(crate) struct Retry {
    policy: WaitPolicy,
    /// The start of the call, or the time of its last failure.
    last_time: BootTime,
    unreachable_duration: Duration,
    failure_count: u32,
    /// The last refusal for lack of space, and the wait until then. It survives a reset,
    /// because a new generation frees no space.
    no_space_wait: Option<(BootTime, Duration)>,
}

impl Retry {
    pub(crate) fn new(policy: WaitPolicy, now: BootTime) -> Self {
        Self {
            policy,
            last_time: now,
            unreachable_duration: Duration::ZERO,
            failure_count: 0,
            no_space_wait: None,
        }
    }

    /// Starts the count again, after evidence that the peer is reachable.
    pub(crate) fn reset(&mut self, now: BootTime) {
        *self = Self { no_space_wait: self.no_space_wait, ..Self::new(self.policy, now) };
    }

    /// Returns the time since the first refusal for lack of space, without the pauses of this process. A refusal is
    /// evidence that the peer is reachable, so this wait has only its own timeout.
    pub(crate) fn record_no_space(&mut self, now: BootTime) -> Duration {
        (self.last_time, self.unreachable_duration) = (now, Duration::ZERO);
        let (last_time, duration) = self.no_space_wait.get_or_insert((now, Duration::ZERO));
        *duration += (now - std::mem::replace(last_time, now)).min(SILENCE_TIMEOUT);
        *duration
    }

    /// Counts the time since the previous failure, and returns whether the timeout has passed.
    ///
    /// Detecting a failure takes `SILENCE_TIMEOUT`. If much more time has passed, the rest went into
    /// queueing at a live server, or this process was stopped.
    pub(crate) fn record_failure(&mut self, now: BootTime) -> bool {
        let elapsed = now - std::mem::replace(&mut self.last_time, now);
        self.unreachable_duration += if elapsed > 2 * SILENCE_TIMEOUT || self.failure_count == 0 {
            elapsed.min(SILENCE_TIMEOUT)
        } else {
            elapsed
        };
        self.failure_count = self.failure_count.saturating_add(1);
        self.unreachable_duration >= UNREACHABLE_TIMEOUT
    }

    /// Returns whether the next failure is the first, and came too early or too late to be a silent peer.
    pub(crate) fn is_inconclusive(&self, now: BootTime) -> bool {
        self.failure_count == 0
            && !(SILENCE_TIMEOUT / 2..2 * SILENCE_TIMEOUT).contains(&(now - self.last_time))
    }

    pub(crate) fn get_attempt_duration(&self, now: BootTime) -> Duration {
        now - self.last_time
    }

    pub(crate) fn get_policy(&self) -> WaitPolicy {
        self.policy
    }

    pub(crate) fn get_unreachable_duration(&self) -> Duration {
        self.unreachable_duration
    }

    pub(crate) fn draw_backoff(&self, runtime: &Runtime) -> Duration {
        runtime.add_jitter(BACKOFF.get_delay(self.failure_count.saturating_sub(1)))
    }

    /// Returns a lifetime that ends with the timeout, because an error must wait for every attempt's end.
    pub(crate) fn get_attempt_lifetime(&self) -> Duration {
        match self.policy {
            WaitPolicy::Timeout => UNREACHABLE_TIMEOUT
                .saturating_sub(self.unreachable_duration)
                .clamp(MIN_ATTEMPT_LIFETIME, WRITE_ATTEMPT_LIFETIME),
            WaitPolicy::Forever => WRITE_ATTEMPT_LIFETIME,
        }
    }
}

pub(crate) fn create_unreachable_error(subject: impl Display, reason: impl Display) -> Error {
    Error::Unreachable { subject: subject.to_string(), reason: reason.to_string() }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_time(milliseconds: u64) -> BootTime {
        BootTime::default() + Duration::from_millis(milliseconds)
    }

    #[test]
    fn continuous_failures_time_out_with_the_last_attempt() {
        let mut retry = Retry::new(WaitPolicy::Timeout, get_time(0));
        for milliseconds in (100..5000).step_by(100) {
            assert!(!retry.record_failure(get_time(milliseconds)));
            assert!(get_time(milliseconds) + retry.get_attempt_lifetime() < get_time(5500));
        }
        assert!(retry.record_failure(get_time(5000)));
    }

    #[test]
    fn a_reset_does_not_restart_the_wait_for_space() {
        let mut retry = Retry::new(WaitPolicy::Forever, get_time(0));
        assert_eq!(retry.record_no_space(get_time(1000)), Duration::ZERO);
        retry.reset(get_time(2000));
        assert_eq!(retry.record_no_space(get_time(2000)), Duration::from_secs(1));
        assert_eq!(retry.record_no_space(get_time(60_000)), Duration::from_secs(1) + SILENCE_TIMEOUT);
    }

    #[test]
    fn the_wait_for_space_does_not_count_as_unreachable() {
        let mut retry = Retry::new(WaitPolicy::Timeout, get_time(0));
        for milliseconds in (1500..5500).step_by(100) {
            retry.record_no_space(get_time(milliseconds));
            assert!(!retry.record_failure(get_time(milliseconds)), "at {milliseconds} ms");
        }
        assert_eq!(retry.get_unreachable_duration(), Duration::ZERO);
    }

    #[test]
    fn a_stopped_process_does_not_count_its_pause() {
        let mut retry = Retry::new(WaitPolicy::Timeout, get_time(0));
        assert!(retry.is_inconclusive(get_time(60_000)));
        assert!(!retry.record_failure(get_time(60_000)));
        assert!(!retry.record_failure(get_time(120_000)));
        assert_eq!(retry.get_unreachable_duration(), 2 * SILENCE_TIMEOUT);
    }
}
