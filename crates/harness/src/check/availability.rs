//! Checks that calls neither fail nor stall, and measures the stall of each kind of fault.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::{fmt, io};

use super::{Violation, ViolationKind};
use crate::cell::FileNumber;
use crate::fault::Fault;
use crate::history::{Call, Event, History, Interface, Operation, Time};

/// The guarantee for a migration or a single failure.
const STALL_LIMIT_SECONDS: f64 = 5.0;
/// How long a call may still wait after an outage has ended.
const RECOVERY_LIMIT_SECONDS: f64 = 30.0;
/// How long a wait for a lock may last after a client has failed. That client's locks remain for 36 s.
const LOCK_WAIT_LIMIT_SECONDS: f64 = 90.0;
/// A soft mount gives up after 5 s, and then waits up to 4.2 s for the expiry of a write's last attempt.
const SOFT_FAILURE_SECONDS: Range<f64> = 4.5..11.0;
/// Calls that start this soon after a fault is undone count as that fault's.
const RECOVERY_WINDOW_SECONDS: f64 = 3.0;
/// How long a resumed mount may take to update the kernel's cache.
const CACHE_RECOVERY_SECONDS: f64 = 2.0;
/// The error of the fault times, which may come from another machine's clock.
const FAULT_TIME_TOLERANCE_SECONDS: f64 = 0.25;

/// The slowest call of each fault in seconds, without and with saturation. For an outage, only the time after
/// its end counts.
#[derive(Default)]
pub struct Stalls {
    by_kind: BTreeMap<String, [Vec<f64>; 2]>,
}

/// What the workload has declared about its mounts, files and load.
#[derive(Default)]
struct Declarations {
    soft_mounts: BTreeSet<usize>,
    session_files: BTreeSet<FileNumber>,
    saturated_periods: Vec<Range<Time>>,
}

impl Declarations {
    fn new(history: &History) -> Self {
        let mut declarations = Self::default();
        for event in &history.events {
            match event {
                Event::SoftMount(index) => drop(declarations.soft_mounts.insert(*index)),
                Event::SessionFile(file) => drop(declarations.session_files.insert(*file)),
                Event::Saturation(period) => declarations.saturated_periods.push(period.clone()),
                _ => {}
            }
        }
        declarations
    }
}

/// A call with its times in Unix seconds.
struct TimedCall<'a> {
    call: &'a Call,
    start: f64,
    end: f64,
    faults: &'a [Fault],
}

impl<'a> TimedCall<'a> {
    fn new(call: &'a Call, history: &History, faults: &'a [Fault]) -> Self {
        let [start, end] = [call.start, call.end].map(|time| history.convert_to_unix_time(time));
        Self { call, start, end, faults }
    }

    /// Returns the last matching fault that overlaps the call if it lasts `slack` seconds longer.
    fn find_fault(&self, slack: f64, is_match: impl Fn(&Fault) -> bool) -> Option<(usize, &'a Fault)> {
        self.faults.iter().enumerate().rfind(|(_, fault)| {
            fault.start - FAULT_TIME_TOLERANCE_SECONDS <= self.end
                && self.start <= fault.end + slack
                && is_match(fault)
        })
    }

    fn is_outage(&self, fault: &Fault) -> bool {
        fault.is_outage || fault.paused_mounts.contains(&self.call.mount_index)
    }

    fn find_outage(&self) -> Option<(usize, &'a Fault)> {
        self.find_fault(RECOVERY_WINDOW_SECONDS, |fault| self.is_outage(fault))
    }

    /// Returns the call up to the start of `outage`, if it had begun by then.
    fn cut_before(&self, outage_index: usize) -> Option<Self> {
        let end = self.faults[outage_index].start - FAULT_TIME_TOLERANCE_SECONDS;
        (self.start < end).then_some(Self { end, faults: &self.faults[..outage_index], ..*self })
    }

    /// Returns the stall and its limit, in seconds. An outage does not excuse a stall that preceded it.
    fn measure_stall(&self) -> (f64, f64) {
        let Some((index, outage)) = self.find_outage() else {
            return (self.end - self.start, STALL_LIMIT_SECONDS);
        };
        let earlier_stall = self.cut_before(index).map(|earlier| earlier.measure_stall());
        earlier_stall
            .filter(|(stall, limit)| stall > limit)
            .unwrap_or((self.end - self.start.max(outage.end), RECOVERY_LIMIT_SECONDS))
    }

    fn is_mount_killed(&self) -> bool {
        let is_killed = |fault: &Fault| fault.killed_mounts.contains(&self.call.mount_index);
        self.find_fault(FAULT_TIME_TOLERANCE_SECONDS, is_killed).is_some()
    }

    fn is_data_hidden(&self) -> bool {
        self.find_fault(FAULT_TIME_TOLERANCE_SECONDS, |fault| fault.hides_data).is_some()
    }

    fn is_error_permitted(&self, errno: i32, declarations: &Declarations) -> bool {
        let is_expired = |fault: &Fault| fault.expired_mounts.contains(&self.call.mount_index);
        let is_soft_timeout = matches!(errno, libc::EAGAIN | libc::ENOLCK)
            && declarations.soft_mounts.contains(&self.call.mount_index)
            && self.end - self.start >= SOFT_FAILURE_SECONDS.start
            && self.find_outage().is_some();
        let is_session_loss = matches!(errno, libc::EIO | libc::ESTALE)
            && declarations.session_files.contains(&self.call.file)
            && self.find_fault(RECOVERY_WINDOW_SECONDS, is_expired).is_some();
        let is_hidden_data =
            matches!((errno, self.call.interface), (libc::EIO, _) | (libc::EFAULT, Interface::Mapping))
                && self.is_data_hidden();
        is_soft_timeout || is_session_loss || is_hidden_data || self.is_mount_killed()
    }

    /// Returns whether a soft mount has waited for data although it should have given up.
    fn has_missed_timeout(&self, declarations: &Declarations) -> bool {
        let is_paused = |fault: &Fault| fault.paused_mounts.contains(&self.call.mount_index);
        // Other calls can queue in the kernel behind a truncate, which waits on any mount.
        matches!(self.call.operation, Operation::Read { length, .. } if length <= super::content::REQUEST_SIZE)
            && declarations.soft_mounts.contains(&self.call.mount_index)
            && self.end - self.start > SOFT_FAILURE_SECONDS.end
            && self.find_fault(0.0, is_paused).is_none()
    }

    /// Returns how long the call has waited since the last failure of a client or the last outage.
    fn measure_lock_wait(&self) -> f64 {
        let delays_locks = |fault: &Fault| {
            fault.is_outage
                || [&fault.killed_mounts, &fault.expired_mounts].iter().any(|mounts| !mounts.is_empty())
        };
        self.end
            - self.find_fault(0.0, delays_locks).map_or(self.start, |(_, fault)| self.start.max(fault.end))
    }
}

/// Returns whether `call` has failed because the process of its mount was killed.
pub fn is_mount_killed(call: &Call, history: &History, faults: &[Fault]) -> bool {
    TimedCall::new(call, history, faults).is_mount_killed()
}

/// Returns whether the kernel may have answered `call` from its pages or its size while neither the supervisor nor the
/// worker ran to update them.
pub fn is_read_without_mount(call: &Call, history: &History, faults: &[Fault]) -> bool {
    let Operation::Read { .. } = call.operation else { return false };
    let uses_cache = match call.interface {
        Interface::SystemCall => false,
        Interface::Aio | Interface::IoUring => is_short_read(call),
        Interface::Sendfile | Interface::Mapping => true,
    };
    let timed = TimedCall::new(call, history, faults);
    let is_stopped = |fault: &Fault| fault.stopped_mounts.contains(&call.mount_index);
    uses_cache && (timed.is_mount_killed() || timed.find_fault(CACHE_RECOVERY_SECONDS, is_stopped).is_some())
}

/// An unreadable page of a mapping looks like the end of the file, and so does an error in a read's later request. If `call`
/// may have ended at one, returns it as a read of only the bytes that it got.
pub fn truncate_at_read_error(call: &Call, history: &History, faults: &[Fault]) -> Option<Call> {
    let Operation::Read { offset, length, ref runs } = call.operation else { return None };
    let byte_count = runs.iter().map(|run| run.length).sum();
    let has_later_request = length > super::content::REQUEST_SIZE && byte_count > 0;
    let may_have_failed = (call.interface == Interface::Mapping || has_later_request)
        && byte_count < length
        && TimedCall::new(call, history, faults).is_data_hidden();
    may_have_failed.then(|| Call {
        operation: Operation::Read { offset, length: byte_count, runs: runs.clone() },
        ..*call
    })
}

fn is_short_read(call: &Call) -> bool {
    matches!(&call.operation, Operation::Read { length, runs, .. } if runs.iter().map(|run| run.length).sum::<u64>() < *length)
}

fn describe_call(call: &Call) -> String {
    let operation = match &call.operation {
        Operation::Read { offset, length, .. } => format!("Read {{ offset: {offset}, length: {length} }}"),
        operation => format!("{operation:?}"),
    };
    format!("{:?} {operation} of file {} on mount {}", call.interface, call.file, call.mount_index)
}

pub fn check_availability(history: &History, faults: &[Fault], violations: &mut Vec<Violation>) -> Stalls {
    let declarations = Declarations::new(history);
    let mut fault_stalls: BTreeMap<(Option<usize>, bool), f64> = BTreeMap::new();
    for call in history.list_calls() {
        let timed = TimedCall::new(call, history, faults);
        let (outage, duration) = (timed.find_outage(), timed.end - timed.start);
        let cause = outage.or_else(|| timed.find_fault(RECOVERY_WINDOW_SECONDS, |_| true));
        let (stall, limit) = match call.operation {
            Operation::WaitForLock => (timed.measure_lock_wait(), LOCK_WAIT_LIMIT_SECONDS),
            _ => timed.measure_stall(),
        };
        if call.operation != Operation::WaitForLock {
            let is_saturated = declarations
                .saturated_periods
                .iter()
                .any(|period| period.start < call.end && call.start < period.end);
            let slowest = fault_stalls.entry((cause.map(|(index, _)| index), is_saturated)).or_default();
            *slowest = slowest.max(stall);
        }
        let mut add_violation = |kind, problem: String| {
            let cause =
                cause.map_or("no fault".into(), |(_, fault)| format!("{} {}", fault.kind, fault.target));
            let description = format!("{} {problem} ({cause})", describe_call(call));
            violations.push(Violation { kind, time: call.start, description });
        };
        if stall > limit {
            add_violation(ViolationKind::Stall, format!("stalled for {stall:.2} s; the limit is {limit} s"));
        } else if timed.has_missed_timeout(&declarations) {
            add_violation(ViolationKind::Stall, format!("waited for {duration:.2} s on a soft mount"));
        }
        if let Some(errno) = call.errno.filter(|&errno| !timed.is_error_permitted(errno, &declarations)) {
            let error = io::Error::from_raw_os_error(errno);
            add_violation(ViolationKind::Error, format!("failed after {duration:.2} s: {error}"));
        }
    }
    let mut stalls = Stalls::default();
    for ((fault_index, is_saturated), stall) in fault_stalls {
        let kind = match fault_index.map(|index| &faults[index]) {
            Some(fault) if fault.is_outage || !fault.paused_mounts.is_empty() => {
                format!("{} (after its end)", fault.kind)
            }
            Some(fault) => fault.kind.clone(),
            None => "no fault".into(),
        };
        stalls.by_kind.entry(kind).or_default()[usize::from(is_saturated)].push(stall);
    }
    stalls.by_kind.values_mut().flatten().for_each(|values| values.sort_by(f64::total_cmp));
    stalls
}

impl fmt::Display for Stalls {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let title = "slowest call per fault, in seconds";
        writeln!(formatter, "{title:<44}     count  median maximum saturated  median maximum")?;
        for (kind, columns) in &self.by_kind {
            write!(formatter, "{kind:<44}")?;
            for values in columns {
                match values.last() {
                    Some(maximum) => write!(
                        formatter,
                        " {:>9} {:>7.2} {maximum:>7.2}",
                        values.len(),
                        values[values.len() / 2]
                    )?,
                    None => write!(formatter, " {:>9} {:>7} {:>7}", 0, "-", "-")?,
                }
            }
            writeln!(formatter)?;
        }
        Ok(())
    }
}
