//! Keeps a file's part of the cluster's busy targets current.

use std::collections::BTreeSet;

use stripefs_controller_state::command::file::FileChange;
use stripefs_controller_state::command::shard::{GroupPlan, ShardChange};
use stripefs_controller_state::record::FileRecord;
use stripefs_layout::{FileId, TargetId};

use super::task::ReconcilerTask;
use crate::Controller;

fn list_planned_targets(changes: &[FileChange]) -> BTreeSet<TargetId> {
    let groups = changes.iter().flat_map(|change| match change {
        FileChange::Shards(
            ShardChange::Allocate(GroupPlan { groups, .. }) | ShardChange::AddGroups(groups),
        ) => groups.as_slice(),
        _ => &[],
    });
    groups.flatten().copied().collect()
}

impl Controller {
    pub(crate) fn list_busy_files(&self, target: TargetId) -> Vec<FileId> {
        let files = self.file_busy_targets.lock();
        files.iter().filter(|(_, targets)| targets.contains(&target)).map(|(&file, _)| file).collect()
    }

    /// Changes nothing and returns false if the busy targets no longer have `expected_revision`.
    pub(crate) fn replace_busy_targets(
        &self,
        file: FileId,
        targets: BTreeSet<TargetId>,
        expected_revision: Option<u64>,
    ) -> bool {
        if self.file_busy_targets.lock().get(&file).unwrap_or(&BTreeSet::new()) == &targets {
            return true;
        }
        let (mut cluster, mut files) = (self.cluster.write(), self.file_busy_targets.lock());
        if expected_revision.is_some_and(|revision| revision != cluster.busy_targets.revision) {
            return false;
        }
        cluster.busy_targets.replace_targets(&files.remove(&file).unwrap_or_default(), &targets);
        if !targets.is_empty() {
            files.insert(file, targets);
        }
        true
    }
}

impl ReconcilerTask {
    /// Leaves `changes` with new groups to another step if another file has placed groups since
    /// `planned_revision`. The caller must not hold the lock of the cluster map.
    pub(super) fn update_busy_targets(
        &self,
        record: &FileRecord,
        has_writers: bool,
        planned_revision: u64,
        changes: &mut Vec<FileChange>,
    ) {
        // The record lacks the groups of the proposal in flight.
        if self.reconciler.is_proposing {
            return;
        }
        let mut targets = list_planned_targets(changes);
        let expected_revision = (!targets.is_empty()).then_some(planned_revision);
        if has_writers {
            let shards = record.list_groups(false).flat_map(|group| &group.shards);
            targets.extend(shards.map(|shard| shard.location.target));
        }
        if !self.controller.replace_busy_targets(self.reconciler.file, targets, expected_revision) {
            changes.clear();
            self.mailbox.wake_signal.notify_one();
        }
    }
}
