//! Layouts, as clients and users see them.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use stripefs_layout::{
    Epoch, FileId, Generation, Geometry, Layout, MigrationId, ObjectId, Sequence, ServerId, SessionId,
    ShardId, Striping, TargetId, Timestamp,
};

use super::{ArchiveState, GetArchiveState, MetadataError, MetadataRequest, RequestId, RestoreFile, User};
use crate::coding::{CodingGroup, GroupThreshold};
use crate::history::WriteId;
use crate::lease_channel::{CoordinatorList, ListCoordinators};
use crate::object::ReplicaLocation;
use crate::{AccessMode, Capability, OpenPermit, define_requests};

define_requests! {
    LayoutRequest within MetadataRequest::Layout, MetadataError {
        GetLayout => LayoutGrant,
        RenewLayout => LayoutGrant,
        GetStriping => StripingReport,
        SetStriping => (),
        RestoreFile => (),
        GetArchiveState => ArchiveState,
        FindFreedWrite => FreedWrite,
        ListFreedErasures => FreedErasures,
        ResetTimes => Option<super::Attributes>,
        CompleteAppend => Option<LostOverflow>,
        ListCoordinators => CoordinatorList,
    }
}

/// Makes the leader copy the uncopied overflow at the end of an unsealed file. It needs no permit, because it only
/// finishes an append that is already stored.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CompleteAppend {
    pub file: FileId,
}

/// Bytes of an overflow of which no replica of `object` has an intact copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostOverflow {
    pub object: ObjectId,
    pub range: Range<u64>,
}

/// Reports that a file's change time is in the future, where it hides later changes. The leader resets the times of an
/// unsealed file, and returns the stored attributes. It returns `None` if that time is not in its own clock's future.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ResetTimes {
    pub file: FileId,
    /// The generation in which the file had these times.
    pub generation: Generation,
    pub change_time: Timestamp,
    /// The latest of the objects' times.
    pub write_time: Option<Timestamp>,
}

/// Asks about a write to an object that a restripe or a release has replaced and freed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindFreedWrite {
    pub file: FileId,
    pub object: ObjectId,
    pub id: WriteId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FreedWrite {
    Applied {
        offset: u64,
    },
    NotApplied,
    /// The object was lost, or freed over a day ago.
    Forgotten,
}

/// Returns what was erased in each freed object that is not forgotten, with only the holes that overlap `range`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListFreedErasures {
    pub file: FileId,
    pub range: Range<u64>,
}

pub type FreedErasures = Vec<(ObjectId, Erasures)>;

/// What a delayed appender must not write again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Erasures {
    /// Equal for the objects of one layout.
    pub freeze_generation: Generation,
    /// The last of those that was not freed before this one.
    pub last_frozen_object: ObjectId,
    /// See [`crate::history::ObjectAttributes::truncates`].
    pub truncates: Vec<(Generation, u64)>,
    pub holes: Holes,
}

/// The erased ranges of an object that may have held an append's overflow.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holes {
    /// The list is complete from this offset.
    pub start: u64,
    /// Each with the mutation that erased it.
    pub ranges: Vec<(Range<u64>, Sequence)>,
}

/// Where a client sends its requests for an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    pub object: ObjectId,
    pub epoch: Epoch,
    pub primary: ReplicaLocation,
    /// Some bytes have no intact copy on any replica. Until then, a `DataLost` from the primary only says
    /// that the write set has none.
    pub is_damaged: bool,
    /// Every complete copy is on a disk that is gone.
    pub is_lost: bool,
    /// The object is lost, but incomplete copies serve the bytes that they have, and fail over.
    pub has_partial_copy: bool,
    /// The controller cannot free space for the object. Until then, a `NoSpace` from the primary may be temporary.
    pub is_full: bool,
    /// The write set is too small for changes, so they wait for another route.
    pub is_read_only: bool,
}

/// A layout that is in effect: no object still accepts a generation from before its last seal, unseal,
/// truncate or allocation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct LayoutGrant {
    /// Names the file and the generation.
    pub capability: Capability,
    /// Set in the reply to an open or a create.
    pub permit: Option<OpenPermit>,
    pub layout: Layout,
    /// One per object, sorted by object ID. Objects that a restripe has replaced are listed until they are
    /// freed, so that a client can learn the outcome of its mutations there.
    pub routes: Vec<Route>,
    /// Empty unless the file is coded.
    pub groups: Vec<CodingGroup>,
    /// The current objects have no groups yet. A request for such a `write_range` allocates them.
    pub group_threshold: Option<GroupThreshold>,
    /// Nobody writes in a sealed generation, so `size` and `modification_time` are exact for as long as
    /// it is current. Otherwise [`FileTotals`](super::FileTotals) combines them with the objects' values.
    pub is_sealed: bool,
    pub size: u64,
    pub modification_time: Timestamp,
    pub change_time: Timestamp,
    /// The data that the file's backing holds, or zero. Its objects may store less until they are filled.
    pub backed_bytes: u64,
    /// The layout has no objects, but the file has data in the archive tier. See [`RestoreFile`].
    pub is_released: bool,
    /// The leader recalls this generation from the session before another client's change returns.
    pub has_page_lease: bool,
    /// A change under this grant must be followed by [`WaitForPageRecalls`](super::WaitForPageRecalls).
    pub has_pending_page_recalls: bool,
    /// So many sessions have the file open for writing that this one should avoid a lease on its size.
    pub has_many_writers: bool,
    /// The grant is for writing, and the file has a set-ID bit or a capability. Setting one starts a generation.
    pub has_privileges: bool,
    /// A backup of the sealed file's only object, which should get the leased reads after this open.
    pub read_source: Option<ReplicaLocation>,
    pub quota_revision: super::QuotaRevision,
}

impl Serialize for LayoutGrant {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

/// Refuses an object without a route, which a client would take for one that a restripe has replaced.
impl<'de> Deserialize<'de> for LayoutGrant {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let grant = Self::deserialize(deserializer)?;
        let has_route = |object| grant.routes.binary_search_by_key(&object, |route| route.object).is_ok();
        if !grant.routes.is_sorted_by_key(|route| route.object) || !grant.layout.list_objects().all(has_route)
        {
            return Err(serde::de::Error::custom("the routes do not match the layout's objects"));
        }
        Ok(grant)
    }
}

/// A primary that failed to serve a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RouteFailure {
    pub object: ObjectId,
    pub epoch: Epoch,
    /// The target of the primary in `epoch`.
    pub target: TargetId,
    /// False if the server answered that it is not the primary.
    pub is_unreachable: bool,
}

/// Returns the current layout of a file that the client has opened, or is about to `stat`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RenewLayout {
    pub request: GetLayout,
    /// Without it, the capability gives no access to the file's data.
    pub permit: Option<OpenPermit>,
}

/// Returns the current layout of any file to an administrator. Clients send it within [`RenewLayout`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetLayout {
    /// Takes or renews a layout lock. `None` suffices for querying attributes.
    pub session: Option<SessionId>,
    pub file: FileId,
    pub mode: AccessMode,
    /// First unseals the file, and allocates the components that overlap this range.
    pub write_range: Option<Range<u64>>,
    /// First reconfigures these objects, if their epochs are still current.
    pub failures: Vec<RouteFailure>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetStriping {
    pub file: FileId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplicaRole {
    Primary,
    Backup,
    /// A migration destination that is not in the write set yet.
    Destination,
    /// Left the write set in a failover, and may return.
    Standby,
    /// Never returns to the write set, and is deleted once that is complete.
    Retiring,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaReport {
    pub location: ReplicaLocation,
    pub server: ServerId,
    pub role: ReplicaRole,
    pub is_complete: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectReport {
    pub object: ObjectId,
    pub epoch: Epoch,
    pub replicas: Vec<ReplicaReport>,
    /// A frozen object keeps its count when the file's changes. It is 0 once the object only waits to be freed.
    pub copy_count: u8,
}

impl ObjectReport {
    pub fn list_targets(&self) -> impl Iterator<Item = TargetId> + '_ {
        self.replicas.iter().map(|replica| replica.location.target)
    }
}

/// In ascending order of severity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ShardState {
    Complete,
    /// Some fragments are only at a source.
    Moving,
    /// Its disk may have lost fragments.
    Checking,
    Rebuilding,
    /// A location that may hold the only instance of a fragment is unreachable.
    Offline,
    /// The disks of all locations are gone.
    Lost,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardReport {
    pub shard: ShardId,
    pub location: ReplicaLocation,
    pub server: ServerId,
    /// The earlier locations of a shard that moves.
    pub sources: Vec<(ReplicaLocation, ServerId)>,
    pub state: ShardState,
    /// No sync or migration is outstanding.
    pub is_idle: bool,
    /// At the end of the last sync.
    pub stored_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupReport {
    pub geometry: Geometry,
    /// Belongs to the objects that a restripe replaces.
    pub is_frozen: bool,
    pub shards: Vec<ShardReport>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StripingReport {
    Directory {
        striping: Striping,
        /// False if `striping` is the cluster's default.
        is_set: bool,
    },
    File {
        striping: Striping,
        generation: Generation,
        layout: Layout,
        objects: Vec<ObjectReport>,
        /// The code that was chosen for the current objects.
        geometry: Option<Geometry>,
        /// Exceeds that of `striping` if `geometry` needs more.
        copy_count: u8,
        /// Empty until the first large write.
        groups: Vec<GroupReport>,
        migration: Option<MigrationId>,
    },
}

/// Sets a directory's default for new files and subdirectories, or the striping of a file with no objects.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetStriping {
    pub id: RequestId,
    pub user: User,
    pub file: FileId,
    /// `None` restores the cluster's default.
    pub striping: Option<Striping>,
}
