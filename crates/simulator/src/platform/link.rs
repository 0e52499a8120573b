//! One host's bandwidth and delay.

use std::time::Duration;

use rustc_hash::FxHashMap;
use stripefs_rpc::Lane;

use super::{Host, Time};

/// A frame without file data has a connection of its own, so it waits only for the buffer of a busy link.
const MAX_BUFFER_BYTES: u64 = 256 << 10;

type Route = (Host, Host, Lane);

#[derive(Clone, Copy)]
pub(super) enum Direction {
    Send,
    Receive,
}

#[derive(Clone, Copy)]
pub(super) struct LinkDelay {
    pub queueing: Duration,
    pub constant: Duration,
}

impl LinkDelay {
    pub fn get_total(self) -> Duration {
        self.queueing + self.constant
    }
}

#[derive(Default)]
pub(super) struct HostLink {
    /// In bytes per second.
    pub rate: Option<u64>,
    pub send_delay: Duration,
    /// For each direction, when it has carried all file data so far, and that of each busy connection.
    idle_times: [(Time, FxHashMap<Route, Time>); 2],
}

impl HostLink {
    /// Returns how long a frame with `size` bytes of file data takes. Busy connections share the link equally.
    pub fn queue_frame(&mut self, direction: Direction, route: Route, size: u64, now: Time) -> Duration {
        let Some(rate) = self.rate else { return Duration::ZERO };
        let get_transfer_time = |size: u64| Duration::from_secs_f64(size as f64 / rate as f64);
        let (idle_time, connections) = &mut self.idle_times[direction as usize];
        *idle_time = now.max(*idle_time) + get_transfer_time(size);
        if size == 0 {
            return (*idle_time - now).min(get_transfer_time(MAX_BUFFER_BYTES));
        }
        connections.retain(|_, time| now < *time);
        let start_time = connections.remove(&route).unwrap_or(now);
        let end_time =
            (start_time + get_transfer_time(size * (connections.len() as u64 + 1))).min(*idle_time);
        connections.insert(route, end_time);
        end_time - now
    }
}
