//! Turns one file's calls into accesses to its stripe units and to its size, and checks those.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::{Range, RangeInclusive};

use super::calls::list_observations;
use super::freshness::{Store, check_freshness};
use super::linearizability::{Access, Effect, ZEROS, check_unit};
use super::size::{SizeAccess, SizeEffect, check_size};
use super::{BoundedCall, Violation, ViolationKind};
use crate::cell::{Content, Run, WriteId};
use crate::history::{Call, Interface, Operation, PAGE_SIZE};

/// The kernel splits a call with a page-aligned buffer at multiples of this size, at the most.
pub const REQUEST_SIZE: u64 = 1 << 20;

/// Splits `range` into the pieces that are atomic: one request within one stripe unit.
fn split_range(range: Range<u64>, stripe_size: u64) -> impl Iterator<Item = Range<u64>> {
    let mut offset = range.start;
    std::iter::from_fn(move || {
        let request_end = range.start + (offset + 1 - range.start).next_multiple_of(REQUEST_SIZE);
        let piece = offset..(offset + 1).next_multiple_of(stripe_size).min(request_end).min(range.end);
        offset = piece.end;
        (!piece.is_empty()).then_some(piece)
    })
}

/// Returns the offset of each write, and of each append that a read has seen.
fn find_origins(calls: &[BoundedCall]) -> HashMap<WriteId, u64> {
    let mut origins = HashMap::new();
    let mut observed_origins = HashMap::new();
    for BoundedCall { call, .. } in calls {
        for (_, content) in list_observations(call) {
            if let Content::Written { id, origin: origin @ 0.. } = content {
                observed_origins.entry(id).or_insert(origin as u64);
            }
        }
    }
    for BoundedCall { call, .. } in calls {
        match call.operation {
            Operation::Write { id, offset, .. } => origins.extend([(id, offset)]),
            Operation::Append { id, .. } => {
                origins.extend(observed_origins.get(&id).map(|&origin| (id, origin)))
            }
            _ => {}
        }
    }
    origins
}

/// Finds what is wrong in any order of the calls.
fn find_impossible_content(
    call: &Call,
    origins: &HashMap<WriteId, u64>,
    is_append_only: bool,
) -> Option<Violation> {
    list_observations(call).find_map(|(range, content)| {
        let kind = match content {
            Content::Corrupt(_) => ViolationKind::Corrupt,
            Content::OtherFile(_) => ViolationKind::Misplaced,
            Content::Written { id, origin } if origins.get(&id) != Some(&(origin as u64)) => {
                ViolationKind::Misplaced
            }
            Content::Zeros if is_append_only => ViolationKind::Zeros,
            _ => return None,
        };
        let description = format!("mount {} read {content:?} at {range:?}", call.mount_index);
        Some(Violation { kind, time: call.start, description })
    })
}

/// Returns what a read saw in `piece`. Bytes after the end of the file count as zeros.
fn clip_observations(call: &Call, piece: &Range<u64>) -> Vec<(u64, WriteId)> {
    let overlapping =
        list_observations(call).filter(|(range, _)| range.end > piece.start && range.start < piece.end);
    let mut values: Vec<_> = overlapping
        .map(|(range, content)| {
            (range.end.min(piece.end), if let Content::Written { id, .. } = content { id } else { ZEROS })
        })
        .collect();
    if values.last().is_none_or(|&(end, _)| end < piece.end) {
        values.push((piece.end, ZEROS));
    }
    values
}

/// Returns the sizes at which a read of `range` returns as many bytes as `runs` has.
fn infer_sizes(interface: Interface, range: Range<u64>, runs: &[Run]) -> RangeInclusive<u64> {
    let end = range.start + runs.iter().map(|run| run.length).sum::<u64>();
    // A mapping shows the whole page that holds the last byte.
    let granularity = if interface == Interface::Mapping { PAGE_SIZE } else { 1 };
    let minimum = if runs.is_empty() { 0 } else { (end - 1) / granularity * granularity + 1 };
    minimum..=if end < range.end { end / granularity * granularity } else { u64::MAX }
}

pub fn check_file(calls: &[BoundedCall], stripe_size: u64) -> Vec<Violation> {
    let origins = find_origins(calls);
    let is_append_only =
        calls.iter().any(|bounded| matches!(bounded.call.operation, Operation::Append { .. }));
    let mut violations = Vec::new();
    let mut units: BTreeMap<u64, Vec<Access>> = BTreeMap::new();
    let mut size_accesses = Vec::new();
    let mut truncates = Vec::new();
    // Any read can see a part of the stores to a mapping.
    let has_mapped_stores = calls.iter().any(|BoundedCall { call, .. }| {
        call.interface.uses_pages() && matches!(call.operation, Operation::Write { .. })
    });
    let (mut stores, mut nonatomic_reads, mut cached_size_accesses) = (Vec::new(), Vec::new(), Vec::new());
    for &bounded in calls {
        let call = bounded.call;
        let mut add_accesses = |range, get_effect: &dyn Fn(&Range<u64>) -> Effect| {
            for range in split_range(range, stripe_size) {
                let effect = get_effect(&range);
                units.entry(range.start / stripe_size).or_default().push(Access { bounded, range, effect });
            }
        };
        let mut add_size_access = |effect| size_accesses.push(SizeAccess { bounded, effect });
        match call.operation {
            Operation::Write { id, length, .. } | Operation::Append { id, length } => {
                match origins.get(&id) {
                    Some(&offset) => {
                        add_accesses(offset..offset + length, &|_| Effect::Store(id));
                        stores.push(Store { bounded, range: offset..offset + length, value: id });
                        add_size_access(SizeEffect::Extend(offset + length));
                        if is_append_only {
                            add_size_access(SizeEffect::Observe(0..=offset));
                        }
                    }
                    None if call.errno.is_some() => {}
                    None => {
                        let description =
                            format!("no read saw the append {id} of mount {}", call.mount_index);
                        violations.push(Violation {
                            kind: ViolationKind::LostAppend,
                            time: call.start,
                            description,
                        });
                    }
                }
            }
            Operation::Punch { offset, length } => {
                add_accesses(offset..offset + length, &|_| Effect::Store(ZEROS));
                stores.push(Store { bounded, range: offset..offset + length, value: ZEROS });
            }
            Operation::Truncate { size } => {
                truncates.push((bounded, size));
                stores.push(Store { bounded, range: size..u64::MAX, value: ZEROS });
                add_size_access(SizeEffect::Truncate(size));
            }
            _ if call.errno.is_some() => {}
            Operation::Stat { size } => add_size_access(SizeEffect::Observe(size..=size)),
            Operation::Read { offset, length, ref runs }
                if has_mapped_stores || call.interface.uses_pages() || is_empty_asynchronous_read(call) =>
            {
                nonatomic_reads.push(bounded);
                let effect =
                    SizeEffect::ObserveCached(infer_sizes(call.interface, offset..offset + length, runs));
                cached_size_accesses.push(SizeAccess { bounded, effect });
            }
            Operation::Read { offset, length, ref runs } => {
                if let Some(violation) = find_impossible_content(call, &origins, is_append_only) {
                    violations.push(violation);
                    continue;
                }
                add_accesses(offset..offset + length, &|piece| Effect::Load(clip_observations(call, piece)));
                add_size_access(SizeEffect::Observe(infer_sizes(
                    call.interface,
                    offset..offset + length,
                    runs,
                )));
            }
            Operation::WaitForLock | Operation::Other(_) => {}
        }
    }
    for (unit_index, mut accesses) in units {
        let unit = unit_index * stripe_size..(unit_index + 1) * stripe_size;
        for &(bounded, size) in truncates.iter().filter(|(_, size)| *size < unit.end) {
            accesses.push(Access {
                bounded,
                range: size.max(unit.start)..unit.end,
                effect: Effect::Store(ZEROS),
            });
        }
        violations.extend(check_unit(&accesses));
    }
    violations.extend(check_freshness(&stores, &nonatomic_reads));
    violations.extend(check_sizes(&size_accesses, &cached_size_accesses));
    violations
}

/// `cached_accesses` are the observations that a kernel can answer from its own size. Those may miss a running write that
/// only another mount has seen.
fn check_sizes(accesses: &[SizeAccess], cached_accesses: &[SizeAccess]) -> Option<Violation> {
    let is_mutation = |access: &&SizeAccess| !matches!(access.effect, SizeEffect::Observe(_));
    let check_mount = |mount_index| {
        let is_local = |access: &&SizeAccess| access.bounded.call.mount_index == mount_index;
        let empty_reads =
            cached_accesses.iter().filter(|access| is_empty_asynchronous_read(access.bounded.call));
        let others = accesses.iter().filter(|access| is_mutation(access) || is_local(access));
        let violation = check_size(&Vec::from_iter(others.chain(empty_reads.filter(is_local)).cloned()))?;
        Some(Violation { kind: ViolationKind::NonmonotonicEnd, ..violation })
    };
    let mount_indices =
        BTreeSet::from_iter(cached_accesses.iter().map(|access| access.bounded.call.mount_index));
    check_size(accesses)
        .or_else(|| {
            check_size(&Vec::from_iter(accesses.iter().filter(is_mutation).chain(cached_accesses).cloned()))
        })
        .or_else(|| mount_indices.into_iter().find_map(check_mount))
}

/// The kernel sends no request for such a read if it starts at or after the kernel's size.
fn is_empty_asynchronous_read(call: &Call) -> bool {
    matches!(call.interface, Interface::Aio | Interface::IoUring)
        && matches!(&call.operation, Operation::Read { runs, .. } if runs.is_empty())
}
