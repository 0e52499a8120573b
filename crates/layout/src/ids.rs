//! Typed identifiers and counters. No identifier is ever reused.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! define_id {
    ($(#[$documentation:meta])* $name:ident($integer:ty)) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub $integer);

        impl $name {
            /// Returns the successor, or the same value at the integer's maximum.
            #[must_use]
            pub const fn get_next(self) -> Self {
                Self(self.0.saturating_add(1))
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_id! {
    /// An inode number. The top 16 bits are reserved for a metadata shard number and are zero.
    FileId(u64)
}
define_id! {
    /// One stripe of a file. It keeps its ID when its replicas move.
    ObjectId(u64)
}
define_id! {
    /// One copy of an object on one target.
    ReplicaId(u64)
}
define_id! {
    /// A holder of erasure-coded fragments. It keeps its ID when it moves.
    ShardId(u64)
}
define_id! {
    /// A storage server, numbered from 0 in the order of joining.
    ServerId(u32)
}
define_id! {
    /// One disk of a storage server. An empty disk is always a new target.
    TargetId(u32)
}
define_id! {
    /// A metadata replica.
    MetadataNodeId(u64)
}
define_id! {
    /// One instance of the client library, chosen at random. It outlives the client's sessions.
    ClientId(u64)
}
define_id! {
    /// One lease between a client and the metadata service.
    SessionId(u64)
}
define_id! {
    /// One queued or running migration of one file.
    MigrationId(u64)
}
define_id! {
    /// One version of one file in the archive tier.
    ArchiveCopyId(u64)
}
define_id! {
    /// The version of a file's layout. Storage servers refuse requests with an older one.
    Generation(u64)
}
define_id! {
    /// The version of an object's configuration.
    ///
    /// All epochs come from one cluster-wide counter, which also numbers server registrations and
    /// replica deletions. One comparison therefore orders a configuration against either event.
    Epoch(u64)
}
define_id! {
    /// The position of a mutation in its object's history, counted from 1 across all epochs.
    Sequence(u64)
}

impl FileId {
    /// The root directory.
    pub const ROOT: Self = Self(1);
}

/// Names one mutation. Two replicas that hold the same version also agree on all earlier mutations.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Version {
    pub epoch: Epoch,
    pub sequence: Sequence,
}

impl Generation {
    /// No file reaches this many bits without a restore of the metadata.
    const BRANCH_SHIFT: u32 = 40;
    pub const BRANCH_LENGTH: u64 = 1 << Self::BRANCH_SHIFT;

    /// Increases whenever a restore of the metadata continues the file from a state that may not have been its
    /// last. A higher generation proves newer content only within one branch.
    pub const fn get_branch(self) -> u64 {
        self.0 >> Self::BRANCH_SHIFT
    }

    #[must_use]
    pub const fn get_next_branch_start(self) -> Self {
        Self(self.0 | (Self::BRANCH_LENGTH - 1)).get_next()
    }
}
