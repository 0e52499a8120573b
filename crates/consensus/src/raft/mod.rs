//! The production [`crate::ReplicatedStore`], on openraft.

mod addresses;
mod directory;
mod leadership;
mod log;
mod membership;
mod message;
mod network;
mod node;
mod options;
mod probe;
mod replica;
mod service;
mod state;
mod store;

use std::fmt;
use std::net::SocketAddr;

use bytes::Bytes;
use openraft::type_config::alias;
use serde::{Deserialize, Serialize};

pub use options::RaftOptions;
pub use state::StateBuilder;
#[cfg(any(test, feature = "testing"))]
pub use state::StateImport;
pub use store::RaftStore;

/// A larger command is refused, because its log entry would not fit in a message header.
pub const MAX_COMMAND_SIZE: usize = 8 << 20;
/// A batch of commands, an append request or a snapshot chunk ends once it reaches this size.
const BATCH_SIZE: usize = 1 << 20;

/// The commands of one log entry.
#[derive(Clone, Serialize, Deserialize)]
struct CommandBatch(Vec<Bytes>);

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

openraft::declare_raft_types!(Types: D = CommandBatch, R = Vec<Vec<u8>>, Node = SocketAddr);

type NodeId = u64;
type Raft = openraft::Raft<Types, state::StateHandle>;
type Entry = alias::EntryOf<Types>;
type LeaderId = alias::LeaderIdOf<Types>;
type LogId = alias::LogIdOf<Types>;
type Membership = alias::StoredMembershipOf<Types>;
type Metrics = openraft::RaftMetrics<Types>;
type Vote = alias::VoteOf<Types>;

impl From<std::io::Error> for crate::StoreError {
    fn from(error: std::io::Error) -> Self {
        Self(error.to_string())
    }
}

impl From<crate::StoreError> for std::io::Error {
    fn from(error: crate::StoreError) -> Self {
        Self::other(error.0)
    }
}

#[cfg(test)]
mod tests {
    use openraft::raft::{SnapshotResponse, StreamAppendResult, TransferLeaderResponse, VoteResponse};
    use stripefs_schema::Schema;

    use super::*;

    #[test]
    fn stored_and_sent_types_keep_their_encoding() {
        Schema::default()
            .add_root::<log::Record>("log record")
            .add_root::<state::Progress>("checkpoint progress")
            .add_root::<message::Request>("request")
            .add_root::<Result<message::ProbeReply, message::Refusal>>("reply to Probe")
            .add_root::<StreamAppendResult<Types>>("response to Append")
            .add_root::<VoteResponse<Types>>("response to Vote and PreVote")
            .add_root::<TransferLeaderResponse<Types>>("response to TransferLeader")
            .add_root::<SnapshotResponse<Types>>("response to the end of a Snapshot")
            .assert_matches_file(concat!(env!("CARGO_MANIFEST_DIR"), "/raft.schema"));
    }
}
