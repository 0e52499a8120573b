//! Has a primary verify its object's codewords, and starts the repair of their defects.

use std::collections::BTreeSet;
use std::sync::Arc;

use stripefs_controller_state::command::Command;
use stripefs_controller_state::command::file::{FileChange, UpdateFile};
use stripefs_controller_state::migration::MigrationChange;
use stripefs_controller_state::record::{FileRecord, ObjectRecord, RepackCause, SyncReason};
use stripefs_layout::{Epoch, FileId, ObjectId, ShardId};
use stripefs_protocol::metadata::{MetadataError, Problem, ProblemReport, ReportProblems};
use stripefs_protocol::object::{ObjectIdentity, ReplicaLocation};
use stripefs_protocol::verification::{
    CodewordCheck, CodewordDefect, ListReplicaSlices, ListSharedSlices, SharedSlicePage, VerifyCodewords,
    VerifyReferences,
};
use stripefs_rpc::Lane;

use crate::Controller;
use crate::routes::describe_groups;

/// A check whose layout has changed meanwhile is repeated.
const MAX_ATTEMPT_COUNT: usize = 4;

/// Returns the object, unless it is gone or only waits to be freed.
fn find_live_object(record: &FileRecord, object: ObjectId) -> Option<&ObjectRecord> {
    record.find_object(object).filter(|object| is_object_live(record, object))
}

fn is_object_live(record: &FileRecord, object: &ObjectRecord) -> bool {
    object.freeze.is_none() || record.are_frozen_objects_read()
}

fn create_error(file: FileId, object: ObjectId, reason: &str) -> MetadataError {
    MetadataError::Unavailable(format!("object {object} of file {file}: {reason}"))
}

impl Controller {
    pub async fn verify_codewords(
        self: &Arc<Self>,
        request: VerifyCodewords,
    ) -> Result<Option<CodewordCheck>, MetadataError> {
        let Some((record, check)) = self.check_codewords(&request).await? else { return Ok(None) };
        self.repair_codewords(request.file, &record, &check).await?;
        Ok(Some(check))
    }

    /// `shard` is that of a scrub.
    pub async fn list_shared_slices(
        &self,
        ListSharedSlices { file, object: first, offset }: ListSharedSlices,
        shard: Option<ShardId>,
    ) -> Result<Option<SharedSlicePage>, MetadataError> {
        let Some(record) = self.read_state(|view, _| self.read_record(view, file))? else { return Ok(None) };
        let first_shard = record.list_live_shards().next().map(|(_, shard)| shard.id);
        if first_shard.is_none() || shard.is_some_and(|shard| Some(shard) != first_shard) {
            return Ok(None);
        }
        let objects =
            record.objects.iter().filter(|object| object.id >= first && is_object_live(&record, object));
        let Some(object) = objects.min_by_key(|object| object.id) else { return Ok(None) };
        let (id, offset) = (object.id, if object.id == first { offset } else { 0 });
        let Some(primary) = self.locate_references(file, object)? else {
            return Ok(Some(SharedSlicePage { object: id, ..SharedSlicePage::default() }));
        };
        let call = ListReplicaSlices { primary, object: id, offset };
        let page = self.call_storage(primary.address, Lane::Background, call).await;
        page.map(Some).map_err(|error| create_error(file, id, &error.to_string()))
    }

    /// Returns the primary, or `None` if `object` has no references yet.
    fn locate_references(
        &self,
        file: FileId,
        object: &ObjectRecord,
    ) -> Result<Option<ReplicaLocation>, MetadataError> {
        let primary = object.get_primary();
        if !primary.is_complete {
            return Err(create_error(file, object.id, "its primary is incomplete"));
        }
        // A complete primary that may not exist yet belongs to a new, empty object.
        Ok((!primary.is_new).then(|| self.cluster.read().get_location(primary)))
    }

    /// Returns the result with the record for which it holds, or `None` if the object is gone.
    pub(super) async fn check_codewords(
        &self,
        request: &VerifyCodewords,
    ) -> Result<Option<(FileRecord, CodewordCheck)>, MetadataError> {
        let &VerifyCodewords { file, object: id, offset, depth } = request;
        let load_record = || self.read_state(|view, _| self.read_record(view, file));
        for _ in 0..MAX_ATTEMPT_COUNT {
            let Some(record) = load_record()? else { return Ok(None) };
            let Some(object) = record.find_object(id) else { return Ok(None) };
            if record.striping.groups.is_empty() || find_live_object(&record, id).is_none() {
                return Ok(Some((record, CodewordCheck::default())));
            }
            let Some(primary) = self.locate_references(file, object)? else {
                return Ok(Some((record, CodewordCheck::default())));
            };
            let groups = describe_groups(&self.cluster.read(), &record);
            let call = VerifyReferences { primary, object: id, groups, offset, depth };
            let result = self.call_storage(call.primary.address, Lane::Control, call).await;
            // Under outdated routes, or on a deposed primary, fragments seem to be missing.
            if !result.as_ref().is_ok_and(|check| check.defects.is_empty()) {
                self.confirm_leadership().await?;
                // The repair of what this check has found raises the generation too, but changes no route.
                let get_version = |record: &FileRecord| {
                    let locations =
                        Vec::from_iter(record.list_shards().flat_map(|(_, shard)| shard.list_locations()));
                    Some((record.barrier_generation, locations, find_live_object(record, id)?.get_epoch()))
                };
                if load_record()?.as_ref().and_then(get_version) != get_version(&record) {
                    continue;
                }
            }
            return Ok(Some((record, result.map_err(|error| create_error(file, id, &error.to_string()))?)));
        }
        Err(create_error(file, id, "its layout has changed during every attempt"))
    }

    pub(super) async fn repair_codewords(
        self: &Arc<Self>,
        file: FileId,
        record: &FileRecord,
        check: &CodewordCheck,
    ) -> Result<(), MetadataError> {
        let defects: BTreeSet<_> = check.defects.iter().map(|(_, defect)| *defect).collect();
        if defects.contains(&CodewordDefect::WrongParity) {
            // The reference has the checksum of the wrong parity, so the data needs a new codeword.
            let changes = vec![FileChange::Migration(MigrationChange::QueueRepack(RepackCause::Repair))];
            let update = UpdateFile {
                file,
                revision: self.load_file(file)?.revision,
                now: self.runtime.get_wall_time(),
                changes,
            };
            if let Err(error) = self.propose_command(&Command::UpdateFile(update)).await {
                tracing::debug!(%file, %error, "cannot queue the repack of a file with wrong parity");
            }
        }
        let problems = defects.into_iter().filter_map(|defect| match defect {
            // A report would restart a sync that is already fetching fragments.
            CodewordDefect::MissingFragment(shard) => (record.find_shard(shard)?.1.sync
                < Some(SyncReason::Move))
            .then_some(Problem::ShardIncomplete(shard)),
            _ => None,
        });
        let identity = ObjectIdentity { file, ..ObjectIdentity::default() };
        let reports = problems.map(|problem| ProblemReport { identity, epoch: Epoch::default(), problem });
        self.report_problems(ReportProblems { padding: Vec::new(), reports: reports.collect() })
    }
}
