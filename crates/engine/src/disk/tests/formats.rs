//! The encoding of the log's operations and the index's rows.

use stripefs_schema::Schema;

use crate::disk::index::Checkpoint;
use crate::disk::index::replica::ReplicaRow;
use crate::disk::log::batch::Operations;
use crate::disk::log::blob::Blob;
use crate::disk::space::usage::{BlobOwner, SegmentUsage};
use crate::extent_map::Run;

#[test]
fn operations_and_rows_keep_their_encoding() {
    Schema::default()
        .add_root::<Operations<u64>>("operations of a batch")
        .add_root::<stripefs_protocol::metadata::DiskLabel>("label")
        .add_root::<Checkpoint>("table checkpoint")
        .add_root::<ReplicaRow>("table replicas")
        .add_root::<Run<Blob>>("table extents")
        .add_root::<stripefs_protocol::coding::ReferenceSlice>("after data with the maximum length")
        .add_root::<SegmentUsage>("table segments")
        .add_root::<Vec<BlobOwner>>("table owners")
        .add_root::<crate::shard::ShardState>("table shards")
        .add_root::<Vec<crate::ScrubMark>>("scrub")
        .assert_matches_file(concat!(env!("CARGO_MANIFEST_DIR"), "/target.schema"));
}
