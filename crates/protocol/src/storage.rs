//! Requests to a storage server.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stripefs_layout::{
    ArchiveCopyId, BootTime, Epoch, Generation, ReplicaId, Sequence, TargetId, Timestamp, Version,
};

use crate::archive::{
    AccessTier, ArchiveError, ChunkRun, FindIncompleteCopies, FindOmittedCopy, ListChunks, ListCopies,
    MapCopy, ProbeReplacementTier, ProbeTier, ReadCopy, UploadChunk, UploadOutcome,
};
use crate::backing::{Backing, FillObject, FillStatus, MapBacking, MapReplica};
use crate::backup::{AccessBackups, BackupId, FindNewestBackup};
use crate::coding::ReferenceSlice;
use crate::coding::{
    CodingGroup, FreeFragments, FreeSurplusFragment, ListReferences, LocateFragments, PutFragment,
    ReadFragment, ReferencePage, ShardLoad, SyncShard, SyncStatus,
};
use crate::history::{CommittedPrefix, Data, Extent, ObjectAttributes, WriteId, WriteTable};
use crate::import::ProbeSource;
use crate::inventory::FileLabel;
use crate::lease_channel::{ChannelReply, PollChannel, RenewWatches, ReplicaReports};
use crate::object::{GenerationChange, ObjectConfiguration, ObjectIdentity, ReplicaLocation};
use crate::page_lease::{
    CheckOverwrites, CoordinatorId, HolderDigest, ListOverwrites, Overwrite, PageOrdering, PollRecalls,
    PublishChange, Recalls, ReleasePageLease, SizeBound, Subscribe, Subscribed, Subscription, Unsubscribe,
    WithdrawOverwrite,
};
use crate::recode::{RecodeObject, RecodeSelection, RecodeStatus, SelectionStatus};
use crate::verification::{
    CodewordCheck, ListReplicaSlices, RestoreFragment, SharedSlicePage, VerifyReferences,
};
use crate::{Capability, Payload, VersionSet, define_requests};

define_requests! {
    StorageRequest, StorageError {
        // From clients.
        ReadClock => ServerClock,
        Mutate => MutateResponse,
        Read => ReadResponse,
        StatObject => StatResponse,
        MapObject => MapResponse,
        Subscribe => Subscribed,
        PollRecalls => Option<Recalls>,
        ReleasePageLease => (CoordinatorId, HolderDigest),
        Unsubscribe => (),
        PublishChange => SizeBound,
        PutFragment => ShardLoad,
        ReadFragment => Payload,
        ExtendDeadline => ServerClock,
        // From the controller.
        SyncShard => SyncStatus,
        Configure => ObjectStatus,
        CatchUp => CatchUpStatus,
        FillObject => FillStatus,
        MeasureLoad => LoadCounters,
        ProbeServer => bool,
        CompareReplicas => crate::metadata::Comparison,
        DeleteReplicas => (),
        ListReplicas => Vec<StoredReplica>,
        FindAbsentReplicas => Vec<ReplicaId>,
        FindOutdatedReplicas => BTreeSet<ReplicaId>,
        FindDamagedReplicas => BTreeMap<ReplicaId, crate::metadata::DamageState>,
        ProbeTier => (),
        UploadChunk => UploadOutcome,
        AccessTier => (),
        ListCopies => Vec<ArchiveCopyId>,
        ListChunks => Vec<ChunkRun>,
        AccessBackups => (),
        FindNewestBackup => Option<BackupId>,
        // From other storage servers.
        Fetch => FetchResponse,
        Forward => (),
        MapReplica => MapResponse,
        MapCopy => MapResponse,
        ReadCopy => Vec<(u64, Payload)>,
        ListReferences => ReferencePage,
        FreeFragments => (),
        RestoreFragment => (),
        VerifyReferences => CodewordCheck,
        LocateFragments => Vec<Option<u64>>,
        ProbeReplacementTier => (),
        ListReplicaSlices => SharedSlicePage,
        MapBacking => Option<u64>,
        RecodeObject => RecodeStatus,
        // From clients.
        ListOverwrites => Vec<Overwrite>,
        // From the controller.
        ProbeSource => (),
        FindIncompleteCopies => Vec<ArchiveCopyId>,
        // From clients.
        FreeSurplusFragment => (),
        // From the controller.
        FindOmittedCopy => Option<ArchiveCopyId>,
        // From clients.
        PollChannel => Option<ChannelReply>,
        // From other storage servers.
        RenewWatches => Option<ReplicaReports>,
        // From the controller.
        RecodeSelection => SelectionStatus,
        // From clients.
        CheckOverwrites => bool,
        WithdrawOverwrite => (),
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, thiserror::Error, Serialize, Deserialize)]
pub enum StorageError {
    #[error("the request's layout generation is older than the object's generation {current}")]
    StaleGeneration { current: Generation },
    /// Unlike the other errors, this one does not imply that a mutation was refused: it may have a
    /// version that a later epoch commits.
    #[error("the replica is not the active primary; the highest epoch that it has seen is {epoch}")]
    NotPrimary { epoch: Epoch },
    /// The server has asked the controller for what it lacks.
    #[error("the primary is not ready to serve this request")]
    NotReady,
    #[error("the write attempt arrived after its deadline")]
    DeadlineExpired(ServerClock),
    #[error("the write's number is below its client's watermark")]
    ObsoleteWrite,
    #[error(
        "thousands of clients have written since the first attempt of this write, whose outcome is therefore unknown"
    )]
    OutdatedPriorSequence { committed: Sequence },
    #[error("the stripe unit has no space for an append: the file has at least {size} bytes")]
    UnitFull { size: u64 },
    /// The primary now watches the range. The client examines it, and repeats the mutation with this version.
    #[error("the range of a conditional mutation may have newer data")]
    RangeConflict(Version),
    /// The client recalls the range from these subscribers, and repeats the mutation.
    #[error("another client may have dirty pages of the file")]
    WritablePagesHeld(Vec<Subscription>),
    #[error("epoch is too old for target {0}, which registered or deleted a replica since")]
    EpochTooOld(TargetId),
    #[error("replica {0} does not exist")]
    MissingReplica(ReplicaId),
    #[error("replica {} on target {} does not respond", .0.replica, .0.target)]
    MemberUnreachable(ReplicaLocation),
    #[error("the shard does not hold the fragment")]
    MissingFragment,
    #[error("the fragment's stamp is below the shard's fence {fence}")]
    FragmentFenced { fence: Generation },
    #[error("target {0} is offline")]
    TargetOffline(TargetId),
    #[error("no space is left on a target of the object")]
    NoSpace,
    #[error("no replica has an intact copy of bytes {0:?}")]
    DataLost(Range<u64>),
    #[error("the backing cannot supply bytes {range:?}: {reason}")]
    BackingLost { range: Range<u64>, reason: String },
    #[error("the data does not match its checksum")]
    ChecksumMismatch,
    #[error("the credential or capability does not permit this request")]
    PermissionDenied,
    #[error("invalid request: {0}")]
    InvalidRequest(String),
    #[error(transparent)]
    Archive(#[from] ArchiveError),
    /// The client compares the range with the original content of its pages, and writes it conditionally.
    #[error("another client may have overwritten the range without waiting for this write-back")]
    LateWriteBack,
}

/// A reading of a server's boot clock, which is meaningful only within one registration.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ServerClock {
    pub registration: Epoch,
    pub time: BootTime,
}

/// Addresses a client request to an object's primary.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectAccess {
    pub target: TargetId,
    pub replica: ReplicaId,
    /// The epoch of the client's route. A replica that has not reached it yet waits for its configuration.
    pub epoch: Epoch,
    pub capability: Capability,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadClock;

/// Returns whether the storage server at `address` answers this one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProbeServer {
    pub address: std::net::SocketAddr,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Operation {
    /// `data` lies within one stripe unit.
    Write {
        offset: u64,
        data: Payload,
    },
    /// Writes `data` at the end of the file if that is before `unit_end`. The client has seen the file
    /// with `minimum_offset` bytes and no uncopied overflow, and that offset is in this stripe unit. It is
    /// refused if it would overflow, unless it does so at that offset too: the client has then prepared for it.
    Append {
        minimum_offset: u64,
        /// Refuses any later offset as if the unit were full.
        is_exact: bool,
        unit_end: u64,
        data: Payload,
    },
    /// Writes one stripe unit's part of another object's overflow, unless some client already has. It never
    /// overwrites data, and is not refused for lack of space.
    CopyOverflow {
        offset: u64,
        data: Payload,
        /// The append has not returned yet. Another client's copy is dropped once a later append has passed it.
        is_appender: bool,
        /// From a `RangeConflict`, after which the client has found the range to be a hole.
        mapped_version: Option<Version>,
    },
    /// May span stripe units of other objects, which is harmless.
    Punch {
        range: Range<u64>,
    },
    Extend {
        size: u64,
    },
    /// Changes nothing, but is refused for lack of space as a write is. It precedes an append that overflows.
    /// The reply's `offset` is the object's last sequence.
    CheckSpace,
    /// A `Write` of dirty pages, which does not wait for other clients' dirty pages.
    WriteBack {
        offset: u64,
        data: Payload,
        /// From a `RangeConflict`, after which the client has read the range. Any later change refuses the write.
        read_version: Option<Version>,
        /// The client has omitted the stores whose bytes another client has changed.
        is_compared: bool,
    },
    /// Changes nothing, and is always refused with a `RangeConflict`.
    WatchRange {
        range: Range<u64>,
    },
    /// A `Write` of a whole codeword, whose fragments are durable. No other `WriteId` may carry that codeword.
    WriteReference {
        offset: u64,
        slice: ReferenceSlice,
        /// It replaces a `WriteBack` without a `read_version`.
        is_write_back: bool,
    },
}

impl Operation {
    /// Returns the bytes that other clients must write back first, since their stores there are older.
    pub fn get_overwritten_range(&self) -> Option<Range<u64>> {
        match self {
            Self::Write { offset, data } => Some(*offset..offset.saturating_add(data.data.len() as u64)),
            Self::WriteReference { offset, slice, is_write_back: false } => {
                Some(*offset..offset.saturating_add(slice.get_length()))
            }
            Self::Punch { range } => Some(range.clone()),
            _ => None,
        }
    }

    /// Returns whether this is a write-back that relies on the recall before each overwrite of other clients.
    pub fn is_uncompared_write_back(&self) -> bool {
        matches!(
            self,
            Self::WriteBack { is_compared: false, .. } | Self::WriteReference { is_write_back: true, .. }
        )
    }

    /// Returns whether this is an append that, if it is applied, crosses the end of its stripe unit.
    pub fn can_overflow(&self) -> bool {
        matches!(self, Self::Append { minimum_offset, unit_end, data, .. }
            if minimum_offset.saturating_add(data.data.len() as u64) > *unit_end)
    }
}

/// Answered once the mutation and all earlier ones are durable on the whole write set.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Mutate {
    pub access: ObjectAccess,
    pub id: WriteId,
    /// This attempt gets no version after the deadline.
    pub deadline: ServerClock,
    pub page_ordering: PageOrdering,
    /// A sequence that the object had committed before the first attempt that can have been applied. An object with
    /// many writers needs it to tell a new mutation from one that it has forgotten.
    pub prior_sequence: Option<Sequence>,
    pub modification_time: Timestamp,
    pub operation: Operation,
}

/// Lets an attempt of a [`Mutate`] get a version until a later time. It may arrive before that attempt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExtendDeadline {
    pub access: ObjectAccess,
    pub id: WriteId,
    /// Identifies the attempt.
    pub original_deadline: BootTime,
    pub deadline: ServerClock,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MutateResponse {
    /// The offset at which the mutation took effect.
    pub offset: u64,
    pub clock: ServerClock,
    /// Parts of shared codewords were recently overwritten in the object.
    pub has_shared_overwrites: bool,
    /// The writer publishes the change to these before it returns.
    pub subscriptions: Vec<Subscription>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    pub access: ObjectAccess,
    /// At most `MAX_STRIPE_SIZE` bytes.
    pub range: Range<u64>,
    /// The generation is sealed, and a read lease proves that its data is current. Any complete replica in
    /// exactly that generation may answer without a confirmation.
    pub is_leased: bool,
}

/// One atomic snapshot of the object.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadResponse {
    /// The range up to the object's `size` or `append_end`, whichever is greater, with zeros in holes.
    /// Bytes after `size` are overflow, which is not yet part of the file. It omits the bytes of `references`;
    /// see [`Self::assemble_data`].
    pub data: Payload,
    /// By file offset.
    #[serde(with = "crate::slice_encoding")]
    pub references: Vec<(u64, ReferenceSlice)>,
    pub size: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StatObject {
    pub access: ObjectAccess,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StatResponse {
    pub subscriptions: Vec<Subscription>,
    pub attributes: ObjectAttributes,
    pub stored_bytes: u64,
    /// The part of `stored_bytes` that lies past the end of the object's backing.
    pub written_bytes: u64,
}

/// Lists the ranges that hold data, in ascending order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MapObject {
    pub access: ObjectAccess,
    pub range: Range<u64>,
    /// Bytes that a mutation after this one has erased count as data.
    pub erased_since: Option<Sequence>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MapResponse {
    pub data_ranges: Vec<Range<u64>>,
    /// The list is complete up to this offset.
    pub end: u64,
}

/// Makes the first member of the write set the primary. Idempotent.
///
/// Answered once the whole write set has activated the epoch and committed `generation_changes`, or with
/// the error that prevents it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Configure {
    pub configuration: ObjectConfiguration,
    /// In ascending order: every change with an effect that some object of the file may lack, and then
    /// the current generation.
    pub generation_changes: Vec<GenerationChange>,
    /// `Some` while the file is backed.
    pub backing: Option<Box<Backing>>,
    /// The file's groups in the last of `generation_changes`.
    pub groups: Vec<CodingGroup>,
    /// The write set is too small to take writes, and the history may have a tail. For the rest of the epoch
    /// the primary commits nothing, and answers as if it had committed the tail.
    pub is_provisional: bool,
    /// A provisional primary returns its history, and defers reads until a `Configure` without this flag arrives.
    pub is_history_unsaved: bool,
    /// The history is not returned if its tail has more data.
    pub max_history_bytes: u64,
    /// A later epoch may not fence this one, so its primary serves reads only within
    /// [`crate::timing::READ_ONLY_LEASE`] of a heartbeat.
    pub is_read_only: bool,
    /// What an earlier provisional epoch has served. It counts like a replica's history, but not as a fence.
    pub saved_history: Option<Box<crate::peer::ReplicaSummary>>,
    /// The object is about to be freed, so the reply has its write table and its holes.
    pub is_frozen: bool,
    /// The cluster's last epoch, which the server keeps as evidence against older metadata.
    pub last_epoch: Epoch,
    /// Each member stores it before the epoch and the generations.
    pub label: FileLabel,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ObjectStatus {
    pub committed: Sequence,
    pub attributes: ObjectAttributes,
    pub stored_bytes: u64,
    /// The part of `stored_bytes` that lies past the end of the object's backing.
    pub written_bytes: u64,
    /// The part of `stored_bytes` that references hold.
    pub coded_bytes: u64,
    /// The members of the write set that are known to hold all committed data.
    pub complete_replicas: Vec<ReplicaId>,
    /// Of a frozen object that has committed its whole history, and whose subscriptions have expired.
    pub writes: Option<(WriteTable, crate::metadata::Holes)>,
    /// See [`Configure::is_history_unsaved`].
    pub unsaved_history: Option<Box<crate::peer::ReplicaSummary>>,
}

/// Why data is being copied, in descending order of priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum CopyPriority {
    /// The primary cannot serve reads until the copy ends, so it is not throttled.
    Blocking,
    /// A migration whose slowdown budget is unlimited. It is not throttled either.
    Forced,
    Repair,
    Restore,
    Drain,
    Rebalance,
    /// Like `Rebalance`, but reads the device instead of the page cache. Needs cluster version 6.
    Verification,
}

/// Makes `destination` copy the committed versions that it lacks from `sources`.
///
/// Committed data never changes, so this is safe in any epoch. The copy runs only while such calls keep
/// arriving, and the next call resumes it. The reply comes when a pass over every source has ended, or
/// after `duration`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CatchUp {
    pub destination: ReplicaLocation,
    /// Permits creating the replica. The epoch was current while the controller referenced it.
    pub create: Option<(ObjectIdentity, Epoch)>,
    /// In order of preference. The first is the primary, unless `destination` is.
    pub sources: Vec<ReplicaLocation>,
    /// Asks the first source to forward new writes too. For a destination outside the write set.
    pub subscribes: bool,
    /// The object lacks a copy until this one ends, so its target reserves the space against clients' writes.
    pub is_repair: bool,
    /// Bytes that no source has intact are stored as corrupt, so that the destination can serve all others by itself.
    pub stores_damage: bool,
    /// A lower bound of the file's size. No overflow that ends before it is read again.
    pub file_size: u64,
    pub priority: CopyPriority,
    /// Bytes per second. Forwarded writes do not count.
    pub bandwidth_limit: Option<u64>,
    pub duration: Duration,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CatchUpStatus {
    /// A pass has just ended. Without a subscription the destination then holds everything that its
    /// reachable sources held when the pass started.
    pub has_finished_pass: bool,
    /// If the destination holds every committed version of the epoch that it last activated: that epoch.
    pub complete_epoch: Option<Epoch>,
    /// Bytes copied during this call.
    pub copied_bytes: u64,
    /// Bytes received by forwarding during this call.
    pub forwarded_bytes: u64,
    /// Bytes that the source wrote during this call, but could not forward.
    pub skipped_bytes: u64,
    /// Bytes that the current or last pass copied.
    pub pass_bytes: u64,
    pub stored_bytes: u64,
    pub source_stored_bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MeasureLoad {
    pub replica: ReplicaLocation,
    /// A shard's location has only the counter of its target.
    pub is_shard: bool,
}

/// Running totals of the file data that has become durable, by writes and by copies. They start again
/// at 0 when the replica is loaded or the server restarts.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LoadCounters {
    pub time: BootTime,
    pub replica_bytes: u64,
    pub target_bytes: u64,
    /// What programs have written to the replica as references, and the bytes per second of the last few seconds.
    pub coded_bytes: u64,
    pub recent_coded_rate: u64,
}

impl LoadCounters {
    /// Returns the bytes per second by which a counter has risen since `earlier`.
    pub fn compute_rate(&self, earlier: &Self, get_counter: fn(&Self) -> u64) -> Option<f64> {
        let seconds = (self.time > earlier.time).then(|| (self.time - earlier.time).as_secs_f64())?;
        Some(get_counter(self).saturating_sub(get_counter(earlier)) as f64 / seconds)
    }
}

/// Compares the committed data of two replicas of one object from `offset`, for a fraction of a second.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CompareReplicas {
    pub local: ReplicaLocation,
    pub remote: ReplicaLocation,
    pub offset: u64,
}

/// Idempotent. Answered once the deletions are durable.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeleteReplicas {
    pub target: TargetId,
    pub replicas: Vec<ReplicaId>,
    /// Above the epoch of every request that permitted creating one of `replicas`.
    pub epoch: Epoch,
}

/// Returns those of `replicas` that the target's disk does not hold.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindAbsentReplicas {
    pub target: TargetId,
    pub replicas: Vec<ReplicaId>,
}

/// Returns those of `replicas` that are absent, or lack a version up to their generation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindOutdatedReplicas {
    pub target: TargetId,
    pub replicas: Vec<(ReplicaId, Generation)>,
}

/// Returns the replicas in which the target has found damage that is not repaired yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindDamagedReplicas {
    pub target: TargetId,
    /// First tries to open every file of the target.
    pub checks_files: bool,
}

/// Returns one page of a target's replicas in ascending order; an empty page is the last.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListReplicas {
    pub target: TargetId,
    pub after: Option<ReplicaId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredReplica {
    pub replica: ReplicaId,
    pub identity: ObjectIdentity,
    pub stored_bytes: u64,
}

/// Returns the first committed extents within `range` whose sequence is in `versions`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fetch {
    pub source: ReplicaLocation,
    pub versions: VersionSet,
    pub range: Range<u64>,
    /// Lets a returning source commit the valid part of its tail first.
    pub committed: CommittedPrefix,
    /// Starts or renews the forwarding of newly committed extents.
    pub subscriber: Option<ReplicaLocation>,
    pub priority: CopyPriority,
    pub max_bytes: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FetchResponse {
    pub extents: Vec<Extent>,
    /// `extents` is complete up to this offset.
    pub end: u64,
    /// The bytes just before `end` belong to this version and are corrupt, so they are left out.
    pub corrupt: Option<(Sequence, Range<u64>)>,
    /// The versions that the source held before it read `extents`.
    pub covered: VersionSet,
    /// The source holds these too, but some of their bytes only as corrupt.
    pub damaged_versions: VersionSet,
    /// `corrupt` is part of a fill.
    pub is_corrupt_fill: bool,
    pub committed: CommittedPrefix,
    /// The last version that the source had received when the request arrived, committed or not.
    pub last_sequence: Sequence,
    pub stored_bytes: u64,
    /// Bytes that the source could not forward to the subscriber since its previous fetch.
    pub skipped_bytes: u64,
    /// The source's disk needs far fewer seeks if the rest is fetched for this many versions at a time.
    pub band_length: Option<u64>,
}

/// Delivers newly committed mutations to a subscriber. Answered once they are durable.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Forward {
    pub destination: ReplicaLocation,
    pub extents: Vec<Extent>,
    pub versions: VersionSet,
}
