//! Crash-atomic, checksummed storage of object replicas on one disk.

mod assembly;
mod disk;
mod extent_map;
mod memory;
mod store;

pub use disk::{DiskOptions, DiskStore, OpenError};
pub use memory::MemoryStore;
pub use store::*;
