//! What a target records about the progress of its scrub.

use serde::{Deserialize, Serialize};
use stripefs_layout::ReplicaId;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ScrubStage {
    /// The replica's own bytes.
    Checksums,
    /// The codewords on other targets for which the replica is responsible.
    Codewords,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ScrubPosition {
    pub replica: ReplicaId,
    pub stage: ScrubStage,
    pub offset: u64,
}

impl ScrubPosition {
    pub const MIN: Self = Self { replica: ReplicaId(0), stage: ScrubStage::Checksums, offset: 0 };
    pub const MAX: Self =
        Self { replica: ReplicaId(u64::MAX), stage: ScrubStage::Codewords, offset: u64::MAX };

    pub fn with_offset(self, offset: u64) -> Self {
        Self { offset, ..self }
    }
}

/// Every byte from `start` up to the next mark was verified or written at `time` or later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScrubMark {
    pub start: ScrubPosition,
    /// Seconds since 1970.
    pub time: i64,
}

impl ScrubMark {
    /// As many fit in one block of 4 KiB.
    pub const MAX_COUNT: usize = 128;
}
