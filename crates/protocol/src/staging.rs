//! Staged writes, whose reference becomes durable beside its fragments. `docs/internals/protocol.md` gives the safety
//! argument.

use serde::{Deserialize, Serialize};
use stripefs_layout::{Epoch, ReplicaId};

use crate::coding::{CodewordId, FragmentKey, ReferenceSlice};
use crate::history::Data;
use crate::object::ReplicaLocation;
use crate::storage::ObjectAccess;

/// A write of a whole codeword whose fragments may not exist. It has a version, but no effect until it is decided.
///
/// Its client may report success without that decision, if the fragments were durable within
/// [`crate::timing::STAGING_WINDOW`] of the request.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StagedWrite {
    pub offset: u64,
    pub slice: ReferenceSlice,
    /// By fragment index, the location that the fragment is sent to. No other location can prove its absence.
    pub replicas: Vec<ReplicaId>,
}

impl StagedWrite {
    pub fn get_codeword(&self) -> CodewordId {
        self.slice.reference.codeword
    }

    pub fn get_range(&self) -> std::ops::Range<u64> {
        self.offset..self.offset.saturating_add(self.slice.get_length())
    }
}

/// From the client of a [`StagedWrite`]. The reply promises nothing: a primary that misses the decision asks the shards.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DecideWrite {
    pub access: ObjectAccess,
    pub codeword: CodewordId,
    /// The fragments are durable. Otherwise the client never reports success for this attempt.
    pub is_committed: bool,
}

/// Looks a fragment up in its shard's index.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindFragment {
    pub location: ReplicaLocation,
    pub key: FragmentKey,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FragmentPresence {
    /// The fragment is durable.
    pub exists: bool,
    /// The last registration at which the target was found rolled back.
    pub rollback_epoch: Epoch,
}
