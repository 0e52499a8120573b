//! Checks that the cluster does not fall into a storm of failovers that no fault explains.

use super::{Violation, ViolationKind};
use crate::fault::Fault;
use crate::history::{Event, History, NANOSECONDS_PER_SECOND, Time};

/// A failed link can be blamed on either end, and a failed node can be replaced again as it returns.
const FAILOVER_COUNT_PER_FAULT: usize = 2;
/// How long after a fault's end the workload may observe its failovers.
const OBSERVATION_DELAY_SECONDS: f64 = 8.0;
/// A false suspicion may cost time. More than this many within the window are a storm.
const MAX_FALSE_FAILOVER_COUNT: usize = 5;
const STORM_WINDOW_SECONDS: f64 = 60.0;

/// Returns the number of false failovers.
pub fn check_failovers(history: &History, faults: &[Fault], violations: &mut Vec<Violation>) -> usize {
    let mut explained_counts = vec![0; faults.len()];
    let mut false_failovers: Vec<(Time, &str)> = Vec::new();
    for event in &history.events {
        let Event::Failover { time, node } = event else { continue };
        let unix_time = history.convert_to_unix_time(*time);
        let cause = faults.iter().zip(&mut explained_counts).find(|(fault, count)| {
            (fault.start..fault.end + OBSERVATION_DELAY_SECONDS).contains(&unix_time)
                && (fault.is_outage || **count < FAILOVER_COUNT_PER_FAULT)
        });
        match cause {
            Some((_, count)) => *count += 1,
            None => false_failovers.push((*time, node)),
        }
    }
    let storm = false_failovers.windows(MAX_FALSE_FAILOVER_COUNT + 1).find(|window| {
        (window[MAX_FALSE_FAILOVER_COUNT].0 - window[0].0) as f64 / NANOSECONDS_PER_SECOND
            < STORM_WINDOW_SECONDS
    });
    violations.extend(storm.map(|window| Violation {
        kind: ViolationKind::FailoverStorm,
        time: window[0].0,
        description: format!(
            "no fault explains the failovers of {:?} within {STORM_WINDOW_SECONDS} s",
            Vec::from_iter(window.iter().map(|(_, node)| node))
        ),
    }));
    false_failovers.len()
}
