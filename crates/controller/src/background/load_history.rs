//! Tells a leader that its own load delays from one whose machine does. Only the second gains from a transfer.

use std::collections::VecDeque;
use std::time::Duration;

use stripefs_layout::BootTime;

const WINDOW_DURATION: Duration = Duration::from_secs(1);
/// A process that gets this many cores is not starved.
const SUFFICIENT_CORE_COUNT: f64 = 0.5;
/// For this long, a leader assumes that a backlog has come with the role, unless it has lost CPU time since.
const NEW_TERM_DURATION: Duration = Duration::from_secs(60);

pub(super) struct LoadHistory {
    term_start: BootTime,
    /// The process's CPU time. The oldest sample is the last one before the window.
    samples: VecDeque<(BootTime, Duration)>,
    max_core_count: f64,
}

impl LoadHistory {
    pub fn new(now: BootTime, cpu_time: Duration) -> Self {
        Self { term_start: now, samples: VecDeque::from([(now, cpu_time)]), max_core_count: 0.0 }
    }

    /// Returns whether another replica would have a backlog too. Requests last had to wait at `backlog_time`.
    pub fn detect_overload(
        &mut self,
        now: BootTime,
        cpu_time: Duration,
        backlog_time: Option<BootTime>,
    ) -> bool {
        while self.samples.get(1).is_some_and(|(time, _)| now - *time >= WINDOW_DURATION) {
            self.samples.pop_front();
        }
        self.samples.push_back((now, cpu_time));
        let (start_time, start_cpu_time) = self.samples[0];
        let core_count =
            cpu_time.saturating_sub(start_cpu_time).div_duration_f64((now - start_time).max(WINDOW_DURATION));
        self.max_core_count = self.max_core_count.max(core_count);
        let is_new = now - self.term_start < NEW_TERM_DURATION;
        backlog_time.is_some_and(|time| time >= start_time)
            && (core_count >= SUFFICIENT_CORE_COUNT || (is_new && 2.0 * core_count >= self.max_core_count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each phase has its seconds, its cores and whether it has a backlog. Returns the result at its end.
    fn run_phases<const N: usize>(phases: [(u32, f64, bool); N]) -> [bool; N] {
        let (mut now, mut cpu_time, step) = (BootTime::default(), Duration::ZERO, Duration::from_millis(100));
        let (mut history, mut backlog_time) = (LoadHistory::new(now, cpu_time), None);
        phases.map(|(seconds, core_count, has_backlog)| {
            (0..seconds * 10).fold(false, |_, _| {
                (now, cpu_time) = (now + step, cpu_time + step.mul_f64(core_count));
                backlog_time = has_backlog.then_some(now).or(backlog_time);
                history.detect_overload(now, cpu_time, backlog_time)
            })
        })
    }

    #[test]
    fn a_leader_that_inherits_a_backlog_stays_for_a_minute_and_one_with_enough_cores_always() {
        assert_eq!(run_phases([(3, 0.1, true), (50, 0.1, true), (10, 0.1, true)]), [true, true, false]);
        assert_eq!(run_phases([(100, 4.0, true), (3, 1.0, true), (2, 1.0, false)]), [true, true, false]);
    }

    #[test]
    fn a_leader_that_loses_its_cpu_time_is_not_overloaded() {
        assert_eq!(run_phases([(5, 0.3, false), (2, 0.02, true)]), [false, false]);
    }
}
