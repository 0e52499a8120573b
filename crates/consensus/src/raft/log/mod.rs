//! The Raft log: an index in memory, and a thread that writes every change in order.

mod segment;
mod storage;

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::Instant;

use openraft::EntryPayload;
use openraft::storage::IOFlushed;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use self::segment::{Location, Segments};
use super::directory::Directory;
use super::{Entry, LeaderId, LogId, Membership, NodeId, Types, Vote};
use crate::{decode_value, encode_value};

const SEGMENT_SIZE: usize = 16 << 20;
/// Recent entries of this total size stay in memory.
const CACHE_SIZE: usize = 16 << 20;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Fence {
    /// Refuses everything until the fenced replica reports its vote. `nonce` identifies the fence.
    Unresolved { address: SocketAddr, nonce: u64 },
    /// Refuses this leader ID and earlier ones.
    Resolved(Option<LeaderId>),
}

/// Everything durable except the entries. Each segment starts with a copy.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct HardState {
    pub(super) node_id: Option<NodeId>,
    pub(super) vote: Option<Vote>,
    pub(super) last_purged: Option<LogId>,
    pub(super) fences: BTreeMap<NodeId, Fence>,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Record {
    Entry(Entry),
    Truncate { first_removed_index: u64 },
    HardState(HardState),
}

#[derive(Clone)]
enum Content {
    Cached(Arc<Entry>),
    Stored(Location),
}

struct Slot {
    log_id: LogId,
    content: Content,
    /// The entry's bytes in a concatenation of the log, so that the size of a range needs no scan.
    offsets: Range<usize>,
}

/// The log as it will be once all queued records are written.
#[derive(Default)]
struct Index {
    hard_state: HardState,
    entries: BTreeMap<u64, Slot>,
    memberships: BTreeMap<u64, Membership>,
}

impl Index {
    fn apply_record(&mut self, record: &Record, location: Option<Location>) {
        match record {
            Record::Entry(entry) => {
                let log_id = entry.log_id;
                if let EntryPayload::Membership(membership) = &entry.payload {
                    self.memberships.insert(log_id.index, Membership::new(Some(log_id), membership.clone()));
                }
                let content =
                    location.map_or_else(|| Content::Cached(Arc::new(entry.clone())), Content::Stored);
                let start = self.entries.last_key_value().map_or(0, |(_, slot)| slot.offsets.end);
                let offsets = start..start + content.get_size();
                self.entries.insert(log_id.index, Slot { log_id, content, offsets });
            }
            Record::Truncate { first_removed_index } => {
                self.entries.split_off(first_removed_index);
                self.memberships.split_off(first_removed_index);
            }
            Record::HardState(hard_state) => {
                self.hard_state = hard_state.clone();
                let first_index = self.get_first_index();
                self.entries = self.entries.split_off(&first_index);
                self.memberships = self.memberships.split_off(&first_index);
            }
        }
    }

    fn get_first_index(&self) -> u64 {
        self.hard_state.last_purged.map_or(0, |log_id| log_id.index + 1)
    }
}

struct Write {
    records: Vec<Record>,
    callback: IOFlushed<Types>,
}

#[derive(Clone)]
pub(super) struct Log {
    index: Arc<Mutex<Index>>,
    writes: mpsc::Sender<Write>,
    /// The replica starts no election before this time.
    election_pause_end: Arc<Mutex<Instant>>,
}

impl Log {
    /// Also returns the writer thread, which ends after the last clone of the log is dropped.
    pub(super) fn open(directory: Arc<Directory>) -> io::Result<(Self, JoinHandle<()>)> {
        let mut index = Index::default();
        let segments = Segments::open(&directory.path.join("log"), |bytes, location| {
            let record = decode_value(bytes)?;
            index.apply_record(&record, Some(location));
            Ok(if let Record::Entry(entry) = record { Some(entry.log_id.index) } else { None })
        })?;
        if let Some((_, missing)) = index.entries.keys().zip(index.get_first_index()..).find(|(a, b)| *a != b)
        {
            return Err(io::Error::other(format!("the log lacks the entry at index {missing}")));
        }
        let hard_state = index.hard_state.clone();
        let index = Arc::new(Mutex::new(index));
        let (writes, receiver) = mpsc::channel();
        let writer =
            Writer { segments, hard_state, index: index.clone(), cached: VecDeque::new(), cached_size: 0 };
        let thread = std::thread::Builder::new().name("raft-log".into()).spawn(move || {
            if let Err(error) = writer.run(&receiver) {
                directory.report_failure(format_args!("cannot write the log: {error}"));
            }
        })?;
        let log = Self { index, writes, election_pause_end: Arc::new(Mutex::new(Instant::now())) };
        // A crash can leave the last segment without its copy of the hard state.
        drop(log.update_hard_state(|_| {}));
        Ok((log, thread))
    }

    pub(super) fn read_hard_state<T>(&self, read: impl FnOnce(&HardState) -> T) -> T {
        read(&self.index.lock().hard_state)
    }

    /// Takes effect at once. The future completes when the change is durable.
    pub(super) fn update_hard_state<F: FnOnce(&mut HardState)>(
        &self,
        update: F,
    ) -> impl Future<Output = io::Result<()>> + use<F> {
        self.write_records(|index| {
            let mut hard_state = index.hard_state.clone();
            update(&mut hard_state);
            vec![Record::HardState(hard_state)]
        })
    }

    /// Makes an empty log the log of `node_id`, with `entry` as its first entry.
    pub(super) async fn initialize(&self, node_id: NodeId, entry: Entry) -> io::Result<()> {
        let hard_state = HardState { node_id: Some(node_id), ..HardState::default() };
        self.write_records(|_| vec![Record::HardState(hard_state), Record::Entry(entry)]).await
    }

    pub(super) fn get_last_log_id(&self) -> Option<LogId> {
        let index = self.index.lock();
        index.entries.last_key_value().map(|(_, slot)| slot.log_id).or(index.hard_state.last_purged)
    }

    pub(super) fn get_last_membership(&self) -> Option<Membership> {
        self.index.lock().memberships.values().next_back().cloned()
    }

    pub(super) fn is_election_paused(&self) -> bool {
        Instant::now() < *self.election_pause_end.lock()
    }

    fn write_records<F: FnOnce(&Index) -> Vec<Record>>(
        &self,
        create_records: F,
    ) -> impl Future<Output = io::Result<()>> + use<F> {
        let (sender, receiver) = <Types as openraft::type_config::TypeConfigExt>::oneshot();
        self.queue_records(create_records, IOFlushed::signal(sender));
        async { receiver.await.map_err(|_| io::Error::other("the log writer has stopped"))? }
    }

    fn queue_records(&self, create_records: impl FnOnce(&Index) -> Vec<Record>, callback: IOFlushed<Types>) {
        let mut index = self.index.lock();
        let records = create_records(&index);
        records.iter().for_each(|record| index.apply_record(record, None));
        // A stopped writer has reported its failure, and never completes `callback`.
        drop(self.writes.send(Write { records, callback }));
    }
}

struct Writer {
    segments: Segments,
    /// The last one written, which can be older than the one in `index`.
    hard_state: HardState,
    index: Arc<Mutex<Index>>,
    cached: VecDeque<(LogId, Location)>,
    cached_size: usize,
}

impl Writer {
    fn run(mut self, writes: &mpsc::Receiver<Write>) -> io::Result<()> {
        while let Ok(first_write) = writes.recv() {
            let mut callbacks = Vec::new();
            for write in std::iter::once(first_write).chain(writes.try_iter()) {
                write.records.into_iter().for_each(|record| self.append_record(record));
                callbacks.push(write.callback);
                if self.segments.get_segment_size() >= SEGMENT_SIZE {
                    break;
                }
            }
            self.segments.flush_batch()?;
            callbacks.into_iter().for_each(|callback| callback.io_completed(Ok(())));
            self.evict_entries();
            if self.segments.get_segment_size() >= SEGMENT_SIZE {
                self.segments.start_segment(&encode_value(&Record::HardState(self.hard_state.clone())))?;
            }
            self.segments.delete_segments(self.hard_state.last_purged.map(|log_id| log_id.index))?;
        }
        Ok(())
    }

    fn append_record(&mut self, record: Record) {
        let bytes = encode_value(&record);
        if let Record::Entry(entry) = record {
            self.cached_size += bytes.len();
            self.cached
                .push_back((entry.log_id, self.segments.append_record(&bytes, Some(entry.log_id.index))));
            return;
        }
        self.segments.append_record(&bytes, None);
        if let Record::HardState(hard_state) = record {
            self.hard_state = hard_state;
        }
    }

    fn evict_entries(&mut self) {
        while let Some((log_id, location)) = self.cached.pop_front_if(|(log_id, _)| {
            self.cached_size > CACHE_SIZE || Some(*log_id) <= self.hard_state.last_purged
        }) {
            self.cached_size -= location.length;
            if let Some(slot) =
                self.index.lock().entries.get_mut(&log_id.index).filter(|slot| slot.log_id == log_id)
            {
                slot.content = Content::Stored(location);
            }
        }
    }
}
