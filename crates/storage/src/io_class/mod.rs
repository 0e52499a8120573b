//! Divides a server's network and disks between applications and background work.

mod link;

pub(crate) use link::{Direction, Link, TrafficClass, count_attached_bytes};
