//! Checks a history against the guarantees in docs/user/guarantees.md.

mod availability;
mod calls;
mod content;
mod failovers;
mod freshness;
mod linearizability;
mod size;
#[cfg(test)]
mod tests;
mod violation;

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;

use anyhow::{Result, ensure};

use self::availability::Stalls;
use self::calls::{BoundedCall, describe_context, sort_endpoints};
pub use self::violation::{Violation, ViolationKind};
use crate::cell::FileNumber;
use crate::fault::{Fault, load_faults};
use crate::history::{Call, Event, History, Interface, NANOSECONDS_PER_SECOND, Operation};

/// A write whose mount was killed may take effect until its last attempt has timed out.
const FAILED_MUTATION_LIFETIME_SECONDS: f64 = 7.0;
const MAX_PRINTED_VIOLATION_COUNT: usize = 5;

#[derive(Default)]
pub struct Report {
    pub violations: Vec<Violation>,
    unix_origin: f64,
    stalls: Stalls,
    counters: BTreeMap<String, u64>,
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
    let truncated_reads: BTreeMap<_, _> = history
        .list_calls()
        .enumerate()
        .filter_map(|(index, call)| {
            Some((index, availability::truncate_at_read_error(call, history, faults)?))
        })
        .collect();
    let mut calls_by_file: BTreeMap<FileNumber, Vec<BoundedCall>> = BTreeMap::new();
    for (index, call) in history.list_calls().enumerate() {
        let call = truncated_reads.get(&index).unwrap_or(call);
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

pub fn check_files(history_path: &Path, faults_path: Option<&Path>) -> Result<()> {
    let faults = faults_path.map(load_faults).transpose()?.unwrap_or_default();
    let report = check_history(&History::load(history_path)?, &faults);
    println!("{report}");
    ensure!(report.violations.is_empty(), "{history_path:?} violates the guarantees");
    Ok(())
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
