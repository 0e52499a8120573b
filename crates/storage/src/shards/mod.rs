//! Shards: the fragments of erasure-coded data.

mod changes;
mod corruption;
mod requests;

pub(crate) use corruption::report_corrupt_fragment;
pub(crate) use requests::{check_put, check_read, free_fragments, put_fragment, read_fragment};
