//! Checks every size that a call returned or implied.
//!
//! The size is the maximum over several objects, which a client asks at slightly different times. So it
//! must be at least every size that was established before the call, at most the largest size that a
//! mutation can have produced, and lower than an earlier result only after a truncate.

use std::ops::Range;

use crate::history::{Event, Operation};
use crate::platform::Time;

/// Returns the size that `operation` gives the file at least.
pub(super) fn get_produced_size(operation: &Operation) -> Option<usize> {
    match operation {
        Operation::Write { offset, cells } => Some(offset + cells.len()),
        Operation::Append { offset, cells } => Some(offset.map_or(usize::MAX, |offset| offset + cells.len())),
        Operation::Truncate { size } | Operation::Extend { size } => Some(*size),
        Operation::Punch { .. } | Operation::Read { .. } | Operation::GetSize { .. } => None,
    }
}

/// Returns the lower and the upper bound of the size that a successful `operation` observed.
fn get_observed_bounds(operation: &Operation) -> (usize, usize) {
    match operation {
        Operation::GetSize { size } | Operation::Append { offset: Some(size), .. } => (*size, *size),
        Operation::Read { range, cells } => {
            let end = range.start + cells.len();
            (if cells.is_empty() { 0 } else { end }, if end < range.end { end } else { usize::MAX })
        }
        _ => (0, usize::MAX),
    }
}

fn list_truncates_below(events: &[Event], limit: usize) -> impl Iterator<Item = &Event> {
    events.iter().filter(move |event| matches!(event.operation, Operation::Truncate { size } if size < limit))
}

/// Returns the mutations through which `observer` can have seen the file with at least `size` cells.
pub(super) fn list_size_causes<'a>(
    events: &'a [Event],
    observer: &'a Event,
    size: usize,
) -> impl Iterator<Item = &'a Event> {
    let finished_truncates =
        list_truncates_below(events, size).filter(|event| event.has_succeeded && event.end < observer.start);
    let last_truncate_start = finished_truncates.map(|event| event.start).max().unwrap_or_default();
    let is_cause = move |event: &&Event| {
        get_produced_size(&event.operation) >= Some(size)
            && event.start < observer.end
            && event.end >= last_truncate_start
            && !std::ptr::eq(*event, observer)
    };
    events.iter().filter(is_cause)
}

fn may_be_truncated_below(events: &[Event], limit: usize, interval: Range<Time>) -> bool {
    list_truncates_below(events, limit).any(|event| event.end > interval.start && event.start < interval.end)
}

pub(super) fn check_sizes(events: &[Event]) -> Result<(), String> {
    let successes = || events.iter().filter(|event| event.has_succeeded);
    for observer in successes() {
        let (lower, upper) = get_observed_bounds(&observer.operation);
        if lower > 0 && list_size_causes(events, observer, lower).next().is_none() {
            return Err(format!("no mutation explains a size of {lower} cells in {observer:?}"));
        }
        let truncates = list_truncates_below(events, upper.saturating_add(1));
        let last_truncate_end =
            truncates.filter(|event| event.start < observer.end).map(|event| event.end).max();
        for earlier in successes().filter(|earlier| upper < usize::MAX && earlier.end < observer.start) {
            let size =
                get_produced_size(&earlier.operation).unwrap_or(get_observed_bounds(&earlier.operation).0);
            if size > upper && last_truncate_end <= Some(earlier.start) {
                return Err(format!("the size shrank without a truncate from {earlier:?} to {observer:?}"));
            }
        }
    }
    check_appends(events)
}

/// Checks that concurrent appends got disjoint ranges.
fn check_appends(events: &[Event]) -> Result<(), String> {
    let get_range = |event: &Event| match &event.operation {
        Operation::Append { offset: Some(offset), cells } => Some(*offset..offset + cells.len()),
        _ => None,
    };
    let appends: Vec<_> = events.iter().filter_map(|event| Some((event, get_range(event)?))).collect();
    for (index, (first, first_range)) in appends.iter().enumerate() {
        for (second, second_range) in &appends[..index] {
            let overlap = first_range.start.max(second_range.start)..first_range.end.min(second_range.end);
            if overlap.is_empty() {
                continue;
            }
            let interval = first.start.min(second.start)..first.end.max(second.end);
            if !may_be_truncated_below(events, overlap.start + 1, interval) {
                return Err(format!("two appends overlap: {first:?} and {second:?}"));
            }
        }
    }
    Ok(())
}
