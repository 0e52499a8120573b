//! One-way messages between the replicas of an object. They may be lost, duplicated or reordered.

use serde::{Deserialize, Serialize};
use stripefs_layout::{Epoch, Generation, Sequence, Version};

use crate::history::{Entry, EpochStarts, ObjectState};
use crate::object::{Member, ObjectIdentity, ReplicaLocation};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PeerMessage {
    pub from: ReplicaLocation,
    pub to: ReplicaLocation,
    /// The primary's epoch. A reply repeats the epoch of the message that it answers.
    pub epoch: Epoch,
    pub body: PeerBody,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum PeerBody {
    ToMember(PrimaryMessage),
    ToPrimary(MemberMessage),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum PrimaryMessage {
    /// Refuse all lower epochs from now on, and report your history.
    Fence {
        /// Permits creating the replica if it does not exist.
        create: Option<ObjectIdentity>,
        /// A member whose position is higher also sends the data of its tail.
        primary_position: HistoryPosition,
    },
    Activate(Box<Activation>),
    Append {
        entry: Entry,
        committed: Sequence,
    },
    Commit {
        committed: Sequence,
    },
    /// Follows the appends up to `sent` on their connection, to detect that one was lost.
    Probe {
        sent: Sequence,
        committed: Sequence,
    },
    /// Asks whether the epoch is still current.
    Confirm {
        round: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum MemberMessage {
    Fenced(Box<ReplicaSummary>),
    /// The member has durably activated the epoch and holds its history up to `durable`.
    Acknowledge {
        durable: Sequence,
        is_complete: bool,
        is_full: bool,
    },
    /// Answers a probe: the member has received nothing after `received`, or no activation if `None`.
    Gap {
        received: Option<Sequence>,
    },
    Confirmed {
        round: u64,
    },
    Refuse(Refusal),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Refusal {
    /// The member has seen a higher epoch.
    Superseded,
    /// The epoch is older than the member's registration, or than a deletion on its target.
    EpochTooOld,
    /// The target's disk works, and does not have the replica.
    Missing,
    /// The target's disk has failed, or is not at this address. It may return with the replica.
    Offline,
}

/// Orders histories: the highest position contains every acknowledged mutation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HistoryPosition {
    pub activated_epoch: Epoch,
    pub last: Sequence,
}

/// A replica's history at the time that it was fenced.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReplicaSummary {
    pub position: HistoryPosition,
    /// The replica's disk was rolled back, so it may have forgotten any epoch below this one.
    pub unreliable_before: Epoch,
    pub epoch_starts: EpochStarts,
    pub committed: ObjectState,
    pub tail_versions: Vec<Version>,
    /// The generation after the tail.
    pub last_generation: Generation,
    /// The tail, if `position` is above the primary's; otherwise empty.
    pub tail: Vec<Entry>,
}

/// The history with which an epoch starts.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Activation<D = crate::coding::Content> {
    pub epoch: Epoch,
    pub write_set: Vec<Member>,
    pub epoch_starts: EpochStarts,
    pub committed: ObjectState,
    /// The receiver's own tail matches the history up to here.
    pub retained: Sequence,
    /// The rest of the history, after both `retained` and `committed`.
    pub entries: Vec<Entry<D>>,
}

impl ReplicaSummary {
    pub fn count_tail_bytes(&self) -> u64 {
        self.tail
            .iter()
            .filter_map(|entry| entry.mutation.get_data())
            .map(|data| data.get_encoded_size())
            .sum()
    }
}
