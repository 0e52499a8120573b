//! Keeps the size from rising until the kernel has truncated its pages after a refresh.
//!
//! `fuse_change_attributes` sets the size, waits for the lock of the last page, and then zeroes that page after the size
//! that it has set. The read that held the lock may have filled those bytes with a later write. So the page is dropped
//! once the call returns, and only then may the size include them. A call that waits for a page outlives its worker.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use rustix::fs::Statx;
use serde::{Deserialize, Serialize};
use stripefs_client::FileId;
use stripefs_handover::{Persistent, Record, RecordKind};

use super::KernelInode;
use super::connection::OwnCall;
use super::last_page::{LastPageUser, REFRESH_POLL_INTERVAL};
use super::state::{CacheState, LOCK_TIMEOUT, PARK_TIMEOUT};
use crate::inspection::Thread;

static NEXT_CALL_ID: AtomicU64 = AtomicU64::new(1);

/// A call of a refresh that has its reply, and may yet zero and discard the pages after `size`.
#[derive(Serialize, Deserialize)]
pub(crate) struct RefreshCall {
    pub(super) file: FileId,
    size: u64,
    thread_id: u32,
}

impl Persistent for RefreshCall {
    const KIND: RecordKind = RecordKind::RefreshCall;
}

impl KernelInode {
    /// Starts one call of a refresh, which continues if the result is dropped.
    pub(super) fn start_refresh_call(
        self: &Arc<Self>,
        call: OwnCall,
        page_user: Option<LastPageUser>,
    ) -> impl Future<Output = io::Result<Statx>> + use<> {
        let (inode, id) = (self.clone(), NEXT_CALL_ID.fetch_add(1, Ordering::Relaxed));
        self.pages.lock().refresh_call_count += 1;
        let task = tokio::spawn(async move {
            let status = inode.context.connection.query_cached_status(OwnCall { id, ..call }).await;
            drop(page_user);
            inode.end_refresh_call(id).await;
            status
        });
        async move { task.await? }
    }

    /// See [`CacheState::prepare_refresh_reply`].
    pub(super) fn prepare_refresh_reply(&self, call_id: u64, size: u64, caller: Thread) -> Option<u64> {
        let mut state = self.state.lock();
        let size = state.prepare_refresh_reply(call_id, size)?;
        if state.find_truncation(call_id).is_some() {
            let record =
                self.context.store.insert(&RefreshCall { file: self.file, size, thread_id: caller.0 });
            let mut pages = self.pages.lock();
            pages.refresh_records.push((call_id, record));
            // The size can be inflated before the page is dropped.
            pages.expose_bytes(&self.context.store, size);
        }
        Some(size)
    }

    /// Treats a call of an earlier worker like one of this worker, which returns when its thread exits.
    pub(super) fn restore_refresh_call(self: &Arc<Self>, record: Record<RefreshCall>, call: RefreshCall) {
        let (inode, id) = (self.clone(), NEXT_CALL_ID.fetch_add(1, Ordering::Relaxed));
        self.state.lock().record_truncation(id, call.size);
        let mut pages = self.pages.lock();
        pages.refresh_call_count += 1;
        pages.refresh_records.push((id, record));
        tokio::spawn(async move {
            let thread = Thread(call.thread_id);
            while thread.0 != 0 && !thread.has_exited() && !thread.is_reaped() {
                tokio::time::sleep(REFRESH_POLL_INTERVAL).await;
            }
            inode.end_refresh_call(id).await;
        });
    }

    async fn end_refresh_call(self: &Arc<Self>, call_id: u64) {
        self.pages.lock().refresh_call_count -= 1;
        let size = self.state.lock().find_truncation(call_id);
        if let Some(size) = size {
            self.invalidate_pages(size..u64::MAX).await;
            self.pages.lock().refresh_records.retain(|(id, _)| *id != call_id);
            self.change_state(|state| state.end_truncation(call_id));
        }
    }

    /// Returns whether no call can zero a byte before `end`. Such a call can wait for a parked read that waits for
    /// the update, so a step's wait is bounded.
    pub(super) async fn wait_for_truncations(&self, end: u64) -> bool {
        let is_ready = |state: &CacheState| !state.has_truncation_before(end);
        tokio::time::timeout(LOCK_TIMEOUT, self.wait_until(is_ready)).await.is_ok()
    }

    /// Runs `change` once no call can zero a byte before `end`.
    pub(super) async fn run_after_truncations<T>(
        self: &Arc<Self>,
        end: u64,
        change: impl Fn(&mut CacheState) -> T,
    ) -> T {
        let mut is_deadlocked = false;
        loop {
            let is_ready = |state: &CacheState| is_deadlocked || !state.has_truncation_before(end);
            if let Some(result) = self.change_state(|state| is_ready(state).then(|| change(state))) {
                return result;
            }
            // A parked read waits for a size change without a timeout, and that change may be waiting for this call.
            // The read's bytes after the refresh's size are exposed, so the kernel's zeros there are never stored.
            // Boxed to keep the future of a write small.
            is_deadlocked =
                Box::pin(tokio::time::timeout(4 * PARK_TIMEOUT, self.wait_until(is_ready))).await.is_err()
                    && self.state.lock().has_size_change()
                    && self.pages.lock().has_parked_reads();
        }
    }
}
