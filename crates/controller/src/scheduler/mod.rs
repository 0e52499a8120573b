//! Decides when files move: slots and the admission rate.

pub mod drain_progress;
pub mod pacer;
pub mod progress;
pub mod slots;
