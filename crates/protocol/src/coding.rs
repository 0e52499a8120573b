//! Erasure-coded data: fragments on shards, and the references to them that objects store.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stripefs_layout::{Epoch, FileId, Generation, Geometry, ObjectId, ShardId};

pub use crate::content::{Content, list_inline_ranges};
use crate::metadata::Route;
use crate::object::ReplicaLocation;
pub use crate::slice_encoding::check_slice_limits;
use crate::storage::{CopyPriority, ObjectAccess};
use crate::{Capability, Payload};

/// Chosen at random for each encoding of a piece, so it is never reused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CodewordId(pub [u8; 16]);

/// Takes the place of the object in the fragment keys of a shared codeword.
pub const SHARED_OWNER: ObjectId = ObjectId(u64::MAX);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FragmentKey {
    pub object: ObjectId,
    pub codeword: CodewordId,
    /// Data fragments come first, then parity.
    pub index: u8,
    /// The generation of the writer's capability.
    pub stamp: Generation,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FragmentPlacement {
    pub shard: ShardId,
    pub stamp: Generation,
    /// The CRC-32C of the whole fragment.
    pub checksum: u32,
}

/// Where one codeword is. Each fragment has [`Self::get_fragment_length`] bytes; the last data fragments end
/// in zeros.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Reference {
    pub codeword: CodewordId,
    /// Several mutations, of any objects of the file, each refer to their own part of the codeword.
    pub is_shared: bool,
    pub data_count: u8,
    /// The length of the data.
    pub length: u32,
    /// By fragment index, on distinct shards of one group. One beyond [`CodingGroup::count_required_fragments`] is the
    /// **surplus**: further parity that stands in for a late regular fragment, and is deleted once all of those exist.
    pub fragments: Vec<FragmentPlacement>,
}

impl Reference {
    pub fn get_fragment_length(&self) -> u32 {
        self.length.div_ceil(self.data_count.max(1).into())
    }

    /// Returns the key of the fragment on `shard`, given the object that stores this reference.
    pub fn find_key(&self, object: ObjectId, shard: ShardId) -> Option<FragmentKey> {
        self.list_fragments(object).find_map(|(key, placement)| (placement.shard == shard).then_some(key))
    }

    /// Returns each fragment's key and placement, given the object that stores this reference.
    pub fn list_fragments(&self, object: ObjectId) -> impl Iterator<Item = (FragmentKey, FragmentPlacement)> {
        let object = if self.is_shared { SHARED_OWNER } else { object };
        (0..=u8::MAX).zip(&self.fragments).map(move |(index, placement)| {
            (FragmentKey { object, codeword: self.codeword, index, stamp: placement.stamp }, *placement)
        })
    }
}

/// The bytes `range` of a codeword's data.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReferenceSlice {
    pub reference: Arc<Reference>,
    pub range: Range<u32>,
}

/// What a shard stores about its owner, so that a disk can be checked against the layouts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ShardIdentity {
    pub shard: ShardId,
    pub file: FileId,
    /// The first shard of its group. A group's IDs are consecutive.
    pub group: ShardId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardRoute {
    pub shard: ShardId,
    /// Takes the new fragments.
    pub location: ReplicaLocation,
    /// Earlier locations, which hold the fragments that `location` may still lack.
    pub sources: Vec<ReplicaLocation>,
    /// No new reference may name a fragment on this shard with a lower stamp.
    pub fence: Generation,
    /// The controller counts `location` as down or slow. Only a hint, which can change within a generation.
    pub is_avoided: bool,
    /// The same hint for a source that may hold the only instance of a fragment.
    pub has_avoided_source: bool,
    /// The disk of `location` and of every source is gone. It can change within a generation.
    pub is_lost: bool,
}

/// Shards in distinct failure domains. All fragments of a codeword are in one group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CodingGroup {
    /// A codeword may have fewer data fragments, but has all parity fragments.
    pub geometry: Geometry,
    pub shards: Vec<ShardRoute>,
    /// A codeword gets as many data fragments as keeps them about this large. Data for fewer than two stays inline.
    pub min_fragment_length: u32,
    /// Takes no new codewords, because it belongs to frozen objects or a recode replaces it.
    pub is_frozen: bool,
    /// These shards and the file's primaries are not all in one pool.
    pub spans_pools: bool,
}

impl CodingGroup {
    /// Returns how many fragments of `reference` are durable at full redundancy. Any that many will do.
    pub fn count_required_fragments(&self, reference: &Reference) -> usize {
        usize::from(reference.data_count) + usize::from(self.geometry.parity_count)
    }
}

/// Which writes give a file its groups. Small files never pay for shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupThreshold {
    pub inline_length: u64,
    pub min_length: u64,
}

impl GroupThreshold {
    pub fn is_reached_by(self, write_range: &Range<u64>) -> bool {
        write_range.end > self.inline_length
            && write_range.end.saturating_sub(write_range.start) >= self.min_length
    }
}

/// Answered once the fragment is durable. Idempotent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PutFragment {
    pub location: ReplicaLocation,
    /// `None` from a server. A client's must permit writes, and have `key.stamp` as its generation.
    pub capability: Option<Capability>,
    /// `None` is an application's write.
    pub priority: Option<CopyPriority>,
    /// The writer is probably replacing data. That affects the pace of a running copy. From a server, it marks a recode,
    /// which has reserved no space.
    pub is_overwrite: bool,
    /// From [`CodingGroup::spans_pools`], unless the write is known to replace data. The primary's budget may then be that of another pool.
    pub spans_pools: bool,
    pub key: FragmentKey,
    pub data: Payload,
}

/// How busy a shard's target is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardLoad {
    /// The file data of all clients that is not durable yet.
    pub queued_bytes: u64,
    pub available_bytes: u64,
}

/// Returns verified bytes of one fragment. Fragments never change, so any generation may read them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadFragment {
    pub location: ReplicaLocation,
    /// `None` from a server.
    pub capability: Option<Capability>,
    /// `None` is an application's read.
    pub priority: Option<CopyPriority>,
    pub key: FragmentKey,
    pub range: Range<u32>,
}

pub const MAX_LOCATED_KEY_COUNT: usize = 4096;

/// Returns the offset within the shard of each fragment, or `None` if it is absent or known to be corrupt. Offsets
/// ascend in the order of the disk's log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LocateFragments {
    pub location: ReplicaLocation,
    /// At most [`MAX_LOCATED_KEY_COUNT`].
    pub keys: Vec<FragmentKey>,
}

/// Lists an object's live references from `offset`. Only a complete primary that has committed the generation
/// of `access` answers, and only after every mutation that it accepted in an earlier one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListReferences {
    pub access: ObjectAccess,
    /// Omits the references without a fragment on this shard, and perhaps those at or above its fence.
    pub shard: Option<ShardId>,
    pub offset: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReferencePage {
    /// By file offset. A codeword appears once for each of its live parts.
    pub slices: Vec<(u64, ReferenceSlice)>,
    /// Where the next page starts, or `None` after the last.
    pub next_offset: Option<u64>,
}

/// From a complete primary: no committed extent refers to these fragments, and none ever will.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FreeFragments {
    pub location: ReplicaLocation,
    pub keys: Vec<FragmentKey>,
    /// The shard deletes each of these fragments once such parts cover its codeword.
    pub parts: Vec<DeadPart>,
}

/// From a codeword's writer: all regular fragments are durable, so this surplus one is not needed.
/// It is refused below the shard's fence, where a sync decides.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FreeSurplusFragment {
    pub location: ReplicaLocation,
    /// As in [`PutFragment`].
    pub capability: Capability,
    pub key: FragmentKey,
}

/// Bytes of a shared codeword to which no committed extent refers, and none ever will.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeadPart {
    pub key: FragmentKey,
    pub range: Range<u32>,
    pub codeword_length: u32,
}

/// Makes a shard's location hold exactly the fragments below its fence that `objects` refer to. It copies those
/// that it lacks from the sources, or else decodes them.
///
/// The sync runs only while such calls keep arriving, and the next call with the same fence resumes it. The
/// reply comes when no object can make progress, or after `duration`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SyncShard {
    pub identity: ShardIdentity,
    /// Contains the shard.
    pub group: CodingGroup,
    /// `group` omits a disk that can return, so a fragment that is not found may still exist.
    pub omits_disks: bool,
    /// Permits creating the location. The epoch was current while the controller referenced it.
    pub create: Option<Epoch>,
    /// Has the generation of `group`.
    pub capability: Capability,
    /// The objects that are not yet synced for this fence.
    pub objects: Vec<Route>,
    /// Every object that may refer to fragments of the shard.
    pub referring_objects: Vec<ObjectId>,
    pub priority: CopyPriority,
    /// Bytes per second.
    pub bandwidth_limit: Option<u64>,
    pub duration: Duration,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SyncStatus {
    /// The server's registration. A restart voids the results of earlier calls.
    pub registration: Epoch,
    /// Every fragment that these objects refer to is durable at the location, apart from `lost_ranges`.
    pub synced_objects: Vec<ObjectId>,
    /// The location has shared codewords, and lacks the listing of some object to sweep them.
    pub lacks_listings: bool,
    /// Objects whose listing failed, so that the controller should configure them.
    pub unavailable_objects: Vec<ObjectId>,
    /// File bytes whose codeword has too few fragments, although every shard that is not lost has answered. Their
    /// object counts as synced only if no disk can ever supply more.
    pub lost_ranges: Vec<(ObjectId, Range<u64>)>,
    /// All bytes of these objects are readable, but some fragment cannot be decoded whole.
    pub undecodable_objects: Vec<ObjectId>,
    /// Bytes copied or decoded during this call.
    pub copied_bytes: u64,
    /// Bytes that the listings so far refer to, and that the location still lacks.
    pub missing_bytes: u64,
    pub stored_bytes: u64,
    /// The disk's counter after the writes of this sync.
    pub durable_counter: u64,
}
