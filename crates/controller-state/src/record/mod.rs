//! The replicated records.

pub mod archive;
mod backing;
mod damage;
mod file;
pub mod freed;
pub mod import;
mod intent;
mod invariants;
mod label;
mod lineage;
mod membership;
mod object;
pub mod rebalance;
mod replica;
mod shard;
pub mod tables;
mod update;

pub use backing::*;
pub use damage::*;
pub use file::*;
pub use intent::*;
pub use label::*;
pub use lineage::*;
pub use membership::*;
pub use object::*;
pub use replica::*;
pub use shard::*;
pub use update::FileUpdate;
