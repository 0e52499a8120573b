//! The production transport: frames over TCP and mutual TLS.
//!
//! Calls and messages flow from the connecting side to the accepting side; replies and keepalives flow
//! back. One task runs each end of a connection.

mod admission;
mod bulk_queue;
mod connector;
mod descriptors;
mod exit_gate;
mod handshake;
mod listener;
mod memory;
mod outbox;
mod record;
mod send_batch;
mod socket;
#[cfg(test)]
mod tests;
mod transit;
mod usage;
mod wire;

use std::time::Duration;

pub use connector::{TlsTransport, TransportOptions};
pub use listener::Listener;
pub use send_batch::{SendGroup, batch_sends};
use tokio::time::{Instant, Interval, MissedTickBehavior};
pub use usage::get_network_usage;
pub use wire::{MAX_CLIENT_FRAME_SIZE, MAX_FRAME_SIZE, MAX_HEADER_SIZE};

const TICK_INTERVAL: Duration = Duration::from_millis(100);

/// Timeouts count ticks, and missed ticks are not made up. So a process that was stopped or starved
/// does not attribute that time to its peers.
fn create_ticker(period: Duration) -> Interval {
    let mut ticker = tokio::time::interval_at(Instant::now() + period, period);
    ticker.set_missed_tick_behavior(MissedTickBehavior::Delay);
    ticker
}

async fn sleep_in_ticks(duration: Duration) {
    let mut ticker = create_ticker(TICK_INTERVAL);
    for _ in 0..count_ticks(duration) {
        ticker.tick().await;
    }
}

const fn count_ticks(duration: Duration) -> u128 {
    duration.as_millis() / TICK_INTERVAL.as_millis()
}
