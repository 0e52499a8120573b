//! Commands that show and change where files are stored.

pub mod getstripe;
pub mod migrate;
pub mod migration;
pub mod mirror;
pub mod rebalance;
pub mod setstripe;
