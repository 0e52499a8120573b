//! Chooses between two histories of a file when a restore is repeated.
//!
//! A restore that cannot prove a file to be current continues it in a new branch of generations. That branch's labels
//! outrank those on the disks that were absent, although its content may be older.

use std::borrow::Cow;
use std::collections::BTreeSet;

use stripefs_consensus::StoreError;
use stripefs_layout::{Generation, ObjectId};
use stripefs_protocol::archive::CopyLabel;
use stripefs_protocol::inventory::{FileLabel, InventoryContent, ObjectInventory};

use super::assessment::{Assessment, has_finished_fill};
use super::objects::{FoundObject, find_objects};
use super::{FileEvidence, FileOutcome, FoundCopy, MIN_SKIPPED_ID_COUNT, RestoredDisks};
use crate::record::{FileOwner, FileRecord, LayoutSummary};

/// Exceeds the generations that shards and clients may have seen beyond that of the newest label.
pub(super) const SKIPPED_GENERATION_COUNT: u64 = 1 << 20;

/// Returns whether a restore has started its branch in `generation`. Every write and truncate needs a later one.
fn is_start_generation(generation: Generation) -> bool {
    generation.get_branch() > 0 && generation.0 % Generation::BRANCH_LENGTH <= 1
}

/// Returns whether `label` is from the generation in which a restore has started its branch. Every change of a size or a
/// striping raises the generation, so such a label has only what that restore has read.
fn is_branch_start(label: &CopyLabel) -> bool {
    is_start_generation(label.generation)
}

/// Returns the label of the last change since `backup` in an earlier branch than that of the newest label. The restore
/// that started the later branch may have been unable to read that update.
pub(super) fn find_earlier_label<'a>(copy: &'a FoundCopy, backup: &FileRecord) -> Option<&'a CopyLabel> {
    let newest = copy.label.as_ref().filter(|_| copy.manifest.is_some())?;
    let earlier = copy.update_labels.iter().filter(|label| {
        label.generation > backup.generation
            && label.generation.get_branch() < newest.generation.get_branch()
            && !is_branch_start(label)
    });
    earlier.max_by_key(|label| label.generation)
}

/// Returns `evidence` with the earlier label of its newest copy applied, and whether both branches may have changed the size.
fn merge_earlier_label(evidence: &FileEvidence, backup: &FileRecord) -> (FileEvidence, bool) {
    let (mut evidence, mut has_conflict) = (evidence.clone(), false);
    if let Some(copy) = evidence.copies.last_mut()
        && let Some(earlier) = find_earlier_label(copy, backup).cloned()
        && let Some(label) = &mut copy.label
        && (label.size != earlier.size || label.valid_length > earlier.valid_length || is_branch_start(label))
    {
        has_conflict = !is_branch_start(label);
        if has_conflict {
            // Within one history, the valid length of a copy never grows.
            label.valid_length = label.valid_length.min(earlier.valid_length);
        } else {
            let modification_time =
                if label.size == earlier.size { label.modification_time } else { earlier.modification_time };
            *label = CopyLabel { generation: label.generation, modification_time, ..earlier };
        }
    }
    (evidence, has_conflict)
}

/// Returns `evidence` without the labels and manifests that were written in `branch`.
fn omit_branch(evidence: &FileEvidence, branch: u64, backup: &FileRecord) -> FileEvidence {
    let mut evidence = evidence.clone();
    for (_, entry) in &mut evidence.replicas {
        if let InventoryContent::Object(inventory) = &mut entry.content
            && inventory.label.version.0.get_branch() == branch
        {
            inventory.label = FileLabel::default();
        }
    }
    for copy in &mut evidence.copies {
        if copy.get_generation().is_some_and(|generation| generation.get_branch() == branch) {
            copy.label = find_earlier_label(copy, backup).cloned();
            copy.manifest.take_if(|_| copy.label.is_none());
        }
    }
    evidence
}

/// Returns whether `branch` has continued a stale history of `object`, whose later replicas are back.
fn has_stale_history(object: &FoundObject, branch: u64) -> bool {
    let Some(newest) = object.get_newest_history().filter(|newest| is_in_branch(newest, branch)) else {
        return false;
    };
    let is_used =
        |id| object.replicas.iter().any(|&(other, _, found)| other == id && is_in_branch(found, branch));
    // A write set that shares no member with the branch can have acknowledged writes in its tails alone.
    let has_later_tail = |found: &ObjectInventory| {
        let epoch = newest.committed.epoch_starts.get_epoch(found.last_sequence).unwrap_or_default();
        let follows_restore = epoch.0.saturating_sub(found.activated_epoch.0) >= MIN_SKIPPED_ID_COUNT;
        !is_in_branch(found, branch)
            && (found.last_sequence > newest.committed.last || follows_restore)
            && !found.write_set.is_empty()
            && !found.write_set.iter().any(|&(member, _)| is_used(member))
    };
    object.has_forked || object.replicas.iter().any(|(_, _, found)| has_later_tail(found))
}

fn is_in_branch(found: &ObjectInventory, branch: u64) -> bool {
    found.label.version.0.max(found.generation).get_branch() == branch
}

/// Returns whether `object`, which has committed a generation of the later branch, may have skipped a truncate of
/// `original`. That truncate cannot be repeated, because the object may instead have been written after it.
fn may_lack_truncate(object: &FoundObject, original: &FileRecord, returned: &[&ObjectInventory]) -> bool {
    let Some(newest) = object.get_newest_history() else { return false };
    original.pending_changes.iter().any(|change| {
        change.truncate_offset.is_some_and(|offset| {
            // A write follows a truncate only after every object has committed it.
            let is_written =
                |found: &&ObjectInventory| found.generation >= change.generation && found.size > offset;
            (newest.size > offset || newest.needs_backing) && !returned.iter().any(is_written)
        })
    })
}

/// Returns `earlier` without the replicas in which `branch` has continued a stale history. The other objects of
/// `original` keep their replicas, because the branch has continued their last history. `continued` is its label.
fn omit_stale_histories<'a>(
    evidence: &FileEvidence,
    earlier: &FileEvidence,
    original: &LayoutSummary,
    continued: Option<&LayoutSummary>,
    branch: u64,
) -> Option<Branch<'a>> {
    let (forked, mut shared): (Vec<_>, Vec<_>) = find_objects(&original.components, evidence)
        .into_iter()
        .partition(|object| has_stale_history(object, branch));
    // The label at the start of a branch has only what its restore has read.
    if forked.is_empty() || is_start_generation(original.record.generation) {
        return None;
    }
    shared.retain(|object| {
        !object.is_frozen() && object.get_newest_history().is_some_and(|newest| is_in_branch(newest, branch))
    });
    let is_forked = |id| forked.binary_search_by_key(&id, FoundObject::get_id).is_ok();
    let (stale, returned): (Vec<_>, Vec<_>) = evidence
        .list_object_replicas()
        .filter(|(_, _, found)| is_forked(found.object))
        .partition(|(_, _, found)| is_in_branch(found, branch));
    let returned = Vec::from_iter(returned.into_iter().map(|(_, _, found)| found));
    let generations = evidence.list_object_replicas().map(|(_, _, found)| found.generation);
    let has_left_start =
        !is_start_generation(generations.fold(evidence.find_last_generation(), Generation::max));
    let mut has_diverged = has_left_start;
    if !shared.is_empty() {
        let continued = continued?;
        // Times can make a file doubtful, and select between two doubtful contents. They prove no file intact.
        let write_times = returned.iter().filter_map(|found| found.modification_time);
        let returned_time = write_times.fold(original.record.change_time, Ord::max);
        let write_times = evidence.list_object_replicas().filter_map(|(_, _, found)| found.modification_time);
        let has_later_truncate = continued.record.change_time > write_times.fold(returned_time, Ord::max);
        let has_later_write = stale.iter().any(|(_, _, found)| found.modification_time > Some(returned_time));
        let is_writable = |object: &FoundObject| {
            let mut components = continued.components.iter().filter(|part| part.freeze_generation.is_none());
            components.any(|component| component.get_ids().contains(&object.get_id()))
        };
        // The returned objects would undo a part of the branch's own changes, or join objects that it has frozen.
        if has_left_start && (has_later_truncate || has_later_write || !shared.iter().all(is_writable)) {
            return None;
        }
        has_diverged |= has_later_truncate
            || shared.iter().any(|object| may_lack_truncate(object, &original.record, &returned));
    }
    let stale = BTreeSet::from_iter(stale.into_iter().map(|(replica, ..)| replica));
    let mut evidence = earlier.clone();
    evidence.replicas.retain(|(_, entry)| !stale.contains(&entry.replica));
    Some(Branch { evidence: Cow::Owned(evidence), has_diverged, new_objects: Vec::new() })
}

/// Returns the label in `earlier` of the copy that backs `original`, if it has a later truncate.
fn find_later_truncate<'a>(original: &FileRecord, earlier: &'a FileEvidence) -> Option<&'a CopyLabel> {
    let copy = earlier.copies.iter().find(|copy| Some(copy.id) == original.get_backing_copy())?;
    let backed_length = original.backing.as_ref()?.length;
    copy.label.as_ref().filter(|label| {
        label.generation > original.generation
            && (label.size != original.size || label.valid_length < backed_length)
    })
}

/// Returns whether `continued` descends from `original` without the truncate in `label`.
fn has_missed_truncate(continued: &FileRecord, original: &FileRecord, label: &CopyLabel) -> bool {
    let backing =
        continued.backing.as_ref().filter(|_| continued.get_backing_copy() == original.get_backing_copy());
    backing.is_some_and(|backing| backing.length > label.valid_length)
        || (continued.size == original.size && label.size != original.size)
}

/// Returns the objects that have never committed the start of the fill in `label`, given that all disks have reported.
/// The later branch may have replaced every label that had them as new.
fn list_uncreated_fill_objects(label: &LayoutSummary, evidence: &FileEvidence) -> Vec<ObjectId> {
    let is_starting = label.record.pending_changes.iter().any(|change| change.backing_length.is_some());
    let mut objects = find_objects(&label.components, evidence);
    objects.retain(|object| is_starting && !object.is_frozen() && object.get_newest_history().is_none());
    objects.iter().map(FoundObject::get_id).collect()
}

/// Returns whether `label` has `object`, or one that was allocated after it with no restore in between.
fn descends_from(label: &LayoutSummary, object: ObjectId) -> bool {
    label
        .components
        .iter()
        .map(|component| component.get_ids())
        .any(|ids| object < ids.end && ids.start.0.saturating_sub(object.0) < MIN_SKIPPED_ID_COUNT)
}

/// Returns the objects that `branch` has frozen, copied and freed, but that `label` still has, in ascending order.
/// Nothing shows whether the copy has the writes of their returned replicas.
fn list_freed_sources(label: &LayoutSummary, evidence: &FileEvidence, branch: u64) -> Vec<ObjectId> {
    let mut objects = find_objects(&label.components, evidence);
    let is_filled = !label.record.are_frozen_objects_read() || has_finished_fill(&label.record, &objects);
    objects.retain(|object| {
        is_filled
            && object.component.freeze_generation.is_some_and(|generation| generation.get_branch() == branch)
            && object.get_newest_history().is_some_and(|newest| !is_in_branch(newest, branch))
    });
    objects.iter().map(FoundObject::get_id).collect()
}

/// The history from which a file is restored.
pub(super) struct Branch<'a> {
    pub evidence: Cow<'a, FileEvidence>,
    /// The other branch may have changes that this one lacks.
    pub has_diverged: bool,
    /// No branch has activated them. An earlier restore took them for lost, so the newest label has them as created.
    pub new_objects: Vec<ObjectId>,
}

pub(super) fn select_branch<'a>(
    backup: &FileRecord,
    evidence: &'a FileEvidence,
    disks: &RestoredDisks,
) -> Result<Branch<'a>, StoreError> {
    let last_generation = evidence.find_last_generation();
    let branch = last_generation.get_branch();
    if branch <= backup.generation.get_branch() {
        return Ok(Branch {
            evidence: Cow::Borrowed(evidence),
            has_diverged: false,
            new_objects: Vec::new(),
        });
    }
    let earlier = omit_branch(evidence, branch, backup);
    let original = earlier.find_later_label(backup)?;
    let original = original.unwrap_or_else(|| LayoutSummary::new(backup, FileOwner::default(), 0));
    let continued =
        evidence.decode_newest_label()?.filter(|label| label.record.generation.get_branch() == branch);
    let freed_sources =
        continued.as_ref().map(|label| list_freed_sources(label, evidence, branch)).unwrap_or_default();
    let is_continued = |object| {
        continued.as_ref().is_some_and(|label| descends_from(label, object))
            && freed_sources.binary_search(&object).is_err()
    };
    let loss = disks.assess_loss(&continued.as_ref().unwrap_or(&original).record, backup);

    let mut objects = find_objects(&original.components, &earlier);
    objects.retain(|object| !object.is_frozen());
    let is_replaced = objects.is_empty() || objects.iter().any(|object| !is_continued(object.get_id()));
    let is_intact = objects.iter().any(|object| object.get_newest_history().is_some())
        && objects.iter().all(|object| object.is_intact(&earlier, &loss));
    let last_copy = earlier.copies.iter().rfind(|copy| copy.manifest.is_some()).map(|copy| copy.id);
    let stored = continued.as_ref().map(|label| label.record.archive.stored);
    // The branch has only read a copy that is older than itself.
    let is_unchanged =
        stored.flatten().is_some_and(|stored| !stored.is_dirty && Some(stored.copy.id) == last_copy);
    let later_truncate = continued.as_ref().zip(find_later_truncate(&original.record, &earlier));
    let has_missed_copy = stored.is_some_and(|stored| stored.map(|stored| stored.copy.id) < last_copy)
        || later_truncate.is_some_and(|(continued, label)| {
            has_missed_truncate(&continued.record, &original.record, label)
        });
    // A restore that has continued this branch lacked nothing, so it has seen the other history and made its choice.
    let is_chosen = last_generation.0 % Generation::BRANCH_LENGTH >= SKIPPED_GENERATION_COUNT;
    if !is_chosen
        && let Some(mut candidate) =
            omit_stale_histories(evidence, &earlier, &original, continued.as_ref(), branch)
    {
        let Assessment { findings, objects, .. } =
            Assessment::new(original.clone(), backup, &candidate, disks);
        // An object that the branch has labeled may have a later write set on the missing disks.
        let may_hide_fork = findings.can_hide_objects
            && objects
                .iter()
                .filter_map(FoundObject::get_newest_history)
                .any(|newest| newest.label.content.is_empty());
        if findings.decide_outcome().1 == FileOutcome::Rebuilt {
            candidate.has_diverged |= may_hide_fork;
            return Ok(candidate);
        }
    }
    if !is_chosen && (has_missed_copy || (is_replaced && (is_intact || is_unchanged))) {
        let evidence = Cow::Owned(earlier.clone());
        let candidate = Branch { evidence, has_diverged: !is_unchanged, new_objects: Vec::new() };
        // The later branch may have freed what the earlier one needs.
        let (_, outcome) =
            Assessment::new(original.clone(), backup, &candidate, disks).findings.decide_outcome();
        if outcome != FileOutcome::Damaged {
            return Ok(candidate);
        }
    }
    let has_missed_object = earlier
        .list_object_replicas()
        .any(|(_, _, found)| !found.label.content.is_empty() && !is_continued(found.object));
    let (merged, has_conflict) = merge_earlier_label(evidence, backup);
    // A later restore may have left this branch for the other one, whose newest objects or copy are now hidden.
    let can_hide_data = loss.can_hide_objects || disks.tier_loss.can_hide_copy(&original.record, evidence);
    // A restore since the start of this branch has not continued it, and an unlink may have deleted the history that it chose.
    let was_rejected =
        !is_chosen && is_replaced && branch - backup.generation.get_branch() < disks.earlier_restore_count;
    // The branch lacks the writes of the returned replicas, which may be only in their tails.
    let has_rejected_fork = !is_start_generation(original.record.generation)
        && find_objects(&original.components, evidence)
            .iter()
            .any(|object| has_stale_history(object, branch));
    // Nothing proves that the objects of the branch have that truncate.
    let has_diverged = was_rejected
        || has_rejected_fork
        || has_conflict
        || later_truncate.is_some()
        || has_missed_copy
        || has_missed_object
        || can_hide_data;
    let is_new = |object: &&FoundObject| {
        let has_branch_label = object.replicas.iter().any(|(_, _, found)| found.label.content.is_empty());
        object.component.is_new && object.get_newest_history().is_none() && !has_branch_label
    };
    let mut new_objects = Vec::from_iter(objects.iter().filter(is_new).map(FoundObject::get_id));
    if let Some(label) = continued.filter(|_| disks.has_all_targets) {
        new_objects.extend(list_uncreated_fill_objects(&label, evidence));
    }
    Ok(Branch { evidence: Cow::Owned(merged), has_diverged, new_objects })
}
