//! The checkers. Each returns the first guarantee that it finds violated.

mod convergence;
mod fragments;
mod inventory;
mod linearizability;
mod lone_copy;
mod release;
mod size;
mod status;
#[cfg(test)]
mod tests;

pub(crate) use convergence::check_convergence;
pub(crate) use fragments::monitor_fragments;
pub(crate) use release::check_damaged_release;
pub(crate) use status::check_outage_status;

use std::ops::Range;

use stripefs_layout::FileId;

use crate::Violation;
use crate::history::Event;
use crate::platform::Time;

/// Checks the history of one file. In each of `lone_periods`, a lone copy served it until its disk was destroyed.
pub(crate) fn check_history(
    file: FileId,
    events: &[Event],
    lone_periods: &[Range<Time>],
) -> Result<(), Violation> {
    if let Some(loss_time) = lone_periods.iter().map(|period| period.end).min() {
        let (ended, later): (Vec<_>, Vec<_>) =
            lone_periods.iter().cloned().partition(|period| period.end == loss_time);
        let start = ended.iter().map(|period| period.start).fold(loss_time, Time::min);
        let before_loss = lone_copy::cut_history(events, loss_time);
        let surviving = lone_copy::omit_observations(events, start..loss_time);
        check_history(file, &before_loss, &[])?;
        check_history(file, &surviving, &later)?;
        return lone_copy::list_spanning_observations(events, loss_time).try_for_each(|observation| {
            let add_observation = |history: &[Event]| [history, std::slice::from_ref(observation)].concat();
            check_history(file, &add_observation(&before_loss), &[])
                .or_else(|_| check_history(file, &add_observation(&surviving), &later))
        });
    }
    size::check_sizes(events).map_err(|reason| Violation::WrongSize(format!("file {file}: {reason}")))?;
    linearizability::check_units(events)
        .map_err(|reason| Violation::NotLinearizable(format!("file {file}: {reason}")))
}
