//! Bounds the updates that run at once after a worker's replacement.
//!
//! Each needs several requests and threads, so thousands of them would starve the mount. A file that a call waits for
//! leaves the queue at once.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::KernelInode;

const MAX_RUNNING_UPDATE_COUNT: usize = 16;
/// Well below the time for which other mounts wait past the end of a lease.
const INFLATION_DELAY: Duration = Duration::from_millis(250);
/// An update that takes longer waits for unreachable servers, and must not delay other files. Busy servers take less,
/// since they would otherwise get ever more updates at once.
const PERMIT_TIMEOUT: Duration = Duration::from_secs(5);

static UPDATE_PERMITS: Semaphore = Semaphore::const_new(MAX_RUNNING_UPDATE_COUNT);

impl KernelInode {
    pub(super) fn dequeue_update(&self) {
        self.lease.get().inspect(|lease| lease.prioritize_renewal());
        if std::mem::take(&mut self.state.lock().is_update_queued) {
            self.state_change.notify_waiters();
        }
    }

    async fn wait_until_dequeued(&self) {
        loop {
            let state_change = self.state_change.notified();
            if !self.state.lock().is_update_queued {
                return;
            }
            state_change.await;
        }
    }

    /// Must follow the setting of `is_update_queued`. Returns once the update has begun, and usually ended.
    pub(crate) async fn run_queued_update(self: Arc<Self>) {
        let mut permit = std::pin::pin!(async {
            tokio::select! {
                permit = UPDATE_PERMITS.acquire() => permit.ok(),
                () = self.wait_until_dequeued() => None,
            }
        });
        let _permit = match timeout(INFLATION_DELAY, &mut permit).await {
            Ok(permit) => permit,
            Err(_) => {
                self.handle_lost_lease().await;
                permit.await
            }
        };
        self.dequeue_update();
        // The update waits for the cluster, and the predecessor's lease can end first. A drop of pages needs no server.
        let inode = self.clone();
        tokio::spawn(async move { inode.invalidate_unlocked_pages().await });
        _ = timeout(PERMIT_TIMEOUT, self.wait_until_current()).await;
    }
}
