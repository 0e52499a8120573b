//! Checks that every observed size lies between what had been established before the call, and what any
//! mutation can have produced by its end.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use super::{BoundedCall, Violation, ViolationKind, describe_context, sort_endpoints};

#[derive(Clone, Debug)]
pub enum SizeEffect {
    Extend(u64),
    Truncate(u64),
    /// The size was at least the range's start, and at most its end, at some times during the call.
    Observe(RangeInclusive<u64>),
    /// Like `Observe`, for a read that is not atomic: a later call may miss a mutation in progress that it saw.
    ObserveCached(RangeInclusive<u64>),
}

#[derive(Clone)]
pub struct SizeAccess<'a> {
    pub bounded: BoundedCall<'a>,
    pub effect: SizeEffect,
}

/// What mutations can do to the size.
#[derive(Clone, Copy)]
struct Bounds {
    minimum: u64,
    maximum: u64,
}

impl Bounds {
    const EMPTY: Self = Self { minimum: u64::MAX, maximum: 0 };

    fn widen_for(&mut self, effect: &SizeEffect) {
        match *effect {
            SizeEffect::Extend(size) => self.maximum = self.maximum.max(size),
            SizeEffect::Truncate(size) => {
                *self = Self { minimum: self.minimum.min(size), maximum: self.maximum.max(size) }
            }
            SizeEffect::Observe(_) | SizeEffect::ObserveCached(_) => {}
        }
    }
}

/// Returns the first violation.
pub fn check_size(accesses: &[SizeAccess]) -> Option<Violation> {
    let mut current = Bounds { minimum: 0, maximum: 0 };
    // For each call in progress: the bounds at its start, and those of the mutations that overlap it.
    let mut pending: BTreeMap<usize, (Bounds, Bounds)> = BTreeMap::new();
    let intervals = accesses.iter().map(|access| (access.bounded.call.start, access.bounded.deadline));
    for (_, is_end, index) in sort_endpoints(intervals) {
        let SizeAccess { bounded: BoundedCall { call, .. }, effect } = &accesses[index];
        if !is_end {
            let mut concurrent = Bounds::EMPTY;
            pending.keys().for_each(|&other| concurrent.widen_for(&accesses[other].effect));
            pending.insert(index, (current, concurrent));
            pending.values_mut().for_each(|(_, concurrent)| concurrent.widen_for(effect));
            current.widen_for(effect);
            continue;
        }
        let (initial, concurrent) = pending.remove(&index)?;
        let established_size = match effect {
            SizeEffect::Observe(sizes) | SizeEffect::ObserveCached(sizes) => {
                let possible =
                    initial.minimum.min(concurrent.minimum)..=initial.maximum.max(concurrent.maximum);
                if sizes.end() < possible.start() || sizes.start() > possible.end() {
                    let related = accesses.iter().map(|access| (access.bounded, &access.effect));
                    let description = format!(
                        "the size was in {possible:?}, not in {sizes:?}; {}",
                        describe_context(call, related)
                    );
                    return Some(Violation { kind: ViolationKind::WrongSize, time: call.start, description });
                }
                if matches!(effect, SizeEffect::Observe(_)) { *sizes.start() } else { 0 }
            }
            _ if call.errno.is_some() => continue,
            SizeEffect::Extend(size) => *size,
            SizeEffect::Truncate(size) => {
                current.maximum = concurrent.maximum;
                *size
            }
        };
        current.minimum = current.minimum.max(established_size.min(concurrent.minimum));
    }
    None
}
