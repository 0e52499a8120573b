//! The replicated records.

pub mod archive;
mod backing;
mod file;
pub mod freed;
mod lineage;
mod membership;
mod object;
pub mod rebalance;
pub mod tables;
mod update;

pub use backing::*;
pub use file::*;
pub use lineage::*;
pub use membership::*;
pub use object::*;
pub use update::FileUpdate;
