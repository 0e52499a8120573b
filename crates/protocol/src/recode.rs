//! Rewrites an object's data as new codewords, without changing its content.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stripefs_layout::{Epoch, Generation, ObjectId, Stripe};

use crate::coding::{CodewordId, CodingGroup};
use crate::object::ReplicaLocation;
use crate::storage::CopyPriority;

/// Makes a complete primary rewrite, from `offset` on and for about `duration`, the data that is in a frozen group or
/// that whole codewords would store in less space. It commits nothing outside `epoch` and `generation`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecodeObject {
    pub primary: ReplicaLocation,
    pub object: ObjectId,
    pub stripe: Stripe,
    pub epoch: Epoch,
    pub generation: Generation,
    /// The file's groups in `generation`.
    pub groups: Vec<CodingGroup>,
    pub offset: u64,
    pub priority: CopyPriority,
    pub duration: Duration,
    /// If no group has enough usable shards, the data of frozen groups is stored inline, and other data is skipped.
    /// Otherwise that fails the call.
    pub permits_inline: bool,
    /// An earlier pass has skipped data. If a write changes a range of a frozen group again, the rest of it is stored inline.
    pub is_repeated: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RecodeStatus {
    /// The call has visited all data before this offset. `None` after the last data.
    pub next_offset: Option<u64>,
    /// The first visited byte that is still in a frozen group. No committed extent before it refers to one, and none will.
    pub first_skipped_offset: Option<u64>,
    /// The skipped bytes whose codewords have too few fragments.
    pub lost_ranges: Vec<Range<u64>>,
}

/// The number of values of [`get_codeword_bucket`].
pub const BUCKET_COUNT: u16 = 256;

/// All objects that share a codeword agree on its bucket. IDs are random, so each bucket has an equal part of a file.
pub fn get_codeword_bucket(codeword: CodewordId) -> u16 {
    codeword.0[0].into()
}

/// Like [`RecodeObject`], for a selection of the data. A server of version 5 refuses it with `InvalidRequest`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecodeSelection {
    pub recode: RecodeObject,
    /// Shared codewords of open groups stay if they were stored in this generation or later.
    pub kept_stamp: Generation,
    /// Selects only the shared codewords of the buckets below this one. Such a call reports no skipped data.
    pub bucket_end: Option<u16>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SelectionStatus {
    pub status: RecodeStatus,
    /// The first selected byte that could not be read or stored now, although it is not lost.
    pub first_deferred_offset: Option<u64>,
    /// The visited bytes in the shared codewords that a higher `bucket_end` would select.
    pub unselected_bytes: u64,
}
