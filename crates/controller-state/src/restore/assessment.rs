//! Reduces a file's evidence to the findings on which the decision rests.

use std::collections::BTreeSet;

use stripefs_layout::{Sequence, Timestamp};
use stripefs_protocol::inventory::ObjectInventory;

use super::branches::Branch;
use super::copies::NewestCopy;
use super::decision::{CopyState, Findings, ObjectState};
use super::loss::DiskLoss;
use super::objects::{FoundObject, find_objects};
use super::{FileEvidence, RestoredDisks};
use crate::record::archive::StoredCopy;
use crate::record::{ComponentObjects, FileRecord, LayoutSummary};

pub(super) struct Assessment<'a> {
    /// The newest one, without a fill that has finished.
    pub summary: LayoutSummary,
    pub objects: Vec<FoundObject<'a>>,
    pub copy: Option<NewestCopy<'a>>,
    pub loss: DiskLoss<'a>,
    pub findings: Findings,
}

/// Returns whether `record` has a fill that `objects` have finished.
pub(super) fn has_finished_fill(record: &FileRecord, objects: &[FoundObject]) -> bool {
    record.get_fill().and_then(|fill| fill.swap_generation).is_some_and(|swap_generation| {
        objects.iter().filter(|object| !object.is_frozen()).all(|object| {
            object
                .get_newest_history()
                .is_some_and(|newest| newest.generation >= swap_generation && !newest.needs_backing)
        })
    })
}

/// Drops the frozen objects that nothing reads. A source is freed before the labels show the end of its fill, so
/// this ends a fill that is finished and whose source is partly gone.
fn drop_unused_source(
    record: &mut FileRecord,
    objects: &mut Vec<FoundObject>,
    evidence: &FileEvidence,
    loss: &DiskLoss,
) {
    let is_source_gone = objects.iter().any(|object| object.is_frozen() && !object.is_intact(evidence, loss))
        || record.get_backing_copy().is_some_and(|copy| !evidence.has_copy(copy));
    if has_finished_fill(record, objects) && is_source_gone {
        record.backing = None;
    }
    objects.retain(|object| !object.is_frozen() || record.are_frozen_objects_read());
}

/// Returns whether a target has an object that was allocated after one of `components`, but is not among them.
/// The label is then that of an earlier restore, which lacked that target.
fn has_later_object(components: &[ComponentObjects], evidence: &FileEvidence, loss: &DiskLoss) -> bool {
    let current = components.iter().filter(|component| component.freeze_generation.is_none());
    let ranges = current.map(ComponentObjects::get_ids);
    let replicas = evidence.list_object_replicas();
    let inactive = replicas.filter(|(_, _, found)| found.write_set.is_empty() && !loss.can_hide_objects);
    let inactive = BTreeSet::from_iter(inactive.map(|(replica, ..)| replica));
    // An epoch commits nothing until all of its members have activated it.
    let is_unused = |found: &ObjectInventory| {
        found.committed.last == Sequence::default()
            && found.write_set.iter().any(|(member, _)| inactive.contains(member))
    };
    evidence
        .list_object_replicas()
        .filter(|(_, _, found)| !found.label.content.is_empty() && !is_unused(found))
        .any(|(_, _, found)| {
            ranges.clone().any(|ids| ids.start < found.object)
                && !ranges.clone().any(|ids| ids.contains(&found.object))
        })
}

/// Returns the worst state of `objects`, which are those of `summary`.
fn assess_objects(
    summary: &LayoutSummary,
    objects: &[FoundObject],
    evidence: &FileEvidence,
    loss: &DiskLoss,
) -> ObjectState {
    let states = objects.iter().map(|object| object.assess_state(&summary.record, evidence, loss));
    let lacks_backing = summary.record.get_backing_copy().is_some_and(|copy| !evidence.has_copy(copy));
    let Some(worst_state) = states.max() else {
        let has_other_copy = !evidence.copies.is_empty();
        return if lacks_backing && has_other_copy {
            ObjectState::Incomplete
        } else {
            ObjectState::Unallocated
        };
    };
    if objects.iter().all(|object| object.replicas.is_empty()) {
        let may_be_uncreated = objects.iter().all(|object| object.component.is_new);
        if may_be_uncreated { ObjectState::Uncreated } else { ObjectState::Absent }
    } else if lacks_backing {
        ObjectState::Incomplete
    } else if has_later_object(&summary.components, evidence, loss) {
        worst_state.max(ObjectState::Superseded)
    } else {
        worst_state
    }
}

fn find_modification_time(record: &FileRecord, objects: &[FoundObject]) -> Timestamp {
    let write_times = objects.iter().filter_map(|object| object.get_newest_history()?.modification_time);
    write_times.max().unwrap_or(record.modification_time)
}

impl<'a> Assessment<'a> {
    pub fn new(
        mut summary: LayoutSummary,
        backup: &FileRecord,
        Branch { evidence, new_objects, .. }: &'a Branch,
        disks: &'a RestoredDisks,
    ) -> Self {
        let loss = disks.assess_loss(&summary.record, backup);
        let mut objects = find_objects(&summary.components, evidence);
        objects
            .iter_mut()
            .for_each(|object| object.component.is_new |= new_objects.contains(&object.get_id()));
        drop_unused_source(&mut summary.record, &mut objects, evidence, &loss);
        let record = &summary.record;
        let copy = NewestCopy::find_copy(record, evidence);
        let copy_state = match &copy {
            Some(copy) => copy.assess_state(record, find_modification_time(record, &objects)),
            None if record.is_released() && record.get_backing_copy().is_some() => CopyState::Missing,
            None => CopyState::None,
        };
        let mut object_state = assess_objects(&summary, &objects, evidence, &loss);
        // A restore gives each object of a changed file a new epoch, unless it selects other content.
        let is_rejected = |epoch| record.generation > backup.generation && epoch < disks.last_restore_epoch;
        let histories = Vec::from_iter(objects.iter().filter(|object| object.get_newest_history().is_some()));
        let mut replicas = objects.iter().flat_map(|object| &object.replicas);
        let mut epochs =
            histories.iter().filter_map(|object| Some(object.get_newest_history()?.activated_epoch));
        if histories.iter().all(|object| object.is_frozen())
            && replicas.clone().next().is_some()
            && replicas.all(|(_, _, found)| is_rejected(found.fenced_epoch))
        {
            // A restore leaves behind the source of a finished fill, and replicas that were never members. The
            // objects that it has continued may have been written and deleted since.
            object_state = object_state.max(ObjectState::Superseded);
        } else if histories.is_empty() || epochs.any(is_rejected) {
            // A replica that has never been a member can be the leftover of any later history.
            object_state = object_state.max(ObjectState::Bypassed);
        }
        let findings = Findings {
            objects: object_state,
            copy: copy_state,
            is_copy_unreadable: copy.as_ref().is_some_and(|copy| copy.found.manifest.is_none()),
            lacks_copy_update: copy.as_ref().is_some_and(|copy| copy.found.has_unreadable_update),
            can_hide_objects: loss.can_hide_objects,
            can_hide_copy: disks.tier_loss.can_hide_copy(record, evidence),
        };
        Self { summary, objects, copy, loss, findings }
    }

    /// Returns the copy that the record keeps beside its own content. A hidden one stays if it backs the file, for the
    /// return of its tier, or if it is dirty, so that a repeated restore does not take it for a missed one.
    pub fn select_stored_copy(&self) -> Option<StoredCopy> {
        let (record, found) = (&self.summary.record, self.copy.as_ref().map(|copy| copy.stored));
        let is_kept = |stored: &StoredCopy| {
            let is_hidden =
                self.findings.can_hide_copy && Some(stored.copy.id) > found.map(|found| found.copy.id);
            is_hidden && (stored.is_dirty || record.get_backing_copy().is_some())
        };
        record.archive.stored.filter(is_kept).or(found)
    }
}
