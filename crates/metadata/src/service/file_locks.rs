//! Waiting for file locks, and deadlock detection.

use std::collections::BTreeSet;

use futures::FutureExt;
use stripefs_consensus::View;
use stripefs_controller_state::record::tables::FILES;
use stripefs_layout::FileId;
use stripefs_protocol::metadata::{
    FileError, FileLock, LockFamily, LockKind, MetadataError, SetFileLock, TestFileLock,
};
use tokio::sync::Notify;

use super::{Leader, MAX_WAIT};
use crate::failure::{Failure, Result};
use crate::session::WaiterId;
use crate::state::file_locks::{converts_held_flock, is_conflicting};
use crate::state::lock_index::list_conflicts;
use crate::state::{Change, LockOutcome};

/// Bounds the work of one search, so a longer cycle goes undetected. Linux follows 10 waiters.
const MAX_DEADLOCK_SEARCH_LENGTH: usize = 64;
/// Bounds each step of a search that runs beside a full one. A waiter searches again with each request.
const MAX_SEARCHED_CONFLICT_COUNT: usize = 64;

/// Returns those of `waiters` that conflict with no held lock.
fn select_free_locks(
    view: &dyn View,
    file: FileId,
    waiters: Vec<(WaiterId, FileLock)>,
) -> Result<Vec<(WaiterId, FileLock)>> {
    let (mut free_locks, mut last_conflicts) = (Vec::new(), Vec::new());
    for (id, lock) in waiters {
        // Most waiters wait for the same lock.
        if !last_conflicts.iter().any(|held| is_conflicting(held, &lock)) {
            last_conflicts = list_conflicts(view, file, &lock, 1)?;
            free_locks.extend(last_conflicts.is_empty().then_some((id, lock)));
        }
    }
    Ok(free_locks)
}

impl LockOutcome {
    /// Returns whether the lock was granted.
    fn into_result(self) -> Result<bool> {
        match self {
            Self::Granted => Ok(true),
            Self::Waiting => Ok(false),
            Self::Refused(error) => Err(error.into()),
        }
    }
}

impl Leader {
    pub async fn test_file_lock(
        &self,
        TestFileLock { file, lock }: TestFileLock,
    ) -> Result<Option<FileLock>> {
        let conflicts = self.read_state(move |view| Ok(list_conflicts(view, file, &lock, 1)?)).await?;
        Ok(conflicts.into_iter().min_by_key(|held| held.range.start))
    }

    pub async fn set_file_lock(&self, request: SetFileLock) -> Result<()> {
        let (file, session) = (request.file, request.lock.session);
        self.check_session(session).await?;
        let result = if request.waits && request.lock.kind != LockKind::Unlock {
            let (waiter, signal) =
                self.lock_waiters.lock().add_waiter(request.id.client, file, &request.lock);
            let result = self.wait_for_lock(&request, waiter, &signal).await;
            if let Err(Failure::Refused(MetadataError::File(FileError::WouldBlock))) = result {
                self.lock_waiters.lock().mark_timed_out(waiter, self.runtime.get_boot_time());
                return result;
            }
            self.lock_waiters.lock().remove_waiter(waiter);
            result
        } else {
            self.try_lock(&request).await
        };
        self.wake_lock_waiters(file).await?;
        if result.is_ok() && request.lock.kind != LockKind::Unlock {
            self.wait_for_truncates(file).await?;
        }
        result
    }

    /// An earlier holder may have lost its lock while its truncate was committed, but not yet in effect. That
    /// truncate would erase the new holder's writes.
    async fn wait_for_truncates(&self, file: FileId) -> Result<()> {
        let has_truncate = move |view: &dyn View| {
            let changes = FILES.get_row(view, &file)?.map(|record| record.pending_changes);
            Ok(changes.iter().flatten().any(|change| change.truncate_offset.is_some()))
        };
        if !self.read_applied_rows(has_truncate).await? {
            return Ok(());
        }
        match self.controller.wait_until_in_effect(file).await {
            // After a final error, the client would not release the lock that it has got.
            Err(MetadataError::ObjectLost { .. }) => Ok(()),
            result => Ok(result?),
        }
    }

    /// Returns whether the lock was granted. With a `refusal`, a conflict is the final result.
    async fn propose_lock(&self, request: &SetFileLock, refusal: Option<FileError>) -> Result<bool> {
        self.commit_change::<LockOutcome>(Change::SetFileLock { request: request.clone(), refusal })
            .await?
            .into_result()
    }

    async fn wait_for_lock(&self, request: &SetFileLock, waiter: WaiterId, signal: &Notify) -> Result<()> {
        let (file, lock) = (request.file, request.lock.clone());
        let deadline = self.runtime.get_boot_time() + MAX_WAIT;
        let read = move |view: &dyn View| {
            Ok((converts_held_flock(view, file, &lock)?, list_conflicts(view, file, &lock, 1)?.is_empty()))
        };
        let (is_conversion, is_free) = self.read_applied_rows(read).await?;
        if is_conversion {
            signal.notify_one();
        } else if is_free {
            self.wake_lock_waiters(file).await?;
        }
        loop {
            if signal.notified().now_or_never().is_none() {
                if request.lock.family == LockFamily::Fcntl && self.is_deadlocked(request).await? {
                    return self.propose_lock(request, Some(FileError::Deadlock)).await.map(drop);
                }
                let timeout = deadline - self.runtime.get_boot_time();
                if self.runtime.run_with_timeout(timeout, signal.notified()).await.is_err() {
                    break;
                }
            }
            if self.propose_lock(request, None).await? {
                return Ok(());
            }
            self.lock_waiters.lock().mark_waiting(waiter);
            self.wake_lock_waiters(file).await?;
            if self.runtime.get_boot_time() >= deadline {
                break;
            }
        }
        self.refuse_lock(request).await
    }

    /// Looks for a conflict before the proposal, because the search can pass thousands of the owner's own locks, and a
    /// refused request can be repeated without end.
    async fn try_lock(&self, request: &SetFileLock) -> Result<()> {
        let (file, lock) = (request.file, request.lock.clone());
        if lock.family == LockFamily::Fcntl
            && lock.kind != LockKind::Unlock
            && self
                .read_applied_rows(move |view| Ok(!list_conflicts(view, file, &lock, 1)?.is_empty()))
                .await?
        {
            return self.refuse_lock(request).await;
        }
        self.propose_lock(request, Some(FileError::WouldBlock)).await.map(drop)
    }

    /// Succeeds if an earlier attempt of `request` was granted.
    async fn refuse_lock(&self, request: &SetFileLock) -> Result<()> {
        self.commit_change::<LockOutcome>(Change::EndLockWait(request.id)).await?.into_result().map(drop)
    }

    /// Must follow every change to the file's locks, and every removal from its queue.
    pub async fn wake_lock_waiters(&self, file: FileId) -> Result<()> {
        let Some(examinations) = self.lock_waiters.lock().get_examinations(file) else { return Ok(()) };
        let examination = async {
            let waiters = self.lock_waiters.lock().list_waiters(file, false);
            if !waiters.is_empty() {
                let free_locks =
                    self.read_applied_state(move |view| select_free_locks(view, file, waiters)).await?;
                self.lock_waiters.lock().wake_waiters(file, free_locks);
            }
            Ok(())
        };
        Ok(examinations.run(examination).await?)
    }

    /// Returns whether an owner that blocks `request` waits, directly or not, for the request's owner.
    async fn is_deadlocked(&self, request: &SetFileLock) -> Result<bool> {
        let get_owner = |lock: &FileLock| (lock.session, lock.owner);
        let full_search = self.full_deadlock_search.try_lock();
        let limit = if full_search.is_ok() { usize::MAX } else { MAX_SEARCHED_CONFLICT_COUNT };
        // The search uses one state, and only the waits that began before it. A later wait has its own search.
        let last_number = self.lock_waiters.lock().get_last_number();
        let view = self.store.get_view();
        let mut visited_owners = BTreeSet::new();
        let mut awaited_locks = vec![(request.file, request.lock.clone())];
        for _ in 0..MAX_DEADLOCK_SEARCH_LENGTH {
            let Some((file, lock)) = awaited_locks.pop() else { break };
            let view = view.clone();
            for held in self.runtime.run_blocking(move || list_conflicts(&*view, file, &lock, limit)).await? {
                if get_owner(&held) == get_owner(&request.lock) {
                    return Ok(true);
                }
                if visited_owners.insert(get_owner(&held)) {
                    awaited_locks.extend(self.lock_waiters.lock().list_awaited_locks(&held, last_number));
                }
            }
        }
        Ok(false)
    }
}
