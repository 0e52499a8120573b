//! Requests that schedule migrations, balance targets and change a file's copies.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use stripefs_layout::{FileId, MigrationId, ObjectId, ReplicaId, ServerId, TargetId};

use super::{RequestId, SlowdownBudget};

/// Why an unfinished migration is not copying.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum WaitReason {
    #[error("it is paused")]
    Paused,
    #[error("all migrations are paused")]
    AllPaused,
    #[error("other files are ahead of it in the queue")]
    Queue,
    #[error("migration {0} of the same file runs first")]
    EarlierMigration(MigrationId),
    #[error("the copy slots of server {0} are in use")]
    Slots(ServerId),
    #[error("no server can replace a failed destination")]
    NoDestination,
    #[error("server {0} is unavailable")]
    ServerUnavailable(ServerId),
    /// The error of its last attempt.
    #[error("{0}")]
    Retry(String),
    #[error(
        "server {server} is too slow for the file's writes: they would lose {slowdown_percent}% of their rate, \
         and the slowdown budget is {budget}"
    )]
    HotFile { server: ServerId, slowdown_percent: u8, budget: SlowdownBudget },
    #[error("its new replicas do not fit until other copies end or files are deleted")]
    NoSpace,
}

/// Pauses or resumes migrations. One that has started to mirror finishes regardless.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PauseMigrations {
    pub id: RequestId,
    /// `None` sets the cluster's own flag, which covers drains and later migrations too, but no repair or
    /// restore. A migration runs while neither flag is set.
    pub ids: Option<Vec<MigrationId>>,
    pub is_paused: bool,
}

/// Returns what [`StartRebalance`] would do now.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PlanRebalance {
    /// Balances only this pool. Data never moves between pools.
    pub pool: Option<String>,
    /// A pool is balanced if no target deviates from its share by more than this percentage of it.
    /// Above 0, a deviation of 1 MiB is tolerated too.
    pub threshold_percent: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TargetPlan {
    pub target: TargetId,
    pub server: ServerId,
    pub capacity_bytes: u64,
    pub stored_bytes: u64,
    pub planned_bytes: u64,
}

/// Starts a rebalance unless one is running.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StartRebalance(pub PlanRebalance);

/// Returns the state of the running rebalance, or else of the last one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetRebalance;

/// Ends the rebalance with `number`, if it is running, and aborts its migrations.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CancelRebalance {
    pub number: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RebalanceStatus {
    /// Counts the cluster's rebalances; 0 before the first.
    pub number: u64,
    pub is_running: bool,
    /// Started by the cluster, because a target was filling up.
    pub is_automatic: bool,
    pub is_cancelled: bool,
    /// What the overfull targets hold above their share.
    pub planned_bytes: u64,
    pub moved_bytes: u64,
    pub unfinished_migration_count: u64,
    pub finished_migration_count: u64,
    pub aborted_migration_count: u64,
}

/// Adds or drops copies of each of a file's objects.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetCopyCount {
    pub id: RequestId,
    pub file: FileId,
    /// The request is refused unless the file has this count.
    pub old_copy_count: u8,
    pub copy_count: u8,
}

/// Compares the next part of a member's content, from `offset`, with its primary's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VerifyReplica {
    pub file: FileId,
    pub object: ObjectId,
    pub replica: ReplicaId,
    pub offset: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Discrepancy {
    /// Both replicas hold the versions that wrote these bytes, and still differ.
    Different(Range<u64>),
    /// The bytes of one replica do not match their checksum.
    Corrupt { replica: ReplicaId, range: Range<u64> },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Comparison {
    /// The comparison covers the object up to this offset, which is `u64::MAX` at its end.
    pub end: u64,
    pub equal_bytes: u64,
    /// Bytes whose newest version only one of the replicas had when it was read.
    pub skipped_bytes: u64,
    pub discrepancy: Option<Discrepancy>,
}

/// Checks one page of the files on `servers` for what would become unavailable without those servers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckServerStop {
    pub servers: Vec<ServerId>,
    pub after: Option<(TargetId, FileId)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum StopBlocker {
    #[error("no other available server has a complete copy")]
    LastCopy,
    #[error("too few other failure domains are available for its writes")]
    TooFewDomains,
    #[error("the other servers have too little space to take over its writes")]
    NoSpace,
    #[error("too few of its shards are complete on other available servers")]
    TooFewShards,
    /// Reported for the root directory.
    #[error("too few storage servers would remain for a new metadata leader to verify its state")]
    TooFewWitnesses,
    /// Reported for the root directory.
    #[error("too few failure domains of a pool would remain for writes to new, empty or released files")]
    TooFewDomainsForNewObjects,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StopCheck {
    pub blockers: Vec<(FileId, StopBlocker)>,
    /// The `after` of the next page.
    pub next: Option<(TargetId, FileId)>,
}

/// The reason of a migration that the deletion of its file has aborted.
pub const DELETED_FILE_REASON: &str = "the file was deleted";
