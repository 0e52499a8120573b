//! Keeps `stat` replies away from calls that change a file's size on this mount.
//!
//! While `truncate`, `fallocate` or `copy_file_range` runs, Linux 7.3 (but not 6.18) replaces the size in a
//! `stat` reply with its cached one, which lacks other mounts' changes and may be inflated.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stripefs_client::FileId;
use tokio::time::Instant;

/// The time that the changing thread gets to apply its reply.
const SETTLE_TIME: Duration = Duration::from_millis(10);
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// Keeps a loop of changes from starving `stat`. Each truncate refreshes the cached size.
const MAX_AWAITED_CHANGE_COUNT: usize = 8;

/// The kernel's inode lock admits one change of a file at a time.
#[derive(Clone, Copy)]
struct Change {
    thread_id: u32,
    start_time: Instant,
    end_time: Option<Instant>,
}

impl Change {
    fn is_unsettled(&self) -> bool {
        self.end_time.is_none_or(|time| time.elapsed() < SETTLE_TIME)
    }
}

#[derive(Clone, Default)]
pub(crate) struct SizeChanges(Arc<Mutex<HashMap<FileId, Change>>>);

/// Ends a change when it is dropped.
pub(crate) struct SizeChangeGuard(SizeChanges, FileId);

impl Drop for SizeChangeGuard {
    fn drop(&mut self) {
        self.0.0.lock().entry(self.1).and_modify(|change| change.end_time = Some(Instant::now()));
    }
}

impl SizeChanges {
    pub(crate) fn begin_change(&self, file: FileId, thread_id: u32) -> SizeChangeGuard {
        let mut changes = self.0.lock();
        changes.retain(|_, change| change.is_unsettled());
        changes.insert(file, Change { thread_id, start_time: Instant::now(), end_time: None });
        SizeChangeGuard(self.clone(), file)
    }

    /// Waits until no change of `file` by another thread than `thread_id` is in progress in the kernel.
    pub(crate) async fn wait_until_settled(&self, file: FileId, thread_id: u32) {
        let mut awaited_changes = Vec::new();
        loop {
            let change = self.0.lock().get(&file).copied().filter(Change::is_unsettled);
            // All threads of other PID namespaces have the ID 0.
            let Some(change) = change.filter(|change| change.thread_id != thread_id || thread_id == 0) else {
                return;
            };
            if !awaited_changes.contains(&change.start_time) {
                awaited_changes.push(change.start_time);
            }
            if awaited_changes.len() > MAX_AWAITED_CHANGE_COUNT {
                return;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_another_threads_stat_of_the_same_file_waits_for_a_change() {
        let changes = SizeChanges::default();
        let is_settled = async |file, thread_id| {
            tokio::time::timeout(5 * SETTLE_TIME, changes.wait_until_settled(FileId(file), thread_id))
                .await
                .is_ok()
        };
        let guard = changes.begin_change(FileId(5), 1);
        assert_eq!(
            [is_settled(5, 2).await, is_settled(5, 1).await, is_settled(6, 2).await],
            [false, true, true]
        );
        drop(guard);
        changes.wait_until_settled(FileId(5), 2).await;
    }
}
