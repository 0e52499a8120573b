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
    /// An end of `u64::MAX` covers any growth of the file.
    pub range: Range<u64>,
}

impl LockRequest {
    fn create_release(owner: u64, family: LockFamily) -> Self {
        Self { owner, pid: 0, family, kind: LockKind::Unlock, range: 0..u64::MAX }
    }

    fn releases_all_locks(&self) -> bool {
        self.kind == LockKind::Unlock && (self.family == LockFamily::Flock || self.range == (0..u64::MAX))
    }

    fn create_lock(&self, session: SessionId) -> FileLock {
        let Self { owner, pid, family, kind, range } = self.clone();
        FileLock { session, owner, pid, family, kind, range }
    }
}

/// Counts how often a file's locks were lost. A handle writes only in the epoch in which it was opened:
/// an `fcntl` lock also protects its process's writes through other handles.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LockEpoch(u64);

#[derive(Clone, Default, Serialize, Deserialize)]
struct Holder {
    /// The ends of disjoint locked ranges, by their starts.
    ranges: BTreeMap<u64, u64>,
    /// Requests that may have taken a lock, but have no answer.
    unanswered_count: usize,
    /// Those of them whose call has ended. Only a later release of all locks resolves them.
    #[serde(skip)]
    abandoned_count: usize,
    /// The handle of the last request.
    handle: u64,
}

impl Holder {
    fn apply_request(&mut self, request: &LockRequest) {
        let Range { start, end } =
            if request.family == LockFamily::Flock { 0..u64::MAX } else { request.range.clone() };
        while let Some((&old_start, &old_end)) =
            self.ranges.range(..end).next_back().filter(|(_, old_end)| **old_end > start)
        {
            self.ranges.remove(&old_start);
            self.ranges
                .extend([(old_start, start), (end, old_end)].into_iter().filter(|(start, end)| start < end));
        }
        if request.kind != LockKind::Unlock {
            self.ranges.insert(start, end);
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
struct UnansweredRequest<'a>(&'a OpenFile, &'a Arc<Session>, &'a LockRequest);

impl Drop for UnansweredRequest<'_> {
    fn drop(&mut self) {
        if let Some(holder) = self.0.locks.lock().get_holder(self.1, self.2) {
            holder.abandoned_count += 1;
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

    /// Returns false if `session` has ended, and the lock with it. `abandoned_count` is from before the request.
    fn record_answer(
        &mut self,
        session: &Arc<Session>,
        request: &LockRequest,
        is_applied: bool,
        abandoned_count: usize,
    ) -> bool {
        let Some(holder) = self.get_holder(session, request) else { return false };
        let resolved_count = if is_applied && request.releases_all_locks() {
            abandoned_count.min(holder.abandoned_count)
        } else {
            0
        };
        holder.abandoned_count -= resolved_count;
        holder.unanswered_count = holder.unanswered_count.saturating_sub(1 + resolved_count);
        if is_applied {
            holder.apply_request(request);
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
        holders.values_mut().for_each(|holder| holder.abandoned_count = holder.unanswered_count);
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
            // Any request can release a lock: a refused `flock` conversion does.
            if self.has_holder(request.owner, request.family) {
                self.context.wait_for_dropped_changes(.., Some(self.id)).await;
                self.wait_for_recalls().await;
            }
            let session = self.context.get_session().await?;
            let record_request = |holder: &mut Holder| {
                (holder.handle, holder.unanswered_count) = (handle, holder.unanswered_count + 1);
                holder.abandoned_count
            };
            let close_guard = OptionFuture::from(close_mutex.map(tokio::sync::Mutex::lock)).await;
            let Some(abandoned_count) =
                self.change_locks(|locks| locks.get_holder(&session, request).map(record_request))
            else {
                continue;
            };
            drop(close_guard);
            let unanswered_request = UnansweredRequest(self, &session, request);
            let mut _request_record = None;
            let build_call = |id| {
                _request_record = self.context.record_lock_request(id, self.id);
                SetFileLock { id, file: self.id, lock: request.create_lock(session.id), waits }
            };
            let result = self.context.change_metadata(build_call).await;
            detect_expiry(&session, &result);
            if result.as_ref().is_err_and(Error::is_retryable) {
                return result;
            }
            std::mem::forget(unanswered_request);
            if self
                .change_locks(|locks| locks.record_answer(&session, request, result.is_ok(), abandoned_count))
            {
                return result;
            }
        }
        Ok(())
    }

    fn has_holder(&self, owner: u64, family: LockFamily) -> bool {
        let mut locks = self.locks.lock();
        locks.get_lease_end();
        locks.holders.contains_key(&(owner, family))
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

    /// Returns the owners whose last request came through `handle`.
    pub(crate) fn list_lock_owners(&self, handle: u64) -> Vec<(u64, LockFamily)> {
        let locks = self.locks.lock();
        locks.holders.iter().filter(|(_, holder)| holder.handle == handle).map(|(owner, _)| *owner).collect()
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
            assert!(table.record_answer(&session, &request, true, 0));
        }
        (table, session)
    }

    #[test]
    fn only_a_release_of_all_locks_resolves_abandoned_requests() {
        let (mut table, session) = apply_requests(&[]);
        let release = LockRequest::create_release(1, LockFamily::Fcntl);
        let holder = table.get_holder(&session, &release).unwrap();
        (holder.unanswered_count, holder.abandoned_count) = (3, 1);
        table.record_answer(&session, &LockRequest { range: 0..10, ..release.clone() }, true, 1);
        assert_eq!(table.holders.len(), 1);
        table.record_answer(&session, &release, true, 1);
        assert!(table.holders.is_empty());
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
