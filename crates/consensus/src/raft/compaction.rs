//! Bounds the log in bytes. openraft bounds only its number of entries.

use std::time::Duration;

use openraft::LogIdOptionExt;
use openraft::async_runtime::watch::WatchReceiver;
use tokio::time::sleep;

use super::Raft;
use super::log::Log;

/// The log is compacted after this many bytes, and keeps as many for lagging replicas.
pub(super) const COMPACTION_SIZE: usize = 64 << 20;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Log {
    pub(super) async fn run_compactions(&self, raft: &Raft) -> ! {
        loop {
            let (snapshot_end, applied_end) = {
                let receiver = raft.metrics();
                let metrics = receiver.borrow_watched();
                (metrics.snapshot.next_index(), metrics.last_applied.next_index())
            };
            // A trigger fails only once Raft has stopped, which another task reports.
            if let Some(index) = self.find_excess_entry(0..snapshot_end, COMPACTION_SIZE) {
                _ = raft.trigger().purge_log(index).await;
            }
            if self.exceeds_size(snapshot_end..applied_end, COMPACTION_SIZE) {
                _ = raft.trigger().snapshot().await;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Completes once the entries from `first_index` on hold more bytes than `get_limit` returns.
    pub(super) async fn wait_for_growth(&self, first_index: u64, get_limit: impl Fn() -> usize) {
        while !self.exceeds_size(first_index..u64::MAX, get_limit()) {
            sleep(POLL_INTERVAL).await;
        }
    }
}
