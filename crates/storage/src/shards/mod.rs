//! Shards: the fragments of erasure-coded data.

mod changes;
mod corruption;
mod dead_parts;
mod lookup;
mod requests;
mod sync;

pub(crate) use corruption::{CorruptFragments, report_corrupt_fragment};
pub(crate) use dead_parts::DeadParts;
pub(crate) use requests::{
    check_put, check_read, free_fragments, free_surplus_fragment, put_fragment, read_fragment,
    restore_fragment,
};
pub(crate) use sync::{SyncTable, find_shard_route, sync_shard};
