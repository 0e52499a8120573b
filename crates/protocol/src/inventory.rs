//! What targets store about their files, from which a restore of the metadata rebuilds the layouts.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stripefs_layout::{
    Epoch, FileId, Generation, ObjectId, ReplicaId, Sequence, ShardId, TargetId, Timestamp,
};

use crate::VersionSet;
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
    /// A disk's ID, and an encoded list of [`InventoryEntry`]. `None` follows the last page of the last disk.
    pub page: Option<(u128, Bytes)>,
}
