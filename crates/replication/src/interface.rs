//! The inputs and outputs of a [`crate::Replica`].

use std::ops::Range;
use std::time::Duration;

use stripefs_layout::{BootTime, Epoch, Generation, ReplicaId, Sequence, Timestamp, Version};
use stripefs_protocol::coding::Content;
use stripefs_protocol::history::{Extent, Mutation, ObjectAttributes, WriteId, WriteTable};
use stripefs_protocol::metadata::Problem;
use stripefs_protocol::object::ReplicaLocation;
use stripefs_protocol::peer::PeerMessage;
use stripefs_protocol::storage::{Operation, ServerClock, StorageError};
use stripefs_protocol::timing::SILENCE_TIMEOUT;
use stripefs_protocol::{Payload, VersionSet};

use crate::Record;

/// Timeouts count ticks rather than time, so a process that was stopped does not report its peers.
pub const TICK_INTERVAL: Duration = Duration::from_millis(100);
pub(crate) const SILENCE_TICKS: u32 = (SILENCE_TIMEOUT.as_millis() / TICK_INTERVAL.as_millis()) as u32;
/// A blocked request fails after this, so that its client looks for a newer route. The margin over
/// [`SILENCE_TICKS`] lets an ordinary failover finish first.
pub(crate) const BLOCKED_TICKS: u32 = SILENCE_TICKS + 3;
/// A problem that persists is reported again at this interval.
pub(crate) const REPORT_TICKS: u32 = 3;

/// A safety rule to break on purpose. It has no effect without the `fault-injection` feature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Defect {
    /// A replica does not refuse the epochs that it has fenced.
    SkipFence,
    SkipReadConfirmation,
    AcknowledgeBeforeFlush,
    /// A primary lists its references without having committed the requested generation.
    ListBeforeFence,
}

/// What is fixed for a replica while its server runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ReplicaOptions {
    pub location: ReplicaLocation,
    /// The epoch of the server's registration. The replica takes part in no lower one.
    pub registration: Epoch,
    /// The last registration at which the target was found rolled back.
    pub rollback_epoch: Epoch,
    pub defect: Option<Defect>,
}

/// What the driver observes at the time of an input.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Conditions {
    pub now: BootTime,
    /// The target has no space for new file data.
    pub is_full: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct MutationRequest {
    pub id: WriteId,
    pub deadline: ServerClock,
    /// The operation adds data beyond the target's growth budget, so it is refused unless it is a duplicate.
    pub exceeds_budget: bool,
    /// A punch adds index rows, so one that frees nothing needs space once a full member has taken many.
    pub exceeds_punch_allowance: bool,
    /// See [`stripefs_protocol::storage::Mutate::prior_sequence`].
    pub prior_sequence: Option<Sequence>,
    pub modification_time: Timestamp,
    pub operation: Operation,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum RequestKind {
    Mutate(MutationRequest),
    /// A `Fill` or `AdvanceFill` from the primary's own server. Without a reference, it is valid in every generation.
    Fill(Mutation),
    /// Needs a complete primary.
    ReadData,
    ReadAttributes,
    /// Like `ReadData`, but any later generation answers it too, and only from committed versions.
    ReadReferences,
    /// From the primary's own server. It is valid only in exactly the request's epoch and generation.
    Recode(RecodeRequest),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum RecodeRequest {
    /// A complete primary refuses it with a `RangeConflict`, once it has committed that version.
    Watch(Range<u64>),
    /// Stores the bytes that the range had at `watch` again, as a write without an ID or a time, and ends the watch.
    /// Any change of the range since then refuses `data` with a `RangeConflict`. The unchanged parts of `fallback`, which
    /// has the same bytes, are then stored instead. A codeword cannot be split, since only one version may refer to it.
    Write { offset: u64, data: Content, fallback: Option<Payload>, watch: Version },
}

/// A client's request. `token` comes back in exactly one [`Output::Reply`].
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Request<T> {
    pub token: T,
    pub route_epoch: Epoch,
    pub generation: Generation,
    pub kind: RequestKind,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Reply {
    Mutated {
        offset: u64,
    },
    /// Any complete snapshot of the store that has committed `required` answers the read, even one that was
    /// taken before this reply, unless its generation is above the request's. The store has committed it.
    Readable {
        attributes: ObjectAttributes,
        required: Sequence,
        /// From a provisional primary with a tail: its effects, in order. They apply to a snapshot that has
        /// committed exactly `required`, and `attributes` includes them.
        uncommitted: Option<Vec<Extent>>,
        /// The tail makes the object backed.
        begins_backing: bool,
    },
    Configured {
        committed: Sequence,
        attributes: ObjectAttributes,
        complete_replicas: Vec<ReplicaId>,
        writes: Option<WriteTable>,
        unsaved_history: Option<Box<stripefs_protocol::peer::ReplicaSummary>>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Output<T> {
    /// Store the record, and call [`crate::Replica::handle_durable`] once it is durable.
    Persist(Record),
    /// Commit the store's tail up to `last` before performing the next output.
    Commit {
        last: Sequence,
        /// The newly committed versions and their effects, for forwarding.
        versions: VersionSet,
        extents: Vec<Extent>,
    },
    Send(PeerMessage),
    Reply(T, Result<Reply, StorageError>),
    /// Tell the controller, which alone can change the configuration.
    Report(Epoch, Problem),
}
