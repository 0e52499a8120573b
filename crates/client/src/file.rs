//! Handles of open files.

use std::ops::Range;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use stripefs_coding::ByteChain;
use stripefs_handover::{Persistent, Record, RecordKind};
use stripefs_layout::{BootTime, FileId, Generation, MAX_FILE_SIZE};
use stripefs_protocol::AccessMode;
use stripefs_protocol::metadata::{
    AttributeChanges, Attributes, FileError, FileLock, LockFamily, LockKind, User,
};
use stripefs_protocol::timing::SESSION_POLL_INTERVAL;

use crate::background_call::run_in_background;
use crate::context::Context;
use crate::open_file::{LockEpoch, LockRequest, OpenFile, OwnBlocks, ReadPattern, SeekTarget};
use crate::session::LayoutLockReference;
use crate::slow_calls::{CallTracer, TracedCall};
use crate::{
    Account, Client, Error, LeaseListener, MAX_APPEND_SIZE, PageCache, PageLease, PageOrigin, Result,
};

/// What a handle holds until it is closed and its last call has returned.
struct Handle {
    file: Arc<OpenFile>,
    /// Identifies the handle in the file's lock table.
    number: u64,
    uid: u32,
    layout_lock: LayoutLockReference,
    lock_epoch: LockEpoch,
    read_pattern: ReadPattern,
    own_blocks: OwnBlocks,
    record: Mutex<Option<Record<HandleRecord>>>,
}

/// A handle for a successor.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct HandleRecord {
    number: u64,
    user: User,
    file: FileId,
    mode: AccessMode,
    permit: Option<stripefs_protocol::OpenPermit>,
    lock_epoch: LockEpoch,
    has_exclusive_lock: bool,
    /// The errno that a sync reports for the first failed write, and that write's message.
    write_error: Option<(i32, String)>,
}

impl Persistent for HandleRecord {
    const KIND: RecordKind = RecordKind::ClientHandle;
}

impl Handle {
    /// Runs `change`, and waits until no mount caches what it has replaced. So does whoever waits for a dropped call.
    fn run_change<T>(&self, change: impl Future<Output = T>) -> impl Future<Output = T> {
        let file = &self.file;
        let change = change.then(|result| file.wait_for_recalls().map(|()| result));
        file.context.run_with_cleanup(file.id, change, || {
            let file = file.clone();
            Box::pin(async move { file.wait_for_recalls().await })
        })
    }

    /// Like [`Self::run_change`] for a change of the content by `user`, which clears the file's privileges.
    async fn change_content<T, F>(&self, user: &User, start_change: impl FnOnce() -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let file = &self.file;
        let _writer = file.register_writer(user);
        file.clear_known_privileges().await?;
        let change = async {
            let result = start_change().await;
            file.wait_for_recalls().await;
            // A change that sends no mutation, such as an allocation, may have revealed a new generation.
            let clearing_result = file.clear_known_privileges().await;
            result.and_then(|value| clearing_result.map(|()| value))
        };
        let create_cleanup = || {
            let file = file.clone();
            async move { file.wait_for_recalls().await }.boxed()
        };
        file.context.run_with_cleanup(file.id, change, create_cleanup).await
    }

    async fn set_lock(&self, request: &LockRequest, waits: bool) -> Result<()> {
        self.file.set_lock(self.number, request, waits).await?;
        let mut handles = self.file.locking_handles.lock();
        let has_exclusive_lock = match (request.kind, handles.contains_key(&self.number)) {
            (LockKind::Exclusive, false) => {
                handles.insert(self.number, (self.uid, self.lock_epoch)).is_none()
            }
            // After a loss, the table no longer tells whether the caller believes that it holds further ranges.
            (LockKind::Unlock, true)
                if self.file.list_handle_releases(self.number).is_empty()
                    && (request.range == (0..u64::MAX) || self.file.check_locks(self.lock_epoch).is_ok()) =>
            {
                handles.remove(&self.number).is_none()
            }
            _ => return Ok(()),
        };
        if let Some(record) = &mut *self.record.lock() {
            record.update(&HandleRecord { has_exclusive_lock, ..record.read() });
        }
        Ok(())
    }
}

#[derive(Clone)]
enum State {
    Open(Arc<Handle>),
    /// `file` exists as long as the locks of the handle `number` are being released.
    Closed {
        generation: Generation,
        file: Weak<OpenFile>,
        number: u64,
    },
}

impl State {
    /// Returns the previous state.
    fn close_handle(&mut self) -> Self {
        let Self::Open(handle) = self else { return self.clone() };
        let Handle { file, number, .. } = &**handle;
        let closed =
            Self::Closed { generation: file.get_generation(), file: Arc::downgrade(file), number: *number };
        std::mem::replace(self, closed)
    }
}

/// An open regular file. Any number of calls may run on it at once, and each may be dropped.
///
/// Dropping the handle closes it in the background.
pub struct File(Arc<FileState>);

/// Running calls share it.
struct FileState {
    id: FileId,
    user: User,
    state: RwLock<State>,
    write_error: OnceLock<Error>,
    account: Account,
    /// False in a service that acts for others, which knows the calls that other clients wait for.
    applies_limits: bool,
    is_mount: bool,
    is_readable: bool,
    tracer: Arc<CallTracer>,
}

fn check_range(offset: u64, length: u64) -> Result<()> {
    match offset.checked_add(length) {
        Some(..=MAX_FILE_SIZE) => Ok(()),
        _ => Err(FileError::FileTooLarge.into()),
    }
}

impl File {
    pub(crate) fn new(
        file: Arc<OpenFile>,
        layout_lock: LayoutLockReference,
        user: User,
        is_readable: bool,
    ) -> Self {
        let (number, lock_epoch) = (file.context.runtime.get_random(), file.get_lock_epoch());
        let value = HandleRecord {
            number,
            user,
            file: file.id,
            mode: layout_lock.mode,
            permit: file.get_permit(),
            lock_epoch,
            has_exclusive_lock: false,
            write_error: None,
        };
        let mut record = None;
        file.context.write_record(&mut record, || value.clone());
        Self::from_record(file, layout_lock, record, value, is_readable)
    }

    /// Returns a predecessor's handle.
    pub(crate) fn recover(context: &Arc<Context>, record: Record<HandleRecord>, value: HandleRecord) -> Self {
        let layout_lock = LayoutLockReference::new(context, value.file, value.mode);
        Self::from_record(
            OpenFile::attach_recovered(context, value.file, value.permit),
            layout_lock,
            Some(record),
            value,
            true,
        )
    }

    fn from_record(
        file: Arc<OpenFile>,
        layout_lock: LayoutLockReference,
        record: Option<Record<HandleRecord>>,
        HandleRecord { number, user, file: id, lock_epoch, has_exclusive_lock, write_error, .. }: HandleRecord,
        is_readable: bool,
    ) -> Self {
        file.locking_handles.lock().extend(has_exclusive_lock.then_some((number, (user.uid, lock_epoch))));
        let account = Account::new(&file.context.meter, user.uid, file.context.options.job, Some(id));
        file.context.meter.jobs.set_file_account(id, &account);
        let (tracer, applies_limits) = (file.context.tracer.clone(), file.context.options.uid.is_some());
        let is_mount = file.context.is_mount();
        let ((read_pattern, own_blocks), record) = (Default::default(), Mutex::new(record));
        let handle = Arc::new(Handle {
            uid: user.uid,
            file,
            number,
            layout_lock,
            lock_epoch,
            read_pattern,
            own_blocks,
            record,
        });
        let write_error = write_error.map(|(errno, message)| Error::Recovered { errno, message });
        let write_error = write_error.map_or_else(OnceLock::new, OnceLock::from);
        Self(Arc::new(FileState {
            id,
            user,
            state: RwLock::new(State::Open(handle)),
            write_error,
            account,
            applies_limits,
            is_mount,
            is_readable,
            tracer,
        }))
    }

    /// Returns the number by which a successor finds this handle; see [`Client::recover_state`].
    #[doc(hidden)]
    pub fn get_handle_number(&self) -> Result<u64> {
        Ok(self.get_handle()?.number)
    }

    fn get_handle(&self) -> Result<Arc<Handle>> {
        match &*self.0.state.read() {
            State::Open(handle) => handle.file.context.check_open().map(|()| handle.clone()),
            State::Closed { .. } => Err(Error::Closed),
        }
    }

    fn trace_call<F: Future>(&self, name: &'static str, call: F) -> TracedCall<'_, F> {
        self.0.tracer.trace_call(name, Some(self.0.id), call)
    }

    /// Like [`Self::trace_call`], for a call that can hold state for which other calls wait.
    fn run_call<F>(
        &self,
        name: &'static str,
        start_call: impl FnOnce(Self) -> F + Send + 'static,
    ) -> impl Future<Output = F::Output>
    where
        F: Future<Output: Send + 'static> + Send + 'static,
    {
        let file = Self(self.0.clone());
        let call = async move { file.trace_call(name, start_call(Self(file.0.clone()))).await };
        run_in_background(&self.0.tracer.runtime, self.0.is_mount, call)
    }

    fn get_time(&self) -> BootTime {
        self.0.tracer.runtime.get_boot_time()
    }

    /// Returns the account whose limits a mount applies to this handle's transfers.
    #[doc(hidden)]
    pub fn get_account(&self) -> &Account {
        &self.0.account
    }

    async fn complete_transfer(
        &self,
        record: fn(&Account, usize, Duration),
        length: usize,
        start_time: BootTime,
    ) {
        record(&self.0.account, length, self.get_time() - start_time);
        if self.0.applies_limits {
            self.0
                .account
                .wait_for_limits(&self.0.tracer.runtime, length as u64, std::future::pending())
                .await;
        }
    }

    fn get_writable_handle(&self) -> Result<Arc<Handle>> {
        let handle = self.get_handle()?;
        if handle.layout_lock.mode != AccessMode::ReadWrite {
            return Err(Error::NotWritable);
        }
        handle.file.record_change_call();
        Ok(handle)
    }

    /// Remembers a failed write, because some I/O libraries check only the result of sync or close.
    fn record_write<T>(&self, result: Result<T>) -> Result<T> {
        result.inspect_err(|error| {
            if self.0.write_error.set(error.clone()).is_ok()
                && let Ok(handle) = self.get_handle()
                && let Some(record) = &mut *handle.record.lock()
            {
                let errno = Error::EarlierWriteFailed(Box::new(error.clone())).get_errno();
                record
                    .update(&HandleRecord { write_error: Some((errno, error.to_string())), ..record.read() });
            }
        })
    }

    fn check_writes(&self) -> Result<()> {
        self.0
            .write_error
            .get()
            .map_or(Ok(()), |error| Err(Error::EarlierWriteFailed(Box::new(error.clone()))))
    }

    /// Returns the file's ID, which is also its inode number in a mount.
    pub fn get_id(&self) -> FileId {
        self.0.id
    }

    /// Attributes this handle's reads and writes to the Slurm job of `opener`.
    #[doc(hidden)]
    pub fn set_opener(&self, opener: &Account) {
        self.0.account.set_opener(opener);
    }

    /// Returns the generation of the cached layout.
    pub fn get_generation(&self) -> Generation {
        match &*self.0.state.read() {
            State::Open(handle) => handle.file.get_generation(),
            State::Closed { generation, .. } => *generation,
        }
    }

    /// Returns whether the last layout for writing showed a set-ID bit or a file capability.
    #[doc(hidden)]
    pub fn may_have_privileges(&self) -> bool {
        self.get_handle().is_ok_and(|handle| handle.file.may_have_privileges())
    }

    /// Returns false if every write would first fetch a layout.
    #[doc(hidden)]
    pub fn has_writable_layout(&self) -> bool {
        self.get_handle().is_ok_and(|handle| handle.file.has_writable_layout())
    }

    /// Returns whether the last layout showed so many writers that a page lease would slow them down.
    #[doc(hidden)]
    pub fn has_many_writers(&self) -> bool {
        self.get_handle().is_ok_and(|handle| handle.file.has_many_writers())
    }

    /// Returns a size that the file has reached, if an object was lost before the file was sealed. Only that object knew the
    /// exact size, so appends, and reads that end after this one, fail.
    pub fn get_size_lower_bound(&self) -> Option<u64> {
        self.get_handle().ok()?.file.get_size_lower_bound()
    }

    /// Returns whether a read would start a restore from the archive tier.
    #[doc(hidden)]
    pub async fn is_released(&self) -> Result<bool> {
        self.get_handle()?.file.is_released().await
    }

    /// Returns `length` bytes, or fewer at the end of the file.
    pub async fn read_at(&self, offset: u64, length: usize) -> Result<Bytes> {
        self.read_vectored_at(offset, length).await.map(ByteChain::into_bytes)
    }

    /// Like [`Self::read_at`], without copying the fragments and stripe units into one buffer.
    pub async fn read_vectored_at(&self, offset: u64, length: usize) -> Result<ByteChain> {
        self.run_call("read_at", move |file| async move {
            let (handle, start_time) = (file.get_handle()?, file.get_time());
            if !file.0.is_readable {
                return Err(FileError::AccessDenied.into());
            }
            let range = offset..offset.saturating_add(length as u64).min(MAX_FILE_SIZE);
            let data = match handle.file.read_through_cache(range.clone(), &handle.read_pattern).await? {
                Some(data) => data,
                None => handle.file.read_through_blocks(range, &handle.own_blocks).await?,
            };
            file.complete_transfer(Account::record_read, data.len(), start_time).await;
            Ok(data)
        })
        .await
    }

    /// Returns once all of `data` is durable.
    pub async fn write_at(&self, offset: u64, data: Bytes) -> Result<()> {
        self.run_call("write_at", move |file| async move {
            let (handle, start_time) = (file.get_writable_handle()?, file.get_time());
            if data.is_empty() {
                return Ok(());
            }
            let length = data.len();
            check_range(offset, length as u64)?;
            let write =
                || handle.file.write_through_blocks((offset, data), handle.lock_epoch, &handle.own_blocks);
            file.record_write(handle.change_content(&file.0.user, write).await)?;
            file.complete_transfer(Account::record_write, length, start_time).await;
            Ok(())
        })
        .await
    }

    /// Stores the `changed` parts of `data`, which are dirty pages at `offset`, as far as the file reaches.
    ///
    /// They are durable when it returns, but it waits for no other mount. [`Self::wait_for_recalls`] does.
    /// `elapsed_quota_wait` shortens the wait for the close of unlinked files that fill a quota.
    #[doc(hidden)]
    pub async fn write_back(
        &self,
        offset: u64,
        data: Bytes,
        changed: Vec<Range<usize>>,
        origin: Option<PageOrigin>,
        elapsed_quota_wait: Duration,
    ) -> Result<()> {
        self.trace_call("write_back", async {
            let (handle, start_time) = (self.get_writable_handle()?, self.get_time());
            check_range(offset, data.len() as u64)?;
            if changed.iter().any(|run| run.end > data.len())
                || origin.as_ref().is_some_and(|origin| origin.data.len() != data.len())
            {
                return Err(FileError::InvalidArgument.into());
            }
            let length = changed.iter().map(ExactSizeIterator::len).sum();
            let runs =
                changed.into_iter().map(|run| offset + run.start as u64..offset + run.end as u64).collect();
            let write =
                handle.file.write_back(offset, data, runs, origin, handle.lock_epoch, elapsed_quota_wait);
            self.record_write(write.await)
                .inspect(|()| self.0.account.record_write(length, self.get_time() - start_time))
        })
        .await
    }

    /// Makes the sync and the close of this handle report `error`, with which a write-back through any handle failed.
    #[doc(hidden)]
    pub fn record_failed_write_back(&self, error: Error) {
        _ = self.record_write::<()>(Err(error));
    }

    /// Returns the value for [`PageOrigin::loss_count`].
    #[doc(hidden)]
    pub fn get_page_loss_count(&self) -> Option<u64> {
        Some(self.get_handle().ok()?.file.get_page_loss_count())
    }

    /// Queues the recall of a predecessor's write-backs within `range`.
    #[doc(hidden)]
    pub fn publish_write_back(&self, range: Range<u64>) -> Result<()> {
        self.get_handle().map(|handle| handle.file.publish_write_back(range))
    }

    /// Waits until no other mount caches anything that this client's completed write-backs have replaced.
    #[doc(hidden)]
    pub async fn wait_for_recalls(&self) -> Result<()> {
        self.get_handle()?.file.wait_for_recalls().await;
        Ok(())
    }

    /// Returns a lease for `cache`, which is not acquired yet. It does not depend on this handle.
    #[doc(hidden)]
    pub fn create_page_lease(&self, cache: Arc<dyn PageCache>) -> Result<PageLease> {
        Ok(PageLease::new(&self.get_handle()?.file, cache))
    }

    /// Writes `data` at the end of the file, atomically across clients, and returns its offset.
    ///
    /// `data` has at most [`MAX_APPEND_SIZE`] bytes. A record that crosses a stripe unit's end is stored in
    /// several steps. Once the first is sent, the call has no timeout and continues even if it is dropped.
    pub async fn append_data(&self, data: Bytes) -> Result<u64> {
        if data.is_empty() {
            self.get_writable_handle()?;
            return self.get_size().await;
        }
        Ok(self
            .append_record(data, None)
            .await?
            .expect("an append without an expected offset is never refused"))
    }

    /// Like [`Self::append_data`], but writes only if the file ends at `offset`. Returns whether it has written.
    pub async fn append_data_at(&self, offset: u64, data: Bytes) -> Result<bool> {
        if data.is_empty() {
            return Ok(self.append_data(data).await? == offset);
        }
        Ok(self.append_record(data, Some(offset)).await?.is_some())
    }

    async fn append_record(&self, data: Bytes, expected_offset: Option<u64>) -> Result<Option<u64>> {
        self.run_call("append_data", move |file| async move {
            let (handle, length, start_time) = (file.get_writable_handle()?, data.len(), file.get_time());
            if length as u64 > MAX_APPEND_SIZE {
                return Err(Error::AppendTooLarge(length as u64));
            }
            let result = handle
                .change_content(&file.0.user, || {
                    Box::pin(handle.file.append(data, expected_offset, handle.lock_epoch))
                })
                .await;
            let offset = file.record_write(result)?;
            if offset.is_some() {
                file.complete_transfer(Account::record_write, length, start_time).await;
            }
            Ok(offset)
        })
        .await
    }

    /// Returns exact attributes, like `fstat(2)`.
    pub async fn get_attributes(&self) -> Result<Attributes> {
        let handle = self.get_handle()?;
        Client { context: handle.file.context.clone() }.get_attributes(self.0.id).await
    }

    /// Returns the exact size. It asks at most the storage servers, unless the file has no objects.
    pub async fn get_size(&self) -> Result<u64> {
        self.run_call("get_size", move |file| async move { file.get_handle()?.file.query_size().await }).await
    }

    /// Returns the size and the modification time, cheaply enough to be polled. While the file has no writers
    /// it sends no request, so it misses a new writer until the revocation of the layout lock arrives.
    #[doc(hidden)]
    pub async fn poll_size_and_modification_time(&self) -> Result<(u64, stripefs_layout::Timestamp)> {
        self.get_handle()?.file.poll_size_and_modification_time().await
    }

    /// Makes a recall of the file's read lease call `listener`, in place of any earlier one. Returns the time
    /// until the lease expires without a call, or `None` if there is no lease.
    #[doc(hidden)]
    pub fn set_lease_listener(&self, listener: Weak<dyn LeaseListener>) -> Option<Duration> {
        let context = &self.get_handle().ok()?.file.context;
        context.cache.set_listener(self.0.id, listener, context.runtime.get_boot_time())
    }

    /// Fails with [`Error::LockLost`] if this handle was open when the session lost its locks on the file.
    pub fn check_locks(&self) -> Result<()> {
        let handle = self.get_handle()?;
        handle.file.check_locks(handle.lock_epoch).map(drop)
    }

    /// Truncates or extends the file. It has no timeout, since a failed truncate could take effect later.
    pub async fn set_size(&self, size: u64) -> Result<()> {
        self.get_writable_handle()?;
        let changes = AttributeChanges { size: Some(size), ..AttributeChanges::default() };
        self.change_attributes(&self.0.user, changes).await.map(drop)
    }

    /// Returns whether it has done the work of [`Self::set_size`], which it may if `size` is the file's size.
    #[doc(hidden)]
    pub async fn truncate_to_same_size(&self, size: u64) -> bool {
        self.trace_call("truncate_to_same_size", async {
            let Ok(handle) = self.get_writable_handle() else { return false };
            // The change has no effect on the content, so the general path may repeat it after any error.
            Box::pin(handle.file.truncate_to_same_size(size, handle.lock_epoch)).await.unwrap_or(false)
        })
        .await
    }

    /// Like [`Client::set_attributes`], but a new size fails with [`Error::LockLost`] if this handle was open
    /// when the session lost its locks on the file.
    pub async fn set_attributes(&self, user: &User, changes: AttributeChanges) -> Result<Attributes> {
        let client = Client { context: self.get_handle()?.file.context.clone() };
        client.complete_attributes(self.change_attributes(user, changes).await?).await
    }

    async fn change_attributes(&self, user: &User, changes: AttributeChanges) -> Result<Attributes> {
        self.trace_call("set_attributes", async {
            let handle = self.get_handle()?;
            // In this order, a session that ends in between fails the check.
            let lock_session = handle.file.get_lock_session();
            if changes.size.is_some() {
                self.check_locks()?;
            }
            let is_writable = handle.layout_lock.mode == AccessMode::ReadWrite;
            handle.file.context.change_attributes(user, self.0.id, changes, is_writable, lock_session).await
        })
        .await
    }

    /// Replaces `range` with a hole, and keeps the size.
    pub async fn punch_hole(&self, range: Range<u64>) -> Result<()> {
        self.run_call("punch_hole", move |file| async move {
            let handle = file.get_writable_handle()?;
            let punch = || async {
                handle.file.clear_privileges_before_punch(&file.0.user).await?;
                handle.file.punch_hole(range, handle.lock_epoch).await
            };
            file.record_write(handle.change_content(&file.0.user, punch).await)
        })
        .await
    }

    /// Allocates the objects of `range`, and with `extends` raises the size to its end. It reserves no space.
    pub async fn allocate_range(&self, range: Range<u64>, extends: bool) -> Result<()> {
        self.run_call("allocate_range", move |file| async move {
            let handle = file.get_writable_handle()?;
            if range.is_empty() {
                return Err(FileError::InvalidArgument.into());
            }
            check_range(range.end, 0)?;
            handle
                .change_content(&file.0.user, || handle.file.allocate(range, extends, handle.lock_epoch))
                .await
        })
        .await
    }

    /// Returns the first data offset at or after `offset`, or `None` (`ENXIO`).
    pub async fn seek_data(&self, offset: u64) -> Result<Option<u64>> {
        self.run_call("seek_data", move |file| async move {
            file.get_handle()?.file.seek(offset, SeekTarget::Data).await
        })
        .await
    }

    /// Returns the first hole offset at or after `offset`, or `None` (`ENXIO`) at or past the end of the file.
    pub async fn seek_hole(&self, offset: u64) -> Result<Option<u64>> {
        self.run_call("seek_hole", move |file| async move {
            file.get_handle()?.file.seek(offset, SeekTarget::Hole).await
        })
        .await
    }

    /// Fails if a write on this handle has failed. Every other write that has returned is durable.
    pub async fn sync_data(&self) -> Result<()> {
        self.trace_call("sync_data", async {
            self.wait_for_recalls().await?;
            self.check_writes()
        })
        .await
    }

    /// Takes, converts or releases a lock. A conflict gives [`FileError::WouldBlock`].
    ///
    /// If the session expires while the client holds a lock on a file, every handle that it has open on
    /// that file refuses writes with [`Error::LockLost`].
    pub async fn set_lock(&self, request: LockRequest) -> Result<()> {
        self.run_call("set_lock", |file| async move { file.get_handle()?.set_lock(&request, false).await })
            .await
    }

    /// Like [`Self::set_lock`], but waits for conflicting locks.
    ///
    /// Within about a second after `cancellation` completes, it returns [`Error::Cancelled`] without the
    /// lock, or succeeds. Dropping the call instead may leave the lock held until it is released, and so may
    /// an outage of the metadata service that swallows the grant.
    pub async fn wait_for_lock(
        &self,
        request: LockRequest,
        cancellation: impl Future<Output = ()>,
    ) -> Result<()> {
        let cancellation = cancellation.shared();
        loop {
            let handle = self.get_handle()?;
            let client = Client { context: handle.file.context.clone() };
            let outage = cancellation.clone().then(|()| client.context.wait_for_outage());
            let request = request.clone();
            let call = async move { handle.set_lock(&request, true).await };
            match client
                .run_until_cancelled(run_in_background(&self.0.tracer.runtime, self.0.is_mount, call), outage)
                .await
                .ok_or(Error::Cancelled)?
            {
                Err(Error::File(FileError::WouldBlock)) if cancellation.clone().now_or_never().is_some() => {
                    return Err(Error::Cancelled);
                }
                Err(Error::File(FileError::WouldBlock)) => {}
                result => return result,
            }
        }
    }

    /// Returns a lock that conflicts with `request`.
    pub async fn test_lock(&self, request: LockRequest) -> Result<Option<FileLock>> {
        self.trace_call("test_lock", async { self.get_handle()?.file.test_lock(&request).await }).await
    }

    /// Releases the locks of `owner` on this file. It sends no request if there are none.
    pub async fn release_locks(&self, owner: u64, family: LockFamily) -> Result<()> {
        self.run_call("release_locks", move |file| async move {
            let handle = file.get_handle()?;
            handle.file.release_locks(handle.number, owner, family).await
        })
        .await
    }

    /// Releases the locks that were taken through this handle, and fails like [`Self::sync_data`].
    pub async fn close(&self) -> Result<()> {
        self.run_call("close", move |file| async move {
            let state = file.0.state.write().close_handle();
            let result = match state {
                State::Open(handle) => {
                    handle.run_change(handle.file.release_handle_locks(handle.number)).await
                }
                // An earlier close may have failed, or may still be running.
                State::Closed { file, number, .. } => match file.upgrade() {
                    Some(file) => file.release_handle_locks(number).await,
                    None => Ok(()),
                },
            };
            file.check_writes().and(result)
        })
        .await
    }
}

impl Drop for Handle {
    /// The session outlives the handle, so nothing else would release the locks that remain.
    fn drop(&mut self) {
        self.file.locking_handles.lock().remove(&self.number);
        if self.file.list_handle_releases(self.number).is_empty() {
            return;
        }
        let (file, number, record) = (self.file.clone(), self.number, self.record.get_mut().take());
        self.file.context.runtime.spawn(async move {
            while file.release_handle_locks(number).await.is_err_and(|error| error.is_retryable()) {
                file.context.runtime.sleep(SESSION_POLL_INTERVAL).await;
            }
            drop(record);
        });
    }
}
