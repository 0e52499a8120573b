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

use super::assessment::Assessment;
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

/// Returns `earlier` without the replicas that `branch` has used, if it has continued a stale history of each object in
/// `original`. Any other object would combine the changes of both branches.
fn omit_stale_histories(
    evidence: &FileEvidence,
    earlier: &FileEvidence,
    original: &LayoutSummary,
    branch: u64,
) -> Option<FileEvidence> {
    let mut objects = find_objects(&original.components, evidence);
    objects.retain(|object| !object.is_frozen());
    if objects.is_empty() || !objects.iter().all(|object| object.has_forked) {
        return None;
    }
    let is_stale = |found: &ObjectInventory| {
        found.label.version.0.max(found.generation).get_branch() == branch
            && objects.binary_search_by_key(&found.object, FoundObject::get_id).is_ok()
    };
    let stale = evidence.list_object_replicas().filter(|(_, _, found)| is_stale(found));
    let stale = BTreeSet::from_iter(stale.map(|(replica, ..)| replica));
    let mut returned = earlier.clone();
    returned.replicas.retain(|(_, entry)| !stale.contains(&entry.replica));
    Some(returned)
}

/// Returns whether `label` has `object`, or one that was allocated after it with no restore in between.
fn descends_from(label: &LayoutSummary, object: ObjectId) -> bool {
    label
        .components
        .iter()
        .map(|component| component.get_ids())
        .any(|ids| object < ids.end && ids.start.0.saturating_sub(object.0) < MIN_SKIPPED_ID_COUNT)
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
    let is_continued = |object| continued.as_ref().is_some_and(|label| descends_from(label, object));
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
    let has_missed_copy = stored.is_some_and(|stored| stored.map(|stored| stored.copy.id) < last_copy);
    // A restore that has continued this branch lacked nothing, so it has seen the other history and made its choice.
    let is_chosen = last_generation.0 % Generation::BRANCH_LENGTH >= SKIPPED_GENERATION_COUNT;
    if !is_chosen && let Some(returned) = omit_stale_histories(evidence, &earlier, &original, branch) {
        let generations = evidence.list_object_replicas().map(|(_, _, found)| found.generation);
        let has_diverged = !is_start_generation(generations.fold(last_generation, Generation::max));
        let candidate = Branch { evidence: Cow::Owned(returned), has_diverged, new_objects: Vec::new() };
        let (_, outcome) =
            Assessment::new(original.clone(), backup, &candidate, disks).findings.decide_outcome();
        if outcome == FileOutcome::Rebuilt {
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
    let has_diverged = has_conflict || has_missed_copy || has_missed_object || can_hide_data;
    let is_new = |object: &&FoundObject| {
        let has_branch_label = object.replicas.iter().any(|(_, _, found)| found.label.content.is_empty());
        object.component.is_new && object.get_newest_history().is_none() && !has_branch_label
    };
    let new_objects = objects.iter().filter(is_new).map(FoundObject::get_id).collect();
    Ok(Branch { evidence: Cow::Owned(merged), has_diverged, new_objects })
}
