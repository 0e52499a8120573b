//! The service time: for how long leaders have served. It follows their boot clocks, so neither an outage nor a step of
//! the cluster clock changes an age that it measures.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stripefs_consensus::{StoreError, Transaction, View};
use stripefs_layout::{BootTime, Timestamp};

use super::clock::RECORD_INTERVAL;
use super::tables::{CLOCK_STEPS, SERVICE_CLOCK};

/// The rest of a longer gap between two commands is an outage.
const MAX_COMMAND_GAP: Duration = RECORD_INTERVAL.saturating_add(Duration::from_secs(5));
/// The cluster clock may depart this far from the service time before that is recorded as a step.
const STEP_TOLERANCE: Duration = Duration::from_secs(1);

/// The times of the last command. The row exists from the finalization of version 5 on.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ServiceClock {
    service_time: Duration,
    boot_time: BootTime,
    /// The cluster clock at the last step, plus the service time since.
    expected_time: Timestamp,
}

impl ServiceClock {
    fn extrapolate_time(self, boot_time: BootTime) -> Duration {
        self.service_time + (boot_time - self.boot_time).min(MAX_COMMAND_GAP)
    }
}

/// Returns the service time of the command that is being applied. Each command has a higher one than the last.
pub(crate) fn get_command_time(view: &dyn View) -> Result<Duration, StoreError> {
    Ok(SERVICE_CLOCK.get_row(view, &())?.unwrap_or_default().service_time)
}

/// Returns the service time at `boot_time` of the current leader.
pub(crate) fn get_service_time(view: &dyn View, boot_time: BootTime) -> Result<Duration, StoreError> {
    Ok(SERVICE_CLOCK.get_row(view, &())?.map_or(Duration::ZERO, |clock| clock.extrapolate_time(boot_time)))
}

/// Returns a second of the cluster clock. An event in an earlier one is over `age_seconds` of service time before `now`.
pub(crate) fn compute_cutoff(view: &dyn View, now: Timestamp, age_seconds: u32) -> Result<i64, StoreError> {
    let steps = CLOCK_STEPS.get_row(view, &())?.unwrap_or_default();
    Ok(steps.compute_cutoff(now.seconds, age_seconds.saturating_add(STEP_TOLERANCE.as_secs() as u32)))
}

/// Precedes each command, and records a step to its `time`. Boot times are comparable only within a term.
pub(super) fn advance_clock(
    transaction: &mut dyn Transaction,
    time: Timestamp,
    boot_time: BootTime,
    is_new_term: bool,
) -> Result<(), StoreError> {
    let last = match SERVICE_CLOCK.get_row(transaction, &())? {
        None => ServiceClock { service_time: Duration::ZERO, boot_time, expected_time: time },
        Some(last) if is_new_term => ServiceClock { boot_time, ..last },
        Some(last) => last,
    };
    let service_time = last.extrapolate_time(boot_time) + Duration::from_nanos(1);
    let mut expected_time = last.expected_time + (service_time - last.service_time);
    if (time - expected_time).max(expected_time - time) > STEP_TOLERANCE {
        let mut steps = CLOCK_STEPS.get_row(transaction, &())?.unwrap_or_default();
        // The rounding must not lengthen the duration since the previous step.
        steps.add_step(expected_time.seconds.saturating_sub(1), time.seconds);
        CLOCK_STEPS.put_row(transaction, &(), &steps);
        expected_time = time;
    }
    // Concurrent commands are applied slightly out of the order of their times.
    let boot_time = boot_time.max(last.boot_time);
    SERVICE_CLOCK.put_row(transaction, &(), &ServiceClock { service_time, boot_time, expected_time });
    Ok(())
}
