//! Commands that show and change where files are stored.

pub mod getstripe;
mod groups;
pub mod migrate;
pub mod migration;
pub mod mirror;
pub mod rebalance;
pub mod setstripe;
