//! The verification of codewords against the references to them.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use stripefs_layout::{FileId, ObjectId, ShardId};

use crate::Payload;
use crate::coding::{CodingGroup, FragmentKey};
use crate::object::ReplicaLocation;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum VerificationDepth {
    /// Looks each fragment up in its shard's index.
    Existence,
    /// Also reads every fragment, and checks the parity against the data.
    Content,
    /// Like `Content`, but only the object with the first byte of a shared codeword reads it.
    ContentOnce,
}

/// Verifies the next codewords of an object from `offset`, and starts the repair of their defects. The answer is
/// `None` if the object is gone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VerifyCodewords {
    pub file: FileId,
    pub object: ObjectId,
    pub offset: u64,
    pub depth: VerificationDepth,
}

/// [`VerifyCodewords`] from the scrub of the primary's target.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScrubCodewords(pub VerifyCodewords);

/// The storage server's part of [`VerifyCodewords`]. It needs no active epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VerifyReferences {
    pub primary: ReplicaLocation,
    pub object: ObjectId,
    pub groups: Vec<CodingGroup>,
    pub offset: u64,
    pub depth: VerificationDepth,
}

/// From a server: replaces a fragment that differs from its reference, whatever its stamp.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RestoreFragment {
    pub location: ReplicaLocation,
    pub key: FragmentKey,
    pub data: Payload,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error, Serialize, Deserialize)]
pub enum CodewordDefect {
    #[error("the fragment on shard {0} is missing or corrupt")]
    MissingFragment(ShardId),
    #[error("shard {0} does not answer")]
    UnreachableShard(ShardId),
    #[error("the parity does not match the data")]
    WrongParity,
    #[error("too few intact fragments exist")]
    Undecodable,
    #[error("too few shards answer")]
    Unavailable,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CodewordCheck {
    /// `None` at the end of the object.
    pub next_offset: Option<u64>,
    /// The file bytes whose codewords were checked.
    pub checked_bytes: u64,
    /// Each with the first live part of its codeword.
    pub defects: Vec<(Range<u64>, CodewordDefect)>,
}
