//! Decides which files move and when: slots, the admission rate, pauses and rebalancing.

pub mod balance;
pub mod pacer;
pub mod pause;
pub mod progress;
pub mod rebalance;
pub mod slots;
