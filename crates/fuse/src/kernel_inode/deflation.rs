//! Restores the kernel's true size for an `O_APPEND` open and for a read into the page cache.
//!
//! The kernel discards the size in a reply if a write on the inode completed during the request. So the mount
//! pauses the file's writes, and makes the kernel repeat the request.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::{OwnedRwLockWriteGuard, oneshot};

use super::{KernelInode, MAX_OPEN_DURATION, State};

/// Bounds a pause of writes if the kernel does not repeat the request.
const WRITE_PAUSE_TIMEOUT: Duration = Duration::from_secs(1);
/// The time that a woken thread gets to apply its reply, at the start and at the end of a pause.
const REPLY_SETTLE_TIME: Duration = Duration::from_millis(100);

/// Prevents inflation until the handle of an `O_APPEND` open does.
pub(crate) struct AppendOpen(Arc<KernelInode>);

impl Drop for AppendOpen {
    fn drop(&mut self) {
        self.0.state.lock().append_handle_count -= 1;
    }
}

impl State {
    /// Resumes writes, and returns whether none can have completed since the pause began.
    fn end_write_pause(&mut self) -> bool {
        self.write_pause.take().is_some_and(|pause| !pause.is_closed()) || self.last_write.is_none()
    }
}

impl KernelInode {
    /// Returns `None` if the kernel must repeat an `O_APPEND` open, which refreshes its size on the way.
    pub(crate) async fn prepare_append_open(self: &Arc<Self>, thread_id: u32) -> Option<AppendOpen> {
        {
            let mut state = self.state.lock();
            state.reopening_threads.retain(|(_, repetition)| !repetition.is_closed());
            let index = state.reopening_threads.iter().position(|(thread, _)| *thread == thread_id);
            if let Some(index) = index {
                state.reopening_threads.swap_remove(index);
                state.may_be_inflated &= !state.end_write_pause();
            }
            if index.is_some() || !state.may_be_inflated {
                state.append_handle_count += 1;
                return Some(AppendOpen(self.clone()));
            }
            let (sender, receiver) = oneshot::channel();
            state.reopening_threads.push((thread_id, sender));
            // The kernel repeats an open only once, so this state must outlive the file's other handles.
            let inode = self.clone();
            tokio::spawn(async move {
                _ = tokio::time::timeout(MAX_OPEN_DURATION, receiver).await;
                drop(inode);
            });
        }
        self.pause_writes().await;
        None
    }

    /// Ends inflation for good. Returns whether the size may still be inflated, and then pauses writes.
    pub(crate) async fn begin_cached_read(&self) -> bool {
        let is_first = !std::mem::replace(&mut self.state.lock().uses_page_cache, true);
        // Without a descriptor the deflation fails, and each read of a mapping would pause the writers again.
        let deflates = self.may_be_inflated() && (is_first || self.state.lock().are_writes_paused());
        if deflates {
            self.pause_writes().await;
        }
        deflates
    }

    /// Records that the kernel has the true size, and resumes writes.
    pub(crate) fn record_deflation(&self) {
        let mut state = self.state.lock();
        (state.may_be_inflated, state.write_pause) = (false, None);
    }

    /// Records a read into the page cache, and returns whether it must fail. It does so only for a caller
    /// without a descriptor, through which the size could have been deflated.
    ///
    /// A short reply corrects an inflated size. Were the correction discarded, `sendfile` would return zeros
    /// past the end of the file. The kernel hides the failure of a multi-page read, and reads each page again.
    pub(crate) async fn record_cached_read(
        &self,
        offset: u64,
        requested_length: usize,
        length: usize,
    ) -> bool {
        {
            let mut state = self.state.lock();
            if length < requested_length {
                state.widen_size_bounds(offset + length as u64);
                state.is_inflated = false;
            }
            // A read past the end that was just reported proves that the kernel discarded that reply too.
            if length == 0 && state.end_report_time.is_some_and(|time| time.elapsed() < WRITE_PAUSE_TIMEOUT) {
                state.end_report_time = Some(Instant::now());
                state.may_be_inflated = true;
                return true;
            }
            if length == requested_length || !state.may_be_inflated {
                return false;
            }
            if requested_length <= rustix::param::page_size() {
                state.end_report_time = Some(Instant::now());
                state.may_be_inflated = !state.end_write_pause();
                return false;
            }
        }
        self.pause_writes().await;
        true
    }

    /// Waits for running writes, and holds back new ones until `write_pause` is dropped.
    async fn pause_writes(&self) {
        if self.state.lock().are_writes_paused() || !self.has_had_writes() {
            return;
        }
        let guard = self.exclude_writes().await;
        let (sender, receiver) = oneshot::channel();
        self.state.lock().write_pause = Some(sender);
        tokio::spawn(resume_writes(guard, receiver));
        // The threads whose writes just completed still have to record that in the kernel.
        tokio::time::sleep(REPLY_SETTLE_TIME).await;
    }
}

async fn resume_writes(guard: OwnedRwLockWriteGuard<()>, pause: oneshot::Receiver<()>) {
    // Either outcome ends the pause.
    let _ = tokio::time::timeout(WRITE_PAUSE_TIMEOUT, pause).await;
    tokio::time::sleep(REPLY_SETTLE_TIME).await;
    drop(guard);
}
