//! The interface between a storage server and one target.

use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::Pin;

use stripefs_layout::{ClusterVersion, Generation, ObjectId, ReplicaId, Sequence};
use stripefs_protocol::coding::FragmentKey;
use stripefs_protocol::coding::ReferenceSlice;
use stripefs_protocol::flash::FlashStatus;
use stripefs_protocol::history::{CommittedPrefix, Extent, ObjectAttributes};
use stripefs_protocol::inventory::FileLabel;
use stripefs_protocol::metadata::{DiskHealth, DiskIdentity, DiskLabel, TargetUsage};
use stripefs_protocol::object::ObjectIdentity;
use stripefs_protocol::storage::{CopyPriority, StoredReplica};
use stripefs_protocol::{Payload, VersionSet};
use stripefs_replication::{Record, ReplicaState};

use crate::{DiskCosts, OverwrittenCodeword, ScrubMark, ShardChange, ShardInfo, StoreError, StoredFragment};

/// See [`Store::schedule_fragment_read`].
pub type PendingRead = Pin<Box<dyn Future<Output = ()> + Send>>;

#[derive(Clone, Debug)]
pub enum Change {
    /// Does nothing if the replica exists.
    Create(ObjectIdentity),
    /// Fails with [`StoreError::MissingReplica`] if the replica does not exist.
    Apply(Record),
    /// Does nothing if the replica or shard does not exist.
    Delete,
    Shard(ShardChange),
    /// Does nothing if the replica does not exist, or has a newer label.
    Label(FileLabel),
    /// Adds to [`ReplicaInfo::damaged_versions`]. Does nothing if the replica does not exist.
    AddDamagedVersions(VersionSet),
}

/// Called on any thread, with no lock of the store held, and never from within [`Store::submit_change`].
pub type Completion = Box<dyn FnOnce(Result<(), StoreError>) + Send>;

/// A replica's committed state, without its data.
#[derive(Clone, Debug)]
pub struct ReplicaInfo {
    pub committed: CommittedPrefix,
    pub attributes: ObjectAttributes,
    pub covered: VersionSet,
    /// Like `covered`, but some bytes of each are stored as corrupt, because no source had them intact. The replica stays
    /// incomplete, so that it keeps asking, and so that no other replica is deleted.
    pub damaged_versions: VersionSet,
    /// The file data on this disk, which excludes the bytes of references.
    pub stored_bytes: u64,
    /// The file data within the object's stripe, with the bytes of references and unfilled extents, and without the overflow
    /// of appends.
    pub owned_bytes: u64,
    /// The part of `owned_bytes` that references hold.
    pub coded_bytes: u64,
    /// The part of `owned_bytes` that lies past the end of the object's backing.
    pub written_bytes: u64,
    pub file_label: FileLabel,
}

impl ReplicaInfo {
    /// Returns `owned_bytes` without the unfilled extents. While any remain, it includes the overflow of appends.
    pub fn get_filled_bytes(&self) -> u64 {
        self.owned_bytes.min(self.stored_bytes + self.coded_bytes)
    }
}

/// One atomic snapshot of a range.
#[derive(Clone, Debug)]
pub struct ReadOutput {
    /// The range up to `size` or the object's `append_end`, whichever is greater, with zeros in holes, and without
    /// the bytes of `references`.
    pub data: Payload,
    /// By file offset.
    pub references: Vec<(u64, ReferenceSlice)>,
    pub size: u64,
    /// The last committed sequence.
    pub sequence: Sequence,
    pub generation: Generation,
    /// The generation of the last truncate, or zero.
    pub truncate_generation: Generation,
    /// If false, the replica may lack committed data of the range, and `data` may have older bytes in its stead.
    pub is_complete: bool,
    /// The ranges whose zeros in `data` stand for the bytes of the backing.
    pub unfilled_ranges: Vec<Range<u64>>,
}

/// A run of bytes in the extent index. Ranges that are absent from the index were never written.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MappedRange {
    pub range: Range<u64>,
    pub sequence: Sequence,
    pub is_tombstone: bool,
    pub is_fill: bool,
    pub reference: Option<ReferenceSlice>,
}

/// For each replica, one range that covers all bytes that are known to be damaged.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DamagedRanges(pub BTreeMap<ReplicaId, Range<u64>>);

impl DamagedRanges {
    pub fn add_range(&mut self, replica: ReplicaId, range: Range<u64>) {
        let known = self.0.entry(replica).or_insert(range.clone());
        *known = known.start.min(range.start)..known.end.max(range.end);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadSource {
    /// The page cache may answer.
    Cache,
    /// For verification, since a cached page says nothing about its sector.
    Device,
}

impl From<CopyPriority> for ReadSource {
    fn from(priority: CopyPriority) -> Self {
        if priority == CopyPriority::Verification { Self::Device } else { Self::Cache }
    }
}

/// The replicas on one target. Methods that can read the disk say so; the others return at once.
pub trait Store: Send + Sync + 'static {
    /// Queues `change`. A replica's changes become durable, then visible, then complete, in the order of
    /// submission: a crash leaves a prefix of them. Submission never fails for lack of space; callers stop
    /// sending data when [`Self::get_usage`] reports none available.
    fn submit_change(&self, replica: ReplicaId, change: Change, completion: Completion);

    /// Applies [`Record::Commit`] before it returns, and logs it with the next change or shortly after.
    /// The entries up to `last` must be durable.
    fn commit_entries(&self, replica: ReplicaId, last: Sequence);

    /// Returns the visible state with the data of its tail, in which a corrupt entry has a damaged
    /// [`Payload`]. Reads the disk.
    fn load_replica(&self, replica: ReplicaId) -> Result<ReplicaState, StoreError>;

    /// Reads the disk, unless the replica was used recently.
    fn get_replica_info(&self, replica: ReplicaId) -> Result<ReplicaInfo, StoreError>;

    /// Returns verified committed data. Reads the disk.
    fn read_range(&self, replica: ReplicaId, range: Range<u64>) -> Result<ReadOutput, StoreError> {
        self.read_range_with_copies(replica, range, &[])
    }

    /// Like [`Self::read_range`], but does not read the bytes that `copies` has in the same version. Those extents are from
    /// other replicas, sorted by version and offset, and disjoint within each version.
    fn read_range_with_copies(
        &self,
        replica: ReplicaId,
        range: Range<u64>,
        copies: &[Extent],
    ) -> Result<ReadOutput, StoreError>;

    /// Returns the first verified extents within `range` whose sequence is in `versions`, with about
    /// `max_bytes` of encoded content, and the offset up to which the list is complete. Reads the disk.
    fn read_extents(
        &self,
        replica: ReplicaId,
        versions: &VersionSet,
        range: Range<u64>,
        max_bytes: u64,
    ) -> Result<(Vec<Extent>, u64), StoreError>;

    /// Like [`Self::read_extents`], which reads from [`ReadSource::Cache`].
    fn read_extents_from(
        &self,
        _source: ReadSource,
        replica: ReplicaId,
        versions: &VersionSet,
        range: Range<u64>,
        max_bytes: u64,
    ) -> Result<(Vec<Extent>, u64), StoreError> {
        self.read_extents(replica, versions, range, max_bytes)
    }

    /// Returns the first `limit` runs within `range`, and the offset up to which the list is complete.
    /// An unfilled extent has both `is_tombstone` and `is_fill`. Reads the disk.
    fn list_runs(
        &self,
        replica: ReplicaId,
        range: Range<u64>,
        limit: usize,
    ) -> Result<(Vec<MappedRange>, u64), StoreError>;

    /// Like [`Self::list_runs`], but only with the runs that determine the content, so a page can be empty.
    fn map_range(
        &self,
        replica: ReplicaId,
        range: Range<u64>,
        limit: usize,
    ) -> Result<(Vec<MappedRange>, u64), StoreError> {
        let (mut runs, end) = self.list_runs(replica, range, limit)?;
        runs.retain(|run| !(run.is_tombstone && run.is_fill));
        Ok((runs, end))
    }

    /// Fails with [`StoreError::MissingReplica`] for the replica of an object too. Reads the disk, unless the
    /// shard was used recently.
    fn get_shard_info(&self, replica: ReplicaId) -> Result<ShardInfo, StoreError>;

    /// Returns [`StoredFragment::offsets`], if the shard has the fragment. Reads the disk.
    fn locate_fragment(&self, replica: ReplicaId, key: FragmentKey)
    -> Result<Option<Range<u64>>, StoreError>;

    /// Returns the verified bytes `range` of a fragment, up to its end. Reads the disk.
    fn read_fragment(
        &self,
        replica: ReplicaId,
        key: FragmentKey,
        range: Range<u32>,
    ) -> Result<Payload, StoreError>;

    /// Like [`Self::read_fragment`], which reads from [`ReadSource::Cache`].
    fn read_fragment_from(
        &self,
        _source: ReadSource,
        replica: ReplicaId,
        key: FragmentKey,
        range: Range<u32>,
    ) -> Result<Payload, StoreError> {
        self.read_fragment(replica, key, range)
    }

    /// Returns the first `limit` fragments with a key above `after`, of `object` or of all objects. Reads the disk.
    fn list_fragments(
        &self,
        replica: ReplicaId,
        object: Option<ObjectId>,
        after: Option<FragmentKey>,
        limit: usize,
    ) -> Result<Vec<StoredFragment>, StoreError>;

    /// Returns the first `limit` replicas with an ID above `after`. The identity of a shard has only its file.
    /// Reads the disk.
    fn list_replicas(&self, after: Option<ReplicaId>, limit: usize)
    -> Result<Vec<StoredReplica>, StoreError>;

    /// Returns the damage that the store has noticed since the last call, beyond what reads have returned: the rest
    /// of an unreadable file, for example. `checks_files` first checks that every file opens and has its
    /// length. Reads the disk.
    fn find_damaged_ranges(&self, _checks_files: bool) -> Result<DamagedRanges, StoreError> {
        Ok(DamagedRanges::default())
    }

    /// Returns the codewords that commits and imports have overwritten since the last call, up to a fixed count.
    fn take_overwritten_codewords(&self) -> Vec<(ReplicaId, OverwrittenCodeword)>;

    /// Returns the oldest cluster version whose releases open this store. Nothing newer may be stored.
    fn get_format_version(&self) -> ClusterVersion {
        ClusterVersion::CURRENT
    }

    /// Makes the previous release refuse this store. Writes to the disk, unless the version is current.
    fn raise_format_version(&self) -> Result<(), StoreError> {
        Ok(())
    }

    /// Replaces the label durably, without raising the durable counter. Writes to the disk.
    fn write_label(&self, label: DiskLabel) -> Result<(), StoreError>;

    /// Returns the last saved marks, or none if they are unreadable. Reads the disk.
    fn load_scrub_marks(&self) -> Vec<ScrubMark>;

    /// Replaces the marks durably. A failure does not fail the target. Writes to the disk.
    fn save_scrub_marks(&self, marks: &[ScrubMark]) -> std::io::Result<()>;

    /// Returns how many separate ranges of the disk `read_range` and `read_fragment` have read since the last call.
    fn take_seek_count(&self) -> u64 {
        0
    }

    /// Returns how many consecutive versions a scan from `offset` should read at a time, or `None` if the order of offsets is
    /// as fast. Reads the disk.
    fn find_band_length(&self, _replica: ReplicaId, _offset: u64) -> Option<u64> {
        None
    }

    /// Returns whether the store sorts the reads that wait for its disk.
    fn is_seek_bound(&self) -> bool {
        false
    }

    /// Returns the seeks and the bytes of the sorted reads that the disk has completed since the last call.
    fn take_sorted_read_totals(&self) -> (u64, u64) {
        (0, 0)
    }

    /// Returns a future if [`Self::read_fragment`] would now wait for its turn at the disk. After it, the read waits only for
    /// its transfer. So the disk can sort more reads than there are threads. Reads the disk.
    fn schedule_fragment_read(
        &self,
        _replica: ReplicaId,
        _key: FragmentKey,
        _range: Range<u32>,
    ) -> Option<PendingRead> {
        None
    }

    fn get_disk_costs(&self) -> DiskCosts {
        DiskCosts::default()
    }

    /// Returns `None` if the target has no flash directory.
    fn get_flash_status(&self) -> Option<FlashStatus> {
        None
    }

    fn get_label(&self) -> DiskLabel;
    fn get_identity(&self) -> DiskIdentity;
    fn get_usage(&self) -> TargetUsage;
    fn get_health(&self) -> DiskHealth;
}
