//! The targets with a shard of a file that is being written.
//!
//! A coding group writes at the rate of its busiest shards. So two checkpoints that share a few targets slow each other's
//! whole groups, and new shards prefer the other targets.

use std::collections::{BTreeMap, BTreeSet};

use stripefs_layout::TargetId;

#[derive(Clone, Debug, Default)]
pub struct BusyTargets {
    file_counts: BTreeMap<TargetId, u32>,
    /// Increases whenever a target becomes busy, which outdates the plans that are not recorded yet.
    pub revision: u64,
}

impl BusyTargets {
    pub fn contains_target(&self, target: TargetId) -> bool {
        self.file_counts.get(&target).is_some_and(|&count| count > 0)
    }

    /// Replaces one file's targets.
    pub fn replace_targets(&mut self, previous: &BTreeSet<TargetId>, current: &BTreeSet<TargetId>) {
        for &target in current {
            let count = self.file_counts.entry(target).or_default();
            self.revision += u64::from(*count == 0);
            *count += 1;
        }
        previous
            .iter()
            .for_each(|&target| _ = self.file_counts.entry(target).and_modify(|count| *count -= 1));
    }
}
