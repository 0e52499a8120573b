//! A deterministic [`Store`] in memory, for simulators and tests.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::Range;
use std::sync::Arc;
use std::{io, mem};

use bytes::Bytes;
use parking_lot::Mutex;
use stripefs_layout::{ObjectId, ReplicaId, Sequence, intersect_ranges};
use stripefs_protocol::coding::FragmentKey;
use stripefs_protocol::history::{Data, Extent, Mutation};
use stripefs_protocol::inventory::FileLabel;
use stripefs_protocol::metadata::{DiskHealth, DiskIdentity, DiskLabel, TargetUsage};
use stripefs_protocol::object::ObjectIdentity;
use stripefs_protocol::storage::StoredReplica;
use stripefs_protocol::{Payload, VersionSet};
use stripefs_replication::{Record, ReplicaState};

use crate::assembly::{
    ReadState, assemble_payload, assemble_read, build_replica_info, clip_read_range, collect_extents,
    collect_mapped_ranges, load_tail,
};
use crate::extent_map::{ExtentMap, Run};
use crate::overwrites::OverwriteLog;
use crate::shard::{ShardState, build_replica_identity, get_key_range, locate_fragment_range};
use crate::stored_content::{StoredContent, convert_record, wrap_bytes};
use crate::{
    Change, Completion, MappedRange, OverwrittenCodeword, ReadOutput, ReadSource, ReplicaInfo, ScrubMark,
    ShardChange, ShardInfo, Store, StoreError, StoredFragment,
};

const DEFAULT_CAPACITY_BYTES: u64 = 1 << 40;

#[derive(Clone)]
struct StoredBytes {
    bytes: Bytes,
    is_corrupt: bool,
}

impl Data for StoredBytes {
    fn get_length(&self) -> u64 {
        self.bytes.len() as u64
    }
}

#[derive(Clone)]
struct Shard {
    state: ShardState,
    fragments: BTreeMap<FragmentKey, Range<u64>>,
}

#[derive(Clone)]
struct Replica {
    state: ReplicaState<StoredContent<StoredBytes>>,
    extents: ExtentMap<StoredBytes>,
    stored_bytes: u64,
    owned_bytes: u64,
    coded_bytes: u64,
    written_bytes: u64,
    damaged_versions: VersionSet,
    file_label: FileLabel,
    shard: Option<Shard>,
}

impl Replica {
    fn new(identity: ObjectIdentity, shard: Option<Shard>) -> Self {
        let (state, extents) = (ReplicaState::new(identity), ExtentMap::default());
        Self {
            state,
            extents,
            stored_bytes: 0,
            owned_bytes: 0,
            coded_bytes: 0,
            written_bytes: 0,
            damaged_versions: VersionSet::default(),
            file_label: FileLabel::default(),
            shard,
        }
    }

    fn apply_record(&mut self, record: Record<StoredContent<Payload>>) -> Vec<OverwrittenCodeword> {
        let store_payload =
            |payload: Payload| StoredBytes { bytes: payload.data, is_corrupt: payload.is_damaged };
        let Ok(record) = record.map_data(|content| Ok::<_, Infallible>(content.map_bytes(store_payload)));
        let (stripe, mut overwritten) = (self.state.identity.stripe, Vec::new());
        let mut extents = Vec::new();
        self.state.apply_record(record, |extent| extents.push(extent));
        for extent in extents {
            let run = Run::from_extent(extent);
            let existing = self.extents.iterate_runs(run.range.clone()).map(Ok::<_, Infallible>);
            let Ok(parts) = run.select_visible_parts(existing, |old| {
                self.stored_bytes -= old.get_data_length();
                self.owned_bytes -= old.count_owned_bytes(&stripe);
                self.written_bytes = self.written_bytes.saturating_sub(old.count_written_bytes(&self.state));
                self.coded_bytes -= old.count_coded_bytes(&stripe);
                overwritten.extend(OverwrittenCodeword::from_run(old));
            });
            overwritten.extend(OverwrittenCodeword::from_run(&run).filter(|_| parts.is_empty()));
            for part in parts {
                self.stored_bytes += part.get_data_length();
                self.owned_bytes += part.count_owned_bytes(&stripe);
                self.written_bytes += part.count_written_bytes(&self.state);
                self.coded_bytes += part.count_coded_bytes(&stripe);
                self.extents.overwrite_run(part);
            }
        }
        overwritten
    }

    fn corrupt_range(&mut self, range: &Range<u64>) -> bool {
        let mut has_data = false;
        for mut run in self.extents.iterate_runs(range.clone()).collect::<Vec<_>>() {
            if let Some(StoredContent::Bytes(data)) = &mut run.data {
                (data.is_corrupt, has_data) = (true, true);
                self.extents.overwrite_run(run);
            }
        }
        for entry in &mut self.state.tail {
            if let Mutation::Write { offset, data }
            | Mutation::Fill { offset, data }
            | Mutation::Append { offset, data, .. }
            | Mutation::CopyOverflow { offset, data } = &mut entry.mutation
                && let StoredContent::Bytes(data) = data
                && !intersect_ranges(range, &(*offset..offset.saturating_add(data.get_length()))).is_empty()
            {
                (data.is_corrupt, has_data) = (true, true);
            }
        }
        has_data
    }
}

#[derive(Clone, Default)]
struct Replicas(BTreeMap<ReplicaId, Replica>, OverwriteLog);

impl Replicas {
    fn apply_change(&mut self, id: ReplicaId, change: Change) -> Result<(), StoreError> {
        match change {
            Change::Create(identity) => {
                self.0.entry(id).or_insert_with(|| Replica::new(identity, None));
            }
            Change::Apply(record) => {
                let replica = self.0.get_mut(&id).ok_or(StoreError::MissingReplica(id))?;
                self.1.add_codewords(id, replica.apply_record(convert_record(record)));
            }
            Change::Delete => drop(self.0.remove(&id)),
            Change::Label(label) => {
                _ = self.0.get_mut(&id).map(|replica| replica.file_label.merge_label(label))
            }
            Change::AddDamagedVersions(versions) => {
                _ = self.0.get_mut(&id).map(|replica| replica.damaged_versions.insert_set(&versions))
            }
            Change::Shard(change) => self.apply_shard_change(id, change)?,
        }
        Ok(())
    }

    fn apply_shard_change(&mut self, id: ReplicaId, change: ShardChange) -> Result<(), StoreError> {
        if let ShardChange::Create(identity) = change {
            let shard = Shard { state: ShardState::new(identity), fragments: BTreeMap::new() };
            self.0.entry(id).or_insert_with(|| Replica::new(build_replica_identity(identity), Some(shard)));
        }
        let replica = self.0.get_mut(&id).ok_or(StoreError::MissingReplica(id))?;
        let Shard { state, fragments } = replica.shard.as_mut().ok_or(StoreError::MissingReplica(id))?;
        state.check_change(&change)?;
        let Ok(record) = state.apply_change(change, |key, offsets| {
            Ok::<_, Infallible>(match offsets {
                Some(offsets) => fragments.insert(key, offsets),
                None => fragments.remove(&key),
            })
        });
        replica.apply_record(wrap_bytes(record));
        Ok(())
    }

    fn apply_commits<'a>(&mut self, commits: impl IntoIterator<Item = &'a (ReplicaId, Sequence)>) {
        for (id, last) in commits {
            if let Some(replica) = self.0.get_mut(id) {
                self.1.add_codewords(*id, replica.apply_record(Record::Commit(*last)));
            }
        }
    }
}

struct QueuedChange {
    /// The commits that are logged together with this change, before it.
    commits: Vec<(ReplicaId, Sequence)>,
    replica: ReplicaId,
    change: Change,
    completion: Completion,
}

struct MemoryState {
    label: DiskLabel,
    scrub_marks: Vec<ScrubMark>,
    identity: DiskIdentity,
    capacity_bytes: u64,
    health: DiskHealth,
    has_read_errors: bool,
    is_unreadable: bool,
    caches_corrupt_data: bool,
    /// What a crash leaves. It lacks the unlogged commits of `visible`.
    durable: Replicas,
    visible: Replicas,
    unlogged_commits: Vec<(ReplicaId, Sequence)>,
    queue: VecDeque<QueuedChange>,
    wake_callback: Option<Arc<dyn Fn() + Send + Sync>>,
}

impl MemoryState {
    fn check_health(&self) -> Result<(), StoreError> {
        match self.health {
            DiskHealth::Failed => Err(StoreError::Failed(Arc::new(io::Error::other("injected failure")))),
            DiskHealth::Healthy | DiskHealth::Stalled => Ok(()),
        }
    }

    fn append_data(
        &self,
        source: ReadSource,
        run: &Run<StoredBytes>,
        data: &StoredBytes,
        buffer: &mut Vec<u8>,
    ) -> Result<(), StoreError> {
        if self.is_unreadable {
            return Err(io::Error::other("injected read error").into());
        }
        let is_cached = self.caches_corrupt_data && source == ReadSource::Cache;
        if (data.is_corrupt && !is_cached) || self.has_read_errors {
            return Err(StoreError::Corrupt { range: run.range.clone(), sequence: run.sequence });
        }
        let (start, end) = (run.range.start - run.origin, run.range.end - run.origin);
        buffer.extend_from_slice(&data.bytes[start as usize..end as usize]);
        Ok(())
    }

    fn get_replica(&self, id: ReplicaId) -> Result<&Replica, StoreError> {
        self.check_health()?;
        self.visible.0.get(&id).ok_or(StoreError::MissingReplica(id))
    }

    fn get_shard(&self, id: ReplicaId) -> Result<(&Replica, &Shard), StoreError> {
        let replica = self.get_replica(id)?;
        Ok((replica, replica.shard.as_ref().ok_or(StoreError::MissingReplica(id))?))
    }
}

/// A store whose owner decides when changes become durable, by calling [`Self::flush_changes`].
pub struct MemoryStore(Mutex<MemoryState>);

impl MemoryStore {
    /// Returns an empty store whose [`DiskIdentity::disk`] is `disk`.
    pub fn new(disk: u128) -> Arc<Self> {
        let identity = DiskIdentity { disk, durable_counter: 0 };
        Self::from_replicas(identity, DEFAULT_CAPACITY_BYTES, Replicas::default())
    }

    fn from_replicas(identity: DiskIdentity, capacity_bytes: u64, replicas: Replicas) -> Arc<Self> {
        Arc::new(Self(Mutex::new(MemoryState {
            identity,
            label: DiskLabel::default(),
            scrub_marks: Vec::new(),
            capacity_bytes,
            health: DiskHealth::Healthy,
            has_read_errors: false,
            is_unreadable: false,
            caches_corrupt_data: false,
            durable: replicas.clone(),
            visible: Replicas(replicas.0, OverwriteLog::default()),
            unlogged_commits: Vec::new(),
            queue: VecDeque::new(),
            wake_callback: None,
        })))
    }

    /// Calls `callback` at the end of each `submit_change`. It must only schedule a flush, because a
    /// completion may not run within `submit_change`.
    pub fn set_wake_callback(&self, callback: impl Fn() + Send + Sync + 'static) {
        self.0.lock().wake_callback = Some(Arc::new(callback));
    }

    pub fn get_queued_count(&self) -> usize {
        self.0.lock().queue.len()
    }

    /// Moves the queued change at `index` before its predecessor, as a sorted queue may. Returns false if that would
    /// change the order of one replica's changes and commits.
    pub fn pass_previous_change(&self, index: usize) -> bool {
        let queue = &mut self.0.lock().queue;
        let (passed_replica, later) = (queue[index - 1].replica, &mut queue[index]);
        if later.replica == passed_replica
            || later.commits.iter().any(|&(replica, _)| replica == passed_replica)
        {
            return false;
        }
        queue.swap(index - 1, index);
        let earlier_commits = mem::take(&mut queue[index].commits);
        queue[index - 1].commits.splice(..0, earlier_commits);
        true
    }

    /// Makes up to `max_count` queued changes durable, runs their completions, and returns their count.
    /// On a failed disk the completions get [`StoreError::Failed`].
    pub fn flush_changes(&self, max_count: usize) -> usize {
        let mut state = self.0.lock();
        let count = max_count.min(state.queue.len());
        let mut results = Vec::with_capacity(count);
        for queued in state.queue.drain(..count).collect::<Vec<_>>() {
            let result = state.check_health().and_then(|()| {
                state.identity.durable_counter += 1;
                state.durable.apply_commits(&queued.commits);
                let durable_result = state.durable.apply_change(queued.replica, queued.change.clone());
                durable_result.and(state.visible.apply_change(queued.replica, queued.change))
            });
            results.push((queued.completion, result));
        }
        drop(state);
        results.into_iter().for_each(|(completion, result)| completion(result));
        count
    }

    /// Logs the commits that no change has followed. Does nothing while changes are queued.
    pub fn flush_commits(&self) {
        let mut state = self.0.lock();
        if state.queue.is_empty() && state.check_health().is_ok() {
            let commits = mem::take(&mut state.unlogged_commits);
            state.durable.apply_commits(&commits);
        }
    }

    /// Returns the healthy store that recovery would find if the first `kept_count` queued changes had
    /// reached the disk. Unlogged commits are lost, no completion runs, and `self` does not change.
    pub fn recover_from_crash(&self, kept_count: usize) -> Arc<Self> {
        let state = self.0.lock();
        let (mut identity, mut replicas) = (state.identity, state.durable.clone());
        for queued in state.queue.iter().take(kept_count) {
            identity.durable_counter += 1;
            replicas.apply_commits(&queued.commits);
            // A change of a missing replica has no effect, and its submitter has crashed.
            let _ = replicas.apply_change(queued.replica, queued.change.clone());
        }
        let store = Self::from_replicas(identity, state.capacity_bytes, replicas);
        store.0.lock().label = state.label.clone();
        store.0.lock().scrub_marks = state.scrub_marks.clone();
        store
    }

    /// Returns an independent copy of the durable state. Starting a server on it rolls the disk back.
    pub fn take_snapshot(&self) -> Arc<Self> {
        self.recover_from_crash(0)
    }

    /// `Failed` is permanent, and fails every later flush and read. `Stalled` is only reported.
    pub fn set_health(&self, health: DiskHealth) {
        let mut state = self.0.lock();
        if state.health != DiskHealth::Failed {
            state.health = health;
        }
    }

    /// While set, all file data reads as corrupt, although no stored byte changes.
    pub fn set_read_errors(&self, has_read_errors: bool) {
        self.0.lock().has_read_errors = has_read_errors;
    }

    /// While set, the store acts like a [`crate::DiskStore`] whose disk fails all reads.
    pub fn set_unreadable(&self, is_unreadable: bool) {
        self.0.lock().is_unreadable = is_unreadable;
    }

    /// While set, only reads from [`ReadSource::Device`] notice what [`Self::corrupt_range`] has corrupted.
    pub fn set_corrupt_data_cached(&self, is_cached: bool) {
        self.0.lock().caches_corrupt_data = is_cached;
    }

    pub fn set_capacity(&self, capacity_bytes: u64) {
        self.0.lock().capacity_bytes = capacity_bytes;
    }

    /// Corrupts the committed data within `range` and the tail entries that overlap it, until they are
    /// overwritten or imported again. Returns whether there was such data. For a shard, `range` is in the terms of
    /// [`StoredFragment::offsets`].
    pub fn corrupt_range(&self, replica: ReplicaId, range: Range<u64>) -> bool {
        let mut state = self.0.lock();
        if let Some(replica) = state.durable.0.get_mut(&replica) {
            replica.corrupt_range(&range);
        }
        state.visible.0.get_mut(&replica).is_some_and(|replica| replica.corrupt_range(&range))
    }
}

impl Store for MemoryStore {
    fn submit_change(&self, replica: ReplicaId, change: Change, completion: Completion) {
        let mut state = self.0.lock();
        let commits = mem::take(&mut state.unlogged_commits);
        state.queue.push_back(QueuedChange { commits, replica, change, completion });
        let callback = state.wake_callback.clone();
        drop(state);
        if let Some(callback) = callback {
            callback();
        }
    }

    fn commit_entries(&self, replica: ReplicaId, last: Sequence) {
        let mut state = self.0.lock();
        state.visible.apply_commits(&[(replica, last)]);
        state.unlogged_commits.push((replica, last));
    }

    fn load_replica(&self, replica: ReplicaId) -> Result<ReplicaState, StoreError> {
        let state = self.0.lock();
        load_tail(state.get_replica(replica)?.state.clone(), |run, data, buffer| {
            state.append_data(ReadSource::Cache, run, data, buffer)
        })
    }

    fn get_replica_info(&self, replica: ReplicaId) -> Result<ReplicaInfo, StoreError> {
        let state = self.0.lock();
        let replica = state.get_replica(replica)?;
        Ok(build_replica_info(
            &replica.state,
            replica.stored_bytes,
            replica.owned_bytes,
            replica.coded_bytes,
            replica.written_bytes,
            &replica.damaged_versions,
            &replica.file_label,
        ))
    }

    fn read_range_with_copies(
        &self,
        replica: ReplicaId,
        range: Range<u64>,
        copies: &[Extent],
    ) -> Result<ReadOutput, StoreError> {
        let state = self.0.lock();
        let replica = state.get_replica(replica)?;
        let attributes = &replica.state.committed.attributes;
        let range = clip_read_range(range, attributes);
        let runs: Vec<_> = replica.extents.iterate_runs(range.clone()).collect();
        assemble_read(
            range,
            ReadState::new(&replica.state, &replica.damaged_versions),
            &runs,
            copies,
            |run, data, buffer| state.append_data(ReadSource::Cache, run, data, buffer),
        )
    }

    fn read_extents(
        &self,
        replica: ReplicaId,
        versions: &VersionSet,
        range: Range<u64>,
        max_bytes: u64,
    ) -> Result<(Vec<Extent>, u64), StoreError> {
        self.read_extents_from(ReadSource::Cache, replica, versions, range, max_bytes)
    }

    fn read_extents_from(
        &self,
        source: ReadSource,
        replica: ReplicaId,
        versions: &VersionSet,
        range: Range<u64>,
        max_bytes: u64,
    ) -> Result<(Vec<Extent>, u64), StoreError> {
        let state = self.0.lock();
        let runs = state.get_replica(replica)?.extents.iterate_runs(range.clone()).map(Ok);
        collect_extents(versions, range.end, max_bytes, runs, |run, data, buffer| {
            state.append_data(source, run, data, buffer)
        })
    }

    fn list_runs(
        &self,
        replica: ReplicaId,
        range: Range<u64>,
        limit: usize,
    ) -> Result<(Vec<MappedRange>, u64), StoreError> {
        let state = self.0.lock();
        let runs = state.get_replica(replica)?.extents.iterate_runs(range.clone()).map(Ok);
        collect_mapped_ranges(range.end, limit, runs)
    }

    fn get_shard_info(&self, replica: ReplicaId) -> Result<ShardInfo, StoreError> {
        let state = self.0.lock();
        let (replica, shard) = state.get_shard(replica)?;
        Ok(shard.state.get_info(replica.stored_bytes))
    }

    fn locate_fragment(
        &self,
        replica: ReplicaId,
        key: FragmentKey,
    ) -> Result<Option<Range<u64>>, StoreError> {
        Ok(self.0.lock().get_shard(replica)?.1.fragments.get(&key).cloned())
    }

    fn read_fragment(
        &self,
        replica: ReplicaId,
        key: FragmentKey,
        range: Range<u32>,
    ) -> Result<Payload, StoreError> {
        self.read_fragment_from(ReadSource::Cache, replica, key, range)
    }

    fn read_fragment_from(
        &self,
        source: ReadSource,
        replica: ReplicaId,
        key: FragmentKey,
        range: Range<u32>,
    ) -> Result<Payload, StoreError> {
        let state = self.0.lock();
        let (replica, shard) = state.get_shard(replica)?;
        let offsets =
            locate_fragment_range(shard.fragments.get(&key).ok_or(StoreError::MissingFragment)?, &range);
        let runs: Vec<_> = replica.extents.iterate_runs(offsets.clone()).collect();
        assemble_payload(offsets, &runs, |run, data, buffer| state.append_data(source, run, data, buffer))
    }

    fn list_fragments(
        &self,
        replica: ReplicaId,
        object: Option<ObjectId>,
        after: Option<FragmentKey>,
        limit: usize,
    ) -> Result<Vec<StoredFragment>, StoreError> {
        let state = self.0.lock();
        let fragments = state.get_shard(replica)?.1.fragments.range(get_key_range(object, after)).take(limit);
        Ok(fragments.map(|(&key, offsets)| StoredFragment { key, offsets: offsets.clone() }).collect())
    }

    fn list_replicas(
        &self,
        after: Option<ReplicaId>,
        limit: usize,
    ) -> Result<Vec<StoredReplica>, StoreError> {
        let state = self.0.lock();
        state.check_health()?;
        let replicas = state.visible.0.range((after.map_or(Unbounded, Excluded), Unbounded)).take(limit);
        Ok(replicas
            .map(|(&replica, stored)| StoredReplica {
                replica,
                identity: stored.state.identity,
                stored_bytes: stored.stored_bytes,
            })
            .collect())
    }

    fn take_overwritten_codewords(&self) -> Vec<(ReplicaId, OverwrittenCodeword)> {
        self.0.lock().visible.1.take_codewords()
    }

    fn write_label(&self, label: DiskLabel) -> Result<(), StoreError> {
        let mut state = self.0.lock();
        state.check_health()?;
        state.label = label;
        Ok(())
    }

    fn load_scrub_marks(&self) -> Vec<ScrubMark> {
        self.0.lock().scrub_marks.clone()
    }

    fn save_scrub_marks(&self, marks: &[ScrubMark]) -> std::io::Result<()> {
        self.0.lock().scrub_marks = marks.to_vec();
        Ok(())
    }

    fn get_label(&self) -> DiskLabel {
        self.0.lock().label.clone()
    }

    fn get_identity(&self) -> DiskIdentity {
        self.0.lock().identity
    }

    fn get_usage(&self) -> TargetUsage {
        let state = self.0.lock();
        let stored_bytes = state.visible.0.values().map(|replica| replica.stored_bytes).sum();
        TargetUsage {
            capacity_bytes: state.capacity_bytes,
            available_bytes: state.capacity_bytes.saturating_sub(stored_bytes),
            stored_bytes,
            replica_count: state.visible.0.len() as u64,
        }
    }

    fn get_health(&self) -> DiskHealth {
        let state = self.0.lock();
        if state.is_unreadable && state.health == DiskHealth::Healthy {
            DiskHealth::Stalled
        } else {
            state.health
        }
    }
}
