//! Checks a history against the guarantees in docs/guarantees.md.

mod availability;
mod content;
mod failovers;
mod freshness;
mod linearizability;
mod size;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fmt;

use self::availability::Stalls;
use crate::cell::FileNumber;
use crate::fault::Fault;
use crate::history::{Call, Event, History, Interface, NANOSECONDS_PER_SECOND, Operation, Time};

/// A write whose mount was killed may take effect until its last attempt has timed out.
const FAILED_MUTATION_LIFETIME_SECONDS: f64 = 7.0;
const MAX_DESCRIBED_CALL_COUNT: usize = 12;
const MAX_PRINTED_VIOLATION_COUNT: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ViolationKind {
    /// Bytes that no write produced.
    Corrupt,
    /// A write's bytes at another offset or in another file.
    Misplaced,
    /// Zeros or the end of the file in place of an acknowledged write.
    Zeros,
    /// Bytes that an acknowledged mutation had replaced before the read began.
    Stale,
    /// No order of the calls in one stripe unit explains the reads, as with a torn write.
    NotLinearizable,
    WrongSize,
    /// An AIO or `io_uring` read returned the end of the file, although an earlier call on its mount had seen a running write there.
    NonmonotonicEnd,
    LostAppend,
    /// A scenario found a wrong result by itself.
    Mismatch,
    Error,
    Stall,
    /// Many failovers that no fault explains.
    FailoverStorm,
    /// The history is too incomplete or too concurrent to prove anything.
    Inconclusive,
}

#[derive(Debug)]
pub struct Violation {
    pub kind: ViolationKind,
    pub time: Time,
    pub description: String,
}

#[derive(Default)]
pub struct Report {
    pub violations: Vec<Violation>,
    unix_origin: f64,
    stalls: Stalls,
    counters: BTreeMap<String, u64>,
}

/// A call with the last time at which it may take effect.
#[derive(Clone, Copy)]
struct BoundedCall<'a> {
    call: &'a Call,
    deadline: Time,
}

impl<'a> BoundedCall<'a> {
    fn new(call: &'a Call, history: &History, faults: &[Fault]) -> Self {
        // A mount that runs returns an error only once the call can no longer take effect.
        if call.errno.is_none() || !availability::is_mount_killed(call, history, faults) {
            return Self { call, deadline: call.end };
        }
        // A mutation that is in a log when its server stops takes effect after the restart.
        let failure_time = history.convert_to_unix_time(call.end);
        let started_faults = faults.iter().filter(|fault| fault.start <= failure_time);
        let recovery_time = started_faults.map(|fault| fault.end).fold(failure_time, f64::max);
        Self {
            call,
            deadline: history.convert_from_unix_time(recovery_time + FAILED_MUTATION_LIFETIME_SECONDS),
        }
    }
}

/// Returns (time, is end, index) in order of time. Intervals that touch count as concurrent.
fn sort_endpoints(intervals: impl Iterator<Item = (Time, Time)>) -> Vec<(Time, bool, usize)> {
    let list_endpoints = |(index, (start, end))| [(start, false, index), (end, true, index)];
    let mut endpoints: Vec<_> = intervals.enumerate().flat_map(list_endpoints).collect();
    endpoints.sort_unstable();
    endpoints
}

/// Lists the last of the `related` calls that started before `wrong_call` ended, each with its effect.
fn describe_context<'a>(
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

fn count_events(history: &History) -> BTreeMap<String, u64> {
    let mut counters = BTreeMap::new();
    let mut add_count = |name: &'static str, count| *counters.entry(name).or_default() += count;
    for call in history.list_calls() {
        add_count("calls", 1);
        match call.interface {
            Interface::SystemCall => {}
            Interface::Aio => add_count("calls through AIO", 1),
            Interface::IoUring => add_count("calls through io_uring", 1),
            Interface::Sendfile => add_count("calls through sendfile", 1),
            Interface::Mapping => add_count("calls through mappings", 1),
        }
        match &call.operation {
            _ if call.errno.is_some() => add_count("failed calls", 1),
            Operation::Write { length, .. } | Operation::Append { length, .. } => {
                add_count("bytes written", *length)
            }
            Operation::Read { runs, .. } => add_count("bytes read", runs.iter().map(|run| run.length).sum()),
            _ => {}
        }
    }
    let mut counters: BTreeMap<String, u64> =
        counters.into_iter().map(|(name, count)| (name.into(), count)).collect();
    for event in &history.events {
        let name = match event {
            Event::Progress(name) => name,
            Event::Failover { .. } => "failovers",
            _ => continue,
        };
        *counters.entry(name.into()).or_default() += 1;
    }
    counters
}

pub fn check_history(history: &History, faults: &[Fault]) -> Report {
    let mut violations = Vec::new();
    let stalls = availability::check_availability(history, faults, &mut violations);
    let mut counters = count_events(history);
    let false_failover_count = failovers::check_failovers(history, faults, &mut violations);
    counters.insert("failovers without a fault".into(), false_failover_count as u64);
    let mut calls_by_file: BTreeMap<FileNumber, Vec<BoundedCall>> = BTreeMap::new();
    for call in history.list_calls() {
        if availability::is_read_without_mount(call, history, faults) {
            *counters.entry("unchecked reads from the cache of a stopped mount".into()).or_default() += 1;
            continue;
        }
        calls_by_file.entry(call.file).or_default().push(BoundedCall::new(call, history, faults));
    }
    for event in &history.events {
        match event {
            Event::FileDeclared { file, path, stripe_size } => {
                let calls = calls_by_file.remove(file).unwrap_or_default();
                for mut violation in content::check_file(&calls, *stripe_size) {
                    violation.description = format!("{path:?}: {}", violation.description);
                    violations.push(violation);
                }
            }
            Event::Mismatch { time, description } => {
                violations.push(Violation {
                    kind: ViolationKind::Mismatch,
                    time: *time,
                    description: description.clone(),
                });
            }
            _ => {}
        }
    }
    if history.events.last() != Some(&Event::Finished) {
        let time = history.list_calls().last().map_or(0, |call| call.end);
        let description = "the workload did not finish".into();
        violations.push(Violation { kind: ViolationKind::Inconclusive, time, description });
    }
    violations.sort_by_key(|violation| (violation.kind, violation.time));
    Report { violations, unix_origin: history.unix_origin, stalls, counters }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, count) in &self.counters {
            writeln!(formatter, "{name}: {count}")?;
        }
        write!(formatter, "\n{}\n", self.stalls)?;
        for group in self.violations.chunk_by(|left, right| left.kind == right.kind) {
            writeln!(formatter, "{:?}: {} violations", group[0].kind, group.len())?;
            for violation in group.iter().take(MAX_PRINTED_VIOLATION_COUNT) {
                let unix_time = self.unix_origin + violation.time as f64 / NANOSECONDS_PER_SECOND;
                writeln!(formatter, "  at {unix_time:.3}: {}", violation.description)?;
            }
        }
        write!(formatter, "violations: {}", self.violations.len())
    }
}
