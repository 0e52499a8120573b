//! Checks a stored file record before the leader plans with it. A panic there would abort each leader in turn.

use stripefs_consensus::{StoreError, View};
use stripefs_controller_state::record::FileRecord;
use stripefs_controller_state::record::tables::FILES;
use stripefs_layout::FileId;
use stripefs_planning::cluster::ClusterMap;

use crate::Controller;
use crate::conditions::Condition;

/// Only what planning takes for granted. A file with another violation of its invariants can still be used.
pub(crate) fn find_defect(cluster: &ClusterMap, record: &FileRecord) -> Option<String> {
    if let Some(object) = record.objects.iter().find(|object| object.list_members().next().is_none()) {
        return Some(format!("object {} has no primary", object.id));
    }
    let replicas = record.objects.iter().flat_map(|object| &object.replicas);
    let locations = record.list_shards().flat_map(|(_, shard)| shard.list_locations());
    let mut targets = replicas.map(|replica| replica.target).chain(locations.map(|location| location.target));
    let target = targets.find(|target| !cluster.targets.contains_key(target))?;
    Some(format!("target {target} does not exist"))
}

impl Controller {
    /// Call it within [`Self::read_state`], which makes the cluster map know all targets of the view.
    pub(crate) fn check_record(&self, file: FileId, record: &FileRecord) -> Result<(), StoreError> {
        let Some(defect) = find_defect(&self.cluster.read_recursive(), record) else { return Ok(()) };
        let (reason, now) =
            (format!("the record of file {file} is invalid: {defect}"), self.runtime.get_boot_time());
        if self.conditions.get_reason(&Condition::InvalidRecord, now).is_none() {
            tracing::error!(%file, defect, "a stored file record is invalid, so the file is neither served nor repaired");
            self.conditions.report_condition(Condition::InvalidRecord, reason.clone(), now);
        }
        Err(StoreError(reason))
    }

    pub(crate) fn read_record(
        &self,
        view: &dyn View,
        file: FileId,
    ) -> Result<Option<FileRecord>, StoreError> {
        let record = FILES.get_row(view, &file)?;
        record.iter().try_for_each(|record| self.check_record(file, record))?;
        Ok(record)
    }

    /// For a scan, which must reach the other files. `None` does not prove that `file` is deleted.
    pub(crate) fn find_usable_record(
        &self,
        view: &dyn View,
        file: FileId,
    ) -> Result<Option<FileRecord>, StoreError> {
        Ok(FILES.get_row(view, &file)?.filter(|record| self.check_record(file, record).is_ok()))
    }
}
