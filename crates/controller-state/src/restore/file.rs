//! Rebuilds the record of one file.

use stripefs_consensus::{StoreError, Transaction};
use stripefs_layout::{FileId, Generation, MAX_FILE_SIZE, Timestamp};

use super::assessment::Assessment;
use super::branches::{Branch, SKIPPED_GENERATION_COUNT, find_earlier_label, select_branch};
use super::decision::{CopyState, Source};
use super::objects::{FoundObject, add_objects, add_shards};
use super::{FileEvidence, FileOutcome, RestoredDisks};
use crate::UpdateError;
use crate::command::retirement::forget_replicas;
use crate::migration::abort::abort_all_migrations;
use crate::migration::backing::register_fill;
use crate::migration::queue::enqueue_migration;
use crate::record::archive::index_unreferenced_copy;
use crate::record::tables::{ARCHIVE_COPIES, MANIFEST_CHANGE_COUNT, PENDING_MANIFESTS, PROVEN_SIZES};
use crate::record::{FileOwner, FileRecord, FileUpdate, LayoutSummary, ObjectRecord, SealState};

fn matches_targets(record: &FileRecord, evidence: &FileEvidence) -> bool {
    let replicas = record.objects.iter().flat_map(|object| &object.replicas).map(|replica| replica.id);
    let mut replicas = replicas.chain(record.list_shards().map(|(_, shard)| shard.location.replica));
    !record.has_outstanding_work()
        && replicas.clone().count() == evidence.replicas.len()
        && replicas.all(|replica| evidence.has_replica(replica))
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

/// Replaces the record of `update` by the assessed one, with its content from `source`.
fn rebuild_record(
    update: &mut FileUpdate,
    assessment: Assessment,
    source: Source,
    evidence: &FileEvidence,
    disks: &RestoredDisks,
) -> Result<(), StoreError> {
    let stored_copy = assessment.select_stored_copy();
    let Assessment { summary, objects, copy, loss, .. } = assessment;
    update.record = summary.record;
    if let Some(copy) = copy.as_ref().filter(|_| source == Source::Copy) {
        copy.release_record(&mut update.record);
        return Ok(());
    }
    update.record.archive.stored = stored_copy;
    add_objects(update, &objects, &loss)?;
    if update.record.seal_state != SealState::Sealed
        || objects.iter().all(|object| object.replicas.is_empty())
    {
        estimate_totals(update, &objects, disks);
    }
    add_shards(update, &summary.groups, evidence, &loss);
    Ok(())
}

/// Leaves the record of `update` without data.
fn clear_record(update: &mut FileUpdate, summary: LayoutSummary) {
    update.record = summary.record;
    (update.record.backing, update.record.archive.stored) = (None, None);
    update.record.striping.groups.clear();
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

fn matches_tier(record: &FileRecord, assessment: &Assessment) -> bool {
    let stored = assessment.copy.as_ref().map(|copy| copy.stored);
    assessment.findings.copy != CopyState::Newer
        && (stored == record.archive.stored || !record.objects.is_empty())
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
    let branch @ Branch { evidence, has_diverged, .. } = &select_branch(&backup, all_evidence, disks)?;
    let label = evidence.find_later_label(&backup)?;
    let has_later_label = label.is_some();
    let mut summary = match label {
        Some(label) => label,
        None => LayoutSummary::new(&backup, FileOwner::default(), 0)
            .remove_size_estimate(update.transaction, file)?,
    };
    if let Some(later) = all_evidence.decode_newest_label()?
        && later.record.generation.get_branch() > summary.record.generation.get_branch()
        && crate::get_cluster_version(update.transaction)? >= stripefs_layout::ClusterVersion(5)
    {
        summary.add_branch_groups(&later);
    }
    let assessment = Assessment::new(summary, &backup, branch, disks);
    let copy_label = assessment.copy.as_ref().and_then(|copy| copy.found.label.as_ref());
    let (source, mut outcome) = assessment.findings.decide_outcome();
    tracing::debug!(%file, findings = ?assessment.findings, has_diverged, ?source, ?outcome, "assessed a file");
    // The choice between two branches stays open while something is hidden.
    let has_earlier_branch =
        all_evidence.find_last_generation().get_branch() > backup.generation.get_branch();
    let starts_branch = matches!(outcome, FileOutcome::Outdated | FileOutcome::Damaged)
        || (has_earlier_branch
            && (assessment.findings.can_hide_objects || assessment.findings.can_hide_copy));
    if outcome == FileOutcome::Rebuilt && *has_diverged {
        outcome = FileOutcome::Outdated;
    } else if outcome == FileOutcome::Rebuilt
        && !has_later_label
        && (source == Source::Record || backup.objects.is_empty())
        && matches_tier(&backup, &assessment)
        && matches_targets(&backup, evidence)
    {
        outcome = FileOutcome::Unchanged;
    }
    abort_all_migrations(&mut update, "the metadata was restored from a backup", now)?;
    if outcome == FileOutcome::Unchanged {
        update.record.archive.stored = assessment.select_stored_copy();
    } else {
        update.delete_proven_size()?;
        match outcome {
            FileOutcome::Deleted => clear_record(&mut update, assessment.summary),
            _ => rebuild_record(&mut update, assessment, source, evidence, disks)?,
        }
    }
    // Versions without the manifest queue wrote no labels, and changed a copy count within one generation.
    if let Some(label) = copy_label
        && [backup.generation, update.record.generation] == [label.generation; 2]
        && update.record.is_released()
        && MANIFEST_CHANGE_COUNT.get_row(update.transaction, &())?.is_none()
    {
        update.record.set_striping(label.striping.clone());
    }
    // Without objects, nothing shows which generations the file has had.
    if outcome != FileOutcome::Unchanged || update.record.objects.is_empty() {
        if starts_branch {
            // The label of this branch would hide the original history from a repeated restore.
            PENDING_MANIFESTS.delete_row(update.transaction, &file);
        } else if all_evidence.copies.iter().any(|copy| find_earlier_label(copy, &backup).is_some()) {
            // `tier extract` reads only the newest label.
            let pending = PENDING_MANIFESTS.get_row(update.transaction, &file)?.unwrap_or_default();
            PENDING_MANIFESTS.put_row(update.transaction, &file, &pending);
        }
        let last = all_evidence.find_last_generation();
        let generation =
            choose_generation(backup.generation, last, disks.earlier_restore_count, starts_branch);
        restart_record(&mut update.record, generation, disks);
    }
    if update.record != backup {
        resume_fill(&mut update)?;
        update.store_record()?;
        for (target, entry) in &all_evidence.replicas {
            forget_replicas(transaction, *target, &[entry.replica])?;
        }
    }
    for copy in &all_evidence.copies {
        if ARCHIVE_COPIES.get_row(transaction, &copy.id)?.is_none() {
            index_unreferenced_copy(transaction, file, copy.id)?;
        }
    }
    Ok(outcome)
}
