//! Divides a recode into rounds, so that shared codewords are freed long before its end. See `journal/recode-rounds.md`.
//!
//! A shared codeword has slices at any offsets of any objects, and is freed with the last of them. So in each round, all
//! objects rewrite their slices of the same codewords, as many as the free space holds. A last pass rewrites the rest.

use std::time::Duration;

use stripefs_controller_state::record::rebalance::scale_bytes;
use stripefs_layout::BootTime;
use stripefs_planning::cluster::{TICK_INTERVAL, USAGE_DELAY_TICKS};
use stripefs_planning::recode::RoundSpace;
use stripefs_protocol::recode::BUCKET_COUNT;

/// After this time the targets' usage includes what a round has stored, or a sweep has deleted.
const USAGE_DELAY: Duration = TICK_INTERVAL.saturating_mul(USAGE_DELAY_TICKS as u32);
/// Bounds the wait for a sweep, and spaces the sweeps of a recode that has no space.
const SWEEP_TIMEOUT: Duration = Duration::from_secs(30);

/// What the primaries rewrite while they visit their indexes once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pass {
    /// The shared codewords of the buckets below this one. With 0, they only count the shared bytes.
    Round(u16),
    /// All remaining data.
    Last,
    /// The remaining data that is not in shared codewords, for which an optional recode lacks the space.
    Unshared,
}

#[derive(Clone, Copy)]
pub struct RoundInput {
    pub now: BootTime,
    /// In shared codewords that no pass has selected. Before the first pass, an upper bound.
    pub shared_bytes: u64,
    pub space: RoundSpace,
    /// Returned by `compute_min_round_bytes`.
    pub min_bytes: u64,
    /// The file has retired groups, so the recode cannot leave data in place.
    pub is_required: bool,
    /// An object takes no part, so a round may free nothing.
    pub has_blocked_object: bool,
    pub is_sweeping: bool,
}

#[cfg(feature = "fault-injection")]
impl RoundInput {
    /// Causes rounds in a simulated cluster with ample space.
    pub fn limit_budget(mut self) -> Self {
        let budget_bytes = (self.shared_bytes / 2).max(32 * stripefs_layout::KIB);
        (self.space.budget_bytes, self.min_bytes) = (self.space.budget_bytes.min(budget_bytes), 1);
        self
    }
}

#[derive(Default)]
pub struct Rounds {
    pub pass: Option<Pass>,
    /// The data that `pass` may store before any is freed.
    pub reserved_bytes: u64,
    /// The data that the finished rounds have rewritten.
    pub rewritten_bytes: u64,
    /// Frees can be lost, and a failed write keeps its shared codeword, so only a sweep returns all space.
    pub needs_sweep: bool,
    /// No further round fits.
    pub lacks_space: bool,
    /// The `bucket_end` of the last round that has finished.
    finished_bucket_end: u16,
    /// Set once all objects have finished `pass`. The usage is outdated until then.
    decision_time: Option<BootTime>,
    /// Of the last sweep that was requested since the end of `pass`.
    sweep_time: Option<BootTime>,
    /// The highest budget since the last sweep.
    max_budget_bytes: u64,
}

impl Rounds {
    /// Call once the objects have finished the current round. Returns when to call again, unless another pass begins.
    pub fn plan_next_pass(&mut self, input: RoundInput) -> Option<BootTime> {
        if let Some(Pass::Round(bucket_end)) = self.pass {
            self.finished_bucket_end = bucket_end;
        }
        let RoundInput { now, shared_bytes, space: RoundSpace { budget_bytes, max_bytes }, .. } = input;
        let bucket_start = match self.pass {
            None if shared_bytes > budget_bytes => return self.begin_pass(Pass::Round(0), 0),
            None => return self.begin_pass(Pass::Last, shared_bytes),
            Some(Pass::Round(_)) if shared_bytes == 0 => return self.begin_pass(Pass::Last, 0),
            Some(Pass::Round(bucket_end)) => bucket_end,
            Some(Pass::Last | Pass::Unshared) => return None,
        };
        let awaits_sweep = (self.needs_sweep || input.is_sweeping)
            && self.sweep_time.is_some_and(|time| now - time < SWEEP_TIMEOUT);
        if awaits_sweep || (self.decision_time.is_none() && bucket_start > 0) {
            self.decision_time = Some(now + USAGE_DELAY);
        }
        if let Some(time) = self.decision_time.filter(|time| now < *time) {
            return Some(time);
        }
        let min_bytes = input.min_bytes.min(shared_bytes);
        let is_budget_short = budget_bytes < min_bytes;
        if is_budget_short
            && self.sweep_time.is_none_or(|time| self.lacks_space && now - time >= SWEEP_TIMEOUT)
        {
            (self.needs_sweep, self.sweep_time) = (true, Some(now));
            return Some(now + USAGE_DELAY);
        }
        let round_bytes = match is_budget_short && !input.has_blocked_object {
            true => min_bytes.min(max_bytes),
            false => budget_bytes,
        };
        if shared_bytes <= round_bytes {
            return self.begin_pass(Pass::Last, shared_bytes);
        }
        let remaining_count = u64::from(BUCKET_COUNT - bucket_start);
        let bucket_count = scale_bytes(remaining_count, round_bytes, shared_bytes);
        // Rounding up to one bucket must not exceed the space.
        let has_space = bucket_count > 0
            || (shared_bytes / remaining_count <= max_bytes
                && !(is_budget_short && input.has_blocked_object));
        if !has_space && input.is_required {
            self.lacks_space = true;
            return Some(now + USAGE_DELAY);
        } else if !has_space {
            return self.begin_pass(Pass::Unshared, 0);
        }
        tracing::debug!(
            shared_bytes,
            budget_bytes,
            bucket_start,
            bucket_count,
            "beginning a round of a recode"
        );
        if budget_bytes < self.max_budget_bytes / 2 {
            (self.needs_sweep, self.max_budget_bytes) = (self.sweep_time.is_none(), 0);
        }
        self.max_budget_bytes = self.max_budget_bytes.max(budget_bytes);
        let bucket_count = bucket_count.max(1);
        let pass = match bucket_count < remaining_count {
            true => Pass::Round(bucket_start + bucket_count as u16),
            false => Pass::Last,
        };
        self.begin_pass(pass, scale_bytes(shared_bytes, bucket_count, remaining_count))
    }

    /// Returns to the last finished round if the current pass has lost the space for its unvisited part, which is a
    /// fraction. A pass that ran out of space would have freed nothing, whereas shorter rounds complete its codewords.
    pub fn cancel_oversized_pass(&mut self, (numerator, denominator): (u64, u64), space: RoundSpace) -> bool {
        let bucket_end = match self.pass {
            Some(Pass::Round(bucket_end)) => bucket_end,
            Some(Pass::Last) => BUCKET_COUNT,
            Some(Pass::Unshared) | None => return false,
        };
        let is_oversized = bucket_end > self.finished_bucket_end + 1
            && scale_bytes(self.reserved_bytes, numerator, denominator) > space.max_bytes;
        if is_oversized {
            self.reserved_bytes = 0;
            self.begin_pass(Pass::Round(self.finished_bucket_end), 0);
        }
        is_oversized
    }

    fn begin_pass(&mut self, pass: Pass, reserved_bytes: u64) -> Option<BootTime> {
        self.rewritten_bytes += std::mem::replace(&mut self.reserved_bytes, reserved_bytes);
        (self.pass, self.decision_time, self.sweep_time, self.lacks_space) = (Some(pass), None, None, false);
        None
    }
}
