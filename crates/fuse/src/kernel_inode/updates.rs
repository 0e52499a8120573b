//! Runs the steps of a file's [`CacheState`], and answers the recalls of its lease.

use std::io;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use fuser::Errno;
use futures::future::{BoxFuture, OptionFuture};
use futures::stream::{FuturesUnordered, StreamExt};
use rustix::fs::Statx;
use stripefs_client::{Attributes, Error, FileId, PageCache, PageLeaseLevel, PageRecall};
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout, timeout_at};

use super::connection::{Connection, OwnCall};
use super::last_page::LastPage;
use super::state::{CacheState, LOCK_TIMEOUT, PARK_TIMEOUT, Step};
use super::{KernelInode, Result, Version};
use crate::convert::to_errno;
use crate::inspection::Thread;
use crate::task::start_task;

/// The pause after a reply that the kernel has discarded, and while it has not yet created an inode.
const RETRY_INTERVAL: Duration = Duration::from_millis(1);
pub(super) const FAILURE_INTERVAL: Duration = Duration::from_millis(100);
/// A call that has applied a size can wait for a page afterwards, so a later call reports the result in its place.
const REFRESH_CALL_TIMEOUT: Duration = Duration::from_millis(5);
const MAX_REFRESH_CALL_COUNT: usize = 4;
/// What `statx` reports for an ID that has no mapping.
const OVERFLOW_ID: u32 = 65_534;

fn has_permissions(status: &Statx, attributes: &Attributes) -> bool {
    let has_id = |cached_id, id| cached_id == id || cached_id == OVERFLOW_ID;
    (status.stx_mode & 0o7777, status.stx_nlink) == (attributes.mode, attributes.link_count)
        && has_id(status.stx_uid, attributes.uid)
        && has_id(status.stx_gid, attributes.gid)
}

impl KernelInode {
    /// Changes the state, wakes those who wait for it, and starts the steps that it needs.
    pub(super) fn change_state<T>(self: &Arc<Self>, change: impl FnOnce(&mut CacheState) -> T) -> T {
        let mut state = self.state.lock();
        let result = change(&mut state);
        let starts_task = state.has_steps() && !self.has_update_task.swap(true, Ordering::Relaxed);
        self.start_lock_call(&mut state);
        let stale_ranges = state.take_stale_ranges();
        drop(state);
        self.state_change.notify_waiters();
        if !stale_ranges.is_empty() {
            let inode = self.clone();
            tokio::spawn(async move { inode.invalidate_ranges(&stale_ranges).await });
        }
        if starts_task {
            start_task(&Handle::current(), Box::pin(self.clone().run_steps()));
        }
        result
    }

    async fn run_steps(self: Arc<Self>) {
        loop {
            let step = {
                let mut state = self.state.lock();
                let step = state.begin_step(Instant::now());
                self.has_update_task.store(step.is_some(), Ordering::Relaxed);
                self.start_lock_call(&mut state);
                self.state_change.notify_waiters();
                step.map(|step| (step, self.state_change.notified()))
            };
            let Some((step, state_change)) = step else { return };
            let result = match step {
                Step::Query => self.query_size().await,
                Step::Raise { old_size, size } => self.raise_size(old_size, size).await,
                Step::Refresh => self.refresh_attributes().await,
                Step::Inflate => self.inflate_size().await,
                Step::Confirm => self.check_marker().await,
                Step::Wait(deadline) => {
                    _ = timeout_at(deadline.into(), state_change).await;
                    Ok(())
                }
            };
            if let Err(errno) = result
                && (step == Step::Confirm || self.state.lock().has_update())
            {
                {
                    let mut failures = self.failures.lock();
                    *failures = (failures.0 + 1, errno);
                }
                self.state_change.notify_waiters();
                sleep(FAILURE_INTERVAL).await;
            }
        }
    }

    /// Logs nothing if the file's last handle was closed during the step.
    fn convert_error(&self, error: Error) -> Errno {
        if self.state.lock().has_update() { to_errno(error) } else { Errno::EBADF }
    }

    async fn query_size(&self) -> Result<()> {
        let lease = self.lease.get().ok_or(Errno::EBADF)?;
        if let Err(error) = lease.acquire(PageLeaseLevel::Size).await {
            if error.is_file_end_lost() && self.state.lock().record_lost_object(Instant::now()) {
                sleep(RETRY_INTERVAL).await;
                return Ok(());
            }
            return Err(self.convert_error(error));
        }
        self.state.lock().record_lease(Instant::now());
        // The lease often knows the size without a request, but it lacks running changes that `stat` may have seen.
        let is_first_update = self.state.lock().is_first_update();
        let size = if is_first_update {
            lease.get_size().await.map_err(|error| self.convert_error(error))?
        } else {
            self.query_file_size().await?.0
        };
        self.state.lock().record_query(size, Instant::now());
        Ok(())
    }

    /// Returns the size, and all attributes unless the metadata majority is lost.
    pub(super) async fn query_file_size(&self) -> Result<(u64, Option<Attributes>)> {
        tokio::select! {
            biased;
            attributes = self.query_attributes() => attributes.map(|attributes| (attributes.size, Some(attributes))),
            Some(size) = Box::pin(self.context.client.query_size_in_outage(self.file)) => Ok((size, None)),
        }
    }

    /// Returns `None` if the size becomes unknown before `notification` ends. A page read then waits for the next
    /// update, while `notification` may be waiting for that page.
    pub(super) async fn run_unless_size_is_unknown<T>(
        &self,
        notification: impl Future<Output = T>,
    ) -> Option<T> {
        tokio::select! {
            biased;
            result = notification => Some(result),
            _ = self.wait_until(CacheState::may_be_inflated) => None,
        }
    }

    /// Raises the kernel's size to `size`, and makes it discard the replies that could lower it again.
    pub(super) fn send_size(&self, size: u64) -> impl Future<Output = io::Result<()>> + use<> {
        let (connection, file) = (self.context.connection.clone(), self.file);
        let notifier = connection.clone();
        async move { connection.run_blocking(move || notifier.raise_and_drop_page(file, size)).await }
    }

    async fn raise_size(self: &Arc<Self>, old_size: u64, size: u64) -> Result<()> {
        if !self.wait_for_truncations(size).await {
            self.state.lock().restart_update();
            return Ok(());
        }
        let Some(growth) = self.begin_growth(old_size).await else { return Ok(()) };
        // The kernel's size may be large enough, and then would not show whether the notification has run.
        if self.state.lock().has_deferred_size() {
            // It fails only if the kernel has no such inode.
            _ = self.context.connection.displace_replies(self.file);
            if self.query_cached_size().await >= Some(size) {
                self.state.lock().record_raise(size, Instant::now());
                return Ok(());
            }
        }
        if !self.state.lock().has_update() {
            return Ok(());
        }
        let mut notification = Box::pin(self.send_size(size));
        let Some(result) =
            self.run_unless_size_is_unknown(growth.run_raise(size, &mut notification)).await.flatten()
        else {
            // Its thread may not have started yet, and would then undo the next update.
            let has_ended = tokio::select! {
                biased;
                _ = &mut notification => true,
                _ = timeout(PARK_TIMEOUT, self.wait_for_cached_size(size)) => false,
            };
            self.state.lock().record_raise(size, Instant::now());
            if !has_ended {
                self.detach_raise(size, notification);
            }
            return Ok(());
        };
        match result {
            Ok(()) => self.state.lock().record_raise(size, Instant::now()),
            // The reply to `CREATE` has not been applied yet.
            Err(error) if error.kind() == io::ErrorKind::NotFound => sleep(RETRY_INTERVAL).await,
            Err(error) => {
                tracing::warn!(file = %self.file, size, "cannot raise the kernel's size: {error}");
                return Err(Errno::EIO);
            }
        }
        Ok(())
    }

    /// The thread of `notification` may not have started yet, and then raises the size after the next update.
    pub(super) fn detach_raise(self: &Arc<Self>, size: u64, notification: impl Future + Send + 'static) {
        let inode = self.clone();
        tokio::spawn(async move {
            notification.await;
            inode.change_state(|state| state.record_overtaken_step(size));
        });
    }

    async fn query_attributes(&self) -> Result<Attributes> {
        let attributes = self.context.client.get_attributes(self.file).await.map_err(to_errno)?;
        *self.attributes.lock() = Some(attributes.clone());
        Ok(attributes)
    }

    async fn refresh_attributes(self: &Arc<Self>) -> Result<()> {
        let attributes = match self.query_file_size().await? {
            (_, Some(attributes)) => attributes,
            // The others are those of the latest reply. The kernel still requests them before each permission check.
            (size, None) => Attributes { size, ..self.build_passive_call().await?.attributes },
        };
        let is_ready = self.wait_for_truncations(attributes.size).await;
        // The size was inflated again while an earlier refresh waits for a parked read, which only the true size releases.
        // That refresh then zeroes the read's page, so `exposed_bytes` protects it until it is dropped.
        let is_deadlocked = !is_ready && self.state.lock().may_be_inflated() && {
            let pages = self.pages.lock();
            pages.has_parked_reads() && pages.refresh_call_count > 0
        };
        if is_deadlocked {
            tracing::warn!(file = %self.file, size = attributes.size, "a refresh has outlasted its lease");
        } else if !is_ready {
            self.state.lock().restart_update();
            return Ok(());
        }
        let last_page = Box::pin(self.fetch_last_page(attributes.size)).await;
        self.apply_attributes(attributes, last_page).await
    }

    async fn apply_attributes(
        self: &Arc<Self>,
        attributes: Attributes,
        last_page: Option<Arc<LastPage>>,
    ) -> Result<()> {
        let min_size = self.state.lock().get_min_size();
        if min_size.is_none() && self.has_leased_pages() {
            Box::pin(self.raise_unknown_size(attributes.size)).await;
        }
        let old_size = min_size.filter(|size| *size < attributes.size);
        let growth = OptionFuture::from(old_size.map(|size| self.begin_growth(size))).await;
        let refresh = Arc::new(());
        let call = OwnCall {
            id: 0,
            inode: Arc::downgrade(self),
            attributes: attributes.clone(),
            refresh: Arc::downgrade(&refresh),
            thread: Thread(0),
        };
        // An older reply could be applied after the refresh, if that finds nothing to change.
        _ = self.context.connection.displace_replies(self.file);
        let (mut calls, mut check_time) = (FuturesUnordered::new(), Instant::now());
        while self.state.lock().get_refresh_size(attributes.size).is_some() {
            if self.state.lock().take_stale_calls() {
                calls.clear();
            }
            if calls.len() < MAX_REFRESH_CALL_COUNT {
                let Some(page_user) = last_page.as_ref().map_or(Some(None), |page| page.add_user().map(Some))
                else {
                    self.state.lock().restart_update();
                    break;
                };
                calls.push(self.start_refresh_call(call.clone(), page_user));
            }
            match timeout(REFRESH_CALL_TIMEOUT, calls.next()).await {
                Ok(Some(Ok(status))) => {
                    let reply = (attributes.size, (&attributes).into());
                    let cached = (status.stx_size, has_permissions(&status, &attributes));
                    if self.state.lock().record_refresh(reply, cached, Instant::now()) {
                        break;
                    }
                    self.start_lock_call(&mut self.state.lock());
                    sleep(RETRY_INTERVAL).await;
                    // A size change that makes the kernel refuse may wait for a read that the growth has parked.
                    let parks_reads = growth.is_some() && self.pages.lock().has_parked_reads();
                    let mut state = self.state.lock();
                    if parks_reads && state.find_blocking_size_change().is_some() {
                        state.restart_update();
                    }
                }
                Ok(Some(Err(error))) => {
                    tracing::warn!(file = %self.file, "cannot refresh the kernel's attributes: {error}");
                    return Err(Errno::EIO);
                }
                // The check displaces the replies to these calls, so it must leave them time to be applied.
                Err(_) if check_time.elapsed() >= LOCK_TIMEOUT => {
                    if self.state.lock().may_truncate_pages() {
                        // This releases the reads that the growth has parked.
                        self.state.lock().restart_update();
                    } else if self.raise_for_blocked_refresh(attributes.size).await {
                        calls.clear();
                    }
                    check_time = Instant::now();
                }
                Ok(None) | Err(_) => {}
            }
        }
        Ok(())
    }

    pub(super) async fn build_passive_call(self: &Arc<Self>) -> Result<OwnCall> {
        let attributes = self.attributes.lock().clone();
        let attributes = match attributes {
            Some(attributes) => attributes,
            None => self.query_attributes().await?,
        };
        Ok(OwnCall {
            id: 0,
            inode: Arc::downgrade(self),
            attributes,
            refresh: Weak::new(),
            thread: Thread(0),
        })
    }

    /// Returns the kernel's size, unless the mount cannot call itself.
    pub(super) async fn query_cached_size(self: &Arc<Self>) -> Option<u64> {
        let call = self.build_passive_call().await.ok()?;
        Some(self.context.connection.query_cached_status(call).await.ok()?.stx_size)
    }

    async fn inflate_size(self: &Arc<Self>) -> Result<()> {
        let connection = &self.context.connection;
        // Only a call on the mount itself can restore the true size.
        let result = match self.build_passive_call().await {
            // Until the size is inflated, each writer that starts chooses the exclusive lock.
            Ok(_) if connection.secret_directory.is_open() => Ok(()),
            Ok(call) => connection.query_cached_status(call).await.map(drop),
            Err(errno) => Err(io::Error::from_raw_os_error(errno.code())),
        };
        let mut state = self.state.lock();
        // A forced reply has ended the update, and the kernel may have applied it already.
        if !state.has_update() {
            return Ok(());
        }
        // No read can lock that page.
        let result = result.and_then(|()| connection.inflate_size(self.file));
        match &result {
            // A page read has begun during this step.
            Ok(()) if state.has_pages() => {}
            Ok(()) => self.release_lease(),
            Err(error) => tracing::warn!(file = %self.file, "extending writes are serialized: {error}"),
        }
        state.record_inflation(result.is_ok());
        Ok(())
    }

    async fn answer_recall(self: Arc<Self>, recall: PageRecall) {
        if recall.is_lost {
            self.handle_lost_lease().await;
        } else {
            self.wait_for_punches(&recall.ranges).await;
            self.wait_for_last_page_release(&recall.ranges).await;
            self.invalidate_ranges(&recall.ranges).await;
        }
        if recall.is_lost || recall.size.is_some() || recall.truncate_offset.is_some() {
            // A query replaces the size in the recall, which a later truncate may have overtaken.
            let version = self.change_state(|state| state.record_recall(recall.is_lost));
            if !recall.is_lost {
                self.wait_for_acknowledgement(version).await;
                self.wait_for_truncate_invalidations().await;
                // A read since the first invalidation may have filled pages past the end. Later ones wait.
                if self.state.lock().has_deferred_size() {
                    self.invalidate_pages(recall.truncate_offset.unwrap_or(0)..u64::MAX).await;
                }
            }
        }
    }

    /// Returns once the kernel needs none of an earlier worker's leases. Like a recall, it waits for no local
    /// change, because that may be waiting for those leases.
    pub(crate) async fn answer_recovered_leases(&self) {
        self.invalidate_unlocked_pages().await;
        let version = self.state.lock().get_version();
        self.wait_for_acknowledgement(version).await;
        self.context.store.get_header().inherited_lease_count.fetch_sub(1, Ordering::SeqCst);
    }

    pub(super) async fn wait_for_acknowledgement(&self, version: Version) {
        let is_done = |state: &CacheState| state.can_acknowledge(version);
        // The kernel lacks the change until a repetition of the update succeeds, which none can without the file.
        while self
            .wait_until(is_done)
            .await
            .is_err_and(|errno| !matches!(errno, Errno::EBADF | Errno::ESTALE))
        {}
    }
}

impl Connection {
    /// Makes the kernel drop the ACLs of `file`, and cache none that it is requesting. It also displaces replies.
    pub(crate) fn discard_acls(&self, file: FileId) {
        // It fails only if the kernel has no such inode, and so nothing to keep.
        _ = self.displace_replies(file);
    }

    /// Returns the reply to the `LOOKUP` of `name` in the secret directory.
    pub(crate) fn resolve_own_name(&self, name: &[u8]) -> Option<Attributes> {
        let OwnCall { id, inode, mut attributes, refresh, thread } = self.find_own_call(name)?;
        let inode = refresh.upgrade().and(inode.upgrade());
        let size = inode.and_then(|inode| inode.prepare_refresh_reply(id, attributes.size, thread));
        match size {
            Some(size) => attributes.size = size,
            // It fails only if the kernel has no such inode, and so nothing to keep.
            None => _ = self.displace_replies(attributes.file),
        }
        Some(attributes)
    }
}

pub(super) struct RecallHandler(pub(super) Weak<KernelInode>);

impl PageCache for RecallHandler {
    fn invalidate(&self, recall: PageRecall) -> BoxFuture<'static, ()> {
        let inode = self.0.upgrade();
        Box::pin(async move {
            if let Some(inode) = inode {
                inode.answer_recall(recall).await;
            }
        })
    }
}
