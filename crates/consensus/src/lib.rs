//! An ordered key-value store replicated with Raft.
//!
//! The metadata service sees only the [`ReplicatedStore`] trait, which the simulator implements too.

mod interface;
mod table;

pub use interface::*;
pub use table::{Key, Table, decode_value, encode_value};
