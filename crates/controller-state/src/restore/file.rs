//! Decides what has become of one file since the backup, and rebuilds its record.

use stripefs_consensus::{StoreError, Transaction};
use stripefs_layout::{FileId, Timestamp};

use super::membership::DiskLoss;
use super::objects::{FoundObject, add_objects, add_shards, find_objects};
use super::{FileEvidence, FoundCopy, RestoredDisks};
use crate::UpdateError;
use crate::command::retirement::forget_replicas;
use crate::migration::abort::abort_all_migrations;
use crate::migration::backing::register_fill;
use crate::migration::queue::enqueue_migration;
use crate::record::archive::StoredCopy;
use crate::record::{
    BackingRecord, ComponentObjects, FileOwner, FileRecord, FileUpdate, LayoutSummary, SealState,
    SourceRecord,
};

/// Exceeds the generations that shards and clients may have seen beyond that of the newest label.
const SKIPPED_GENERATION_COUNT: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileOutcome {
    Unchanged,
    /// It has changed or moved since the backup.
    Rebuilt,
    /// Neither a target nor the tier has its data, and no disk is missing that could.
    Deleted,
    /// It is readable, but there may have been later writes.
    Outdated,
    /// Some of its data is gone.
    Damaged,
}

fn matches_targets(record: &FileRecord, evidence: &FileEvidence) -> bool {
    let replicas = record.objects.iter().flat_map(|object| &object.replicas).map(|replica| replica.id);
    let mut replicas = replicas.chain(record.list_shards().map(|(_, shard)| shard.location.replica));
    !record.has_outstanding_work()
        && replicas.clone().count() == evidence.replicas.len()
        && replicas.all(|replica| evidence.has_replica(replica))
}

/// Returns the newest copy. One that `record` does not know is dirty, because nothing proves that its upload succeeded.
fn find_stored_copy(record: &FileRecord, evidence: &FileEvidence) -> Option<StoredCopy> {
    evidence.copies.iter().rev().find_map(|FoundCopy { id, manifest, .. }| {
        let known = record.archive.stored.filter(|stored| stored.copy.id == *id);
        known.or(manifest.as_ref().map(|&(copy, _)| StoredCopy { copy, is_dirty: true }))
    })
}

/// Returns whether the newest copy has every write that `record` and `objects` know of.
fn is_copy_current(record: &FileRecord, objects: &[FoundObject], evidence: &FileEvidence) -> bool {
    let Some(FoundCopy { id, manifest, .. }) = evidence.copies.last() else { return false };
    if Some(*id) <= record.archive.stored.map(|stored| stored.copy.id).max(record.get_backing_copy()) {
        return record.get_clean_copy().is_some_and(|copy| copy.id == *id);
    }
    let write_time = objects.iter().filter_map(|object| object.get_newest_history()?.modification_time).max();
    manifest.as_ref().is_some_and(|(_, description)| write_time <= Some(description.modification_time))
}

/// Makes `record`, which has no objects, that of a file that was released to `stored`.
fn release_record(record: &mut FileRecord, StoredCopy { copy, .. }: StoredCopy, evidence: &FileEvidence) {
    if let Some(FoundCopy { manifest: Some((_, description)), data_bytes, .. }) = evidence.copies.last()
        && record.get_clean_copy() != Some(copy)
    {
        (record.modification_time, record.stored_bytes) = (description.modification_time, *data_bytes);
        record.change_time = record.change_time.max(description.archive_time);
    }
    let (source, length, stored_bytes) = (SourceRecord::Archive(copy.id), copy.size, record.stored_bytes);
    record.backing = Some(BackingRecord { source, length, stored_bytes, migration: None });
    (record.size, record.archive.stored) = (copy.size, Some(StoredCopy { copy, is_dirty: false }));
    record.freeze_groups();
}

/// Drops the frozen objects that nothing reads. A source is freed before the labels show the end of its fill, so
/// this ends a fill that is finished and whose source is partly gone.
fn drop_unused_source(
    record: &mut FileRecord,
    objects: &mut Vec<FoundObject>,
    evidence: &FileEvidence,
    loss: &DiskLoss,
) {
    let swap_generation = record.get_fill().and_then(|fill| fill.swap_generation);
    let is_filled = objects.iter().filter(|object| !object.is_frozen()).all(|object| {
        object
            .get_newest_history()
            .is_some_and(|newest| Some(newest.generation) >= swap_generation && !newest.needs_backing)
    });
    let is_freed = |object: &FoundObject| object.is_missing(loss) || object.may_be_outdated(evidence, loss);
    let is_source_gone = objects.iter().any(|object| object.is_frozen() && is_freed(object))
        || record.get_backing_copy().is_some_and(|copy| !evidence.has_copy(copy));
    if swap_generation.is_some() && is_filled && is_source_gone {
        record.backing = None;
    }
    objects.retain(|object| !object.is_frozen() || record.are_frozen_objects_read());
}

/// Returns whether a target has an object that was allocated after one of `components`, but is not among them.
/// The label is then that of an earlier restore, which lacked that target.
fn has_later_object(components: &[ComponentObjects], evidence: &FileEvidence) -> bool {
    let current = components.iter().filter(|component| component.freeze_generation.is_none());
    let ranges = current.map(|component| {
        component.first_object.0..component.first_object.0.saturating_add(component.object_count.into())
    });
    evidence.list_object_replicas().any(|(_, _, found)| {
        ranges.clone().any(|ids| ids.start < found.object.0)
            && !ranges.clone().any(|ids| ids.contains(&found.object.0))
    })
}

/// Gives the record's fill a migration of this state.
fn resume_fill(update: &mut FileUpdate) -> Result<(), UpdateError> {
    let Some(fill) = update.record.backing.as_mut().and_then(|backing| backing.migration.take()) else {
        return Ok(());
    };
    let id = enqueue_migration(update, fill.intent);
    register_fill(update, id, fill.swap_generation.unwrap_or_default())
}

/// Replaces the record of `update` by that of `summary`, with the replicas and copies in `evidence`.
fn rebuild_record(
    update: &mut FileUpdate,
    summary: LayoutSummary,
    evidence: &FileEvidence,
    disks: &RestoredDisks,
) -> Result<FileOutcome, StoreError> {
    update.record = summary.record;
    let record = &mut update.record;
    record.generation.0 = record.generation.0.saturating_add(SKIPPED_GENERATION_COUNT);
    // The seal gets the size and the modification time from the objects.
    record.seal_state = SealState::Sealing;
    record.start_barrier(None, false);
    let mut striping = record.get_striping().into_owned();
    striping.placement.servers.retain(|server| server.0 < disks.server_count);
    striping.placement.first_server.take_if(|server| server.0 >= disks.server_count);
    record.set_striping(striping);

    let loss = &disks.assess_loss(record);
    let mut objects = find_objects(&summary.components, evidence);
    drop_unused_source(record, &mut objects, evidence, loss);
    let has_replicas = objects.iter().any(|object| !object.replicas.is_empty());
    let lacks_objects = objects.iter().any(|object| object.is_missing(loss) || object.lacks_versions());
    let may_be_outdated = has_later_object(&summary.components, evidence)
        || objects.iter().any(|object| object.may_be_outdated(evidence, loss));
    // A server that was down keeps its replicas after a release.
    let are_objects_freed = !has_replicas || (!loss.can_hide_objects && (lacks_objects || may_be_outdated));
    let (stored, is_current) =
        (find_stored_copy(record, evidence), is_copy_current(record, &objects, evidence));
    let are_all_objects_gone = !has_replicas && !objects.is_empty();
    if let Some(stored) = stored.filter(|_| (are_objects_freed && is_current) || are_all_objects_gone)
        && !(record.is_released() && record.get_backing_copy() == Some(stored.copy.id))
    {
        release_record(record, stored, evidence);
        return Ok(if is_current && !loss.can_hide_objects {
            FileOutcome::Rebuilt
        } else {
            FileOutcome::Outdated
        });
    }
    record.archive.stored = stored;
    let lacks_backing = record.get_backing_copy().is_some_and(|copy| !evidence.has_copy(copy));
    if (are_all_objects_gone && !loss.can_hide_objects) || (record.is_released() && lacks_backing) {
        (record.backing, record.striping.groups) = (None, Vec::new());
        return Ok(FileOutcome::Deleted);
    }
    add_objects(update, &objects, loss)?;
    // Without a second lost failure domain, absent shards are those that have not been created yet.
    let lacks_shards = add_shards(update, &summary.groups, evidence, loss) && loss.can_hide_objects;
    Ok(match (lacks_objects || lacks_shards || lacks_backing, may_be_outdated) {
        (true, _) => FileOutcome::Damaged,
        (false, true) => FileOutcome::Outdated,
        (false, false) => FileOutcome::Rebuilt,
    })
}

/// Retires no replica in `evidence`. The caller deletes a file whose outcome is [`FileOutcome::Deleted`].
pub fn restore_file(
    transaction: &mut dyn Transaction,
    file: FileId,
    evidence: &FileEvidence,
    disks: &RestoredDisks,
    now: Timestamp,
) -> Result<FileOutcome, UpdateError> {
    let mut update = FileUpdate::load(transaction, file)?;
    let get_version = |record: &FileRecord| (record.generation, record.revision);
    let backup = update.record.clone();
    let label =
        evidence.decode_newest_label()?.filter(|summary| get_version(&summary.record) > get_version(&backup));
    abort_all_migrations(&mut update, "the metadata was restored from a backup", now)?;
    let stored = find_stored_copy(&backup, evidence);
    let has_same_data = !backup.objects.is_empty()
        || (stored == backup.archive.stored
            && backup.get_backing_copy().is_none_or(|copy| evidence.has_copy(copy)));
    let outcome = if label.is_none() && has_same_data && matches_targets(&backup, evidence) {
        update.record.archive.stored = stored;
        FileOutcome::Unchanged
    } else {
        let summary = label.unwrap_or_else(|| LayoutSummary::new(&backup, FileOwner::default(), 0));
        rebuild_record(&mut update, summary, evidence, disks)?
    };
    if update.record != backup {
        resume_fill(&mut update)?;
        update.store_record()?;
        for (target, entry) in &evidence.replicas {
            forget_replicas(transaction, *target, &[entry.replica])?;
        }
    }
    Ok(outcome)
}
