//! Tests of the commands and planners. The simulator tests them together with the tasks.

mod balance;
mod failover;
mod fixture;
mod generations;
mod groups;
mod membership;
mod migration;
mod placement;
mod shard_moves;
mod slow_targets;
mod width;
