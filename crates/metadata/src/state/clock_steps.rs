//! The steps and outages of the cluster clock. A difference of two of its times is no duration if one lies between them.

use serde::{Deserialize, Serialize};

const MAX_STEP_COUNT: usize = 32;

/// An interval of unknown duration, in seconds of the cluster clock.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct ClockStep {
    start_seconds: i64,
    end_seconds: i64,
    /// The lowest time within the interval.
    min_seconds: i64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ClockSteps {
    /// The oldest is first.
    steps: Vec<ClockStep>,
}

impl ClockSteps {
    pub(super) fn add_step(&mut self, start_seconds: i64, end_seconds: i64) {
        let steps = &mut self.steps;
        steps.push(ClockStep { start_seconds, end_seconds, min_seconds: start_seconds.min(end_seconds) });
        if steps.len() > MAX_STEP_COUNT {
            // A merge forgets the duration between two steps, which can only lower a cutoff. It takes the duration that
            // is shortest in relation to the time since, so that old steps do not displace recent ones.
            let (mut index, mut min_share, mut elapsed) = (1, u64::MAX, 1u64);
            for candidate in (1..steps.len()).rev() {
                let duration =
                    steps[candidate].start_seconds.saturating_sub(steps[candidate - 1].end_seconds).max(0)
                        as u64;
                elapsed = elapsed.saturating_add(duration);
                let share = duration.saturating_mul(1000) / elapsed;
                if share < min_share {
                    (index, min_share) = (candidate, share);
                }
            }
            let (later, earlier) = (steps.remove(index), &mut steps[index - 1]);
            earlier.end_seconds = later.end_seconds;
            earlier.min_seconds = earlier.min_seconds.min(later.min_seconds);
        }
    }

    /// Returns a lower bound of the clock during the `age_seconds` before `now_seconds`. An event with an earlier time
    /// is older than `age_seconds`. Outages do not count.
    pub fn compute_cutoff(&self, now_seconds: i64, age_seconds: u32) -> i64 {
        let (mut time, mut remaining) = (now_seconds, i64::from(age_seconds));
        let mut cutoff = now_seconds.saturating_sub(remaining);
        for step in self.steps.iter().rev() {
            let duration = time.saturating_sub(step.end_seconds).max(0);
            if duration > remaining {
                break;
            }
            (time, remaining) = (step.start_seconds, remaining - duration);
            cutoff = cutoff.min(step.min_seconds);
        }
        cutoff.min(time.saturating_sub(remaining))
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn old_steps_do_not_displace_recent_ones() {
        let (mut steps, mut now) = (ClockSteps::default(), 0);
        for distance in [[1_000_000; MAX_STEP_COUNT].as_slice(), &[1000; 10]].concat() {
            steps.add_step(now + distance, now + distance + 100);
            now += distance + 100;
        }
        assert_eq!(steps.compute_cutoff(now, 5500), now - 5500 - 6 * 100);
    }

    #[test]
    fn the_cutoff_is_the_lowest_time_within_the_age() {
        for seed in 0..200 {
            let mut random = rand::rngs::StdRng::seed_from_u64(seed);
            let (mut steps, mut step_count, mut now, mut readings) =
                (ClockSteps::default(), 0, 0, Vec::new());
            for _ in 0..1000 {
                // One reading for each second, with the time before a step.
                let before = now;
                if random.random_range(0..400) < seed % 40 {
                    now += random.random_range(-500..500);
                    steps.add_step(before, now);
                    step_count += 1;
                }
                readings.push(before.min(now));
                now += 1;
            }
            assert!(steps.steps.len() <= MAX_STEP_COUNT);
            for age in [1, 30, 300, 1000] {
                let expected = *readings.iter().rev().take(age).min().unwrap();
                let cutoff = steps.compute_cutoff(now, age as u32);
                assert!(cutoff <= expected, "seed={seed}, age={age}: cutoff={cutoff}, expected={expected}");
                assert!(
                    step_count > MAX_STEP_COUNT || cutoff == expected.min(now - age as i64),
                    "seed={seed}, age={age}"
                );
            }
        }
    }
}
