//! Pure functions that choose targets and write sets.

pub mod allocation;
pub mod failover;
pub mod placement;
