//! Keeps the sockets of all transports and listeners within the process's descriptor limit.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};

use rustix::process::{Resource, getrlimit};
use tokio::sync::Notify;

pub(super) static DESCRIPTOR_LIMIT: LazyLock<u64> =
    LazyLock::new(|| getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX));
static SOCKET_COUNT: AtomicU64 = AtomicU64::new(0);
/// Wakes its waiters in order, so the connection that has been idle longest is closed first.
static EVICTION: Notify = Notify::const_new();

/// Counts one socket until it is dropped.
pub(super) struct SocketGuard(());

impl SocketGuard {
    pub fn new() -> Self {
        if SOCKET_COUNT.fetch_add(1, Ordering::Relaxed) >= *DESCRIPTOR_LIMIT / 4 * 3 {
            // The second one makes up for the sockets that were opened while none was idle.
            EVICTION.notify_one();
            EVICTION.notify_one();
        }
        Self(())
    }
}

impl Drop for SocketGuard {
    fn drop(&mut self) {
        SOCKET_COUNT.fetch_sub(1, Ordering::Relaxed);
    }
}

/// Returns whether a listener may accept a connection. The other descriptors are reserved for files.
pub(super) fn has_spare_descriptor() -> bool {
    SOCKET_COUNT.load(Ordering::Relaxed) < *DESCRIPTOR_LIMIT / 8 * 7
}

/// Completes when the caller's idle connection is to be closed.
pub(super) async fn wait_for_eviction() {
    EVICTION.notified().await;
}
