//! Bounds the updates that run at once after a worker's replacement.
//!
//! Each needs several requests and threads, so thousands of them would starve the mount. A file that a call waits for
//! leaves the queue at once.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::KernelInode;
use super::page_copies::get_boot_time;

const MAX_RUNNING_UPDATE_COUNT: usize = 16;
/// Well below the time for which other mounts wait past the end of a lease.
const INFLATION_DELAY: Duration = Duration::from_millis(250);
/// An update that takes longer waits for unreachable servers, and must not delay other files. Busy servers take less,
/// since they would otherwise get ever more updates at once.
const PERMIT_TIMEOUT: Duration = Duration::from_secs(5);

static UPDATE_PERMITS: Semaphore = Semaphore::const_new(MAX_RUNNING_UPDATE_COUNT);
/// The files whose size in the kernel still relies on a lease of an earlier worker.
static INHERITED_SIZE_COUNT: AtomicUsize = AtomicUsize::new(0);

impl KernelInode {
    /// [`Self::run_queued_update`] follows once every file is queued.
    pub(super) fn queue_update(&self) {
        self.state.lock().is_update_queued = true;
        INHERITED_SIZE_COUNT.fetch_add(1, SeqCst);
        // A predecessor that has not reached the servers has extended no lease.
        let store = &self.context.store;
        store.get_header().inherited_lease_count.fetch_add(1, SeqCst);
        let deadline = &store.get_header().unrenewed_lease_deadline;
        _ = deadline.compare_exchange(0, store.get_inherited_lease_deadline(), SeqCst, SeqCst);
    }

    fn end_inherited_lease(&self) {
        if INHERITED_SIZE_COUNT.fetch_sub(1, SeqCst) == 1 {
            self.context.store.get_header().unrenewed_lease_deadline.store(0, SeqCst);
        }
    }

    fn get_unrenewed_lease_timeout(&self) -> Duration {
        let deadline = self.context.store.get_header().unrenewed_lease_deadline.load(SeqCst);
        Duration::from_nanos(deadline).saturating_sub(get_boot_time())
    }

    /// The inherited lease is lost like any other, unless the kernel has its size from a new one by the deadline.
    async fn expire_inherited_lease(self: Arc<Self>) {
        let version = self.state.lock().get_version();
        if timeout(self.get_unrenewed_lease_timeout(), self.wait_for_acknowledgement(version)).await.is_err()
        {
            self.handle_lost_lease().await;
        }
        self.end_inherited_lease();
    }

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

    /// Returns once the update has begun, and usually ended.
    pub(crate) async fn run_queued_update(self: Arc<Self>) {
        self.context.record_progress();
        let mut permit = std::pin::pin!(async {
            tokio::select! {
                permit = UPDATE_PERMITS.acquire() => permit.ok(),
                () = self.wait_until_dequeued() => None,
            }
        });
        let _permit =
            match timeout(INFLATION_DELAY.min(self.get_unrenewed_lease_timeout()), &mut permit).await {
                Ok(permit) => {
                    tokio::spawn(self.clone().expire_inherited_lease());
                    permit
                }
                Err(_) => {
                    self.handle_lost_lease().await;
                    self.end_inherited_lease();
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
