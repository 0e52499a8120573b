//! The size and the pages that the kernel caches for an open file, despite direct I/O.
//!
//! `read` ignores both. But mappings and `splice` use the pages, and appends, faults, asynchronous reads and
//! `copy_file_range` use the size, all without a request. So when a change returns on any mount, this kernel holds no
//! older page and no older size: the mount has a lease on them, and updates the kernel before it answers a recall.
//!
//! `state` decides what to do, `updates`, `evidence`, `early_raise`, `growth`, `truncation` and `pages` do it through `connection`, and this module is
//! the interface of the requests. `users` has the one exception, the inflated size of a file that concurrent writers extend.

mod connection;
mod copied_ranges;
mod deferred_failures;
mod deferred_pages;
mod early_raise;
mod eviction;
mod evidence;
mod exposed_bytes;
mod growth;
mod invalidation;
mod last_page;
mod mapped_buffers;
mod own_overwrites;
mod page_copies;
mod page_readers;
mod page_recovery;
mod pages;
mod parking;
mod persistent_state;
mod secret_directory;
mod size_checks;
mod state;
mod sweep_backlog;
mod table;
mod truncation;
mod update_queue;
mod updates;
mod users;
mod write_backs;

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use fuser::Errno;
use parking_lot::Mutex;
use stripefs_client::{Attributes, Client, File, FileId, FileKind, PageLease};
use stripefs_handover::{Record, Store};
use stripefs_layout::Generation;
use stripefs_protocol::metadata::PrivilegeDetails;
use tokio::sync::{Notify, watch};

pub(crate) use self::connection::{Connection, LOCK_ATTRIBUTE, is_own_thread};
pub(crate) use self::deferred_pages::count_deferred_pages;
pub(crate) use self::invalidation::ChangeExtent;
pub(crate) use self::page_recovery::{PageState, restore_pages};
use self::pages::Pages;
use self::persistent_state::PersistentState;
pub(crate) use self::secret_directory::{DirectoryReference, SECRET_DIRECTORY, SecretDirectory};
pub(crate) use self::state::{AppendRecord, Call, LockHolder, ReplyRecord, WritePosition};
use self::state::{CacheState, INFLATED_SIZE, LOCK_TIMEOUT, ReplyCondition, ReplyKind, Version};
pub(crate) use self::table::InodeTable;
use self::updates::RecallHandler;
pub(crate) use self::users::{HandleUse, Writer};
#[cfg(test)]
pub(crate) use self::{
    deferred_failures::DeferredFailure, deferred_pages::DeferredPage, exposed_bytes::ExposedBytes,
    page_copies::PageCopy, truncation::RefreshCall,
};
use crate::convert::to_errno;
use crate::handles::OpenFile;

type Result<T> = std::result::Result<T, Errno>;

/// Bounds the distance between the end of a file and a lock that is relative to it.
const MAX_LOCK_DISTANCE: u64 = 1 << 44;
/// Bounds the time by which session threads reorder the requests of one asynchronous call.
const REORDER_TIMEOUT: Duration = Duration::from_secs(1);

/// What all inodes of a mount share.
pub(crate) struct Context {
    pub(crate) client: Client,
    pub(crate) store: Store,
    pub(crate) connection: Arc<Connection>,
}

/// Exists while the file is open on this mount, or a request or its reply replaces its attributes.
pub(crate) struct KernelInode {
    file: FileId,
    context: Arc<Context>,
    state: PersistentState,
    state_change: Notify,
    /// The first handle creates it.
    lease: OnceLock<PageLease>,
    pages: Mutex<Pages>,
    /// Shared by the mount's running calls of `sync_file_range`.
    own_sync_lock: tokio::sync::RwLock<()>,
    /// Lets concurrent writes share a measurement of the size.
    measurement_lock: tokio::sync::Mutex<()>,
    /// The open handles that have read pages.
    page_readers: Mutex<Vec<Weak<OpenFile>>>,
    /// A task runs the steps of `state`. It changes only under the lock of `state`.
    has_update_task: AtomicBool,
    has_lock_call: AtomicBool,
    /// The number of failed steps, and the latest error.
    failures: Mutex<(u64, Errno)>,
    /// The attributes of the latest reply.
    attributes: Mutex<Option<Attributes>>,
    /// The thread that has created the file, until its next attribute request.
    creator: Mutex<Option<u32>>,
    /// What a write by root does to the set-ID bits and capabilities, in the latest generation that had any.
    pub(crate) privileges: Mutex<Option<(Generation, PrivilegeDetails)>>,
    pub(crate) has_had_locks: AtomicBool,
    /// The number of lock releases that are still running although their `close` has returned.
    pub(crate) pending_release_count: watch::Sender<usize>,
}

impl KernelInode {
    fn new(file: FileId, context: Arc<Context>, state: CacheState, attributes: Option<Attributes>) -> Self {
        Self {
            file,
            state: PersistentState::new(state, file, context.store.clone()),
            context,
            state_change: Notify::new(),
            lease: OnceLock::new(),
            pages: Mutex::new(Pages::new(file)),
            own_sync_lock: Default::default(),
            measurement_lock: Default::default(),
            page_readers: Mutex::default(),
            has_update_task: AtomicBool::new(false),
            has_lock_call: AtomicBool::new(false),
            failures: Mutex::new((0, Errno::EIO)),
            attributes: Mutex::new(attributes),
            creator: Mutex::default(),
            privileges: Mutex::default(),
            has_had_locks: AtomicBool::new(false),
            pending_release_count: watch::Sender::new(0),
        }
    }

    /// Waits for `condition`, unless a step fails meanwhile.
    async fn wait_until(&self, condition: impl Fn(&CacheState) -> bool) -> Result<()> {
        let (failure_count, _) = *self.failures.lock();
        loop {
            let state_change = self.state_change.notified();
            if condition(&self.state.lock()) {
                return Ok(());
            }
            if let (count, errno) = *self.failures.lock()
                && count != failure_count
            {
                return Err(errno);
            }
            self.dequeue_update();
            state_change.await;
        }
    }

    async fn wait_for_version(&self, version: Version) -> Result<()> {
        self.wait_until(|state| state.is_applied(version) || !state.has_handles()).await
    }

    /// Waits until the kernel's cache reflects everything that the mount knows now.
    pub(crate) async fn wait_until_current(&self) -> Result<()> {
        let version = self.state.lock().get_version();
        self.wait_for_version(version).await
    }

    /// Precedes a displacement that programs can repeat without a pause, which would starve a refresh.
    pub(crate) async fn wait_for_refresh(&self) {
        _ = tokio::time::timeout(LOCK_TIMEOUT, self.wait_until(|state| !state.is_refreshing())).await;
    }

    pub(crate) fn is_open(&self) -> bool {
        self.state.lock().has_handles()
    }

    pub(crate) fn has_been_inflated(&self) -> bool {
        self.state.lock().has_been_inflated
    }

    async fn wait_for_true_size(&self) -> Result<()> {
        self.wait_until(|state| !state.may_be_inflated() || !state.has_handles()).await
    }

    /// An open must then [`Self::wait_until_current`].
    pub(crate) fn add_handle(self: &Arc<Self>, file: &File, usage: HandleUse, opener: Writer) {
        // It fails only for a closed handle, and the first step then reports `EBADF`.
        if self.lease.get().is_none()
            && let Ok(lease) = file.create_page_lease(Arc::new(RecallHandler(Arc::downgrade(self))))
        {
            self.lease.get_or_init(|| lease);
        }
        self.change_state(|state| {
            state.add_handle(usage, opener);
            if usage == HandleUse::Write && file.has_many_writers() {
                state.record_remote_writers();
            }
        });
    }

    pub(crate) fn restore_append_offsets(&self, record: Record<AppendRecord>, value: AppendRecord) {
        self.state.restore_append_offsets(record, value);
    }

    pub(crate) fn restore_reply(&self, record: Record<ReplyRecord>, value: ReplyRecord) {
        self.state.restore_reply(record, value);
    }

    /// Returns whether the caller of a forced reply may still be running, so that the state must outlive the handles.
    pub(crate) fn has_forced_reply(self: &Arc<Self>) -> bool {
        self.change_state(|state| {
            if state.has_forced_reply()
                && !state.has_handles()
                && !self.context.connection.has_inode(self.file)
            {
                state.record_applied_replies();
            }
            state.has_forced_reply()
        })
    }

    /// Replaces the size that an earlier worker has left. It must precede the first handle.
    pub(crate) fn reset_kernel_cache(self: &Arc<Self>) {
        self.queue_update();
        self.change_state(|state| state.forget_kernel_state(Instant::now()));
        self.has_had_locks.store(true, Ordering::SeqCst);
    }

    /// The next open drops the pages that remain after the last handle.
    pub(crate) fn remove_handle(self: &Arc<Self>, usage: HandleUse) {
        self.change_state(|state| {
            state.remove_handle(usage);
            if !state.has_handles() {
                self.release_lease();
                self.remove_page_copies();
            }
        });
    }

    fn release_lease(&self) {
        if let Some(lease) = self.lease.get() {
            lease.release();
        }
    }

    /// Records attributes that the mount has changed without a reply that carries them.
    pub(crate) fn record_attributes(self: &Arc<Self>, attributes: &Attributes) {
        *self.attributes.lock() = Some(attributes.clone());
        self.change_state(|state| state.prepare_reply(attributes.size, attributes.into()));
    }

    /// Records any request of a thread, whose previous call has therefore returned.
    pub(crate) fn record_request(self: &Arc<Self>, thread_id: u32) {
        self.change_state(|state| state.record_request(thread_id));
    }

    /// Precedes the reply to `GETATTR` or `LOOKUP`. The caller of a lookup `may_block_own_calls` while the secret
    /// directory is not open, because it can hold the lock of that directory's parent.
    pub(crate) async fn prepare_reply(
        self: &Arc<Self>,
        attributes: &Attributes,
        may_block_own_calls: bool,
    ) -> Result<()> {
        *self.attributes.lock() = Some(attributes.clone());
        match self.change_state(|state| state.prepare_reply(attributes.size, attributes.into())) {
            ReplyCondition::None => return Ok(()),
            ReplyCondition::Displace => {}
            // No call returns the size of a lookup, and the metadata service checks the permissions too.
            ReplyCondition::Update(_) if may_block_own_calls => {
                let refresh = self.wait_until(|state| !state.needs_refresh() || !state.has_handles());
                tokio::time::timeout(LOCK_TIMEOUT, refresh).await.unwrap_or(Ok(()))?;
            }
            ReplyCondition::Update(version) => {
                self.wait_until(|state| state.can_report_size(attributes.size, version)).await?
            }
        }
        // It fails only if the kernel has no such inode, and so nothing to keep.
        _ = self.context.connection.displace_replies(self.file);
        Ok(())
    }

    /// Precedes the reply to a direct read, so that no later call ends the file before the bytes up to `end`.
    pub(crate) async fn prepare_read_reply(self: &Arc<Self>, end: u64) -> Result<()> {
        match self.change_state(|state| state.prepare_read_reply(end)) {
            Some(version) => {
                self.run_unless_queue_is_full(self.wait_for_version(version)).await.unwrap_or(Ok(()))
            }
            None => Ok(()),
        }
    }

    /// Precedes the reply to `CREATE`, before which the kernel has no inode that an update could reach. Returns the
    /// attributes for that reply.
    pub(crate) fn record_creation(
        self: &Arc<Self>,
        call: Call,
        attributes: Attributes,
        is_truncating: bool,
    ) -> Attributes {
        *self.attributes.lock() = Some(attributes.clone());
        *self.creator.lock() = Some(call.thread_id).filter(|id| *id != 0);
        let size = self.change_state(|state| {
            state.record_creation(attributes.size, is_truncating, call, Instant::now())
        });
        add_marker(Attributes { size, ..attributes }, call)
    }

    pub(crate) fn cancel_creation(self: &Arc<Self>, call: Call) {
        self.creator.lock().take_if(|creator| *creator == call.thread_id);
        self.change_state(|state| state.cancel_creation(call));
    }

    /// Returns the answer to the attribute request with which the kernel ends an `open` that created the file.
    /// It belongs to the same call, so the attributes of the creation are recent enough.
    pub(crate) async fn take_creation_attributes(self: &Arc<Self>, thread_id: u32) -> Option<Attributes> {
        self.creator.lock().take_if(|creator| *creator == thread_id)?;
        self.wait_until_current().await.ok()?;
        let attributes = self.attributes.lock().clone()?;
        self.state.lock().has_size(attributes.size).then_some(attributes)
    }

    /// Precedes the reply to a probe of the file's capabilities, with which the kernel begins a size change.
    pub(crate) async fn prepare_size_change(self: &Arc<Self>) -> Result<()> {
        // During a truncate the kernel holds write-backs, so a dirty page would block the recall of another mount's.
        self.write_back_stores(0..u64::MAX).await;
        self.change_state(CacheState::begin_probe);
        let _probe = PendingProbe(self);
        self.wait_for_true_size().await
    }

    /// Records a request whose caller holds the inode lock exclusively.
    pub(crate) fn begin_locked_request(self: &Arc<Self>, holder: LockHolder, call: Call) -> LockedRequest {
        let (start_version, had_lease, leased_version) = self.change_state(|state| {
            state.add_lock_holder(holder, call.request_id);
            (state.get_version(), state.has_lease(), state.get_leased_version())
        });
        LockedRequest { inode: self.clone(), holder, call, start_version, had_lease, leased_version }
    }

    /// Answers the mount's own request for the inode lock. No write can displace a refresh meanwhile.
    pub(crate) async fn hold_inode_lock(self: &Arc<Self>, call: Call) {
        let _request = self.begin_locked_request(LockHolder::Other, call);
        // The update continues without the lock.
        _ = tokio::time::timeout(LOCK_TIMEOUT, self.wait_until_current()).await;
    }

    pub(crate) fn begin_write(
        self: &Arc<Self>,
        writer: Writer,
        request_id: u64,
        range: Range<u64>,
    ) -> PendingWrite<'_> {
        let Range { start: offset, end } = range;
        let ((id, position), is_verified) = self.change_state(|state| {
            (state.begin_write(writer, request_id, range), state.is_below_measured_size(offset))
        });
        PendingWrite { inode: self, id, is_stored: false, is_verified, offset, end, position }
    }

    /// Returns whether the kernel may have taken the `size` of a truncate from its cache.
    pub(crate) fn classify_truncate(&self, request_id: u64, size: u64) -> bool {
        self.state.lock().classify_truncate(request_id, size)
    }
}

/// Returns the distance of `offset` from an inflated size, if the kernel has computed it from one.
pub(crate) fn find_distance_from_end(offset: u64) -> Option<i64> {
    (offset.abs_diff(INFLATED_SIZE) <= MAX_LOCK_DISTANCE).then(|| offset.wrapping_sub(INFLATED_SIZE) as i64)
}

fn add_marker(mut attributes: Attributes, call: Call) -> Attributes {
    attributes.access_time.nanoseconds = call.get_marker();
    attributes
}

/// A probe that awaits its reply.
struct PendingProbe<'a>(&'a Arc<KernelInode>);

impl Drop for PendingProbe<'_> {
    fn drop(&mut self) {
        self.0.change_state(|state| state.end_probe(Instant::now()));
    }
}

/// A request whose caller holds the inode lock exclusively, until it is dropped.
pub(crate) struct LockedRequest {
    inode: Arc<KernelInode>,
    holder: LockHolder,
    call: Call,
    start_version: Version,
    had_lease: bool,
    leased_version: Version,
}

impl LockedRequest {
    /// Precedes the reply to `lseek(SEEK_END)`, which returns the cached size and not that of the reply.
    pub(crate) async fn prepare_seek_reply(self, attributes: &Attributes) -> Result<()> {
        self.inode.prepare_reply(attributes, false).await?;
        let try_record_reply = |state: &mut CacheState| {
            (!state.may_be_inflated() || !state.has_handles())
                .then(|| state.record_reply(ReplyKind::Seek, self.call, Instant::now()))
        };
        while self.inode.change_state(try_record_reply).is_none() {
            self.inode.wait_for_true_size().await?;
        }
        Ok(())
    }

    /// Returns the attributes for the reply to `SETATTR` or `LINK`, which replaces the size at an unknown time.
    /// A truncate has `requested_size`.
    pub(crate) async fn prepare_forced_reply(
        self,
        is_resent: bool,
        requested_size: Option<u64>,
        mut attributes: Attributes,
    ) -> Result<Attributes> {
        let inode = &self.inode;
        if attributes.kind != FileKind::Regular {
            return Ok(attributes);
        }
        // Only an update can change the size without zeroing bytes of a dirty last page; see `growth`.
        // It also takes the lease, without which a reader's size would lack other mounts' extensions.
        let has_readers = inode.state.lock().has_readable_handles();
        let keeps_size = self.holder != LockHolder::Truncate
            && (has_readers || inode.has_leased_pages() || inode.pages.lock().has_writable_mapping());
        let can_freeze =
            |state: &CacheState| !keeps_size || !state.has_handles() || state.find_stable_size().is_some();
        loop {
            inode.wait_until(can_freeze).await?;
            let result = inode.change_state(|state| {
                can_freeze(state).then(|| {
                    let stable_size = state.find_stable_size().filter(|_| keeps_size && state.has_handles());
                    state.freeze();
                    (state.get_version(), state.has_lease(), stable_size)
                })
            });
            let Some((version, has_lease, stable_size)) = result else { continue };
            // No recall has reported the changes since the result of an earlier worker, or those before the lease.
            if version != self.start_version || is_resent || has_lease && !self.had_lease {
                attributes = inode.context.client.get_attributes(inode.file).await.map_err(to_errno)?;
            }
            *inode.attributes.lock() = Some(attributes.clone());
            let (size, version) = stable_size.unwrap_or((attributes.size, version));
            if self.holder == LockHolder::Truncate {
                Box::pin(inode.prepare_truncate_reply(requested_size.unwrap_or(u64::MAX), size)).await;
            }
            // No wait follows the record, so the request cannot be cancelled any more.
            let is_recorded = inode.change_state(|state| {
                // If the lease was lost since the freeze, `stable_size` would replace the inflated size with an old one.
                if stable_size.is_some() && state.may_be_inflated() {
                    state.unfreeze();
                    return false;
                }
                state.record_forced_reply((size, (&attributes).into()), version, self.call, Instant::now());
                true
            });
            if is_recorded {
                return Ok(add_marker(Attributes { size, ..attributes }, self.call));
            }
        }
    }

    /// Precedes a change after whose reply the kernel zeroes `range` in its pages.
    pub(crate) fn begin_punch(&self, range: Range<u64>) {
        self.inode.state.lock().begin_punch(range);
    }

    /// Precedes the reply to `fallocate` or `copy_file_range`, which has changed `range` and may have extended the file.
    pub(crate) async fn complete_change(&self, range: Range<u64>, extends: bool) {
        let (inode, end) = (&self.inode, if extends { range.end } else { 0 });
        if extends {
            // The raise would expose the pages from before the change.
            inode.invalidate_pages(range.clone()).await;
            inode.raise_for_extension(end, |state| state.begin_early_raise(end, self.leased_version)).await;
        }
        let is_punch = inode.change_state(|state| {
            state.record_allocation(end, self.call.thread_id);
            state.record_punch_reply(self.call, Instant::now());
            state.find_answered_punch().is_some()
        });
        if is_punch || !extends {
            inode.invalidate_pages(range).await;
        }
    }

    /// Precedes a copy to an inflated offset.
    pub(crate) fn record_inflated_extension(&self) {
        self.inode.change_state(|state| state.record_inflated_extension(self.call.thread_id));
    }

    /// Precedes a change of the size. The kernel is refreshed if the request ends before it has recorded the result.
    pub(crate) fn begin_size_change(&self) {
        self.inode.state.lock().begin_size_change();
    }
}

impl Drop for LockedRequest {
    fn drop(&mut self) {
        self.inode.change_state(|state| state.remove_lock_holder(self.holder, Instant::now()));
    }
}

/// A direct write that awaits its reply.
pub(crate) struct PendingWrite<'a> {
    inode: &'a Arc<KernelInode>,
    id: u64,
    is_stored: bool,
    /// It begins below a measured size.
    is_verified: bool,
    /// The kernel's offsets, which differ from the file's for an append beside another mount's change.
    offset: u64,
    end: u64,
    pub(crate) position: WritePosition,
}

impl PendingWrite<'_> {
    /// Records that the write is no append.
    pub(crate) fn record_positional_write(&self) {
        self.inode.change_state(|state| state.record_positional_write(self.id));
    }

    /// Records that the write is an append, of which the kernel may send other requests at once if `is_partial`.
    pub(crate) fn record_append(&self, is_partial: bool) {
        self.inode.change_state(|state| state.record_append(self.id, is_partial));
    }

    /// Records that the write appends, although its descriptor was opened without `O_APPEND`.
    pub(crate) fn record_unannounced_append(&self) {
        self.inode.change_state(CacheState::record_unannounced_append);
    }

    pub(crate) fn may_be_overtaken_append(&self) -> bool {
        self.inode.state.lock().may_be_overtaken_append(self.offset)
    }

    /// Waits for the earlier requests of the same append, and returns whether this one continues them.
    /// If `is_partial`, they may not have arrived yet.
    pub(crate) async fn wait_for_predecessors(&self, is_partial: bool) -> Result<bool> {
        let (inode, offset) = (self.inode, self.offset);
        let (has_predecessor, timeout) = match self.position {
            WritePosition::PastEnd | WritePosition::Inflated => (is_partial, REORDER_TIMEOUT),
            // It is more likely the first request.
            WritePosition::AtEnd | WritePosition::Inside => {
                (is_partial && inode.state.lock().has_append_offset_before(offset), LOCK_TIMEOUT)
            }
        };
        loop {
            inode.wait_until(|state| !state.has_append_before(offset)).await?;
            let continues = inode.state.lock().continues_append(offset);
            let arrival =
                inode.wait_until(|state| state.continues_append(offset) || state.has_append_before(offset));
            if continues
                || !has_predecessor
                || offset == INFLATED_SIZE
                || tokio::time::timeout(timeout, arrival).await.is_err()
            {
                return Ok(continues);
            }
        }
    }

    /// Precedes the reply to a write that has stored its data in `range`.
    pub(crate) async fn complete_write(&mut self, range: Range<u64>) {
        let (inode, id) = (self.inode, self.id);
        // The kernel drops only the pages at its own offset, and before Linux 6.12 only before the write.
        inode.invalidate_written_pages(range.clone()).await;
        inode.raise_for_extension(range.end, |state| state.prepare_write_reply(id, range.end)).await;
        self.is_stored = true;
        let (exposed_range, version) = inode.change_state(|state| {
            (state.find_exposed_range(self.end), state.record_stored_write(id, range.end))
        });
        inode.invalidate_exposed_pages(exposed_range).await;
        if let Some(version) = version {
            // The data is stored, and the update is repeated.
            _ = inode.wait_for_version(version).await;
        }
    }
}

impl Drop for PendingWrite<'_> {
    fn drop(&mut self) {
        self.inode.change_state(|state| state.end_write(self.id, !self.is_stored));
    }
}
