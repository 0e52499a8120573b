//! Divides a server's network and disks between applications and background work, by the weights of their classes.

mod credits;
mod link;
mod load;
mod record_queue;

pub(crate) use credits::{READ_WINDOW, WRITE_WINDOW};
pub(crate) use link::{Direction, Link, count_attached_bytes};
pub(crate) use load::{CodedWriteMeter, RecordLoad, measure_load};
pub(crate) use record_queue::{QueuedRecord, RecordQueue};
