//! The layout locks that the client needs, and the updates that tell the metadata leader about them.

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use stripefs_layout::{FileId, Generation};
use stripefs_protocol::AccessMode;
use stripefs_protocol::metadata::{LayoutLock, LayoutLockUpdate, Renewal};

use super::page_leases::{FileLeases, SessionLeases};
use crate::context::Context;

/// The state that all handles of one file share, as far as the session and the cache need it.
pub(crate) trait SharedFile: Any + Send + Sync {
    fn get_id(&self) -> FileId;

    /// The leader has revoked the layouts before `generation`.
    fn notify_revocation(self: Arc<Self>, generation: Generation);

    /// The layout lock is about to permit writes.
    fn notify_first_writer(&self);

    /// The leader has renewed or recalled the page lease.
    fn notify_lease_change(&self);
}

#[derive(Default)]
pub(super) struct Entry {
    file: Option<Weak<dyn SharedFile>>,
    /// The generation of the cached layout, which is zero until the first grant arrives.
    generation: Generation,
    reference_count: usize,
    writer_count: usize,
    pub(super) page_leases: FileLeases,
}

impl Entry {
    fn get_lock(&self) -> LayoutLock {
        let mode = if self.writer_count > 0 { AccessMode::ReadWrite } else { AccessMode::Read };
        LayoutLock { generation: self.generation, mode }
    }
}

/// No [`SharedFile`] may be dropped while this table is locked, because that drops a reference.
#[derive(Default)]
pub(crate) struct LayoutLockTable {
    pub(super) entries: BTreeMap<FileId, Entry>,
    pub(super) changed_files: BTreeSet<FileId>,
    pub(super) page_leases: SessionLeases,
    /// The leader may hold a lock on a file whose ID the client has not learned.
    needs_reassertion: bool,
    /// A list of all locks is unanswered, so a new leader may have it without this client's knowledge.
    is_reasserting: bool,
}

impl LayoutLockTable {
    pub(crate) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub(crate) fn get_shared_file(&self, file: FileId) -> Option<Arc<dyn SharedFile>> {
        self.entries.get(&file)?.file.as_ref()?.upgrade()
    }

    /// The caller holds a reference to the lock of `file`.
    pub(crate) fn insert_file(&mut self, file: &Arc<impl SharedFile>) {
        self.entries.entry(file.get_id()).or_default().file = Some(Arc::downgrade(file) as _);
    }

    pub(crate) fn get_mode(&self, file: FileId) -> AccessMode {
        self.entries.get(&file).map_or(AccessMode::Read, |entry| entry.get_lock().mode)
    }

    pub(crate) fn record_generation(&mut self, file: FileId, generation: Generation) {
        if let Some(entry) = self.entries.get_mut(&file).filter(|entry| entry.generation < generation) {
            entry.generation = generation;
            self.changed_files.insert(file);
        }
    }

    pub(crate) fn request_reassertion(&mut self) {
        self.needs_reassertion = true;
    }

    pub(crate) fn is_reasserting(&self) -> bool {
        self.is_reasserting
    }

    fn add_reference(&mut self, file: FileId, mode: AccessMode) {
        let create_entry = || Entry { page_leases: FileLeases::new(&self.page_leases), ..Entry::default() };
        let entry = self.entries.entry(file).or_insert_with(create_entry);
        entry.reference_count += 1;
        entry.writer_count += usize::from(mode == AccessMode::ReadWrite);
        if entry.writer_count == 1 && entry.generation > Generation::default() {
            self.changed_files.insert(file);
        }
    }

    fn remove_reference(&mut self, file: FileId, mode: AccessMode) {
        let Some(entry) = self.entries.get_mut(&file) else { return };
        let old_lock = entry.get_lock();
        entry.reference_count -= 1;
        entry.writer_count -= usize::from(mode == AccessMode::ReadWrite);
        if entry.reference_count == 0 || entry.get_lock() != old_lock {
            self.changed_files.insert(file);
        }
        if entry.reference_count == 0 {
            self.entries.remove(&file);
        }
    }

    /// Returns whether the updates list all locks, which `lists_all` demands, and the updates.
    pub(super) fn take_updates(&mut self, lists_all: bool) -> (bool, Vec<LayoutLockUpdate>) {
        let lists_all = std::mem::take(&mut self.needs_reassertion) || lists_all;
        let mut files = std::mem::take(&mut self.changed_files);
        if lists_all {
            self.is_reasserting = true;
            files.extend(self.entries.keys());
        }
        self.page_leases.event_count += u64::from(lists_all || !files.is_empty());
        let create_update = |file| {
            let Some(entry) = self.entries.get_mut(&file) else {
                return LayoutLockUpdate { file, lock: None, page_lease: None };
            };
            entry.page_leases.last_event = self.page_leases.event_count;
            LayoutLockUpdate {
                file,
                lock: Some(entry.get_lock()),
                page_lease: entry.page_leases.get_oldest_generation(),
            }
        };
        (lists_all, files.into_iter().map(create_update).collect())
    }

    /// Returns the files whose lock is revoked, with the new generations. Their update follows the new layout.
    pub(super) fn apply_renewal(&mut self, renewal: &Renewal) -> Vec<(Weak<dyn SharedFile>, Generation)> {
        self.is_reasserting = false;
        self.changed_files.extend(&renewal.unsettled_files);
        let mut revoked_files = Vec::new();
        for &(file, generation) in &renewal.revocations {
            match self.entries.get(&file) {
                Some(entry) if entry.generation < generation => {
                    revoked_files.extend(entry.file.clone().map(|file| (file, generation)))
                }
                _ => drop(self.changed_files.insert(file)),
            }
        }
        revoked_files
    }
}

/// Keeps a layout lock of at least `mode` until it is dropped. An open takes one before its request, so
/// that the release after an earlier close cannot cancel the grant.
pub(crate) struct LayoutLockReference {
    context: Arc<Context>,
    file: FileId,
    pub(crate) mode: AccessMode,
}

impl LayoutLockReference {
    pub(crate) fn new(context: &Arc<Context>, file: FileId, mode: AccessMode) -> Self {
        let mut table = context.sessions.layout_locks.lock();
        let is_first_writer = mode == AccessMode::ReadWrite && table.get_mode(file) != mode;
        let open_file = table.get_shared_file(file);
        if is_first_writer && let Some(open_file) = &open_file {
            open_file.notify_first_writer();
        }
        table.add_reference(file, mode);
        drop(table);
        Self { context: context.clone(), file, mode }
    }
}

impl Drop for LayoutLockReference {
    fn drop(&mut self) {
        self.context.sessions.layout_locks.lock().remove_reference(self.file, self.mode);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: FileId = FileId(7);

    fn take_locks(table: &mut LayoutLockTable, lists_all: bool) -> Vec<Option<(u64, AccessMode)>> {
        let (_, updates) = table.take_updates(lists_all);
        updates.iter().map(|update| update.lock.map(|lock| (lock.generation.0, lock.mode))).collect()
    }

    #[test]
    fn the_lock_follows_the_handles_and_the_generation() {
        let mut table = LayoutLockTable::default();
        table.add_reference(FILE, AccessMode::Read);
        table.add_reference(FILE, AccessMode::ReadWrite);
        table.record_generation(FILE, Generation(3));
        table.record_generation(FILE, Generation(2));
        assert_eq!(take_locks(&mut table, false), [Some((3, AccessMode::ReadWrite))]);
        assert_eq!(take_locks(&mut table, false), []);
        assert_eq!(take_locks(&mut table, true), [Some((3, AccessMode::ReadWrite))]);
        table.remove_reference(FILE, AccessMode::ReadWrite);
        assert_eq!(take_locks(&mut table, false), [Some((3, AccessMode::Read))]);
        table.remove_reference(FILE, AccessMode::Read);
        assert_eq!(take_locks(&mut table, false), [None]);
    }

    #[test]
    fn an_open_in_flight_cancels_an_unsent_release() {
        let mut table = LayoutLockTable::default();
        table.add_reference(FILE, AccessMode::Read);
        table.remove_reference(FILE, AccessMode::Read);
        table.add_reference(FILE, AccessMode::Read);
        assert_eq!(take_locks(&mut table, false), [Some((0, AccessMode::Read))]);
    }

    #[test]
    fn the_revocation_of_a_closed_file_is_answered_with_a_release() {
        let mut table = LayoutLockTable::default();
        let renewal = Renewal { revocations: vec![(FILE, Generation(2))], ..Renewal::default() };
        assert!(table.apply_renewal(&renewal).is_empty());
        assert_eq!(take_locks(&mut table, false), [None]);
    }
}
