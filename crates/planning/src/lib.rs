//! Pure functions that choose targets, write sets and moves from the replicated records and the leader's
//! [`cluster::ClusterMap`]. Their results become commands.

pub mod allocation;
pub mod availability;
pub mod balance;
pub mod busy_targets;
pub mod capacity;
pub mod cluster;
pub mod copy_progress;
pub mod failover;
pub mod groups;
pub mod hash;
pub mod hot_file;
mod move_plan;
pub mod moves;
pub mod object_sizes;
pub mod placement;
pub mod rebuild_check;
pub mod recode;
pub mod repack;
pub mod restripe;
pub mod shard_moves;
pub mod shard_repairs;
pub mod shards;
pub mod space;
#[cfg(test)]
mod tests;
pub mod trash_eviction;
pub mod trust;
pub mod width;
