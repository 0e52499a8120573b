//! An ordered key-value store replicated with Raft.
//!
//! The metadata service sees only the [`ReplicatedStore`] trait, which the simulator implements too.

mod interface;
mod memory;
mod overlay;
mod raft;
mod row_page;
mod table;

pub use interface::*;
pub use memory::{LeaderChange, MemoryCluster, MemoryStore, MemoryView};
pub use raft::{MAX_COMMAND_SIZE, RaftOptions, RaftStore, StateBuilder, StateImport};
pub use row_page::{RowPage, decode_row_page, read_row_page};
pub use table::{Key, Table, decode_value, encode_value};
