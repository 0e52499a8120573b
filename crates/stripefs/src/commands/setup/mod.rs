//! Commands that create a cluster and install its machines.

pub mod cluster;
pub mod credential;
pub mod generate;
pub mod join;
pub mod revocation;
