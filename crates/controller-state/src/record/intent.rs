//! What a migration was asked to do.

use serde::{Deserialize, Serialize};
use stripefs_layout::{ComponentChange, Placement, Striping, StripingChange, StripingError};
use stripefs_protocol::metadata::{MigrationCause, SlowdownBudget};
use stripefs_protocol::storage::CopyPriority;

use super::archive::ArchiveJob;
use super::rebalance::PlannedMove;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RepackCause {
    /// Partly overwritten codewords take more space than the file's data.
    Garbage,
    /// The file has been sealed for long, and large codewords would take less space.
    Age,
    /// A drain leaves a group fewer failure domains than it has shards.
    Drain,
    /// A failure does, or a codeword has wrong parity.
    Repair,
    /// The placement of a requested migration does.
    Migration,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MigrationKind {
    /// Moves the replicas on draining servers.
    Drain,
    Rebalance(Vec<PlannedMove>),
    /// Moves all replicas. The default placement keeps the file's.
    Migrate(Placement),
    Restripe {
        change: StripingChange,
        placement: Placement,
    },
    /// Archives or releases the file.
    Job(ArchiveJob),
    Restore,
    /// Rewrites the data in whole codewords: as a recode, or as a restripe to the same striping.
    Repack {
        cause: RepackCause,
        placement: Placement,
    },
    /// Moves only the replicas that an aborted migration has left outside this placement, which is the file's.
    Return(Placement),
    /// Like `Restore`, from the source of an import. Nobody waits for its end, so it has the lowest priority.
    Import,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredIntent", into = "StoredIntent")]
pub struct MigrationIntent {
    pub kind: MigrationKind,
    pub is_paused: bool,
    pub bandwidth_limit: Option<u64>,
    pub slowdown_budget: Option<SlowdownBudget>,
}

impl MigrationIntent {
    pub fn new(kind: MigrationKind, bandwidth_limit: Option<u64>) -> Self {
        Self { kind, is_paused: false, bandwidth_limit, slowdown_budget: None }
    }

    pub fn get_priority(&self) -> CopyPriority {
        match self.kind {
            MigrationKind::Drain
            | MigrationKind::Repack { cause: RepackCause::Drain | RepackCause::Repair, .. } => {
                CopyPriority::Drain
            }
            MigrationKind::Restore => CopyPriority::Restore,
            _ => CopyPriority::Rebalance,
        }
    }

    pub fn get_cause(&self) -> MigrationCause {
        match self.kind {
            MigrationKind::Drain | MigrationKind::Repack { cause: RepackCause::Drain, .. } => {
                MigrationCause::Drain
            }
            MigrationKind::Rebalance(_) => MigrationCause::Rebalance,
            MigrationKind::Migrate(_)
            | MigrationKind::Return(_)
            | MigrationKind::Restripe { .. }
            | MigrationKind::Repack { cause: RepackCause::Migration, .. } => MigrationCause::Manual,
            MigrationKind::Repack { .. } => MigrationCause::Repack,
            MigrationKind::Job(_) => MigrationCause::Archive,
            MigrationKind::Restore | MigrationKind::Import => MigrationCause::Restore,
        }
    }

    /// Returns the placement that replaces the file's, if there is one.
    pub fn get_placement(&self) -> Option<&Placement> {
        match &self.kind {
            MigrationKind::Migrate(placement)
            | MigrationKind::Return(placement)
            | MigrationKind::Restripe { placement, .. }
            | MigrationKind::Repack { placement, .. } => {
                Some(placement).filter(|placement| **placement != Placement::default())
            }
            _ => None,
        }
    }

    /// Returns the striping that a file with the striping `current` has after the migration.
    pub fn change_striping(&self, current: &Striping) -> Result<Striping, StripingError> {
        let mut striping = match &self.kind {
            MigrationKind::Restripe { change, .. } => current.apply_change(change)?,
            _ => current.clone(),
        };
        if let Some(placement) = self.get_placement() {
            striping.placement = placement.clone();
        }
        Ok(striping)
    }

    /// Returns nothing unless the migration belongs to a rebalance.
    pub fn get_planned_moves(&self) -> &[PlannedMove] {
        if let MigrationKind::Rebalance(moves) = &self.kind { moves } else { &[] }
    }

    pub fn get_archive_job(&self) -> Option<&ArchiveJob> {
        if let MigrationKind::Job(job) = &self.kind { Some(job) } else { None }
    }

    /// Returns whether a drain or a repair waits for this repack.
    pub fn is_urgent_repack(&self) -> bool {
        self.is_restripe() && self.get_priority() <= CopyPriority::Drain
    }

    /// Returns whether the migration rewrites the file's data.
    pub fn is_restripe(&self) -> bool {
        matches!(self.kind, MigrationKind::Restripe { .. } | MigrationKind::Repack { .. })
    }
}

/// Format version 1 starts with a [`CopyPriority`], so its variants come first.
#[derive(Serialize, Deserialize)]
enum StoredIntent {
    Blocking(Version1Intent),
    Forced(Version1Intent),
    Repair(Version1Intent),
    Restore(Version1Intent),
    Drain(Version1Intent),
    Rebalance(Version1Intent),
    Version2 {
        kind: MigrationKind,
        is_paused: bool,
        bandwidth_limit: Option<u64>,
        slowdown_budget: Option<SlowdownBudget>,
    },
}

#[derive(Serialize, Deserialize)]
struct Version1Intent {
    moves: Vec<PlannedMove>,
    archive_job: Option<ArchiveJob>,
    is_paused: bool,
    placement: Placement,
    restriping: Option<Vec<ComponentChange>>,
    bandwidth_limit: Option<u64>,
    slowdown_budget: Option<SlowdownBudget>,
}

impl From<MigrationIntent> for StoredIntent {
    fn from(MigrationIntent { kind, is_paused, bandwidth_limit, slowdown_budget }: MigrationIntent) -> Self {
        Self::Version2 { kind, is_paused, bandwidth_limit, slowdown_budget }
    }
}

impl From<StoredIntent> for MigrationIntent {
    fn from(stored: StoredIntent) -> Self {
        let (kind, old) = match stored {
            StoredIntent::Version2 { kind, is_paused, bandwidth_limit, slowdown_budget } => {
                return Self { kind, is_paused, bandwidth_limit, slowdown_budget };
            }
            StoredIntent::Drain(old) => (Some(MigrationKind::Drain), old),
            StoredIntent::Restore(old) => (Some(MigrationKind::Restore), old),
            StoredIntent::Blocking(old)
            | StoredIntent::Forced(old)
            | StoredIntent::Repair(old)
            | StoredIntent::Rebalance(old) => (None, old),
        };
        let Version1Intent { is_paused, bandwidth_limit, slowdown_budget, placement, moves, .. } = old;
        let kind = kind.unwrap_or(match (old.archive_job, old.restriping) {
            (Some(job), _) => MigrationKind::Job(job),
            (None, Some(changes)) => MigrationKind::Restripe { change: changes.into(), placement },
            (None, None) if moves.is_empty() => MigrationKind::Migrate(placement),
            (None, None) => MigrationKind::Rebalance(moves),
        });
        Self { kind, is_paused, bandwidth_limit, slowdown_budget }
    }
}

#[cfg(test)]
mod tests {
    use stripefs_consensus::{decode_value, encode_value};
    use stripefs_layout::{ReplicaId, TargetId};

    use super::*;

    #[test]
    fn version_1_intents_keep_their_meaning_and_their_queue() {
        let planned = PlannedMove { source: ReplicaId(7), destination: TargetId(2), stored_bytes: 9 };
        let placement = Placement { pool: Some("p".into()), ..Placement::default() };
        let restripe = MigrationKind::Restripe { change: Vec::new().into(), placement: placement.clone() };
        // Each is paused, and has a bandwidth limit of 3.
        let cases: [(&[u8], _); 6] = [
            (&[3, 0, 0, 1, 0, 0, 0, 0, 1, 3, 0], MigrationKind::Restore),
            (&[4, 0, 0, 1, 0, 0, 0, 0, 1, 3, 0], MigrationKind::Drain),
            (&[5, 1, 7, 2, 9, 0, 1, 0, 0, 0, 0, 1, 3, 0], MigrationKind::Rebalance(vec![planned])),
            (&[5, 0, 1, 1, 1, 0, 0, 0, 0, 1, 3, 0], MigrationKind::Job(ArchiveJob::Release)),
            (&[5, 0, 0, 1, 1, 1, b'p', 0, 0, 0, 1, 3, 0], MigrationKind::Migrate(placement)),
            (&[5, 0, 0, 1, 1, 1, b'p', 0, 0, 1, 0, 1, 3, 0], restripe),
        ];
        for (bytes, kind) in cases {
            let expected = MigrationIntent { is_paused: true, ..MigrationIntent::new(kind, Some(3)) };
            assert_eq!(decode_value(bytes), Ok(expected.clone()));
            assert_eq!(expected.get_priority() as u8, bytes[0], "the key of `QUEUED_MIGRATIONS`");
            assert_eq!(decode_value(&encode_value(&expected)), Ok(expected));
        }
    }
}
