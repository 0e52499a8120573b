//! Obtains the evidence that a caller has applied its reply, and waits for it; see `state::replies`.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use stripefs_client::Bytes;
use stripefs_layout::intersect_ranges;
use tokio::time::{sleep, timeout};

use super::state::{CacheState, LOCK_TIMEOUT};
use super::updates::FAILURE_INTERVAL;
use super::{KernelInode, Result};
use crate::inspection::Thread;

const MARKER_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Returns whether a call of the mount on itself has lacked a resource, and may succeed if it is repeated.
fn is_transient(error: &io::Error) -> bool {
    matches!(
        error.raw_os_error(),
        Some(libc::EAGAIN | libc::EINTR | libc::EMFILE | libc::ENFILE | libc::ENOMEM)
    )
}

impl KernelInode {
    /// Takes the inode lock in the background, if the state asks for that.
    pub(super) fn start_lock_call(self: &Arc<Self>, state: &mut CacheState) {
        if self.has_lock_call.load(Ordering::SeqCst) || !state.take_lock_request() {
            return;
        }
        self.has_lock_call.store(true, Ordering::SeqCst);
        let inode = self.clone();
        tokio::spawn(async move {
            let result = match inode.build_passive_call().await {
                Ok(call) => inode.context.connection.pass_inode_lock(call).await,
                Err(errno) => Err(io::Error::from_raw_os_error(errno.code())),
            };
            if let Err(error) = &result {
                tracing::debug!(file = %inode.file, "cannot take the inode lock: {error}");
                sleep(FAILURE_INTERVAL).await;
            }
            inode.change_state(|state| {
                inode.has_lock_call.store(false, Ordering::SeqCst);
                match result {
                    Err(error) if is_transient(&error) => state.request_inode_lock(),
                    Err(_) => state.record_failed_lock_call(),
                    Ok(()) => {}
                }
            });
        });
    }

    /// Performs [`super::state::Step::Confirm`].
    pub(super) async fn check_marker(self: &Arc<Self>) -> Result<()> {
        let read_marker = async {
            let call = self.build_passive_call().await?;
            self.state.lock().check_caller(|thread_id| Thread(thread_id).is_runnable());
            let marker = match self.context.connection.query_cached_status(call).await {
                Ok(status) => Some(status.stx_atime.tv_nsec),
                Err(error) => {
                    tracing::debug!(file = %self.file, "cannot read the kernel's attributes: {error}");
                    sleep(FAILURE_INTERVAL).await;
                    if is_transient(&error) {
                        return Ok(());
                    }
                    None
                }
            };
            self.change_state(|state| state.record_marker(marker));
            sleep(MARKER_POLL_INTERVAL).await;
            Ok(())
        };
        tokio::select! {
            biased;
            _ = self.wait_until(|state| !state.awaits_marker()) => Ok(()),
            result = read_marker => result,
        }
    }

    /// Looks for the marker of a reply that forbids an inflation. The update task may be waiting for the cluster.
    pub(super) async fn poll_marker(self: Arc<Self>) {
        while self.state.lock().forbids_inflation() && self.check_marker().await.is_ok() {}
    }

    /// Takes the inode lock for as long as `needs_evidence` holds.
    pub(super) async fn wait_for_evidence(self: &Arc<Self>, needs_evidence: impl Fn(&CacheState) -> bool) {
        loop {
            let state_change = self.state_change.notified();
            {
                let mut state = self.state.lock();
                if !needs_evidence(&state) {
                    return;
                }
                state.request_inode_lock();
                self.start_lock_call(&mut state);
            }
            state_change.await;
        }
    }

    /// Queues a lock call behind the running punch, and so ahead of the later holders of that lock that give no evidence.
    /// A page read cannot wait for those.
    pub(crate) fn request_early_evidence(self: &Arc<Self>) {
        self.change_state(CacheState::request_inode_lock);
    }

    /// Precedes the addition of a handle.
    pub(crate) async fn wait_for_forced_reply(self: &Arc<Self>) {
        self.wait_for_evidence(CacheState::delays_first_handle).await;
    }

    /// Precedes the invalidation for a recall of `ranges`, whose change a punch would zero in a page that is filled again.
    pub(super) async fn wait_for_punches(self: &Arc<Self>, ranges: &[Range<u64>]) {
        // Two mounts' punches recall each other.
        _ = timeout(LOCK_TIMEOUT, self.wait_until(|state| !state.has_running_punch_in(ranges))).await;
        self.wait_for_evidence(|state| state.has_answered_punch_in(ranges)).await;
    }

    /// Returns whether a punch would replace bytes of the pages `data` at `offset` that are not zero.
    pub(super) fn would_zero_data(&self, offset: u64, data: &Bytes) -> bool {
        let Some(punch) = self.state.lock().find_answered_punch() else { return false };
        let range = intersect_ranges(&punch, &(offset..offset + data.len() as u64));
        !range.is_empty()
            && data[(range.start - offset) as usize..(range.end - offset) as usize]
                .iter()
                .any(|byte| *byte != 0)
    }

    /// Parks a page read for which [`Self::would_zero_data`] holds. The punch's caller may be waiting for its pages.
    pub(super) async fn wait_for_punch(self: &Arc<Self>, range: Range<u64>) {
        let _parked_range = self.park_range(range);
        _ = timeout(LOCK_TIMEOUT, self.wait_for_evidence(|state| state.find_answered_punch().is_some()))
            .await;
    }
}
