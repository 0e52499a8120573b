//! Keeps all page leases of a client alive with one periodic request, and all subscriptions of a coordinator with one
//! for each storage server. `docs/internals/leases.md` describes the protocol.
//!
//! A client's **channel** carries the polls of all its holders to one coordinator. A **watch** makes that coordinator
//! extend a file's subscriptions at every member of every write set, over its **link** to each of their servers.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stripefs_layout::{ClientId, Epoch, FileId, Generation};

use crate::Capability;
use crate::object::ReplicaLocation;
use crate::page_lease::{HolderDigest, PollRecalls, Recalls, Subscriber};

/// A change is published to each coordinator of its file's holders, so only this many servers are offered.
pub const MAX_COORDINATOR_COUNT: usize = 16;
/// The coordinator answers a [`PollChannel`] without events within this time.
pub const CHANNEL_POLL_INTERVAL: Duration = Duration::from_millis(550);

/// Asks the metadata leader for the storage servers among which a client chooses its coordinator.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListCoordinators;

/// The reply to [`ListCoordinators`].
pub type CoordinatorList = Vec<SocketAddr>;

/// Extends a channel for `PAGE_LEASE_DURATION`, makes the coordinator answer the previous request, and waits briefly for
/// events. Returns `None` if the channel has expired, or `number` is not the next one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PollChannel {
    /// Random.
    pub channel: u64,
    /// Zero opens the channel, and gets an answer at once.
    pub number: u64,
    /// Each with an ID that is unique within the channel.
    pub commands: Vec<(u64, ChannelCommand)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ChannelCommand {
    /// Is answered by one [`ChannelEvent::Recalls`].
    Poll(PollRecalls),
    /// The same, but it is held until it has a recall, and its holder expires only with the channel meanwhile.
    StandingPoll(PollRecalls),
    StartWatch(StartWatch),
    /// Has the ID of a watch or a standing poll, and ends it.
    Cancel,
}

impl ChannelCommand {
    pub fn get_capability(&self) -> Option<&Capability> {
        match self {
            Self::Poll(poll) | Self::StandingPoll(poll) => Some(&poll.capability),
            Self::StartWatch(start) => Some(&start.capability),
            Self::Cancel => None,
        }
    }
}

/// Follows a subscription of `subscriber` at all objects, in the generation of `capability`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StartWatch {
    pub capability: Capability,
    pub client: ClientId,
    pub subscriber: Subscriber,
    pub primaries: Vec<ReplicaLocation>,
}

/// The client applies `events` before it extends anything.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChannelReply {
    /// Each with the ID of its command.
    pub events: Vec<(u64, ChannelEvent)>,
    /// The channel lasts for `PAGE_LEASE_DURATION` from this long after the request's arrival.
    pub hold_time: Duration,
    /// For how long after the request's arrival the subscriptions of all confirmed watches last.
    pub watch_time: Duration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ChannelEvent {
    Recalls(Option<Recalls>),
    Watch(WatchEvent),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum WatchEvent {
    /// [`ChannelReply::watch_time`] applies from this reply on.
    Confirmed {
        size: u64,
        /// The holders with these [`Recalls::enrollment_version`]s enrolled while the watch was starting, so an
        /// object's digest may not count them.
        uncounted_versions: Range<u64>,
    },
    /// What other clients have changed, whether or not they have published it.
    Changed { size: u64, ranges: Vec<Range<u64>> },
    /// A server is late, so `watch_time` does not apply until the next confirmation. Changes are still reported.
    Suspended,
    /// An object has a later epoch or generation, or cannot be watched.
    Ended,
}

/// Extends the subscriptions of all watches of one link for `PAGE_LEASE_DURATION`. Returns what has happened to them
/// since the previous request, or `None` if the link has ended or `number` is not the next one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RenewWatches {
    /// Random.
    pub link: u64,
    /// Zero opens the link.
    pub number: u64,
    /// Each with an ID that is unique within the link.
    pub started: Vec<(u64, ReplicaWatch)>,
    pub stopped: Vec<(u64, ReplicaLocation)>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReplicaWatch {
    pub location: ReplicaLocation,
    pub file: FileId,
    pub generation: Generation,
    /// The epoch that the primary has reported, or `None` for the primary itself.
    pub epoch: Option<Epoch>,
    pub subscriber: Subscriber,
    pub holders: HolderDigest,
}

/// The reply to [`RenewWatches`], by the ID of the watch.
pub type ReplicaReports = BTreeMap<u64, ReplicaReport>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReplicaReport {
    /// Set in the first report: the replica's epoch, and from a primary the other members of its write set.
    pub start: Option<(Epoch, Vec<ReplicaLocation>)>,
    /// A primary's committed size.
    pub size: u64,
    /// What each client has changed at a primary, unless the subscriber has only the size.
    pub ranges: BTreeMap<ClientId, Vec<Range<u64>>>,
    pub has_ended: bool,
}
