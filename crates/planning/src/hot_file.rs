//! Decides what happens to a migration whose destinations cannot absorb the file's writes.
//!
//! `journal/hot-files.md` has the reasons for these rules.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stripefs_flow::Backoff;
use stripefs_layout::{BootTime, KIB, TargetId};
use stripefs_protocol::metadata::SlowdownBudget;

/// A verdict needs this many consecutive rounds, so that a burst of writes decides nothing.
const VERDICT_ROUND_COUNT: u32 = 3;
/// A destination lags if it stores less than this part of what is written.
const LAG_THRESHOLD: f64 = 0.9;
/// Lower write rates are a few requests per round, which say nothing about a destination.
const MIN_WRITE_RATE: f64 = 32.0 * KIB as f64;
/// A job waits for its slowest writer, so a greater loss at one target counts as the whole file's.
const MAX_TARGET_SLOWDOWN: f64 = 0.5;
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_secs(15), Duration::from_secs(300));

/// Bytes per second at one destination target.
#[derive(Clone, Copy, Debug, Default)]
pub struct TargetRates {
    /// What is written to the objects that move there.
    pub written: f64,
    /// What their destinations store, by copying, forwarding or mirroring.
    pub absorbed: f64,
    /// What the target stores for all files. While it lags, this is its capacity.
    pub total: f64,
}

#[derive(Debug, Default)]
pub struct Round {
    pub targets: BTreeMap<TargetId, TargetRates>,
    /// Bytes per second that are written to all objects of the file.
    pub file_rate: f64,
}

/// A destination target that cannot take the writes to its objects.
struct Shortfall {
    target: TargetId,
    /// The part of those writes' rate, and the same in bytes per second.
    slowdown: f64,
    lost_rate: f64,
    capacity: f64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct BackOff {
    /// The destination that is furthest from absorbing the writes.
    pub target: TargetId,
    /// The part of their rate that writers would lose, or have lost.
    pub slowdown: f64,
    /// The write rate that the target can take.
    capacity: f64,
    retry_time: BootTime,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Verdict {
    /// Copy until the lag is small, and then mirror.
    #[default]
    Converge,
    /// Mirror now. The lag will not shrink otherwise, and the slowdown is within the budget.
    Mirror,
    BackOff(BackOff),
}

#[derive(Debug, Default)]
pub struct HotFilePolicy {
    pub verdict: Verdict,
    pub first_back_off_time: Option<BootTime>,
    /// With `Verdict::Mirror`: the destination lagged by itself, not because other files use it.
    pub is_destination_slow: bool,
    back_off_count: u32,
    /// The target of each back-off so far, without repetitions.
    lagging_targets: BTreeSet<TargetId>,
    /// Those that have caused more than one back-off. A burst of writes causes only one.
    pub slow_targets: Vec<TargetId>,
    bad_round_count: u32,
    /// The rounds that a retry still needs to show that the cause of the back-off has ended.
    trial_round_count: u32,
    /// The write rates that no mirror has slowed down.
    baseline: BTreeMap<TargetId, f64>,
    file_baseline: Option<f64>,
}

impl HotFilePolicy {
    /// `round` is empty if a server did not answer, or a destination was not copying.
    pub fn record_round(&mut self, round: &Round, is_mirroring: bool, budget: SlowdownBudget, now: BootTime) {
        let kept_share = 1.0 - budget.get_fraction();
        if let Verdict::BackOff(back_off) = self.verdict {
            let rates = round.targets.get(&back_off.target).copied().unwrap_or_default();
            let is_within_budget = rates.written * kept_share <= back_off.capacity;
            if !is_mirroring && !round.targets.is_empty() {
                (self.baseline, self.file_baseline) = Default::default();
                self.update_baselines(round, false);
            }
            self.trial_round_count = if is_within_budget { 0 } else { VERDICT_ROUND_COUNT };
            if !is_mirroring && is_within_budget || budget.is_unlimited() || now >= back_off.retry_time {
                self.verdict = if budget.is_unlimited() { Verdict::Mirror } else { Verdict::Converge };
            }
            return;
        }
        self.update_baselines(round, is_mirroring);
        self.trial_round_count = self.trial_round_count.saturating_sub(1);
        let exceeds_budget = |slowdown: f64| slowdown > budget.get_fraction();
        let Some(Shortfall { target, slowdown, capacity, .. }) = self
            .find_file_shortfall(round, is_mirroring)
            .filter(|shortfall| !is_mirroring || exceeds_budget(shortfall.slowdown))
        else {
            return self.bad_round_count = 0;
        };
        self.bad_round_count += 1;
        if self.bad_round_count >= VERDICT_ROUND_COUNT && exceeds_budget(slowdown) {
            self.back_off(target, slowdown, capacity, now);
        } else if !is_mirroring && (self.bad_round_count >= VERDICT_ROUND_COUNT || budget.is_unlimited()) {
            (self.verdict, self.bad_round_count) = (Verdict::Mirror, 0);
            self.is_destination_slow = slowdown > 1.0 - LAG_THRESHOLD;
        }
    }

    /// Returns whether a destination may be too slow. Mirrored writes would then wait behind its backlog.
    pub fn awaits_verdict(&self) -> bool {
        self.verdict == Verdict::Converge && self.trial_round_count + self.bad_round_count > 0
    }

    pub fn is_backed_off(&self) -> bool {
        matches!(self.verdict, Verdict::BackOff(_))
    }

    pub fn has_baseline(&self) -> bool {
        self.file_baseline.is_some()
    }

    pub fn update_baselines(&mut self, round: &Round, is_mirroring: bool) {
        let update_baseline = |baseline: &mut f64, rate: f64| {
            if !is_mirroring || rate > *baseline {
                *baseline = baseline.midpoint(rate);
            }
        };
        for (&target, rates) in &round.targets {
            update_baseline(self.baseline.entry(target).or_insert(rates.written), rates.written);
        }
        if !round.targets.is_empty() {
            update_baseline(self.file_baseline.get_or_insert(round.file_rate), round.file_rate);
        }
    }

    /// Returns the worst target's shortfall, with the slowdown of the whole file.
    fn find_file_shortfall(&self, round: &Round, is_mirroring: bool) -> Option<Shortfall> {
        // A target that could carry these writes alone is not slow but shared. Waiting would not change
        // that, so its total counts as available to them.
        let find_shortfall = |(&target, rates): (&TargetId, &TargetRates)| {
            let (demand, achieved, available) = match is_mirroring {
                true => (self.baseline[&target], rates.written, rates.written),
                false => (rates.written, rates.absorbed, rates.total),
            };
            let is_short = rates.written >= MIN_WRITE_RATE
                && achieved < LAG_THRESHOLD * demand
                && (!is_mirroring || rates.total < LAG_THRESHOLD * demand);
            is_short.then_some(Shortfall {
                target,
                slowdown: 1.0 - available / demand,
                lost_rate: (demand - available).max(0.0),
                capacity: rates.total,
            })
        };
        let shortfalls = || round.targets.iter().filter_map(find_shortfall);
        let mut worst = shortfalls().max_by(|left, right| left.slowdown.total_cmp(&right.slowdown))?;
        if worst.slowdown <= MAX_TARGET_SLOWDOWN {
            // Only the mirror phase shows whether the writes to other objects slow down too.
            let file_slowdown = match is_mirroring {
                true => 1.0 - round.file_rate / self.file_baseline?,
                false => shortfalls().map(|shortfall| shortfall.lost_rate).sum::<f64>() / round.file_rate,
            };
            worst.slowdown = worst.slowdown.min(file_slowdown);
        }
        Some(worst)
    }

    /// Ends a back-off, because its destinations move to other targets.
    pub fn restart_copy(&mut self) {
        (self.verdict, self.back_off_count, self.trial_round_count) = (Verdict::Converge, 0, 0);
        (self.baseline, self.file_baseline) = Default::default();
    }

    pub fn back_off(&mut self, target: TargetId, slowdown: f64, capacity: f64, now: BootTime) {
        if !self.lagging_targets.insert(target) && !self.slow_targets.contains(&target) {
            self.slow_targets.push(target);
        }
        let delay = RETRY_BACKOFF.get_delay(self.back_off_count);
        self.verdict = Verdict::BackOff(BackOff { target, slowdown, capacity, retry_time: now + delay });
        self.first_back_off_time.get_or_insert(now);
        (self.back_off_count, self.bad_round_count) = (self.back_off_count.saturating_add(1), 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: f64 = 1e6;

    #[derive(Default)]
    struct Fixture {
        policy: HotFilePolicy,
        budget: SlowdownBudget,
        is_mirroring: bool,
        /// MB/s to the objects that do not move.
        other_rate: f64,
        now: BootTime,
    }

    impl Fixture {
        /// Records `count` rounds of one second, and returns the verdict.
        fn run_rounds(&mut self, count: u32, [written, absorbed, total]: [f64; 3]) -> Verdict {
            let rates = TargetRates { written: written * MB, absorbed: absorbed * MB, total: total * MB };
            for _ in 0..count {
                self.now = self.now + Duration::from_secs(1);
                let round = Round {
                    targets: [(TargetId(1), rates)].into(),
                    file_rate: (written + self.other_rate) * MB,
                };
                self.policy.record_round(&round, self.is_mirroring, self.budget, self.now);
            }
            self.policy.verdict
        }
    }

    fn get_slowdown(verdict: Verdict) -> Option<f64> {
        if let Verdict::BackOff(back_off) = verdict { Some(back_off.slowdown) } else { None }
    }

    #[test]
    fn slow_destination_backs_off_until_the_writes_pause() {
        let mut fixture = Fixture::default();
        assert_eq!(fixture.run_rounds(2, [100.0, 50.0, 50.0]), Verdict::Converge);
        assert_eq!(fixture.run_rounds(1, [10.0, 50.0, 50.0]), Verdict::Converge);
        assert_eq!(fixture.run_rounds(2, [100.0, 50.0, 50.0]), Verdict::Converge);
        assert_eq!(get_slowdown(fixture.run_rounds(1, [100.0, 50.0, 50.0])), Some(0.5));
        assert_eq!(get_slowdown(fixture.run_rounds(10, [100.0, 0.0, 0.0])), Some(0.5));
        assert_eq!(fixture.run_rounds(1, [0.0; 3]), Verdict::Converge);
    }

    #[test]
    fn retries_come_at_growing_intervals() {
        let mut fixture = Fixture::default();
        for delay in [15, 30, 60, 120, 240, 300, 300] {
            assert!(get_slowdown(fixture.run_rounds(3, [100.0, 50.0, 50.0])).is_some());
            assert!(get_slowdown(fixture.run_rounds(delay - 1, [100.0, 0.0, 0.0])).is_some());
            assert_eq!(fixture.run_rounds(1, [100.0, 0.0, 0.0]), Verdict::Converge);
        }
        assert_eq!(fixture.policy.first_back_off_time, Some(BootTime::default() + Duration::from_secs(3)));
    }

    #[test]
    fn slowdown_within_the_budget_mirrors() {
        assert_eq!(Fixture::default().run_rounds(3, [100.0, 85.0, 85.0]), Verdict::Mirror);
        let mut fixture = Fixture { budget: SlowdownBudget::UNLIMITED, ..Fixture::default() };
        assert_eq!(fixture.run_rounds(1, [100.0, 10.0, 10.0]), Verdict::Mirror);
        fixture.is_mirroring = true;
        assert_eq!(fixture.run_rounds(10, [1.0, 10.0, 10.0]), Verdict::Mirror);
    }

    #[test]
    fn saturated_destination_as_fast_as_the_source_never_backs_off() {
        let mut fixture = Fixture::default();
        assert_eq!(fixture.run_rounds(3, [100.0, 30.0, 100.0]), Verdict::Mirror);
        fixture.is_mirroring = true;
        assert_eq!(fixture.run_rounds(100, [25.0, 30.0, 100.0]), Verdict::Mirror);
    }

    #[test]
    fn mirror_that_slows_writers_is_left_but_their_pause_is_no_slowdown() {
        let mut fixture = Fixture::default();
        fixture.run_rounds(3, [100.0, 120.0, 120.0]);
        fixture.is_mirroring = true;
        assert_eq!(fixture.run_rounds(10, [0.0, 20.0, 20.0]), Verdict::Converge);
        assert_eq!(fixture.run_rounds(10, [85.0, 86.0, 86.0]), Verdict::Converge);
        assert_eq!(get_slowdown(fixture.run_rounds(3, [50.0, 55.0, 55.0])), Some(0.5));
        fixture.budget = SlowdownBudget::UNLIMITED;
        assert_eq!(fixture.run_rounds(1, [100.0, 0.0, 0.0]), Verdict::Mirror);
    }

    #[test]
    fn the_budget_is_a_part_of_the_whole_files_rate() {
        let mut fixture = Fixture { other_rate: 900.0, ..Fixture::default() };
        assert_eq!(fixture.run_rounds(3, [100.0, 60.0, 60.0]), Verdict::Mirror);
        assert!(!fixture.policy.is_destination_slow);
        fixture.is_mirroring = true;
        assert_eq!(fixture.run_rounds(10, [60.0, 60.0, 60.0]), Verdict::Mirror);
        // Writers that visit all objects in turn are all held back by one.
        fixture.other_rate = 540.0;
        assert_eq!(get_slowdown(fixture.run_rounds(3, [60.0, 60.0, 60.0])), Some(0.4));
    }

    #[test]
    fn a_destination_at_under_half_the_rate_backs_off_however_small_its_share() {
        let mut fixture = Fixture { other_rate: 9900.0, ..Fixture::default() };
        assert_eq!(get_slowdown(fixture.run_rounds(3, [100.0, 25.0, 25.0])), Some(0.75));
    }
}
