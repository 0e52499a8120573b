//! The layout locks on each file, and the orphans that wait for their release.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rustc_hash::{FxHashMap, FxHashSet};
use stripefs_layout::{BootTime, FileId, Generation, SessionId, Timestamp};
use stripefs_protocol::AccessMode;
use stripefs_protocol::metadata::{FileError, LayoutLock, LayoutLockSummary};

/// Each extending write waits for every holder of the size, so further writers should hold no lease.
const MAX_LEASED_WRITER_COUNT: usize = 8;
/// The leader sees no close but a session's last, so a program that opens a file repeatedly counts up to this often.
const MAX_WRITERS_PER_SESSION: usize = 256;
/// Up to this many readers share the primary's page cache, and need no other server.
const MAX_PRIMARY_READER_COUNT: usize = 2;

/// A request that may take a layout lock, numbered in order of arrival.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct GrantId(u64);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Holder {
    Session(SessionId),
    /// Protects a layout from the time it is read until its session holds the lock.
    Grant(GrantId),
}

#[derive(Default)]
struct LockedFile {
    locks: BTreeMap<Holder, LayoutLock>,
    writer_count: usize,
    /// The part of `writer_count` that are sessions.
    writing_session_count: usize,
    /// The opens for writing since the file last had no writer.
    write_open_count: usize,
    /// The writers that have only read since their last grant, and do not keep the file unsealed.
    idle_writers: BTreeSet<Holder>,
    /// The sessions whose opens have all had `O_NOATIME`.
    no_access_time_holders: BTreeSet<Holder>,
    /// A lower bound of the layout's generation.
    generation: Generation,
    /// When a holder last acknowledged a revocation.
    revocation_time: Option<BootTime>,
}

#[derive(Default)]
pub(crate) struct LayoutLockIndex {
    files: FxHashMap<FileId, LockedFile>,
    last_grant: GrantId,
    /// Requests that create and open a file, whose ID is not known yet.
    pending_creates: BTreeSet<GrantId>,
    /// Each with the last request that could be its creator.
    orphan_candidates: VecDeque<(FileId, GrantId)>,
    locked_orphans: FxHashSet<FileId>,
    /// The number of expired or unreasserted sessions for which each file is retained.
    retention_counts: FxHashMap<FileId, usize>,
    /// Orphans whose deletion is proposed. They take no new locks.
    deleted_orphans: FxHashSet<FileId>,
    /// Files whose purge is proposed. A request for a lock is repeated until that has ended.
    purged_files: FxHashSet<FileId>,
    files_without_writer: Vec<FileId>,
}

fn count_writers(lock: Option<LayoutLock>) -> usize {
    lock.is_some_and(|lock| lock.mode == AccessMode::ReadWrite).into()
}

impl LayoutLockIndex {
    pub(super) fn get_lock(&self, file: FileId, holder: Holder) -> Option<LayoutLock> {
        self.files.get(&file)?.locks.get(&holder).copied()
    }

    pub(super) fn set_lock(&mut self, file: FileId, holder: Holder, lock: Option<LayoutLock>) {
        let state = self.files.entry(file).or_default();
        let previous = match lock {
            Some(lock) => state.locks.insert(holder, lock),
            None => state.locks.remove(&holder),
        };
        state.writer_count = state.writer_count + count_writers(lock) - count_writers(previous);
        if let Holder::Session(_) = holder {
            state.writing_session_count =
                state.writing_session_count + count_writers(lock) - count_writers(previous);
        }
        if state.writer_count == 0 {
            state.write_open_count = 0;
        }
        if lock.is_none() {
            state.no_access_time_holders.remove(&holder);
        }
        if count_writers(lock) == 0 {
            state.idle_writers.remove(&holder);
        }
        if count_writers(previous) > count_writers(lock) && state.writer_count == state.idle_writers.len() {
            self.files_without_writer.push(file);
        }
        if state.locks.is_empty() {
            self.files.remove(&file);
            if self.locked_orphans.remove(&file) {
                self.add_orphan(file);
            }
        }
    }

    pub(super) fn get_generation(&self, file: FileId) -> Generation {
        self.files.get(&file).map(|state| state.generation).unwrap_or_default()
    }

    /// Records that the layout has reached `generation`. If that is a change, returns the sessions behind it.
    pub(super) fn raise_generation(&mut self, file: FileId, generation: Generation) -> Vec<SessionId> {
        let Some(state) = self.files.get_mut(&file).filter(|state| state.generation < generation) else {
            return Vec::new();
        };
        state.generation = generation;
        let sessions = state.locks.iter().filter_map(|(holder, lock)| match holder {
            Holder::Session(session) if lock.generation < generation => Some(*session),
            _ => None,
        });
        sessions.collect()
    }

    pub(super) fn record_revocation(&mut self, file: FileId, now: BootTime) {
        self.files.entry(file).and_modify(|state| state.revocation_time = Some(now));
    }

    pub fn summarize_locks(
        &self,
        file: FileId,
        convert_time: impl Fn(BootTime) -> Timestamp,
    ) -> LayoutLockSummary {
        let Some(state) = self.files.get(&file) else { return LayoutLockSummary::default() };
        let locks = state.locks.range(..Holder::Grant(GrantId(0))).map(|(_, lock)| lock);
        LayoutLockSummary {
            holder_count: locks.clone().count() as u64,
            outdated_holder_count: locks.filter(|lock| lock.generation < state.generation).count() as u64,
            last_revocation_time: state.revocation_time.map(convert_time),
        }
    }

    pub fn is_locked(&self, file: FileId) -> bool {
        self.files.contains_key(&file) || self.is_retained(file)
    }

    pub fn is_retained(&self, file: FileId) -> bool {
        self.retention_counts.contains_key(&file)
    }

    pub fn has_writer(&self, file: FileId) -> bool {
        self.files.get(&file).is_some_and(|state| state.writer_count > 0)
    }

    pub fn has_active_writer(&self, file: FileId) -> bool {
        self.files.get(&file).is_some_and(|state| state.writer_count > state.idle_writers.len())
    }

    /// The caller has begun a grant for writing.
    pub fn record_write_open(&mut self, file: FileId) {
        self.files.entry(file).and_modify(|state| state.write_open_count += 1);
    }

    /// Each open for writing reaches the leader, so this also counts the ranks that share a mount.
    pub fn estimate_writer_count(&self, file: FileId) -> usize {
        let Some(state) = self.files.get(&file) else { return 0 };
        let session_count = state.writing_session_count;
        state.write_open_count.clamp(session_count, session_count.max(1) * MAX_WRITERS_PER_SESSION)
    }

    pub fn has_many_holders(&self, file: FileId) -> bool {
        self.files.get(&file).is_some_and(|state| state.locks.len() > MAX_PRIMARY_READER_COUNT)
    }

    pub fn has_many_writers(&self, file: FileId) -> bool {
        self.files.get(&file).is_some_and(|state| state.writer_count > MAX_LEASED_WRITER_COUNT)
    }

    pub(super) fn set_idle_writer(&mut self, file: FileId, session: SessionId, is_idle: bool) {
        let (Some(state), holder) = (self.files.get_mut(&file), Holder::Session(session)) else { return };
        if is_idle && count_writers(state.locks.get(&holder).copied()) > 0 {
            state.idle_writers.insert(holder);
        } else {
            state.idle_writers.remove(&holder);
        }
    }

    /// Returns `None` if more than `limit` sessions and requests hold `file` for writing.
    pub(super) fn list_writers(&self, file: FileId, limit: usize) -> Option<Vec<SessionId>> {
        let Some(state) = self.files.get(&file).filter(|state| state.writer_count > 0) else {
            return Some(Vec::new());
        };
        let sessions = state.locks.iter().filter_map(|(holder, lock)| match holder {
            Holder::Session(session)
                if lock.mode == AccessMode::ReadWrite && !state.idle_writers.contains(holder) =>
            {
                Some(*session)
            }
            _ => None,
        });
        let active_count = state.writer_count - state.idle_writers.len();
        (active_count <= limit).then(|| sessions.take(active_count).collect())
    }

    pub(super) fn list_sessions(&self, file: FileId) -> impl Iterator<Item = SessionId> {
        let holders = self.files.get(&file).into_iter().flat_map(|state| state.locks.keys());
        holders.filter_map(|holder| if let Holder::Session(session) = holder { Some(*session) } else { None })
    }

    /// Includes idle writers and grants in progress.
    pub(super) fn list_writable_holders(&self, file: FileId) -> impl Iterator<Item = Holder> {
        let locks = self.files.get(&file).into_iter().flat_map(|state| &state.locks);
        locks.filter(|(_, lock)| lock.mode == AccessMode::ReadWrite).map(|(&holder, _)| holder)
    }

    pub fn get_oldest_generation(&self, file: FileId) -> Option<Generation> {
        self.files.get(&file)?.locks.values().map(|lock| lock.generation).min()
    }

    /// Returns the files that lost their last writer since the previous call.
    pub fn take_files_without_writer(&mut self) -> Vec<FileId> {
        std::mem::take(&mut self.files_without_writer)
    }

    /// Must precede the read of the layout. `end_grant` must follow.
    pub fn begin_grant(&mut self, file: FileId, mode: AccessMode) -> Result<GrantId, FileError> {
        if self.deleted_orphans.contains(&file) {
            return Err(FileError::StaleHandle);
        }
        self.last_grant.0 += 1;
        let lock = LayoutLock { generation: self.get_generation(file), mode };
        self.set_lock(file, Holder::Grant(self.last_grant), Some(lock));
        Ok(self.last_grant)
    }

    pub fn end_grant(&mut self, file: FileId, grant: GrantId) {
        self.set_lock(file, Holder::Grant(grant), None);
    }

    /// Keeps files that are unlinked from now on, until `end_create`.
    pub fn begin_create(&mut self) -> GrantId {
        self.last_grant.0 += 1;
        self.pending_creates.insert(self.last_grant);
        self.last_grant
    }

    pub fn end_create(&mut self, grant: GrantId) {
        self.pending_creates.remove(&grant);
    }

    pub(super) fn retain_file(&mut self, file: FileId) {
        *self.retention_counts.entry(file).or_default() += 1;
    }

    pub(super) fn release_file(&mut self, file: FileId) {
        if let Some(count @ 2..) = self.retention_counts.remove(&file) {
            self.retention_counts.insert(file, count - 1);
        } else if self.locked_orphans.remove(&file) {
            self.add_orphan(file);
        }
    }

    /// `session` holds `file`. While it is exempt, its lock does not count as a read.
    pub fn set_access_time_exemption(&mut self, file: FileId, session: SessionId, is_exempt: bool) {
        let Some(state) = self.files.get_mut(&file) else { return };
        if is_exempt {
            state.no_access_time_holders.insert(Holder::Session(session));
        } else {
            state.no_access_time_holders.remove(&Holder::Session(session));
        }
    }

    /// Returns the files that a client may be reading, also from the cache of an expired session.
    pub fn list_accessed_files(&self) -> Vec<FileId> {
        let has_reader = |state: &LockedFile| {
            let mut sessions = state.locks.range(..Holder::Grant(GrantId(0)));
            sessions.any(|(holder, _)| !state.no_access_time_holders.contains(holder))
        };
        let locked_files = self.files.iter().filter(|(_, state)| has_reader(state)).map(|(file, _)| file);
        locked_files.chain(self.retention_counts.keys()).copied().collect()
    }

    /// Returns false if `file` is in use. Otherwise it takes no lock until `end_purge`.
    pub fn begin_purge(&mut self, file: FileId) -> bool {
        !self.is_locked(file) && self.purged_files.insert(file)
    }

    pub fn is_being_purged(&self, file: FileId) -> bool {
        self.purged_files.contains(&file)
    }

    pub fn end_purge(&mut self, files: &BTreeSet<FileId>) {
        files.iter().for_each(|file| _ = self.purged_files.remove(file));
    }

    pub fn add_orphan(&mut self, file: FileId) {
        self.orphan_candidates.push_back((file, self.last_grant));
    }

    /// Returns up to `limit` orphans that nobody has open, and refuses to lock them until `end_deletion`.
    pub fn begin_deletion(&mut self, limit: usize) -> Vec<FileId> {
        let first_create = self.pending_creates.first().copied().unwrap_or(GrantId(u64::MAX));
        let ready_count = self.orphan_candidates.partition_point(|(_, grant)| *grant < first_create);
        let mut files = Vec::new();
        let mut examined_count = 0;
        for &(file, _) in self.orphan_candidates.range(..ready_count) {
            if files.len() == limit {
                break;
            }
            examined_count += 1;
            if self.is_locked(file) {
                self.locked_orphans.insert(file);
            } else if self.deleted_orphans.insert(file) {
                files.push(file);
            }
        }
        self.orphan_candidates.drain(..examined_count);
        files
    }

    /// Must follow the commit of the deletion of `files`.
    pub fn end_deletion(&mut self, files: &[FileId]) {
        files.iter().for_each(|file| _ = self.deleted_orphans.remove(file));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_counts_as_locked_until_its_last_retention_ends() {
        let (mut index, file) = (LayoutLockIndex::default(), FileId(7));
        (0..2).for_each(|_| index.retain_file(file));
        for _ in 0..2 {
            assert!(index.is_locked(file));
            assert_eq!(index.list_accessed_files(), [file]);
            index.release_file(file);
        }
        assert!(!index.is_locked(file));
    }
}
