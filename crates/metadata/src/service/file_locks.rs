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
use crate::state::file_locks::{get_file_locks, is_conflicting};
use crate::state::{Change, LockOutcome};

/// Bounds the work of one search, so a longer cycle goes undetected. Linux follows 10 waiters.
const MAX_DEADLOCK_SEARCH_LENGTH: usize = 64;

fn list_conflicts(view: &dyn View, file: FileId, lock: &FileLock) -> Result<Vec<FileLock>> {
    let mut locks = get_file_locks(view, file)?;
    locks.retain(|held| is_conflicting(held, lock));
    Ok(locks)
}

impl Leader {
    pub async fn test_file_lock(
        &self,
        TestFileLock { file, lock }: TestFileLock,
    ) -> Result<Option<FileLock>> {
        let conflicts = self.read_state(move |view| list_conflicts(view, file, &lock)).await?;
        Ok(conflicts.into_iter().min_by_key(|held| held.range.start))
    }

    pub async fn set_file_lock(&self, request: SetFileLock) -> Result<()> {
        let (file, session) = (request.file, request.lock.session);
        self.check_session(session).await?;
        let result = if request.waits && request.lock.kind != LockKind::Unlock {
            let (waiter, signal) = self.lock_waiters.lock().add_waiter(file, &request.lock);
            let result = self.wait_for_lock(&request, waiter, &signal).await;
            if let Err(Failure::Refused(MetadataError::File(FileError::WouldBlock))) = result {
                self.lock_waiters.lock().mark_timed_out(waiter, self.runtime.get_boot_time());
            } else {
                self.lock_waiters.lock().remove_waiter(waiter);
            }
            result
        } else {
            self.propose_lock(&request, Some(FileError::WouldBlock)).await.map(drop)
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
        if self.read_applied_rows(has_truncate).await? {
            self.controller.wait_until_in_effect(file).await?;
        }
        Ok(())
    }

    /// Returns whether the lock was granted. With a `refusal`, a conflict is the final result.
    async fn propose_lock(&self, request: &SetFileLock, refusal: Option<FileError>) -> Result<bool> {
        match self.commit_change(Change::SetFileLock { request: request.clone(), refusal }).await? {
            LockOutcome::Granted => Ok(true),
            LockOutcome::Waiting => Ok(false),
            LockOutcome::Refused(error) => Err(error.into()),
        }
    }

    async fn wait_for_lock(&self, request: &SetFileLock, waiter: WaiterId, signal: &Notify) -> Result<()> {
        let deadline = self.runtime.get_boot_time() + MAX_WAIT;
        let refusal = loop {
            self.wake_lock_waiters(request.file).await?;
            if signal.notified().now_or_never().is_none() {
                if request.lock.family == LockFamily::Fcntl && self.is_deadlocked(request).await? {
                    break FileError::Deadlock;
                }
                let timeout = deadline - self.runtime.get_boot_time();
                if self.runtime.run_with_timeout(timeout, signal.notified()).await.is_err() {
                    break FileError::WouldBlock;
                }
            }
            if self.propose_lock(request, None).await? {
                return Ok(());
            }
            if self.runtime.get_boot_time() >= deadline {
                break FileError::WouldBlock;
            }
            self.lock_waiters.lock().mark_waiting(waiter);
        };
        self.propose_lock(request, Some(refusal)).await.map(drop)
    }

    /// Must follow every change to the file's locks or to its queue.
    pub async fn wake_lock_waiters(&self, file: FileId) -> Result<()> {
        if self.lock_waiters.lock().has_waiters(file) {
            let held_locks = self.read_applied_state(move |view| Ok(get_file_locks(view, file)?)).await?;
            self.lock_waiters.lock().wake_waiters(file, &held_locks);
        }
        Ok(())
    }

    /// Returns whether an owner that blocks `request` waits, directly or not, for the request's owner.
    async fn is_deadlocked(&self, request: &SetFileLock) -> Result<bool> {
        let get_owner = |lock: &FileLock| (lock.session, lock.owner);
        let mut visited_owners = BTreeSet::new();
        let mut awaited_locks = vec![(request.file, request.lock.clone())];
        for _ in 0..MAX_DEADLOCK_SEARCH_LENGTH {
            let Some((file, lock)) = awaited_locks.pop() else { break };
            for held in self.read_applied_state(move |view| list_conflicts(view, file, &lock)).await? {
                if get_owner(&held) == get_owner(&request.lock) {
                    return Ok(true);
                }
                if visited_owners.insert(get_owner(&held)) {
                    awaited_locks.extend(self.lock_waiters.lock().list_awaited_locks(&held));
                }
            }
        }
        Ok(false)
    }
}
