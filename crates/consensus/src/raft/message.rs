//! Messages between metadata replicas. The reply to each is a `Result<_, Refusal>`.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use openraft::raft::{AppendEntriesRequest, TransferLeaderRequest, VoteRequest};
use serde::{Deserialize, Serialize};

use super::state::FileChunk;
use super::{LogId, Membership, NodeId, Types, Vote};

/// The first header byte of a Raft frame. A `MetadataRequest` starts with its variant's index.
pub(super) const MARKER: u8 = 0x7f;
/// The second header byte. It also covers openraft's encodings.
pub(super) const VERSION: u8 = 2;

#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    /// Returns a [`ProbeReply`] once the fences against these replicas are durable. Whichever replica
    /// has the address answers, even before it starts Raft.
    Probe {
        sender: NodeId,
        sender_address: Option<SocketAddr>,
        fenced: BTreeMap<NodeId, SocketAddr>,
    },
    Raft {
        target: NodeId,
        request: RaftRequest,
    },
    /// Returns whether the sender answers a large `Echo` at its `address`.
    CallBack {
        address: SocketAddr,
    },
    /// Returns its payload.
    Echo(bytes::Bytes),
}

#[derive(Serialize, Deserialize)]
pub(super) enum RaftRequest {
    Append(AppendEntriesRequest<Types>),
    Vote(VoteRequest<Types>),
    PreVote(VoteRequest<Types>),
    TransferLeader(TransferLeaderRequest<Types>),
    /// The chunk with `index` 0 starts a transfer and abandons the previous one.
    Snapshot {
        vote: Vote,
        transfer_id: u64,
        index: u64,
        /// `None` ends the transfer.
        chunk: Option<FileChunk>,
    },
}

impl RaftRequest {
    /// Returns the sender's vote.
    pub(super) fn get_vote(&self) -> Vote {
        match self {
            Self::Append(request) => request.vote,
            Self::Vote(request) | Self::PreVote(request) => request.vote,
            Self::TransferLeader(request) => *request.from_leader(),
            Self::Snapshot { vote, .. } => *vote,
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ProbeReply {
    pub(super) node_id: NodeId,
    pub(super) vote: Option<Vote>,
    pub(super) last_log_id: Option<LogId>,
    pub(super) membership: Membership,
}

#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
pub(super) enum Refusal {
    /// Stays the first variant, so that every version can decode it.
    #[error("the replica supports only Raft message version {supported}")]
    UnsupportedVersion { supported: u8 },
    #[error("the address now belongs to replica {0}")]
    WrongTarget(NodeId),
    #[error("a restarted replica has fenced this election or leader")]
    Fenced,
    #[error("{0}")]
    Unavailable(String),
}

impl Refusal {
    pub(super) fn from_cause(cause: impl std::fmt::Display) -> Self {
        Self::Unavailable(cause.to_string())
    }
}
