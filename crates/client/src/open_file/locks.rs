//! Cluster-wide advisory locks, and the fence that stops a holder's writes when its session expires.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use futures::future::OptionFuture;
use serde::{Deserialize, Serialize};
use stripefs_handover::{Persistent, Record, RecordKind};
use stripefs_layout::{BootTime, FileId, SessionId};
use stripefs_protocol::metadata::{FileError, FileLock, LockFamily, LockKind, SetFileLock, TestFileLock};

use super::OpenFile;
use crate::drop_tracking::track_call;
use crate::pending_changes::ChangeScope;
use crate::session::{Session, detect_expiry};
use crate::{Error, Result};

/// A change of a cluster-wide advisory lock.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LockRequest {
    /// Distinguishes the processes or open files of this client.
    pub owner: u64,
    /// Reported to whoever tests the lock.
    pub pid: u32,
    /// `fcntl` and `flock` locks do not conflict with each other.
    pub family: LockFamily,
    /// Shared, exclusive, or a release.
    pub kind: LockKind,
    /// An end of `u64::MAX` covers any growth of the file. An `flock` lock covers the whole file, whatever its range.
    pub range: Range<u64>,
}

impl LockRequest {
    fn create_release(owner: u64, family: LockFamily) -> Self {
        Self { owner, pid: 0, family, kind: LockKind::Unlock, range: 0..u64::MAX }
    }

    fn releases_all_locks(&self) -> bool {
        self.kind == LockKind::Unlock && self.get_effective_range() == (0..u64::MAX)
    }

    fn get_effective_range(&self) -> Range<u64> {
        if self.family == LockFamily::Flock { 0..u64::MAX } else { self.range.clone() }
    }

    fn create_lock(&self, session: SessionId) -> FileLock {
        let Self { owner, pid, family, kind, .. } = *self;
        FileLock { session, owner, pid, family, kind, range: self.get_effective_range() }
    }
}

/// Counts how often a file's locks were lost. A handle writes only in the epoch in which it was opened:
/// an `fcntl` lock also protects its process's writes through other handles.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LockEpoch(u64);

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(transparent)]
struct LockedRange {
    end: u64,
    /// The holder's `grant_count` after the grant of this range.
    #[serde(skip)]
    grant_number: u64,
    /// The handle of that grant.
    #[serde(skip)]
    handle: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Holder {
    /// Disjoint ranges, by their starts.
    ranges: BTreeMap<u64, LockedRange>,
    /// Requests that may have taken a lock, but have no answer.
    unanswered_count: usize,
    /// Those of them whose call has ended. Only a later release of all locks resolves them.
    #[serde(skip)]
    abandoned_count: usize,
    /// The number of granted requests.
    #[serde(skip)]
    grant_count: u64,
    /// The handle of the last granted request. Without `ranges`, it is that of a request that may be granted.
    handle: u64,
}

/// The handle of a request, and the counts of its [`Holder`] before it was sent.
#[derive(Clone, Copy, Default)]
struct RequestStart {
    handle: u64,
    abandoned_count: usize,
    grant_count: u64,
}

impl Holder {
    fn begin_request(&mut self, handle: u64, request: &LockRequest) -> RequestStart {
        self.unanswered_count += 1;
        self.record_unanswered_handle(handle, request);
        RequestStart { handle, abandoned_count: self.abandoned_count, grant_count: self.grant_count }
    }

    fn record_unanswered_handle(&mut self, handle: u64, request: &LockRequest) {
        if self.ranges.is_empty() && (request.kind != LockKind::Unlock || self.unanswered_count == 1) {
            self.handle = handle;
        }
    }

    /// Returns the ranges to unlock at the close of `handle`. A running call keeps its own handle.
    fn list_handle_ranges(&self, handle: u64) -> Vec<Range<u64>> {
        let own_ranges = self.ranges.iter().filter(|(_, range)| range.handle == handle);
        let ranges = Vec::from_iter(own_ranges.map(|(start, range)| *start..range.end));
        // The ranges of abandoned requests are unknown.
        let releases_all_locks = match self.abandoned_count {
            0 => self.handle == handle && !ranges.is_empty(),
            _ => self.handle == handle || !ranges.is_empty(),
        };
        if releases_all_locks && ranges.len() == self.ranges.len() {
            return Vec::from_iter(std::iter::once(0..u64::MAX));
        }
        ranges
    }

    fn apply_request(&mut self, request: &LockRequest, request_start: RequestStart) {
        let RequestStart { handle, grant_count: old_grant_count, .. } = request_start;
        let Range { start, end } = request.get_effective_range();
        let is_unlock = request.kind == LockKind::Unlock;
        let overlaps = self.ranges.range(..end).rev().take_while(|(_, old)| old.end > start);
        // The leader may have applied a concurrent grant after the unlock, so a later release must still be sent.
        let replaced = overlaps.filter(|(_, old)| !is_unlock || old.grant_number <= old_grant_count);
        for (old_start, old) in Vec::from_iter(replaced.map(|(old_start, old)| (*old_start, *old))) {
            self.ranges.remove(&old_start);
            let remainders = [(old_start, LockedRange { end: start, ..old }), (end, old)];
            self.ranges.extend(remainders.into_iter().filter(|(start, range)| *start < range.end));
        }
        if !is_unlock {
            self.grant_count += 1;
            self.ranges.insert(start, LockedRange { end, grant_number: self.grant_count, handle });
        }
    }
}

/// The locks that this client holds on one file.
#[derive(Default)]
pub(super) struct LockTable {
    session: Option<Arc<Session>>,
    holders: BTreeMap<(u64, LockFamily), Holder>,
    epoch: LockEpoch,
    record: Option<Record<LockTableRecord>>,
    /// Held while a close releases locks, so that no request through another handle overtakes that.
    close_mutex: Arc<tokio::sync::Mutex<()>>,
}

/// Counts a request as abandoned when it is dropped.
struct UnansweredRequest<'a>(&'a OpenFile, &'a Arc<Session>, &'a LockRequest, RequestStart);

impl Drop for UnansweredRequest<'_> {
    fn drop(&mut self) {
        if let Some(holder) = self.0.locks.lock().get_holder(self.1, self.2) {
            holder.abandoned_count += 1;
            holder.record_unanswered_handle(self.3.handle, self.2);
        }
    }
}

/// A [`LockTable`] for a successor.
#[derive(Serialize, Deserialize)]
pub(crate) struct LockTableRecord {
    pub(crate) file: FileId,
    session: Option<SessionId>,
    holders: BTreeMap<(u64, LockFamily), Holder>,
    epoch: LockEpoch,
}

impl Persistent for LockTableRecord {
    const KIND: RecordKind = RecordKind::FileLocks;
}

impl LockTable {
    fn create_record(&self, file: FileId) -> LockTableRecord {
        let session = self.session.as_ref().map(|session| session.id);
        LockTableRecord { file, session, holders: self.holders.clone(), epoch: self.epoch }
    }

    /// Returns the end of the lease that protects the locks, if there are any.
    fn get_lease_end(&mut self) -> Option<BootTime> {
        let session = self.session.as_ref()?;
        let has_locks = self.holders.values().any(|holder| !holder.ranges.is_empty());
        if !session.has_ended() {
            return has_locks.then(|| session.get_lease_end());
        }
        let (epoch, mut record) = (LockEpoch(self.epoch.0 + u64::from(has_locks)), self.record.take());
        *self = Self { epoch, close_mutex: self.close_mutex.clone(), ..Self::default() };
        record.iter_mut().for_each(|record| record.update(&self.create_record(record.read().file)));
        self.record = record;
        None
    }

    /// Returns the entry of the request's owner, or `None` if `session` has ended.
    fn get_holder(&mut self, session: &Arc<Session>, request: &LockRequest) -> Option<&mut Holder> {
        self.get_lease_end();
        if session.has_ended() {
            return None;
        }
        self.session = Some(session.clone());
        Some(self.holders.entry((request.owner, request.family)).or_default())
    }

    /// Returns false if `session` has ended, and the lock with it.
    fn record_answer(
        &mut self,
        session: &Arc<Session>,
        request: &LockRequest,
        is_applied: bool,
        start: RequestStart,
    ) -> bool {
        let Some(holder) = self.get_holder(session, request) else { return false };
        let resolved_count = if is_applied && request.releases_all_locks() {
            start.abandoned_count.min(holder.abandoned_count)
        } else {
            0
        };
        holder.abandoned_count -= resolved_count;
        holder.unanswered_count = holder.unanswered_count.saturating_sub(1 + resolved_count);
        if is_applied {
            holder.apply_request(request, start);
            if request.kind != LockKind::Unlock {
                holder.handle = start.handle;
            }
        }
        if holder.ranges.is_empty() && holder.unanswered_count == 0 {
            self.holders.remove(&(request.owner, request.family));
        }
        true
    }
}

impl OpenFile {
    /// Runs `change`, and stores the resulting table for a successor.
    fn change_locks<T>(&self, change: impl FnOnce(&mut LockTable) -> T) -> T {
        let mut locks = self.locks.lock();
        let result = change(&mut locks);
        let mut record = locks.record.take();
        self.context.write_record(&mut record, || locks.create_record(self.id));
        locks.record = record;
        result
    }

    pub(crate) fn recover_locks(&self, record: Record<LockTableRecord>, value: LockTableRecord) {
        let LockTableRecord { session, mut holders, epoch, .. } = value;
        for holder in holders.values_mut() {
            holder.abandoned_count = holder.unanswered_count;
            holder.ranges.values_mut().for_each(|range| range.handle = holder.handle);
        }
        let session = session.map(|id| {
            self.context.sessions.get_current().filter(|session| session.id == id).unwrap_or_else(|| {
                let ended_session = Session::recover(id, BootTime::default());
                ended_session.mark_ended();
                Arc::new(ended_session)
            })
        });
        *self.locks.lock() =
            LockTable { session, holders, epoch, record: Some(record), ..LockTable::default() };
    }

    pub(crate) fn get_lock_epoch(&self) -> LockEpoch {
        let mut locks = self.locks.lock();
        locks.get_lease_end();
        locks.epoch
    }

    /// Fails if locks were lost since `epoch`. Otherwise returns the end of the lease on the current ones.
    pub(crate) fn check_locks(&self, epoch: LockEpoch) -> Result<Option<BootTime>> {
        let mut locks = self.locks.lock();
        let lease_end = locks.get_lease_end();
        if locks.epoch == epoch { Ok(lease_end) } else { Err(Error::LockLost(self.id)) }
    }

    /// Returns the session under which this client holds locks on the file, if it holds any.
    pub(crate) fn get_lock_session(&self) -> Option<Arc<Session>> {
        let mut locks = self.locks.lock();
        locks.get_lease_end().and(locks.session.clone())
    }

    /// With `waits`, the leader waits up to a second before it reports a conflict.
    pub(crate) async fn set_lock(&self, handle: u64, request: &LockRequest, waits: bool) -> Result<()> {
        let close_mutex = self.locks.lock().close_mutex.clone();
        self.send_lock_request(handle, request, waits, Some(&close_mutex)).await
    }

    /// `close_mutex` is `None` if the caller holds it.
    async fn send_lock_request(
        &self,
        handle: u64,
        request: &LockRequest,
        waits: bool,
        close_mutex: Option<&tokio::sync::Mutex<()>>,
    ) -> Result<()> {
        if request.range.is_empty() {
            return Err(FileError::InvalidArgument.into());
        }
        while request.kind != LockKind::Unlock || self.has_holder(request.owner, request.family) {
            let abandoned_count = self.find_abandoned_count(request.owner, request.family);
            // Any request can release a lock: a refused `flock` conversion does.
            if abandoned_count.is_some() {
                self.context.wait_for_dropped_changes(Some(self.id)).await;
                self.wait_for_recalls().await;
            }
            let session = self.context.get_session().await?;
            // A request that was abandoned during the waits can still overtake this one.
            let record_request = |holder: &mut Holder| {
                (holder.abandoned_count <= abandoned_count.unwrap_or(0))
                    .then(|| holder.begin_request(handle, request))
            };
            let close_guard = OptionFuture::from(close_mutex.map(tokio::sync::Mutex::lock)).await;
            let Some(start) =
                self.change_locks(|locks| locks.get_holder(&session, request).and_then(record_request))
            else {
                continue;
            };
            drop(close_guard);
            let unanswered_request = UnansweredRequest(self, &session, request, start);
            let result = self.send_cancellable_request(request.create_lock(session.id), waits).await;
            detect_expiry(&session, &result);
            if result.as_ref().is_err_and(Error::is_retryable) {
                return result;
            }
            std::mem::forget(unanswered_request);
            if self.change_locks(|locks| locks.record_answer(&session, request, result.is_ok(), start)) {
                return result;
            }
        }
        Ok(())
    }

    /// If it is dropped, its request is cancelled, since that could otherwise undo a later request of its owner.
    async fn send_cancellable_request(&self, lock: FileLock, waits: bool) -> Result<()> {
        let (id, _in_flight) = self.context.allocate_request_id();
        let record = self.context.record_lock_request(id, self.id);
        let cancel_request = |ends| {
            let context = self.context.clone();
            self.context.delay_unlocks(self.id, async move {
                tokio::select! {
                    biased;
                    () = context.wait_for_ends(ends) => {}
                    () = context.send_empty_change(id) => {}
                }
                drop(record);
            });
        };
        let call = SetFileLock { id, file: self.id, lock, waits };
        track_call(self.context.send_scoped_change(ChangeScope::Other, id, None, call), cancel_request)
            .await
            .0
    }

    /// Returns `None` if `owner` has neither locks nor unanswered requests.
    fn find_abandoned_count(&self, owner: u64, family: LockFamily) -> Option<usize> {
        let mut locks = self.locks.lock();
        locks.get_lease_end();
        locks.holders.get(&(owner, family)).map(|holder| holder.abandoned_count)
    }

    fn has_holder(&self, owner: u64, family: LockFamily) -> bool {
        self.find_abandoned_count(owner, family).is_some()
    }

    pub(crate) async fn test_lock(&self, request: &LockRequest) -> Result<Option<FileLock>> {
        self.context
            .call_in_session(|session| TestFileLock { file: self.id, lock: request.create_lock(session) })
            .await
    }

    pub(crate) async fn release_locks(&self, handle: u64, owner: u64, family: LockFamily) -> Result<()> {
        if !self.has_holder(owner, family) {
            return Ok(());
        }
        let close_mutex = self.locks.lock().close_mutex.clone();
        let _close_guard = close_mutex.lock().await;
        self.send_lock_request(handle, &LockRequest::create_release(owner, family), false, None).await
    }

    /// Releases the locks that were taken through `handle`.
    pub(crate) async fn release_handle_locks(&self, handle: u64) -> Result<()> {
        if self.list_handle_releases(handle).is_empty() {
            return Ok(());
        }
        let close_mutex = self.locks.lock().close_mutex.clone();
        let _close_guard = close_mutex.lock().await;
        for request in self.list_handle_releases(handle) {
            self.send_lock_request(handle, &request, false, None).await?;
        }
        Ok(())
    }

    pub(crate) fn list_handle_releases(&self, handle: u64) -> Vec<LockRequest> {
        let list_releases = |(&(owner, family), holder): (_, &Holder)| {
            let ranges = holder.list_handle_ranges(handle).into_iter();
            ranges.map(move |range| LockRequest { range, ..LockRequest::create_release(owner, family) })
        };
        self.locks.lock().holders.iter().flat_map(list_releases).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn apply_requests(requests: &[(LockKind, Range<u64>)]) -> (LockTable, Arc<Session>) {
        let session = Arc::new(Session::new(SessionId(1), BootTime(0)));
        let mut table = LockTable::default();
        for (kind, range) in requests.iter().cloned() {
            let request = LockRequest { owner: 1, pid: 1, family: LockFamily::Fcntl, kind, range };
            let start = table.get_holder(&session, &request).unwrap().begin_request(1, &request);
            assert!(table.record_answer(&session, &request, true, start));
        }
        (table, session)
    }

    #[test]
    fn only_a_release_of_all_locks_resolves_abandoned_requests() {
        let (mut table, session) = apply_requests(&[]);
        let release = LockRequest::create_release(1, LockFamily::Fcntl);
        let holder = table.get_holder(&session, &release).unwrap();
        (holder.unanswered_count, holder.abandoned_count) = (2, 1);
        let start = holder.begin_request(1, &release);
        table.record_answer(&session, &LockRequest { range: 0..10, ..release.clone() }, true, start);
        assert_eq!(table.holders.len(), 1);
        table.record_answer(&session, &release, true, start);
        assert!(table.holders.is_empty());
    }

    #[test]
    fn release_keeps_the_holder_of_a_concurrent_grant() {
        let (mut table, session) = apply_requests(&[]);
        let release = LockRequest::create_release(1, LockFamily::Fcntl);
        let lock = LockRequest { kind: LockKind::Exclusive, ..release.clone() };
        let holder = table.get_holder(&session, &lock).unwrap();
        let starts = [holder.begin_request(1, &lock), holder.begin_request(2, &release)];
        table.record_answer(&session, &lock, true, starts[0]);
        table.record_answer(&session, &release, true, starts[1]);
        let holder = table.get_holder(&session, &lock).unwrap();
        assert_eq!((holder.handle, holder.ranges.len()), (1, 1));
        let start = holder.begin_request(1, &release);
        table.record_answer(&session, &release, true, start);
        assert!(table.holders.is_empty());
    }

    #[test]
    fn unlock_removes_its_range_beside_the_grant_of_another_range() {
        let (mut table, session) = apply_requests(&[(LockKind::Exclusive, 0..10)]);
        let unlock = LockRequest { range: 0..10, ..LockRequest::create_release(1, LockFamily::Fcntl) };
        let lock = LockRequest { kind: LockKind::Exclusive, range: 10..20, ..unlock.clone() };
        let holder = table.get_holder(&session, &lock).unwrap();
        let starts = [holder.begin_request(1, &lock), holder.begin_request(1, &unlock)];
        table.record_answer(&session, &lock, true, starts[0]);
        table.record_answer(&session, &unlock, true, starts[1]);
        assert_eq!(Vec::from_iter(table.get_holder(&session, &lock).unwrap().ranges.keys()), [&10]);
    }

    #[test]
    fn an_expiry_loses_a_partly_released_lock() {
        let (mut table, session) = apply_requests(&[
            (LockKind::Exclusive, 0..100),
            (LockKind::Unlock, 10..20),
            (LockKind::Unlock, 15..100),
        ]);
        assert_eq!(table.get_lease_end(), Some(session.get_lease_end()));
        session.mark_ended();
        assert_eq!((table.get_lease_end(), table.epoch), (None, LockEpoch(1)));
    }

    #[test]
    fn an_expiry_after_the_last_unlock_loses_nothing() {
        let (mut table, session) = apply_requests(&[
            (LockKind::Exclusive, 0..100),
            (LockKind::Shared, 40..60),
            (LockKind::Unlock, 50..100),
            (LockKind::Unlock, 0..50),
        ]);
        assert_eq!(table.get_lease_end(), None);
        session.mark_ended();
        assert_eq!((table.get_lease_end(), table.epoch), (None, LockEpoch(0)));
    }
}
