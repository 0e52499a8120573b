//! The size and the pages that the kernel caches for an open file, despite direct I/O.
//!
//! The kernel serializes writes that end past its cached size. For a file that several threads extend, the
//! mount *inflates* that size by storing one byte far past the largest file size. `read` ignores the cached
//! size, and `stat` and `lseek` replace it with the true one, after which the next write inflates it again.
//!
//! A write that has seen the true size stays serialized, even if the size is inflated while it waits for the
//! lock. So when many threads open a file together, the later opens wait briefly for the first write, and the
//! size stays inflated across their attribute replies.
//!
//! The kernel discards the size in a reply if a write on the inode completed during the request. Two callers
//! depend on such a reply, an `O_APPEND` open and a page cache read at the end of the file, so for them the
//! mount pauses the file's writes and makes the kernel repeat the request.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::{FileHandle, INodeNo, Notifier};
use parking_lot::Mutex;
use stripefs_client::{Attributes, FileId};
use stripefs_layout::MAX_FILE_SIZE;
use tokio::sync::{Notify, OwnedRwLockWriteGuard, RwLock, RwLockReadGuard, oneshot, watch};

use crate::freshness::Freshness;
use crate::truncate_origin::TruncateOrigin;

const INFLATED_SIZE: u64 = 4 * MAX_FILE_SIZE;
/// The kernel may apply a reply after the store that followed it, so an inflation is repeated.
const INFLATION_INTERVAL: Duration = Duration::from_millis(10);
/// Opens for writing belong to one burst if they come from different threads at most this far apart.
const OPEN_BURST_GAP: Duration = Duration::from_millis(200);
/// How long after the start of a burst its opens wait for the first write.
const FIRST_WRITE_TIMEOUT: Duration = Duration::from_millis(50);
/// Bounds the time for which a burst makes the kernel discard attribute replies.
const MAX_OPEN_BURST_DURATION: Duration = Duration::from_secs(1);
/// Bounds a pause of writes if the kernel does not repeat the request.
const WRITE_PAUSE_TIMEOUT: Duration = Duration::from_secs(1);
/// The time that a woken thread gets to apply its reply, at the start and at the end of a pause.
const REPLY_SETTLE_TIME: Duration = Duration::from_millis(100);

/// Identifies a writer. The thread ID alone is 0 for all threads of other PID namespaces.
pub(crate) type Writer = (FileHandle, u32);

#[derive(Clone, Copy)]
struct OpenBurst {
    start_time: Instant,
    last_open_time: Instant,
    last_thread_id: u32,
}

#[derive(Default)]
struct State {
    /// The kernel's size, were it not inflated.
    size: u64,
    /// `None` until an attribute reply.
    mode: Option<u16>,
    /// The mode, owner and group in the latest attribute reply.
    permissions: Option<(u16, u32, u32)>,
    /// The writer and the end of the latest write.
    last_write: Option<(Writer, u64)>,
    has_concurrent_writers: bool,
    /// A reply has raised `size` since the first write, so the kernel may have discarded it.
    has_unconfirmed_growth: bool,
    /// `None` if an attribute reply followed.
    inflation_time: Option<Instant>,
    has_been_inflated: bool,
    /// Added to `INFLATED_SIZE`. Only a store that raises the size makes the kernel discard attribute replies.
    size_increment: u64,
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
    /// The threads that are repeating an `O_APPEND` open.
    reopening_threads: Vec<u32>,
}

impl State {
    fn are_writes_paused(&self) -> bool {
        self.write_pause.as_ref().is_some_and(|pause| !pause.is_closed())
    }

    /// Records a write, and returns whether to inflate the size before its reply.
    fn record_write(&mut self, writer: Writer, range: Range<u64>, now: Instant) -> bool {
        // Threads that continue each other's writes share a file position, which serializes them anyway.
        let previous_write = self.last_write.replace((writer, range.end));
        self.has_concurrent_writers |=
            previous_write.is_some_and(|(previous, end)| previous != writer && end != range.start);
        let inflates = range.end > self.size
            && self.can_inflate()
            && self.inflation_time.is_none_or(|time| now - time >= INFLATION_INTERVAL);
        if inflates {
            self.inflation_time = Some(now);
        }
        inflates
    }

    fn can_inflate(&self) -> bool {
        self.has_concurrent_writers
            // The file position after an append, and the end of a cached page, come from the kernel's size.
            && self.append_handle_count == 0
            && !self.uses_page_cache
            && !self.are_writes_paused()
    }

    fn find_open_burst(&self, now: Instant) -> Option<OpenBurst> {
        self.open_burst.filter(|burst| now - burst.last_open_time < OPEN_BURST_GAP)
    }

    /// Records an open for writing, and returns the time until which it waits for the first write.
    fn record_write_open(&mut self, thread_id: u32, now: Instant) -> Option<Instant> {
        let burst = self.find_open_burst(now).filter(|burst| burst.last_thread_id != thread_id);
        let start_time = burst.map_or(now, |burst| burst.start_time);
        self.open_burst = Some(OpenBurst { start_time, last_open_time: now, last_thread_id: thread_id });
        self.has_concurrent_writers |= burst.is_some();
        (burst.is_some() && self.last_write.is_none() && self.can_inflate())
            .then_some(start_time + FIRST_WRITE_TIMEOUT)
    }
}

/// A direct write that awaits its reply.
pub(crate) struct PendingWrite<'a> {
    inode: &'a KernelInode,
    _gate: RwLockReadGuard<'a, ()>,
}

impl Drop for PendingWrite<'_> {
    fn drop(&mut self) {
        self.inode.state.lock().pending_write_count -= 1;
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
    pub(crate) fn new(file: FileId, notifier: Notifier) -> Self {
        Self {
            node: INodeNo(file.0),
            notifier,
            state: Mutex::default(),
            write_gate: Arc::default(),
            first_write: Notify::new(),
            pending_release_count: watch::Sender::new(0),
            freshness: Freshness::default(),
            truncate_origin: TruncateOrigin::default(),
        }
    }

    pub(crate) fn record_open(&self, appends: bool, has_direct_flag: bool) {
        let mut state = self.state.lock();
        state.append_handle_count += usize::from(appends);
        state.uses_direct_flag |= has_direct_flag;
    }

    pub(crate) fn record_close(&self, appends: bool) {
        self.state.lock().append_handle_count -= usize::from(appends);
    }

    /// Records attributes that are about to be sent to the kernel.
    pub(crate) fn record_attributes(&self, attributes: &Attributes) {
        self.freshness.record_attributes(attributes);
        self.record_size_and_mode(attributes);
    }

    pub(crate) fn record_size_and_mode(&self, attributes: &Attributes) {
        let mut state = self.state.lock();
        let previous_permissions =
            state.permissions.replace((attributes.mode, attributes.uid, attributes.gid));
        state.has_unconfirmed_growth |= attributes.size > state.size && state.last_write.is_some();
        state.size = attributes.size;
        state.mode = Some(attributes.mode);
        state.inflation_time = None;
        state.end_report_time = None;
        // `stat` reports the reply itself, so only the kernel's permission checks could miss a discarded one.
        if state.pending_write_count > 0
            && state.can_inflate()
            && state
                .find_open_burst(Instant::now())
                .is_some_and(|burst| burst.last_open_time - burst.start_time < MAX_OPEN_BURST_DURATION)
            && previous_permissions == state.permissions
        {
            state.size_increment += 1;
            self.inflate_size(&mut state);
        }
    }

    /// Records a completed request with which the kernel raises its size to `end`.
    pub(crate) fn record_extension(&self, end: u64) {
        let mut state = self.state.lock();
        state.size = state.size.max(end);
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

    /// Returns whether the kernel took `offset` from the inflated size, as it does for `RWF_APPEND`.
    pub(crate) fn is_inflated_offset(&self, offset: u64) -> bool {
        offset >= INFLATED_SIZE && self.state.lock().has_been_inflated
    }

    /// Admits a direct write, which must keep the result until it completes.
    pub(crate) async fn begin_write(&self, writer: Writer, range: Range<u64>) -> PendingWrite<'_> {
        let gate = self.write_gate.read().await;
        let mut state = self.state.lock();
        let is_first_write = state.last_write.is_none();
        state.pending_write_count += 1;
        if state.record_write(writer, range, Instant::now()) {
            self.inflate_size(&mut state);
        }
        if is_first_write {
            self.first_write.notify_waiters();
        }
        PendingWrite { inode: self, _gate: gate }
    }

    /// A write must be pending, and `state` delays its reply. The writer holds the kernel's inode lock, which
    /// keeps `lseek(SEEK_END)` from reading the size that it has just refreshed.
    fn inflate_size(&self, state: &mut State) {
        state.may_be_inflated = true;
        state.has_been_inflated = true;
        if let Err(error) = self.notifier.store(self.node, INFLATED_SIZE + state.size_increment - 1, &[0]) {
            tracing::warn!(file = self.node.0, "writes that extend the file stay serialized: {error}");
        }
    }

    /// Delays an open for writing that is part of a burst, until the size is inflated.
    pub(crate) async fn prepare_write_open(&self, thread_id: u32) {
        let first_write = self.first_write.notified();
        let deadline = self.state.lock().record_write_open(thread_id, Instant::now());
        if let Some(deadline) = deadline {
            // After the timeout the first write of each thread is serialized.
            let _ = tokio::time::timeout_at(deadline.into(), first_write).await;
        }
        let mut state = self.state.lock();
        if state.pending_write_count > 0 && state.can_inflate() {
            self.inflate_size(&mut state);
        }
    }

    /// Returns whether the kernel must repeat an `O_APPEND` open, which refreshes its size on the way.
    pub(crate) async fn prepare_append_open(&self, thread_id: u32) -> bool {
        {
            let mut state = self.state.lock();
            if let Some(index) = state.reopening_threads.iter().position(|thread| *thread == thread_id) {
                state.reopening_threads.swap_remove(index);
                state.may_be_inflated &= state.write_pause.take().is_none_or(|pause| pause.is_closed());
                return false;
            }
            if !state.may_be_inflated {
                return false;
            }
            state.reopening_threads.push(thread_id);
        }
        self.pause_writes().await;
        true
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

    pub(crate) fn may_be_inflated(&self) -> bool {
        self.state.lock().may_be_inflated
    }

    /// Records a read into the page cache, and returns whether it must fail. It does so only for a caller
    /// without a descriptor, through which the size could have been deflated.
    ///
    /// A short reply corrects an inflated size. Were the correction discarded, `sendfile` would return zeros
    /// past the end of the file. The kernel hides the failure of a multi-page read, and reads each page again.
    pub(crate) async fn record_cached_read(&self, requested_length: usize, length: usize) -> bool {
        {
            let mut state = self.state.lock();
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
                state.may_be_inflated = state.write_pause.take().is_none_or(|pause| pause.is_closed());
                return false;
            }
        }
        self.pause_writes().await;
        true
    }

    /// Waits for running writes, and holds back new ones until `write_pause` is dropped.
    async fn pause_writes(&self) {
        if self.state.lock().are_writes_paused() {
            return;
        }
        let guard = self.exclude_writes().await;
        let (sender, receiver) = oneshot::channel();
        self.state.lock().write_pause = Some(sender);
        tokio::spawn(resume_writes(guard, receiver));
        // The threads whose writes just completed still have to record that in the kernel.
        tokio::time::sleep(REPLY_SETTLE_TIME).await;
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

async fn resume_writes(guard: OwnedRwLockWriteGuard<()>, pause: oneshot::Receiver<()>) {
    // Either outcome ends the pause.
    let _ = tokio::time::timeout(WRITE_PAUSE_TIMEOUT, pause).await;
    tokio::time::sleep(REPLY_SETTLE_TIME).await;
    drop(guard);
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns which of the `(thread_id, range)` writes inflate the size. They are one interval apart.
    fn list_inflations(mut state: State, writes: [(u32, Range<u64>); 3]) -> [bool; 3] {
        let mut now = Instant::now();
        writes.map(|(thread_id, range)| {
            now += INFLATION_INTERVAL;
            state.record_write((FileHandle(1), thread_id), range, now)
        })
    }

    #[test]
    fn only_later_opens_of_a_burst_wait_for_the_first_write() {
        let (mut state, start) = (State::default(), Instant::now());
        assert_eq!(state.record_write_open(1, start), None);
        assert_eq!(state.record_write_open(1, start), None);
        let now = start + OPEN_BURST_GAP;
        assert_eq!(state.record_write_open(2, now), None);
        assert_eq!(state.record_write_open(3, now + INFLATION_INTERVAL), Some(now + FIRST_WRITE_TIMEOUT));
        assert!(state.record_write((FileHandle(1), 2), 0..10, now), "the first write inflates the size");
        assert_eq!(state.record_write_open(4, now + INFLATION_INTERVAL), None);
    }

    #[test]
    fn inflation_is_confined_to_concurrent_extending_writers() {
        let strided = || [(1, 0..10), (2, 20..30), (2, 40..50)];
        assert_eq!(list_inflations(State::default(), strided()), [false, true, true]);
        assert_eq!(list_inflations(State::default(), [(1, 0..10), (1, 20..30), (1, 40..50)]), [false; 3]);
        assert_eq!(list_inflations(State::default(), [(1, 0..10), (2, 10..20), (3, 20..30)]), [false; 3]);
        assert_eq!(list_inflations(State { size: 50, ..State::default() }, strided()), [false; 3]);
        assert_eq!(
            list_inflations(State { append_handle_count: 1, ..State::default() }, strided()),
            [false; 3]
        );
        assert_eq!(
            list_inflations(State { uses_page_cache: true, ..State::default() }, strided()),
            [false; 3]
        );
    }
}
