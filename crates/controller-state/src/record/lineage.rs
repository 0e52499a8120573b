//! Which processes have used a target's disk, and what each copy of that disk can remember.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use stripefs_layout::Epoch;

/// The time in which one process used one copy of the disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiskRun {
    pub incarnation: u64,
    pub registration: Epoch,
    /// The highest counter that is known of this run. It is set when the next one begins.
    pub end_counter: u64,
    /// The copy remembers all epochs from this one on.
    pub rollback_epoch: Epoch,
    /// The earlier epochs that it remembers too. It was displaced by another copy in the others.
    pub retained_epochs: Vec<Range<Epoch>>,
}

/// Work that a registration leaves for the leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum TargetCheck {
    /// Objects that were being changed before `unproven_epoch` have not been compared with their other copies.
    Restart,
    /// Two copies of an object may share the server's new failure domain.
    FailureDomain,
    /// The disk may lack the last changes of a file that was sealed after its last heartbeat.
    Generations,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TargetLineage {
    /// The most recent ones, the current one last.
    pub runs: Vec<DiskRun>,
    /// The last registration at which nothing proved that the disk had kept the changes after its last heartbeat.
    pub unproven_epoch: Epoch,
    pub pending_checks: Vec<TargetCheck>,
}

impl TargetLineage {
    pub fn is_epoch_retained(&self, epoch: Epoch) -> bool {
        self.runs.last().is_some_and(|run| run.retained_epochs.iter().any(|epochs| epochs.contains(&epoch)))
    }

    pub fn needs_check(&self, check: TargetCheck) -> bool {
        self.pending_checks.contains(&check)
    }

    pub fn add_check(&mut self, check: TargetCheck) {
        if !self.needs_check(check) {
            self.pending_checks.push(check);
        }
    }
}
