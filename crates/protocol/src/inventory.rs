//! What targets store about their files, from which a restore of the metadata rebuilds the layouts.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stripefs_layout::{
    ClusterVersion, Epoch, FileId, Generation, ObjectId, ReplicaId, Sequence, ServerId, ShardId, TargetId,
    Timestamp,
};

use crate::archive::TierIdentity;
use crate::backup::BackupId;
use crate::coding::FragmentKey;
use crate::history::CommittedPrefix;
use crate::{VersionSet, compute_checksum};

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

impl InventoryContent {
    pub fn get_object(&self) -> Option<&ObjectInventory> {
        match self {
            Self::Object(inventory) => Some(inventory),
            Self::Shard(_) => None,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InventoryEntry {
    pub file: FileId,
    pub replica: ReplicaId,
    pub stored_bytes: u64,
    pub content: InventoryContent,
}

/// Identifies one fragment on one shard, in a fifth of the size of its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FragmentDigest([u8; 8]);

impl FragmentDigest {
    /// Codeword IDs are random, so only the other fields need mixing.
    pub fn new(shard: ShardId, key: FragmentKey) -> Self {
        let fields = [shard.0, key.stamp.0, key.index.into()].map(u64::to_le_bytes);
        let codeword = u128::from_le_bytes(key.codeword.0);
        let checksum = u64::from(compute_checksum(fields.as_flattened()));
        Self(((codeword >> 64) as u64 ^ codeword as u64 ^ checksum).to_le_bytes())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExtentVersion {
    pub range: Range<u64>,
    /// Zero for a fill, which every write replaces.
    pub sequence: Sequence,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CodedExtent {
    pub version: ExtentVersion,
    pub data_count: u8,
    pub fragments: Vec<FragmentDigest>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum IndexContent {
    /// What a shard has.
    Fragments(Vec<FragmentDigest>),
    /// Of an object's index and tail.
    References(Vec<CodedExtent>),
    /// The extents that can replace a listed reference: those of the tail, those below a fill in the tail, and all of a
    /// replica that lacks earlier versions.
    Overwrites(Vec<ExtentVersion>),
}

/// A part of one replica's index.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IndexPage {
    pub file: FileId,
    /// The object in the keys of these fragments. Overwrites have the highest ID.
    pub owner: ObjectId,
    pub replica: ReplicaId,
    /// Unique within the replica, and the same in a repeated listing.
    pub number: u64,
    pub content: IndexContent,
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
    Replicas {
        disk: u128,
        entries: Bytes,
    },
    /// The rest of the disk cannot be listed.
    Failure {
        disk: u128,
        error: String,
    },
    /// Follows the last disk. `hints` are in the order of the disks in `JoinCluster`.
    End {
        hints: Vec<RestoreHints>,
        settings: LearnedSettings,
    },
    Indexes(Vec<IndexPage>),
    /// The highest format version of the server's disks. It is the first part, so that a server and a restore notice if
    /// the other has an earlier release.
    Start(ClusterVersion),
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
    pub ancestry: RestoreAncestry,
}

/// The last restores from which a cluster descends, the oldest first. Each is its first epoch, which is random and
/// above the epochs on all disks that have reported to it, and its backup.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreAncestry(Vec<(Epoch, BackupId)>);

impl RestoreAncestry {
    /// Keeps a disk's label within its block.
    pub const MAX_RESTORE_COUNT: usize = 16;

    pub fn add_restore(&mut self, epoch: Epoch, backup: BackupId) {
        self.0.push((epoch, backup));
        self.0.drain(..self.0.len().saturating_sub(Self::MAX_RESTORE_COUNT));
    }

    pub fn get_last_restore(&self) -> Option<(Epoch, BackupId)> {
        self.0.last().copied()
    }

    /// Returns whether this cluster has the last restore of `other`, if there is one, and a later one.
    pub fn descends_from(&self, other: &Self) -> bool {
        self.get_last_restore() > other.get_last_restore()
            && other.get_last_restore().is_none_or(|restore| self.0.contains(&restore))
    }

    /// Returns whether a restore has led to this cluster from a state that precedes `backup`, whose cluster has `other`.
    pub fn has_abandoned(&self, other: &Self, backup: BackupId) -> bool {
        let restore = other.get_last_restore();
        let (earlier, later) = self.0.split_at(self.0.partition_point(|known| Some(*known) <= restore));
        let may_be_dropped = later.len() >= Self::MAX_RESTORE_COUNT;
        let is_ancestor = earlier.last().copied() == restore || may_be_dropped;
        later.first().is_some_and(|(_, source)| !is_ancestor || *source < backup)
    }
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
    /// For each server, the lowest ID in its failure domain. May be cut off.
    pub domains: Vec<u16>,
    /// A bitmap of the targets that are out of service and that no file references. May be cut off.
    pub rebuilt_targets: Vec<u8>,
}

impl MembershipSummary {
    /// Keeps a disk's label within its block.
    pub const MAX_SERVER_COUNT: usize = 3072;

    /// Cuts the other lists to the bytes that `servers` leaves. A restore assumes the worst for a missing entry.
    pub fn truncate_lists(&mut self) {
        let free_bytes = Self::MAX_SERVER_COUNT.saturating_sub(self.servers.len());
        self.domains.truncate(free_bytes / 2);
        self.rebuilt_targets.truncate(free_bytes - 2 * self.domains.len());
    }

    pub fn get_domain(&self, server: ServerId) -> u32 {
        self.domains.get(server.0 as usize).map_or(server.0, |&first_id| first_id.into())
    }

    pub fn is_target_rebuilt(&self, target: TargetId) -> bool {
        self.rebuilt_targets.get(target.0 as usize / 8).is_some_and(|bits| bits & (1 << (target.0 % 8)) != 0)
    }
}
