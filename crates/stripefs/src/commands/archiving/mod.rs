//! Commands for the archive tier.

pub mod archive;
pub mod restore;
pub mod tier;
