//! What a primary does with the references that its object stores.

mod frees;
mod inline_buffer;
mod loss;
mod verify;

use std::ops::Range;

pub(crate) use frees::{free_codewords, run_frees};
pub(crate) use inline_buffer::InlineBuffer;
pub(crate) use loss::convert_read_error;
use stripefs_engine::{Store, StoreError};
use stripefs_layout::{ReplicaId, ShardId};
use stripefs_protocol::coding::{CodewordId, MAX_LOCATED_KEY_COUNT, ReferencePage, ReferenceSlice};
use stripefs_protocol::storage::StorageError;
pub(crate) use verify::{list_shared_slices, verify_references};

use crate::target::Target;

/// A page of 8+2 references has about 1 MiB.
const RUNS_PER_PAGE: usize = MAX_LOCATED_KEY_COUNT;

/// The primary must have confirmed a `ReadReferences` request. From then on references below the fences of that
/// generation only disappear, so the pages need not be one snapshot. Reads the disk.
pub(crate) fn list_references(
    target: &Target,
    replica: ReplicaId,
    offset: u64,
    shard: Option<ShardId>,
) -> Result<ReferencePage, StorageError> {
    let page = target.store.map_range(replica, offset..u64::MAX, RUNS_PER_PAGE);
    let (runs, end) = page.map_err(|error| target.convert_error(error))?;
    let is_selected = |slice: &ReferenceSlice| {
        shard.is_none_or(|shard| slice.reference.fragments.iter().any(|fragment| fragment.shard == shard))
    };
    let slices =
        runs.into_iter().filter_map(|run| Some((run.range.start, run.reference.filter(is_selected)?)));
    Ok(ReferencePage { slices: slices.collect(), next_offset: (end < u64::MAX).then_some(end) })
}

/// Returns whether `replica` refers to `codeword` within the file range `range`. Reads the disk.
fn has_live_bytes(
    store: &dyn Store,
    replica: ReplicaId,
    codeword: CodewordId,
    mut range: Range<u64>,
) -> Result<bool, StoreError> {
    while !range.is_empty() {
        let (runs, end) = store.map_range(replica, range.clone(), RUNS_PER_PAGE)?;
        if runs.iter().flat_map(|run| &run.reference).any(|slice| slice.reference.codeword == codeword) {
            return Ok(true);
        }
        range.start = end;
    }
    Ok(false)
}
