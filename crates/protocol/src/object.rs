//! An object's configuration, which the controller commits and the primary activates.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use stripefs_layout::{Epoch, FileId, Generation, ObjectId, ReplicaId, Stripe, TargetId};

/// Where a replica is. A server that changes its address registers again, which forces a new epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ReplicaLocation {
    pub replica: ReplicaId,
    pub target: TargetId,
    pub address: SocketAddr,
}

/// What an object stores about its owner, so that a disk can be checked against the layouts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ObjectIdentity {
    pub object: ObjectId,
    pub file: FileId,
    pub component_index: u16,
    pub stripe_index: u16,
    pub stripe: Stripe,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Member {
    pub location: ReplicaLocation,
    /// True until the controller has seen the replica exist. Only such a replica may be created.
    pub is_new: bool,
}

/// What the controller knows about the disk of a prior write set's member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DiskTrust {
    /// It has all that it acknowledged, unless it reports a rollback.
    Full,
    /// Its server has restarted, and a rollback to after its last heartbeat would have gone unnoticed.
    Unproven {
        /// No write was acknowledged after this generation began, so a history that has it lacks at most
        /// fills and generation changes, which are repeated.
        sufficient_generation: Option<Generation>,
        /// The rollback that it reports did not affect this epoch.
        is_epoch_retained: bool,
    },
    /// It will not answer.
    Lost,
}

/// The write set of an earlier epoch that may have acknowledged writes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PriorWriteSet {
    pub epoch: Epoch,
    pub members: Vec<Member>,
    /// In the order of `members`. It may change within an epoch.
    pub trust: Vec<DiskTrust>,
    /// It has committed nothing, so a fence only has to stop its reads.
    pub is_read_only: bool,
}

/// The write sets are immutable for one `epoch`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ObjectConfiguration {
    pub identity: ObjectIdentity,
    pub epoch: Epoch,
    /// The replicas that must hold a write before it is acknowledged. The first is the primary.
    pub write_set: Vec<Member>,
    /// The last epoch known to have been activated, and every later one before `epoch`.
    pub prior_write_sets: Vec<PriorWriteSet>,
}

/// A generation change. An object applies each one at most once, in its history like a write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GenerationChange {
    pub generation: Generation,
    /// Discards the bytes at and after this offset.
    pub truncate_offset: Option<u64>,
    /// Forgets the modification time, because the metadata service has set it explicitly.
    pub clears_modification_time: bool,
    /// Makes a new object backed up to this offset.
    pub backing_length: Option<u64>,
}
