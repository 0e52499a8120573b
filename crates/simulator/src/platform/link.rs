//! One host's bandwidth and delay.

use std::time::Duration;

use super::Time;

/// A frame without file data has a connection of its own, so it waits only for the buffer of a busy link.
const MAX_BUFFER_BYTES: u64 = 256 << 10;

#[derive(Clone, Copy)]
pub(super) enum Direction {
    Send,
    Receive,
}

#[derive(Default)]
pub(super) struct HostLink {
    /// In bytes per second.
    pub rate: Option<u64>,
    pub send_delay: Duration,
    /// When each direction has carried all file data so far.
    idle_times: [Time; 2],
}

impl HostLink {
    /// Returns how long a frame with `size` bytes of file data takes.
    pub fn queue_frame(&mut self, direction: Direction, size: u64, now: Time) -> Duration {
        let Some(rate) = self.rate else { return Duration::ZERO };
        let get_transfer_time = |size: u64| Duration::from_secs_f64(size as f64 / rate as f64);
        let idle_time = &mut self.idle_times[direction as usize];
        *idle_time = now.max(*idle_time) + get_transfer_time(size);
        let delay = *idle_time - now;
        if size > 0 { delay } else { delay.min(get_transfer_time(MAX_BUFFER_BYTES)) }
    }
}
