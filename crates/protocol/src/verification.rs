//! The verification of codewords against the references to them, and the progress of the scrub.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stripefs_layout::{FileId, ObjectId, ServerId, ShardId, TargetId};

use crate::Payload;
use crate::coding::{CodewordId, CodingGroup, FragmentKey};
use crate::object::ReplicaLocation;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum VerificationDepth {
    /// Looks each fragment up in its shard's index.
    Existence,
    /// Also reads every fragment, and checks the parity against the data.
    Content,
    /// Like `Content`, but only the object with the first byte of a shared codeword reads it. [`SharedCodewordSearch`] finds the
    /// codewords whose first byte is overwritten.
    ContentOnce,
    /// Like `Content`, for the first codeword only.
    SingleCodeword,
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

/// Returns the next live slices of a file's shared codewords, by object and offset. The answer is `None` after the last object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListSharedSlices {
    pub file: FileId,
    /// The listing continues at the next higher object if the file lacks this one.
    pub object: ObjectId,
    pub offset: u64,
}

/// [`ListSharedSlices`] from the scrub of `shard`. Only the file's first shard gets slices, so that one target does the work.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScrubSharedSlices {
    pub shard: ShardId,
    pub listing: ListSharedSlices,
}

/// The storage server's part of [`ListSharedSlices`]. It needs no active epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListReplicaSlices {
    pub primary: ReplicaLocation,
    pub object: ObjectId,
    pub offset: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SharedSlice {
    pub codeword: CodewordId,
    /// In the file.
    pub offset: u64,
    pub has_first_byte: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SharedSlicePage {
    pub object: ObjectId,
    pub slices: Vec<SharedSlice>,
    /// `None` at the end of the object.
    pub next_offset: Option<u64>,
}

/// Finds the shared codewords of a file that [`VerificationDepth::ContentOnce`] omits.
pub struct SharedCodewordSearch {
    listing: ListSharedSlices,
    /// One live slice of each codeword, or `None` if its first byte is live.
    slices: BTreeMap<CodewordId, Option<(ObjectId, u64)>>,
}

impl SharedCodewordSearch {
    pub fn new(file: FileId) -> Self {
        Self { listing: ListSharedSlices { file, object: ObjectId(0), offset: 0 }, slices: BTreeMap::new() }
    }

    pub fn get_next_request(&self) -> ListSharedSlices {
        self.listing
    }

    pub fn add_page(&mut self, SharedSlicePage { object, slices, next_offset }: SharedSlicePage) {
        for SharedSlice { codeword, offset, has_first_byte } in slices {
            let slice = self.slices.entry(codeword).or_insert(Some((object, offset)));
            slice.take_if(|_| has_first_byte);
        }
        (self.listing.object, self.listing.offset) =
            next_offset.map_or((object.get_next(), 0), |offset| (object, offset));
    }

    /// Returns one request for each codeword that the search has found, by object and offset.
    pub fn into_verifications(self) -> impl Iterator<Item = VerifyCodewords> {
        let (file, mut slices) = (self.listing.file, Vec::from_iter(self.slices.into_values().flatten()));
        slices.sort_unstable();
        let depth = VerificationDepth::SingleCodeword;
        slices.into_iter().map(move |(object, offset)| VerifyCodewords { file, object, offset, depth })
    }
}

/// Sent with each [`crate::metadata::ReportNode`] of a storage server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportTargets {
    pub server: ServerId,
    /// Of the scrub. No age should exceed it.
    pub period: Duration,
    /// For each target, the longest time for which any of its bytes has been neither verified nor written.
    pub unverified_ages: Vec<(TargetId, Duration)>,
    /// For each target that has a flash directory.
    pub flash: Vec<(TargetId, crate::flash::FlashStatus)>,
}

/// Returns the latest report of each storage server that has reported recently.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListTargetReports;
