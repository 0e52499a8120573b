//! The types with which openraft is instantiated, and their size limits.

use std::fmt;
use std::net::SocketAddr;

use bytes::Bytes;
use openraft::type_config::alias;
use serde::{Deserialize, Serialize};

/// A larger command is refused, because its log entry would not fit in a message header.
pub const MAX_COMMAND_SIZE: usize = 8 << 20;
/// A batch of commands, an append request or a snapshot chunk ends once it reaches this size.
pub(super) const BATCH_SIZE: usize = 1 << 20;

/// The commands of one log entry.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct CommandBatch(pub Vec<Bytes>);

impl fmt::Display for CommandBatch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} commands", self.0.len())
    }
}

impl fmt::Debug for CommandBatch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

openraft::declare_raft_types!(pub(super) Types: D = CommandBatch, R = Vec<Vec<u8>>, Node = SocketAddr);

pub(super) type NodeId = u64;
pub(super) type Entry = alias::EntryOf<Types>;
pub(super) type LeaderId = alias::LeaderIdOf<Types>;
pub(super) type LogId = alias::LogIdOf<Types>;
pub(super) type Membership = alias::StoredMembershipOf<Types>;
pub(super) type Metrics = openraft::RaftMetrics<Types>;
pub(super) type Vote = alias::VoteOf<Types>;
