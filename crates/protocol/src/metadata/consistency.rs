//! The comparison of layouts with what targets hold.

use serde::{Deserialize, Serialize};
use stripefs_layout::{FileId, ObjectId, ReplicaId, ServerId, ShardId, TargetId};

/// Where the check of a target continues.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CheckCursor {
    /// Looks on the target for the replicas that layouts reference.
    Referenced { after: Option<(FileId, ReplicaId)> },
    /// Looks in the layouts for the replicas that the target holds.
    Stored { after: Option<ReplicaId> },
    /// Looks on the shards for the fragments that the target's primaries refer to.
    Fragments {
        after: Option<(FileId, ReplicaId)>,
        /// Where the replica `after` continues, unless it is finished.
        offset: Option<u64>,
    },
}

impl CheckCursor {
    pub const START: Self = Self::Referenced { after: None };
}

/// Checks one page of a target's replicas. The leader keeps no state between pages.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckTarget {
    pub target: TargetId,
    pub cursor: CheckCursor,
    /// Starts the rebuild of missing replicas and the deletion of orphaned ones, except those of a [`RestoreRetention`].
    pub repairs: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum InconsistencyKind {
    /// A member of a write set, or a shard, has existed, and no longer does.
    Missing,
    /// No layout references the replica, and it does not await deletion.
    Orphaned,
    /// A member of a write set, or a shard, has bytes that its target cannot read, and has not repaired them yet.
    Damaged,
    /// A shard lacks fragments that an object refers to, or a primary lacks data that no replica has.
    Incomplete,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inconsistency {
    pub kind: InconsistencyKind,
    pub file: FileId,
    pub owner: ReplicaOwner,
    pub replica: ReplicaId,
    /// Differs from the checked target for an incomplete shard, which the checks of several targets can report.
    pub target: TargetId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplicaOwner {
    Object(ObjectId),
    /// An orphan's ID is unknown.
    Shard(Option<ShardId>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckedPage {
    pub replica_count: u64,
    pub inconsistencies: Vec<Inconsistency>,
    /// `None` after the last page.
    pub next: Option<CheckCursor>,
}

/// Lists one page of the replicas of all targets at which [`CheckCursor::Fragments`] would stop. It reads each record once
/// and in stored order, whereas that cursor reads one for each replica. Needs version 5.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListReferringPrimaries {
    pub after: Option<FileId>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReferringPrimaries {
    /// Each with the cursor that starts its check. That has ended once a cursor has no `offset`.
    pub primaries: Vec<(TargetId, CheckCursor)>,
    /// The `after` of the next page.
    pub next: Option<FileId>,
}

/// Why the target gave no answer. It is not a `MetadataError`, which a client would retry.
pub type CheckFailure = String;

/// What a repetition of the last metadata restore may need.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RestoreRetention {
    /// The orphaned replicas up to this ID are not deleted.
    pub last_replica: ReplicaId,
    /// The servers that have a disk which the restore has not used.
    pub absent_servers: Vec<ServerId>,
}

impl RestoreRetention {
    pub fn includes_finding(&self, finding: &Inconsistency) -> bool {
        finding.kind == InconsistencyKind::Orphaned && finding.replica <= self.last_replica
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetRestoreRetention;

/// Makes the retained replicas ordinary orphans. Needs version 6.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EndRestoreRetention;
