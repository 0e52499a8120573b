//! Decides between the operations on one file.
//!
//! Seal, backing and migration are independent, so a file can have several activities at once. A requested operation
//! gets the strictest of their decisions.

use crate::record::archive::ArchiveJob;
use crate::record::{FileRecord, MigrationIntent, MigrationKind, RepackCause};

/// What a file is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    /// Applies to every file, so that the health alone can decide.
    Idle,
    /// A migration has not swapped, or is being reverted.
    Copy,
    /// A migration has swapped.
    Activation,
    /// The new objects of a restripe are being filled.
    Fill,
    Restore,
    /// Frozen objects exist.
    Freeze,
    /// The primaries rewrite their data in place.
    Rewrite,
    /// A [`Operation::Recovery`] is queued, at any position.
    QueuedRecovery,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    Drain,
    /// Any other migration that moves replicas.
    Move,
    /// Replaces the objects at a user's request.
    Restripe,
    /// Replaces them automatically. After a refusal it would be queued again at once.
    Repack,
    /// A repack that keeps the objects.
    Recode,
    Archive,
    Release,
    /// A release that replaces damaged objects by a clean archive copy.
    Recovery,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileHealth {
    Intact,
    /// Some bytes have no intact copy.
    Damaged,
    /// An object that is read has no complete primary, and cannot get one.
    Incomplete,
}

/// In ascending order of strictness.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Decision {
    Run,
    Wait,
    /// Abort the running migration, and wait for its end.
    Preempt,
    /// Abort the requested operation.
    Refuse,
}

pub fn select_operation(running: Activity, requested: Operation, health: FileHealth) -> Decision {
    use Activity::*;
    use Decision::*;
    use FileHealth::*;
    use Operation::*;
    match (running, requested, health) {
        // An upload only reads, and through the current layout.
        (_, Archive, _) => Run,

        (Idle, Restripe, Incomplete) => Refuse,
        (Idle, Repack | Recode, Incomplete) => Wait,
        (Idle, Restripe | Repack | Recode, Intact | Damaged) => Run,
        (Idle, Drain | Move | Release | Recovery, _) => Run,

        (Copy, Recovery, _) => Preempt,
        (Copy, Drain | Move | Restripe | Repack | Recode | Release, _) => Wait,
        // It omits the lost objects, so it ends.
        (Activation, Drain | Move | Restripe | Repack | Recode | Release | Recovery, _) => Wait,

        // A fill can last for days, so a drain or a rebuild does not wait for it.
        (Fill | Restore | Freeze, Drain | Recode, _) => Run,
        (Fill | Restore | Freeze, Move | Restripe | Repack, _) => Wait,
        (Fill, Release, Intact) => Wait,
        // This fill may never end. The release reports that the file has no clean copy.
        (Fill, Release, Damaged | Incomplete) => Run,
        // The release's own command ends these.
        (Fill, Recovery, _) | (Restore | Freeze, Release | Recovery, _) => Run,

        // The command of a recode or a release ends the running recode.
        (Rewrite, Drain | Recode | Release | Recovery, _) => Run,
        (Rewrite, Move, Intact) | (Rewrite, Restripe | Repack, _) => Wait,
        // This recode may never end.
        (Rewrite, Move, Damaged | Incomplete) => Run,

        (QueuedRecovery, Drain, _) => Wait,
        // These precede the recovery in the queue, and would copy objects that it discards.
        (QueuedRecovery, Move | Restripe | Repack | Recode, _) => Refuse,
        (QueuedRecovery, Release | Recovery, _) => Run,
    }
}

impl FileRecord {
    /// Returns the operation that `intent` requests of this file.
    pub fn classify_intent(&self, intent: &MigrationIntent) -> Operation {
        match &intent.kind {
            MigrationKind::Drain => Operation::Drain,
            MigrationKind::Rebalance(_) | MigrationKind::Migrate(_) | MigrationKind::Return(_) => {
                Operation::Move
            }
            MigrationKind::Restripe { .. }
            | MigrationKind::Repack { cause: RepackCause::Migration, .. }
            | MigrationKind::Restore
            | MigrationKind::Import => Operation::Restripe,
            // Nothing queues an optional repack of a damaged file again, so it can be refused like a requested one.
            MigrationKind::Repack { .. } if self.is_damaged() && !intent.is_urgent_repack() => {
                Operation::Restripe
            }
            MigrationKind::Repack { .. } => Operation::Repack,
            MigrationKind::Job(ArchiveJob::Archive(_)) => Operation::Archive,
            MigrationKind::Job(ArchiveJob::Release) if self.is_recoverable() => Operation::Recovery,
            MigrationKind::Job(ArchiveJob::Release) => Operation::Release,
        }
    }

    /// Returns whether a release would repair the file.
    pub fn is_recoverable(&self) -> bool {
        self.is_damaged() && self.get_clean_copy().is_some()
    }

    /// Returns each activity but [`Activity::QueuedRecovery`], which depends on the records of the queued migrations.
    pub fn list_activities(&self) -> impl Iterator<Item = Activity> + use<> {
        let migration = self.migration.as_ref().map(|migration| match migration.swap_generation {
            None => Activity::Copy,
            Some(_) => Activity::Activation,
        });
        let fill = self.get_fill().map(|_| self.get_restore().map_or(Activity::Fill, |_| Activity::Restore));
        let freeze = self.get_freeze_generation().map(|_| Activity::Freeze);
        [Some(Activity::Idle), migration, fill, freeze, self.get_recode().map(|_| Activity::Rewrite)]
            .into_iter()
            .flatten()
    }
}

#[cfg(test)]
mod tests {
    use Activity::*;
    use Operation::*;

    use super::*;

    const ACTIVITIES: [Activity; 8] =
        [Idle, Copy, Activation, Fill, Restore, Freeze, Rewrite, QueuedRecovery];
    const HEALTHS: [FileHealth; 3] = [FileHealth::Intact, FileHealth::Damaged, FileHealth::Incomplete];

    #[test]
    fn a_recovery_waits_only_for_an_activation() {
        for (running, health) in
            ACTIVITIES.into_iter().flat_map(|running| HEALTHS.map(|health| (running, health)))
        {
            let decision = select_operation(running, Recovery, health);
            assert_ne!(decision, Decision::Refuse);
            assert_eq!(decision == Decision::Wait, running == Activation, "{running:?} {health:?}");
        }
    }

    #[test]
    fn no_second_migration_or_backing_starts() {
        for health in HEALTHS {
            for requested in [Drain, Move, Restripe, Repack, Recode, Release, Recovery] {
                assert_ne!(select_operation(Copy, requested, health), Decision::Run);
                assert_ne!(select_operation(Activation, requested, health), Decision::Run);
            }
            for running in [Fill, Restore, Freeze, Rewrite] {
                assert_ne!(select_operation(running, Restripe, health), Decision::Run);
                assert_ne!(select_operation(running, Repack, health), Decision::Run);
            }
        }
    }
}
