//! Backed objects, whose unwritten bytes are still in a source that never changes.

use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stripefs_layout::{ArchiveCopyId, Generation, Layout, ObjectId, Sequence, Stripe};

use crate::object::ReplicaLocation;
use crate::storage::CopyPriority;

/// What a primary needs to read the unfilled bytes of its object. It is kept in memory only.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backing {
    pub stripe: Stripe,
    pub source: BackingSource,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BackingSource {
    Objects(FrozenLayout),
    /// With some other storage servers, through which one that does not reach the tier can read the copy.
    Archive(ArchiveCopyId, Vec<SocketAddr>),
    Import(Box<crate::import::SourceFile>),
}

/// The objects that a restripe has replaced.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrozenLayout {
    pub layout: Layout,
    /// Sorted by object ID.
    pub objects: Vec<FrozenObject>,
    /// The uncopied overflow at the end of the file, and the object that stores it.
    pub overflow: Option<(ObjectId, Range<u64>)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrozenObject {
    /// No replica will get the versions that it lacks.
    pub is_history_lost: bool,
    pub object: ObjectId,
    /// No later version changes a byte. Only a replica that covers all versions up to this may be read.
    pub sequence: Sequence,
    /// In order of preference.
    pub replicas: Vec<ReplicaLocation>,
}

/// Makes a primary fill its object from the backing, for about `duration`. The next call resumes the fill. With a
/// zero `duration` it only reports the progress.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FillObject {
    pub primary: ReplicaLocation,
    /// The generation in which the object became backed.
    pub generation: Generation,
    pub priority: CopyPriority,
    /// Bytes per second. Fills that reads cause do not count.
    pub bandwidth_limit: Option<u64>,
    pub duration: Duration,
    /// A piece that no group takes is stored inline. Otherwise it fails the call.
    pub permits_inline: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FillStatus {
    /// The object has committed that it needs the backing no longer.
    pub is_finished: bool,
    pub stored_bytes: u64,
    /// The part of `stored_bytes` that references hold.
    pub coded_bytes: u64,
}

/// Lists the ranges of a frozen object that hold data and belong to `stripe`, in ascending order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MapReplica {
    pub source: ReplicaLocation,
    /// See [`FrozenObject::sequence`].
    pub sequence: Sequence,
    pub stripe: Stripe,
    pub range: Range<u64>,
}

/// Makes a primary commit [`crate::history::Mutation::MarkUnfilled`] for the first data of its backing from `offset` on.
/// The response is the offset of the next call, or `None` after the last data.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MapBacking {
    pub primary: ReplicaLocation,
    /// The generation in which the object became backed.
    pub generation: Generation,
    pub offset: u64,
}
