//! Crash-atomic, checksummed storage of object replicas on one disk.

mod assembly;
mod extent_map;
mod memory;
mod store;

pub use memory::MemoryStore;
pub use store::*;
