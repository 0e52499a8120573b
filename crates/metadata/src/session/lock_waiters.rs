//! The queues of requests that wait for file locks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use stripefs_flow::Rounds;
use stripefs_layout::{BootTime, ClientId, FileId, SessionId};
use stripefs_protocol::metadata::{FileLock, LockFamily, LockKind, MetadataError};
use tokio::sync::Notify;

use crate::state::file_locks::is_conflicting;

/// How long a request keeps its queue position after it timed out, so that the client can ask again.
const POSITION_RETENTION: Duration = Duration::from_secs(1);

/// A file, a position in its queue, and a number that orders all waiters by arrival.
pub(crate) type WaiterId = (FileId, u64, u64);

#[derive(Clone, Copy, PartialEq, Eq)]
enum WaiterState {
    Waiting,
    /// Woken to propose its lock. No later waiter is woken for a conflicting one.
    Acquiring,
    /// Between two requests. If its lock is free, no later waiter is woken for a conflicting one either.
    TimedOut(BootTime),
}

struct Waiter {
    client: ClientId,
    lock: FileLock,
    state: WaiterState,
    signal: Arc<Notify>,
}

#[derive(Default)]
pub(crate) struct LockWaiters {
    waiters: BTreeMap<WaiterId, Waiter>,
    owner_index: BTreeSet<(SessionId, u64, WaiterId)>,
    last_number: u64,
    /// Concurrent changes of one file share an examination of its queue.
    examinations: BTreeMap<FileId, Arc<Rounds<(), MetadataError>>>,
}

impl LockWaiters {
    fn list_owner_waiters(
        &self,
        session: SessionId,
        owner: u64,
    ) -> impl Iterator<Item = (WaiterId, &Waiter)> {
        let range =
            (session, owner, (FileId(0), 0, 0))..=(session, owner, (FileId(u64::MAX), u64::MAX, u64::MAX));
        self.owner_index.range(range).map(|&(_, _, id)| (id, &self.waiters[&id]))
    }

    /// Queues a request in place of an equal one that timed out. A mount's new worker, which is another `client` of the
    /// same session, asks again before that timeout, and shares the position of its predecessor's request.
    pub fn add_waiter(&mut self, client: ClientId, file: FileId, lock: &FileLock) -> (WaiterId, Arc<Notify>) {
        self.last_number += 1;
        let find_equal_waiter = |predicate: &dyn Fn(&Waiter) -> bool| {
            self.list_owner_waiters(lock.session, lock.owner)
                .find(|(id, waiter)| id.0 == file && waiter.lock == *lock && predicate(waiter))
                .map(|(id, _)| id)
        };
        let id = find_equal_waiter(&|waiter| matches!(waiter.state, WaiterState::TimedOut(_)))
            .unwrap_or_else(|| {
                let predecessor = find_equal_waiter(&|waiter| waiter.client != client);
                (file, predecessor.map_or(self.last_number, |(_, position, _)| position), self.last_number)
            });
        let signal = Arc::new(Notify::new());
        let waiter =
            Waiter { client, lock: lock.clone(), state: WaiterState::Waiting, signal: signal.clone() };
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

    /// Returns the files whose queues have changed.
    pub fn remove_abandoned_waiters(&mut self, now: BootTime) -> BTreeSet<FileId> {
        let is_abandoned = |_: &WaiterId, waiter: &mut Waiter| matches!(waiter.state, WaiterState::TimedOut(time) if now - time > POSITION_RETENTION);
        let mut files = BTreeSet::new();
        for (id, Waiter { lock, .. }) in self.waiters.extract_if(.., is_abandoned) {
            self.owner_index.remove(&(lock.session, lock.owner, id));
            files.insert(id.0);
        }
        self.examinations.retain(|_, rounds| Arc::strong_count(rounds) > 1);
        files
    }

    /// Returns `None` if `file` has no waiters.
    pub fn get_examinations(&mut self, file: FileId) -> Option<Arc<Rounds<(), MetadataError>>> {
        self.waiters.range((file, 0, 0)..=(file, u64::MAX, u64::MAX)).next()?;
        Some(self.examinations.entry(file).or_default().clone())
    }

    /// Returns, in order of arrival, either the waiters that are woken or the others.
    pub fn list_waiters(&self, file: FileId, is_woken: bool) -> Vec<(WaiterId, FileLock)> {
        let queue = self.waiters.range((file, 0, 0)..=(file, u64::MAX, u64::MAX));
        let selected = queue.filter(|(_, waiter)| (waiter.state == WaiterState::Acquiring) == is_woken);
        selected.map(|(&id, waiter)| (id, waiter.lock.clone())).collect()
    }

    /// Wakes, in order of arrival, those of the waiters with `free_locks` that do not conflict with each other. A blocked
    /// waiter does not delay later ones, because that would add deadlocks that a local file system does not have.
    pub fn wake_waiters(&mut self, file: FileId, free_locks: Vec<(WaiterId, FileLock)>) {
        let woken_locks = self.list_waiters(file, true).into_iter().map(|(_, lock)| lock);
        let (mut shared, mut exclusive): (Vec<_>, Vec<_>) =
            woken_locks.partition(|lock| lock.kind == LockKind::Shared);
        for (id, lock) in free_locks {
            let Some(waiter) = self.waiters.get_mut(&id) else { continue };
            let is_blocked_by = |locks: &[FileLock]| locks.iter().any(|other| is_conflicting(other, &lock));
            let is_shared = lock.kind == LockKind::Shared;
            if is_blocked_by(&exclusive) || (!is_shared && is_blocked_by(&shared)) {
                continue;
            }
            if waiter.state == WaiterState::Waiting {
                waiter.state = WaiterState::Acquiring;
                waiter.signal.notify_one();
            }
            if is_shared { shared.push(lock) } else { exclusive.push(lock) }
        }
    }

    pub fn get_last_number(&self) -> u64 {
        self.last_number
    }

    /// Returns the `fcntl` locks for which the owner of `held` waits, with a waiter's number of at most `last_number`.
    pub fn list_awaited_locks(&self, held: &FileLock, last_number: u64) -> Vec<(FileId, FileLock)> {
        self.list_owner_waiters(held.session, held.owner)
            .filter(|((.., number), waiter)| *number <= last_number && waiter.state == WaiterState::Waiting)
            .filter(|(_, waiter)| waiter.lock.family == LockFamily::Fcntl)
            .map(|((file, ..), waiter)| (file, waiter.lock.clone()))
            .collect()
    }
}
