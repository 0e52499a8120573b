//! Stores the bytes that programs have changed through mappings.
//!
//! The kernel does not tell which handle has dirtied a page. So a write-back is refused if any handle that can map the
//! file has lost its locks, and its failure is reported to all of them.
//!
//! The kernel gets no such failure. It would forget it with the inode, and a `close` that reported it would send no
//! `FLUSH`, and so release no lock.

use std::ops::Range;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, stream};
use stripefs_client::{Attributes, Bytes, Error, File, FileError};
use stripefs_protocol::page_lease::WHOLE_FILE;
use stripefs_protocol::timing::UNREACHABLE_TIMEOUT;
use tokio::sync::{Notify, Semaphore};

use super::deferred_pages::{DeferredPage, DeferredPages};
use super::invalidation::LOCKED_PAGE_TIMEOUT;
use super::page_copies::{get_boot_time, list_changes};
use super::{KernelInode, Result};
use crate::convert::to_errno;
use crate::handles::OpenFile;
use crate::request::Caller;

/// Bounds the time from the reply for one page to the request for the next, within one invalidation.
const SERIAL_REQUEST_INTERVAL: Duration = Duration::from_millis(10);
const MAX_CONCURRENT_BATCH_COUNT: usize = 64;
/// The cached pages by which a bulk write-back precedes an invalidation. The recall of another range may wait behind them.
const BULK_WRITE_BACK_PAGE_COUNT: usize = 2048;

/// Before Linux 6.16, a page's write-back ends before its request is sent, so neither `sync_file_range` nor `munmap`
/// waits for it.
static CAN_SYNC_PAGES: LazyLock<bool> = LazyLock::new(|| {
    let release = std::fs::read_to_string("/proc/sys/kernel/osrelease").unwrap_or_default();
    release.split('.').map_while(|number| number.parse::<u32>().ok()).ge([6, 16])
});

#[derive(Default)]
pub(super) struct WriteBacks {
    pub(super) deferred_pages: DeferredPages,
    /// The ranges whose deferred pages callers wait for.
    awaited_ranges: Vec<Range<u64>>,
    /// A task runs [`KernelInode::store_deferred_pages`].
    has_task: bool,
    /// The offset and the reply time of the last write-back, if it had one page and no sync has followed it.
    last_single_page: Option<(u64, Instant)>,
    /// A task runs [`KernelInode::start_bulk_write_back`].
    is_starting_bulk_write_back: bool,
    pub(super) sweep_start: Arc<Notify>,
    permits: Option<Arc<Semaphore>>,
    /// The latest failure of a soft mount's attempt to store unreachable pages.
    last_timeout: Option<(Instant, Error)>,
    last_quota_refusal_time: Option<Instant>,
    started_count: u64,
    running_count: usize,
}

impl WriteBacks {
    /// Bounds the file's running write-backs. The kernel sends thousands at once for scattered pages.
    fn get_permits(&mut self) -> Arc<Semaphore> {
        self.permits.get_or_insert_with(|| Arc::new(Semaphore::new(MAX_CONCURRENT_BATCH_COUNT))).clone()
    }

    /// Returns the error of a write-back that has spent its own timeout in the queue behind one that has timed out.
    fn find_timeout_since(&self, arrival_time: Instant) -> Option<Error> {
        let (failure_time, error) = self.last_timeout.as_ref()?;
        (arrival_time + UNREACHABLE_TIMEOUT <= *failure_time).then(|| error.clone())
    }

    /// Returns how long a write-back had been queued when a quota last refused another. The closes that preceded its
    /// arrival had that time to be reported, so the write-backs of one `msync` share one timeout.
    fn get_elapsed_quota_wait(&self, arrival_time: Instant) -> Duration {
        self.last_quota_refusal_time
            .map_or(Duration::ZERO, |time| time.saturating_duration_since(arrival_time))
    }

    /// Returns whether the page at `offset` may continue an invalidation, which sends each dirty page after the reply
    /// for the previous one. The kernel starts one for every `mmap`.
    fn continues_invalidation(&self, offset: u64) -> bool {
        self.last_single_page.is_some_and(|(last_offset, time)| {
            last_offset != offset && time.elapsed() < SERIAL_REQUEST_INTERVAL
        })
    }
}

/// Prefers a handle that has lost its locks, through which the write-back fails.
fn choose_handle(handles: &[Arc<OpenFile>]) -> Option<&Arc<OpenFile>> {
    handles
        .iter()
        .find(|handle| matches!(handle.file.check_locks(), Err(Error::LockLost(_))))
        .or(handles.last())
}

impl KernelInode {
    /// Answers a write-back. The reply must not wait for other mounts, which may be waiting for these pages.
    pub(crate) async fn write_back_pages(self: &Arc<Self>, offset: u64, data: Bytes) {
        let range = offset..offset.saturating_add(data.len() as u64);
        let (data, arrival_time) =
            (self.pages.lock().exposed_pages.restore_bytes(offset, data), Instant::now());
        self.update_last_page(offset, &data);
        let is_single_page = data.len() <= rustix::param::page_size();
        if is_single_page {
            let is_serial = self.pages.lock().write_backs.continues_invalidation(offset);
            let must_defer = self.is_unleased(&range) || is_serial && !*CAN_SYNC_PAGES;
            if must_defer && self.defer_page(range.clone(), &data) {
                return;
            }
            if is_serial
                && *CAN_SYNC_PAGES
                && !std::mem::replace(&mut self.pages.lock().write_backs.is_starting_bulk_write_back, true)
            {
                tokio::spawn(self.clone().start_bulk_write_back(range.end));
            }
        }
        if self.pages.lock().write_backs.deferred_pages.has_page(&range, u64::MAX) {
            let _locked_range = self.lock_range(range.clone());
            self.wait_for_deferred_pages(range.clone()).await;
        }
        let (inode, pages) = (self.clone(), data.clone());
        let permits = self.pages.lock().write_backs.get_permits();
        let mut store = async move {
            let _permit = permits.acquire().await;
            inode.store_pages(offset, pages, arrival_time).await
        }
        .boxed();
        tokio::select! {
            biased;
            () = &mut store => {}
            () = self.wait_for_blocked_sweep(&range) => self.defer_running_store(range, &data, store),
        }
        self.pages.lock().write_backs.last_single_page = is_single_page.then(|| (offset, Instant::now()));
    }

    /// Makes the kernel send the dirty pages after `offset` at once, so that an invalidation finds them clean.
    async fn start_bulk_write_back(self: Arc<Self>, offset: u64) {
        let end = self.pages.lock().copies.find_end(offset, BULK_WRITE_BACK_PAGE_COUNT);
        if let Some(end) = end
            && let Ok(call) = self.build_passive_call().await
        {
            // After a failure the invalidation writes the pages back itself.
            _ = self.context.connection.start_write_back(call, offset..end).await;
        }
        self.pages.lock().write_backs.is_starting_bulk_write_back = false;
    }

    /// Returns whether pages of `range` have outlasted their lease. A new worker starts its sweeps before that.
    fn is_unleased(&self, range: &Range<u64>) -> bool {
        self.pages.lock().find_sweep_end(range).is_some() && self.get_inherited_lease_timeout().is_zero()
    }

    fn get_inherited_lease_timeout(&self) -> Duration {
        Duration::from_nanos(self.context.store.get_inherited_lease_deadline())
            .saturating_sub(get_boot_time())
    }

    async fn wait_for_blocked_sweep(&self, range: &Range<u64>) {
        let sweep_start = self.pages.lock().write_backs.sweep_start.clone();
        loop {
            let next_sweep = sweep_start.notified();
            if self.pages.lock().find_sweep_end(range).is_some() {
                return tokio::time::sleep(LOCKED_PAGE_TIMEOUT.max(self.get_inherited_lease_timeout())).await;
            }
            next_sweep.await;
        }
    }

    /// Lets a write-back have its reply while `store` continues. Until then its pages stay readable, without a lease.
    fn defer_running_store(self: &Arc<Self>, range: Range<u64>, data: &Bytes, store: BoxFuture<'static, ()>) {
        let page_size = rustix::param::page_size();
        for (offset, page) in range.clone().step_by(page_size).zip(data.chunks(page_size)) {
            let record = self.context.store.insert(&DeferredPage {
                file: self.file,
                offset,
                data: data.slice_ref(page),
            });
            self.pages.lock().write_backs.deferred_pages.insert_page(offset, record, false);
        }
        let inode = self.clone();
        tokio::spawn(store.map(move |()| inode.remove_deferred_pages(range)));
    }

    fn remove_deferred_pages(&self, range: Range<u64>) {
        self.pages.lock().write_backs.deferred_pages.remove_pages(range);
        self.state_change.notify_waiters();
    }

    /// Returns false if an earlier write-back of the page is still deferred.
    fn defer_page(self: &Arc<Self>, range: Range<u64>, data: &Bytes) -> bool {
        let offset = range.start;
        if self.pages.lock().write_backs.deferred_pages.has_page(&range, u64::MAX) {
            return false;
        }
        let record = self.context.store.insert(&DeferredPage { file: self.file, offset, data: data.clone() });
        let mut pages = self.pages.lock();
        pages.write_backs.deferred_pages.insert_page(offset, record, true);
        pages.write_backs.last_single_page = Some((offset, Instant::now()));
        self.start_deferred_stores(&mut pages.write_backs);
        true
    }

    pub(super) fn start_deferred_stores(self: &Arc<Self>, write_backs: &mut WriteBacks) {
        if !std::mem::replace(&mut write_backs.has_task, true) {
            tokio::spawn(self.clone().store_deferred_pages());
        }
    }

    async fn store_deferred_pages(self: Arc<Self>) {
        // The IDs of the kernel's requests are even.
        let (client, call_id) = (&self.context.client, self.file.0 << 1 | 1);
        // This cancels the attempts of a predecessor's last round.
        client.open_journal(call_id, true).record_call(async {}).boxed().await;
        loop {
            let batches = {
                let write_backs = &mut self.pages.lock().write_backs;
                let batches = write_backs.deferred_pages.read_next_round(&mut write_backs.awaited_ranges);
                write_backs.has_task = !batches.is_empty();
                batches
            };
            if batches.is_empty() {
                return;
            }
            let inode = &self;
            let store_batch = |(offset, data): (u64, Vec<u8>)| async move {
                let range = offset..offset + data.len() as u64;
                let arrival_time =
                    inode.pages.lock().write_backs.deferred_pages.get_last_arrival_time(&range);
                inode.store_pages(offset, data.into(), arrival_time).await;
                inode.remove_deferred_pages(range);
            };
            let round = stream::iter(batches).for_each_concurrent(MAX_CONCURRENT_BATCH_COUNT, store_batch);
            client.open_journal(call_id, false).record_call(round).boxed().await;
        }
    }

    async fn store_pages(self: &Arc<Self>, offset: u64, data: Bytes, arrival_time: Instant) {
        let range = offset..offset.saturating_add(data.len() as u64);
        {
            let mut pages = self.pages.lock();
            pages.write_backs.started_count += 1;
            pages.write_backs.running_count += 1;
            pages.persistent_state.include_unrecalled_range(&self.context.store, &range);
        }
        let timeout = self.pages.lock().write_backs.find_timeout_since(arrival_time);
        let result = match timeout {
            Some(error) => Err(error),
            None => self.store_changes(offset, &data, arrival_time).await.inspect_err(|error| {
                if matches!(error, Error::Unreachable { .. }) {
                    self.pages.lock().write_backs.last_timeout = Some((Instant::now(), error.clone()));
                } else if matches!(error, Error::File(FileError::QuotaExceeded)) {
                    self.pages.lock().write_backs.last_quota_refusal_time = Some(Instant::now());
                }
            }),
        };
        // A refresh may have fetched the page since the arrival.
        self.update_last_page(offset, &data);
        let mut pages = self.pages.lock();
        pages.write_backs.running_count -= 1;
        let Err(error) = result else {
            return pages.copies.record_write_back(&self.context.store, range, &data);
        };
        let handles = pages.list_mappable_handles();
        drop(pages);
        // The first handle that reports the failure removes this record.
        self.record_deferred_failure(to_errno(error.clone()));
        handles.iter().for_each(|handle| handle.file.record_failed_write_back(error.clone()));
        // The kernel keeps the pages as if they were stored.
        let inode = self.clone();
        tokio::spawn(async move { inode.invalidate_pages(range).await });
    }

    async fn store_changes(
        &self,
        offset: u64,
        data: &Bytes,
        arrival_time: Instant,
    ) -> stripefs_client::Result<()> {
        let mut closed_handle: Option<Arc<OpenFile>> = None;
        loop {
            let (handles, origin) = {
                let pages = self.pages.lock();
                (pages.list_mappable_handles(), pages.copies.read_origin(&self.context.store, offset, data))
            };
            let handle = choose_handle(&handles).ok_or(Error::Closed)?;
            if closed_handle.is_some_and(|closed| Arc::ptr_eq(&closed, handle)) {
                return Err(Error::Closed);
            }
            let changes = list_changes(&origin.data, data);
            let elapsed_wait = self.pages.lock().write_backs.get_elapsed_quota_wait(arrival_time);
            match handle.file.write_back(offset, data.clone(), changes, Some(origin), elapsed_wait).await {
                // The kernel has released this handle meanwhile.
                Err(Error::Closed) => closed_handle = Some(handle.clone()),
                result => return result,
            }
        }
    }

    /// Returns the attributes for the permission check of the mount's own open. Its caller can hold the inode lock,
    /// so the reply waits for no update, and the kernel does not apply it.
    pub(crate) fn prepare_own_reply(&self) -> Option<Attributes> {
        // It fails only if the kernel has no such inode.
        _ = self.context.connection.displace_replies(self.file);
        self.attributes.lock().clone()
    }

    pub(crate) fn has_deferred_pages(&self) -> bool {
        self.pages.lock().write_backs.deferred_pages.has_page(&WHOLE_FILE, u64::MAX)
    }

    /// Waits until the write-backs of `range` that have their reply are stored, or have failed.
    pub(crate) async fn wait_for_deferred_pages(&self, range: Range<u64>) {
        let number = {
            let deferred_pages = &self.pages.lock().write_backs.deferred_pages;
            if !deferred_pages.has_page(&range, u64::MAX) {
                return;
            }
            deferred_pages.get_last_serial_number()
        };
        let _awaited_range = self.list_range(|pages| &mut pages.write_backs.awaited_ranges, range.clone());
        // Boxed to keep the futures of reads and writes small.
        Box::pin(self.wait_for_pages(|pages| !pages.write_backs.deferred_pages.has_page(&range, number)))
            .await;
    }

    /// Stores what programs have changed in `range` through this mount's mappings.
    pub(crate) async fn write_back_stores(self: &Arc<Self>, range: Range<u64>) {
        if !self.pages.lock().may_have_dirty_pages() {
            return;
        }
        // The task records a failure even if this request is interrupted.
        if *CAN_SYNC_PAGES && matches!(tokio::spawn(self.clone().sync_pages()).await, Ok(Some(()))) {
            self.wait_for_deferred_pages(range).await;
        } else {
            self.invalidate_pages(range).await;
        }
    }

    /// Unlike an invalidation, this keeps the pages that a program has pinned for I/O. Returns `None` if any may be dirty.
    async fn sync_pages(self: Arc<Self>) -> Option<()> {
        let call = self.build_passive_call().await.ok()?;
        let _guard = self.own_sync_lock.read().await;
        let result = self.context.connection.sync_pages(call).await.ok()?;
        // A write-back was aborted with its worker. The kernel now counts that error as reported, and hides it from descriptors that are opened later.
        result.map_err(|error| self.record_deferred_failure(error.into())).ok()
    }

    /// Waits until the running calls of [`Self::sync_pages`] have recorded their failures.
    pub(crate) async fn wait_for_own_syncs(&self) {
        drop(self.own_sync_lock.write().await);
    }

    /// Waits until the answered write-backs are stored and recalled, and reports the failures that `file` has seen.
    pub(crate) async fn sync_write_backs(&self, caller: &Caller, file: &File) -> Result<()> {
        self.wait_for_deferred_pages(WHOLE_FILE).await;
        let finished_count = {
            let write_backs = &mut self.pages.lock().write_backs;
            write_backs.last_single_page = None;
            write_backs.started_count - write_backs.running_count as u64
        };
        file.sync_data().await.map_err(to_errno).inspect_err(|_| _ = self.take_deferred_failure(caller))?;
        let mut pages = self.pages.lock();
        if pages.write_backs.started_count == finished_count {
            pages.persistent_state.clear_unrecalled_range(&self.context.store);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_write_backs_that_precede_a_refusal_share_its_wait() {
        let (start_time, second) = (Instant::now(), Duration::from_secs(1));
        let write_backs =
            WriteBacks { last_quota_refusal_time: Some(start_time + 4 * second), ..WriteBacks::default() };
        assert_eq!(write_backs.get_elapsed_quota_wait(start_time + second), 3 * second);
        assert_eq!(write_backs.get_elapsed_quota_wait(start_time + 5 * second), Duration::ZERO);
    }
}
