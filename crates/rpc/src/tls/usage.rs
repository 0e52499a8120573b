//! Counts the connections, bytes and messages of the whole process.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use stripefs_protocol::metadata::NetworkUsage;

const SHARD_COUNT: usize = 32;

#[derive(Clone, Copy)]
pub(super) enum Counter {
    OpenedConnections,
    ClosedConnections,
    SentBytes,
    ReceivedBytes,
    SentMessages,
    ReceivedMessages,
}

/// Threads count in separate cache lines.
#[repr(align(64))]
struct Shard([AtomicU64; 6]);

static SHARDS: [Shard; SHARD_COUNT] = [const { Shard([const { AtomicU64::new(0) }; 6]) }; SHARD_COUNT];
static THREAD_COUNT: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static SHARD: &'static Shard = &SHARDS[THREAD_COUNT.fetch_add(1, Ordering::Relaxed) % SHARD_COUNT];
}

impl Counter {
    pub fn add_count(self, count: usize) {
        SHARD.with(|shard| shard.0[self as usize].fetch_add(count as u64, Ordering::Relaxed));
    }

    fn get_sum(self) -> u64 {
        SHARDS.iter().map(|shard| shard.0[self as usize].load(Ordering::Relaxed)).sum()
    }
}

/// Counts a connection as open for as long as it exists.
pub(super) struct ConnectionGuard(());

impl ConnectionGuard {
    pub fn new() -> Self {
        Counter::OpenedConnections.add_count(1);
        Self(())
    }
}

impl Drop for ConnectionGuard {
    fn drop(&mut self) {
        Counter::ClosedConnections.add_count(1);
    }
}

/// Returns the totals of all transports and listeners of this process. The bytes include those of TLS, and the
/// messages include replies and keepalives.
pub fn get_network_usage() -> NetworkUsage {
    let closed_count = Counter::ClosedConnections.get_sum();
    NetworkUsage {
        connection_count: Counter::OpenedConnections.get_sum().saturating_sub(closed_count),
        sent_bytes: Counter::SentBytes.get_sum(),
        received_bytes: Counter::ReceivedBytes.get_sum(),
        sent_message_count: Counter::SentMessages.get_sum(),
        received_message_count: Counter::ReceivedMessages.get_sum(),
    }
}
