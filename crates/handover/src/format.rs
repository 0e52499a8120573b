//! The version of the shared memory, and the errors of opening it.

use std::io;

/// Covers the layout of the memory and the encoding of every [`RecordKind`]. It also rises with the wire version,
/// so that no worker takes over a mount whose servers it cannot reach.
pub const FORMAT_VERSION: u64 = 4;

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("cannot map the mount's state")]
    Io(#[from] io::Error),
    #[error(
        "the mount's state has format version {0}, and this build needs version {FORMAT_VERSION}; unmount, \
         upgrade the servers, and mount again"
    )]
    UnknownVersion(u64),
    #[error("the mount's state is malformed: {0}")]
    Malformed(String),
}
