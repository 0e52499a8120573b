//! Requests of a rolling upgrade. A node of version 4 answers each with `InvalidRequest`.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use stripefs_layout::{ClientId, ClusterVersion, SessionId, Timestamp};

use super::{ClientDescription, GetTrashRetention, MetadataError, MetadataRequest};
use crate::define_requests;

define_requests! {
    VersionRequest within MetadataRequest::Version, MetadataError {
        GetReplicaVersion => ClusterVersion,
        GetClusterVersion => ClusterVersion,
        ReportServerVersion => CommittedVersion,
        ReportClientVersion => CommittedVersion,
        GetUpgradeStatus => UpgradeStatus,
        FinalizeUpgrade => UpgradeStatus,
        ReportClock => Timestamp,
        GetTrashRetention => std::time::Duration,
        GetReplicaFreeBytes => Option<u64>,
    }
}

/// Returns the newest version that the receiving metadata replica supports, whether or not it leads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetReplicaVersion;

/// Returns the free space of the receiving metadata replica's file system, whether or not it leads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetReplicaFreeBytes;

/// Returns the committed version. Every role may send it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetClusterVersion;

/// Precedes each `JoinCluster`, and is repeated until the cluster has reached `version`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportServerVersion {
    /// Ties the report to one process, since the next one may be of the previous release.
    pub incarnation: u64,
    pub version: ClusterVersion,
}

/// Sent to each leader, and repeated until the cluster has reached `version`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportClientVersion {
    pub session: SessionId,
    /// Ties the report to one process, since a mount's session outlives its worker.
    pub client: ClientId,
    pub version: ClusterVersion,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommittedVersion {
    pub version: ClusterVersion,
    /// A leader keeps the reports in its memory, so the next one needs them again.
    pub leader_term: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetUpgradeStatus;

/// Raises the committed version to the leader's, unless a node blocks that. Returns the status afterwards.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FinalizeUpgrade;

/// Advances a new leader's cluster clock to the client's estimate of the previous leader's. Returns the leader's time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportClock {
    pub time: Timestamp,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeVersion {
    /// `None` for a metadata replica.
    pub server_name: Option<String>,
    pub address: SocketAddr,
    /// `None` if the node is down.
    pub version: Option<ClusterVersion>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClientVersion {
    pub session: SessionId,
    pub description: ClientDescription,
    /// `None` if the client has not contacted this leader.
    pub version: Option<ClusterVersion>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UpgradeStatus {
    pub committed_version: ClusterVersion,
    /// The version to which the leader would finalize.
    pub leader_version: ClusterVersion,
    /// All metadata replicas including learners, and all storage servers that are not removed.
    pub nodes: Vec<NodeVersion>,
    pub clients: Vec<ClientVersion>,
}

impl UpgradeStatus {
    pub fn is_finalized(&self) -> bool {
        self.committed_version >= self.get_target_version()
    }

    /// Returns the version to which the upgrade leads. The leader may still have the previous one.
    pub fn get_target_version(&self) -> ClusterVersion {
        self.leader_version.max(ClusterVersion::CURRENT)
    }

    /// Returns the nodes that might not follow a finalization. Clients block none.
    pub fn list_blocking_nodes(&self) -> impl Iterator<Item = &NodeVersion> {
        self.nodes
            .iter()
            .filter(|node| !self.is_finalized() && node.version < Some(self.get_target_version()))
    }
}

impl MetadataError {
    /// The refusal of `feature`, which the previous release lacks, while the cluster is at its version.
    pub fn from_pending_finalization(feature: &str) -> Self {
        Self::InvalidRequest(format!(
            "{feature} needs cluster version {}; upgrade all servers, and run `stripefs upgrade finalize`",
            ClusterVersion::CURRENT
        ))
    }
}
