//! Views of the recorded calls, which the checks share.

use std::fmt;
use std::ops::Range;

use crate::cell::{Content, Run};
use crate::history::{Call, Operation, Time};

pub const MAX_DESCRIBED_CALL_COUNT: usize = 12;

/// A call with the last time at which it may take effect.
#[derive(Clone, Copy)]
pub struct BoundedCall<'a> {
    pub call: &'a Call,
    pub deadline: Time,
}

/// Returns (time, is end, index) in order of time. Intervals that touch count as concurrent.
pub fn sort_endpoints(intervals: impl Iterator<Item = (Time, Time)>) -> Vec<(Time, bool, usize)> {
    let list_endpoints = |(index, (start, end))| [(start, false, index), (end, true, index)];
    let mut endpoints: Vec<_> = intervals.enumerate().flat_map(list_endpoints).collect();
    endpoints.sort_unstable();
    endpoints
}

/// Lists the last of the `related` calls that started before `wrong_call` ended, each with its effect.
pub fn describe_context<'a>(
    wrong_call: &Call,
    related: impl Iterator<Item = (BoundedCall<'a>, impl fmt::Debug)>,
) -> String {
    let mut related: Vec<_> = related.filter(|(bounded, _)| bounded.call.start <= wrong_call.end).collect();
    related.sort_by_key(|(bounded, _)| bounded.deadline);
    let mut text = String::from("the last calls, in microseconds from the start of the marked one:");
    for (BoundedCall { call, deadline }, effect) in
        &related[related.len().saturating_sub(MAX_DESCRIBED_CALL_COUNT)..]
    {
        let [start, end] = [call.start, *deadline].map(|time| (time as i64 - wrong_call.start as i64) / 1000);
        let marker = if std::ptr::eq(*call, wrong_call) { '*' } else { ' ' };
        text += &format!(
            "\n   {marker}{start}..{end} mount {} {:?} {:.200}",
            call.mount_index,
            call.interface,
            format!("{effect:?}")
        );
    }
    text
}

pub fn list_run_ranges(offset: u64, runs: &[Run]) -> impl Iterator<Item = (Range<u64>, Content)> {
    runs.iter().scan(offset, |end, run| {
        *end += run.length;
        Some((*end - run.length..*end, run.content))
    })
}

pub fn list_observations(call: &Call) -> impl Iterator<Item = (Range<u64>, Content)> {
    match &call.operation {
        Operation::Read { offset, runs, .. } => list_run_ranges(*offset, runs),
        _ => list_run_ranges(0, &[]),
    }
}
