//! Page leases at storage servers, under which a mount's kernel keeps a file's size and pages.
//!
//! A holder polls one server, its **coordinator**, for recalls, and **subscribes** that coordinator at every
//! object of the file. A primary lists its subscriptions in the reply to each mutation, and the writer then
//! publishes the change to those coordinators.

use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stripefs_layout::{BootTime, ClientId, Epoch, Generation, Sequence, merge_ranges};

use crate::Capability;
use crate::history::{Data, ObjectAttributes, WriteId};
use crate::peer::PeerMessage;
use crate::storage::{ObjectAccess, Operation};

/// The most ranges in one message.
pub const MAX_RECALLED_RANGE_COUNT: usize = 256;
/// Every byte of a file.
pub const WHOLE_FILE: Range<u64> = 0..u64::MAX;

/// What a page lease covers. Each level includes the lower ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum PageLeaseLevel {
    /// Changes of the size are recalled.
    Size,
    /// Changes of the data are recalled too.
    Pages,
    /// The pages can be dirty, so a range is also recalled before it changes.
    WritablePages,
}

/// One run of a storage server. A restart forgets the holders, so it changes the ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CoordinatorId {
    pub address: SocketAddr,
    pub registration: Epoch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HolderId {
    pub client: ClientId,
    pub number: u64,
}

/// Summarizes the unreleased holders of one file at one coordinator, in a constant size.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HolderDigest {
    /// Rises whenever a holder enrolls, is released or expires.
    pub version: u64,
    /// Zero means that every holder that has enrolled up to `version` has left.
    pub count: u64,
    /// The wrapping sum of their [`HolderId::number`], which is random.
    pub checksum: u64,
}

impl HolderDigest {
    /// Keeps the later of the two.
    pub fn merge_digest(&mut self, other: Self) {
        if (other.version, other.count == 0) > (self.version, self.count == 0) {
            *self = other;
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Subscriber {
    pub coordinator: CoordinatorId,
    pub level: PageLeaseLevel,
    /// The only client that relies on the subscription. It does not publish its own changes.
    pub sole_client: Option<ClientId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Subscription {
    /// `None` stands for the subscriptions that a restart may have forgotten. A writer waits for their expiry.
    pub subscriber: Option<Subscriber>,
    pub remaining_time: Duration,
    /// Of the subscriber's coordinator. Every holder that relies on the subscription has enrolled up to its version.
    pub holders: HolderDigest,
}

impl Subscription {
    /// Returns whether no holder relies on it any more.
    pub fn is_unused(&self) -> bool {
        self.subscriber.is_some() && self.holders.count == 0
    }

    /// Returns whether a client other than `writer` can have dirty pages under it.
    pub fn permits_foreign_stores(&self, writer: ClientId) -> bool {
        let is_writable = |subscriber: Subscriber| {
            subscriber.level == PageLeaseLevel::WritablePages && subscriber.sole_client != Some(writer)
        };
        !self.is_unused() && self.subscriber.is_some_and(is_writable)
    }
}

/// How an overwrite is ordered against the stores in other clients' dirty pages.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct PageOrdering {
    /// An earlier attempt was refused with `WritablePagesHeld`, so this one is not.
    pub has_recalled_pages: bool,
    /// A holder has not acknowledged the recall before this overwrite, so an older store can arrive after it.
    pub has_unacknowledged_recall: bool,
}

/// What a replica tells another about its subscriptions.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SubscriptionHandover {
    pub subscriptions: Vec<Subscription>,
    /// The sender's registration, and the time for which subscriptions from before it can still last.
    pub restart: Option<(Epoch, Duration)>,
    /// The time for which write-backs are still refused with `LateWriteBack`.
    pub write_back_fence_time: Duration,
}

/// The frame of a message between replicas.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerEnvelope {
    pub message: PeerMessage,
    pub handover: SubscriptionHandover,
    /// Travels with activations and generation changes.
    pub label: Option<crate::inventory::FileLabel>,
}

/// The bytes that an [`Operation`] changes, without its data.
#[derive(Clone, Debug)]
pub enum Footprint {
    Fixed { range: Range<u64>, size: u64 },
    Append { length: u64, unit_end: u64 },
}

impl Footprint {
    pub fn new(operation: &Operation) -> Self {
        match operation {
            Operation::Write { offset, data }
            | Operation::WriteBack { offset, data, .. }
            | Operation::CopyOverflow { offset, data, .. } => {
                let end = offset.saturating_add(data.get_length());
                Self::Fixed { range: *offset..end, size: end }
            }
            Operation::WriteReference { offset, slice, .. } => {
                let end = offset.saturating_add(slice.get_length());
                Self::Fixed { range: *offset..end, size: end }
            }
            Operation::Append { unit_end, data, .. } => {
                Self::Append { length: data.get_length(), unit_end: *unit_end }
            }
            Operation::CheckSpace | Operation::WatchRange { .. } => Self::Fixed { range: 0..0, size: 0 },
            Operation::Punch { range } => Self::Fixed { range: range.clone(), size: 0 },
            Operation::Extend { size } => Self::Fixed { range: 0..0, size: *size },
        }
    }

    /// Returns the changed range and a size that the file has reached, after the operation took effect at `offset`.
    pub fn get_effect(self, offset: u64) -> (Range<u64>, u64) {
        match self {
            Self::Fixed { range, size } => (range, size),
            Self::Append { length, unit_end } => {
                let end = offset.saturating_add(length);
                (offset..end, end.min(unit_end))
            }
        }
    }
}

/// A position in one primary's list of recent changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeCursor {
    pub log: u64,
    pub change_count: u64,
    /// The object's committed sequence, which stays valid in later epochs.
    pub sequence: Sequence,
    /// That of the preceding cursor. A change enters the list with its reply, which can follow its commit.
    pub previous_sequence: Sequence,
}

/// Starts or extends a subscription for `PAGE_LEASE_DURATION`. It is confirmed by the write set like a read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Subscribe {
    pub access: ObjectAccess,
    pub subscriber: Subscriber,
    /// From the last reply of the subscriber's coordinator.
    pub holders: HolderDigest,
    pub client: ClientId,
    pub cursor: Option<ChangeCursor>,
}

/// Returns the writes and punches of other clients than `client` that overlap `range`, as far as the primary remembers
/// them. It is confirmed by the write set like a read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListOverwrites {
    pub access: ObjectAccess,
    pub client: ClientId,
    pub range: Range<u64>,
}

/// Precedes the fill of a writable page. Returns whether a write or punch of another client than `client` overlaps
/// `range`, and can commit without a further recall. It is confirmed by the write set like a read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckOverwrites {
    pub access: ObjectAccess,
    pub client: ClientId,
    pub range: Range<u64>,
    /// Later overwrites of `range` wait briefly for a request without it, so that the earlier ones end.
    pub reserves_range: bool,
}

/// Tells the primary that has answered `id` with `WritablePagesHeld` that no further attempt follows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WithdrawOverwrite {
    pub access: ObjectAccess,
    pub id: WriteId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Overwrite {
    pub range: Range<u64>,
    /// The time since the primary's reply to it.
    pub age: Duration,
    /// See [`PageOrdering::has_unacknowledged_recall`].
    pub has_unacknowledged_recall: bool,
}

/// Tells the file's oldest object that a holder has left `coordinator`. Writers that cannot reach the coordinator learn
/// there when all have. It is confirmed by the write set like a read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unsubscribe {
    pub access: ObjectAccess,
    pub coordinator: CoordinatorId,
    /// From the last reply of `coordinator`.
    pub holders: HolderDigest,
    /// The holder, if `holders` still counts it because its release got no answer.
    pub counted_holder: Option<HolderId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Subscribed {
    pub attributes: ObjectAttributes,
    pub cursor: ChangeCursor,
    /// What other clients have changed since the request's cursor, whether or not they have published it.
    /// `None` if that is unknown.
    pub changed_ranges: Option<Vec<Range<u64>>>,
}

/// A size that a file has reached in a generation. The order is that of time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SizeBound {
    pub generation: Generation,
    pub size: u64,
}

/// Tells a coordinator that every object has accepted a subscription without a sole client.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SubscriptionReport {
    /// The [`Recalls::time`] of a reply that preceded the subscription.
    pub start_time: BootTime,
    /// The size that the objects reported.
    pub size: SizeBound,
}

/// What a holder has to tell the coordinator that it last heard from.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HolderProgress {
    pub coordinator: CoordinatorId,
    /// The last [`Recalls::round`] that the holder's kernel has applied.
    pub acknowledged_round: u64,
    pub report: Option<SubscriptionReport>,
}

/// Starts or extends a holder's lease at this server for `PAGE_LEASE_DURATION`, and waits briefly for a recall.
/// Returns `None` if the holder of `progress` has expired, so that a delayed poll starts no lease.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PollRecalls {
    pub capability: Capability,
    pub holder: HolderId,
    pub level: PageLeaseLevel,
    /// `None`, or another coordinator, gets an answer at once. So does a higher `level`, and a report.
    pub progress: Option<HolderProgress>,
}

/// The holder applies this before it extends its lease.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recalls {
    pub coordinator: CoordinatorId,
    /// The coordinator's clock.
    pub time: BootTime,
    /// The last round of recalls that concerned this holder.
    pub round: u64,
    /// Every recalled range that the holder has not acknowledged.
    pub ranges: Vec<Range<u64>>,
    pub size: SizeBound,
    pub holders: HolderDigest,
    /// The version of `holders` that has added this holder. It changes if the holder returns after its expiry.
    pub enrollment_version: u64,
    /// Other clients hold leases here too.
    pub is_shared: bool,
    /// For how long after the request's arrival the reported subscriptions in the generation of `size` last.
    /// A holder of the size alone needs none of its own meanwhile.
    pub shared_subscription_time: Duration,
    /// It is this holder's turn to extend those subscriptions.
    pub requests_report: bool,
}

/// Returns the coordinator with its remaining holders.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReleasePageLease {
    pub capability: Capability,
    pub holder: HolderId,
}

/// Recalls a change from the holders of other clients. Answered once each has acknowledged it or has expired.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PublishChange {
    pub capability: Capability,
    pub coordinator: CoordinatorId,
    pub client: ClientId,
    pub ranges: Vec<Range<u64>>,
    /// Holders of a lower level are not told of `ranges`.
    pub level: PageLeaseLevel,
    pub size: SizeBound,
}

/// Returns at most [`MAX_RECALLED_RANGE_COUNT`] ascending ranges that cover `ranges`.
pub fn coalesce_ranges(ranges: Vec<Range<u64>>) -> Vec<Range<u64>> {
    let ranges = merge_ranges(ranges);
    let group_size = ranges.len().div_ceil(MAX_RECALLED_RANGE_COUNT).max(1);
    ranges.chunks(group_size).map(|group| group[0].start..group[group.len() - 1].end).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn coalesced_ranges_are_bounded_and_cover_the_input() {
        let ranges: Vec<_> = (0..1000).rev().map(|index| 10 * index..10 * index + 1).collect();
        let coalesced = coalesce_ranges(ranges.clone());
        assert!(coalesced.len() <= MAX_RECALLED_RANGE_COUNT);
        assert!(ranges.iter().all(|range| coalesced.iter().any(|outer| outer.contains(&range.start))));
        assert_eq!(coalesce_ranges(vec![5..9, 0..2, 8..12]), [0..2, 5..12]);
    }
}
