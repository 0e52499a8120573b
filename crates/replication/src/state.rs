//! The durable state of a replica, and the records that change it.
//!
//! The state machine and the storage engine each apply the same records to a [`ReplicaState`]: the first
//! when it issues a record, the second when the record is durable and again during recovery.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use stripefs_layout::{Epoch, Sequence};
use stripefs_protocol::VersionSet;
use stripefs_protocol::coding::Content;
use stripefs_protocol::history::{CommittedPrefix, Data, Entry, EpochStarts, Extent, Mutation, ObjectState};
use stripefs_protocol::object::{Member, ObjectIdentity};
use stripefs_protocol::peer::{Activation, HistoryPosition};

/// One atomic change of a replica. `D` is the data in memory, or its location on disk.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Record<D = Content> {
    Fence(Epoch),
    Activate(Box<Activation<D>>),
    Append(Entry<D>),
    /// Commits the tail up to this sequence.
    Commit(Sequence),
    /// Commits the part of the tail that another replica knows to be committed.
    Resolve(CommittedPrefix),
    /// Stores committed extents from another replica. An extent also replaces an equal sequence, which
    /// repairs corruption. `versions` are complete once this and all earlier imports are stored.
    Import {
        extents: Vec<Extent<D>>,
        versions: VersionSet,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReplicaState<D = Content> {
    pub identity: ObjectIdentity,
    /// The replica refuses all lower epochs.
    pub fenced_epoch: Epoch,
    /// The epoch whose history the replica follows.
    pub activated_epoch: Epoch,
    /// The write set of `activated_epoch`.
    pub write_set: Vec<Member>,
    pub epoch_starts: EpochStarts,
    /// Exact even if the replica lacks older data.
    pub committed: ObjectState,
    /// The entries after `committed`. They stay out of the extent index, so the bytes that they overwrite
    /// survive until they commit, and a rollback only has to drop them.
    pub tail: VecDeque<Entry<D>>,
    /// The replica holds every byte whose latest committed version is in this set.
    pub covered: VersionSet,
}

pub(crate) fn is_placeholder<D>(entry: &Entry<D>) -> bool {
    matches!(entry.mutation, Mutation::Placeholder(_))
}

impl<D> ReplicaState<D> {
    pub fn new(identity: ObjectIdentity) -> Self {
        Self {
            identity,
            fenced_epoch: Epoch::default(),
            activated_epoch: Epoch::default(),
            write_set: Vec::new(),
            epoch_starts: EpochStarts::default(),
            committed: ObjectState::default(),
            tail: VecDeque::new(),
            covered: VersionSet::default(),
        }
    }

    pub fn get_last_sequence(&self) -> Sequence {
        self.tail.back().map_or(self.committed.sequence, |entry| entry.version.sequence)
    }

    pub fn get_position(&self) -> HistoryPosition {
        HistoryPosition { activated_epoch: self.activated_epoch, last: self.get_last_sequence() }
    }

    pub fn get_committed_prefix(&self) -> CommittedPrefix {
        CommittedPrefix { last: self.committed.sequence, epoch_starts: self.epoch_starts.clone() }
    }

    /// Returns whether the replica holds all data that it knows to be committed, and still will after its tail commits.
    pub fn is_complete(&self) -> bool {
        // Only an activation adds placeholders.
        let inherited = self.tail.iter().take_while(|entry| entry.version.epoch < self.activated_epoch);
        self.covered.contains_prefix(self.committed.sequence)
            && inherited
                .filter(|entry| is_placeholder(entry))
                .all(|entry| self.covered.contains(entry.version.sequence))
    }

    /// Returns the newest version that keeps the replica from being complete, apart from those in `ignored`.
    pub fn find_last_missing_version(&self, ignored: &VersionSet) -> Option<Sequence> {
        if self.is_complete() {
            return None;
        }
        let placeholders =
            self.tail.iter().filter(|entry| is_placeholder(entry)).map(|entry| entry.version.sequence);
        let missing = VersionSet::from_prefix(self.committed.sequence)
            .compute_difference(&self.covered)
            .compute_difference(ignored);
        let last_committed = missing.get_span().map(|span| Sequence(span.end.0 - 1));
        placeholders.filter(|sequence| !self.covered.contains(*sequence)).max().or(last_committed)
    }

    /// Converts between data in memory and its location on disk.
    pub fn map_data<T, E>(self, mut convert: impl FnMut(D) -> Result<T, E>) -> Result<ReplicaState<T>, E> {
        let tail =
            self.tail.into_iter().map(|entry| entry.map_data(&mut convert)).collect::<Result<_, E>>()?;
        let Self {
            identity, fenced_epoch, activated_epoch, write_set, epoch_starts, committed, covered, ..
        } = self;
        Ok(ReplicaState {
            identity,
            fenced_epoch,
            activated_epoch,
            write_set,
            epoch_starts,
            committed,
            tail,
            covered,
        })
    }
}

impl<D: Data + Clone> ReplicaState<D> {
    /// Applies `record`, and passes each extent that it commits or imports to `store_extent`, which must
    /// keep, for each byte, the last extent with the highest precedence; see [`Extent`].
    pub fn apply_record(&mut self, record: Record<D>, mut store_extent: impl FnMut(Extent<D>)) {
        let committed = self.committed.sequence;
        match record {
            Record::Fence(epoch) => self.fenced_epoch = self.fenced_epoch.max(epoch),
            Record::Activate(activation) => self.activate_epoch(*activation, &mut store_extent),
            Record::Append(entry) => self.append_entry(entry),
            Record::Commit(sequence) => self.commit_tail(sequence, &mut store_extent),
            Record::Resolve(prefix) => self.resolve_tail(&prefix, &mut store_extent),
            Record::Import { extents, versions } => {
                extents.into_iter().for_each(store_extent);
                self.covered.insert_set(&versions);
            }
        }
        // Records come from peers and disks, so only tests and the simulator panic.
        if cfg!(any(debug_assertions, feature = "fault-injection")) {
            self.check_invariants(committed);
        }
    }

    fn check_invariants(&self, previous_commit: Sequence) {
        let (committed, tail) = (self.committed.sequence, &self.tail);
        assert!(committed >= previous_commit, "the commit {previous_commit:?} was undone");
        assert!(self.activated_epoch <= self.fenced_epoch, "activated_epoch exceeds fenced_epoch");
        assert!(
            tail.front().is_none_or(|entry| entry.version.sequence == committed.get_next()),
            "the tail does not follow the commit {committed:?}"
        );
        assert_eq!(self.get_last_sequence().0 - committed.0, tail.len() as u64, "the tail has a gap");
    }

    fn append_entry(&mut self, entry: Entry<D>) {
        if entry.version.sequence == self.get_last_sequence().get_next() {
            self.epoch_starts.record_version(entry.version);
            self.tail.push_back(entry);
        }
    }

    fn commit_tail(&mut self, last: Sequence, store_extent: &mut impl FnMut(Extent<D>)) {
        let mut first = self.committed.sequence.get_next();
        while let Some(entry) = self.tail.pop_front_if(|entry| entry.version.sequence <= last) {
            if is_placeholder(&entry) {
                self.covered.insert_range(first..entry.version.sequence);
                first = entry.version.sequence.get_next();
            }
            // No byte of an earlier version remains, so a replica that lacks some needs no source for them.
            if entry.get_extent().is_some_and(|extent| extent.data.is_none() && extent.range == (0..u64::MAX))
            {
                first = Sequence(1);
            }
            self.committed.apply_entry(&entry);
            entry.list_extents().for_each(&mut *store_extent);
        }
        self.covered.insert_range(first..self.committed.sequence.get_next());
    }

    fn resolve_tail(&mut self, prefix: &CommittedPrefix, store_extent: &mut impl FnMut(Extent<D>)) {
        if let Some(entry) = self.tail.iter().rfind(|entry| prefix.contains(entry.version)) {
            self.commit_tail(entry.version.sequence, store_extent);
        }
    }

    fn activate_epoch(&mut self, activation: Activation<D>, store_extent: &mut impl FnMut(Extent<D>)) {
        let prefix =
            CommittedPrefix { last: activation.committed.sequence, epoch_starts: activation.epoch_starts };
        self.resolve_tail(&prefix, store_extent);
        self.tail.retain(|entry| entry.version.sequence <= activation.retained);
        self.commit_tail(prefix.last, store_extent);
        if self.committed.sequence < prefix.last {
            self.committed = activation.committed;
        }
        self.epoch_starts = prefix.epoch_starts;
        activation.entries.into_iter().for_each(|entry| self.append_entry(entry));
        self.fenced_epoch = self.fenced_epoch.max(activation.epoch);
        self.activated_epoch = activation.epoch;
        self.write_set = activation.write_set;
    }
}

impl<D> Record<D> {
    /// Converts between data in memory and its location on disk.
    pub fn map_data<T, E>(self, mut convert: impl FnMut(D) -> Result<T, E>) -> Result<Record<T>, E> {
        Ok(match self {
            Self::Fence(epoch) => Record::Fence(epoch),
            Self::Activate(activation) => {
                let Activation { epoch, write_set, epoch_starts, committed, retained, entries } = *activation;
                let entries = entries
                    .into_iter()
                    .map(|entry| entry.map_data(&mut convert))
                    .collect::<Result<_, E>>()?;
                Record::Activate(Box::new(Activation {
                    epoch,
                    write_set,
                    epoch_starts,
                    committed,
                    retained,
                    entries,
                }))
            }
            Self::Append(entry) => Record::Append(entry.map_data(convert)?),
            Self::Commit(sequence) => Record::Commit(sequence),
            Self::Resolve(prefix) => Record::Resolve(prefix),
            Self::Import { extents, versions } => {
                let extents = extents.into_iter().map(|Extent { sequence, is_fill, range, data }| {
                    Ok(Extent { sequence, is_fill, range, data: data.map(&mut convert).transpose()? })
                });
                Record::Import { extents: extents.collect::<Result<_, E>>()?, versions }
            }
        })
    }
}
