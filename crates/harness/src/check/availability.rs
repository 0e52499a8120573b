//! Checks that calls neither fail nor stall, and measures the stall of each kind of fault.

use std::collections::BTreeMap;
use std::{fmt, io};

use super::{Violation, ViolationKind};
use crate::fault::Fault;
use crate::history::{Call, History, Operation};

/// The guarantee for a migration or a single failure.
const STALL_LIMIT_SECONDS: f64 = 5.0;
/// How long a call may still wait after an outage has ended.
const RECOVERY_LIMIT_SECONDS: f64 = 30.0;
/// Calls that start this soon after a fault is undone count as that fault's.
const RECOVERY_WINDOW_SECONDS: f64 = 3.0;
/// The error of the fault times, which may come from another machine's clock.
const FAULT_TIME_TOLERANCE_SECONDS: f64 = 0.25;

/// In seconds. For an outage, only the time after its end counts.
#[derive(Default)]
pub struct Stalls {
    /// The slowest call of each fault.
    by_kind: BTreeMap<String, Vec<f64>>,
    without_fault: f64,
}

fn describe_call(call: &Call) -> String {
    let operation = match &call.operation {
        Operation::Read { offset, length, .. } => format!("Read {{ offset: {offset}, length: {length} }}"),
        operation => format!("{operation:?}"),
    };
    format!("{operation} of file {} on mount {}", call.file, call.mount_index)
}

pub fn check_availability(history: &History, faults: &[Fault], violations: &mut Vec<Violation>) -> Stalls {
    let mut stalls = Stalls::default();
    let mut fault_stalls = vec![None::<f64>; faults.len()];
    for call in history.list_calls() {
        let (start, end) = (history.convert_to_unix_time(call.start), history.convert_to_unix_time(call.end));
        let list_overlapping = |slack: f64| {
            let is_overlapping = move |fault: &Fault| {
                fault.start - FAULT_TIME_TOLERANCE_SECONDS <= end && start <= fault.end + slack
            };
            faults.iter().enumerate().filter(move |(_, fault)| is_overlapping(fault))
        };
        let outage = list_overlapping(RECOVERY_WINDOW_SECONDS)
            .rfind(|(_, fault)| fault.is_outage || fault.paused_mounts.contains(&call.mount_index));
        let (stall, limit) = match outage {
            Some((_, outage)) => (end - start.max(outage.end), RECOVERY_LIMIT_SECONDS),
            None => (end - start, STALL_LIMIT_SECONDS),
        };
        let cause = outage.or_else(|| list_overlapping(RECOVERY_WINDOW_SECONDS).next_back());
        let slowest = match cause {
            Some((index, _)) => fault_stalls[index].get_or_insert(0.0),
            None => &mut stalls.without_fault,
        };
        *slowest = slowest.max(stall);
        let mut add_violation = |kind, problem: String| {
            let cause =
                cause.map_or("no fault".into(), |(_, fault)| format!("{} {}", fault.kind, fault.target));
            let description = format!("{} {problem} ({cause})", describe_call(call));
            violations.push(Violation { kind, time: call.start, description });
        };
        if stall > limit {
            add_violation(ViolationKind::Stall, format!("stalled for {stall:.2} s; the limit is {limit} s"));
        }
        if let Some(errno) = call.errno
            && !list_overlapping(FAULT_TIME_TOLERANCE_SECONDS)
                .any(|(_, fault)| fault.killed_mounts.contains(&call.mount_index))
        {
            add_violation(ViolationKind::Error, format!("failed: {}", io::Error::from_raw_os_error(errno)));
        }
    }
    for (fault, stall) in faults.iter().zip(fault_stalls) {
        let suffix = if fault.is_outage || !fault.paused_mounts.is_empty() { " (after its end)" } else { "" };
        stalls.by_kind.entry(format!("{}{suffix}", fault.kind)).or_default().extend(stall);
    }
    stalls.by_kind.values_mut().for_each(|values| values.sort_by(f64::total_cmp));
    stalls
}

impl fmt::Display for Stalls {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "{:<44} {:>5} {:>7} {:>7}",
            "slowest call per fault, in seconds", "count", "median", "maximum"
        )?;
        for (kind, values) in &self.by_kind {
            if let Some(maximum) = values.last() {
                let (count, median) = (values.len(), values[values.len() / 2]);
                writeln!(formatter, "{kind:<44} {count:>5} {median:>7.2} {maximum:>7.2}")?;
            }
        }
        writeln!(formatter, "{:<58} {:>7.2}", "no fault", self.without_fault)
    }
}
