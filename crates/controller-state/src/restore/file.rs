//! Decides what has become of one file since the backup, and rebuilds its record.

use std::cmp::Ordering;

use stripefs_consensus::{StoreError, Transaction};
use stripefs_layout::{FileId, Generation, MAX_FILE_SIZE, Timestamp};

use super::branches::{find_missed_truncate, select_branch};
use super::copies::NewestCopy;
use super::loss::DiskLoss;
use super::objects::{FoundObject, add_objects, add_shards, find_objects, lacks_fragments};
use super::{FileEvidence, RestoredDisks};
use crate::UpdateError;
use crate::command::retirement::forget_replicas;
use crate::migration::abort::abort_all_migrations;
use crate::migration::backing::register_fill;
use crate::migration::queue::enqueue_migration;
use crate::record::tables::{MANIFEST_CHANGE_COUNT, PENDING_MANIFESTS, PROVEN_SIZES};
use crate::record::{
    ComponentObjects, FileOwner, FileRecord, FileUpdate, LayoutSummary, ObjectRecord, SealState,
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
    let ranges = current.map(ComponentObjects::get_ids);
    evidence.list_object_replicas().filter(|(_, _, found)| !found.label.content.is_empty()).any(
        |(_, _, found)| {
            ranges.clone().any(|ids| ids.start < found.object)
                && !ranges.clone().any(|ids| ids.contains(&found.object))
        },
    )
}

/// Takes the place of a seal, if the file lacks an object. That object may have extended the file, so the size includes
/// a byte of it: a sequential reader then gets an error instead of an early end of the file.
fn estimate_totals(update: &mut FileUpdate, objects: &[FoundObject], disks: &RestoredDisks) {
    let record = &mut update.record;
    let lost_stripes = Vec::from_iter(list_lost_objects(record, disks).map(|object| object.stripe));
    if lost_stripes.is_empty() {
        return;
    }
    let current = objects.iter().filter(|object| !object.is_frozen());
    for found in current.filter_map(FoundObject::get_newest_history) {
        if record.pending_changes.iter().all(|change| change.generation <= found.generation) {
            record.size = record.size.max(found.size);
            record.modification_time =
                record.modification_time.max(found.modification_time.unwrap_or(record.modification_time));
        }
    }
    let lost_ends =
        lost_stripes.iter().filter_map(|stripe| Some(stripe.find_owned_range(0..MAX_FILE_SIZE)?.start + 1));
    if let Some(estimated_size) = lost_ends.min().filter(|end| *end > record.size) {
        PROVEN_SIZES.put_row(update.transaction, &update.file, &(record.size, estimated_size));
        record.size = estimated_size;
    }
}

fn list_lost_objects<'a>(
    record: &'a FileRecord,
    disks: &RestoredDisks,
) -> impl Iterator<Item = &'a ObjectRecord> {
    record.list_current_objects().filter(|object| object.get_primary().target == disks.placeholder_target)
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
    let backup = std::mem::replace(&mut update.record, summary.record);
    let record = &mut update.record;
    let mut loss = disks.assess_loss(record, &backup);
    let mut objects = find_objects(&summary.components, evidence);
    drop_unused_source(record, &mut objects, evidence, &loss);
    let has_replicas = objects.iter().any(|object| !object.replicas.is_empty());
    // Without the tier, nothing distinguishes a release from a deletion.
    let can_hide_copy = disks.can_hide_copy(record, evidence);
    loss.can_hide_objects |= can_hide_copy && !has_replicas;
    let loss = &loss;
    let lacks_objects = objects.iter().any(|object| object.is_missing(loss) || object.lacks_versions());
    let lacks_member = |object: &&FoundObject| object.list_absent_members(evidence).next().is_some();
    // A lost disk explains an absent member, but so does a release while the found member's server was down.
    let is_behind =
        |generation| objects.iter().filter(lacks_member).any(|object| object.is_older_than(generation));
    let is_unconfirmed = |object: &FoundObject| {
        object.is_older_than(record.confirmed_generation) && !object.is_omitted_by_branch(record)
    };
    let may_be_outdated = has_later_object(&summary.components, evidence)
        || objects.iter().filter(lacks_member).any(is_unconfirmed)
        || objects.iter().any(|object| object.may_be_outdated(evidence, loss));
    let are_objects_freed = !has_replicas || (!loss.can_hide_objects && (lacks_objects || may_be_outdated));
    let are_all_objects_gone = !has_replicas && !objects.is_empty();
    let lacks_fragments = lacks_fragments(&objects, evidence);
    let copy = NewestCopy::find_copy(record, evidence);
    if let Some(copy) = &copy {
        let is_backing = record.is_released() && record.get_backing_copy() == Some(copy.stored.copy.id);
        // Times order nothing, but the same one to the nanosecond identifies the version that was archived.
        let write_times = objects.iter().filter_map(|object| object.get_newest_history()?.modification_time);
        let modification_time = write_times.max().or(Some(record.modification_time));
        let (replaces_record, is_current) = match copy.order {
            Some(Ordering::Greater) => (true, true),
            _ if is_backing => (false, true),
            Some(Ordering::Equal) => {
                (are_objects_freed || lacks_fragments || is_behind(record.generation), true)
            }
            None if copy.get_modification_time() == modification_time => {
                (are_objects_freed || lacks_fragments, true)
            }
            Some(Ordering::Less) => (are_all_objects_gone, false),
            None => {
                (are_objects_freed || objects.iter().any(|object| lacks_member(&object)), are_objects_freed)
            }
        };
        if replaces_record {
            copy.release_record(record);
            let is_proven = is_current && (is_backing || !loss.can_hide_objects);
            return Ok(if is_proven { FileOutcome::Rebuilt } else { FileOutcome::Outdated });
        }
    }
    if !can_hide_copy || record.get_backing_copy().is_none() {
        record.archive.stored = copy.map(|copy| copy.stored);
    }
    let lacks_backing = record.get_backing_copy().is_some_and(|copy| !evidence.has_copy(copy));
    let is_copy_deleted = record.is_released() && lacks_backing && !can_hide_copy;
    if (are_all_objects_gone && !loss.can_hide_objects) || is_copy_deleted {
        (record.backing, record.striping.groups) = (None, Vec::new());
        return Ok(FileOutcome::Deleted);
    }
    add_objects(update, &objects, loss)?;
    if update.record.seal_state != SealState::Sealed || !has_replicas {
        estimate_totals(update, &objects, disks);
    }
    let lacks_shards = add_shards(update, &summary.groups, &backup, evidence, loss) || lacks_fragments;
    Ok(match (lacks_objects || lacks_shards || lacks_backing, may_be_outdated) {
        (true, _) => FileOutcome::Damaged,
        (false, true) => FileOutcome::Outdated,
        (false, false) => FileOutcome::Rebuilt,
    })
}

/// Returns a generation above `last_found`, and above those of earlier restores whose labels are unreadable.
fn choose_generation(
    backup: Generation,
    last_found: Generation,
    earlier_restore_count: u64,
    starts_branch: bool,
) -> Generation {
    let step = if starts_branch { Generation::BRANCH_LENGTH } else { SKIPPED_GENERATION_COUNT };
    let last =
        Generation(backup.0.saturating_add(earlier_restore_count.saturating_mul(step))).max(last_found);
    if starts_branch { last.get_next_branch_start() } else { Generation(last.0.saturating_add(step)) }
}

/// Continues a rebuilt `record` above `generation`.
fn restart_record(record: &mut FileRecord, generation: Generation, disks: &RestoredDisks) {
    // The seal gets the size and the modification time from the objects.
    (record.generation, record.seal_state) = (generation, SealState::Sealing);
    record.start_barrier(None, false);
    if list_lost_objects(record, disks).next().is_some() {
        record.seal_state = SealState::Sealed;
    }
    let fence = record.generation;
    record.list_shards_mut().for_each(|shard| shard.fence = fence);
    let mut striping = record.get_striping().into_owned();
    striping.placement.servers.retain(|server| server.0 < disks.server_count);
    striping.placement.first_server.take_if(|server| server.0 >= disks.server_count);
    record.set_striping(striping);
}

fn matches_tier(record: &FileRecord, copy: Option<&NewestCopy>, evidence: &FileEvidence) -> bool {
    let has_same_copy = copy.map(|copy| copy.stored) == record.archive.stored
        && record.get_backing_copy().is_none_or(|copy| evidence.has_copy(copy));
    copy.is_none_or(|copy| copy.order != Some(Ordering::Greater))
        && (has_same_copy || !record.objects.is_empty())
}

/// Retires no replica in `evidence`. The caller deletes a file whose outcome is [`FileOutcome::Deleted`].
pub fn restore_file(
    transaction: &mut dyn Transaction,
    file: FileId,
    all_evidence: &FileEvidence,
    disks: &RestoredDisks,
    now: Timestamp,
) -> Result<FileOutcome, UpdateError> {
    let mut update = FileUpdate::load(transaction, file)?;
    let backup = update.record.clone();
    let (evidence, has_diverged) = &select_branch(&backup, all_evidence, disks)?;
    let (label, copy) = (evidence.find_later_label(&backup)?, NewestCopy::find_copy(&backup, evidence));
    abort_all_migrations(&mut update, "the metadata was restored from a backup", now)?;
    let is_unchanged = label.is_none()
        && !has_diverged
        && matches_tier(&backup, copy.as_ref(), evidence)
        && matches_targets(&backup, evidence);
    let copy_label = copy.as_ref().and_then(NewestCopy::get_label);
    let mut outcome = if is_unchanged {
        update.record.archive.stored = copy.map(|copy| copy.stored);
        FileOutcome::Unchanged
    } else {
        let summary = match label {
            Some(label) => label,
            None => LayoutSummary::new(&backup, FileOwner::default(), 0)
                .remove_size_estimate(update.transaction, file)?,
        };
        update.delete_proven_size()?;
        rebuild_record(&mut update, summary, evidence, disks)?
    };
    // Versions without the manifest queue wrote no labels, and changed a copy count within one generation.
    if let Some(label) = copy_label
        && [backup.generation, update.record.generation] == [label.generation; 2]
        && update.record.is_released()
        && MANIFEST_CHANGE_COUNT.get_row(update.transaction, &())?.is_none()
    {
        update.record.set_striping(label.striping.clone());
    }
    if *has_diverged && outcome == FileOutcome::Rebuilt {
        outcome = FileOutcome::Outdated;
    }
    // Without objects, nothing shows which generations the file has had, or that absent disks have no later data.
    let has_objects = !update.record.objects.is_empty();
    if !is_unchanged || !has_objects {
        let may_lack_label =
            all_evidence.copies.iter().any(|copy| copy.has_unreadable_update || copy.manifest.is_none());
        let is_doubtful = matches!(outcome, FileOutcome::Outdated | FileOutcome::Damaged)
            || (!has_objects && (disks.can_hide_objects() || may_lack_label));
        if is_doubtful {
            // The label of this branch would hide the original history from a repeated restore.
            PENDING_MANIFESTS.delete_row(update.transaction, &file);
        } else if all_evidence.copies.iter().any(|copy| find_missed_truncate(copy, &backup).is_some()) {
            // `tier extract` reads only the newest label.
            let pending = PENDING_MANIFESTS.get_row(update.transaction, &file)?.unwrap_or_default();
            PENDING_MANIFESTS.put_row(update.transaction, &file, &pending);
        }
        let last = all_evidence.find_last_generation();
        let generation = choose_generation(backup.generation, last, disks.earlier_restore_count, is_doubtful);
        restart_record(&mut update.record, generation, disks);
    }
    if update.record != backup {
        resume_fill(&mut update)?;
        update.store_record()?;
        for (target, entry) in &all_evidence.replicas {
            forget_replicas(transaction, *target, &[entry.replica])?;
        }
    }
    Ok(outcome)
}
