//! The commands of archive jobs and restores. Each checks its own conditions instead of the record's revision.

use serde::{Deserialize, Serialize};
use stripefs_consensus::Transaction;
use stripefs_layout::{ArchiveCopyId, FileId, MigrationId, ObjectId, Sequence, Timestamp};
use stripefs_protocol::archive::{ArchiveCopy, ChunkRun, FileDescription};
use stripefs_protocol::metadata::{ArchiveAction, MetadataError, MigrationPhase, StartArchiveAction};

use crate::UpdateError;
use crate::error::check_condition;
use crate::migration::backing::freeze_objects;
use crate::migration::queue::queue_intent;
use crate::migration::{end_migration, update_report};
use crate::record::archive::{ArchiveCounters, ArchiveJob, StoredCopy, Upload};
use crate::record::tables::{ARCHIVE_COUNTERS, TIER, UPLOADED_CHUNKS};
use crate::record::{BackingRecord, FileUpdate, MigrationIntent, MigrationKind, SealState, SourceRecord};

/// Applies only while `migration` is first in the file's queue.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AdvanceJob {
    pub file: FileId,
    pub migration: MigrationId,
    pub now: Timestamp,
    pub change: JobChange,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum JobChange {
    /// Seals the file even if it is open for writing. The next write unseals it.
    Seal,
    BeginUpload {
        chunk_size: u32,
    },
    /// `chunks` are the verified ones in `first_index..next_index`.
    RecordChunks {
        copy: ArchiveCopyId,
        first_index: u64,
        next_index: u64,
        chunks: Vec<ChunkRun>,
        data_bytes: u64,
    },
    /// The manifest is verified too.
    FinishUpload(ArchiveCopyId),
    /// Format version 3 has this in place of `InvalidateCopy`.
    DiscardCopy(ArchiveCopyId),
    Release(ArchiveCopyId),
    End(MigrationPhase),
    /// The progress of reading a stored copy. Only the migration's report shows it.
    RecordVerification {
        verified_bytes: u64,
    },
    /// The copy has failed its verification. It stays, because its intact chunks may be all that is left of the file.
    InvalidateCopy(ArchiveCopyId),
    /// Like `Release`, but drops these objects at once, because no disk is left to commit their freeze.
    ReleaseLostObjects(ArchiveCopyId, Vec<ObjectId>),
    /// Like `ReleaseLostObjects`, but also aborts the fill of a restripe, which lost bytes keep from ending.
    ReleaseDuringRestripe(ArchiveCopyId, Vec<ObjectId>),
}

fn get_upload<'a>(update: &'a mut FileUpdate, copy: ArchiveCopyId) -> Result<&'a mut Upload, UpdateError> {
    let upload = update.record.archive.upload.as_mut().filter(|upload| upload.copy.id == copy);
    upload.ok_or_else(|| UpdateError::from_conflict("the file has changed during its upload"))
}

pub fn advance_job(transaction: &mut dyn Transaction, command: AdvanceJob) -> Result<(), UpdateError> {
    let AdvanceJob { file, migration, now, change } = command;
    let mut update = FileUpdate::load(transaction, file)?;
    check_condition(update.record.queued_migrations.first() == Some(&migration), "the job has ended")?;
    update.record.revision +=
        u64::from(!matches!(change, JobChange::RecordChunks { .. } | JobChange::RecordVerification { .. }));
    match change {
        JobChange::Seal if update.record.seal_state == SealState::Unsealed => {
            update.record.seal_state = SealState::Sealing;
            update.record.start_barrier(None, false);
        }
        JobChange::Seal => {}
        JobChange::BeginUpload { chunk_size } => begin_upload(&mut update, migration, chunk_size)?,
        JobChange::RecordChunks { copy, first_index, next_index, chunks, data_bytes } => {
            let previous_index =
                std::mem::replace(&mut get_upload(&mut update, copy)?.next_index, next_index);
            check_condition(previous_index == first_index, "the upload has advanced")?;
            UPLOADED_CHUNKS.put_row(update.transaction, &(copy, first_index), &chunks);
            update_report(&mut update, migration, |report| report.moved_bytes += data_bytes)?;
        }
        JobChange::FinishUpload(copy) => {
            let copy = get_upload(&mut update, copy)?.copy;
            update.record.archive.stored = Some(StoredCopy { copy, is_dirty: false });
            end_migration(&mut update, migration, MigrationPhase::Finished, now)?;
        }
        JobChange::DiscardCopy(copy) => {
            _ = update.record.archive.stored.take_if(|stored| stored.copy.id == copy)
        }
        JobChange::Release(copy) => release_file(&mut update, migration, copy, now)?,
        JobChange::ReleaseLostObjects(copy, objects) => {
            update.record.objects.retain(|object| !objects.contains(&object.id));
            release_file(&mut update, migration, copy, now)?
        }
        JobChange::ReleaseDuringRestripe(copy, objects) => {
            if let Some(id) = update.record.get_fill().map(|fill| fill.id) {
                let reason = "the file was released".into();
                end_migration(&mut update, id, MigrationPhase::Aborted { reason }, now)?;
                update.record.backing = None;
            }
            update.record.objects.retain(|object| !objects.contains(&object.id));
            // All objects are frozen again, in one generation.
            update.record.objects.iter_mut().for_each(|object| object.freeze = None);
            release_file(&mut update, migration, copy, now)?
        }
        JobChange::InvalidateCopy(copy) => update
            .record
            .archive
            .stored
            .iter_mut()
            .for_each(|stored| stored.is_dirty |= stored.copy.id == copy),
        JobChange::End(phase) => {
            if phase == MigrationPhase::Finished {
                // The job had nothing to move, and has at most verified a copy.
                update_report(&mut update, migration, |report| report.moved_bytes = 0)?;
            }
            end_migration(&mut update, migration, phase, now)?
        }
        JobChange::RecordVerification { verified_bytes } => {
            update_report(&mut update, migration, |report| {
                (report.phase, report.moved_bytes) = (MigrationPhase::Copying, verified_bytes)
            })?;
        }
    }
    update.store_record()
}

fn begin_upload(update: &mut FileUpdate, migration: MigrationId, chunk_size: u32) -> Result<(), UpdateError> {
    let record = &mut update.record;
    check_condition(record.seal_state == SealState::Sealed, "the file is not sealed")?;
    check_condition(record.archive.upload.is_none(), "the upload has begun")?;
    let mut counters = ArchiveCounters::load(update.transaction)?;
    counters.last_copy = counters.last_copy.get_next();
    ARCHIVE_COUNTERS.put_row(update.transaction, &(), &counters);
    let copy = ArchiveCopy { id: counters.last_copy, size: record.size, chunk_size };
    record.archive.upload = Some(Upload { migration, copy, next_index: 0 });
    update_report(update, migration, |report| {
        (report.phase, report.moved_bytes) = (MigrationPhase::Copying, 0)
    })?;
    Ok(())
}

/// A write needs an unseal first, which makes the copy dirty. So either this is refused, or the write finds a
/// released file.
fn release_file(
    update: &mut FileUpdate,
    migration: MigrationId,
    copy: ArchiveCopyId,
    now: Timestamp,
) -> Result<(), UpdateError> {
    let is_clean = update.record.get_clean_copy().is_some_and(|clean| clean.id == copy);
    check_condition(is_clean, "the copy does not match the file")?;
    check_condition(update.record.migration.is_none(), "the file is being drained")?;
    if let Some(restore) = update.record.get_restore() {
        let reason = "the file was released again".into();
        end_migration(update, restore.id, MigrationPhase::Aborted { reason }, now)?;
        update.record.backing = None;
    }
    crate::migration::recode::abort_recode(update, "the file was released", now)?;
    // Nothing reads these objects again. They remain only to refuse older generations.
    let sequences: Vec<_> =
        update.record.objects.iter().map(|object| (object.id, Sequence::default())).collect();
    let old_generation = update.record.generation;
    freeze_objects(update, &sequences)?;
    let record = &mut update.record;
    let (source, length, stored_bytes) = (SourceRecord::Archive(copy), record.size, record.stored_bytes);
    record.backing = Some(BackingRecord { source, length, stored_bytes, migration: None });
    let new_generation = Some(record.generation);
    update_report(update, migration, |report| {
        (report.old_generation, report.new_generation, report.moved_bytes) =
            (old_generation, new_generation, stored_bytes);
    })?;
    Ok(end_migration(update, migration, MigrationPhase::Finished, now)?)
}

/// Has no effect once the restore has ended.
pub fn resume_restore(
    transaction: &mut dyn Transaction,
    file: FileId,
    migration: MigrationId,
    limit: Option<u64>,
) -> Result<(), UpdateError> {
    let mut update = FileUpdate::load(transaction, file)?;
    let fill = update.record.backing.as_mut().and_then(|backing| backing.migration.as_mut());
    if let Some(restore) = fill.filter(|fill| fill.id == migration) {
        restore.intent.bandwidth_limit = limit;
        update.record.archive.restore_error = None;
        update.record.revision += 1;
    }
    update.store_record()
}

/// Queues a job behind the file's earlier migrations. The caller makes a retried request take effect once.
pub fn start_archive_action(
    transaction: &mut dyn Transaction,
    request: &StartArchiveAction,
    description: FileDescription,
) -> Result<MigrationId, UpdateError> {
    if TIER.get_row(transaction, &())?.is_none() {
        let reason = "the cluster has no archive tier; `stripefs tier configure` sets one";
        return Err(MetadataError::InvalidRequest(reason.into()).into());
    }
    let job = match request.action {
        ArchiveAction::Archive => ArchiveJob::Archive(Box::new(description)),
        ArchiveAction::Release => ArchiveJob::Release,
    };
    let intent = MigrationIntent::new(MigrationKind::Job(job), request.bandwidth_limit);
    queue_intent(transaction, request.file, intent)
}
