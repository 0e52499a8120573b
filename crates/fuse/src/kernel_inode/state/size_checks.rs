//! A lower bound of the kernel's size that rests on no assumption about replies.
//!
//! An append has the kernel's size as its offset, so a write below that bound is none. The bound falls to every size
//! that leaves the mount, and rises only to a size that `statx` has measured. A write at or above it that seems to be an
//! overwrite waits for such a measurement. So no error in [`CacheState::size`] turns an append into an overwrite.

use super::{Bounds, CacheState, INFLATED_SIZE};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct SizeChecks {
    min_size: u64,
    running_checks: Vec<RunningCheck>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct RunningCheck {
    id: usize,
    /// It is 0 for a measurement.
    raised_size: u64,
    /// The lowest size that has left the mount since it began.
    limit: u64,
    /// Contains all append offsets since it began, which may be retired before it ends.
    append_offsets: Option<Bounds>,
}

/// A measurement or a raise of the kernel's size. It displaces all replies from before its start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct SizeCheck {
    id: usize,
}

impl CacheState {
    /// Must precede each reply that can lower the kernel's size to `size`.
    pub(super) fn record_sent_size(&mut self, size: u64) {
        let SizeChecks { min_size, running_checks } = &mut self.size_checks;
        *min_size = size.min(*min_size);
        running_checks.iter_mut().for_each(|check| check.limit = check.limit.min(size));
    }

    pub(super) fn include_checked_offsets(&mut self, sizes: Bounds) {
        for check in &mut self.size_checks.running_checks {
            check.append_offsets = Some(check.append_offsets.map_or(sizes, |old| old.include(sizes)));
        }
    }

    /// Returns whether a measurement rules out that an append has `offset`.
    pub(crate) fn is_below_measured_size(&self, offset: u64) -> bool {
        offset < self.size_checks.min_size
    }

    pub(crate) fn begin_measurement(&mut self) -> SizeCheck {
        self.begin_size_check(0)
    }

    pub(super) fn begin_size_check(&mut self, raised_size: u64) -> SizeCheck {
        let checks = &mut self.size_checks.running_checks;
        let id = checks.last().map_or(0, |check| check.id + 1);
        checks.push(RunningCheck {
            id,
            raised_size,
            limit: u64::MAX,
            append_offsets: self.append_offsets.sizes,
        });
        SizeCheck { id }
    }

    fn find_running_check(&self, check: SizeCheck) -> Option<&RunningCheck> {
        self.size_checks.running_checks.iter().find(|other| other.id == check.id)
    }

    pub(super) fn get_size_limit(&self, check: SizeCheck) -> u64 {
        self.find_running_check(check).map_or(0, |check| check.limit)
    }

    /// Returns the highest size of a running early raise, or 0.
    pub(super) fn get_raised_size(&self) -> u64 {
        self.size_checks.running_checks.iter().map(|check| check.raised_size).max().unwrap_or(0)
    }

    /// Returns the size that the kernel has at least, if it had `size` during `check`.
    pub(super) fn end_size_check(&mut self, check: SizeCheck, size: u64) -> u64 {
        let limit = self.get_size_limit(check);
        self.size_checks.running_checks.retain(|other| other.id != check.id);
        limit.min(size)
    }

    /// Ends `check` with the result of `statx`. Returns false if that contradicts the state, which is then repaired.
    pub(crate) fn record_measurement(&mut self, check: SizeCheck, cached_size: Option<u64>) -> bool {
        let append_offsets = self.find_running_check(check).and_then(|check| check.append_offsets);
        let min_size = self.end_size_check(check, cached_size.unwrap_or(0));
        let Some(size) = cached_size.filter(|_| self.has_handles()) else { return true };
        // No displacement stops a forced reply.
        if !self.may_get_forced_size() {
            self.size_checks.min_size = min_size;
        }
        let is_expected = size >= INFLATED_SIZE
            || self.may_be_kernel_size(size)
            || append_offsets.is_some_and(|sizes| sizes.contains(size));
        if !is_expected {
            self.include_append_offsets(Bounds::new(size));
            self.record_unknown_size();
        }
        is_expected
    }
}
