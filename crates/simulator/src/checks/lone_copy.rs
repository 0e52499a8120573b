//! Splits a history at the loss of a lone copy's disk.
//!
//! The other copy may disagree with it about the mutations that were never acknowledged. So the calls up to the loss
//! must be consistent, and so must all calls but the reads that the lone copy may have answered. Both histories have
//! every mutation that was acknowledged before the loss. Either copy may have answered a read that spans the loss, so it
//! must be consistent with one of the two.

use std::ops::Range;

use crate::history::{Event, Operation};
use crate::platform::Time;

fn is_observation(event: &Event) -> bool {
    matches!(event.operation, Operation::Read { .. } | Operation::GetSize { .. })
}

/// Returns the history as it would be if all clients had crashed at `time`.
pub(super) fn cut_history(events: &[Event], time: Time) -> Vec<Event> {
    let mut events = events.to_vec();
    events.retain(|event| if is_observation(event) { event.end <= time } else { event.start <= time });
    for event in events.iter_mut().filter(|event| event.end > time) {
        (event.end, event.has_succeeded, event.has_returned) = (Time::MAX, false, false);
        if let Operation::Append { offset, .. } = &mut event.operation {
            *offset = None;
        }
    }
    events
}

pub(super) fn omit_observations(events: &[Event], period: Range<Time>) -> Vec<Event> {
    let is_omitted =
        |event: &Event| is_observation(event) && event.end >= period.start && event.start <= period.end;
    events.iter().filter(|event| !is_omitted(event)).cloned().collect()
}

/// Returns the observations that are in neither history, because they were running at `time`.
pub(super) fn list_spanning_observations(events: &[Event], time: Time) -> impl Iterator<Item = &Event> {
    events.iter().filter(move |event| is_observation(event) && (event.start..event.end).contains(&time))
}
