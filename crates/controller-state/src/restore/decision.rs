//! The one table that decides a file's source and outcome. A file is intact or deleted only on positive evidence.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileOutcome {
    Unchanged,
    /// It has changed or moved since the backup.
    Rebuilt,
    /// It had data, and every disk and tier that could have it now was listed.
    Deleted,
    /// It is readable, but there may have been later writes.
    Outdated,
    /// Some of its data is gone, or nothing shows that it had none.
    Damaged,
}

/// What the targets hold of the objects in a file's newest record, from the best state to the worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ObjectState {
    /// Every member of each newest write set was found.
    Current,
    /// The same, but the cluster has continued without one of them, so the file may have left these objects.
    Bypassed,
    /// A member is absent, because its disk is lost or it was not created yet.
    Degraded,
    /// The same, and the remaining members have not committed the record's generation.
    Lagging,
    /// A later write set may have existed.
    Superseded,
    /// An object, a version, a codeword or the backing is missing.
    Incomplete,
    /// No replica was found, and the record does not show that one ever existed.
    Uncreated,
    /// No replica was found.
    Absent,
    /// The record has no objects: the file is released, or has no data.
    Unallocated,
}

/// How the file's newest archive copy relates to its newest record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum CopyState {
    /// None was found, and the record needs none.
    None,
    /// The record is released to a copy that was not found.
    Missing,
    /// The record is released to it.
    Backing,
    /// The record may have data that it lacks.
    Older,
    /// It has no generation, as in format version 1. It is newer, unless a write aborted its upload at the last moment.
    Unordered,
    Same,
    Newer,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Findings {
    pub objects: ObjectState,
    pub copy: CopyState,
    /// The manifest of the newest copy cannot be read, so neither can its data.
    pub is_copy_unreadable: bool,
    /// An update of that manifest cannot be read.
    pub lacks_copy_update: bool,
    /// A whole write set of the file may be on missing disks.
    pub can_hide_objects: bool,
    /// A later copy may be missing from the listing of the tier.
    pub can_hide_copy: bool,
}

/// Where the restored file gets its content.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Source {
    /// The objects and the backing of the newest record.
    Record,
    /// The newest copy alone. The replicas stay on their disks without a reference.
    Copy,
}

impl Findings {
    fn select_source(&self) -> Source {
        use {CopyState as C, ObjectState as O};
        match (self.copy, self.objects) {
            (C::None | C::Missing | C::Backing, _) => Source::Record,
            (_, O::Absent | O::Uncreated) | (C::Newer, _) => Source::Copy,
            (C::Older, _) | (_, O::Current | O::Bypassed) | (C::Same, O::Degraded) => Source::Record,
            _ if self.is_copy_unreadable => Source::Record,
            (C::Same | C::Unordered, _) => Source::Copy,
        }
    }

    /// Never returns [`FileOutcome::Unchanged`], which takes a comparison with the backup.
    pub fn decide_outcome(&self) -> (Source, FileOutcome) {
        use FileOutcome::{Damaged, Deleted, Outdated, Rebuilt};
        use {CopyState as C, ObjectState as O};
        // Only objects that are all in place show that the file has had no later content. Any other file may have
        // continued in new objects, and then in a new copy.
        let can_hide_data = self.can_hide_objects || self.can_hide_copy;
        let source = self.select_source();
        let reads_only_copy = source == Source::Copy || self.copy == C::Backing;
        let outcome = match (self.copy, self.objects) {
            _ if reads_only_copy && self.is_copy_unreadable => Damaged,
            (C::Older, _) | (C::Unordered, O::Degraded | O::Lagging) if reads_only_copy => Outdated,
            _ if reads_only_copy && (can_hide_data || self.lacks_copy_update) => Outdated,
            _ if reads_only_copy => Rebuilt,
            (_, O::Current) => Rebuilt,
            (_, O::Bypassed | O::Degraded | O::Lagging) if can_hide_data => Outdated,
            (_, O::Bypassed | O::Degraded | O::Lagging) => Rebuilt,
            (_, O::Superseded) => Outdated,
            (_, O::Incomplete | O::Uncreated) => Damaged,
            (_, O::Absent | O::Unallocated) if can_hide_data => Damaged,
            (_, O::Absent) | (C::Missing, O::Unallocated) => Deleted,
            (_, O::Unallocated) if self.lacks_copy_update => Outdated,
            (_, O::Unallocated) => Rebuilt,
        };
        (source, outcome)
    }
}

#[cfg(test)]
mod tests {
    use super::{CopyState as C, ObjectState as O, *};

    fn list_all_findings() -> impl Iterator<Item = Findings> {
        let objects = [
            O::Current,
            O::Bypassed,
            O::Degraded,
            O::Lagging,
            O::Superseded,
            O::Incomplete,
            O::Uncreated,
            O::Absent,
            O::Unallocated,
        ];
        let copies = [C::None, C::Missing, C::Backing, C::Older, C::Unordered, C::Same, C::Newer];
        let states = objects.into_iter().flat_map(move |objects| copies.map(|copy| (objects, copy)));
        let states = states
            .filter(|(objects, copy)| *objects == O::Unallocated || ![C::Missing, C::Backing].contains(copy));
        states.flat_map(|(objects, copy)| {
            (0..16).map(move |bits| Findings {
                objects,
                copy,
                is_copy_unreadable: bits & 1 != 0,
                lacks_copy_update: bits & 2 != 0,
                can_hide_objects: bits & 4 != 0,
                can_hide_copy: bits & 8 != 0,
            })
        })
    }

    #[test]
    fn beside_a_loss_only_a_file_with_all_members_is_not_listed_as_doubtful() {
        for findings in
            list_all_findings().filter(|findings| findings.can_hide_objects || findings.can_hide_copy)
        {
            let (source, outcome) = findings.decide_outcome();
            let is_doubtful = matches!(outcome, FileOutcome::Outdated | FileOutcome::Damaged);
            assert_eq!(
                is_doubtful,
                (source, findings.objects) != (Source::Record, O::Current),
                "{findings:?}"
            );
        }
    }

    #[test]
    fn a_file_with_a_replica_or_a_copy_is_never_deleted() {
        for findings in
            list_all_findings().filter(|findings| findings.decide_outcome().1 == FileOutcome::Deleted)
        {
            let states = (findings.objects, findings.copy);
            assert!([(O::Absent, C::None), (O::Unallocated, C::Missing)].contains(&states), "{findings:?}");
        }
    }

    #[test]
    fn a_readable_current_copy_replaces_doubtful_replicas() {
        for findings in list_all_findings().filter(|findings| findings.objects > O::Degraded) {
            if [C::Same, C::Newer].contains(&findings.copy) && !findings.is_copy_unreadable {
                let (source, outcome) = findings.decide_outcome();
                assert!(source == Source::Copy && outcome != FileOutcome::Damaged, "{findings:?}");
            }
        }
    }
}
