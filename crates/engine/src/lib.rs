//! Crash-atomic, checksummed storage of object replicas on one disk.

mod assembly;
mod disk;
mod disk_costs;
mod error;
mod extent_map;
#[cfg(any(test, feature = "testing"))]
mod memory;
mod overwrites;
mod scrub_marks;
mod shard;
mod store;
mod stored_content;

pub use disk::{DiskOptions, DiskStore, FlashOptions, MountCheck, OpenError, needs_flash};
pub use disk_costs::DiskCosts;
pub use error::StoreError;
#[cfg(any(test, feature = "testing"))]
pub use memory::MemoryStore;
pub use overwrites::OverwrittenCodeword;
pub use scrub_marks::{ScrubMark, ScrubPosition, ScrubStage};
pub use shard::{FragmentWriter, ShardChange, ShardInfo, StoredFragment};
pub use store::*;
