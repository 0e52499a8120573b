//! Requests from administrators.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stripefs_layout::{
    ComponentChange, FileId, Generation, MetadataNodeId, MigrationId, Placement, ServerId, StripingChange,
    TargetId, Timestamp,
};

use super::consistency::*;
use super::data_status::*;
use super::jobs::*;
use super::monitoring::*;
use super::policy::*;
use super::quota::*;
use super::scheduling::*;
use super::{DiskHealth, MetadataError, MetadataRequest, RequestId, SetSlowdownBudget, TargetUsage};
use crate::backup::{BackupPart, ReadBackupPart, RecordExistingBackups, StoreBackup};
use crate::define_requests;
use crate::import::{
    BeginImport, ImportStatus, ListImports, PublishImport, PublishRestoredImport, RemoveImport, UpdateImport,
    UpdateImportEntries, UpdatedDirectory, UpdatedImportEntries,
};
use crate::metadata::archive::*;
use crate::storage::CopyPriority;
use crate::verification::{
    CodewordCheck, ListSharedSlices, ListTargetReports, ReportTargets, SharedSlicePage, VerifyCodewords,
};

define_requests! {
    AdministrationRequest within MetadataRequest::Administration, MetadataError {
        GetStatus => ClusterStatus,
        GetPaths => Vec<Option<Bytes>>,
        StartMigration => MigrationId,
        GetMigrations => Vec<MigrationReport>,
        CancelMigration => MigrationReport,
        GetLayoutLocks => LayoutLockSummary,
        PauseMigrations => (),
        PlanRebalance => Vec<TargetPlan>,
        StartRebalance => RebalanceStatus,
        GetRebalance => RebalanceStatus,
        CancelRebalance => RebalanceStatus,
        SetCopyCount => (),
        VerifyReplica => Option<Comparison>,
        VerifyCodewords => Option<CodewordCheck>,
        CheckServerStop => StopCheck,
        CheckTarget => Result<CheckedPage, CheckFailure>,
        SetServerState => (),
        SetSlowdownBudget => (),
        ChangeMetadataMembership => (),
        SetRevocation => (),
        ListRevokedNames => std::collections::BTreeSet<String>,
        ListAppliedRevocations => std::collections::BTreeSet<String>,
        GetCredentialName => String,
        ConfigureTier => (),
        StartArchiveAction => MigrationId,
        GetActivity => ActivitySummary,
        ListNodes => Vec<NodeStatus>,
        ListClients => Vec<ClientStatus>,
        ListLocks => LockList,
        EvictSession => (),
        ListMigrations => Vec<MigrationReport>,
        ListUnreadableFiles => FilePage,
        SetQuota => (),
        ListQuotas => QuotaReport,
        ReadBackupPart => BackupPart,
        StoreBackup => (),
        RecordExistingBackups => (),
        FindPendingWork => Option<String>,
        ListTargetReports => Vec<ReportTargets>,
        ListSharedSlices => Option<SharedSlicePage>,
        DeclareTargetLost => (),
        GetSlowCalls => Vec<(stripefs_layout::SessionId, SlowCall)>,
        BeginImport => ImportStatus,
        UpdateImport => UpdatedDirectory,
        PublishImport => (),
        RemoveImport => bool,
        ListImports => Vec<ImportStatus>,
        SetJobLimits => (),
        ListJobLimits => Vec<(JobSubject, JobLimits)>,
        ListReferringPrimaries => ReferringPrimaries,
        AddPolicy => (),
        RemovePolicy => (),
        RunPolicy => u64,
        ListPolicies => Vec<PolicyStatus>,
        PreviewPolicy => PolicyPreview,
        GetRestoreRetention => Option<RestoreRetention>,
        EndRestoreRetention => (),
        UpdateImportEntries => UpdatedImportEntries,
        PublishRestoredImport => (),
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetStatus;

/// Ends the wait for a disk that has failed, or that its server could not open in time. The disk counts again once its
/// server registers with it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DeclareTargetLost {
    pub target: stripefs_layout::TargetId,
}

/// Describes some work that the leader has yet to finish in the background, if there is any.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindPendingWork;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MetadataReplicaStatus {
    pub id: MetadataNodeId,
    pub address: SocketAddr,
    pub is_leader: bool,
    pub is_voter: bool,
    pub is_reachable: bool,
    /// Log entries that the replica lacks.
    pub lag: u64,
}

/// The state that the administrator has set for a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ServerState {
    Active,
    /// Its replicas move away, and it gets new ones only if writes would otherwise wait. Done when no
    /// layout references it.
    Draining,
    /// Lost permanently: its replicas are rebuilt from the other copies at once.
    Removed,
}

/// What is far slower for a target than for the others of its pool.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum SlowCause {
    #[error("disk writes")]
    DiskWrites,
    #[error("disk reads")]
    DiskReads,
    #[error("link or CPU")]
    Server,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TargetStatus {
    pub id: TargetId,
    pub health: DiskHealth,
    /// Set while the target is avoided as slow.
    pub slow_cause: Option<SlowCause>,
    /// Some replica has unreadable or corrupt bytes that are not repaired yet.
    pub has_damage: bool,
    /// Another copy may have some of those bytes.
    pub has_repairable_damage: bool,
    pub usage: TargetUsage,
    /// Replicas that a layout or a migration references.
    pub referenced_replica_count: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ServerStatus {
    pub id: ServerId,
    pub name: String,
    pub address: SocketAddr,
    pub failure_domain: String,
    pub pool: Option<String>,
    pub state: ServerState,
    pub is_up: bool,
    pub targets: Vec<TargetStatus>,
    /// The configured directories that the server could not open when it started.
    pub omitted_targets: Vec<String>,
    /// Why a drain makes no progress.
    pub drain_blocker: Option<String>,
    pub drain_progress: Option<DrainProgress>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct DrainProgress {
    /// The most that has remained since the drain began.
    pub total_bytes: u64,
    pub remaining_bytes: u64,
    pub bytes_per_second: u64,
}

impl DrainProgress {
    /// Stays below 100, because the last swap follows the last byte.
    pub fn get_moved_percent(&self) -> u64 {
        let moved_bytes = u128::from(self.total_bytes.saturating_sub(self.remaining_bytes));
        (100 * moved_bytes / u128::from(self.total_bytes.max(1))).min(99) as u64
    }

    pub fn estimate_time_left(&self) -> Option<Duration> {
        (self.bytes_per_second > 0)
            .then(|| Duration::from_secs(self.remaining_bytes.div_ceil(self.bytes_per_second)))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterStatus {
    pub metadata_replicas: Vec<MetadataReplicaStatus>,
    pub servers: Vec<ServerStatus>,
    pub data: DataStatus,
    pub file_count: u64,
    pub session_count: u64,
    pub tier: Option<TierStatus>,
}

/// Returns one absolute path for each file, or `None` if it is unlinked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetPaths {
    pub files: Vec<FileId>,
}

impl GetPaths {
    pub const MAX_FILE_COUNT: usize = 2048;
    /// Linux's `PATH_MAX`. Of a longer path, the reply has `...` and the last components.
    pub const LENGTH_LIMIT: usize = 4096;
}

/// Moves a file to other servers, as far as `placement` allows any.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StartMigration {
    pub id: RequestId,
    pub file: FileId,
    pub placement: Placement,
    /// Replaces the file's objects with ones that have this striping.
    #[serde(serialize_with = "serialize_restriping", deserialize_with = "deserialize_restriping")]
    pub restriping: Option<StripingChange>,
    /// Bytes per second of the background copy.
    pub bandwidth_limit: Option<u64>,
}

/// The log of format version 1 has an `Option<Vec<ComponentChange>>`, which encodes like the first two variants.
#[derive(Serialize, Deserialize)]
enum StoredRestriping {
    Unchanged,
    Components(Vec<ComponentChange>),
    Striping(StripingChange),
}

fn serialize_restriping<S: serde::Serializer>(
    change: &Option<StripingChange>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    change.clone().map_or(StoredRestriping::Unchanged, StoredRestriping::Striping).serialize(serializer)
}

fn deserialize_restriping<'de, D: serde::Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<StripingChange>, D::Error> {
    Ok(match StoredRestriping::deserialize(deserializer)? {
        StoredRestriping::Unchanged => None,
        StoredRestriping::Components(components) => Some(components.into()),
        StoredRestriping::Striping(change) => Some(change),
    })
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MigrationPhase {
    Queued,
    Copying,
    Mirroring,
    /// Swapped. The new configurations are being activated.
    Activating,
    /// Swapped to backed objects, which are being filled.
    Filling,
    Finished,
    Aborted {
        reason: String,
    },
    /// It will end as aborted, once the old locations have the fragments that were written meanwhile.
    Reverting {
        reason: String,
    },
}

impl MigrationPhase {
    /// Returns whether the swap can no longer happen.
    pub fn has_abort_won(&self) -> bool {
        matches!(self, Self::Aborted { .. } | Self::Reverting { .. })
    }

    pub fn has_ended(&self) -> bool {
        matches!(self, Self::Finished | Self::Aborted { .. })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MigrationReport {
    pub id: MigrationId,
    pub file: FileId,
    pub priority: CopyPriority,
    pub cause: MigrationCause,
    pub phase: MigrationPhase,
    pub copied_bytes: u64,
    pub total_bytes: u64,
    pub old_generation: Generation,
    pub new_generation: Option<Generation>,
    /// When the leader proposed the swap of the moved replicas, by its clock.
    pub swap_time: Option<Timestamp>,
    /// When the leader proposed the migration's end. After a swap, every object then refuses the old generation.
    pub end_time: Option<Timestamp>,
    pub wait_reason: Option<WaitReason>,
    pub archive_action: Option<ArchiveAction>,
    /// The remaining bytes at the recent copy rate.
    pub time_left: Option<Duration>,
}

/// The command or the policy that has started a migration.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MigrationCause {
    Drain,
    Rebalance,
    /// `stripefs migrate`.
    Manual,
    Repack,
    /// See [`MigrationReport::archive_action`].
    Archive,
    Restore,
}

/// Returns the listed migrations, or without any the first unfinished ones.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetMigrations {
    pub ids: Vec<MigrationId>,
    /// Waits up to a second for the first of `ids` to end.
    pub waits: bool,
}

impl GetMigrations {
    /// The limit of a request without IDs.
    pub const MAX_LISTED_COUNT: usize = 1000;
}

/// Counts the sessions that hold a layout lock on `file`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetLayoutLocks {
    pub file: FileId,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LayoutLockSummary {
    pub holder_count: u64,
    /// The holders that have not acknowledged a revocation.
    pub outdated_holder_count: u64,
    /// When the leader received the last acknowledgement, by its clock.
    pub last_revocation_time: Option<stripefs_layout::Timestamp>,
}

/// Aborts a migration unless its swap has won.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CancelMigration {
    pub id: MigrationId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetServerState {
    pub servers: Vec<ServerId>,
    pub state: ServerState,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ChangeMetadataMembership {
    /// Adds a running replica with an empty disk as a learner, and promotes it once it has caught up.
    Add {
        address: SocketAddr,
    },
    Remove {
        id: MetadataNodeId,
    },
}

/// Revokes all credentials that have one of `names`, or accepts them again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetRevocation {
    pub names: Vec<String>,
    pub is_revoked: bool,
}

/// Storage servers may send it too.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListRevokedNames;

/// Like [`ListRevokedNames`], but any replica answers it from its own state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListAppliedRevocations;

/// Every metadata replica answers it, with the name in its own credential.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetCredentialName;
