//! Decides whether the accesses to one stripe unit are linearizable.
//!
//! The search keeps every state that some order of the calls so far can produce. It orders a store only
//! when a call that depends on it returns, and a load as soon as the content matches.

use std::collections::{BTreeSet, HashSet};
use std::ops::Range;

use super::{BoundedCall, Violation, ViolationKind, describe_context, sort_endpoints};
use crate::cell::WriteId;

/// The value of bytes that were never written, or were erased.
pub const ZEROS: WriteId = 0;
const MAX_STATE_COUNT: usize = 200_000;

#[derive(Debug)]
pub enum Effect {
    Store(WriteId),
    /// The end offset and value of each consecutive part of the range.
    Load(Vec<(u64, WriteId)>),
}

pub struct Access<'a> {
    pub bounded: BoundedCall<'a>,
    pub range: Range<u64>,
    pub effect: Effect,
}

fn is_overlapping(left: &Range<u64>, right: &Range<u64>) -> bool {
    left.start < right.end && right.start < left.end
}

impl Access<'_> {
    fn list_loaded_values(&self) -> impl Iterator<Item = (Range<u64>, WriteId)> {
        let values = if let Effect::Load(values) = &self.effect { &values[..] } else { &[] };
        values
            .iter()
            .scan(self.range.start, |start, &(end, value)| Some((std::mem::replace(start, end)..end, value)))
    }

    fn is_load(&self) -> bool {
        matches!(self.effect, Effect::Load(_))
    }
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct State {
    /// The end offset and value of each extent. Neighbours differ in value.
    extents: Vec<(u64, WriteId)>,
    /// The calls in progress that have taken effect.
    ordered: BTreeSet<usize>,
}

impl State {
    fn find_extent(&self, offset: u64) -> usize {
        self.extents.partition_point(|&(end, _)| end <= offset)
    }

    fn store_value(&mut self, range: &Range<u64>, value: WriteId) {
        let first = self.find_extent(range.start.saturating_sub(1));
        let prefix = (range.start > 0).then(|| (range.start, self.extents[first].1));
        self.extents
            .splice(first..self.find_extent(range.end), prefix.into_iter().chain([(range.end, value)]));
        self.extents.dedup_by(|next, previous| {
            let is_same_value = next.1 == previous.1;
            if is_same_value {
                previous.0 = next.0;
            }
            is_same_value
        });
    }

    fn order_matching_loads(&mut self, accesses: &[Access], candidates: &[usize]) {
        for &index in candidates.iter().filter(|&&index| accesses[index].is_load()) {
            let is_match = |(range, value): (Range<u64>, WriteId)| {
                let extent = self.extents[self.find_extent(range.start)];
                extent.0 >= range.end && extent.1 == value
            };
            if !self.ordered.contains(&index) && accesses[index].list_loaded_values().all(is_match) {
                self.ordered.insert(index);
            }
        }
    }
}

/// Returns the pending accesses that conflict with `index`, directly or through others. The rest commute.
fn list_conflicting(accesses: &[Access], pending: &[usize], index: usize) -> Vec<usize> {
    let mut component = vec![index];
    let mut visited_count = 0;
    while let Some(member) = component.get(visited_count).map(|&member| &accesses[member]) {
        visited_count += 1;
        for &other in pending {
            let is_conflicting = !(member.is_load() && accesses[other].is_load())
                && is_overlapping(&member.range, &accesses[other].range);
            if is_conflicting && !component.contains(&other) {
                component.push(other);
            }
        }
    }
    component
}

/// Returns whether `load` has seen the value of `store`.
fn has_loaded_value(load: &Access, store: &Access) -> bool {
    load.list_loaded_values().any(|(range, value)| {
        matches!(store.effect, Effect::Store(stored) if stored == value)
            && is_overlapping(&range, &store.range)
    })
}

/// Returns each access of `component` that the search may order next, after the stores that must directly precede it.
///
/// A store that overlaps no other pending one commutes with all of them, so it can wait for the first load that has
/// seen its unique value. That spares the search every subset of such stores.
fn list_transitions(accesses: &[Access], component: &[usize], index: usize) -> Vec<(Vec<usize>, usize)> {
    let can_defer = |&member: &usize| {
        let overlaps_store = |&other: &usize| {
            other != member
                && !accesses[other].is_load()
                && is_overlapping(&accesses[other].range, &accesses[member].range)
        };
        member != index
            && matches!(accesses[member].effect, Effect::Store(value) if value != ZEROS)
            && !component.iter().any(overlaps_store)
    };
    let (deferred, others): (Vec<usize>, Vec<usize>) = component.iter().copied().partition(can_defer);
    let list_predecessors = |next: usize| {
        deferred
            .iter()
            .copied()
            .filter(|&store| has_loaded_value(&accesses[next], &accesses[store]))
            .collect()
    };
    others.into_iter().map(|next| (list_predecessors(next), next)).collect()
}

/// Returns the states in which the access `index` has ended, or `None` if there are too many.
fn finish_access(
    accesses: &[Access],
    pending: &[usize],
    index: usize,
    states: Vec<State>,
) -> Option<Vec<State>> {
    let component = list_conflicting(accesses, pending, index);
    let transitions = list_transitions(accesses, &component, index);
    let is_optional = accesses[index].bounded.call.errno.is_some();
    let mut visited = HashSet::new();
    let mut results = HashSet::new();
    let mut stack = states;
    while let Some(mut state) = stack.pop() {
        if state.ordered.remove(&index) {
            results.insert(state);
            continue;
        }
        if is_optional {
            results.insert(state.clone());
        }
        for (predecessors, next) in transitions.iter().filter(|(_, next)| !state.ordered.contains(next)) {
            let mut successor = state.clone();
            for &member in predecessors.iter().chain([next]) {
                if let Effect::Store(value) = accesses[member].effect
                    && successor.ordered.insert(member)
                {
                    successor.store_value(&accesses[member].range, value);
                }
            }
            successor.order_matching_loads(accesses, &component);
            if successor.ordered.contains(next) && visited.insert(successor.clone()) {
                stack.push(successor);
            }
        }
        if visited.len() > MAX_STATE_COUNT {
            return None;
        }
    }
    Some(results.into_iter().collect())
}

/// Returns the first violation.
pub fn check_unit(accesses: &[Access]) -> Option<Violation> {
    let mut states = vec![State { extents: vec![(u64::MAX, ZEROS)], ordered: BTreeSet::new() }];
    let mut pending = Vec::new();
    let intervals = accesses.iter().map(|access| (access.bounded.call.start, access.bounded.deadline));
    for (time, is_end, index) in sort_endpoints(intervals) {
        if !is_end {
            pending.push(index);
            states.iter_mut().for_each(|state| state.order_matching_loads(accesses, &[index]));
            continue;
        }
        let Some(next_states) = finish_access(accesses, &pending, index, states) else {
            let description = format!("over {MAX_STATE_COUNT} states at {:?}", accesses[index].range);
            return Some(Violation { kind: ViolationKind::Inconclusive, time, description });
        };
        if next_states.is_empty() {
            return Some(explain_load(accesses, &accesses[index]));
        }
        states = next_states;
        pending.retain(|&other| other != index);
    }
    None
}

/// Returns whether an acknowledged store had replaced `value` in `range` before `load` began.
fn is_replaced(accesses: &[Access], load: &Access, range: &Range<u64>, value: WriteId) -> bool {
    let load_call = load.bounded.call;
    let list_stores = |has_value: bool| {
        accesses.iter().filter(move |access| {
            matches!(access.effect, Effect::Store(stored) if (stored == value) == has_value)
                && is_overlapping(&access.range, range)
                && access.bounded.call.start <= load_call.end
        })
    };
    let last_deadline = list_stores(true).map(|store| store.bounded.deadline).max();
    list_stores(false)
        .map(|store| store.bounded.call)
        .any(|call| call.errno.is_none() && Some(call.start) > last_deadline && call.end < load_call.start)
}

fn explain_load(accesses: &[Access], load: &Access) -> Violation {
    let replaced =
        load.list_loaded_values().find(|(range, value)| is_replaced(accesses, load, range, *value));
    let (kind, range) = match replaced {
        Some((range, ZEROS)) => (ViolationKind::Zeros, range),
        Some((range, _)) => (ViolationKind::Stale, range),
        None => (ViolationKind::NotLinearizable, load.range.clone()),
    };
    let related = accesses.iter().filter(|access| is_overlapping(&access.range, &range));
    let context = describe_context(
        load.bounded.call,
        related.map(|access| (access.bounded, (&access.range, &access.effect))),
    );
    Violation {
        kind,
        time: load.bounded.call.start,
        description: format!("wrong bytes in {range:?}; {context}"),
    }
}
