//! The checkers. Each returns the first guarantee that it finds violated.

mod convergence;
mod fragments;
mod inventory;
mod linearizability;
mod release;
mod size;
mod status;
#[cfg(test)]
mod tests;
mod times;

pub(crate) use convergence::check_convergence;
pub(crate) use fragments::monitor_fragments;
pub(crate) use release::check_damaged_release;
pub(crate) use status::check_outage_status;
pub(crate) use times::{apply_access_time_reset, check_file_times};

use stripefs_layout::FileId;

use crate::Violation;
use crate::history::Event;

/// Checks the history of one file.
pub(crate) fn check_history(file: FileId, events: &[Event]) -> Result<(), Violation> {
    size::check_sizes(events).map_err(|reason| Violation::WrongSize(format!("file {file}: {reason}")))?;
    linearizability::check_units(events)
        .map_err(|reason| Violation::NotLinearizable(format!("file {file}: {reason}")))
}
