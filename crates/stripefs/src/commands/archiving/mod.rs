//! Commands for the archive tier.

pub mod archive;
pub mod import;
pub mod restore;
pub mod tier;
