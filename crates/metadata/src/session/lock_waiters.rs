//! The queues of requests that wait for file locks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use stripefs_layout::{BootTime, FileId, SessionId};
use stripefs_protocol::metadata::{FileLock, LockFamily};
use tokio::sync::Notify;

use crate::state::file_locks::{is_conflicting, is_flock_conversion};

/// How long a request keeps its queue position after it timed out, so that the client can ask again.
const POSITION_RETENTION: Duration = Duration::from_secs(1);

/// A file, and a number that orders its waiters by arrival.
pub(crate) type WaiterId = (FileId, u64);

#[derive(Clone, Copy, PartialEq, Eq)]
enum WaiterState {
    Waiting,
    /// Woken to propose its lock. No later waiter is woken for a conflicting one.
    Acquiring,
    TimedOut(BootTime),
}

struct Waiter {
    lock: FileLock,
    state: WaiterState,
    signal: Arc<Notify>,
}

#[derive(Default)]
pub(crate) struct LockWaiters {
    waiters: BTreeMap<WaiterId, Waiter>,
    owner_index: BTreeSet<(SessionId, u64, WaiterId)>,
    last_number: u64,
}

impl LockWaiters {
    fn list_owner_waiters(
        &self,
        session: SessionId,
        owner: u64,
    ) -> impl Iterator<Item = (WaiterId, &Waiter)> {
        let range = (session, owner, (FileId(0), 0))..=(session, owner, (FileId(u64::MAX), u64::MAX));
        self.owner_index.range(range).map(|&(_, _, id)| (id, &self.waiters[&id]))
    }

    /// Queues a request, at the position of an equal one that timed out.
    pub fn add_waiter(&mut self, file: FileId, lock: &FileLock) -> (WaiterId, Arc<Notify>) {
        let previous = self.list_owner_waiters(lock.session, lock.owner).find(|(id, waiter)| {
            id.0 == file && waiter.lock == *lock && matches!(waiter.state, WaiterState::TimedOut(_))
        });
        let id = previous.map(|(id, _)| id).unwrap_or((file, self.last_number + 1));
        self.last_number += 1;
        let signal = Arc::new(Notify::new());
        let waiter = Waiter { lock: lock.clone(), state: WaiterState::Waiting, signal: signal.clone() };
        self.waiters.insert(id, waiter);
        self.owner_index.insert((lock.session, lock.owner, id));
        (id, signal)
    }

    pub fn remove_waiter(&mut self, id: WaiterId) {
        if let Some(Waiter { lock, .. }) = self.waiters.remove(&id) {
            self.owner_index.remove(&(lock.session, lock.owner, id));
        }
    }

    pub fn mark_waiting(&mut self, id: WaiterId) {
        self.waiters.entry(id).and_modify(|waiter| waiter.state = WaiterState::Waiting);
    }

    pub fn mark_timed_out(&mut self, id: WaiterId, now: BootTime) {
        self.waiters.entry(id).and_modify(|waiter| waiter.state = WaiterState::TimedOut(now));
    }

    pub fn remove_abandoned_waiters(&mut self, now: BootTime) {
        let is_abandoned = |_: &WaiterId, waiter: &mut Waiter| matches!(waiter.state, WaiterState::TimedOut(time) if now - time > POSITION_RETENTION);
        for (id, Waiter { lock, .. }) in self.waiters.extract_if(.., is_abandoned) {
            self.owner_index.remove(&(lock.session, lock.owner, id));
        }
    }

    pub fn has_waiters(&self, file: FileId) -> bool {
        self.waiters.range((file, 0)..=(file, u64::MAX)).next().is_some()
    }

    /// Wakes, in order of arrival, the waiters that can now succeed. A blocked waiter does not delay later
    /// ones, because that would add deadlocks that a local file system does not have.
    pub fn wake_waiters(&mut self, file: FileId, held_locks: &[FileLock]) {
        let queue = self.waiters.range_mut((file, 0)..=(file, u64::MAX)).map(|(_, waiter)| waiter);
        let (mut acquiring, others): (Vec<_>, Vec<_>) =
            queue.partition(|waiter| waiter.state == WaiterState::Acquiring);
        for waiter in others.into_iter().filter(|waiter| waiter.state == WaiterState::Waiting) {
            let mut blockers = acquiring.iter().map(|other| &other.lock).chain(held_locks);
            if !blockers.any(|blocker| is_conflicting(blocker, &waiter.lock))
                || held_locks.iter().any(|held| is_flock_conversion(held, &waiter.lock))
            {
                waiter.state = WaiterState::Acquiring;
                waiter.signal.notify_one();
                acquiring.push(waiter);
            }
        }
    }

    /// Returns the `fcntl` locks for which the owner of `held` waits.
    pub fn list_awaited_locks(&self, held: &FileLock) -> Vec<(FileId, FileLock)> {
        self.list_owner_waiters(held.session, held.owner)
            .filter(|(_, waiter)| waiter.state == WaiterState::Waiting)
            .filter(|(_, waiter)| waiter.lock.family == LockFamily::Fcntl)
            .map(|((file, _), waiter)| (file, waiter.lock.clone()))
            .collect()
    }
}
