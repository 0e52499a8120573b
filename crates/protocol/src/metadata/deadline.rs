//! Deadlines on metadata changes, after which a client that has no answer may report an error.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{MetadataError, MetadataRequest, RequestId};
use crate::storage::ServerClock;
use crate::{Call, Frame, define_requests};

define_requests! {
    DeadlineRequest within MetadataRequest::Deadline, MetadataError {
        ReadLeaderClock => ServerClock,
        EncodedAttempt => (),
        ExtendAttempt => ServerClock,
    }
}

/// The reading's `registration` is the leader's term.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadLeaderClock;

/// Postpones the deadline of every attempt of the change `id`. It may arrive before them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExtendAttempt {
    pub id: RequestId,
    pub deadline: ServerClock,
}

/// One attempt of the change `id`. The leader does not propose it after `deadline`, and a request that arrives
/// after that waits for its outcome. So from then on the change was applied earlier or never is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attempt<C> {
    pub id: RequestId,
    pub deadline: ServerClock,
    /// For a truncate through a handle.
    pub permit: Option<crate::OpenPermit>,
    pub request: C,
}

/// Its request is an encoded [`MetadataRequest`] other than this one, whose reply it gets.
pub type EncodedAttempt = Attempt<Bytes>;

/// An [`Attempt`] with the response type of its request.
#[derive(Clone)]
pub struct TypedAttempt<C>(pub Attempt<C>);

impl<C: Call<Error = MetadataError>> Call for TypedAttempt<C> {
    type Request = MetadataRequest;
    type Response = C::Response;
    type Error = MetadataError;
}

impl<C: Call> From<TypedAttempt<C>> for MetadataRequest {
    fn from(TypedAttempt(Attempt { id, deadline, permit, request }): TypedAttempt<C>) -> Self {
        Attempt { id, deadline, permit, request: Frame::encode::<C::Request>(&request.into()).header }.into()
    }
}

impl EncodedAttempt {
    pub fn get_frame(&self) -> Frame {
        Frame { header: self.request.clone(), attachments: Vec::new() }
    }
}
