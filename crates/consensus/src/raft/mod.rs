//! The production [`crate::ReplicatedStore`], on openraft.

mod addresses;
mod compaction;
mod directory;
mod disk_waits;
mod leadership;
mod log;
mod membership;
mod message;
mod network;
mod node;
mod options;
mod probe;
mod reachability;
mod replica;
mod service;
mod stalled_followers;
mod state;
mod store;
mod types;

pub use options::RaftOptions;
#[cfg(any(test, feature = "testing"))]
pub use state::StateImport;
pub use state::{StateBuilder, StoredReplica};
pub use store::RaftStore;
pub use types::MAX_COMMAND_SIZE;
use types::{BATCH_SIZE, CommandBatch, Entry, LeaderId, LogId, Membership, Metrics, NodeId, Types, Vote};

type Raft = openraft::Raft<Types, state::StateHandle>;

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
