//! One replica with a disk that holds a single byte of file data.

use std::collections::VecDeque;

use bytes::Bytes;
use stripefs_layout::{Epoch, ReplicaId, Sequence, TargetId};
use stripefs_protocol::Payload;
use stripefs_protocol::coding::Content;
use stripefs_protocol::history::Extent;
use stripefs_protocol::object::{ObjectIdentity, ReplicaLocation};
use stripefs_replication::{Conditions, Defect, Record, Replica, ReplicaOptions, ReplicaState};

pub type NodeIndex = usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Token {
    Write(u8),
    Read,
    Configure(Epoch),
}

pub fn get_location(index: NodeIndex) -> ReplicaLocation {
    ReplicaLocation {
        replica: ReplicaId(index as u64),
        target: TargetId(index as u32),
        address: ([127, 0, 0, 1], 0).into(),
    }
}

fn get_value(content: &Content) -> u8 {
    content.get_payload().unwrap().data[0]
}

pub fn create_payload(value: u8) -> Payload {
    Payload::new(Bytes::from(vec![value]))
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Disk {
    pub state: ReplicaState,
    /// The committed byte, and the sequence that wrote it.
    pub byte: Option<(Sequence, u8)>,
}

impl Disk {
    pub fn apply_record(&mut self, record: Record) {
        self.state.apply_record(record, |extent| {
            self.byte = self.byte.max(extent.data.map(|data| (extent.sequence, get_value(&data))));
        });
    }

    pub fn get_committed_value(&self) -> u8 {
        self.byte.map_or(0, |(_, value)| value)
    }

    /// Returns the highest value that is stored, committed or not.
    pub fn get_highest_value(&self) -> u8 {
        let tail = self.state.tail.iter().filter_map(|entry| entry.mutation.get_data()).map(get_value);
        tail.fold(self.get_committed_value(), u8::max)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Node {
    pub replica: Replica<Token>,
    pub options: ReplicaOptions,
    /// What reads see.
    pub visible: Disk,
    /// What survives a crash. It lacks the commits since the last flush.
    pub durable: Disk,
    pub unflushed: VecDeque<Record>,
}

impl Node {
    pub fn new(index: NodeIndex, defect: Option<Defect>) -> Self {
        let options = ReplicaOptions {
            location: get_location(index),
            registration: Epoch(0),
            rollback_epoch: Epoch(0),
            defect,
        };
        Self::start(options, Disk { state: ReplicaState::new(ObjectIdentity::default()), byte: None })
    }

    pub fn start(options: ReplicaOptions, disk: Disk) -> Self {
        let replica = Replica::new(options, disk.state.clone());
        Self { replica, options, visible: disk.clone(), durable: disk, unflushed: VecDeque::new() }
    }

    pub fn flush_record(&mut self) {
        if let Some(record) = self.unflushed.pop_front() {
            self.visible.apply_record(record);
            self.durable = self.visible.clone();
            self.replica.handle_durable(Conditions::default());
        }
    }

    /// Copies what `source` has and this replica lacks, as one pass of a catch-up does.
    pub fn import_from(&mut self, source: &Disk) {
        self.replica.handle_committed_prefix(&source.state.get_committed_prefix());
        let versions = source.state.covered.compute_difference(&self.replica.get_state().covered);
        let byte = source.byte.filter(|(sequence, _)| versions.contains(*sequence));
        let extent = byte.map(|(sequence, value)| Extent {
            sequence,
            is_fill: false,
            range: 0..1,
            data: Some(create_payload(value).into()),
        });
        if !versions.is_empty() {
            self.replica.handle_import(extent.into_iter().collect(), versions);
        }
    }
}
