//! Requests from storage servers.

use std::net::SocketAddr;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use stripefs_layout::{Epoch, ReplicaId, ServerId, ShardId, TargetId};

use super::{
    DiskEvidence, FinalCounter, MetadataError, MetadataEvidence, MetadataPosition, MetadataRequest,
    ReportNode,
};
use crate::archive::TierConfiguration;
use crate::inventory::{MembershipSummary, ReportInventory, RestoreAncestry};
use crate::object::{ObjectIdentity, ReplicaLocation};
use crate::verification::{CodewordCheck, ReportTargets, ScrubCodewords, ScrubSharedSlices, SharedSlicePage};
use crate::{CapabilityKey, define_requests};

define_requests! {
    ServerRequest within MetadataRequest::Server, MetadataError {
        JoinCluster => Registration,
        Heartbeat => HeartbeatResponse,
        ReportProblems => (),
        ReportStop => (),
        ReportNode => (),
        ScrubCodewords => Option<CodewordCheck>,
        ReportInventory => (),
        ReportTargets => (),
        ScrubSharedSlices => Option<SharedSlicePage>,
        ChoosePeer => Option<SocketAddr>,
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TargetUsage {
    pub capacity_bytes: u64,
    /// What new writes may use: the reserve for deletion and compaction is excluded.
    pub available_bytes: u64,
    /// Live file data.
    pub stored_bytes: u64,
    pub replica_count: u64,
}

/// What a disk records about itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskIdentity {
    /// Chosen at random when the disk is formatted.
    pub disk: u128,
    /// Increases with every flush and never decreases, unless the disk is rolled back.
    pub durable_counter: u64,
}

/// Sent at every start, before the server serves anything.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JoinCluster {
    pub server: RegisterServer,
    /// In the order of `server.disks`.
    pub disks: Vec<DiskEvidence>,
    pub final_counters: Vec<FinalCounter>,
    /// Some of the omitted targets are still being opened.
    pub has_pending_targets: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RegisterServer {
    /// Identifies the server across restarts and disk replacements.
    pub name: String,
    /// Chosen at random at each start. A repeated or delayed request is then not a new registration.
    pub incarnation: u64,
    /// The epoch of the registration that this one replaces, or zero for a new server. A process learns it from
    /// `MetadataError::StaleRegistration`, so a dead process's delayed request cannot replace a later registration.
    pub previous_registration: Epoch,
    pub address: SocketAddr,
    pub failure_domain: String,
    pub pool: Option<String>,
    pub disks: Vec<(DiskIdentity, TargetUsage)>,
    /// The configured directories that the server could not open when it started.
    pub omitted_targets: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TargetRegistration {
    pub target: TargetId,
    /// The epoch of the last registration at which the disk was found rolled back, or zero.
    pub rollback_epoch: Epoch,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Registration {
    pub server: ServerId,
    /// The server takes part in no lower epoch, because it may have forgotten its role in one.
    pub epoch: Epoch,
    /// In the order of `RegisterServer::disks`.
    pub targets: Vec<TargetRegistration>,
    pub capability_key: CapabilityKey,
    pub position: Option<MetadataPosition>,
    pub ancestry: RestoreAncestry,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskHealth {
    Healthy,
    /// Writes are waiting and none has completed recently. In a status, the disk may instead be avoided
    /// because it is far slower than the others.
    Stalled,
    /// A write or flush failed. The target stays offline until its server restarts.
    Failed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum DamageState {
    /// The target has not checked its files since its start.
    #[default]
    Unchecked,
    Clean,
    /// Some replica has unreadable or corrupt bytes that are not repaired yet.
    Damaged,
    /// The same, but the other members lack all of those bytes too.
    Unrepairable,
}

/// How fast a disk, a link or a whole server has recently served its requests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Speed {
    /// Bytes per second of the time in which a request was outstanding. `None` before the first request.
    pub rate: Option<u64>,
    /// Requests have been waiting for long.
    pub is_backlogged: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TargetHeartbeat {
    pub target: TargetId,
    pub durable_counter: u64,
    pub usage: TargetUsage,
    pub health: DiskHealth,
    pub damage: DamageState,
    pub write_speed: Speed,
    pub read_speed: Speed,
}

/// How many of the last heartbeats were late, while another metadata replica answered at once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LeaderDelay {
    #[default]
    Rare,
    Frequent,
    Constant,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    pub server: ServerId,
    pub registration: Epoch,
    pub targets: Vec<TargetHeartbeat>,
    /// Of the server's link and CPUs.
    pub node_speed: Speed,
    /// The shortest of the last heartbeats.
    pub round_trip: std::time::Duration,
    pub leader_delay: LeaderDelay,
    /// The revision of the archive tier's configuration that the server has, or zero.
    pub tier_revision: u64,
    pub evidence: MetadataEvidence,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HeartbeatResponse {
    /// False if the server was removed, or another process registered under its name. It must exit.
    pub is_registered: bool,
    /// The archive tier's configuration, if it is newer than the server's.
    pub tier: Option<TierConfiguration>,
    /// `None` until the leader has verified its state.
    pub position: Option<MetadataPosition>,
    pub budgets: SpaceBudgets,
    pub membership: Option<MembershipSummary>,
}

/// What each target of a server may add to the pools until the next heartbeat reply. `None` is no limit.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SpaceBudgets {
    /// The file data that its primaries may add.
    pub growth_bytes: Option<u64>,
    /// The data of overwrites that take more space than they free. Further ones are delayed.
    pub expansion_bytes: Option<u64>,
    /// The fragments that it may store for files that span pools.
    pub fragment_bytes: Option<u64>,
    pub backups: Vec<BackupBudget>,
}

/// The data that a target's primaries may add to backups in another pool.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BackupBudget {
    /// The members of that pool, in ascending order.
    pub targets: Vec<TargetId>,
    pub bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Problem {
    /// The primary lacks the configuration, a generation, or committed data.
    NotReady,
    /// The primary or a member refuses `epoch` as older than its registration.
    EpochTooOld,
    MemberUnreachable(ReplicaLocation),
    MemberMissing(ReplicaLocation),
    MemberFull(ReplicaLocation),
    /// A checksum failed, and no member of the write set has an intact copy.
    DataLost {
        replica: ReplicaId,
        range: Range<u64>,
        /// False if no other member has caught up to the version yet.
        is_conclusive: bool,
    },
    /// A checksum failed on a replica that cannot repair itself.
    ReplicaCorrupt(ReplicaId),
    /// The primary refuses writes that add data, because its target's budget for a member's pool is exhausted.
    BudgetExhausted,
    /// A fragment of the shard is missing or corrupt. The report's identity has only the file.
    ShardIncomplete(ShardId),
    /// The primary has waited in vain for the bytes of a read from other servers.
    SourcesUnreachable,
    /// Beyond the growth budget, an overwrite of coded data has taken more space than it frees.
    Expansion,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProblemReport {
    pub identity: ObjectIdentity,
    /// The highest epoch that the reporting replica has seen.
    pub epoch: Epoch,
    pub problem: Problem,
}

/// Answered at once; the controller responds with `Configure`. Repeated while a problem lasts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportProblems {
    /// Has no meaning. It tests whether the sender's link carries large packets.
    pub padding: Vec<u8>,
    pub reports: Vec<ProblemReport>,
}

/// Returns a working storage server, whose link shows which end of a failed link is at fault. Since version 5.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChoosePeer {
    pub excluded_addresses: [SocketAddr; 2],
}

/// The process is about to exit, so the leader need not wait for its silence.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportStop {
    pub server: ServerId,
    pub registration: Epoch,
}
