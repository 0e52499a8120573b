//! Divides a server's network and disks between applications and background work.
//!
//! A copy is admitted by its source and by its destination. Each class runs at the highest of three rates:
//! the spare capacity, which follows application latency; a fixed ratio of the applications' rate, so that
//! saturation cannot starve it; and a floor.

mod feedback;
mod link;
mod load;
mod scheduler;

pub(crate) use link::{Direction, Link, TrafficClass, count_attached_bytes};
pub(crate) use load::{RecordLoad, measure_load};
pub(crate) use scheduler::{Grant, IoClass, IoScheduler};
