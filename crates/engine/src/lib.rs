//! Crash-atomic, checksummed storage of object replicas on one disk.

mod store;

pub use store::*;
