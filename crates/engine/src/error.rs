//! Why an access to a store fails.

use std::ops::Range;
use std::sync::Arc;

use stripefs_layout::{FileId, Generation, ReplicaId, Sequence};

#[derive(Clone, Debug, thiserror::Error)]
pub enum StoreError {
    #[error("replica {0} does not exist")]
    MissingReplica(ReplicaId),
    #[error("bytes {range:?} of version {sequence} do not match their checksum")]
    Corrupt { range: Range<u64>, sequence: Sequence },
    #[error("the shard does not hold the fragment")]
    MissingFragment,
    #[error("the fragment's stamp is below the shard's fence {fence}")]
    FragmentFenced { fence: Generation },
    #[error("the shard does not belong to file {file}")]
    ForeignShard { file: FileId },
    #[error("the disk has failed: {0}")]
    Failed(Arc<std::io::Error>),
}
