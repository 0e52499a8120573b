//! Requests that reach the leader through a follower, because the sender's own link to it has failed.

use std::net::SocketAddr;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The reply is that of `request`, an encoded [`super::MetadataRequest`] other than this one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RelayRequest {
    /// To a follower, which refuses with `NotLeader` unless it follows `leader`.
    Forward { leader: SocketAddr, request: Bytes },
    /// From that follower, which has applied the rules of the role of the credential `sender_name`.
    Deliver { sender_name: String, request: Bytes },
}
