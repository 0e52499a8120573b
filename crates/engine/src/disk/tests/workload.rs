//! Random changes, and a description of everything that a store shows.

use std::mem::discriminant;
use std::ops::Range;
use std::sync::{Arc, mpsc};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use stripefs_layout::{Epoch, Generation, ReplicaId, Sequence, ShardId, Version};
use stripefs_protocol::coding::{CodewordId, Content, FragmentPlacement, Reference, ReferenceSlice};
use stripefs_protocol::history::{Entry, Extent, Mutation};
use stripefs_protocol::object::{GenerationChange, ObjectIdentity};
use stripefs_protocol::peer::Activation;
use stripefs_protocol::storage::{ReadResponse, StoredReplica};
use stripefs_protocol::{Payload, VersionSet};
use stripefs_replication::{Record, ReplicaState};

use super::create_payload;
use super::shards::{ShardContents, create_random_change, read_shard};
use crate::disk::space::compaction::create_completion;
use crate::{Change, MemoryStore, ReadOutput, Store, StoreError};

const REPLICA_COUNT: u64 = 4;
pub const FILE_BYTES: u64 = 100_000;

#[derive(Debug, PartialEq)]
pub struct ReplicaContents {
    listing: StoredReplica,
    shard: Option<ShardContents>,
    state: ReplicaState,
    extents: Vec<Extent>,
    data: Payload,
    coded_bytes: u64,
}

/// Joins adjacent parts of one codeword, because stores may split them differently.
fn join_slices(left: &mut ReferenceSlice, right: &ReferenceSlice) -> bool {
    let is_adjacent = left.reference == right.reference && left.range.end == right.range.start;
    if is_adjacent {
        left.range.end = right.range.end;
    }
    is_adjacent
}

fn join_contents(left: &mut Option<Content>, right: &Option<Content>) -> bool {
    match (left, right) {
        (Some(Content::Bytes(left)), Some(Content::Bytes(right))) => {
            *left = Payload::new([&*left.data, &*right.data].concat().into());
            true
        }
        (Some(Content::Reference(left)), Some(Content::Reference(right))) => join_slices(left, right),
        (left, right) => left.is_none() && right.is_none(),
    }
}

/// Joins adjacent parts of one extent, because stores may split them differently.
fn append_extent(extents: &mut Vec<Extent>, next: Extent) {
    if let Some(last) = extents.last_mut()
        && (last.sequence, last.range.end) == (next.sequence, next.range.start)
        && join_contents(&mut last.data, &next.data)
    {
        last.range.end = next.range.end;
    } else {
        extents.push(next);
    }
}

/// Returns the bytes of a read, given that each codeword's data is `create_payload` of its first checksum.
pub fn resolve_read(offset: u64, ReadOutput { data, references, size, .. }: ReadOutput) -> Payload {
    let fetch_slice = |(_, ReferenceSlice { reference, range }): &(u64, ReferenceSlice)| {
        let data = create_payload(reference.fragments[0].checksum.into(), reference.length as usize).data;
        data.slice(range.start as usize..range.end as usize)
    };
    let fetched = references.iter().map(fetch_slice).collect();
    Payload::new(ReadResponse { data, references, size }.assemble_data(offset, fetched).unwrap())
}

/// Returns a reference that [`resolve_read`] turns into `create_payload(seed, length)`.
pub fn create_reference(seed: u32, length: u32) -> ReferenceSlice {
    let create_placement =
        |shard| FragmentPlacement { shard: ShardId(shard), stamp: Generation(1), checksum: seed };
    let (codeword, fragments) =
        (CodewordId(u128::from(seed).to_le_bytes()), (0..3).map(create_placement).collect());
    ReferenceSlice {
        reference: Arc::new(Reference { codeword, is_shared: false, data_count: 2, length, fragments }),
        range: 0..length,
    }
}

pub fn read_all_extents(
    store: &dyn Store,
    replica: ReplicaId,
    versions: &VersionSet,
    mut range: Range<u64>,
) -> Result<Vec<Extent>, StoreError> {
    let mut extents = Vec::new();
    while !range.is_empty() {
        let (page, end) = store.read_extents(replica, versions, range.clone(), 20_000)?;
        page.into_iter().for_each(|extent| append_extent(&mut extents, extent));
        assert!(end > range.start);
        range.start = end;
    }
    Ok(extents)
}

pub fn read_contents(store: &dyn Store) -> Result<Vec<ReplicaContents>, StoreError> {
    let all_versions = VersionSet::from_prefix(Sequence(u64::MAX - 1));
    let listings = store.list_replicas(None, usize::MAX)?;
    let usage = store.get_usage();
    assert_eq!(usage.replica_count, listings.len() as u64);
    assert_eq!(usage.stored_bytes, listings.iter().map(|listing| listing.stored_bytes).sum::<u64>());
    let read_replica = |listing: StoredReplica| {
        let shard = read_shard(store, listing.replica)?;
        let mut extents = read_all_extents(store, listing.replica, &all_versions, 0..u64::MAX)?;
        // A checkpoint drops the tombstones of a shard.
        extents.retain(|extent| shard.is_none() || extent.data.is_some());
        Ok(ReplicaContents {
            shard,
            state: store.load_replica(listing.replica)?,
            extents,
            data: resolve_read(0, store.read_range(listing.replica, 0..u64::MAX)?),
            coded_bytes: store.get_replica_info(listing.replica)?.coded_bytes,
            listing,
        })
    };
    listings.into_iter().map(read_replica).collect()
}

pub struct Workload {
    pub random: StdRng,
    pub model: Arc<MemoryStore>,
    /// Makes all replicas but the first shards.
    pub has_shards: bool,
    /// Of one call of `run_changes`
    pub change_counts: Range<i32>,
}

pub struct CompletedChange<T> {
    pub submission_index: usize,
    pub replica: ReplicaId,
    pub change: Change,
    /// Taken during the completion.
    pub observation: T,
}

impl Workload {
    pub fn new(seed: u64, model: Arc<MemoryStore>) -> Self {
        Self { random: StdRng::seed_from_u64(seed), model, has_shards: false, change_counts: 1..5 }
    }

    pub fn choose_replica(&mut self) -> ReplicaId {
        ReplicaId(self.random.random_range(0..REPLICA_COUNT))
    }

    pub fn choose_range(&mut self) -> Range<u64> {
        let start = self.random.random_range(0..FILE_BYTES);
        let max_length = [1, 100, 9000, 30_000][self.random.random_range(0..4)];
        let length = self.random.random_range(0..=max_length);
        // Aligned ranges make boundaries coincide.
        let alignment = if self.random.random_bool(0.3) { 4096 } else { 1 };
        start.next_multiple_of(alignment)..(start + length).next_multiple_of(alignment)
    }

    fn create_data(&mut self, range: &Range<u64>) -> Content {
        let (seed, length) = (self.random.random::<u32>(), range.end - range.start);
        if self.random.random_bool(0.25) {
            Content::Reference(create_reference(seed, length as u32 + 3).select_part(3..length + 3))
        } else {
            create_payload(seed.into(), length as usize).into()
        }
    }

    fn create_entry(&mut self, epoch: Epoch, sequence: Sequence) -> Entry {
        let range = self.choose_range();
        let mutation = match self.random.random_range(0..20) {
            0 => Mutation::ChangeGeneration(GenerationChange {
                backing_length: None,
                generation: Generation(sequence.0),
                truncate_offset: Some(range.start),
                clears_modification_time: false,
            }),
            1 => Mutation::Extend { size: range.end },
            2 | 3 => Mutation::Punch { range },
            4 => Mutation::Append {
                offset: range.start,
                data: self.create_data(&range),
                unit_end: range.start + 50,
            },
            _ => Mutation::Write { offset: range.start, data: self.create_data(&range) },
        };
        Entry { version: Version { epoch, sequence }, write_id: None, modification_time: None, mutation }
    }

    fn create_record(&mut self, state: ReplicaState) -> Record {
        let (last, epoch) = (state.get_last_sequence(), state.activated_epoch);
        let tail_sequence = Sequence(self.random.random_range(state.committed.sequence.0..=last.0));
        match self.random.random_range(0..20) {
            0 => Record::Fence(state.fenced_epoch.get_next()),
            1 => Record::Commit(tail_sequence),
            2 => {
                let mut prefix = state.get_committed_prefix();
                prefix.last = tail_sequence;
                Record::Resolve(prefix)
            }
            3 | 4 => Record::Activate(Box::new(Activation {
                epoch: epoch.get_next(),
                write_set: Vec::new(),
                epoch_starts: state.epoch_starts,
                committed: state.committed,
                retained: tail_sequence,
                entries: vec![self.create_entry(epoch, tail_sequence.get_next())],
            })),
            5..=7 => {
                let extents = (0..3).map(|_| {
                    let range = self.choose_range();
                    let data = self.random.random_bool(0.8).then(|| self.create_data(&range));
                    let sequence = Sequence(self.random.random_range(1..=state.committed.sequence.0.max(1)));
                    Extent { sequence, is_fill: false, range, data }
                });
                Record::Import { extents: extents.collect(), versions: VersionSet::from_sequence(last) }
            }
            _ => Record::Append(self.create_entry(epoch, last.get_next())),
        }
    }

    /// Submits a few changes to `store` and to the model, and waits for their results, which must agree.
    pub fn run_changes(&mut self, store: &dyn Store) {
        self.run_observed_changes(store, || ());
    }

    /// Like `run_changes`. Returns the changes in the order of completion, which must keep each replica's order.
    pub fn run_observed_changes<T: Send + 'static>(
        &mut self,
        store: &dyn Store,
        observe_completion: impl Fn() -> T + Clone + Send + 'static,
    ) -> Vec<CompletedChange<T>> {
        let mut changes = Vec::new();
        for _ in 0..self.random.random_range(self.change_counts.clone()) {
            let replica = self.choose_replica();
            let change = match (self.random.random_range(0..50), self.model.load_replica(replica)) {
                (_, state) if self.has_shards && replica.0 > 0 => {
                    create_random_change(&mut self.random, state.is_ok())
                }
                (0, _) => Change::Delete,
                (1, _) | (10.., Err(_)) => Change::Create(ObjectIdentity::default()),
                (_, Err(_)) => Change::Apply(Record::Fence(Epoch(1))),
                (_, Ok(state)) => Change::Apply(self.create_record(state)),
            };
            let (completion, expected) = create_completion();
            self.model.submit_change(replica, change.clone(), completion);
            self.model.flush_changes(1);
            changes.push((replica, change, expected.recv().unwrap()));
        }
        let (sender, receiver) = mpsc::channel();
        for (index, (replica, change, _)) in changes.iter().enumerate() {
            let (sender, observe_completion) = (sender.clone(), observe_completion.clone());
            let completion = move |result| _ = sender.send((index, result, observe_completion()));
            store.submit_change(*replica, change.clone(), Box::new(completion));
        }
        drop(sender);
        let mut completed = Vec::<CompletedChange<T>>::new();
        while completed.len() < changes.len() {
            let (submission_index, actual, observation) = receiver.recv().unwrap();
            let (replica, change, expected) = changes[submission_index].clone();
            assert!(
                completed
                    .iter()
                    .all(|other| other.replica != replica || other.submission_index < submission_index),
                "change {submission_index} of {replica:?} has completed after a later one"
            );
            assert_eq!(
                actual.as_ref().map_err(discriminant),
                expected.as_ref().map_err(discriminant),
                "{actual:?}"
            );
            completed.push(CompletedChange { submission_index, replica, change, observation });
        }
        completed
    }

    /// Commits a part of one replica's tail in `store` and in the model.
    pub fn commit_entries(&mut self, store: &dyn Store) {
        let replica = self.choose_replica();
        if let Ok(state) = self.model.load_replica(replica) {
            let last = Sequence(state.get_last_sequence().0.saturating_sub(self.random.random_range(0..2)));
            self.model.commit_entries(replica, last);
            store.commit_entries(replica, last);
        }
    }
}
