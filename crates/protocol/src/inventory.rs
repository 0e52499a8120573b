//! What targets store about their files, from which a restore of the metadata rebuilds the layouts.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stripefs_layout::{
    Epoch, FileId, Generation, ObjectId, ReplicaId, Sequence, ServerId, ShardId, TargetId, Timestamp,
};

use crate::VersionSet;
use crate::archive::TierIdentity;
use crate::history::CommittedPrefix;

/// A file's owner and layout, which each replica of its objects stores. The default is the absence of one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileLabel {
    /// The generation, the revision of the file's record and the inode's change time. A target keeps the highest.
    pub version: (Generation, u64, Timestamp),
    /// Only the metadata service decodes it.
    pub content: Bytes,
}

impl FileLabel {
    /// Returns whether `label` was newer.
    pub fn merge_label(&mut self, label: Self) -> bool {
        let is_newer = label.version > self.version;
        if is_newer {
            *self = label;
        }
        is_newer
    }
}

/// The state of an object's replica, as if it had committed its tail.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ObjectInventory {
    pub object: ObjectId,
    pub label: FileLabel,
    pub fenced_epoch: Epoch,
    pub activated_epoch: Epoch,
    /// Of `activated_epoch`.
    pub write_set: Vec<(ReplicaId, TargetId)>,
    /// Without the tail.
    pub committed: CommittedPrefix,
    pub last_sequence: Sequence,
    pub covered: VersionSet,
    pub is_complete: bool,
    pub generation: Generation,
    pub size: u64,
    pub modification_time: Option<Timestamp>,
    pub needs_backing: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum InventoryContent {
    Object(Box<ObjectInventory>),
    Shard(ShardId),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InventoryEntry {
    pub file: FileId,
    pub replica: ReplicaId,
    pub stored_bytes: u64,
    pub content: InventoryContent,
}

/// A server's answer to [`crate::metadata::Suspension::Restoring`]. It has not registered, so its disks do not change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportInventory {
    /// As in the server's `JoinCluster`.
    pub incarnation: u64,
    pub part: InventoryPart,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum InventoryPart {
    /// `entries` is an encoded list of [`InventoryEntry`].
    Replicas { disk: u128, entries: Bytes },
    /// The rest of the disk cannot be listed.
    Failure { disk: u128, error: String },
    /// Follows the last disk. `hints` are in the order of the disks in `JoinCluster`.
    End { hints: Vec<RestoreHints>, settings: LearnedSettings },
}

/// What a server has recorded beside its configuration.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LearnedSettings {
    pub revoked_names: BTreeSet<String>,
    /// Empty if they have never differed from the configured ones.
    pub metadata_addresses: Vec<SocketAddr>,
}

/// What a disk's label tells a restore about the changes since its backup. Labels before format version 4 have the default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreHints {
    pub ids: Option<(ServerId, TargetId)>,
    /// Of the server's last registration.
    pub disk_count: u32,
    pub membership: Option<MembershipSummary>,
    pub tier: Option<TierIdentity>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ServerContent {
    /// No machine has this ID.
    Placeholder,
    /// No file references a replica on the server.
    Empty,
    Referenced,
    /// A file references a replica on one of the server's lost disks, or the server was removed with such a replica.
    Lost,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MembershipSummary {
    /// Orders summaries, also across restores.
    pub epoch: Epoch,
    /// Without placeholders.
    pub server_count: u32,
    pub target_count: u32,
    /// Indexed by the server's ID, and cut off at [`Self::MAX_SERVER_COUNT`].
    pub servers: Vec<ServerContent>,
}

impl MembershipSummary {
    /// Keeps a disk's label within its block.
    pub const MAX_SERVER_COUNT: usize = 3072;
}
