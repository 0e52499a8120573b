//! Decides when files move: slots and the admission rate.

pub mod pacer;
pub mod progress;
pub mod slots;
