//! Rewrites an object's data as new codewords, without changing its content.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stripefs_layout::{Epoch, Generation, ObjectId, Stripe};

use crate::coding::CodingGroup;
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
