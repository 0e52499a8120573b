//! The codewords that may have lost their last live byte, for every implementation of [`crate::Store`].

use std::ops::Range;
use std::sync::Arc;

use stripefs_layout::{ReplicaId, Sequence};
use stripefs_protocol::coding::Reference;
use stripefs_protocol::history::Data;

use crate::extent_map::Run;
use crate::stored_content::StoredContent;

/// Takes up to 50 MiB, and covers the truncate of 128 GiB in codewords of 1 MiB. A sweep finds the rest.
const MAX_CODEWORD_COUNT: usize = 1 << 17;

/// A codeword of which an extent with a higher precedence hides some bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OverwrittenCodeword {
    /// The version that stored the reference.
    pub sequence: Sequence,
    /// The file range that contains all bytes of `part`.
    pub range: Range<u64>,
    /// The hidden bytes of a shared codeword, and all bytes of any other.
    pub part: Range<u32>,
    pub reference: Arc<Reference>,
}

impl OverwrittenCodeword {
    pub(crate) fn from_run<D: Data + Clone>(run: &Run<D>) -> Option<Self> {
        let Some(StoredContent::Reference(slice)) = &run.data else { return None };
        let (sequence, reference) = (run.sequence, slice.reference.clone());
        if reference.is_shared {
            return Some(Self {
                sequence,
                range: run.range.clone(),
                part: run.get_slice()?.range,
                reference,
            });
        }
        let start = run.origin.saturating_sub(slice.range.start.into());
        let end = run.origin.saturating_add(slice.reference.length.saturating_sub(slice.range.start).into());
        Some(Self { sequence, range: start..end, part: 0..reference.length, reference })
    }
}

#[derive(Clone, Default)]
pub(crate) struct OverwriteLog(Vec<(ReplicaId, OverwrittenCodeword)>);

impl OverwriteLog {
    pub fn add_codewords(&mut self, replica: ReplicaId, codewords: Vec<OverwrittenCodeword>) {
        let free_count = MAX_CODEWORD_COUNT - self.0.len();
        self.0.extend(codewords.into_iter().take(free_count).map(|codeword| (replica, codeword)));
    }

    pub fn take_codewords(&mut self) -> Vec<(ReplicaId, OverwrittenCodeword)> {
        std::mem::take(&mut self.0)
    }
}
