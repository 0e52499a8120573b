//! What storage servers and the metadata service show each other, so that each notices when the other's state
//! has gone back in time.

use serde::{Deserialize, Serialize};
use stripefs_layout::{Epoch, ReplicaId};

/// A point in the history of the metadata.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MetadataPosition {
    /// See [`crate::CapabilityKey::derive_cluster_id`].
    pub cluster: u64,
    /// Chosen at random by each leader, so that restored metadata cannot reach a position a second time.
    pub timeline: u64,
    /// Increases shortly after each change, across timelines.
    pub mark: u64,
}

/// What a storage server records on each of its disks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskLabel {
    /// The last processes that began to register with this disk, the newest last.
    pub incarnations: Vec<u64>,
    pub metadata_position: Option<MetadataPosition>,
    /// As in [`MetadataEvidence`].
    pub last_epoch: Epoch,
    /// The zeros that pad a label without this field decode as its default.
    pub restore_hints: crate::inventory::RestoreHints,
}

/// The metadata is not older than this, unless it was rolled back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MetadataEvidence {
    pub position: Option<MetadataPosition>,
    /// The highest ID of a stored replica. It covers the time that `position` takes to reach a disk.
    pub last_replica: ReplicaId,
    /// The highest epoch that a leader has sent. It does the same for reconfigurations, generations and deletions.
    pub last_epoch: Epoch,
}

/// The durable counter of a disk when a process ended, from a record that is not on that disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FinalCounter {
    pub disk: u128,
    pub incarnation: u64,
    pub durable_counter: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DiskEvidence {
    /// As in [`DiskLabel`].
    pub incarnations: Vec<u64>,
    pub metadata: MetadataEvidence,
    /// Of the cluster that `metadata` is from.
    pub ancestry: crate::inventory::RestoreAncestry,
}

/// Why the leader serves no client.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum Suspension {
    #[error("too few storage servers have confirmed that the metadata is current")]
    Unverified,
    #[error("the metadata was rolled back: {0}")]
    RolledBack(String),
    /// Asks a server that has not registered for its [`crate::inventory::ReportInventory`].
    #[error("it is being restored from a backup")]
    Restoring,
}
