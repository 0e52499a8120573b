//! What a primary does with the references that its object stores.

mod frees;
mod inline_buffer;
mod listing;
mod lookup;
mod loss;
mod verify;

use std::ops::Range;

pub(crate) use frees::{free_slices, run_frees};
pub(crate) use inline_buffer::InlineBuffer;
pub(crate) use listing::ListingTable;
use listing::{collect_references, create_page};
pub(crate) use lookup::{Absence, find_absent_keys};
pub(crate) use loss::convert_read_error;
use stripefs_engine::{Store, StoreError};
use stripefs_layout::{Generation, ReplicaId, ShardId};
use stripefs_protocol::coding::{CodewordId, MAX_LOCATED_KEY_COUNT, ReferencePage};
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
) -> Result<ReferencePage, StorageError> {
    let (map_range, mut slices) = (|range, limit| target.store.map_range(replica, range, limit), Vec::new());
    let end = collect_references(&map_range, offset..u64::MAX, None, &mut slices);
    Ok(create_page(slices, end.map_err(|error| target.convert_error(error))?))
}

/// Like [`list_references`], with only those that have a fragment on `shard`. It may omit those at or above the shard's
/// fence in `generation`, which the primary has committed.
pub(crate) fn list_shard_references(
    target: &Target,
    (replica, generation): (ReplicaId, Generation),
    shard: ShardId,
    offset: u64,
) -> Result<ReferencePage, StorageError> {
    let map_range = |range, limit| target.store.map_range(replica, range, limit);
    let now = target.node.runtime.get_boot_time();
    let page = target.listings.list_references((replica, generation), (shard, offset), &map_range, now);
    page.map_err(|error| target.convert_error(error))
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
