//! The size and the pages that the kernel caches for an open file, despite direct I/O.
//!
//! `read` ignores the cached size. But the kernel serializes writes that end past it, appends at it, and ends
//! asynchronous reads and `copy_file_range` there without a request. So the mount can *inflate* that size, by
//! storing one byte far past the largest file size:
//!
//! - `writers` inflates it while several threads extend the file.
//! - `readers` keeps it inflated while another client could extend the file unnoticed.
//! - `deflation` restores the true size for the calls that would expose an inflated one.
//!
//! An attribute reply replaces the cached size, unless a write completed or a notification arrived during the
//! request. `stat` reports the reply in either case, whereas `lseek(SEEK_END)` reports the cached size.

mod deflation;
mod readers;
mod writers;

use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::{INodeNo, Notifier};
use parking_lot::Mutex;
use stripefs_client::{Attributes, FileId};
use stripefs_layout::MAX_FILE_SIZE;
use tokio::sync::{Notify, OwnedRwLockWriteGuard, RwLock, oneshot, watch};

pub(crate) use self::readers::HandleUse;
use self::readers::Readers;
use self::writers::{OpenBurst, Writer};
use crate::freshness::Freshness;
use crate::truncate_origin::TruncateOrigin;

/// An inflated size is this plus the true size, which leaves the 32 bits of `FIONREAD` correct. It is not a round
/// number, because programs lock bytes at those.
const INFLATED_BASE: u64 = 0x4aaa << 48;
/// Bounds the time between the requests of one `open`.
pub(crate) const MAX_OPEN_DURATION: Duration = Duration::from_secs(10);
/// Bounds the distance between the end of a file and a lock that is relative to it.
const MAX_LOCK_DISTANCE: u64 = 1 << 40;

#[derive(Default)]
struct State {
    /// The kernel's size, were it not inflated.
    size: u64,
    /// `None` until an attribute reply.
    mode: Option<u16>,
    /// The mode, owner, group and link count in the latest attribute reply.
    checked_attributes: Option<(u16, u32, u32, u32)>,
    /// The bounds of the kernel's size, unless it is inflated. They differ because it can discard any reply.
    min_size: u64,
    max_size: Option<u64>,
    /// The writer and the end of the latest write, until only read-only handles remain.
    last_write: Option<(Writer, u64)>,
    has_concurrent_writers: bool,
    /// A reply has raised `size` since the first write, so the kernel may have discarded it.
    has_unconfirmed_growth: bool,
    /// `None` if an attribute reply followed.
    inflation_time: Option<Instant>,
    /// The value of `size` at the latest inflation.
    inflated_size: Option<u64>,
    /// No reply that the kernel could apply has been sent since the latest inflation.
    is_inflated: bool,
    /// A write has held the inode lock since `is_inflated` became true, so no append from before is still running.
    has_write_since_inflation: bool,
    readers: Readers,
    /// The direct writes that await their reply. Each holds the kernel's inode lock.
    pending_write_count: usize,
    open_burst: Option<OpenBurst>,
    /// False once the kernel has been given the true size during a pause.
    may_be_inflated: bool,
    /// When a short read of one page last corrected an inflated size.
    end_report_time: Option<Instant>,
    append_handle_count: usize,
    has_had_locks: bool,
    uses_page_cache: bool,
    /// A handle has had `O_DIRECT`, as programs that use asynchronous I/O set it.
    uses_direct_flag: bool,
    /// Writes are paused until this is dropped, or its receiver times out.
    write_pause: Option<oneshot::Sender<()>>,
    /// The threads that are repeating an `O_APPEND` open, unless their receivers have timed out.
    reopening_threads: Vec<(u32, oneshot::Sender<()>)>,
}

impl State {
    fn are_writes_paused(&self) -> bool {
        self.write_pause.as_ref().is_some_and(|pause| !pause.is_closed())
    }

    /// The file position after an append, and the end of a cached page, come from the kernel's size.
    fn can_inflate(&self) -> bool {
        self.append_handle_count == 0
            && self.reopening_threads.iter().all(|(_, repetition)| repetition.is_closed())
            && !self.uses_page_cache
            && !self.are_writes_paused()
    }

    /// Records that the kernel may get `size`.
    fn widen_size_bounds(&mut self, size: u64) {
        self.min_size = self.min_size.min(size);
        self.max_size = self.max_size.map(|max_size| max_size.max(size));
    }
}

/// Exists while the file is open on this mount.
pub(crate) struct KernelInode {
    node: INodeNo,
    notifier: Notifier,
    state: Mutex<State>,
    /// Held shared by each direct write, and exclusively by a pause.
    write_gate: Arc<RwLock<()>>,
    first_write: Notify,
    /// The number of lock releases that are still running although their `close` has returned.
    pub(crate) pending_release_count: watch::Sender<usize>,
    pub(crate) freshness: Freshness,
    pub(crate) truncate_origin: TruncateOrigin,
}

impl KernelInode {
    /// `may_be_inflated` is true if the file's previous handles may have left an inflated size.
    pub(crate) fn new(file: FileId, notifier: Notifier, may_be_inflated: bool) -> Self {
        Self {
            node: INodeNo(file.0),
            notifier,
            state: Mutex::new(State { may_be_inflated, ..State::default() }),
            write_gate: Arc::default(),
            first_write: Notify::new(),
            pending_release_count: watch::Sender::new(0),
            freshness: Freshness::default(),
            truncate_origin: TruncateOrigin::default(),
        }
    }

    /// Records attributes that are about to be sent to the kernel.
    pub(crate) fn record_attributes(&self, attributes: &Attributes) {
        self.freshness.record_attributes(attributes);
        self.record_size_and_mode(attributes);
    }

    pub(crate) fn record_size_and_mode(&self, attributes: &Attributes) {
        let Attributes { size, mode, uid, gid, link_count, .. } = *attributes;
        let mut state = self.state.lock();
        let previous_attributes = state.checked_attributes.replace((mode, uid, gid, link_count));
        // `stat` reports the reply itself, but the kernel's own checks need these, and no store lowers its size.
        let must_be_applied = previous_attributes != state.checked_attributes || size < state.size;
        if previous_attributes.is_none() && state.last_write.is_none() {
            state.max_size = Some(size);
        }
        state.widen_size_bounds(size);
        state.has_unconfirmed_growth |= size > state.size && state.last_write.is_some();
        (state.size, state.mode, state.is_inflated) = (size, Some(mode), false);
        (state.inflation_time, state.end_report_time) = (None, None);
        if must_be_applied {
            if previous_attributes.is_some() {
                state.readers.suspension_time = Some(Instant::now());
            }
        } else if state.is_in_open_burst() {
            self.inflate_size(&mut state);
        } else {
            self.inflate_for_readers(&mut state);
        }
    }

    /// Records a completed request with which the kernel may raise its size to `end`.
    pub(crate) fn record_extension(&self, end: u64) {
        self.extend_size(&mut self.state.lock(), end);
    }

    /// Records an append that has ended at `end`, and after which the kernel's size is at least `kernel_end`.
    pub(crate) fn record_append(&self, end: u64, kernel_end: u64) {
        let mut state = self.state.lock();
        if kernel_end < INFLATED_BASE {
            state.widen_size_bounds(kernel_end);
        }
        self.extend_size(&mut state, end);
    }

    fn extend_size(&self, state: &mut State, end: u64) {
        state.max_size = state.max_size.map(|max_size| max_size.max(end));
        if end > state.size {
            state.size = end;
            if state.readers.has_read_only_handles() {
                // Keeps `FIONREAD` correct.
                self.inflate_for_readers(state);
            }
        }
    }

    /// Inflates the size, and makes the kernel discard the attribute replies in flight.
    ///
    /// No `lseek(SEEK_END)` may lie between its reply and its return. A pending write proves that, because both
    /// hold the kernel's inode lock; `state` delays the write's reply.
    fn inflate_size(&self, state: &mut State) {
        state.has_write_since_inflation &= state.is_inflated;
        (state.may_be_inflated, state.inflated_size) = (true, Some(state.size));
        // The invalidation also frees the page of the previous store.
        let result = self
            .notifier
            .inval_inode(self.node, INFLATED_BASE as i64 - 1, 0)
            .and_then(|()| self.notifier.store(self.node, INFLATED_BASE + state.size - 1, &[0]));
        state.is_inflated = result.is_ok();
        if let Err(error) = result {
            tracing::warn!(file = self.node.0, "cannot inflate the kernel's size: {error}");
        }
    }

    /// Returns whether the kernel took `offset` from an inflated size, as it does for `RWF_APPEND`.
    pub(crate) fn is_inflated_offset(&self, offset: u64) -> bool {
        let state = self.state.lock();
        (INFLATED_BASE..=INFLATED_BASE + MAX_FILE_SIZE).contains(&offset)
            && (state.may_be_inflated || state.inflated_size.is_some())
    }

    /// Converts a lock's offset that the kernel has computed from an inflated size, as it does for `SEEK_END`.
    pub(crate) fn deflate_offset(&self, offset: u64) -> u64 {
        let state = self.state.lock();
        match state.inflated_size {
            Some(size) if offset.abs_diff(INFLATED_BASE + size) <= MAX_LOCK_DISTANCE => {
                (offset + state.size).saturating_sub(INFLATED_BASE + size)
            }
            _ => offset,
        }
    }

    pub(crate) fn is_inflated(&self) -> bool {
        self.state.lock().is_inflated
    }

    pub(crate) fn has_been_inflated(&self) -> bool {
        self.state.lock().inflated_size.is_some()
    }

    pub(crate) fn may_be_inflated(&self) -> bool {
        self.state.lock().may_be_inflated
    }

    pub(crate) fn record_lock(&self) {
        self.state.lock().has_had_locks = true;
    }

    pub(crate) fn has_had_locks(&self) -> bool {
        self.state.lock().has_had_locks
    }

    pub(crate) fn record_mode(&self, mode: u16) {
        self.state.lock().mode = Some(mode);
    }

    pub(crate) fn get_mode(&self) -> Option<u16> {
        self.state.lock().mode
    }

    /// Returns whether programs read the file in a way that depends on the kernel's cache.
    pub(crate) fn has_cache_dependent_readers(&self) -> bool {
        let state = self.state.lock();
        state.uses_page_cache || state.uses_direct_flag
    }

    /// Writes back and drops the file's cached pages.
    pub(crate) async fn invalidate_pages(&self) {
        if self.state.lock().uses_page_cache {
            self.notify(|notifier, node| notifier.inval_inode(node, 0, 0)).await;
        }
    }

    /// Returns the kernel's size, were it not inflated.
    pub(crate) fn get_size(&self) -> u64 {
        self.state.lock().size
    }

    /// Returns the thread of the latest write, if writes may have kept the kernel's size below `get_size`.
    pub(crate) fn find_size_displacer(&self) -> Option<u32> {
        let state = self.state.lock();
        state.last_write.filter(|_| state.has_unconfirmed_growth).map(|((_, thread_id), _)| thread_id)
    }

    /// Records that the kernel's size has reached `size`.
    pub(crate) fn confirm_size(&self, size: u64) {
        let mut state = self.state.lock();
        state.has_unconfirmed_growth &= state.size > size;
    }

    /// Waits for running writes, and holds back new ones until the result is dropped.
    pub(crate) async fn exclude_writes(&self) -> OwnedRwLockWriteGuard<()> {
        self.write_gate.clone().write_owned().await
    }

    /// Raises the kernel's size to `size`. That stores a byte in the page cache, so it must be the true one.
    pub(crate) async fn push_size(&self, size: u64, last_byte: u8) {
        {
            let mut state = self.state.lock();
            if state.size >= size {
                return;
            }
            state.size = size;
            // The kernel takes a page that holds only this byte for valid.
            state.uses_page_cache |= (size - 1).is_multiple_of(rustix::param::page_size() as u64);
        }
        self.notify(move |notifier, node| notifier.store(node, size - 1, &[last_byte])).await;
    }

    /// Sends a notification that may wait for a page, and thus for another request of this mount.
    async fn notify(&self, send: impl FnOnce(Notifier, INodeNo) -> std::io::Result<()> + Send + 'static) {
        let (notifier, node) = (self.notifier.clone(), self.node);
        self.freshness.record_notification();
        if let Ok(Err(error)) = tokio::task::spawn_blocking(move || send(notifier, node)).await {
            tracing::warn!(file = node.0, "cannot update the kernel's cache: {error}");
        }
    }
}
