//! The version of the shared memory, and the errors of opening it.

use std::io;

/// Covers the layout of the memory and the encoding of every [`RecordKind`]. A worker must read the version of
/// the previous release.
pub const FORMAT_VERSION: u64 = 2;

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("cannot map the mount's state")]
    Io(#[from] io::Error),
    #[error("the mount's state has format version {0}; this build supports versions 1 to {FORMAT_VERSION}")]
    UnknownVersion(u64),
    #[error("the mount's state is malformed: {0}")]
    Malformed(String),
}
