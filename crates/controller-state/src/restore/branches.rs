//! Chooses between two histories of a file when a restore is repeated.
//!
//! A restore that cannot prove a file to be current continues it in a new branch of generations. That branch's labels
//! outrank those on the disks that were absent, although its content may be older.

use std::borrow::Cow;

use stripefs_consensus::StoreError;
use stripefs_layout::ObjectId;
use stripefs_protocol::archive::CopyLabel;
use stripefs_protocol::inventory::{FileLabel, InventoryContent};

use super::objects::find_objects;
use super::{FileEvidence, FoundCopy, MIN_SKIPPED_ID_COUNT, RestoredDisks};
use crate::record::{FileOwner, FileRecord, LayoutSummary};

/// Returns the label of a truncate since `backup` that the newest label lacks, because the restore that started its
/// branch could not read that update. Within one history, the valid length of a copy never grows.
pub(super) fn find_missed_truncate<'a>(copy: &'a FoundCopy, backup: &FileRecord) -> Option<&'a CopyLabel> {
    let newest = copy.label.as_ref().filter(|_| copy.manifest.is_some())?;
    let missed = copy.update_labels.iter().filter(|label| {
        label.generation > backup.generation
            && label.generation.get_branch() < newest.generation.get_branch()
            && label.valid_length < newest.valid_length
    });
    missed.max_by_key(|label| label.generation)
}

/// Returns `evidence` with each missed truncate applied before the changes of the later branch.
fn apply_missed_truncates(evidence: &FileEvidence, backup: &FileRecord) -> FileEvidence {
    let mut evidence = evidence.clone();
    for copy in &mut evidence.copies {
        if let Some(missed) = find_missed_truncate(copy, backup).cloned()
            && let (Some(label), Some((archived, _))) = (&mut copy.label, &copy.manifest)
        {
            // Without the update, the earlier restore took both lengths from the copy or the backup.
            let backed_length = backup.backing.as_ref().map_or(backup.size, |backing| backing.length);
            if [(archived.size, archived.size), (backup.size, backed_length)]
                .contains(&(label.size, label.valid_length))
            {
                (label.size, label.modification_time) = (missed.size, missed.modification_time);
            }
            label.valid_length = missed.valid_length;
        }
    }
    evidence
}

/// Returns `evidence` without the labels and manifests that were written in `branch`.
fn omit_branch(evidence: &FileEvidence, branch: u64, backup: &FileRecord) -> FileEvidence {
    let mut evidence = evidence.clone();
    for (_, entry) in &mut evidence.replicas {
        if let InventoryContent::Object(inventory) | InventoryContent::CodedObject(inventory, _) =
            &mut entry.content
            && inventory.label.version.0.get_branch() == branch
        {
            inventory.label = FileLabel::default();
        }
    }
    for copy in &mut evidence.copies {
        if copy.get_generation().is_some_and(|generation| generation.get_branch() == branch) {
            copy.label = find_missed_truncate(copy, backup).cloned();
            copy.manifest.take_if(|_| copy.label.is_none());
        }
    }
    evidence
}

/// Returns whether `label` has `object`, or one that was allocated after it with no restore in between.
fn descends_from(label: &LayoutSummary, object: ObjectId) -> bool {
    label
        .components
        .iter()
        .map(|component| component.get_ids())
        .any(|ids| object < ids.end && ids.start.0.saturating_sub(object.0) < MIN_SKIPPED_ID_COUNT)
}

/// Returns the evidence to restore the file from, and whether the other branch may have changes that it lacks.
pub(super) fn select_branch<'a>(
    backup: &FileRecord,
    evidence: &'a FileEvidence,
    disks: &RestoredDisks,
) -> Result<(Cow<'a, FileEvidence>, bool), StoreError> {
    let branch = evidence.find_last_generation().get_branch();
    if branch <= backup.generation.get_branch() {
        return Ok((Cow::Borrowed(evidence), false));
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
        && !objects.iter().any(|object| {
            object.is_missing(&loss) || object.lacks_versions() || object.may_be_outdated(&earlier, &loss)
        });
    let last_copy = earlier.copies.iter().rfind(|copy| copy.manifest.is_some()).map(|copy| copy.id);
    let stored = continued.as_ref().map(|label| label.record.archive.stored);
    // The branch has only read a copy that is older than itself.
    let is_unchanged =
        stored.flatten().is_some_and(|stored| !stored.is_dirty && Some(stored.copy.id) == last_copy);
    let has_missed_copy = stored.is_some_and(|stored| stored.map(|stored| stored.copy.id) < last_copy);
    if has_missed_copy || (is_replaced && (is_intact || is_unchanged)) {
        return Ok((Cow::Owned(earlier), !is_unchanged));
    }
    let has_missed_object = earlier
        .list_object_replicas()
        .any(|(_, _, found)| !found.label.content.is_empty() && !is_continued(found.object));
    Ok((Cow::Owned(apply_missed_truncates(evidence, backup)), has_missed_object || loss.can_hide_objects))
}
