//! An ordered key-value store replicated with Raft.
//!
//! The metadata service sees only the [`ReplicatedStore`] trait, which the simulator implements too.

mod interface;
#[cfg(any(test, feature = "testing"))]
mod memory;
mod overlay;
mod raft;
mod row_page;
mod table;

pub use interface::*;
#[cfg(any(test, feature = "testing"))]
pub use memory::{LeaderChange, MemoryCluster, MemoryStore, MemoryView};
#[cfg(any(test, feature = "testing"))]
pub use raft::StateImport;
pub use raft::{MAX_COMMAND_SIZE, RaftOptions, RaftStore, StateBuilder, StoredReplica};
pub use row_page::{RowPage, decode_row_page, read_row_page};
pub use table::{Key, Table, decode_value, encode_value};
